"""A dry run of an upload: validation, and how each feature uses the quantization levels."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from coded_kmeans.client.sources.file_listing import FileSources
from coded_kmeans.client.sources.row_source import RowSource
from coded_kmeans.client.sources.scanned_rows import UploadScan
from coded_kmeans.lloyd.parameters import JobParameters
from coded_kmeans.lloyd.quantization import quantize_rows

MAXIMUM_TABLE_BITS = 27
"""Limits the table of used levels to 128 MiB. Beyond that, adjacent levels share an entry."""


@dataclass(frozen=True)
class FeatureUsage:
    name: str
    available_level_count: int
    """The levels between the feature's bounds."""
    used_level_count: int
    """The distinct quantized values. A lower bound if feature_count * 2**precision_bits exceeds 2**27."""
    clipped_value_count: int
    null_value_count: int = 0
    """The nulls that the job's `null_value` replaced."""


@dataclass(frozen=True)
class RowCheck:
    row_counts: dict[str, int]
    """By source name, in row order."""
    features: list[FeatureUsage]
    manifest_paths: list[str]
    """The export manifests that the rows match."""


def check_sources(
    sources: Sequence[RowSource], parameters: JobParameters, *, allow_duplicate: bool = False
) -> RowCheck:
    feature_count = parameters.feature_count
    level_bits = min(parameters.precision_bits, MAXIMUM_TABLE_BITS - (feature_count - 1).bit_length())
    is_used = np.zeros((feature_count, 1 << level_bits), bool)
    scan = UploadScan(sources, parameters, allow_duplicate=allow_duplicate)
    for quantized_rows in scan.read_chunks():
        levels = quantized_rows[:, :feature_count] >> (parameters.precision_bits - level_bits)
        is_used[np.arange(feature_count), levels] = True
    names = parameters.feature_names or map(str, range(feature_count))
    available_counts = quantize_rows(np.array([parameters.upper_bounds]), parameters, "upper_bounds")[0] + 1
    counts = (each.tolist() for each in (available_counts, is_used.sum(axis=1), scan.clipped_counts, scan.null_counts))
    manifest_paths = sources.manifest_paths if isinstance(sources, FileSources) else []
    return RowCheck(scan.row_counts, list(map(FeatureUsage, names, *counts)), list(map(str, manifest_paths)))
