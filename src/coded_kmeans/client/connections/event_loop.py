"""The event loop of the synchronous client."""

import asyncio
import threading
from typing import Any

from coded_kmeans.client.thread_pool import ThreadPool


class ClientEventLoop(asyncio.SelectorEventLoop):
    """Unlike uvloop, it starts no thread pool of libuv, which crashes a forked child at exit."""

    def __init__(self) -> None:
        super().__init__()
        self.set_default_executor(ThreadPool(thread_name_prefix="asyncio"))
        self.have_tasks_ended = threading.Event()

    async def shutdown_default_executor(self, *arguments: Any, **options: Any) -> None:
        """`asyncio.Runner.close` calls this last. It lasts as long as a read that was cancelled still blocks."""
        self.have_tasks_ended.set()
        await super().shutdown_default_executor(*arguments, **options)
