"""Native array kernels. Buffers are C-contiguous and may be unaligned. An output must not overlap an input.

Inconsistent sizes or indices raise ValueError. A row that is not contiguous raises BufferError.
"""

from typing import Any, Final, TypeAlias

import numpy.typing as npt

_Buffer: TypeAlias = npt.NDArray[Any] | bytes | bytearray | memoryview
_Rows: TypeAlias = npt.NDArray[Any] | tuple[_Buffer, ...]

BINARY_FIELD: Final[int]
PRIME_FIELD: Final[int]
ADD: Final[int]
SUBTRACT: Final[int]
MULTIPLY: Final[int]
XOR_GATE: Final[int]
MULTIPLY_GATE: Final[int]
ROTATE_GATE: Final[int]
CHECKSUM_GATE: Final[int]
ACCUMULATE_GATE: Final[int]
MATRIX_STRIDE: Final[int]
ROTATION_PERIOD: Final[int]
LINE_BYTES: Final[int]

def list_instruction_sets() -> list[str]:
    """Return the instruction sets that this CPU supports, fastest first. The first is selected on import."""

def select_instruction_set(name: str, /) -> str:
    """Select the kernels for the whole process and return the name of the previous selection."""

def apply_elementwise(field: int, operation: int, output: _Buffer, left: _Buffer, right: _Buffer, /) -> None:
    """Apply `operation`, repeating each operand cyclically to the size of `output`."""

def add_in_place(field: int, values: _Buffer, addend: _Buffer, /) -> None: ...
def reduce_axis(field: int, operation: int, output: _Buffer, values: _Buffer, row_count: int, row_size: int, /) -> None:
    """Combine every `row_count` consecutive rows of `row_size` bytes into one row."""

def matmul(
    field: int,
    output: _Buffer,
    matrix: _Buffer,
    rows: _Rows,
    output_count: int,
    first_byte: int,
    row_size: int,
    bit_transposed: bool,
    addends: _Rows = (),
    gap: int = 0,
    cauchy_form: bytes = b"",
    digests: _Buffer = ...,
    /,
) -> None:
    """Multiply `matrix` by the `row_size` bytes of each row that start at `first_byte`, and add `addends`.

    Each row of `output` is followed by `gap` unused bytes. `Field.matmul` describes `cauchy_form` and `digests`.
    """

def combine_lines(
    field: int,
    outputs: _Rows,
    table: _Buffer,
    weights: _Buffer,
    skipped_sets: bytes,
    set_count: int,
    set_size: int,
    totals: _Buffer,
    /,
) -> None: ...
def find_line_offset(values: _Buffer, /) -> int:
    """Return the offset of the first address that is a multiple of LINE_BYTES."""

def compute_digests(field: int, rows: _Rows, /) -> list[int]: ...
def multiply_transposed(output: _Buffer, left: _Rows, right: _Rows, /) -> None: ...
def invert_words(output: _Buffer, values: _Buffer, /) -> None: ...
def reduce_random_words(output: _Buffer, values: _Buffer, /) -> None:
    """`output` may be `values`."""

def transpose_bits(output: _Buffer, values: _Buffer, /) -> None: ...
def apply_linear_map(output: _Buffer, table: _Buffer, values: _Buffer, /) -> None: ...
def run_gates(
    wires: _Buffer,
    row_count: int,
    width: int,
    gates: _Buffer,
    checksums: _Buffer,
    products: _Buffer = ...,
    reshared: _Buffer = ...,
    /,
) -> None: ...
def update_checksums(
    stored: _Buffer,
    computed: _Buffer,
    verified_rows: _Buffer,
    verifying_gates: _Buffer,
    saved_rows: _Buffer,
    saving_gates: _Buffer,
    /,
) -> bool:
    """Return whether `stored[verified_rows]` equals `computed[verifying_gates]`. All elements have 64 bits.

    After the comparison, assign `computed[saving_gates]` to `stored[saved_rows]`.
    """

def add_rotations(output: _Buffer, inputs: _Rows, sums: _Buffer, output_rows: _Buffer, row_count: int, /) -> None: ...
def pack_lanes(
    output: _Buffer, values: _Buffer, block_count: int, width: int, first_bit: int, bit_count: int, /
) -> None: ...
