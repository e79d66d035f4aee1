"""Runs one coordinator's transactions for uploads in turn, since each is conditional on its job's revision.

The requests that wait for one job share a transaction. Each is planned on the state that the earlier ones produce.
"""

import asyncio
import contextlib
import dataclasses
from collections.abc import Awaitable, Callable, Hashable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import TypeAlias

from coded_kmeans.coordinator.context import Context
from coded_kmeans.coordinator.state.audit import Records
from coded_kmeans.coordinator.state.catalog import ADMISSION_KEY, TRANSACTION_SIZE, encode_records
from coded_kmeans.coordinator.state.lifecycle import read_progress
from coded_kmeans.coordinator.state.progress import JobProgress
from coded_kmeans.coordinator.state.request_fences import check_request_session
from coded_kmeans.coordinator.state.uploads.staging import Staging
from coded_kmeans.coordinator.waiting import RETRY_SECONDS
from coded_kmeans.errors import BusyError, CodedKMeansError

QUEUE_SECONDS = 5.0
"""Far below a client's timeout."""
PLANNING_SECONDS, TRANSACTION_BYTES = 0.5, 2**18
"""A transaction takes no further request once it has reached either."""


@dataclass(frozen=True)
class StagingChange:
    """The writes of one request. They change only stagings, request fences and ADMISSION_KEY, and end no validation."""

    records: Records = field(default_factory=dict)
    conditions: Mapping[str, int] = field(default_factory=dict)
    error: CodedKMeansError | None = None
    """The request's result once the transaction has succeeded."""


ChangePlanner: TypeAlias = Callable[[JobProgress], Awaitable[StagingChange]]


@dataclass(eq=False)
class _Request:
    job_id: str
    plan_change: ChangePlanner
    ended: asyncio.Event = field(default_factory=asyncio.Event)
    error: Exception | None = None

    def record_end(self, error: Exception | None = None) -> None:
        self.error = error
        self.ended.set()


def _apply_records(progress: JobProgress, records: Records) -> JobProgress:
    stagings = {each.format_key(): each for each in progress.stagings} | records
    changed = tuple(each for each in stagings.values() if isinstance(each, Staging))
    return dataclasses.replace(progress, stagings=changed, partial_index=progress.index)


class UploadQueue:
    """Only reduces conflicts. A retry keeps its position, or it could starve."""

    def __init__(self, context: Context) -> None:
        self._context = context
        self._requests: dict[Hashable, _Request] = {}
        """The unfinished ones, oldest first."""
        self._task: asyncio.Task[None] | None = None

    def _get_upload_revision(self) -> int:
        """Return a number that every coordinator increases when it begins, submits or acknowledges an upload."""
        return max((each.revision for each in self._context.view.jobs.values() if each.job.state == "open"), default=0)

    async def write_change(self, job_id: str, key: Hashable, plan_change: ChangePlanner) -> None:
        """Return once the result of `plan_change` is written, or one of its `conditions` no longer holds.

        Raise BusyError after at least QUEUE_SECONDS, once other uploads have advanced. The request stays queued,
        and a repetition with the same `key` waits for it.
        """
        request = self._requests.setdefault((job_id, key), _Request(job_id, plan_change))
        if not self._task or self._task.done():
            self._task = asyncio.create_task(self._run_requests())
        revision, timeout_seconds = self._get_upload_revision(), QUEUE_SECONDS
        while not request.ended.is_set():
            if self._get_upload_revision() > revision:
                raise BusyError("the request is queued behind other uploads")
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(request.ended.wait(), timeout_seconds)
            timeout_seconds = RETRY_SECONDS
        if request.error:
            raise request.error

    async def _run_requests(self) -> None:
        while self._requests:
            job_id = next(iter(self._requests.values())).job_id
            requests = [each for each in self._requests.values() if each.job_id == job_id]
            try:
                await self._write_changes(requests)
            except Exception as error:
                for request in requests:
                    request.record_end(error)
            self._requests = {key: each for key, each in self._requests.items() if not each.ended.is_set()}

    async def _plan_changes(self, progress: JobProgress, requests: Sequence[_Request]) -> dict[_Request, StagingChange]:
        """Return the changes of as many of `requests` as fit in one transaction."""
        loop, changes, keys, byte_count = asyncio.get_running_loop(), dict[_Request, StagingChange](), set[str](), 0
        deadline = loop.time() + PLANNING_SECONDS
        for request in requests:
            try:
                change = await request.plan_change(progress)
                check_request_session(self._context, values := encode_records(change.records))
            except CodedKMeansError as error:
                change, values = StagingChange(error=error), {}
            if changes and (len(keys | values.keys()) >= TRANSACTION_SIZE or not keys.isdisjoint(change.conditions)):
                break
            changes[request], progress = change, _apply_records(progress, change.records)
            keys, byte_count = keys | values.keys(), byte_count + sum(map(len, filter(None, values.values())))
            if byte_count >= TRANSACTION_BYTES or loop.time() >= deadline:
                break
        return changes

    async def _write_changes(self, requests: Sequence[_Request]) -> None:
        catalog, progress = self._context.catalog, await read_progress(self._context, requests[0].job_id)
        admission = {ADMISSION_KEY: self._context.view.admission_revision}
        changes = await self._plan_changes(progress, requests)
        records = {key: record for each in changes.values() for key, record in each.records.items()}
        conditions = {key: revision for each in changes.values() for key, revision in each.conditions.items()}
        fence = conditions | admission if ADMISSION_KEY in records else conditions
        if not records or await catalog.write_job(progress.job, progress.revision, records, fence):
            for request, change in changes.items():
                request.record_end(change.error)
            return
        entries = await asyncio.gather(*map(catalog.store.get, conditions))
        revisions = {key: entry.revision if entry else 0 for key, entry in zip(conditions, entries, strict=True)}
        for request, change in changes.items():
            if not change.conditions.items() <= revisions.items():
                request.record_end()
