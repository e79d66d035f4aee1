"""Concurrent tasks that end with their caller, and conditions to wait on."""

import asyncio
import contextlib
from collections.abc import Callable, Coroutine
from typing import Any, Self

PROGRESS_CHECKS_PER_TIMEOUT = 8


class TaskScope:
    """Cancels its tasks on exit, in start order. `asyncio.TaskGroup` awaits them, and cancels in hash order."""

    def __init__(self) -> None:
        self._tasks: dict[asyncio.Task[None], None] = {}
        self._error: BaseException | None = None
        self._changed = asyncio.Event()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)

    @property
    def task_count(self) -> int:
        return len(self._tasks)

    def start_task(self, coroutine: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        task = asyncio.create_task(coroutine)
        self._tasks[task] = None
        task.add_done_callback(self._remove_task)
        return task

    def notify_waiters(self) -> None:
        """Evaluate the awaited conditions again. The end of a task does so too."""
        self._changed.set()
        self._changed = asyncio.Event()

    async def wait_until(self, condition: Callable[[], object], timeout_seconds: float | None = None) -> bool:
        """Return whether `condition` became true within `timeout_seconds`. Raise the first exception of a task."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_seconds):
                while self._error is None and not condition():
                    await self._changed.wait()
        if self._error is not None:
            raise self._error
        return bool(condition())

    async def wait_while_progressing(
        self, condition: Callable[[], object], get_progress: Callable[[], object], timeout_seconds: float
    ) -> bool:
        """As `wait_until`, but the timeout restarts whenever the value of `get_progress` changes."""
        progress, idle_check_count = get_progress(), 0
        while not await self.wait_until(condition, timeout_seconds / PROGRESS_CHECKS_PER_TIMEOUT):
            previous_progress, progress = progress, get_progress()
            idle_check_count = idle_check_count + 1 if progress == previous_progress else 0
            if idle_check_count == PROGRESS_CHECKS_PER_TIMEOUT:
                return False
        return True

    async def wait_for_tasks(self, remaining_count: int = 0) -> None:
        """Wait until at most `remaining_count` tasks are running."""
        await self.wait_until(lambda: self.task_count <= remaining_count)

    def _remove_task(self, task: asyncio.Task[None]) -> None:
        del self._tasks[task]
        if not task.cancelled() and (error := task.exception()) is not None:
            self._error = self._error or error
        self.notify_waiters()
