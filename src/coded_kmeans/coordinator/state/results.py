"""The conditions under which the outputs of attempts are stored, recorded and committed."""

from collections.abc import Mapping

from coded_kmeans.api.records import Commit
from coded_kmeans.coordinator.context import Context
from coded_kmeans.coordinator.state.catalog import JOB_PREFIX
from coded_kmeans.mpc.runtime.messages import build_mask


def get_member_mask(context: Context, group_index: int) -> int:
    """Return the members whose shares count towards a quorum."""
    return build_mask(context.get_members(group_index)) & ~build_mask(context.suspects.excluded_workers)


def get_writable_mask(context: Context, group_index: int) -> int:
    """Return the usable members that can store shares."""
    links = context.registry.links
    return build_mask(
        index for index in context.list_usable_workers(group_index) if not links[index].heartbeat.write_error
    )


def list_objects_without_quorum(context: Context, commit: Commit) -> list[str]:
    """Return the objects of `commit` that the current inventories show on fewer than Q members."""
    members = [get_member_mask(context, index) for index in range(context.cluster.group_count)]
    locations, quorum = context.registry.location_masks, context.cluster.group.quorum
    return [
        name
        for name in filter(None, (*commit.centers, *commit.releases, commit.counts, *commit.labels))
        if all((locations.get(name, 0) & mask).bit_count() < quorum for mask in members)
    ]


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
