"""Runs one coordinator's transactions for uploads in turn, since each is conditional on its job's revision."""

import asyncio
import contextlib
from collections.abc import AsyncIterator

from coded_kmeans.coordinator.state.view import MetadataView
from coded_kmeans.errors import BusyError

QUEUE_SECONDS = 5.0
"""Far below a client's timeout."""


class UploadQueue:
    """Only reduces conflicts. A retry keeps its turn, or it could starve."""

    def __init__(self, view: MetadataView) -> None:
        self._view, self._lock = view, asyncio.Lock()

    def _get_upload_revision(self) -> int:
        """Return a number that every coordinator increases when it begins, submits or acknowledges an upload."""
        return max((each.revision for each in self._view.jobs.values() if each.job.state == "open"), default=0)

    async def _acquire_lock(self) -> None:
        revision = self._get_upload_revision()
        while self._get_upload_revision() <= revision:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(QUEUE_SECONDS):
                    await self._lock.acquire()
                return
        raise BusyError("the request is queued behind other uploads")

    @contextlib.asynccontextmanager
    async def take_turn(self) -> AsyncIterator[None]:
        """Raise BusyError after a wait of QUEUE_SECONDS in which other uploads have advanced."""
        await self._acquire_lock()
        try:
            yield
        finally:
            self._lock.release()
