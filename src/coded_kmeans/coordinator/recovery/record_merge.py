"""Finds the records that workers hold and the metadata lacks, and computes the writes that add them.

Workers store a record only after its transaction, so such a record proves that the metadata has lost writes.
"""

from collections.abc import Awaitable, Callable, Collection
from typing import TypeAlias

from msgspec.structs import replace

from coded_kmeans.api.migrations import decode_commit
from coded_kmeans.api.objects import format_object_name, list_suffixes, parse_object_name
from coded_kmeans.api.records import (
    CLUSTER_SCOPE,
    JobRecord,
    Manifest,
    Seal,
    Withdrawal,
    decode_record,
    format_commit_name,
    format_job_name,
    format_manifest_name,
    format_placement_name,
    list_revocation_ids,
)
from coded_kmeans.coordinator.context import Context
from coded_kmeans.coordinator.state.catalog import (
    JOB_PREFIX,
    PLACEMENT_KEY,
    REVOCATION_PREFIX,
    TOMBSTONE_PREFIX,
    Placement,
    format_commit_key,
    format_data_prefix,
    format_manifest_key,
)
from coded_kmeans.coordinator.state.progress import JobProgress
from coded_kmeans.coordinator.state.uploads.staging import Staging
from coded_kmeans.coordinator.state.view import MetadataView

REVOCATION_SCOPE = "revocations"

RecordReader: TypeAlias = Callable[[str], Awaitable[bytes]]
"""Fetches the encoded record with an object name from a worker."""
Writes: TypeAlias = dict[str, object | None]
"""In the order in which they must be applied."""


def _is_job_record_lost(progress: JobProgress | None, name: str) -> bool:
    job_id, kind, suffix = parse_object_name(name)
    if progress is None:
        return kind == "job" or name == format_commit_name(job_id, 0)
    job = progress.job
    if kind == "commit":
        return int(suffix) == (0 if job.sealed_at is None else job.committed_iteration + 1)
    if kind == "job":
        return job.state != "succeeded" and int(suffix) > job.state_version
    return job.sealed_at is None and name not in progress.manifest_names


def find_lost_scopes(view: MetadataView, names: Collection[str]) -> set[str]:
    """Return the job ids, CLUSTER_SCOPE (the placement) and REVOCATION_SCOPE, if `view` lacks one of their `names`."""
    scopes = set()
    for name in names:
        scope, kind, suffix = parse_object_name(name)
        if kind == "placement":
            is_lost = int(suffix) < len(view.placement.spare_workers)
        elif kind == "revocation":
            scope, is_lost = REVOCATION_SCOPE, suffix not in view.revocation_ids
        elif kind == "tombstone":
            scope, is_lost = suffix, suffix not in view.tombstones or suffix in view.stored_jobs
        else:
            is_lost = scope not in view.tombstones and _is_job_record_lost(view.stored_jobs.get(scope), name)
        if is_lost:
            scopes.add(scope)
    return scopes


def merge_revocations(names: Collection[str]) -> Writes:
    return {REVOCATION_PREFIX + each: True for each in list_revocation_ids(names)}


async def merge_placement(names: Collection[str], fetch_record: RecordReader) -> Writes:
    """Each replacement uses up a spare, so the latest placement has the fewest."""
    spare_count = min(map(int, list_suffixes(names, CLUSTER_SCOPE, "placement")))
    return {PLACEMENT_KEY: decode_record(await fetch_record(format_placement_name(spare_count)), Placement)}


async def _merge_manifests(
    job: JobRecord, known: tuple[Manifest, ...], names: Collection[str], fetch_record: RecordReader
) -> tuple[Manifest, ...]:
    job_id, withdrawn_ids = job.job_id, job.withdrawn_ids
    lost_names = {format_object_name(job_id, "manifest", suffix) for suffix in list_suffixes(names, job_id, "manifest")}
    lost_names -= {format_manifest_name(job_id, manifest) for manifest in known}
    lost = [decode_record(await fetch_record(name), Manifest) for name in sorted(lost_names)]
    merged: list[Manifest] = []
    for manifest in [*known, *sorted(lost, key=lambda manifest: manifest.sequence)]:
        if manifest.upload_id not in withdrawn_ids:
            # The workers' copies are immutable, so a lower `sequence` would sort a later upload before them.
            merged.append(replace(manifest, sequence=max(manifest.sequence, merged[-1].sequence + 1 if merged else 0)))
    return tuple(merged)


def _remove_superseded(job: JobRecord, manifests: tuple[Manifest, ...]) -> tuple[JobRecord, tuple[Manifest, ...]]:
    """Workers may hold the manifest that replaced a lost upload, and not yet the withdrawal of the same transaction."""
    latest = {(each.holder, each.name): each for each in sorted(manifests, key=lambda each: each.version)}
    for manifest in manifests:
        if latest[manifest.holder, manifest.name] is not manifest:
            job = job.add_withdrawal(Withdrawal.create(manifest, is_superseded=True))
    return job, tuple(each for each in manifests if latest[each.holder, each.name] is each)


async def merge_job(context: Context, job_id: str, names: Collection[str], fetch_record: RecordReader) -> Writes:
    """Return the writes for one job. Its JobRecord is last, and makes the other writes visible."""
    catalog, progress = context.catalog, context.view.stored_jobs.get(job_id)
    if job_id in list_suffixes(names, CLUSTER_SCOPE, "tombstone"):
        data_keys = [entry.key for entry in await catalog.store.get_range(format_data_prefix(job_id))]
        return {**dict.fromkeys(data_keys), TOMBSTONE_PREFIX + job_id: context.get_time(), JOB_PREFIX + job_id: None}

    versions: list[JobRecord] = [progress.job] if progress else []
    if state_versions := list_suffixes(names, job_id, "job"):
        latest_name = format_job_name(job_id, max(map(int, state_versions)))
        versions.append(decode_record(await fetch_record(latest_name), JobRecord))
    seal: Seal | None = None
    if progress and progress.job.sealed_at is not None:
        seal = Seal(progress.job, progress.manifests)
    elif format_commit_name(job_id, 0) in names:
        seal = decode_record(await fetch_record(format_commit_name(job_id, 0)), Seal)
    job = max([*versions, seal.job] if seal else versions, key=lambda version: version.state_version)

    known_manifests = progress.manifests if progress else ()
    manifests = seal.manifests if seal else await _merge_manifests(job, known_manifests, names, fetch_record)
    job, manifests = _remove_superseded(job, manifests)
    manifest_entries = await catalog.store.get_range(format_data_prefix(job_id, "manifest/"))
    writes: Writes = dict.fromkeys(entry.key for entry in manifest_entries)
    writes |= {format_manifest_key(job_id, each.holder, each.name): each for each in manifests}
    ended_ids = job.withdrawn_ids | {manifest.upload_id for manifest in manifests}
    for staging in await catalog.read_records(format_data_prefix(job_id, "staging/"), Staging):
        if staging.state != "discarded" and (seal or staging.upload_id in ended_ids):
            writes[staging.format_key()] = None
    iteration = progress.job.committed_iteration if progress else 0
    while seal and format_commit_name(job_id, iteration + 1) in names:
        iteration += 1
        data = await fetch_record(format_commit_name(job_id, iteration))
        writes[format_commit_key(job_id, iteration)] = decode_commit(data, seal.job)

    if iteration == job.parameters.iteration_count:
        job = replace(job, state="succeeded", reason=None, suspect_sequences=(), ended_at=context.get_time())
    elif job.state in ("open", "running"):
        job = replace(job, state="running" if seal else "open")
    writes[JOB_PREFIX + job_id] = replace(
        job,
        row_count=sum(manifest.row_count for manifest in manifests),
        upload_count=manifests[-1].sequence + 1 if manifests else 0,
        batch_sizes=seal.job.batch_sizes if seal else (),
        sealed_at=seal.job.sealed_at if seal else None,
        withdrawals=(seal.job if seal else job).withdrawals,
        committed_iteration=iteration,
    )
    return writes
