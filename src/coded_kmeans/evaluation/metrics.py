"""The workers' counters, and the report of a job that other commands ran."""

import time
from collections.abc import Mapping, Set
from typing import Any

from msgspec.structs import replace

from coded_kmeans.api.worker_requests import WorkerMetrics
from coded_kmeans.client.sync_client import Client
from coded_kmeans.errors import RefusedError
from coded_kmeans.evaluation.reports import EMPTY_METRICS, summarize_tasks, summarize_workers

METRICS_TIMEOUT_SECONDS = 30.0
METRICS_POLL_SECONDS = 0.2


def measure_sealed_job(
    client: Client, job_id: str, initial_metrics: Mapping[int, WorkerMetrics] | None, timeout_seconds: float
) -> dict[str, Any]:
    """The timed window is from the seal to the job's end or to now. Without `initial_metrics`, counters start at 0."""
    cluster = client.get_cluster_status()
    awaited_workers = cluster.worker_indexes & (
        cluster.worker_indexes if initial_metrics is None else {*initial_metrics}
    )
    final_metrics = collect_metrics(client, awaited_workers, timeout_seconds)
    job = client.get_status(job_id)  # After the counters, which may wait for paused workers.
    job_id, tasks = job.job_id, client.list_tasks(job.job_id)
    row_pass_count = job.completed_row_passes - sum(task.row_count for task in tasks if task.kind == "speculate")
    if job.sealed_at is None or row_pass_count <= 0:
        raise RefusedError(f"job {job_id} has not finished a batch; its state is {job.state}")
    if initial_metrics is None:  # A worker whose start follows the seal counts as restarted.
        initial_metrics = {
            index: replace(EMPTY_METRICS, started_at=min(final_metrics[index].started_at, job.sealed_at))
            for index in cluster.worker_indexes & final_metrics.keys()
        }
    elapsed_seconds = (job.ended_at or time.time()) - job.sealed_at
    return {
        "job_id": job_id,
        "state": job.state,
        "row_passes_per_second": row_pass_count / elapsed_seconds,
        **summarize_workers(initial_metrics, final_metrics, 0.0, row_pass_count),
        "unmeasured_workers": sorted(cluster.worker_indexes - (initial_metrics.keys() & final_metrics.keys())),
        "sealed_at": job.sealed_at,
        "ended_at": job.ended_at,
        "seal_to_end_seconds": elapsed_seconds,
        **summarize_tasks(tasks),
        "row_pass_count": row_pass_count,
        "row_count": job.row_count,
        "iteration_count": job.parameters.iteration_count,
        "group_count": len(cluster.groups),
        "group_size": len(cluster.groups[0]),
    }


def collect_metrics(
    client: Client, worker_indexes: Set[int], timeout_seconds: float = METRICS_TIMEOUT_SECONDS
) -> dict[int, WorkerMetrics]:
    """Return the earliest metrics of each worker. A resumed worker is queried only after its next heartbeat."""
    deadline = time.monotonic() + timeout_seconds
    metrics = client.get_worker_metrics()
    while worker_indexes - metrics.keys() and time.monotonic() < deadline:
        time.sleep(METRICS_POLL_SECONDS)
        metrics = client.get_worker_metrics() | metrics
    return metrics
