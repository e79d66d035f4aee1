"""Keeps a delayed copy of a request from taking effect twice, or after a later request (journal/request-order.md).

A client reads the store's revision before it first sends a change. Every change, even one that finds nothing to do,
writes its subject's fence key. A request is stale once that key is newer than the revision in the request.

A rollback can remove fence keys and repeat revisions without a reconciliation. A revision therefore permits a write
only at the coordinator that has read it, and in the same session. A client that still waits renews it.
`Recovery.fence_earlier_requests` covers a rollback that this coordinator has not noticed.
"""

from collections.abc import Mapping
from dataclasses import dataclass, replace

from coded_kmeans.api.messages import Revision
from coded_kmeans.api.objects import compute_token
from coded_kmeans.api.records import decode_record
from coded_kmeans.coordinator.context import Context
from coded_kmeans.coordinator.state.audit import Records
from coded_kmeans.coordinator.state.catalog import TOMBSTONE_PREFIX
from coded_kmeans.errors import ExpiredRevisionError, StaleRequestError

REQUEST_PREFIX = "request/"
"""The value of a fence key is the `session_id` of the request that has written it, or empty without a revision."""


def format_fence_prefix(job_id: str) -> str:
    return f"{REQUEST_PREFIX}job/{job_id}/"


def format_job_fence_key(job_id: str, holder: str, upload_name: str) -> str:
    return format_fence_prefix(job_id) + compute_token(holder, upload_name)


def format_name_fence_key(job_name: str) -> str:
    return f"{REQUEST_PREFIX}name/{job_name}"


def format_worker_fence_key(worker_index: int) -> str:
    return f"{REQUEST_PREFIX}worker/{worker_index}"


@dataclass(frozen=True)
class RequestFence:
    """Read it before the records that the request decides on, so that they include every change that it reflects."""

    context: Context
    key: str
    conditions: dict[str, int]
    is_stale: bool
    session_id: str

    def create_records(self) -> Records:
        """Return what the request's transaction must write, under `conditions`."""
        if self.is_stale:
            raise StaleRequestError("another request or a recovery of the metadata has followed this request's start")
        return {self.key: self.session_id}

    async def block_earlier_requests(self) -> bool:
        """For a request that needs no change. Return False if it must decide again."""
        return self.is_stale or bool(await self.context.catalog.write(self.conditions, self.create_records()))


def check_request_session(context: Context, values: Mapping[str, bytes | None]) -> None:
    """Call this directly before the transaction that writes `values`."""
    for key, value in values.items():
        if value and key.startswith(REQUEST_PREFIX) and decode_record(value, str) not in ("", context.view.session_id):
            raise ExpiredRevisionError(
                "the request's revision is from another coordinator, or precedes an interruption of the metadata store"
            )


async def read_request_fence(context: Context, key: str, revision: Revision | None) -> RequestFence:
    session_id, entry = revision.epoch_id if revision else "", await context.catalog.store.get(key)
    key_revision = entry.revision if entry else 0
    is_stale = revision is not None and (
        key_revision > revision.number or revision.generation_id != context.view.history_id
    )
    return RequestFence(context, key, {key: key_revision}, is_stale, session_id)


async def read_job_fence(
    context: Context, job_id: str, revision: Revision | None, holder: str = "", upload_name: str = ""
) -> RequestFence:
    """Return the fence of one upload, or by default that of the administrator's changes. It ends with the job."""
    fence = await read_request_fence(context, format_job_fence_key(job_id, holder, upload_name), revision)
    return replace(fence, conditions=fence.conditions | {TOMBSTONE_PREFIX + job_id: 0})


def get_revision(context: Context) -> Revision:
    """Call this directly after a refresh of the view."""
    return Revision(context.view.history_id, context.view.version or 0, context.view.session_id)
