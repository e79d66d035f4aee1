"""A coordinator's copy of the metadata. It may be stale, so every write that relies on it is conditional."""

import contextlib
import logging
import secrets
from collections.abc import Callable, Iterable
from typing import NamedTuple

import msgspec

from coded_kmeans.api.config import ClusterConfig
from coded_kmeans.api.configuration import ConfigurationError
from coded_kmeans.api.records import JobRecord, decode_record, encode_record
from coded_kmeans.api.signed_configuration import decode_configuration, encode_configuration
from coded_kmeans.coordinator.state.catalog import (
    ADMISSION_KEY,
    CONFIGURATION_KEY,
    COORDINATOR_PREFIX,
    GENERATION_KEY,
    HISTORY_PREFIX,
    JOB_PREFIX,
    LEASE_PREFIX,
    PENDING_AUDIT_PREFIX,
    PLACEMENT_KEY,
    READMISSION_PREFIX,
    REVOCATION_PREFIX,
    TOMBSTONE_PREFIX,
    VERSION_KEY,
    Catalog,
    CoordinatorRecord,
    Generation,
    Placement,
    TaskKey,
)
from coded_kmeans.coordinator.state.job_loader import JobLoader, MissingRangeError, Snapshot, predict_ranges
from coded_kmeans.coordinator.state.progress import JobProgress
from coded_kmeans.coordinator.state.shared_reads import SharedReads
from coded_kmeans.coordinator.waiting import ChangeSignal
from coded_kmeans.errors import CodedKMeansError, UnavailableError
from coded_kmeans.metadata.interface import Entry, KeyRange
from coded_kmeans.net.peer_certificates import PeerCertificates

POLL_SECONDS = 0.05
VERSION_READ_LIMIT = 4
"""Of concurrent reads of VERSION_KEY. The background loops leave one for a request, which then waits for no other."""
_CLUSTER_RANGES = (
    *map(KeyRange.from_key, (VERSION_KEY, GENERATION_KEY, PLACEMENT_KEY, CONFIGURATION_KEY, ADMISSION_KEY)),
    *map(KeyRange, (JOB_PREFIX, PENDING_AUDIT_PREFIX, TOMBSTONE_PREFIX, REVOCATION_PREFIX, READMISSION_PREFIX)),
    *map(KeyRange, (LEASE_PREFIX, COORDINATOR_PREFIX)),
)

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
        self._instance_id = secrets.token_hex(8)
        self._version_reads, self._snapshot_reads = SharedReads[Entry | None](VERSION_READ_LIMIT), SharedReads[None](1)
        self._started_read_count = self._last_completed_read = 0
        self.changed = ChangeSignal()
        self.version: int | None = None
        self._highest_version = 0
        self._version_entry: Entry | None = None
        self.placement = Placement.create_initial(cluster)
        self.generation, self.generation_revision = Generation(), 0
        self._configuration_value = encode_record(encode_configuration(cluster))
        self.has_configuration, self.configuration_revision = False, 0
        """Whether the store has this coordinator's configuration, and the revision of the one that it has."""
        self.on_later_configuration: Callable[[bytes], None] = lambda signed: None
        self.reset_count = 0
        """The number of times that the store has lost writes or begun a generation."""
        self._confirmed_session: Session | None = None
        self._is_invalid = False
        self._invalid_job_ids: set[str] = set()
        self.stored_jobs: dict[str, JobProgress] = {}
        self.tombstones: dict[str, int] = {}
        """The revision of each deleted job's tombstone."""
        self.admission_revision = 0
        self.revocation_ids: dict[str, None] = {}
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
    def change_rank(self) -> int:
        """After a session's fence, it exceeds the rank of every change to a job that the store has lost."""
        return self.generation.number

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
        """Afterwards the view includes every transaction that completed before the call.

        The check of VERSION_KEY waits for no snapshot, so an unchanged store costs each caller at most one read.
        """
        earlier_count, entry = self._started_read_count, None
        if is_checked := not (self._is_invalid or self._catalog.written_version):
            entry = await self._version_reads.run_read(lambda: self._catalog.store.get(VERSION_KEY))
            if self._is_current(entry):
                return

        def is_refreshed() -> bool:
            """A read serves all callers that waited at its start."""
            return self._last_completed_read > earlier_count or (is_checked and self._is_current(entry))

        async def read_unless_refreshed() -> None:
            if not is_refreshed():
                self._started_read_count += 1
                await self._read_changes()
                self._last_completed_read = self._started_read_count

        await self._snapshot_reads.run_read(read_unless_refreshed)
        while not is_refreshed():
            await self._snapshot_reads.run_read(read_unless_refreshed)

    def _is_current(self, version_entry: Entry | None) -> bool:
        version = version_entry.revision if version_entry else 0
        is_latest = version == self.version == self._highest_version and self._catalog.written_version <= version
        return is_latest and version_entry == self._version_entry and not self._is_invalid

    def invalidate(self, job_ids: Iterable[str] = ()) -> None:
        """Make the next refresh ignore the version, which no lease expiry changes, and the cached jobs `job_ids`."""
        self._is_invalid = True
        self._invalid_job_ids.update(job_ids)

    async def _read_changes(self) -> None:
        """Load the view from one snapshot. If that lacks a range, read another with the ranges that it predicts."""
        self.version, self._is_invalid, invalid_job_ids = None, False, set(self._invalid_job_ids)
        ranges = self._predict_job_ranges(invalid_job_ids)
        while True:
            snapshot = await self._read_snapshot(ranges)
            loader, range_count = JobLoader(self._cluster, snapshot, self.is_reconciled), len(ranges)
            cached = {job_id: each for job_id, each in self.stored_jobs.items() if job_id not in invalid_job_ids}
            loaded = [self._load_entry(loader, entry, cached, ranges) for entry in snapshot[KeyRange(JOB_PREFIX)]]
            if len(ranges) == range_count:
                break
        for entry in loader.obsolete_results:
            await self._catalog.write({entry.key: entry.revision}, {entry.key: None})
        self._apply_snapshot(snapshot, filter(None, loaded))
        self._invalid_job_ids -= invalid_job_ids

    def _predict_job_ranges(self, invalid_job_ids: set[str]) -> set[KeyRange]:
        written_jobs, self._catalog.written_jobs = self._catalog.written_jobs, {}
        ranges = set()
        for job_id in self.stored_jobs.keys() | written_jobs.keys():
            progress = self.stored_jobs.get(job_id)
            cached = None if job_id in invalid_job_ids else progress
            if progress:
                ranges |= predict_ranges(self._cluster, progress.job, cached, is_changed=False)
            if job_id in written_jobs:
                with contextlib.suppress(msgspec.DecodeError, UnicodeDecodeError):  # A restore writes undecoded values.
                    job = decode_record(written_jobs[job_id], JobRecord)
                    ranges |= predict_ranges(self._cluster, job, cached, is_changed=True)
        return ranges

    async def _read_snapshot(self, job_ranges: set[KeyRange]) -> Snapshot:
        """Read the cluster's records and `job_ranges`. Forget all jobs if the store has lost writes."""
        catalog = self._catalog
        self._highest_version, catalog.written_version = max(self._highest_version, catalog.written_version), 0
        history_revisions = dict(catalog.history_revisions)
        ranges = [*_CLUSTER_RANGES, *map(KeyRange.from_key, history_revisions), *sorted(job_ranges)]
        snapshot = Snapshot(zip(ranges, await catalog.store.get_ranges(ranges), strict=True))
        entry, (generation, _) = snapshot.get_entry(VERSION_KEY), _decode_generation(snapshot)
        version = entry.revision if entry else 0
        generation.check_cluster(self._cluster.cluster_id)
        self._check_configuration(snapshot)
        # After a loss of metadata, revisions may repeat and an iteration may be committed with other objects.
        has_lost_writes = version < self._highest_version or any(
            not (each := snapshot.get_entry(key)) or each.revision < revision
            for key, revision in history_revisions.items()
        )
        if has_lost_writes or generation.generation_id != self.generation.generation_id:
            self.stored_jobs, self.generation, self.generation_revision = {}, Generation(generation.generation_id), -1
            self.reset()
        self._highest_version, self._version_entry = version, entry
        catalog.history_revisions = dict(sorted(catalog.history_revisions.items() - history_revisions.items()))
        if entry and (key := entry.value.decode(errors="replace")).startswith(HISTORY_PREFIX):
            catalog.history_revisions.setdefault(key, version)
        return snapshot

    def _check_configuration(self, snapshot: Snapshot) -> None:
        """Raise UnavailableError if the store has a later configuration. A damaged one is written again."""
        entry = snapshot.get_entry(CONFIGURATION_KEY)
        is_own = entry is not None and entry.value == self._configuration_value
        if entry and not is_own and (signed := _decode_later_configuration(entry.value, self._cluster)):
            with contextlib.suppress(ConfigurationError):
                self.on_later_configuration(signed)
                raise UnavailableError("the coordinator is adopting the metadata store's configuration")
        self.has_configuration = is_own or not self._cluster.configuration_number
        self.configuration_revision = entry.revision if entry else 0

    def _load_entry(
        self, loader: JobLoader, entry: Entry, cached: dict[str, JobProgress], ranges: set[KeyRange]
    ) -> JobProgress | None:
        """Omit a job with a damaged record, which a reconciliation then restores. Add what is missing to `ranges`."""
        try:
            job = decode_record(entry.value, JobRecord)
            if entry.key == JOB_PREFIX + job.job_id:
                progress = loader.load_job(job, entry.revision, cached.get(job.job_id))
                return progress if progress and progress.has_consistent_times else None
        except MissingRangeError as error:
            ranges |= {error.key_range, *predict_ranges(self._cluster, job, cached.get(job.job_id), is_changed=True)}
        except (msgspec.DecodeError, UnicodeDecodeError):
            logger.warning("a record of %s is damaged", entry.key)
        return None

    def _apply_snapshot(self, snapshot: Snapshot, jobs: Iterable[JobProgress]) -> None:
        entry = snapshot.get_entry(PLACEMENT_KEY)
        placement = decode_record(entry.value, Placement) if entry else Placement.create_initial(self._cluster)
        tombstones, leases = snapshot.decode_range(TOMBSTONE_PREFIX, float), snapshot.decode_range(LEASE_PREFIX, int)
        revocations, readmissions = (
            snapshot.decode_range(each, bool) for each in (REVOCATION_PREFIX, READMISSION_PREFIX)
        )
        coordinators = snapshot.decode_range(COORDINATOR_PREFIX, CoordinatorRecord)
        audit_entries = snapshot[KeyRange(PENDING_AUDIT_PREFIX)]
        ordered = sorted(jobs, key=lambda each: each.job.sealed_at or each.job.created_at)
        self.generation, self.generation_revision = _decode_generation(snapshot)
        self.stored_jobs = {progress.job.job_id: progress for progress in ordered}
        self.tombstones = {job_id: revision for job_id, (_, revision) in tombstones.items()}
        self.admission_revision = admission.revision if (admission := snapshot.get_entry(ADMISSION_KEY)) else 0
        self.revocation_ids, self.readmission_ids = dict.fromkeys(revocations), list(readmissions)
        self.peer_certificates.add_revocations(revocations)
        self.leases = {resource: Lease(*lease) for resource, lease in leases.items()}
        self.coordinators = {int(index): record for index, (record, _) in coordinators.items()}
        self.pending_audit_entries = {each.key.removeprefix(PENDING_AUDIT_PREFIX): each for each in audit_entries}
        self.placement = placement.apply_configuration(self._cluster)
        self.version = self.audit_version = self._highest_version
        self.changed.notify()


def _decode_later_configuration(value: bytes, cluster: ClusterConfig) -> bytes | None:
    """Return the signed configuration in `value`, unless it is malformed or not later than `cluster`."""
    with contextlib.suppress(msgspec.DecodeError, CodedKMeansError):
        signed = decode_record(value, bytes)
        return signed if decode_configuration(signed).configuration_number > cluster.configuration_number else None
    return None


def _decode_generation(snapshot: Snapshot) -> tuple[Generation, int]:
    entry = snapshot.get_entry(GENERATION_KEY)
    return (decode_record(entry.value, Generation), entry.revision) if entry else (Generation(), 0)
