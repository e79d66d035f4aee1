"""The interval at which an engine reads its connections."""

import asyncio
import os

import pytest

from coded_kmeans.mpc.runtime.step_order import StepOrder
from coded_kmeans.net.connection import set_poll_interval
from coded_kmeans.worker.engine_messages import STATUS_SECONDS
from coded_kmeans.worker.engine_service import POLL_STEP_FRACTION, compute_poll_seconds


def test_frames_wait_for_the_next_poll_and_arrive_in_order(harness):
    @harness.run_test
    async def _():
        client, server = map(harness.start_endpoint, await harness.connect_pair())
        loop, frames = asyncio.get_running_loop(), [(b"first", b""), (b"second", b"payload"), (b"third", b"")]
        set_poll_interval(lambda: 0.5)
        start_time = loop.time()
        client.connection.send(*frames[0])
        await harness.wait_until(lambda: server.frames)
        for frame in frames[1:]:
            client.connection.send(*frame)
        await harness.wait_until(lambda: len(server.frames) > 1)
        assert loop.time() > start_time + 0.45
        await harness.wait_until(lambda: server.frames == frames)


def test_frames_arrive_after_an_idle_interval_and_after_the_interval_is_removed(harness):
    @harness.run_test
    async def _():
        client, server = map(harness.start_endpoint, await harness.connect_pair())
        for index, (interval_seconds, idle_seconds) in enumerate([(0.01, 0.1), (0.01, 0), (0, 0), (0, 0)]):
            set_poll_interval(lambda seconds=interval_seconds: seconds)
            client.connection.send(b"header")
            await harness.wait_until(lambda count=index + 1: len(server.frames) == count)
            await asyncio.sleep(idle_seconds)


def test_large_frames_and_the_end_of_a_connection_arrive_despite_an_interval(harness, core_count):
    @harness.run_test
    async def _():
        client, server = map(harness.start_endpoint, await harness.connect_pair())
        set_poll_interval(lambda: 0.01)
        client.connection.send(b"header", payload := os.urandom(9_000_001))
        await harness.wait_until(lambda: server.frames == [(b"header", payload)])
        client.connection.close()
        await harness.wait_until(lambda: server.close_count == 1)


def test_steps_are_counted_only_for_the_runs_that_advance():
    order, arrivals = StepOrder(), [0] * 10

    def poll_after_frames(run_ids):
        for run_id in run_ids:
            arrivals[run_id] = order.record_frame(arrivals[run_id])
        return order.poll_frame_counts()

    assert list(map(poll_after_frames, (range(10), [9] * 5, [], [0, 9, 0, 0]))) == [(10, 10), (5, 1), (0, 0), (4, 2)]


@pytest.mark.parametrize(
    ("frame_count", "run_count", "busy_fraction", "expected_fraction"),
    [(100, 100, 0, 1), (500, 100, 0.5, 0.1), (100, 100, 1.2, 0), (20, 20, 0, 0), (0, 0, 0, 0)],
)
def test_interval_is_a_fraction_of_a_step_of_many_runs(frame_count, run_count, busy_fraction, expected_fraction):
    seconds = compute_poll_seconds(frame_count, run_count, busy_fraction * STATUS_SECONDS)
    assert seconds == pytest.approx(expected_fraction * POLL_STEP_FRACTION * STATUS_SECONDS)
