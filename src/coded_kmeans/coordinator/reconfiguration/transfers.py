"""How far the retained results have moved to the target shape, and which objects of other shapes remain."""

from collections.abc import Callable

from coded_kmeans.api.records import is_record_name
from coded_kmeans.api.result_transfers import find_latest_transfer, format_transfer_name, parse_shape_number
from coded_kmeans.coordinator.context import Context
from coded_kmeans.coordinator.state.progress import JobProgress
from coded_kmeans.coordinator.state.results import get_member_bitmap
from coded_kmeans.mpc.runtime.messages import build_bitmap


def create_redundancy_test(context: Context) -> Callable[[str, int], bool]:
    """Return a test of an object's name and the index of its group in the target shape, where nothing repairs it yet.

    It passes if a repair could start now, and at most S members are known to lack the object. It thus still passes
    after Q members have stored the object, and any S are down.
    """
    target = context.cluster.target_shape
    assert target
    group, registry = context.cluster.select_shape(target.number).group, context.registry
    members, excluded = list(map(build_bitmap, target.groups)), build_bitmap(context.suspects.excluded_workers)
    reporting = build_bitmap(registry.links) | excluded

    def has_redundancy(name: str, group_index: int) -> bool:
        locations = registry.location_bitmaps.get(name, 0) & members[group_index] & ~excluded
        lacking_count = (members[group_index] & reporting & ~locations).bit_count()
        return locations.bit_count() >= group.minimum_sender_count and lacking_count <= group.fault_threshold

    return has_redundancy


def _is_transferred(context: Context, progress: JobProgress) -> bool:
    """The record must also survive a loss of the store under the shape in effect."""
    target = context.cluster.target_shape
    assert target
    transfer, job_id = find_latest_transfer(progress.transfers, target.number), progress.job.job_id
    if transfer is None or len(transfer.iterations) != len(progress.commits):
        return False
    name, bitmaps = format_transfer_name(job_id, transfer.transfer_id), context.registry.record_bitmaps.get(job_id, {})
    if not any(version.name == name and context.contains_quorums(bitmap) for version, bitmap in bitmaps.items()):
        return False
    has_redundancy = create_redundancy_test(context)
    return all(has_redundancy(*each) for each in transfer.list_objects(job_id).items())


def list_untransferred_jobs(context: Context) -> list[str]:
    """Return the ids of the jobs whose results `target_shape` could not serve yet."""
    jobs = context.view.jobs.items()
    return [job_id for job_id, each in jobs if each.retained_commits and not _is_transferred(context, each)]


def list_damaged_jobs(context: Context) -> list[str]:
    """Return the ids of the jobs whose transfer to `target_shape` omits a lost object."""
    if not (target := context.cluster.target_shape):
        return []
    transfers = {key: find_latest_transfer(each.transfers, target.number) for key, each in context.view.jobs.items()}
    return [key for key, each in transfers.items() if each and len(each.list_objects(key)) < len(each.list_outputs())]


def is_obsolete_object(context: Context, progress: JobProgress, name: str) -> bool:
    """Return whether `name`, which is no live object, belongs to a replaced shape or an abandoned transfer.

    Results without a transfer, as after a recovery of a job that the change has missed, are never obsolete.
    """
    if (shape_number := parse_shape_number(name)) is not None:
        target = context.cluster.target_shape
        if target and shape_number == target.number:
            return False
    if progress.commits and not progress.retained_commits:
        return False
    return shape_number is not None or (progress.has_replaced_shape and not is_record_name(name))


def is_abandoned_object(context: Context, progress: JobProgress, name: str) -> bool:
    """Return whether `name` was transferred to a shape that never took effect, so that nothing depends on it."""
    shape_number = parse_shape_number(name)
    has_taken_effect = shape_number is None or any(each.number == shape_number for each in context.cluster.shapes)
    return not has_taken_effect and is_obsolete_object(context, progress, name)


def list_undurable_objects(context: Context, progress: JobProgress) -> list[str]:
    """Return the transferred objects that fewer than Q members of their group hold now. They keep the old shares."""
    bitmaps = [get_member_bitmap(context, index) for index in range(context.cluster.group_count)]
    objects = progress.transfer.list_objects(progress.job.job_id) if progress.transfer else {}
    locations, quorum = context.registry.location_bitmaps, context.cluster.group.quorum
    return [name for name, index in objects.items() if (locations.get(name, 0) & bitmaps[index]).bit_count() < quorum]


def has_durable_transfer(context: Context, progress: JobProgress) -> bool:
    return not list_undurable_objects(context, progress)


def find_obsolete_shares(context: Context, workers: int) -> dict[str, int]:
    """Return, by job id, the bitmap of those `workers` that have a share of an obsolete object, unless it is empty."""
    registry, bitmaps = context.registry, dict[str, int]()
    for job_id, progress in context.view.jobs.items():
        for name in registry.job_objects.get(job_id, {}).keys() - progress.live_objects.keys():
            bitmap = registry.location_bitmaps.get(name, 0) & workers
            if bitmap and is_obsolete_object(context, progress, name):
                bitmaps[job_id] = bitmaps.get(job_id, 0) | bitmap
    return bitmaps
