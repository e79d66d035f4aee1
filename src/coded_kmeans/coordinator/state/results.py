"""The conditions under which the outputs of attempts are stored, recorded and committed."""

from collections.abc import Mapping

from coded_kmeans.api.objects import compute_token
from coded_kmeans.api.records import Commit
from coded_kmeans.coordinator.context import Context
from coded_kmeans.coordinator.state.catalog import JOB_PREFIX
from coded_kmeans.coordinator.state.progress import JobProgress
from coded_kmeans.mpc.runtime.messages import build_bitmap


def get_member_bitmap(context: Context, group_index: int) -> int:
    """Return the members whose shares count towards a quorum."""
    return build_bitmap(context.get_members(group_index)) & ~build_bitmap(context.suspects.excluded_workers)


def get_writable_bitmap(context: Context, group_index: int) -> int:
    """Return the usable members that can store shares."""
    links = context.registry.links
    return build_bitmap(
        index for index in context.list_usable_workers(group_index) if not links[index].heartbeat.write_error
    )


def list_objects_without_quorum(context: Context, commit: Commit) -> list[str]:
    """Return the objects of `commit` that the current inventories show on fewer than Q members.

    The fallback centers are no result of an iteration, so no commit waits for their repair.
    """
    members = [get_member_bitmap(context, index) for index in range(context.cluster.group_count)]
    locations, quorum = context.registry.location_bitmaps, context.cluster.group.quorum
    return [
        name
        for name in commit.object_names
        if name != commit.fallback and all((locations.get(name, 0) & each).bit_count() < quorum for each in members)
    ]


def _find_groups_without_quorum(context: Context, progress: JobProgress, commit: Commit) -> set[int]:
    return {progress.live_objects[name].group_index for name in list_objects_without_quorum(context, commit)}


def _compute_quorum_token(commit: Commit, group_index: int) -> str:
    return compute_token(group_index, *commit.centers, *commit.labels, commit.statistics or "")


def list_quorum_tokens(context: Context) -> tuple[str, ...]:
    """Return `CoordinatorRecord.quorum_tokens`. They are needed only if another coordinator lacks an inventory."""
    records = context.view.coordinators.values()
    if not any(context.registry.get_responsive_workers(record.unresponsive_workers) for record in records):
        return ()
    group_indexes = set(range(context.cluster.group_count))
    return tuple(
        _compute_quorum_token(commit, index)
        for progress in context.view.jobs.values()
        if (commit := progress.next_commit)
        for index in sorted(group_indexes - _find_groups_without_quorum(context, progress, commit))
    )


def can_commit(context: Context, progress: JobProgress, commit: Commit) -> bool:
    """Return whether, for each group, some coordinator's inventories show the objects of `commit` on a quorum."""
    tokens = {
        token
        for index, record in context.view.coordinators.items()
        if index != context.index
        for token in record.quorum_tokens
    }
    group_indexes = _find_groups_without_quorum(context, progress, commit)
    return all(_compute_quorum_token(commit, index) in tokens for index in group_indexes)


async def write_while_running(
    context: Context, job_id: str, conditions: Mapping[str, int], records: Mapping[str, object]
) -> bool:
    """Write `records` if `conditions` hold and the job is running. Return whether they were written.

    No view rereads the results of a stopped job, so the outputs of a later one would get no repair.
    """
    revision = None
    while (
        (progress := context.view.jobs.get(job_id))
        and progress.job.state == "running"
        and progress.revision != revision
    ):
        revision = progress.revision
        if await context.catalog.write({**conditions, JOB_PREFIX + job_id: revision}, records):
            return True
        await context.view.refresh()
    return False
