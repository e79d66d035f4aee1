import asyncio
import socket

import pytest
import uvloop

from coded_kmeans.cluster.certificates import CertificateAuthority
from coded_kmeans.net.connection import set_core_count
from coded_kmeans.net.interface import Identity
from coded_kmeans.net.tls import TlsNetwork


class Endpoint:
    """A started connection that records its frames and close callbacks."""

    def __init__(self, connection):
        self.connection = connection
        self.frames = []
        self.close_count = 0
        connection.start(lambda header, payload: self.frames.append((header, bytes(payload))), self._count_close)

    def _count_close(self):
        self.close_count += 1


class Harness:
    """One certificate authority and one event loop. Closes the listeners and connections that it created."""

    def __init__(self, directory, run_loop):
        self.directory = directory
        self.authority = CertificateAuthority.create("test")
        self.authority.save(directory / "ca.pem", directory / "ca.key")
        self.resources = []
        self._run_loop = run_loop
        self._reserved_sockets = []

    def run_test(self, test_function):
        async def run_and_close():
            try:
                await asyncio.wait_for(test_function(), 120)
            finally:
                for resource in self.resources + self._reserved_sockets:
                    resource.close()

        self._run_loop(run_and_close())

    def issue_certificate(self, role, name, authority=None):
        paths = (
            self.directory / "ca.pem",
            self.directory / f"{role}-{name}.pem",
            self.directory / f"{role}-{name}.key",
        )
        (authority or self.authority).issue(Identity(role, name), *paths[1:])
        return paths

    def create_network(self, role, name):
        return TlsNetwork(*self.issue_certificate(role, name))

    def reserve_address(self):
        """Bind a port without listening, so that no other test is given it."""
        reserved_socket = socket.socket()
        reserved_socket.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reserved_socket.bind(("127.0.0.1", 0))
        self._reserved_sockets.append(reserved_socket)
        return f"127.0.0.1:{reserved_socket.getsockname()[1]}"

    async def start_server(self):
        """Listen as worker 0. Return the address and a queue of accepted connections, which are not started."""
        address, accepted = self.reserve_address(), asyncio.Queue()

        def accept_connection(connection):
            self.resources.append(connection)
            accepted.put_nowait(connection)

        self.resources.append(await self.create_network("worker", "0").listen(address, accept_connection))
        return address, accepted

    async def connect_pair(self, client_role="worker"):
        address, accepted = await self.start_server()
        client = await self.create_network(client_role, "1").connect(address, Identity("worker", "0"))
        self.resources.append(client)
        return client, await accepted.get()

    start_endpoint = Endpoint

    @staticmethod
    async def wait_until(condition):
        async with asyncio.timeout(60):
            while not condition():
                await asyncio.sleep(0.005)


@pytest.fixture(params=[asyncio.run, uvloop.run], ids=["asyncio", "uvloop"])
def harness(request, tmp_path):
    return Harness(tmp_path, request.param)


@pytest.fixture(params=[1, 2], ids=["one core", "two cores"])
def core_count(request):
    """With one core, the event loop's thread moves every hop."""
    set_core_count(request.param)
    yield request.param
    set_core_count(2)
