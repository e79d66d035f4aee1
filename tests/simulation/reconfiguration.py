"""A simulated cluster on which the production `Reconfiguration` runs. Signatures and files are stubs."""

import asyncio
import functools
from contextlib import contextmanager
from types import SimpleNamespace
from unittest import mock

from msgspec.structs import replace

from coded_kmeans.api.signed_configuration import encode_configuration, select_later_configuration
from coded_kmeans.client.async_client import AsyncClient
from coded_kmeans.client.connections.session import Session
from coded_kmeans.cluster.reconfiguration.plan import ChangeRequest
from coded_kmeans.cluster.reconfiguration.procedure import Reconfiguration
from coded_kmeans.coordinator.service import Coordinator
from coded_kmeans.errors import UnavailableError
from coded_kmeans.service.current_configuration import CurrentConfiguration
from coded_kmeans.worker.retirement import WorkerRetirement
from coded_kmeans.worker.service import Worker
from tests.simulation import recovery
from tests.simulation.disk import SimulatedDisk
from tests.simulation.metadata import SimulatedStore

CLIENT_CONFIGURATIONS = SimpleNamespace(
    profile=SimpleNamespace(create_routes=lambda cluster: {}),
    accept_configuration=lambda cluster: None,
    follow_if_later=lambda cluster, signed, source: select_later_configuration(cluster, signed, None, source),
)


class SimulatedConfiguration(CurrentConfiguration):
    """It stores a configuration at once, without a thread."""

    def _start_storing(self):
        self._store(self.cluster)
        self._stored_number = self.cluster.configuration_number


class ReconfigurableCluster(recovery.RecoveryCluster):
    """`config` stays the first configuration, and `signed` is the administrator's latest."""

    def __init__(self, *arguments):
        self.stored, self._running = {}, {}
        """By identity: the configuration on each process's disk, and the `CurrentConfiguration` and its event loop."""
        super().__init__(*arguments)
        self.signed, self.messages = self.config, []

    def _create_configuration(self, machine, network):
        """Make `network` refuse a peer with another number and pass on the later one, as a handshake does."""
        identity, connect = machine.identity, network.connect
        store = functools.partial(self.stored.__setitem__, identity)
        current = SimulatedConfiguration(self.stored.get(identity, self.config), "ca.crt", store)
        self._running[identity] = current, machine.loop

        async def connect_with_greetings(address, peer, lane=0):
            connection = await connect(address, peer, lane)
            sides = self._running[identity], self._running[peer]
            (earlier, loop), (later, _) = sorted(sides, key=lambda side: side[0].cluster.configuration_number)
            if earlier.signed != later.signed:
                connection.close()
                loop.call_soon(earlier.adopt_if_later, later.signed, "a peer")
                raise UnavailableError("the peer has another configuration")
            return connection

        network.connect, network.routes = connect_with_greetings, {}
        return current

    async def _run_worker(self, machine, network):
        index, current = int(machine.identity.name), self._create_configuration(machine, network)
        disk, address = self.disks[index], f"worker-{index}:1"

        async def serve():
            await Worker(current.cluster, index, network, disk, machine.get_wall_time, configuration=current).serve(
                address
            )

        async def erase_objects():
            disk.delete_durably(disk.list_names())

        await WorkerRetirement(machine.identity, current, erase_objects).run_worker(serve, network, address)
        await asyncio.Event().wait()

    async def _run_coordinator(self, machine, network):
        index, current = int(machine.identity.name), self._create_configuration(machine, network)
        store = SimulatedStore(self.database, self.fabric, network.loop, self._get_metadata_failure_probability)
        while True:
            machine.service = Coordinator(current.cluster, index, network, store, None, machine.get_wall_time, current)
            await current.run_until_adoption(machine.service.serve(f"coordinator-{index}:1"))

    async def _run_client(self, machine, network):
        arguments = self.config, network, machine.host.encode(), recovery.CLIENT_TIMEOUT_SECONDS
        async with AsyncClient(*arguments, configurations=CLIENT_CONFIGURATIONS) as client:
            self.clients[machine.identity.name] = client
            await asyncio.Event().wait()

    def deliver_configuration(self):
        """Give `signed` to coordinator 0, as a client of the administrator does."""
        current, loop = self._running[self.coordinators[0].identity]
        loop.call_soon(current.adopt_if_later, encode_configuration(self.signed), "a client")

    def allocate_addresses(self, count, _):
        return [f"worker-{len(self.signed.worker_addresses) + index}:1" for index in range(count)]

    def _start_added_workers(self, roster):
        for index in range(len(self.workers), len(roster.cluster.worker_addresses)):
            self.disks.append(SimulatedDisk(functools.partial(self._observe_write, index)))
            self.workers.append(self.add_machine("worker", str(index), self._run_worker))
            self.stored[self.workers[-1].identity] = roster.cluster
        return []

    def start_command(self, **options):
        """Return the command's machine. Its task ends with the change, and each restart repeats the command."""
        files = SimpleNamespace(
            is_local=False,
            load_authority=lambda: SimpleNamespace(sign_configuration=functools.partial(replace, signature="00")),
            check_etcd_authority=lambda cluster, roster: None,
            discard_revoked_keys=lambda revocation_ids: None,
            commit_configuration=functools.partial(setattr, self, "signed"),
            update_processes=self._start_added_workers,
            update_members=lambda roster, revocation_ids: [],
        )

        async def run_command(_, network):
            session = Session(self.signed, network, recovery.CLIENT_TIMEOUT_SECONDS, None, CLIENT_CONFIGURATIONS)
            await Reconfiguration(session, files, ChangeRequest(**options), (), self.messages.append).apply_change([])

        return self.add_machine("admin", "admin", run_command)


@contextmanager
def start_reconfigurable_cluster(seed, **options):
    with (
        mock.patch.object(recovery, "RecoveryCluster", ReconfigurableCluster),
        mock.patch("coded_kmeans.api.signed_configuration.check_signature"),
        recovery.start_recovery_cluster(seed, **options) as cluster,
        mock.patch("coded_kmeans.cluster.reconfiguration.roster.allocate_addresses", cluster.allocate_addresses),
    ):
        yield cluster
