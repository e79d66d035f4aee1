"""What remains of a requested change, as a pure function of the configuration and the placement.

The same request gives the same result at every step, and nothing once the change is complete.
"""

from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass

from coded_kmeans.api.config import ClusterConfig
from coded_kmeans.api.messages import Groups
from coded_kmeans.api.shapes import Shape
from coded_kmeans.cluster.assignment import assign_groups
from coded_kmeans.cluster.directory import describe_unusable_spares
from coded_kmeans.cluster.inventory import Inventory
from coded_kmeans.cluster.reconfiguration.roster import Roster, match_inventory, match_local_processes
from coded_kmeans.coding.group import choose_groups
from coded_kmeans.errors import InvalidInputError


@dataclass(frozen=True, kw_only=True)
class ChangeRequest:
    """None keeps the present value. `worker_count` and `coordinator_count` are for a cluster on one machine."""

    inventory: Inventory | None = None
    worker_count: int | None = None
    coordinator_count: int | None = None
    privacy_threshold: int | None = None
    fault_threshold: int | None = None
    group_size: int | None = None
    group_count: int | None = None

    def match_processes(self, cluster: ClusterConfig) -> Roster:
        if self.inventory:
            return match_inventory(cluster, self.inventory)
        return match_local_processes(cluster, self.worker_count, self.coordinator_count)


@dataclass(frozen=True)
class ChangePlan:
    roster: Roster
    leaving_workers: tuple[int, ...]
    leaving_coordinators: tuple[int, ...]
    target: Shape | None
    """None if the groups stay. It is the configuration's `target_shape` if that meets the request."""
    warnings: tuple[str, ...] = ()


def _list_leaving_workers(request: ChangeRequest, roster: Roster, groups: Groups, former: set[int]) -> list[int]:
    """On one machine, replaced workers leave first, then spares, and the members of a target last."""
    cluster = roster.cluster
    if roster.inventory:
        return [index for index in cluster.worker_indexes if index not in roster.workers]
    members, target_members = set(sum(groups, ())), cluster.target_shape.members if cluster.target_shape else ()
    indexes = sorted(
        cluster.worker_indexes, key=lambda each: (each not in target_members, each not in members, each in former)
    )
    return sorted(indexes[request.worker_count or len(indexes) :])


def _count_eligible_workers(roster: Roster, workers: Sequence[int], group_count: int) -> int:
    """Return how many of `workers` can be members, with at most T of an operator in each of `group_count` groups."""
    if roster.inventory is None:
        return len(workers)
    counts = Counter(roster.workers[index].host.operator_name for index in workers)
    return sum(min(count, roster.cluster.privacy_threshold * group_count) for count in counts.values())


def _choose_sizes(
    request: ChangeRequest, roster: Roster, workers: Sequence[int], keeps_members: bool
) -> tuple[int, int, int | None, int | None]:
    """Return T, S, the group size and the group count. None leaves the choice to the rules of `cluster init`."""
    cluster = roster.cluster
    privacy_threshold = cluster.privacy_threshold if request.privacy_threshold is None else request.privacy_threshold
    fault_threshold = cluster.fault_threshold if request.fault_threshold is None else request.fault_threshold
    keeps_group = (privacy_threshold, fault_threshold) == (cluster.privacy_threshold, cluster.fault_threshold)
    keeps_group &= request.group_size in (None, cluster.group_size)
    group_count = request.group_count or cluster.group_count
    has_enough_workers = keeps_members and group_count == cluster.group_count
    has_enough_workers |= cluster.group_size * group_count <= _count_eligible_workers(roster, workers, group_count)
    if keeps_group and has_enough_workers:
        return privacy_threshold, fault_threshold, cluster.group_size, group_count
    return privacy_threshold, fault_threshold, request.group_size, request.group_count


def _assign_target(
    roster: Roster, workers: Sequence[int], sizes: tuple[int, int, int | None, int | None]
) -> tuple[list[list[int]], list[str]]:
    """Return groups of `workers`, and the warnings about their sites."""
    privacy_threshold, fault_threshold, group_size, group_count = sizes
    if roster.inventory is None:
        group, count = choose_groups(len(workers), privacy_threshold, fault_threshold, group_size, (), group_count)
        return [list(workers[index * group.size :][: group.size]) for index in range(count)], []
    indexes = {roster.workers[index]: index for index in workers}
    assignment = assign_groups(roster.inventory, *sizes, usable_workers=indexes.keys())
    return [[indexes[slot] for slot in members] for members in assignment.groups], assignment.describe_site_risks()


def _list_spare_warnings(cluster: ClusterConfig, groups: Groups, workers: Sequence[int]) -> tuple[str, ...]:
    warning = describe_unusable_spares(cluster, groups, set(workers).difference(*groups))
    return (warning,) if warning else ()


def _describe_shape(shape: Shape) -> tuple[int, int, int, int]:
    return shape.privacy_threshold, shape.fault_threshold, shape.group_size, shape.group_count


def plan_change(
    request: ChangeRequest,
    cluster: ClusterConfig,
    groups: Groups,
    former_members: Sequence[int],
    excluded_workers: Sequence[int] = (),
) -> ChangePlan:
    """Raise InvalidInputError for an invalid request. Replaced workers and excluded spares get no position."""
    roster = request.match_processes(cluster)
    roster.cluster.validate()
    replaced_workers = {*former_members, *cluster.shape.replaced_workers}.difference(cluster.retired_workers)
    leaving_workers = tuple(_list_leaving_workers(request, roster, groups, replaced_workers))
    coordinators = roster.cluster.coordinator_indexes
    kept_coordinators = roster.coordinators if roster.inventory else coordinators[: request.coordinator_count]
    leaving_coordinators = tuple(index for index in coordinators if index not in kept_coordinators)
    omitted_workers = {*leaving_workers, *replaced_workers}
    target_members = cluster.target_shape.members if cluster.target_shape else ()
    excluded_spares = sorted(
        set(excluded_workers).difference(omitted_workers, cluster.retired_workers, target_members, *groups)
    )
    workers = sorted(set(roster.cluster.worker_indexes).difference(omitted_workers, excluded_spares))
    keeps_members = set(workers).issuperset(sum(groups, ()))
    sizes = _choose_sizes(request, roster, workers, keeps_members)
    if sizes == _describe_shape(cluster.shape) and keeps_members:
        return ChangePlan(
            roster, leaving_workers, leaving_coordinators, None, _list_spare_warnings(roster.cluster, groups, workers)
        )
    try:
        target_groups, warnings = _assign_target(roster, workers, sizes)
    except InvalidInputError as error:
        if not excluded_spares:
            raise
        raise InvalidInputError(f"{error}; the excluded spares {excluded_spares} count once readmitted") from None
    successor = roster.cluster.add_target(*sizes[:2], target_groups, sorted(replaced_workers))
    successor.validate()
    target, signed_target = successor.target_shape, cluster.target_shape
    assert target is not None
    if signed_target and _describe_shape(signed_target) == _describe_shape(target):
        is_usable = set(workers).issuperset(signed_target.members)
        target = signed_target if is_usable and replaced_workers <= set(signed_target.replaced_workers) else target
    warnings += _list_spare_warnings(successor.apply_target(), target.groups, workers)
    return ChangePlan(roster, leaving_workers, leaving_coordinators, target, tuple(warnings))


def describe_change(cluster: ClusterConfig, plan: ChangePlan) -> list[tuple[str, str]]:
    """Return each difference as a subject and its description."""
    rows, later = list[tuple[str, str]](), plan.roster.cluster
    for role, before, after, leaving in (
        ("worker", cluster.worker_addresses, later.worker_addresses, plan.leaving_workers),
        ("coordinator", cluster.coordinator_addresses, later.coordinator_addresses, plan.leaving_coordinators),
    ):
        for index, address in enumerate(after):
            if index >= len(before):
                rows.append((f"{role} {index}", f"joins at {address}"))
            elif index in leaving:
                rows.append((f"{role} {index}", f"retires at {address}, and its keys are revoked"))
            elif address != before[index]:
                rows.append((f"{role} {index}", f"moves from {before[index]} to {address}"))
    if later.sites != cluster.sites and not rows:
        rows.append(("sites", "take the inventory's values"))
    if target := plan.target:
        names = "privacy threshold", "fault threshold", "workers per group", "groups"
        values = zip(names, _describe_shape(cluster.shape), _describe_shape(target), strict=True)
        rows += [(name, f"{before} becomes {after}") for name, before, after in values if before != after]
        rows += [(f"group {index}", f"becomes workers {sorted(each)}") for index, each in enumerate(target.groups)]
        rows.append(("retained results", "are transferred to fresh sharings, once no job is open or running"))
    elif cluster.target_shape:
        rows.append(("groups", "stay, and the unfinished change of them is abandoned"))
    if staying_workers := sorted(set(cluster.leaving_workers).difference(plan.leaving_workers)):
        rows.append((f"workers {staying_workers}", "stay, and their unfinished retirement is abandoned"))
    return rows
