"""log1p and arcsinh with the same result bits on every platform (journal/feature-transforms.md).

numpy's functions call the platform's libm or a SIMD routine for the CPU, and these differ in the last bit. The ones
here use only integer operations and +, -, *, / and sqrt on float64, which IEEE 754 rounds in exactly one way. Each is a
separate numpy call, so no compiler can fuse a multiplication with an addition.

The order of the operations is part of the protocol: changing it changes quantized values.
"""

import numpy as np
from numpy.typing import NDArray

_LOG_2 = float.fromhex("0x1.62e42fefa39efp-1")
_SQRT_HALF_BITS = 0x3FE6A09E667F3BCD
_MANTISSA_BITS = 52
_SERIES_COEFFICIENTS = tuple(2 / denominator for denominator in range(19, 0, -2))
"""log(m) = 2 s + 2 s**3 / 3 + ..., s = (m - 1) / (m + 1). For |s| < 0.172, the remainder is below 2**-55 |log(m)|."""
_MAXIMUM_SQUARED_VALUE = 2.0**500


def compute_log1p(values: NDArray[np.float64]) -> NDArray[np.float64]:
    """Return log(1 + values) within 8 units in the last place. The result is not finite unless -1 < value < inf."""
    sums = np.maximum(values + 1, 0)
    bits = sums.view(np.int64)
    exponents = (bits - _SQRT_HALF_BITS) >> _MANTISSA_BITS
    mantissas = (bits - (exponents << _MANTISSA_BITS)).view(np.float64)  # In [sqrt(1/2), sqrt(2)).
    ratios = (mantissas - 1) / (mantissas + 1)
    squares = ratios * ratios
    result = squares * _SERIES_COEFFICIENTS[0]
    for coefficient in _SERIES_COEFFICIENTS[1:-1]:
        result += coefficient
        result *= squares
    result += _SERIES_COEFFICIENTS[-1]
    result *= ratios
    result += (values - (sums - 1)) / sums  # The first-order effect of the rounding of `sums`.
    result += exponents * _LOG_2
    return np.asarray(result)


def compute_arcsinh(values: NDArray[np.float64]) -> NDArray[np.float64]:
    """Return arcsinh(values) within 8 units in the last place. The result is not finite unless |value| < 2**1023."""
    magnitudes = np.abs(values)
    limited = np.minimum(magnitudes, _MAXIMUM_SQUARED_VALUE)  # The quotient below is 1 long before this limit.
    magnitudes += magnitudes * (limited / (1 + np.sqrt(1 + limited * limited)))
    return np.asarray(np.copysign(compute_log1p(magnitudes), values))
