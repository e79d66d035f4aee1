"""Which objects of masks a group can use, and how many more an open job needs."""

from typing import NamedTuple

from msgspec.structs import replace

from coded_kmeans.api.objects import format_object_name
from coded_kmeans.api.records import list_group_segments
from coded_kmeans.api.requests import MaskStatus
from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.coordinator.context import Context
from coded_kmeans.coordinator.state.progress import JobProgress
from coded_kmeans.coordinator.state.results import get_writable_mask
from coded_kmeans.mpc.runtime.messages import build_mask, iterate_mask
from coded_kmeans.planning.masks import MAXIMUM_OBJECTS_PER_GROUP, MaskPlan, plan_masks

CATCH_UP_SECONDS = 60.0
"""How long a preparation waits for a member that is silent or makes no progress. Masks are never repaired."""


class MaskSupply(NamedTuple):
    """One job's objects of masks in one group."""

    usable_names: set[str]
    needed_count: int
    free_count: int
    """The further objects that fit the workers' disk budget."""

    @property
    def reachable_count(self) -> int:
        return min(len(self.usable_names) + self.free_count, self.needed_count)


def count_tolerated_workers(group: GroupParameters) -> int:
    """Return how many present workers may lack a usable object. They cannot stand in for workers that pause."""
    return group.fault_threshold // 3


class Members(NamedTuple):
    """Bitmasks of the worker indexes of one group."""

    group: GroupParameters
    responsive: int
    present: int
    """Includes those that have been silent for less than CATCH_UP_SECONDS. Under rotating pauses they return."""

    def can_use(self, holders: int) -> bool:
        """Return whether `holders` are a responsive quorum and nearly all present members."""
        has_quorum = (holders & self.responsive).bit_count() >= self.group.quorum
        return has_quorum and (self.present & ~holders).bit_count() <= count_tolerated_workers(self.group)


def get_members(context: Context, group_index: int) -> Members:
    recent = context.registry.get_responsive_workers(context.get_members(group_index), CATCH_UP_SECONDS)
    present = [index for index in recent if not context.registry.links[index].heartbeat.write_error]
    responsive = build_mask(context.list_usable_workers(group_index))
    return Members(context.cluster.group, responsive, build_mask(set(present) - context.suspects.excluded_workers))


def format_mask_prefix(job_id: str, plan: MaskPlan) -> str:
    return format_object_name(job_id, "mask", plan.mask_format.format_suffix())


def get_mask_plan(context: Context, progress: JobProgress) -> MaskPlan | None:
    """A job keeps the form of its existing masks if `compact_masks` changes."""
    job, layout, cluster = progress.job, progress.layout, context.cluster
    arguments = layout, job.batch_block_limit, layout.count_blocks(job.segment_row_count)
    for each in (cluster, replace(cluster, compact_masks=not cluster.compact_masks)):
        if plan := plan_masks(each, *arguments):
            prefix = format_mask_prefix(job.job_id, plan)
            if any(name.startswith(prefix) for name in context.registry.job_objects.get(job.job_id, ())):
                return plan
    return plan_masks(cluster, *arguments)


def find_usable_objects(context: Context, job_id: str, plan: MaskPlan, group_index: int) -> set[str]:
    members, prefix = get_members(context, group_index), format_mask_prefix(job_id, plan)
    names, locations = context.registry.job_objects.get(job_id, ()), context.registry.location_masks
    return {name for name in names if name.startswith(prefix) and members.can_use(locations[name])}


def measure_supply(context: Context, progress: JobProgress, plan: MaskPlan, group_index: int) -> MaskSupply:
    """The job needs masks for its `expected_row_count`, or for its rows if it has more."""
    job, layout, links = progress.job, progress.layout, context.registry.links
    missing_row_count = max((job.parameters.expected_row_count or 0) - job.row_count, 0)
    block_counts = [
        layout.count_blocks(each.row_count) for each in list_group_segments(progress.manifests, group_index)
    ]
    missing_block_count = layout.count_blocks(-(-missing_row_count // context.cluster.group_count))
    needed_count = plan.count_job_objects(block_counts, missing_block_count)
    if not plan.fits_batch(sum(block_counts)):
        return MaskSupply(set(), needed_count, 0)
    names = find_usable_objects(context, job.job_id, plan, group_index)
    writable_workers = iterate_mask(get_writable_mask(context, group_index))
    free_sizes = sorted(links[index].heartbeat.free_mask_bytes for index in writable_workers)
    free_bytes = min(free_sizes[count_tolerated_workers(layout.group) :], default=0)
    free_count = free_bytes // plan.mask_format.count_maximum_bytes(layout.group)
    return MaskSupply(names, needed_count, min(free_count, MAXIMUM_OBJECTS_PER_GROUP - len(names)))


def describe_masks(context: Context, progress: JobProgress) -> MaskStatus | None:
    if progress.job.state != "open" or progress.job.parameters.expected_row_count is None:
        return None
    if (plan := get_mask_plan(context, progress)) is None:
        return MaskStatus(0.0, 0.0, 0)
    supplies = [measure_supply(context, progress, plan, index) for index in range(context.cluster.group_count)]
    needed_count = sum(supply.needed_count for supply in supplies)
    return MaskStatus(
        sum(min(len(supply.usable_names), supply.needed_count) for supply in supplies) / needed_count,
        sum(supply.reachable_count for supply in supplies) / needed_count,
        max(len(supply.usable_names) for supply in supplies) * plan.mask_format.estimate_bytes(plan.layout.group),
    )
