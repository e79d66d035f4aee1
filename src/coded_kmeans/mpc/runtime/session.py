"""One worker's state within one attempt: tagged inboxes, the arbiter's decisions and background tasks.

Every message has a tag: a digest of the plan and of the final decisions so far, the index of its step, and its hop
within that step. A decoder reads one inbox, so it never mixes attempts, steps, or workers that disagree. Messages may
arrive before their step begins, in any order and more than once.
"""

import asyncio
import hashlib
from collections import defaultdict, deque
from collections.abc import Callable, Coroutine, Iterable, Sequence
from typing import Any, NamedTuple, Protocol, TypeAlias, TypeVar

import msgspec

from coded_kmeans.coding.group import POINT_COUNT, GroupParameters
from coded_kmeans.errors import CodedKMeansError
from coded_kmeans.fields.field import Array
from coded_kmeans.fields.random import RandomStream
from coded_kmeans.mpc.runtime.messages import INPUT_STEP, BlockedReport, Decision, Report, build_bitmap, encode_bitmap
from coded_kmeans.mpc.runtime.step_order import StepOrder

Payload: TypeAlias = bytes | bytearray | memoryview
FrameHandler: TypeAlias = Callable[[int, bytes, Payload], None]
"""Takes the sender, the header and the payload."""
Result = TypeVar("Result")

DIGEST_BYTES = 14
STEP_BYTES = 4
HOP_BYTES = 2
PREFIX_BYTES = DIGEST_BYTES + STEP_BYTES
TAG_BYTES = PREFIX_BYTES + HOP_BYTES
"""A longer tag ends with the header of a frame, which goes to its step's `FrameHandler` and to no inbox."""
BLOCKED_POLL_COUNT = 10


class ProtocolError(CodedKMeansError):
    """A check failed, so the attempt must be abandoned. It names a position, never a value or a syndrome (leak)."""

    def __init__(self, message: str, suspect_position: int | None = None, is_worker_fault: bool = False) -> None:
        """`is_worker_fault` says that no staged inputs can have caused the error."""
        super().__init__(message)
        self.suspect_position, self.is_worker_fault = suspect_position, is_worker_fault


class Channel(Protocol):
    """A worker's environment. Positions `0 .. n - 1` are the group; the further ones belong to a receiving group."""

    def send(self, tag: bytes, messages: Iterable[tuple[int, Payload]], stage: str) -> None:
        """Send payloads to positions without blocking."""

    def report(self, report: Report, is_urgent: bool) -> None:
        """Tell the arbiter. A report may be delayed unless it is urgent."""

    def create_seed(self, receiver: int, tag: bytes) -> bytes:
        """Return the secret seed of this worker's dealing to `receiver` under `tag`. Thread-safe."""

    def derive_seed(self, dealer: int, tag: bytes) -> bytes | None:
        """Return the seed that `dealer` creates for this worker under `tag`, if their key has arrived."""

    def enter_stage(self, stage: str) -> None:
        """Attribute the time from now on to `stage`."""

    async def compute(self, kernel: Callable[[], Result], byte_count: int) -> Result:
        """Run `kernel`, which touches about `byte_count` bytes."""

    async def sleep(self, seconds: float) -> None:
        """Return after `seconds`."""

    async def read_objects(self, names: Sequence[str], is_required: bool) -> Sequence[Payload | None]:
        """Return this worker's shares of stored objects. For one that it lacks, wait for a repair, or return None."""


class Step(NamedTuple):
    """The context of an operation's messages, fixed when the operation begins."""

    number: int
    prefix: bytes
    stage: str
    first_hop: int = 0
    """Concurrent exchanges of one step have different hop numbers."""

    def get_tag(self, hop: int) -> bytes:
        """Return the tag of the messages of `hop`."""
        return self.prefix + (self.first_hop + hop).to_bytes(HOP_BYTES)


def get_step_number(tag: bytes) -> int:
    """Return the number of the step that `tag` belongs to."""
    return int.from_bytes(tag[DIGEST_BYTES:-HOP_BYTES])


class Inbox:
    """The first message of each sender under one tag."""

    def __init__(self) -> None:
        self.messages: dict[int, Payload] = {}
        self.is_open = True
        self.awaited_count = self.blocked_poll_count = 0
        self._on_message: Callable[[int], None] | None = None

    def add(self, sender: int, payload: Payload) -> None:
        """Keep `payload` unless the inbox is closed or has a message from `sender`."""
        if self.is_open and sender not in self.messages:
            self.messages[sender] = payload
            if self._on_message:
                self._on_message(sender)

    def watch(self, on_message: Callable[[int], None]) -> None:
        """Call `on_message` for each sender, past and future. Replaces the previous watcher."""
        self._on_message = on_message
        for sender in list(self.messages):
            on_message(sender)

    async def wait_for_count(self, count: int) -> None:
        """Return once any `count` senders have a message here."""
        self.awaited_count = count
        if len(self.messages) < count:
            event = asyncio.Event()
            self._on_message = lambda _: event.set() if len(self.messages) == count else None
            await event.wait()

    async def wait_for_senders(self, senders: Iterable[int]) -> None:
        """Return once all `senders` have a message here."""
        if missing := set(senders).difference(self.messages):
            event = asyncio.Event()

            def record_sender(sender: int) -> None:
                missing.discard(sender)
                if not missing:
                    event.set()

            self._on_message = record_sender
            await event.wait()

    def close(self) -> dict[int, Payload]:
        """Return the messages, and drop later ones."""
        messages, self.messages, self.is_open, self._on_message = self.messages, {}, False, None
        return messages


async def _raise_error(error: Exception) -> None:
    raise error


class Session:
    """`plan_digest` is the SHA-256 digest of the attempt's plan. `tasks` ends with the attempt.

    A worker's attempts share one `step_order`.
    """

    def __init__(
        self,
        group: GroupParameters,
        position: int,
        plan_digest: bytes,
        channel: Channel,
        tasks: asyncio.TaskGroup,
        step_order: StepOrder | None = None,
    ) -> None:
        self.group, self.position, self.channel = group, position, channel
        self.step_order = step_order or StepOrder()
        self.inboxes: defaultdict[bytes, Inbox] = defaultdict(Inbox)
        self._blocked_senders = 0
        self.pending_checks: deque[Callable[[], None]] = deque()
        """Checks of answers that may still arrive, in a group with fewer than two surplus answers."""
        self.output_checks: list[Callable[[], None]] = []
        """They compare the current operation's outputs with their source, once those have their checksums (leak)."""
        self.verifies_products = False
        """That of the running program."""
        self.departed_positions: set[int] = set()
        """Those that the arbiter has reported as having left the attempt. They get no further message."""
        self.remaining_fraction = 1.0
        """Of the traffic of the program's operations. It depends on no secret."""
        self._latest_steps = [-1] * (group.size + POINT_COUNT)
        """The latest step that each position is known to have begun."""
        self._plan_digest, self._digest = plan_digest, plan_digest[:DIGEST_BYTES]
        self._stage = ""
        self._frame_handlers: dict[bytes, FrameHandler] = {}
        self._early_frames: defaultdict[bytes, list[tuple[int, bytes, Payload]]] = defaultdict(list)
        self._tasks = tasks
        self._decisions: defaultdict[int, asyncio.Queue[Decision]] = defaultdict(asyncio.Queue)

    @property
    def members(self) -> range:
        """The positions of this worker's own group. A member's evaluation point is its index in this range."""
        first_position = self.position - self.position % self.group.size
        return range(first_position, first_position + self.group.size)

    @property
    def stage(self) -> str:
        """The argument of the latest `enter_stage`."""
        return self._stage

    def enter_stage(self, stage: str) -> None:
        """Name the part of the program that follows, for metrics and errors."""
        if stage != self._stage:
            self._stage = stage
            self.channel.enter_stage(stage)

    def begin_step(self, number: int) -> Step:
        """Return the context of step `number`. Steps begin in the order of their numbers."""
        self._latest_steps[self.position] = number
        return Step(number, self._digest + number.to_bytes(STEP_BYTES), self._stage)

    def create_challenge_stream(self, step: Step) -> RandomStream:
        """Return public random bytes that all workers share. Nobody can predict them before the attempt is planned."""
        return RandomStream(hashlib.sha256(self._plan_digest + step.number.to_bytes(STEP_BYTES)).digest())

    def add_message(self, sender: int, tag: bytes, payload: Payload) -> None:
        """Deliver a message from the position `sender`."""
        if len(tag) <= TAG_BYTES:
            self._latest_steps[sender] = max(self._latest_steps[sender], get_step_number(tag))
            self.inboxes[tag].add(sender, payload)
        elif handler := self._frame_handlers.get(tag[:PREFIX_BYTES]):
            try:
                handler(sender, tag[PREFIX_BYTES:], payload)
            except Exception as error:  # It must end the attempt, and not the sender's connection.
                self.start_background_task(_raise_error(error))
        else:
            self._early_frames[tag[:PREFIX_BYTES]].append((sender, tag[PREFIX_BYTES:], payload))

    def watch_frames(self, step: Step, handler: FrameHandler) -> None:
        """Pass the frames of `step`, past and future, to `handler`. Replaces the previous handler."""
        self._frame_handlers[step.prefix] = handler
        for frame in self._early_frames.pop(step.prefix, ()):
            handler(*frame)

    def poll_blocked_hops(self) -> None:
        """Report the senders of a hop that this worker has answered, and awaited for BLOCKED_POLL_COUNT calls."""
        senders = 0
        for inbox in self.inboxes.values():
            if self.position in inbox.messages and len(inbox.messages) < inbox.awaited_count:
                inbox.blocked_poll_count += 1
                if inbox.blocked_poll_count >= BLOCKED_POLL_COUNT:
                    senders = senders or build_bitmap(inbox.messages)
        if senders != self._blocked_senders:
            self._blocked_senders = senders
            self.channel.report(BlockedReport(INPUT_STEP, encode_bitmap(senders)), is_urgent=True)

    def discard_messages(self) -> None:
        """Free all received messages."""
        self._early_frames.clear()
        for inbox in self.inboxes.values():
            inbox.close()

    def has_passed(self, position: int, step: Step) -> bool:
        """Return whether that worker is known to have begun a later step."""
        return self._latest_steps[position] > step.number

    def start_background_task(self, task: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        """Run work that only other workers wait for, until the attempt ends."""
        return self._tasks.create_task(task)

    def add_decision(self, decision: Decision) -> None:
        """Deliver a decision of the arbiter."""
        self._decisions[decision.step].put_nowait(decision)

    def has_decision(self, step_number: int) -> bool:
        """Return whether `receive_decision` would return at once."""
        return not self._decisions[step_number].empty()

    async def receive_decision(self, step_number: int) -> Decision:
        """Return the next decision of a step. A final one changes the tags of all later steps."""
        decision = await self._decisions[step_number].get()
        if decision.is_final:
            self._digest = hashlib.sha256(self._digest + msgspec.msgpack.encode(decision)).digest()[:DIGEST_BYTES]
        return decision

    def send(self, step: Step, hop: int, messages: Iterable[tuple[int, Array]]) -> None:
        """Send contiguous arrays to positions. Each sender starts at another receiver, which avoids incast."""
        messages = (message for message in messages if message[0] not in self.departed_positions)
        ordered = sorted(messages, key=lambda message: (message[0] - self.position - 1) % self.group.size)
        payloads = [(receiver, values.reshape(-1).view("u1").data) for receiver, values in ordered]
        self.channel.send(step.get_tag(hop), payloads, step.stage)

    def create_self_check_error(self, subject: str) -> ProtocolError:
        """Return the error for a fault that this worker found in its own computation of `subject`."""
        return ProtocolError(
            f"{subject} failed the worker's own check in stage {self._stage!r}", self.position, is_worker_fault=True
        )
