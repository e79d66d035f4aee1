"""The order of the configurations of one change, and the condition for signing each, without I/O.

| Configuration | Signed once |
|---|---|
| Added processes and new addresses | At once, by `procedure.py` |
| A target shape | Its new members run, and no job is open, running or restartable |
| That shape in effect | Its groups hold every result, every record and the audit log |
| Leaving workers | With the two above, or else as the next |
| Retired processes | The new shares are durable, the old ones are deleted, and a coordinator runs |

All but the first also need the previous configuration on a quorum of each group.

A retired worker erases its shares, and a signature cannot be taken back. So a worker is retired only if the status
shows it without a position under a configuration in which it is leaving, and so cannot get one.
"""

from collections.abc import Collection, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from coded_kmeans.api.config import ClusterConfig
from coded_kmeans.api.messages import Groups
from coded_kmeans.api.reconfiguration_requests import ReconfigurationStatus
from coded_kmeans.api.shapes import Shape
from coded_kmeans.cluster.addresses import get_host
from coded_kmeans.cluster.reconfiguration.plan import ChangePlan, ChangeRequest, plan_change
from coded_kmeans.errors import InvalidInputError

LISTED_NAME_COUNT = 5
MAXIMUM_STEP_COUNT = 6
"""The rows of the table above, and the abandonment of an earlier target."""


class Waiting(NamedTuple):
    reason: str
    """Completes "Waiting for"."""


def _format_names(names: Sequence[str]) -> str:
    omitted_count = len(names) - LISTED_NAME_COUNT
    return ", ".join(names[:LISTED_NAME_COUNT]) + (f" and {omitted_count} more" if omitted_count > 0 else "")


def _list_missing_members(groups: Sequence[Sequence[int]], fault_threshold: int, workers: Collection[int]) -> list[int]:
    """Return the members outside `workers` of the groups that have no quorum in it."""
    missing = [[index for index in members if index not in workers] for members in groups]
    return sorted(index for each in missing if len(each) > fault_threshold for index in each)


def _wait_for_jobs(status: ReconfigurationStatus) -> Waiting | None:
    """New groups get only results, so no job may need its rows."""
    if status.active_job_ids:
        return Waiting(f"the end of jobs {_format_names(status.active_job_ids)}")
    if status.restartable_job_ids:
        return Waiting(
            f"`job seal --without`, `job retry` or `job delete` of the failed or cancelled jobs "
            f"{_format_names(status.restartable_job_ids)}, whose uploads the new groups would not have"
        )
    return None


def _wait_for_members(cluster: ClusterConfig, target: Shape, status: ReconfigurationStatus) -> Waiting | None:
    """A host that was never started must not use up the fault threshold of its first group."""
    missing = set(target.members).difference(status.usable_workers, *status.groups)
    missing.update(_list_missing_members(target.groups, target.fault_threshold, status.usable_workers))
    hosts = _format_names(sorted({get_host(cluster.worker_addresses[index]) for index in missing}))
    return Waiting(f"workers {sorted(missing)} to run with writable disks, on {hosts}") if missing else None


def _wait_for_transfer(cluster: ClusterConfig, target: Shape, status: ReconfigurationStatus) -> Waiting | None:
    """The old groups must write too: they store the transfers' records and the audit entries of the change."""
    missing = _list_missing_members(target.groups, target.fault_threshold, status.usable_workers)
    missing = missing or _list_missing_members(status.groups, cluster.fault_threshold, status.usable_workers)
    if missing and (status.untransferred_job_ids or status.incomplete_groups):
        return Waiting(f"workers {missing} to run with writable disks")
    if status.untransferred_job_ids:
        return Waiting(f"the transfer of the results of jobs {_format_names(status.untransferred_job_ids)}")
    if status.incomplete_groups:
        return Waiting(f"the new groups {list(status.incomplete_groups)} to store the records and the audit log")
    return None


def _wait_for_deletions(plan: ChangePlan, status: ReconfigurationStatus) -> Waiting | None:
    """A leaving worker deletes all of its shares when it retires, whether or not a coordinator has seen them."""
    if plan.leaving_workers and status.undurable_job_ids:
        return Waiting(
            f"a quorum to hold the new shares of jobs {_format_names(status.undurable_job_ids)}, "
            "or `job delete` of those whose status names lost shares"
        )
    if workers := sorted(set(status.obsolete_workers).difference(plan.leaving_workers)):
        return Waiting(f"workers {workers} to delete earlier shares of jobs {_format_names(status.obsolete_job_ids)}")
    return None


def _wait_for_coordinator(
    cluster: ClusterConfig, plan: ChangePlan, stored_coordinators: Collection[int]
) -> Waiting | None:
    remaining = set(cluster.coordinator_indexes) - set(plan.leaving_coordinators)
    if (plan.leaving_workers or plan.leaving_coordinators) and remaining.isdisjoint(stored_coordinators):
        return Waiting(f"one of the coordinators {sorted(remaining)} to run")
    return None


def find_successor(cluster: ClusterConfig, plan: ChangePlan) -> ClusterConfig | None:
    """Return the configuration that follows `cluster` once nothing is left to wait for, or None if there is none."""
    marked = replace(cluster, leaving_workers=plan.leaving_workers)
    if cluster.target_shape:
        is_kept = cluster.target_shape == plan.target
        return marked.apply_target() if is_kept else marked.create_successor(target_shape=None)
    if plan.target:
        return marked.set_target(plan.target)
    if marked != cluster:
        return marked.create_successor()
    if not (plan.leaving_workers or plan.leaving_coordinators):
        return None
    return cluster.create_successor(
        sites=plan.roster.inventory.list_sites() if plan.roster.inventory else cluster.sites,
        leaving_workers=(),
        retired_workers=tuple(sorted((*cluster.retired_workers, *plan.leaving_workers))),
        retired_coordinators=tuple(sorted((*cluster.retired_coordinators, *plan.leaving_coordinators))),
    )


def check_all_steps(
    request: ChangeRequest,
    cluster: ClusterConfig,
    groups: Groups,
    former_members: Sequence[int],
    excluded_workers: Sequence[int] = (),
) -> None:
    """Raise InvalidInputError unless every configuration of the change is valid, and can be planned from."""
    for _ in range(MAXIMUM_STEP_COUNT + 1):
        plan = plan_change(request, cluster, groups, former_members, excluded_workers)
        has_other_processes = plan.roster.cluster != cluster
        successor = plan.roster.cluster.create_successor() if has_other_processes else find_successor(cluster, plan)
        if successor is None:
            return
        successor.validate()
        if successor.shape_number != cluster.shape_number:
            groups, former_members = successor.shape.groups, ()
        cluster = successor
    raise InvalidInputError(f"the change needs more than {MAXIMUM_STEP_COUNT} configurations; make it in parts")


def choose_step(
    cluster: ClusterConfig,
    plan: ChangePlan,
    status: ReconfigurationStatus,
    stored_workers: Collection[int],
    stored_coordinators: Collection[int],
) -> ClusterConfig | Waiting | None:
    """Return the next configuration, or None if the change is complete. The stored processes have `cluster` on disk."""
    # A job may have been created just before the target, and no job restarts under one.
    if cluster.target_shape and (cluster.target_shape != plan.target or status.restartable_job_ids):
        return cluster.create_successor(target_shape=None)
    if missing := _list_missing_members(status.groups, cluster.fault_threshold, stored_workers):
        return Waiting(f"workers {missing} to store configuration {cluster.configuration_number}")
    if cluster.target_shape:
        waiting = _wait_for_jobs(status) or _wait_for_transfer(cluster, cluster.target_shape, status)
    elif plan.target:
        waiting = _wait_for_members(cluster, plan.target, status) or _wait_for_jobs(status)
    else:
        waiting = _wait_for_deletions(plan, status) or _wait_for_coordinator(cluster, plan, stored_coordinators)
    return waiting or find_successor(cluster, plan)
