"""Records batches on the production workers, mesh and attempts, in virtual time.

The coordinator is reduced to its registry and a loop that repeats each batch until an attempt succeeds.
"""

import asyncio
import contextlib
from dataclasses import dataclass, field
from random import Random
from types import SimpleNamespace
from typing import NamedTuple
from unittest import mock

from msgspec.structs import replace

from coded_kmeans.api.config import ClusterConfig
from coded_kmeans.api.control import ConnectPeers, Decided, Failed, Plan
from coded_kmeans.api.objects import format_object_name
from coded_kmeans.coding.linear_checksum import contradicts_trailer, remove_trailer
from coded_kmeans.coordinator.scheduling.attempt import Attempt
from coded_kmeans.coordinator.scheduling.attempt_state import Success
from coded_kmeans.coordinator.state.cluster.registry import WorkerRegistry
from coded_kmeans.lloyd import assignment
from coded_kmeans.mpc.runtime.leader_load import LeaderPool
from coded_kmeans.mpc.runtime.session import PREFIX_BYTES, TAG_BYTES
from coded_kmeans.mpc.slices.messages import HEADER
from coded_kmeans.mpc.slices.program import SliceProgram
from coded_kmeans.planning.programs import build_program
from coded_kmeans.worker.attempt import WorkerAttempt
from tests.simulation.cluster import SimulatedCluster
from tests.simulation.scheduler import Scheduler
from tests.simulation.slicing import use_smallest_slices
from tests.slices.support import Batch, create_batch
from tests.support.protocol import FrameHeader

JOB_ID = "0" * 16
CLUSTER_COUNT = 2
START_SECONDS = 1.0
TIMEOUT_SECONDS = 200.0


class Transmission(NamedTuple):
    """A worker has sent a message, or has received it."""

    time: float
    is_receipt: bool
    sender: int
    receiver: int
    tag: bytes
    payload: bytes

    @property
    def header(self):
        """None unless the message is a frame of a run."""
        return FrameHeader(*HEADER.unpack(self.tag[PREFIX_BYTES:])) if len(self.tag) > TAG_BYTES else None


@dataclass
class AttemptRecord:
    plan: Plan
    program: SliceProgram
    transmissions: list = field(default_factory=list)
    decisions: list = field(default_factory=list)
    """Pairs of a time and a decision."""
    failures: list = field(default_factory=list)
    """The `Failed` messages of workers."""
    outputs: dict = field(default_factory=dict)
    """outputs[position][kind] is a stored object."""
    outcome: object = None
    ended_at: float | None = None

    def list_decisions(self, decision_type):
        return [decision for _, decision in self.decisions if isinstance(decision, decision_type)]


@dataclass
class History:
    batch: Batch
    attempts: dict[bytes, AttemptRecord] = field(default_factory=dict)
    pauses: list = field(default_factory=list)
    """The position, the start time and the end time of each."""

    @property
    def program(self):
        """Of the first attempt."""
        return next(iter(self.attempts.values())).program


def _build_slice_program(group, task):
    with mock.patch.object(assignment, "run_slices", wraps=assignment.run_slices) as run_slices:
        build_program(group, task)
    return run_slices.call_args.args[0]


def _create_mixed_batch(group, block_count, random):
    """Each cluster has a third of the rows or more, so that slices differ in their results."""
    while True:
        row_count = block_count * group.block_row_count - 1
        batch = create_batch(group, row_count, CLUSTER_COUNT, 1, 2, random.getrandbits(32))
        if 1 / 3 <= abs(batch.rows - batch.centers.T).argmin(axis=1).mean() <= 2 / 3:
            return batch


class RecordedCluster(SimulatedCluster):
    """One group. `on_send` gets a sender and a tag after each hop, and `on_decision` each broadcast decision."""

    def __init__(self, group, block_count, seed=0, attempt_limit=2**32):
        random = Random(f"history {seed}")
        config = ClusterConfig(
            cluster_id="history",
            privacy_threshold=group.privacy_threshold,
            fault_threshold=group.fault_threshold,
            group_size=group.size,
            group_count=1,
            worker_addresses=tuple(f"worker-{index}:1" for index in range(group.size)),
            coordinator_addresses=("coordinator-0:1",),
        )
        network = {"latency_seconds": random.choice([0.001, 0.01]), "socket_buffer_bytes": random.choice([256, 65536])}
        scenario = SimpleNamespace(cluster=config, engine_counts=(0,), **network)
        super().__init__(Scheduler(random), scenario, is_verbose=False)
        batch = _create_mixed_batch(group, block_count, random)
        self.group, self.history, self._attempt_limit = group, History(batch), attempt_limit
        self.on_send = self.on_decision = lambda *_: None
        rows, centers = (format_object_name(JOB_ID, kind, 0) for kind in ("rows", "centers"))
        self._task = self._first_task = replace(batch.task, segments=(rows,), centers=centers)
        for position, disk in enumerate(self.disks):
            disk.objects |= {rows: batch.objects["rows"][position], centers: batch.objects["centers"][position]}

    def store_masks(self):
        """Give the first attempt stored masks."""
        batch = self.history.batch
        with use_smallest_slices():
            batch.prepare_masks()
        names = tuple(format_object_name(JOB_ID, "mask", index) for index in range(len(batch.task.masks)))
        self._first_task = replace(self._task, masks=names, mask_format=batch.task.mask_format)

        async def write_objects(position):
            for name, source in zip(names, batch.task.masks, strict=True):
                await self.workers[position].service._store.write(name, batch.objects[source][position])

        for position, machine in enumerate(self.workers):
            machine.loop.create_task(write_objects(position))

    def run(self, batch_count=1, interval_seconds=0.0, on_finish=lambda: None):
        """Start a batch every `interval_seconds`. After the last success, call `on_finish` and record 2 s more."""
        scheduler = self.scheduler
        with self._patch_environment():
            scheduler.run_until(lambda: scheduler.now >= START_SECONDS)
            task = self.coordinators[0].loop.create_task(self._run_batches(batch_count, interval_seconds))
            scheduler.run_until(lambda: task.done() or scheduler.now > batch_count * interval_seconds + TIMEOUT_SECONDS)
            if task.done():
                task.result()
            else:
                scheduler.report_violation("the batches have not finished")
            on_finish()
            end_time = scheduler.now + 2
            scheduler.run_until(lambda: scheduler.now > end_time)
            for machine in self.machines:
                machine.kill()
        assert not scheduler.violations, scheduler.violations[0]
        return self.history

    async def _run_coordinator(self, machine, network):
        self.registry = WorkerRegistry(self.group.size)
        await network.listen(self.config.coordinator_addresses[0], self.registry.accept)
        connected_links = set()
        while True:
            for link in self.registry.links.values():
                if link not in connected_links:
                    connected_links.add(link)
                    link.send(ConnectPeers(tuple(range(self.group.size))))
            await self.registry.link_added.wait(1.0)

    async def _run_batches(self, batch_count, interval_seconds):
        leaders = LeaderPool()
        await asyncio.gather(*(self._run_batch(leaders, index * interval_seconds) for index in range(batch_count)))

    async def _run_batch(self, leaders, delay_seconds):
        await asyncio.sleep(delay_seconds)
        options = {"group_index": 0, "fence": 1, "workers": tuple(range(self.group.size)), "job_id": JOB_ID}
        for failure_count in range(self._attempt_limit):
            await asyncio.sleep(min(failure_count, 1))
            task = self._task if self.history.attempts else self._first_task
            attempt = Attempt(self.registry, self.group, task=task, leaders=leaders, **options)
            record = AttemptRecord(attempt.plan, _build_slice_program(self.group, task))
            self.history.attempts[attempt.plan.attempt_id] = record
            record.outcome = await attempt.run()
            record.ended_at = self.scheduler.now
            if record.outcome == Success():
                await attempt.wait_for_stragglers()
            attempt.end()
            if record.outcome == Success():
                break

    def _observe_frame(self, sender, receiver, header, payload):
        pass

    def _observe_write(self, worker_index, name, data):
        kind, attempt_id = name.partition("/")[2].split("-")
        if kind != "mask":
            assert not contradicts_trailer(name, memoryview(data))
            data = bytes(remove_trailer(memoryview(data)))
            self.history.attempts[bytes.fromhex(attempt_id)].outputs.setdefault(worker_index, {})[kind] = data

    def _record_send(self, attempt, tag, messages, stage):
        if attempt._is_active and not asyncio.get_running_loop().is_killed:
            sender, record = attempt.session.position, self.history.attempts[attempt.plan.attempt_id]
            record.transmissions += [
                Transmission(self.scheduler.now, False, sender, receiver, tag, bytes(payload))
                for receiver, payload in messages
            ]
            self.on_send(sender, tag)

    def _record_receipt(self, attempt, sender, tag, payload):
        receipt = Transmission(self.scheduler.now, True, sender, attempt.session.position, tag, b"")
        self.history.attempts[attempt.plan.attempt_id].transmissions.append(receipt)

    def _record_broadcast(self, attempt, message):
        if isinstance(message, Decided):
            self.history.attempts[message.attempt_id].decisions.append((self.scheduler.now, message.decision))
            self.on_decision(message.decision)

    def _record_failure(self, attempt, link, message):
        if isinstance(message, Failed):
            self.history.attempts[message.attempt_id].failures.append(message)

    @contextlib.contextmanager
    def _patch_environment(self):
        def observe_calls(owner, name, observe):
            method = getattr(owner, name)

            def observe_and_call(*arguments):
                observe(*arguments)
                return method(*arguments)

            return mock.patch.object(owner, name, observe_and_call)

        read_random_bytes = Random(self.scheduler.random.random()).randbytes
        with (
            mock.patch("os.urandom", read_random_bytes),
            mock.patch("secrets.token_bytes", read_random_bytes),
            use_smallest_slices(),
            observe_calls(WorkerAttempt, "send", self._record_send),
            observe_calls(WorkerAttempt, "receive", self._record_receipt),
            observe_calls(Attempt, "_broadcast", self._record_broadcast),
            observe_calls(Attempt, "_handle_message", self._record_failure),
        ):
            yield
