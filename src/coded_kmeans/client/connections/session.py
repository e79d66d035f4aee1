"""The connections and settings that all operations of one client share, and the checks that precede a share."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable, Iterable, Sequence
from pathlib import Path
from typing import TypeAlias

from coded_kmeans.api.cluster_requests import ClusterStatus, GetClusterStatus
from coded_kmeans.api.config import ClusterConfig, Profile
from coded_kmeans.api.messages import Done, Groups
from coded_kmeans.api.reconfiguration_requests import ConfigurationCopy, GetConfiguration, StoreConfiguration
from coded_kmeans.api.signed_configuration import encode_configuration
from coded_kmeans.client.connections.configurations import ProfileConfigurations
from coded_kmeans.client.connections.coordinators import CoordinatorPool
from coded_kmeans.client.connections.peers import Peer, WorkerCall, is_quorum_decided
from coded_kmeans.client.connections.revocations import Revocations, get_revocation_path
from coded_kmeans.client.connections.task_scope import TaskScope
from coded_kmeans.errors import CodedKMeansError, InvalidInputError, ShapeReplacedError, UnavailableError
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
        self,
        cluster: ClusterConfig,
        network: Network,
        timeout_seconds: float,
        revocation_file: Path | None = None,
        configurations: ProfileConfigurations | None = None,
    ) -> None:
        """Without `configurations`, it follows no change of `cluster`."""
        if not timeout_seconds > 0:
            raise InvalidInputError(f"timeout_seconds must be positive, got {timeout_seconds}")
        cluster.validate()
        self._revocations = Revocations(network.peer_certificates, revocation_file, cluster.cluster_id)
        self._network, self._configurations, self.timeout_seconds = network, configurations, timeout_seconds
        self.peer_certificates = network.peer_certificates
        self._workers: list[Peer] = []
        self.coordinators: list[Peer] = []
        """By index, retired ones included."""
        self.coordinator_pool = CoordinatorPool([], timeout_seconds, self._ask_workers if configurations else None)
        self._set_cluster(cluster)
        self.reported_groups: Groups = ()
        """Those of the latest cluster status."""

    def _set_cluster(self, cluster: ClusterConfig) -> None:
        self.cluster, self.group = cluster, cluster.group
        _update_peers(self._workers, self._network, "worker", cluster.worker_addresses)
        _update_peers(self.coordinators, self._network, "coordinator", cluster.coordinator_addresses)
        self.coordinator_pool.set_coordinators([self.coordinators[index] for index in cluster.coordinator_indexes])

    def adopt_if_later(self, signed: bytes, source: str) -> None:
        """Raise unless a later configuration is signed by the CA, and keeps T or has this holder's consent."""
        if self._configurations:
            cluster = self._configurations.follow_if_later(self.cluster, signed, source)
            if cluster is not self.cluster:
                self._network.routes = self._configurations.profile.create_routes(cluster)
                self._set_cluster(cluster)

    async def follow_configuration(self, number: int) -> None:
        """Adopt configuration `number`, which a coordinator has named, or a later one."""
        if self._configurations and number > self.cluster.configuration_number:
            copy = await self.coordinator_pool.call(GetConfiguration(), ConfigurationCopy, fail_fast=False)
            self.adopt_if_later(copy.signed, "a coordinator's response")
            if number > self.cluster.configuration_number:
                raise UnavailableError(f"a coordinator has not adopted configuration {number} yet")

    async def fetch_configurations(self, worker_indexes: Sequence[int]) -> dict[str, ConfigurationCopy]:
        """Adopt the latest among these workers and the coordinators. Return the copies that have arrived in time."""
        copies: dict[str, ConfigurationCopy] = {}

        async def fetch_copy(peer: Peer) -> None:
            with contextlib.suppress(CodedKMeansError):
                copy, _ = await (await peer.connect()).call(GetConfiguration(), ConfigurationCopy)
                copies[peer.description] = copy

        async with TaskScope() as scope:
            for index in worker_indexes:
                scope.start_task(fetch_copy(self._workers[index]))
            for index in self.cluster.coordinator_indexes:
                scope.start_task(fetch_copy(self.coordinators[index]))
            await scope.wait_until(lambda: copies or not scope.task_count, self.timeout_seconds)
            await scope.wait_until(lambda: not scope.task_count, FIRST_POLL_TIMEOUT_SECONDS)
        for source, copy in copies.items():
            self.adopt_if_later(copy.signed, source)
        return copies

    async def _ask_workers(self) -> None:
        """The coordinators may have moved. Any 2 S + 1 members include a current one."""
        await self.fetch_configurations(self.cluster.shape.groups[0][: 2 * self.cluster.fault_threshold + 1])

    def add_revocations(self, revocation_ids: Sequence[str]) -> None:
        self._revocations.add_ids(revocation_ids)

    def get_worker(self, worker_index: int) -> Peer:
        if worker_index >= len(self._workers):
            raise InvalidInputError(
                f"the cluster uses worker {worker_index}, but the profile's cluster file lists only "
                f"{len(self._workers)} workers; update that file"
            )
        return self._workers[worker_index]

    def open_connections(self, scope: TaskScope, worker_indexes: Iterable[int]) -> None:
        """Start the handshakes, so that they overlap the requests that precede a share. A write reports any error."""

        async def connect_worker(worker_index: int) -> None:
            with contextlib.suppress(CodedKMeansError):
                await self.get_worker(worker_index).connect()

        for index in worker_indexes:
            scope.start_task(connect_worker(index))

    async def get_cluster_status(self, *, fail_fast: bool = True, is_brief: bool = False) -> ClusterStatus:
        """Apply the revocations in the status. Ask again after a new one, which may be that of the coordinator.

        Whichever of the client and the coordinator has the earlier configuration first adopts the other's.
        """
        while True:
            status = await self.coordinator_pool.call(GetClusterStatus(is_brief), ClusterStatus, fail_fast=fail_fast)
            if self._apply_status(status):
                continue
            await self.follow_configuration(status.configuration_number)
            if not self._configurations or status.configuration_number == self.cluster.configuration_number:
                return status
            request = StoreConfiguration(encode_configuration(self.cluster))
            with contextlib.suppress(UnavailableError):  # A coordinator whose disk is full adopts it nevertheless.
                await self.coordinator_pool.call(request, Done, fail_fast=False)

    def _apply_status(self, status: ClusterStatus) -> bool:
        """Return whether `status` has a new revocation."""
        if status.configuration_number <= self.cluster.configuration_number:
            self.reported_groups = status.groups
        return self._revocations.add_ids(status.revocation_ids)

    async def confirm_cluster(self, *, fail_fast: bool = True, is_brief: bool = False) -> ClusterStatus:
        """As `get_cluster_status`, but raise InvalidInputError if the cluster file describes another cluster."""
        status = await self.get_cluster_status(fail_fast=fail_fast, is_brief=is_brief)
        self._check_settings(status)
        return status

    async def confirm_workers(self, worker_indexes: Sequence[int], shape_number: int) -> list[Peer]:
        """Return the recipients of one encoding under that shape. Those revoked before this call refuse to connect."""
        await self.confirm_cluster(fail_fast=False, is_brief=True)
        return self.get_recipients(worker_indexes, shape_number)

    def get_recipients(self, worker_indexes: Sequence[int], shape_number: int) -> list[Peer]:
        """As `confirm_workers`, for a caller that has just awaited `confirm_cluster`."""
        if shape_number != self.cluster.shape_number:  # Its T may be below an operator's members in a group (leak).
            raise ShapeReplacedError(
                f"the shares are for shape {shape_number}, which shape {self.cluster.shape_number} replaced"
            )
        self.cluster.check_members(worker_indexes)
        return [self._workers[index] for index in worker_indexes]

    @contextlib.asynccontextmanager
    async def watch_revocations(self) -> AsyncIterator[None]:
        """Poll every coordinator, so that a revoked one cannot conceal a revocation, and pending writes stop too."""
        first_statuses: dict[Peer, ClusterStatus | None] = {}

        async def poll_coordinator(coordinator: Peer) -> None:
            while True:
                status = None
                with contextlib.suppress(CodedKMeansError):
                    status, _ = await (await coordinator.connect()).call(GetClusterStatus(is_brief=True), ClusterStatus)
                    self._apply_status(status)
                first_statuses.setdefault(coordinator, status)
                scope.notify_waiters()
                await asyncio.sleep(REVOCATION_POLL_SECONDS)

        async with TaskScope() as scope:
            for index in (indexes := self.cluster.coordinator_indexes):
                scope.start_task(poll_coordinator(self.coordinators[index]))
            await scope.wait_until(lambda: len(first_statuses) == len(indexes), FIRST_POLL_TIMEOUT_SECONDS)
            for status in filter(None, first_statuses.values()):
                with contextlib.suppress(UnavailableError):
                    await self.follow_configuration(status.configuration_number)
                if status.configuration_number == self.cluster.configuration_number:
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
        if self._configurations:
            self._configurations.accept_configuration(self.cluster)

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
        for peer in self._workers + self.coordinators:
            peer.close()


def _update_peers(peers: list[Peer], network: Network, role: Role, addresses: tuple[str, ...]) -> None:
    for index, address in enumerate(addresses):
        if index < len(peers):
            peers[index].update_address(address)
        else:
            peers.append(Peer(network, address, Identity(role, str(index))))


def open_session(profile: Profile, timeout_seconds: float) -> Session:
    configurations = ProfileConfigurations(profile)
    cluster, network = configurations.open_network()
    return Session(cluster, network, timeout_seconds, get_revocation_path(profile.private_key), configurations)
