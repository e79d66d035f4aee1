"""Seeded sharings of test values, and checked decoding."""

import numpy as np
from hypothesis import strategies

from coded_kmeans.coding.group import LANE_COUNT, SURPLUS_COUNT, GroupParameters
from coded_kmeans.coding.lagrange import get_code
from coded_kmeans.coding.rmfe import EMBED, extract_lanes
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.prime import PRIME, PRIME_FIELD

FIELDS = (PRIME_FIELD, BINARY_FIELD)
SEEDS = strategies.integers(0, 2**32)


def draw_groups(max_size, min_fault_threshold=0):
    """Return a strategy for every valid group of at most `max_size` workers."""
    groups = (
        GroupParameters(size, privacy_threshold, fault_threshold, surplus_count)
        for surplus_count in range(SURPLUS_COUNT + 1)
        for size in range(3, max_size + 1)
        for privacy_threshold in range(1, size)
        for fault_threshold in range(min_fault_threshold, size)
    )
    return strategies.sampled_from([group for group in groups if group.is_valid])


def sample_elements(field, generator, *shape):
    return generator.integers(PRIME if field is PRIME_FIELD else 256, size=shape, dtype=field.dtype)


def interpolate_shares(field, group, degree, fixed_values, generator):
    """Return shares[worker, ...] of random polynomials of `degree` that have `fixed_values[point][...]`."""
    code = get_code(field, group)
    shape = np.shape(next(iter(fixed_values.values())))
    free_points = [point for point in code.worker_points if point not in fixed_values][: degree + 1 - len(fixed_values)]
    fixed_rows = np.array(list(fixed_values.values()), field.dtype).reshape(len(fixed_values), -1)
    rows = np.vstack([fixed_rows, sample_elements(field, generator, len(free_points), fixed_rows.shape[1])])
    return code.evaluate((*fixed_values, *free_points), code.worker_points, rows).reshape(group.size, *shape)


def share_secrets(field, group, degree, secrets, generator):
    """Return shares[worker, ...] of secrets[slot, ...]."""
    return interpolate_shares(field, group, degree, dict(enumerate(secrets, group.size)), generator)


def open_shares(field, group, shares):
    """Return secrets[slot, ...] from shares keyed by position, which must all lie on polynomials of degree D."""
    code = get_code(field, group)
    rows = {position % group.size: np.ascontiguousarray(share).ravel() for position, share in shares.items()}
    assert len(rows) >= group.quorum
    assert code.is_consistent(rows, group.degree)
    return code.decode(rows, group.degree).reshape(group.slot_count, *next(iter(shares.values())).shape)


def embed_bits(bits):
    """Return the RMFE embedding of bits[..., lane]."""
    return EMBED[(bits.astype(np.uint8) << np.arange(LANE_COUNT, dtype=np.uint8)).sum(axis=-1)]


def extract_bits(embedded):
    """Return bits[..., lane] of bytes, which must all be embedded nibbles."""
    bits = extract_lanes(embedded)
    np.testing.assert_array_equal(embed_bits(bits), embedded)
    return bits


def create_values(generator, bit_count, *shape):
    values = generator.integers(2**bit_count - 1, size=(*shape, LANE_COUNT), dtype=np.uint64)
    values[..., 0], values[..., 1] = 0, 2**bit_count - 2
    return values
