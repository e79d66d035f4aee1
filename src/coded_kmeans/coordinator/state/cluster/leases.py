"""Shares the groups and the unfinished jobs among the live coordinators.

A lease only avoids duplicate work. Safety comes from the fence: each write is conditional on the lease's revision.
Only a coordinator's record expires in the store. Another coordinator then deletes its leases, so a stall of all
coordinators ends no attempt. Behind full uplinks a renewal can take longer than the record lives, so an owner also
tells the workers that it is alive, and keeps its leases while they report that (journal/lease-witnesses.md).
"""

import asyncio
import logging
import math
from collections.abc import Callable, Coroutine
from dataclasses import dataclass
from typing import Any, TypeAlias

from coded_kmeans.api.control import STORE_FAILURE_MESSAGE, KeepAlive
from coded_kmeans.coordinator.context import Context
from coded_kmeans.coordinator.state.catalog import COORDINATOR_PREFIX, LEASE_PREFIX, CoordinatorRecord
from coded_kmeans.coordinator.state.results import list_quorum_tokens
from coded_kmeans.coordinator.state.view import Lease
from coded_kmeans.mpc.runtime.messages import build_bitmap

LEASE_SECONDS = 5
RENEWAL_SECONDS = 1.0
GRACE_SECONDS = 3 * RENEWAL_SECONDS
"""After its own record has expired, a coordinator takes no lease for this long: the owner may have stalled too."""
STORE_TIMEOUT_SECONDS = 40.0
"""An owner without a successful renewal for this long sends no KeepAlive. Full uplinks caused gaps of 18 s."""
WITNESS_SECONDS = 3.0 * LEASE_SECONDS
"""A worker's latest report of a KeepAlive counts for this long, because its next one may be queued too."""
SKEW_PREFIX = "skew/"
"""A coordinator whose own clock is wrong publishes its lead there. The key expires with the coordinator's lease."""
PARTITION_SECONDS = 5.0
"""Longer than coordinators may disagree on a group that loses or regains its quorum."""

Driver: TypeAlias = Callable[[str, dict[str, int]], Coroutine[Any, Any, None]]
"""Runs a resource under a fence until it is cancelled."""

logger = logging.getLogger(__name__)


def format_group_resource(group_index: int) -> str:
    return f"group/{group_index}"


def _reaches_less(record: CoordinatorRecord, other: CoordinatorRecord, is_busy: bool) -> bool:
    """A transfer needs both of its groups, and only the owner of a group's lease repairs its workers.

    With `is_busy`, a move would cancel attempts, so a silent worker counts only once its connection has closed.
    """
    if record.reachable_groups != other.reachable_groups:
        return set(record.reachable_groups) < set(other.reachable_groups)
    if not is_busy and set(record.unresponsive_workers) > set(other.unresponsive_workers):
        return True
    disconnected = set(record.disconnected_workers)
    return disconnected > set(other.disconnected_workers) and not disconnected <= set(other.unresponsive_workers)


@dataclass
class _HeldLease:
    revision: int
    task: asyncio.Task[None]


class LeaseKeeper:
    def __init__(self, context: Context, tasks: asyncio.TaskGroup, drive: Driver) -> None:
        self._context, self._tasks, self._drive = context, tasks, drive
        self._lease: int | None = None
        self._published: tuple[dict[str, object | None], int] | None = None
        self._held: dict[str, _HeldLease] = {}
        self._partition_times: dict[int, float] = {}
        self._loop, self._grace_deadline = asyncio.get_running_loop(), 0.0
        self._renewed_at = -math.inf
        self._keep_alive_timer: asyncio.TimerHandle | None = None

    async def renew_lease(self) -> None:
        store = self._context.catalog.store
        if self._lease is None:
            self._lease, self._published = await store.grant_lease(LEASE_SECONDS), None
            self._renewed_at = self._loop.time()
        elif await store.renew_lease(self._lease):
            self._renewed_at = self._loop.time()
        else:
            logger.warning("the coordinator's lease has expired")
            self._lease, self._published = await store.grant_lease(LEASE_SECONDS), None
            self._grace_deadline = self._loop.time() + GRACE_SECONDS
        self._context.view.invalidate()

    def _send_keep_alives(self) -> None:
        """Repeat while a lease is held. It is a timer, so that no request to the store delays it."""
        registry = self._context.registry
        if self._keep_alive_timer:
            self._keep_alive_timer.cancel()
        if all(each.task.done() for each in self._held.values()):
            return
        self._keep_alive_timer = self._loop.call_later(RENEWAL_SECONDS, self._send_keep_alives)
        if self._loop.time() < self._renewed_at + STORE_TIMEOUT_SECONDS:
            for index in registry.get_responsive_workers(list(registry.links), LEASE_SECONDS):
                registry.links[index].send(KeepAlive())

    def _is_alive_without_record(self, coordinator_index: int) -> bool:
        """Return whether more than S members of a group hear from the coordinator. S may be cut off with it."""
        context, links = self._context, self._context.registry.links
        workers = context.registry.get_responsive_workers(list(links), WITNESS_SECONDS)
        witnesses = build_bitmap(
            each for each in workers if coordinator_index in links[each].heartbeat.live_coordinators
        )
        is_expired = coordinator_index not in context.view.coordinators
        return is_expired and max(context.count_members(witnesses)) > context.cluster.fault_threshold

    async def revoke_lease(self) -> None:
        if self._lease is not None:
            await self._context.catalog.store.revoke_lease(self._lease)

    async def _publish_record(self) -> None:
        context, members = self._context, sum(self._context.view.placement.groups, ())
        reachable_groups = tuple(filter(context.has_quorum, range(context.cluster.group_count)))
        stalls = {
            key.job_id: context.stalls[key].reason for key in sorted(context.stalls, key=context.stalls.__getitem__)
        }
        key = f"{COORDINATOR_PREFIX}{context.index}"
        records: dict[str, object | None] = {
            key: CoordinatorRecord(
                reachable_groups,
                stalls,
                context.view.shows_jobs,
                context.view.list_shared_claims(),
                tuple(index for index in members if index not in context.registry.links),
                tuple(sorted(set(members).difference(context.registry.get_responsive_workers(members)))),
                list_quorum_tokens(context),
                unwritable_groups=tuple(filter(context.describe_write_errors, reachable_groups)),
                responsive_spares=tuple(context.registry.get_responsive_workers(context.view.placement.spare_workers)),
                failing_validations=tuple(
                    sorted(key for key, each in context.stalls.items() if key.kind == "validate" and each.names_cause)
                ),
                unwritable_validations=tuple(
                    sorted(
                        key
                        for key, each in context.stalls.items()
                        if key.kind == "validate" and STORE_FAILURE_MESSAGE in each.reason
                    )
                ),
            ),
            SKEW_PREFIX + context.clock.name: context.clock.measure_skews().get(context.clock.name),
        }
        if (records, context.view.reset_count) != self._published:  # A rollback may keep the lease and an old record.
            self._published = None
            entry = await context.catalog.store.get(key)  # A write that times out must not apply after a later one.
            if await context.catalog.write({key: entry.revision if entry else 0}, records, self._lease):
                self._published = records, context.view.reset_count

    def _exclude_partitioned(self, live: list[int], is_busy: bool) -> list[int]:
        """Drop the coordinators that have reached less than another one for PARTITION_SECONDS."""
        now, records = self._loop.time(), self._context.view.coordinators
        partitioned = [
            index for index in live if any(_reaches_less(records[index], records[each], is_busy) for each in live)
        ]
        self._partition_times = {index: self._partition_times.get(index, now) for index in partitioned}
        return [index for index in live if now - self._partition_times.get(index, now) < PARTITION_SECONDS]

    def _has_running_attempts(self) -> bool:
        """Preparations and repairs have no record in the store, but heartbeats rank every coordinator's plans.

        A worker that is cut off from a coordinator keeps plans that have ended, so S members of a group do not count.
        """
        context, links = self._context, self._context.registry.links
        workers = context.registry.get_responsive_workers(list(links))
        counts = context.count_members(
            build_bitmap(each for each in workers if links[each].heartbeat.highest_rank > (0, 0))
        )
        return max(counts) > context.cluster.fault_threshold

    def _choose_owners(self) -> dict[str, int]:
        """Return the coordinator that should hold each resource. A busy lease moves only if its owner cannot work."""
        view = self._context.view
        live = sorted(index for index, record in view.coordinators.items() if record.is_reconciled)
        active_jobs = [job_id for job_id, progress in view.jobs.items() if progress.job.state == "running"]
        has_tasks = any(each.ready_tasks or each.active_stagings for each in view.jobs.values())
        has_attempts = has_tasks or self._has_running_attempts()
        is_busy = bool(active_jobs) or has_attempts
        connected = self._exclude_partitioned(live, has_attempts)  # A commit needs the workers' clocks.
        candidates = {f"job/{job_id}": (int(job_id, 16), connected) for job_id in active_jobs}
        for group_index in range(self._context.cluster.group_count):
            capable = [index for index in connected if group_index in view.coordinators[index].reachable_groups]
            writable = [index for index in capable if group_index not in view.coordinators[index].unwritable_groups]
            candidates[format_group_resource(group_index)] = group_index, writable or capable
        owners = {}
        for resource, (number, capable) in candidates.items():
            lease = view.leases.get(resource)
            if lease and (not capable or (is_busy and lease.coordinator_index in capable)):
                owners[resource] = lease.coordinator_index
            elif capable:
                owners[resource] = capable[number % len(capable)]
        return owners

    async def update_leases(self) -> None:
        context, view = self._context, self._context.view
        if self._lease is None:
            return
        await self._publish_record()
        await view.refresh()
        owners = self._choose_owners()
        for resource, held in list(self._held.items()):
            if view.leases.get(resource) != Lease(context.index, held.revision):
                self._held.pop(resource).task.cancel()
        if context.index not in view.coordinators:
            return
        skipped_resources = set(self._held)
        for resource, lease in view.leases.items():
            is_own = lease.coordinator_index == context.index
            if not is_own and (
                self._loop.time() < self._grace_deadline or self._is_alive_without_record(lease.coordinator_index)
            ):
                skipped_resources.add(resource)
            elif resource not in owners if is_own else lease.coordinator_index not in view.coordinators:
                skipped_resources.add(resource)
                await context.catalog.write({LEASE_PREFIX + resource: lease.revision}, {LEASE_PREFIX + resource: None})
        for resource in [each for each in owners if owners[each] == context.index and each not in skipped_resources]:
            key, previous = LEASE_PREFIX + resource, view.leases.get(resource)
            conditions = {key: previous.revision if previous else 0}
            if revision := await context.catalog.write(conditions, {key: context.index}):
                logger.info("acquired the lease on %s", resource)
                task = self._tasks.create_task(self._drive(resource, {key: revision}))
                self._held[resource] = _HeldLease(revision, task)
                self._send_keep_alives()
