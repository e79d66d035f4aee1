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


def combine_lines(
    field=PRIME, outputs=None, table_bytes=768, weight_bytes=96, skipped_sets=b"\0\2", set_count=3, set_size=2
):
    """The defaults are valid: 2 outputs for 2 rows of 3 sets."""
    outputs = (bytearray(256), bytearray(256)) if outputs is None else outputs
    _kernels.combine_lines(
        field,
        outputs,
        bytes(table_bytes),
        bytes(weight_bytes),
        skipped_sets,
        set_count,
        set_size,
        bytearray(64 * len(outputs)),
    )


def multiply_with_gap(output_bytes, gap, row_size=16):
    _kernels.matmul(PRIME, bytearray(output_bytes), WORDS, WORDS, 2, 0, row_size, False, (), gap)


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
        ("set_size is 0", lambda: combine_lines(set_size=0)),
        ("set_count or set_size is 0", lambda: combine_lines(set_count=0)),
        ("unknown field 2", lambda: combine_lines(field=2)),
        ("not one of 3 sets", lambda: combine_lines(skipped_sets=b"\0\3")),
        ("not one of 3 sets", lambda: combine_lines(skipped_sets=b"\xff\0")),
        *(("match 2 outputs", lambda size=size: combine_lines(weight_bytes=size)) for size in (0, 48, 95, 104)),
        *(("match 2 outputs", lambda sets=sets: combine_lines(skipped_sets=sets)) for sets in (bytes(1), bytes(3))),
        ("the bytes skipped_sets", lambda: combine_lines(skipped_sets=bytearray(2))),
        ("outputs of 0 bytes", lambda: combine_lines(outputs=())),
        ("outputs of 255 bytes", lambda: combine_lines(outputs=np.zeros((2, 255), np.uint8))),
        ("outputs of 320 bytes", lambda: combine_lines(outputs=np.zeros((2, 320), np.uint8))),
        ("row 1 has 128 bytes", lambda: combine_lines(outputs=(bytearray(256), bytearray(128)))),
        ("must be writable", lambda: combine_lines(outputs=(bytearray(256), bytes(256)))),
        ("match 1 rows", lambda: combine_lines(table_bytes=767)),
        ("fit the values", lambda: PRIME_FIELD.add_in_place(np.ones(2, np.uint64), bytes(24))),
        ("whole elements", lambda: PRIME_FIELD.add_in_place(np.ones(2, np.uint64), bytes(12))),
        ("output of 32 bytes", lambda: multiply_with_gap(32, 8)),
        ("output of 40 bytes", lambda: multiply_with_gap(40, 8)),
        ("output of 16 bytes", lambda: multiply_with_gap(16, -8)),
        ("output of 16 bytes", lambda: multiply_with_gap(16, 16, row_size=-8)),
        ("output of 16 bytes", lambda: multiply_with_gap(16, 2**63 - 8)),
        ("output of 16 bytes", lambda: PRIME_FIELD.matmul(WORDS, WORDS, output=np.empty((2, 1), np.uint64))),
        ("a word per input", lambda: PRIME_FIELD.matmul(WORDS, WORDS, digests=np.empty(3, np.uint64))),
        ("cauchy_form", lambda: PRIME_FIELD.matmul(WORDS, WORDS, cauchy_form=bytes(264))),
        ("cauchy_form", lambda: BINARY_FIELD.matmul(np.eye(2), np.eye(2), cauchy_form=bytes(260))),
        ("cauchy_form", lambda: BINARY_FIELD.matmul(np.eye(257), np.eye(257), cauchy_form=bytes(2000))),
        ("same multiple of 8", lambda: _kernels.reduce_random_words(bytearray(8), bytes(16))),
        ("same multiple of 8", lambda: _kernels.reduce_random_words(bytearray(12), bytes(12))),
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


@pytest.mark.parametrize(
    "gate",
    [
        (5, 0, 0, 0),
        (0, 2**28, 0, 0),
        (0, 0, 2**29, 0),
        (2, 0, 0, 0),
        (-1, 0, 0, 0),
        (0, 2, 0, 0),
        (0, 0, -1, 0),
        (1, 0, 0, 2),
    ],
)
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


@pytest.mark.parametrize(
    ("name", "value"), [("set_size", -1), ("set_size", 258), ("set_count", -1), ("set_count", 259)]
)
def test_set_size_and_set_count_do_not_wrap_around(name, value):
    combine_lines()
    with pytest.raises(OverflowError):
        combine_lines(**{name: value})


@pytest.mark.parametrize("values", [np.frombuffer(bytes(16), np.uint64), np.zeros(4, np.uint64)[::2]])
def test_add_in_place_refuses_read_only_and_strided_values(values):
    with pytest.raises(TypeError, match="read-write"):
        PRIME_FIELD.add_in_place(values, WORDS[0])
    assert not values.any()
