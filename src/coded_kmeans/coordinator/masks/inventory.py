"""The objects of masks that an open job has in each group, and how many more it needs."""

import asyncio
from typing import NamedTuple, TypeAlias

from msgspec.structs import replace

from coded_kmeans.api.objects import format_object_name
from coded_kmeans.api.records import list_group_segments
from coded_kmeans.api.requests import MaskStatus
from coded_kmeans.coordinator.context import Context
from coded_kmeans.coordinator.masks.availability import Members, count_tolerated_workers
from coded_kmeans.coordinator.masks.next_jobs import NextJob, list_owner_ids
from coded_kmeans.coordinator.state.progress import JobProgress
from coded_kmeans.coordinator.state.results import get_writable_bitmap
from coded_kmeans.mpc.runtime.messages import build_bitmap, iterate_bitmap
from coded_kmeans.planning.masks import MAXIMUM_OBJECTS_PER_GROUP, MaskPlan, plan_job_masks

CATCH_UP_SECONDS = 60.0
"""How long a preparation waits for a member that is silent or makes no progress. Masks are never repaired."""
RATE_WINDOW_SECONDS = 600.0
"""`MaskStatus.cutoff_coverage` extrapolates the objects that were prepared within this time."""
MaskedJob: TypeAlias = JobProgress | NextJob


class MaskSupply(NamedTuple):
    """One job's objects of masks in one group. `availability.py` defines their states."""

    complete_names: set[str]
    degraded_names: list[str]
    """The other usable objects, in descending order of the number of workers that store them."""
    unavailable_names: list[str]
    """Usable only if absent members return with them."""
    needed_count: int
    free_count: int
    """The further objects that fit the workers' disk budget."""

    @property
    def usable_count(self) -> int:
        return min(len(self.complete_names) + len(self.degraded_names), self.needed_count)

    @property
    def reachable_count(self) -> int:
        return min(self.usable_count + len(self.unavailable_names) + self.free_count, self.needed_count)

    @property
    def replaced_names(self) -> list[str]:
        """The degraded objects beyond `needed_count`."""
        return self.degraded_names[max(self.needed_count - len(self.complete_names), 0) :]


def get_members(context: Context, group_index: int) -> Members:
    recent = context.registry.get_responsive_workers(context.get_members(group_index), CATCH_UP_SECONDS)
    present = [index for index in recent if not context.registry.links[index].heartbeat.write_error]
    responsive = build_bitmap(context.list_usable_workers(group_index))
    return Members(context.cluster.group, responsive, build_bitmap(set(present) - context.suspects.excluded_workers))


def format_mask_prefix(job_id: str, plan: MaskPlan) -> str:
    return format_object_name(job_id, "mask", plan.mask_format.format_suffix())


def get_mask_plan(context: Context, progress: MaskedJob) -> MaskPlan | None:
    """A job keeps the form of its existing masks if `compact_masks` changes."""
    job, cluster = progress.job, context.cluster
    for each in (cluster, replace(cluster, compact_masks=not cluster.compact_masks)):
        if plan := plan_job_masks(each, job):
            prefix = format_mask_prefix(job.job_id, plan)
            if any(name.startswith(prefix) for name in context.registry.job_objects.get(job.job_id, ())):
                return plan
    return plan_job_masks(cluster, job)


def find_objects(context: Context, job_id: str, plan: MaskPlan) -> dict[str, int]:
    """Return the bitmap of the workers that store each of the job's objects in the format of `plan`."""
    registry, locations = context.registry, dict[str, int]()
    for owner_id in list_owner_ids(context, job_id):
        prefix, names = format_mask_prefix(owner_id, plan), registry.job_objects.get(owner_id, ())
        locations |= {name: registry.location_bitmaps[name] for name in names if name.startswith(prefix)}
    return locations


def measure_supply(context: Context, progress: MaskedJob, plan: MaskPlan, group_index: int) -> MaskSupply:
    """The job needs masks for its `expected_row_count`, or for its rows if it has more."""
    job, layout, links = progress.job, progress.layout, context.registry.links
    missing_row_count = max((job.parameters.expected_row_count or 0) - job.row_count, 0)
    block_counts = [
        layout.count_blocks(each.row_count) for each in list_group_segments(progress.manifests, group_index)
    ]
    missing_block_count = layout.count_blocks(-(-missing_row_count // context.cluster.group_count))
    needed_count = plan.count_job_objects(block_counts, missing_block_count)
    if not plan.fits_batch(sum(block_counts)):
        return MaskSupply(set(), [], [], needed_count, 0)
    members, locations = get_members(context, group_index), find_objects(context, job.job_id, plan)
    names = [name for name, bitmap in locations.items() if not members.is_lost(bitmap)]
    complete_names = {name for name in names if members.is_complete(locations[name])}
    other_names = sorted(set(names) - complete_names, key=lambda name: (-locations[name].bit_count(), name))
    writable_workers = iterate_bitmap(get_writable_bitmap(context, group_index))
    free_sizes = sorted(links[index].heartbeat.free_mask_bytes for index in writable_workers)
    free_bytes = min(free_sizes[count_tolerated_workers(layout.group) :], default=0)
    free_count = free_bytes // plan.mask_format.count_maximum_bytes(layout.group)
    return MaskSupply(
        complete_names,
        [name for name in other_names if members.is_usable(locations[name])],
        [name for name in other_names if not members.is_usable(locations[name])],
        needed_count,
        min(free_count, MAXIMUM_OBJECTS_PER_GROUP - len(names)),
    )


def _predict_usable_count(context: Context, supply: MaskSupply, created_at: float, cutoff: float) -> float:
    """Return the usable objects at `cutoff`, if the preparation continues at its recent rate."""
    now, registry, loop_time = context.clock.estimate_time(), context.registry, asyncio.get_running_loop().time()
    window_seconds = max(min(RATE_WINDOW_SECONDS, now - created_at, loop_time - registry.started_at), 1.0)
    names = (*supply.complete_names, *supply.degraded_names)
    rate = sum(registry.mask_names[name] > loop_time - window_seconds for name in names) / window_seconds
    return min(supply.usable_count + rate * max(cutoff - now, 0), supply.reachable_count)


def describe_masks(context: Context, progress: JobProgress) -> MaskStatus | None:
    job = progress.job
    if job.state != "open" or job.parameters.expected_row_count is None:
        return None
    if (plan := get_mask_plan(context, progress)) is None:
        return MaskStatus(0.0, 0.0, 0, cutoff_coverage=None if job.cutoff is None else 0.0)
    supplies = [measure_supply(context, progress, plan, index) for index in range(context.cluster.group_count)]
    needed_count, cutoff_coverage = sum(each.needed_count for each in supplies), None
    if job.cutoff is not None:
        predicted_count = sum(_predict_usable_count(context, each, job.created_at, job.cutoff) for each in supplies)
        cutoff_coverage = predicted_count / needed_count
    stored_count = max(len(each.complete_names) + len(each.degraded_names) for each in supplies)
    return MaskStatus(
        sum(each.usable_count for each in supplies) / needed_count,
        sum(each.reachable_count for each in supplies) / needed_count,
        stored_count * plan.mask_format.estimate_bytes(plan.layout.group),
        sum(len(each.degraded_names) - len(each.replaced_names) for each in supplies) / needed_count,
        cutoff_coverage,
    )
