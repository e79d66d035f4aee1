"""The probability that a record has the sums of a section with zeros or nulls by chance.

A feature with mostly zeros has a median deviation of 0, and with many nulls few records are complete. So each feature
is evaluated on its nonzero values, and independence is measured on the section itself.
"""

import numpy as np

from coded_kmeans.client.sources.csv.summaries.footers import (
    MINIMUM_TERM_COUNT,
    compute_quantiles,
    estimate_inner_probability,
)
from coded_kmeans.client.sources.csv.summaries.sums import Values, estimate_match_probability, find_decimal_units
from coded_kmeans.client.sources.csv.summaries.windows import (
    MAXIMUM_FEATURE_COUNT,
    MINIMUM_FEATURE_COUNT,
    MULTIPLE_RELATIVE_TOLERANCE,
    count_independent_features,
)

MAXIMUM_FEATURE_PROBABILITY = 1e-2
"""A feature that matches more often by chance, such as a count or a list price, is no evidence."""
MAXIMUM_QUANTITY = 32


def _has_common_divisor(total: float, terms: Values, unit: float) -> bool:
    """Return whether all `terms` are multiples of `total` / n for an n up to MAXIMUM_QUANTITY, rounded to `unit`."""
    divisors = total / np.arange(1, MAXIMUM_QUANTITY + 1)[:, np.newaxis]
    remainders = abs(terms - divisors * np.rint(terms / divisors))
    return bool((remainders <= unit + MULTIPLE_RELATIVE_TOLERANCE * abs(terms)).all(axis=1).any())


def _estimate_feature_probability(value: float, total: float, terms: Values, records: Values) -> float:
    """`terms` and `records` have the values of one feature."""
    terms, records = terms[abs(terms) > 0], records[abs(records) > 0, np.newaxis]
    if len(records) < MINIMUM_TERM_COUNT or _has_common_divisor(value, terms, find_decimal_units(records)[0]):
        return 1.0
    row, sums = np.array([value]), np.array([total])
    # A unimodal density is at most 1 / d at the distance d from its mode, for which the median stands.
    tail_spreads = abs(row - compute_quantiles(records, 0.5)) / 2
    tail_probability = estimate_match_probability(row, sums, records, tail_spreads)
    return min(estimate_inner_probability(row, sums, records), tail_probability)


def estimate_sparse_sum_probability(row: Values, sums: Values, terms: Values, records: Values) -> float:
    """Return 1 unless `terms` have a zero or a null, and `row` has the `sums` of MINIMUM_FEATURE_COUNT features.

    Those must be linearly independent in `terms`, the section's rows nearest to `row`. `records` exclude `row`.
    """
    is_nonzero = abs(terms) > 0
    features = np.flatnonzero((abs(row) > 0) & (is_nonzero.sum(axis=0) > 1) & ~(terms == row).any(axis=0))
    if is_nonzero.all() or len(features) < MINIMUM_FEATURE_COUNT:
        return 1.0
    estimates = sorted(
        (_estimate_feature_probability(row[index], sums[index], terms[:, index], records[:, index]), index)
        for index in features[:MAXIMUM_FEATURE_COUNT].tolist()
    )
    terms, joint_probability = np.where(is_nonzero, terms, 0), 1.0
    independent_features: list[int] = []
    for probability, index in estimates:
        indexes = [*independent_features, index]
        if probability <= MAXIMUM_FEATURE_PROBABILITY and count_independent_features(terms[:, indexes]) == len(indexes):
            independent_features, joint_probability = indexes, joint_probability * probability
    return joint_probability if len(independent_features) >= MINIMUM_FEATURE_COUNT else 1.0
