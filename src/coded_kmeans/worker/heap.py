"""Allocator settings. They take effect with glibc; other C libraries lack these functions.

By default glibc returns large buffers to the kernel at once, so every hop pays for page faults. In a virtual machine
that returns free pages to its host, those cost more than the arithmetic (journal/memory.md). So freed memory is kept,
unless the worker is idle or near its budget: the gaps between large arrays would otherwise count against it.
"""

import asyncio
import ctypes
import functools
import mmap
import os
import resource
import time
from collections.abc import Callable

IDLE_SECONDS = 30.0
POLL_SECONDS = 0.25
RELEASE_BUDGET_FRACTION = 0.8
MINIMUM_GROWTH_FRACTION, RELEASE_PERIOD_SECONDS = 0.02, 10.0
"""The next release needs growth or this time. Otherwise live data near the budget would cause constant faults."""
_M_TRIM_THRESHOLD, _M_MMAP_MAX, _M_ARENA_MAX = -1, -4, -8
_BLOCK_SIZES = tuple(2**exponent for exponent in range(26, 14, -1))
_MAXIMUM_BLOCK_COUNT = 2**14
"""Per block size. It bounds the time for which `_allocate_free_blocks` blocks the event loop."""
_MINIMUM_BYTES_WITHOUT_GIL = 2**22
_MAXIMUM_DIRECT_TRIM_BYTES = 2**28
"""Up to this resident size `malloc_trim` is quick, and allocating the free blocks would only cause page faults."""

# Calls of a PyDLL keep the GIL. Reacquiring a contended one takes longer than a short call.
_library, _library_without_gil = ctypes.PyDLL(None), ctypes.CDLL(None)
_library.malloc.restype = _library.sbrk.restype = ctypes.c_void_p


def retain_heap() -> bool:
    """Keep freed memory for reuse. Return whether the C library supports that.

    Call it before a thread starts. That would get its own arena, which later threads share and which keeps nothing.
    """
    if not hasattr(_library, "malloc_trim"):
        return False
    _library.mallopt(_M_MMAP_MAX, 0)
    _library.mallopt(_M_TRIM_THRESHOLD, -1)
    _library.mallopt(_M_ARENA_MAX, 1)
    return True


@functools.cache
def _open_memory_status(process_id: int) -> int:
    """The descriptor stays open, because none may be available later. `process_id` is the cache key."""
    return os.open("/proc/self/statm", os.O_RDONLY)


def read_resident_bytes() -> int:
    return int(os.pread(_open_memory_status(os.getpid()), 256, 0).split()[1]) * resource.getpagesize()


def _allocate_free_blocks() -> list[tuple[int, int]]:
    """Allocate the heap's large free chunks without writing to them. Return (address, byte count) pairs."""
    heap_end, blocks = _library.sbrk(ctypes.c_ssize_t(0)), []
    for byte_count in _BLOCK_SIZES:
        for _ in range(_MAXIMUM_BLOCK_COUNT):
            address = _library.malloc(ctypes.c_size_t(byte_count))
            if not address or address + byte_count > heap_end:
                _library.free(ctypes.c_void_p(address))
                break
            blocks.append((address, byte_count))
    return blocks


def _release_blocks(blocks: list[tuple[int, int]]) -> None:
    for address, byte_count in blocks:
        start, end = address + -address % mmap.PAGESIZE, (address + byte_count) // mmap.PAGESIZE * mmap.PAGESIZE
        library = _library_without_gil if byte_count >= _MINIMUM_BYTES_WITHOUT_GIL else _library
        library.madvise(ctypes.c_void_p(start), ctypes.c_size_t(end - start), mmap.MADV_DONTNEED)
        _library.free(ctypes.c_void_p(address))
    _library_without_gil.malloc_trim(0)


async def release_free_memory() -> None:
    """Return the heap's free pages to the kernel, while other threads can allocate.

    `malloc_trim` holds the lock of the only arena while the kernel frees the pages. So most pages are first
    discarded as allocated blocks, without that lock, and `malloc_trim` releases only the remainder.
    """
    blocks = _allocate_free_blocks() if read_resident_bytes() > _MAXIMUM_DIRECT_TRIM_BYTES else []
    await asyncio.to_thread(_release_blocks, blocks)


def _compute_release_threshold(budget_bytes: int, lowest_bytes: int) -> float:
    """Return the resident size that causes a release: halfway from the lowest since the previous one to the budget."""
    return lowest_bytes + max((budget_bytes - lowest_bytes) / 2, MINIMUM_GROWTH_FRACTION * budget_bytes)


async def manage_heap(
    get_sent_bytes: Callable[[], int], budget_bytes: int, get_other_bytes: Callable[[], int] = lambda: 0
) -> None:
    """Release free memory near `budget_bytes`, and once the worker has sent nothing for IDLE_SECONDS.

    `get_other_bytes` returns the resident size of the worker's other processes, which counts against the same budget.
    Idle time is counted in polls, so it excludes a pause of the process: a resumed worker needs its pages at once.
    """
    if not retain_heap():
        return
    _open_memory_status(os.getpid())
    sent_bytes, lowest_bytes, released_at, idle_seconds = get_sent_bytes(), 0, time.monotonic(), 0.0
    while True:
        await asyncio.sleep(POLL_SECONDS)
        now, resident_bytes = time.monotonic(), read_resident_bytes() + get_other_bytes()
        idle_seconds = 0.0 if sent_bytes != (sent_bytes := get_sent_bytes()) else idle_seconds + POLL_SECONDS
        lowest_bytes = min(lowest_bytes, resident_bytes)  # The other processes report their releases later.
        has_grown = resident_bytes > _compute_release_threshold(budget_bytes, lowest_bytes)
        is_near_budget = resident_bytes > RELEASE_BUDGET_FRACTION * budget_bytes
        is_idle = idle_seconds > IDLE_SECONDS
        if is_idle or (is_near_budget and (has_grown or now > released_at + RELEASE_PERIOD_SECONDS)):
            await release_free_memory()
            released_at, lowest_bytes, idle_seconds = time.monotonic(), read_resident_bytes() + get_other_bytes(), 0.0
