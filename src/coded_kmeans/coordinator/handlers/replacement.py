"""Replacement of a group member by a spare, and readmission of an excluded one."""

import contextlib
import secrets
from collections import Counter
from collections.abc import Sequence

from msgspec.structs import replace

from coded_kmeans.api.config import ClusterConfig, normalize_operator
from coded_kmeans.api.messages import Revision
from coded_kmeans.api.records import format_readmission_name
from coded_kmeans.coordinator.context import Context
from coded_kmeans.coordinator.handlers.redundancy import check_not_isolated, check_redundancy
from coded_kmeans.coordinator.recovery.placement_fence import is_placement_fenced
from coded_kmeans.coordinator.state.audit import create_entry
from coded_kmeans.coordinator.state.catalog import PLACEMENT_KEY, READMISSION_PREFIX, Placement
from coded_kmeans.coordinator.state.cluster.suspects import format_suspect_key
from coded_kmeans.coordinator.state.request_fences import format_worker_fence_key, read_request_fence
from coded_kmeans.errors import InvalidInputError, RefusedError, UnavailableError
from coded_kmeans.net.addresses import parse_address
from coded_kmeans.net.interface import Identity

STARTUP_POLL_SECONDS = 0.25
SPARE_REMEDY = "`cluster reconfigure` adds spares, or forms new groups without a host"
FENCE_REMEDY = (
    "start as many of them as are needed on other hosts, each with a new key and an empty data directory "
    '(see "Rebuild a group" in docs/operator-guide.md)'
)


def assign_spare(
    placement: Placement, cluster: ClusterConfig, worker_index: int, candidates: Sequence[int]
) -> Placement:
    """Give the position to the first spare in `candidates` whose operator stays within T workers of the group.

    Former members count, because they may still hold their shares.
    """
    group_index = next(index for index, members in enumerate(placement.groups) if worker_index in members)
    if operators := list(map(normalize_operator, cluster.worker_operators)):
        former_members = [worker for index, worker in placement.former_members if index == group_index]
        worker_counts = Counter(operators[worker] for worker in (*placement.groups[group_index], *former_members))
        candidates = [spare for spare in candidates if worker_counts[operators[spare]] < cluster.privacy_threshold]
        if not candidates:
            raise RefusedError(
                f"the operator of every available spare already has {cluster.privacy_threshold} current or former "
                f"workers in group {group_index}, which is the privacy threshold; {SPARE_REMEDY}"
            )
    return replace(
        placement,
        groups=tuple(
            tuple(candidates[0] if each == worker_index else each for each in row) for row in placement.groups
        ),
        spare_workers=tuple(each for each in placement.spare_workers if each != candidates[0]),
        former_members=(*placement.former_members, (group_index, worker_index)),
        earlier_members=placement.groups[group_index],
    )


def count_site_members(placement: Placement, cluster: ClusterConfig, worker_index: int) -> dict[int, int]:
    """Return, for each spare, how many other members of the group of `worker_index` are at the spare's site."""
    members = next(members for members in placement.groups if worker_index in members)
    counts = Counter(cluster.find_site(cluster.worker_addresses[each]) for each in members if each != worker_index)
    sites = {spare: cluster.find_site(cluster.worker_addresses[spare]) for spare in placement.spare_workers}
    return {spare: counts[site] if site else 0 for spare, site in sites.items()}


def list_other_host_spares(placement: Placement, cluster: ClusterConfig, worker_index: int) -> list[int]:
    """Return the spares outside the host of `worker_index`, or all spares if the workers have only one host."""
    hosts = [parse_address(address)[0] for address in cluster.worker_addresses]
    has_one_host = len(set(hosts)) == 1
    return [each for each in placement.spare_workers if has_one_host or hosts[each] != hosts[worker_index]]


def _list_usable_spares(context: Context, placement: Placement, worker_index: int) -> list[int]:
    """Return the spares without shares, first those with working disks and at least half of the most free space.

    Of those, the first is from the site with the fewest members in the group of `worker_index`.
    A spare that holds shares had a position under a placement that was lost with the metadata.
    One on the host of `worker_index` is omitted, because that host is lost or no longer trusted.
    So is one that was excluded as a member of earlier groups, and one whose retirement may be signed already.
    """
    registry, jobs = context.registry, context.view.jobs.values()
    spares = [
        index
        for index in registry.get_responsive_workers(list_other_host_spares(placement, context.cluster, worker_index))
        if index not in context.suspects.excluded_workers
        and index not in context.cluster.leaving_workers
        and all(registry.links[index].objects.isdisjoint(progress.live_objects) for progress in jobs)
    ]
    heartbeats = {index: registry.links[index].heartbeat for index in spares}
    free_bytes = {index: -1 if each.write_error else each.free_bytes for index, each in heartbeats.items()}
    sufficient_bytes = max(free_bytes.values(), default=0) // 2
    member_counts = count_site_members(placement, context.cluster, worker_index)
    return sorted(spares, key=lambda index: (-min(free_bytes[index], sufficient_bytes), member_counts[index]))


def _check_spares_are_reachable(context: Context, placement: Placement) -> None:
    """Leave the decision to another coordinator if that one reaches a spare which this one does not."""
    unresponsive = set(placement.spare_workers) - set(context.registry.get_responsive_workers(placement.spare_workers))
    for index, record in context.view.coordinators.items():
        if index != context.index and (spares := sorted(unresponsive.intersection(record.responsive_spares))):
            raise UnavailableError(f"spare workers {spares} answer coordinator {index}, but not {context.index}")


def _check_fence_is_possible(context: Context, placement: Placement, members: Sequence[int]) -> None:
    """Raise unless the previous replacement has its fence, and enough of the group's `members` can store the next."""
    absent = set(members).difference(context.registry.get_responsive_workers(members))
    if (responsive_count := len(members) - len(absent)) < context.read_quorum:
        reason = (
            f"a replacement needs {context.read_quorum} responsive members of the group, and it has {responsive_count}"
        )
        for index, record in context.view.coordinators.items():
            if index != context.index and len(set(members) - set(record.unresponsive_workers)) >= context.read_quorum:
                raise UnavailableError(f"{reason} at coordinator {context.index}, but more at coordinator {index}")
        raise RefusedError(f"{reason}; start workers {sorted(absent)}, or, if they are lost for good, {FENCE_REMEDY}")
    if not is_placement_fenced(context, placement):
        raise UnavailableError(
            f"the replacement of worker {placement.former_members[-1][1]} must first be stored by "
            f"{context.read_quorum} of workers {list(placement.earlier_members)}; start them with writable disks"
        )


def _check_worker_index(context: Context, worker_index: int) -> None:
    if not 0 <= worker_index < len(context.cluster.worker_addresses):
        raise InvalidInputError(f"workers are 0 to {len(context.cluster.worker_addresses) - 1}, not {worker_index}")


async def readmit_worker(
    context: Context, actor: Identity, worker_index: int, request_revision: Revision | None
) -> None:
    """Repair restores what the worker has missed. If it is still faulty, it is excluded again."""
    _check_worker_index(context, worker_index)
    key = format_suspect_key(worker_index)
    while True:
        fence = await read_request_fence(context, format_worker_fence_key(worker_index), request_revision)
        if stored := await context.catalog.store.get(key):
            readmission_id = f"{worker_index}-{secrets.token_hex(8)}"
            name = format_readmission_name(readmission_id)
            entry = create_entry(context, actor, "readmit_worker", None, name, worker_index=worker_index)
            records = {key: None, READMISSION_PREFIX + readmission_id: True, **entry, **fence.create_records()}
            if await context.catalog.write({key: stored.revision, **fence.conditions}, records):
                return
        elif await fence.block_earlier_requests():
            return


async def replace_worker(
    context: Context, actor: Identity, worker_index: int, request_revision: Revision | None
) -> None:
    """After the coordinator's start, a refusal waits for the workers that are about to connect."""
    _check_worker_index(context, worker_index)
    while context.registry.awaits_first_connections:
        with contextlib.suppress(RefusedError):
            await _write_replacement(context, actor, worker_index, request_revision)
            return
        await context.registry.link_added.wait(STARTUP_POLL_SECONDS)
    await _write_replacement(context, actor, worker_index, request_revision)


async def _write_replacement(
    context: Context, actor: Identity, worker_index: int, request_revision: Revision | None
) -> None:
    """A replaced worker never becomes a spare: it may still hold the shares of its position."""
    while True:
        fence = await read_request_fence(context, format_worker_fence_key(worker_index), request_revision)
        placement, revision = await context.catalog.read_placement(context.cluster)
        if worker_index in placement.spare_workers:
            raise InvalidInputError(f"worker {worker_index} is a spare")
        if not any(worker_index in members for members in placement.groups):
            return
        if context.cluster.target_shape:  # Its groups may be signed already, and would discard this placement.
            raise RefusedError(
                f"configuration {context.cluster.configuration_number} moves the cluster to new groups; finish or "
                f"abandon that change with `cluster reconfigure`, and then replace worker {worker_index}"
            )
        check_not_isolated(context)
        if not (spares := _list_usable_spares(context, placement, worker_index)):
            if leaving_spares := sorted(set(placement.spare_workers).intersection(context.cluster.leaving_workers)):
                raise RefusedError(
                    f"no other spare is usable, and an unfinished change retires the spare workers {leaving_spares}; "
                    "finish or abandon it with `cluster reconfigure`"
                )
            _check_spares_are_reachable(context, placement)
            raise RefusedError(
                f"no spare worker is responsive, not excluded, free of the shares of current jobs and on another host; "
                f"{SPARE_REMEDY}"
            )
        changed = assign_spare(placement, context.cluster, worker_index, spares)
        conditions = {PLACEMENT_KEY: revision, **await check_redundancy(context, placement, worker_index)}
        _check_fence_is_possible(context, placement, changed.earlier_members)
        [spare_index] = set(placement.spare_workers) - set(changed.spare_workers)
        details = {"worker_index": worker_index, "spare_index": spare_index}
        entry = create_entry(context, actor, "replace_worker", None, f"worker {worker_index}", **details)
        records = {PLACEMENT_KEY: changed, format_suspect_key(worker_index): None, **entry, **fence.create_records()}
        if await context.catalog.write(conditions | fence.conditions, records):
            return
