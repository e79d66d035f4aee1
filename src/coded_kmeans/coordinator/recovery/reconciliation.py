"""The coordinator's interface to recovery. It executes the instructions of `machine`, and decides nothing itself."""

import asyncio
import functools
import logging
import operator
import secrets
import weakref
from collections.abc import Iterable, Mapping

from msgspec.structs import replace

from coded_kmeans.api.control import DeleteRecords
from coded_kmeans.api.record_versions import RecordVersion
from coded_kmeans.api.records import CLUSTER_SCOPE, list_revocation_ids
from coded_kmeans.coordinator.context import Context
from coded_kmeans.coordinator.recovery import machine
from coded_kmeans.coordinator.recovery.confirmation import Confirmation
from coded_kmeans.coordinator.recovery.machine import Action, Agreement, Compared, Fencing, Increased, Outcome
from coded_kmeans.coordinator.recovery.reconciler import Reconciler
from coded_kmeans.coordinator.recovery.record_copies import RecordPublisher
from coded_kmeans.coordinator.recovery.record_table import RecordTable
from coded_kmeans.coordinator.state.catalog import (
    CONFIGURATION_KEY,
    GENERATION_KEY,
    JOB_PREFIX,
    PLACEMENT_KEY,
    REVOCATION_PREFIX,
    TOMBSTONE_PREFIX,
    Generation,
    encode_records,
)
from coded_kmeans.coordinator.state.cluster.registry import WorkerLink
from coded_kmeans.coordinator.state.request_fences import check_request_session
from coded_kmeans.coordinator.state.view import Session
from coded_kmeans.errors import UnavailableError
from coded_kmeans.mpc.runtime.messages import build_bitmap, iterate_bitmap

SCAN_SECONDS = 1.0
REPORT_WAIT_SECONDS = 0.5
"""How long a request waits for the necessary reports, and a fence or a reconciliation for those beyond a quorum."""
REPORT_POLL_SECONDS = 0.01
EMPTY_WORKER_REMEDY = (
    "start as many of them as are needed on other hosts, each with an empty data directory "
    '(see "Replace a worker" in docs/operator-guide.md)'
)

logger = logging.getLogger(__name__)


class Recovery:
    """Every public coroutine raises UnavailableError if it cannot establish its condition."""

    def __init__(self, context: Context) -> None:
        self._context, self._loop, self._table = context, asyncio.get_running_loop(), RecordTable(context)
        self.publisher = RecordPublisher(context, self._table)
        self.confirmation = Confirmation(context, self.publisher)
        self._reconciler, self._state = Reconciler(context, self._table), machine.State(context.view.session)
        self._reports = weakref.WeakKeyDictionary[WorkerLink, tuple[Session, asyncio.Future[bytes]]]()
        self._fence_lock = asyncio.Lock()
        self._fence_error: UnavailableError | None = None
        self._next_scan_time = self._next_deletion_time = 0.0

    async def check_reports(self, agreement: Agreement = Agreement.READ_QUORUM, remedy: str = "") -> None:
        """Refresh the view, and require `agreement`. The error suggests `remedy` if too few workers are responsive."""
        await self._pursue_goal(machine.Check(agreement), remedy)

    async def fence_write(self, values: Mapping[str, bytes | None]) -> dict[str, int]:
        """Return the further conditions of the transaction that writes `values`.

        Any coordinator may show a change to a job, so the session's fence is confirmed before the change exists.
        """
        is_deletion = any(key.startswith(TOMBSTONE_PREFIX) for key in values)
        changes_job = is_deletion or any(key.startswith(JOB_PREFIX) for key in values)
        if changes_job:
            await self.check_reports(Agreement.ONE_WORKER if is_deletion else Agreement.QUORUM)
            if not is_deletion and self._get_state().fencing < Fencing.CONFIRMED:
                await self._confirm_fence()
        check_request_session(self._context, values)
        view = self._context.view
        if changes_job:
            return {GENERATION_KEY: view.generation_revision, CONFIGURATION_KEY: view.configuration_revision}
        return {CONFIGURATION_KEY: view.configuration_revision} if PLACEMENT_KEY in values else {}

    async def confirm_job_change(self, job_id: str) -> None:
        """Confirm a change that an earlier, unconfirmed one could undo."""
        await self._confirm_fence()
        await self.confirmation.confirm_change(job_id)
        await self.confirmation.confirm_generation()

    async def confirm_removal(self, scope: str) -> None:
        """Confirm a deletion or the revocations. They apply at once, but only the groups in effect confirm them."""
        await self.confirmation.confirm_removal(scope)
        if self._reconciler.list_awaited_workers(self._collect_reports(), self._context.view.generation):
            await self.check_reports(Agreement.QUORUM)

    async def confirm_replacement(self) -> None:
        await self.confirmation.confirm_change(CLUSTER_SCOPE)
        await self._confirm_fence()

    async def fence_earlier_requests(self) -> None:
        """Increase the generation number twice, so that the workers reveal a rollback of any write before this call.

        A request's fence key has no copy on the workers. A store that has lost it has an earlier number, under which
        a quorum stores nothing. The second increase makes the other workers stale. Concurrent calls share increases.
        """
        await self._context.view.refresh()
        await self._confirm_fence(self._context.view.generation.number + 2)

    async def advance_recovery(self) -> None:
        """Compare the store with the workers' records in the background, and reconcile it if necessary."""
        registry, generation = self._context.registry, self._context.view.generation
        is_settled = self._get_state().agreement == Agreement.QUORUM and self._loop.time() < self._next_scan_time
        if not is_settled or registry.get_responsive_workers(generation.unverified_workers):
            self._next_scan_time = self._loop.time() + SCAN_SECONDS
            ranks = (link.heartbeat.highest_rank for link in registry.links.values())
            await self._pursue_goal(machine.Maintain(max(ranks, default=(0, 0))))
            await self._fence_complete_cluster()

    async def _fence_complete_cluster(self) -> None:
        """Spare the session's first change its fence, if that makes no further worker unverified.

        It also gives the workers the proof that the records which a reconciliation has missed are unconfirmed.
        """
        context, state, placement = self._context, self._get_state(), self._context.view.placement
        if context.view.is_reconciled and state.agreement == Agreement.QUORUM and state.fencing < Fencing.CONFIRMED:
            workers = sorted({index for _, index in placement.former_members}.union(*placement.groups))
            available = context.registry.get_responsive_bitmap(workers) & self._collect_reports()
            available &= ~build_bitmap(i for i, link in context.registry.links.items() if link.heartbeat.write_error)
            generation = context.view.generation
            absent = build_bitmap(workers) & ~available
            absent &= -1 if generation.fence_count else ~build_bitmap(generation.unverified_workers)
            if not absent and context.contains_quorums(available):
                await self._confirm_fence()

    @property
    def is_in_progress(self) -> bool:
        """Whether requests are unavailable now, but will become available without further workers or a restore."""
        context, view = self._context, self._context.view
        if view.is_reconciled or view.generation.state == "restoring" or self._reconciler.awaited_workers:
            return False
        return context.contains_quorums(context.find_reportable_workers())

    def _get_state(self) -> machine.State:
        return self._state.enter_session(self._context.view.session)

    def _observe_view(self) -> machine.Observation:
        context, view = self._context, self._context.view
        quorums = context.cluster.group.quorum, context.read_quorum
        return machine.Observation(view.session, view.generation, view.generation_revision, view.placement, *quorums)

    async def _confirm_fence(self, minimum_number: int = 0) -> None:
        """A failure also ends the calls that wait for the lock. Each would otherwise add its own timeout."""
        previous_error = self._fence_error
        async with self._fence_lock:
            if self._fence_error is not previous_error:
                raise UnavailableError(str(self._fence_error))
            try:
                await self._pursue_goal(machine.Fence(minimum_number))
            except UnavailableError as error:
                self._fence_error = error
                raise

    async def _pursue_goal(self, goal: machine.Goal, remedy: str = "") -> None:
        """Run the machine until it finishes or rejects `goal`. No other code changes its state."""
        context, view, deadline = self._context, self._context.view, 0.0
        event: machine.Event = Outcome.STARTED
        basis = self._observe_view()
        while True:
            current = self._observe_view()
            self._state, instruction = machine.handle_event(self._state, goal, event, basis, current)
            if self._state.agreement >= Agreement.READ_QUORUM:
                context.registry.term = current.generation.activation_number
                view.confirm_generation()
            basis = current
            match instruction:
                case Action.FINISH:
                    return
                case machine.Reject(report_count):
                    raise self._create_error(report_count, remedy)
                case machine.AwaitReports(report_count):
                    deadline = deadline or self._loop.time() + REPORT_WAIT_SECONDS
                    event = await self._await_more_reports(report_count, deadline)
                case _:
                    event = await self._execute_instruction(instruction, basis)

    async def _execute_instruction(self, instruction: machine.Instruction, basis: machine.Observation) -> machine.Event:
        context, view, table = self._context, self._context.view, self._table
        match instruction:
            case Action.REFRESH:
                if not view.shows_jobs:  # The store may lack revocations.
                    names = (version.name for version in context.registry.record_bitmaps.get(CLUSTER_SCOPE, ()))
                    view.peer_certificates.add_revocations(list_revocation_ids(names))
                await view.refresh()
                return Outcome.REFRESHED
            case machine.Compare(counts_reports):
                workers = self._collect_reports() & ~table.find_deferred_workers() if counts_reports else 0
                is_known = not (workers and self._reconciler.list_awaited_workers(workers, view.generation))
                return Compared(workers, table.list_divergent_records(), view.version, has_known_placement=is_known)
            case machine.Recheck(Compared(_, records) as comparison, view_state):
                if view_state == "reloaded" and not context.contains_quorums(context.find_reportable_workers()):
                    await self._write_revocations(records.get(CLUSTER_SCOPE, ()))
                view.invalidate(records if view_state == "reloaded" else ())
                await view.refresh()
                records = {scope: each for scope, each in records.items() if table.is_divergent(scope, each)}
                return replace(comparison, divergent_records=records, store_version=view.version, view_state=view_state)
            case Action.COUNT_REPORTS:
                has_quorum = await self._reconciler.can_reconcile(self._collect_reports())
                return Outcome.QUORUM_REPORTED if has_quorum else Outcome.NOTHING_PENDING
            case Action.AWAIT_ALL_REPORTS:
                if reports := self._request_reports().values():
                    await asyncio.wait(reports, timeout=REPORT_WAIT_SECONDS)
                return Outcome.REPORTS_AWAITED
            case Action.CONFIRM_GENERATION:
                await self.confirmation.confirm_generation()
                return Outcome.GENERATION_CONFIRMED
            case machine.WriteFence(absent_workers):
                fence = machine.add_fence(basis.generation, basis.placement, absent_workers, secrets.token_hex(8))
                return Increased(basis.session) if await self._write_generation(fence) else Outcome.VIEW_OUTDATED
            case machine.EndGeneration(reason):
                logger.warning("%s", reason)
                view.reset()
                await self._write_generation(machine.end_generation(basis.generation, secrets.token_hex(8)))
                return Outcome.VIEW_OUTDATED
            case Action.RECONCILE:
                session = await self._reconciler.reconcile_metadata(self._collect_reports())
                return Increased(session) if session else Outcome.NOTHING_PENDING
            case Action.VERIFY_WORKERS:
                await self._verify_workers()
                return Outcome.NOTHING_PENDING
        raise AssertionError(f"instruction {instruction} has no executor")

    async def _write_revocations(self, versions: Iterable[RecordVersion]) -> None:
        """A revocation needs no quorum, and the coordinator that could reconcile may not reach its only holder."""
        view = self._context.view
        revocation_ids = set(list_revocation_ids(each.name for each in versions)).difference(view.revocation_ids)
        values = encode_records({REVOCATION_PREFIX + each: True for each in sorted(revocation_ids)})
        await self._context.catalog.write_in_chunks({GENERATION_KEY: view.generation_revision}, values)

    async def _write_generation(self, generation: Generation) -> bool:
        conditions = {GENERATION_KEY: self._context.view.generation_revision}
        return bool(await self._context.catalog.write(conditions, {GENERATION_KEY: generation}))

    def _request_reports(self) -> dict[int, asyncio.Future[bytes]]:
        """Return by worker the response to a request of this session."""
        session, links = self._context.view.session, self._context.registry.links
        for link in links.values():
            if link not in self._reports or self._reports[link][0] != session:
                self._reports[link] = session, link.request_report()
        return {index: self._reports[link][1] for index, link in links.items()}

    def _collect_reports(self) -> int:
        """Return the bitmap of the workers that have reported all of their records in this session."""
        workers = build_bitmap(index for index, report in self._request_reports().items() if report.done())
        return workers & self._context.find_reportable_workers()

    async def _await_more_reports(self, report_count: int, deadline: float) -> Outcome:
        reportable_count = min(self._context.count_members(self._context.find_reportable_workers()))
        if reportable_count < report_count or self._loop.time() > deadline:
            return Outcome.TIMED_OUT
        await asyncio.sleep(REPORT_POLL_SECONDS)
        return Outcome.VIEW_OUTDATED

    async def _verify_workers(self) -> None:
        """Delete the unconfirmed copies, and then trust the workers that missed a reconciliation or a fence again.

        Such a copy is of a transaction that no quorum knew, and that may since have been repeated with other objects.
        """
        context, generation = self._context, self._context.view.generation
        copies = self._table.list_unconfirmed_copies()
        responsive = context.registry.get_responsive_bitmap(list(context.registry.links))
        unverified = self._table.find_unverified_workers(generation) & responsive
        deferred = self._table.find_deferred_workers()
        outdated_jobs = self._table.list_outdated_jobs(unverified & ~build_bitmap(copies) & ~deferred)
        # Such a worker receives no record that would replace an unreadable one, and its own copies count for nothing.
        unreadable = context.get_unread_record_bitmap() & unverified
        unreadable *= self._state.agreement == Agreement.QUORUM
        if (copies or unreadable or outdated_jobs) and self._loop.time() >= self._next_deletion_time:
            self._next_deletion_time = self._loop.time() + SCAN_SECONDS / 2
            for index in iterate_bitmap(responsive):
                message = DeleteRecords(copies.get(index, {}), generation.number, bool(unreadable >> index & 1))
                if message.digests or message.includes_unreadable:
                    context.registry.links[index].send(message)
            for version, workers in outdated_jobs.items():
                for index in iterate_bitmap(workers):
                    self.publisher.replace_job_record(index, version)
        pending = functools.reduce(operator.or_, outdated_jobs.values(), build_bitmap(copies) | deferred)
        verified = machine.trust_workers(generation, responsive & ~pending & self._collect_reports())
        if (verified := replace(verified, cluster_id=context.cluster.cluster_id)) != generation:
            await self._write_generation(verified)

    def _create_error(self, report_count: int, remedy: str) -> UnavailableError:
        context, registry, state = self._context, self._context.registry, self._context.view.generation.state
        if state == "restoring":
            return UnavailableError("a metadata restore has not finished; if it was interrupted, run it again")
        minimum_count = 0
        if state == "reconciling":  # Empty workers hide no confirmed record while S + 1 members have kept their disks.
            remedy, minimum_count = EMPTY_WORKER_REMEDY, context.cluster.fault_threshold + 1
        reason = self._describe_missing_reports(context.find_reportable_workers(), report_count)
        workers = self._reconciler.awaited_workers
        if state == "active":
            workers = self._reconciler.list_awaited_workers(context.find_reportable_workers(), context.view.generation)
        if not reason and workers:
            reason = f"the absent workers {workers} may have replaced others; start them with valid keys"
        reason = reason or self._describe_missing_reports(self._collect_reports(), report_count) or "in progress"
        responsive_count = min(context.count_members(registry.get_responsive_bitmap(list(registry.links))))
        if remedy and minimum_count <= responsive_count < report_count and not registry.awaits_first_connections:
            reason += f"; if the others are lost for good, {remedy}"
        return UnavailableError(f"the coordinator is reconciling the metadata with the workers' records: {reason}")

    def _describe_missing_reports(self, reporting_workers: int, required_count: int) -> str | None:
        for group_index, count in enumerate(self._context.count_members(reporting_workers)):
            if count < required_count:
                reason = f"{count} workers of group {group_index} have reported, and {required_count} are needed"
                absent = [each for each in self._context.get_members(group_index) if not reporting_workers >> each & 1]
                reason += f"; it waits for workers {sorted(absent)}"
                workers = list(iterate_bitmap(self._context.get_unread_record_bitmap()))
                return f"{reason}; workers {workers} cannot read their records" if workers else reason
        return None
