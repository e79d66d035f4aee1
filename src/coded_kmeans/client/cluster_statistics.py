"""The pooled statistics of a job with outcomes, as a holder decodes, interprets and saves them."""

import csv
import io
import math
import re
from typing import Annotated, Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from coded_kmeans.circuits.rates import RATE_BITS, SIZE_CLASS_BITS
from coded_kmeans.errors import InvalidInputError
from coded_kmeans.lloyd.parameters import JobParameters

STATISTICS_NAME = "cluster_statistics.csv"
INTERVAL_ERROR_PROBABILITY = 0.05
"""Of the noise of a size or of an outcome count exceeding its margin, for the two together."""
FORMULA_START = re.compile(r'(?:^|(?<=;))(?=[\s"]*[-+=@\uff0b\uff0d\uff1d\uff20])')
"""Where a spreadsheet may begin a formula: also with a full-width sign, and after the delimiter of other locales."""

Columns = dict[str, NDArray[Any]]


class ReleasedStatistics(msgspec.Struct, frozen=True):
    """The integers that the workers release. `circuits.rates.build_rate_circuit` defines them."""

    size_step_bits: Annotated[int, msgspec.Meta(ge=0, le=30)]
    values: tuple[tuple[Annotated[int, msgspec.Meta(ge=0, lt=2**61)], ...], ...]
    """For each cluster, its rounded noisy size and each outcome's rate times `2**RATE_BITS`."""

    def matches_job(self, parameters: JobParameters) -> bool:
        return len(self.values) == parameters.cluster_count and all(
            len(row) == 1 + parameters.outcome_count > 1 and max(row[1:]) <= 1 << RATE_BITS for row in self.values
        )


def format_rate_name(outcome_name: str) -> str:
    return f"{outcome_name}_rate"


def check_rate_names(id_column: str | None, parameters: JobParameters) -> None:
    if any(id_column == format_rate_name(name) for name in parameters.outcome_names):
        raise InvalidInputError(f"id_column must not be {id_column!r}, which is the column of an outcome's pooled rate")


def compute_noise_margin(parameters: JobParameters) -> int:
    """Return the lowest margin that one count's noise exceeds in magnitude with half of INTERVAL_ERROR_PROBABILITY."""
    epsilon = parameters.statistics_epsilon / (1 + parameters.outcome_count)
    return max(math.ceil(math.log(4 / (INTERVAL_ERROR_PROBABILITY * (1 + math.exp(-epsilon)))) / epsilon) - 1, 0)


def _estimate_sizes(sizes: NDArray[np.int64], step_bits: int) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
    """Return a central and the highest noisy size that are rounded down to each of `sizes`."""
    step = 1 << step_bits
    ends = np.where(sizes < step, np.minimum(np.maximum(sizes << SIZE_CLASS_BITS, 1), step), sizes + step)
    return np.sqrt(sizes * ends.astype(np.float64)).astype(np.int64), ends - 1


def compute_columns(statistics: ReleasedStatistics, parameters: JobParameters) -> Columns:
    """Return the columns of STATISTICS_NAME. A cluster whose noisy size is 0 has NaN rates.

    Each interval contains the exact pooled value unless a noise exceeds its margin. It covers the rounding too.
    """
    sizes, *all_rates = np.array(statistics.values, np.int64).T
    row_counts, highest_sizes = _estimate_sizes(sizes, statistics.size_step_bits)
    margin, divisors = compute_noise_margin(parameters), np.maximum(sizes, 1)
    resolved_bits = np.minimum(np.frexp(divisors)[1] - 1, RATE_BITS) if statistics.size_step_bits else RATE_BITS
    columns: Columns = {
        "cluster": np.arange(len(sizes)),
        "row_count": row_counts,
        "row_count_low": np.maximum(sizes - margin, 0),
        "row_count_high": highest_sizes + margin,
    }
    for name, scaled_rates in zip(parameters.outcome_names, all_rates, strict=True):
        rates, rate_name = scaled_rates / 2**RATE_BITS, format_rate_name(name)
        highest_rates = ((rates + 0.5**resolved_bits) * sizes + margin) / np.maximum(sizes - margin, 1)
        columns[f"{name}_count"] = np.ceil(rates * row_counts).astype(np.int64)
        columns[rate_name] = np.where(sizes > 0, rates, np.nan)
        columns[f"{rate_name}_low"] = np.maximum(rates * sizes - margin, 0) / (divisors + margin)
        columns[f"{rate_name}_high"] = np.where(sizes > margin, np.minimum(highest_rates, 1), 1)
    return columns


def convert_to_lists(columns: Columns) -> dict[str, list[Any]]:
    """Return Python numbers, with None for NaN."""
    return {name: [None if math.isnan(each) else each for each in values.tolist()] for name, values in columns.items()}


def format_statistics(columns: Columns) -> bytes:
    """An apostrophe keeps a name from being evaluated."""
    table, header = io.StringIO(), [FORMULA_START.sub("'", name) for name in columns]
    csv.writer(table, lineterminator="\n").writerows([header, *zip(*convert_to_lists(columns).values(), strict=True)])
    return table.getvalue().encode()
