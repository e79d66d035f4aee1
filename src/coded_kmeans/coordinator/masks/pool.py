"""Prepares one group's masks while no job runs, hands them to batches, and deletes the useless ones."""

import asyncio
import contextlib
import functools
import logging
import operator
from collections import deque
from collections.abc import Callable, Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from coded_kmeans.api.objects import parse_object_name
from coded_kmeans.api.records import JobRecord
from coded_kmeans.api.tasks import AssignTask, PrepareTask
from coded_kmeans.coordinator.context import Context
from coded_kmeans.coordinator.masks.availability import select_objects
from coded_kmeans.coordinator.masks.inventory import (
    CATCH_UP_SECONDS,
    MaskedJob,
    MaskSupply,
    find_objects,
    format_mask_prefix,
    get_mask_plan,
    get_members,
    measure_supply,
)
from coded_kmeans.coordinator.masks.next_jobs import NextJobs, list_owner_ids
from coded_kmeans.coordinator.scheduling.admission import admits_batch
from coded_kmeans.coordinator.scheduling.attempt import Attempt
from coded_kmeans.coordinator.scheduling.attempt_state import Failure
from coded_kmeans.coordinator.scheduling.group_memory import GroupMemory
from coded_kmeans.coordinator.scheduling.idle_work import has_advancing_job, list_jobs_before_cutoff
from coded_kmeans.coordinator.state.cluster.leases import format_group_resource
from coded_kmeans.coordinator.state.cluster.registry import MISSED_HEARTBEAT_SECONDS
from coded_kmeans.coordinator.waiting import POLL_SECONDS
from coded_kmeans.errors import UnavailableError
from coded_kmeans.mpc.runtime.leader_load import LeaderPool
from coded_kmeans.mpc.runtime.messages import build_bitmap, iterate_bitmap
from coded_kmeans.planning.sizing import predict_task_cost

PERIOD_SECONDS = 0.25
COLLECTION_SECONDS = 2.0
MAXIMUM_ATTEMPT_COUNT = 16
"""It includes the attempts that wait for paused workers. A worker that resumes runs all of them at once."""
DISCARD_SECONDS = 20.0
"""An object of an open job is deleted once it has been lost for this long, while the group had a quorum."""
MAXIMUM_DELAY_SECONDS = 60.0
MAXIMUM_CATCH_UP_SECONDS = 600.0
"""How long a preparation waits for a silent member that is still connected, if no other work needs its memory."""
ACTIVE_STATES = ("open", "running")

logger = logging.getLogger(__name__)


@dataclass(eq=False)
class _Preparation:
    attempt: Attempt
    names: list[str]
    is_last: bool
    """The job reaches its maximum coverage with it, so any further preparation only replaces objects."""
    has_succeeded: bool = False


def _may_be_sealed(context: Context, job: JobRecord) -> bool:
    """A job that failed at its cutoff has used no mask. It keeps them for one window, for `job seal --without`."""
    if job.state == "failed" and job.sealed_at is None and job.row_count and job.ended_at is not None:
        return not context.clock.has_time_passed(job.ended_at + job.window_seconds)
    return job.state == "open"


class MaskPool:
    def __init__(
        self,
        context: Context,
        group_index: int,
        fence: int,
        memory: GroupMemory,
        has_tasks: Callable[[], bool],
        must_release_memory: Callable[[Sequence[str]], bool],
    ) -> None:
        """`has_tasks` returns whether the group has tasks that new preparations must yield to.

        `must_release_memory` returns whether a task needs the memory of the finished preparation of the given masks.
        """
        self._context, self._group_index, self._fence, self._has_tasks = context, group_index, fence, has_tasks
        self._memory, self._must_release_memory, self._loop = memory, must_release_memory, asyncio.get_running_loop()
        self._preparations: dict[_Preparation, asyncio.Task[None]] = {}
        self._attempt_ids: deque[bytes] = deque(maxlen=4 * MAXIMUM_ATTEMPT_COUNT)
        self._spent_names: set[str] = set()
        """Given to a batch, made by a failed attempt, or evicted for a replacement."""
        self._unusable_since: dict[str, float] = {}
        self._leaders = LeaderPool(has_pending_batches=True)
        self._next_jobs = NextJobs(context)
        self._paused_counts: deque[int] = deque(maxlen=round(CATCH_UP_SECONDS / PERIOD_SECONDS))
        self._lacks_objects = False
        """Whether an open job needs further preparations, other than for replacements."""
        self._next_start_time = self._next_collection_time = self._delay_seconds = 0.0

    def add_masks(self, job_id: str, task: AssignTask, workers: Sequence[int]) -> tuple[AssignTask, set[int]]:
        """Return `task` with masks that a quorum of `workers` holds, and the members to omit. Never wait.

        A member that still runs a mask's preparation is not omitted. It joins the batch once it has stored that mask.
        """
        context, progress = self._context, self._context.view.jobs.get(job_id)
        if not progress or not (plan := get_mask_plan(context, progress)) or not plan.fits_batch(task.block_count):
            return task, set()
        members, locations = get_members(context, self._group_index), find_objects(context, job_id, plan)
        skipped_names = self._spent_names.union(*(each.names for each in self._preparations if not each.has_succeeded))
        # A worker that has missed a heartbeat may be paused, so the batch must not depend on it if it need not.
        timely_workers = context.registry.get_responsive_workers(workers, MISSED_HEARTBEAT_SECONDS)
        names = select_objects(
            {name: bitmap for name, bitmap in locations.items() if name not in skipped_names},
            build_bitmap(timely_workers if len(timely_workers) >= members.group.quorum else workers),
            members.group.quorum,
            plan.count_batch_objects(task.block_count),
        )
        for preparation, waiting_task in self._preparations.items():
            for name in () if waiting_task.done() else set(names).intersection(preparation.names):
                locations[name] |= build_bitmap(self._poll_unfinished_members(preparation.attempt))
        common_locations = functools.reduce(operator.and_, (locations[name] for name in names), -1)
        if not names or not members.tolerates_pauses(common_locations, self._predict_paused_count()):
            return task, set()
        others = set(context.get_members(self._group_index)).difference(iterate_bitmap(common_locations))
        return replace(task, masks=tuple(names), mask_format=plan.mask_format), others

    def _count_paused_members(self) -> int:
        """Return the number of present members that have missed a heartbeat."""
        registry, indexes = self._context.registry, self._context.get_members(self._group_index)
        timely = build_bitmap(registry.get_responsive_workers(indexes, MISSED_HEARTBEAT_SECONDS))
        return (get_members(self._context, self._group_index).present & ~timely).bit_count()

    def _predict_paused_count(self) -> int:
        """Return the current count, or that of a third of the last minute, which would suffice to abandon a batch.

        The current count alone is 0 just after a rotation, before the newly paused members have missed a heartbeat.
        """
        counts = sorted(self._paused_counts) or [0]
        return max(self._count_paused_members(), counts[2 * len(counts) // 3])

    def spend_masks(self, names: Sequence[str]) -> None:
        """Record that an attempt uses `names`, so that `add_masks` gives them to no other."""
        self._spent_names.update(names)

    async def maintain_forever(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            while True:
                await asyncio.sleep(PERIOD_SECONDS)
                self._paused_counts.append(self._count_paused_members())
                self._cancel_preparations()
                with contextlib.suppress(UnavailableError):
                    if self._loop.time() >= self._next_collection_time:
                        self._next_collection_time = self._loop.time() + COLLECTION_SECONDS
                        await self._next_jobs.refresh_predictions()
                        self._lacks_objects = any(map(self._needs_first_objects, self.list_open_jobs()))
                        await self._delete_useless_objects()
                    if self._can_start() and await self._confirm_lease():
                        self._start_preparation(tasks)

    async def _confirm_lease(self) -> bool:
        """A coordinator that is cut off from the metadata keeps its drivers, although another may have taken over."""
        await (view := self._context.view).refresh()
        lease = view.leases.get(format_group_resource(self._group_index))
        return view.is_reconciled and lease is not None and lease.revision == self._fence

    def _start_preparation(self, tasks: asyncio.TaskGroup) -> None:
        for progress in self.list_open_jobs():
            if preparation := self._create_preparation(progress):
                self._preparations[preparation] = tasks.create_task(self._run_preparation(preparation))
                return

    def list_open_jobs(self) -> list[MaskedJob]:
        """Return the jobs to prepare masks for. Those that are yet to be created come last."""
        jobs = [each for each in list_jobs_before_cutoff(self._context) if each.job.parameters.expected_row_count]
        return [] if has_advancing_job(self._context) else [*jobs, *self._next_jobs.list_jobs()]

    def _list_pending_names(self, job_id: str) -> set[str]:
        return {name for each in self._preparations if each.attempt.plan.job_id == job_id for name in each.names}

    def _needs_first_objects(self, progress: MaskedJob) -> bool:
        if (plan := get_mask_plan(self._context, progress)) is None:
            return False
        supply = measure_supply(self._context, progress, plan, self._group_index)
        pending_names = self._list_pending_names(progress.job.job_id)
        names = pending_names.union(supply.complete_names, supply.degraded_names, supply.unavailable_names)
        return len(names) < supply.reachable_count

    def _cancel_preparations(self) -> None:
        """One that only waits for members uses little, and goes on while its job runs."""
        open_ids = {progress.job.job_id for progress in self.list_open_jobs()}
        active_ids = {job_id for job_id, each in self._context.view.jobs.items() if each.job.state in ACTIVE_STATES}
        active_ids = open_ids.union(*(list_owner_ids(self._context, job_id) for job_id in active_ids))
        for preparation, task in list(self._preparations.items()):
            if task.done():
                del self._preparations[preparation]
            elif preparation.attempt.plan.job_id not in (active_ids if preparation.has_succeeded else open_ids):
                task.cancel()

    def _can_start(self) -> bool:
        """Beside the group's other attempts, such as validations and repairs, one preparation runs at a time."""
        context = self._context
        if not self.list_open_jobs():
            return False
        links = [context.registry.links[index] for index in context.list_usable_workers(self._group_index)]
        other_attempt_ids = {each for link in links for each in link.heartbeat.progress}.difference(self._attempt_ids)
        loads = [each.attempt.get_load() for each in self._preparations if not each.has_succeeded]
        return (
            self._loop.time() >= self._next_start_time
            and context.has_quorum(self._group_index)
            and not self._has_tasks()
            and not (other_attempt_ids and loads)
            and len(self._preparations) < MAXIMUM_ATTEMPT_COUNT
            and admits_batch(loads, self._memory.lane_count)
        )

    def _evict_objects(self, supply: MaskSupply, count: int) -> None:
        """Free the disk budget of up to `count` objects that need a replacement, those on the fewest workers first."""
        if names := [*supply.degraded_names, *supply.unavailable_names][-count:]:
            self._spent_names.update(names)
            self._next_collection_time, self._next_start_time = 0.0, self._loop.time() + COLLECTION_SECONDS

    def _create_preparation(self, progress: MaskedJob) -> _Preparation | None:
        context, job_id = self._context, progress.job.job_id
        if (plan := get_mask_plan(context, progress)) is None:
            return None
        supply = measure_supply(context, progress, plan, self._group_index)
        pending = {name for each in self._preparations for name in each.names}
        missing_count = supply.needed_count - len(supply.complete_names | self._list_pending_names(job_id))
        if (count := min(missing_count, plan.count_attempt_objects())) <= 0:
            return None
        if supply.free_count <= 0 and not pending:
            self._evict_objects(supply, count)
        if (count := min(count, supply.free_count - len(pending))) <= 0:
            return None
        task = PrepareTask(plan.mask_format, count)
        if not self._memory.admits_attempt(predict_task_cost(plan.layout.group, task)):
            return None
        workers, omitted_workers = context.get_members(self._group_index), set(context.suspects.excluded_workers)
        if plan.mask_format.serves_one_leader:  # The attempt itself waits for every member that may still lead.
            present_workers = iterate_bitmap(get_members(context, self._group_index).present)
            omitted_workers.update(set(workers).difference(present_workers))
        attempt = Attempt(
            context.registry,
            plan.layout.group,
            task=task,
            group_index=self._group_index,
            fence=self._fence,
            workers=workers,
            job_id=job_id,
            omitted_workers=omitted_workers,
            timeout_factor=1 + min(self._delay_seconds, 7),
            follows_failure=self._delay_seconds > 0,
            leaders=self._leaders,
            memory=self._memory,
        )
        self._attempt_ids.append(attempt.plan.attempt_id)
        prefix = format_mask_prefix(job_id, plan) + attempt.plan.attempt_id.hex()
        names = [f"{prefix}-{index}" for index in range(count)]
        return _Preparation(attempt, names, is_last=supply.usable_count + count >= supply.reachable_count)

    async def _run_preparation(self, preparation: _Preparation) -> None:
        attempt, context = preparation.attempt, self._context
        try:
            if isinstance(outcome := await attempt.run(), Failure):
                logger.warning("job %s: preparation of masks abandoned: %s", attempt.plan.job_id, outcome.reason)
            else:
                preparation.has_succeeded = True
                await self._wait_for_members(attempt, preparation.names)
        finally:
            attempt.end()
            if not preparation.has_succeeded:
                self._spent_names.update(preparation.names)
        members = get_members(context, self._group_index)
        locations = build_bitmap(attempt.list_workers(attempt.state.finished))
        is_useful = members.is_complete(locations) if preparation.is_last else members.is_usable(locations)
        if preparation.has_succeeded and is_useful:
            self._delay_seconds = 0.0
        else:
            self._delay_seconds = min(2 * self._delay_seconds + 1, MAXIMUM_DELAY_SECONDS)
        self._next_start_time = max(self._next_start_time, self._loop.time() + self._delay_seconds)

    def _poll_unfinished_members(self, attempt: Attempt) -> dict[int, int]:
        """Return, by worker index, the progress counter of each member that may still store the masks of `attempt`."""
        plan, registry = attempt.plan, self._context.registry
        ended = attempt.list_workers(attempt.state.finished | attempt.state.failed)
        connected = set(registry.get_responsive_workers(plan.workers, MAXIMUM_CATCH_UP_SECONDS)).difference(ended)
        heartbeats = {index: registry.links[index].heartbeat for index in connected}
        return {
            index: each.progress.get(plan.attempt_id, 0)
            for index, each in heartbeats.items()
            if each.incarnation in plan.incarnations and not each.write_error
        }

    async def _wait_for_members(self, attempt: Attempt, names: Sequence[str]) -> None:
        """Keep the attempt's messages queued for paused members, so that they obtain the masks `names` too.

        The attempt keeps its memory, so a slow member delays the group's tasks no longer than a silent one. Beyond
        CATCH_UP_SECONDS of silence it also yields to first preparations. It does not yield to replacements: under long
        rotating pauses, each would lack other members and be replaced in turn.
        """
        preemption_time = self._loop.time() + CATCH_UP_SECONDS
        registry, progress, progressed_at = self._context.registry, -1, self._loop.time()
        while self._loop.time() < progressed_at + CATCH_UP_SECONDS:
            counters = self._poll_unfinished_members(attempt)
            are_absent = not registry.get_responsive_workers(list(counters), CATCH_UP_SECONDS)
            if not counters or (are_absent and self._lacks_objects):
                return
            if (are_absent or self._loop.time() > preemption_time) and self._must_release_memory(names):
                return
            has_silent_member = len(registry.get_responsive_workers(list(counters))) < len(counters)
            if has_silent_member or sum(counters.values()) != progress:
                progress, progressed_at = sum(counters.values()), self._loop.time()
            await asyncio.sleep(POLL_SECONDS)

    async def _delete_useless_objects(self) -> None:
        if not (names := self._find_useless_objects()) or not await self._confirm_lease():
            return
        names &= self._find_useless_objects()  # The view now has the job of each of `names`.
        members = get_members(self._context, self._group_index)
        for index in iterate_bitmap(
            members.present | members.responsive
        ):  # A paused one needs the space when it resumes.
            self._context.registry.links[index].delete_objects("masks", names)

    def _find_useless_objects(self) -> set[str]:
        """A running job keeps its masks until it ends: a worker that was paused may still need one for an attempt."""
        context, now, group = self._context, self._loop.time(), self._context.cluster.group
        usable_workers, locations = context.list_usable_workers(self._group_index), context.registry.location_bitmaps
        members, pending = (
            get_members(context, self._group_index),
            {name for each in self._preparations for name in each.names},
        )
        self._spent_names.intersection_update(context.registry.mask_names)
        if not context.view.is_reconciled or len(usable_workers) < group.quorum:
            self._unusable_since.clear()
            return set()
        previous_times, self._unusable_since, useless_names, prefixes = self._unusable_since, {}, set[str](), []
        jobs = context.view.jobs.values()
        running_jobs, open_ids = [each.job for each in jobs if each.job.state == "running"], set[str]()
        running_ids = {owner_id for job in running_jobs for owner_id in list_owner_ids(context, job.job_id)}
        waiting_jobs: list[MaskedJob] = [each for each in jobs if _may_be_sealed(context, each.job)]
        for each in (*waiting_jobs, *self._next_jobs.list_jobs()):
            open_ids.update(owner_ids := list_owner_ids(context, each.job.job_id))
            if plan := get_mask_plan(context, each):
                prefixes += [format_mask_prefix(owner_id, plan) for owner_id in owner_ids]
                useless_names.update(
                    set(measure_supply(context, each, plan, self._group_index).replaced_names) - pending
                )
        for name in [name for name in context.registry.mask_names if locations[name] & members.responsive]:
            if (owner_id := parse_object_name(name)[0]) in running_ids:
                continue
            if owner_id not in open_ids or name in self._spent_names:
                useless_names.add(name)
            elif name not in pending and (not name.startswith(tuple(prefixes)) or members.is_lost(locations[name])):
                self._unusable_since[name] = previous_times.get(name, now)
        useless_names.update(name for name, since in self._unusable_since.items() if now > since + DISCARD_SECONDS)
        return useless_names
