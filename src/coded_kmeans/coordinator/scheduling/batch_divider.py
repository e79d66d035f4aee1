"""Shortens the attempts of a group's batches while they keep losing their quorum.

A restarted worker never rejoins an attempt, so one must end before more than S different workers have restarted.
"""

import asyncio
import math

from coded_kmeans.coordinator.state.ready_task import ReadyTask

LOSS_COUNT = 3
"""After this many lost attempts of one task, the group's attempts get a smaller part of their batch."""
PART_FRACTION = 0.25
DIVISION_SECONDS = 300.0
"""Whole batches are tried again after this time."""


class BatchDivider:
    def __init__(self) -> None:
        self._loop, self._fraction, self._expiry_time = asyncio.get_running_loop(), 1.0, -math.inf

    def choose_part(self, ready: ReadyTask) -> ReadyTask:
        """Return `ready`, or the task of its first segments."""
        is_divided = self._loop.time() < self._expiry_time
        return ready.select_part(self._fraction) if ready.select_part and is_divided else ready

    def record_loss(self, part: ReadyTask, loss_count: int) -> None:
        """`part` is the result of `choose_part` whose attempt was the task's loss number `loss_count`."""
        if part.select_part and loss_count % LOSS_COUNT == 0:
            self._fraction = PART_FRACTION * part.slot_fraction
            self._expiry_time = self._loop.time() + DIVISION_SECONDS
