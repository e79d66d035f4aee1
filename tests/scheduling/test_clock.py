"""The bounds of the cluster's time under wrong and unknown clocks."""

import asyncio
import logging
from unittest import mock

import pytest
from hypothesis import given
from hypothesis import strategies as st

from coded_kmeans.coordinator.state.cluster.clock import DELAY_SECONDS, ClusterClock
from coded_kmeans.errors import UnavailableError

NOW = 1_800_000_000.0


def create_clock(local_skew, worker_skews, silent_workers=()):
    """A skew of None belongs to a worker that has never connected."""
    offsets = {index: NOW + skew for index, skew in enumerate(worker_skews) if skew is not None}
    registry = mock.Mock(clock_offsets=offsets, links=offsets, heartbeat_delays={}, delay_margins={})
    registry.get_responsive_workers = lambda workers: [each for each in workers if each not in silent_workers]
    with mock.patch.object(asyncio, "get_running_loop", lambda: mock.Mock(time=lambda: 0.0)):
        return ClusterClock(registry, lambda: range(len(worker_skews)), "coordinator 0", lambda: NOW + local_skew)


@given(st.data(), st.integers(3, 12))
def test_minority_of_wrong_clocks_causes_no_early_decision_and_no_early_stamp(data, worker_count):
    indexes = st.integers(0, worker_count)
    wrong = data.draw(st.dictionaries(indexes, st.floats(-1e9, 1e9), max_size=worker_count // 2))
    unknown, silent = data.draw(st.sets(indexes)), data.draw(st.sets(indexes))
    skews = [None if index in unknown else wrong.get(index, 0) for index in range(worker_count)]
    clock = create_clock(wrong.get(worker_count, 0), skews, silent)
    assert not clock.has_time_passed(NOW + DELAY_SECONDS + 0.001)
    if 2 * (1 + sum(skew is not None for skew in skews)) > worker_count + 1:
        assert clock.get_time() >= NOW
    if not unknown and not silent:
        assert clock.has_time_passed(NOW) and clock.get_time() <= NOW + DELAY_SECONDS


def test_silent_workers_decide_nothing_but_keep_the_time_known():
    clock = create_clock(-86400, [0, 0, 0, 0], silent_workers={1, 2, 3})
    assert not clock.has_time_passed(NOW - 10 * 86400)
    assert clock.get_time() == NOW


def test_time_is_unknown_until_a_majority_has_reported():
    clock = create_clock(86400, [0, None, None, None])
    with pytest.raises(UnavailableError, match="clocks"):
        clock.get_time()
    assert clock.measure_skews() == {}


def test_each_wrong_clock_is_reported_and_logged_once(caplog):
    clock = create_clock(86400, [0, -60, 2, 0, 0, 0])
    assert clock.measure_skews() == {"coordinator 0": 86400, "worker 1": -60}
    with caplog.at_level(logging.WARNING):
        clock.log_skews()
        clock.log_skews()
    assert [message.split(" differs")[0] for message in caplog.messages] == [
        "the clock of coordinator 0",
        "the clock of worker 1",
    ]
