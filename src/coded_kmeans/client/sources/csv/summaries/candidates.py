"""Search for summary lines whose section has no known end: it neither starts nor ends its CSV file, or is very long.

A few candidate rows of each block are compared with the sections of every length that are adjacent to them.
Every row is compared with the shortest sections. For the longest ones, the file is read again.
"""

from collections.abc import Callable, Iterable, Iterator
from typing import NamedTuple

import numpy as np

from coded_kmeans.client.sources.csv.summaries.footers import (
    MEAN_KIND,
    MEDIAN_KIND,
    MINIMUM_TERM_COUNT,
    SUM_KIND,
    compare_totals,
    compute_quantiles,
    compute_terms,
    create_match,
    estimate_inner_probability,
    find_copies,
    is_median,
    shares_corner,
)
from coded_kmeans.client.sources.csv.summaries.medians import DECILES_AND_MEDIAN
from coded_kmeans.client.sources.csv.summaries.sparse_sums import estimate_sparse_sum_probability
from coded_kmeans.client.sources.csv.summaries.sums import (
    EVALUATED_CANDIDATE_COUNT,
    RELATIVE_TOLERANCE,
    ROUNDING_ERROR_UNITS,
    SECTION_SEARCH_ROW_COUNT,
    SECTION_TRIAL_COUNT,
    Match,
    SumSearch,
    Values,
    find_decimal_units,
)
from coded_kmeans.client.sources.csv.summaries.windows import (
    MINIMUM_FEATURE_COUNT,
    count_independent_features,
    estimate_long_probability,
    is_exact_multiple,
    is_multiple,
    list_short_sections,
    select_features,
)

SECOND_FEATURE_PROBABILITY = 1e-2
"""The limit for a match without its closest feature. One feature of a record may be a sum, as in a repayment."""
MINIMUM_COMPLETE_FRACTION = 0.5
MINIMUM_DISTANCE_RATIO = 10
"""A match is no evidence if a record is within this multiple of its deviation or tolerance in every feature."""
LONG_SAMPLE_ROW_COUNT = 1024
"""The rows beside a candidate that represent a section of more than SECTION_SEARCH_ROW_COUNT rows."""
LONG_CANDIDATE_PROBABILITY = 0.1
"""The limit for an approximate match with those rows that causes two more passes."""

SectionMatch = tuple[int, int, Values]
"""The kind of a statistic (see `compare_totals`), the section's row count, and the statistic's values."""


class _SectionScan:
    """Compares `row` with a growing section. Its memory does not depend on the row count."""

    def __init__(self, row: Values) -> None:
        self._row, self._tolerances = row.copy(), ROUNDING_ERROR_UNITS * find_decimal_units(row[np.newaxis])
        self._row_count, self._totals = 0, np.zeros((5, 1, len(row)))
        self._gaps = np.full((2, len(row)), np.inf)
        """By feature, the distances to the nearest values of the section that are at most and at least `row`."""

    def _find_gaps(self, differences: Values) -> Values:
        gaps = [np.where(each >= 0, each, np.inf).min(axis=0) for each in (-differences, differences)]
        return np.asarray(np.minimum(self._gaps, gaps))

    def add_rows(self, rows: Values) -> None:
        differences = rows - self._row
        self._totals[:, 0] += [each.sum(axis=0) for each in compute_terms(differences, self._tolerances)]
        self._row_count, self._gaps = self._row_count + len(rows), self._find_gaps(differences)

    def remove_rows(self, rows: Values) -> None:
        """The gaps of the remaining rows are unknown, and count as the rounding error."""
        self._totals[:, 0] -= [each.sum(axis=0) for each in compute_terms(rows - self._row, self._tolerances)]
        self._row_count -= len(rows)
        self._gaps[0], self._gaps[1] = self._tolerances / (2 * ROUNDING_ERROR_UNITS), np.inf

    def has_joint_averages(self, other: "_SectionScan") -> bool:
        """Return whether `row` has the means or the medians of both sections together."""
        is_match, _ = compare_totals(self._row, self._tolerances, self._totals + other._totals)
        return bool(is_match[MEAN_KIND].all() or is_match[MEDIAN_KIND].all())

    def list_matches(self, rows: Values, minimum_row_count: int = MINIMUM_TERM_COUNT) -> Iterator[SectionMatch]:
        """Yield the closest section for each kind of statistic. It has the added rows, and ends in `rows`."""
        row, tolerances, start = self._row, self._tolerances, 0
        indexes = np.arange(max(0, minimum_row_count - 1 - self._row_count), len(rows))
        deviations = np.zeros((1, len(indexes)))  # By kind and section. They are infinite for a mismatch.
        while len(indexes) and start < len(row):  # A few features usually exclude all sections.
            features = slice(start, start := 2 * start + 1)
            terms = compute_terms(rows[: indexes[-1] + 1, features] - row[features], tolerances[features])
            totals = self._totals[..., features] + [each.cumsum(axis=0)[indexes] for each in terms]
            is_match, statistics = compare_totals(row[features], tolerances[features], totals)
            deviations = np.where(is_match.all(axis=2), deviations, np.inf)
            deviations[: len(statistics)] += np.nansum(abs(statistics - row[features]), axis=2)
            has_match = np.isfinite(deviations).any(axis=0)
            indexes, deviations = indexes[has_match], deviations[:, has_match]
        for kind in np.flatnonzero(np.isfinite(deviations).any(axis=1)).tolist():
            differences = rows[: indexes[deviations[kind].argmin()] + 1] - row
            totals = self._totals[:, 0] + [each.sum(axis=0) for each in compute_terms(differences, tolerances)]
            _, statistics = compare_totals(row, tolerances, totals)
            below, above = self._find_gaps(differences)
            gaps = np.fmin.reduce([below, above, abs(above - below) / 2])
            values = statistics[kind] if kind < len(statistics) else row + gaps
            if not (abs(values - row) > np.maximum(tolerances, RELATIVE_TOLERANCE * row)).any():
                yield kind, self._row_count + len(differences), values


class _LongCandidate(NamedTuple):
    probability: float
    row_index: int
    row: Values
    terms: Values
    """The nearest rows on the side that matches approximately."""


def _enumerate_blocks(blocks: Iterable[Values]) -> Iterator[tuple[int, Values]]:
    """Yield each block with the index of its first row."""
    offset = 0
    for rows in blocks:
        yield offset, rows
        offset += len(rows)


def _list_long_matches(
    candidates: list[_LongCandidate], read_blocks: Callable[[], Iterable[Values]]
) -> Iterator[tuple[_LongCandidate, SectionMatch]]:
    """One pass extends the section after each candidate, and another one shrinks the section before it."""
    scans = [(each, _SectionScan(each.row), _SectionScan(each.row)) for each in candidates]
    copy_counts = {each.row_index: 0 for each in candidates}
    matches: dict[tuple[int, int], tuple[float, _LongCandidate, SectionMatch]] = {}

    def keep_closest_matches(candidate: _LongCandidate, scan: _SectionScan, rows: Values) -> None:
        for match in scan.list_matches(rows, SECTION_SEARCH_ROW_COUNT + 1):
            key, deviation = (candidate.row_index, match[0]), float(np.nansum(abs(match[2] - candidate.row)))
            if key not in matches or deviation < matches[key][0]:
                matches[key] = deviation, candidate, match

    for offset, rows in _enumerate_blocks(read_blocks()):
        for candidate, preceding, following in scans:
            copy_counts[candidate.row_index] += int(find_copies(candidate.row, rows).sum())
            if len(section := rows[: max(0, candidate.row_index - offset)]):
                preceding.add_rows(section)
            if len(section := rows[max(0, candidate.row_index + 1 - offset) :]):
                keep_closest_matches(candidate, following, section)
                following.add_rows(section)
    # A repeated row is a record, and one with the averages of the whole file may have imputed ones.
    scans = [each for each in scans if copy_counts[each[0].row_index] == 1 and not each[1].has_joint_averages(each[2])]
    for offset, rows in _enumerate_blocks(read_blocks() if scans else ()):
        for candidate, preceding, _ in scans:
            if len(section := rows[: max(0, candidate.row_index - offset)]):
                preceding.remove_rows(section)
                keep_closest_matches(candidate, preceding, section[::-1])
    row_indexes = {candidate.row_index for candidate, _, _ in scans}
    return ((candidate, match) for _, candidate, match in matches.values() if candidate.row_index in row_indexes)


def _select_candidates(rows: Values, records: Values) -> set[int]:
    """Return the indexes of the largest and the smallest of `rows`, and of those nearest to statistics of `records`."""
    lower, medians, upper = compute_quantiles(records, DECILES_AND_MEDIAN)
    weights = np.where(upper > lower, 1 / (upper - lower), 0)
    records = np.where(np.isnan(records), medians, records)
    values = np.where(np.isnan(rows), np.nan_to_num(lower), rows)
    sizes = np.einsum("ij,j->i", values, weights)
    indexes = {int(sizes.argmin()), int(sizes.argmax())}
    for statistics in np.nan_to_num([medians, records.mean(axis=0), records.std(axis=0)]):
        distances = np.einsum("ij,j->i", abs(values - statistics), weights)
        indexes.update(distances.argpartition(EVALUATED_CANDIDATE_COUNT)[:EVALUATED_CANDIDATE_COUNT].tolist())
    return indexes


def _remove_nulls(row: Values, records: Values) -> tuple[Values, Values]:
    """Return `row` with zeros for the features with most nulls, and the `records` that have all its other features.

    Nulls would make dependent features look independent.
    """
    features = np.flatnonzero(np.nan_to_num(row))
    features = features[np.isnan(records[:, features]).sum(axis=0).argsort(kind="stable")]
    is_complete = np.logical_and.accumulate(~np.isnan(records[:, features]), axis=1)
    features = features[is_complete.mean(axis=0) >= MINIMUM_COMPLETE_FRACTION]
    return np.where(np.isin(range(len(row)), features), row, 0), records[~np.isnan(records[:, features]).any(axis=1)]


class CandidateSearch:
    """The search in one file. Its memory does not depend on the row count."""

    def __init__(self, feature_count: int, search: SumSearch) -> None:
        """Each block must be added to `search` first."""
        self._search, self._tail = search, np.empty((0, feature_count))
        self._first_row_scan: _SectionScan | None = None
        self._matches: dict[int, tuple[Values, float]] = {}
        """By row index, the row and its probability."""
        self._long_candidates: list[_LongCandidate] = []

    @np.errstate(all="ignore")
    def add_rows(self, rows: Values) -> None:
        self._matches = {index: each for index, each in self._matches.items() if not find_copies(each[0], rows).any()}
        if is_first_block := not len(self._tail):
            self._first_row_scan = _SectionScan(rows[0])
        self._compare_first_row(rows[1:] if is_first_block else rows)
        rows = np.concatenate([self._tail, rows])
        self._tail, offset = rows[-SECTION_SEARCH_ROW_COUNT:].copy(), self._search.row_count - len(rows)
        features = select_features(rows)
        if has_enough_features := len(features) >= MINIMUM_FEATURE_COUNT:
            self._compare_short_sections(rows, rows[:, features], offset)
        if len(rows) <= MINIMUM_TERM_COUNT:
            return
        keyless_indexes = sorted(index - offset for index in self._search.keyless_row_indexes if index >= offset)
        for index in _select_candidates(rows, self._tail).union(keyless_indexes[:EVALUATED_CANDIDATE_COUNT]):
            start, end = max(0, index - SECTION_SEARCH_ROW_COUNT), index + 1 + SECTION_SEARCH_ROW_COUNT
            scan = _SectionScan(rows[index])
            for section in (rows[start:index][::-1], rows[index + 1 : end]):
                for match in scan.list_matches(section):
                    self._add_match(offset + index, rows[index], section, rows[start:end], match)
                if has_enough_features and len(section) >= LONG_SAMPLE_ROW_COUNT:
                    row, terms = rows[index], section[:LONG_SAMPLE_ROW_COUNT]
                    probability = estimate_long_probability(row[features], terms[:, features])
                    if probability * self._search.row_count <= LONG_CANDIDATE_PROBABILITY:
                        self._add_long_candidate(_LongCandidate(probability, offset + index, row.copy(), terms.copy()))

    def _compare_short_sections(self, rows: Values, selected_values: Values, offset: int) -> None:
        """`rows` start at row `offset`, and `selected_values` has their features of `select_features`."""
        for index, section in list_short_sections(selected_values):
            neighbors = rows[max(0, index - SECTION_SEARCH_ROW_COUNT) : index + 1 + SECTION_SEARCH_ROW_COUNT]
            for match in _SectionScan(rows[index]).list_matches(rows[section], len(section)):
                if match[0] == SUM_KIND or not is_multiple(selected_values[index], selected_values[section]):
                    self._add_match(offset + index, rows[index], rows[section], neighbors, match, is_strict=True)

    def _add_long_candidate(self, candidate: _LongCandidate) -> None:
        if not find_copies(candidate.row, candidate.terms).any():
            by_row_index: dict[int, _LongCandidate] = {}
            for each in sorted([*self._long_candidates, candidate], key=lambda each: each.probability):
                by_row_index.setdefault(each.row_index, each)
            self._long_candidates = list(by_row_index.values())[:EVALUATED_CANDIDATE_COUNT]

    def _compare_first_row(self, rows: Values) -> None:
        """Its section may have any length."""
        records = self._search.reference_rows
        if self._first_row_scan and find_copies(records[0], rows).any():
            self._first_row_scan = None
        if self._first_row_scan and len(rows):
            for match in self._first_row_scan.list_matches(rows):
                self._add_match(0, records[0], records[1:], records, match)
            self._first_row_scan.add_rows(rows)

    def _add_match(
        self,
        row_index: int,
        row: Values,
        section: Values,
        neighbors: Values,
        match: SectionMatch,
        is_strict: bool = False,
    ) -> None:
        """`section` starts beside `row`, and may be incomplete or too long. `neighbors` include both.

        With `is_strict`, MINIMUM_FEATURE_COUNT independent features must match instead of two.
        """
        kind, row_count, statistics = match
        terms, records = section[:row_count], neighbors[~find_copies(row, neighbors)]
        if len(records) < len(neighbors) - 1 or len(self._matches) >= SECTION_SEARCH_ROW_COUNT:
            return  # A repeated row is a record.
        if row_index and is_median(row, records):
            return  # It may have imputed medians.
        is_keyless = row_index in self._search.keyless_row_indexes
        if not is_keyless and kind != SUM_KIND and shares_corner(row, terms, records):
            return
        has_few_terms = (abs(terms) > 0).any(axis=1).sum() < MINIMUM_TERM_COUNT
        if kind == SUM_KIND and has_few_terms and is_exact_multiple(row, terms):
            return  # The quantities 1, 2 and 3 of one product end in a sum, and so does an interpolation from zeros.
        if row_count < MINIMUM_TERM_COUNT and kind in (MEAN_KIND, MEDIAN_KIND) and not is_keyless:
            return  # It may be imputed from its account's records, or from a rolling window.
        # Few rows are as large as a sum, and only one section's length fits each.
        trial_count = self._search.row_count * (1 / row_count if kind == SUM_KIND else row_count * SECTION_TRIAL_COUNT)
        trial_count = trial_count if row_index else row_count * SECTION_TRIAL_COUNT
        if row_count < MINIMUM_TERM_COUNT:  # Every row is compared with each length and statistic.
            trial_count = self._search.row_count * MINIMUM_TERM_COUNT * SECTION_TRIAL_COUNT
        if kind == SUM_KIND:
            probability = estimate_sparse_sum_probability(row, statistics, terms, records)
            if probability * trial_count < self._matches.get(row_index, (row, 1))[1]:
                self._matches[row_index] = row.copy(), probability * trial_count
        # A zero is no evidence. The values of an account repeat together, in every feature.
        evidence = np.where((terms[0] == row) | (np.count_nonzero(terms == row, axis=0) > 2), 0, row)
        evidence, records = _remove_nulls(evidence, records)
        if is_strict and count_independent_features(records[:, evidence != 0]) < MINIMUM_FEATURE_COUNT:
            return
        tolerances = np.maximum(ROUNDING_ERROR_UNITS * find_decimal_units(records), RELATIVE_TOLERANCE * abs(row))
        deviations = np.fmax(abs(row - statistics), tolerances)
        if ((abs(records - row) <= MINIMUM_DISTANCE_RATIO * deviations) | (evidence == 0)).all(axis=1).any():
            return
        probability = estimate_inner_probability(evidence, statistics, records)
        if not probability * trial_count < self._matches.get(row_index, (row, 1))[1]:
            return
        feature_probabilities = [
            estimate_inner_probability(evidence[[index]], statistics[[index]], records[:, [index]])
            for index in range(len(row))
        ]
        closest_probabilities = np.sort(feature_probabilities)[: MINIMUM_FEATURE_COUNT - 1 if is_strict else 1]
        if probability <= SECOND_FEATURE_PROBABILITY * closest_probabilities.prod():
            self._matches[row_index] = row.copy(), probability * trial_count

    @np.errstate(all="ignore")
    def find_matches(self, read_blocks: Callable[[], Iterable[Values]]) -> list[Match]:
        """`read_blocks` reads the file again, and is rarely called."""
        row_count = self._search.row_count
        candidates = [
            each for each in self._long_candidates if each.probability * row_count <= LONG_CANDIDATE_PROBABILITY
        ]
        if candidates and row_count > SECTION_SEARCH_ROW_COUNT:
            for (_, row_index, row, terms), (kind, term_count, statistics) in _list_long_matches(
                candidates, read_blocks
            ):
                if kind == MEDIAN_KIND:  # Ranks determine it only up to the distance between the middle values.
                    lower, _, upper = compute_quantiles(terms, DECILES_AND_MEDIAN)
                    statistics = row + np.fmax(abs(statistics - row), (upper - lower) / (2 * term_count))
                match = kind, term_count, statistics
                self._add_match(row_index, row, terms, np.vstack([row, terms]), match, is_strict=True)
        return [
            create_match(index, probability, len(row))
            for index, (row, probability) in self._matches.items()
            if not self._search.has_imputed_means(index, row)
        ]
