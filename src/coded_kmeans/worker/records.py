"""A worker's copies of the records: their digests, and the changes that would contradict them.

A coordinator whose store has lost writes may not have seen this worker's latest report. These refusals do not depend
on that: the record stays off the worker, so it is never confirmed.
"""

import asyncio
import errno
import logging
import weakref
from collections.abc import Callable, Collection, Iterable

import msgspec

from coded_kmeans.api.config import ClusterConfig
from coded_kmeans.api.control import DeleteObjects, DeleteRecords, RecordDigests, StoreRecord
from coded_kmeans.api.migrations import decode_commit
from coded_kmeans.api.objects import list_suffixes, parse_object_name
from coded_kmeans.api.record_versions import compute_copy_digest, extends_job
from coded_kmeans.api.records import (
    CLUSTER_SCOPE,
    JobRecord,
    Seal,
    decode_record,
    format_commit_name,
    format_generation_name,
    format_job_name,
    is_record_name,
)
from coded_kmeans.api.result_transfers import ResultTransfer, find_latest_id, format_transfer_name
from coded_kmeans.errors import CodedKMeansError, RefusedError
from coded_kmeans.net.interface import Buffer
from coded_kmeans.storage.objects import RESOURCE_ERRNOS
from coded_kmeans.worker.audit import AuditStore
from coded_kmeans.worker.shares import ShareStore

RESULT_KINDS = ("centers", "release", "labels", "counts", "fallback", "statistics", "history")
READ_RETRY_SECONDS = 1.0
RETAINED_FENCE_COUNT = 3
"""The latest fence may be unconfirmed. A reconciliation then uses the two before it."""

logger = logging.getLogger(__name__)


class StaleGenerationError(RefusedError):
    """The request is from before the latest fence or reconciliation."""


class _GenerationHeader(msgspec.Struct, frozen=True):
    """Some fields of a coordinator's `Generation`."""

    generation_id: str = ""
    fence_count: int = 0
    spare_count: int | None = None


class RecordStore:
    def __init__(
        self, store: ShareStore, on_change: Callable[[RecordDigests], None], get_cluster: Callable[[], ClusterConfig]
    ) -> None:
        self._get_cluster = get_cluster
        self._store, self._on_change, self.audit = store, on_change, AuditStore(store)
        self.digests: dict[str, dict[str, str]] = {}
        """By job id or CLUSTER_SCOPE, and by name."""
        self._generation_numbers: set[int] = set()
        self._locks: weakref.WeakValueDictionary[str, asyncio.Lock] = weakref.WeakValueDictionary()
        self._pending_names: dict[str, asyncio.Event] = {}
        """The records that are being stored. Each event is set when that has ended."""

    def _get_digest(self, name: str) -> str | None:
        return self.digests.get(parse_object_name(name)[0], {}).get(name)

    def list_unread_names(self, names: Iterable[str]) -> list[str]:
        """Return the records among `names` that have no digest, and that `store_record` is not about to read."""
        records = (name for name in names if is_record_name(name) and name not in self._pending_names)
        return sorted(name for name in records if self._get_digest(name) is None)

    async def load_digests(self, names: Iterable[str]) -> None:
        """The worker does not count as having reported until this returns, so transient errors are retried."""
        for name in names:
            while True:
                try:
                    await self.read_record(name)
                except (OSError, CodedKMeansError) as error:
                    logger.warning("cannot read record %s: %s", name, error)
                    if isinstance(error, OSError) and error.errno in (*RESOURCE_ERRNOS, errno.ETIMEDOUT):
                        await asyncio.sleep(READ_RETRY_SECONDS)
                        continue
                break

    def remove_digests(self, names: Iterable[str]) -> None:
        for name in filter(is_record_name, names):
            job_id, kind, suffix = parse_object_name(name)
            self.digests.get(job_id, {}).pop(name, None)
            if not self.digests.get(job_id):
                self.digests.pop(job_id, None)
            if kind == "generation":
                self._generation_numbers.discard(int(suffix))

    async def read_record(self, name: str) -> memoryview | None:
        """Return the record and report its digest. Delete one that cannot be decoded, so that it is sent again."""
        if (data := await self._store.read(name)) is None or name not in self._store.names:
            return None
        try:
            digest = compute_copy_digest(name, data)
        except (msgspec.DecodeError, IndexError):
            logger.warning("record %s is malformed", name)
            await self._store.delete([name])
            return None
        job_id, kind, suffix = parse_object_name(name)
        if kind == "generation":
            self._generation_numbers.add(int(suffix))
        if digest != self._get_digest(name):
            self.digests.setdefault(job_id, {})[name] = digest
            self._on_change(RecordDigests({name: digest}))
        return data

    def _check_generation(self, generation_number: int) -> None:
        pending_numbers = map(int, list_suffixes(self._pending_names, CLUSTER_SCOPE, "generation"))
        if generation_number < (latest := max((*self._generation_numbers, *pending_numbers), default=0)):
            raise StaleGenerationError(
                f"a coordinator uses generation {generation_number}, and the worker knows {latest}"
            )

    async def store_record(self, message: StoreRecord, data: Buffer, count_digest_messages: Callable[[], int]) -> None:
        """A generation makes the other copies trusted, so it is stored only if its sender has compared all of them."""
        job_id, kind, _ = parse_object_name(name := message.name)
        if name in self._pending_names or self._get_digest(name) is not None:
            return
        needs_comparison = kind == "generation" or message.replaces_job
        earlier_writes = list(self._pending_names.values()) if needs_comparison else []
        self._pending_names[name] = asyncio.Event()
        try:
            for event in earlier_writes:
                await event.wait()
            if needs_comparison and count_digest_messages() != message.digest_message_count:
                return
            async with self._locks.setdefault(name if job_id == CLUSTER_SCOPE else job_id, asyncio.Lock()):
                if kind != "revocation":
                    self._check_generation(message.generation_number)
                if not message.replaces_job and await self._has_contradiction(name, bytes(data)):
                    raise RefusedError(f"record {name} contradicts the records that the worker holds")
                await self.audit.store_pending_entries(message.audit_entries)
                await self._store.write(name, data)
                await self.read_record(name)
        finally:
            self._pending_names.pop(name).set()
        if kind == "generation":
            await self._delete_superseded_fences()

    async def _delete_superseded_fences(self) -> None:
        """Keep RETAINED_FENCE_COUNT of the fences that have the latest one's generation id and placement."""
        async with self._locks.setdefault(CLUSTER_SCOPE, asyncio.Lock()):
            names, latest_series = [], None
            for name in map(format_generation_name, sorted(self._generation_numbers, reverse=True)):
                if not (data := await self._store.read(name)):
                    continue
                record = decode_record(data, _GenerationHeader)
                latest_series = latest_series or (record.generation_id, record.spare_count)
                if not record.fence_count or (record.generation_id, record.spare_count) != latest_series:
                    break
                names.append(name)
            if superseded_names := names[RETAINED_FENCE_COUNT:]:
                await self._store.delete(superseded_names)

    async def wait_for_writes(self) -> None:
        """Wait until every record that is being stored now has been reported, or has failed."""
        for event in list(self._pending_names.values()):
            await event.wait()

    async def _has_contradiction(self, name: str, data: bytes) -> bool:
        """Return whether a seal or a job's latest record would lack an upload, a withdrawal or an extension."""
        job_id, kind, suffix = parse_object_name(name)
        names, seal_name = list(self.digests.get(job_id, ())), format_commit_name(job_id, 0)
        if name == seal_name:
            seal = decode_record(data, Seal)
            upload_ids = list_suffixes(names + self._store.list_unreadable_records(), job_id, "manifest")
            return not (
                seal.list_upload_ids().issuperset(upload_ids) and await self._extends_latest_job(seal.job, names)
            )
        if kind not in ("job", "manifest"):
            return False
        if seal_name in names and (seal_data := await self._store.read(seal_name)):
            seal = decode_record(seal_data, Seal)
            if kind == "manifest":
                return suffix not in seal.list_upload_ids()
            if not extends_job(seal.job, decode_record(data, JobRecord)):
                return True
        return kind == "job" and not await self._extends_latest_job(decode_record(data, JobRecord), names)

    async def _extends_latest_job(self, job: JobRecord, names: Collection[str]) -> bool:
        versions = list(map(int, list_suffixes(names, job.job_id, "job")))
        data = await self._store.read(format_job_name(job.job_id, max(versions))) if versions else None
        return not data or extends_job(job, decode_record(data, JobRecord))

    async def delete_records(self, message: DeleteRecords) -> None:
        self._check_generation(message.generation_number)
        names = [name for name, digest in message.digests.items() if digest == self._get_digest(name)]
        if names := names + (self._store.list_unreadable_records() if message.includes_unreadable else []):
            await self._store.delete(names)

    async def delete_objects(self, message: DeleteObjects) -> None:
        """Keep the results that the worker's own records name, except for a tombstone or a repair."""
        if message.generation_number is not None:
            self._check_generation(message.generation_number)
        job_ids = {job_id for job_id, kind, _ in map(parse_object_name, message.names) if kind in RESULT_KINDS}
        kept_names: set[str] = set()
        for job_id in () if message.is_for_repair else sorted(job_ids.difference(message.deleted_job_ids)):
            kept_names.update(await self._list_retained_results(job_id))
        await self._store.delete([name for name in message.names if name not in kept_names])

    async def _list_retained_results(self, job_id: str) -> list[str]:
        """Return the job's results in the shape in effect. A retiring worker has no record of that shape."""
        cluster, record_names, names = self._get_cluster(), list(self.digests.get(job_id, ())), list[str]()
        if transfer_id := find_latest_id(list_suffixes(record_names, job_id, "transfer"), cluster.shape_number):
            data = await self._store.read(format_transfer_name(job_id, transfer_id))
            return list(decode_record(data, ResultTransfer).list_objects(job_id)) if data else []
        seal_data = await self._store.read(format_commit_name(job_id, 0)) if cluster.shape_number else None
        if seal_data and decode_record(seal_data, Seal).job.configuration_number < cluster.shape_number:
            return []
        for iteration in map(int, list_suffixes(record_names, job_id, "commit")):
            if iteration and (data := await self._store.read(format_commit_name(job_id, iteration))):
                names += decode_commit(data, None).object_names
        return names
