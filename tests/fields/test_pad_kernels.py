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


def compute_line_sums(field, table, weights, skipped_set, set_size):
    add = functools.partial(compute_elementwise, field, "add")
    products = compute_elementwise(field, "multiply", table, weights[:, None])
    sums = functools.reduce(add, (products[:, member::set_size] for member in range(set_size)))
    sums = np.delete(sums, skipped_set, axis=1).ravel()
    return compute_bit_transpose(sums) if field is BINARY_FIELD else sums


def check_combined_lines(field, table, weights, skipped_sets, set_size):
    results, digests = field.combine_lines(table, weights, skipped_sets, set_size)
    assert digests == [compute_digest(field, each.tobytes()) for each in results]
    for result, *arguments in zip(results, weights, skipped_sets, strict=True):
        np.testing.assert_array_equal(result, compute_line_sums(field, table, *arguments, set_size), strict=True)
    return results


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
    skipped_sets=st.binary(min_size=1, max_size=5),
    offset=st.integers(0, 63),
)
@example(row_count=2, set_count=2, set_size=127, skipped_sets=bytes([1, 0]), offset=1)
@example(row_count=5, set_count=2, set_size=255, skipped_sets=bytes([1, 0, 1]), offset=1)
@example(row_count=2, set_count=171, set_size=1, skipped_sets=bytes([170, 128]), offset=1)
@example(row_count=3, set_count=9, set_size=15, skipped_sets=bytes(range(17)), offset=8)
@example(row_count=150, set_count=9, set_size=15, skipped_sets=bytes([4]), offset=0)
def test_combine_lines(field, row_count, set_count, set_size, skipped_sets, offset):
    skipped_sets = bytes(each % set_count for each in skipped_sets)
    table = generate_elements(field, row_count, set_count * set_size, LINE_BYTES // field.dtype.itemsize, seed=offset)
    weights = generate_elements(field, len(skipped_sets), set_count * set_size, seed=offset + 1)
    results = check_combined_lines(field, table, weights, skipped_sets, set_size)

    outputs = tuple(embed_in_buffer((~each).tobytes(), offset) for each in results)
    totals = bytearray(len(outputs) * LINE_BYTES)
    inputs = (embed_in_buffer(each.tobytes(), offset) for each in (table, weights))
    _kernels.combine_lines(field._kernel_field, outputs, *inputs, skipped_sets, set_count, set_size, totals)
    assert [each.obj for each in outputs] == [embed_in_buffer(each.tobytes(), offset).obj for each in results]


def test_combine_lines_with_every_binary_weight_and_value():
    elements = np.arange(256, dtype=np.uint8)
    table, weights = np.repeat(elements.reshape(-1, 1, LINE_BYTES), 128, axis=1), np.tile(elements, 2).reshape(4, 128)
    check_combined_lines(BINARY_FIELD, table, weights, bytes([0, 0, 127, 127]), 1)


@pytest.mark.parametrize("value", [PRIME - 1, PRIME - 2**21, PRIME - 2**42])
def test_combine_lines_with_the_largest_prime_limbs_and_set(value):
    weights = np.repeat(np.array([[1], [PRIME - 1], [PRIME - 2**32]], np.uint64), 510, axis=1)
    check_combined_lines(PRIME_FIELD, np.full((1, 510, 8), value, np.uint64), weights, bytes(3), 255)


def test_combined_prime_lines_are_canonical_if_they_sum_to_the_modulus():
    table = np.tile(np.array([[1], [PRIME - 1]], np.uint64), (1, 2, 8))
    (result,), _ = PRIME_FIELD.combine_lines(table, np.ones((1, 4), np.uint64), bytes(1), 2)
    assert result.tolist() == [0] * 8


@for_each_field
@property_settings
@given(addend_count=st.integers(0, 300), further_count=st.integers(0, 70), offset=st.integers(0, 63))
def test_add_in_place_changes_only_the_first_elements(field, addend_count, further_count, offset):
    values, addend = (
        generate_elements(field, addend_count + further_count),
        generate_elements(field, addend_count, seed=1),
    )
    expected = compute_elementwise(field, "add", values, np.pad(addend, (0, further_count)))
    buffer = embed_in_buffer(values.tobytes(), offset)
    field.add_in_place(np.frombuffer(buffer, field.dtype), embed_in_buffer(addend.tobytes(), 63 - offset))
    assert buffer.obj == embed_in_buffer(expected.tobytes(), offset).obj


@for_each_field
@pytest.mark.parametrize("spare_bytes", [DIGEST_BYTES, 72])
@pytest.mark.parametrize(
    ("output_count", "input_count", "width"), [(1, 1, 1), (7, 3, 67), (135, 67, 1001), (250, 200, 9)]
)
def test_matmul_writes_nothing_to_the_spare_bytes(field, output_count, input_count, width, spare_bytes):
    matrix, rows = generate_elements(field, output_count, input_count), generate_elements(field, input_count, width)
    addends, row_bytes = tuple(generate_elements(field, output_count, width)), width * field.dtype.itemsize
    expected = field.matmul(matrix, rows, addends=addends)
    result = np.empty((output_count, row_bytes + spare_bytes), np.uint8).view(field.dtype)
    digests = np.empty(input_count + output_count, np.uint64)
    assert field.matmul(matrix, rows, addends=addends, output=result, digests=digests) is result
    assert digests.tolist() == field.compute_digests((*rows, *expected))
    np.testing.assert_array_equal(result[:, :width], expected)

    output = embed_in_buffer(b"\x5a" * result.nbytes, 3)
    _kernels.matmul(field._kernel_field, output, matrix, rows, output_count, 0, row_bytes, False, addends, spare_bytes)
    assert output.obj == embed_in_buffer(b"".join(row.tobytes() + b"\x5a" * spare_bytes for row in expected), 3).obj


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
