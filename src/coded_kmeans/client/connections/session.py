"""The connections and settings that all operations of one client share."""

from collections.abc import Callable
from typing import TypeAlias

from coded_kmeans.api.config import ClusterConfig
from coded_kmeans.client.connections.coordinators import CoordinatorPool
from coded_kmeans.client.connections.peers import Peer
from coded_kmeans.errors import InvalidInputError
from coded_kmeans.net.interface import Identity, Network, Role

ProgressCallback: TypeAlias = Callable[[int, int], None]
"""Receives the completed row count and the total row count."""


class Session:
    def __init__(self, cluster: ClusterConfig, network: Network, timeout_seconds: float) -> None:
        if not timeout_seconds > 0:
            raise InvalidInputError(f"timeout_seconds must be positive, got {timeout_seconds}")
        self.cluster, self.group = cluster, cluster.group
        self.timeout_seconds = timeout_seconds
        self._workers = _create_peers(network, "worker", cluster.worker_addresses)
        self._coordinators = _create_peers(network, "coordinator", cluster.coordinator_addresses)
        self.coordinator_pool = CoordinatorPool(self._coordinators, timeout_seconds)

    def get_worker(self, worker_index: int) -> Peer:
        if worker_index >= len(self._workers):
            raise InvalidInputError(
                f"the cluster uses worker {worker_index}, but the profile's cluster file lists only "
                f"{len(self._workers)} workers; update that file"
            )
        return self._workers[worker_index]

    def close(self) -> None:
        for peer in self._workers + self._coordinators:
            peer.close()


def _create_peers(network: Network, role: Role, addresses: tuple[str, ...]) -> list[Peer]:
    return [Peer(network, address, Identity(role, str(index))) for index, address in enumerate(addresses)]
