"""The layout of the metadata store: its keys, its records and typed access to them."""

import secrets
from collections.abc import Awaitable, Callable, Iterable, Mapping
from typing import Literal, NamedTuple, TypeAlias, TypeVar
from urllib.parse import quote

import msgspec

from coded_kmeans.api.config import ClusterConfig
from coded_kmeans.api.messages import Groups
from coded_kmeans.api.migrations import is_result_obsolete
from coded_kmeans.api.records import JobRecord, Manifest, decode_record, encode_record
from coded_kmeans.api.requests import TaskKind
from coded_kmeans.coordinator.waiting import ChangeSignal
from coded_kmeans.errors import InvalidInputError, NotFoundError
from coded_kmeans.metadata.interface import MAXIMUM_VALUE_BYTES, Entry, MetadataStore

Record = TypeVar("Record")
WriteFence: TypeAlias = Callable[[Mapping[str, bytes | None]], Awaitable[dict[str, int]]]
"""Returns further conditions for a transaction's writes, or raises UnavailableError."""

VERSION_KEY = "version"
"""Every transaction writes it, so that one read tells whether anything has changed. It never has a lease."""
HISTORY_PREFIX = "history/"
"""A transaction also writes one of HISTORY_KEY_COUNT keys, and names it in the value of VERSION_KEY.

That key's revision reveals the loss of the transaction, even after later writes have restored the version.
"""
HISTORY_KEY_COUNT = 4096
GENERATION_KEY = "generation"
RECONCILER_KEY = "reconciler"
"""The index of the coordinator that is reconciling, under a lease."""
PLACEMENT_KEY = "placement"
CONFIGURATION_KEY = "configuration"
"""The result of `encode_configuration`. Absent under configuration 0."""
CREATION_KEY = "creation"
"""The time of the latest creation of a job. Every creation writes it, so its revision covers the set of names."""
ADMISSION_KEY = "admission"
"""The beginning of every upload writes it, so its revision covers the disk space that all jobs have been promised."""
AUDIT_PREFIX = "audit/"
PENDING_AUDIT_PREFIX = f"{AUDIT_PREFIX}pending/"
"""An entry is here from the transaction of its action until its outcome is known."""
AUDIT_IMPORT_PREFIX = "imported/"
"""Followed by the index of each etcd member whose entries of an earlier release `cluster up` has added."""
JOB_PREFIX = "job/"
REPORTED_PREFIX = "reported/"
"""The latest JobRecord that a response may have shown, or False until the first one."""
TOMBSTONE_PREFIX = "tombstone/"
REVOCATION_PREFIX = "revocation/"
READMISSION_PREFIX = "readmission/"
"""Followed by `<worker index>-<random token>`."""
LEASE_PREFIX = "lease/"
COORDINATOR_PREFIX = "coordinator/"
TRANSACTION_SIZE = 100
SHAPE_RANK_STEP = 2**20
"""Exceeds the replacements under one shape."""


def format_data_prefix(job_id: str, section: str = "") -> str:
    """Sections: `staging/`, `validation/`, `manifest/`, `copy/`, `result/` and `commit/`."""
    return f"data/{job_id}/{section}"


def format_throttle_prefix(job_id: str) -> str:
    """The counters that limit the job's audit entries."""
    return f"throttle/{job_id}/"


def format_manifest_key(job_id: str, holder: str, name: str) -> str:
    return f"{format_data_prefix(job_id, 'manifest/')}{quote(holder, safe='')}/{quote(name, safe='')}"


def format_commit_key(job_id: str, iteration: int) -> str:
    return f"{format_data_prefix(job_id, 'commit/')}{iteration:06}"


def format_copy_key(job_id: str, batch_index: int) -> str:
    return f"{format_data_prefix(job_id, 'copy/')}{batch_index:06}"


def format_pass_prefix(job_id: str, pass_index: int) -> str:
    return f"{format_data_prefix(job_id, 'result/')}{pass_index:06}/"


class TaskKey(NamedTuple):
    job_id: str
    pass_index: int
    kind: TaskKind
    number: int
    """The batch index of an assignment, and the receiving group's index of a scatter.

    That of a gather identifies the batches whose totals it adds. That of an update counts the clusters that remain for
    later parts.
    """

    @property
    def is_partial_update(self) -> bool:
        return self.kind == "update" and self.number > 0

    def format_key(self) -> str:
        if self.kind == "validate":
            return f"{format_data_prefix(self.job_id, 'validation/')}{self.number}"
        return f"{format_pass_prefix(self.job_id, self.pass_index)}{self.kind}/{self.number:06}"


class TaskResult(msgspec.Struct, frozen=True):
    """The one attempt whose outputs count. Q workers have stored them."""

    key: TaskKey
    attempt_id: str
    group_index: int
    row_count: int
    started_at: float
    finished_at: float
    used_masks: bool = False
    """Whether an assignment consumed stored masks."""
    repeated_run_count: int = 0
    """The runs of slices that followed an earlier run in this attempt."""
    prologue_seconds: float = 0.0
    """From the attempt's start, or from an early batch's centers, to its first run."""


class BatchCopy(msgspec.Struct, frozen=True):
    """An independent sharing of a batch's rows in a second group. Q of its workers have stored it."""

    batch_index: int
    group_index: int
    object_name: str
    further_parts: tuple[tuple[str, int], ...] = ()
    """The name and the block count of each object that follows `object_name`."""

    @property
    def object_names(self) -> tuple[str, ...]:
        return (self.object_name, *dict(self.further_parts))


class Placement(msgspec.Struct, frozen=True):
    groups: Groups
    spare_workers: tuple[int, ...]
    former_members: tuple[tuple[int, int], ...] = ()
    """The group index and worker index of each replaced worker."""
    earlier_members: tuple[int, ...] = ()
    """The group before the latest replacement, which these workers fence. Empty if an earlier release made it."""
    shape_number: int = 0
    rank_offset: int = 0

    @property
    def rank(self) -> int:
        """Decreases with each replacement and each shape. In configuration 0 it is the number of spares."""
        return len(self.spare_workers) - self.rank_offset

    @classmethod
    def create_initial(cls, cluster: ClusterConfig) -> "Placement":
        shape = cluster.shape
        first_rank = len(cluster.worker_addresses) - cluster.added_worker_count - len(shape.members)
        rank = -shape.number * SHAPE_RANK_STEP if shape.number else first_rank
        return cls(shape.groups, (), shape_number=shape.number, rank_offset=-rank).apply_configuration(cluster)

    def apply_configuration(self, cluster: ClusterConfig) -> "Placement":
        """Return this placement with the spares of `cluster` and the same `rank`, or the first of a later shape."""
        if self.shape_number != cluster.shape_number:
            return self.create_initial(cluster)
        used_workers = {index for _, index in self.former_members}.union(*self.groups, cluster.shape.replaced_workers)
        spares = tuple(index for index in cluster.worker_indexes if index not in used_workers)
        return msgspec.structs.replace(self, spare_workers=spares, rank_offset=len(spares) - self.rank)


class Generation(msgspec.Struct, frozen=True):
    """One period without a loss of metadata. The defaults describe a new or wiped store."""

    generation_id: str = ""
    state: Literal["restoring", "reconciling", "active"] = "reconciling"
    unverified_workers: tuple[int, ...] = ()
    """The workers that missed a reconciliation or a fence, and whose record copies have not been verified since."""
    number: int = 0
    """Increases with each activation and fence. Workers hold a copy of every generation from number 1."""
    cluster_id: str = ""
    """Empty if an earlier release activated the generation."""
    fence_count: int = 0
    """The increases of `number` since the activation. Each has only added `unverified_workers`."""
    fence_id: str = ""
    """Distinguishes the generation from one with the same `number` that a rollback has removed."""
    previous_fence_id: str = ""
    """For a fence, the `fence_id` of generation `number` - 1."""
    spare_count: int | None = None
    """For a fence, the `rank` of the placement which Q workers of each group held before it."""
    snapshot_number: int | None = None
    """From a restore until the activation: the `number` at the backup, or 0 for an earlier release's snapshot."""
    revoked_spares: tuple[int, ...] = ()
    """Written by release 0.4.0, which gave these spares no position."""
    has_placement_fences: bool = False
    """Whether every later replacement has a fence. False if release 0.4.0 wrote the generation."""
    rejected_records: tuple[str, ...] = ()
    """For an activation, the `compute_version_id` of each reported record that its reconciliation has omitted."""

    @property
    def content_number(self) -> int:
        """The `number` under which the store's jobs and placement were written."""
        return self.number if self.snapshot_number is None else self.snapshot_number

    @property
    def activation_number(self) -> int:
        """Ranks the attempts."""
        return self.number - self.fence_count

    def check_cluster(self, cluster_id: str) -> None:
        if self.cluster_id not in ("", cluster_id):
            raise InvalidInputError(f"the metadata store belongs to cluster {self.cluster_id}, not to {cluster_id}")


class CoordinatorRecord(msgspec.Struct, frozen=True):
    """What a live coordinator tells the others. It expires with the coordinator's lease."""

    reachable_groups: tuple[int, ...]
    """The groups in which a quorum answers this coordinator."""
    stalls: dict[str, str]
    """The reason for each job that has a stalled task on this coordinator."""
    is_reconciled: bool
    claims: tuple[tuple[TaskKey, int], ...] = ()
    """The running tasks that two groups can run, each with the index of the group that has started it."""
    disconnected_workers: tuple[int, ...] = ()
    unresponsive_workers: tuple[int, ...] = ()
    """The members that are disconnected or silent."""
    quorum_tokens: tuple[str, ...] = ()
    """One for each pending commit and each group in which this coordinator sees the commit's objects on a quorum."""
    unwritable_groups: tuple[int, ...] = ()
    """Those of `reachable_groups` in which fewer than a quorum of the answering workers can store shares."""
    responsive_spares: tuple[int, ...] = ()
    failing_validations: tuple[TaskKey, ...] = ()
    """The validations whose checks or links keep failing."""
    unwritable_validations: tuple[TaskKey, ...] = ()
    """The stalled validations whose workers could not store the result."""


def encode_records(records: Mapping[str, object | None]) -> dict[str, bytes | None]:
    return {key: None if record is None else encode_record(record) for key, record in records.items()}


def decode_results(entries: Iterable[Entry]) -> tuple[list[TaskResult], list[Entry]]:
    """Return the usable results, and the entries of an earlier release's obsolete ones."""
    results, obsolete_entries = [], []
    for entry in entries:
        result = decode_record(entry.value, TaskResult)
        if is_result_obsolete(entry.value, result.key.kind):
            obsolete_entries.append(entry)
        else:
            results.append(result)
    return results, obsolete_entries


class Catalog:
    def __init__(self, store: MetadataStore) -> None:
        self.store = store
        self.fence_write: WriteFence | None = None
        """Applies to the transactions that have no condition on GENERATION_KEY."""
        self.prepare_values: Callable[[Mapping[str, bytes | None]], Mapping[str, bytes | None]] = lambda values: values
        """Returns what a transaction writes. It is called after the fence."""
        self.written = ChangeSignal()
        self.written_version = 0
        """The highest revision that this process has given VERSION_KEY since the view last took it."""
        self.history_revisions: dict[str, int] = {}
        """The keys under HISTORY_PREFIX that the view has yet to check, with the revisions that they have had."""
        self.written_jobs: dict[str, bytes] = {}
        """By id, the job records that this process has written since the view last took them. Only a hint for reads."""
        self._history_index = int.from_bytes(secrets.token_bytes(2))

    async def read(self, key: str, record_type: type[Record]) -> tuple[Record | None, int]:
        """Return the record and its revision, or None and 0."""
        entry = await self.store.get(key)
        return (decode_record(entry.value, record_type), entry.revision) if entry else (None, 0)

    async def read_range(self, prefix: str, record_type: type[Record]) -> dict[str, tuple[Record, int]]:
        """Return records and revisions by the rest of their key."""
        entries = await self.store.get_range(prefix)
        return {each.key[len(prefix) :]: (decode_record(each.value, record_type), each.revision) for each in entries}

    async def read_records(self, prefix: str, record_type: type[Record]) -> list[Record]:
        return [record for record, _ in (await self.read_range(prefix, record_type)).values()]

    async def write(
        self, conditions: Mapping[str, int], records: Mapping[str, object | None], lease: int | None = None
    ) -> int | None:
        """Write `records` if `conditions` hold, and return the new revision. A record of None deletes its key."""
        return await self._write_values(conditions, encode_records(records), lease)

    async def write_in_chunks(self, conditions: Mapping[str, int], values: Mapping[str, bytes | None]) -> bool:
        """Write encoded `values` in order, in as many transactions as they need. Stop when `conditions` fail."""
        chunk: dict[str, bytes | None] = {}
        byte_count = 0
        for key, value in values.items():
            entry_bytes = len(key) + len(value or b"")
            if len(chunk) == TRANSACTION_SIZE or (chunk and byte_count + entry_bytes > MAXIMUM_VALUE_BYTES):
                if await self._write_values(conditions, chunk) is None:
                    return False
                chunk, byte_count = {}, 0
            chunk[key] = value
            byte_count += entry_bytes
        return not chunk or await self._write_values(conditions, chunk) is not None

    async def _write_values(
        self, conditions: Mapping[str, int], values: Mapping[str, bytes | None], lease: int | None = None
    ) -> int | None:
        fence_write, previous_fence = None if GENERATION_KEY in conditions else self.fence_write, None
        # Callers interpret a failure by their own conditions, so one of the fence is retried.
        while (fence := await fence_write(values) if fence_write else {}) != previous_fence:
            if revision := await self._transact({**conditions, **fence}, self.prepare_values(values), lease):
                return revision
            previous_fence = fence
        return None

    async def _transact(
        self, conditions: Mapping[str, int], values: Mapping[str, bytes | None], lease: int | None
    ) -> int | None:
        try:
            if lease is None:
                return await self._transact_with_version(conditions, values)
            # A lease applies to all keys of a transaction, and a missing VERSION_KEY means that the store was wiped.
            if revision := await self.store.transact(conditions, values, lease):
                await self._transact_with_version({}, {})
            return revision
        finally:
            self.written.notify()

    async def _transact_with_version(
        self, conditions: Mapping[str, int], values: Mapping[str, bytes | None]
    ) -> int | None:
        self._history_index += 1
        key = f"{HISTORY_PREFIX}{self._history_index % HISTORY_KEY_COUNT}"
        if revision := await self.store.transact(conditions, {**values, key: b"", VERSION_KEY: key.encode()}, None):
            self.written_version, self.history_revisions[key] = max(self.written_version, revision), revision
            for job_key, value in values.items():
                if value and job_key.startswith(JOB_PREFIX):
                    self.written_jobs[job_key.removeprefix(JOB_PREFIX)] = value
        return revision

    async def read_job(self, job_id: str) -> tuple[JobRecord, int]:
        job, revision = await self.read(JOB_PREFIX + job_id, JobRecord)
        if job is None:
            raise NotFoundError(f"job {job_id} does not exist")
        return job, revision

    async def write_job(
        self,
        job: JobRecord,
        revision: int,
        records: Mapping[str, object | None] | None = None,
        fence: Mapping[str, int] | None = None,
    ) -> bool:
        """Replace the job's record, together with `records`, if it is still at `revision`."""
        key = JOB_PREFIX + job.job_id
        return await self.write({key: revision, **(fence or {})}, {key: job, **(records or {})}) is not None

    async def read_manifests(self, job_id: str) -> tuple[Manifest, ...]:
        manifests = await self.read_records(format_data_prefix(job_id, "manifest/"), Manifest)
        return tuple(sorted(manifests, key=lambda manifest: manifest.sequence))

    async def read_results(self, prefix: str) -> list[TaskResult]:
        return decode_results(await self.store.get_range(prefix))[0]

    async def read_generation(self) -> tuple[Generation, int]:
        generation, revision = await self.read(GENERATION_KEY, Generation)
        return generation or Generation(), revision

    async def read_placement(self, cluster: ClusterConfig) -> tuple[Placement, int]:
        placement, revision = await self.read(PLACEMENT_KEY, Placement)
        return placement.apply_configuration(cluster) if placement else Placement.create_initial(cluster), revision
