"""A job that starts from another job's final centers: the choice of that source, and the record of their copy."""

from collections.abc import Mapping

from msgspec.structs import replace

from coded_kmeans.api.job_references import parse_job_reference
from coded_kmeans.api.records import WarmStart
from coded_kmeans.api.requests import CreateJob
from coded_kmeans.coordinator.context import Context
from coded_kmeans.coordinator.state.audit import create_version_entry
from coded_kmeans.coordinator.state.catalog import JOB_PREFIX, TaskResult
from coded_kmeans.coordinator.state.job_names import list_matching_jobs
from coded_kmeans.coordinator.state.progress import JobProgress
from coded_kmeans.coordinator.state.start import HOME_GROUP_INDEX
from coded_kmeans.errors import NotFoundError, RefusedError
from coded_kmeans.lloyd.limits import check_same_coordinates


def _find_source(jobs: Mapping[str, JobProgress], id_or_name: str) -> JobProgress | None:
    """A name means the newest job that has it and has succeeded, so a failed night is skipped."""
    if source := jobs.get(id_or_name):
        if source.job.state != "succeeded":
            raise RefusedError(
                f"initial_centers_from_job: job {id_or_name} has no final centers; its state is {source.job.state}"
            )
        return source
    reference = parse_job_reference(id_or_name)
    matches = list_matching_jobs((each.job for each in jobs.values()), reference) if reference else []
    return next((jobs[job.job_id] for job in matches if job.state == "succeeded"), None)


async def plan_warm_start(context: Context, request: CreateJob) -> WarmStart | None:
    """Return None if the job starts from k-means++ or from a file."""
    if (id_or_name := request.initial_centers_from_job) is None:
        return None
    await context.view.refresh()
    if (source := _find_source(context.view.jobs, id_or_name)) is None:
        if not request.requires_source_job:
            return None
        raise NotFoundError(
            f"initial_centers_from_job: no job with the id or name {id_or_name!r} has succeeded; "
            'add initial_centers = "k-means++" to use that while there is none'
        )
    check_same_coordinates(request.parameters, source.job.parameters, f"job {source.job.job_id}")
    source.check_retained(source.job.committed_iteration)
    commit, holders = source.retained_commits[-1], sorted({manifest.holder for manifest in source.manifests})
    return WarmStart(
        source_job_id=source.job.job_id,
        centers=commit.centers[HOME_GROUP_INDEX],
        release=commit.find_flags(HOME_GROUP_INDEX),
        release_size=commit.release_size,
        holders=tuple(holders),
        column_digest=source.column_digest,
        counts=commit.counts,
        minimum_cluster_size=source.job.parameters.minimum_cluster_size,
        fallback=commit.fallback,
        is_fallback_from_file=source.start.is_fallback_from_file(),
        added_cluster_count=request.parameters.cluster_count - source.job.parameters.cluster_count,
        history=commit.history,
        history_holders=source.start.history_holders,
    )


async def record_copy(context: Context, result: TaskResult, fence: Mapping[str, int]) -> None:
    """Name the copy in the job's record, which outlasts a loss of the metadata: the source may be deleted."""
    key = JOB_PREFIX + result.key.job_id
    while True:
        await context.view.refresh()
        progress = context.view.jobs.get(result.key.job_id)
        if not progress or not (job := progress.job).warm_start or not job.is_copying_centers:
            return
        warm_start = replace(job.warm_start, copy_id=result.attempt_id)
        job = replace(job, warm_start=warm_start, state_version=job.state_version + 1)
        records = create_version_entry(context, progress.job, job)
        is_written = await context.catalog.write_job(job, progress.revision, records, fence)
        entry = await context.catalog.store.get(key)
        if not is_written and entry and entry.revision == progress.revision:
            return  # Another coordinator has the group's lease.


def describe_missing_source(context: Context, progress: JobProgress) -> str | None:
    """Return why the centers that the job has yet to copy no longer exist."""
    if not (source := progress.job.warm_start) or not progress.job.is_copying_centers:
        return None
    if source.source_job_id in context.view.tombstones:
        return f"job {source.source_job_id} was deleted before its centers were copied; create a new job"
    if not context.lost_objects.isdisjoint(source.object_names):
        return f"the final centers of job {source.source_job_id} are lost; create a job with another start"
    return None
