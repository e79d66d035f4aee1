"""Checks the metadata against the workers' records, and reconciles it after a restore, a wipe or a rollback.

A record that a client relies on is on Q workers of a group, so the inventories of any Q workers include it. Until a
coordinator has compared the current generation with such inventories, its view shows no jobs.
"""

import asyncio
import logging
import secrets
from collections.abc import Collection, Mapping

from msgspec.structs import replace

from coded_kmeans.api.control import DeleteObjects
from coded_kmeans.api.objects import parse_object_name
from coded_kmeans.api.records import CLUSTER_SCOPE, is_record_name
from coded_kmeans.coordinator.context import Context
from coded_kmeans.coordinator.recovery.record_merge import (
    REVOCATION_SCOPE,
    Writes,
    find_lost_scopes,
    merge_job,
    merge_placement,
    merge_revocations,
)
from coded_kmeans.coordinator.state.audit import create_entry
from coded_kmeans.coordinator.state.catalog import GENERATION_KEY, JOB_PREFIX, Generation, encode_records
from coded_kmeans.errors import UnavailableError
from coded_kmeans.mpc.runtime.messages import build_mask, iterate_mask

SCAN_SECONDS = 1.0
QUORUM_WAIT_SECONDS = 3.0
"""After this time, metadata that shows no sign of a loss is accepted on the reports of fewer than Q workers."""
TAKEOVER_SECONDS = 1.0
"""Coordinator `i` reconciles after `i` times this delay, so that coordinators do not keep preempting one another."""
READ_TIMEOUT_SECONDS = 5.0

logger = logging.getLogger(__name__)


class Recovery:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._loop = asyncio.get_running_loop()
        self._next_scan_time = 0.0
        self._observed_revision, self._observed_at = -1, 0.0

    async def check_available(self) -> None:
        """Raise UnavailableError unless requests about jobs can be answered."""
        view = self._context.view
        await view.refresh()
        if view.is_reconciled:
            return
        if view.generation.state == "restoring":
            raise UnavailableError("a metadata restore has not finished; if it was interrupted, run it again")
        reason = self._describe_missing_quorum(self._get_reporting_mask()) or "in progress"
        raise UnavailableError(f"the coordinator is reconciling the metadata with the workers' records: {reason}")

    @property
    def is_in_progress(self) -> bool:
        """Whether requests are unavailable now, but will become available without further workers or a restore."""
        view = self._context.view
        if view.is_reconciled or view.generation.state == "restoring":
            return False
        return self._describe_missing_quorum(self._get_reporting_mask()) is None

    def _get_reporting_mask(self) -> int:
        return build_mask(self._context.registry.links)

    def _describe_missing_quorum(self, reporting: int) -> str | None:
        quorum = self._context.cluster.group.quorum
        for group_index, members in enumerate(self._context.view.placement.groups):
            if (count := (reporting & build_mask(members)).bit_count()) < quorum:
                return f"{count} workers of group {group_index} have reported, and {quorum} are needed"
        return None

    def _list_records(self) -> dict[str, int]:
        """Return the mask of the verified workers that hold each record."""
        verified = ~build_mask(self._context.view.generation.unverified_workers)
        locations = self._context.registry.location_masks.items()
        return {name: mask & verified for name, mask in locations if is_record_name(name) and mask & verified}

    async def advance_recovery(self) -> None:
        context, view, now = self._context, self._context.view, self._loop.time()
        if view.is_reconciled and now < self._next_scan_time and not self._list_unverified_reporters():
            return
        self._next_scan_time = now + SCAN_SECONDS
        await view.refresh()
        if view.generation_revision != self._observed_revision:
            self._observed_revision, self._observed_at = view.generation_revision, now
        if view.generation.state == "active":
            await self._verify_generation()
        elif view.generation.state == "reconciling" and now >= self._observed_at + context.index * TAKEOVER_SECONDS:
            await self._reconcile_metadata()

    async def _verify_generation(self) -> None:
        context, view = self._context, self._context.view
        generation, revision = view.generation, view.generation_revision
        reporting, names = self._get_reporting_mask(), self._list_records()
        await view.refresh()  # After the inventories: every record in them has had its transaction.
        if find_lost_scopes(view, names):
            view.invalidate()  # A job that is deleted during a refresh is briefly missing without a tombstone.
            await view.refresh()
        if view.generation_revision != revision:
            return
        if scopes := find_lost_scopes(view, names):
            logger.warning("the metadata lacks records that workers hold, for %s", sorted(scopes))
            next_generation = replace(generation, generation_id=secrets.token_hex(8), state="reconciling")
            await context.catalog.write({GENERATION_KEY: revision}, {GENERATION_KEY: next_generation})
            return
        has_reports = any(reporting & build_mask(members) for members in view.placement.groups)
        is_overdue = self._loop.time() > self._observed_at + QUORUM_WAIT_SECONDS
        if not self._describe_missing_quorum(reporting) or (has_reports and is_overdue):
            view.confirm_generation()
        if view.is_reconciled:
            await self._verify_workers()

    def _list_unverified_reporters(self) -> list[int]:
        links = self._context.registry.links
        return [index for index in self._context.view.generation.unverified_workers if index in links]

    async def _verify_workers(self) -> None:
        """Delete the record copies of workers that missed a reconciliation. They are then published again.

        Such a copy may be of a transaction that no quorum knew, and that has since been repeated with other objects.
        """
        context, view, verified = self._context, self._context.view, set()
        for index in self._list_unverified_reporters():
            link = context.registry.links[index]
            if stale_names := sorted(filter(self._is_republished, link.objects)):
                link.send(DeleteObjects(stale_names))
            else:
                verified.add(index)
        if verified:
            remaining = tuple(index for index in view.generation.unverified_workers if index not in verified)
            generation = replace(view.generation, unverified_workers=remaining)
            await context.catalog.write({GENERATION_KEY: view.generation_revision}, {GENERATION_KEY: generation})

    def _is_republished(self, name: str) -> bool:
        job_id, kind, _ = parse_object_name(name)
        return is_record_name(name) and (kind == "placement" or job_id in self._context.view.stored_jobs)

    async def _reconcile_metadata(self) -> None:
        """Each step may be interrupted and repeated. A write to the generation fences other coordinators' steps."""
        context, view = self._context, self._context.view
        reporting, names = self._get_reporting_mask(), self._list_records()
        is_placement_lost = CLUSTER_SCOPE in find_lost_scopes(view, names)
        if not is_placement_lost and self._describe_missing_quorum(reporting):
            return
        generation = replace(view.generation, generation_id=view.generation.generation_id or secrets.token_hex(8))
        revision = await context.catalog.write({GENERATION_KEY: view.generation_revision}, {GENERATION_KEY: generation})
        if revision is None:
            return

        async def fetch_record(name: str) -> bytes:
            return await self._fetch_record(name, list(iterate_mask(names[name])))

        async def apply_writes(writes: Writes, conditions: Mapping[str, int]) -> None:
            fence = {GENERATION_KEY: revision, **conditions}
            if not await context.catalog.write_in_chunks(fence, encode_records(writes)):
                raise UnavailableError("the metadata changed during the reconciliation")

        # A request that began before the reconciliation may still change a job.
        job_revisions = {entry.key: entry.revision for entry in await context.catalog.store.get_range(JOB_PREFIX)}
        await view.refresh()
        if is_placement_lost:  # The quorums are those of the latest placement, so they are counted in the next step.
            await apply_writes(await merge_placement(names, fetch_record), {})
            return
        await apply_writes(merge_revocations(names), {})
        for job_id in sorted(find_lost_scopes(view, names) - {REVOCATION_SCOPE}):
            key = JOB_PREFIX + job_id
            await apply_writes(await merge_job(context, job_id, names, fetch_record), {key: job_revisions.get(key, 0)})
            logger.info("job %s: recovered from the workers' records", job_id)
        absent = {index for index in range(len(context.cluster.worker_addresses)) if not reporting >> index & 1}
        unverified = tuple(sorted(absent.union(generation.unverified_workers)))
        entry = create_entry(context, None, "reconcile", generation_id=generation.generation_id)
        await apply_writes({GENERATION_KEY: Generation(generation.generation_id, "active", unverified), **entry}, {})
        logger.info("cluster generation %s is active", generation.generation_id)
        await view.refresh()

    async def _fetch_record(self, name: str, locations: Collection[int]) -> bytes:
        registry = self._context.registry
        for index in registry.get_responsive_workers(list(locations)):
            if (link := registry.links.get(index)) and (content := await link.read_record(name, READ_TIMEOUT_SECONDS)):
                return content
        raise UnavailableError(f"none of workers {sorted(locations)} returned record {name}")
