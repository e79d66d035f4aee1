"""The choice of the workers that an attempt omits for their missing connections."""

from unittest import mock

from coded_kmeans.coordinator.scheduling.broken_links import BrokenLinks
from coded_kmeans.coordinator.scheduling.retry_policy import Slack
from coded_kmeans.mpc.runtime.messages import build_bitmap, encode_bitmap
from tests.simulation.scheduler import run_in_virtual_time


def test_other_end_of_a_link_is_omitted_after_a_stall():
    async def stall_twice():
        workers, missing_peers = list(range(6)), {1: 5, 5: 1}
        masks = {index: build_bitmap(set(workers) - {index, missing_peers.get(index)}) for index in workers}
        heartbeats = {
            index: mock.Mock(connected_peers=encode_bitmap(mask), missing_lane_peers=b"")
            for index, mask in masks.items()
        }
        links = BrokenLinks(mock.Mock(links={index: mock.Mock(heartbeat=each) for index, each in heartbeats.items()}))
        omissions = [set()]
        for _ in range(2):
            links.record_stall(omissions[-1])
            omissions.append(links.choose_omitted(workers, [Slack(workers, 1)])[0])
        assert omissions[1:] == [{1}, {5}]

    run_in_virtual_time(stall_twice())
