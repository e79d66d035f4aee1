"""The prime field F_p for p = 2**61 - 1. Elements are uint64 values below p."""

import math
from collections.abc import Sequence

import numpy as np

from coded_kmeans.fields import _kernels
from coded_kmeans.fields.field import Array, Field
from coded_kmeans.fields.random import RandomStream

PRIME_BITS = 61
PRIME = (1 << PRIME_BITS) - 1


class PrimeField(Field):
    """F_p. A Python integer operand may have any sign and size: it is reduced modulo p."""

    name = "prime"
    characteristic = PRIME
    dtype = np.dtype(np.uint64)
    _kernel_field = _kernels.PRIME_FIELD

    def add_digests(self, left: int, right: int) -> int:
        return (left + right) % PRIME

    def invert(self, a: Array | int) -> Array:
        values = self._convert_operand(a)
        output = np.empty_like(values)
        _kernels.invert_words(output, values)
        return output

    def transpose_bits(self, a: Array) -> Array:
        return a

    def sample(self, stream: RandomStream, *shape: int) -> Array:
        """Return 61 random bits per element, with p replaced by p - 1: a statistical distance below 2**-61."""
        words = stream.read(math.prod(shape) * self.dtype.itemsize)
        _kernels.reduce_random_words(words, words)
        return words.view(self.dtype).reshape(shape)

    def multiply_transposed(self, left: Array | Sequence[Array], right: Array) -> Array:
        """Return `left @ right.T` for shapes (m, n) and (k, n): inner products along a long, contiguous axis."""
        left_rows = self._convert_rows(left) if isinstance(left, np.ndarray) else tuple(left)
        output = np.empty((len(left), len(right)), self.dtype)
        _kernels.multiply_transposed(output, left_rows, self._convert_rows(right))
        return output

    def add_rotations(self, inputs: Sequence[Array], sums: Array, output_rows: Array, row_count: int) -> Array:
        """Return the `output_rows` after the int32 `sums` (destination, left, right, delay) have run in order.

        A sum adds `R**delay` times row `right` to row `left`, with the `R` of coding/rotation_code.py. The first of the
        `row_count` rows are the flat `inputs`, which have whole periods and are no destinations.
        """
        output = np.empty((len(output_rows), len(inputs[0])), self.dtype)
        _kernels.add_rotations(output, tuple(map(self._convert_operand, inputs)), sums, output_rows, row_count)
        return output

    def _convert_operand(self, operand: Array | int) -> Array:
        return np.asarray(operand % PRIME if isinstance(operand, int) else operand, self.dtype, order="C")


PRIME_FIELD = PrimeField()


def pack_lanes(values: Array, first_bit: int, bit_count: int) -> Array:
    """Convert uint64 `values` of shape (..., w, 4) to uint8 nibbles of shape (..., bit_count, w).

    Bit `lane` of `output[..., b, j]` is bit `first_bit + b` of `values[..., j, lane]`.
    """
    if values.ndim < 2 or values.shape[-1] != 4:
        raise ValueError(f"values has shape {values.shape}, expected (..., w, 4)")
    *leading_shape, width, _ = values.shape
    output = np.empty((*leading_shape, bit_count, width), np.uint8)
    words = np.ascontiguousarray(values, np.uint64)
    _kernels.pack_lanes(output, words, math.prod(leading_shape), width, first_bit, bit_count)
    return output
