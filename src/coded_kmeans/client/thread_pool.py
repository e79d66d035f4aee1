"""A thread pool that also serves threads which outlive the main thread."""

from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial
from typing import Any, TypeVar

from coded_kmeans.futures import complete_future

T = TypeVar("T")


class ThreadPool(ThreadPoolExecutor):
    """Python stops all pools when the main thread returns. From then on, functions run on the calling thread."""

    def submit(self, function: Callable[..., T], /, *arguments: Any, **options: Any) -> Future[T]:
        try:
            return super().submit(function, *arguments, **options)
        except RuntimeError as error:
            if "cannot schedule new futures" not in str(error):  # After other errors, `function` may be queued.
                raise
        future: Future[T] = Future()
        complete_future(future, partial(function, *arguments, **options))
        return future
