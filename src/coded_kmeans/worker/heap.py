"""Allocator settings. They take effect with glibc; other C libraries lack these functions.

By default glibc returns large buffers to the kernel at once, so every hop pays for page faults. In a virtual machine
that returns free pages to its host, those cost more than the arithmetic (journal/memory.md). So freed memory is kept,
unless the worker is idle or near its budget: the gaps between large arrays would otherwise count against it.
"""

import asyncio
import ctypes
import resource
import time
from collections.abc import Callable
from pathlib import Path

IDLE_SECONDS = 30.0
POLL_SECONDS = 0.25
RELEASE_BUDGET_FRACTION = 0.8
GROWTH_BUDGET_FRACTION, RELEASE_PERIOD_SECONDS = 0.1, 10.0
"""The next release needs this growth or this time. Otherwise live data near the budget would cause constant faults."""
_M_TRIM_THRESHOLD, _M_MMAP_MAX, _M_ARENA_MAX = -1, -4, -8

_library = ctypes.CDLL(None)


def retain_heap() -> bool:
    """Keep freed memory for reuse. Return whether the C library supports that."""
    if not hasattr(_library, "malloc_trim"):
        return False
    _library.mallopt(_M_MMAP_MAX, 0)
    _library.mallopt(_M_TRIM_THRESHOLD, -1)
    _library.mallopt(_M_ARENA_MAX, 1)
    return True


def read_resident_bytes() -> int:
    return int(Path("/proc/self/statm").read_text().split()[1]) * resource.getpagesize()


async def manage_heap(get_sent_bytes: Callable[[], int], budget_bytes: int) -> None:
    """Release free memory near `budget_bytes`, and once the worker has sent nothing for IDLE_SECONDS."""
    if not retain_heap():
        return
    sent_bytes, released_bytes = get_sent_bytes(), 0
    busy_at = released_at = time.monotonic()
    while True:
        await asyncio.sleep(POLL_SECONDS)
        now, resident_bytes = time.monotonic(), read_resident_bytes()
        if sent_bytes != (sent_bytes := get_sent_bytes()):
            busy_at = now
        has_grown = resident_bytes > released_bytes + GROWTH_BUDGET_FRACTION * budget_bytes
        is_near_budget = resident_bytes > RELEASE_BUDGET_FRACTION * budget_bytes
        is_idle = now > max(busy_at, released_at) + IDLE_SECONDS
        if is_idle or (is_near_budget and (has_grown or now > released_at + RELEASE_PERIOD_SECONDS)):
            await asyncio.to_thread(_library.malloc_trim, 0)
            released_at, released_bytes = time.monotonic(), read_resident_bytes()
