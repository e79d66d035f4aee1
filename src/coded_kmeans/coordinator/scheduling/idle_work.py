"""The open jobs for which a group may work ahead: by preparing masks, and by running speculative batches."""

from coded_kmeans.coordinator.context import Context
from coded_kmeans.coordinator.state.progress import JobProgress


def list_jobs_before_cutoff(context: Context) -> list[JobProgress]:
    """Return the jobs that accept uploads, or none while any job runs that is not paused."""
    jobs = context.view.jobs.values()
    paused_ids = {job_id for record in context.view.coordinators.values() for job_id in record.stalls}
    if any(each.job.state == "running" and each.job.job_id not in paused_ids for each in jobs):
        return []
    return [each for each in jobs if each.job.accepts_uploads]
