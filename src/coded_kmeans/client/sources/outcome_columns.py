"""The outcome columns of a holder's rows. A source of a job with outcomes yields them after the features."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from coded_kmeans.errors import InvalidInputError
from coded_kmeans.lloyd.parameters import JobParameters
from coded_kmeans.lloyd.quantization import NUMERIC_KINDS, format_position, remove_mask


def _has_outcomes(rows: NDArray[Any], parameters: JobParameters) -> bool:
    return parameters.outcome_count > 0 and rows.shape[1:] == (parameters.feature_count + parameters.outcome_count,)


def drop_outcomes(rows: NDArray[Any], parameters: JobParameters) -> NDArray[Any]:
    """Return the features of `rows`, which may lack the outcomes. No outcome is checked."""
    return rows[:, : parameters.feature_count] if _has_outcomes(rows, parameters) else rows


def check_unused_outcomes(
    rows: NDArray[Any], parameters: JobParameters, source_name: str, first_row_index: int
) -> None:
    """Refuse surplus columns that `drop_outcomes` would remove although they are no outcomes. Those may be unknown."""
    if _has_outcomes(rows, parameters) and rows.dtype.kind in NUMERIC_KINDS:
        outcomes = remove_mask(rows, source_name)[:, parameters.feature_count :]
        _check_outcomes(np.where(np.isnan(outcomes), 0, outcomes), parameters, source_name, first_row_index)


def _check_outcomes(outcomes: NDArray[Any], parameters: JobParameters, source_name: str, first_row_index: int) -> None:
    """No error names a value, which is secret."""
    if not (is_valid := (outcomes == 0) | (outcomes == 1)).all():
        row_index, index = divmod(int(is_valid.argmin()), parameters.outcome_count)
        column_index, name = parameters.feature_count + index, parameters.outcome_names[index]
        position = format_position(source_name, first_row_index + row_index, column_index, name)
        cause = "not 0 or 1; in an array or a list column, the outcomes follow the features"
        if np.isnan(outcomes[row_index, index]):
            cause = "null or NaN; write 0 for an unconfirmed row"
        raise InvalidInputError(f"{position} is an outcome, and is {cause}")


def append_outcomes(
    quantized_rows: NDArray[Any], rows: NDArray[Any], parameters: JobParameters, source_name: str, first_row_index: int
) -> NDArray[np.uint32]:
    """Return the `quantized_rows` of `rows`, followed by their outcomes."""
    if not parameters.outcome_names:
        return quantized_rows.astype("<u4", copy=False)
    feature_count, names = parameters.feature_count, parameters.outcome_names
    if rows.dtype.kind not in NUMERIC_KINDS or rows.shape[1:] != (feature_count + len(names),):
        raise InvalidInputError(
            f"{source_name}: expected the job's {feature_count} features followed by its outcomes {list(names)}, "
            f"got shape {rows.shape}"
        )
    outcomes = remove_mask(rows, source_name)[:, feature_count:]
    _check_outcomes(outcomes, parameters, source_name, first_row_index)
    return np.concatenate([quantized_rows, outcomes], axis=1, dtype="<u4", casting="unsafe")
