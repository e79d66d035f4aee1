"""One thread for each pass over a caller's RowSource, which may use thread-bound objects such as a sqlite3 cursor."""

import contextvars
import sys
import threading
from collections.abc import Generator, Iterator
from contextlib import closing
from itertools import chain
from queue import SimpleQueue
from typing import Any, TypeVar

from numpy.typing import NDArray

from coded_kmeans.client.sources.row_source import RowSource

CLOSE_TIMEOUT_SECONDS = 1.0
"""The wait for the cleanup of an abandoned pass. The garbage collector may start it on a thread that holds any lock."""

T = TypeVar("T")


def read_source_chunks(source: RowSource, row_count: int) -> Iterator[NDArray[Any]]:
    """Return `source.read_chunks(row_count)` as an iterator that any thread may advance or close."""
    if type(source).__module__.startswith("coded_kmeans."):  # These sources are not bound to a thread.
        return source.read_chunks(row_count)

    def read_chunks() -> Generator[NDArray[Any], None, None]:
        # `chain` hides the `close` method of an iterator that the source may reuse, such as a cursor.
        yield from chain(source.read_chunks(row_count))

    return _iterate_on_thread(read_chunks())


def _iterate_on_thread(items: Generator[T, None, None]) -> Iterator[T]:
    """A new thread advances `items` on demand, and closes it. The consumer blocks meanwhile, as in a direct call."""
    requests: SimpleQueue[bool] = SimpleQueue()  # Unlike an executor's `submit`, its `put` is safe in a finalizer.
    responses: SimpleQueue[T | BaseException] = SimpleQueue()

    def serve_requests() -> None:
        with closing(items):
            try:
                while requests.get():
                    responses.put(next(items))
            except BaseException as error:  # StopIteration marks the end.
                responses.put(error)

    context = contextvars.copy_context()
    thread = threading.Thread(target=context.run, args=(serve_requests,), name="coded-kmeans-reader", daemon=True)
    try:
        thread.start()
    except RuntimeError:  # At exit, Python 3.12 starts no thread.
        yield from items
        return
    try:
        while True:
            requests.put(True)
            if isinstance(response := responses.get(), StopIteration):
                return
            if isinstance(response, BaseException):
                raise response
            yield response
    finally:
        requests.put(False)
        if not sys.is_finalizing() and thread is not threading.current_thread():
            thread.join(CLOSE_TIMEOUT_SECONDS)
