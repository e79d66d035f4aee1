"""The job that a name refers to (journal/job-names.md). Pure functions of the job records."""

from collections.abc import Callable, Iterable
from datetime import UTC, datetime, time

from coded_kmeans.api.job_references import (
    LATEST_JOB_NAME,
    NIGHT_SECONDS,
    JobAction,
    NameReference,
    compute_job_date,
    describe_job,
    format_timestamp,
)
from coded_kmeans.api.records import JobRecord
from coded_kmeans.errors import InvalidInputError, NotFoundError, RefusedError

LISTED_JOB_COUNT = 4
"""The limit for the jobs that an error message names."""


def list_matching_jobs(jobs: Iterable[JobRecord], reference: NameReference) -> list[JobRecord]:
    """Return the matches, newest first. LATEST_JOB_NAME matches every job, unless a job has that name."""
    ordered = sorted(jobs, key=lambda job: job.order_key, reverse=True)
    named = [job for job in ordered if job.name == reference.name]
    matches = named or (ordered if reference.name == LATEST_JOB_NAME else [])
    return [job for job in matches if reference.job_date in (None, compute_job_date(job))]


def select_job(jobs: list[JobRecord], reference: NameReference, action: JobAction | None) -> JobRecord:
    """Return the newest match. Raise InvalidInputError if `action` could also be meant for an earlier one."""
    if not (matches := list_matching_jobs(jobs, reference)):
        others = list_matching_jobs(jobs, NameReference(reference.name, None))
        hint = f"; a job's date is that of its original cutoff in UTC, and other dates have {_describe_jobs(others)}"
        raise NotFoundError(f"no job has the id or name '{reference}'{hint if others else ''}")
    newest, *earlier = matches
    # LATEST_JOB_NAME states which job is meant, unless it is a job's own name.
    if action and newest.name == reference.name and (others := _list_other_targets(earlier, action)):
        is_date_unique = len({compute_job_date(job) for job in (newest, *others)}) > len(others)
        raise InvalidInputError(
            f"'{reference}' is ambiguous, so nothing was changed: it matches {_describe_jobs([newest, *others])}; "
            f"pass {'NAME@YYYY-MM-DD or ' if is_date_unique else ''}the job id"
        )
    return newest


def check_final_reference(reference: NameReference, job: JobRecord, has_time_passed: Callable[[float], bool]) -> None:
    """Raise InvalidInputError if `reference`, which means `job`, could mean another job after its deletion.

    No job is created with a date that has ended, so only a name with such a date is final.
    """
    date_end = datetime.combine(compute_job_date(job), time.max, UTC).timestamp()
    if not reference.job_date or reference.name == LATEST_JOB_NAME or not has_time_passed(date_end):
        raise InvalidInputError(
            f"nothing was deleted: '{reference}' means {describe_job(job)} now, but a repeated command could delete "
            f"another job; pass the job id {job.job_id}, or NAME@YYYY-MM-DD once that date has ended in UTC"
        )


def select_current_job(
    jobs: list[JobRecord], reference: NameReference, action: JobAction, get_time: Callable[[], float]
) -> JobRecord:
    """Return the newest match, unless it is so old that a bare name is probably meant for a job that is yet to come."""
    job = select_job(jobs, reference, action=None)
    if reference.job_date or job.ended_at is None:
        return job
    window_end = 0.0 if job.is_end_estimated else job.ended_at + job.window_seconds
    if get_time() < max((job.sealed_at or job.ended_at) + NIGHT_SECONDS, window_end):
        return job
    message = (
        f"'{reference}' names no current job: the newest is {describe_job(job)}, which ended at "
        f"{format_timestamp(job.ended_at)}; for that job, pass its id or NAME@YYYY-MM-DD"
    )
    if action == "participate":
        raise NotFoundError(message)
    is_recurring = job.cutoff is not None or len(list_matching_jobs(jobs, reference)) > 1
    if is_recurring and job.name == reference.name:
        raise RefusedError(message)
    return job


def _list_other_targets(earlier_jobs: list[JobRecord], action: JobAction) -> list[JobRecord]:
    """Return those of `earlier_jobs`, which are ordered newest first, that `action` could be meant for."""
    if action == "delete":
        return earlier_jobs
    if action == "upload":
        return []
    if action == "withdraw":
        return [job for job in earlier_jobs if job.accepts_uploads]
    targets, is_superseded = [], False
    for job in earlier_jobs:
        is_superseded |= job.state == "succeeded"
        is_resumable = (job.state == "failed" and job.row_count > 0) or (
            action == "retry" and job.state == "cancelled" and job.sealed_at is not None
        )
        if job.state in ("open", "running") or (is_resumable and not is_superseded):
            targets.append(job)
    return targets


def _describe_jobs(jobs: list[JobRecord]) -> str:
    remainder = f" and {len(jobs) - LISTED_JOB_COUNT} more" if len(jobs) > LISTED_JOB_COUNT else ""
    return ", ".join(map(describe_job, jobs[:LISTED_JOB_COUNT])) + remainder
