"""Shortens the attempts of a group's batches, updates and k-means++ tasks while they keep losing their quorum.

A restarted worker never rejoins an attempt, so one must end before more than S different workers have restarted.
"""

import asyncio
import math

from coded_kmeans.coordinator.state.ready_task import ReadyTask

LOSS_COUNT = 3
"""After this many lost attempts of one task, the job's tasks of that type run in smaller parts."""
PART_FRACTION = 0.25
DIVISION_SECONDS = 300.0
"""Whole tasks are tried again after this time."""


class BatchDivider:
    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._limits: dict[tuple[str, type], tuple[float, float]] = {}
        """The fraction and its expiry time, by job id and type of task."""

    def choose_part(self, ready: ReadyTask) -> ReadyTask:
        """Return `ready`, or its first part."""
        fraction, expiry_time = self._limits.get((ready.key.job_id, type(ready.task)), (1.0, -math.inf))
        return ready.select_part(fraction) if ready.select_part and self._loop.time() < expiry_time else ready

    def record_loss(self, part: ReadyTask, loss_count: int) -> None:
        """`part` is the result of `choose_part` whose attempt was the task's loss number `loss_count`."""
        if part.select_part and loss_count % LOSS_COUNT == 0:
            now = self._loop.time()
            self._limits = {key: limit for key, limit in self._limits.items() if now < limit[1]}
            self._limits[part.key.job_id, type(part.task)] = PART_FRACTION * part.slot_fraction, now + DIVISION_SECONDS
