"""Brings workers in line with the metadata: their peers, their commit records, and the objects they may delete."""

import asyncio
import weakref
from collections.abc import Iterator
from dataclasses import dataclass, field

from coded_kmeans.api.control import ConnectPeers, DeleteObjects, StoreRecord
from coded_kmeans.api.objects import parse_object_name
from coded_kmeans.api.records import Commit, Seal, encode_record, format_commit_name
from coded_kmeans.coordinator.context import Context
from coded_kmeans.coordinator.leases import format_group_resource
from coded_kmeans.coordinator.registry import WorkerLink
from coded_kmeans.mpc.messages import build_mask, iterate_mask

PERIOD_SECONDS = 0.25
RESEND_SECONDS = 5.0
COLLECTION_SECONDS = 2.0
MAXIMUM_DELETIONS = 10_000
MAXIMUM_RECORD_BACKLOG_BYTES = 2**20


@dataclass
class _SentState:
    peers: tuple[int, ...] = ()
    record_times: dict[str, float] = field(default_factory=dict)


class Reconciler:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._sent: weakref.WeakKeyDictionary[WorkerLink, _SentState] = weakref.WeakKeyDictionary()
        self._loop = asyncio.get_running_loop()
        self._next_collection_time = 0.0

    async def reconcile_workers(self) -> None:
        context = self._context
        if context.view.changed.count == 0:
            return
        own_workers = 0
        for group_index, members in enumerate(context.view.placement.groups):
            for link in filter(None, map(context.registry.links.get, members)):
                state = self._sent.setdefault(link, _SentState())
                if state.peers != members:
                    link.send(ConnectPeers(members))
                    state.peers = members
            lease = context.view.leases.get(format_group_resource(group_index))
            if lease is None or lease.coordinator_index == context.index:
                own_workers |= context.registry.get_responsive_mask(members)
        self._publish_records(own_workers)
        if self._loop.time() >= self._next_collection_time:
            self._next_collection_time = self._loop.time() + COLLECTION_SECONDS
            self._collect_garbage(build_mask(context.registry.get_responsive_workers(list(context.registry.links))))

    def _iterate_records(self) -> Iterator[tuple[str, Seal | Commit]]:
        for job_id, progress in reversed(self._context.view.jobs.items()):
            if progress.job.sealed_at is not None:
                yield format_commit_name(job_id, 0), Seal(progress.job, progress.manifests)
                yield from ((format_commit_name(job_id, commit.iteration), commit) for commit in progress.commits)

    def _publish_records(self, workers: int) -> None:
        registry, now = self._context.registry, self._loop.time()
        for name, record in self._iterate_records():
            payload = b""
            for index in iterate_mask(workers & ~registry.holders.get(name, 0)):
                link = registry.links[index]
                times = self._sent[link].record_times
                if times.get(name, 0.0) <= now and link.connection.queued_bytes < MAXIMUM_RECORD_BACKLOG_BYTES:
                    payload = payload or encode_record(record)
                    link.send(StoreRecord(name), payload)
                    times[name] = now + RESEND_SECONDS

    def _is_released(self, name: str) -> bool:
        """Only a tombstone or a job's success releases an object. Absence from the metadata does not."""
        job_id, kind, _ = parse_object_name(name)
        if job_id in self._context.view.tombstones:
            return True
        progress = self._context.view.jobs.get(job_id)
        if progress is None or progress.job.state != "succeeded":
            return False
        return kind != "commit" and name not in progress.live_objects

    def _collect_garbage(self, workers: int) -> None:
        registry, now = self._context.registry, self._loop.time()
        for state in self._sent.values():
            state.record_times = {name: time for name, time in state.record_times.items() if time > now}
        released = {name for name, holders in registry.holders.items() if holders & workers and self._is_released(name)}
        for index in iterate_mask(workers if released else 0):
            if names := sorted(released & registry.links[index].objects):
                registry.links[index].send(DeleteObjects(names[:MAXIMUM_DELETIONS]))
