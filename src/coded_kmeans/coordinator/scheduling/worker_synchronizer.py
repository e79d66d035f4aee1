"""Synchronizes workers with the metadata: their peers, their record copies, and the objects they may delete."""

import asyncio
import weakref

from coded_kmeans.api.control import ConnectPeers
from coded_kmeans.api.objects import parse_object_name
from coded_kmeans.api.records import CLUSTER_SCOPE, is_record_name
from coded_kmeans.api.result_transfers import parse_shape_number
from coded_kmeans.coordinator.context import Context
from coded_kmeans.coordinator.masks.next_jobs import can_precede_job
from coded_kmeans.coordinator.reconfiguration.transfers import (
    has_durable_transfer,
    is_abandoned_object,
    is_obsolete_object,
)
from coded_kmeans.coordinator.recovery.record_copies import RecordPublisher
from coded_kmeans.coordinator.state.cluster.leases import format_group_resource
from coded_kmeans.coordinator.state.cluster.registry import WorkerLink
from coded_kmeans.coordinator.state.inventory_cache import InventoryCache
from coded_kmeans.coordinator.state.progress import JobProgress
from coded_kmeans.coordinator.state.results import list_objects_without_quorum
from coded_kmeans.coordinator.state.start import HOME_GROUP_INDEX
from coded_kmeans.coordinator.state.uploads.staging import parse_staging_id

PERIOD_SECONDS = 0.25
COLLECTION_SECONDS = 2.0


def _is_superseded(context: Context, name: str, progress: JobProgress) -> bool:
    _, kind, suffix = parse_object_name(name)
    if parse_shape_number(name) is not None or (progress.has_replaced_shape and not is_record_name(name)):
        return is_obsolete_object(context, progress, name)
    if progress.job.state == "succeeded":
        return kind not in ("commit", "transfer") and not (kind == "mask" and can_precede_job(progress.job))
    if kind == "staging":
        return suffix.partition("-")[0] in progress.manifest_digests
    if kind == "job":
        return int(suffix) < progress.job.state_version
    return name[: name.rfind("-") + 1] in progress.withdrawn_prefixes


def _list_garbage(context: Context, progress: JobProgress) -> tuple[list[str], list[str]]:
    """Return the objects of discarded uploads and transfers, and those that the job's durable records release."""
    names = context.registry.job_objects.get(progress.job.job_id, {}).keys() - progress.live_objects.keys()
    discarded_ids = {staging.staging_id for staging in progress.stagings if staging.state == "discarded"}
    upload_names = (name for name in names if discarded_ids and parse_object_name(name)[1] in ("rows", "staging"))
    discarded_names = [name for name in upload_names if parse_staging_id(name) in discarded_ids]
    discarded_names += [name for name in names if is_abandoned_object(context, progress, name)]
    return discarded_names, [name for name in names if _is_superseded(context, name, progress)]


class WorkerSynchronizer:
    def __init__(self, context: Context, publisher: RecordPublisher) -> None:
        self._context, self._publisher = context, publisher
        self._sent_peers: weakref.WeakKeyDictionary[WorkerLink, tuple[int, ...]] = weakref.WeakKeyDictionary()
        self._synchronized_state: object = None
        self._garbage = InventoryCache(context, _list_garbage)
        self._loop = asyncio.get_running_loop()
        self._next_collection_time = 0.0

    async def send_peers(self) -> None:
        context = self._context
        if context.view.changed.count == 0:
            return
        groups = context.view.placement.groups
        if self._synchronized_state == (state := (context.registry.link_added.count, groups)):
            return
        self._synchronized_state = state
        for group_index, members in enumerate(groups):
            # Totals and centers move between the home group and each other group.
            peers = sum(groups, ()) if group_index == HOME_GROUP_INDEX else members + groups[HOME_GROUP_INDEX]
            for link in filter(None, map(context.registry.links.get, members)):
                if self._sent_peers.get(link) != peers:
                    link.send(ConnectPeers(peers))
                    self._sent_peers[link] = peers

    async def synchronize_workers(self) -> None:
        context = self._context
        if context.view.changed.count == 0:
            return
        await self.send_peers()
        view, own_workers = context.view, 0
        for group_index, members in enumerate(view.placement.groups):
            lease = view.leases.get(format_group_resource(group_index))
            if lease is None or lease.coordinator_index == context.index:
                own_workers |= context.registry.get_responsive_bitmap(members)
        all_workers = context.registry.get_responsive_bitmap(list(context.registry.links))
        if view.is_reconciled:
            # Spares enforce revocations too, and a replaced worker must not complete a quorum of its old group.
            self._publisher.publish_records(all_workers, [CLUSTER_SCOPE])
            scopes = [*reversed(view.jobs), *view.tombstones]
            if (
                target := context.cluster.target_shape
            ):  # An absent spare stays trusted, so it gets only durable records.
                durable_scopes = dict.fromkeys(filter(self._publisher.has_durable_records, scopes))
                receivers = own_workers | context.registry.get_responsive_bitmap(target.members)
                self._publisher.publish_records(receivers, durable_scopes)
                scopes = [each for each in scopes if each not in durable_scopes]
            self._publisher.publish_records(own_workers, scopes)
        if self._loop.time() >= self._next_collection_time:
            self._next_collection_time = self._loop.time() + COLLECTION_SECONDS
            self._collect_garbage(all_workers)

    def _is_durable(self, progress: JobProgress) -> bool:
        """The rows stay until the last commit or their withdrawal would survive a loss of the metadata and S disks."""
        if progress.has_replaced_shape:
            if not has_durable_transfer(self._context, progress):
                return False
        elif progress.job.state == "succeeded" and list_objects_without_quorum(self._context, progress.commits[-1]):
            return False
        return self._publisher.has_durable_records(progress.job.job_id)

    def _collect_garbage(self, workers: int) -> None:
        """A tombstone, a withdrawal, a job's success or a new shape releases objects. A missing record does not."""
        view, registry = self._context.view, self._context.registry
        if not self._publisher.may_release_objects():
            return
        deleted_job_ids = tuple(sorted(view.tombstones.keys() & registry.job_objects.keys()))
        released: set[str] = set()
        for job_id in deleted_job_ids:  # A recovery that drops the tombstone must find all records of the job.
            is_durable = self._publisher.has_durable_deletion(job_id)
            released.update(name for name in registry.job_objects[job_id] if is_durable or not is_record_name(name))
        for job_id, (discarded_names, superseded_names) in self._garbage.scan_jobs().items():
            released.update(discarded_names)
            if superseded_names and self._is_durable(view.jobs[job_id]):
                released.update(superseded_names)
        if released:
            self._publisher.release_objects(workers, released, deleted_job_ids)
