"""The connections and settings that all operations of one client share, and the checks that precede a share."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable, Sequence
from pathlib import Path
from typing import TypeAlias

from coded_kmeans.api.cluster_requests import ClusterStatus, GetClusterStatus
from coded_kmeans.api.config import ClusterConfig
from coded_kmeans.api.messages import Groups
from coded_kmeans.client.connections.coordinators import CoordinatorPool
from coded_kmeans.client.connections.peers import Peer, WorkerCall, is_quorum_decided
from coded_kmeans.client.connections.revocations import Revocations
from coded_kmeans.client.connections.task_scope import TaskScope
from coded_kmeans.errors import CodedKMeansError, InvalidInputError
from coded_kmeans.net.interface import Identity, Network, Role

CONFIRMED_SETTINGS = ("cluster_id", "privacy_threshold", "fault_threshold", "group_size", "group_count")
"""The fields of ClusterStatus that must equal those of the client's cluster file."""
REVOCATION_POLL_SECONDS = 1.0
FIRST_POLL_TIMEOUT_SECONDS = 0.5
"""The longest delay that an unresponsive coordinator adds to the start of an upload."""

ProgressCallback: TypeAlias = Callable[[int, int], None]
"""Receives the completed row count and the total row count."""


class Session:
    def __init__(
        self, cluster: ClusterConfig, network: Network, timeout_seconds: float, revocation_file: Path | None = None
    ) -> None:
        if not timeout_seconds > 0:
            raise InvalidInputError(f"timeout_seconds must be positive, got {timeout_seconds}")
        cluster.validate()
        self._revocations = Revocations(network.peer_certificates, revocation_file)
        self.cluster, self.group = cluster, cluster.group
        self.timeout_seconds = timeout_seconds
        self._workers = _create_peers(network, "worker", cluster.worker_addresses)
        self._coordinators = _create_peers(network, "coordinator", cluster.coordinator_addresses)
        self.coordinator_pool = CoordinatorPool(self._coordinators, timeout_seconds)
        self.reported_groups: Groups = ()
        """Those of the latest cluster status."""

    def add_revocations(self, revocation_ids: Sequence[str]) -> None:
        self._revocations.add_ids(revocation_ids)

    def get_worker(self, worker_index: int) -> Peer:
        if worker_index >= len(self._workers):
            raise InvalidInputError(
                f"the cluster uses worker {worker_index}, but the profile's cluster file lists only "
                f"{len(self._workers)} workers; update that file"
            )
        return self._workers[worker_index]

    async def get_cluster_status(self, *, fail_fast: bool = True) -> ClusterStatus:
        """Apply the revocations in the status. Ask again after a new one, which may be that of the coordinator."""
        while True:
            status = await self.coordinator_pool.call(GetClusterStatus(), ClusterStatus, fail_fast=fail_fast)
            if not self._apply_status(status):
                return status

    def _apply_status(self, status: ClusterStatus) -> bool:
        """Return whether `status` has a new revocation."""
        self.reported_groups = status.groups
        return self._revocations.add_ids(status.revocation_ids)

    async def confirm_cluster(self, *, fail_fast: bool = True) -> ClusterStatus:
        """As `get_cluster_status`, but raise InvalidInputError if the cluster file describes another cluster."""
        status = await self.get_cluster_status(fail_fast=fail_fast)
        self._check_settings(status)
        return status

    async def confirm_workers(self, worker_indexes: Sequence[int]) -> list[Peer]:
        """Return the recipients of one encoding. Those that were revoked before this call refuse to connect."""
        self.cluster.check_members(worker_indexes)
        await self.confirm_cluster(fail_fast=False)
        return [self._workers[index] for index in worker_indexes]

    @contextlib.asynccontextmanager
    async def watch_revocations(self) -> AsyncIterator[None]:
        """Poll every coordinator, so that a revoked one cannot conceal a revocation, and pending writes stop too."""
        first_statuses: dict[Peer, ClusterStatus | None] = {}

        async def poll_coordinator(coordinator: Peer) -> None:
            while True:
                status = None
                with contextlib.suppress(CodedKMeansError):
                    status, _ = await (await coordinator.connect()).call(GetClusterStatus(), ClusterStatus)
                    self._apply_status(status)
                first_statuses.setdefault(coordinator, status)
                scope.notify_waiters()
                await asyncio.sleep(REVOCATION_POLL_SECONDS)

        async with TaskScope() as scope:
            for coordinator in self._coordinators:
                scope.start_task(poll_coordinator(coordinator))
            await scope.wait_until(lambda: len(first_statuses) == len(self._coordinators), FIRST_POLL_TIMEOUT_SECONDS)
            for status in filter(None, first_statuses.values()):
                self._check_settings(status)  # `confirm_workers` repeats it, but only after the scan of the rows.
            yield

    def _check_settings(self, status: ClusterStatus) -> None:
        if differences := [
            f"{name} is {getattr(self.cluster, name)!r} in the file and {getattr(status, name)!r} in the cluster"
            for name in CONFIRMED_SETTINGS
            if getattr(self.cluster, name) != getattr(status, name)
        ]:
            raise InvalidInputError(
                f"the profile's cluster file does not match the cluster: {', '.join(differences)}; "
                "confirm the values with the operator"
            )

    async def wait_for_quorum(
        self, scope: TaskScope, calls: Sequence[WorkerCall], required_count: int, get_progress: Callable[[], object]
    ) -> None:
        """Return once the quorum is decided, or `get_progress` has not changed for `timeout_seconds`."""
        if not await scope.wait_while_progressing(
            lambda: is_quorum_decided(calls, required_count), get_progress, self.timeout_seconds
        ):
            self.close_worker_connections()

    def close_worker_connections(self) -> None:
        """Call this after a timeout: a proxy can stall connections and keep them open. Pending requests reconnect."""
        for worker in self._workers:
            worker.close()

    def close(self) -> None:
        for peer in self._workers + self._coordinators:
            peer.close()


def _create_peers(network: Network, role: Role, addresses: tuple[str, ...]) -> list[Peer]:
    return [Peer(network, address, Identity(role, str(index))) for index, address in enumerate(addresses)]
