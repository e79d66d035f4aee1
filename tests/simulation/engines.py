"""The production `EngineService` as a simulated child process of a worker."""

import asyncio

from coded_kmeans.errors import UnavailableError
from coded_kmeans.net.interface import Identity
from coded_kmeans.worker.engine_service import EngineService
from tests.simulation.network import SimulatedConnection, SimulatedNetwork
from tests.simulation.scheduler import ProcessLoop

MAXIMUM_START_SECONDS = 0.5


class SimulatedEngineProcess:
    """Implements `EngineProcess`. Its connection to the worker process is in a fabric without faults."""

    def __init__(self, cluster, machine, index):
        self._cluster, self._worker_loop, self._machine = cluster, machine.loop, machine
        self.loop = ProcessLoop(cluster.scheduler, machine.host)
        machine.loop.children.append(self.loop)
        machine.engines[index] = self
        identity = Identity("engine", f"{machine.identity.name}.{index}")
        self._connection, remote = (
            SimulatedConnection(SimulatedNetwork(cluster.local_fabric, loop, identity), identity)
            for loop in (machine.loop, self.loop)
        )
        self._connection.remote, remote.remote = remote, self._connection
        self.service = EngineService(SimulatedNetwork(cluster.fabric, self.loop, machine.identity), remote)
        self._pending_sockets, self.is_started = [], False
        self.loop.create_task(self._serve_worker())

    async def _serve_worker(self):
        if await self.service.start():
            self.is_started = True
            self._accept_sockets()
            await self.service.report_until_closed()

    def _accept_sockets(self):
        while self.is_started and self._pending_sockets:
            self.service.engine.accept_socket(*self._pending_sockets.pop(0))

    async def connect(self):
        await asyncio.sleep(MAXIMUM_START_SECONDS * self._cluster.scheduler.random.random())
        if self.loop.is_killed or not self._machine.can_start_engines:
            raise UnavailableError("the engine process has exited")
        return self._connection

    def poll_is_active(self):
        return True

    def pass_socket(self, lane, lane_socket):
        if self.loop.is_killed:
            lane_socket.close()
        else:
            self._pending_sockets.append((lane, lane_socket))
            self.loop.call_soon(self._accept_sockets)

    def send_kill_signal(self):
        if not self.loop.is_killed:
            for fabric in (self._cluster.fabric, self._cluster.local_fabric):
                fabric.disconnect_process(self.loop, is_power_loss=False)
            while self._pending_sockets:
                self._pending_sockets.pop()[1].close()
            self.loop.kill()

    async def kill(self):
        if not self._worker_loop.is_killed:
            self._cluster.scheduler.call_later(0, self.send_kill_signal)
            await asyncio.sleep(0.01)
        self._connection.abort()
