"""The phases of `benchmark`, with their progress on stderr. `measure_job` needs only the profiles of a cluster."""

import time
from collections.abc import Callable
from contextlib import AbstractContextManager, nullcontext
from pathlib import Path
from typing import Any

import psutil

from coded_kmeans.cli.output.progress import show_progress
from coded_kmeans.client.job_file import JobSpec
from coded_kmeans.client.sync_client import Client
from coded_kmeans.client.synthetic import SyntheticData
from coded_kmeans.errors import InvalidInputError
from coded_kmeans.evaluation.comparison import compare_with_reference
from coded_kmeans.evaluation.holders import (
    ADMINISTRATOR_PROFILE_NAME,
    create_holders,
    download_all,
    seal_and_wait,
    upload_all,
    wait_for_masks,
)
from coded_kmeans.evaluation.local_cluster import LocalClusterOptions
from coded_kmeans.evaluation.metrics import collect_metrics
from coded_kmeans.evaluation.pauses import PauseSchedule
from coded_kmeans.evaluation.reports import count_preparation_bytes, summarize_tasks, summarize_workers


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
    If `job` has an `expected_row_count`, the seal waits for its masks, in another context of `inject_faults`.
    """
    holders = create_holders(profile_directory, [data.get_source(index) for index in range(data.holder_count)])
    with Client(profile_directory / ADMINISTRATOR_PROFILE_NAME) as client:
        cluster = client.get_cluster_status()
        has_masks = job.parameters.expected_row_count is not None
        idle_metrics = collect_metrics(client, cluster.worker_indexes) if has_masks else {}
        job_id = client.create_job(job)
        upload_started_at = time.monotonic()
        upload_all(holders, job_id, show_progress)
        upload_seconds = time.monotonic() - upload_started_at
        if has_masks:
            with inject_faults():
                wait_for_masks(client, job_id, show_progress)
            masks = wait_for_masks(client, job_id, show_progress)  # Includes the workers that have just resumed.
            preparation_seconds = time.monotonic() - upload_started_at

        initial_metrics = collect_metrics(client, cluster.worker_indexes)
        read_cpu_seconds = get_coordinator_cpu_seconds or (lambda: 0.0)
        with inject_faults():
            initial_cpu_seconds = read_cpu_seconds()
            sealed_at = time.monotonic()
            seal_and_wait(client, job_id, show_progress)
            succeeded_at = time.monotonic()
            results = download_all(holders, job_id, show_progress)
            downloaded_at = time.monotonic()
            coordinator_cpu_seconds = read_cpu_seconds() - initial_cpu_seconds
        final_metrics = collect_metrics(client, initial_metrics.keys())
        tasks = client.list_tasks(job_id)

    comparisons = compare_with_reference(job_id, job, holders, results, show_progress)
    mismatched_iterations = [comparison.iteration for comparison in comparisons if not comparison.is_identical]
    row_pass_count = data.row_count * (job.parameters.iteration_count + 1)
    mask_report = {}
    if has_masks:
        mask_report = {
            "preparation_seconds": preparation_seconds,
            "preparation_bytes_per_row_pass": count_preparation_bytes(idle_metrics, initial_metrics) / row_pass_count,
            "mask_worker_bytes": masks.worker_bytes,
            "prepared_mask_coverage": masks.coverage,
            "mask_coverage": sum(task.row_count for task in tasks if task.used_masks) / row_pass_count,
        }
    return {
        "verified": not mismatched_iterations,
        "row_passes_per_second": row_pass_count / (downloaded_at - sealed_at),
        **summarize_workers(initial_metrics, final_metrics, coordinator_cpu_seconds, row_pass_count),
        "coordinator_cpu_seconds": coordinator_cpu_seconds if get_coordinator_cpu_seconds else None,
        "upload_seconds": upload_seconds,
        **mask_report,
        "seal_to_download_seconds": downloaded_at - sealed_at,
        "download_seconds": downloaded_at - succeeded_at,
        **summarize_tasks(tasks),
        "verification_seconds": time.monotonic() - downloaded_at,
        "mismatched_iterations": mismatched_iterations,
        "withheld_clusters": results[0].withheld_clusters,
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


def run_local_benchmark(
    options: LocalClusterOptions, data: SyntheticData, job: JobSpec, pauses: PauseSchedule
) -> dict[str, Any]:
    options.check_job(job, data.row_count)
    if pauses.worker_count > options.fault_threshold:
        raise InvalidInputError(
            f"--paused-workers must be at most --fault-threshold ({options.fault_threshold}), "
            f"got {pauses.worker_count}: a group could lose its quorum"
        )
    if pauses.interval_seconds is not None and pauses.worker_count == 0:
        raise InvalidInputError("--pause-seconds requires --paused-workers")
    started_at = time.monotonic()
    with options.start_cluster(data.holder_count, show_progress) as cluster:
        startup_seconds = time.monotonic() - started_at
        statuses = cluster.get_processes()
        workers, coordinators = (
            [psutil.Process(status.pid) for status in statuses[role] if status.pid is not None]
            for role in ("workers", "coordinators")
        )
        report = measure_job(
            cluster.directory / "profiles",
            data,
            job,
            inject_faults=lambda: pauses.pause_workers(workers),
            get_coordinator_cpu_seconds=lambda: sum(sum(process.cpu_times()[:2]) for process in coordinators),
        )
    return report | {
        "worker_count": options.worker_count,
        "privacy_threshold": options.privacy_threshold,
        "fault_threshold": options.fault_threshold,
        "paused_worker_count": pauses.worker_count,
        "pause_seconds": pauses.interval_seconds,
        "startup_seconds": startup_seconds,
    }
