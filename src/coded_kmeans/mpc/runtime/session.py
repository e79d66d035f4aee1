"""One worker's state within one attempt: tagged inboxes, the arbiter's decisions and background duties."""

import asyncio
import hashlib
from collections import defaultdict, deque
from collections.abc import Callable, Coroutine, Iterable
from typing import Any, NamedTuple, Protocol, TypeAlias, TypeVar

import msgspec

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.coding.lagrange import LagrangeCode
from coded_kmeans.errors import CodedKMeansError
from coded_kmeans.fields.field import Array
from coded_kmeans.mpc.runtime.messages import DealDecision, Decision, PivotDecision, Report

Payload: TypeAlias = bytes | bytearray | memoryview
Result = TypeVar("Result")

DIGEST_BYTES = 14
STEP_BYTES = 4
HOP_BYTES = 2
TAG_BYTES = DIGEST_BYTES + STEP_BYTES + HOP_BYTES
SAMPLED_COLUMN_COUNT = 64
DEFERRED_CHECK_COUNT = 2
"""An inbox stays open for surplus answers until this many later ones have been decoded."""


class ProtocolError(CodedKMeansError):
    """The attempt cannot give a right result and must be abandoned."""

    def __init__(self, message: str, suspect_position: int | None = None) -> None:
        super().__init__(message)
        self.suspect_position = suspect_position


class Channel(Protocol):
    """A worker's environment. Positions `0 .. n - 1` are the group; `n .. 2 n - 1` are a receiving group."""

    def send(self, tag: bytes, messages: Iterable[tuple[int, Payload]], stage: str) -> None:
        """Send payloads to positions without blocking."""

    def report(self, report: Report, is_urgent: bool) -> None:
        """Tell the arbiter. A report replaces the earlier ones of its step, and may be delayed unless urgent."""

    def create_seed(self, receiver: int, tag: bytes) -> bytes:
        """Return the secret seed of this worker's dealing to `receiver` under `tag`. Thread-safe."""

    def derive_seed(self, dealer: int, tag: bytes) -> bytes | None:
        """Return the seed that `dealer` creates for this worker under `tag`, if their key has arrived."""

    def enter_stage(self, stage: str) -> None: ...

    async def compute(self, kernel: Callable[[], Result], byte_count: int) -> Result:
        """Run `kernel`, which touches about `byte_count` bytes."""


class Step(NamedTuple):
    """The context of a step's messages, fixed when the step begins."""

    prefix: bytes
    stage: str

    def get_tag(self, hop: int) -> bytes:
        return self.prefix + hop.to_bytes(HOP_BYTES)


class Inbox:
    """The first message of each sender under one tag."""

    def __init__(self) -> None:
        self.messages: dict[int, Payload] = {}
        self.is_open = True
        self._on_message: Callable[[int], None] | None = None

    def add(self, sender: int, payload: Payload) -> None:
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
        if len(self.messages) < count:
            event = asyncio.Event()
            self._on_message = lambda _: event.set() if len(self.messages) == count else None
            await event.wait()

    async def wait_for_senders(self, senders: Iterable[int]) -> None:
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


class Session:
    def __init__(
        self, group: GroupParameters, position: int, plan_digest: bytes, channel: Channel, tasks: asyncio.TaskGroup
    ) -> None:
        self.group, self.position, self.channel = group, position, channel
        self.inboxes: defaultdict[bytes, Inbox] = defaultdict(Inbox)
        self._latest_steps = [b""] * (2 * group.size)
        self._digest = plan_digest[:DIGEST_BYTES]
        self._stage = ""
        self._tasks = tasks
        self._decisions: defaultdict[int, asyncio.Queue[Decision]] = defaultdict(asyncio.Queue)
        self._deferred_checks: deque[Callable[[], None]] = deque()

    def enter_stage(self, stage: str) -> None:
        self._stage = stage
        self.channel.enter_stage(stage)

    def begin_step(self, index: int) -> Step:
        """Tags cover the plan and every agreement so far, so workers that disagree never mix their messages."""
        self._latest_steps[self.position] = index.to_bytes(4)
        return Step(self._digest + self._latest_steps[self.position], self._stage)

    def add_message(self, sender: int, tag: bytes, payload: Payload) -> None:
        if (step := tag[DIGEST_BYTES:-HOP_BYTES]) > self._latest_steps[sender]:
            self._latest_steps[sender] = step
        self.inboxes[tag].add(sender, payload)

    def has_passed(self, position: int, step: Step) -> bool:
        """Return whether that worker is known to have begun a later step. Steps run in the order of their indexes."""
        return self._latest_steps[position] > step.prefix[DIGEST_BYTES:]

    def start_duty(self, duty: Coroutine[Any, Any, None]) -> None:
        """Run work for other workers in the background, until the attempt ends."""
        self._tasks.create_task(duty)

    start_background_task = start_duty

    def add_decision(self, decision: Decision) -> None:
        self._decisions[decision.step].put_nowait(decision)

    def has_decision(self, step_index: int) -> bool:
        return not self._decisions[step_index].empty()

    async def receive_decision(self, step_index: int) -> Decision:
        decision = await self._decisions[step_index].get()
        if isinstance(decision, DealDecision | PivotDecision):
            self._digest = hashlib.sha256(self._digest + msgspec.msgpack.encode(decision)).digest()[:DIGEST_BYTES]
        return decision

    def send(self, step: Step, hop: int, messages: Iterable[tuple[int, Array]]) -> None:
        """Send contiguous arrays to positions. Each sender starts at another receiver, which avoids incast."""
        ordered = sorted(messages, key=lambda message: (message[0] - self.position - 1) % self.group.size)
        payloads = [(receiver, values.reshape(-1).view("u1").data) for receiver, values in ordered]
        self.channel.send(step.get_tag(hop), payloads, step.stage)

    async def receive_codeword(
        self, step: Step, hop: int, code: LagrangeCode, degree: int, bit_transposed: bool = False
    ) -> dict[int, Payload]:
        """Return `degree + 1` shares, ordered by sender, as soon as any have arrived. Check the surplus later."""
        inbox = self.inboxes[step.get_tag(hop)]
        await inbox.wait_for_count(degree + 1 + self.group.surplus_count)
        shares = dict(sorted(inbox.messages.items())[: degree + 1])

        def check_surplus() -> None:
            messages = inbox.close()
            column_count = len(next(iter(messages.values()))) // code.field.dtype.itemsize
            window_count = -(-column_count // SAMPLED_COLUMN_COUNT)
            start = hash((self.position, int.from_bytes(step.prefix))) % window_count * SAMPLED_COLUMN_COUNT
            columns = slice(start, min(start + SAMPLED_COLUMN_COUNT, column_count))
            if not code.is_consistent(messages, degree, columns, bit_transposed):
                sender = code.locate_error(messages, degree, columns, bit_transposed)
                raise ProtocolError(f"the answers are inconsistent in stage {step.stage!r}", sender)

        self._deferred_checks.append(check_surplus)
        self.check_surplus_answers(DEFERRED_CHECK_COUNT)
        return shares

    def check_surplus_answers(self, remaining_count: int = 0) -> None:
        """Run the deferred checks, except the newest `remaining_count`."""
        while len(self._deferred_checks) > remaining_count:
            self._deferred_checks.popleft()()
