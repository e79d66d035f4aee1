"""The shares that a complete upload needs for its acknowledgement, and that its group cannot repair now."""

from coded_kmeans.api.objects import parse_encoding_id
from coded_kmeans.api.tasks import ValidateTask
from coded_kmeans.coordinator.context import Context
from coded_kmeans.coordinator.state.progress import JobProgress, LiveObject
from coded_kmeans.coordinator.state.uploads.staging import Staging
from coded_kmeans.lloyd.commitment import get_staged_format
from coded_kmeans.lloyd.layout import ShareLayout
from coded_kmeans.mpc.runtime.messages import build_bitmap


def describe_staged_objects(layout: ShareLayout, group_index: int, task: ValidateTask) -> dict[str, LiveObject]:
    surplus_count = layout.group.surplus_count
    return {
        name: LiveObject(group_index, get_staged_format(layout, row_count, parse_encoding_id(name)), surplus_count)
        for name, row_count in zip(task.inputs, task.row_counts, strict=True)
    }


def list_upload_objects(progress: JobProgress, staging: Staging) -> dict[str, LiveObject]:
    """Return each segment of a complete upload: the validated object if it exists, or else the staged one."""
    objects: dict[str, LiveObject] = {}
    for validation in staging.validations:
        group_index, task = progress.validation_tasks[validation.number]
        if validation.number in progress.finished_validations:
            objects |= {name: progress.live_objects[name] for name in task.outputs}
        else:
            objects |= describe_staged_objects(progress.layout, group_index, task)
    return objects


def list_unrepairable_objects(context: Context, progress: JobProgress, staging: Staging) -> dict[str, LiveObject]:
    """Return the staged or validated segments that too few usable workers hold, although their group has a quorum."""
    group, locations = progress.layout.group, context.registry.location_bitmaps
    usable = [build_bitmap(context.list_usable_workers(index)) for index in range(context.cluster.group_count)]
    return {
        name: each
        for name, each in list_upload_objects(progress, staging).items()
        if usable[each.group_index].bit_count() >= group.quorum
        and (locations.get(name, 0) & usable[each.group_index]).bit_count() < context.count_needed_senders(name, group)
    }


def is_validation_failing(context: Context, staging: Staging) -> bool:
    keys = {key for record in context.view.coordinators.values() for key in record.failing_validations}
    return not keys.isdisjoint(map(staging.get_task_key, staging.validations))


def is_validation_unwritable(context: Context, staging: Staging) -> bool:
    keys = {key for record in context.view.coordinators.values() for key in record.unwritable_validations}
    return not keys.isdisjoint(map(staging.get_task_key, staging.validations))


def is_upload_blocked(context: Context, progress: JobProgress, staging: Staging) -> bool:
    return (
        is_validation_failing(context, staging)
        or is_validation_unwritable(context, staging)
        or bool(list_unrepairable_objects(context, progress, staging))
    )


def is_upload_dispensable(context: Context, progress: JobProgress, staging: Staging) -> bool:
    """Return whether `staging` blocks a closed job that a seal request has allowed to start without its holder."""
    job = progress.job
    return job.is_closed and staging.holder in job.excused_holders and is_upload_blocked(context, progress, staging)


def list_awaited_workers(context: Context, progress: JobProgress, staging: Staging) -> list[int]:
    """Return the unusable or unreadable workers that may hold the shares without which `staging` cannot advance."""
    group_indexes = {each.group_index for each in list_unrepairable_objects(context, progress, staging).values()}
    return sorted(
        worker_index
        for index in group_indexes
        for worker_index in context.get_members(index)
        if worker_index not in context.list_usable_workers(index) or context.get_unreadable_bitmap() >> worker_index & 1
    )
