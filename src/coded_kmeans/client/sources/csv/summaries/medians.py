"""Search for a row with the medians of more preceding rows than fit in memory.

A sample cannot tell those from the medians of the whole file, which an exporter may impute, so the file is read again.
"""

from collections.abc import Iterable
from itertools import compress

import numpy as np
from numpy.typing import NDArray

from coded_kmeans.client.sources.csv.summaries.footers import (
    MAXIMUM_RANK_DEVIATION,
    FooterSearch,
    compute_quantiles,
    count_ranks,
    create_match,
    estimate_inner_probability,
    find_copies,
    has_median_ranks,
)
from coded_kmeans.client.sources.csv.summaries.sums import (
    EVALUATED_CANDIDATE_COUNT,
    REFERENCE_ROW_COUNT,
    ROUNDING_ERROR_UNITS,
    SECTION_TRIAL_COUNT,
    Match,
    Values,
    find_decimal_units,
)

CANDIDATE_PROBABILITY = 1e-3
"""The limit for the match with a sample's medians that causes another pass."""
DECILES_AND_MEDIAN = np.array([[0.1], [0.5], [0.9]])


def sort_by_median_distance(rows: Values, quantiles: Values) -> NDArray[np.intp]:
    """Return the indexes of `rows`, the nearest first. `quantiles` are those of DECILES_AND_MEDIAN."""
    lower, medians, upper = quantiles
    deviations = abs(rows - medians) / np.where(upper > lower, upper - lower, np.inf)
    is_value = ~np.isnan(deviations)
    return np.argsort(deviations.sum(axis=1, where=is_value) / is_value.sum(axis=1) ** 2)


class MedianSearch:
    """The search in the rows of one file that follow `head`. Those must also be added to `footers`, and first."""

    @np.errstate(all="ignore")
    def __init__(self, head: Values, footers: FooterSearch) -> None:
        self._footers, self._records, self._row_count = footers, head[:REFERENCE_ROW_COUNT], len(head)
        self._quantiles = compute_quantiles(head, DECILES_AND_MEDIAN)
        self.candidates: dict[int, Values] = {}
        """By row index."""

    def add_rows(self, rows: Values) -> None:
        if len(self.candidates) < EVALUATED_CANDIDATE_COUNT:
            index = int(sort_by_median_distance(rows, self._quantiles)[0])
            row, row_index = rows[index].copy(), self._row_count + index
            sample = self._footers.get_sample(row_index)
            if has_median_ranks(row, sample, MAXIMUM_RANK_DEVIATION) and not find_copies(row, sample).any():
                probability = estimate_inner_probability(row, compute_quantiles(sample, 0.5), self._records)
                if probability * row_index <= CANDIDATE_PROBABILITY:
                    self.candidates[row_index] = row
        self._row_count += len(rows)

    def confirm_candidates(self, blocks: Iterable[Values]) -> list[Match]:
        """`blocks` has the file's rows. A repeated row is a record, and so is one with the medians of all of them."""
        preceding_ranks, all_ranks = np.zeros((2, len(self.candidates), 3, self._records.shape[1]))
        copy_counts, offset = np.zeros(len(self.candidates)), 0
        for rows in blocks:
            for position, (row_index, row) in enumerate(self.candidates.items()):
                preceding_ranks[position] += count_ranks(row, rows[: max(0, row_index - offset)])
                all_ranks[position] += count_ranks(row, rows)
                copy_counts[position] += find_copies(row, rows).sum()
            offset += len(rows)
        has_preceding_medians, has_all_medians = (
            (2 * each[:, 1:].max(axis=1) <= each[:, 0]).all(axis=1) for each in (preceding_ranks, all_ranks)
        )
        is_match, matches = has_preceding_medians & ~has_all_medians & (copy_counts == 1), []
        for row_index, row in compress(self.candidates.items(), is_match):
            statistics = row + ROUNDING_ERROR_UNITS * find_decimal_units(row[np.newaxis])
            probability = estimate_inner_probability(row, statistics, self._records)
            matches.append(create_match(row_index, probability * row_index * SECTION_TRIAL_COUNT, len(row)))
        return matches
