"""The pads of one epoch, which are T-wise independent between leaders, as in ATLAS (Goyal et al., CRYPTO 2021).

The epoch's dealers form disjoint sets of T anchors. An anchor deals uniform polynomials of the product degree (leak),
and sharings of a linear map of their slots. Leader `j` uses the value at `j` of the polynomial of degree T - 1 through
a set's T pads (leak). A coalition knows one such value per member: an anchor's own, or the one that hides what a
leader decodes. Any T values are independent, so a leader must skip the set that it belongs to (leak), and must use
each pad once (leak). In GF(2**8) the code runs on bit-transposed bytes, so that it commutes with F_2-linear maps.

A table is pads[row, dealer, byte]. A leader's pad is one line per row and set, so the kernel reads memory in order.
That is T times the pad's size, so one pass also combines the pads of the leaders that will need them next.
"""

from collections.abc import Callable, Iterable
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.coding.lagrange import LagrangeCode, Points, get_code
from coded_kmeans.fields.field import DIGEST_BYTES, LINE_BYTES, Array, Buffer, Field
from coded_kmeans.mpc.runtime.dealing import Part, ShareReader
from coded_kmeans.mpc.runtime.execution import compute_checksum

LOOKAHEAD_EXCHANGE_COUNT = 6
MAXIMUM_COMBINED_COUNT = 32
"""A pass over a table serves up to this many leaders, whose runs are at most LOOKAHEAD_EXCHANGE_COUNT behind."""


@dataclass(frozen=True)
class SlotMap:
    """What a reshare computes: one sharing of each of the `parts` of `function(slots)`."""

    field: Field
    function: Callable[[Array], Array]
    """A linear map of slots[slot, column] that keeps the shape and treats all columns alike."""
    parts: tuple[range, ...]

    def list_dealings(self, group: GroupParameters, element_count: int) -> tuple[Part, ...]:
        """Return the shape of each part's sharing. It has T free shares, whatever its degree (leak)."""
        free_count = group.privacy_threshold
        return tuple(
            Part(self.field, element_count, len(each) + free_count - 1, True, each.start) for each in self.parts
        )


class PadRange(NamedTuple):
    """The rows of one exchange, which is the `exchange_index`-th to use the table with `table_index`."""

    table_index: int
    exchange_index: int
    rows: slice


def count_anchor_sets(group: GroupParameters) -> int:
    """Return the number of sets that a quorum can fill. It is at least 2."""
    return group.quorum // group.privacy_threshold


def count_anchors(group: GroupParameters) -> int:
    return count_anchor_sets(group) * group.privacy_threshold


def compute_pad_weights(code: LagrangeCode, dealers: Points) -> tuple[Array, list[int]]:
    """Return weights[leader, set, anchor], and the set that each leader skips: its own (leak), or else the first."""
    count = code.group.privacy_threshold
    anchor_sets = [dealers[start : start + count] for start in range(0, len(dealers), count)]
    skipped_sets = [dealers.index(leader) // count if leader in dealers else 0 for leader in code.worker_points]
    weights = np.stack([code.get_interpolation(anchors, code.worker_points) for anchors in anchor_sets], axis=1)
    weights[code.worker_points, skipped_sets] = 0
    return weights, skipped_sets


class PadLayout:
    """Gives each exchange of a slice its own rows (leak)."""

    def __init__(self, group: GroupParameters) -> None:
        self.group = group
        self.row_boundaries: dict[SlotMap, list[int]] = {}
        self._row_bytes = (count_anchor_sets(group) - 1) * LINE_BYTES

    def reserve_pads(self, slot_map: SlotMap, element_count: int) -> PadRange:
        boundaries = self.row_boundaries.setdefault(slot_map, [0])
        boundaries.append(boundaries[-1] + max(-(-element_count * slot_map.field.dtype.itemsize // self._row_bytes), 1))
        return PadRange(list(self.row_boundaries).index(slot_map), len(boundaries) - 2, slice(*boundaries[-2:]))

    def list_parts(self, slot_map: SlotMap) -> list[Part]:
        """Return what one anchor deals: the pads, and then their map. A further row masks the epoch's check (leak)."""
        element_count = (self.row_boundaries[slot_map][-1] + 1) * LINE_BYTES // slot_map.field.dtype.itemsize
        pads = Part(slot_map.field, element_count, self.group.product_degree)
        return [pads, *slot_map.list_dealings(self.group, element_count)]

    def count_epoch_bytes(self) -> int:
        """Return the size of one worker's shares of a quorum's deals."""
        parts = [part for slot_map in self.row_boundaries for part in self.list_parts(slot_map)]
        return self.group.quorum * sum(part.byte_count for part in parts)

    def count_lookahead_bytes(self) -> int:
        """Return the maximum size of the pads that are combined in advance for one run."""
        row_count = 0
        for slot_map, boundaries in self.row_boundaries.items():
            windows = [
                end - boundaries[max(index - LOOKAHEAD_EXCHANGE_COUNT, 0)] for index, end in enumerate(boundaries)
            ]
            row_count += len(self.list_parts(slot_map)) * max(windows)
        return row_count * self._row_bytes


def _build_table(field: Field, readers: Iterable[ShareReader], shape: tuple[int, int]) -> Array:
    table = field.allocate_lines(shape[0] * shape[1]).reshape(*shape, -1)
    lines = table.view(f"V{LINE_BYTES}")[..., 0]
    for index, reader in enumerate(readers):
        lines[:, index] = field.transpose_bits(reader.read()).view(lines.dtype)
    return table


def _compute_weight_checksums(weights: Array, skipped_sets: Iterable[int]) -> list[int]:
    """Include each leader's skipped set. Its weights are zeros, so skipping another would zero a part of the pad."""
    return [compute_checksum(row) ^ skipped_set for row, skipped_set in zip(weights, skipped_sets, strict=True)]


class _PadCode:
    """The leaders' combinations of one table. With `has_digests`, a pad that waits for its run keeps a digest."""

    def __init__(
        self, field: Field, table: Array, weights: Array, skipped_sets: list[int], anchor_count: int, has_digests: bool
    ) -> None:
        self.table, self._field, self._weights = table, field, weights
        self._skipped_sets, self._anchor_count, self._has_digests = skipped_sets, anchor_count, has_digests
        self._weight_checksums = _compute_weight_checksums(weights, skipped_sets)
        self._next_indexes: dict[int, int] = {}
        """For each leader with a run, the exchange index that follows the last one that it used."""
        self._combined: dict[int, dict[int, tuple[Array, int]]] = {}
        """Pads and their digests, by leader and exchange index."""

    def take_pad(self, leader: int, pads: PadRange) -> Array | None:
        """Return the pad in whole rows, as an array that the caller owns, or None if it or a weight has changed.

        A zeroed part of either would leave a product without its pad (leak).
        """
        index, combined = pads.exchange_index, self._combined.setdefault(leader, {})
        for skipped_index in range(self._next_indexes.get(leader, index), index):
            combined.pop(skipped_index, None)
        self._next_indexes[leader] = index + 1
        if index in combined:
            pad, digest = combined.pop(index)
            return pad if not self._has_digests or self._field.compute_digests((pad,)) == [digest] else None
        window, all_combined = range(index - LOOKAHEAD_EXCHANGE_COUNT + 1, index + 1), self._combined
        later = [
            each for each, start in self._next_indexes.items() if start in window and index not in all_combined[each]
        ]
        later.sort(key=self._next_indexes.__getitem__, reverse=True)
        leaders = [leader, *later[: MAXIMUM_COMBINED_COUNT - 1]]
        weights, skipped_sets = self._weights[leaders], bytes(self._skipped_sets[each] for each in leaders)
        (pad, *others), digests = self._field.combine_lines(
            self.table[pads.rows], weights, skipped_sets, self._anchor_count
        )
        if _compute_weight_checksums(weights, skipped_sets) != [self._weight_checksums[each] for each in leaders]:
            return None
        for each, other, digest in zip(leaders[1:], others, digests[1:], strict=True):
            self._combined[each][index] = other, digest
        return pad

    def release_leader(self, leader: int) -> None:
        self._next_indexes.pop(leader, None)
        self._combined.pop(leader, None)


class PadTable:
    """One worker's shares of an epoch's pads for one slot map. `readers` has the dealers' shares of each part."""

    def __init__(
        self, layout: PadLayout, slot_map: SlotMap, dealers: Points, readers: list[dict[int, ShareReader]]
    ) -> None:
        self.field = field = slot_map.field
        code, boundaries = get_code(field, layout.group), layout.row_boundaries[slot_map]
        count = layout.group.privacy_threshold
        weights, skipped_sets = compute_pad_weights(code, dealers)
        weights = weights.reshape(len(weights), -1)
        negated_weights = field.subtract(0, weights)
        pads, *tables = (_build_table(field, each.values(), (boundaries[-1] + 1, len(dealers))) for each in readers)
        self._pads = _PadCode(field, pads, weights, skipped_sets, count, has_digests=True)
        self._mapped_pads = [
            _PadCode(field, table, negated_weights, skipped_sets, count, has_digests=False) for table in tables
        ]
        self._digests: list[Array] = []
        """For each part, digests[leader, exchange] of the negated mapped pads."""
        self.check_shares = np.zeros(2 * DIGEST_BYTES // field.dtype.itemsize, field.dtype)
        """The masked sums of all anchors' and of all leaders' digests. They have at most degree D."""
        for table in tables:
            self._add_digests(table, negated_weights, boundaries)

    def _add_digests(self, table: Array, negated_weights: Array, boundaries: list[int]) -> None:
        field, dealer_count, size = self.field, table.shape[1], DIGEST_BYTES // self.field.dtype.itemsize
        lines = np.stack([field.sum(rows, axis=0) for rows in np.split(table, boundaries[1:])[:-1]], axis=1)
        anchor_digests = field.sum(lines.reshape(-1, LINE_BYTES // DIGEST_BYTES, size), axis=1)
        leader_digests = field.matmul(negated_weights, anchor_digests.reshape(dealer_count, -1))
        self._digests.append(field.transpose_bits(leader_digests).view(np.uint64))
        sums = np.concatenate([field.sum(each.reshape(-1, size), axis=0) for each in (anchor_digests, leader_digests)])
        masked = field.add(sums, field.sum(table[-1], axis=0)[: len(sums)])
        self.check_shares = field.add(self.check_shares, field.transpose_bits(masked))

    def add_pads(self, leader: int, pads: PadRange, shares: Array) -> Array | None:
        """Return the flat `shares` plus the pads of the product degree, or None if a weight has changed (leak)."""
        if (sums := self._pads.take_pad(leader, pads)) is None:
            return None
        self.field.add_in_place(sums, shares)
        return sums[: len(shares)]

    def release_leader(self, leader: int) -> None:
        """Free the pads that were combined in advance for a run that has ended."""
        for code in (self._pads, *self._mapped_pads):
            code.release_leader(leader)

    def subtract_mapped_digest(self, leader: int, pads: PadRange, part_index: int, digest: int) -> int:
        """Return the digest of the result of `subtract_mapped_pads`."""
        return self.field.add_digests(digest, self._digests[part_index].item(leader, pads.exchange_index))

    def subtract_mapped_pads(
        self, leader: int, pads: PadRange, part_index: int, shares: Buffer, digest: int
    ) -> Array | None:
        """Return `shares` less the mapped pads, in whole rows, or None if that does not match their `digest`."""
        field, result = self.field, self._mapped_pads[part_index].take_pad(leader, pads)
        if result is None:
            return None
        field.add_in_place(result, shares)
        expected = self.subtract_mapped_digest(leader, pads, part_index, digest)
        return result if field.compute_digests((result,)) == [expected] else None
