"""Callbacks that `Client` runs on the calling thread, while the operation runs on the event loop's."""

import asyncio
import concurrent.futures
import functools
import queue
from collections.abc import Callable
from dataclasses import dataclass
from typing import TypeAlias, TypeVarTuple

Arguments = TypeVarTuple("Arguments")
CallbackQueue: TypeAlias = queue.SimpleQueue[Callable[[], None] | None]
"""Callbacks for the calling thread to run. None marks the end of the operation."""


@dataclass(frozen=True)
class DeferredCallback:
    callback: Callable[..., None]
    callback_queue: CallbackQueue

    def __call__(self, *arguments: object) -> None:
        self.callback_queue.put(functools.partial(self.callback, *arguments))

    async def wait_for_calls(self) -> None:
        """Return once all queued calls have returned. If one raises, the calling thread cancels the operation."""
        future: concurrent.futures.Future[None] = concurrent.futures.Future()
        self.callback_queue.put(lambda: future.set_result(None) if future.set_running_or_notify_cancel() else None)
        await asyncio.wrap_future(future)


async def run_callback(callback: Callable[[*Arguments], None], *arguments: *Arguments) -> None:
    """Return after `callback` has returned. An operation with side effects must call its callbacks this way."""
    callback(*arguments)
    if isinstance(callback, DeferredCallback):
        await callback.wait_for_calls()
