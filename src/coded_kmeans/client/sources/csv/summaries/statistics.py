"""Comparison of the rows at the ends of a CSV file with the extremes and the variances of its other rows."""

from typing import NamedTuple

import numpy as np

from coded_kmeans.client.sources.csv.summaries.sums import RELATIVE_TOLERANCE, Match, SumSearch, Values, is_rounded_copy

FOOTER_ROW_COUNT = 4
OUTLIER_RATIO = 4
"""A sum is an outlier at this multiple of the largest magnitude that a record has in its feature."""


class Outliers(NamedTuple):
    sums_by_row_index: dict[int, Values]
    """The magnitudes of the sums that are outliers in their file, and 0 for a row's other features."""
    record_magnitudes: Values
    """By feature, the largest magnitude of the file's other values."""


class FileStatistics:
    """Its memory does not depend on the row count."""

    def __init__(self, feature_count: int) -> None:
        self._square_sums = np.zeros(feature_count)
        self._rows = np.empty((0, feature_count + 1))
        """The first row and the last FOOTER_ROW_COUNT rows, with the minima and the maxima of the rows between them.

        The last column has each row's sum, which shows whether a single record has the extremes of all features.
        """

    @np.errstate(all="ignore")
    def add_rows(self, rows: Values) -> None:
        values = np.where(np.isnan(rows), 0, rows)
        self._square_sums += np.einsum("ij,ij->j", values, values)
        self._rows = np.concatenate([self._rows, np.column_stack([rows, values.sum(axis=1)])])
        if len(inner_rows := self._rows[1:-FOOTER_ROW_COUNT]) > 2:
            extremes = np.fmin.reduce(inner_rows), np.fmax.reduce(inner_rows)
            self._rows = np.vstack([self._rows[0], *extremes, self._rows[-FOOTER_ROW_COUNT:]])

    def _list_footer_indexes(self) -> range:
        """Return the negative indexes of the last rows that follow at least two others."""
        return range(max(-FOOTER_ROW_COUNT, 2 - len(self._rows)), 0)

    @np.errstate(all="ignore")
    def find_outliers(self, search: SumSearch) -> Outliers:
        rows = self._rows[:, :-1]
        sums_by_row_index, record_magnitudes = {}, np.fmax.reduce(abs(rows), initial=0)
        for index in (*range(len(rows))[:1], *self._list_footer_indexes()):
            terms, excluded_rows = (rows[:index], rows[index:]) if index else (rows[1:], rows[:1])
            sums = search.totals[0, 0] - np.nansum(excluded_rows, axis=0)
            magnitudes, term_magnitudes = abs(rows[index]), np.fmax.reduce(abs(terms), initial=0)
            is_sum = abs(rows[index] - sums) < RELATIVE_TOLERANCE * magnitudes
            if (is_outlier := is_sum & (magnitudes >= OUTLIER_RATIO * term_magnitudes)).any():
                sums_by_row_index[index % search.row_count] = np.where(is_outlier, magnitudes, 0)
                np.minimum(record_magnitudes, term_magnitudes, out=record_magnitudes, where=is_outlier)
        return Outliers(sums_by_row_index, record_magnitudes)

    @np.errstate(all="ignore")
    def find_matches(self, search: SumSearch) -> list[Match]:
        """Return the last rows that have the minima, maxima, variances or standard deviations of the preceding rows."""
        matches, rows, row_sums = [], self._rows[:, :-1], self._rows[:, -1]
        for index in self._list_footer_indexes():
            footer = rows[index:]
            sums, counts = search.totals[:, 0] - [np.nansum(footer, axis=0), np.sum(~np.isnan(footer), axis=0)]
            squared_errors = np.maximum(self._square_sums - np.nansum(footer**2, axis=0) - sums**2 / counts, 0)
            variances = squared_errors / np.array([counts, counts - 1])
            statistics = [*variances, *np.sqrt(variances)]
            if not row_sums[:index].min() <= row_sums[index] <= row_sums[:index].max():
                # An extreme is copied, not computed. With a tolerance, a running total would match the previous one.
                extremes = np.fmin.reduce(rows[:index]), np.fmax.reduce(rows[:index])
                statistics += [each for each in extremes if is_rounded_copy(rows[index], each, rows[:index])]
            matches += search.match_statistics(index, np.array(statistics), counts)
        return matches
