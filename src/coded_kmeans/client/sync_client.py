"""The synchronous client: `AsyncClient` over TLS, on a background thread."""

import asyncio
import atexit
import contextlib
import functools
import os
import queue
import threading
import weakref
from collections.abc import Callable, Coroutine
from typing import Any, Concatenate, ParamSpec, Self, TypeVar

from coded_kmeans.client.async_client import DEFAULT_TIMEOUT_SECONDS, AsyncClient
from coded_kmeans.client.callbacks import CallbackQueue, DeferredCallback
from coded_kmeans.client.connections.event_loop import ClientEventLoop
from coded_kmeans.errors import CodedKMeansError
from coded_kmeans.service.standard_streams import reserve_standard_descriptors

CANCELLATION_INTERVAL_SECONDS = 1.0
BLOCKED_READ_TIMEOUT_SECONDS = 10.0
"""How long `close` waits for the last read of a cancelled operation, as on a network file system that hangs."""

P = ParamSpec("P")
T = TypeVar("T")

_finalizers: "weakref.WeakKeyDictionary[threading.Thread, weakref.finalize[..., Any]]" = weakref.WeakKeyDictionary()
"""For each client's thread, the finalizer that stops its event loop."""


def _create_blocking_method(
    method: Callable[Concatenate[AsyncClient, P], Coroutine[Any, Any, T]],
) -> Callable[Concatenate["Client", P], T]:
    """Return `method` as a method of `Client`. Its keyword arguments that start with `on_` are callbacks."""

    @functools.wraps(method)
    def run_method(self: "Client", /, *arguments: Any, **options: Any) -> T:
        callbacks: CallbackQueue = queue.SimpleQueue()
        for name, value in options.items():
            if name.startswith("on_") and value is not None:
                options[name] = DeferredCallback(value, callbacks)
        return self._run_operation(method(self._client, *arguments, **options), callbacks)

    return run_method


class Client:
    """A holder's or administrator's access to the cluster in the `profile` file. Threads may share one client.

    `timeout_seconds` limits each coordinator request, and the time for which a transfer may make no progress.
    Callbacks run on the calling thread, and an upload waits for them. An exception from one, or KeyboardInterrupt,
    cancels the operation.
    A child process must create its own client.
    """

    def __init__(self, profile: str | os.PathLike[str], timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS) -> None:
        reserve_standard_descriptors()
        self._client = AsyncClient.load_profile(profile, timeout_seconds)
        self._loop = ClientEventLoop()
        self._thread = threading.Thread(
            target=_run_event_loop, args=(self._loop, self._client), name="coded-kmeans-client", daemon=True
        )
        self._thread.start()
        self._stop_event_loop = weakref.finalize(self, self._loop.call_soon_threadsafe, self._loop.stop)
        self._stop_event_loop.atexit = False
        _finalizers[self._thread] = self._stop_event_loop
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
            _run_finalizer(self._stop_event_loop)
        self._loop.have_tasks_ended.wait()
        self._thread.join(BLOCKED_READ_TIMEOUT_SECONDS)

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

    def _run_operation(self, operation: Coroutine[Any, Any, T], callbacks: CallbackQueue) -> T:
        if os.getpid() != self._process_id:  # A forked child has no event loop thread, and may inherit a held lock.
            operation.close()
            raise CodedKMeansError(
                f"this Client was inherited from process {self._process_id} through fork; "
                "create a new Client in the child process"
            )
        tasks: list[asyncio.Task[T]] = []
        has_ended = threading.Event()

        def start_task() -> None:
            tasks.append(task := self._loop.create_task(operation))
            task.add_done_callback(lambda _: has_ended.set())
            task.add_done_callback(lambda _: callbacks.put(None))

        def cancel_task() -> None:
            if tasks:
                tasks[0].cancel()
            else:
                operation.close()
                has_ended.set()

        try:
            if not self._schedule_call(start_task):
                operation.close()
                raise CodedKMeansError("the client is closed")
            for callback in iter(callbacks.get, None):
                callback()
        except BaseException:
            # The caller's next statement must not race with the operation.
            while self._schedule_call(cancel_task) and not has_ended.wait(CANCELLATION_INTERVAL_SECONDS):
                pass
            if tasks and tasks[0].done() and not tasks[0].cancelled():
                tasks[0].exception()  # Otherwise asyncio logs it as never retrieved.
            raise
        if tasks[0].cancelled():
            raise CodedKMeansError("the client was closed during the operation, whose outcome is unknown")
        return tasks[0].result()

    def _schedule_call(self, function: Callable[[], None]) -> bool:
        """Let the event loop call `function` before it stops. Return False if the client is closed."""
        with self._close_lock:
            if is_open := self._stop_event_loop.alive:
                self._loop.call_soon_threadsafe(function)
            return is_open


def _run_event_loop(loop: ClientEventLoop, client: AsyncClient) -> None:
    runner = asyncio.Runner(loop_factory=lambda: loop)
    with contextlib.ExitStack() as cleanup:
        cleanup.callback(loop.have_tasks_ended.set)
        cleanup.callback(client.close)
        try:
            runner.get_loop().run_forever()
        finally:
            # At exit, Python 3.12 refuses to start the thread that joins the executor, which has ended by then.
            with contextlib.suppress(RuntimeError):
                runner.close()


def has_blocked_reads() -> bool:
    """Return whether a closed client still has threads, which the interpreter would join at exit."""
    return any(thread.is_alive() and not finalizer.alive for thread, finalizer in list(_finalizers.items()))


def _run_finalizer(finalizer: "weakref.finalize[..., Any]") -> None:
    """Calling `finalizer` itself would do nothing after the exit handler of `weakref` has run."""
    if detached := finalizer.detach():
        _, function, arguments, _ = detached
        function(*arguments)


@atexit.register
def _stop_threads() -> None:
    """A thread that is inside pyarrow when the interpreter finalizes aborts the process."""
    for thread, finalizer in list(_finalizers.items()):
        if thread.is_alive():  # False in a forked child.
            _run_finalizer(finalizer)
            thread.join()
