"""Whether a job is paused, and why."""

from coded_kmeans.api.records import JobRecord
from coded_kmeans.api.requests import JobState
from coded_kmeans.coordinator.context import Context


def get_public_state(job: JobRecord) -> JobState:
    return "running" if job.state == "open" and job.is_closed else job.state


def find_pause_reason(context: Context, job: JobRecord) -> str | None:
    """An open job is paused too if its seal is due or stored, and waits for the workers."""
    job_id = job.job_id
    latest = context.view.jobs.get(job_id) if job.accepts_uploads else None
    job = latest.job if latest else job  # Its cancellation or failure is unconfirmed, so it ends no pause.
    is_seal_due = latest and (
        job.is_closed or job.sealed_at or (job.cutoff and context.clock.has_extrapolated_time_passed(job.cutoff))
    )
    if get_public_state(job) != "running" and not is_seal_due:
        return None
    others = [record for index, record in context.view.coordinators.items() if index != context.index]
    for group_index in range(context.cluster.group_count):
        connected = [each for each in others if group_index in each.reachable_groups]
        if not context.has_quorum(group_index) and not connected:
            return context.describe_missing_quorum(group_index)
        is_writable_elsewhere = any(group_index not in each.unwritable_groups for each in connected)
        if not is_writable_elsewhere and (reason := context.describe_write_errors(group_index)):
            return reason
    stalls = [record.stalls[job_id] for record in context.view.coordinators.values() if job_id in record.stalls]
    return stalls[0] if stalls else None
