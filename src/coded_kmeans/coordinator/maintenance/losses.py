"""Finds the objects that no repair can restore.

A worker that does not answer, or cannot read its disk, counts as holding its share, unless it has reported the
absence of a lost object.
"""

import asyncio
import functools
import secrets
from collections.abc import Mapping

from coded_kmeans.api.objects import is_validated_share_name, parse_object_name
from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.coordinator.context import Context
from coded_kmeans.coordinator.state.catalog import TaskResult
from coded_kmeans.coordinator.state.inventory_cache import IncompleteObjects
from coded_kmeans.coordinator.state.progress import JobProgress, LiveObject
from coded_kmeans.coordinator.state.results import get_member_bitmap, get_writable_bitmap, list_objects_without_quorum
from coded_kmeans.mpc.runtime.messages import build_bitmap

CONFIRMATION_TIMEOUT_SECONDS = 2.0


def _get_lacking_workers(context: Context, name: str, reporting_workers: int) -> int:
    return (reporting_workers | context.loss_reporters.get(name, 0)) & ~context.registry.location_bitmaps.get(name, 0)


def _may_lack_checksum(context: Context, name: str) -> bool:
    """Only a job of release 0.3.0 or earlier has such shares in a group that stores linear checksums."""
    progress = context.view.stored_jobs.get(parse_object_name(name)[0])
    return is_validated_share_name(name) and not (progress and progress.has_linear_checksums)


def count_required_shares(context: Context, name: str, live_object: LiveObject) -> int:
    """Return the number of shares below which the object is lost."""
    group = context.cluster.get_group(live_object.surplus_count)
    if is_validated_share_name(name) and not (_may_lack_checksum(context, name) or context.lacks_linear_checksum(name)):
        return group.degree + 1
    return context.count_needed_senders(name, group)


def count_retained_shares(context: Context, name: str, group: GroupParameters, minimum_count: int) -> int:
    """Return the number of shares that must remain when one is given up: `minimum_count` if all have checksums."""
    return max(minimum_count, group.checked_sender_count if _may_lack_checksum(context, name) else 0)


def _list_lost_names(context: Context, objects: Mapping[str, LiveObject], reporting_workers: int) -> set[str]:
    """Return the `objects` that are lost according to the inventories of the workers in the bitmap."""
    cluster, bitmaps = context.cluster, list(map(build_bitmap, context.view.placement.groups))
    reporting_workers &= ~context.get_unreadable_bitmap()
    return {
        name
        for name, each in objects.items()
        if (
            missing_count := (
                bitmaps[each.group_index] & _get_lacking_workers(context, name, reporting_workers)
            ).bit_count()
        )
        and cluster.group_size - missing_count < count_required_shares(context, name, each)
    }


async def _synchronize_inventories(context: Context) -> int:
    """Return the bitmap of the workers that answer a request, and have therefore reported all earlier writes."""
    links, name = list(context.registry.links.values()), secrets.token_hex(8)
    reads = [
        asyncio.wait_for(link.read_record(name, 2 * CONFIRMATION_TIMEOUT_SECONDS), CONFIRMATION_TIMEOUT_SECONDS)
        for link in links
    ]
    responses = await asyncio.gather(*reads, return_exceptions=True)
    return build_bitmap(
        link.index
        for link, response in zip(links, responses, strict=True)
        if isinstance(response, bytes) and context.registry.links.get(link.index) is link
    )


def _list_unreachable_results(context: Context, progress: JobProgress, reporting_workers: int) -> list[TaskResult]:
    group, locations = progress.layout.group, context.registry.location_bitmaps
    bitmaps = [get_member_bitmap(context, index) & reporting_workers for index in range(context.cluster.group_count)]
    can_recompute = [
        (bitmap & get_writable_bitmap(context, index)).bit_count() >= group.quorum
        for index, bitmap in enumerate(bitmaps)
    ]
    names = {name for ready in progress.ready_tasks for name in ready.task.inputs}
    names.update(list_objects_without_quorum(context, progress.next_commit) if progress.next_commit else ())
    unreachable_names = {
        name
        for name in names & progress.live_objects.keys()
        if can_recompute[group_index := progress.live_objects[name].group_index]
        and (bitmaps[group_index] & locations.get(name, 0)).bit_count() < context.count_needed_senders(name, group)
    }
    return progress.list_unusable_results(unreachable_names)


async def find_unreachable_results(context: Context, progress: JobProgress) -> list[TaskResult]:
    """Return the results that the job waits for, and that a responsive quorum can recompute but not repair."""
    if _list_unreachable_results(
        context, progress, context.registry.get_responsive_bitmap(list(context.registry.links))
    ):
        return _list_unreachable_results(context, progress, await _synchronize_inventories(context))
    return []


def list_loss_candidates(context: Context, jobs: Mapping[str, IncompleteObjects]) -> dict[str, LiveObject]:
    """Return the incomplete objects of the `jobs` that have a lost one, or one with too few shares to decode."""
    connected, get_group = build_bitmap(context.registry.links), functools.cache(context.cluster.get_group)
    bitmaps = [build_bitmap(members) & connected for members in context.view.placement.groups]
    job_ids = {name.partition("/")[0] for name in context.lost_objects}
    for job_id, (objects, classes) in jobs.items():
        for group_index, locations, name, _ in classes:
            group = get_group(objects[name].surplus_count)
            if group.size - (bitmaps[group_index] & ~locations).bit_count() < group.decoding_count:
                job_ids.add(job_id)
    return {name: each for job_id in jobs if job_id in job_ids for name, each in jobs[job_id].objects.items()}


async def find_lost_objects(context: Context, objects: Mapping[str, LiveObject]) -> set[str]:
    """Return the `objects` of which too few shares for a repair can still exist."""
    names = _list_lost_names(context, objects, context.registry.get_responsive_bitmap(list(context.registry.links)))
    if names <= context.lost_objects:
        return names
    return _list_lost_names(context, {name: objects[name] for name in names}, await _synchronize_inventories(context))


def record_lost_objects(context: Context, names: set[str]) -> None:
    responsive = context.registry.get_responsive_bitmap(list(context.registry.links)) & ~context.get_unreadable_bitmap()
    reporters = {name: _get_lacking_workers(context, name, responsive) for name in names}
    for collection in (context.lost_objects, context.loss_reporters):
        collection.clear()
        collection.update(reporters)
