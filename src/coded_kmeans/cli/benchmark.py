"""Measurement of one verified job on a running cluster. It needs only profiles, so the cluster may be remote."""

import time
from collections.abc import Callable, Set
from contextlib import AbstractContextManager, nullcontext
from pathlib import Path
from typing import Any

from coded_kmeans.api.requests import WorkerMetrics
from coded_kmeans.cli.benchmark_report import summarize_tasks, summarize_workers
from coded_kmeans.cli.comparison import compare_with_reference
from coded_kmeans.cli.holders import ADMINISTRATOR_PROFILE_NAME, create_holders, download_all, seal_and_wait, upload_all
from coded_kmeans.client.job_file import JobSpec
from coded_kmeans.client.sync_client import Client
from coded_kmeans.client.synthetic import SyntheticData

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
        groups = client.get_cluster_status().groups
        job_id = client.create_job(job)
        upload_started_at = time.monotonic()
        upload_all(holders, job_id)
        upload_seconds = time.monotonic() - upload_started_at

        initial_metrics = client.get_worker_metrics()
        read_cpu_seconds = get_coordinator_cpu_seconds or (lambda: 0.0)
        with inject_faults():
            initial_cpu_seconds = read_cpu_seconds()
            sealed_at = time.monotonic()
            seal_and_wait(client, job_id)
            succeeded_at = time.monotonic()
            results = download_all(holders, job_id)
            downloaded_at = time.monotonic()
            coordinator_cpu_seconds = read_cpu_seconds() - initial_cpu_seconds
        final_metrics = _collect_metrics(client, initial_metrics.keys())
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
        "group_count": len(groups),
        "group_size": len(groups[0]),
    }


def _collect_metrics(client: Client, worker_indexes: Set[int]) -> dict[int, WorkerMetrics]:
    """Return the earliest metrics of each worker. A resumed worker is queried only after its next heartbeat."""
    deadline = time.monotonic() + METRICS_TIMEOUT_SECONDS
    metrics = client.get_worker_metrics()
    while worker_indexes - metrics.keys() and time.monotonic() < deadline:
        time.sleep(METRICS_POLL_SECONDS)
        metrics = client.get_worker_metrics() | metrics
    return metrics
