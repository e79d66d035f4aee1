"""A leader that sends to little more than a quorum, as a state machine without a clock or I/O (journal/standby.md).

S covers the loss of a site, so most runs have far more followers than they need. After its first steps, a leader puts
the surplus on *standby*: it keeps their frames instead of sending them, and so gets no replies from them either.

    Event                                       The standby followers get
    the run ends                                the steps that determine the result
    the run lacks replies that they can give    all kept frames, like a paused worker that resumes

To a follower, this is a link that delays or loses frames. So it reveals nothing, and a run still tolerates S absences.
"""

import math
from collections.abc import Sequence, Set

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.coding.lagrange import Points
from coded_kmeans.mpc.runtime.session import Payload
from coded_kmeans.mpc.slices.leader import REQUEST_WINDOW, Leader
from coded_kmeans.mpc.slices.messages import REQUEST, SHARES, Frames
from coded_kmeans.mpc.slices.program import SliceProgram

FIRST_STANDBY_STEP = 5
"""The earlier steps show which followers reply."""
SPARE_FOLLOWER_FRACTION = 0.03
"""Of the group. So many replying followers remain beyond a quorum, for further pauses and for slow replies."""


def count_spare_followers(group: GroupParameters) -> int:
    return math.ceil(SPARE_FOLLOWER_FRACTION * group.size)


def count_maximum_standby_followers(program: SliceProgram) -> int:
    """Only jobs that the uplinks limit have leader masks. A standby follower needs outputs that are reshared."""
    if program.schedule == "any leader" or not program.result_steps:
        return 0
    return max(program.group.fault_threshold - count_spare_followers(program.group), 0)


def count_deferred_bytes(program: SliceProgram) -> int:
    """Return the most payload that the leader of one run keeps."""
    parts = [part for exchange in program.exchanges[FIRST_STANDBY_STEP:] for part in exchange.dealings]
    return count_maximum_standby_followers(program) * sum(part.byte_count for part in parts)


class StandbyLeader(Leader):
    def __init__(self, program: SliceProgram, position: int) -> None:
        super().__init__(program.group, position, program.exchanges)
        self._result_steps = sorted(step for step in program.result_steps if step >= FIRST_STANDBY_STEP)
        self._maximum_count = count_maximum_standby_followers(program)
        self._deferred: dict[int, dict[int, Payload]] = {}
        """The dealings by standby follower and step. The follower that replied earliest is the last key."""
        self._polled_state = -1, 0
        """The step and its number of replies at the previous call of `activate_followers`."""

    def remove_followers(self, positions: Set[int]) -> None:
        super().remove_followers(positions)
        for position in positions:
            self._deferred.pop(position, None)

    def _choose_standby_followers(self) -> list[int]:
        """Return the latest of those that reply. They are behind the fullest uplinks."""
        oldest_step = self.step - REQUEST_WINDOW
        replying = [each for each in self.list_latest_followers() if self._replied_steps[each] >= oldest_step]
        surplus_count = len(replying) + 1 - self._quorum - count_spare_followers(self._group)
        return replying[: max(min(surplus_count, self._maximum_count), 0)]

    def advance(self, messages: Sequence[Payload], seeded_positions: Points) -> list[Frames]:
        for position, dealings in self._deferred.items():
            dealings[self.step] = bytes(messages[position])  # A view would keep the messages of all followers.
        standby = self._choose_standby_followers() if self.step + 1 == FIRST_STANDBY_STEP else []
        frames = super().advance(messages, seeded_positions)
        if self.step < len(self._exchanges):
            self.remove_followers(set(standby))
            for position in standby:  # A late reply must not cause a request.
                self._deferred[position], self._requested_steps[position] = {}, len(self._exchanges)
        elif self._deferred:
            frames += [self._create_frames(step, SHARES, list(self._deferred)) for step in self._result_steps]
            self._deferred.clear()
        return frames

    def _create_frames(self, step: int, flags: int, positions: Sequence[int]) -> Frames:
        return Frames(step, flags, [(position, self._deferred[position][step]) for position in positions])

    def activate_followers(self) -> list[Frames]:
        """End the standby of the missing and the spare followers, if no reply has arrived since the previous call.

        With fewer replies than all standby followers would complete, the step is slow or more than S are absent.
        """
        previous_state, self._polled_state = self._polled_state, (self.step, len(self._replies[self.step]))
        missing_count = self._quorum - len(self._replies[self.step])
        if self._polled_state != previous_state or not 0 < missing_count <= len(self._deferred):
            return []
        positions = list(self._deferred)[-missing_count - count_spare_followers(self._group) :]
        frames = [self._create_frames(step, SHARES, positions) for step in range(FIRST_STANDBY_STEP, self.step)]
        for position in positions:
            del self._deferred[position]
            self._followers.append(position)
            self._requested_steps[position] = self.step
        return [*frames, Frames(self.step, REQUEST, [(position, b"") for position in positions])]
