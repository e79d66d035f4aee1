"""Measurement of one verified job on a running cluster. It needs only profiles, so the cluster may be remote."""

import time
from collections.abc import Callable, Set
from contextlib import AbstractContextManager, nullcontext
from pathlib import Path
from typing import Any

from coded_kmeans.api.worker_requests import WorkerMetrics
from coded_kmeans.cli.benchmark_report import EMPTY_METRICS, summarize_tasks, summarize_workers
from coded_kmeans.cli.comparison import compare_with_reference
from coded_kmeans.cli.holders import ADMINISTRATOR_PROFILE_NAME, create_holders, download_all, seal_and_wait, upload_all
from coded_kmeans.cli.output import read_json
from coded_kmeans.client.job_file import JobSpec
from coded_kmeans.client.sync_client import Client
from coded_kmeans.client.synthetic import SyntheticData
from coded_kmeans.errors import RefusedError

METRICS_TIMEOUT_SECONDS = 30.0
METRICS_POLL_SECONDS = 0.2


def measure_job(
    profile_directory: Path,
    data: SyntheticData,
    job: JobSpec,
    *,
    inject_faults: Callable[[], AbstractContextManager[object]] = nullcontext,
    get_coordinator_cpu_seconds: Callable[[], float] | None = None,
) -> dict[str, Any]:
    """Run `job` on `data` and return the report. The timed window is from the seal to the last download.

    `profile_directory` holds admin.toml and one profile per holder. The context of `inject_faults` encloses the window.
    Without `get_coordinator_cpu_seconds`, `core_seconds_per_row_pass` covers only the workers.
    """
    holders = create_holders(profile_directory, [data.get_source(index) for index in range(data.holder_count)])
    with Client(profile_directory / ADMINISTRATOR_PROFILE_NAME) as client:
        cluster = client.get_cluster_status()
        job_id = client.create_job(job)
        upload_started_at = time.monotonic()
        upload_all(holders, job_id)
        upload_seconds = time.monotonic() - upload_started_at

        initial_metrics = collect_metrics(client, cluster.worker_indexes)
        read_cpu_seconds = get_coordinator_cpu_seconds or (lambda: 0.0)
        with inject_faults():
            initial_cpu_seconds = read_cpu_seconds()
            sealed_at = time.monotonic()
            seal_and_wait(client, job_id)
            succeeded_at = time.monotonic()
            results = download_all(holders, job_id)
            downloaded_at = time.monotonic()
            coordinator_cpu_seconds = read_cpu_seconds() - initial_cpu_seconds
        final_metrics = collect_metrics(client, initial_metrics.keys())
        tasks = client.list_tasks(job_id)

    comparisons = compare_with_reference(job_id, job, holders, results)
    mismatched_iterations = [comparison.iteration for comparison in comparisons if not comparison.is_identical]
    row_pass_count = data.row_count * (job.parameters.iteration_count + 1)
    return {
        "verified": not mismatched_iterations,
        "row_passes_per_second": row_pass_count / (downloaded_at - sealed_at),
        **summarize_workers(initial_metrics, final_metrics, coordinator_cpu_seconds, row_pass_count),
        "coordinator_cpu_seconds": coordinator_cpu_seconds if get_coordinator_cpu_seconds else None,
        "upload_seconds": upload_seconds,
        "seal_to_download_seconds": downloaded_at - sealed_at,
        "download_seconds": downloaded_at - succeeded_at,
        **summarize_tasks(tasks),
        "verification_seconds": time.monotonic() - downloaded_at,
        "mismatched_iterations": mismatched_iterations,
        "row_pass_count": row_pass_count,
        "row_count": data.row_count,
        "iteration_count": job.parameters.iteration_count,
        "holder_count": data.holder_count,
        "feature_count": data.feature_count,
        "cluster_count": data.cluster_count,
        "precision_bits": job.parameters.precision_bits,
        "seed": data.seed,
        "group_count": len(cluster.groups),
        "group_size": len(cluster.groups[0]),
    }


def measure_sealed_job(
    client: Client, job_id: str, baseline_file: Path | None, timeout_seconds: float
) -> dict[str, Any]:
    """Return the report of a job that other commands ran. The timed window is from the seal to its end or to now."""
    cluster = client.get_cluster_status()
    initial_metrics = dict.fromkeys(cluster.worker_indexes, EMPTY_METRICS)
    if baseline_file is not None:
        initial_metrics = read_json(baseline_file, dict[int, WorkerMetrics])
    final_metrics = collect_metrics(client, cluster.worker_indexes & initial_metrics.keys(), timeout_seconds)
    job = client.get_status(job_id)  # After the counters, which may wait for paused workers.
    if job.sealed_at is None or not (row_pass_count := job.completed_row_passes):
        raise RefusedError(f"job {job_id} has not finished a batch; its state is {job.state}")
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
        **summarize_tasks(client.list_tasks(job_id)),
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
