"""The event loop of the synchronous client."""

import asyncio
import socket
import threading
from concurrent.futures import Future
from functools import partial
from typing import Any

from coded_kmeans.client.thread_pool import ThreadPool, complete_future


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

    async def getaddrinfo(self, *arguments: Any, **options: Any) -> Any:
        """Use a daemon thread: in the default executor, a slow resolver would delay reads and `close`."""
        future: Future[Any] = Future()
        future.set_running_or_notify_cancel()
        resolve_host = partial(complete_future, future, partial(socket.getaddrinfo, *arguments, **options))
        try:
            threading.Thread(target=resolve_host, name="coded-kmeans-resolver", daemon=True).start()
        except RuntimeError:  # At exit, Python 3.12 starts no thread.
            resolve_host()
        return await asyncio.wrap_future(future)
