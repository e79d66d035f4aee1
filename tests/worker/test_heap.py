"""Each case runs in its own process, because the allocator's settings are global."""

import subprocess
import sys

import pytest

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


@pytest.mark.parametrize(
    ("budget_mebibytes", "is_idle", "is_retained"), [(1024, False, True), (300, False, False), (1024, True, False)]
)
def test_freed_memory_is_retained_only_while_busy_and_within_the_budget(budget_mebibytes, is_idle, is_retained):
    command = [sys.executable, "-c", SCRIPT, str(budget_mebibytes), str(is_idle)]
    retained_mebibytes = int(subprocess.run(command, capture_output=True, check=True, timeout=120).stdout)
    assert retained_mebibytes > 240 if is_retained else retained_mebibytes < 32
