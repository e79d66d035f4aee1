"""Waiting for changes and retrying through metadata outages."""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable
from typing import NoReturn

from coded_kmeans.errors import UnavailableError

RETRY_SECONDS = 0.25
POLL_SECONDS = 0.05

logger = logging.getLogger(__name__)


class ChangeSignal:
    """Wakes the coordinator's control loops. Each re-reads the state it depends on, so none can miss a change."""

    def __init__(self) -> None:
        self.count = 0
        self._event: asyncio.Event | None = None
        """Created by the first waiter. Most of the workers' messages have none."""

    def notify(self) -> None:
        self.count += 1
        if self._event:
            self._event.set()
            self._event = None

    async def wait(self, timeout_seconds: float, seen_count: int | None = None) -> None:
        """Return at the next change, at once if there has been one since `seen_count`, or at the timeout."""
        if seen_count in (None, self.count):
            event = self._event = self._event or asyncio.Event()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(timeout_seconds):
                    await event.wait()


async def repeat_forever(step: Callable[[], Awaitable[None]], signal: ChangeSignal, period_seconds: float) -> NoReturn:
    """Run `step` after every change and at least once a period.

    A metadata outage only delays it. Each error of an outage is logged once, since the first may omit the cause.
    """
    logged_errors: set[str] = set()
    while True:
        seen_count = signal.count
        try:
            await step()
            logged_errors.clear()
        except UnavailableError as error:
            if str(error) not in logged_errors:
                logger.warning("retrying: %s", error)
            logged_errors.add(str(error))
            await asyncio.sleep(RETRY_SECONDS)
        await signal.wait(period_seconds, seen_count)


async def retry_until_available(operation: Callable[[], Awaitable[None]]) -> None:
    while True:
        with contextlib.suppress(UnavailableError):
            return await operation()
        await asyncio.sleep(RETRY_SECONDS)


async def wait_until(condition: Callable[[], bool], timeout_seconds: float) -> bool:
    """Poll `condition`, and return whether it became true within `timeout_seconds`."""
    loop = asyncio.get_running_loop()
    deadline = loop.time() + timeout_seconds
    while not (is_true := condition()) and loop.time() < deadline:
        await asyncio.sleep(POLL_SECONDS)
    return is_true
