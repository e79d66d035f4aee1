"""A dry run of an upload: validation, and how each feature uses the quantization levels."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from coded_kmeans.client.sources.row_source import RowSource
from coded_kmeans.client.sources.scanned_rows import count_clipped_values, read_quantized_chunks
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


@dataclass(frozen=True)
class RowCheck:
    row_counts: dict[str, int]
    """By source name, in row order."""
    features: list[FeatureUsage]


def check_sources(sources: Sequence[RowSource], parameters: JobParameters) -> RowCheck:
    feature_count = parameters.feature_count
    level_bits = min(parameters.precision_bits, MAXIMUM_TABLE_BITS - (feature_count - 1).bit_length())
    is_used = np.zeros((feature_count, 1 << level_bits), bool)
    clipped_counts = np.zeros(feature_count, np.int64)
    row_counts = dict.fromkeys((source.name for source in sources), 0)
    for source in sources:
        for rows, quantized_rows in read_quantized_chunks([source], parameters):
            is_used[np.arange(feature_count), quantized_rows >> (parameters.precision_bits - level_bits)] = True
            clipped_counts += count_clipped_values(rows, parameters)
            row_counts[source.name] += len(rows)
    names = parameters.feature_names or map(str, range(feature_count))
    available_counts = quantize_rows(np.array([parameters.upper_bounds]), parameters, "upper_bounds")[0] + 1
    counts = available_counts.tolist(), is_used.sum(axis=1).tolist(), clipped_counts.tolist()
    return RowCheck(row_counts, list(map(FeatureUsage, names, *counts)))
