"""Callers share a read only if it began after their calls."""

import asyncio

import pytest

from coded_kmeans.coordinator.state.shared_reads import SharedReads
from coded_kmeans.errors import UnavailableError
from tests.simulation.scheduler import run_in_virtual_time

LIMIT, CALLER_COUNT = 2, 50


def run_callers(cancelled_index=None, error=None):
    """Start a caller every 10 ms. A read takes 1 s. Return each caller's outcome, and the start times of the reads."""

    async def read_time():
        start_times.append(start_time := asyncio.get_running_loop().time())
        await asyncio.sleep(1)
        if error:
            raise error
        return start_time

    async def measure_delay(reads):
        call_time = asyncio.get_running_loop().time()
        return await reads.run_read(read_time) - call_time

    async def start_callers():
        reads, tasks = SharedReads(LIMIT), []
        for _ in range(CALLER_COUNT):
            tasks.append(asyncio.create_task(measure_delay(reads)))
            await asyncio.sleep(0.01)
        if cancelled_index is not None:
            tasks.pop(cancelled_index).cancel()
        outcomes.extend(await asyncio.gather(*tasks, return_exceptions=True))

    outcomes, start_times = [], []
    run_in_virtual_time(start_callers())
    return outcomes, start_times


@pytest.mark.parametrize("cancelled_index", [None, 0, LIMIT, LIMIT + 1], ids=["none", "reading", "next", "follower"])
def test_waiting_callers_share_the_next_read(cancelled_index):
    delays, start_times = run_callers(cancelled_index)
    assert len(delays) >= CALLER_COUNT - 1 and all(0 <= each < 1 for each in delays)
    assert len(start_times) == LIMIT + 1


def test_outage_ends_all_callers_of_a_read():
    errors, start_times = run_callers(error=UnavailableError("no majority"))
    assert {repr(each) for each in errors} == {"UnavailableError('no majority')"} and len(start_times) == LIMIT + 1
