"""Assigns an inventory's workers to groups, and chooses the fault threshold that its sites need (journal/sites.md)."""

import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterable, Sequence
from dataclasses import dataclass
from typing import NamedTuple

from coded_kmeans.cluster.inventory import WORKER_PORT_OFFSET, Host, Inventory
from coded_kmeans.coding.group import POINT_COUNT, GroupParameters, choose_groups
from coded_kmeans.errors import InvalidInputError
from coded_kmeans.planning.sites import SiteLoad
from coded_kmeans.planning.timing import PAUSED_PERCENT, count_paused_workers

STALL_PROBABILITY = 0.1
"""The most with which random pauses leave a group without a quorum while a site is down (journal/standby.md)."""


class WorkerSlot(NamedTuple):
    host: Host
    port_offset: int


_SPREAD_KEYS: tuple[Callable[[WorkerSlot], str], ...] = (
    lambda worker: worker.host.site_name,
    lambda worker: worker.host.operator_name,
)


@dataclass(frozen=True)
class Assignment:
    inventory: Inventory
    group: GroupParameters
    groups: Sequence[Sequence[WorkerSlot]]
    spares: Sequence[WorkerSlot]

    @property
    def workers(self) -> list[WorkerSlot]:
        """In the order of their indexes."""
        return [*itertools.chain(*self.groups), *self.spares]

    @property
    def required_fault_threshold(self) -> int:
        """The most members that one site has in a group, plus the paused ones."""
        return max(max(load.member_counts) for load in self.list_site_loads()) + self.count_paused_members()

    def count_paused_members(self) -> int:
        """Return the count that one group's part of the cluster's paused workers rarely exceeds."""
        size, worker_count = self.group.size, self.group.size * len(self.groups)
        paused_count = count_paused_workers(worker_count)
        draw_counts = itertools.accumulate(
            math.comb(size, count) * math.comb(worker_count - size, paused_count - count)
            for count in range(paused_count + 1)
        )
        return sum(count / math.comb(worker_count, paused_count) < 1 - STALL_PROBABILITY for count in draw_counts)

    def list_site_loads(self) -> list[SiteLoad]:
        member_counts = [Counter(worker.host.site_name for worker in members) for members in self.groups]
        coordinator_counts = Counter(host.site_name for host in self.inventory.coordinator_hosts)
        etcd_counts = Counter(host.site_name for host in self.inventory.etcd_hosts)
        return [
            SiteLoad(
                site,
                member_counts=tuple(counts[site.name] for counts in member_counts),
                has_every_coordinator=coordinator_counts[site.name] == coordinator_counts.total(),
                blocks_etcd_quorum=0 < etcd_counts.total() <= 2 * etcd_counts[site.name],
            )
            for site in self.inventory.list_sites()
        ]

    def describe_site_risks(self) -> list[str]:
        """Return a warning for each way in which the loss of one site stops a job."""
        loads, risks, fault_threshold = self.list_site_loads(), [], self.group.fault_threshold
        if fault_threshold < (required_threshold := self.required_fault_threshold):
            largest = max(loads, key=lambda load: max(load.member_counts))
            member_count = max(largest.member_counts)
            if (slack := fault_threshold - member_count) < 0:
                consequence = ", and the loss of its disks can lose saved uploads"
            elif slack == 0:
                consequence = " and any other worker of that group is paused"
            else:
                consequence = f" and {slack + 1} other workers of that group are paused"
            risks.append(
                f"site {largest.site.name!r} has {member_count} of the {self.group.size} workers of a group, so with "
                f"fault threshold {fault_threshold} jobs stop while it is down{consequence}; "
                f"that site and {PAUSED_PERCENT}% paused workers need fault threshold {required_threshold}"
            )
        for load in loads:
            if load.has_every_coordinator or load.blocks_etcd_quorum:
                role = "every coordinator" if load.has_every_coordinator else "at least half of the etcd members"
                risks.append(
                    f"site {load.site.name!r} has {role}, so jobs stop while it is down; "
                    "run coordinators and etcd members at three sites"
                )
        return risks


def assign_workers(
    inventory: Inventory, privacy_threshold: int, fault_threshold: int | None, group_size: int | None
) -> Assignment:
    """With `fault_threshold=None`, choose the lowest one with which a job survives any site and the paused workers."""
    if fault_threshold is not None:
        return assign_groups(inventory, privacy_threshold, fault_threshold, group_size)
    assignment, first_error = None, None
    for candidate in range(1, POINT_COUNT // 3):
        try:
            assignment = assign_groups(inventory, privacy_threshold, candidate, group_size)
        except InvalidInputError as error:  # Another threshold may select another group size.
            first_error = first_error or error
            continue
        if assignment.required_fault_threshold <= candidate:
            return assignment
    if assignment is None:
        raise InvalidInputError(str(first_error))
    raise InvalidInputError(
        f"the largest site and {PAUSED_PERCENT}% paused workers need fault threshold "
        f"{assignment.required_fault_threshold} in groups of {assignment.group.size}, but these workers allow at most "
        f"{assignment.group.fault_threshold}; add sites, or pass --fault-threshold to accept that a site stops jobs"
    )


def assign_groups(
    inventory: Inventory,
    privacy_threshold: int,
    fault_threshold: int,
    group_size: int | None,
    group_count: int | None = None,
    usable_workers: Collection[WorkerSlot] | None = None,
) -> Assignment:
    """By default, form as many groups as the inventory's workers allow."""
    hosts = inventory.hosts
    workers = [WorkerSlot(host, WORKER_PORT_OFFSET + index) for host in hosts for index in range(host.workers)]
    workers = [each for each in workers if usable_workers is None or each in usable_workers]
    counts = Counter(worker.host.operator_name for worker in workers)
    thresholds = privacy_threshold, fault_threshold
    group, group_count = choose_groups(len(workers), *thresholds, group_size, counts.values(), group_count)
    members, spares = _select_spares(inventory, workers, group.size * group_count, privacy_threshold * group_count)
    host_indexes = {host.address: index for index, host in enumerate(hosts)}
    operator_indexes = {host.operator_name: index for index, host in enumerate(hosts)}
    members.sort(key=lambda worker: (operator_indexes[worker.host.operator_name], host_indexes[worker.host.address]))
    groups = [members[group_index::group_count] for group_index in range(group_count)]
    while pair := _find_uneven_groups(groups):
        first, second = pair
        groups[first], groups[second] = _split_evenly(groups[first] + groups[second])
    for group_index, group_members in enumerate(groups):
        [(operator, count)] = Counter(worker.host.operator_name for worker in group_members).most_common(1)
        if count > privacy_threshold:
            raise InvalidInputError(
                f"operator {operator!r} would have {count} of the {group.size} workers of group {group_index}, more "
                f"than the privacy threshold {privacy_threshold}; add operators or raise the privacy threshold"
            )
    return Assignment(inventory, group, groups, spares)


def _select_spares(
    inventory: Inventory, workers: Sequence[WorkerSlot], member_count: int, operator_limit: int
) -> tuple[list[WorkerSlot], list[WorkerSlot]]:
    """Return `member_count` members, and the spares.

    Each spare is from an operator above `operator_limit` if there is one, then from the largest site, the largest
    operator, and a host with a coordinator or etcd.
    """
    control_hosts = {*inventory.coordinator_hosts, *inventory.etcd_hosts}
    members = sorted(workers, key=lambda worker: worker.host in control_hosts)
    site_counts, operator_counts = (Counter(map(key, members)) for key in _SPREAD_KEYS)

    def rank_worker(index: int) -> tuple[bool, int, int, int]:
        host = members[index].host
        operator_count = operator_counts[host.operator_name]
        return operator_count > operator_limit, site_counts[host.site_name], operator_count, index

    spares: list[WorkerSlot] = []
    while len(members) > member_count:
        spares.insert(0, spare := members.pop(max(range(len(members)), key=rank_worker)))
        site_counts[spare.host.site_name] -= 1
        operator_counts[spare.host.operator_name] -= 1
    return members, spares


def _find_uneven_groups(groups: Sequence[Sequence[WorkerSlot]]) -> tuple[int, int] | None:
    """Return the indexes of two groups in which the counts of one site or operator differ by more than 1."""
    for key in _SPREAD_KEYS:
        counters = [Counter(map(key, members)) for members in groups]
        for name in dict.fromkeys(itertools.chain(*counters)):
            counts = [counter[name] for counter in counters]
            if max(counts) > min(counts) + 1:
                return counts.index(max(counts)), counts.index(min(counts))
    return None


def _split_evenly(workers: Sequence[WorkerSlot]) -> tuple[list[WorkerSlot], list[WorkerSlot]]:
    """Return two halves of an even number of `workers`, in which each site's and operator's counts differ by at most 1.

    The workers are paired once by site and once by operator. The pairs form cycles of even length, and alternating
    along each cycle separates every pair. A split lowers the sum of the squared counts, so repeated splits terminate.
    """
    site_partners, operator_partners = (_pair_indexes(map(key, workers)) for key in _SPREAD_KEYS)
    is_first: dict[int, bool] = {}
    for index in range(len(workers)):
        while index not in is_first:
            is_first[index], is_first[site_partners[index]] = True, False
            index = operator_partners[site_partners[index]]
    return (
        [worker for index, worker in enumerate(workers) if is_first[index]],
        [worker for index, worker in enumerate(workers) if not is_first[index]],
    )


def _pair_indexes(names: Iterable[str]) -> dict[int, int]:
    """Return the partner of each index. Of each name's indexes, at most one has a partner with another name."""
    indexes_by_name = defaultdict(list)
    for index, name in enumerate(names):
        indexes_by_name[name].append(index)
    remaining = [indexes.pop() for indexes in indexes_by_name.values() if len(indexes) % 2]
    order = [*itertools.chain(*indexes_by_name.values()), *remaining]
    return {index: order[position ^ 1] for position, index in enumerate(order)}
