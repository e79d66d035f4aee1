"""The counters behind the status by site. tests/sites/ has the connections that deliver nothing."""

PAYLOAD_BYTES = 64 * 2**20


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
