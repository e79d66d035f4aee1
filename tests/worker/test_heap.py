"""A case that changes the allocator's settings runs in its own process, because they are global."""

import asyncio
import subprocess
import sys
import time

import pytest

from coded_kmeans.worker import heap

SCRIPT = """
import asyncio, itertools, sys
import numpy as np
from coded_kmeans.worker import heap

async def measure_retained_mebibytes(budget_mebibytes, is_idle):
    heap.IDLE_SECONDS, poll_counter = 0 if is_idle else 600, itertools.count()
    polled = asyncio.Queue()

    def get_sent_bytes():
        polled.put_nowait(None)
        return 0 if is_idle else next(poll_counter)

    task = asyncio.create_task(heap.manage_heap(get_sent_bytes, budget_mebibytes << 20))
    await polled.get()
    initial_bytes = heap.read_resident_bytes()
    freed, kept = np.ones(256 << 20, np.uint8), np.ones(4 << 20, np.uint8)
    del freed
    for _ in range(2):  # The second poll follows the release of the first.
        await polled.get()
    print((heap.read_resident_bytes() - initial_bytes) >> 20)

asyncio.run(measure_retained_mebibytes(int(sys.argv[1]), sys.argv[2] == "True"))
"""
RELEASE_SCRIPT = """
import asyncio, sys
import numpy as np
from coded_kmeans.worker import heap

heap.retain_heap()
array_bytes, malloc_trim = int(sys.argv[1]), heap._library_without_gil.malloc_trim

def record_trim(padding_bytes):
    print(heap.read_resident_bytes() >> 20)
    malloc_trim(padding_bytes)
    print(heap.read_resident_bytes() >> 20)

heap._library_without_gil.malloc_trim = record_trim
arrays = [np.ones(size, np.uint8) for _ in range((400 << 20) // array_bytes) for size in (array_bytes, 3000)]
del arrays[::2]
print(heap.read_resident_bytes() >> 20)
asyncio.run(heap.release_free_memory())
assert all(array.all() for array in arrays)
"""


@pytest.mark.parametrize(
    ("budget_mebibytes", "is_idle", "is_retained"), [(1024, False, True), (300, False, False), (1024, True, False)]
)
def test_freed_memory_is_retained_only_while_busy_and_within_the_budget(budget_mebibytes, is_idle, is_retained):
    command = [sys.executable, "-c", SCRIPT, str(budget_mebibytes), str(is_idle)]
    retained_mebibytes = int(subprocess.run(command, capture_output=True, check=True, timeout=120).stdout)
    assert retained_mebibytes > 240 if is_retained else retained_mebibytes < 32


@pytest.mark.parametrize("array_bytes", [200_000, 3_000_000, 100_000_000])
def test_most_memory_is_released_without_the_arena_lock_and_live_arrays_are_intact(array_bytes):
    """`malloc_trim` blocks every other thread's allocations for a time proportional to the memory that it releases."""
    command = [sys.executable, "-c", RELEASE_SCRIPT, str(array_bytes)]
    output = subprocess.run(command, capture_output=True, check=True, timeout=120).stdout
    initial_mebibytes, mebibytes_before_trim, final_mebibytes = map(int, output.split())
    assert initial_mebibytes - final_mebibytes > 350
    assert mebibytes_before_trim - final_mebibytes < 40


def test_pause_of_the_process_does_not_count_as_idle_time(monkeypatch):
    polls = []

    def get_sent_bytes():
        polls.append(None)
        if len(polls) == 2:
            time.sleep(2 * heap.IDLE_SECONDS)
        return 0

    async def release_free_memory():
        raise InterruptedError

    monkeypatch.setattr(heap, "retain_heap", lambda: True)
    monkeypatch.setattr(heap, "release_free_memory", release_free_memory)
    monkeypatch.setattr(heap, "POLL_SECONDS", 0.001)
    monkeypatch.setattr(heap, "IDLE_SECONDS", 0.05)
    with pytest.raises(InterruptedError):
        asyncio.run(heap.manage_heap(get_sent_bytes, 2**50))
    assert len(polls) > 50


@pytest.mark.parametrize(
    ("other_percents", "expected_percents"),
    [([92, 93, 94, 97, 97], [92, 97]), ([95, 70, 84, 86, 86], [95, 86]), ([120, 121, 121, 123, 123], [120, 123])],
    ids=["near the budget", "other processes release later", "above the budget"],
)
def test_release_precedes_the_budget_and_needs_growth(monkeypatch, other_percents, expected_percents):
    """The budget is 100 bytes. Each poll finds the next of `other_percents`, and no release frees memory."""
    remaining_percents, current_percent, release_percents = iter([0, *other_percents]), 0, []

    async def sleep(_):
        nonlocal current_percent
        if (current_percent := next(remaining_percents, None)) is None:
            raise InterruptedError

    async def release_free_memory():
        release_percents.append(current_percent)

    monkeypatch.setattr(heap, "retain_heap", lambda: True)
    monkeypatch.setattr(heap, "read_resident_bytes", int)
    monkeypatch.setattr(heap, "release_free_memory", release_free_memory)
    monkeypatch.setattr(heap.asyncio, "sleep", sleep)
    with pytest.raises(InterruptedError):
        asyncio.run(heap.manage_heap(int, 100, lambda: current_percent))
    assert release_percents == expected_percents


def test_heap_is_managed_without_a_free_file_descriptor():
    script = """
import asyncio, resource
from coded_kmeans.worker.heap import POLL_SECONDS, manage_heap

async def exhaust_descriptors():
    task = asyncio.create_task(manage_heap(int, 2**40))
    await asyncio.sleep(0)
    resource.setrlimit(resource.RLIMIT_NOFILE, (0, 0))
    await asyncio.sleep(3 * POLL_SECONDS)
    assert not task.done(), task

asyncio.run(exhaust_descriptors())
"""
    subprocess.run([sys.executable, "-c", script], check=True)
