"""Initial centers from one member's local sample: means of disjoint sets of rows, never single rows."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import ArrayLike

from coded_kmeans.client.row_partition import Rows, partition_rows
from coded_kmeans.client.sources.row_source import RowSource
from coded_kmeans.client.sources.source_files import UploadData, attach_record_count, open_sources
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


def fit_initial_centers(
    data: UploadData,
    *,
    cluster_count: int,
    feature_names: Sequence[str] = (),
    lower_bounds: ArrayLike = -np.inf,
    upper_bounds: ArrayLike = np.inf,
    minimum_row_count: int = DEFAULT_MINIMUM_ROW_COUNT,
    transforms: TransformTable = (),
    record_count: int | None = None,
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
    data = attach_record_count(data, record_count)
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
    means = [rows.mean(axis=0) for rows in partition_rows(sample, cluster_count, minimum_row_count)]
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
