"""Copies the records that cannot be recomputed to the workers, and counts those copies."""

import asyncio
import weakref
from collections.abc import Iterable
from dataclasses import dataclass, field

from coded_kmeans.api.control import DeleteObjects, StoreRecord
from coded_kmeans.api.objects import parse_object_name
from coded_kmeans.api.record_versions import RecordVersion, get_record_scope
from coded_kmeans.api.records import CLUSTER_SCOPE, Commit, Manifest, Seal, encode_record
from coded_kmeans.coordinator.context import Context
from coded_kmeans.coordinator.recovery.fences import create_generation_copy
from coded_kmeans.coordinator.recovery.placement_fence import find_placement_receivers
from coded_kmeans.coordinator.recovery.record_table import ExpectedRecords, RecordTable
from coded_kmeans.coordinator.state.catalog import Generation, Placement
from coded_kmeans.coordinator.state.cluster.registry import WorkerLink
from coded_kmeans.mpc.runtime.messages import build_bitmap, iterate_bitmap

RESEND_SECONDS = 5.0
MAXIMUM_RECORD_BACKLOG_BYTES = 2**20
SCAN_SECONDS_PER_RECORD = 0.00025
"""The interval between scans of all records of a scope, which may have thousands of manifests."""


@dataclass
class _ScopeCopies:
    durable_versions: set[RecordVersion] = field(default_factory=set)
    """Those that Q workers of each group have held."""
    copy_counts: dict[RecordVersion, int] = field(default_factory=dict)
    """For the other versions, the highest number of copies that every group has had."""
    next_scan_time: float = 0.0
    complete_state: object = None
    """The inputs of the last scan, if it found that no worker lacks a record."""


class RecordPublisher:
    def __init__(self, context: Context, table: RecordTable) -> None:
        self._context, self.table = context, table
        self._loop = asyncio.get_running_loop()
        self._resend_times: weakref.WeakKeyDictionary[WorkerLink, dict[str, float]] = weakref.WeakKeyDictionary()
        self._scopes: dict[str, _ScopeCopies] = {}
        self._reset_count = self._generation_number = 0

    def _get_copies(self, scope: str) -> _ScopeCopies:
        if self._reset_count != self._context.view.reset_count:
            self._scopes, self._reset_count = {}, self._context.view.reset_count
            self._resend_times.clear()
        if self._generation_number != self._context.view.generation.number:  # Workers refuse the earlier number.
            self._generation_number = self._context.view.generation.number
            self._resend_times.clear()
        return self._scopes.get(scope) or self._scopes.setdefault(scope, _ScopeCopies())

    def _get_counted_workers(self) -> int:
        """A reconciliation finds and trusts a worker's copy through the latest placement and generation."""
        workers = self._get_cluster_record_replicas("placement", "generation")
        return workers & ~build_bitmap(self._context.view.generation.unverified_workers)

    def _get_cluster_record_replicas(self, *kinds: str) -> int:
        workers = -1
        for version in self.table.get_records(CLUSTER_SCOPE):
            if parse_object_name(version.name)[1] in kinds:
                workers &= self.table.get_replicas(version)
        return workers

    def count_copies(self, scope: str, records: ExpectedRecords) -> int:
        """Return the number of workers of each group, up to Q, that each of `records` has been seen on."""
        context, copies = self._context, self._get_copies(scope)
        quorum = result = context.cluster.group.quorum
        if pending := self.list_pending_versions(scope, records):
            workers = self._get_counted_workers()
            for version in pending:
                count = min(context.count_members(self.table.get_replicas(version) & workers))
                if (count := max(count, copies.copy_counts.pop(version, 0))) >= quorum:
                    copies.durable_versions.add(version)
                else:
                    copies.copy_counts[version], result = count, min(result, count)
        return result

    def list_pending_versions(self, scope: str, records: ExpectedRecords) -> set[RecordVersion]:
        """Return those of `records` that have not been seen on Q workers of each group."""
        return records.keys() - self._get_copies(scope).durable_versions

    def list_pending_manifests(self, job_id: str) -> list[Manifest]:
        """Return the manifests whose record, or whose seal, has not been seen on Q workers of each group."""
        records, manifests = self.table.get_records(job_id), list[Manifest]()
        if self.count_copies(job_id, records) < self._context.cluster.group.quorum:
            for record in map(records.get, self.list_pending_versions(job_id, records)):
                if isinstance(record, Manifest | Seal):
                    manifests += record.manifests if isinstance(record, Seal) else [record]
        return manifests

    def has_durable_records(self, job_id: str) -> bool:
        """Return whether Q workers of each group hold every record of the job now, and none holds a later one."""
        context, workers = self._context, ~build_bitmap(self._context.view.generation.unverified_workers)
        bitmaps = context.registry.record_bitmaps.get(job_id, {})
        for version in self.table.get_records(job_id):
            workers &= bitmaps.get(version, 0)
        return context.contains_quorums(workers) and self.table.is_consistent(job_id)

    def has_durable_deletion(self, job_id: str) -> bool:
        """Return whether the job's tombstone has been seen on 2 S + 1 workers of each group."""
        return self.count_copies(job_id, self.table.get_records(job_id)) >= self._context.read_quorum

    def _send_records(self, workers: int, records: ExpectedRecords, versions: Iterable[RecordVersion]) -> bool:
        """Send the `versions` that the workers in the bitmap lack. Return whether any worker lacks one."""
        context, now, is_incomplete = self._context, self._loop.time(), False
        seal_replicas: int | None = None
        generation_replicas = self._get_cluster_record_replicas("generation")
        for version in versions:
            name, record, payload = version.name, records[version], b""
            receivers, is_generation = workers & ~self.table.get_replicas(version), isinstance(record, Generation)
            is_incomplete |= bool(receivers)
            if receivers and parse_object_name(name)[1] != "revocation":
                receivers &= ~build_bitmap(context.view.generation.unverified_workers)
            if receivers and get_record_scope(name) != CLUSTER_SCOPE:
                receivers &= generation_replicas  # After a rollback, a number that no worker holds is used again.
            if receivers and isinstance(record, Placement):
                receivers &= find_placement_receivers(context, record)
            if receivers and is_generation:  # It makes a reconciliation trust the other copies.
                receivers &= self._get_cluster_record_replicas("placement")
                for replicas in self.table.find_divergent_scopes().values():
                    receivers &= ~replicas
            if receivers and isinstance(record, Commit):  # A commit must never lie beside another seal.
                if seal_replicas is None:
                    seal = next(each for each in records if isinstance(records[each], Seal))
                    seal_replicas = self.table.get_replicas(seal)
                receivers &= seal_replicas
            for link in map(context.registry.links.__getitem__, iterate_bitmap(receivers)):
                times, count = self._resend_times.setdefault(link, {}), link.digest_message_count
                key = f"{name}:{count}" if is_generation else name  # A generation with an earlier count is ignored.
                if times.get(key, 0) <= now and link.connection.queued_bytes < MAXIMUM_RECORD_BACKLOG_BYTES:
                    payload = payload or encode_record(
                        create_generation_copy(context.view) if is_generation else record
                    )
                    link.send_record(StoreRecord(name, context.view.generation.number, count), payload)
                    times[key] = now + RESEND_SECONDS
        return is_incomplete

    def replace_job_record(self, worker_index: int, version: RecordVersion) -> None:
        """Send a job record or a seal to an unverified worker, whose own job record may be unconfirmed."""
        link, number = self._context.registry.links[worker_index], self._context.view.generation.number
        if link.connection.queued_bytes < MAXIMUM_RECORD_BACKLOG_BYTES:
            payload = encode_record(self.table.get_records(get_record_scope(version.name))[version])
            link.send_record(StoreRecord(version.name, number, link.digest_message_count, replaces_job=True), payload)

    def publish_pending_records(self, workers: int, scope: str) -> None:
        """Send those records of `scope` that have not been on Q workers of each group yet."""
        records = self.table.get_records(scope)
        if (pending := self.list_pending_versions(scope, records)) and self.table.is_consistent(scope):
            self._send_records(workers, records, filter(pending.__contains__, records))

    def publish_records(self, workers: int, scopes: Iterable[str]) -> None:
        """Send the records that the workers in the bitmap `workers` lack, and count the copies."""
        registry, now = self._context.registry, self._loop.time()
        for link, times in self._resend_times.items():
            for name in [name for name, time in times.items() if time <= now or name in link.record_digests]:
                del times[name]
        for scope in scopes:
            copies, records = self._get_copies(scope), self.table.get_records(scope)
            state = registry.record_change_counts[scope], registry.record_change_counts[CLUSTER_SCOPE], workers, records
            if state == copies.complete_state:
                continue
            if now < copies.next_scan_time:
                self.publish_pending_records(workers, scope)
            elif self.table.is_consistent(scope):
                copies.next_scan_time = now + SCAN_SECONDS_PER_RECORD * len(records)
                copies.complete_state = None if self._send_records(workers, records, records) else state
            self.count_copies(scope, records)

    def may_release_objects(self) -> bool:
        """A store of an earlier generation may have a tombstone that was never confirmed."""
        is_active = self._context.view.generation.state == "active"
        return is_active and CLUSTER_SCOPE not in self.table.find_divergent_scopes()

    def release_objects(self, workers: int, names: set[str], deleted_job_ids: tuple[str, ...]) -> None:
        """Delete `names` on `workers`. A worker refuses that once it knows a later generation."""
        context, generations = self._context, list(self.table.iterate_generations())
        for index in iterate_bitmap(workers):  # After a rollback, a number that the worker lacks may be used again.
            number = max((each for each, _, bitmap in generations if bitmap >> index & 1), default=0)
            message = DeleteObjects([], deleted_job_ids, generation_number=min(number, context.view.generation.number))
            context.registry.links[index].delete_objects("released", names, message)
