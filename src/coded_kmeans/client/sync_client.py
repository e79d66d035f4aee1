"""The synchronous client: `AsyncClient` over TLS, on a background thread."""

import asyncio
import contextlib
import functools
import os
import queue
import threading
import weakref
from collections.abc import Callable, Coroutine
from typing import Any, Concatenate, ParamSpec, Self, TypeAlias, TypeVar

import uvloop

from coded_kmeans.client.async_client import DEFAULT_TIMEOUT_SECONDS, AsyncClient
from coded_kmeans.errors import CodedKMeansError

P = ParamSpec("P")
T = TypeVar("T")
_CallbackQueue: TypeAlias = queue.SimpleQueue[Callable[[], None] | None]
"""Callbacks for the calling thread to run. None marks the end of the operation."""


def _create_blocking_method(
    method: Callable[Concatenate[AsyncClient, P], Coroutine[Any, Any, T]],
) -> Callable[Concatenate["Client", P], T]:
    """Return `method` as a method of `Client`. Its keyword arguments that start with `on_` are callbacks."""

    @functools.wraps(method)
    def run_method(self: "Client", /, *arguments: Any, **options: Any) -> T:
        callbacks: _CallbackQueue = queue.SimpleQueue()
        for name, value in options.items():
            if name.startswith("on_") and value is not None:
                options[name] = _defer_callback(value, callbacks)
        return self._run_operation(method(self._client, *arguments, **options), callbacks)

    return run_method


class Client:
    """A holder's or administrator's access to the cluster in the `profile` file. Threads may share one client.

    `timeout_seconds` limits each coordinator request, and the time for which a transfer may make no progress.
    Callbacks run on the calling thread. An exception from one, or KeyboardInterrupt, cancels the operation.
    A child process must create its own client.
    """

    def __init__(self, profile: str | os.PathLike[str], timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS) -> None:
        self._client = AsyncClient.load_profile(profile, timeout_seconds)
        runner = asyncio.Runner(loop_factory=uvloop.new_event_loop)
        self._loop = runner.get_loop()
        self._thread = threading.Thread(
            target=_run_event_loop, args=(runner, self._client), name="coded-kmeans-client", daemon=True
        )
        self._thread.start()
        self._stop_event_loop = weakref.finalize(self, self._loop.call_soon_threadsafe, self._loop.stop)
        self._stop_event_loop.atexit = False
        self._close_lock = threading.Lock()
        self._process_id = os.getpid()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Cancel running operations and close all connections. In a forked child, do nothing."""
        if os.getpid() != self._process_id:
            return
        with self._close_lock:
            self._stop_event_loop()
        self._thread.join()

    create_job = _create_blocking_method(AsyncClient.create_job)
    find_job = _create_blocking_method(AsyncClient.find_job)
    upload = _create_blocking_method(AsyncClient.upload)
    participate = _create_blocking_method(AsyncClient.participate)
    check_upload = _create_blocking_method(AsyncClient.check_upload)
    list_uploads = _create_blocking_method(AsyncClient.list_uploads)
    list_unfinished_uploads = _create_blocking_method(AsyncClient.list_unfinished_uploads)
    withdraw_upload = _create_blocking_method(AsyncClient.withdraw_upload)
    verify_result = _create_blocking_method(AsyncClient.verify_result)
    create_report = _create_blocking_method(AsyncClient.create_report)
    download = _create_blocking_method(AsyncClient.download)
    wait_for_job = _create_blocking_method(AsyncClient.wait_for_job)
    get_status = _create_blocking_method(AsyncClient.get_status)
    list_jobs = _create_blocking_method(AsyncClient.list_jobs)
    list_audit_entries = _create_blocking_method(AsyncClient.list_audit_entries)
    extend_job = _create_blocking_method(AsyncClient.extend_job)
    seal_job = _create_blocking_method(AsyncClient.seal_job)
    cancel_job = _create_blocking_method(AsyncClient.cancel_job)
    retry_job = _create_blocking_method(AsyncClient.retry_job)
    delete_job = _create_blocking_method(AsyncClient.delete_job)
    list_tasks = _create_blocking_method(AsyncClient.list_tasks)
    get_cluster_status = _create_blocking_method(AsyncClient.get_cluster_status)
    replace_worker = _create_blocking_method(AsyncClient.replace_worker)
    readmit_worker = _create_blocking_method(AsyncClient.readmit_worker)
    add_revocations = _create_blocking_method(AsyncClient.add_revocations)
    get_worker_metrics = _create_blocking_method(AsyncClient.get_worker_metrics)

    def _run_operation(self, operation: Coroutine[Any, Any, T], callbacks: _CallbackQueue) -> T:
        if os.getpid() != self._process_id:  # A forked child has no event loop thread, and may inherit a held lock.
            operation.close()
            raise CodedKMeansError(
                f"this Client was inherited from process {self._process_id} through fork; "
                "create a new Client in the child process"
            )
        with self._close_lock:
            if not self._stop_event_loop.alive:
                operation.close()
                raise CodedKMeansError("the client is closed")
            future = asyncio.run_coroutine_threadsafe(operation, self._loop)
        try:
            future.add_done_callback(lambda _: callbacks.put(None))
            for callback in iter(callbacks.get, None):
                callback()
            if future.cancelled():
                raise CodedKMeansError("the client was closed during the operation, whose outcome is unknown")
            return future.result()
        finally:
            future.cancel()


def _defer_callback(callback: Callable[..., None], callbacks: _CallbackQueue) -> Callable[..., None]:
    return lambda *arguments: callbacks.put(functools.partial(callback, *arguments))


def _run_event_loop(runner: asyncio.Runner, client: AsyncClient) -> None:
    with contextlib.closing(client), runner:
        runner.get_loop().run_forever()
