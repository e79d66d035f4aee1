"""Lets concurrent callers share reads of the store, without making any result older than its call."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import Generic, TypeVar

from coded_kmeans.errors import UnavailableError

Result = TypeVar("Result")


class SharedReads(Generic[Result]):
    """Runs at most `limit` reads at a time. All further callers share the next one, and resume together."""

    def __init__(self, limit: int) -> None:
        self._slots = asyncio.Semaphore(limit)
        self._followers: list[asyncio.Future[tuple[Result] | UnavailableError | None]] | None = None
        """Of the read that waits for a slot. They get None if its caller is cancelled, or has another error."""

    async def run_read(self, read: Callable[[], Awaitable[Result]]) -> Result:
        """Return the result of `read`, or of another caller's that began after this call. Both may raise."""
        while self._followers is not None:
            future: asyncio.Future[tuple[Result] | UnavailableError | None] = asyncio.get_running_loop().create_future()
            self._followers.append(future)
            if isinstance(outcome := await future, UnavailableError):
                raise UnavailableError(str(outcome))
            if outcome:
                return outcome[0]
        followers = self._followers = []

        def resume_followers(outcome: tuple[Result] | UnavailableError | None) -> None:
            for future in followers:
                if not future.done():
                    future.set_result(outcome)

        try:
            async with self._slots:
                self._followers = None
                resume_followers((result := await read(),))
                if followers:  # They see the state that this read has left.
                    await asyncio.sleep(0)
                return result
        except UnavailableError as error:
            resume_followers(error)
            raise
        finally:
            if self._followers is followers:
                self._followers = None
            resume_followers(None)
