"""A coordinator's copy of the metadata. It may be stale, so every write that relies on it is conditional."""

import asyncio
import logging
import secrets
from collections.abc import Callable, Iterable
from typing import NamedTuple

import msgspec

from coded_kmeans.api.config import ClusterConfig
from coded_kmeans.api.records import JobRecord, Manifest, decode_record
from coded_kmeans.coordinator.state.catalog import (
    COORDINATOR_PREFIX,
    HISTORY_PREFIX,
    JOB_PREFIX,
    LEASE_PREFIX,
    PENDING_AUDIT_PREFIX,
    READMISSION_PREFIX,
    REVOCATION_PREFIX,
    TOMBSTONE_PREFIX,
    VERSION_KEY,
    BatchCopy,
    Catalog,
    CoordinatorRecord,
    Generation,
    Placement,
    TaskKey,
    format_data_prefix,
    format_manifest_key,
    format_pass_prefix,
)
from coded_kmeans.coordinator.state.progress import JobProgress, can_copy_batches
from coded_kmeans.coordinator.state.uploads.manifest_index import ManifestIndex
from coded_kmeans.coordinator.state.uploads.staging import Staging
from coded_kmeans.coordinator.waiting import ChangeSignal
from coded_kmeans.metadata.interface import Entry
from coded_kmeans.net.peer_certificates import PeerCertificates

POLL_SECONDS = 0.05

logger = logging.getLogger(__name__)


class Lease(NamedTuple):
    coordinator_index: int
    revision: int


class Session(NamedTuple):
    """A period in which this coordinator has seen no sign that the store was replaced or rolled back."""

    reset_count: int
    interruption_count: int


class MetadataView:
    def __init__(
        self,
        cluster: ClusterConfig,
        catalog: Catalog,
        peer_certificates: PeerCertificates,
        count_interruptions: Callable[[], int] = lambda: 0,
    ) -> None:
        self._cluster, self._catalog, self.peer_certificates = cluster, catalog, peer_certificates
        self._count_interruptions = count_interruptions
        self._instance_id, self._lock = secrets.token_hex(8), asyncio.Lock()
        self._started_read_count = self._last_completed_read = 0
        self.changed = ChangeSignal()
        self.version: int | None = None
        self._highest_version = 0
        self._version_entry: Entry | None = None
        self.placement = Placement.create_initial(cluster)
        self.generation, self.generation_revision = Generation(), 0
        self.reset_count = 0
        """The number of times that the store has lost writes or begun a generation."""
        self._confirmed_session: Session | None = None
        self._is_invalid = False
        self._invalid_job_ids: set[str] = set()
        self.stored_jobs: dict[str, JobProgress] = {}
        self.tombstones: dict[str, int] = {}
        """The revision of each deleted job's tombstone."""
        self.revocation_ids: list[str] = []
        self.readmission_ids: list[str] = []
        self.pending_audit_entries: dict[str, Entry] = {}
        """By the rest of the key. They include the unsettled entries of all changes in the view."""
        self.audit_version = 0
        """The view includes the changes of the entries up to this revision."""
        self.leases: dict[str, Lease] = {}
        self.coordinators: dict[int, CoordinatorRecord] = {}
        self.own_claims: set[tuple[TaskKey, int]] = set()
        """The tasks in their first attempt on this coordinator, each with its group's index."""

    @property
    def session(self) -> Session:
        return Session(self.reset_count, self._count_interruptions())

    @property
    def session_id(self) -> str:
        """Identifies `session` among those of all coordinators and their restarts."""
        return "-".join((self._instance_id, *map(str, self.session)))

    @property
    def history_id(self) -> str:
        """Changes with each restore and reconciliation. The store's revisions are comparable only under one id."""
        return self.generation.generation_id

    @property
    def unverified_workers(self) -> tuple[int, ...]:
        """The workers whose records may never have been confirmed."""
        return self.generation.unverified_workers

    @property
    def shows_jobs(self) -> bool:
        """Stays true through a pause or an outage of the store, so that running attempts continue."""
        return self.generation.state == "active" and self._confirmed_session is not None

    @property
    def is_reconciled(self) -> bool:
        """Whether the store has been compared with the workers in this session. Deleting objects requires that."""
        return self.shows_jobs and self._confirmed_session == self.session

    @property
    def jobs(self) -> dict[str, JobProgress]:
        """The jobs to act on: none while the metadata may lack records that the workers hold."""
        return self.stored_jobs if self.shows_jobs else {}

    def is_claimed(self, key: TaskKey, group_index: int) -> bool:
        """Return whether a group other than `group_index` runs the task. A claim only avoids duplicate work."""
        claims = self.own_claims.union(*(record.claims for record in self.coordinators.values()))
        return any(claimed_key == key and index != group_index for claimed_key, index in claims)

    def list_shared_claims(self) -> tuple[tuple[TaskKey, int], ...]:
        """Return the `own_claims` that other coordinators must know."""
        shared_keys = {task.key for progress in self.jobs.values() for task in progress.ready_tasks if task.is_shared}
        return tuple(sorted(claim for claim in self.own_claims if claim[0] in shared_keys))

    def confirm_generation(self) -> None:
        """Record that the workers hold no record that the current generation lacks."""
        if not self.is_reconciled:
            self._confirmed_session = self.session
            self.changed.notify()

    def reset(self) -> None:
        """Show no jobs until `confirm_generation`."""
        self.reset_count, self._confirmed_session = self.reset_count + 1, None

    async def refresh(self) -> None:
        """Afterwards the view includes every transaction that completed before the call."""
        earlier_count = self._started_read_count
        async with self._lock:
            if self._last_completed_read <= earlier_count:  # A read serves all callers that waited at its start.
                self._started_read_count += 1
                await self._read_changes()
                self._last_completed_read = self._started_read_count

    async def _read_changes(self) -> None:
        catalog = self._catalog
        self._highest_version, catalog.written_version = max(self._highest_version, catalog.written_version), 0
        history_revisions = dict(catalog.history_revisions)
        entry = await catalog.store.get(VERSION_KEY)
        version = entry.revision if entry else 0
        if version == self.version == self._highest_version and entry == self._version_entry and not self._is_invalid:
            return
        self.version, self._is_invalid, invalid_job_ids = None, False, set(self._invalid_job_ids)
        # Read first: a reconciliation activates its generation after its other writes.
        (generation, generation_revision), has_lost_writes = await asyncio.gather(
            catalog.read_generation(), catalog.has_lost_writes(history_revisions)
        )
        generation.check_cluster(self._cluster.cluster_id)
        # After a loss of metadata, revisions may repeat and an iteration may be committed with other objects.
        has_lost_writes |= version < self._highest_version
        if has_lost_writes or generation.generation_id != self.generation.generation_id:
            self.stored_jobs, self.generation, self.generation_revision = {}, Generation(generation.generation_id), -1
            self.reset()
        self._highest_version, self._version_entry = version, entry
        catalog.history_revisions = dict(sorted(catalog.history_revisions.items() - history_revisions.items()))
        if entry and (key := entry.value.decode(errors="replace")).startswith(HISTORY_PREFIX):
            catalog.history_revisions.setdefault(key, version)
        (
            (placement, revision),
            (jobs, audit_entries),
            tombstones,
            (revocations, readmissions),
            leases,
            coordinators,
        ) = await asyncio.gather(
            catalog.read_placement(self._cluster),
            asyncio.gather(catalog.store.get_range(JOB_PREFIX), catalog.store.get_range(PENDING_AUDIT_PREFIX)),
            catalog.read_range(TOMBSTONE_PREFIX, float),
            asyncio.gather(catalog.read_range(REVOCATION_PREFIX, bool), catalog.read_range(READMISSION_PREFIX, bool)),
            catalog.read_range(LEASE_PREFIX, int),
            catalog.read_range(COORDINATOR_PREFIX, CoordinatorRecord),
        )
        cached = {job_id: each for job_id, each in self.stored_jobs.items() if job_id not in invalid_job_ids}
        loaded = [await self._load_entry(entry, cached) for entry in jobs]
        revisions = [each for records in (tombstones, revocations, readmissions) for _, each in records.values()]
        if max([revision, *revisions, *(each.revision for each in loaded if each)]) > version:
            audit_entries = await catalog.store.get_range(PENDING_AUDIT_PREFIX)  # The first read may precede a change.
        self._invalid_job_ids -= invalid_job_ids
        ordered = sorted(filter(None, loaded), key=lambda each: each.job.sealed_at or each.job.created_at)
        self.generation, self.generation_revision = generation, generation_revision
        self.stored_jobs = {progress.job.job_id: progress for progress in ordered}
        self.tombstones = {job_id: revision for job_id, (_, revision) in tombstones.items()}
        self.revocation_ids, self.readmission_ids = list(revocations), list(readmissions)
        self.peer_certificates.add_revocations(revocations)
        self.leases = {resource: Lease(*lease) for resource, lease in leases.items()}
        self.coordinators = {int(index): record for index, (record, _) in coordinators.items()}
        self.pending_audit_entries = {each.key.removeprefix(PENDING_AUDIT_PREFIX): each for each in audit_entries}
        self.placement, self.version, self.audit_version = placement, version, version
        self.changed.notify()

    def invalidate(self, job_ids: Iterable[str] = ()) -> None:
        """Make the next refresh ignore the version, which no lease expiry changes, and the cached jobs `job_ids`."""
        self._is_invalid = True
        self._invalid_job_ids.update(job_ids)

    async def _load_entry(self, entry: Entry, cached: dict[str, JobProgress]) -> JobProgress | None:
        """Omit a job with a damaged record. A reconciliation then restores it from the workers' copies."""
        try:
            job = decode_record(entry.value, JobRecord)
            if entry.key == JOB_PREFIX + job.job_id:
                progress = await self._load_job(job, entry.revision, cached.get(job.job_id))
                return progress if progress and progress.has_consistent_times else None
        except (msgspec.DecodeError, UnicodeDecodeError):
            logger.warning("a record of %s is damaged", entry.key)
        return None

    async def _load_job(self, job: JobRecord, revision: int, cached: JobProgress | None) -> JobProgress | None:
        """Return None for a job that has been deleted meanwhile."""
        catalog, job_id = self._catalog, job.job_id
        is_unchanged = cached is not None and cached.revision == revision
        if cached and is_unchanged and job.state != "running" and not cached.complete_stagings:
            return cached
        if cached and (is_unchanged or (job.sealed_at is not None and cached.job.sealed_at == job.sealed_at)):
            manifests, index, commits, stagings = cached.manifests, cached.index, cached.commits, cached.stagings
        else:
            records = await catalog.read_records(format_data_prefix(job_id, "staging/"), Staging)
            stagings = tuple(sorted(records, key=lambda staging: staging.created_revision))
            if job.sealed_at is None:  # The stagings must be those of `revision`.
                current, current_revision = await catalog.read(JOB_PREFIX + job_id, JobRecord)
                if current_revision != revision:
                    return await self._load_job(current, current_revision, cached) if current else None
            (manifests, index), commits = await self._load_manifests(job, cached), ()
        if len(commits) != job.committed_iteration:
            commits = await catalog.read_commits(job)
        prefixes = [format_pass_prefix(job_id, job.committed_iteration + offset) for offset in (0, 1)]
        if job.keeps_complete_uploads and any(staging.state == "validating" for staging in stagings):
            prefixes = [format_data_prefix(job_id, "validation/")]
        elif job.state == "succeeded" or job.sealed_at is None:
            prefixes = []
        results = {result.key: result for prefix in prefixes for result in await catalog.read_results(prefix)}
        copies = {}
        if prefixes and job.sealed_at is not None and can_copy_batches(self._cluster, job):
            stored_copies = await catalog.read_records(format_data_prefix(job_id, "copy/"), BatchCopy)
            copies = {copy.batch_index: copy for copy in stored_copies}
        if cached and is_unchanged and (cached.results, cached.copies) == (results, copies):
            return cached
        commits = commits[: job.committed_iteration]
        progress = JobProgress(self._cluster, job, revision, manifests, commits, results, stagings, index, copies)
        if len(commits) < job.committed_iteration or progress.index.row_counts.total() != job.row_count:
            current, current_revision = await catalog.read(JOB_PREFIX + job_id, JobRecord)  # After a withdrawal.
            if current is None or (current_revision == revision and not cached):
                return None
            return await self._load_job(current, current_revision, None)
        return progress

    async def _load_manifests(
        self, job: JobRecord, cached: JobProgress | None
    ) -> tuple[tuple[Manifest, ...], ManifestIndex]:
        """Return the manifests and an index of a prefix. Read only the new ones if `cached` has their stagings."""
        if cached and self.is_reconciled and len(cached.job.withdrawals) == len(job.withdrawals):
            sequences, added = range(cached.job.upload_count, job.upload_count), {}
            for staging in cached.active_stagings if sequences else ():
                key = format_manifest_key(job.job_id, staging.holder, staging.upload.name)
                if manifest := (await self._catalog.read(key, Manifest))[0]:
                    added[manifest.sequence] = manifest
            if all(sequence in added for sequence in sequences):
                return cached.manifests + tuple(added[sequence] for sequence in sequences), cached.index
        manifests = await self._catalog.read_manifests(job.job_id)
        return tuple(each for each in manifests if each.sequence < job.upload_count), ManifestIndex()
