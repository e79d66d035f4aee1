"""Compares every supported instruction set with Python integers and plain numpy."""

import sys
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from hypothesis import example, given, settings
from hypothesis import strategies as st
from hypothesis.extra import numpy as array_strategies

from coded_kmeans.fields.binary import (
    ACCUMULATE_GATE,
    BINARY_FIELD,
    CHECKSUM_GATE,
    MULTIPLY_GATE,
    XOR_GATE,
    update_checksums,
)
from coded_kmeans.fields.prime import PRIME, PRIME_FIELD, pack_lanes

pytestmark = pytest.mark.usefixtures("instruction_set")
for_each_field = pytest.mark.parametrize("field", [PRIME_FIELD, BINARY_FIELD], ids=lambda field: field.name)
property_settings = settings(deadline=None, max_examples=60, database=None)

PRIME_EDGE_VALUES = [
    0,
    1,
    2,
    511,
    2**21 - 1,
    2**31 - 1,
    2**31,
    2**32 - 1,
    2**52 - 1,
    2**52,
    2**60,
    PRIME - 2,
    PRIME - 1,
    *((low + (high << 31)) % PRIME for low in (-(2**30), 2**30 - 1) for high in (-(2**29), 2**29 - 1)),
]


def multiply_polynomials(left, right):
    product = 0
    for bit in range(8):
        product ^= (left << bit) * (right >> bit & 1)
    for bit in range(14, 7, -1):
        product ^= (0x11B << bit - 8) * (product >> bit & 1)
    return product


BINARY_PRODUCTS = multiply_polynomials(np.arange(256)[:, None], np.arange(256)).astype(np.uint8)


def compute_elementwise(field, operation, left, right):
    if field is BINARY_FIELD:
        return np.asarray(BINARY_PRODUCTS[left, right] if operation == "multiply" else left ^ right, np.uint8)
    exact = getattr(np, operation)(np.asarray(left).astype(object), np.asarray(right).astype(object))
    return np.asarray(exact % PRIME, np.uint64)


def compute_matmul(field, matrix, rows):
    if field is PRIME_FIELD:
        return (matrix.astype(object) @ rows.astype(object) % PRIME).astype(np.uint64)
    return np.bitwise_xor.reduce(BINARY_PRODUCTS[matrix[:, :, None], rows], axis=1)


def compute_bit_transpose(values):
    return np.packbits(np.unpackbits(values).reshape(-1, 8, 8).swapaxes(1, 2)).reshape(values.shape)


def generate_elements(field, *shape, seed=0):
    """Return uniform elements. In F_p, a quarter are replaced by values at limb boundaries."""
    generator = np.random.default_rng([seed, *shape])
    if field is BINARY_FIELD:
        return generator.integers(256, size=shape, dtype=np.uint8)
    edge_values = generator.choice(np.array(PRIME_EDGE_VALUES, np.uint64), shape)
    return np.where(generator.random(shape) < 0.25, edge_values, generator.integers(PRIME, size=shape, dtype=np.uint64))


def copy_unaligned(values):
    return np.frombuffer(bytearray(b"\0" + values.tobytes()), values.dtype, offset=1).reshape(values.shape)


def assert_identical(actual, expected):
    np.testing.assert_array_equal(actual, expected, strict=True)
    assert actual.flags.c_contiguous


@for_each_field
@pytest.mark.parametrize("operation", ["add", "subtract", "multiply"])
class TestElementwise:
    def test_all_pairs_of_edge_values(self, field, operation):
        values = np.array(PRIME_EDGE_VALUES if field is PRIME_FIELD else range(256), field.dtype)
        expected = compute_elementwise(field, operation, values[:, None], values)
        assert_identical(getattr(field, operation)(values[:, None], values), expected)

    @property_settings
    @given(shapes=array_strategies.mutually_broadcastable_shapes(num_shapes=2, max_dims=4, min_side=0, max_side=9))
    def test_broadcasting(self, field, operation, shapes):
        left, right = (generate_elements(field, *shape, seed=seed) for seed, shape in enumerate(shapes.input_shapes))
        assert_identical(getattr(field, operation)(left, right), compute_elementwise(field, operation, left, right))

    @pytest.mark.parametrize("width", [1, 7, 255, 257, 2049, 4099])
    def test_periodic_strided_and_unaligned_operands(self, field, operation, width):
        values = generate_elements(field, 5, width)
        for operand in (201, values[0], values[:, :1], values[::-1, ::-1], copy_unaligned(values[::-1])):
            for pair in ((values, operand), (operand, values)):
                assert_identical(getattr(field, operation)(*pair), compute_elementwise(field, operation, *pair))


def test_binary_multiply_matches_the_aes_standard():
    assert BINARY_FIELD.multiply(0x57, 0x83) == 0xC1


@property_settings
@given(st.integers(), st.integers())
def test_prime_field_reduces_python_integers(left, right):
    assert int(PRIME_FIELD.multiply(left, right)) == left * right % PRIME
    assert int(PRIME_FIELD.subtract(left, right)) == (left - right) % PRIME


@for_each_field
@pytest.mark.parametrize("shape", [(), (0,), (1,), (67, 131)])
def test_invert(field, shape):
    values = generate_elements(field, *shape).T
    inverses = field.invert(values)
    assert_identical(
        compute_elementwise(field, "multiply", values, inverses).copy(), (values != 0).astype(field.dtype, "C")
    )
    assert not inverses[values == 0].any()
    assert field.invert(0) == 0


@for_each_field
@pytest.mark.parametrize(("reduction", "operation", "identity"), [("sum", "add", 0), ("product", "multiply", 1)])
@pytest.mark.parametrize("shape", [(1,), (4099,), (0, 3), (150, 15), (3, 2100), (1, 300), (4, 37, 11)])
def test_reduction(field, reduction, operation, identity, shape):
    values = np.maximum(generate_elements(field, *shape), 1)
    for axis in range(-1, len(shape)):
        expected = np.full(np.delete(shape, axis), identity, field.dtype)
        for row in np.moveaxis(values, axis, 0):
            expected = compute_elementwise(field, operation, expected, row)
        assert_identical(getattr(field, reduction)(values, axis), expected)
        assert_identical(getattr(field, reduction)(np.asfortranarray(values), axis), expected)


@for_each_field
class TestMatmul:
    @property_settings
    @given(output_count=st.integers(0, 20), input_count=st.integers(0, 20), width=st.integers(0, 600))
    def test_small_shapes(self, field, output_count, input_count, width):
        matrix, rows = generate_elements(field, output_count, input_count), generate_elements(field, input_count, width)
        assert_identical(field.matmul(matrix, rows), compute_matmul(field, matrix, rows))

    @pytest.mark.parametrize(
        "shape", [(150, 135, 41), (241, 193, 9), (500, 3, 401), (7, 3001, 35), (2, 389, 75), (5, 3, 20_001)]
    )
    def test_shapes_that_span_blocks(self, field, shape):
        matrix, rows = generate_elements(field, *shape[:2]), generate_elements(field, *shape[1:])
        assert_identical(field.matmul(matrix, rows), compute_matmul(field, matrix, rows))

    def test_operand_layouts(self, field):
        matrix, rows = generate_elements(field, 9, 5), generate_elements(field, 5, 333)
        expected = compute_matmul(field, matrix, rows)
        buffers = [rows[0], bytes(rows[1]), bytearray(rows[2]), rows[3].data, copy_unaligned(rows[4]).view(np.uint8)]
        padded, fortran = np.hstack([rows, rows])[:, :333], np.asfortranarray(rows)
        for layout in (buffers, padded, fortran, list(fortran), rows[::-1].copy()[::-1], copy_unaligned(rows)):
            for matrix_layout in (np.asfortranarray(matrix), copy_unaligned(matrix)):
                assert_identical(field.matmul(matrix_layout, layout), expected)

    @pytest.mark.parametrize(
        "columns", [slice(3, 290), slice(-5, None), slice(9, 2), slice(300, 999), slice(999, None)]
    )
    def test_columns(self, field, columns):
        matrix, rows = generate_elements(field, 4, 5), generate_elements(field, 5, 333)
        expected = compute_matmul(field, matrix, rows[:, columns])
        assert_identical(field.matmul(matrix, [bytes(row) for row in rows], columns=columns), expected)

    @pytest.mark.parametrize(("input_count", "width"), [(5, 8), (6, 520), (201, 72)])
    def test_bit_transposed(self, field, input_count, width):
        matrix, rows = generate_elements(field, 7, input_count), generate_elements(field, input_count, width + 3)
        expected = field.transpose_bits(compute_matmul(field, matrix, field.transpose_bits(rows[:, 3:])))
        assert_identical(field.matmul(matrix, rows, bit_transposed=True, columns=slice(3, None)), expected)

    def test_concurrent_calls(self, field):
        matrix, rows = generate_elements(field, 16, 40, 30), generate_elements(field, 30, 2000)
        with ThreadPoolExecutor(4) as executor:
            results = list(executor.map(lambda block: field.matmul(block, rows), matrix))
        assert_identical(np.vstack(results), field.matmul(matrix.reshape(-1, 30), rows))


@pytest.mark.parametrize("field", [BINARY_FIELD, PRIME_FIELD], ids=lambda field: field.name)
@pytest.mark.parametrize(("output_count", "input_count", "width"), [(1, 1, 8), (118, 15, 9000), (250, 200, 232)])
def test_matmul_adds_its_addends(field, output_count, input_count, width):
    matrix, rows = generate_elements(field, output_count, input_count), generate_elements(field, input_count, width)
    addends = generate_elements(field, output_count, width)
    expected = field.add(field.matmul(matrix, rows, bit_transposed=True), addends)
    np.testing.assert_array_equal(field.matmul(matrix, rows, bit_transposed=True, addends=list(addends)), expected)


def test_matmul_releases_the_gil():
    matrix, rows = generate_elements(BINARY_FIELD, 64, 64), generate_elements(BINARY_FIELD, 64, 20_000)
    main_thread_progress = []

    def multiply_until_main_thread_runs():
        for _ in range(10_000):
            BINARY_FIELD.matmul(matrix, rows)
            if main_thread_progress:
                return True
        return False

    previous_interval = sys.getswitchinterval()
    sys.setswitchinterval(1000)  # Threads switch only when one releases the GIL.
    try:
        with ThreadPoolExecutor(1) as executor:
            future = executor.submit(multiply_until_main_thread_runs)
            main_thread_progress.append(True)
            assert future.result()
    finally:
        sys.setswitchinterval(previous_interval)


def test_prime_products_accumulate_edge_values_without_overflow():
    values = np.array(PRIME_EDGE_VALUES, np.uint64)
    repeated = np.repeat(values[:, None], 20_001, axis=1)
    expected = np.array([[a * b * 20_001 % PRIME for b in PRIME_EDGE_VALUES] for a in PRIME_EDGE_VALUES], np.uint64)
    assert_identical(PRIME_FIELD.matmul(repeated, repeated.T), expected)
    assert_identical(PRIME_FIELD.multiply_transposed(repeated, repeated), expected)


def test_prime_field_ignores_bit_transposed():
    matrix, rows = generate_elements(PRIME_FIELD, 2, 3), generate_elements(PRIME_FIELD, 3, 5)
    assert PRIME_FIELD.transpose_bits(rows) is rows
    assert_identical(PRIME_FIELD.matmul(matrix, rows, bit_transposed=True), PRIME_FIELD.matmul(matrix, rows))


@property_settings
@given(st.integers(0, 9), st.integers(0, 7), st.integers(0, 1200))
@example(5, 83, 541)
def test_multiply_transposed(left_count, right_count, width):
    left = copy_unaligned(generate_elements(PRIME_FIELD, left_count, width + 1))[:, 1:]
    right = generate_elements(PRIME_FIELD, width, right_count)
    assert_identical(PRIME_FIELD.multiply_transposed(left, right.T), compute_matmul(PRIME_FIELD, left, right))


@pytest.mark.parametrize("shape", [(0,), (8,), (3, 72), (1000,)])
def test_transpose_bits(shape):
    values = generate_elements(BINARY_FIELD, *shape)
    assert_identical(BINARY_FIELD.transpose_bits(copy_unaligned(values)), compute_bit_transpose(values))


@property_settings
@given(array_strategies.arrays(np.uint8, 8), st.integers(0, 200))
def test_apply_linear_map(images, width):
    table = np.bitwise_xor.reduce(np.unpackbits(np.arange(256, dtype=np.uint8)[:, None], axis=1) * images, axis=1)
    values = generate_elements(BINARY_FIELD, width, 3).T
    assert_identical(BINARY_FIELD.apply_linear_map(table, values), table[values])


@pytest.mark.parametrize("width", [0, 1, 17, 33, 64, 65, 191, 4099, 70_001])
@pytest.mark.parametrize("gate_count", [0, 60])
def test_run_gates(width, gate_count):
    wires = copy_unaligned(generate_elements(BINARY_FIELD, 12, width))
    generator = np.random.default_rng(width)
    gates = generator.integers(12, size=(gate_count, 4), dtype=np.int32)
    gates[:, 0] = generator.choice([XOR_GATE, MULTIPLY_GATE, ACCUMULATE_GATE], gate_count)
    expected = wires.copy()
    for opcode, destination, left, right in gates:
        operation = "add" if opcode == XOR_GATE else "multiply"
        result = compute_elementwise(BINARY_FIELD, operation, expected[left], expected[right])
        expected[destination] = result ^ expected[destination] if opcode == ACCUMULATE_GATE else result
    BINARY_FIELD.run_gates(wires, gates)
    assert_identical(wires, expected)


@pytest.mark.parametrize("width", [0, 1, 17, 64, 4099, 70_001])
def test_checksum_gate(width):
    wires = copy_unaligned(generate_elements(BINARY_FIELD, 2, width))
    expected = np.pad(wires[1], (0, -width % 8)).view("<u8").sum(dtype=np.uint64)
    gates = np.array([(CHECKSUM_GATE, 0, 1, 0), (XOR_GATE, 1, 1, 1), (CHECKSUM_GATE, 0, 1, 0)], np.int32)
    assert BINARY_FIELD.run_gates(wires, gates).tolist() == [expected, 0, 0]


@pytest.mark.parametrize("error", [0, 1, 2**63])
@pytest.mark.parametrize("wrong_row", [0, 2])
def test_update_checksums_compares_before_it_assigns(error, wrong_row):
    stored, computed = np.array([5, 6, 7], np.uint64), np.array([7, 8, 5, 9], np.uint64)
    stored[wrong_row] ^= np.uint64(error)
    indexes = np.array([(0, 2), (2, 0), (2, 0), (1, 3)])
    assert update_checksums(stored, computed, *indexes) == (not error)
    assert stored.tolist() == [9, 6, 8]


@pytest.mark.parametrize("wrong_indexes", [[3], [-1], [2**61], [0, 0], []])
@pytest.mark.parametrize("argument_index", range(4))
def test_update_checksums_rejects_invalid_indexes(wrong_indexes, argument_index):
    indexes = [np.array(wrong_indexes if index == argument_index else [0], np.int64) for index in range(4)]
    with pytest.raises(ValueError, match="gate"):
        update_checksums(*np.zeros((2, 3), np.uint64), *indexes)


@property_settings
@given(st.lists(st.integers(0, 3), max_size=2), st.integers(0, 200), st.integers(0, 64), st.integers(0, 64))
def test_pack_lanes(leading_shape, width, first_bit, bit_count):
    bit_count = min(bit_count, 64 - first_bit)
    values = np.random.default_rng(width).integers(2**64, size=(*leading_shape, width, 4), dtype=np.uint64)
    bits = values[..., None, :, :] >> np.arange(first_bit, first_bit + bit_count, dtype=np.uint64)[:, None, None] & 1
    expected = (bits << np.arange(4, dtype=np.uint64)).sum(axis=-1).astype(np.uint8)
    assert_identical(pack_lanes(copy_unaligned(values), first_bit, bit_count), expected)
