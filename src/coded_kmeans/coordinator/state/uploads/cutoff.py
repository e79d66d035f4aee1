"""Finds the uploads that were complete at a cutoff, although their commits were not stored (journal/upload-cutoff.md).

The workers report when they stored each staged object, so the result depends on no delay of a request or a coordinator.
"""

import asyncio
from collections import defaultdict
from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from coded_kmeans.api.objects import parse_encoding_id
from coded_kmeans.api.records import JobRecord
from coded_kmeans.coordinator.context import Context
from coded_kmeans.coordinator.state.uploads.staging import Staging
from coded_kmeans.errors import UnavailableError

INVENTORY_TIMEOUT_SECONDS = 60.0
"""How long after the cutoff a silent worker is awaited, if its shares decide whether an upload was complete."""


class ClosingPendingError(UnavailableError):
    """The closing waits for workers' reports. INVENTORY_TIMEOUT_SECONDS bounds that wait."""


def _find_quorum_time(context: Context, group_index: int, name: str) -> float:
    """Return an upper bound of the event loop's time at which Q members had stored the staged object `name`."""
    times = sorted(context.registry.get_store_time(index, name) for index in context.get_members(group_index))
    return times[context.cluster.group.quorum - 1]


def _check_inventories(context: Context, stagings: Iterable[Staging]) -> None:
    registry = context.registry
    for group_index in sorted({group_index for each in stagings for group_index, _ in each.segments}):
        count = len(registry.get_responsive_workers(context.get_members(group_index)))
        if count < context.cluster.group.quorum or registry.awaits_first_connections:
            raise UnavailableError(
                f"the cutoff has passed, and the {count} inventories of group {group_index} do not show yet which "
                "uploads were complete"
            )


def _list_unreported_members(context: Context, group_index: int, deadline: float) -> list[int]:
    """Return those whose report of a share from before `deadline` may still arrive. A later heartbeat follows it."""
    registry, members = context.registry, context.get_members(group_index)
    if asyncio.get_running_loop().time() > max(deadline, registry.started_at) + INVENTORY_TIMEOUT_SECONDS:
        members = tuple(registry.get_responsive_workers(members))
    return [
        index
        for index in members
        if not (link := registry.links.get(index)) or link.heartbeat.monotonic_time + link.minimum_lag < deadline
    ]


def _may_have_quorum(
    context: Context, group_index: int, names: Sequence[str], deadline: float, unreported: Sequence[int]
) -> bool:
    """Return whether Q members had one of the encodings `names`, or an unknown one, if all of `unreported` had it."""
    members, get_time = set(context.get_members(group_index)).difference(unreported), context.registry.get_store_time
    count = max((sum(get_time(index, name) < deadline for index in members) for name in names), default=0)
    return count + len(unreported) >= context.cluster.group.quorum


def list_timely_stagings(context: Context, job: JobRecord, stagings: Iterable[Staging]) -> list[Staging]:
    """Return the storing `stagings` whose segments Q workers each had stored at the cutoff, with those encoding ids.

    Of several such encodings of a segment, the latest one counts. Raise UnavailableError while that is undecided.
    """
    assert job.cutoff is not None
    stagings = [each for each in stagings if each.state == "storing" and not each.is_complete]
    _check_inventories(context, stagings)
    deadline = asyncio.get_running_loop().time() - (context.get_time() - job.cutoff)
    layout, timely_stagings = job.get_layout(context.cluster), []
    names_by_prefix: defaultdict[str, list[str]] = defaultdict(list)
    for name in context.registry.staged_names:
        names_by_prefix[name.removesuffix(parse_encoding_id(name))].append(name)
    unreported = [_list_unreported_members(context, index, deadline) for index in range(context.cluster.group_count)]
    for staging in stagings:
        encoding_ids, awaited_workers = [], set[int]()
        for index, (group_index, _) in enumerate(staging.segments):
            names = names_by_prefix[staging.format_staged_name(layout, index, encoding_id="")]
            times = {name: time for name in names if (time := _find_quorum_time(context, group_index, name)) < deadline}
            if times:
                encoding_ids.append(parse_encoding_id(max(times, key=times.__getitem__)))
            elif _may_have_quorum(context, group_index, names, deadline, unreported[group_index]):
                awaited_workers.update(unreported[group_index])
            else:
                break
        else:
            if awaited_workers:
                raise ClosingPendingError(
                    f"the cutoff has passed, and workers {sorted(awaited_workers)} have not reported yet whether an "
                    "upload was complete"
                )
            timely_stagings.append(replace(staging, encoding_ids=tuple(encoding_ids)))
    return timely_stagings
