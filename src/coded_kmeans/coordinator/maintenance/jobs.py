"""The transitions that no request causes: acknowledgements, delayed seals, expiry, and the reaction to lost shares.

Every coordinator runs them. Each write is conditional, so only the expiry of an upload needs a lease.
"""

import asyncio
import itertools
import logging
from collections import Counter

from coded_kmeans.api.messages import Groups
from coded_kmeans.api.objects import format_object_name, parse_object_name
from coded_kmeans.coordinator.context import Context
from coded_kmeans.coordinator.maintenance.losses import (
    find_lost_objects,
    find_unreachable_results,
    list_loss_candidates,
    record_lost_objects,
)
from coded_kmeans.coordinator.maintenance.totals import ObsoleteTotals, UnrecordedTotals
from coded_kmeans.coordinator.maintenance.validation import acknowledge_uploads
from coded_kmeans.coordinator.reconfiguration.publication import has_current_shape
from coded_kmeans.coordinator.recovery.record_copies import RecordPublisher
from coded_kmeans.coordinator.state import lifecycle
from coded_kmeans.coordinator.state.catalog import (
    JOB_PREFIX,
    LEASE_PREFIX,
    TRANSACTION_SIZE,
    BatchCopy,
    TaskResult,
    format_copy_key,
)
from coded_kmeans.coordinator.state.cluster.leases import format_group_resource
from coded_kmeans.coordinator.state.inventory_cache import InventoryCache, list_incomplete_objects
from coded_kmeans.coordinator.state.progress import JobProgress
from coded_kmeans.coordinator.state.uploads.missing_shares import is_upload_dispensable, list_unrepairable_objects
from coded_kmeans.coordinator.state.uploads.staging import Staging, discard_staging, parse_staging_id

SCAN_SECONDS = 1.0
IDLE_TIMEOUT_SECONDS = 3600.0
"""An upload expires after this time without a new share, unless it is complete and enough of its shares may exist."""
BLOCKED_TIMEOUT_SECONDS = 600.0
"""The total time for which a closed job waits for disks to return, once its workers report a segment as lost."""
COMMIT_TIMEOUT_SECONDS = 60.0
"""A closed job waits this long after any other commit for that of an upload that was complete at the cutoff."""

logger = logging.getLogger(__name__)


class JobMaintenance:
    def __init__(self, context: Context, publisher: RecordPublisher) -> None:
        self._context, self._publisher, self._totals = context, publisher, ObsoleteTotals(context)
        self._unrecorded_totals = UnrecordedTotals(context)
        self._incomplete = InventoryCache(context, list_incomplete_objects)
        self._loop = asyncio.get_running_loop()
        self._scanned_at = self._loop.time()
        self._groups: Groups | None = None
        self._idle_timers: dict[str, tuple[int, float]] = {}
        """By staging id: a number that changes when the upload advances, and the seconds at that value."""

    async def maintain_jobs(self) -> None:
        context = self._context
        for progress in list(context.view.jobs.values()):
            if progress.job.ended_at is None and not has_current_shape(context, progress.job):
                # Only a store that has lost writes has one, and no response has confirmed that state.
                await lifecycle.fail_job_for_loss(context, progress, "its groups were replaced by a reconfiguration")
            elif progress.job.keeps_complete_uploads:
                await self._advance_unsealed_job(progress)
        if context.view.is_reconciled and (elapsed_seconds := self._loop.time() - self._scanned_at) >= SCAN_SECONDS:
            self._scanned_at += elapsed_seconds
            staged_names = list(context.registry.staged_names)
            await self._delete_staged_objects(staged_names)
            # A long gap means that this process was paused, or that no request could succeed.
            await self._expire_stagings(staged_names, min(elapsed_seconds, 2 * SCAN_SECONDS))
            await self._handle_losses()
            await self._discard_speculative_results()
            self._delete_objects("totals", await self._totals.find_names() | await self._unrecorded_totals.find_names())
            self._delete_objects(
                "abandoned", context.registry.location_bitmaps.keys() & context.registry.abandoned_names
            )

    async def _advance_unsealed_job(self, progress: JobProgress) -> None:
        await acknowledge_uploads(self._context, progress)
        if progress.job.state == "open" and progress.job.is_closed and not progress.awaited_stagings:
            await lifecycle.seal_closed_job(self._context, progress)

    def _list_unused_names(self, staged_names: list[str]) -> set[str]:
        stagings = (each for progress in self._context.view.jobs.values() for each in progress.retained_stagings)
        active_ids = {(staging.upload.job_id, staging.staging_id) for staging in stagings}
        # A recovery that lacks the manifest validates the upload again.
        for job_id in {parse_object_name(name)[0] for name in staged_names}:
            for manifest in self._publisher.list_pending_manifests(job_id):
                active_ids.add((job_id, parse_staging_id(manifest.segments[0].object_name)))
        return {name for name in staged_names if (parse_object_name(name)[0], parse_staging_id(name)) not in active_ids}

    async def _delete_staged_objects(self, staged_names: list[str]) -> None:
        """A staged object was never acknowledged, so its absence from the metadata suffices to release it."""
        context = self._context
        if not self._list_unused_names(staged_names):
            return
        await context.view.refresh()  # After the inventories: a staging precedes its objects.
        self._delete_objects("staged", self._list_unused_names(staged_names) if context.view.is_reconciled else set())

    def _delete_objects(self, category: str, names: set[str]) -> None:
        registry = self._context.registry
        for index in registry.get_responsive_workers(list(registry.links)):
            registry.links[index].delete_objects(category, names)

    async def _expire_stagings(self, staged_names: list[str], elapsed_seconds: float) -> None:
        """Only the owner of the lease on the group of an upload's first segment discards it."""
        context, object_counts, timers, expired = self._context, Counter(map(parse_staging_id, staged_names)), {}, []
        groups = context.view.placement.groups
        changed_groups = {index for index, members in enumerate(self._groups or groups) if members != groups[index]}
        self._groups = groups
        for progress in list(context.view.jobs.values()):
            job = progress.job
            for staging in progress.active_stagings:
                resource = format_group_resource(staging.segments[0][0])
                if not (lease := context.view.leases.get(resource)) or lease.coordinator_index != context.index:
                    continue
                fence, count = {LEASE_PREFIX + resource: lease.revision}, object_counts[staging.staging_id]
                if job.is_closed:  # A commit may be queued behind others. No count of the open job is negative.
                    commit_count = len(progress.manifests) + len(progress.complete_stagings)
                    count = -2 - commit_count if staging.state == "storing" else -1
                previous_count, seconds = self._idle_timers.get(staging.staging_id, (None, 0.0))
                if is_upload_dispensable(context, progress, staging):
                    expired.append((progress, staging, fence))
                elif count != previous_count:
                    seconds = 0.0
                elif await self._needs_holder(progress, staging):
                    seconds += elapsed_seconds
                    if seconds > self._get_timeout_seconds(progress, staging, changed_groups):
                        expired.append((progress, staging, fence))
                timers[staging.staging_id] = count, seconds
        self._idle_timers = timers
        for _, entries in itertools.groupby(expired, key=lambda entry: entry[0].job.job_id):
            [progress, *_], stagings, fences = zip(*itertools.islice(entries, TRANSACTION_SIZE // 2), strict=True)
            records = {key: value for each in stagings for key, value in discard_staging(each).items()}
            fence = {key: revision for each in fences for key, revision in each.items()}
            if await lifecycle.end_stagings(context, progress, progress.job, stagings, records, fence):
                for each in stagings:
                    logger.info("job %s: an unfinished upload of holder %s expired", progress.job.job_id, each.holder)

    def _get_timeout_seconds(self, progress: JobProgress, staging: Staging, changed_groups: set[int]) -> float:
        """`changed_groups` have just had a replacement. That worker's disk never returns."""
        if not progress.job.is_closed:
            return IDLE_TIMEOUT_SECONDS
        if staging.state == "storing":
            return COMMIT_TIMEOUT_SECONDS
        objects = list_unrepairable_objects(self._context, progress, staging).values()
        return 0.0 if any(each.group_index in changed_groups for each in objects) else BLOCKED_TIMEOUT_SECONDS

    async def _needs_holder(self, progress: JobProgress, staging: Staging) -> bool:
        """Return whether the inventories show that only new shares can advance `staging`."""
        context = self._context
        if staging.state == "storing":
            return all(map(context.has_quorum, {group_index for group_index, _ in staging.segments}))
        return bool(await find_lost_objects(context, list_unrepairable_objects(context, progress, staging)))

    async def _handle_losses(self) -> None:
        context = self._context
        jobs = list(context.view.jobs.values())
        lost_names = await find_lost_objects(context, list_loss_candidates(context, self._incomplete.scan_jobs()))
        record_lost_objects(context, lost_names)
        for progress in filter(lambda progress: progress.job.state == "running", jobs):
            if lost_names and not lost_names.isdisjoint(progress.list_irreplaceable_inputs()):
                await lifecycle.fail_job_for_loss(context, progress)
                continue
            await self._delete_unusable_results(progress, lost_names)
            for copy in progress.copies.values():
                if not lost_names.isdisjoint(copy.object_names):
                    await self._delete_record(progress, format_copy_key(progress.job.job_id, copy.batch_index), copy)

    async def _discard_speculative_results(self) -> None:
        """Delete those that no pass will read, and the lost ones of an open job, whose batches then run again."""
        context = self._context
        for progress in list(context.view.jobs.values()):
            results = progress.list_unusable_results(context.lost_objects) if progress.job.state == "open" else []
            for result in [each for each in results if each.key.kind == "speculate"] + progress.discarded_results:
                if await self._delete_record(progress, result.key.format_key(), result):
                    name = format_object_name(progress.job.job_id, "totals", result.attempt_id)
                    context.registry.abandoned_names.append(name)

    async def _delete_unusable_results(self, progress: JobProgress, lost_names: set[str]) -> None:
        context = self._context
        if results := progress.list_unusable_results(lost_names) or await find_unreachable_results(context, progress):
            await context.view.refresh()  # After the inventories: the totals that an update has released are not lost.
            current = context.view.jobs.get(progress.job.job_id)
            if current and progress.live_objects.keys() <= current.live_objects.keys():
                for result in results:
                    await self._delete_record(progress, result.key.format_key(), result)

    async def _delete_record(self, progress: JobProgress, key: str, record: TaskResult | BatchCopy) -> bool:
        """Have the task run again. Its new outputs share the same values, so the later results remain valid."""
        catalog = self._context.catalog
        current, revision = await catalog.read(key, type(record))
        if not current or _identify_outputs(current) != _identify_outputs(record):
            return False
        # The view may be stale: the objects of a job that has succeeded are released, not lost.
        conditions = {key: revision, JOB_PREFIX + progress.job.job_id: progress.revision}
        return bool(await catalog.write(conditions, {key: None}))


def _identify_outputs(record: TaskResult | BatchCopy) -> str:
    return record.attempt_id if isinstance(record, TaskResult) else record.object_name
