"""A coordinator's metrics."""

from collections import Counter
from collections.abc import Iterator

from coded_kmeans.coordinator.context import Context
from coded_kmeans.coordinator.state.participants import select_participants
from coded_kmeans.coordinator.state.progress import JobProgress
from coded_kmeans.service.monitoring import Sample


def collect_samples(context: Context, last_creation_time: float) -> Iterator[Sample]:
    """`last_creation_time` covers deleted jobs, but not those of release 0.1.0 or of a recovery from the workers."""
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
    if context.view.is_reconciled:
        creation_times = [progress.job.created_at for progress in context.view.jobs.values()]
        yield Sample("last_job_creation_timestamp_seconds", max([last_creation_time, *creation_times]))
    for progress in context.view.jobs.values():
        yield from _collect_job_samples(progress)


def _collect_job_samples(progress: JobProgress) -> Iterator[Sample]:
    job, labels = progress.job, {"job_id": progress.job.job_id}
    if job.accepts_uploads and job.cutoff is not None:
        yield Sample("job_cutoff_timestamp_seconds", job.cutoff, labels)
        participants = select_participants(job, progress.manifests)
        yield Sample("job_holders_below_minimum", participants.missing_count, labels)
        for holder in participants.missing_holders:
            yield Sample("job_missing_holder", 1, {**labels, "holder": holder})
    elif job.state == "running" and job.sealed_at is not None:
        row_pass_count = job.row_count * (job.parameters.iteration_count + 1)
        yield Sample("job_progress_ratio", progress.completed_row_passes / row_pass_count, labels)
        yield Sample("job_window_end_timestamp_seconds", job.sealed_at + job.window_seconds, labels)
    elif job.state == "failed" and job.ended_at is not None:
        yield Sample("job_failure_timestamp_seconds", job.ended_at, labels)
