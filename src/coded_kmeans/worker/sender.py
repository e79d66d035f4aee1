"""One attempt's outgoing frames, arranged so that a worker that has fallen behind catches up quickly.

Theory of operation (journal/catching-up.md)
--------------------------------------------
The *frontier* is the latest step that Q members are known to have begun. A member that is more than LAG_STEP_COUNT
steps before it is *lagging*, until it reaches the frontier. To catch up it needs only the kings' answers. Serving as
a king for steps that the others have completed would double what it must receive, so its first-hop frames are
*deferred*: kept by their senders, and released from the step at which it reaches the frontier. A slow worker thus
sheds half of its load too. Members that get no first-hop frame get an empty one, which shows the sender's progress.

A lagging worker finds too few answers if more kings have stopped since than the plan has spare ones. It then requests
the deferred frames, every member releases them, and nothing more is deferred in that attempt. No decision here depends
on a payload, or changes one. Frames are deferred only if the plan has a `spare_king_count`.
"""

import asyncio
import itertools
from collections import defaultdict
from collections.abc import Callable, Iterable
from typing import NamedTuple

import xxhash

from coded_kmeans.api.control import Plan
from coded_kmeans.api.frames import format_header
from coded_kmeans.mpc.runtime.session import HOP_BYTES, Inbox, Payload, Session, get_step_number
from coded_kmeans.net.mesh import Mesh

LAG_STEP_COUNT = 2
REPLAY_PRIORITY = 2**30
"""Frames for a lagging worker follow those of all attempts in which it keeps up."""
CHECK_SECONDS = 0.25
REQUEST_TIMEOUT_SECONDS = 4.0
"""How long a worker that is behind waits for answers from members that keep sending it other frames."""
PROGRESS_HOP, REQUEST_HOP = b"\xff" * HOP_BYTES, b"\xfe" * HOP_BYTES

_priorities = itertools.count(1)
"""A connection sends pair keys first, and then the frames of the oldest attempt."""


class _DeferredFrame(NamedTuple):
    tag: bytes
    payload: bytes
    stage: str


class AttemptSender:
    """`count_bytes` receives the stage and the payload size of everything that is sent to other workers."""

    def __init__(self, plan: Plan, session: Session, mesh: Mesh, count_bytes: Callable[[str, int], None]) -> None:
        self._plan, self._session, self._mesh, self._count_bytes = plan, session, mesh, count_bytes
        self._priority = next(_priorities)
        self._is_deferring = plan.spare_king_count is not None
        self._frontier = 0
        self._lagging: set[int] = set()
        self._deferred: defaultdict[int, list[_DeferredFrame]] = defaultdict(list)
        self._frame_counts: list[int] = []
        self._timer: asyncio.TimerHandle | None = None

    def send(self, tag: bytes, messages: Iterable[tuple[int, Payload]], stage: str) -> None:
        """Send each payload to its position, unless that takes no part in the attempt."""
        plan, header, frames, byte_count = self._plan, format_header(self._plan.attempt_id, tag), [], 0
        for position, payload in messages:
            if plan.incarnations[position]:
                byte_count += len(payload) * (position != self._session.position)
                if position in self._lagging:
                    self._mesh.send(
                        plan.workers[position], header, payload, header, self._get_replay_priority(position)
                    )
                else:
                    frames.append((plan.workers[position], payload))
        self._mesh.send_hop(header, frames, header, self._priority)
        self._count_bytes(stage, byte_count)

    def send_to_kings(self, tag: bytes, messages: Iterable[tuple[int, Payload]], stage: str) -> None:
        """Send the first hop of a reshare, and defer the frames of lagging members."""
        session, payloads = self._session, dict(messages)
        steps = session.latest_steps
        self._frontier = sorted(steps[: session.group.size])[session.group.fault_threshold]
        self._lagging.update(each for each in session.members if steps[each] < self._frontier - LAG_STEP_COUNT)
        self._lagging.discard(session.position)
        if self._is_deferring:
            for position in self._lagging.intersection(payloads):
                payload = payloads.pop(position)
                if self._plan.incarnations[position]:
                    self._deferred[position].append(_DeferredFrame(tag, bytes(payload), stage))
        self.send(tag, payloads.items(), stage)
        if self._plan.spare_king_count is not None:
            self._send_empty_frames(tag, PROGRESS_HOP, [each for each in session.members if each not in payloads])
            self._schedule_check(tag, 0, 0.0)

    def handle_frame(self, position: int, tag: bytes) -> bool:
        """Release what a frame calls for. Return whether it carries a message for the session."""
        if position in self._lagging and (step_number := get_step_number(tag)) >= self._frontier:
            self._lagging.remove(position)
            self._release_frames(position, step_number)
        if (hop := tag[-HOP_BYTES:]) == REQUEST_HOP:
            self._is_deferring = False
            for receiver in self._deferred:
                self._release_frames(receiver, get_step_number(tag))
        return hop not in (PROGRESS_HOP, REQUEST_HOP)

    def close(self) -> None:
        """Drop all frames that have not been sent."""
        if self._timer:
            self._timer.cancel()
        self._deferred.clear()
        self._mesh.discard(self._plan.attempt_id)

    def _get_replay_priority(self, position: int) -> int:
        """Order the attempts differently for each lagging worker, but alike on all senders.

        A blocked attempt usually needs only a few of the resumed workers. If each begins with another attempt, all
        attempts go on before any worker has received everything that it missed.
        """
        return REPLAY_PRIORITY + xxhash.xxh32_intdigest(self._plan.attempt_id, position) % 2**16

    def _send_empty_frames(self, tag: bytes, hop: bytes, positions: Iterable[int]) -> None:
        self.send(tag[:-HOP_BYTES] + hop, [(each, b"") for each in positions], "")

    def _release_frames(self, position: int, first_step_number: int) -> None:
        frames = self._deferred[position]
        self._deferred[position] = [each for each in frames if get_step_number(each.tag) < first_step_number]
        for tag, payload, stage in frames[len(self._deferred[position]) :]:
            self.send(tag, [(position, payload)], stage)

    def _schedule_check(self, tag: bytes, missing_count: int, waited_seconds: float) -> None:
        if self._timer:
            self._timer.cancel()
        loop = asyncio.get_running_loop()
        self._timer = loop.call_later(CHECK_SECONDS, self._check_answers, tag, missing_count, waited_seconds)

    def _check_answers(self, tag: bytes, previous_missing_count: int, waited_seconds: float) -> None:
        """Request the deferred frames unless enough answers to the first hop `tag` can still be on their way."""
        session, group, step_number = self._session, self._session.group, get_step_number(tag)
        if session.latest_steps[session.position] > step_number:
            return
        previous_counts = self._frame_counts
        self._frame_counts = self._mesh.count_received_frames(self._plan.workers[: group.size])
        inboxes = [each for key, each in session.inboxes.items() if key != tag and key.startswith(tag[:-HOP_BYTES])]
        inbox = max(inboxes, key=Inbox.count_missing, default=Inbox())
        others = [each for each in session.members if session.latest_steps[each] <= step_number]
        # Frames stay deferred only for steps that Q members have passed, and all but S of those can say so.
        missing_count = inbox.count_missing()
        if not 0 < missing_count == previous_missing_count or len(others) > 2 * group.fault_threshold:
            self._schedule_check(tag, missing_count, 0.0)
            return
        senders = {each for each in others if self._frame_counts[each] > previous_counts[each]} - inbox.messages.keys()
        if len(senders) >= missing_count and waited_seconds < REQUEST_TIMEOUT_SECONDS:
            self._schedule_check(tag, missing_count, waited_seconds + CHECK_SECONDS)
        else:
            self._send_empty_frames(tag, REQUEST_HOP, session.members)
