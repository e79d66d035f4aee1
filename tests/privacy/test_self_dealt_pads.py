"""Rank tests of self-dealt pads for every relation between a coalition and the anchors, and their negative controls."""

from collections import defaultdict

import numpy as np
import pytest

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.mpc.primitives.stripes import FROM_KINGS, TO_KINGS
from coded_kmeans.mpc.runtime.pads import SelfDealtPadPool
from tests.support import scenarios
from tests.support.audit import RankTest, record_execution

GROUP = GroupParameters(6, 2, 1)
THREE_SET_GROUP = GroupParameters(8, 2, 1)
RESHARES = [(PRIME_FIELD, stripe_words) for stripe_words in (3, 2, 2)]
HOP_SET_INDEXES = 0, 1, 2, 2, 0, 1
"""The anchor set of each hop of RESHARES. One set anchors both hops of the second reshare."""


def list_hop_anchors(scenario, group):
    """Return the workers that receive nothing, for each hop. No other message may be skipped: the view is maximal."""
    senders = defaultdict(lambda: defaultdict(set))
    for message in record_execution(scenario).messages.values():
        if message.stage != "deal":
            senders[message.tag][message.receiver].add(message.sender)
    assert all(len(inbox) == group.size for hop in senders.values() for inbox in hop.values())
    return [tuple(sorted(set(range(group.size)).difference(senders[tag]))) for tag in sorted(senders)]


@pytest.mark.parametrize(
    ("excluded_dealer", "coalition"),
    [
        pytest.param(7, (0, 1), id="all_first_hop_anchors"),
        pytest.param(7, (2, 3), id="all_second_hop_anchors"),
        pytest.param(7, (4, 5), id="all_anchors_of_both_hops"),
        pytest.param(7, (1, 2), id="one_anchor_of_each_hop"),
        pytest.param(7, (6, 7), id="no_anchor"),
        pytest.param(1, (1, 5), id="excluded_dealer_and_one_anchor"),
        pytest.param(1, (0, 2), id="anchor_set_around_an_excluded_dealer"),
    ],
)
def test_consecutive_prime_reshares(excluded_dealer, coalition):
    group = THREE_SET_GROUP
    scenario = scenarios.create_reshare_sequence_scenario(group, coalition, RESHARES, excluded_dealer=excluded_dealer)
    dealers = tuple(position for position in range(group.size) if position != excluded_dealer)
    assert list_hop_anchors(scenario, group) == [dealers[2 * index :][:2] for index in HOP_SET_INDEXES]
    assert RankTest(scenario, coalition).measure_leak(PRIME_FIELD) == 0


@pytest.mark.parametrize("coalition", [(0, 1), (2, 3), (4, 5)], ids=["first_hop_anchors", "second_hop_anchors", "none"])
def test_binary_reshare(coalition):
    """test_rank.py has the coalition of one anchor of each hop."""
    scenario = scenarios.create_reshare_scenario(BINARY_FIELD, GROUP, coalition)
    assert list_hop_anchors(scenario, GROUP) == [(0, 1), (2, 3)]
    assert RankTest(scenario, coalition).measure_leak(BINARY_FIELD) == 0


def shift_columns(previous, current):
    return np.concatenate([previous[-1:], current[:-1]])


class OverlappingPadPool(SelfDealtPadPool):
    """A hop begins with the last column of the previous hop of its anchor set."""

    def build_pads(self, dealt, position):
        previous_pads = {}
        for pads in super().build_pads(dealt, position):
            previous, previous_pads[pads.anchors] = previous_pads.get(pads.anchors), pads
            if previous is None:
                yield pads
                continue
            own_inbox = pads.own_inbox and {
                point: shift_columns(previous.own_inbox[point], shares) for point, shares in pads.own_inbox.items()
            }
            yield pads._replace(shares=list(map(shift_columns, previous.shares, pads.shares)), own_inbox=own_inbox)


@pytest.mark.parametrize("stripe_words", [1, 2], ids=["whole_hop", "one_column"])
def test_overlapping_pad_columns_leak(stripe_words):
    def measure_leak(pool_type):
        options = {"reshare_count": 2, "stripe_words": stripe_words, "pool_type": pool_type}
        scenario = scenarios.create_reshare_scenario(PRIME_FIELD, GROUP, (4, 5), **options)
        return RankTest(scenario, (4, 5)).measure_leak(PRIME_FIELD)

    assert measure_leak(SelfDealtPadPool) == 0 < measure_leak(OverlappingPadPool)


@pytest.mark.parametrize("hop", [TO_KINGS, FROM_KINGS])
@pytest.mark.parametrize("group", [GROUP, GroupParameters(8, 2, 1, 2)], ids=["E0", "E2"])
def test_one_anchor_too_few_leaks(group, hop):
    """A pad of zeros leaves T - 1 anchors. They still suffice against T - 1 workers."""

    class ZeroedPadPool(SelfDealtPadPool):
        def build_pads(self, dealt, position):
            pads = list(super().build_pads(dealt, position))
            anchors, shares, _, own_inbox = pads[hop]
            shares[-1] = np.zeros_like(shares[-1])
            if position == anchors[-1]:
                own_inbox.update(dict.fromkeys(own_inbox, shares[-1]))
            return pads

    def measure_leak(*coalition):
        scenario = scenarios.create_reshare_scenario(PRIME_FIELD, group, coalition, pool_type=ZeroedPadPool)
        return RankTest(scenario, coalition).measure_leak(PRIME_FIELD)

    assert measure_leak(4) == 0 < measure_leak(4, 5)


def test_self_dealt_pads_leak_in_a_transfer():
    """Second-hop anchors 2 and 3 know the shares of positions 2 and 3 of the receiving group, which has T colluders."""

    class TransferPadPool(SelfDealtPadPool):
        def build_pads(self, dealt, position):
            return [pads._replace(receivers=self.code.worker_points) for pads in super().build_pads(dealt, position)]

    def measure_leak(*coalition, **options):
        scenario = scenarios.create_transfer_scenario(GROUP, coalition, **options)
        return RankTest(scenario, coalition).measure_leak(PRIME_FIELD)

    assert measure_leak(2, 3, 6, 7) == 0
    assert (
        measure_leak(4, 5, 6, 7, pool_type=TransferPadPool) == 0 < measure_leak(2, 3, 6, 7, pool_type=TransferPadPool)
    )
