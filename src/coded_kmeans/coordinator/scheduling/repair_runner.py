"""Runs repairs one after another, but lets none wait long for one whose targets are slow."""

import asyncio
from collections.abc import Callable, Coroutine, Hashable
from dataclasses import dataclass
from typing import Any, TypeAlias

from coded_kmeans.coordinator.scheduling.attempt import Attempt
from coded_kmeans.coordinator.scheduling.retry_policy import RetryPolicy
from coded_kmeans.coordinator.waiting import ChangeSignal
from coded_kmeans.mpc.runtime.messages import build_bitmap

DETACH_SECONDS = 2.0
"""After this time a repair continues beside the next ones, which leave out its unfinished targets."""


@dataclass(eq=False)
class Repair:
    targets: int
    """A bitmap of worker indexes."""
    policy: RetryPolicy | None
    """That of the series of failed repairs which this one continues."""
    attempt: Attempt | None = None
    """Set while the attempt runs."""

    def get_unfinished_targets(self) -> int:
        finished = self.attempt.list_workers(self.attempt.state.finished) if self.attempt else ()
        return self.targets & ~build_bitmap(finished)


RepairFunction: TypeAlias = Callable[[Repair], Coroutine[Any, Any, RetryPolicy | None]]


class RepairRunner:
    def __init__(self, tasks: asyncio.TaskGroup) -> None:
        self._tasks, self.changed = tasks, ChangeSignal()
        self.repairs: list[Repair] = []
        self.policies: dict[Hashable, RetryPolicy] = {}
        """By the key of each series of failed repairs."""

    def get_busy_workers(self) -> int:
        """Return the bitmap of the workers that a running repair serves."""
        bitmap = 0
        for repair in self.repairs:
            bitmap |= repair.get_unfinished_targets()
        return bitmap

    async def run_repair(self, targets: int, run: RepairFunction, series_key: Hashable = None) -> None:
        """Return when `run` has, or when its attempt has taken DETACH_SECONDS. `run` returns the next policy."""
        self.repairs.append(repair := Repair(targets, self.policies.pop(series_key, None)))

        async def run_and_record() -> None:
            if policy := await run(repair):
                self.policies[series_key] = policy
            self.repairs.remove(repair)
            self.changed.notify()

        await asyncio.wait([task := self._tasks.create_task(run_and_record())], timeout=DETACH_SECONDS)
        if repair.attempt is None:
            await asyncio.wait([task])
