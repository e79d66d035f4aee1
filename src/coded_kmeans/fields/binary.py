"""The binary field GF(2**8) = F_2[x] / (x**8 + x**4 + x**3 + x + 1). Elements are uint8 values."""

import math
from functools import cached_property

import numpy as np

from coded_kmeans.fields import _kernels
from coded_kmeans.fields.field import Array, Field
from coded_kmeans.fields.random import RandomStream

XOR_GATE = _kernels.XOR_GATE
MULTIPLY_GATE = _kernels.MULTIPLY_GATE
ROTATE_GATE = _kernels.ROTATE_GATE
CHECKSUM_GATE = _kernels.CHECKSUM_GATE
ACCUMULATE_GATE = _kernels.ACCUMULATE_GATE
ROTATION_PERIOD = _kernels.ROTATION_PERIOD
FIRST_PRODUCT_ROW, FIRST_RESHARED_ROW = _kernels.MATRIX_STRIDE, 2 * _kernels.MATRIX_STRIDE
NO_ROWS = np.empty(0, np.uint8)
update_checksums = _kernels.update_checksums


class BinaryField(Field):
    """GF(2**8)."""

    name = "binary"
    characteristic = 2
    dtype = np.dtype(np.uint8)
    _kernel_field = _kernels.BINARY_FIELD

    def add_digests(self, left: int, right: int) -> int:
        return left ^ right

    def invert(self, a: Array | int) -> Array:
        return np.asarray(self._inverses.take(self._convert_operand(a)))

    def transpose_bits(self, a: Array) -> Array:
        """Transpose every 8 bytes, in C order, as the 8x8 matrix that `np.unpackbits` gives with one byte per row."""
        values = self._convert_operand(a)
        output = np.empty_like(values)
        _kernels.transpose_bits(output, values)
        return output

    def sample(self, stream: RandomStream, *shape: int) -> Array:
        return stream.read(math.prod(shape)).reshape(shape)

    def apply_linear_map(self, table: Array, values: Array) -> Array:
        """Return `table[values]`. Raise ValueError unless the 256 entries of `table` are an F_2-linear map."""
        values = self._convert_operand(values)
        output = np.empty_like(values)
        _kernels.apply_linear_map(output, self._convert_operand(table), values)
        return output

    def run_gates(self, wires: Array, gates: Array, products: Array = NO_ROWS, reshared: Array = NO_ROWS) -> Array:
        """Execute the int32 instructions (opcode, destination, left, right) in order, in place, on rows of `wires`.

        The rows from FIRST_PRODUCT_ROW on are those of `products`, and from FIRST_RESHARED_ROW on those of `reshared`,
        which is only read. ACCUMULATE_GATE adds a product to its destination.
        `destination` may equal an operand. An invalid gate raises ValueError before any gate runs.
        ROTATE_GATE rotates each ROTATION_PERIOD columns by `right`, which is below twice the period, and adds row 1 to
        an element each time it wraps. It needs a whole number of periods.
        Return one word per gate: for a CHECKSUM_GATE, which writes nothing, the sum of the 64-bit words of row `left`.
        """
        if wires.dtype != self.dtype or wires.ndim != 2 or not wires.flags.c_contiguous:
            raise ValueError(f"wires is {wires.dtype} {wires.shape}, expected a C-contiguous 2-D uint8 array")
        if gates.dtype != np.int32 or gates.shape[1:] != (4,):
            raise ValueError(f"gates is {gates.dtype} {gates.shape}, expected int32 (count, 4)")
        checksums = np.zeros(len(gates), np.uint64)
        _kernels.run_gates(
            wires, len(wires), wires.shape[1], np.ascontiguousarray(gates), checksums, products, reshared
        )
        return checksums

    @cached_property
    def _inverses(self) -> Array:
        elements = np.arange(256, dtype=self.dtype)
        is_inverse = self.multiply(elements[:, None], elements) == 1
        return np.asarray(is_inverse.argmax(axis=1), self.dtype)


BINARY_FIELD = BinaryField()
