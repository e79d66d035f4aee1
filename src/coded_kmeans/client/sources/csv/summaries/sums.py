"""Search for rows that equal the sums or means of other rows, with the probability of such a match by chance.

All candidates are compared with a generous tolerance, and the best ones are evaluated (journal/csv-summary-lines.md).
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from coded_kmeans.client.sources.csv.summaries.nulls import fill_dependent_nulls

Values = NDArray[np.float64]

EDGE_ROW_COUNT = 8
"""The number of summary lines that may be together at the start or end of a file."""
SAMPLE_ROW_COUNT = 32
KEPT_ROW_COUNT = SAMPLE_ROW_COUNT + EDGE_ROW_COUNT
SECTION_SEARCH_ROW_COUNT = 2048
"""Sections are followed from one subtotal to the next within this many rows from the start of a file."""
REFERENCE_ROW_COUNT = 2048
"""A mean that repeats within this many first rows is an imputed value."""
MAXIMUM_SECTION_COUNT = 24
UNLIMITED_SECTION_COUNT = 5
"""The first sections may have any length."""
SECTION_TRIAL_COUNT = 10
"""The factor by which choosing among several ends of a section makes a sequence of chance matches more likely."""
EVALUATED_CANDIDATE_COUNT = 3
RELATIVE_TOLERANCE = 1e-4
AVERAGE_TOLERANCE = 0.25
"""The deviation of a weighted mean from the mean, as a fraction of the feature's mean absolute deviation."""
MAXIMUM_ROUNDING_FRACTION = 0.02
ROUNDING_ERROR_UNITS = 0.51
"""Half a unit of the last decimal, with a margin for the binary representation."""
MINIMUM_UNIT_FRACTION = 0.005
"""A value that is this far from a multiple of a decimal unit has further decimals."""
MAXIMUM_MULTIPLE = 20
SIGNIFICANT_DIGIT_COUNT = 12
MINIMUM_INDEPENDENT_FRACTION = 0.05
CLOSE_PROBABILITY = 1e-3
"""Sufficient together with a label or an unusual shape."""
MAXIMUM_CONTROL_VALUE_COUNT = 3
"""The nonzero values of a trailer that are neither the row count nor their column's sum, such as a checksum."""
MAXIMUM_STEP_RATIO = 6
"""A record of a drifting feature is within this many median steps of its neighbor."""
PROBE_FEATURE_COUNT = 4
"""Inside a file, candidates are ranked by this many features, those with the largest spread."""


class Candidates(NamedTuple):
    """Rows, each with the sums and the counts of the values that it may summarize."""

    row_indexes: NDArray[np.int64]
    rows: Values
    sums: Values
    counts: Values
    trial_counts: NDArray[np.int64]
    """The number of comparisons that are at least as plausible as this one."""

    def select_rows(self, selection: NDArray[np.intp] | int) -> "Candidates":
        return Candidates._make(each[selection] for each in self)


class Match(NamedTuple):
    row_index: int
    probability: float
    """An estimate of the probability that a record matches this closely."""
    digit_probability: float
    """A lower estimate, for values that are on no grid."""
    is_complete: bool
    """Whether every feature is null, a sum or a mean."""
    has_sum: bool
    """Whether a feature is a nonzero sum."""
    is_majority: bool
    """Whether more features are evidence of a summary than of a record, or two independent ones are close sums."""
    sum_probabilities: Values
    """By feature, the estimate for that feature alone. It is 1 for a value that is no sum."""


def _find_resolutions(rows: Values) -> tuple[Values, Values]:
    """Return each feature's greatest common divisor, and the unit of its last decimal."""
    rows = np.where(np.isfinite(rows), abs(rows), 0)
    scales = 10 ** (SIGNIFICANT_DIGIT_COUNT - np.ceil(np.log10(rows.max(axis=0, initial=1e-200))))
    divisors = np.gcd.reduce(np.rint(rows * scales).astype(np.int64), axis=0)
    return np.maximum(divisors, 1) / scales, np.minimum(np.gcd(divisors, 10**SIGNIFICANT_DIGIT_COUNT) / scales, 1)


def find_decimal_units(rows: Values) -> Values:
    return _find_resolutions(rows)[1]


def is_rounded_copy(row: Values, values: Values, sample: Values) -> bool:
    """Return whether `row` has `values`, up to its last decimal or that of `sample`. A null equals any value."""
    units = np.maximum(_find_resolutions(sample)[1], _find_resolutions(row[np.newaxis])[1])
    return not (abs(row - values) > ROUNDING_ERROR_UNITS * units).any()


def _compute_means(rows: Values) -> Values:
    is_finite = np.isfinite(rows)
    return np.asarray(rows.sum(axis=0, where=is_finite) / np.maximum(is_finite.sum(axis=0), 1))


def _compute_medians(rows: Values) -> Values:
    return np.asarray(np.nanmedian(np.where(np.isnan(rows).all(axis=0), 0, rows), axis=0))


def _compute_spreads(rows: Values) -> Values:
    return _compute_means(abs(rows - _compute_means(rows)))


def _compare_rows(candidates: Candidates, units: Values, scales: Values) -> tuple[NDArray[np.bool_], NDArray[np.bool_]]:
    """Return which values are sums, and which are means. A spreadsheet adds values before it rounds them to `units`."""
    _, rows, sums, counts, _ = candidates
    magnitudes = abs(rows)
    lower, upper = RELATIVE_TOLERANCE * magnitudes, MAXIMUM_ROUNDING_FRACTION * np.maximum(magnitudes, scales)
    is_sum = abs(rows - sums) <= np.maximum(lower, np.minimum(units * np.sqrt(counts), upper))
    return is_sum, abs(rows - sums / counts) <= np.maximum(lower, np.minimum(units, upper))


def _estimate_grid_steps(rows: Values) -> Values:
    """Values that repeat, such as list prices, have sums on a coarser grid than their digits suggest."""
    ordered = np.sort(np.where(rows == 0, np.nan, rows), axis=0)
    is_repetition = ordered[1:] == ordered[:-1]
    repeated_counts = is_repetition.sum(axis=0) - (is_repetition[1:] & is_repetition[:-1]).sum(axis=0)
    steps = _compute_spreads(rows) * (4 * repeated_counts + 2) / np.isfinite(ordered).sum(axis=0) ** 2
    is_constant = np.fmin.reduce(rows, initial=np.inf) == (maxima := np.fmax.reduce(rows, initial=-np.inf))
    return np.asarray(np.where(is_constant & (maxima != 0), abs(maxima), steps))


def _find_rounded_steps(rows: Values, units: Values) -> Values:
    """Return the step of each feature whose values are its small multiples rounded to `units`, and otherwise 0."""
    ordered = np.sort(np.where(np.isfinite(rows), abs(rows), 0), axis=0)
    gaps = np.diff(ordered, axis=0, prepend=0)
    multiples = np.rint(ordered / gaps.min(axis=0, where=gaps * MINIMUM_UNIT_FRACTION > units, initial=np.inf))
    steps = ordered[-1] / multiples[-1]
    is_on_grid = (abs(ordered - multiples * steps) <= units).all(axis=0)
    return np.asarray(np.where(is_on_grid & (multiples[-1] <= MAXIMUM_MULTIPLE), steps, 0))


def _combine_probabilities(probabilities: Values, sample: Values, mismatch_count: int) -> tuple[float, int]:
    """Return the probability that any set of features matches as closely, and the number of independent close matches.

    A linear function of matching features, such as an amount in another currency, matches with them.
    The number of sets is squared, because each feature that does not match is evidence of a record.
    """
    if not len(indexes := np.argsort(probabilities)[: min(len(sample), np.count_nonzero(probabilities < 1))]):
        return 1.0, 0
    triangular = np.linalg.qr(np.nan_to_num(sample[:, indexes] / np.linalg.norm(sample[:, indexes], axis=0)), "r")
    residuals = np.append(1, abs(np.diagonal(triangular))[1:])
    factors = np.where(residuals > MINIMUM_INDEPENDENT_FRACTION, np.fmin(probabilities[indexes] / residuals, 1), 1)
    products = np.cumprod(factors * (1 + mismatch_count / np.arange(1, len(indexes) + 1)) ** 2)
    return float(products.min()), int(np.count_nonzero(factors <= CLOSE_PROBABILITY))


def _is_imputed(row: Values, records: Values, value_probabilities: Values) -> NDArray[np.bool_]:
    """Return which values of `row` occur in `records` far more often than their probabilities explain."""
    return np.asarray(~(np.count_nonzero(records == row, axis=0) <= 2 + 10 * len(records) * value_probabilities))


def estimate_match_probability(
    row: Values, statistics: Values, records: Values, spreads: Values, is_footer: bool = False
) -> float:
    """Return the probability that a record is as close to `statistics` as `row` is, in every feature.

    Dependence is measured on ranks, because a monotonic function of a median or an extreme is one too.
    """
    deviations, divisors = abs(row - statistics), _find_resolutions(np.vstack([records[-KEPT_ROW_COUNT:], row]))[0]
    widths = np.max([2 * deviations, divisors, _estimate_grid_steps(records)], axis=0)
    frequencies = (np.sum(abs(records - statistics) <= deviations, axis=0) - 1) / np.isfinite(records).sum(axis=0)
    # A feature of an account repeats among that account's records.
    repetition_counts = np.count_nonzero((records[1:] == records[:-1]) & (records[1:] != 0), axis=0)
    if is_footer:  # It follows `records`, so it shows which features repeat.
        repetition_counts *= row == records[-1]
    frequencies = np.maximum(frequencies, 2 * repetition_counts / len(records))
    is_evidence = (row != 0) & ~_is_imputed(row, np.vstack([records, row]), divisors / (2 * spreads))
    probabilities = np.where(is_evidence, np.fmin(np.maximum(widths / (2 * spreads), frequencies), 1), 1)
    columns = fill_dependent_nulls(records[-REFERENCE_ROW_COUNT:], records).T
    ranks = np.column_stack([np.searchsorted(np.sort(column), column) for column in columns])
    return _combine_probabilities(probabilities, ranks - ranks.mean(axis=0), 0)[0]


def _evaluate_candidate(
    candidate: Candidates, sample: Values, other_rows: Values, reference_rows: Values, is_sample_remote: bool = False
) -> Match:
    """`sample` has some of the summarized rows, and `other_rows` has further rows of the upload.

    `reference_rows` may include the candidate. `is_sample_remote` means that `sample` is from another file, and may be
    far from the means of the summarized rows, as the first rows of a sorted file are.
    """
    row_index, row, sums, counts, trial_count = candidate
    divisors, units = _find_resolutions(np.vstack([sample, row]))
    row_units = np.maximum(units, _find_resolutions(row[np.newaxis])[1])
    is_sum, is_mean = _compare_rows(candidate, row_units, _compute_means(abs(sample)))
    is_evidence = (is_sum | is_mean) & (row != 0) & (counts > 1) & ~(sample == row).any(axis=0)
    means, denominators = _compute_means(sample), np.where(is_sum, 1, counts)
    all_rows = np.concatenate([sample, other_rows[:KEPT_ROW_COUNT]])
    spreads = np.max([_compute_spreads(sample), _compute_spreads(all_rows), divisors, abs(row - means) / counts**2], 0)
    if is_sample_remote:
        spreads = np.fmax(spreads, abs(sums / counts - means))
    densities = (1 + ((row - means) / spreads) ** 2) ** -1.5 / (2 * spreads)  # Student's t, 2 degrees of freedom.
    widths = np.maximum(2 * abs(row - sums / denominators), divisors)
    grid_widths = np.maximum(widths, _estimate_grid_steps(all_rows) / denominators)
    if trial_count > 1:  # Inside a file, a multiple of a converted list price is often a sum.
        widths = np.maximum(widths, _find_rounded_steps(np.vstack([sample, row]), units))
    repetition_counts = np.count_nonzero(reference_rows == row, axis=0)
    is_evidence &= is_sum | ~_is_imputed(row, reference_rows, divisors * densities)
    by_digits, on_grid = np.where(is_evidence, np.fmin(np.array([widths, grid_widths]) * densities, 1), 1)
    # A common value matches as often as it occurs. The candidate does not count, nor does one copy of a total.
    copy_counts = repetition_counts + np.count_nonzero(other_rows == row, axis=0) - 2
    on_grid = np.maximum(on_grid, copy_counts / (len(reference_rows) + len(other_rows)))
    mismatch_count = int(np.count_nonzero(~(is_sum | is_mean | np.isnan(row))))
    if is_evidence.sum() > 1:
        sample = fill_dependent_nulls(sample, reference_rows)
        means = _compute_means(sample)
    terms = np.where(np.isfinite(sample), sample, means) - np.where(is_sum, 0, means)
    sum_probabilities = np.where(is_sum, on_grid, 1)
    _, close_sum_count = _combine_probabilities(sum_probabilities, terms, mismatch_count)
    return Match(
        row_index=int(row_index),
        probability=min(1.0, _combine_probabilities(on_grid, terms, mismatch_count)[0] * int(trial_count)),
        digit_probability=_combine_probabilities(by_digits, terms, mismatch_count)[0] * int(trial_count) ** 2,
        is_complete=not mismatch_count,
        has_sum=bool((is_sum & (row != 0)).any()),
        is_majority=bool(is_evidence.sum() > mismatch_count or close_sum_count > 1),
        sum_probabilities=sum_probabilities,
    )


def _rank_candidates(candidates: Candidates, sample: Values, units: Values | None = None) -> list[int]:
    """Return the first complete match, and the candidates that match in the most digits."""
    divisors, sample_units = _find_resolutions(sample)
    is_sum, is_mean = _compare_rows(candidates, sample_units if units is None else units, _compute_means(abs(sample)))
    spreads = _compute_spreads(sample)
    is_evidence = (is_sum | (is_mean & (spreads > 0))) & (candidates.rows != 0)
    if not len(indexes := np.flatnonzero(is_evidence.any(axis=1))):
        return []
    (_, rows, sums, counts, trial_counts), is_sum = candidates.select_rows(indexes), is_sum[indexes]
    is_complete = np.asarray((is_sum | is_mean[indexes] | np.isnan(rows)).all(axis=1))
    widths = np.maximum(2 * abs(rows - sums / np.where(is_sum, 1, counts)), divisors)
    scores = np.log1p(np.where(is_sum, abs(rows), spreads) / widths).sum(axis=1, where=is_evidence[indexes])
    best = np.argsort(np.log(trial_counts) / 2 - scores, kind="stable")[:EVALUATED_CANDIDATE_COUNT]
    best = best[is_complete[best] | (scores[best] > np.log(10))]
    return sorted({*indexes[best].tolist(), *indexes[is_complete][:1].tolist()})


@np.errstate(all="ignore")
def find_matches(candidates: Candidates, reference_rows: Values) -> list[Match]:
    """`reference_rows` are like the summarized ones, and may include the candidates."""
    sample, matches = reference_rows[:KEPT_ROW_COUNT], []
    for each in map(candidates.select_rows, _rank_candidates(candidates, sample, np.ones(1))):
        is_equal = np.isclose(sample, each.rows, 0, 0, equal_nan=True).all(axis=1)
        terms = np.delete(sample, np.flatnonzero(is_equal)[:1], axis=0)  # A copy of the candidate is a term.
        matches.append(_evaluate_candidate(each, terms, sample[:0], reference_rows, is_sample_remote=True))
    return matches


def _mask_maxima(candidate: Candidates, section_rows: Values) -> Candidates:
    """Replace by nulls the values that equal a unique maximum with too many digits for a tie by chance."""
    row, sample = candidate.rows, section_rows[-SAMPLE_ROW_COUNT:]
    is_maximum = np.count_nonzero(section_rows >= row, axis=0) == 1
    is_maximum &= (section_rows == row).any(axis=0)
    is_maximum &= _find_resolutions(sample)[0] < CLOSE_PROBABILITY * (row - _compute_means(sample))
    return candidate._replace(rows=np.where(is_maximum, np.nan, row))


def _accumulate_rows(rows: Values) -> Values:
    """Element [0, i] has the sums of the first i rows, and element [1, i] the counts of their values."""
    totals = np.zeros((2, rows.shape[1], len(rows) + 1)).swapaxes(1, 2)
    if (is_null := np.isnan(rows)).any():
        rows = np.where(is_null, 0, rows)
        np.cumsum(~is_null, axis=0, out=totals[1, 1:])
    else:
        totals[1] = np.arange(len(rows) + 1)[:, np.newaxis]
    np.cumsum(rows, axis=0, out=totals[0, 1:])
    return totals


class _Section(NamedTuple):
    """Rows from `start` on, whose summary is either `heading`, the row before them, or the row after them."""

    start: int
    heading: Values | None
    preceding_totals: Values
    probability: float
    """That of the matches which ended the preceding sections."""

    def list_candidates(
        self, rows: Values, totals: Values, offset: int, indexes: range, features: NDArray[np.intp] | slice
    ) -> Candidates:
        """Return one candidate for each index in `rows` of the section's last line. `rows` start at row `offset`."""
        start, end, has_heading = indexes.start, indexes.stop, self.heading is not None
        sums, counts = (
            totals[:, start + has_heading : end + has_heading, features] - self.preceding_totals[..., features]
        )
        row_indexes = np.arange(offset + start, offset + end)
        term_counts = row_indexes + has_heading - self.start
        if self.heading is None:
            return Candidates(row_indexes, rows[start:end, features], sums, counts, term_counts)
        headings = np.broadcast_to(self.heading[:, features], sums.shape)
        return Candidates(np.full(len(sums), self.start - 1), headings, sums, counts, term_counts)


class SumSearch:
    """The search in one file. Its memory does not depend on the row count."""

    def __init__(self, feature_count: int, other_rows: Values) -> None:
        self._other_rows = other_rows.reshape(-1, feature_count)
        self.row_count, self.totals = 0, np.zeros((2, 1, feature_count))
        self.reference_rows = self.head = self._tail = np.empty((0, feature_count))
        self._sections = [_Section(0, None, self.totals, 1.0)]
        self._totals_at_label, self._label_end = self.totals, 0
        self._has_only_free_texts = False
        """Whether a block had text columns, but none of ids or dates. Any of its texts may be a label."""
        self.keyless_row_indexes: set[int] = set()
        """The first rows that lack the id or the date of the records. The caller adds them before their values."""
        self.label_matches: list[Match] = []
        """Those of the first labelled rows that match the rows since the preceding labelled row in any feature."""
        self.label_sum_counts = np.zeros(feature_count)
        """By feature, the number of labelled rows that have the sum of those rows."""
        """The sum over the labelled rows of the log probability that a record is as plausible for a summary line."""

    @np.errstate(all="ignore")
    def add_rows(
        self, rows: Values, label_indexes: NDArray[np.intp], sums_need_majority: bool
    ) -> tuple[list[Match], NDArray[np.bool_]]:
        """Return the matches of sections, and which rows `label_indexes` sum the rows since the preceding such row."""
        self._has_only_free_texts |= not sums_need_majority
        if self.row_count < REFERENCE_ROW_COUNT:
            self.reference_rows = np.concatenate([self.reference_rows, rows[: REFERENCE_ROW_COUNT - self.row_count]])
        totals, sample = _accumulate_rows(rows), np.concatenate([self._tail, rows[:SAMPLE_ROW_COUNT]])
        totals += self.totals
        matches = self._search_sections(rows, totals, sample, sums_need_majority)
        starts = np.concatenate([self._totals_at_label, totals[:, label_indexes + 1]], axis=1)
        sums, counts = totals[:, label_indexes] - starts[:, :-1]
        labelled = Candidates(label_indexes, rows[label_indexes], sums, counts, np.ones_like(label_indexes))
        is_sum, is_mean = _compare_rows(labelled, _find_resolutions(sample)[1], _compute_means(abs(sample)))
        is_labelled_sum = (is_sum | np.isnan(labelled.rows)).all(axis=1) & (is_sum & (labelled.rows != 0)).any(axis=1)
        section_starts = np.append(self._label_end - self.row_count, label_indexes + 1)
        has_match = ((is_sum | is_mean) & (labelled.rows != 0) & (counts > 1)).any(axis=1)
        self.label_sum_counts += (is_sum & (labelled.rows != 0) & (counts > 1)).sum(axis=0)
        for position in np.flatnonzero(has_match)[: EDGE_ROW_COUNT - len(self.label_matches)].tolist():
            index = int(label_indexes[position])
            terms = self._select_terms(rows[:index], index - section_starts[position])
            match = _evaluate_candidate(labelled.select_rows(position), terms, self._other_rows, self.reference_rows)
            self.label_matches.append(match._replace(row_index=self.row_count + index))
        self._label_end = self.row_count + int(section_starts[-1])
        self.head = np.concatenate([self.head, rows[: KEPT_ROW_COUNT - len(self.head)]])
        self._tail = np.concatenate([self._tail, rows[-KEPT_ROW_COUNT:]])[-KEPT_ROW_COUNT:]
        self.row_count, self.totals = self.row_count + len(rows), totals[:, [-1]]
        self._totals_at_label = starts[:, [-1]]
        return matches, is_labelled_sum

    def _select_terms(self, new_rows: Values, term_count: int) -> Values:
        """Return a sample of the last `term_count` rows up to the end of `new_rows`."""
        return np.concatenate([self._tail, new_rows[-SAMPLE_ROW_COUNT:]])[-min(term_count, SAMPLE_ROW_COUNT) :]

    def _continues_series(self, match: Match, rows: Values, offset: int, direction: int) -> bool:
        """Return whether a mean is near the adjacent row of its section in most features, and those drift as prices do.

        Such a series crosses its means by chance. `rows` start at row `offset`.
        """
        if match.has_sum or match.probability >= 1:
            return False
        records, start = self.reference_rows, min(match.row_index, match.row_index + direction)
        pair = rows[start - offset :][:2] if start >= offset else records[start:][:2]
        if len(pair) < 2 or len(records) < KEPT_ROW_COUNT:
            return False
        steps = _compute_medians(abs(np.diff(records, axis=0)))
        is_drifting = 2 * steps < _compute_medians(abs(records - _compute_medians(records)))
        return bool(2 * np.sum(is_drifting & (abs(pair[1] - pair[0]) <= MAXIMUM_STEP_RATIO * steps)) > len(steps))

    def _is_delimited(self, match: Match, section: range, new_row_count: int) -> bool:
        """Return whether `match` lacks the records' id or date, and `section` ends at the next such row, if any.

        Records with an optional id lack it at arbitrary positions.
        """
        if match.row_index not in self.keyless_row_indexes:
            return False
        later_indexes = (index for index in self.keyless_row_indexes if index >= section.start)
        return section.stop == min(later_indexes, default=self.row_count + new_row_count)

    def _search_sections(self, rows: Values, totals: Values, sample: Values, sums_need_majority: bool) -> list[Match]:
        """A match starts another section, so many small sections are as much evidence as a large one."""
        sections, offset, matches = self._sections, self.row_count, []
        for index in range(min(2 - offset, len(rows))):  # A total may precede the first heading.
            sections.append(_Section(offset + index + 1, rows[[index]], totals[:, [index + 1]], 1.0))
        probes = np.argsort(-_compute_spreads(sample))[:PROBE_FEATURE_COUNT]
        for section_index, section in enumerate(sections):
            has_heading = section.heading is not None
            end = len(rows) if section_index < UNLIMITED_SECTION_COUNT else SECTION_SEARCH_ROW_COUNT - offset
            indexes = range(max(section.start + (not has_heading) - offset, 0), min(end, len(rows)))
            if not indexes:
                continue
            candidates = section.list_candidates(rows, totals, offset, indexes, probes)
            for index in map(indexes.__getitem__, _rank_candidates(candidates, sample[:, probes])):
                candidate = section.list_candidates(rows, totals, offset, range(index, index + 1), slice(None))
                candidate = candidate.select_rows(0)
                terms = self._select_terms(rows[: index + has_heading], int(candidate.trial_counts))
                match = _evaluate_candidate(candidate, terms, self._other_rows, self.reference_rows)
                if sums_need_majority and not match.is_majority and match.probability <= CLOSE_PROBABILITY:
                    candidate = _mask_maxima(candidate, rows[max(section.start - offset, 0) : index + has_heading])
                    match = _evaluate_candidate(candidate, terms, self._other_rows, self.reference_rows)
                if not (match.is_complete or match.is_majority or (match.has_sum and not sums_need_majority)):
                    continue
                is_delimited = self._is_delimited(match, range(section.start, offset + index + has_heading), len(rows))
                if not is_delimited and self._continues_series(match, rows, offset, 1 if has_heading else -1):
                    continue
                matches.append(match._replace(probability=match.probability * section.probability))
                start = index + 1 + has_heading
                if (
                    (match.is_complete or match.probability < 1)
                    and len(sections) < MAXIMUM_SECTION_COUNT
                    and start < len(rows)
                ):
                    heading = rows[[index + 1]] if has_heading else None
                    probability = min(1.0, matches[-1].probability * SECTION_TRIAL_COUNT)
                    sections.append(_Section(offset + start, heading, totals[:, [start]], probability))
        return matches

    def list_edge_candidates(self, edge_row_count: int = EDGE_ROW_COUNT) -> Candidates:
        """Return the first rows with the totals after them, and the last rows with the totals before them."""
        head, tail = self.head[:edge_row_count], self._tail[::-1][:edge_row_count]
        positions, last_positions = np.triu_indices(len(head))  # Other summary lines may precede the records.
        excluded = np.concatenate([_accumulate_rows(each)[:, last_positions + 1] for each in (head, tail)], axis=1)
        sums, counts = self.totals - excluded
        row_indexes = np.concatenate([positions, self.row_count - 1 - positions])
        rows = np.concatenate([head[positions], tail[positions]])
        return Candidates(row_indexes, rows, sums, counts, np.tile(last_positions + 1, 2))

    @np.errstate(all="ignore")
    def find_edge_matches(self) -> list[Match]:
        candidates, matches = self.list_edge_candidates(), []
        for index in _rank_candidates(candidates, self.head, np.ones(1)):
            candidate, depth = candidates.select_rows(index), candidates.trial_counts[index]
            is_heading = 2 * index < len(candidates.rows)
            terms = self.head[depth:] if is_heading else self._tail[:-depth]
            match = _evaluate_candidate(candidate, terms, self._other_rows, self.reference_rows)
            pair = np.vstack([candidate.rows, terms[:1] if is_heading else terms[-1:]])
            is_keyless = match.row_index in self.keyless_row_indexes
            if is_keyless or not self._continues_series(match, pair, match.row_index, 1):
                matches.append(match)
        return matches

    def match_statistics(self, index: int, statistics: Values, counts: Values) -> list[Match]:
        """Compare the row at the negative `index` with each row of `statistics`, as if that had the means.

        Every feature must match. A value of the preceding row is no evidence, because a sorted file may end in ties.
        """
        row, terms, matches = self._tail[index], self._tail[:index].copy(), []
        tolerances = MAXIMUM_ROUNDING_FRACTION * np.fmax.reduce(abs(self._tail))
        terms[:-1][terms[:-1] == row] = np.nan
        for values in statistics[~(abs(statistics - row) > tolerances).any(axis=1)]:
            trial_count = np.array(-index * len(statistics))
            candidate = Candidates(np.array(self.row_count + index), row, values * counts, counts, trial_count)
            matches.append(_evaluate_candidate(candidate, terms, self._other_rows, self.reference_rows))
        return [match for match in matches if match.is_complete]

    @np.errstate(all="ignore")
    def has_imputed_means(self, row_index: int, row: Values) -> bool:
        """Return whether `row` is not at an end of the complete file, and has the rounded means of all other rows."""
        if self._has_only_free_texts:
            return False
        sums, counts = self.totals[:, 0]
        tolerances = ROUNDING_ERROR_UNITS * find_decimal_units(np.vstack([self.reference_rows, row]))
        tolerances = np.maximum(tolerances, float(np.finfo(np.float32).resolution) * abs(row))
        is_mean = abs(row - (sums - row) / (counts - 1)) <= tolerances
        is_inside = EDGE_ROW_COUNT <= row_index < self.row_count - EDGE_ROW_COUNT
        return is_inside and row_index not in self.keyless_row_indexes and bool(is_mean.all())

    @np.errstate(all="ignore")
    def ends_near_averages(self) -> bool:
        """Return whether the last row may have weighted means or medians, which cannot be recomputed."""
        (sums, counts), row = self.totals, self._tail[-1]
        medians = _compute_medians(self.reference_rows)
        tolerances = AVERAGE_TOLERANCE * _compute_spreads(self.reference_rows) + RELATIVE_TOLERANCE * abs(row)
        return any(not (abs(row - averages) > tolerances).any() for averages in (sums / counts, medians))

    @np.errstate(all="ignore")
    def find_control_records(self) -> list[int]:
        """Return the first and the last row if they have the row count, as the trailer `T,2,5.0` does.

        A small count needs a column's sum beside it. A large one may include the header and the trailer.
        """
        row_indexes, is_large = [], self.row_count > 10
        for row_index, rows in ((0, self.head[:3]), (self.row_count - 1, self._tail[:-4:-1])):
            is_counter = (abs(np.diff(rows, axis=0)) == 1).all(axis=0)
            is_count = np.isin(self.row_count - rows[0], [-1, 0, 1, 2] if is_large else [1]) & ~is_counter
            if is_count.any() and self.row_count > 2:
                is_other, sums = ~is_count & ~np.isnan(rows[0]), (self.totals[0, 0] - rows[0]).round(6)
                others = rows[0, is_other].round(6)
                has_few_values = np.count_nonzero(others[others != sums[is_other]]) <= MAXIMUM_CONTROL_VALUE_COUNT
                if has_few_values and (is_large or not len(others) or np.isin(others, sums).any()):
                    row_indexes.append(row_index)
        return row_indexes
