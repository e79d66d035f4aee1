"""Replaces the peers and the arbiter in the processes of the worker that benchmarks/loopback_worker.py starts.

Each frame that a peer would send is a copy of one of the worker's own, as in benchmarks/local_work.py. It takes the
production path, through a TLS connection whose other end the same mesh takes for that peer's. So each byte is
encrypted, sent, received and decrypted once, as in a real worker.
"""

import asyncio
import itertools
import operator

from local_work import POSITION, EchoChannel

from coded_kmeans.cluster.addresses import allocate_addresses
from coded_kmeans.net.interface import Identity
from coded_kmeans.net.mesh import Mesh
from coded_kmeans.worker import engine
from coded_kmeans.worker.attempt import WorkerAttempt


class LoopbackMesh(Mesh):
    """A frame for peer `index` returns as one from peer `-index`, modulo the worker count."""

    _connect_task = None

    def maintain(self, peer_indexes):
        self._connect_task = self._connect_task or asyncio.create_task(self._connect_pairs())

    def _start_dialing(self, peer):
        pass

    async def _connect_pairs(self):
        (address,), accepted, worker_count = allocate_addresses(1), asyncio.Queue(), len(self._addresses)
        listener = await self._network.listen(address, accepted.put_nowait)
        for index in range(1, worker_count // 2 + 1):
            ends = await self._network.connect(address, Identity("worker", "0")), await accepted.get()
            for connection, peer_index in zip(ends, (index, worker_count - index), strict=True):
                connection.peer = Identity("worker", str(peer_index))
                self.accept(connection)
        listener.close()


class LoopbackAttempt(WorkerAttempt):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self._echo = EchoChannel(self.session.group, {})
        self._echo.session, self._echo.copy_payload = self.session, lambda payload: payload

    def send(self, tag, messages, stage):
        answers = self._echo.create_answers(tag, dict(messages), stage)
        if len(answers) == 1 and answers[0][0] != POSITION:  # A follower sends its reply within its step.
            self._send_answers(answers, stage)
        elif answers:
            self._loop.call_soon(self._send_answers, answers, stage)

    def _send_answers(self, answers, stage):
        size = self.session.group.size
        for tag, hop in itertools.groupby(answers, operator.itemgetter(1)):
            super().send(tag, [(-sender % size, payload) for sender, _, payload in hop], stage)

    def report(self, report, is_urgent):
        super().report(report, is_urgent)
        self._echo.report(report, is_urgent)

    def derive_seed(self, dealer, tag):
        return None


engine.Mesh, engine.WorkerAttempt = LoopbackMesh, LoopbackAttempt
