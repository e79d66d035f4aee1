"""The open jobs for which a group may work ahead: by preparing masks, and by running speculative batches."""

from coded_kmeans.coordinator.context import Context
from coded_kmeans.coordinator.state.progress import JobProgress


def has_advancing_job(context: Context) -> bool:
    """Return whether any job runs that is not paused."""
    paused_ids = {job_id for record in context.view.coordinators.values() for job_id in record.stalls}
    return any(each.job.state == "running" and each.job.job_id not in paused_ids for each in context.view.jobs.values())


def list_jobs_before_cutoff(context: Context) -> list[JobProgress]:
    """Return the jobs that accept uploads, or none while a job advances."""
    return (
        [] if has_advancing_job(context) else [each for each in context.view.jobs.values() if each.job.accepts_uploads]
    )
