"""Matches the requested hosts with the processes of a configuration. A process keeps its index for life."""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field

from msgspec.structs import replace

from coded_kmeans.api.config import ClusterConfig, normalize_operator
from coded_kmeans.api.sites import Site, SiteHost
from coded_kmeans.cluster.addresses import allocate_addresses, get_host, get_port
from coded_kmeans.cluster.assignment import WorkerSlot
from coded_kmeans.cluster.inventory import COORDINATOR_PORT_OFFSET, WORKER_PORT_OFFSET, Host, Inventory
from coded_kmeans.errors import InvalidInputError
from coded_kmeans.net.addresses import format_address


@dataclass(frozen=True)
class Roster:
    cluster: ClusterConfig
    """The configuration with the added processes and the new addresses, and with its number unchanged."""
    inventory: Inventory | None = None
    workers: dict[int, WorkerSlot] = field(default_factory=dict)
    coordinators: dict[int, Host] = field(default_factory=dict)
    """Both by index, for the processes that the inventory lists."""
    leaving_workers: dict[int, WorkerSlot] = field(default_factory=dict)
    leaving_coordinators: dict[int, WorkerSlot] = field(default_factory=dict)
    """Both by index, for the omitted processes of listed hosts. They move with their host until they are retired."""

    def list_slots(self, kind: str) -> dict[int, WorkerSlot]:
        """Return all "workers" or "coordinators" on the inventory's hosts."""
        if kind == "workers":
            return self.workers | self.leaving_workers
        slots = {index: WorkerSlot(host, COORDINATOR_PORT_OFFSET) for index, host in self.coordinators.items()}
        return slots | self.leaving_coordinators


def _add_processes(cluster: ClusterConfig, workers: Sequence[str], coordinators: Sequence[str]) -> ClusterConfig:
    """`workers` and `coordinators` are all addresses, of which the last may be new."""
    return replace(
        cluster,
        worker_addresses=tuple(workers),
        coordinator_addresses=tuple(coordinators),
        added_worker_count=cluster.added_worker_count + len(workers) - len(cluster.worker_addresses),
    )


def match_local_processes(cluster: ClusterConfig, worker_count: int | None, coordinator_count: int | None) -> Roster:
    """Add processes on the cluster's loopback host until it has these counts."""
    added_worker_count = max((worker_count or 0) - len(cluster.worker_indexes), 0)
    added_count = added_worker_count + max((coordinator_count or 0) - len(cluster.coordinator_indexes), 0)
    workers, coordinators = cluster.worker_addresses, cluster.coordinator_addresses
    addresses = tuple(allocate_addresses(added_count, workers + coordinators))
    return Roster(
        _add_processes(cluster, workers + addresses[:added_worker_count], coordinators + addresses[added_worker_count:])
    )


class _HostIndexes:
    """The indexes of the processes of one role on each host, in the order of their ports."""

    def __init__(self, addresses: Sequence[str], indexes: Iterable[int]) -> None:
        self._indexes = defaultdict[str, list[int]](list)
        for index in sorted(indexes, key=lambda index: get_port(addresses[index])):
            self._indexes[get_host(addresses[index]).lower()].append(index)

    def find_indexes(self, host: Host) -> list[int]:
        current, previous = (self._indexes[(each or "").lower()] for each in (host.address, host.previous_address))
        if current and previous and current is not previous:
            raise InvalidInputError(
                f"host {host.address} has previous_address {host.previous_address}, but the cluster has both hosts; "
                f"retire {host.address} in an earlier change"
            )
        return current or previous


def _keep_control_hosts(cluster: ClusterConfig, inventory: Inventory) -> Inventory:
    """Of the coordinators' and etcd members' hosts that `cluster init` has chosen, replace only those that leave."""
    indexes = _HostIndexes(cluster.coordinator_addresses, cluster.coordinator_indexes)
    chosen_hosts = inventory.choose_control_hosts(list(filter(indexes.find_indexes, inventory.hosts)))
    hosts = (replace(host, coordinator=True, etcd=True) if host in chosen_hosts else host for host in inventory.hosts)
    return replace(inventory, hosts=tuple(hosts))


def _list_sites(cluster: ClusterConfig, inventory: Inventory, leaving_addresses: Iterable[str]) -> tuple[Site, ...]:
    """A host that the inventory omits stays in its site until it is retired, because its peers need its routes."""
    sites = {site.name: site for site in inventory.list_sites()}
    leaving_hosts = set(map(get_host, leaving_addresses)).difference(host.address for host in inventory.hosts)
    for site in cluster.sites:
        if hosts := tuple[SiteHost, ...](host for host in site.hosts if host.address in leaving_hosts):
            kept = sites.get(site.name) or replace(site, hosts=())
            sites[site.name] = replace(kept, hosts=kept.hosts + hosts)
    return tuple(sites.values())


def _list_operators(cluster: ClusterConfig, workers: dict[int, WorkerSlot], worker_count: int) -> tuple[str, ...]:
    operators = dict(enumerate(cluster.worker_operators or map(get_host, cluster.worker_addresses)))
    for index, (host, _) in workers.items():
        if index < len(cluster.worker_operators) and normalize_operator(operators[index]) != host.operator_name:
            raise InvalidInputError(
                f"worker {index} on host {host.address} belongs to operator {operators[index]!r}, not to "
                f"{host.operator_name!r}, and both would have seen its shares; retire the host, and then add it again"
            )
        operators[index] = operators[index] if index < len(cluster.worker_operators) else host.operator_name
    return tuple(operators[index] for index in range(worker_count))


def _check_previous_addresses(inventory: Inventory) -> None:
    addresses = {host.address.lower() for host in inventory.hosts}
    for host in inventory.hosts:
        if (host.previous_address or "").lower() in addresses - {host.address.lower()}:
            raise InvalidInputError(
                f"previous_address {host.previous_address} of host {host.address} is the address of another host; "
                "finish that move first, and then remove its previous_address"
            )


def _match_slots(
    addresses: dict[int, str], indexes: list[int], process_counts: dict[Host, int], first_port_offset: int
) -> tuple[dict[int, WorkerSlot], dict[int, WorkerSlot]]:
    """Return by index the first `process_counts` processes of each host, and its others. Update `addresses`."""
    host_indexes = _HostIndexes(list(addresses.values()), indexes)
    kept, leaving = dict[int, WorkerSlot](), dict[int, WorkerSlot]()
    for host, count in process_counts.items():
        known_indexes = host_indexes.find_indexes(host)
        added_indexes = range(len(addresses), len(addresses) + count - len(known_indexes))
        for ordinal, index in enumerate([*known_indexes, *added_indexes]):
            if other := kept.get(index) or leaving.get(index):
                raise InvalidInputError(f"hosts {other.host.address} and {host.address} are the same")
            (kept if ordinal < count else leaving)[index] = WorkerSlot(host, first_port_offset + ordinal)
            addresses[index] = format_address(host.address, host.base_port + first_port_offset + ordinal)
    return kept, leaving


def match_inventory(cluster: ClusterConfig, inventory: Inventory) -> Roster:
    """A host is identified by its address, or else by its `previous_address`."""
    _check_previous_addresses(inventory)
    inventory = _keep_control_hosts(cluster, inventory)
    worker_addresses = dict(enumerate(cluster.worker_addresses))
    counts = {host: host.workers for host in inventory.hosts}
    workers, leaving_workers = _match_slots(worker_addresses, cluster.worker_indexes, counts, WORKER_PORT_OFFSET)
    coordinator_addresses = dict(enumerate(cluster.coordinator_addresses))
    counts = dict.fromkeys(inventory.hosts, 0) | dict.fromkeys(inventory.coordinator_hosts, 1)
    coordinators, leaving_coordinators = _match_slots(
        coordinator_addresses, cluster.coordinator_indexes, counts, COORDINATOR_PORT_OFFSET
    )
    leaving_addresses = [worker_addresses[index] for index in cluster.worker_indexes if index not in workers]
    leaving_addresses += [
        coordinator_addresses[each] for each in cluster.coordinator_indexes if each not in coordinators
    ]
    changed = replace(
        _add_processes(cluster, list(worker_addresses.values()), list(coordinator_addresses.values())),
        worker_operators=_list_operators(cluster, workers | leaving_workers, len(worker_addresses)),
        sites=_list_sites(cluster, inventory, leaving_addresses),
    )
    coordinator_hosts = {index: slot.host for index, slot in coordinators.items()}
    return Roster(changed, inventory, workers, coordinator_hosts, leaving_workers, leaving_coordinators)
