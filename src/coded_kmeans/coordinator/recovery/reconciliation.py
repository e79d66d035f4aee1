"""Compares the store with the workers' records, and starts a reconciliation after a restore, a wipe or a rollback.

A confirmed record is on Q workers of each group, and S of them may lose their disks. So the reports of any 2 S + 1
include it. After a start, a pause or an outage of the store, a coordinator needs that many new reports to answer, and
Q to change a job. It also compares every later report before it next answers or changes a job.
"""

import asyncio
import contextlib
import logging
import secrets
import weakref
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping

from msgspec.structs import replace

from coded_kmeans.api.control import DeleteRecords
from coded_kmeans.api.objects import parse_object_name
from coded_kmeans.api.records import CLUSTER_SCOPE, list_revocation_ids
from coded_kmeans.coordinator.context import Context
from coded_kmeans.coordinator.recovery.reconciler import Reconciler
from coded_kmeans.coordinator.recovery.record_table import RecordTable
from coded_kmeans.coordinator.state.catalog import GENERATION_KEY, JOB_PREFIX, TOMBSTONE_PREFIX
from coded_kmeans.coordinator.state.cluster.registry import WorkerLink
from coded_kmeans.coordinator.state.request_fences import check_request_epoch
from coded_kmeans.errors import UnavailableError
from coded_kmeans.mpc.runtime.messages import build_mask, iterate_mask

SCAN_SECONDS = 1.0
REPORT_WAIT_SECONDS = 0.5
"""How long a request waits for the necessary reports, and a reconciliation for those beyond a quorum."""
REPORT_POLL_SECONDS = 0.01
EMPTY_WORKER_REMEDY = (
    "start as many of them as are needed on other hosts, each with an empty data directory "
    '(see "Replace a worker" in docs/operator-guide.md)'
)

logger = logging.getLogger(__name__)


class Recovery:
    def __init__(self, context: Context, table: RecordTable) -> None:
        self._context, self._table, self._reconciler = context, table, Reconciler(context, table)
        self._loop = asyncio.get_running_loop()
        self._next_scan_time = self._next_deletion_time = 0.0
        self._epoch: object = None
        self._fenced_epoch: object = None
        self._increased_epoch: object = None
        """The last epoch in which this coordinator has written any fence."""
        self._writable_epoch: object = None
        """The last epoch whose fences Q workers of each group have stored."""
        self._unknown_jobs: set[tuple[int, str]] = set()
        self._fence_lock = asyncio.Lock()
        self._fence_error: UnavailableError | None = None
        self._reports: weakref.WeakKeyDictionary[WorkerLink, asyncio.Future[bytes]] = weakref.WeakKeyDictionary()
        self._compared_workers = self._compared_count = 0
        """The mask of the workers whose reports in this epoch agree with the store, and their number per group."""
        self._implied_count = 0
        """2 S + 1 once any group has Q such reports: every group has a copy of whatever a response has shown."""

    def _collect_reports(self) -> int:
        """Return the mask of the workers that have answered a request which was sent in the view's current epoch."""
        if self._epoch != (epoch := self._context.view.epoch):
            self._epoch, self._compared_workers, self._compared_count, self._implied_count = epoch, 0, 0, 0
            self._reports.clear()
        links = self._context.registry.links.values()
        for link in links:
            if link not in self._reports:
                self._reports[link] = link.request_report()
        return build_mask(link.index for link in links if self._reports[link].done()) & self._get_connected_workers()

    async def _wait_for_reports(self) -> None:
        self._collect_reports()
        if pending := [self._reports[each] for each in self._context.registry.links.values()]:
            await asyncio.wait(pending, timeout=REPORT_WAIT_SECONDS)

    async def _compare_records(self, counts_all_reports: bool = False) -> None:
        """Refresh the view. Then count the reports that agree with it, or end its generation."""
        context, view, table = self._context, self._context.view, self._table
        if not view.shows_jobs:  # The store may lack revocations.
            names = (version.name for version in context.registry.record_masks.get(CLUSTER_SCOPE, ()))
            view.peer_certificates.add_revocations(list_revocation_ids(names))
        await view.refresh()
        generation, revision = view.generation, view.generation_revision
        if generation.state != "active":
            return
        if (
            self._epoch == view.epoch
            and self._compared_count >= context.cluster.group.quorum
            and not counts_all_reports
        ):
            reporting = self._compared_workers
        else:
            reporting = self._collect_reports()
        epoch, trusted = self._epoch, table.get_trusted_workers(generation)
        reported = {
            scope: {version for version, mask in context.registry.record_masks[scope].items() if mask & trusted}
            for scope in table.find_divergent_scopes()
        }
        # A report may be newer than the view, and a job that is deleted during a refresh lacks its tombstone.
        for is_reloaded in (False, False, True):
            if reported:
                view.invalidate(reported if is_reloaded else ())
                await view.refresh()
                reported = {scope: each for scope, each in reported.items() if table.is_divergent(scope, each)}
        if (view.epoch, view.generation_revision) != (epoch, revision):
            await self._compare_records(counts_all_reports)
            return
        if reported:
            logger.warning("the metadata lacks or contradicts records that workers hold, for %s", sorted(reported))
            await self._end_generation()
            return
        self._compared_workers |= reporting
        counts = context.count_members(self._compared_workers)
        self._compared_count = max(self._compared_count, min(counts))
        if max(counts) >= context.cluster.group.quorum:
            self._implied_count = context.read_quorum
        if max(self._compared_count, self._implied_count) >= context.read_quorum:
            context.registry.generation_number = generation.activation_number
            view.confirm_generation()

    async def _end_generation(self) -> None:
        view = self._context.view
        view.reset()
        generation = replace(view.generation, generation_id=secrets.token_hex(8), state="reconciling")
        await self._context.catalog.write({GENERATION_KEY: view.generation_revision}, {GENERATION_KEY: generation})
        await view.refresh()

    async def _compare_plans(self) -> None:
        """An attempt under a lease that the store has lost would outrank every new one of the same generation."""
        view = self._context.view
        ranks = [link.heartbeat.highest_rank for link in self._context.registry.links.values()]
        await view.refresh()
        number, revision = max(ranks, default=(0, 0))
        if view.is_reconciled and number == view.generation.activation_number and revision > (view.version or revision):
            logger.warning("workers run attempts under lease revision %d, which the metadata lacks", revision)
            await self._end_generation()

    def _is_compared(self, report_count: int, needs_every_group: bool = True) -> bool:
        count = max(self._compared_count, 0 if needs_every_group else self._implied_count)
        view, has_reports = self._context.view, bool(self._compared_workers) and count >= report_count
        return view.generation.state == "active" and self._epoch == view.epoch and has_reports

    async def check_available(self) -> None:
        """Raise UnavailableError unless requests about jobs can be answered."""
        await self.check_reports(self._context.read_quorum)

    async def check_reports(self, report_count: int, needs_every_group: bool = False, remedy: str = "") -> None:
        """Raise UnavailableError unless the store agrees with `report_count` workers per group, and at least one.

        The error suggests `remedy` if no reconciliation is pending, and fewer than that many workers are responsive.
        """
        context, deadline = self._context, self._loop.time() + REPORT_WAIT_SECONDS
        while True:
            await self._compare_records()
            if self._is_compared(report_count, needs_every_group):
                return
            if (state := context.view.generation.state) == "restoring":
                raise UnavailableError("a metadata restore has not finished; if it was interrupted, run it again")
            count = report_count if state == "active" else context.cluster.group.quorum
            reason = self._describe_missing_reports(self._get_connected_workers(), count)
            if reason or state != "active" or self._loop.time() > deadline:
                if not reason and state != "active" and (workers := self._reconciler.awaited_workers):
                    reason = f"the absent workers {workers} may have replaced others; start them with valid keys"
                reason = reason or self._describe_missing_reports(self._collect_reports(), count) or "in progress"
                raise UnavailableError(
                    f"the coordinator is reconciling the metadata with the workers' records: {reason}"
                    + self._describe_remedy(count, remedy if state == "active" else EMPTY_WORKER_REMEDY)
                )
            await asyncio.sleep(REPORT_POLL_SECONDS)

    def _describe_remedy(self, required_count: int, remedy: str) -> str:
        """Empty workers hide no confirmed record while S + 1 members of each group have kept their disks."""
        context, registry = self._context, self._context.registry
        count = min(context.count_members(registry.get_responsive_mask(list(registry.links))))
        minimum_count = context.cluster.fault_threshold + 1 if remedy == EMPTY_WORKER_REMEDY else 0
        is_applicable = remedy and minimum_count <= count < required_count and not registry.awaits_first_connections
        return f"; if the others are lost for good, {remedy}" if is_applicable else ""

    async def fence_write(
        self, confirm_generation: Callable[[], Awaitable[None]], values: Mapping[str, bytes | None]
    ) -> dict[str, int]:
        """Return the further conditions of a transaction, or raise UnavailableError if it may not change jobs now.

        Any coordinator may show a change to a job, so the fences of the epoch are confirmed before the change exists.
        """
        context, conditions = self._context, {}
        if any(key.startswith((JOB_PREFIX, TOMBSTONE_PREFIX)) for key in values):
            is_deletion = any(key.startswith(TOMBSTONE_PREFIX) for key in values)
            await self.check_reports(0 if is_deletion else context.cluster.group.quorum, needs_every_group=True)
            while not is_deletion and self._writable_epoch != (epoch := context.view.epoch):
                await self.fence_absent_workers(confirm_generation)
                await confirm_generation()
                self._writable_epoch = epoch
            conditions[GENERATION_KEY] = context.view.generation_revision
        check_request_epoch(context, values)
        return conditions

    async def fence_earlier_requests(self, confirm_generation: Callable[[], Awaitable[None]]) -> None:
        """Increase the generation number twice, so that the workers reveal a rollback of any write before this call.

        A request's fence key has no copy on the workers. A store that has lost it has an earlier number, under which
        a quorum stores nothing. The second increase makes the other workers stale. Concurrent calls share increases.
        """
        await self._context.view.refresh()
        await self.fence_absent_workers(confirm_generation, self._context.view.generation.number + 2)
        await confirm_generation()

    def _is_fenced(self) -> bool:
        view = self._context.view
        is_placement_fenced = view.generation.spare_count == len(view.placement.spare_workers)
        return self._fenced_epoch == view.epoch and is_placement_fenced

    @contextlib.asynccontextmanager
    async def _lock_fences(self) -> AsyncIterator[None]:
        """A failure also ends the calls that wait for the lock. Each would otherwise add its own timeout."""
        previous_error = self._fence_error
        async with self._fence_lock:
            if self._fence_error is not previous_error:
                raise UnavailableError(str(self._fence_error))
            try:
                yield
            except UnavailableError as error:
                self._fence_error = error
                raise

    async def fence_absent_workers(
        self, confirm_generation: Callable[[], Awaitable[None]], minimum_number: int = 0
    ) -> None:
        """Increase the generation number, and mark the workers that have not reported as unverified.

        No quorum reveals a rollback of unconfirmed changes. Their copies on an absent worker, in the network or in a
        snapshot must not undo a later change. A fence follows only a generation that `confirm_generation` has found on
        a quorum, so no number that a rollback removes exceeds the next one. Each epoch therefore needs two increases,
        of which the first may be an activation. Each new placement needs a fence too.
        """
        context, view = self._context, self._context.view
        async with self._lock_fences():
            reported_epoch = None
            while (needs_reports := not self._is_fenced()) or view.generation.number < minimum_number:
                epoch, placement = view.epoch, view.placement
                if needs_reports and reported_epoch != epoch:
                    reported_epoch = epoch
                    await self._wait_for_reports()
                    await self._compare_records(counts_all_reports=True)
                await self.check_reports(context.cluster.group.quorum, needs_every_group=True)
                revision = view.generation_revision
                await confirm_generation()
                if (view.epoch, view.generation_revision, view.placement) != (epoch, revision, placement):
                    continue
                generation = view.generation
                workers = {index for _, index in placement.former_members}.union(*placement.groups)
                absent = workers.difference(iterate_mask(self._compared_workers)) if needs_reports else set()
                generation = replace(
                    generation,
                    number=generation.number + 1,
                    fence_count=generation.fence_count + 1,
                    fence_id=secrets.token_hex(8),
                    previous_fence_id=generation.fence_id,
                    spare_count=len(placement.spare_workers),
                    unverified_workers=tuple(sorted(absent.union(generation.unverified_workers))),
                    has_placement_fences=True,
                )
                if await context.catalog.write({GENERATION_KEY: revision}, {GENERATION_KEY: generation}):
                    if epoch in (self._increased_epoch, self._reconciler.activation_epoch):
                        self._fenced_epoch = epoch
                    self._increased_epoch = epoch
                await view.refresh()

    @property
    def is_in_progress(self) -> bool:
        """Whether requests are unavailable now, but will become available without further workers or a restore."""
        view = self._context.view
        if view.is_reconciled or view.generation.state == "restoring" or self._reconciler.awaited_workers:
            return False
        return not self._describe_missing_reports(self._get_connected_workers(), self._context.cluster.group.quorum)

    def _get_connected_workers(self) -> int:
        """Omit those that cannot report all of their records."""
        return build_mask(self._context.registry.links) & ~self._context.get_unread_record_mask()

    def _describe_missing_reports(self, reporting: int, required_count: int) -> str | None:
        for group_index, count in enumerate(self._context.count_members(reporting)):
            if count < required_count:
                reason = f"{count} workers of group {group_index} have reported, and {required_count} are needed"
                workers = list(iterate_mask(self._context.get_unread_record_mask()))
                return f"{reason}; workers {workers} cannot read their records" if workers else reason
        return None

    async def advance_recovery(self) -> None:
        context, view, quorum = self._context, self._context.view, self._context.cluster.group.quorum
        has_unverified = context.registry.get_responsive_workers(view.generation.unverified_workers)
        if self._is_compared(quorum) and self._loop.time() < self._next_scan_time and not has_unverified:
            return
        self._next_scan_time = self._loop.time() + SCAN_SECONDS
        await self._compare_records()
        if view.is_reconciled:
            await self._verify_workers()
            await self._compare_plans()
        elif view.generation.state == "reconciling":
            if not await self._reconciler.can_reconcile(self._collect_reports()):
                return
            await self._wait_for_reports()
            reporting, epoch = self._collect_reports(), view.epoch
            can_reconcile = await self._reconciler.can_reconcile(reporting)
            if can_reconcile and view.generation.state == "reconciling" and view.epoch == epoch:
                await self._reconciler.reconcile_metadata(reporting)
                await self._compare_records()

    def _list_unconfirmed_copies(self) -> dict[int, dict[str, str]]:
        """Return by worker the digests of the outvoted records, and of those that a reconciliation has omitted.

        A worker has an empty entry if only a quorum's reports can decide that, or if it has the uploads of a job that
        no trusted worker knows. No reconciliation would recover that job, so trusting it would start endless ones.
        """
        context, table = self._context, self._table
        untrusted = ~table.get_trusted_workers(context.view.generation)
        has_quorums = min(context.count_members(self._get_connected_workers())) >= context.cluster.group.quorum
        copies: dict[int, dict[str, str]] = {}
        for scope, masks in context.registry.record_masks.items():
            for version, difference in table.list_differences(scope).items():
                is_unknown = (
                    difference == "missing" and scope != CLUSTER_SCOPE and scope not in context.view.stored_jobs
                )
                kind = parse_object_name(version.name)[1]
                is_republished = scope in context.view.jobs or (
                    kind in ("placement", "generation", "readmission") and difference != "superseded"
                )
                # A creation that no trusted worker knows may have been repeated under the same name.
                is_omitted = (is_unknown or kind == "job") and all(
                    parse_object_name(each.name)[1] in ("job", "tombstone") and not holders & ~untrusted
                    for each, holders in masks.items()
                )
                is_suspect = is_republished or is_omitted or is_unknown
                workers = -1 if difference == "outvoted" else untrusted if is_suspect else 0
                for index in iterate_mask(masks[version] & workers):
                    digests = copies.setdefault(index, {})
                    if is_unknown and not is_omitted:
                        self._report_unknown_job(index, scope)
                    elif has_quorums or is_republished or not is_omitted:
                        digests[version.name] = version.digest
        return copies

    def _report_unknown_job(self, worker_index: int, job_id: str) -> None:
        if (worker_index, job_id) not in self._unknown_jobs:
            self._unknown_jobs.add((worker_index, job_id))
            logger.warning("worker %d is not trusted until job %s is recovered or deleted", worker_index, job_id)

    async def _verify_workers(self) -> None:
        """Delete the unconfirmed copies, and then trust the workers that missed a reconciliation again.

        Such a copy is of a transaction that no quorum knew, and that may since have been repeated with other objects.
        """
        context, view = self._context, self._context.view
        copies, generation = self._list_unconfirmed_copies(), view.generation
        responsive = set(context.registry.get_responsive_workers(list(context.registry.links)))
        # Such a worker receives no record that would replace an unreadable one, and its own copies count for nothing.
        unreadable = context.get_unread_record_mask() & ~self._table.get_trusted_workers(generation)
        if not self._is_compared(context.cluster.group.quorum):
            unreadable = 0
        if (copies or unreadable) and self._loop.time() >= self._next_deletion_time:
            self._next_deletion_time = self._loop.time() + SCAN_SECONDS / 2
            for index in sorted(responsive):
                message = DeleteRecords(copies.get(index, {}), generation.number, bool(unreadable >> index & 1))
                if message.digests or message.includes_unreadable:
                    context.registry.links[index].send(message)
        verified = responsive.difference(copies).intersection(iterate_mask(self._collect_reports()))
        remaining = tuple(index for index in generation.unverified_workers if index not in verified)
        generation = replace(generation, unverified_workers=remaining, cluster_id=context.cluster.cluster_id)
        if generation != view.generation:
            await context.catalog.write({GENERATION_KEY: view.generation_revision}, {GENERATION_KEY: generation})
