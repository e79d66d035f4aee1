"""The released statistics of docs/protocol.md in plain integers. It shares no arithmetic with the circuits."""

import numpy as np

from coded_kmeans.client.cluster_statistics import ReleasedStatistics
from coded_kmeans.lloyd.noise import list_bit_thresholds
from coded_kmeans.lloyd.seeding.reference import encrypt_blocks

RATE_BITS = 19


def count_outcomes(labels, outcomes, cluster_count):
    """Return the exact counts[cluster, size + outcome] of outcomes[row, outcome]."""
    columns = np.column_stack([np.ones(len(labels)), outcomes]).T
    return np.column_stack([np.bincount(labels, each, cluster_count) for each in columns]).astype(np.int64)


def draw_noise(parameters, key_words):
    """Return noise[cluster, size + outcome]. `key_words` are the four sums of the segments' contributions."""
    thresholds = np.array(list_bit_thresholds(parameters), np.uint64)
    shape = parameters.cluster_count * (1 + parameters.outcome_count), 2 * len(thresholds)
    key = (np.asarray(key_words, np.uint64) % 2**32).astype(np.uint32)
    low, high = encrypt_blocks(key, *np.indices(shape, np.uint32))
    blocks = (low + (high.astype(np.uint64) << 32)).reshape(shape[0], -1, 2)
    values = ((blocks < thresholds[:, None]) << np.arange(len(thresholds))[:, None]).sum(axis=1)
    return (values[:, 0] - values[:, 1]).reshape(parameters.cluster_count, -1)


def round_size(size, step_bits, class_bits=2):
    if size >= 1 << step_bits:
        return size >> step_bits << step_bits
    return size and 1 << (size.bit_length() - 1) // class_bits * class_bits


def release_counts(noisy_counts, step_bits):
    rows = []
    for size, *counts in np.maximum(noisy_counts, 0).tolist():
        rounded_size = round_size(size, step_bits)
        dropped_bits = max(RATE_BITS + 1 - rounded_size.bit_length(), 0) if step_bits else 0
        rates = [size and (min(count, size) << RATE_BITS) // size for count in counts]
        rows.append((rounded_size, *(rate >> dropped_bits << dropped_bits for rate in rates)))
    return ReleasedStatistics(step_bits, tuple(rows))
