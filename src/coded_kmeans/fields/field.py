"""The array operations that F_p and GF(2**8) share."""

import math
from abc import ABC, abstractmethod
from collections.abc import Iterable, Sequence
from typing import Any, TypeAlias

import numpy as np
import numpy.typing as npt
from numpy.lib.array_utils import normalize_axis_index

from coded_kmeans.fields import _kernels
from coded_kmeans.fields.random import RandomStream

Array: TypeAlias = npt.NDArray[Any]
Buffer: TypeAlias = Array | bytes | bytearray | memoryview
Rows: TypeAlias = Array | Sequence[Buffer]

LINE_BYTES = _kernels.LINE_BYTES
DIGEST_BYTES = 8

# A reduction makes several kernel calls per leading index. Below this many bytes per index, a transposition is cheaper.
_MIN_REDUCTION_BYTES = 256


class Field(ABC):
    """Arithmetic on arrays of canonical field elements. Results are new C-contiguous arrays of `dtype`.

    Elements are not range-checked: a non-canonical element gives an unspecified result. Invalid shapes raise
    ValueError. All methods are thread-safe, and release the GIL unless the input is small.
    """

    name: str
    characteristic: int
    dtype: np.dtype[Any]
    _kernel_field: int

    def add(self, a: Array | int, b: Array | int) -> Array:
        return self._apply_elementwise(_kernels.ADD, a, b)

    def subtract(self, a: Array | int, b: Array | int) -> Array:
        return self._apply_elementwise(_kernels.SUBTRACT, a, b)

    def multiply(self, a: Array | int, b: Array | int) -> Array:
        return self._apply_elementwise(_kernels.MULTIPLY, a, b)

    def sum(self, a: Array, axis: int) -> Array:
        return self._reduce_axis(_kernels.ADD, a, axis, identity=0)

    def product(self, a: Array, axis: int) -> Array:
        return self._reduce_axis(_kernels.MULTIPLY, a, axis, identity=1)

    def matmul(
        self,
        matrix: Array,
        rows: Rows,
        *,
        bit_transposed: bool = False,
        columns: slice | None = None,
        addends: Sequence[Buffer] = (),
        output: Array | None = None,
        digests: Array | None = None,
        cauchy_form: bytes = b"",
    ) -> Array:
        """Return `matrix @ rows[:, columns]`, plus one of the contiguous `addends`, if there are any, in each row.

        `rows` is a 2-D array, or a sequence of equally long buffers whose bytes are read in place as `dtype`.
        `columns` must have step 1. With `bit_transposed`, `transpose_bits` is applied to the selected columns and
        to the product. The rows of a contiguous `output` may be longer than the product's, and keep their other bytes.
        `digests` receives the digest of each of `rows`, and then of each row of the product. A `cauchy_form` of
        `matrix`, from fields/cauchy.py, gives the same result faster.
        """
        matrix = self._convert_operand(matrix)
        if matrix.ndim != 2 or matrix.shape[1] != len(rows):
            raise ValueError(f"matrix has shape {matrix.shape}, expected (m, {len(rows)})")
        itemsize = self.dtype.itemsize
        if isinstance(rows, np.ndarray):
            rows = self._convert_rows(rows)
            width = rows.shape[1]
        else:
            rows = tuple(rows)
            width = memoryview(rows[0]).nbytes // itemsize if rows else 0  # type: ignore[arg-type]
        start, stop, step = (0, width, 1) if columns is None else columns.indices(width)
        if step != 1:
            raise ValueError(f"columns has step {step}, expected 1")
        size = max(stop - start, 0) * itemsize
        if output is None:
            output = np.empty((len(matrix), size // itemsize), self.dtype)
        options = output.shape[1] * output.itemsize - size, cauchy_form, bytearray() if digests is None else digests
        layout = (len(matrix), start * itemsize, size, bit_transposed, tuple(addends), *options)
        try:
            _kernels.matmul(self._kernel_field, output, matrix, rows, *layout)
        except BufferError:  # A buffer in the sequence is strided.
            _kernels.matmul(self._kernel_field, output, matrix, tuple(bytes(row) for row in rows), *layout)
        return output

    def add_in_place(self, values: Array, addend: Buffer) -> None:
        """Add `addend` to the first elements of the flat, contiguous `values`."""
        _kernels.add_in_place(self._kernel_field, values, addend)

    def combine_lines(
        self, table: Array, weights: Array, skipped_sets: bytes, set_size: int
    ) -> tuple[tuple[Array, ...], list[int]]:
        """Return for each weights[output, i] the flat sums[row, set, :] of its products with table[row, i, :].

        A line has LINE_BYTES, and `set_size` consecutive ones form a set. An output has no sums of its skipped set.
        `transpose_bits` is applied to the sums. Also return their digests. Only the first output stays in the cache.
        """
        set_count = table.shape[1] // set_size
        outputs = tuple(self.allocate_lines(len(table) * (set_count - 1)) for _ in skipped_sets)
        totals = np.zeros((len(outputs), LINE_BYTES), np.uint8)
        _kernels.combine_lines(self._kernel_field, outputs, table, weights, skipped_sets, set_count, set_size, totals)
        return outputs, self.compute_digests(tuple(totals))

    def allocate_lines(self, line_count: int) -> Array:
        """Return a flat array that is not initialized, and is aligned to LINE_BYTES."""
        memory = np.empty((line_count + 1) * LINE_BYTES, np.uint8)
        offset = _kernels.find_line_offset(memory)
        return np.ndarray(line_count * LINE_BYTES // self.dtype.itemsize, self.dtype, memory, offset)

    def compute_digests(self, rows: tuple[Buffer, ...]) -> list[int]:
        """Return the field's sum of the words of DIGEST_BYTES in each row. It is linear, and detects any wrong word."""
        return _kernels.compute_digests(self._kernel_field, rows)

    def compute_digest_elements(self, rows: Iterable[Buffer]) -> Array:
        """Return `compute_digests` as elements[row, :]."""
        return np.array(self.compute_digests(tuple(rows)), np.uint64)[:, None].view(self.dtype)

    @abstractmethod
    def add_digests(self, left: int, right: int) -> int:
        """Return the digest of the sum of two rows."""

    @abstractmethod
    def invert(self, a: Array | int) -> Array:
        """Return the elementwise multiplicative inverse, with 0 mapped to 0."""

    @abstractmethod
    def transpose_bits(self, a: Array) -> Array:
        """Transpose every 8 consecutive bytes as an 8x8 bit matrix in GF(2**8). Return `a` itself in F_p."""

    @abstractmethod
    def sample(self, stream: RandomStream, *shape: int) -> Array:
        """Return uniform elements that depend only on the next bytes of `stream`."""

    def _convert_operand(self, operand: Array | int) -> Array:
        return np.asarray(operand, self.dtype, order="C")

    def _convert_rows(self, rows: Array) -> Array:
        """Return a 2-D array whose rows are contiguous, copying only if they are not."""
        if rows.ndim != 2:
            raise ValueError(f"rows has shape {rows.shape}, expected 2 dimensions")
        if rows.dtype == self.dtype and rows.strides[1] == rows.itemsize:
            return rows
        return self._convert_operand(rows)

    def _apply_elementwise(self, operation: int, a: Array | int, b: Array | int) -> Array:
        left, right = self._convert_operand(a), self._convert_operand(b)
        shape = left.shape
        if shape[len(shape) - right.ndim :] != right.shape:  # Otherwise the kernel repeats `right` itself.
            shape = np.broadcast(left, right).shape
            left, right = _expand_to_period(left, shape), _expand_to_period(right, shape)
        output = np.empty(shape, self.dtype)
        _kernels.apply_elementwise(self._kernel_field, operation, output, left, right)
        return output

    def _reduce_axis(self, operation: int, values: Array, axis: int, identity: int) -> Array:
        axis = normalize_axis_index(axis, values.ndim)
        leading_shape, row_count, row_shape = values.shape[:axis], values.shape[axis], values.shape[axis + 1 :]
        if values.size == 0:
            return np.full(leading_shape + row_shape, identity, self.dtype)
        output = np.empty(leading_shape + row_shape, self.dtype)
        row_size = math.prod(row_shape) * output.itemsize
        if row_count * row_size < _MIN_REDUCTION_BYTES:
            values, row_size = values.transpose(axis, *range(axis), *range(axis + 1, values.ndim)), output.nbytes
        _kernels.reduce_axis(self._kernel_field, operation, output, self._convert_operand(values), row_count, row_size)
        return output


def split_rows(values: Array, width: int, row_count: int) -> list[Array]:
    """Cut `values` into `row_count` rows of `width` elements, padded with zeros. Full rows are not copied."""
    flat = values.ravel()
    full_count = flat.size // width
    padded = np.zeros((row_count - full_count, width), flat.dtype)
    padded.reshape(-1)[: flat.size % width] = flat[full_count * width :]
    return [*flat[: full_count * width].reshape(-1, width), *padded]


def _expand_to_period(operand: Array, shape: tuple[int, ...]) -> Array:
    """Return a contiguous array whose cyclic repetition equals `operand` broadcast to `shape`."""
    first_axis = 0
    while first_axis < operand.ndim and operand.shape[first_axis] == 1:
        first_axis += 1
    period_shape = shape[len(shape) - operand.ndim + first_axis :]
    if operand.shape[first_axis:] == period_shape:
        return operand
    period = np.empty(period_shape, operand.dtype)
    period[...] = operand
    return period
