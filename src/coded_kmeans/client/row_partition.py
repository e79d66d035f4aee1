"""Disjoint sets of rows whose means reveal no record (journal/bugs/fit-centers-reveals-repeated-row.md).

The set with the highest squared error is split until there are enough sets. Rows that dominate a mean are omitted.
"""

from collections.abc import Callable, Iterator
from itertools import chain, product

import numpy as np
from numpy.typing import NDArray

MAXIMUM_ERROR_SHARE = 0.75
"""A few rows with a larger share of their set's squared error could be estimated from the mean and a typical row."""
DOMINANT_ROW_COUNT = 3
"""Up to this many rows, and up to a sixth of their set, count as few wherever they are."""
REMOTE_DISTANCE_RATIO = 4
"""A group is remote if its distance from the other rows is this multiple of the deviations that hide it."""
OUTLIER_NORM_RATIO = 2
"""An outlier is farther from its set's mean than this multiple of the median distance."""
AXIS_CONE_COSINES = 0.8, 0.9, 0.97
"""Each cone on each side of an axis counts alone, so that dissimilar outliers do not make a record common."""
MAXIMUM_AXIS_COUNT = 16
"""Per split. With sparse rows, every feature could otherwise cost an eigendecomposition."""
GROUP_SEED_COUNT = 16
RANDOM_SPLIT_COUNT = 32
ROUNDING_TOLERANCE = 1e-6

Rows = NDArray[np.float64]
Indexes = NDArray[np.intp]


def partition_rows(sample: Rows, set_count: int, minimum_row_count: int) -> list[Rows]:
    """Return up to `set_count` sets of at least `minimum_row_count` rows that are not all equal."""
    splitter = _Splitter(sample, set_count, minimum_row_count)
    rows = splitter.drop_dominant_rows(sample)
    if not splitter.is_valid_set(rows):
        return []
    axis_set_count = set_count
    while True:  # Splits along an axis omit rows and leave remainders, so fewer of them may yield more sets.
        axis_sets = _split_sets([rows], axis_set_count, splitter.split_along_axis)
        sets = _split_sets(axis_sets, set_count, splitter.split_randomly)
        if len(sets) == set_count or not (axis_set_count := len(axis_sets) // 2):
            return sets


def _split_sets(sets: list[Rows], set_count: int, split_rows: Callable[[Rows], list[Rows]]) -> list[Rows]:
    candidates = [(_sum_errors(rows), rows) for rows in sets]
    indivisible: list[Rows] = []
    while candidates and len(candidates) + len(indivisible) < set_count:
        candidates.sort(key=lambda candidate: candidate[0])
        _, rows = candidates.pop()
        if parts := split_rows(rows):
            candidates += [(_sum_errors(part), part) for part in parts]
        else:
            indivisible.append(rows)
    return [*indivisible, *(rows for _, rows in candidates)]


def _compute_errors(rows: Rows, center: Rows) -> Rows:
    return np.asarray(np.square(rows - center).sum(axis=1))


def _sum_errors(rows: Rows) -> float:
    return len(rows) * float(rows.var(axis=0).sum())


def _project_rows(rows: Rows, minimum_row_count: int) -> Rows:
    """Return the centered coordinates on the principal axis, with norms clipped to the `minimum_row_count`-th highest.

    The parts' means differ along that axis, so outliers that determined it would reveal their direction (leak).
    If it points at fewer than `minimum_row_count` outliers, it is therefore computed again without them.
    """
    centered = rows - rows.mean(axis=0)
    norms = np.linalg.norm(centered, axis=1, keepdims=True)
    limit = np.sort(norms, axis=None)[-minimum_row_count:][0]
    clipped = centered * np.divide(limit, norms, out=np.ones_like(norms), where=norms > limit)
    clipped -= clipped.mean(axis=0)
    scatter = clipped.T @ clipped
    outliers = np.flatnonzero(norms > OUTLIER_NORM_RATIO * np.median(norms))
    for _ in range(MAXIMUM_AXIS_COUNT):
        axis = np.linalg.eigh(scatter).eigenvectors[:, -1]
        cosines = centered[outliers] @ axis / norms[outliers, 0]
        cones = np.array([sign * cosines > cosine for sign, cosine in product((-1, 1), AXIS_CONE_COSINES)])
        counts = cones.sum(axis=1)
        is_dominant = (counts < minimum_row_count) & (2 * counts >= counts.max())
        if not (is_aligned := cones[is_dominant].any(axis=0)).any():
            break
        aligned, outliers = clipped[outliers[is_aligned]], outliers[~is_aligned]
        scatter -= aligned.T @ aligned
    return np.asarray((centered * axis).sum(axis=1))  # Unlike BLAS, this gives equal rows equal projections.


def _list_estimable_groups(rows: Rows, errors: Rows, minimum_row_count: int) -> Iterator[tuple[Indexes, float]]:
    """Yield groups of similar rows that the mean determines, each with its squared distance from the other rows' mean.

    A group of m rows enters the sum m times, so the deviations of the set hide it m times less than a single row.
    """
    sizes, total_error = np.arange(1, min(minimum_row_count, len(rows))), errors.sum()
    farthest = np.argsort(-errors)[: 4 * minimum_row_count]
    centered = rows[farthest] - rows.mean(axis=0)
    seeds = centered[np.geomspace(1, len(farthest), GROUP_SEED_COUNT).astype(int) - 1]
    for seed in {each.tobytes(): each for each in seeds}.values():
        order = np.argsort(_compute_errors(centered, seed))[: len(sizes)]
        square_sums = np.square(centered[order].cumsum(axis=0)).sum(axis=1)
        weights = len(rows) / (sizes * (len(rows) - sizes))
        distances = square_sums * weights**2
        group_variances = (errors[farthest[order]].cumsum() - square_sums / sizes) / sizes
        estimate_errors = (total_error - square_sums * weights) / sizes**2 + group_variances
        if size := sizes[REMOTE_DISTANCE_RATIO**2 * estimate_errors < distances].max(initial=0):
            yield farthest[order[:size]], float(distances[size - 1])


def _compute_typical_distances(rows: Rows) -> Rows:
    """Remote rows attract the mean, and half of the rows also the median. The row nearest to that is a typical one."""
    return _compute_errors(rows, rows[_compute_errors(rows, np.median(rows, axis=0)).argmin()])


def _compute_default_spread(rows: Rows, minimum_row_count: int) -> float:
    """Return the median nonzero squared distance to a typical row, lowered until `minimum_row_count` rows reach it."""
    distances = _compute_typical_distances(rows)
    distances = np.sort(distances[distances > 0])
    index = min(len(distances) // 2, len(distances) - minimum_row_count)
    return float(distances[index]) if index >= 0 else 0.0


def _list_remote_groups(rows: Rows, minimum_row_count: int, default_spread: float) -> Iterator[tuple[Indexes, float]]:
    """Yield the rows beyond a gap around the others, if they are few, each with its squared distance from those.

    A spread ignores copies of the typical row, and is `default_spread` if no other rows remain.
    """
    distances = _compute_typical_distances(rows)
    order = np.argsort(distances)
    sizes = np.arange(max(len(rows) - minimum_row_count + 1, (len(rows) + 1) // 2, 2), len(rows))
    sums, nonzero_counts = distances[order].cumsum()[sizes - 1], sizes - np.count_nonzero(distances == 0)
    spreads = np.where(nonzero_counts > 0, sums / np.maximum(nonzero_counts, 1), default_spread)
    is_separated = np.searchsorted(distances[order], REMOTE_DISTANCE_RATIO**2 * spreads, side="right") == sizes
    is_dominant = is_separated & (sums / sizes < (1 - MAXIMUM_ERROR_SHARE) * distances.mean())
    for index in order[sizes[is_dominant].max(initial=0) or len(rows) :][::-1]:
        yield np.array([index]), float(distances[index])


def _test_alignment(vectors: Rows, direction: Rows) -> NDArray[np.bool_]:
    """Return which `vectors` a positive multiple of `direction` estimates within 1 / REMOTE_DISTANCE_RATIO."""
    norms = np.linalg.norm(vectors, axis=1) * np.linalg.norm(direction)
    return np.asarray(vectors @ direction > np.sqrt(1 - 1 / REMOTE_DISTANCE_RATIO**2) * norms)


class _Splitter:
    def __init__(self, sample: Rows, set_count: int, minimum_row_count: int) -> None:
        self._required_row_count = set_count * minimum_row_count
        self._minimum_row_count, self._generator = minimum_row_count, np.random.default_rng(0)
        self._default_spread = _compute_default_spread(sample, minimum_row_count)
        self._distinct_rows, self._copy_counts = np.unique(sample, axis=0, return_counts=True)
        self._origin, self._outlier_norm = self._distinct_rows[self._copy_counts.argmax()], 0.0
        if self._copy_counts.max() < minimum_row_count:
            self._origin = np.median(sample, axis=0)
            self._outlier_norm = OUTLIER_NORM_RATIO * float(np.median(np.linalg.norm(sample - self._origin, axis=1)))

    def _find_aligned_copies(self, rows: Rows) -> Indexes:
        """Return the similar rows of a record in whose direction the mean lies, seen from the most common row.

        Without a common row, the sample's median is the origin, and only outliers are returned.
        A direction is no secret if `minimum_row_count` rows of the whole sample are as close to it.
        """
        direction = rows.mean(axis=0) - self._origin
        vectors = rows - self._origin
        is_outlier = np.linalg.norm(vectors, axis=1) > self._outlier_norm
        indexes = np.flatnonzero(_test_alignment(vectors, direction) & is_outlier)
        if 1 < len(indexes) < self._minimum_row_count:
            is_aligned = _test_alignment(self._distinct_rows - self._origin, direction)
            if self._copy_counts[is_aligned].sum() < self._minimum_row_count:
                return indexes
        return indexes[:0]

    def _find_dominant_rows(self, rows: Rows) -> Indexes:
        """A group is no secret if `minimum_row_count` rows of the whole sample are as close to it as its estimate."""
        errors = _compute_errors(rows, rows.mean(axis=0))
        for group, distance in chain(
            _list_estimable_groups(rows, errors, self._minimum_row_count),
            _list_remote_groups(rows, self._minimum_row_count, self._default_spread),
        ):
            distances = _compute_errors(self._distinct_rows, rows[group[0]])
            if self._copy_counts[REMOTE_DISTANCE_RATIO**2 * distances <= distance].sum() < self._minimum_row_count:
                return group
        order = np.argsort(-errors)[: np.clip(len(rows) // 6, 1, DOMINANT_ROW_COUNT)]
        is_dominant = errors[order].cumsum() > MAXIMUM_ERROR_SHARE * errors.sum()
        return order[: is_dominant.argmax() + 1] if is_dominant.any() else self._find_aligned_copies(rows)

    def is_valid_set(self, rows: Rows) -> bool:
        has_enough_rows = len(rows) >= self._minimum_row_count and bool(np.ptp(rows, axis=0).any())
        return has_enough_rows and not len(self._find_dominant_rows(rows))

    def drop_dominant_rows(self, rows: Rows) -> Rows:
        while len(rows) >= self._minimum_row_count and len(indexes := self._find_dominant_rows(rows)):
            rows = np.delete(rows, indexes, axis=0)
        return rows

    def split_along_axis(self, rows: Rows) -> list[Rows]:
        """Return two parts without dominant rows, or no parts. Dominant rows are omitted, and the split is repeated."""
        while parts := _bisect_rows(rows, _project_rows(rows, self._minimum_row_count), self._minimum_row_count):
            remaining_rows = np.concatenate([self.drop_dominant_rows(part) for part in parts])
            if len(remaining_rows) == len(rows):
                return parts
            rows = remaining_rows
        return []

    def _drop_surplus_copies(self, rows: Rows) -> Rows:
        """More copies of the most common row than all sets need hide no record, and slow down every attempt."""
        indexes = np.flatnonzero((rows == self._distinct_rows[self._copy_counts.argmax()]).all(axis=1))
        return np.delete(rows, indexes[self._required_row_count :], axis=0)

    def split_randomly(self, rows: Rows) -> list[Rows]:
        """Return two parts with unequal means, or no parts. Increasing noise mixes them until no rows dominate."""
        rows = self._drop_surplus_copies(rows)
        if (capacity := len(rows) // self._minimum_row_count) < 2:
            return []
        projections = _project_rows(rows, self._minimum_row_count)
        deviations = projections.std() * np.geomspace(0.25, 16, RANDOM_SPLIT_COUNT)
        for may_drop_rows, deviation in product((False, True), deviations):
            order = np.argsort(self._generator.normal(projections, deviation))
            parts = np.split(rows[order], [len(rows) * (capacity // 2) // capacity])
            first, second = map(self.drop_dominant_rows, parts) if may_drop_rows else parts
            if self.is_valid_set(first) and self.is_valid_set(second):
                distance = np.linalg.norm(first.mean(axis=0) - second.mean(axis=0))
                if distance > ROUNDING_TOLERANCE * projections.std():
                    return [first, second]
        return []


def _bisect_rows(rows: Rows, projections: Rows, minimum_row_count: int) -> list[Rows]:
    """Return the best two parts that each have `minimum_row_count` rows and are not constant, or no parts."""
    order = np.argsort(projections, kind="stable")
    projections = projections[order]
    sizes = np.arange(minimum_row_count, len(rows) - minimum_row_count + 1)
    tie_counts = (projections[:, np.newaxis] == projections[[0, -1]]).sum(axis=0)
    # A part that ends in equal rows needs enough others, or those would dominate it.
    first_size, last_size = tie_counts + np.minimum(tie_counts, minimum_row_count)
    sizes = sizes[(sizes >= first_size) & (len(rows) - sizes >= last_size)]
    if len(sizes) == 0:
        return []
    error_reductions = np.cumsum(projections)[sizes - 1] ** 2 / (sizes * (len(rows) - sizes))
    return np.split(rows[order], [sizes[error_reductions.argmax()]])
