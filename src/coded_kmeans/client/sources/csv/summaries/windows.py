"""Comparison of rows with windows of adjacent rows, for the shortest and the longest sections of CandidateSearch."""

from collections.abc import Iterator
from itertools import chain, islice

import numpy as np
from numpy.typing import NDArray

from coded_kmeans.client.sources.csv.summaries.footers import MINIMUM_TERM_COUNT, compute_quantiles, shares_corner
from coded_kmeans.client.sources.csv.summaries.sections import MINIMUM_SECTION_ROW_COUNT
from coded_kmeans.client.sources.csv.summaries.statistics import OUTLIER_RATIO
from coded_kmeans.client.sources.csv.summaries.sums import (
    EVALUATED_CANDIDATE_COUNT,
    MINIMUM_INDEPENDENT_FRACTION,
    RELATIVE_TOLERANCE,
    ROUNDING_ERROR_UNITS,
    Values,
    find_decimal_units,
)

MINIMUM_FEATURE_COUNT = 3
"""The independent features that must match. A settlement has the sums of two, such as an amount and a fee."""
MAXIMUM_FEATURE_COUNT = 16
FEATURE_SAMPLE_ROW_COUNT = 256
MINIMUM_DISTINCT_VALUE_COUNT = 32
PROPORTIONAL_TOLERANCE = 0.02
MULTIPLE_TOLERANCE_UNITS = 2
MULTIPLE_RELATIVE_TOLERANCE = 2e-5
"""For values that were float32, or were written with 6 significant digits."""
BATCH_WINDOW_COUNT = 8192


def _sample_rows(rows: Values) -> Values:
    return rows[:: max(1, len(rows) // FEATURE_SAMPLE_ROW_COUNT)]


def select_features(rows: Values) -> NDArray[np.intp]:
    """Return the indexes of the features with many distinct values, in descending order of that number."""
    sample = np.sort(_sample_rows(rows), axis=0)
    counts = 1 + np.count_nonzero(sample[1:] > sample[:-1], axis=0)
    features = np.argsort(-counts, kind="stable")[:MAXIMUM_FEATURE_COUNT]
    return np.asarray(features[counts[features] > min(len(sample) / 2, MINIMUM_DISTINCT_VALUE_COUNT)])


def _compute_statistics(windows: Values) -> Values:
    """Return the statistics of `compare_totals` along axis 0."""
    ordered, is_value = np.sort(windows, axis=0), ~np.isnan(windows)
    counts, sums = is_value.sum(axis=0), np.where(is_value, windows, 0).sum(axis=0)
    variances = (np.where(is_value, windows - sums / counts, 0) ** 2).sum(axis=0) / np.array([counts, counts - 1])
    lower, upper, maxima = np.take_along_axis(ordered, np.array([(counts - 1) // 2, counts // 2, counts - 1]), axis=0)
    return np.array([sums, sums / counts, *variances, *np.sqrt(variances), ordered[0], (lower + upper) / 2, maxima])


def list_short_sections(rows: Values) -> Iterator[tuple[int, NDArray[np.intp]]]:
    """Yield the indexes of a row and of fewer than MINIMUM_TERM_COUNT adjacent rows, whose statistics it has.

    `rows` have the features of `select_features`. The nearest row of a section is first.
    """
    tolerances = ROUNDING_ERROR_UNITS * find_decimal_units(_sample_rows(rows))
    has_values = np.count_nonzero(abs(rows) > 0, axis=1) >= MINIMUM_FEATURE_COUNT
    has_new_values = np.count_nonzero(abs(np.diff(rows, axis=0)) > 0, axis=1) >= MINIMUM_FEATURE_COUNT

    def compare_batch(row_count: int, start: int) -> Iterator[tuple[int, NDArray[np.intp]]]:
        starts = np.arange(start, min(start + BATCH_WINDOW_COUNT, len(rows) - row_count))
        sides = np.array([[-1], [row_count]])
        # By kind of statistic, side of the section, and start.
        is_match = (has_values[starts + sides] & has_new_values[starts + sides - (sides > 0)])[np.newaxis]
        for column, tolerance in zip(rows.T, tolerances, strict=True):
            values, windows = column[starts + sides], column[starts + np.arange(row_count)[:, np.newaxis]]
            deviations = abs(_compute_statistics(windows)[:, np.newaxis] - values)
            is_near = deviations <= np.maximum(tolerance, RELATIVE_TOLERANCE * abs(values))
            is_match = is_match & (is_near | np.isnan(values))
            has_match = is_match.any(axis=(0, 1))
            starts, is_match = starts[has_match], is_match[..., has_match]
            if not len(starts):
                break
        for side, position in np.argwhere(is_match.any(axis=0)).tolist():
            section = starts[position] + np.arange(row_count)
            yield int(starts[position] + sides[side, 0]), section[::-1] if side else section

    for row_count in range(MINIMUM_SECTION_ROW_COUNT, MINIMUM_TERM_COUNT):
        batches = (compare_batch(row_count, start) for start in range(1, len(rows) - row_count, BATCH_WINDOW_COUNT))
        yield from islice(chain.from_iterable(batches), EVALUATED_CANDIDATE_COUNT)


def is_multiple(row: Values, terms: Values) -> bool:
    """Return whether `row` is a multiple of one of `terms` in most features, as for another quantity of one product."""
    ratios = terms[:, abs(row) > 0] / row[abs(row) > 0]
    if ratios.shape[1] < MINIMUM_FEATURE_COUNT:
        return False
    factors = compute_quantiles(ratios.T, 0.5)[:, np.newaxis]
    counts = np.count_nonzero(abs(ratios - factors) < PROPORTIONAL_TOLERANCE * abs(factors), axis=1)
    return bool(counts.max() >= max(MINIMUM_FEATURE_COUNT, ratios.shape[1] / 2))


def is_exact_multiple(row: Values, terms: Values) -> bool:
    """Return whether `row` is a multiple of every row of `terms`, in all features and up to their rounding."""
    units = find_decimal_units(np.vstack([row, terms]))
    is_value = ~np.isnan(terms - row)
    rows, terms = np.where(is_value, row / units, 0), np.where(is_value, terms / units, 0)
    factors = (rows * terms).sum(axis=1, keepdims=True) / (rows**2).sum(axis=1, keepdims=True)
    tolerances = MULTIPLE_TOLERANCE_UNITS * (1 + abs(factors)) + MULTIPLE_RELATIVE_TOLERANCE * abs(terms)
    return not (abs(terms - factors * rows) > tolerances).any()


def count_independent_features(records: Values) -> int:
    """Return the numerical rank of `records`, which have no nulls. A total of other features has their sums too."""
    columns = np.nan_to_num(records / np.linalg.norm(records, axis=0), posinf=0, neginf=0)
    return int(np.count_nonzero(abs(np.diagonal(np.linalg.qr(columns, "r"))) > MINIMUM_INDEPENDENT_FRACTION))


def estimate_long_probability(row: Values, terms: Values) -> float:
    """Return the probability that a record is as plausible as `row` for the summary of a section that includes `terms`.

    It assumes independent features, so it only selects rows for an exact comparison.
    """

    def combine_frequencies(is_near: NDArray[np.bool_]) -> float:
        """Apply Fisher's method."""
        frequencies = (1 + is_near.sum(axis=0)) / (1 + np.count_nonzero(~np.isnan(terms), axis=0))
        product, feature_count = frequencies.prod(where=~np.isnan(row)), np.count_nonzero(~np.isnan(row))
        return float(product * (1 + np.cumprod(-np.log(product) / np.arange(1, feature_count)).sum()))

    if 2 * np.sum(abs(row) > OUTLIER_RATIO * np.fmax.reduce(abs(terms))) > np.count_nonzero(~np.isnan(row)):
        return 0.0
    probabilities = [1.0]
    for is_inside in (terms < row, terms > row):
        if (is_inside | (terms == row) | np.isnan(terms - row)).all() and not shares_corner(row, terms, terms):
            probabilities.append(combine_frequencies(terms == row))
    _, mean, variance, _, deviation, _, _, median, _ = _compute_statistics(terms)
    for statistics in (mean, variance, deviation, median):
        distances, limits = abs(terms - statistics), abs(row - statistics)
        if (distances > 2 * limits).any(axis=1).all(where=~np.isnan(terms).any(axis=1)):
            probabilities.append(combine_frequencies(distances <= limits))
    return min(probabilities)
