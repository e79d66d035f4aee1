"""The checks that an upload must pass to begin, and again to be validated. Every limit applies to one holder."""

from collections.abc import Iterable

from coded_kmeans.api.records import Manifest, check_column_digest, describe_excess_batches, find_column_digest
from coded_kmeans.api.upload_requests import BeginUpload, get_feature_digest
from coded_kmeans.coordinator.context import Context
from coded_kmeans.coordinator.state.progress import JobProgress
from coded_kmeans.coordinator.state.uploads.storage_checks import (
    check_free_disk,
    count_pending_result_bytes,
    count_staged_rows,
)
from coded_kmeans.errors import InvalidInputError
from coded_kmeans.lloyd.limits import check_job_limits
from coded_kmeans.planning.upload_limits import bound_batch_count, check_upload_rows

UPLOAD_CAPACITY = 8192
"""Per job. A holder may use as many as remain for the others, so at most half."""
MAXIMUM_UNFINISHED_COUNT = 64


def check_minimums(progress: JobProgress, holder: str, upload: BeginUpload) -> None:
    """Refuse minimums that the job cannot meet, or that differ from those of the holder's complete uploads."""
    job = progress.job
    upload.minimums.check_job(job.job_id, job.parameters)
    validating = (each.minimums for each in progress.validating_stagings if each.holder == holder)
    if (stored := progress.index.minimums.get(holder) or next(validating, upload.minimums)) != upload.minimums:
        raise InvalidInputError(
            f"this holder's uploads to job {job.job_id} have {stored}, and its profile has {upload.minimums}; "
            "withdraw them and upload them again"
        )


def check_exclusivity(progress: JobProgress, holder: str, upload: BeginUpload) -> None:
    """Unfinished uploads count, so at most one of several concurrent requests with `is_exclusive` begins."""
    if not upload.is_exclusive or progress.find_manifest(holder, upload.name):
        return
    kinds = {each.upload.name: "unfinished upload" for each in progress.active_stagings if each.holder == holder}
    kinds |= {each.name: "upload" for each in progress.manifests if each.holder == holder}
    for name, kind in kinds.items():
        if name != upload.name:
            raise InvalidInputError(
                f"job {progress.job.job_id} already has this holder's {kind} {name!r} with other rows; "
                "withdraw it, or pass --name (name=) to add these rows to it"
            )


def check_admission(progress: JobProgress, holder: str, upload: BeginUpload) -> None:
    """Compare `upload` with the job's other uploads. One that is being validated counts as if it were valid."""
    check_minimums(progress, holder, upload)
    job, name = progress.job, upload.name
    stagings = [each for each in progress.retained_stagings if (each.holder, each.upload.name) != (holder, name)]
    validating = [each for each in stagings if each.state == "validating"]
    lost = progress.find_manifest(holder, name)
    row_count = job.row_count + upload.row_count + sum(each.upload.row_count for each in validating)
    row_count -= lost.row_count if lost else 0
    check_job_limits(job.parameters, progress.layout.group, row_count)
    upload_count = len(progress.manifests) + len(validating) + (not lost)
    sizes = row_count, upload_count, job.segment_row_count, job.batch_block_limit
    if reason := describe_excess_batches(bound_batch_count(progress.layout, progress.cluster.group_count, *sizes)):
        raise InvalidInputError(f"upload {name!r}: {reason}")
    check_upload_rows(upload.row_count, job.segment_row_count)
    if (unfinished_count := sum(each.holder == holder for each in stagings)) >= MAXIMUM_UNFINISHED_COUNT:
        raise InvalidInputError(
            f"holder {holder!r} has reached the limit of {MAXIMUM_UNFINISHED_COUNT} unfinished uploads to job "
            f"{job.job_id}; finish or withdraw some"
        )
    if lost:
        return
    own_count = progress.index.upload_counts[holder] + unfinished_count
    if own_count >= max(UPLOAD_CAPACITY - len(progress.manifests) - len(stagings), 1):
        raise InvalidInputError(f"holder {holder!r} has reached its limit of {own_count} uploads to job {job.job_id}")
    if upload.column_digest:
        expected_digest = progress.column_digest or find_column_digest(each.upload for each in validating)
        check_column_digest(f"upload {name!r}", upload.column_digest, expected_digest)
    if (feature_digest := get_feature_digest(upload.content_digest)) and not upload.allow_duplicate:
        manifest = progress.index.by_content.get((holder, feature_digest))
        names = [manifest.name] if manifest else []
        names += [
            each.upload.name
            for each in validating
            if (each.holder, get_feature_digest(each.upload.content_digest)) == (holder, feature_digest)
        ]
        if names:
            raise InvalidInputError(upload.describe_duplicate(names[0]))
        _check_comparable(upload, [each for each in progress.manifests if each.holder == holder])
        _check_comparable(upload, [each.upload for each in validating if each.holder == holder])


def _check_comparable(upload: BeginUpload, others: Iterable[Manifest | BeginUpload]) -> None:
    """Refuse what may repeat one of the holder's `others` whose digest is under a key that the holder has lost."""
    for other in others:
        if other.row_count == upload.row_count and other.key_id not in (None, upload.key_id):
            raise InvalidInputError(
                f"upload {upload.name!r} may repeat upload {other.name!r} to job {upload.job_id}, which has as many "
                "rows and was made with another key; withdraw that one, or pass --allow-duplicate "
                "(allow_duplicate=True) if their rows differ"
            )


def _count_held_bytes(jobs: Iterable[JobProgress], holder: str, group_index: int) -> int:
    """Return the size of one worker's shares of the holder's rows in all jobs, the unfinished uploads included."""
    return sum(
        progress.layout.count_segment_bytes(progress.row_counts[holder, group_index])
        for progress in jobs
        if progress.job.state != "succeeded"
    )


def _count_added_bytes(progress: JobProgress, holder: str, name: str, group_index: int, row_count: int) -> int:
    """Return the space for `row_count` rows and their results, less that of the upload `name` that they replace."""
    staging, lost = progress.find_staging(holder, name), progress.find_manifest(holder, name)
    added_count = max(row_count - count_staged_rows([staging] if staging else [], group_index), 0)
    lost_count = sum(each.row_count for each in lost.segments if each.group_index == group_index) if lost else 0
    return (
        progress.layout.count_segment_bytes(added_count)
        + count_pending_result_bytes(progress, group_index, added_count - lost_count)
        - count_pending_result_bytes(progress, group_index)
    )


def allocate_segments(
    context: Context, progress: JobProgress, holder: str, row_count: int, name: str = ""
) -> tuple[tuple[int, int], ...]:
    """Give each segment to the group with the fewest rows. Return its group index and row count.

    Afterwards the holder's rows occupy no more disk than remains free, so every other holder still finds space.
    """
    layout, segment_row_count = progress.layout, progress.job.segment_row_count
    jobs = list((context.view.jobs | {progress.job.job_id: progress}).values())  # It may be ahead of the view.
    loads = [0] * context.cluster.group_count
    for (_, group_index), count in progress.row_counts.items():
        loads[group_index] += count
    previous_loads, segments = list(loads), []
    for start in range(0, row_count, segment_row_count):
        segments.append((loads.index(min(loads)), min(segment_row_count, row_count - start)))
        loads[segments[-1][0]] += segments[-1][1]
    for group_index, (load, previous_load) in enumerate(zip(loads, previous_loads, strict=True)):
        if added_count := load - previous_load:
            held_bytes = _count_held_bytes(jobs, holder, group_index) + layout.count_segment_bytes(added_count)
            added_bytes = _count_added_bytes(progress, holder, name, group_index, added_count)
            check_free_disk(context, group_index, added_bytes, held_bytes, holder, jobs)
    return tuple(segments)
