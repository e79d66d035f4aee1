"""One reconciliation: merges the records of Q workers of each group into the store, and activates a new generation.

Each step may be interrupted and repeated. A lease avoids duplicate work, and the generation's revision is the fence.
"""

import asyncio
import contextlib
import logging
import secrets
from collections.abc import Mapping
from typing import cast

from msgspec.structs import replace

from coded_kmeans.api.control import StoreRecord
from coded_kmeans.api.objects import parse_object_name
from coded_kmeans.api.record_versions import RecordVersion
from coded_kmeans.api.records import CLUSTER_SCOPE, decode_record, encode_record, format_ballot_name
from coded_kmeans.coordinator.context import Context
from coded_kmeans.coordinator.recovery.confirmation import COPY_TIMEOUT_SECONDS
from coded_kmeans.coordinator.recovery.fences import RecordMasks, fetch_latest_fence
from coded_kmeans.coordinator.recovery.record_merge import JobMerge, Votes, Writes, merge_cluster
from coded_kmeans.coordinator.recovery.record_reader import RecordReader
from coded_kmeans.coordinator.recovery.record_table import RecordTable
from coded_kmeans.coordinator.state.audit import create_entry
from coded_kmeans.coordinator.state.catalog import (
    GENERATION_KEY,
    JOB_PREFIX,
    PLACEMENT_KEY,
    RECONCILER_KEY,
    REPORTED_PREFIX,
    TOMBSTONE_PREFIX,
    Generation,
    Placement,
    encode_records,
)
from coded_kmeans.coordinator.state.cluster.leases import LEASE_SECONDS, RENEWAL_SECONDS
from coded_kmeans.coordinator.waiting import wait_until
from coded_kmeans.errors import UnavailableError
from coded_kmeans.mpc.runtime.messages import build_mask, iterate_mask

logger = logging.getLogger(__name__)


def _restrict_masks(masks: RecordMasks, workers: int) -> RecordMasks:
    return {version: mask & workers for version, mask in masks.items() if mask & workers}


class Reconciler:
    def __init__(self, context: Context, table: RecordTable) -> None:
        self._context, self._table = context, table
        self._reader = RecordReader(context.registry)
        self._placements: dict[RecordVersion, Placement] = {}
        self.awaited_workers: list[int] = []
        """Those whose absence ended the latest reconciliation, although each group had a quorum."""
        self.activation_epoch: object = None
        """The view's epoch in which this coordinator last activated a generation."""

    def _has_quorums(self, workers: int, placement: Placement | None = None) -> bool:
        return min(self._context.count_members(workers, placement)) >= self._context.cluster.group.quorum

    def _list_awaited_workers(self, reporting: int, placement: Placement, generation: Generation) -> list[int]:
        """Return the absent spares and members if they and S emptied workers could have confirmed a later placement.

        Only a replacement of release 0.4.0, which had no fence, can be unknown to a quorum of the earlier members.
        """
        if generation.has_placement_fences:
            return []
        cluster, empty_workers = self._context.cluster, reporting
        for _, _, holders in self._table.iterate_generations():
            empty_workers &= ~holders
        spares = build_mask(placement.spare_workers) & ~build_mask(generation.revoked_spares)
        for members in placement.groups:
            workers = build_mask(members) | spares
            absent, empty_count = workers & ~reporting, (workers & empty_workers).bit_count()
            if absent.bit_count() + min(empty_count, cluster.fault_threshold) >= cluster.group.quorum:
                return list(iterate_mask(absent))
        return []

    async def can_reconcile(self, reporting: int) -> bool:
        """Return whether the mask has Q members of each group, in the store's placement or in one that may win."""
        if self._has_quorums(reporting):
            return True
        numbers = (number for number, _, holders in self._table.iterate_generations() if holders & reporting)
        is_outdated = max(numbers, default=0) > self._context.view.generation.content_number
        if is_outdated and self._has_quorums(reporting, Placement.create_initial(self._context.cluster)):
            return True
        for version, difference in self._table.list_differences(CLUSTER_SCOPE).items():
            holders = self._table.get_holders(version) & reporting if is_outdated or difference != "superseded" else 0
            if holders and parse_object_name(version.name)[1] == "placement":
                if version not in self._placements:
                    data = await self._reader.fetch_record(version, holders)
                    self._placements[version] = decode_record(data, Placement)
                if self._has_quorums(reporting, self._placements[version]):
                    return True
        return False

    async def reconcile_metadata(self, reporting: int) -> None:
        """`reporting` is the mask of the workers that have reported since the view's generation began."""
        context, catalog, view = self._context, self._context.catalog, self._context.view
        if not self._has_quorums(reporting & ~self._reader.failed_workers):
            self._reader.failed_workers = 0
        reporting &= ~self._reader.failed_workers
        # A worker that disconnects later has still reported these records.
        masks = {scope: dict(each) for scope, each in context.registry.record_masks.items()}
        connected = build_mask(context.registry.links) & ~context.get_unread_record_mask()
        generations = [each for each in self._table.iterate_generations() if each[2] & reporting]
        generation, revision = view.generation, view.generation_revision
        if (await catalog.read(RECONCILER_KEY, int))[0] not in (None, context.index):
            return
        generation = replace(generation, generation_id=generation.generation_id or secrets.token_hex(8))
        lease = await catalog.store.grant_lease(LEASE_SECONDS)
        renewal = asyncio.create_task(self._renew_lease(lease))
        try:
            owner, owner_revision = await catalog.read(RECONCILER_KEY, int)
            conditions = {GENERATION_KEY: revision, RECONCILER_KEY: owner_revision if owner == context.index else 0}
            if not await catalog.write(conditions, {RECONCILER_KEY: context.index}, lease):
                return
            if not (fence := await catalog.write({GENERATION_KEY: revision}, {GENERATION_KEY: generation})):
                return
            previous, current_workers = generation, -1
            if generations:
                number, version, holders = max(generations, key=lambda each: (each[0], each[2].bit_count()))
                if number >= generation.number:
                    previous = decode_record(await self._reader.fetch_record(version, holders & reporting), Generation)
                    if self._has_quorums(holders & reporting):  # Another member's volume may predate that generation.
                        current_workers = holders | build_mask(view.placement.spare_workers)
            trusted = reporting & current_workers & self._table.get_trusted_workers(previous)
            votes = {scope: _restrict_masks(each, trusted) for scope, each in masks.items()}
            accepted, cluster_masks = dict(votes), _restrict_masks(masks.get(CLUSTER_SCOPE, {}), reporting)
            if latest_fence := await fetch_latest_fence(self._reader, cluster_masks):
                for scope, each in votes.items():
                    accepted[scope] = latest_fence.remove_unconfirmed_records(context, scope, each)
            # A revocation applies even if it was never confirmed, so it needs no trusted worker.
            revocations = {
                each: cluster_masks[each] for _, each in Votes(cluster_masks, {}).list_versions("revocation")
            }
            accepted[CLUSTER_SCOPE] = {**accepted.get(CLUSTER_SCOPE, {}), **revocations}
            if stored_number := generation.content_number:
                has_other_fence = stored_number == previous.number and generation.fence_id != previous.fence_id
                is_outdated = stored_number < previous.number or has_other_fence
            else:
                is_outdated = latest_fence is not None or self._has_later_records(votes)
            merged_jobs = await self._merge_records(accepted, reporting, fence, is_outdated, previous)
            if merged_jobs is not None:
                # An absent spare stays trusted: it may hold a replacement that the reporting workers have missed.
                trusted |= build_mask(view.placement.spare_workers) & ~connected
                trusted &= ~await self._find_outvoted_workers(merged_jobs, votes.get(CLUSTER_SCOPE, {}))
                for scope, each in votes.items():
                    for version in each.keys() - accepted[scope].keys():
                        trusted &= ~each[version] if self._table.is_divergent(scope, [version]) else -1
                generation = replace(generation, fence_count=0, spare_count=None, snapshot_number=None)
                generation = replace(generation, has_placement_fences=True)
                ballots = Votes(cluster_masks, {}).list_versions("ballot")
                await self._store_ballot(number := max([previous.number, *(int(suffix) for suffix, _ in ballots)]))
                await self._activate_generation(replace(generation, number=number + 1), trusted, fence)
        finally:
            renewal.cancel()
            with contextlib.suppress(UnavailableError, TimeoutError):
                await asyncio.wait_for(catalog.store.revoke_lease(lease), RENEWAL_SECONDS)

    async def _store_ballot(self, number: int) -> None:
        """Raise UnavailableError unless Q workers of each group hold generation `number`, or a ballot for it.

        As with a fence, no activation that is lost can then exceed the next one. A ballot makes no worker trusted.
        """
        registry, ballot = self._context.registry, RecordVersion(format_ballot_name(number), "")

        def has_copies() -> bool:
            holders = self._table.get_holders(ballot)
            for each_number, _, each_holders in self._table.iterate_generations():
                holders |= each_holders if each_number == number else 0
            return self._has_quorums(holders)

        if number and not has_copies():
            for link in registry.links.values():
                link.send_record(StoreRecord(ballot.name, number), encode_record(True))
            if not await wait_until(has_copies, COPY_TIMEOUT_SECONDS):
                raise UnavailableError(f"too few workers have stored record {ballot.name} for the reconciliation")

    def _has_later_records(self, masks: Mapping[str, RecordMasks]) -> bool:
        """Return whether 2 S + 1 members of a group hold a record of a job that the store lacks.

        A release before 0.4.0 sent all pending records together. So the store that sent it lacked whatever they lack.
        """
        context = self._context
        return any(
            self._table.is_divergent(job_id, [version])
            for job_id in masks.keys() - {CLUSTER_SCOPE}
            for version, holders in masks[job_id].items()
            if max(context.count_members(holders)) >= context.read_quorum
        )

    async def _renew_lease(self, lease: int) -> None:
        while True:
            await asyncio.sleep(RENEWAL_SECONDS)
            with contextlib.suppress(UnavailableError):
                await self._context.catalog.store.renew_lease(lease)

    async def _apply_writes(self, writes: Writes, fence: int) -> None:
        if not await self._context.catalog.write_in_chunks({GENERATION_KEY: fence}, encode_records(writes)):
            raise UnavailableError("the metadata changed during the reconciliation")

    async def _merge_records(
        self,
        masks: Mapping[str, Mapping[RecordVersion, int]],
        reporting: int,
        fence: int,
        is_outdated: bool,
        previous: Generation,
    ) -> Writes | None:
        """Return the merged JobRecords by job id, or None if the quorums must be counted in a new placement."""
        context, table, view = self._context, self._table, self._context.view
        view.invalidate(view.stored_jobs)
        await view.refresh()
        placement, votes = view.placement, Votes(masks.get(CLUSTER_SCOPE, {}), table.get_records(CLUSTER_SCOPE))
        writes = await merge_cluster(context, votes, self._reader, is_outdated)
        merged_placement = cast(Placement, writes.get(PLACEMENT_KEY, placement))
        if not (self._has_quorums(reporting) or self._has_quorums(reporting, merged_placement)):
            raise UnavailableError("too few members of the latest trusted placement have reported")
        await self._apply_writes(writes, fence)
        await view.refresh()
        if view.placement != placement:
            return None
        is_new_cluster = not any(self._table.iterate_generations())
        self.awaited_workers = [] if is_new_cluster else self._list_awaited_workers(reporting, placement, previous)
        if self.awaited_workers:
            raise UnavailableError(f"workers {self.awaited_workers} may hold a later placement")
        if is_outdated or not view.generation.content_number:
            await self._remove_unconfirmed_jobs(masks, fence, is_outdated)
        merged_jobs: Writes = {}
        for job_id in sorted(masks.keys() - {CLUSTER_SCOPE}):
            if table.is_divergent(job_id, masks[job_id].keys()):
                merge = JobMerge(context, job_id, Votes(masks[job_id], table.get_records(job_id)), self._reader)
                await self._apply_writes(writes := await merge.compute_writes(), fence)
                merged_jobs[job_id] = writes[JOB_PREFIX + job_id]
                logger.info("job %s: recovered from the workers' records", job_id)
        return merged_jobs

    async def _remove_unconfirmed_jobs(self, masks: Mapping[str, RecordMasks], fence: int, is_outdated: bool) -> None:
        """Remove the jobs and tombstones that are ahead of every worker, so that the merge recovers those jobs.

        With `is_outdated`, the workers know a later generation, in which a change may have been confirmed without them.
        Otherwise the store has no generation number, so a repeated receipt left no record. That concerns only
        deletions and withdrawals.
        """
        view = self._context.view
        keys = [
            JOB_PREFIX + job_id
            for job_id, each in view.stored_jobs.items()
            if is_outdated and not (each.manifests or masks.get(job_id))
        ]
        for job_id in sorted(masks.keys() - {CLUSTER_SCOPE}):
            votes, progress = Votes(masks[job_id], {}), view.stored_jobs.get(job_id)
            state_versions = [int(suffix) for suffix, _ in votes.list_versions("job")]
            has_seal = "0" in votes.select_versions("commit")
            if job_id in view.tombstones and (state_versions or has_seal) and not votes.list_versions("tombstone"):
                keys.append(TOMBSTONE_PREFIX + job_id)
            elif progress and state_versions and (job := progress.job).state != "succeeded":
                is_ahead = job.state_version > max(state_versions) or (job.sealed_at is not None and not has_seal)
                removes_upload = not job.withdrawn_ids.isdisjoint(votes.select_versions("manifest"))
                keys += [JOB_PREFIX + job_id] if is_ahead and (is_outdated or removes_upload) else []
        await self._apply_writes(dict.fromkeys(keys), fence)
        await view.refresh()

    async def _find_outvoted_workers(self, merged_jobs: Writes, cluster_votes: Mapping[RecordVersion, int]) -> int:
        """Return the holders of the records that the merge has rejected. Any other difference remains evidence."""
        view, workers = self._context.view, 0
        view.invalidate(merged_jobs)
        await view.refresh()
        for job_id, holders in self._table.find_divergent_scopes(workers=-1).items():
            if (progress := view.stored_jobs.get(job_id)) and progress.job == merged_jobs.get(job_id):
                workers |= holders
        for version, difference in self._table.list_differences(CLUSTER_SCOPE).items():
            is_rejected = difference == "conflicting" or (difference == "missing" and version in cluster_votes)
            if is_rejected and parse_object_name(version.name)[1] == "placement":
                workers |= self._table.get_holders(version)
        return workers

    async def _activate_generation(self, generation: Generation, trusted: int, fence: int) -> None:
        context, epoch = self._context, self._context.view.epoch
        unverified = tuple(index for index in range(len(context.cluster.worker_addresses)) if not trusted >> index & 1)
        writes: Writes = dict.fromkeys(each.key for each in await context.catalog.store.get_range(REPORTED_PREFIX))
        await self._apply_writes(writes, fence)
        entry = create_entry(context, None, "reconcile", generation_id=generation.generation_id)
        cluster_id = context.cluster.cluster_id
        generation = replace(generation, state="active", unverified_workers=unverified, cluster_id=cluster_id)
        await self._apply_writes({GENERATION_KEY: generation, **entry}, fence)
        self.activation_epoch = epoch
        logger.info("cluster generation %s is active", generation.generation_id)
