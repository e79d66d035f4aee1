"""Comparison of a CSV file's last rows with its medians, and with the statistics of its last section.

A file whose sections each end in a summary line also ends in one, so only the length of that section is unknown.
"""

from collections.abc import Iterable, Iterator
from typing import Any

import numpy as np
from numpy.typing import NDArray

from coded_kmeans.client.sources.csv.summaries.statistics import FOOTER_ROW_COUNT
from coded_kmeans.client.sources.csv.summaries.sums import (
    RELATIVE_TOLERANCE,
    ROUNDING_ERROR_UNITS,
    SECTION_SEARCH_ROW_COUNT,
    Match,
    Values,
    estimate_match_probability,
    find_decimal_units,
)

MAXIMUM_SAMPLE_VALUE_COUNT = 2**19
MAXIMUM_TAIL_VALUE_COUNT = 2**17
MINIMUM_TERM_COUNT = 10
"""Among fewer rows, a record that repeats their values has the medians or the extremes too often."""
MAXIMUM_RANK_DEVIATION = 4
"""In standard deviations, for the rank that a file's median has in a sample."""
CORNER_FRACTION = 0.02
MAXIMUM_CORNER_FRACTION = 0.1
"""An extreme value that more records have is common."""
SUM_KIND, MEAN_KIND, MEDIAN_KIND = 0, 1, 7
"""Indexes among the statistics of `compare_totals`."""


def compute_terms(differences: Values, tolerances: Values) -> list[NDArray[Any]]:
    """Return the terms of the totals that `compare_totals` needs. `differences` are a section's rows less one row."""
    is_value = ~np.isnan(differences)
    terms = np.where(is_value, differences, 0)
    return [is_value, differences > tolerances, differences < -tolerances, terms, terms**2]


def compare_totals(row: Values, tolerances: Values, totals: Iterable[Values]) -> tuple[NDArray[np.bool_], Values]:
    """Return where `row` has each statistic of the sections with `totals`, and the values of the first statistics.

    Those are the sum, the mean, two variances and two standard deviations. The minimum, median and maximum follow.
    """
    counts, above_counts, below_counts, sums, squares = totals
    has_value = above_counts + below_counts < counts
    variances = np.maximum(squares - sums**2 / counts, 0) / np.array([counts, counts - 1])
    statistics = np.array([sums + counts * row, sums / counts + row, *variances, *np.sqrt(variances)])
    is_match = [
        *(abs(statistics - row) <= np.maximum(tolerances, RELATIVE_TOLERANCE * row)),
        has_value & (below_counts == 0),
        2 * np.maximum(above_counts, below_counts) <= counts,
        has_value & (above_counts == 0),
    ]
    return np.array(is_match) | np.isnan(row), statistics


def _list_section_statistics(row: Values, preceding_rows: Values) -> Iterator[tuple[Values, int]]:
    """Yield statistics of the last `preceding_rows` that round to `row`, each with the smallest such row count."""
    tolerances = ROUNDING_ERROR_UNITS * find_decimal_units(row[np.newaxis])
    totals = (each.cumsum(axis=0) for each in compute_terms(preceding_rows[::-1] - row, tolerances))
    is_match, statistics = compare_totals(row, tolerances, totals)
    is_complete = np.asarray(is_match.all(axis=2))[:, MINIMUM_TERM_COUNT - 1 :]
    is_complete[[SUM_KIND, MEAN_KIND]] = False  # SumSearch compares those.
    for kind in np.flatnonzero(is_complete.any(axis=1)).tolist():
        row_count = int(is_complete[kind].argmax()) + MINIMUM_TERM_COUNT
        if kind < len(statistics):
            yield statistics[kind, row_count - 1], row_count
        elif kind != MEDIAN_KIND or is_median(row, preceding_rows[-row_count:]):
            yield compute_quantiles(preceding_rows[-row_count:], (kind - len(statistics)) / 2), row_count


def compute_quantiles(rows: Values, fraction: float | Values) -> Values:
    """A feature without values has the quantile NaN."""
    ordered, features = np.sort(rows, axis=0), np.arange(rows.shape[1])
    ranks = fraction * (np.count_nonzero(~np.isnan(rows), axis=0) - 1)
    return np.asarray(ordered[np.array([np.floor(ranks), np.ceil(ranks)], int), features].mean(axis=0))


def _compute_median_deviations(records: Values) -> Values:
    """They serve as spreads, because a remote record makes no match less likely."""
    return compute_quantiles(abs(records - compute_quantiles(records, 0.5)), 0.5)


def _estimate_probability(row: Values, statistics: Values, records: Values) -> float:
    return estimate_match_probability(row, statistics, records, _compute_median_deviations(records), is_footer=True)


def estimate_inner_probability(row: Values, statistics: Values, records: Values) -> float:
    """For a row inside a file. A sorted or drifting feature varies less within a section than within the file."""
    spreads = np.minimum(_compute_median_deviations(records), compute_quantiles(abs(np.diff(records, axis=0)), 0.5))
    return estimate_match_probability(row, statistics, records, spreads)


def find_copies(row: Values, rows: Values) -> NDArray[np.bool_]:
    """Return which of `rows` have every value of `row`."""
    return np.asarray(((rows == row) | np.isnan(row)).all(axis=1))


def count_ranks(row: Values, rows: Values) -> NDArray[np.intp]:
    """Return, by feature, the number of values in `rows`, of those below `row`, and of those above it."""
    tolerances = ROUNDING_ERROR_UNITS * find_decimal_units(row[np.newaxis])
    masks = ~np.isnan(rows), rows < row - tolerances, rows > row + tolerances
    return np.array([np.count_nonzero(each, axis=0) for each in masks])


def has_median_ranks(row: Values, sample: Values, rank_deviation: float) -> bool:
    counts, *side_counts = count_ranks(row, sample)
    return bool((2 * np.max(side_counts, axis=0) <= counts + rank_deviation * np.sqrt(counts)).all())


def is_median(row: Values, terms: Values) -> bool:
    """Return whether each value rounds to a middle value of `terms`, or to their mean.

    A record of correlated features is often between the two middle values in all of them.
    """
    ordered, counts = np.sort(terms, axis=0), np.count_nonzero(~np.isnan(terms), axis=0)
    lower, upper = ordered[np.array([(counts - 1) // 2, counts // 2]), np.arange(len(row))]
    deviations = abs(row - np.array([lower, (lower + upper) / 2, upper])).min(axis=0)
    return not (deviations > ROUNDING_ERROR_UNITS * find_decimal_units(row[np.newaxis])).any()


def shares_corner(row: Values, terms: Values, records: Values) -> bool:
    """Return whether `row` is among the most extreme `records` in every feature, and one of `terms` in most of them.

    The features are then correlated, and one record may reach all of their caps. Common values do not count.
    """
    lower, upper = compute_quantiles(records, np.array([[CORNER_FRACTION], [1 - CORNER_FRACTION]]))
    for compare, limits in ((np.less_equal, lower), (np.greater_equal, upper)):
        if (compare(row, limits) | np.isnan(row)).all():
            is_rare = (compare(records, limits).mean(axis=0) <= MAXIMUM_CORNER_FRACTION) & ~np.isnan(row)
            minimum_count = max(1, min(is_rare.sum(), is_rare.sum() // 2 + 2))
            if ((compare(terms, limits) & is_rare).sum(axis=1) >= minimum_count).any():
                return True
    return False


def create_match(row_index: int, probability: float, feature_count: int) -> Match:
    """Return a match of a statistic other than the sum, in every feature."""
    return Match(
        row_index,
        probability,
        digit_probability=probability,
        is_complete=True,
        has_sum=False,
        is_majority=True,
        sum_probabilities=np.ones(feature_count),
    )


class FooterSearch:
    """The search in one file. Its memory does not depend on the row count."""

    def __init__(self, feature_count: int) -> None:
        self._row_count, self._stride = 0, 1
        self._tail_row_count = min(SECTION_SEARCH_ROW_COUNT, MAXIMUM_TAIL_VALUE_COUNT // feature_count)
        self.tail = np.empty((0, feature_count))
        self._sample = np.empty((0, feature_count))
        """The rows whose index is a multiple of `_stride`."""

    def add_rows(self, rows: Values) -> None:
        self._sample = np.concatenate([self._sample, rows[-self._row_count % self._stride :: self._stride]])
        while self._sample.size > MAXIMUM_SAMPLE_VALUE_COUNT and len(self._sample) > 1:
            self._sample, self._stride = self._sample[::2], 2 * self._stride
        self.tail = np.concatenate([self.tail, rows[-self._tail_row_count :]])[-self._tail_row_count :]
        self._row_count += len(rows)

    def get_sample(self, row_count: int) -> Values:
        """Return a sample of the first `row_count` rows."""
        return self._sample[: -(-row_count // self._stride)]

    @np.errstate(all="ignore")
    def find_matches(self) -> list[Match]:
        matches = []
        for index in range(max(-FOOTER_ROW_COUNT, MINIMUM_TERM_COUNT - len(self.tail)), 0):
            row, preceding_rows, row_index = self.tail[index], self.tail[:index], self._row_count + index
            sample = self.get_sample(row_index)
            if any(find_copies(row, each).any() for each in (preceding_rows, sample)):
                continue  # A repeated record, or one with imputed medians.
            probabilities = [
                _estimate_probability(row, statistics, preceding_rows) * row_count
                for statistics, row_count in _list_section_statistics(row, preceding_rows)
            ]
            if has_median_ranks(row, sample, MAXIMUM_RANK_DEVIATION) and (self._stride > 1 or is_median(row, sample)):
                probabilities.append(_estimate_probability(row, compute_quantiles(sample, 0.5), sample))
            if probabilities:
                matches.append(create_match(row_index, min(probabilities) * -index, len(row)))
        return matches
