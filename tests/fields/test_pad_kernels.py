"""Compares the kernels for pads and digests of every instruction set with Python integers and plain numpy."""

import functools
import operator

import numpy as np
import pytest
from hypothesis import example, given
from hypothesis import strategies as st

from coded_kmeans.fields import _kernels
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.field import DIGEST_BYTES, LINE_BYTES
from coded_kmeans.fields.prime import PRIME, PRIME_FIELD
from tests.fields.test_arithmetic import (
    compute_bit_transpose,
    compute_elementwise,
    for_each_field,
    generate_elements,
    property_settings,
)

pytestmark = pytest.mark.usefixtures("instruction_set")


def compute_line_sums(field, addend, table, weights, set_size, skipped_set):
    add = functools.partial(compute_elementwise, field, "add")
    products = compute_elementwise(field, "multiply", table, weights[:, None])
    sums = functools.reduce(add, (products[:, member::set_size] for member in range(set_size)))
    sums = np.delete(sums, skipped_set, axis=1).ravel()
    return add(
        compute_bit_transpose(sums) if field is BINARY_FIELD else sums, np.pad(addend, (0, len(sums) - len(addend)))
    )


def compute_digest(field, data):
    words = [
        int.from_bytes(data[start : start + DIGEST_BYTES], "little") for start in range(0, len(data), DIGEST_BYTES)
    ]
    return functools.reduce(operator.xor, words, 0) if field is BINARY_FIELD else sum(words) % PRIME


def embed_in_buffer(data, offset):
    """Return a view of `data` at `offset`, between bytes that would change the result if a kernel read them."""
    return memoryview(bytearray(b"\xa5" * offset + data + b"\xa5" * LINE_BYTES))[offset:-LINE_BYTES]


@for_each_field
@property_settings
@given(
    row_count=st.integers(0, 9),
    set_count=st.integers(1, 10),
    set_size=st.integers(1, 17),
    skipped_set=st.integers(0, 255),
    missing_count=st.integers(0, 700),
    offset=st.integers(0, 63),
)
@example(row_count=2, set_count=2, set_size=127, skipped_set=1, missing_count=0, offset=1)
@example(row_count=2, set_count=171, set_size=1, skipped_set=170, missing_count=1, offset=1)
@example(row_count=150, set_count=9, set_size=15, skipped_set=4, missing_count=3, offset=0)
def test_add_lines(field, row_count, set_count, set_size, skipped_set, missing_count, offset):
    line_size, layout = LINE_BYTES // field.dtype.itemsize, (set_size, skipped_set % set_count)
    table = generate_elements(field, row_count, set_count * set_size, line_size, seed=offset)
    weights = generate_elements(field, set_count * set_size, seed=missing_count)
    addend = generate_elements(field, max(row_count * (set_count - 1) * line_size - missing_count, 0))
    result = field.add_lines(embed_in_buffer(addend.tobytes(), offset), table, weights, *layout)
    np.testing.assert_array_equal(result, compute_line_sums(field, addend, table, weights, *layout), strict=True)

    output, *inputs = (embed_in_buffer(each.tobytes(), offset) for each in (0 * result, addend, table, weights))
    _kernels.add_lines(field._kernel_field, output, *inputs, *layout)
    assert output.obj == embed_in_buffer(result.tobytes(), offset).obj


def test_add_lines_with_every_binary_weight_and_value():
    weights, addend = np.arange(256, dtype=np.uint8), np.empty(0, np.uint8)
    table = np.repeat(weights.reshape(-1, 1, LINE_BYTES), 256, axis=1)
    for skipped_set in (0, 255):
        arguments = addend, table, weights, 1, skipped_set
        np.testing.assert_array_equal(BINARY_FIELD.add_lines(*arguments), compute_line_sums(BINARY_FIELD, *arguments))


@pytest.mark.parametrize("weight", [1, PRIME - 1])
def test_add_lines_with_the_largest_prime_elements(weight):
    addend = np.array([0, 1, 254, 255, 256, PRIME - 256, PRIME - 255, PRIME - 1], np.uint64)
    arguments = addend, np.full((1, 510, 8), PRIME - 1, np.uint64), np.full(510, weight, np.uint64), 255, 0
    np.testing.assert_array_equal(PRIME_FIELD.add_lines(*arguments), compute_line_sums(PRIME_FIELD, *arguments))


@for_each_field
@property_settings
@given(row_count=st.integers(0, 5), byte_count=st.integers(0, 700), offset=st.integers(0, 63))
def test_digests_of_arbitrary_bytes(field, row_count, byte_count, offset):
    rows = [row.tobytes() for row in generate_elements(BINARY_FIELD, row_count, byte_count, seed=offset)]
    digests = field.compute_digests(tuple(embed_in_buffer(row, offset) for row in rows))
    assert digests == [compute_digest(field, row) for row in rows]


@property_settings
@given(
    words=st.lists(st.sampled_from([0, 1, 7, PRIME - 1, PRIME, PRIME + 1, 2 * PRIME, 2**63, 2**64 - 1]), max_size=17),
    repeat_count=st.sampled_from([1, 2, 8, 9, 1000]),
)
def test_prime_digest_is_canonical_for_any_words(words, repeat_count):
    row = np.array(words * repeat_count, np.uint64)
    assert PRIME_FIELD.compute_digests((row,)) == [sum(words) * repeat_count % PRIME]


@for_each_field
@property_settings
@given(element_count=st.integers(0, 300))
def test_digests_are_additive(field, element_count):
    left, right = generate_elements(field, 2, element_count)
    *digests, expected = field.compute_digests((left, right, field.add(left, right)))
    assert field.add_digests(*digests) == expected


@for_each_field
@pytest.mark.parametrize("element_count", [1, 9, 67])
def test_every_flipped_bit_changes_the_digest(field, element_count):
    row = generate_elements(field, element_count).view(np.uint8)
    flipped_rows = row ^ np.packbits(np.eye(8 * len(row), dtype=np.uint8), axis=1)
    assert field.compute_digests((row,))[0] not in field.compute_digests(tuple(flipped_rows))


@property_settings
@given(
    words=st.lists(
        st.sampled_from([0, PRIME - 1, PRIME, PRIME + 1, 2**64 - 1]) | st.integers(0, 2**64 - 1), max_size=40
    ),
    offset=st.integers(0, 63),
)
def test_random_words_are_reduced_in_place(words, offset):
    data = embed_in_buffer(np.array(words, np.uint64).tobytes(), offset)
    _kernels.reduce_random_words(data, data)
    expected = np.array([min(word & PRIME, PRIME - 1) for word in words], np.uint64)
    assert data.obj == embed_in_buffer(expected.tobytes(), offset).obj
