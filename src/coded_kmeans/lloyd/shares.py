"""The layout of rows, centers and labels in shares: what a client encodes and decodes.

Row `r` of a segment is slot `r % L` of lane `r // L % 4` of block `r // (4 L)`.
"""

import numpy as np

from coded_kmeans.coding.group import LANE_COUNT, GroupParameters
from coded_kmeans.coding.lagrange import Shares, get_code
from coded_kmeans.coding.rmfe import extract_lanes
from coded_kmeans.errors import UnavailableError
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.field import Array, Field
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.fields.random import RandomStream
from coded_kmeans.lloyd.parameters import JobParameters


def count_blocks(row_count: int, group: GroupParameters) -> int:
    return -(-row_count // group.block_row_count)


def count_block_bytes(parameters: JobParameters) -> int:
    """Return the size of one worker's share of one block of rows."""
    return (parameters.feature_count + 1) * LANE_COUNT * PRIME_FIELD.dtype.itemsize


def encode_rows(quantized_rows: Array, group: GroupParameters) -> Array:
    """Return shares[worker, :] of one segment, each a flat (feature + weight, block, lane) array.

    The weight is 1 for a real row. Padding rows are all zero.
    """
    row_count, feature_count = quantized_rows.shape
    padded = np.zeros((count_blocks(row_count, group) * group.block_row_count, feature_count + 1), np.uint64)
    padded[:row_count, :feature_count] = quantized_rows
    padded[:row_count, feature_count] = 1
    secrets = padded.reshape(-1, group.slot_count, feature_count + 1).transpose(1, 2, 0)
    return get_code(PRIME_FIELD, group).encode(secrets.reshape(group.slot_count, -1), RandomStream())


def encode_centers(quantized_centers: Array, group: GroupParameters) -> Array:
    """Return shares[worker, :], each a flat (center, feature) array with the same value in every slot."""
    secrets = np.tile(quantized_centers.astype(np.uint64).ravel(), (group.slot_count, 1))
    return get_code(PRIME_FIELD, group).encode(secrets, RandomStream())


def _decode_checked(field: Field, shares: Shares, group: GroupParameters) -> Array:
    """Decode at least D + 1 shares. Surplus shares are checked, and one wrong share is left out if they identify it."""
    code = get_code(field, group)
    if not code.is_consistent(shares, group.degree):
        wrong_position = code.locate_error(shares, group.degree)
        if wrong_position is None:
            raise UnavailableError(f"the shares from {len(shares)} workers are inconsistent")
        shares = {position: share for position, share in shares.items() if position != wrong_position}
    return code.decode(shares, group.degree)


def decode_centers(shares: Shares, group: GroupParameters, parameters: JobParameters) -> Array:
    """Return the quantized centers from shares keyed by worker position."""
    return _decode_checked(PRIME_FIELD, shares, group)[:1].astype(np.int64).reshape(parameters.cluster_count, -1)


def decode_labels(shares: Shares, group: GroupParameters, parameters: JobParameters) -> Array:
    """Return the labels, padding rows included, from flat (bit, block) shares. Requires `label_bits >= 1`."""
    bits = extract_lanes(_decode_checked(BINARY_FIELD, shares, group))
    bits = bits.reshape(group.slot_count, parameters.label_bits, -1, LANE_COUNT)
    labels = np.zeros(bits[:, 0].shape, np.uint16)
    for index in range(parameters.label_bits):
        labels |= bits[:, index].astype(np.uint16) << index
    return labels.transpose(1, 2, 0).ravel().astype(np.int32)
