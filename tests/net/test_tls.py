import asyncio
import os
import signal
import socket
import ssl
import sys
import time
import weakref
from pathlib import Path

import numpy as np
import pytest
from cryptography import x509

from coded_kmeans.cluster.certificates import CertificateAuthority
from coded_kmeans.errors import (
    CodedKMeansError,
    InvalidInputError,
    PermissionDeniedError,
    RefusedError,
    UnavailableError,
)
from coded_kmeans.net import connection, handshake, tls
from coded_kmeans.net.addresses import parse_address
from coded_kmeans.net.connection import MAXIMUM_CLIENT_PAYLOAD_BYTES
from coded_kmeans.net.framing import FRAME_PREFIX
from coded_kmeans.net.handshake import PREAMBLE, PREAMBLE_MAGIC, PROTOCOL_VERSION
from coded_kmeans.net.interface import MAXIMUM_PAYLOAD_BYTES, Identity
from coded_kmeans.net.peer_certificates import compute_identity_revocation_id, compute_key_revocation_id
from coded_kmeans.net.tls import TlsNetwork, create_ssl_context
from tests.support.framing import encode_frame

SERVER = Identity("worker", "0")
TCP_REPAIR = 19
CHUNK_BYTES = 256 * 2**10
VALID_PREAMBLE = PREAMBLE.pack(PREAMBLE_MAGIC, PROTOCOL_VERSION)
ECHO_SERVER = """
import asyncio, sys
from coded_kmeans.net.tls import TlsNetwork

async def serve():
    await TlsNetwork(*sys.argv[2:]).listen(sys.argv[1], lambda peer: peer.start(peer.send, lambda: None))
    print(flush=True)
    await asyncio.sleep(120)

asyncio.run(serve())
"""


def create_client_context(harness, role="worker"):
    context = create_ssl_context(*harness.issue_certificate(role, "1"))
    context.check_hostname = False
    return context


async def open_stream(harness, address, context):
    reader, writer = await asyncio.open_connection(*parse_address(address), ssl=context)
    harness.resources.append(writer)
    return reader, writer


async def read_until_closed(reader):
    try:
        return await reader.read()
    except OSError:
        return b""


def test_frames_arrive_in_order_in_both_directions(harness):
    @harness.run_test
    async def _():
        client, server = map(harness.start_endpoint, await harness.connect_pair("holder"))
        assert (client.connection.peer, server.connection.peer) == (SERVER, Identity("holder", "1"))
        sizes = [0, 1, 64, 16384 - 8, 16384, CHUNK_BYTES - 8, CHUNK_BYTES, 204800, 9_000_001, 0, 5]
        frames = [(os.urandom(header_size), os.urandom(size)) for header_size in (0, 36, 70000) for size in sizes]
        for header, payload in frames:
            client.connection.send(header, memoryview(payload))
            server.connection.send(header, bytearray(payload))
        await harness.wait_until(lambda: len(client.frames) == len(server.frames) == len(frames))
        assert client.frames == server.frames == frames
        await harness.wait_until(lambda: client.connection.queued_bytes == 0)


def test_frames_read_with_the_preamble_are_delivered(harness):
    @harness.run_test
    async def _():
        address, accepted = await harness.start_server()
        _, writer = await open_stream(harness, address, create_client_context(harness))
        writer.write(VALID_PREAMBLE + encode_frame(b"a", b"b") + encode_frame(b"", b""))
        server = harness.start_endpoint(await accepted.get())
        await harness.wait_until(lambda: server.frames == [(b"a", b"b"), (b"", b"")])
        ssl_object = writer.get_extra_info("ssl_object")
        assert ssl_object.version() == "TLSv1.3"
        assert not ssl_object.session.has_ticket


def test_close_callback_runs_once_on_each_side_and_never_synchronously(harness):
    @harness.run_test
    async def _():
        client, server = map(harness.start_endpoint, await harness.connect_pair())
        server.connection.close()
        server.connection.close()
        while not client.connection.is_closed:
            client.connection.send(b"header")
        client.connection.send(b"header")
        assert (client.close_count, server.close_count, client.connection.queued_bytes) == (0, 0, 0)
        await harness.wait_until(lambda: client.close_count and server.close_count)
        assert (client.close_count, server.close_count) == (1, 1)


def test_callback_exception_closes_the_connection_without_logging_its_message(harness, caplog):
    @harness.run_test
    async def _():
        client, server = await harness.connect_pair()
        client = harness.start_endpoint(client)
        server.start(lambda header, payload: int(header), lambda: None)
        client.connection.send(b"secret-value")
        await harness.wait_until(lambda: client.close_count)
        assert "ValueError" in caplog.text
        assert "secret-value" not in caplog.text


def test_paused_peer_stays_connected_and_its_frames_can_be_discarded(harness, monkeypatch):
    # An unanswered keepalive probe would close the connection after 2 seconds.
    for option in (socket.TCP_KEEPIDLE, socket.TCP_KEEPINTVL, socket.TCP_KEEPCNT):
        monkeypatch.setitem(tls.TCP_OPTIONS, option, 1)

    @harness.run_test
    async def _():
        address, network = harness.reserve_address(), harness.create_network("worker", "1")
        process = await asyncio.create_subprocess_exec(
            sys.executable, "-c", ECHO_SERVER, address, *harness.issue_certificate(*SERVER), stdout=-1
        )
        try:
            await process.stdout.readline()
            client = harness.start_endpoint(await network.connect(address, SERVER))
            process.send_signal(signal.SIGSTOP)
            connect_task = asyncio.create_task(network.connect(address, SERVER))
            matrix = np.ones((100, 200_000), np.uint8)
            for index in range(100):
                client.connection.send(bytes([index]), matrix[index].data, key=bytes([index % 2, index]))
            matrix[:] = 0
            matrix_reference = weakref.ref(matrix)
            del matrix
            assert matrix_reference() is None
            await asyncio.sleep(3)
            assert client.connection.queued_bytes > 18_000_000
            client.connection.discard(bytes([0]))
            assert 9_000_000 < client.connection.queued_bytes < 10_400_000
            process.send_signal(signal.SIGCONT)
            await harness.wait_until(lambda: client.frames and client.frames[-1][0] == bytes([99]))
            indexes = [header[0] for header, _ in client.frames]
            assert [index for index in indexes if index % 2 or index > 10] == list(range(1, 100, 2))
            assert all(payload == b"\x01" * 200_000 for _, payload in client.frames)
            harness.resources += [client.connection, await connect_task]
        finally:
            process.kill()
            await process.wait()


@pytest.mark.parametrize(
    ("role", "stream"),
    [
        ("worker", FRAME_PREFIX.pack(0, MAXIMUM_PAYLOAD_BYTES + 1)),
        ("holder", FRAME_PREFIX.pack(0, MAXIMUM_CLIENT_PAYLOAD_BYTES + 1)),
        ("admin", FRAME_PREFIX.pack(0, MAXIMUM_CLIENT_PAYLOAD_BYTES + 1)),
        ("worker", b"GET / HTTP/1.1\r\n\r\n"),
    ],
)
def test_oversized_frame_closes_the_connection(harness, role, stream):
    @harness.run_test
    async def _():
        address, accepted = await harness.start_server()
        reader, writer = await open_stream(harness, address, create_client_context(harness, role))
        writer.write(VALID_PREAMBLE + stream)
        server = harness.start_endpoint(await accepted.get())
        await read_until_closed(reader)
        assert (server.frames, server.connection.is_closed) == ([], True)


def test_connection_closes_before_its_key_reaches_the_usage_limit(harness, monkeypatch, caplog):
    assert connection.MAXIMUM_CONNECTION_BYTES < 2**24.5 * 2**14
    monkeypatch.setattr(connection, "MAXIMUM_CONNECTION_BYTES", 10_500)

    @harness.run_test
    async def _():
        client, server = map(harness.start_endpoint, await harness.connect_pair())
        for _ in range(11):
            client.connection.send(b"", bytes(1000))
        await harness.wait_until(lambda: client.close_count and server.close_count)
        assert len(server.frames) == 10
        assert "usage limit" in caplog.text


@pytest.mark.parametrize("revoked_side", ["client", "server"])
@pytest.mark.parametrize("id_index", [0, 1], ids=["key", "identity"])
def test_revocation_closes_and_refuses_connections(harness, revoked_side, id_index):
    @harness.run_test
    async def _():
        identities = {"client": Identity("holder", "a"), "server": SERVER}
        client, server = (harness.create_network(*identity) for identity in identities.values())
        address, accepted = harness.reserve_address(), []
        harness.resources.append(
            await server.listen(address, lambda peer: accepted.append(harness.start_endpoint(peer)))
        )
        outbound = harness.start_endpoint(await client.connect(address, SERVER))
        await harness.wait_until(lambda: accepted)
        role, name = identity = identities[revoked_side]
        certificate = x509.load_pem_x509_certificate((harness.directory / f"{role}-{name}.pem").read_bytes())
        ids = compute_key_revocation_id(certificate.serial_number), compute_identity_revocation_id(identity)

        (client if revoked_side == "server" else server).peer_certificates.add_revocations([ids[id_index]])
        await harness.wait_until(lambda: outbound.close_count and accepted[0].close_count)
        with pytest.raises(PermissionDeniedError, match="is revoked"):
            await client.connect(address, SERVER)
        assert len(accepted) == 1


def test_socket_options_do_not_depend_on_the_constants_of_python(harness, monkeypatch):
    monkeypatch.delattr(socket, "TCP_NOTSENT_LOWAT", raising=False)

    @harness.run_test
    async def _():
        for each in await harness.connect_pair():
            assert each._socket.getsockopt(socket.IPPROTO_TCP, tls.TCP_NOTSENT_LOWAT) == 256 * 2**10


def test_retransmission_timeout_is_limited_per_socket_and_not_per_host(harness):
    assert "rto_max" not in (Path(__file__).parents[2] / "deploy/90-coded-kmeans.conf").read_text()
    if not Path("/proc/sys/net/ipv4/tcp_rto_max_ms").exists():
        pytest.skip("TCP_RTO_MAX_MS needs Linux 6.15")

    @harness.run_test
    async def _():
        for each in await harness.connect_pair():
            assert each._socket.getsockopt(socket.IPPROTO_TCP, tls.TCP_RTO_MAX_MS) == 5000


def test_idle_connection_to_a_rebooted_host_closes_at_the_first_keepalive_probe(harness):
    @harness.run_test
    async def _():
        client, server = await harness.connect_pair("holder")
        client = harness.start_endpoint(client)
        # A delayed acknowledgement of the preamble would reveal the loss before the first probe.
        client.connection._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_QUICKACK, 1)
        try:
            # In repair mode, `close` sends no packet, as after a power loss.
            server._socket.setsockopt(socket.IPPROTO_TCP, TCP_REPAIR, 1)
        except PermissionError:
            pytest.skip("TCP_REPAIR needs CAP_NET_ADMIN")
        server.close()
        start_time = time.monotonic()
        await harness.wait_until(lambda: client.close_count)
        assert 1 < time.monotonic() - start_time < 15


def test_truncated_frame_is_not_delivered(harness):
    @harness.run_test
    async def _():
        address, accepted = await harness.start_server()
        _, writer = await open_stream(harness, address, create_client_context(harness))
        writer.write(VALID_PREAMBLE + encode_frame(b"header", b"payload")[:-1])
        server = harness.start_endpoint(await accepted.get())
        writer.close()
        await harness.wait_until(lambda: server.close_count)
        assert server.frames == []


def test_foreign_certificates_and_unexpected_identities_are_denied(harness):
    @harness.run_test
    async def _():
        address, accepted = await harness.start_server()
        foreign_authority, foreign_ca = CertificateAuthority.create("test"), harness.directory / "foreign.pem"
        foreign_authority.save(foreign_ca, harness.directory / "foreign.key")
        own_ca, *foreign_paths = harness.issue_certificate("holder", "a", foreign_authority)
        with pytest.raises(PermissionDeniedError, match="rejected the TLS handshake"):
            await TlsNetwork(own_ca, *foreign_paths).connect(address, SERVER)
        with pytest.raises(PermissionDeniedError, match="not valid under this cluster's CA"):
            await TlsNetwork(foreign_ca, *foreign_paths).connect(address, SERVER)
        with pytest.raises(PermissionDeniedError, match="worker '0', expected coordinator '0'"):
            await harness.create_network("holder", "a").connect(address, Identity("coordinator", "0"))
        with pytest.raises(UnavailableError):
            await harness.create_network("unknown-role", "a").connect(address, SERVER)
        assert accepted.empty()


@pytest.mark.parametrize("client_kind", ["plaintext", "tls12", "anonymous"])
def test_client_without_mutual_tls13_is_rejected(harness, client_kind):
    @harness.run_test
    async def _():
        address, accepted = await harness.start_server()
        context = None
        if client_kind == "tls12":
            context = create_client_context(harness)
            context.minimum_version = context.maximum_version = ssl.TLSVersion.TLSv1_2
        elif client_kind == "anonymous":
            context = ssl.create_default_context(cafile=harness.directory / "ca.pem")
            context.check_hostname = False
        try:
            reader, writer = await open_stream(harness, address, context)
        except OSError:
            pass
        else:
            writer.write(VALID_PREAMBLE)
            assert VALID_PREAMBLE not in await read_until_closed(reader)
        assert accepted.empty()


def test_version_mismatch_names_both_versions_on_both_sides(harness, caplog):
    other_preamble = PREAMBLE.pack(PREAMBLE_MAGIC, 99)
    expected_message = f"uses protocol version 99, but this process uses protocol version {PROTOCOL_VERSION}"

    async def send_other_preamble(reader, writer):
        await reader.readexactly(PREAMBLE.size)
        writer.write(other_preamble)
        harness.resources.append(writer)

    @harness.run_test
    async def _():
        address = harness.reserve_address()
        context = create_ssl_context(*harness.issue_certificate(*SERVER), server_side=True)
        harness.resources.append(await asyncio.start_server(send_other_preamble, *parse_address(address), ssl=context))
        with pytest.raises(RefusedError, match=expected_message):
            await harness.create_network("holder", "a").connect(address, SERVER)

        address, accepted = await harness.start_server()
        reader, writer = await open_stream(harness, address, create_client_context(harness))
        writer.write(other_preamble)
        assert await reader.readexactly(PREAMBLE.size) == VALID_PREAMBLE
        assert expected_message in caplog.text
        assert accepted.empty()


def test_silent_peer_times_out_during_the_handshake(harness, monkeypatch):
    monkeypatch.setattr(handshake, "HANDSHAKE_TIMEOUT_SECONDS", 0.1)

    @harness.run_test
    async def _():
        address, _ = await harness.start_server()
        reader, _ = await open_stream(harness, address, None)
        assert await read_until_closed(reader) == b""

        address = harness.reserve_address()
        harness.resources.append(
            await asyncio.start_server(lambda _, writer: harness.resources.append(writer), *parse_address(address))
        )
        with pytest.raises(UnavailableError, match="no response"):
            await harness.create_network("holder", "a").connect(address, SERVER)


def test_cancelled_connects_leak_no_file_descriptors(harness):
    @harness.run_test
    async def _():
        address, accepted = await harness.start_server()
        network = harness.create_network("holder", "a")
        descriptor_count = len(os.listdir("/dev/fd"))
        for iteration_count in range(12):
            task = asyncio.create_task(network.connect(address, SERVER))
            for _ in range(iteration_count):
                await asyncio.sleep(0)
            if not task.cancel():
                task.result().close()
        (await network.connect(address.replace("127.0.0.1", "localhost"), SERVER)).close()

        def has_no_new_descriptors():
            while not accepted.empty():
                accepted.get_nowait().close()
            return len(os.listdir("/dev/fd")) <= descriptor_count

        await harness.wait_until(has_no_new_descriptors)


def test_configuration_errors_name_the_value(harness):
    @harness.run_test
    async def _():
        network, unused_address = harness.create_network("holder", "a"), harness.reserve_address()
        with pytest.raises(UnavailableError, match=unused_address):
            await network.connect(unused_address, SERVER)
        used_address, _ = await harness.start_server()
        with pytest.raises(CodedKMeansError, match=f"cannot listen on {used_address}"):
            await network.listen(used_address, print)
        with pytest.raises(InvalidInputError, match=r"missing\.pem"):
            TlsNetwork(*[harness.directory / "missing.pem"] * 3)


@pytest.mark.parametrize("address", ["", "host", ":1", "host:", "host:-1", "host:65536"])
def test_invalid_address_is_rejected(address):
    with pytest.raises(InvalidInputError, match="host:port"):
        parse_address(address)
