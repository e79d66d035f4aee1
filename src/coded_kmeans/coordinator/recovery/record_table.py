"""The records that the workers should hold according to the view, compared with those that they report.

Workers store a record only after its transaction, so one that the view lacks proves that the store has lost writes.
"""

import functools
import logging
import operator
from collections.abc import Callable, Iterable, Iterator, Mapping
from typing import Literal, TypeAlias

from msgspec.structs import replace

from coded_kmeans.api.objects import parse_object_name
from coded_kmeans.api.record_versions import (
    RecordVersion,
    compute_copy_digest,
    compute_record_digest,
    create_seal,
    get_record_scope,
)
from coded_kmeans.api.records import (
    CLUSTER_SCOPE,
    Commit,
    JobRecord,
    Seal,
    compute_digest,
    encode_record,
    format_commit_name,
    format_generation_name,
    format_job_name,
    format_placement_name,
    format_readmission_name,
    format_revocation_name,
    format_tombstone_name,
)
from coded_kmeans.api.result_transfers import ResultTransfer, format_transfer_name
from coded_kmeans.coordinator.context import Context
from coded_kmeans.coordinator.state.catalog import Generation, Placement
from coded_kmeans.coordinator.state.progress import JobProgress
from coded_kmeans.coordinator.state.uploads.staging import Staging
from coded_kmeans.mpc.runtime.messages import build_bitmap, iterate_bitmap

ExpectedRecords: TypeAlias = dict[RecordVersion, object]
RecordBitmaps: TypeAlias = Mapping[RecordVersion, int]
"""The replicas of each record: the bitmap of the workers that hold it."""
Difference: TypeAlias = Literal["superseded", "orphaned", "outvoted", "conflicting", "missing"]
"""How a worker's record relates to a view that does not expect it.

An orphaned record depends on one that the view lacks. An outvoted one contradicts a record that is on a quorum, so it
was never confirmed. A conflicting or missing one may have been confirmed, and requires a reconciliation.
"""
_DIVERGENCES = ("conflicting", "missing")

logger = logging.getLogger(__name__)


def create_version(name: str, record: object) -> RecordVersion:
    return RecordVersion(name, compute_copy_digest(name, encode_record(record)))


def create_previous_version(fence: Generation) -> RecordVersion:
    """Return the version of the generation that Q workers of each group held before `fence` was written."""
    return create_version(format_generation_name(fence.number - 1), replace(fence, fence_id=fence.previous_fence_id))


def compute_version_id(version: RecordVersion) -> str:
    return compute_digest(version)[:16]


def _list_copied_stagings(progress: JobProgress) -> list[Staging]:
    """Return the complete uploads. A seal may prevent their holders from repeating them after a recovery."""
    return [staging for staging in progress.retained_stagings if staging.is_complete]


def _list_job_records(progress: JobProgress) -> ExpectedRecords:
    job, job_id = progress.job, progress.job.job_id
    records: dict[str, JobRecord | Seal | Commit | ResultTransfer] = {}
    if job.state != "succeeded":
        records[format_job_name(job_id, job.state_version)] = job
    if job.sealed_at is not None:
        records[format_commit_name(job_id, 0)] = create_seal(job, progress.manifests)
        records |= {format_commit_name(job_id, index): each for index, each in enumerate(progress.commits, 1)}
        records |= {format_transfer_name(job_id, each.transfer_id): each for each in progress.transfers}
    return {
        **{RecordVersion(each.format_record_name(), ""): each for each in _list_copied_stagings(progress)},
        **{RecordVersion(name, compute_record_digest(record)): record for name, record in records.items()},
        **(progress.index.by_version if job.sealed_at is None else {}),
    }


def _compare_numbers(reported: int, stored: int) -> Difference:
    return "missing" if reported > stored else "conflicting" if reported == stored else "superseded"


class RecordTable:
    """A scope is a job id or CLUSTER_SCOPE. Only the scopes that have changed are computed again."""

    def __init__(self, context: Context) -> None:
        self._context = context
        self._records: dict[str, tuple[object, ExpectedRecords]] = {}
        self._comparisons: dict[str, tuple[ExpectedRecords, object, dict[RecordVersion, Difference], int]] = {}
        self._unknown_jobs: set[tuple[int, str]] = set()

    def _get_cached(self, scope: str, source: object, list_records: Callable[[], ExpectedRecords]) -> ExpectedRecords:
        if (cached := self._records.get(scope)) is None or cached[0] != source:
            cached = source, list_records()
        self._records[scope] = source, cached[1]  # The next comparison then finds identical objects.
        return cached[1]

    def get_records(self, scope: str) -> ExpectedRecords:
        """The result is the same object for as long as the scope is unchanged."""
        view = self._context.view
        if scope == CLUSTER_SCOPE:
            source = view.generation, view.placement, view.revocation_ids, view.readmission_ids
            return self._get_cached(scope, source, self._list_cluster_records)
        if progress := view.stored_jobs.get(scope):
            return self.get_job_records(progress)
        names = [format_tombstone_name(scope)] if scope in view.tombstones else []
        if not names and scope not in self._context.registry.record_bitmaps:
            return {}
        return self._get_cached(scope, names, lambda: {RecordVersion(name, ""): scope for name in names})

    def get_job_records(self, progress: JobProgress) -> ExpectedRecords:
        source = progress.job, progress.manifests, progress.commits, progress.stagings, progress.transfers
        return self._get_cached(progress.job.job_id, source, lambda: _list_job_records(progress))

    def _list_cluster_records(self) -> ExpectedRecords:
        view = self._context.view
        records: dict[str, object] = {format_revocation_name(each): True for each in view.revocation_ids}
        records |= {format_readmission_name(each): True for each in view.readmission_ids}
        if view.generation.number:
            records[format_generation_name(view.generation.number)] = view.generation
        if view.placement != Placement.create_initial(self._context.cluster):
            records[format_placement_name(view.placement.rank)] = view.placement
        return {create_version(name, record): record for name, record in records.items()}

    def get_replicas(self, version: RecordVersion) -> int:
        return self._context.registry.record_bitmaps.get(get_record_scope(version.name), {}).get(version, 0)

    def iterate_generations(self) -> Iterator[tuple[int, RecordVersion, int]]:
        """Yield the number, the version and the replicas of each generation that a worker reports."""
        for version, replicas in self._context.registry.record_bitmaps.get(CLUSTER_SCOPE, {}).items():
            _, kind, suffix = parse_object_name(version.name)
            if kind == "generation":
                yield int(suffix), version, replicas

    def find_unverified_workers(self, generation: Generation) -> int:
        """Return a bitmap. A worker receives a generation's record only after its other copies have been verified."""
        workers, name = build_bitmap(generation.unverified_workers), format_generation_name(generation.number)
        for number, version, replicas in self.iterate_generations() if workers else ():
            if number > generation.number or version == create_version(name, generation):
                workers &= ~replicas
        return workers

    def find_stale_workers(self) -> int:
        """Return the bitmap of the unverified workers whose divergent records cannot have been confirmed or shown.

        A comparison omits their records, and their reports still count (docs/metadata.md, "Evidence").
        """
        context, generation = self._context, self._context.view.generation
        if not (workers := self.find_unverified_workers(generation)):
            return 0
        for version, difference in self.list_differences(CLUSTER_SCOPE).items():
            if difference == "missing" and parse_object_name(version.name)[1] == "ballot":
                workers &= ~self.get_replicas(version)
        own_version = create_version(format_generation_name(generation.number), generation)
        if context.contains_quorums(self.get_replicas(own_version)):
            return workers
        if generation.fence_count:
            rivals = (replicas for number, _, replicas in self.iterate_generations() if number == generation.number)
            return workers & ~functools.reduce(
                operator.or_, rivals, self.get_replicas(create_previous_version(generation))
            )
        rejected_ids = set(generation.rejected_records)
        for scope in self.find_divergent_scopes(workers):
            for version, difference in self.list_differences(scope).items():
                if difference in _DIVERGENCES and compute_version_id(version) not in rejected_ids:
                    workers &= ~self.get_replicas(version)
        return workers

    def find_deferred_workers(self) -> int:
        """Return the other unverified workers with a divergent record, unless this coordinator could reconcile.

        They count as absent. Another coordinator may be about to establish the generation without them.
        """
        context = self._context
        workers = self.find_unverified_workers(context.view.generation)
        if not workers or context.contains_quorums(context.find_reportable_workers()):
            return 0
        return functools.reduce(
            operator.or_, self.find_divergent_scopes(workers & ~self.find_stale_workers()).values(), 0
        )

    def _find_compared_workers(self) -> int:
        return ~(self.find_stale_workers() | self.find_deferred_workers())

    def _classify_cluster_record(self, kind: str, suffix: str) -> Difference:
        view = self._context.view
        if kind == "placement":  # A later one has a lower rank.
            return _compare_numbers(-int(suffix), -view.placement.rank)
        if kind == "ballot" and int(suffix) <= view.generation.number:
            return "superseded"
        return _compare_numbers(int(suffix), view.generation.number) if kind == "generation" else "missing"

    def _classify_record(self, version: RecordVersion) -> Difference:
        view = self._context.view
        job_id, kind, suffix = parse_object_name(version.name)
        if job_id == CLUSTER_SCOPE:
            return self._classify_cluster_record(kind, suffix)
        if job_id in view.tombstones:
            return "superseded"
        if (progress := view.stored_jobs.get(job_id)) is None:
            return "missing" if kind == "job" or (kind, suffix) == ("commit", "0") else "orphaned"
        job = progress.job
        if kind == "job":
            return "superseded" if job.state == "succeeded" else _compare_numbers(int(suffix), job.state_version)
        if kind == "commit":
            distance = int(suffix) - (-1 if job.sealed_at is None else job.committed_iteration)
            return "conflicting" if distance < 1 else "missing" if distance == 1 else "orphaned"
        if kind == "transfer":
            is_stored = any(each.transfer_id == suffix for each in progress.transfers)
            return "conflicting" if is_stored else "missing" if job.committed_iteration else "orphaned"
        if kind == "staging":
            upload_id, staging_id, _ = suffix.split("-")
            if job.sealed_at is not None or upload_id in progress.manifest_digests:
                return "superseded"
            is_stored = any(
                each.state != "storing" or (each.is_complete and each.format_record_name() == version.name)
                for each in progress.stagings
                if each.staging_id == staging_id
            )
            return "superseded" if is_stored else "missing"
        if suffix in progress.manifest_digests:
            return "superseded" if progress.manifest_digests[suffix] in (None, version.digest) else "conflicting"
        return "missing" if job.sealed_at is None else "conflicting"

    def _compare_scope(self, scope: str) -> tuple[dict[RecordVersion, Difference], int]:
        """Return the unexpected records, and the bitmap of the workers that hold a conflicting or missing one."""
        context, records = self._context, self.get_records(scope)
        state = context.registry.record_change_counts[scope], context.view.placement
        if (cached := self._comparisons.get(scope)) and cached[0] is records and cached[1] == state:
            return cached[2:]
        bitmaps, differences, workers = context.registry.record_bitmaps.get(scope, {}), {}, 0
        for version in sorted(bitmaps.keys() - records.keys()):
            differences[version] = self._find_difference(version, records)
            workers |= bitmaps[version] if differences[version] in _DIVERGENCES else 0
        self._comparisons[scope] = records, state, differences, workers
        return differences, workers

    def _find_difference(self, version: RecordVersion, records: ExpectedRecords) -> Difference:
        if (difference := self._classify_record(version)) != "conflicting":
            return difference
        versions = {each.name: each for each in records}
        expected = versions.get(version.name) or versions.get(format_commit_name(get_record_scope(version.name), 0))
        replicas = self.get_replicas(expected) if expected else 0
        is_outvoted = max(self._context.count_members(replicas)) >= self._context.cluster.group.quorum
        return "outvoted" if is_outvoted else difference

    def list_differences(self, scope: str) -> dict[RecordVersion, Difference]:
        return self._compare_scope(scope)[0]

    def is_divergent(self, scope: str, versions: Iterable[RecordVersion]) -> bool:
        """Return whether one of `versions`, whose replicas may have disconnected since, is conflicting or missing."""
        records = self.get_records(scope)
        return any(self._find_difference(each, records) in _DIVERGENCES for each in versions if each not in records)

    def find_divergent_scopes(self, workers: int | None = None) -> dict[str, int]:
        """Return the replicas of conflicting or missing records by scope, among `workers` or the trusted ones."""
        context = self._context
        workers = self._find_compared_workers() if workers is None else workers
        bitmaps = {scope: self._compare_scope(scope)[1] & workers for scope in context.registry.record_bitmaps}
        return {scope: bitmap for scope, bitmap in bitmaps.items() if bitmap}

    def list_divergent_records(self) -> dict[str, frozenset[RecordVersion]]:
        """Return all records of the trusted workers for each scope in which one of them is conflicting or missing."""
        records, trusted = self._context.registry.record_bitmaps, self._find_compared_workers()
        return {
            scope: frozenset(version for version, bitmap in records[scope].items() if bitmap & trusted)
            for scope in self.find_divergent_scopes(trusted)
        }

    def is_consistent(self, scope: str) -> bool:
        """Return whether the coordinator may change the workers' objects of `scope` according to its view."""
        view = self._context.view
        workers = self._compare_scope(scope)[1] | self._compare_scope(CLUSTER_SCOPE)[1]
        return view.is_reconciled and not (workers and workers & self._find_compared_workers())

    def list_unconfirmed_copies(self) -> dict[int, dict[str, str]]:
        """Return by worker the digests of the outvoted records, and of those that a reconciliation has omitted.

        A worker has an empty entry if only a quorum's reports can decide that, or if it has the uploads of a job that
        no trusted worker knows. No reconciliation would recover that job, so trusting it would start endless ones.
        """
        context = self._context
        untrusted = self.find_stale_workers()
        has_quorums = context.contains_quorums(context.find_reportable_workers())
        copies: dict[int, dict[str, str]] = {}
        for scope, bitmaps in context.registry.record_bitmaps.items():
            for version, difference in self.list_differences(scope).items():
                is_unknown = (
                    difference == "missing" and scope != CLUSTER_SCOPE and scope not in context.view.stored_jobs
                )
                kind = parse_object_name(version.name)[1]
                progress = context.view.jobs.get(scope)
                if difference == "superseded" and progress:
                    continue  # It may be a confirmed record whose successor has no copies yet.
                is_republished = progress is not None or (
                    kind in ("placement", "generation", "readmission") and difference != "superseded"
                )
                # A creation that no trusted worker knows may have been repeated under the same name.
                is_omitted = (is_unknown or kind == "job") and all(
                    parse_object_name(each.name)[1] in ("job", "tombstone") and not replicas & ~untrusted
                    for each, replicas in bitmaps.items()
                )
                is_suspect = is_republished or is_omitted or is_unknown
                workers = -1 if difference == "outvoted" else untrusted if is_suspect else 0
                for index in iterate_bitmap(bitmaps[version] & workers):
                    digests = copies.setdefault(index, {})
                    if is_unknown and not is_omitted:
                        self._report_unknown_job(index, scope)
                    elif has_quorums or is_republished or not is_omitted:
                        digests[version.name] = version.digest
        return copies

    def list_outdated_jobs(self, workers: int) -> dict[RecordVersion, int]:
        """Return those of `workers` whose latest job record is superseded, by the version that they lack.

        That is the view's job record, or the seal of a job that has succeeded.
        """
        outdated: dict[RecordVersion, int] = {}
        for job_id in self._context.view.jobs if workers else ():
            versions = [each for each in self.list_differences(job_id) if parse_object_name(each.name)[1] == "job"]
            if replicas := functools.reduce(operator.or_, map(self.get_replicas, versions), 0) & workers:
                records = self.get_records(job_id).items()
                current = next(version for version, record in records if isinstance(record, JobRecord | Seal))
                if lacking := replicas & ~self.get_replicas(current):
                    outdated[current] = lacking
        return outdated

    def _report_unknown_job(self, worker_index: int, job_id: str) -> None:
        if (worker_index, job_id) not in self._unknown_jobs:
            self._unknown_jobs.add((worker_index, job_id))
            logger.warning("worker %d is not trusted until job %s is recovered or deleted", worker_index, job_id)
