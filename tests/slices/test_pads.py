"""Pads that are combined ahead of their use, compared with the definition of the pad code."""

import functools
from unittest import mock

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.coding.lagrange import get_code
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.field import LINE_BYTES
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.fields.random import SEED_BYTES, RandomStream
from coded_kmeans.mpc.primitives.reshare import keep_slots
from coded_kmeans.mpc.runtime.dealing import ShareReader
from coded_kmeans.mpc.slices.pads import (
    LOOKAHEAD_EXCHANGE_COUNT,
    MAXIMUM_COMBINED_COUNT,
    PadLayout,
    PadTable,
    SlotMap,
    count_anchor_sets,
)

GROUP = GroupParameters(MAXIMUM_COMBINED_COUNT + 4, 3, 2).add_surplus()
EXCHANGE_COUNT = 2 * LOOKAHEAD_EXCHANGE_COUNT + 2

pytestmark = pytest.mark.parametrize("field", [BINARY_FIELD, PRIME_FIELD], ids=lambda field: field.name)


class Pads:
    """One worker's table. The first workers are not anchors, and the exchanges differ in size."""

    def __init__(self, field):
        self.field, self._stream, layout = field, RandomStream(bytes(SEED_BYTES)), PadLayout(GROUP)
        slot_map = SlotMap(field, keep_slots, (range(GROUP.slot_count),))
        self._sizes = [(1, 700, 90)[index % 3] for index in range(EXCHANGE_COUNT)]
        self._ranges = [layout.reserve_pads(slot_map, size) for size in self._sizes]
        dealers = tuple(range(GROUP.size - count_anchor_sets(GROUP) * GROUP.privacy_threshold, GROUP.size))
        self._anchor_sets = list(map(tuple, np.reshape(dealers, (-1, GROUP.privacy_threshold)).tolist()))
        parts = layout.list_parts(slot_map)
        self._shares = [{each: field.sample(self._stream, part.element_count) for each in dealers} for part in parts]
        readers = [
            {dealer: ShareReader(part, each.tobytes(), is_seed=False) for dealer, each in shares.items()}
            for part, shares in zip(parts, self._shares, strict=True)
        ]
        self.table = PadTable(layout, slot_map, dealers, readers)
        self.codes = [self.table._pads, *self.table._mapped_pads]

    def _evaluate_pad_code(self, part_index, leader, index):
        field, lines = self.field, []
        anchor_sets = [each for each in self._anchor_sets if leader not in each][1 - len(self._anchor_sets) :]
        for anchors in anchor_sets:
            weights = get_code(field, GROUP).get_interpolation(anchors, (leader,))
            values = field.matmul(weights, [self._shares[part_index][each] for each in anchors], bit_transposed=True)
            lines.append(values.reshape(-1, LINE_BYTES // field.dtype.itemsize)[self._ranges[index].rows])
        return np.stack(lines, axis=1).ravel()[: self._sizes[index]]

    def use_pad(self, part_index, leader, index):
        """Return whether the table's own checks passed. If so, assert that the pad was that of `leader` and `index`."""
        field, pads, pad = self.field, self._ranges[index], self._evaluate_pad_code(part_index, leader, index)
        shares = field.sample(self._stream, len(pad))
        if part_index:
            result = self.table.subtract_mapped_pads(leader, pads, 0, shares, *field.compute_digests((shares,)))
        else:
            result = self.table.add_pads(leader, pads, shares)
        if result is not None:
            expected = (field.subtract if part_index else field.add)(shares, pad)
            np.testing.assert_array_equal(result[: len(pad)], expected)
            assert not any(np.may_share_memory(result, each) for each in self.list_waiting_pads(part_index))
            result[:] = 0  # The caller owns the array.
        return result is not None

    def list_waiting_pads(self, part_index, leaders=range(GROUP.size)):
        return [pad for each in leaders for pad, _ in self.codes[part_index]._combined.get(each, {}).values()]


@settings(deadline=None, max_examples=10, derandomize=True)
@given(st.integers(2, GROUP.size), st.randoms(use_true_random=True))
def test_each_run_gets_its_own_pads_in_any_order_of_steps(field, leader_count, random):
    """Runs advance at different rates, skip exchanges, and end early."""
    pads = Pads(field)
    rates = {leader: random.choice([1, 5]) for leader in random.sample(range(GROUP.size), leader_count)}
    uses = [(index, part_index) for index in range(EXCHANGE_COUNT) for part_index in range(2)]
    remaining = {leader: sorted(random.sample(uses, random.randint(1, len(uses)))) for leader in rates}
    while rates:
        (leader,) = random.choices(list(rates), list(rates.values()))
        index, part_index = remaining[leader].pop(0)
        assert pads.use_pad(part_index, leader, index)
        assert all(each > index for each in pads.codes[part_index]._combined[leader])
        assert max(len(pads.list_waiting_pads(part_index, [each])) for each in rates) <= LOOKAHEAD_EXCHANGE_COUNT
        if not remaining[leader]:
            pads.table.release_leader(leader)
            del rates[leader]
    assert not pads.list_waiting_pads(0) and not pads.list_waiting_pads(1)


def test_mapped_pads_may_be_read_again_and_out_of_order(field):
    """A follower that skips to the result does that."""
    use_pad = functools.partial(Pads(field).use_pad, 1)
    assert all(use_pad(leader, index) for index in (0, 1, 3, 1, 1, 2, 0) for leader in (0, 7))


def test_runs_in_lockstep_share_the_passes_over_the_table(field):
    pads, leaders = Pads(field), range(GROUP.size)
    assert all(pads.use_pad(0, leader, 0) for leader in leaders)
    with mock.patch.object(field, "combine_lines", wraps=field.combine_lines) as combine_lines:
        assert all(pads.use_pad(0, leader, index) for index in (1, 2) for leader in leaders)
    output_counts = [len(call.args[1]) for call in combine_lines.call_args_list]
    assert output_counts == [MAXIMUM_COMBINED_COUNT, GROUP.size - MAXIMUM_COMBINED_COUNT] * 2


@pytest.mark.parametrize("part_index", [0, 1], ids=["pad", "mapped pad"])
def test_waiting_pad_with_a_zeroed_line_is_refused(field, part_index):
    """The reply would contain a product's shares without a pad."""
    pads = Pads(field)
    assert pads.use_pad(part_index, 7, 0) and pads.use_pad(part_index, 0, 1)
    (waiting_pad,) = pads.list_waiting_pads(part_index)
    waiting_pad.view(np.uint8)[:LINE_BYTES] = 0
    assert not pads.use_pad(part_index, 7, 1)


@pytest.mark.parametrize("part_index", [0, 1], ids=["pad", "mapped pad"])
@pytest.mark.parametrize("attribute", ["_weights", "_skipped_sets"])
def test_no_pad_is_combined_ahead_with_changed_weights(field, attribute, part_index):
    pads, leader = Pads(field), GROUP.size - 1
    assert pads.use_pad(part_index, leader, 0)
    getattr(pads.codes[part_index], attribute)[leader] = 0
    assert not pads.use_pad(part_index, 0, 1) and not pads.use_pad(part_index, leader, 1)
