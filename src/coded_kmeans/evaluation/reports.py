"""Aggregation of worker metrics and task timings into the benchmark's report."""

from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from typing import Any

import numpy as np

from coded_kmeans.api.requests import TaskTiming
from coded_kmeans.api.worker_requests import StageMetrics, WorkerMetrics
from coded_kmeans.errors import UnavailableError

EMPTY_METRICS = WorkerMetrics(
    cpu_seconds=0.0, peak_memory_bytes=0, open_file_count=0, sent_bytes=0, stages={}, started_at=0.0
)


def summarize_workers(
    initial_metrics: Mapping[int, WorkerMetrics],
    final_metrics: Mapping[int, WorkerMetrics],
    coordinator_cpu_seconds: float,
    row_pass_count: int,
) -> dict[str, Any]:
    """Summarize the differences between two snapshots, over the workers that are in both.

    A restarted worker counts from its restart, so its earlier work is missing from the totals.
    """
    measured_workers = sorted(initial_metrics.keys() & final_metrics.keys())
    restarted_workers = [
        index for index in measured_workers if initial_metrics[index].started_at != final_metrics[index].started_at
    ]
    pairs = [
        (EMPTY_METRICS if index in restarted_workers else initial_metrics[index], final_metrics[index])
        for index in measured_workers
    ]
    if not pairs:
        raise UnavailableError("no worker reported its metrics both before and after the job")
    stages: defaultdict[str, StageMetrics] = defaultdict(StageMetrics)
    for initial, final in pairs:
        for name, stage in final.stages.items():
            initial_stage = initial.stages.get(name, StageMetrics())
            stages[name].seconds += stage.seconds - initial_stage.seconds
            stages[name].sent_bytes += stage.sent_bytes - initial_stage.sent_bytes
    worker_cpu_seconds = sum(final.cpu_seconds - initial.cpu_seconds for initial, final in pairs)
    return {
        "bytes_per_row_pass": sum(final.sent_bytes - initial.sent_bytes for initial, final in pairs) / row_pass_count,
        "core_seconds_per_row_pass": (worker_cpu_seconds + coordinator_cpu_seconds) / row_pass_count,
        "peak_worker_bytes": max(final.peak_memory_bytes for _, final in pairs),
        "max_open_file_count": max(final.open_file_count for _, final in pairs),
        "repair_bytes": sum(stage.sent_bytes for name, stage in stages.items() if name.startswith("repair/")),
        "stages": {
            name: {
                "mean_worker_seconds": stage.seconds / len(pairs),
                "sent_bytes": stage.sent_bytes,
                "bytes_per_row_pass": stage.sent_bytes / row_pass_count,
            }
            for name, stage in sorted(stages.items())
        },
        "measured_worker_count": len(pairs),
        "restarted_workers": restarted_workers,
        "worker_cpu_seconds": worker_cpu_seconds,
    }


def count_preparation_bytes(
    initial_metrics: Mapping[int, WorkerMetrics], final_metrics: Mapping[int, WorkerMetrics]
) -> float:
    """Return the traffic between two snapshots, less the payload of all attempts that prepare no masks."""
    summary = summarize_workers(initial_metrics, final_metrics, 0.0, row_pass_count=1)
    other_bytes = sum(
        stage["sent_bytes"] for name, stage in summary["stages"].items() if not name.startswith("prepare/")
    )
    return float(summary["bytes_per_row_pass"] - other_bytes)


def summarize_tasks(tasks: Sequence[TaskTiming]) -> dict[str, Any]:
    """Only the metadata store has timings, so a job that was recovered from the workers may have none."""
    batches = [task for task in tasks if task.kind == "assign"]
    batch_seconds = [batch.finished_at - batch.started_at for batch in batches]
    return {
        "pass_seconds": _compute_spans(batches),
        "update_seconds": _compute_spans(task for task in tasks if task.kind in ("gather", "update", "scatter")),
        "batch_count": len(batches),
        "repeated_run_count": sum(task.repeated_run_count for task in tasks),
        "median_batch_seconds": float(np.median(batch_seconds)) if batches else None,
        "p99_batch_seconds": float(np.percentile(batch_seconds, 99)) if batches else None,
        "max_batch_seconds": max(batch_seconds, default=None),
    }


def _compute_spans(tasks: Iterable[TaskTiming]) -> list[float]:
    """Return the seconds from the first start to the last finish of each pass index."""
    tasks_by_pass = defaultdict(list)
    for task in tasks:
        tasks_by_pass[task.pass_index].append(task)
    return [
        max(task.finished_at for task in pass_tasks) - min(task.started_at for task in pass_tasks)
        for _, pass_tasks in sorted(tasks_by_pass.items())
    ]
