"""A seeded in-memory network on a virtual clock, which runs production sessions and the production arbiter."""

import asyncio
import contextvars
import random
import selectors
from dataclasses import dataclass
from types import SimpleNamespace
from typing import NamedTuple

import msgspec
import numpy as np

from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.mpc.conversion.pivot_agreement import PivotAssignment, PivotDecision
from coded_kmeans.mpc.masks.lockstep import add_with_masks
from coded_kmeans.mpc.runtime.arbiter import Arbiter
from coded_kmeans.mpc.runtime.execution import run_program
from coded_kmeans.mpc.runtime.messages import build_bitmap
from coded_kmeans.mpc.runtime.program import Program, Sharing
from coded_kmeans.mpc.runtime.session import PREFIX_BYTES, TAG_BYTES, ProtocolError, Session
from coded_kmeans.mpc.slices.messages import HEADER, REPLY
from coded_kmeans.mpc.slices.program import SliceProgram
from coded_kmeans.mpc.slices.runner import run_slices
from coded_kmeans.worker.pair_keys import PairKeys

TICK_SECONDS = 0.001
ARBITER_PERIOD_SECONDS = 0.005
LATE_DELIVERY_SECONDS = 0.3
TIMEOUT_SECONDS = 600.0
OPERATION_STAGE = "operation"
"""The stage of a program's operations, until it names one of its own."""
LOSS_TOLERANT_STAGES = {OPERATION_STAGE, "scores", "adders", "argmin", "one-hot", "sums", "count check", "division"}
LOSS_TOLERANT_STAGES |= {"exchange", "release", "result check", "mask check", "degree check", "verdict"}
"""Stages without an agreement. In the others a worker needs every agreed deal, so a dropped message arrives late."""

CURRENT_POSITION = contextvars.ContextVar("CURRENT_POSITION", default=None)
"""The position of the worker whose code is running."""


@dataclass(frozen=True)
class Faults:
    max_delay_ticks: int = 0
    duplicate_probability: float = 0.0
    drops_messages: bool = False
    """Each receiver loses the messages of S senders under each tag, stopped workers included.

    A leader loses all replies of S followers to a run. A follower needs every frame, so a dropped one arrives late.
    """
    pause_seconds: float = 0.0
    """The period after which another S workers of each group are paused."""
    stopped_positions: frozenset = frozenset()
    late_positions: tuple = ()
    """Named in the plan, and in every pivot assignment instead of the arbiter's choice."""


NO_FAULTS = Faults()
ALL_FAULTS = Faults(max_delay_ticks=4, duplicate_probability=0.1, drops_messages=True, pause_seconds=0.15)


class FrameHeader(NamedTuple):
    run_id: int
    step: int
    flags: int


@dataclass(frozen=True)
class Message:
    sender: int
    receiver: int
    tag: bytes
    stage: str
    conversion_count: int
    """The number of pivot decisions that the sender had received."""
    payload: bytes

    @property
    def frame_header(self):
        """None unless the message is a frame between a slice's leader and a follower."""
        return FrameHeader(*HEADER.unpack(self.tag[PREFIX_BYTES:])) if len(self.tag) > TAG_BYTES else None


def _is_reply(message):
    return (header := message.frame_header) is not None and header.flags == REPLY


def _tolerates_loss(message):
    return _is_reply(message) if message.frame_header else message.stage in LOSS_TOLERANT_STAGES


class _VirtualSelector(selectors.SelectSelector):
    now = 0.0

    def select(self, timeout=None):
        self.now += timeout
        return []


class _VirtualLoop(asyncio.SelectorEventLoop):
    """Advances its clock to the next timer whenever no task is runnable."""

    def __init__(self):
        self._virtual_selector = _VirtualSelector()
        super().__init__(self._virtual_selector)

    def time(self):
        return self._virtual_selector.now


class _MemoryChannel:
    def __init__(self, network, position):
        self._network, self._position = network, position
        self.keys, self.conversion_count = PairKeys(), 0

    def send(self, tag, messages, stage):
        for receiver, payload in messages:
            message = Message(self._position, receiver, bytes(tag), stage, self.conversion_count, bytes(payload))
            self._network.send_message(message)

    def report(self, report, is_urgent):
        self._network.send_report(self._position, report)

    def create_seed(self, receiver, tag):
        return self.keys.create_seed(self._network.plan, self._position, receiver, tag)

    def derive_seed(self, dealer, tag):
        return self.keys.derive_seed(self._network.plan, dealer, self._position, tag)

    def enter_stage(self, stage):
        pass

    async def compute(self, kernel, byte_count):
        return self._network.run_kernel(self._position, kernel)

    async def sleep(self, seconds):
        await asyncio.sleep(seconds)

    async def read_objects(self, names, is_required):
        return [self._network.objects[name].get(self._position) for name in names]


class Network:
    """Runs one attempt. The seed determines the schedule, which is independent of all payloads.

    `intercept_message(message)` returns the payload to deliver, or None to drop it. `on_decision(decision)` runs before
    a decision is broadcast. `should_suspend(message)` suspends the sender's output from that message on, and the
    attempt ends once every worker has finished or is suspended. `run_kernel(position, kernel)` runs a local
    computation. `objects[name][position]` is a stored share. If `on_error(position, error)` is set, a ProtocolError
    stops only its worker, and the attempt ends when no quorum is left.
    """

    def __init__(self, group, seed=0, faults=NO_FAULTS, group_count=1, position_count=None):
        self.group, self.faults = group, faults
        self.positions = range(position_count or group_count * group.size)
        incarnations = [position.to_bytes(8) for position in self.positions]
        self.plan = SimpleNamespace(attempt_id=bytes(16), workers=self.positions, incarnations=incarnations)
        self.stopped_positions = set(faults.stopped_positions)
        self.messages, self.reports, self.decisions = [], [], []
        self.intercept_message = lambda message: message.payload
        self.on_decision = lambda decision: None
        self.should_suspend = lambda message: False
        self.run_kernel = lambda position, kernel: kernel()
        self.on_error = None
        self.objects = {}
        self._random = random.Random(seed)
        self._arbiter = Arbiter(group)
        self._arbiter.load.live = ~build_bitmap(faults.stopped_positions)
        self._sessions, self._contexts, self._results = {}, {}, {}
        self._suspended_positions = set()
        self._due_callbacks, self._paused_callbacks = {}, {}
        self._dropped_senders = {}
        self._control_times = {}

    def run(self, build_program):
        """Return each worker's outputs by position and name. `build_program(group)` returns a Program."""
        with asyncio.Runner(loop_factory=_VirtualLoop) as runner:
            try:
                runner.run(self._run_attempt(build_program))
            except ExceptionGroup as errors:
                raise errors.exceptions[0] from None
        return dict(sorted(self._results.items()))

    def run_function(self, function, *inputs):
        """Return the shares of `function(*sharings)` by position, for the workers that hold them."""
        results = self.run(bind_function(function, *inputs))
        return {position: outputs["0"] for position, outputs in results.items() if outputs}

    def send_message(self, message):
        if message.sender in self._suspended_positions or self.should_suspend(message):
            self._suspended_positions.add(message.sender)
            return
        if message.sender in self.stopped_positions:
            return
        self.messages.append(message)
        is_dropped = self.faults.drops_messages and message.sender in self._choose_dropped_senders(message)
        payload = self.intercept_message(message)
        if payload is None or (is_dropped and _tolerates_loss(message)):
            return
        for _ in range(1 + (self._random.random() < self.faults.duplicate_probability)):
            delay = self._choose_delay() + LATE_DELIVERY_SECONDS * is_dropped
            self._schedule(delay, message.receiver, self._deliver_message, message, payload)

    def send_report(self, position, report):
        if position not in self.stopped_positions:
            self.reports.append((position, report))
            delay = self._choose_ordered_delay("report", position)
            self._call_later(delay, self._arbiter.record_report, position, report)

    def _choose_dropped_senders(self, message):
        key = message.frame_header.run_id if _is_reply(message) else message.tag, message.receiver
        if key not in self._dropped_senders:
            running = [sender for sender in range(self.group.size) if sender not in self.stopped_positions]
            self._dropped_senders[key] = self._random.sample(running, max(len(running) - self.group.quorum, 0))
        return self._dropped_senders[key]

    def _choose_delay(self):
        return TICK_SECONDS * (1 + int(self._random.random() * (1 + self.faults.max_delay_ticks)))

    def _choose_ordered_delay(self, *connection):
        """A connection to the coordinator delivers in order."""
        now = self._loop.time()
        time = max(now + self._choose_delay(), self._control_times.get(connection, 0) + 1e-6)
        self._control_times[connection] = time
        return time - now

    def _schedule(self, delay, position, *callback):
        self._call_later(delay, self._dispatch, position, *callback)

    def _call_later(self, delay, function, *arguments):
        """Callbacks of one time share a timer: a timer for each message would cost more than the protocol itself."""
        time = self._loop.time() + delay
        if time not in self._due_callbacks:
            self._due_callbacks[time] = []
            self._loop.call_at(time, self._run_due_callbacks, time)
        self._due_callbacks[time].append((function, arguments))

    def _run_due_callbacks(self, time):
        for function, arguments in self._due_callbacks.pop(time):
            function(*arguments)

    def _dispatch(self, position, *callback):
        if position in self._paused_callbacks:
            self._paused_callbacks[position].append(callback)
        elif position not in self.stopped_positions:
            self._contexts[position].run(*callback)

    def _deliver_message(self, message, payload):
        self._sessions[message.receiver].add_message(message.sender, message.tag, payload)

    def _deliver_keys(self, dealer):
        def deliver_key(receiver, header, key, _):
            if receiver in self._sessions:
                self._sessions[receiver].channel.keys.record_key(dealer, header, key)

        mesh = SimpleNamespace(send=deliver_key)
        self._sessions[dealer].channel.keys.send_keys(mesh, self.plan, dealer, self.group.size)

    def _deliver_decision(self, session, decision):
        session.channel.conversion_count += isinstance(decision, PivotDecision)
        session.add_decision(decision)

    def _rotate_pauses(self):
        resumed, self._paused_callbacks = self._paused_callbacks, {}
        for position, callbacks in resumed.items():
            for callback in callbacks:
                self._dispatch(position, *callback)
        for start in self.positions[:: self.group.size]:
            running = sorted(set(self.positions[start:][: self.group.size]) - self.stopped_positions)
            for position in self._random.sample(running, max(len(running) - self.group.quorum, 0)):
                self._paused_callbacks[position] = []
        self._loop.call_later(self.faults.pause_seconds, self._rotate_pauses)

    def _broadcast_decisions(self):
        responsive = set(range(self.group.size)).difference(self.stopped_positions, self._paused_callbacks)
        for decision in self._arbiter.decide(self._loop.time(), build_bitmap(responsive)):
            if isinstance(decision, PivotAssignment) and self.faults.late_positions:
                decision = msgspec.structs.replace(decision, late_positions=self.faults.late_positions)
            self.decisions.append(decision)
            self.on_decision(decision)
            for position, session in self._sessions.items():
                delay = self._choose_ordered_delay("decision", position)
                self._schedule(delay, position, self._deliver_decision, session, decision)

    async def _run_worker(self, session, build_program):
        outputs = await run_program(build_program(self.group), session, self.faults.late_positions)
        self._results[session.position] = {name: output.shares for name, output in outputs.items()}

    async def _report_errors(self, coroutine):
        try:
            await coroutine
        except ProtocolError as error:
            self.on_error(position := CURRENT_POSITION.get(), error)
            self.stopped_positions.add(position)

    def _list_pending_positions(self):
        if self.on_error and len(self.stopped_positions) > self.group.fault_threshold:
            return []
        return sorted(set(self.positions).difference(self.stopped_positions, self._suspended_positions, self._results))

    async def _run_attempt(self, build_program):
        self._loop = asyncio.get_running_loop()
        async with asyncio.TaskGroup() as task_group:

            def create_task(coroutine, **options):
                return task_group.create_task(self._report_errors(coroutine) if self.on_error else coroutine, **options)

            tasks = SimpleNamespace(create_task=create_task)
            for position in self.positions:
                if position not in self.stopped_positions:
                    context = self._contexts[position] = contextvars.copy_context()
                    context.run(CURRENT_POSITION.set, position)
                    channel = context.run(_MemoryChannel, self, position)
                    session = context.run(Session, self.group, position, bytes(32), channel, tasks)
                    self._sessions[position] = session
                    tasks.create_task(self._run_worker(session, build_program), context=context.copy())
            for position in self._sessions:
                self._deliver_keys(position)
            if self.faults.pause_seconds:
                self._rotate_pauses()
            while pending_positions := self._list_pending_positions():
                if self._loop.time() > TIMEOUT_SECONDS:
                    raise TimeoutError(f"positions {pending_positions} did not finish in {TIMEOUT_SECONDS} s")
                await asyncio.sleep(ARBITER_PERIOD_SECONDS)
                self._broadcast_decisions()
            for task in asyncio.all_tasks() - {asyncio.current_task()}:
                task.cancel()


class Input(NamedTuple):
    """shares[worker][...] of polynomials of `degree`. A worker's entry is None if it holds no shares."""

    shares: object
    degree: int


def add_input(program, values):
    """Return the sharing of an Input, or of shares[worker, ...] of degree D."""
    shares, degree = values if isinstance(values, Input) else (values, program.group.degree)
    shares = [shares.get(index) for index in range(program.group.size)] if isinstance(shares, dict) else shares
    example = next(each for each in shares if each is not None)

    async def provide_shares(session, _):
        return [shares[session.position] if session.position < len(shares) else None]

    sharing = Sharing(program, BINARY_FIELD if example.dtype == np.uint8 else PRIME_FIELD, degree, example.shape)
    program.add_operation(provide_shares, [], [sharing])
    return sharing


def bind_function(function, *inputs, uses_masks=False):
    """Return the builder of a program whose outputs "0", "1", ... are the results of `function(*sharings)`."""

    def add_function(program):
        return function(*[add_input(program, values) for values in inputs])

    def build_program(group):
        program = Program(group)
        program.stage = OPERATION_STAGE
        results = add_with_masks(program, add_function) if uses_masks else add_function(program)
        results = results if isinstance(results, tuple | list) else [] if results is None else [results]
        program.outputs = {str(index): sharing for index, sharing in enumerate(results)}
        return program

    return build_program


def bind_with_masks(function, *inputs):
    return bind_function(function, *inputs, uses_masks=True)


def wrap_in_slice(function):
    """Return a function of a batch's sharings that evaluates `function`, which has one result, in a single slice."""

    def run_in_slice(*inputs):
        program = SliceProgram(inputs[0].program, 1)
        return run_slices(program, [function(*map(program.load_whole, inputs))])[0][0]

    return run_in_slice


def bind_coroutine(run, reserve=lambda program: ()):
    """Return the builder of a program that runs `await run(session, step, *reserve(program))` and has no outputs."""

    def build_program(group):
        program = Program(group)
        program.stage, arguments = OPERATION_STAGE, reserve(program)

        async def run_operation(session, step):
            await run(session, step, *arguments)
            return []

        program.add_operation(run_operation, [], [])
        return program

    return build_program


def stop_first_pivot_owners(network, owner_count=1):
    """Make `owner_count` owners of the first pivot assignment crash after they are assigned. Return their list."""
    owners = []

    def stop_owners(decision):
        if isinstance(decision, PivotAssignment) and not owners:
            owners.extend(list(dict.fromkeys(decision.owners))[:owner_count])
            network.stopped_positions.update(owners)

    network.on_decision = stop_owners
    return owners
