"""The threads of a worker's disk operations. Kernels have others, so a hung disk delays none."""

import asyncio
import errno
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

from coded_kmeans.api.control import HUNG_MESSAGE

DISK_THREAD_COUNT = 8
HUNG_SECONDS = 20.0
"""The disk is hung if writes, or other operations, have been pending for this long and none of them has ended."""
MAXIMUM_POLL_GAP_SECONDS = 1.0
"""A longer gap means that the process was paused, which says nothing about its disk."""

Result = TypeVar("Result")


class DiskThreads:
    def __init__(self) -> None:
        self._executor = ThreadPoolExecutor(DISK_THREAD_COUNT)
        self._pending_counts: Counter[bool] = Counter()
        self._stalled_seconds = {False: 0.0, True: 0.0}
        """Both by `is_write`, because cached reads still succeed while every fsync blocks."""
        self._polled_at = 0.0

    def poll_is_hung(self) -> bool:
        """Advance the timeout, and return whether it has expired. Each heartbeat calls this."""
        now = asyncio.get_running_loop().time()
        elapsed_seconds, self._polled_at = min(now - self._polled_at, MAXIMUM_POLL_GAP_SECONDS), now
        for is_write in +self._pending_counts:
            self._stalled_seconds[is_write] += elapsed_seconds
        return max(self._stalled_seconds.values()) > HUNG_SECONDS

    async def run_operation(self, operation: Callable[[], Result], is_write: bool = False) -> Result:
        """Raise OSError at once if every thread is hung, so that no data accumulates in their queue."""
        if self.poll_is_hung() and self._pending_counts.total() >= DISK_THREAD_COUNT:
            raise OSError(errno.ETIMEDOUT, HUNG_MESSAGE)

        def record_end(future: asyncio.Future[Result]) -> None:
            self._pending_counts[is_write] -= 1
            self._stalled_seconds[is_write] = 0.0
            if not future.cancelled():
                future.exception()  # A cancelled caller retrieves no error.

        future = asyncio.get_running_loop().run_in_executor(self._executor, operation)
        self._pending_counts[is_write] += 1
        future.add_done_callback(record_end)
        return await asyncio.shield(future)  # The thread stays occupied if the caller is cancelled.
