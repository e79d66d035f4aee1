"""Start-up that the worker and coordinator processes have in common."""

import asyncio
import contextlib
import gc
import logging
import resource
import signal
from collections.abc import Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor

import uvloop

THREAD_COUNT = 8


def run_service(serve: Callable[[], Awaitable[None]]) -> None:
    """Run `serve` on uvloop until SIGTERM or SIGINT."""
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(levelname)s %(name)s: %(message)s")
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))  # A core dump would put shares and pads on disk.

    async def serve_until_signal() -> None:
        loop = asyncio.get_running_loop()
        loop.set_default_executor(ThreadPoolExecutor(THREAD_COUNT))
        task = asyncio.ensure_future(serve())
        for signal_number in (signal.SIGTERM, signal.SIGINT):
            loop.add_signal_handler(signal_number, task.cancel)
        with contextlib.suppress(asyncio.CancelledError):
            await task

    gc.freeze()  # Full collections, including those at exit, then skip the objects of imported modules.
    uvloop.run(serve_until_signal())
