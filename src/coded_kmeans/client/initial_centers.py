"""Initial centers from one member's local sample: means of disjoint sets of rows, never single rows.

The set with the highest squared error is split along its principal axis until there are `cluster_count` sets.
"""

from collections.abc import Sequence

import numpy as np
from numpy.typing import ArrayLike, NDArray

from coded_kmeans.client.sources.row_source import RowSource
from coded_kmeans.client.sources.source_files import UploadData, open_sources
from coded_kmeans.errors import InvalidInputError
from coded_kmeans.lloyd.limits import MAX_FEATURE_COUNT
from coded_kmeans.lloyd.parameters import FeatureTransform
from coded_kmeans.lloyd.transforms import (
    RowTransformer,
    TransformTable,
    find_nullable_indexes,
    invert_transforms,
    parse_transforms,
)

DEFAULT_MINIMUM_ROW_COUNT = 20
SAMPLE_ROW_COUNT = 100_000
MAXIMUM_ERROR_SHARE = 0.75
"""A few rows with a larger share of their set's squared error could be estimated from the mean and a typical row."""
DOMINANT_ROW_COUNT = 3
"""Up to this many rows, and up to a sixth of their set, count as few wherever they are."""
REMOTE_DISTANCE_RATIO = 4
"""A row is remote at this multiple of the root mean square distance of the rows that are not."""

Rows = NDArray[np.float64]


def fit_initial_centers(
    data: UploadData,
    *,
    cluster_count: int,
    feature_names: Sequence[str] = (),
    lower_bounds: ArrayLike = -np.inf,
    upper_bounds: ArrayLike = np.inf,
    minimum_row_count: int = DEFAULT_MINIMUM_ROW_COUNT,
    transforms: TransformTable = (),
) -> Rows:
    """Return `cluster_count` means, each of at least `minimum_row_count` rows that are not all equal.

    The rows are a reproducible uniform sample of `data`, transformed and then clipped to the bounds. Outliers that
    would dominate a mean are omitted. The bounds and the result are in transformed units.
    """
    if cluster_count < 1 or minimum_row_count < 2:
        raise InvalidInputError(
            f"cluster_count must be at least 1 and minimum_row_count at least 2, "
            f"got {cluster_count} and {minimum_row_count}"
        )
    sample_row_count = max(SAMPLE_ROW_COUNT, 4 * cluster_count * minimum_row_count)
    feature_transforms: tuple[FeatureTransform, ...] = ()
    if transforms:
        feature_count = len(feature_names) or _count_columns(data)
        feature_transforms = parse_transforms(transforms, feature_names, feature_count)
    widest_bounds = np.array([[np.min(lower_bounds, initial=0)], [np.max(upper_bounds, initial=0)]], np.float64)
    input_bounds = invert_transforms(np.tile(widest_bounds, len(feature_transforms) or 1), feature_transforms)
    nullable_indexes = find_nullable_indexes(feature_transforms)
    sources = open_sources(data, feature_names, nullable_indexes=nullable_indexes, input_bounds=input_bounds)
    sample = _sample_rows(sources, feature_transforms, feature_names, sample_row_count)
    if not {np.shape(lower_bounds), np.shape(upper_bounds)} <= {(), sample.shape[1:]}:
        raise InvalidInputError(f"each bound must be a number or {sample.shape[1]} numbers, one per column of the rows")
    bounds = np.asarray(lower_bounds, np.float64), np.asarray(upper_bounds, np.float64)
    sample = np.clip(sample, *bounds)
    default_spread = _compute_default_spread(sample, minimum_row_count)
    rows = _drop_dominant_rows(sample, minimum_row_count, default_spread)
    candidates = [(0.0, rows)] if len(rows) >= minimum_row_count and np.ptp(rows, axis=0).any() else []
    indivisible: list[Rows] = []
    while candidates and len(candidates) + len(indivisible) < cluster_count:
        candidates.sort(key=lambda candidate: candidate[0])
        _, rows = candidates.pop()
        if parts := _split_rows(rows, minimum_row_count, default_spread):
            candidates += [(len(part) * float(part.var(axis=0).sum()), part) for part in parts]
        else:
            indivisible.append(rows)
    means = [rows.mean(axis=0) for rows in [*indivisible, *(rows for _, rows in candidates)]]
    if len(means) < cluster_count:
        raise InvalidInputError(
            f"the {len(sample)} rows yield only {len(means)} sets of at least {minimum_row_count} rows that are not "
            f"all equal, and cluster_count is {cluster_count}; use more rows"
        )
    return np.asarray(np.clip(means, *bounds))  # Rounding can move a mean past a bound.


def _count_columns(data: UploadData) -> int:
    source = open_sources(data, nullable_indexes=frozenset(range(MAX_FEATURE_COUNT)))[0]
    if (column_names := getattr(source, "column_names", None)) and not getattr(source, "has_vector_column", False):
        return len(column_names)
    return int(next(source.read_chunks(1), np.empty((0, 0))).shape[1])


def _sample_rows(
    sources: Sequence[RowSource], transforms: Sequence[FeatureTransform], feature_names: Sequence[str], row_count: int
) -> Rows:
    """Keep the `row_count` rows with the smallest random keys."""
    generator, keys = np.random.default_rng(0), np.empty(0)
    sample: Rows | None = None
    for source in sources:
        transformer = RowTransformer(transforms, feature_names, source.name)
        for rows in map(transformer.transform_rows, source.read_chunks(row_count)):
            if not np.isfinite(rows).all() or (sample is not None and sample.shape[1] != rows.shape[1]):
                raise InvalidInputError(f"{source.name}: expected finite values and the same column count in all files")
            keys = np.concatenate([keys, generator.random(len(rows))])
            indexes = np.argsort(keys)[:row_count]
            sample = np.concatenate([rows] if sample is None else [sample, rows], dtype=np.float64)[indexes]
            keys = keys[indexes]
    if sample is None:
        raise InvalidInputError(f"{sources[0].name}: there are no rows")
    return sample


def _compute_errors(rows: Rows, center: Rows) -> Rows:
    return np.asarray(np.square(rows - center).sum(axis=1))


def _compute_typical_distances(rows: Rows) -> Rows:
    """Remote rows attract the mean, and half of the rows also the median. The row nearest to that is a typical one."""
    return _compute_errors(rows, rows[_compute_errors(rows, np.median(rows, axis=0)).argmin()])


def _compute_default_spread(rows: Rows, minimum_row_count: int) -> float:
    """Return the median nonzero squared distance to a typical row, lowered until `minimum_row_count` rows reach it."""
    distances = _compute_typical_distances(rows)
    distances = np.sort(distances[distances > 0])
    index = min(len(distances) // 2, len(distances) - minimum_row_count)
    return float(distances[index]) if index >= 0 else 0.0


def _find_dominant_rows(rows: Rows, minimum_row_count: int, default_spread: float) -> NDArray[np.intp]:
    """Return the indexes of a few rows, or of fewer than `minimum_row_count` remote ones, above MAXIMUM_ERROR_SHARE.

    A spread ignores copies of the typical row, and is `default_spread` if no other rows remain.
    """
    errors = _compute_errors(rows, rows.mean(axis=0))
    order = np.argsort(-errors)[: np.clip(len(rows) // 6, 1, DOMINANT_ROW_COUNT)]
    if (is_dominant := errors[order].cumsum() > MAXIMUM_ERROR_SHARE * errors.sum()).any():
        return order[: is_dominant.argmax() + 1]
    copies = np.flatnonzero((rows == rows[order[0]]).all(axis=1))  # Equal rows count as one.
    if len(copies) < minimum_row_count and errors[copies].sum() > MAXIMUM_ERROR_SHARE * errors.sum():
        return copies
    distances = _compute_typical_distances(rows)
    order = np.argsort(distances)
    sizes = np.arange(max(len(rows) - minimum_row_count + 1, (len(rows) + 1) // 2, 2), len(rows))
    sums, nonzero_counts = distances[order].cumsum()[sizes - 1], sizes - np.count_nonzero(distances == 0)
    spreads = np.where(nonzero_counts > 0, sums / np.maximum(nonzero_counts, 1), default_spread)
    is_separated = np.searchsorted(distances[order], REMOTE_DISTANCE_RATIO**2 * spreads, side="right") == sizes
    is_dominant = is_separated & (sums / sizes < (1 - MAXIMUM_ERROR_SHARE) * distances.mean())
    return order[sizes[is_dominant].max(initial=0) or len(rows) :]


def _drop_dominant_rows(
    rows: Rows, minimum_row_count: int, default_spread: float, typical_row: Rows | None = None
) -> Rows:
    """If too few rows remain, and they are the ones far from the enclosing set's `typical_row`, drop those instead."""
    while len(rows) >= minimum_row_count and len(
        indexes := _find_dominant_rows(rows, minimum_row_count, default_spread)
    ):
        dropped, rows = rows[indexes], np.delete(rows, indexes, axis=0)
        if typical_row is not None and len(rows) < minimum_row_count:
            return min(rows, dropped, key=lambda part: float(_compute_errors(part, typical_row).mean()))
        is_typical = _compute_typical_distances(rows) == 0
        if typical_row is not None and np.count_nonzero(~is_typical) < minimum_row_count <= is_typical.sum():
            return np.asarray(rows[is_typical])  # Beside the few others, each further split would drop more rows.
    return rows


def _split_rows(rows: Rows, minimum_row_count: int, default_spread: float) -> list[Rows]:
    """Return two parts without dominant rows, or no parts. Dominant rows are omitted, and the split is repeated."""
    while parts := _bisect_rows(rows, minimum_row_count):
        remaining_parts = [
            _drop_dominant_rows(part, minimum_row_count, default_spread, rows.mean(axis=0)) for part in parts
        ]
        if sum(map(len, remaining_parts)) == len(rows):
            return parts
        rows = np.concatenate(remaining_parts)
    return []


def _bisect_rows(rows: Rows, minimum_row_count: int) -> list[Rows]:
    """Return the best two parts that each have `minimum_row_count` rows and are not constant, or no parts."""
    centered = rows - rows.mean(axis=0)
    axis = np.linalg.eigh(centered.T @ centered).eigenvectors[:, -1]
    projections = (centered * axis).sum(axis=1)  # Unlike BLAS, this gives equal rows equal projections.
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
