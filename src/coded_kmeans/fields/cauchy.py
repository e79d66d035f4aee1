"""The description with which `matmul` multiplies by a scaled Cauchy matrix over GF(2**8) in fewer operations.

Its entries are `target_factor[x] * source_factor[y] / (x + y)`, for points `x` and `y`. The bytes below 16 are a
subspace, whose vanishing polynomial `s` is additive, and so is constant on each coset. If `P` has degree 15 and the
values `u[y]` on the coset of `b`, then outside that coset

    sum of u[y] / (x + y)  =  P(x) * s'(0) / s(x + b).

So the kernel interpolates each coset of sources, adds multiples of these polynomials for each coset of targets, and
evaluates the sum. Both transforms are additive FFTs (Lin, Chung and Han, FOCS 2014). Entries whose points share a
coset, and rows that follow the targets, are read from the matrix.
"""

import numpy as np

from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.field import Array

COSET_SIZE = 16
MINIMUM_POINT_COUNT = 32
"""With fewer sources or fewer targets, the dense product is as fast."""


def compute_transform_constants() -> Array:
    """Return `s'(0) / s(x)` for each multiple `x` of COSET_SIZE. Any other `x` is the middle of one block of an FFT,
    and gets the factor of that block's butterflies.
    """
    field, points, constants = BINARY_FIELD, np.arange(256, dtype=np.uint8), np.empty(256, np.uint8)
    for half in (1, 2, 4, 8):
        vanishing = field.product(points[:half, None] ^ points, axis=0)
        constants[half :: 2 * half] = field.multiply(vanishing[:: 2 * half], field.invert(vanishing[half]))
    vanishing = field.product(points.reshape(-1, COSET_SIZE), axis=1)
    constants[::COSET_SIZE] = field.multiply(field.invert(vanishing), field.product(points[1:COSET_SIZE], axis=0))
    return constants


def encode_cauchy_form(constants: Array, points: Array, factors: Array) -> bytes:
    """`points` and `factors` are those of the sources, which must be in ascending order, and then of the targets."""
    return constants.tobytes() + np.array([points, factors], np.uint8).tobytes("F")
