"""The layout of a job's objects in shares: their fields and shapes, and what a client encodes and decodes.

Row `r` of a segment is slot `r % L` of lane `r // L % 4` of block `r // (4 L)`. Centers, totals and releases hold the
same value in every slot. All stored shares have degree D.
"""

import math
import os
from dataclasses import dataclass
from typing import Literal, NamedTuple, TypeAlias

import numpy as np

from coded_kmeans.circuits.simon import KEY_WORD_COUNT, WORD_BITS
from coded_kmeans.coding.group import LANE_COUNT, GroupParameters
from coded_kmeans.coding.lagrange import Shares, get_code
from coded_kmeans.coding.rmfe import extract_lanes
from coded_kmeans.errors import CodedKMeansError, UnavailableError
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.field import Array, Field
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.fields.random import RandomStream
from coded_kmeans.lloyd.parameters import JobParameters

ShareKind: TypeAlias = Literal[
    "rows", "centers", "totals", "release", "counts", "fallback", "history", "labels", "outcomes", "statistics"
]
ReleaseKind: TypeAlias = Literal["release", "centers"]
"""The kinds of object that holders may download as centers. One of kind "centers" has no flags."""
CountRanges: TypeAlias = tuple[tuple[tuple[int, int], ...], ...]
"""For each holder of a job, the start and the end of each range of its blocks in one batch. A holder may have none."""
WITHHELD = -1
"""Every quantized coordinate of a center that the release withholds."""


class ObjectFormat(NamedTuple):
    """The format of one worker's share of an object."""

    field: Field
    shape: tuple[int, int]

    @property
    def element_count(self) -> int:
        return math.prod(self.shape)

    @property
    def byte_count(self) -> int:
        return self.element_count * self.field.dtype.itemsize


@dataclass(frozen=True)
class ShareLayout:
    group: GroupParameters
    parameters: JobParameters

    def count_blocks(self, row_count: int) -> int:
        return -(-row_count // self.group.block_row_count)

    def get_format(self, kind: ShareKind, block_count: int = 1, holder_count: int = 0) -> ObjectFormat:
        """Return the format of an object. Only that of rows and labels depends on `block_count`.

        rows[feature + weight, block * lane], centers[center, feature], release[center, feature + flag],
        totals[center, feature + count + power * holder], history[center, power * holder], counts[center, 1] and
        labels[bit, block]. Only the last totals of a job can have sums by holder. A fallback has the format of centers.

        With outcomes, `encode_rows` describes further columns of the rows. The last pass then stores the exact
        outcomes[1, center * (count + outcome) + key word], and holders download statistics[center, size + rate].
        """
        cluster_count, feature_count = self.parameters.cluster_count, self.parameters.feature_count
        outcome_count, holder_width = self.parameters.outcome_count, self.parameters.power_sum_count * holder_count
        match kind:
            case "rows":
                column_count = feature_count + 1 + outcome_count + bool(outcome_count)
                return ObjectFormat(PRIME_FIELD, (column_count, block_count * LANE_COUNT))
            case "centers" | "fallback":
                return ObjectFormat(PRIME_FIELD, (cluster_count, feature_count))
            case "totals":
                return ObjectFormat(PRIME_FIELD, (cluster_count, feature_count + 1 + holder_width))
            case "history":
                return ObjectFormat(PRIME_FIELD, (cluster_count, holder_width))
            case "release":
                return ObjectFormat(PRIME_FIELD, (cluster_count, feature_count + 1))
            case "counts":
                return ObjectFormat(PRIME_FIELD, (cluster_count, 1))
            case "outcomes":
                return ObjectFormat(PRIME_FIELD, (1, cluster_count * (1 + outcome_count) + KEY_WORD_COUNT))
            case "statistics":
                return ObjectFormat(PRIME_FIELD, (cluster_count, 1 + outcome_count))
            case "labels":
                return ObjectFormat(BINARY_FIELD, (self.parameters.label_bits, block_count))

    def count_segment_bytes(self, row_count: int) -> int:
        """Return the size of one worker's share of a segment of `row_count` rows."""
        return self.get_format("rows", self.count_blocks(row_count)).byte_count

    def decode_centers(self, shares: Shares) -> Array:
        """Return the quantized centers[center, feature] from shares keyed by worker position."""
        return self._decode_checked(PRIME_FIELD, shares)[:1].astype(np.int64).reshape(self.parameters.cluster_count, -1)

    def decode_release(self, shares: Shares) -> Array:
        """Return the quantized centers[center, feature], with WITHHELD for those whose flag is set."""
        centers, flags = np.hsplit(self.decode_centers(shares), [self.parameters.feature_count])
        return np.where(flags.any(axis=1, keepdims=True), WITHHELD, centers)

    def decode_download(self, shares: Shares) -> Array:
        """As `decode_release`. Raise CodedKMeansError unless all slots hold the same values, in a coordinate's range.

        Shares of a group of another size are consistent too, but have their secrets at other points.
        """
        slots = self._decode_checked(PRIME_FIELD, shares)
        if (slots != slots[:1]).any() or int(slots.max()) >> self.parameters.precision_bits:
            raise CodedKMeansError(
                f"the shares encode no centers for group_size {self.group.size}; "
                "use the cluster file with which the job was computed"
            )
        return self.decode_release(shares)

    def decode_labels(self, shares: Shares) -> Array:
        """Return the labels, padding rows included, from flat (bit, block) shares. Requires `label_bits >= 1`."""
        bits = extract_lanes(self._decode_checked(BINARY_FIELD, shares))
        bits = bits.reshape(self.group.slot_count, self.parameters.label_bits, -1, LANE_COUNT)
        labels = np.zeros(bits[:, 0].shape, np.uint16)
        for index in range(self.parameters.label_bits):
            labels |= bits[:, index].astype(np.uint16) << index
        return labels.transpose(1, 2, 0).ravel().astype(np.int32)

    def _decode_checked(self, field: Field, shares: Shares) -> Array:
        """Return secrets[slot, :] from at least `decoding_count` shares. Raise UnavailableError unless all agree."""
        group, code = self.group, get_code(field, self.group)
        if len(shares) < group.decoding_count or not code.is_consistent(shares, group.degree):
            raise UnavailableError(f"the shares from {len(shares)} workers are inconsistent, or too few to be checked")
        return code.decode(shares, group.degree)


def encode_rows(quantized_rows: Array, group: GroupParameters, outcome_count: int = 0) -> Array:
    """Return shares[worker, :] of one segment, each a flat (feature + weight + outcome + key, block, lane) array.

    The outcomes are the last columns of `quantized_rows`. The weight is 1 for a real row. Padding rows are zero.
    Only rows with outcomes have the key column. The sum of each of its lanes is one word of the segment's random
    contribution to the key of the noise, which must stay secret (leak).
    """
    row_count, feature_count = len(quantized_rows), quantized_rows.shape[1] - outcome_count
    column_count = quantized_rows.shape[1] + 1 + bool(outcome_count)
    padded = np.zeros((row_count + -row_count % group.block_row_count, column_count), np.uint64)
    padded[:row_count, :feature_count] = quantized_rows[:, :feature_count]
    padded[:row_count, feature_count] = 1
    if outcome_count:
        padded[:row_count, feature_count + 1 : -1] = quantized_rows[:, feature_count:]
        padded[np.arange(KEY_WORD_COUNT) * group.slot_count, -1] = draw_key_words()
    secrets = padded.reshape(-1, group.slot_count, column_count).transpose(1, 2, 0)
    return get_code(PRIME_FIELD, group).encode(secrets.reshape(group.slot_count, -1), RandomStream())


def draw_key_words() -> Array:
    """Return one segment's contribution to the key of the noise, from the operating system's generator."""
    return np.frombuffer(os.urandom(KEY_WORD_COUNT * WORD_BITS // 8), np.uint32)


def encode_centers(quantized_centers: Array, group: GroupParameters) -> Array:
    """Return shares[worker, :], each a flat (center, feature) array with the same value in every slot."""
    secrets = np.tile(quantized_centers.astype(np.uint64).ravel(), (group.slot_count, 1))
    return get_code(PRIME_FIELD, group).encode(secrets, RandomStream())
