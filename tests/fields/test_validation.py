"""Invalid arguments raise an exception before a kernel accesses memory."""

import numpy as np
import pytest

from coded_kmeans.fields import _kernels
from coded_kmeans.fields.binary import BINARY_FIELD, XOR_GATE
from coded_kmeans.fields.prime import PRIME_FIELD, pack_lanes

WORDS = np.ones((2, 2), np.uint64)
BYTES = np.ones((2, 2), np.uint8)
LANES = np.ones((2, 4), np.uint64)
PRIME, ADD = _kernels.PRIME_FIELD, _kernels.ADD


def add_rotations(sums, output_rows, row_count, width=1024):
    inputs = [np.ones(width, np.uint64)]
    return PRIME_FIELD.add_rotations(inputs, np.array(sums, np.int32), np.array(output_rows, np.int32), row_count)


def add_lines(
    field=PRIME, output_bytes=256, addend_bytes=0, table_bytes=768, weight_bytes=48, set_size=2, skipped_set=0
):
    """The defaults are valid: 2 rows of 3 sets."""
    inputs = bytes(addend_bytes), bytes(table_bytes), bytes(weight_bytes)
    _kernels.add_lines(field, bytearray(output_bytes), *inputs, set_size, skipped_set)


@pytest.mark.parametrize(
    ("message", "function"),
    [
        ("broadcast", lambda: PRIME_FIELD.add(WORDS, LANES)),
        ("axis 2", lambda: PRIME_FIELD.sum(WORDS, 2)),
        ("matrix has shape", lambda: PRIME_FIELD.matmul(WORDS, [bytes(8)] * 3)),
        ("2 dimensions", lambda: PRIME_FIELD.matmul(WORDS, WORDS[0])),
        ("row 1 has 8 bytes, expected 16", lambda: PRIME_FIELD.matmul(WORDS, [bytes(16), bytes(8)])),
        ("whole elements", lambda: PRIME_FIELD.matmul(WORDS, [bytes(9)] * 2)),
        ("1 addends of 16", lambda: PRIME_FIELD.matmul(WORDS, WORDS, addends=[bytes(16)])),
        ("2 addends of 8", lambda: PRIME_FIELD.matmul(WORDS, WORDS, addends=[bytes(8)] * 2)),
        ("step 2", lambda: PRIME_FIELD.matmul(WORDS, WORDS, columns=slice(None, None, 2))),
        ("multiple of 8", lambda: BINARY_FIELD.matmul(BYTES, BYTES, bit_transposed=True)),
        ("multiple of 8", lambda: BINARY_FIELD.transpose_bits(BYTES)),
        ("same whole number", lambda: PRIME_FIELD.multiply_transposed(WORDS, LANES)),
        ("expected 256", lambda: BINARY_FIELD.apply_linear_map(BYTES, BYTES)),
        ("not F_2-linear", lambda: BINARY_FIELD.apply_linear_map(np.arange(256) ^ 1, BYTES)),
        ("not F_2-linear", lambda: BINARY_FIELD.apply_linear_map(BINARY_FIELD.invert(np.arange(256)), BYTES)),
        ("C-contiguous", lambda: BINARY_FIELD.run_gates(BYTES.T, np.zeros((1, 4), np.int32))),
        ("expected int32", lambda: BINARY_FIELD.run_gates(BYTES, np.zeros((1, 4), np.int64))),
        ("values has shape", lambda: pack_lanes(WORDS, 0, 1)),
        ("first_bit 60", lambda: pack_lanes(LANES, 60, 5)),
        ("first_bit -1", lambda: pack_lanes(LANES, -1, 5)),
        ("whole periods", lambda: add_rotations([], [0], 1, width=8)),
        ("match row_count 0", lambda: add_rotations([], [0], 0)),
        ("output 0 has a row", lambda: add_rotations([], [1], 1)),
        *(
            ("sum 0 has", lambda instruction=instruction: add_rotations([instruction], [1], 2))
            for instruction in [(0, 1, 1, 0), (2, 0, 0, 0), (1, 2, 0, 0), (1, 0, -1, 0), (1, 0, 1, 0), (1, 0, 0, 512)]
        ),
        ("set_size is 0", lambda: add_lines(set_size=0)),
        ("unknown field 2", lambda: add_lines(field=2)),
        ("skipped_set 3 is not one of 3", lambda: add_lines(skipped_set=3)),
        ("skipped_set 0 is not one of 0", lambda: add_lines(weight_bytes=15)),
        ("output of 256 bytes", lambda: add_lines(weight_bytes=47)),
        ("output of 255 bytes", lambda: add_lines(output_bytes=255)),
        ("output of 320 bytes", lambda: add_lines(output_bytes=320)),
        ("does not match 1 rows", lambda: add_lines(table_bytes=767)),
        ("addend of 264 bytes", lambda: add_lines(addend_bytes=264)),
        ("unknown field 2", lambda: _kernels.compute_digests(2, (bytes(8),))),
        ("row 1 has 8 bytes, expected 16", lambda: PRIME_FIELD.compute_digests((bytes(16), bytes(8)))),
        ("unknown field", lambda: _kernels.apply_elementwise(2, ADD, bytearray(8), bytes(8), bytes(8))),
        ("divide the output", lambda: _kernels.apply_elementwise(PRIME, ADD, bytearray(8), bytes(8), b"")),
        ("whole elements", lambda: _kernels.apply_elementwise(PRIME, ADD, bytearray(8), bytes(8), bytes(4))),
        ("row_count 3", lambda: _kernels.reduce_axis(PRIME, ADD, bytearray(8), bytes(16), 3, 8)),
        ("output of 8 bytes", lambda: _kernels.matmul(PRIME, bytearray(8), WORDS, WORDS, 2, 0, 16, False)),
        ("first_byte 8", lambda: _kernels.matmul(PRIME, bytearray(32), WORDS, WORDS, 2, 8, 16, False)),
        ("output of 8 bytes", lambda: _kernels.multiply_transposed(bytearray(8), WORDS, WORDS)),
        ("do not match shape", lambda: _kernels.run_gates(bytearray(0), 2**32, 2**32, bytes(16), bytearray(8))),
        ("do not match block_count", lambda: _kernels.pack_lanes(bytearray(1), LANES, 1, 2, 0, 1)),
        ("unknown or not supported", lambda: _kernels.select_instruction_set("mmx")),
    ],
)
def test_invalid_arguments(message, function):
    with pytest.raises(ValueError, match=message):
        function()


@pytest.mark.parametrize("gate", [(4, 0, 0, 0), (2, 0, 0, 0), (-1, 0, 0, 0), (0, 2, 0, 0), (0, 0, -1, 0), (1, 0, 0, 2)])
def test_invalid_gate_leaves_wires_unchanged(gate):
    wires = BYTES.copy()
    with pytest.raises(ValueError, match="gate 1 "):
        BINARY_FIELD.run_gates(wires, np.array([(XOR_GATE, 0, 0, 0), gate], np.int32))
    np.testing.assert_array_equal(wires, BYTES)


def test_matmul_releases_row_buffers_after_success_and_failure():
    rows = [bytearray(8), bytearray(8)]
    PRIME_FIELD.matmul(WORDS, rows)
    rows[1].append(0)  # Resizing raises BufferError while a buffer is exported.
    with pytest.raises(ValueError, match="row 1"):
        PRIME_FIELD.matmul(WORDS, rows)
    for row in rows:
        row.clear()


@pytest.mark.parametrize("name", ["set_size", "skipped_set"])
@pytest.mark.parametrize("value", [-1, 258])
def test_set_size_and_skipped_set_do_not_wrap_around(name, value):
    add_lines()
    with pytest.raises(OverflowError):
        add_lines(**{name: value})
