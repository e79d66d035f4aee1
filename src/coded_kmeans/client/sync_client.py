"""The synchronous client: `AsyncClient` over TLS, on a background thread."""

import asyncio
import contextlib
import functools
import os
import queue
import resource
import threading
import weakref
from collections.abc import Callable, Coroutine, Sequence
from pathlib import Path
from typing import Any, ParamSpec, Self, TypeAlias, TypeVar

import uvloop

from coded_kmeans.api.cluster_requests import ClusterStatus
from coded_kmeans.api.config import ClusterConfig, Profile, load_config
from coded_kmeans.api.requests import JobStatus, TaskTiming
from coded_kmeans.api.upload_requests import StoredUpload, UploadReceipt
from coded_kmeans.api.worker_requests import WorkerMetrics
from coded_kmeans.client.async_client import DEFAULT_TIMEOUT_SECONDS, AsyncClient, StatusCallback
from coded_kmeans.client.connections.session import ProgressCallback
from coded_kmeans.client.fingerprint_key import load_fingerprint_key
from coded_kmeans.client.job_file import JobSpec
from coded_kmeans.client.result import Result
from coded_kmeans.client.sources.row_check import RowCheck
from coded_kmeans.client.sources.source_files import UploadData
from coded_kmeans.errors import CodedKMeansError
from coded_kmeans.net.tls import TlsNetwork

P = ParamSpec("P")
T = TypeVar("T")
_CallbackQueue: TypeAlias = queue.SimpleQueue[Callable[[], None] | None]
"""Callbacks for the calling thread to run. None marks the end of the operation."""


class Client:
    """A holder's or administrator's access to the cluster in the `profile` file. Threads may share one client.

    `timeout_seconds` limits each coordinator request, and the time for which a transfer may make no progress.
    Callbacks run on the calling thread. An exception from one, or KeyboardInterrupt, cancels the operation.
    A `job_id` argument may be a job name, which means the newest job with that name.
    """

    def __init__(self, profile: str | os.PathLike[str], timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS) -> None:
        credentials = load_config(Path(profile), Profile)
        cluster = load_config(credentials.cluster, ClusterConfig)
        network = TlsNetwork(credentials.ca_certificate, credentials.certificate, credentials.private_key)
        self._peer_certificates = network.peer_certificates
        self._client = AsyncClient(cluster, network, load_fingerprint_key(credentials.private_key), timeout_seconds)
        _raise_open_file_limit(len(cluster.worker_addresses) + len(cluster.coordinator_addresses))
        runner = asyncio.Runner(loop_factory=uvloop.new_event_loop)
        self._loop = runner.get_loop()
        self._thread = threading.Thread(
            target=_run_event_loop, args=(runner, self._client), name="coded-kmeans-client", daemon=True
        )
        self._thread.start()
        self._stop_event_loop = weakref.finalize(self, self._loop.call_soon_threadsafe, self._loop.stop)
        self._stop_event_loop.atexit = False
        self._close_lock = threading.Lock()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Cancel running operations and close all connections."""
        with self._close_lock:
            self._stop_event_loop()
        self._thread.join()

    def create_job(self, job: JobSpec | str | os.PathLike[str]) -> str:
        """Create a job from a JobSpec or a job.toml and return its id. For administrators."""
        return self._run_operation(self._client.create_job(job))

    def upload(
        self, job_id: str, data: UploadData, *, name: str | None = None, on_progress: ProgressCallback | None = None
    ) -> UploadReceipt:
        """Add the rows of files, directories, an array or a data frame to a job. They are saved once this returns.

        Repeating an upload with the same `name` and rows resumes it or returns its receipt. `name` defaults to the
        file names, or for data in memory to a keyed hash. `on_progress` receives completed and total rows.
        """
        callbacks: _CallbackQueue = queue.SimpleQueue()
        on_progress = _defer_callback(on_progress, callbacks)
        return self._run_operation(self._client.upload(job_id, data, name=name, on_progress=on_progress), callbacks)

    def check_upload(self, job_id: str, data: UploadData) -> RowCheck:
        """Validate `data` as `upload` does and count the used quantization levels. Nothing about `data` is sent."""
        return self._run_operation(self._client.check_upload(job_id, data))

    def list_uploads(self, job_id: str) -> list[StoredUpload]:
        """Return this holder's uploads, in the order of their acknowledgement."""
        return self._run_operation(self._client.list_uploads(job_id))

    def withdraw_upload(self, job_id: str, name: str) -> None:
        """Remove this holder's upload from an open job and delete its shares. `name` can then be used again."""
        self._run_operation(self._client.withdraw_upload(job_id, name))

    def verify_result(
        self,
        result: Result,
        data: UploadData,
        *,
        output_directory: str | os.PathLike[str] | None = None,
        id_column: str | None = None,
    ) -> str:
        """Check that `data` is one of this holder's uploads, recompute its labels, and return the upload's name.

        With `output_directory`, then save `result` with labels.parquet, which includes `id_column` of `data`.
        """
        operation = self._client.verify_result(result, data, output_directory=output_directory, id_column=id_column)
        return self._run_operation(operation)

    def download(
        self, job_id: str, *, iteration: int | None = None, on_progress: ProgressCallback | None = None
    ) -> Result:
        """Return the centers and this holder's labels of `iteration`, by default the latest committed one."""
        callbacks: _CallbackQueue = queue.SimpleQueue()
        on_progress = _defer_callback(on_progress, callbacks)
        operation = self._client.download(job_id, iteration=iteration, on_progress=on_progress)
        return self._run_operation(operation, callbacks)

    def wait_for_job(
        self, job_id: str, *, timeout_seconds: float | None = None, on_status: StatusCallback | None = None
    ) -> JobStatus:
        """Return the status once the job has succeeded. `on_status` receives every status that differs from the last.

        Raises CodedKMeansError if the job fails or is cancelled, and UnavailableError after `timeout_seconds`.
        """
        callbacks: _CallbackQueue = queue.SimpleQueue()
        on_status = _defer_callback(on_status, callbacks)
        operation = self._client.wait_for_job(job_id, timeout_seconds=timeout_seconds, on_status=on_status)
        return self._run_operation(operation, callbacks)

    def get_status(self, job_id: str) -> JobStatus:
        return self._run_operation(self._client.get_status(job_id))

    def list_jobs(self) -> list[JobStatus]:
        """Return all jobs, oldest first."""
        return self._run_operation(self._client.list_jobs())

    def seal_job(self, job_id: str) -> None:
        """Close the job to uploads and start it. For administrators."""
        self._run_operation(self._client.seal_job(job_id))

    def cancel_job(self, job_id: str) -> None:
        """Stop the job. For administrators."""
        self._run_operation(self._client.cancel_job(job_id))

    def retry_job(self, job_id: str) -> None:
        """Resume a failed or cancelled job from its last committed iteration. For administrators."""
        self._run_operation(self._client.retry_job(job_id))

    def delete_job(self, job_id: str) -> None:
        """Delete the job with its rows and results. For administrators."""
        self._run_operation(self._client.delete_job(job_id))

    def list_tasks(self, job_id: str) -> list[TaskTiming]:
        """Return the timings of the job's finished tasks. For administrators."""
        return self._run_operation(self._client.list_tasks(job_id))

    def get_cluster_status(self) -> ClusterStatus:
        status = self._run_operation(self._client.get_cluster_status())
        status.certificate_expiry_times.update(self._peer_certificates.get_expiry_times())  # The coordinator's own.
        return status

    def replace_worker(self, worker_index: int) -> ClusterStatus:
        """Permanently give the worker's position to a spare. For administrators."""
        return self._run_operation(self._client.replace_worker(worker_index))

    def add_revocations(self, revocation_ids: Sequence[str]) -> None:
        """Permanently revoke keys or identities, by the ids of `net.peer_certificates`. For administrators."""
        self._run_operation(self._client.add_revocations(revocation_ids))

    def get_worker_metrics(self) -> dict[int, WorkerMetrics]:
        """Return the metrics of the responsive workers by worker index. For administrators."""
        return self._run_operation(self._client.get_worker_metrics())

    def _run_operation(self, operation: Coroutine[Any, Any, T], callbacks: _CallbackQueue | None = None) -> T:
        callbacks = callbacks or queue.SimpleQueue()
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


def _defer_callback(callback: Callable[P, None] | None, callbacks: _CallbackQueue) -> Callable[P, None] | None:
    if callback is None:
        return None

    def enqueue_callback(*args: P.args, **kwargs: P.kwargs) -> None:
        callbacks.put(functools.partial(callback, *args, **kwargs))

    return enqueue_callback


def _run_event_loop(runner: asyncio.Runner, client: AsyncClient) -> None:
    with contextlib.closing(client), runner:
        runner.get_loop().run_forever()


def _raise_open_file_limit(connection_count: int) -> None:
    """Add `connection_count` to the soft limit, so that any number of clients leaves the application its own files."""
    soft_limit, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    if soft_limit != hard_limit:
        maximum_limit = soft_limit + connection_count if hard_limit == resource.RLIM_INFINITY else hard_limit
        with contextlib.suppress(OSError, ValueError):  # macOS has a lower maximum than its hard limit.
            resource.setrlimit(resource.RLIMIT_NOFILE, (min(soft_limit + connection_count, maximum_limit), hard_limit))
