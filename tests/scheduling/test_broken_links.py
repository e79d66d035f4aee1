"""The choice of the workers that an attempt omits for their missing connections."""

from unittest import mock

import pytest

from coded_kmeans.coordinator.scheduling.broken_links import BrokenLinks
from coded_kmeans.coordinator.scheduling.retry_policy import Slack
from coded_kmeans.mpc.runtime.messages import build_bitmap, encode_bitmap
from tests.simulation.scheduler import run_in_virtual_time


def test_other_end_of_a_link_is_omitted_after_a_stall():
    async def stall_twice():
        workers, missing_peers = list(range(6)), {1: 5, 5: 1}
        masks = {index: build_bitmap(set(workers) - {index, missing_peers.get(index)}) for index in workers}
        heartbeats = {
            index: mock.Mock(connected_peers=encode_bitmap(mask), missing_lane_peers=b"", silent_peers=b"")
            for index, mask in masks.items()
        }
        links = BrokenLinks(mock.Mock(links={index: mock.Mock(heartbeat=each) for index, each in heartbeats.items()}))
        omissions = [set()]
        for _ in range(2):
            links.record_stall(omissions[-1])
            omissions.append(links.choose_omitted(workers, [Slack(workers, 1)])[0])
        assert omissions[1:] == [{1}, {5}]

    run_in_virtual_time(stall_twice())


@pytest.mark.parametrize("field", ["missing_lane_peers", "silent_peers"])
@pytest.mark.parametrize("is_mutual", [False, True])
def test_link_with_a_connection_in_lane_0_is_broken_only_if_both_ends_report_it(field, is_mutual):
    async def choose_omitted():
        workers = list(range(6))
        defaults = {"connected_peers": encode_bitmap(0b111111), "missing_lane_peers": b"", "silent_peers": b""}
        bitmaps = dict.fromkeys(workers, 0b100) | {2: 0b111011 if is_mutual else 0}
        heartbeats = {index: mock.Mock(**defaults | {field: encode_bitmap(each)}) for index, each in bitmaps.items()}
        links = BrokenLinks(mock.Mock(links={index: mock.Mock(heartbeat=each) for index, each in heartbeats.items()}))
        links.start_avoidance()
        assert links.choose_omitted(workers, [Slack(workers, 1)])[0] == ({2} if is_mutual else set())

    run_in_virtual_time(choose_omitted())
