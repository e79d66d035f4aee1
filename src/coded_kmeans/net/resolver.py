"""Host name lookups that do not wait for each other."""

import asyncio
import contextlib
import socket
import threading
from concurrent.futures import Future
from functools import partial
from typing import Any

from coded_kmeans.futures import complete_future


async def resolve_host(host: Any, port: Any, *, flags: int = 0, **options: int) -> Any:
    """As `socket.getaddrinfo`. Each name gets a daemon thread: unanswered queries would fill a pool, and delay exit."""
    with contextlib.suppress(socket.gaierror):
        return socket.getaddrinfo(host, port, flags=flags | socket.AI_NUMERICHOST, **options)
    future: Future[Any] = Future()
    future.set_running_or_notify_cancel()
    run_lookup = partial(complete_future, future, partial(socket.getaddrinfo, host, port, flags=flags, **options))
    try:
        threading.Thread(target=run_lookup, name="coded-kmeans-resolver", daemon=True).start()
    except RuntimeError:  # At exit, Python 3.12 starts no thread.
        run_lookup()
    return await asyncio.wrap_future(future)
