"""Computes the writes that make the metadata agree with the workers' records.

Of two records that contradict each other, the one on more workers wins. The store's own version only decides a tie.
"""

from collections import Counter
from collections.abc import Container, Mapping
from typing import TypeAlias

from msgspec.structs import replace

from coded_kmeans.api.migrations import decode_commit
from coded_kmeans.api.objects import parse_object_name
from coded_kmeans.api.record_versions import (
    RecordVersion,
    compute_record_digest,
    copy_run_state,
    create_seal,
    extends_job,
)
from coded_kmeans.api.records import CLUSTER_SCOPE, Commit, JobRecord, Manifest, Seal, Withdrawal, decode_record
from coded_kmeans.api.result_transfers import ResultTransfer
from coded_kmeans.coordinator.context import Context
from coded_kmeans.coordinator.recovery.placement_merge import select_placement
from coded_kmeans.coordinator.recovery.record_reader import RecordReader
from coded_kmeans.coordinator.recovery.record_table import RecordBitmaps
from coded_kmeans.coordinator.state.audit import create_version_entry
from coded_kmeans.coordinator.state.catalog import (
    JOB_PREFIX,
    PLACEMENT_KEY,
    READMISSION_PREFIX,
    REVOCATION_PREFIX,
    TOMBSTONE_PREFIX,
    Placement,
    format_commit_key,
    format_data_prefix,
    format_manifest_key,
)
from coded_kmeans.coordinator.state.cluster.suspects import format_suspect_key
from coded_kmeans.coordinator.state.job_loader import format_transfer_key
from coded_kmeans.coordinator.state.progress import JobProgress
from coded_kmeans.coordinator.state.uploads.staging import Staging, discard_staging
from coded_kmeans.coordinator.state.view import MetadataView
from coded_kmeans.errors import UnavailableError
from coded_kmeans.mpc.runtime.messages import build_bitmap

Writes: TypeAlias = dict[str, object | None]
"""In the order in which they must be applied."""


class Votes:
    """The replicas of the records of one scope. `expected` has the store's versions."""

    def __init__(self, bitmaps: RecordBitmaps, expected: Container[RecordVersion] = ()) -> None:
        self.bitmaps, self._expected = bitmaps, expected

    def list_versions(self, kind: str) -> list[tuple[str, RecordVersion]]:
        """Return the suffix and the version of each record of `kind`."""
        parts = ((parse_object_name(version.name), version) for version in sorted(self.bitmaps))
        return [(suffix, version) for (_, each_kind, suffix), version in parts if each_kind == kind]

    def select_versions(self, kind: str, workers: int = -1) -> dict[str, RecordVersion]:
        """Return by suffix the version that most of the workers in the bitmap hold."""
        versions = [each for each in self.list_versions(kind) if self.bitmaps[each[1]] & workers]
        versions.sort(key=lambda each: ((self.bitmaps[each[1]] & workers).bit_count(), each[1] in self._expected))
        return dict(versions)

    def get_latest_bitmaps(self, kind: str) -> dict[RecordVersion, int]:
        """Return the workers whose latest record of `kind` each version is, starting with the latest version."""
        bitmaps, seen, sign = {}, 0, 1 if kind == "placement" else -1  # A placement's suffix is its rank.
        for _, version in sorted(self.list_versions(kind), key=lambda each: sign * int(each[0])):
            if bitmap := self.bitmaps[version] & ~seen:
                bitmaps[version], seen = bitmap, seen | bitmap
        return bitmaps


async def merge_cluster(context: Context, votes: Votes, reader: RecordReader, is_outdated: bool) -> Writes:
    writes: Writes = {REVOCATION_PREFIX + each: True for each in votes.select_versions("revocation")}
    for each in sorted(votes.select_versions("readmission").keys() - set(context.view.readmission_ids)):
        writes |= {format_suspect_key(int(each.partition("-")[0])): None, READMISSION_PREFIX + each: True}
    bitmaps = votes.get_latest_bitmaps("placement")
    placements: Counter[Placement] = Counter()
    for data, bitmap in zip(await reader.fetch_records(list(bitmaps), votes.bitmaps), bitmaps.values(), strict=True):
        placements[decode_record(data, Placement).apply_configuration(context.cluster)] |= bitmap
    placement = select_placement(
        context, placements, list(votes.get_latest_bitmaps("generation").values()), is_outdated
    )
    if placement != context.view.placement:
        writes[PLACEMENT_KEY] = placement
    return writes


def _has_unconfirmed_transfer(progress: JobProgress, votes: Votes) -> bool:
    """Such a record may name objects that were deleted when an earlier version took effect."""
    return not votes.select_versions("transfer").keys() >= {each.transfer_id for each in progress.transfers}


def list_unconfirmed_keys(view: MetadataView, records: Mapping[str, RecordBitmaps], is_outdated: bool) -> list[str]:
    """Return the keys of the jobs and tombstones that are ahead of every worker. The merge then recovers those jobs.

    With `is_outdated`, the workers have continued without the store's content. Otherwise a release before 0.4.0 wrote
    it. Such a release repeated receipts without a record, so only deletions and withdrawals are rejected.
    """
    jobs = view.stored_jobs.items() if is_outdated else ()
    keys = [JOB_PREFIX + job_id for job_id, each in jobs if not (each.manifests or records.get(job_id))]
    for job_id in sorted(records.keys() - {CLUSTER_SCOPE}):
        votes, progress = Votes(records[job_id]), view.stored_jobs.get(job_id)
        state_versions = [int(suffix) for suffix, _ in votes.list_versions("job")]
        has_seal = "0" in votes.select_versions("commit")
        if job_id in view.tombstones and (state_versions or has_seal) and not votes.list_versions("tombstone"):
            keys.append(TOMBSTONE_PREFIX + job_id)
        elif progress and has_seal and is_outdated and _has_unconfirmed_transfer(progress, votes):
            keys.append(JOB_PREFIX + job_id)
        elif progress and state_versions and (job := progress.job).state != "succeeded":
            is_ahead = job.state_version > max(state_versions) or (job.sealed_at is not None and not has_seal)
            removes_upload = not job.withdrawn_ids.isdisjoint(votes.select_versions("manifest"))
            keys += [JOB_PREFIX + job_id] if is_ahead and (is_outdated or removes_upload) else []
    return keys


def _remove_superseded(job: JobRecord, manifests: list[Manifest]) -> tuple[JobRecord, tuple[Manifest, ...]]:
    """Workers may hold the manifest that replaced a lost upload, and not yet the withdrawal of the same transaction."""
    latest = {(each.holder, each.name): each for each in sorted(manifests, key=lambda each: each.version)}
    for manifest in manifests:
        if latest[manifest.holder, manifest.name] is not manifest:
            job = job.add_withdrawal(Withdrawal.create(manifest, is_superseded=True))
    return job, tuple(each for each in manifests if latest[each.holder, each.name] is each)


class JobMerge:
    def __init__(self, context: Context, job_id: str, votes: Votes, reader: RecordReader) -> None:
        self._context, self._job_id, self._votes, self._reader = context, job_id, votes, reader
        self._progress = progress = context.view.stored_jobs.get(job_id)
        is_sealed = progress is not None and progress.job.sealed_at is not None
        self._stored_seal = create_seal(progress.job, progress.manifests) if progress and is_sealed else None

    async def _list_deletions(self, *sections: str) -> Writes:
        store, prefixes = self._context.catalog.store, [format_data_prefix(self._job_id, each) for each in sections]
        return {entry.key: None for prefix in prefixes for entry in await store.get_range(prefix)}

    async def compute_writes(self) -> Writes:
        """The JobRecord is last, and makes the other writes visible."""
        context, job_id = self._context, self._job_id
        if self._votes.list_versions("tombstone"):
            writes = await self._list_deletions("")
            return writes | {TOMBSTONE_PREFIX + job_id: context.get_time(), JOB_PREFIX + job_id: None}
        latest, replicas = await self._select_job()
        seal, voters = await self._select_seal(latest, replicas)
        stored = self._stored_seal
        is_seal_stored = bool(seal and stored and compute_record_digest(seal) == compute_record_digest(stored))
        if seal:
            commits, manifests = await self._merge_commits(seal, voters, is_seal_stored), seal.manifests
            job = self._merge_sealed_job(seal, latest or seal.job, commits)
        else:
            assert latest
            (job, manifests), commits = await self._merge_open_job(latest), []
        if latest and job.state != "succeeded" and compute_record_digest(job) != compute_record_digest(latest):
            job = replace(job, state_version=max(job.state_version, latest.state_version + 1))

        writes = await self._list_deletions("manifest/", "commit/", *(() if is_seal_stored else ("result/", "copy/")))
        writes |= {format_manifest_key(job_id, each.holder, each.name): each for each in manifests}
        writes |= {format_commit_key(job_id, each.iteration): each for each in commits}
        writes |= await self._merge_transfers() if commits else {}
        if latest and not seal:  # A seal that is ahead of `latest` has the entries of its own changes.
            writes |= create_version_entry(context, latest, job)
        return writes | await self._merge_stagings(job, manifests) | {JOB_PREFIX + job_id: job}

    async def _merge_transfers(self) -> Writes:
        """Keep only the workers' records. A transfer that only the store has is repeated."""
        versions = self._votes.select_versions("transfer")
        records = await self._reader.fetch_records(list(versions.values()), self._votes.bitmaps)
        return await self._list_deletions("transfer/") | {
            format_transfer_key(self._job_id, transfer_id): decode_record(data, ResultTransfer)
            for transfer_id, data in zip(versions, records, strict=True)
        }

    async def _merge_stagings(self, job: JobRecord, manifests: tuple[Manifest, ...]) -> Writes:
        """Of the complete uploads with one name, that whose shares are on the most workers stays in validation."""
        ended_ids, layout = Seal(job, manifests).list_upload_ids(), job.get_layout(self._context.cluster)
        stored = list(self._progress.stagings if self._progress else ())
        writes: Writes = await self._list_deletions("staging/")
        writes |= {each.format_key(): each for each in stored if each.state == "discarded"}
        if job.sealed_at is not None:
            return writes
        versions = [
            each for suffix, each in self._votes.list_versions("staging") if suffix.split("-")[0] not in ended_ids
        ]
        copies = [
            decode_record(each, Staging) for each in await self._reader.fetch_records(versions, self._votes.bitmaps)
        ]

        context = self._context
        is_complete = copies or any(each.state == "validating" for each in stored)
        if is_complete and not context.contains_quorums(build_bitmap(context.registry.links)):
            raise UnavailableError("workers that may hold a complete upload disconnected during the reconciliation")

        def count_shares(staging: Staging) -> int:
            names = (staging.format_staged_name(layout, *each) for each in enumerate(staging.encoding_ids))
            return min((self._context.registry.location_bitmaps.get(name, 0).bit_count() for name in names), default=0)

        copied_ids, selected_ids = {each.staging_id for each in copies}, set()
        stored = [each for each in stored if each.state != "discarded"]
        stored = [each for each in stored if each.state != "storing" or each.staging_id not in copied_ids]
        for staging in sorted(stored + copies, key=lambda each: (-count_shares(each), each.state == "storing")):
            if writes.get(staging.format_key()) or staging.upload_id in ended_ids:
                continue
            # A snapshot can have a complete upload whose shares and record its verdict has deleted since.
            is_stored = staging in stored and (staging.state == "storing" or staging.staging_id in copied_ids)
            if staging.upload_id not in selected_ids and (count_shares(staging) or is_stored):
                writes[staging.format_key()] = staging
                selected_ids.add(staging.upload_id)
            else:
                writes |= discard_staging(staging)
        return writes

    async def _select_job(self) -> tuple[JobRecord | None, int]:
        """Return the latest record of the job, and the workers whose latest records it is or extends."""
        votes, latest_bitmaps = self._votes, self._votes.get_latest_bitmaps("job")
        records = await self._reader.fetch_records(list(latest_bitmaps), votes.bitmaps)
        candidates = [
            (decode_record(data, JobRecord), bitmap)
            for data, bitmap in zip(records, latest_bitmaps.values(), strict=True)
        ]
        candidates += [(self._progress.job, 0)] if self._progress else []
        selected, replicas = None, 0
        for job, bitmap in sorted(candidates, key=lambda each: (each[0].state_version, -each[1].bit_count())):
            if not selected or (job.state_version > selected.state_version and extends_job(job, selected)):
                selected, replicas = job, bitmap | (replicas if selected and extends_job(selected, job) else 0)
            elif bitmap.bit_count() > replicas.bit_count():
                selected, replicas = job, bitmap
        return selected, replicas

    async def _select_seal(self, job: JobRecord | None, job_replicas: int) -> tuple[Seal | None, int]:
        """Return the seal, and the bitmap of the workers that hold no other one.

        There is none if more workers hold an upload, a withdrawal or an extension that it lacks.
        """
        votes = self._votes
        seal, replicas, other_replicas = self._stored_seal, 0, 0
        if version := votes.select_versions("commit").get("0"):
            replicas = votes.bitmaps[version]
            seal = decode_record(await self._reader.fetch_record(version, replicas), Seal)
        for suffix, other in votes.list_versions("commit"):
            other_replicas |= votes.bitmaps[other] & ~replicas if suffix == "0" else 0
        if seal is None:
            return None, 0
        upload_ids = seal.list_upload_ids()
        objectors = job_replicas if job and not extends_job(seal.job, job) else 0
        for upload_id, manifest in votes.list_versions("manifest"):
            objectors |= 0 if upload_id in upload_ids else votes.bitmaps[manifest]
        return (None, 0) if job and objectors.bit_count() > replicas.bit_count() else (seal, ~other_replicas)

    async def _merge_commits(self, seal: Seal, voters: int, is_seal_stored: bool) -> list[Commit]:
        """All commits of one seal and iteration name shares of the same values, so they can be combined freely."""
        commits = dict(enumerate(self._progress.commits, 1)) if self._progress and is_seal_stored else {}
        versions = {
            iteration: version
            for suffix, version in self._votes.select_versions("commit", voters).items()
            if (iteration := int(suffix))
            and (iteration not in commits or compute_record_digest(commits[iteration]) != version.digest)
        }
        records = await self._reader.fetch_records(list(versions.values()), self._votes.bitmaps)
        commits |= {each: decode_commit(data, seal.job) for each, data in zip(versions, records, strict=True)}
        return [commits[each] for index, each in enumerate(sorted(commits), 1) if each == index]

    def _merge_sealed_job(self, seal: Seal, latest: JobRecord, commits: list[Commit]) -> JobRecord:
        job = replace(copy_run_state(latest, seal.job), committed_iteration=len(commits))
        if len(commits) == job.parameters.iteration_count:
            stored = self._progress.job if self._progress else job
            ended_at = commits[-1].ended_at or (stored.ended_at if stored.state == "succeeded" else None)
            job = replace(job, is_end_estimated=not commits[-1].ended_at and (stored.is_end_estimated or not ended_at))
            ended_at = ended_at or self._context.get_time()
            return replace(job, state="succeeded", reason=None, suspect_sequences=(), ended_at=ended_at)
        return job if job.state in ("failed", "cancelled") else replace(job, state="running", ended_at=None)

    async def _merge_open_job(self, job: JobRecord) -> tuple[JobRecord, tuple[Manifest, ...]]:
        manifests = {each.upload_id: each for each in (self._progress.manifests if self._progress else ())}
        withdrawn_ids = job.withdrawn_ids
        versions = [
            version
            for upload_id, version in self._votes.select_versions("manifest").items()
            if upload_id not in withdrawn_ids
            and (upload_id not in manifests or manifests[upload_id].digest != version.digest)
        ]
        for data in await self._reader.fetch_records(versions, self._votes.bitmaps):
            manifest = decode_record(data, Manifest)
            manifests[manifest.upload_id] = manifest
        merged: list[Manifest] = []
        for manifest in sorted(manifests.values(), key=lambda each: each.sequence):
            if manifest.upload_id not in withdrawn_ids:
                if merged and manifest.sequence < (sequence := merged[-1].sequence + 1):
                    manifest = replace(manifest, sequence=sequence, original_sequence=manifest.get_receipt_order())
                merged.append(manifest)
        job, kept = _remove_superseded(job, merged)
        if job.state in ("running", "succeeded"):
            job = replace(job, state="open", ended_at=None)
        row_count, upload_count = sum(each.row_count for each in kept), merged[-1].sequence + 1 if merged else 0
        job = replace(job, row_count=row_count, upload_count=upload_count)
        return job.remove_seal(), kept
