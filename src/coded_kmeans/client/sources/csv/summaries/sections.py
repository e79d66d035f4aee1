"""Search inside a CSV file for rows with the medians, extremes, variances or standard deviations of a section.

The first section starts with the file, and each further one after a match, so only their ends are unknown.
"""

from collections.abc import Iterable, Iterator, Set
from itertools import chain

import numpy as np
from numpy.typing import NDArray

from coded_kmeans.client.sources.csv.summaries.footers import (
    FooterSearch,
    compute_quantiles,
    create_match,
    estimate_inner_probability,
    find_copies,
    has_median_ranks,
    is_median,
    shares_corner,
)
from coded_kmeans.client.sources.csv.summaries.medians import DECILES_AND_MEDIAN, MedianSearch, sort_by_median_distance
from coded_kmeans.client.sources.csv.summaries.sums import (
    EVALUATED_CANDIDATE_COUNT,
    MAXIMUM_ROUNDING_FRACTION,
    MAXIMUM_SECTION_COUNT,
    REFERENCE_ROW_COUNT,
    RELATIVE_TOLERANCE,
    ROUNDING_ERROR_UNITS,
    SECTION_SEARCH_ROW_COUNT,
    SECTION_TRIAL_COUNT,
    Match,
    Values,
    find_decimal_units,
)

MAXIMUM_HEAD_VALUE_COUNT = 2**19
"""The first blocks are kept until they have this many values, because exact medians need every row."""
MINIMUM_SECTION_ROW_COUNT = 2
MAXIMUM_EVALUATION_COUNT = 8
EXHAUSTIVE_ROW_COUNT = 64
"""Each of this many first rows of a section is compared with the medians. Of the later ones, only the nearest are."""
DISPERSION_UNIT = 0.01
"""A variance or a standard deviation may be rounded to this unit, or by MAXIMUM_ROUNDING_FRACTION."""

Summary = tuple[int, Values]
"""A row's index, and the statistics of the preceding rows that round to it."""


def _find_tolerances(rows: Values) -> Values:
    """Return the rounding error of each value, by its own last decimal."""
    return ROUNDING_ERROR_UNITS * find_decimal_units(rows.reshape(1, -1)).reshape(rows.shape)


def _compute_moments(rows: Values) -> Values:
    """Return the powers 0, 1 and 2 of each value, and zeros for a null."""
    is_value = ~np.isnan(rows)
    values = np.where(is_value, rows, 0)
    return np.array([is_value, values, values**2])


class _RunningStatistics:
    """The extremes and the moments of a section. Its memory does not depend on the row count."""

    def __init__(self, feature_count: int) -> None:
        self._moments, self._extremes = np.zeros((3, feature_count)), np.full((2, feature_count + 1), np.nan)
        """The minima and the maxima. The last column has those of the rows' sums."""

    def add_rows(self, rows: Values) -> list[Summary]:
        summaries = [*self._list_extremes(rows), *self._list_dispersions(rows)]
        self._moments += _compute_moments(rows).sum(axis=1)
        return summaries

    def _list_extremes(self, rows: Values) -> Iterator[Summary]:
        """Unlike a copy of a record, a row of extremes has a sum beyond that of every preceding row."""
        row_sums = np.nansum(rows, axis=1)
        for sign, extremes, function in zip((-1, 1), self._extremes, (np.fmin, np.fmax), strict=True):
            extreme_sums = function.accumulate(np.append(extremes[-1], row_sums))
            indexes = np.flatnonzero(sign * (row_sums - extreme_sums[:-1]) > 0)
            values = np.vstack([extremes[:-1], rows])
            statistics = function.accumulate(function.reduceat(values, np.append(0, indexes + 1)))
            extremes[:] = *statistics[-1], extreme_sums[-1]
            is_near = ~(abs(rows[indexes] - statistics[:-1]) > ROUNDING_ERROR_UNITS).any(axis=1)
            indexes, statistics = indexes[is_near], statistics[:-1][is_near]
            is_match = ~(abs(rows[indexes] - statistics) > _find_tolerances(rows[indexes])).any(axis=1)
            yield from zip(indexes[is_match].tolist(), statistics[is_match], strict=True)

    def _compute_dispersions(self, rows: Values, features: slice, indexes: NDArray[np.intp]) -> Values:
        """Return both variances and both standard deviations of the values before each of the rows `indexes`."""
        moments = _compute_moments(rows[: indexes[-1] + 1, features])
        counts, sums, squares = (
            moments.cumsum(axis=1)[:, indexes] - moments[:, indexes] + self._moments[:, None, features]
        )
        variances = np.maximum(squares - sums**2 / counts, 0) / np.array([counts, counts - 1])
        return np.concatenate([variances, np.sqrt(variances)])

    def _list_dispersions(self, rows: Values) -> Iterator[Summary]:
        indexes = np.flatnonzero((rows > 0).any(axis=1) & ~(rows < 0).any(axis=1))
        is_match, start = np.ones((4, len(indexes)), bool), 0
        while len(indexes) and start < rows.shape[1]:  # A few features usually exclude all rows.
            features = slice(start, start := 2 * start + 1)
            values = rows[indexes, features]
            tolerances = np.maximum(MAXIMUM_ROUNDING_FRACTION * values, ROUNDING_ERROR_UNITS * DISPERSION_UNIT)
            is_near = abs(self._compute_dispersions(rows, features, indexes) - values) <= tolerances
            is_match &= (is_near | np.isnan(values)).all(axis=2)
            indexes, is_match = indexes[is_match.any(axis=0)], is_match[:, is_match.any(axis=0)]
        if len(indexes):
            statistics, values = self._compute_dispersions(rows, slice(None), indexes), rows[indexes]
            tolerances = np.maximum(_find_tolerances(values), RELATIVE_TOLERANCE * values)
            is_match &= ~(abs(statistics - values) > tolerances).any(axis=2)
            for position, kind in np.argwhere(is_match.T).tolist():
                yield int(indexes[position]), statistics[kind, position]


def _list_median_indexes(rows: Values) -> Iterator[int]:
    first_rows = rows[:EXHAUSTIVE_ROW_COUNT]
    is_preceding = np.tri(len(first_rows), k=-1, dtype=bool)[..., np.newaxis]
    differences, tolerances = first_rows - first_rows[:, np.newaxis], _find_tolerances(first_rows)[:, np.newaxis]
    counts, above_counts, below_counts = (
        (each & is_preceding).sum(axis=1)
        for each in (~np.isnan(differences), differences > tolerances, differences < -tolerances)
    )
    yield from np.flatnonzero((2 * np.maximum(above_counts, below_counts) <= counts).all(axis=1)).tolist()
    start = EXHAUSTIVE_ROW_COUNT
    while start < len(rows):
        quantiles = compute_quantiles(rows[: 2 * start], DECILES_AND_MEDIAN)
        nearest_indexes = start + sort_by_median_distance(rows[start : 2 * start], quantiles)
        for index in nearest_indexes[:EVALUATED_CANDIDATE_COUNT].tolist():
            if has_median_ranks(rows[index], rows[:index], 0):
                yield index
        start *= 2


def _list_medians(rows: Values) -> Iterator[Summary]:
    """A row inside `rows` that also has the medians of all of them may have imputed ones."""
    for index in _list_median_indexes(rows):
        if index and is_median(rows[index], rows[:index]):
            if index < len(rows) - 1 and is_median(rows[index], np.delete(rows, index, axis=0)):
                continue
            yield index, compute_quantiles(rows[:index], 0.5)


class SectionSearch:
    """The search in one file. Its memory does not depend on the row count."""

    def __init__(self, feature_count: int, footers: FooterSearch, keyless_row_indexes: Set[int]) -> None:
        """Each block must be added to `footers` first. `keyless_row_indexes` is that of SumSearch."""
        self._keyless_row_indexes = keyless_row_indexes
        self._row_count, self._head, self._footers = 0, np.empty((0, feature_count)), footers
        self._medians: MedianSearch | None = None
        self._statistics = _RunningStatistics(feature_count)
        self._first_match = 1.0, 0
        """The probability and the row index of the closest match for the first section."""

    @np.errstate(all="ignore")
    def add_rows(self, rows: Values) -> None:
        if self._head.size < MAXIMUM_HEAD_VALUE_COUNT:
            self._head = np.concatenate([self._head, rows])
        else:
            self._medians = self._medians or MedianSearch(self._head, self._footers)
            self._medians.add_rows(rows)
        probability, index = self._find_closest_match(rows, self._statistics.add_rows(rows), self._row_count)
        self._first_match = min(self._first_match, (probability, self._row_count + index))
        self._row_count += len(rows)

    @np.errstate(all="ignore")
    def find_matches(self, blocks: Iterable[Values]) -> list[Match]:
        """`blocks` reads the file again, and is rarely consumed."""
        if not self._row_count:
            return []
        matches = self._follow_sections() + self._find_headings()
        if self._medians and self._medians.candidates:
            matches += self._medians.confirm_candidates(blocks)
        return matches

    def _find_headings(self) -> list[Match]:
        """A line above its section follows it in reverse order. Only the last rows of a long file are known."""
        rows = self._footers.tail if self._medians else self._head
        keyless_row_indexes = {self._row_count - 1 - index for index in self._keyless_row_indexes}
        search = SectionSearch(rows.shape[1], self._footers, keyless_row_indexes)
        search.add_rows(rows[::-1])
        return [each._replace(row_index=self._row_count - 1 - each.row_index) for each in search._follow_sections()]

    def _follow_sections(self) -> list[Match]:
        """The probabilities of consecutive sections multiply, so small sections are evidence together."""
        probability, row_index = min(self._first_match, self._find_closest_match(self._head, _list_medians(self._head)))
        matches: list[Match] = []
        factor = probability
        while factor < 1 and len(matches) < MAXIMUM_SECTION_COUNT:
            matches.append(create_match(row_index, probability, self._head.shape[1]))
            if not len(rows := self._head[row_index + 1 :][:SECTION_SEARCH_ROW_COUNT]):
                break
            summaries = _RunningStatistics(rows.shape[1]).add_rows(rows)
            factor, index = self._find_closest_match(rows, chain(summaries, _list_medians(rows)), start=row_index + 1)
            probability, row_index = probability * factor, row_index + 1 + index
        return matches

    def _find_closest_match(
        self, rows: Values, summaries: Iterable[Summary], offset: int = 0, start: int = 0
    ) -> tuple[float, int]:
        """Return a probability and an index in `rows`. Their section starts `offset` rows earlier, at row `start`."""
        matches = [(1.0, 0)]
        for index, statistics in summaries:
            row, records = rows[index], self._head[:REFERENCE_ROW_COUNT]
            if offset + index < MINIMUM_SECTION_ROW_COUNT or any(
                find_copies(row, each).sum() > 1 for each in (records, self._head, rows)
            ):
                continue
            terms = self._head[: offset + index] if offset else rows[:index]
            is_keyless = start + offset + index in self._keyless_row_indexes
            if not is_keyless and (terms == statistics).any() and shares_corner(row, terms, self._head):
                continue
            probability = estimate_inner_probability(row, statistics, records[~find_copies(row, records)])
            matches.append((probability * (offset + index) * SECTION_TRIAL_COUNT, index))
            if len(matches) > MAXIMUM_EVALUATION_COUNT:
                break
        return min(matches)
