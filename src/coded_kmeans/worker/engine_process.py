"""Engines as child processes. `python -m coded_kmeans.worker.engine_process` is the child.

A child has two Unix sockets to its worker process. One carries the messages, as an ordinary TLS connection. The other
carries the descriptors of accepted TCP sockets, before their handshake, so the worker needs only one port.
"""

import asyncio
import contextlib
import ctypes
import os
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path
from typing import cast

import msgspec
import psutil

from coded_kmeans.api.config import WorkerConfig
from coded_kmeans.net.connection import set_core_count, set_poll_interval
from coded_kmeans.net.interface import Connection, Identity, LaneSocket
from coded_kmeans.net.tls import TlsNetwork
from coded_kmeans.service.process import run_service
from coded_kmeans.worker.engine import Engine
from coded_kmeans.worker.engine_messages import ProcessUsage
from coded_kmeans.worker.engine_service import EngineService
from coded_kmeans.worker.heap import manage_heap, read_resident_bytes, retain_heap

PR_SET_PDEATHSIG = 1
"""From <linux/prctl.h>."""
OOM_SCORE_ADJUSTMENT = 1000
"""Without memory, the kernel kills an engine before any worker process."""
EXIT_POLL_SECONDS = 0.01


class _Arguments(msgspec.Struct):
    """The child's only command-line argument, as JSON. It has no secret."""

    name: str
    worker_pid: int
    descriptors: list[int]
    credential_paths: list[bytes]
    routes: dict[str, str]
    core_count: float


class ChildProcess:
    """Implements `EngineProcess`. Create it on the main thread: the child is killed when that thread ends."""

    def __init__(self, config: WorkerConfig, network: TlsNetwork, core_count: float, engine_index: int) -> None:
        self._network, self._identity = network, Identity("worker", str(config.index))
        with contextlib.ExitStack() as child_sockets, contextlib.ExitStack() as own_sockets:
            pairs = [socket.socketpair(type=each) for each in (socket.SOCK_STREAM, socket.SOCK_SEQPACKET)]
            self._message_socket, self._descriptor_socket = (own_sockets.enter_context(own) for own, _ in pairs)
            descriptors = [child_sockets.enter_context(child).fileno() for _, child in pairs]
            paths = list(map(os.fsencode, (config.ca_certificate, config.certificate, config.private_key)))
            name = f"worker {config.index} engine {engine_index}"
            arguments = _Arguments(name, os.getpid(), descriptors, paths, dict(network.routes), core_count)
            self._process = subprocess.Popen(
                [sys.executable, "-P", "-m", __name__, msgspec.json.encode(arguments).decode()],
                stdin=subprocess.DEVNULL,  # The worker's own is its locked pid file.
                pass_fds=descriptors,
                env={**os.environ, "OPENBLAS_NUM_THREADS": "1"},
            )
            own_sockets.pop_all()
        self._usage: tuple[object, ...] = ()
        self._message_socket.setblocking(False)
        self._descriptor_socket.setblocking(False)

    async def connect(self) -> Connection:
        return await self._network.connect_socket(self._message_socket, "its engine process", self._identity)

    def poll_is_active(self) -> bool:
        try:
            process = psutil.Process(self._process.pid)
            previous, self._usage = self._usage, (process.cpu_times(), process.num_ctx_switches())
            return self._usage != previous or process.status() == psutil.STATUS_RUNNING
        except psutil.Error:  # As under `hidepid`. The handshake has its own timeout.
            return True

    def pass_socket(self, lane: int, lane_socket: LaneSocket) -> None:
        with cast(socket.socket, lane_socket) as tcp_socket, contextlib.suppress(OSError):  # The peer dials again.
            socket.send_fds(self._descriptor_socket, [bytes([lane])], [tcp_socket.fileno()])

    async def kill(self) -> None:
        self._process.kill()
        self._descriptor_socket.close()
        while self._process.poll() is None:
            await asyncio.sleep(EXIT_POLL_SECONDS)


def _receive_socket(descriptor_socket: socket.socket, engine: Engine) -> None:
    data, descriptors, *_ = socket.recv_fds(descriptor_socket, 1, 1)
    if not data:
        asyncio.get_running_loop().remove_reader(descriptor_socket.fileno())
    for descriptor in descriptors:
        tcp_socket = socket.socket(fileno=descriptor)
        tcp_socket.setblocking(False)
        engine.accept_socket(data[0], tcp_socket)


async def _serve_worker(network: TlsNetwork, message_socket: socket.socket, descriptor_socket: socket.socket) -> None:
    message_socket.setblocking(False)
    connection = await network.accept(message_socket)
    service = EngineService(network, connection, lambda: ProcessUsage(time.process_time(), read_resident_bytes()))
    if await service.start():
        engine, budget_bytes = service.engine, service.cluster.worker_memory_budget_bytes
        set_poll_interval(service.get_poll_seconds)
        asyncio.get_running_loop().add_reader(descriptor_socket.fileno(), _receive_socket, descriptor_socket, engine)
        async with asyncio.TaskGroup() as tasks:
            heap_task = tasks.create_task(
                manage_heap(lambda: engine.sent_bytes, budget_bytes, lambda: service.other_resident_bytes)
            )
            await service.report_until_closed()
            heap_task.cancel()


def _run_engine(arguments: _Arguments) -> None:
    ctypes.CDLL(None).prctl(PR_SET_PDEATHSIG, ctypes.c_ulong(signal.SIGKILL))  # It also ends a hung or stopped engine.
    if os.getppid() != arguments.worker_pid:
        return
    retain_heap()
    set_core_count(arguments.core_count)
    with contextlib.suppress(OSError):
        Path("/proc/self/oom_score_adj").write_text(str(OOM_SCORE_ADJUSTMENT))
    ca_certificate, certificate, private_key = (Path(os.fsdecode(each)) for each in arguments.credential_paths)
    network = TlsNetwork(ca_certificate, certificate, private_key, routes=arguments.routes)
    sockets = [socket.socket(fileno=each) for each in arguments.descriptors]
    run_service(arguments.name, lambda: _serve_worker(network, *sockets))


if __name__ == "__main__":
    _run_engine(msgspec.json.decode(sys.argv[1], type=_Arguments))
