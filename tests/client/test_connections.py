"""Transfers over slow, stalled and interrupted connections, and a client on several event loops."""

import asyncio
import contextlib
import socket

import numpy as np
import pytest
from msgspec.structs import replace

from coded_kmeans import AsyncClient, CodedKMeansError, InvalidInputError, UnavailableError
from coded_kmeans.api.messages import Encoding
from coded_kmeans.api.objects import compute_token
from coded_kmeans.api.upload_requests import BeginUpload
from coded_kmeans.api.worker_requests import ReadCenters
from coded_kmeans.net.addresses import parse_address
from tests.client.support import JOB_ID, create_rows
from tests.coordinator.support import start_cluster

TIMEOUT_SECONDS = 2.0
DELAY_SECONDS = 0.1


class WorkerProxy:
    """Relays the connections to the workers. Its attributes inject the faults."""

    def __init__(self):
        self.writers, self.stalled_writers = [], []
        self.chunk_bytes = None
        """If set, each direction of a connection moves this many bytes per DELAY_SECONDS."""
        self.closure_count = 0
        """This many connections are closed once they have carried 20,000 bytes in one direction."""

    def run_client(self, service, operation):
        async def run_operation():
            addresses = [await self._listen(address) for address in service.cluster.worker_addresses]
            cluster = replace(service.cluster, worker_addresses=tuple(addresses))
            async with service.connect_client(TIMEOUT_SECONDS, cluster=cluster) as client, asyncio.timeout(120):
                return await operation(client)

        with asyncio.Runner() as runner, contextlib.ExitStack() as self._listeners:
            return runner.run(run_operation())

    async def _listen(self, address):
        async def connect_worker(client_reader, client_writer):
            with contextlib.closing(client_writer), contextlib.suppress(OSError, asyncio.CancelledError):
                reader, writer = await asyncio.open_connection(*parse_address(address))
                await asyncio.gather(self._relay_bytes(client_reader, writer), self._relay_bytes(reader, client_writer))

        listener = await asyncio.start_server(connect_worker, parse_address(address)[0], 0, limit=1024)
        listener.sockets[0].setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        self._listeners.callback(listener.close)
        return "{}:{}".format(*listener.sockets[0].getsockname())

    async def _relay_bytes(self, reader, writer):
        self.writers.append(writer)
        byte_count = 0
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while data := await reader.read(1024):
                byte_count += len(data)
                if byte_count > 20_000 and self.closure_count:
                    self.closure_count -= 1
                    return
                while data and writer not in self.stalled_writers:
                    chunk = data[: self.chunk_bytes]
                    writer.write(chunk)
                    data = data[len(chunk) :]
                    if self.chunk_bytes:
                        await asyncio.sleep(DELAY_SECONDS * len(chunk) / self.chunk_bytes)


def test_download_continues_while_bytes_arrive(service):
    async def throttle_responses(_role, _index, request):
        if isinstance(request, ReadCenters):
            await barrier.wait()  # Every handshake has ended.
            proxy.chunk_bytes = (service.center_shares[0].nbytes + 50) // 40

    proxy, barrier, service.intercept_request = WorkerProxy(), asyncio.Barrier(8), throttle_responses
    result = proxy.run_client(service, lambda client: client.download(JOB_ID))
    np.testing.assert_array_equal(result.quantized_centers, service.quantized_centers)


def test_slow_upload_continues_after_its_connections_were_closed(service):
    proxy, rows = WorkerProxy(), create_rows(3000)
    proxy.chunk_bytes, proxy.closure_count = 1600, 8
    proxy.run_client(service, lambda client: client.upload(JOB_ID, rows))
    service.assert_committed_rows(rows)
    assert proxy.closure_count == 0


def test_upload_whose_connections_always_close_times_out(service):
    proxy = WorkerProxy()
    proxy.closure_count = 10**6
    with pytest.raises(UnavailableError, match="0 of 8 workers succeeded"):
        proxy.run_client(service, lambda client: client.upload(JOB_ID, create_rows(3000)))


@pytest.mark.parametrize("arguments", [("download", JOB_ID), ("upload", JOB_ID, create_rows(10))])
def test_stalled_connections_are_replaced_after_a_timeout(service, arguments):
    async def transfer_after_stall(client):
        await client.upload(JOB_ID, create_rows(5))
        proxy.stalled_writers = list(proxy.writers)
        with pytest.raises(UnavailableError, match="no response before the timeout"):
            await getattr(client, arguments[0])(*arguments[1:])
        await getattr(client, arguments[0])(*arguments[1:])

    proxy = WorkerProxy()
    proxy.run_client(service, transfer_after_stall)
    assert len(proxy.writers) > len(proxy.stalled_writers)


def test_later_requests_on_a_stalled_connection_are_no_progress_of_an_earlier_one(service):
    async def repeat_downloads(client):
        await client.upload(JOB_ID, create_rows(5))
        proxy.stalled_writers, downloads = list(proxy.writers), []
        while not (downloads and downloads[0].done()):
            assert len(downloads) < 20 * TIMEOUT_SECONDS / (2 * DELAY_SECONDS)
            downloads.append(asyncio.create_task(client.download(JOB_ID)))
            await asyncio.sleep(2 * DELAY_SECONDS)
        await asyncio.gather(*downloads, return_exceptions=True)
        await client.download(JOB_ID)

    proxy = WorkerProxy()
    proxy.run_client(service, repeat_downloads)


def test_upload_follows_a_replacement_of_workers(service):
    async def replace_worker(role, index, request):
        if isinstance(request, BeginUpload):
            plans.append(service.groups)
        if role == "worker" and len(set(plans)) == 1:  # The members of the first plan lack a quorum.
            service.groups = (tuple(reversed(range(8))),)
            await asyncio.Event().wait()

    plans, service.intercept_request = [], replace_worker
    assert service.run_client(lambda client: client.upload(JOB_ID, create_rows(5)), timeout_seconds=4).row_count == 5


@pytest.mark.parametrize("is_complete", [False, True])
def test_changed_rows_are_invalid_input_only_if_nothing_can_be_saved(service, is_complete):
    rows = create_rows(5)
    if is_complete:
        service.stored_encodings = {compute_token(0): Encoding("e" * 32, b"\xff")}
    with pytest.raises(CodedKMeansError, match="the rows changed") as raised:
        service.run_client(lambda client: client.upload(JOB_ID, rows, on_progress=lambda *_: rows.fill(0)))
    assert ("may be saved" in str(raised.value)) == is_complete == (raised.type is not InvalidInputError)


def test_asynchronous_client_works_on_successive_event_loops():
    async def list_jobs_concurrently():
        return await asyncio.gather(client.list_jobs(), client.list_jobs())

    with start_cluster() as cluster:
        client = AsyncClient.load_profile(cluster.directory / "profiles/a.toml", timeout_seconds=20)
        with contextlib.closing(client):
            for _ in range(3):
                assert asyncio.run(list_jobs_concurrently()) == [[], []]
