"""A coordinator's metrics."""

from collections import Counter
from collections.abc import Iterator

from coded_kmeans.coordinator.context import Context
from coded_kmeans.service.monitoring import Sample


def collect_samples(context: Context) -> Iterator[Sample]:
    for group_index in range(context.cluster.group_count):
        yield Sample("quorum_margin", context.get_quorum_margin(group_index), {"group": str(group_index)})
        inconsistency_count = context.suspects.inconsistency_counts[group_index]
        yield Sample("inconsistent_attempts_total", inconsistency_count, {"group": str(group_index)})
    for worker_index in sorted(context.suspects.suspect_workers):
        yield Sample("suspect_worker", 1, {"worker": str(worker_index)})
    for worker_index in sorted(context.suspects.excluded_workers):
        yield Sample("excluded_worker", 1, {"worker": str(worker_index)})
    for name, skew_seconds in context.clock.measure_skews().items():
        yield Sample("clock_skew_seconds", skew_seconds, {"clock": name})
    yield Sample("stalled_tasks", len(context.stalls))
    yield Sample("revocations", len(context.view.revocation_ids))
    job_counts = Counter(progress.job.state for progress in context.view.jobs.values())
    for state in ("open", "running", "succeeded", "failed", "cancelled"):
        yield Sample("jobs", job_counts[state], {"state": state})
    for job_id, progress in context.view.jobs.items():
        if (job := progress.job).state == "running" and job.sealed_at is not None:
            labels, row_pass_count = {"job_id": job_id}, job.row_count * (job.parameters.iteration_count + 1)
            yield Sample("job_progress_ratio", progress.completed_row_passes / row_pass_count, labels)
            yield Sample("job_window_end_timestamp_seconds", job.sealed_at + job.window_seconds, labels)
