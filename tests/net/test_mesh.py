import asyncio

import pytest

from coded_kmeans.net import connection as tls_connection
from coded_kmeans.net import mesh
from coded_kmeans.net.interface import Identity
from coded_kmeans.net.mesh import Mesh

MAXIMUM_COMMITTED_BYTES = 288 * 2**10 + 100_008
"""What can no longer be discarded: one chunk of ciphertext, and the rest of a frame."""


class Worker:
    def __init__(self, harness, index, addresses):
        self.frames = []
        self.accepted = []
        self.is_reading = True
        self.address = addresses[index]
        self.network = harness.create_network("worker", str(index))
        self.mesh = Mesh(self.network, index, addresses, lambda *frame: self.frames.append(frame))

    def accept_connection(self, connection):
        self.accepted.append(connection)
        if self.is_reading:
            self.mesh.accept(connection)

    def resume_reading(self):
        for connection in self.accepted:
            self.mesh.accept(connection)

    def close(self):
        self.listener.close()
        self.mesh.close()


async def start_worker(harness, index, addresses):
    worker = Worker(harness, index, addresses)
    worker.listener = await worker.network.listen(worker.address, worker.accept_connection)
    harness.resources.append(worker)
    return worker


async def start_workers(harness, count):
    addresses = [harness.reserve_address() for _ in range(count)]
    return addresses, [await start_worker(harness, index, addresses) for index in range(count)]


async def start_stalled_receivers(harness, count):
    """Return workers that do not read yet, and a sender that is connected to them."""
    _, (*receivers, sender) = await start_workers(harness, count + 1)
    for receiver in receivers:
        receiver.is_reading = False
    sender.mesh.maintain(range(count))
    await harness.wait_until(lambda: len(sender.mesh.get_connected_peers()) == count)
    await harness.wait_until(lambda: all(receiver.accepted for receiver in receivers))
    return receivers, sender


def test_hop_is_discarded_by_peer_and_key_prefix_and_sent_by_priority(harness):
    @harness.run_test
    async def _():
        receivers, sender = await start_stalled_receivers(harness, 2)
        sender.mesh.send_hop(b"bulk", [(index, bytes(20_000_000)) for index in range(2)])
        for header, priority in [(b"c1", 3), (b"b1", 2), (b"a1", 1), (b"b2", 2), (b"a2", 1), (b"c2", 3), (b"d1", 0)]:
            sender.mesh.send_hop(header, [(index, bytes([index])) for index in range(3)], header, priority)
        sender.mesh.discard(b"b1", [1, 2])
        sender.mesh.discard(b"d")
        sender.mesh.discard(b"a1-longer-than-the-key")
        for receiver in receivers:
            receiver.resume_reading()
        await harness.wait_until(lambda: all(each.frames and each.frames[-1][1] == b"c2" for each in receivers))
        assert [header for _, header, _ in receivers[0].frames] == b"bulk a1 a2 b1 b2 c1 c2".split()
        assert [header for _, header, _ in receivers[1].frames] == b"bulk a1 a2 b2 c1 c2".split()
        for index, worker in enumerate([*receivers, sender]):
            assert worker.frames[-1][2] == bytes([index])
        assert len(sender.frames) == 7


def test_all_to_all_uses_one_connection_per_pair(harness, monkeypatch):
    monkeypatch.setattr(mesh, "FALLBACK_DIAL_DELAY_SECONDS", 30.0)

    @harness.run_test
    async def _():
        _, workers = await start_workers(harness, 5)
        for sender_index, worker in enumerate(workers):
            worker.mesh.maintain(range(5))
            for receiver_index in range(5):
                payload = bytearray([sender_index, receiver_index])
                worker.mesh.send(receiver_index, b"header", memoryview(payload), b"key")
                payload.clear()
        await harness.wait_until(lambda: all(len(worker.frames) == 5 for worker in workers))
        for index, worker in enumerate(workers):
            assert sorted(worker.frames) == [(sender, b"header", bytes([sender, index])) for sender in range(5)]
            assert worker.mesh.get_connected_peers() == [peer for peer in range(5) if peer != index]
            assert worker.mesh.sent_bytes == 4 * (8 + 6 + 2)
        assert sum(len(worker.accepted) for worker in workers) == 10


def test_frames_wait_for_a_late_peer_unless_discarded(harness, caplog):
    caplog.set_level("DEBUG", mesh.__name__)

    @harness.run_test
    async def _():
        addresses = [harness.reserve_address() for _ in range(2)]
        sender = await start_worker(harness, 0, addresses)
        for key in (b"a", b"b", b"c"):
            sender.mesh.send(1, key, b"", key)
        await harness.wait_until(lambda: "cannot connect to worker 1" in caplog.text)
        sender.mesh.discard(b"b")
        receiver = await start_worker(harness, 1, addresses)
        await harness.wait_until(lambda: len(receiver.frames) == 2)
        assert receiver.frames == [(0, b"a", b""), (0, b"c", b"")]
        assert sender.mesh.sent_bytes == 18


def test_sent_bytes_excludes_frames_discarded_from_a_connection(harness):
    @harness.run_test
    async def _():
        (receiver,), sender = await start_stalled_receivers(harness, 1)
        for _ in range(100):
            sender.mesh.send(0, b"", bytes(100_000), b"key")
        connection = sender.mesh._peers[0].get_link().connection
        assert connection.queued_bytes > 50 * 100_000
        sender.mesh.discard(b"key")
        assert connection.queued_bytes <= MAXIMUM_COMMITTED_BYTES
        sender.mesh.send(0, b"last", b"", None)
        receiver.resume_reading()
        await harness.wait_until(lambda: (1, b"last", b"") in receiver.frames)
        assert len(receiver.frames) < 50
        assert sender.mesh.sent_bytes == sum(8 + len(header) + len(payload) for _, header, payload in receiver.frames)


@pytest.mark.parametrize("sender_indexes", [(0,), (1,), (0, 1)])
def test_connection_is_replaced_before_its_key_limit_without_losing_a_frame(harness, monkeypatch, sender_indexes):
    monkeypatch.setattr(mesh, "REPLACEMENT_BYTES", 2**20)
    monkeypatch.setattr(mesh, "MAXIMUM_REDIAL_DELAY_SECONDS", 0.05)

    @harness.run_test
    async def _():
        _, workers = await start_workers(harness, 2)
        workers[1].mesh.maintain([0])
        await harness.wait_until(workers[0].mesh.get_connected_peers)
        headers = []
        while len(workers[0].accepted) < 5:
            # Each burst exceeds the socket buffers, so frames are queued on a connection while it is replaced.
            for _ in range(100):
                headers.append(len(headers).to_bytes(4))
                for index in sender_indexes:
                    workers[index].mesh.send(1 - index, headers[-1], bytes(100_000), priority=len(headers) % 3)
            await harness.wait_until(
                lambda: all(len(workers[1 - i].frames) > len(headers) - 90 for i in sender_indexes)
            )
        await harness.wait_until(lambda: all(len(workers[1 - i].frames) >= len(headers) for i in sender_indexes))
        for index in sender_indexes:
            assert sorted(header for _, header, _ in workers[1 - index].frames) == headers
        await harness.wait_until(lambda: sum(not each.is_closed for each in workers[0].accepted) == 1)
        assert workers[1].accepted == []


def test_connection_that_cannot_be_replaced_stays_in_use_until_its_key_limit(harness, monkeypatch):
    monkeypatch.setattr(mesh, "REPLACEMENT_BYTES", 1000)
    monkeypatch.setattr(tls_connection, "MAXIMUM_CONNECTION_BYTES", 10_500)

    @harness.run_test
    async def _():
        _, (receiver, sender) = await start_workers(harness, 2)
        sender.mesh.maintain([0])
        await harness.wait_until(sender.mesh.get_connected_peers)
        receiver.listener.close()
        for frame_count in range(1, 11):
            sender.mesh.send(0, b"", bytes(1000))
            await harness.wait_until(lambda count=frame_count: len(receiver.frames) == count)
        sender.mesh.send(0, b"", bytes(1000))
        await harness.wait_until(lambda: not sender.mesh.get_connected_peers())
        assert len(receiver.frames) == 10


@pytest.mark.parametrize("restarted_index", [0, 1])
def test_maintained_peer_is_redialed_after_a_restart(harness, monkeypatch, restarted_index):
    monkeypatch.setattr(mesh, "FALLBACK_DIAL_DELAY_SECONDS", 0.1)

    @harness.run_test
    async def _():
        addresses, workers = await start_workers(harness, 2)
        survivor = workers[1 - restarted_index]
        survivor.mesh.maintain([restarted_index])
        await harness.wait_until(survivor.mesh.get_connected_peers)
        workers[restarted_index].close()
        await harness.wait_until(lambda: not survivor.mesh.get_connected_peers())
        restarted = await start_worker(harness, restarted_index, addresses)
        await harness.wait_until(restarted.mesh.get_connected_peers)
        survivor.mesh.send(restarted_index, b"header", b"", None)
        await harness.wait_until(lambda: restarted.frames)


def test_duplicate_connections_receive_on_both_and_send_on_the_newest(harness):
    @harness.run_test
    async def _():
        addresses, (worker, peer) = await start_workers(harness, 2)
        older, newer = [
            harness.start_endpoint(await peer.network.connect(addresses[0], Identity("worker", "0"))) for _ in range(2)
        ]
        older.connection.send(b"older")
        newer.connection.send(b"newer")
        await harness.wait_until(lambda: len(worker.frames) == 2)
        worker.mesh.send(1, b"first", b"", None)
        await harness.wait_until(lambda: newer.frames)
        worker.mesh.close()
        await harness.wait_until(lambda: older.close_count and newer.close_count)
        assert older.frames == []


@pytest.mark.parametrize("identity", [("holder", "1"), ("worker", "0"), ("worker", "2"), ("worker", "-1")])
def test_connection_from_anyone_but_another_worker_is_closed(harness, identity):
    @harness.run_test
    async def _():
        addresses, (worker, _) = await start_workers(harness, 2)
        connection = await harness.create_network(*identity).connect(addresses[0], Identity("worker", "0"))
        client = harness.start_endpoint(connection)
        connection.send(b"header")
        await harness.wait_until(lambda: client.close_count)
        assert (worker.frames, worker.mesh.get_connected_peers()) == ([], [])


def test_peer_that_closes_each_connection_is_redialed_with_backoff(harness):
    @harness.run_test
    async def _():
        _, (closing_worker, worker) = await start_workers(harness, 2)
        closing_worker.mesh.close()
        worker.mesh.maintain([0])
        start_time = asyncio.get_running_loop().time()
        await harness.wait_until(lambda: len(closing_worker.accepted) >= 5)
        assert asyncio.get_running_loop().time() - start_time > 0.7
