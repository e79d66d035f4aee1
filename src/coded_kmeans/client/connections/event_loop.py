"""The event loop of the synchronous client."""

import asyncio
import socket
import threading
from concurrent.futures import Future
from typing import Any


class ClientEventLoop(asyncio.SelectorEventLoop):
    """Unlike uvloop, it starts no thread pool of libuv, which crashes a forked child at exit."""

    async def getaddrinfo(self, *arguments: Any, **options: Any) -> Any:
        """Use a daemon thread: the default executor delays `close`, and refuses work once the main thread has ended."""
        future: Future[Any] = Future()
        future.set_running_or_notify_cancel()

        def resolve_host() -> None:
            try:
                future.set_result(socket.getaddrinfo(*arguments, **options))
            except Exception as error:
                future.set_exception(error)

        try:
            threading.Thread(target=resolve_host, name="coded-kmeans-resolver", daemon=True).start()
        except RuntimeError:  # At exit, Python 3.12 starts no thread.
            resolve_host()
        return await asyncio.wrap_future(future)
