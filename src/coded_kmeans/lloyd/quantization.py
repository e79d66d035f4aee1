"""Fixed-point encoding of rows and centers: `q = rint((float64(x) - lower_bound) / step)`.

Every q is in [0, M], M = 2**precision_bits - 1, by construction. Rounding is monotonic, so a value within its bounds
has 0 <= x - lower_bound <= R in float64, where R is the largest feature range. `check_parameters` ensures that R is
finite and that step = R / M is a normal number, so each of the two divisions has a relative error of at most 2**-53.
The quotient is therefore below M * (1 + 2**-51), which rounds to at most M because M < 2**30.
For the same reason, q is at most the quantized upper bound, which is its feature's entry of `coordinate_limits`.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from coded_kmeans.errors import InvalidInputError
from coded_kmeans.lloyd.parameters import JobParameters

NUMERIC_KINDS = "biuf"
"""The accepted values of `dtype.kind`: boolean, signed integer, unsigned integer and floating point."""


def remove_mask(rows: NDArray[Any], source_name: str) -> NDArray[Any]:
    """Return a plain array. A masked one omits values from comparisons and arithmetic."""
    if np.ma.is_masked(rows):
        raise InvalidInputError(f"{source_name}: masked values are not supported")
    return np.asarray(rows)


def check_shape(rows: NDArray[Any], feature_count: int, source_name: str, first_row_index: int) -> None:
    if rows.ndim != 2 or rows.dtype.kind not in NUMERIC_KINDS:
        raise InvalidInputError(
            f"{source_name}: expected a 2-D array of real numbers, got shape {rows.shape} and dtype {rows.dtype}"
        )
    if (column_count := rows.shape[1]) != feature_count:
        cause = "is missing" if column_count < feature_count else "is unexpected"
        raise InvalidInputError(
            f"{format_position(source_name, first_row_index, min(column_count, feature_count))} {cause}: "
            f"the column count is {column_count} and the job's feature count is {feature_count}"
        )


def check_rows(rows: NDArray[Any], parameters: JobParameters, source_name: str, first_row_index: int = 0) -> None:
    """Raise InvalidInputError for the first invalid value. `first_row_index` is the index of `rows[0]` in its source.

    `rows` are in transformed units. The message omits the value, which is secret.
    """
    check_shape(rows, parameters.feature_count, source_name, first_row_index)
    lower_bounds = np.array(parameters.lower_bounds, np.float64)
    upper_bounds = np.array(parameters.upper_bounds, np.float64)
    # Every comparison with NaN is false, and min and max propagate NaN.
    if rows.size == 0 or (rows.min() >= lower_bounds.max() and rows.max() <= upper_bounds.min()):
        return
    is_valid = np.isfinite(rows) if parameters.clip else (rows >= lower_bounds) & (rows <= upper_bounds)
    if is_valid.all():
        return
    row_index, column_index = divmod(int(is_valid.argmin()), parameters.feature_count)
    cause = _describe_invalid_value(
        rows[row_index, column_index], lower_bounds[column_index], upper_bounds[column_index]
    )
    name = parameters.feature_names[column_index] if parameters.feature_names else None
    position = format_position(source_name, first_row_index + row_index, column_index, name)
    raise InvalidInputError(f"{position} is {cause}" + (" (in transformed units)" if parameters.transforms else ""))


def quantize_rows(
    rows: NDArray[Any], parameters: JobParameters, source_name: str, first_row_index: int = 0
) -> NDArray[np.uint64]:
    """Validate `rows` as `check_rows` does and return their fixed-point encoding in C order."""
    check_rows(rows, parameters, source_name, first_row_index)
    values = rows.astype(np.float64, order="C")
    if parameters.clip:
        np.clip(values, parameters.lower_bounds, parameters.upper_bounds, out=values)
    values -= np.array(parameters.lower_bounds, np.float64)
    values /= parameters.step
    np.rint(values, out=values)
    return values.astype(np.int64).view(np.uint64)  # The signed conversion is faster than the unsigned one.


def dequantize_centers(quantized: NDArray[np.integer[Any]], parameters: JobParameters) -> NDArray[np.float64]:
    return np.array(parameters.lower_bounds, np.float64) + quantized.astype(np.float64) * parameters.step


def format_position(source_name: str, row_index: int, column_index: int, feature_name: str | None = None) -> str:
    if feature_name:
        return f"{source_name}: row {row_index} (0-based index), column {feature_name!r}"
    return f"{source_name}: row {row_index}, column {column_index} (0-based indexes)"


def _describe_invalid_value(value: Any, lower_bound: np.float64, upper_bound: np.float64) -> str:
    if np.isnan(value):
        return "NaN"
    if np.isinf(value):
        return "infinite"
    if value < lower_bound:
        bound, cause = lower_bound, f"below the lower bound {lower_bound}"
    else:
        bound, cause = upper_bound, f"above the upper bound {upper_bound}"
    if value.dtype.kind == "f" and abs(bound) <= np.finfo(value.dtype).max and value == bound.astype(value.dtype):
        cause += f" because {value.dtype.name} cannot represent that bound exactly; widen the bound"
    return cause
