"""The native frame parser and I/O threads, against Python's `ssl` as an independent peer."""

import asyncio
import contextlib
import os
import socket
import subprocess
import sys
import threading

import numpy as np
import psutil
import pytest
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st

from coded_kmeans.net import connection
from coded_kmeans.net.addresses import parse_address
from coded_kmeans.net.framing import FRAME_PREFIX
from coded_kmeans.net.handshake import PREAMBLE, PREAMBLE_MAGIC, PROTOCOL_VERSION
from coded_kmeans.net.interface import MAXIMUM_HEADER_BYTES
from coded_kmeans.net.tls import create_ssl_context
from tests.support.framing import encode_frame

PAYLOAD_LIMIT = 5000
EXIT_UNDER_LOAD = """
import asyncio, sys
from coded_kmeans.net.interface import Identity
from coded_kmeans.net.tls import TlsNetwork

async def send_frames():
    network = TlsNetwork(*sys.argv[2:])
    await network.listen(sys.argv[1], lambda peer: peer.start(peer.send, lambda: None))
    client = await network.connect(sys.argv[1], Identity("worker", "0"))
    client.start(lambda *_: None, lambda: None)
    client.send(b"", bytes(200_000_000))

loop = asyncio.new_event_loop()
loop.run_until_complete(send_frames())
"""
payloads = st.binary(max_size=40) | st.integers(4090, PAYLOAD_LIMIT).map(
    lambda size: np.random.default_rng(size).bytes(size)
)
fragments = (
    st.builds(encode_frame, st.binary(max_size=40), payloads)
    | st.builds(FRAME_PREFIX.pack, st.integers(0, 9), st.integers(0, 2 * PAYLOAD_LIMIT))
    | st.binary(max_size=9)
)


@pytest.fixture(autouse=True)
def lower_payload_limit(monkeypatch):
    monkeypatch.setattr(connection, "MAXIMUM_CLIENT_PAYLOAD_BYTES", PAYLOAD_LIMIT)


def list_complete_frames(stream):
    frames = []
    while len(stream) >= FRAME_PREFIX.size:
        (header_bytes, payload_bytes), body = FRAME_PREFIX.unpack_from(stream), stream[FRAME_PREFIX.size :]
        if payload_bytes > PAYLOAD_LIMIT or len(body) < header_bytes + payload_bytes:
            break
        frames.append((body[:header_bytes], body[header_bytes : header_bytes + payload_bytes]))
        stream = body[header_bytes + payload_bytes :]
    return frames


async def connect_blocking_client(harness):
    """Return a blocking TLS socket after the handshake, and the server's connection, which is not started."""
    address, accepted = await harness.start_server()
    context = create_ssl_context(*harness.issue_certificate("holder", "1"))
    context.check_hostname = False

    def connect():
        client = context.wrap_socket(socket.create_connection(parse_address(address), timeout=60))
        harness.resources.append(client)
        client.sendall(PREAMBLE.pack(PREAMBLE_MAGIC, PROTOCOL_VERSION))
        client.recv(PREAMBLE.size)
        return client

    return await asyncio.to_thread(connect), await accepted.get()


def receive_stream(harness, write_stream):
    """Return the frames that the server delivers until its connection closes."""
    frames = []

    def write_and_shut_down(client):
        with contextlib.suppress(OSError):
            write_stream(client)
            client.shutdown(socket.SHUT_WR)

    @harness.run_test
    async def _():
        client, server = await connect_blocking_client(harness)
        server = harness.start_endpoint(server)
        await asyncio.to_thread(write_and_shut_down, client)
        await harness.wait_until(lambda: server.close_count)
        frames.extend(server.frames)

    return frames


@settings(deadline=None, max_examples=60, suppress_health_check=[HealthCheck.function_scoped_fixture])
@given(st.lists(fragments, max_size=12), st.integers(1, 12) | st.integers(1, 20_000))
def test_any_stream_yields_exactly_its_complete_and_valid_frames(harness, fragments, record_bytes):
    stream = b"".join(fragments)

    def write_records(client):
        for offset in range(0, len(stream), record_bytes):
            client.sendall(stream[offset : offset + record_bytes])

    assert receive_stream(harness, write_records) == list_complete_frames(stream)


@pytest.mark.parametrize("lengths", [(MAXIMUM_HEADER_BYTES + 1, 0), (0, PAYLOAD_LIMIT + 1), (2**32 - 1, 2**32 - 1)])
def test_oversized_frame_is_rejected_from_its_prefix(harness, caplog, lengths):
    assert receive_stream(harness, lambda client: client.sendall(FRAME_PREFIX.pack(*lengths))) == []
    assert f"header_bytes={lengths[0]} and payload_bytes={lengths[1]}" in caplog.text


def test_frame_at_the_limits_is_accepted(harness):
    frame = (bytes(MAXIMUM_HEADER_BYTES), bytes(PAYLOAD_LIMIT))
    assert receive_stream(harness, lambda client: client.sendall(encode_frame(*frame))) == [frame]


@pytest.mark.parametrize("record_header", [b"\x17\x03\x03\x00\x40", b"\x17\x03\x03\xff\xff", b"\x16\x03\x03\x00\x00"])
def test_invalid_tls_record_closes_the_connection(harness, caplog, record_header):
    def write_invalid_record(client):
        client.sendall(encode_frame(b"valid", b"") + FRAME_PREFIX.pack(0, 100))
        os.write(client.fileno(), record_header + bytes(range(200)))

    assert receive_stream(harness, write_invalid_record) == [(b"valid", b"")]
    assert "TLS error" in caplog.text


def test_payloads_are_aligned_and_outlive_their_connection(harness):
    @harness.run_test
    async def _():
        client, server = await harness.connect_pair()
        client, received = harness.start_endpoint(client).connection, []
        server.start(lambda _, payload: received.append(np.frombuffer(payload, np.uint64)), lambda: None)
        for header_bytes in range(17):
            client.send(bytes(header_bytes), np.arange(100 * header_bytes, dtype=np.uint64).tobytes())
        await harness.wait_until(lambda: len(received) == 17)
        client.close()
        server.close()
        assert all(values.flags.aligned and np.array_equal(values, np.arange(len(values))) for values in received)


def test_reading_stops_while_the_event_loop_is_blocked(harness, monkeypatch):
    monkeypatch.setattr(connection, "MAXIMUM_UNDELIVERED_BYTES", 2**20)
    frame, frame_count = encode_frame(bytes(2**20), b""), 64

    @harness.run_test
    async def _():
        client, server = await connect_blocking_client(harness)
        server = harness.start_endpoint(server)
        await asyncio.to_thread(client.sendall, frame)  # A large frame hands the connection to an I/O thread.
        await harness.wait_until(lambda: server.frames)
        sender = threading.Thread(target=client.sendall, args=[frame * frame_count])
        sender.start()
        sender.join(1)
        assert sender.is_alive()
        await harness.wait_until(lambda: len(server.frames) == 1 + frame_count)
        sender.join()


@pytest.mark.parametrize("header_bytes", [8, 400_000])
def test_sender_may_overwrite_its_payloads_while_the_socket_is_full(harness, core_count, header_bytes):
    """A frame is encrypted in place until the socket is full, which happens at some offset of one of them."""
    generator, sizes = np.random.default_rng(0), [0, 1, 20_000, 300_000, 20_000_000, 0, 300_000]
    frames = [(generator.bytes(header_bytes), generator.bytes(size)) for size in sizes]

    @harness.run_test
    async def _():
        network, (client, server) = harness.create_network("worker", "2"), await harness.connect_pair()
        harness.start_endpoint(client)
        for header, payload in frames:
            network.send_hop(header, [(client, buffer := bytearray(payload))], None, 0)
            buffer[:] = bytes(len(buffer))
        assert client.queued_bytes > 0
        receiver = harness.start_endpoint(server)
        await harness.wait_until(lambda: len(receiver.frames) == len(frames))
        assert receiver.frames == frames
        assert client.queued_bytes == 0


def test_only_a_process_with_one_core_writes_large_hops_on_the_event_loop(harness, core_count):
    @harness.run_test
    async def _():
        network, (client, server) = harness.create_network("worker", "2"), await harness.connect_pair()
        endpoints = [harness.start_endpoint(each) for each in (client, server)]
        network.send_hop(b"header", [(client, bytes(connection.SMALL_HOP_BYTES))], None, 0)
        assert (client.queued_bytes < connection.SMALL_HOP_BYTES) == (core_count == 1)
        await harness.wait_until(lambda: endpoints[1].frames)


def test_order_is_kept_while_small_and_large_hops_alternate(harness, core_count):
    """Each change of size moves the connection between the event loop's thread and an I/O thread."""
    generator = np.random.default_rng(0)
    sizes = np.where(generator.random(3000) < 0.1, 600_000, 50).tolist()
    expected = [(index.to_bytes(4), size) for index, size in enumerate(sizes)]

    @harness.run_test
    async def _():
        network, (client, server), echoes = harness.create_network("worker", "2"), await harness.connect_pair(), []
        server.start(lambda header, payload: network.send_hop(header, [(server, payload)], None, 0), lambda: None)
        client.start(lambda header, payload: echoes.append((header, len(payload))), lambda: None)
        for index, (header, size) in enumerate(expected):
            client.send(header, bytes(size))
            while index - len(echoes) > 8 and not client.is_closed:
                await asyncio.sleep(0)
        await harness.wait_until(lambda: len(echoes) == len(expected))
        assert echoes == expected


def test_io_threads_end_with_the_last_connection(harness):
    def list_thread_ids():
        return {thread.id for thread in psutil.Process().threads()}

    @harness.run_test
    async def _():
        connections, previous_ids = await harness.connect_pair(), list_thread_ids()
        for each in connections:
            harness.start_endpoint(each)
        io_thread_ids = list_thread_ids() - previous_ids
        assert len(io_thread_ids) == connection.IO_THREAD_COUNT
        connections[0].close()
        await harness.wait_until(lambda: io_thread_ids.isdisjoint(list_thread_ids()))


def test_process_exits_cleanly_while_io_threads_are_busy(harness):
    @harness.run_test
    async def _():
        arguments = [harness.reserve_address(), *harness.issue_certificate("worker", "0")]
        result = subprocess.run([sys.executable, "-c", EXIT_UNDER_LOAD, *arguments], capture_output=True, timeout=60)
        assert (result.returncode, result.stderr) == (0, b"")
