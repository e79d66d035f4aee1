"""One reconciliation: merges the records of Q workers of each group into the store, and activates a new generation.

Each step may be interrupted and repeated. A lease avoids duplicate work, and every write is conditional on the
generation's revision.
"""

import asyncio
import contextlib
import functools
import logging
import operator
import secrets
from collections.abc import AsyncIterator, Mapping
from typing import NamedTuple, cast

from msgspec.structs import replace

from coded_kmeans.api.control import StoreRecord
from coded_kmeans.api.objects import parse_object_name
from coded_kmeans.api.record_versions import RecordVersion
from coded_kmeans.api.records import CLUSTER_SCOPE, decode_record, encode_record, format_ballot_name
from coded_kmeans.coordinator.context import Context
from coded_kmeans.coordinator.recovery.confirmation import COPY_TIMEOUT_SECONDS
from coded_kmeans.coordinator.recovery.fences import fetch_latest_fences
from coded_kmeans.coordinator.recovery.machine import activate_generation
from coded_kmeans.coordinator.recovery.record_merge import JobMerge, Votes, Writes, list_unconfirmed_keys, merge_cluster
from coded_kmeans.coordinator.recovery.record_reader import RecordReader
from coded_kmeans.coordinator.recovery.record_table import RecordBitmaps, RecordTable, compute_version_id
from coded_kmeans.coordinator.state.audit import create_entry, stamp_entries
from coded_kmeans.coordinator.state.catalog import (
    GENERATION_KEY,
    JOB_PREFIX,
    PLACEMENT_KEY,
    RECONCILER_KEY,
    REPORTED_PREFIX,
    Generation,
    Placement,
    encode_records,
)
from coded_kmeans.coordinator.state.cluster.leases import LEASE_SECONDS, RENEWAL_SECONDS
from coded_kmeans.coordinator.state.view import Session
from coded_kmeans.coordinator.waiting import wait_until
from coded_kmeans.errors import UnavailableError
from coded_kmeans.mpc.runtime.messages import build_bitmap, iterate_bitmap

logger = logging.getLogger(__name__)


class _Evidence(NamedTuple):
    previous: Generation
    """The latest one in the store or on a reporting worker."""
    ballot_number: int
    """No generation that was ever written has a number above this plus 1."""
    is_outdated: bool
    """Whether the workers have continued without the store's content."""
    verified_workers: int
    accepted_records: dict[str, RecordBitmaps]
    """The reported records that may have been confirmed or shown, and all revocations."""


def _restrict_records(records: Mapping[str, RecordBitmaps], workers: int) -> dict[str, RecordBitmaps]:
    return {
        scope: {version: bitmap & workers for version, bitmap in bitmaps.items() if bitmap & workers}
        for scope, bitmaps in {CLUSTER_SCOPE: {}, **records}.items()
    }


class Reconciler:
    def __init__(self, context: Context, table: RecordTable) -> None:
        self._context, self._table = context, table
        self._reader = RecordReader(context.registry)
        self._placements: dict[RecordVersion, Placement] = {}
        self.awaited_workers: list[int] = []
        """Those whose absence ended the latest reconciliation, although each group had a quorum."""

    async def can_reconcile(self, reporting: int) -> bool:
        """Return whether the bitmap has Q members of each group, in the store's placement or in one that may win."""
        context = self._context
        if context.contains_quorums(reporting):
            return True
        numbers = (number for number, _, workers in self._table.iterate_generations() if workers & reporting)
        is_outdated = max(numbers, default=0) > context.view.generation.content_number
        if is_outdated and context.contains_quorums(reporting, Placement.create_initial(context.cluster)):
            return True
        for version, difference in self._table.list_differences(CLUSTER_SCOPE).items():
            workers = self._table.get_replicas(version) & reporting if is_outdated or difference != "superseded" else 0
            if workers and parse_object_name(version.name)[1] == "placement":
                if version not in self._placements:
                    data = await self._reader.fetch_record(version, workers)
                    self._placements[version] = decode_record(data, Placement).apply_configuration(context.cluster)
                if context.contains_quorums(reporting, self._placements[version]):
                    return True
        return False

    async def reconcile_metadata(self, reporting: int) -> Session | None:
        """Merge the records of the workers in the bitmap `reporting`. Return the session of the activation, if any."""
        context, view = self._context, self._context.view
        if not context.contains_quorums(reporting & ~self._reader.failed_workers):
            self._reader.failed_workers = 0
        reporting &= ~self._reader.failed_workers
        # An absent spare stays trusted: it may hold a replacement that the reporting workers have missed.
        absent_spares = build_bitmap(view.placement.spare_workers) & ~context.find_reportable_workers()
        # A worker that disconnects later has still reported these records.
        records = _restrict_records(context.registry.record_bitmaps, ~absent_spares)
        generation = replace(view.generation, generation_id=view.generation.generation_id or secrets.token_hex(8))
        async with self._acquire_lease(generation, view.generation_revision) as revision:
            if not revision:
                return None
            evidence = await self._evaluate_reports(_restrict_records(records, reporting), reporting, generation)
            if not await self._merge_cluster(evidence, reporting, revision):
                return None
            trusted = evidence.verified_workers | absent_spares
            rejected = await self._list_rejected_records(records, evidence, await self._merge_jobs(evidence, revision))
            trusted &= ~functools.reduce(operator.or_, rejected.values(), 0)
            await self._store_ballot(evidence.ballot_number)
            session, unverified = view.session, ~trusted & (1 << len(context.cluster.worker_addresses)) - 1
            generation = replace(generation, cluster_id=context.cluster.cluster_id)
            writes: Writes = dict.fromkeys(each.key for each in await context.catalog.store.get_range(REPORTED_PREFIX))
            await self._apply_writes(writes, revision)
            writes = create_entry(context, None, "reconcile", generation_id=generation.generation_id)
            fence_id, rejected_ids = secrets.token_hex(8), tuple(sorted(map(compute_version_id, rejected)))
            generation = activate_generation(generation, evidence.ballot_number, unverified, fence_id, rejected_ids)
            await self._apply_writes({GENERATION_KEY: generation, **writes}, revision)
            logger.info("cluster generation %s is active", generation.generation_id)
            return session

    @contextlib.asynccontextmanager
    async def _acquire_lease(self, generation: Generation, revision: int) -> AsyncIterator[int | None]:
        """Write `generation` in place of that at `revision`. Yield its revision, or None after a conflict."""
        catalog, index = self._context.catalog, self._context.index
        owner, owner_revision = await catalog.read(RECONCILER_KEY, int)
        if owner not in (None, index):
            yield None
            return
        lease = await catalog.store.grant_lease(LEASE_SECONDS)
        renewal = asyncio.create_task(self._renew_lease(lease))
        try:
            conditions = {GENERATION_KEY: revision}
            is_owner = await catalog.write(
                {**conditions, RECONCILER_KEY: owner_revision}, {RECONCILER_KEY: index}, lease
            )
            yield is_owner and await catalog.write(conditions, {GENERATION_KEY: generation})
        finally:
            renewal.cancel()
            with contextlib.suppress(UnavailableError, TimeoutError):
                await asyncio.wait_for(catalog.store.revoke_lease(lease), RENEWAL_SECONDS)

    async def _renew_lease(self, lease: int) -> None:
        while True:
            await asyncio.sleep(RENEWAL_SECONDS)
            with contextlib.suppress(UnavailableError):
                await self._context.catalog.store.renew_lease(lease)

    async def _apply_writes(self, writes: Writes, revision: int, change_rank: int = 0) -> None:
        """`change_rank` is for the audit entries of changes among `writes`."""
        values = stamp_entries(encode_records(writes), change_rank)
        if not await self._context.catalog.write_in_chunks({GENERATION_KEY: revision}, values):
            raise UnavailableError("the metadata changed during the reconciliation")

    async def _evaluate_reports(
        self, records: Mapping[str, RecordBitmaps], reporting: int, stored: Generation
    ) -> _Evidence:
        """Omit a reported record only with a proof that it is unconfirmed (docs/metadata.md, "Evidence")."""
        context, bitmaps, previous, trusted = self._context, records[CLUSTER_SCOPE], stored, reporting
        votes = Votes(bitmaps)
        if generations := votes.select_versions("generation"):
            number = max(generations, key=int)
            if int(number) >= stored.number:
                workers = bitmaps[generations[number]]
                previous = decode_record(await self._reader.fetch_record(generations[number], workers), Generation)
                if context.contains_quorums(workers):  # These reports alone reveal every confirmed record.
                    trusted &= workers | build_bitmap(context.view.placement.spare_workers)
        accepted = _restrict_records(records, trusted)
        for fence in (fences := await fetch_latest_fences(self._reader, bitmaps)):
            accepted = {
                scope: fence.remove_unconfirmed_records(context, scope, each) for scope, each in accepted.items()
            }
        # A revocation applies even if it was never confirmed, so it needs no trusted worker.
        revocations = {each: bitmaps[each] for _, each in votes.list_versions("revocation")}
        accepted[CLUSTER_SCOPE] = {**accepted[CLUSTER_SCOPE], **revocations}
        if stored_number := stored.content_number:
            has_other_fence = stored_number == previous.number and stored.fence_id != previous.fence_id
            is_outdated = stored_number < previous.number or has_other_fence
        else:
            is_outdated = bool(fences) or self._has_later_records(accepted)
        ballot_number = max([previous.number, *map(int, votes.select_versions("ballot"))])
        verified = trusted & ~self._table.find_unverified_workers(previous)
        return _Evidence(previous, ballot_number, is_outdated, verified, accepted)

    def _has_later_records(self, records: Mapping[str, RecordBitmaps]) -> bool:
        """Return whether 2 S + 1 members of a group hold a record of a job that the store lacks.

        A release before 0.4.0 sent all pending records together. So the store that sent it lacked whatever they lack.
        """
        return any(
            self._table.is_divergent(job_id, [version])
            for job_id in records.keys() - {CLUSTER_SCOPE}
            for version, workers in records[job_id].items()
            if max(self._context.count_members(workers)) >= self._context.read_quorum
        )

    async def _merge_cluster(self, evidence: _Evidence, reporting: int, revision: int) -> bool:
        """Return False if the quorums must be counted in a new placement."""
        context, view = self._context, self._context.view
        view.invalidate(view.stored_jobs)
        await view.refresh()
        placement = view.placement
        votes = Votes(evidence.accepted_records[CLUSTER_SCOPE], self._table.get_records(CLUSTER_SCOPE))
        writes = await merge_cluster(context, votes, self._reader, evidence.is_outdated)
        merged_placement = cast(Placement, writes.get(PLACEMENT_KEY, placement))
        if not (context.contains_quorums(reporting) or context.contains_quorums(reporting, merged_placement)):
            raise UnavailableError("too few members of the latest trusted placement have reported")
        await self._apply_writes(writes, revision)
        await view.refresh()
        if view.placement != placement:
            return False
        self.awaited_workers = self.list_awaited_workers(reporting, evidence.previous)
        if self.awaited_workers:
            raise UnavailableError(f"workers {self.awaited_workers} may hold a later placement")
        return True

    def list_awaited_workers(self, reporting: int, generation: Generation) -> list[int]:
        """Return the absent spares and members if they and S emptied workers could have confirmed a later placement.

        Only a replacement of release 0.4.0 or earlier, which had no fence, can be unknown to a quorum of the earlier
        members. Workers without any record are taken for a new cluster.
        """
        cluster, placement, registry = self._context.cluster, self._context.view.placement, self._context.registry
        if generation.has_placement_fences or not registry.record_bitmaps:
            return []
        empty_workers = reporting & build_bitmap(i for i, link in registry.links.items() if not link.record_digests)
        spares = build_bitmap(placement.spare_workers) & ~build_bitmap(generation.revoked_spares)
        for members in placement.groups:
            workers = build_bitmap(members) | spares
            absent, empty_count = workers & ~reporting, (workers & empty_workers).bit_count()
            if absent.bit_count() + min(empty_count, cluster.fault_threshold) >= cluster.group.quorum:
                return list(iterate_bitmap(absent))
        return []

    async def _merge_jobs(self, evidence: _Evidence, revision: int) -> Writes:
        """Return the merged JobRecords by job id."""
        context, table, view, records = self._context, self._table, self._context.view, evidence.accepted_records
        if evidence.is_outdated or not view.generation.content_number:
            await self._apply_writes(
                dict.fromkeys(list_unconfirmed_keys(view, records, evidence.is_outdated)), revision
            )
            await view.refresh()
        merged_jobs: Writes = {}
        for job_id in sorted(records.keys() - {CLUSTER_SCOPE}):
            stagings = view.stored_jobs[job_id].validating_stagings if job_id in view.stored_jobs else ()
            lacks_upload = any(RecordVersion(each.format_record_name(), "") not in records[job_id] for each in stagings)
            if lacks_upload or table.is_divergent(job_id, records[job_id]):
                merge = JobMerge(context, job_id, Votes(records[job_id], table.get_records(job_id)), self._reader)
                await self._apply_writes(writes := await merge.compute_writes(), revision, evidence.ballot_number + 1)
                merged_jobs[job_id] = writes[JOB_PREFIX + job_id]
                logger.info("job %s: recovered from the workers' records", job_id)
        return merged_jobs

    async def _list_rejected_records(
        self, records: Mapping[str, RecordBitmaps], evidence: _Evidence, merged_jobs: Writes
    ) -> dict[RecordVersion, int]:
        """Return the replicas of the `records` that the merge has omitted. Any other difference remains evidence.

        They include those of the connected workers beyond the Q reports, which would otherwise end each activation.
        """
        view, table, rejected = self._context.view, self._table, {}
        view.invalidate(merged_jobs)
        await view.refresh()
        for scope, bitmaps in records.items():
            progress, accepted = view.stored_jobs.get(scope), evidence.accepted_records.get(scope, {})
            is_merged = progress is not None and progress.job == merged_jobs.get(scope)
            for version in bitmaps.keys() - table.get_records(scope).keys():
                is_decided = is_merged or version not in accepted or parse_object_name(version.name)[1] == "placement"
                if is_decided and table.is_divergent(scope, [version]):
                    rejected[version] = bitmaps[version]
        return rejected

    async def _store_ballot(self, number: int) -> None:
        """Raise UnavailableError unless Q workers of each group hold generation `number`, or a ballot for it.

        As with a fence, no activation that is lost can then exceed the next one. A ballot makes no worker trusted.
        """
        ballot = RecordVersion(format_ballot_name(number), "")

        def has_copies() -> bool:
            workers = self._table.get_replicas(ballot)
            for each_number, _, each_workers in self._table.iterate_generations():
                workers |= each_workers if each_number == number else 0
            return self._context.contains_quorums(workers)

        if number and not has_copies():
            for link in self._context.registry.links.values():
                link.send_record(StoreRecord(ballot.name, number), encode_record(True))
            if not await wait_until(has_copies, COPY_TIMEOUT_SECONDS):
                raise UnavailableError(f"too few workers have stored record {ballot.name} for the reconciliation")
