"""The counters behind the status by site. tests/sites/ has the connections that deliver nothing."""

import ctypes
import socket
import struct

from coded_kmeans.net import connection, tls

PAYLOAD_BYTES = 64 * 2**20
SO_ATTACH_FILTER, BPF_RETURN, UNKNOWN_TCP_OPTION = 26, 6, 1000


def test_backlog_of_a_peer_that_does_not_read_is_delivered_later(harness):
    async def run_test():
        client, server = await harness.connect_pair()
        harness.start_endpoint(client)
        client.send(b"header", bytes(PAYLOAD_BYTES))
        await harness.wait_until(lambda: client.read_delivery_state().delivered_bytes > 2**14)
        state = client.read_delivery_state()
        assert state.backlog_bytes > PAYLOAD_BYTES // 2 and not state.is_silent
        harness.start_endpoint(server)
        await harness.wait_until(lambda: client.read_delivery_state().delivered_bytes > PAYLOAD_BYTES)
        await harness.wait_until(lambda: not client.read_delivery_state().backlog_bytes)
        assert client.read_delivery_state().delivered_bytes < 1.01 * PAYLOAD_BYTES

    harness.run_test(run_test)


def drop_received_packets(tcp_socket):
    return_zero = ctypes.create_string_buffer(struct.pack("HBBI", BPF_RETURN, 0, 0, 0))
    tcp_socket.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", 1, ctypes.addressof(return_zero)))


def test_only_a_connection_that_drops_all_packets_is_closed_without_the_kernel_option(harness, monkeypatch):
    monkeypatch.setattr(tls, "TCP_RTO_MAX_MS", UNKNOWN_TCP_OPTION)
    monkeypatch.setattr(connection, "SILENT_TIMEOUT_SECONDS", 1.0, raising=False)

    async def run_test():
        pairs = [await harness.connect_pair() for _ in range(3)]
        dropping, paused, idle = (harness.start_endpoint(client) for client, _ in pairs)
        drop_received_packets(pairs[0][1]._socket)
        dropping.connection.send(b"header")
        paused.connection.send(b"header", bytes(PAYLOAD_BYTES))
        await harness.wait_until(lambda: dropping.close_count)
        assert not paused.close_count and not idle.close_count

    harness.run_test(run_test)
