"""The outcome columns of a holder's rows. A source of a job with outcomes yields them after the features."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from coded_kmeans.errors import InvalidInputError
from coded_kmeans.lloyd.parameters import JobParameters
from coded_kmeans.lloyd.quantization import NUMERIC_KINDS, format_position, remove_mask


def drop_outcomes(rows: NDArray[Any], parameters: JobParameters) -> NDArray[Any]:
    """Return the features of `rows`, which may lack the outcomes. No outcome is checked."""
    has_outcomes = rows.shape[1:] == (parameters.feature_count + parameters.outcome_count,)
    return rows[:, : parameters.feature_count] if has_outcomes else rows


def append_outcomes(
    quantized_rows: NDArray[Any], rows: NDArray[Any], parameters: JobParameters, source_name: str, first_row_index: int
) -> NDArray[np.uint32]:
    """Return the `quantized_rows` of `rows`, followed by their outcomes. No error names a value, which is secret."""
    if not parameters.outcome_names:
        return quantized_rows.astype("<u4", copy=False)
    feature_count, names = parameters.feature_count, parameters.outcome_names
    if rows.dtype.kind not in NUMERIC_KINDS or rows.shape[1:] != (feature_count + len(names),):
        raise InvalidInputError(
            f"{source_name}: expected the job's {feature_count} features followed by its outcomes {list(names)}, "
            f"got shape {rows.shape}"
        )
    outcomes = remove_mask(rows, source_name)[:, feature_count:]
    if not (is_valid := (outcomes == 0) | (outcomes == 1)).all():
        row_index, index = divmod(int(is_valid.argmin()), len(names))
        position = format_position(source_name, first_row_index + row_index, feature_count + index, names[index])
        cause = "null or NaN; write 0 for an unconfirmed row" if np.isnan(outcomes[row_index, index]) else "not 0 or 1"
        raise InvalidInputError(f"{position} is an outcome, and is {cause}")
    return np.concatenate([quantized_rows, outcomes], axis=1, dtype="<u4", casting="unsafe")
