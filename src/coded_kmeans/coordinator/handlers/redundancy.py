"""Checks that a group can lose the shares of one of its members."""

import functools
from collections.abc import Callable, Iterator

from coded_kmeans.api.control import HUNG_MESSAGE
from coded_kmeans.coordinator.context import Context
from coded_kmeans.coordinator.maintenance.losses import count_required_shares, count_retained_shares
from coded_kmeans.coordinator.state.catalog import CREATION_KEY, JOB_PREFIX, TRANSACTION_SIZE, VERSION_KEY, Placement
from coded_kmeans.coordinator.state.progress import LiveObject
from coded_kmeans.coordinator.state.uploads.missing_shares import is_validation_failing, list_upload_objects
from coded_kmeans.errors import RefusedError, UnavailableError
from coded_kmeans.mpc.runtime.messages import build_bitmap, iterate_bitmap

LISTED_JOB_COUNT = 20


def _iterate_confirmed_objects(
    context: Context, group_index: int, may_be_at_risk: Callable[[int, int], bool]
) -> Iterator[tuple[str, LiveObject]]:
    """Yield the name and the description of inputs and committed results.

    It omits each job for which `may_be_at_risk` is false with all its objects' locations and its surplus count.
    """
    locations = context.registry.location_bitmaps
    for progress in context.view.stored_jobs.values():
        objects, surplus_count = progress.live_objects.items(), progress.retained_layout.group.surplus_count
        bitmaps = {locations.get(name, 0) for name, each in objects if each.group_index == group_index}
        if any(may_be_at_risk(bitmap, surplus_count) for bitmap in bitmaps):
            names = set(progress.list_irreplaceable_inputs())
            for commit in progress.retained_commits:
                names.update(commit.object_names)
            yield from ((name, each) for name, each in objects if name in names and each.group_index == group_index)


def _iterate_complete_objects(
    context: Context, group_index: int, worker_index: int
) -> Iterator[tuple[str, LiveObject]]:
    """The same for each segment of a complete upload whose share the worker can provide to a repair.

    A replacement must end the wait for an absent worker or for a failing validation, so those protect no upload.
    """
    link = context.registry.links[worker_index] if worker_index in context.list_usable_workers(group_index) else None
    if link is None or link.heartbeat.write_error == HUNG_MESSAGE:
        return
    for progress in context.view.jobs.values():
        for staging in (each for each in progress.complete_stagings if not is_validation_failing(context, each)):
            for name, each in list_upload_objects(progress, staging).items():
                if name in link.objects:
                    yield name, each


async def _read_job_conditions(context: Context) -> dict[str, int]:
    """Refresh the view, and return conditions that fail after any further creation, acknowledgement or commit."""
    _, creation_revision = await context.catalog.read(CREATION_KEY, float)
    await context.view.refresh()
    if not context.view.is_reconciled:
        raise UnavailableError("the coordinator must compare the metadata with the workers' records again")
    jobs = context.view.stored_jobs
    conditions = {JOB_PREFIX + job_id: each.revision for job_id, each in jobs.items() if each.job.state != "succeeded"}
    if len(conditions) >= TRANSACTION_SIZE:
        return {VERSION_KEY: context.view.version or 0}
    return {CREATION_KEY: creation_revision, **conditions}


def check_not_isolated(context: Context) -> None:
    """Leave the decision to another coordinator if that one reaches a group which this one does not."""
    for index, record in context.view.coordinators.items():
        for group_index in record.reachable_groups if index != context.index else ():
            if not context.has_quorum(group_index):
                raise UnavailableError(context.describe_missing_quorum(group_index))


def _find_awaited_spares(context: Context, group_index: int, usable: int, worker_index: int) -> int:
    """Return the bitmap of the former spares in `usable` whose repair must precede the replacement of `worker_index`.

    A worker that cannot write still has shares to lose. It waits only for the repairs that can run without a further
    replacement.
    """
    if not usable >> worker_index & 1:
        return 0
    spares = usable & ~build_bitmap(Placement.create_initial(context.cluster).groups[group_index])
    links = context.registry.links
    if not (write_error := links[worker_index].heartbeat.write_error):
        return spares
    if write_error == HUNG_MESSAGE or context.get_unreadable_bitmap() >> worker_index & 1:
        return 0
    writable_spares = build_bitmap(index for index in iterate_bitmap(spares) if not links[index].heartbeat.write_error)
    return writable_spares if context.has_quorum(group_index) else 0


async def check_redundancy(context: Context, placement: Placement, worker_index: int) -> dict[str, int]:
    """Raise RefusedError unless the group can do without `worker_index`. Return the conditions of that decision.

    The shares of an unresponsive member are unknown: they do not count as present, and they do not count as lost.
    So are those that a member with an absent volume or with read errors lacks.
    """
    conditions = await _read_job_conditions(context)
    group_index = next(index for index, members in enumerate(placement.groups) if worker_index in members)
    members, worker_bitmap = build_bitmap(placement.groups[group_index]), 1 << worker_index
    usable = build_bitmap(context.list_usable_workers(group_index)) & members
    unknown = ~usable | context.get_unreadable_bitmap()
    spares = _find_awaited_spares(context, group_index, usable, worker_index)
    get_group, findings, awaited_workers = functools.cache(context.cluster.get_group), set[tuple[str, int]](), 0

    def may_be_at_risk(locations: int, surplus_count: int) -> bool:
        remaining_count = (locations & usable & ~worker_bitmap).bit_count()
        return remaining_count < get_group(surplus_count).decoding_count or bool(spares & ~locations)

    objects = list(_iterate_confirmed_objects(context, group_index, may_be_at_risk))
    objects += _iterate_complete_objects(context, group_index, worker_index)
    for name, live_object in objects:
        job_id, locations = name.partition("/")[0], context.registry.location_bitmaps.get(name, 0)
        if (job_id, locations) in findings:
            continue
        needed_count = count_required_shares(context, name, live_object)
        possible_locations, lacking_workers = members & (locations | unknown), members & ~(locations & usable)
        if not possible_locations & worker_bitmap or possible_locations.bit_count() < needed_count:
            continue
        group = get_group(live_object.surplus_count)
        if (locations & usable & ~worker_bitmap).bit_count() < count_retained_shares(
            context, name, group, needed_count
        ):
            findings.add((job_id, locations))
            awaited_workers |= lacking_workers
        elif unrepaired_spares := lacking_workers & spares:
            findings.add((job_id, locations))
            awaited_workers |= unrepaired_spares
    if not (job_ids := {job_id for job_id, _ in findings}):
        return conditions
    remedies = []
    if repaired_workers := awaited_workers & ~unknown:
        remedies.append(f"wait until the shares of workers {list(iterate_bitmap(repaired_workers))} are repaired")
    if faulty_workers := awaited_workers & unknown & usable:
        remedies.append(
            f"make the disks of workers {list(iterate_bitmap(faulty_workers))} readable, or, if they are permanently "
            "lost, delete those jobs"
        )
    if absent_workers := awaited_workers & ~usable:
        remedies.append(
            f"start or readmit workers {list(iterate_bitmap(absent_workers))}, or, if their disks are permanently "
            "lost, delete those jobs"
        )
    raise RefusedError(
        f"without worker {worker_index}, group {group_index} could lose uploads or results of {len(job_ids)} jobs "
        f"({', '.join(sorted(job_ids)[:LISTED_JOB_COUNT])}); {'; '.join(remedies) or 'delete those jobs'}; "
        "then repeat the replacement"
    )
