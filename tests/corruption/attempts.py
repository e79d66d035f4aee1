"""Runs one task's attempts with one faulty worker, and compares what each worker stores with the exact result.

A worker that fails a check stops, but the others go on until they finish or stall. No coordinator ends the attempt,
so each worker's own checks must keep it from storing a wrong output.
"""

import asyncio
import contextlib
import functools
import gc
import random
import traceback
from dataclasses import dataclass
from types import SimpleNamespace
from unittest import mock

import numpy as np

from coded_kmeans.api.tasks import AssignTask, RepairTask, TransferPart, TransferTask, UpdateTask, ValidateTask
from coded_kmeans.coding.lagrange import get_code
from coded_kmeans.coding.rmfe import EMBED
from coded_kmeans.coordinator.scheduling.attempt_state import VERDICT_COUNT
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.prime import PRIME, PRIME_FIELD
from coded_kmeans.fields.random import RandomStream
from coded_kmeans.lloyd.layout import encode_centers
from coded_kmeans.lloyd.reference import Reference
from coded_kmeans.lloyd.release import ReleaseRule
from coded_kmeans.lloyd.validation import InvalidUploadError
from coded_kmeans.mpc.runtime.execution import run_program
from coded_kmeans.planning.programs import build_program
from coded_kmeans.worker.attempt import WorkerAttempt
from tests.corruption.factors import FactorMonitor
from tests.support.lloyd_cases import create_integer_case
from tests.support.protocol import Faults, Network
from tests.support.tasks import TaskRunner

CLUSTER_COUNT, FEATURE_COUNT, BLOCK_COUNT = 5, 6, 5
"""Enough values to fill every instance of a conversion code. An error in its padding would have no effect."""
SLICE_COUNT = 2
REPLY_BYTES = 256
"""The largest reshares and openings of a slice take several steps, as they do in a large batch."""
STALL_SECONDS = 0.3
"""Virtual time without a message after a failure. It exceeds the delay before pivots are reassigned."""


@contextlib.contextmanager
def seed_entropy(seed):
    generate_bytes = random.Random(seed).randbytes
    with mock.patch("os.urandom", generate_bytes), mock.patch("secrets.token_bytes", generate_bytes):
        yield


@contextlib.contextmanager
def fix_planning(group, uses_triple_products=False):
    """Make programs independent of the tuning. The planner would choose triple products only for many more clusters."""
    with (
        mock.patch("coded_kmeans.lloyd.sums.prefers_triple_products", lambda *_: uses_triple_products),
        mock.patch("coded_kmeans.mpc.masks.slicing._choose_slice_count", lambda *_: SLICE_COUNT),
        mock.patch("coded_kmeans.mpc.slices.primitives.MAXIMUM_HOP_BYTES", group.size * REPLY_BYTES),
    ):
        yield


class _MemoryStore:
    def __init__(self):
        self.objects = {}

    async def write(self, name, data):
        self.objects[name] = bytes(bytearray(data))

    async def read(self, name):
        return bytearray(self.objects[name])

    async def delete(self, names):
        for name in names:
            del self.objects[name]


class _IndependentNetwork(Network):
    """Workers fail one by one, and store their outputs by the code of `WorkerAttempt`."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.errors = {}
        self._message_count, self._last_message_time = 0, 0.0

    def get_stage(self, position):
        return self._sessions[position]._stage

    async def _run_worker(self, session, build_program):
        async def read_copies(names, is_required):
            return [(data := self.objects[name].get(session.position)) and bytearray(data) for name in names]

        store = _MemoryStore()
        try:
            async with asyncio.TaskGroup() as tasks:
                session.start_background_task, session.channel.read_objects = tasks.create_task, read_copies
                outputs = await run_program(build_program(self.group), session)
                session.enter_stage("store")
                for name, output in outputs.items():
                    await WorkerAttempt._store_output(SimpleNamespace(_store=store, session=session), name, output)
                self._results[session.position] = store.objects
                await asyncio.Event().wait()
        except ExceptionGroup as errors:
            self.errors[session.position] = errors.exceptions[0]
            self.stopped_positions.add(session.position)
            self._arbiter.load.live &= ~(1 << session.position)  # Other leaders take over its slices.

    def _list_pending_positions(self):
        if len(self.messages) > self._message_count:
            self._message_count, self._last_message_time = len(self.messages), self._loop.time()
        is_stalled = self._loop.time() - self._last_message_time > STALL_SECONDS
        return [] if is_stalled else super()._list_pending_positions()


@dataclass
class Failure:
    position: int
    error_type: type
    message: str
    functions: list
    """The names of the functions in the traceback."""
    suspect_position: int | None


@dataclass
class Attempt:
    outputs: dict
    """outputs[position][name] of the workers that finished."""
    failures: list
    """In the order in which they happened."""
    messages: list
    has_wrong_factor: bool
    """Whether a worker has sent a message that it computed from a wrong factor."""


class Scenario:
    """One task of a job, in `group`, of which `down_count` workers are stopped."""

    position_count = None

    def __init__(self, group, kind, down_count, max_delay_ticks=2):
        self.max_delay_ticks = max_delay_ticks
        self.group, self.kind, self.down_count = group, kind, down_count
        self.group_count = 2 if kind == "transfer" else 1
        generator = random.Random(f"{group} {kind}")
        positions = range(self.group_count * group.size)
        self.repair_target = generator.randrange(group.size) if "repair" in kind else None
        self.stopped_positions = frozenset(
            position
            for start in positions[:: group.size]
            for position in generator.sample(
                [each for each in range(start, start + group.size) if each != self.repair_target], down_count
            )
        )
        self.running_positions = [position for position in positions if position not in self.stopped_positions]
        with seed_entropy(kind), fix_planning(group):
            self._create_task()
        self.reference = self.run_attempt()
        assert not self.reference.failures

    def _create_task(self):
        """Store the inputs, and compute the plaintext of each output without the protocol."""
        rows = np.random.default_rng(0).integers(
            256, size=(BLOCK_COUNT * self.group.block_row_count - 3, FEATURE_COUNT)
        )
        case = create_integer_case(rows, rows[:CLUSTER_COUNT], 8, minimum_release_size=2)
        parameters, row_counts = case.job.parameters, [len(rows)]
        case.holder_rows[:] = [rows.astype(np.float64)]
        runner = TaskRunner(self.group, parameters)
        reference = Reference(parameters, case.job.initial_centers, holder_count=1)
        self.objects, self.layout = runner.objects, runner.layout
        (segment,), centers = runner.store_case(case)
        labels = reference.assign(case.holder_rows[0])
        totals = np.array(
            [[*rows[labels == label].sum(axis=0), (labels == label).sum()] for label in range(CLUSTER_COUNT)]
        )
        stored_totals = runner.store_shares(encode_centers(totals, self.group))
        reference.run_iteration(case.holder_rows)
        match self.kind:
            case kind if kind.endswith("assign"):
                self.task = AssignTask(parameters, (segment,), BLOCK_COUNT, centers, True, True)
                self.expected = {"labels": labels, "totals": totals}
            case "update":
                release = runner.store_shares(
                    encode_centers(np.pad(rows[:CLUSTER_COUNT], [(0, 0), (0, 1)]), self.group)
                )
                self.task = UpdateTask(parameters, len(rows), (stored_totals,), centers, release, ReleaseRule(2, 2))
                self.expected = {
                    "centers": reference.quantized_centers,
                    "release": reference.released_quantized_centers,
                }
            case "transfer":
                parts = TransferPart("totals", (stored_totals, stored_totals)), TransferPart("centers", (centers,))
                self.task = TransferTask(parameters, parts, 1)
                self.expected = {"totals": 2 * totals, "centers": case.job.initial_centers}
            case "validate":
                self.task = ValidateTask(parameters, (segment,), tuple(row_counts), ("validated",))
                self.expected = {"validated": self.objects[segment]}
            case _:
                if is_binary := self.kind == "binary repair":
                    secrets = BINARY_FIELD.sample(RandomStream(), self.group.slot_count, 50)
                    segment = runner.store_shares(
                        get_code(BINARY_FIELD, self.group).encode(EMBED[secrets], RandomStream())
                    )
                self.expected = {segment: dict(self.objects[segment])}
                element_count = len(self.objects[segment].pop(self.repair_target)) // (1 if is_binary else 8)
                senders = tuple(each for each in self.running_positions if each != self.repair_target)
                self.task = RepairTask(
                    is_binary, {segment: element_count}, (self.repair_target,), self.group.surplus_count, senders
                )

    def list_stages(self):
        """Return the stages of the batch, and those of its slices' exchanges."""
        stages = [operation.stage for operation in self._build_program(self.group).operations]
        return [*stages, *{message.stage for message in self.reference.messages}]

    def _build_program(self, group):
        return build_program(group, self.task)

    def run_attempt(self, memory=None, intercept_message=None, entropy_seed=0):
        """Attempts with the same `entropy_seed` send the same messages in the same order, unless there is a fault."""
        faults = Faults(max_delay_ticks=self.max_delay_ticks, stopped_positions=self.stopped_positions)
        network = _IndependentNetwork(self.group, 0, faults, self.group_count, self.position_count)
        network.objects = self.objects
        network.intercept_message = intercept_message or (lambda message: bytearray(message.payload))
        monitor = FactorMonitor(self.group)
        gc.disable()
        try:
            with (
                seed_entropy(entropy_seed),
                fix_planning(self.group, "triple" in self.kind),
                monitor.patch_followers(),
                memory.isolate_worker() if memory else contextlib.nullcontext(),
            ):
                if memory:
                    memory.get_stage = functools.partial(network.get_stage, memory.position)
                outputs = network.run(self._build_program)
            failures = [describe_failure(position, error) for position, error in network.errors.items()]
            return Attempt(outputs, failures, network.messages, monitor.has_wrong_factor(network.messages))
        finally:
            if memory:
                memory.get_stage = None
            del network
            gc.collect(0)
            gc.enable()

    def is_exact(self, attempt):
        """Return whether every stored output is a share of the expected plaintext, and no valid upload is refused."""
        if sum(failure.error_type is InvalidUploadError for failure in attempt.failures) >= VERDICT_COUNT:
            return False
        for name, expected in self.expected.items():
            shares = self._collect_shares(attempt, name)
            if isinstance(expected, dict):
                is_exact = shares.items() <= expected.items()
            elif len(shares) < self.group.decoding_count:
                is_exact = shares.items() <= self._collect_shares(self.reference, name).items()
            else:
                is_exact = self._has_plaintext(name, shares, np.ravel(expected))
            if not is_exact:
                return False
        return True

    def is_complete(self, attempt):
        """Return whether every running worker has stored each output that is its own."""
        names = {position: set(outputs) for position, outputs in attempt.outputs.items()}
        if self.repair_target is not None:
            holders = [self.repair_target]
        else:
            holders = self.running_positions[-(self.group.size - self.down_count) :]
        return not attempt.failures and all(names.get(position) == set(self.expected) for position in holders)

    def _collect_shares(self, attempt, name):
        return {
            position % self.group.size: outputs[name]
            for position, outputs in attempt.outputs.items()
            if name in outputs
        }

    def _has_plaintext(self, name, shares, expected):
        code = get_code(BINARY_FIELD if name == "labels" else PRIME_FIELD, self.group)
        if not code.is_consistent(shares, self.group.degree):
            return False
        secrets = code.decode(shares, self.group.degree)
        if name == "labels":
            labels = self.layout.decode_labels(shares)[: len(expected)]
            return np.isin(secrets, EMBED).all() and np.array_equal(labels, expected)
        is_canonical = all((np.frombuffer(share, np.uint64) < PRIME).all() for share in shares.values())
        decode = self.layout.decode_release if name == "release" else self.layout.decode_centers
        return is_canonical and (secrets == secrets[0]).all() and np.array_equal(decode(shares).ravel(), expected)


def describe_failure(position, error):
    functions = [frame.f_code.co_name for frame, _ in traceback.walk_tb(error.__traceback__)]
    return Failure(position, type(error), str(error), functions, getattr(error, "suspect_position", None))
