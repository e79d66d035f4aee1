"""Allocator settings. They take effect with glibc; other C libraries lack these functions.

By default glibc returns large buffers to the kernel at once, so every hop pays for page faults. In a virtual machine
that returns free pages to its host, those cost more than the arithmetic (journal/memory.md).
"""

import asyncio
import ctypes
from collections.abc import Callable

IDLE_SECONDS = 30.0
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


async def retain_heap_while_busy(get_sent_bytes: Callable[[], int]) -> None:
    """Keep freed memory for reuse, and release it once the worker has sent nothing for IDLE_SECONDS."""
    if not retain_heap():
        return
    while True:
        sent_bytes = get_sent_bytes()
        await asyncio.sleep(IDLE_SECONDS)
        if sent_bytes == get_sent_bytes():
            await asyncio.to_thread(_library.malloc_trim, 0)
