"""Storage of encodings on a quorum of workers, while the other workers finish in the background."""

import asyncio
import contextlib
import os
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Literal

from coded_kmeans.api.cluster_requests import ClusterStatus
from coded_kmeans.api.messages import Encoding
from coded_kmeans.api.worker_requests import StoreShare
from coded_kmeans.client.connections.peers import WorkerCall, check_quorum
from coded_kmeans.client.connections.session import Session
from coded_kmeans.client.connections.task_scope import TaskScope
from coded_kmeans.coding.linear_checksum import create_trailer
from coded_kmeans.fields.field import Array
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.mpc.runtime.messages import build_bitmap, encode_bitmap

BACKGROUND_WINDOW_BYTES = 128 * 2**20
"""The limit for unconfirmed shares of encodings that have their quorum. Worker repair replaces dropped shares."""
GRACE_IDLE_SECONDS = 2.0
GRACE_MAXIMUM_SECONDS = 15.0


@dataclass(frozen=True)
class StoredEncoding:
    encoding_id: str
    calls: Sequence[WorkerCall]
    """By position."""

    def create_message(self) -> Encoding:
        """Return the encoding with the receipts that have arrived so far."""
        receipts = build_bitmap(position for position, call in enumerate(self.calls) if call.has_succeeded)
        return Encoding(self.encoding_id, encode_bitmap(receipts))


def create_empty_commitments(shares: Array) -> tuple[str, Array]:
    """Return a random encoding id, and no commitment for any worker."""
    return os.urandom(16).hex(), shares[:, :0].copy()


class ShareWriter:
    """Background writes are tasks of `scope` and end with it."""

    def __init__(
        self, session: Session, scope: TaskScope, job_id: str, kind: Literal["upload", "centers"], shape_number: int
    ) -> None:
        self._session, self._scope = session, scope
        self._job_id, self._kind, self._shape_number = job_id, kind, shape_number
        self._pending_writes: dict[WorkerCall, asyncio.Task[None]] = {}
        self._background_bytes: dict[WorkerCall, int] = {}
        """The share sizes of the pending writes whose encoding has its quorum, oldest first."""
        self._receipt_count = 0
        self._dialed_workers: set[int] = set()

    async def store_encoding(
        self,
        key: str,
        worker_indexes: Sequence[int],
        encode: Callable[[], Array],
        commit: Callable[[Array], tuple[str, Array]] = create_empty_commitments,
        *,
        is_confirmed: bool = False,
    ) -> StoredEncoding:
        """Run `encode` on a thread, and return when Q of `worker_indexes` hold their row of its result.

        `commit` returns the encoding id and each worker's commitment for that result.
        `is_confirmed` means that `worker_indexes` are from a `confirm_cluster` that has just returned.
        """

        def encode_and_commit() -> tuple[Array, str, Array]:
            shares = encode()
            return shares, *commit(shares)

        self._session.open_connections(
            self._scope, [each for each in worker_indexes if each not in self._dialed_workers]
        )
        self._dialed_workers.update(worker_indexes)
        shares, encoding_id, commitments = await asyncio.to_thread(encode_and_commit)
        if is_confirmed:
            workers = self._session.get_recipients(worker_indexes, self._shape_number)
        else:
            workers = await self._session.confirm_workers(worker_indexes, self._shape_number)
        calls = [WorkerCall(worker, share.data.cast("B")) for worker, share in zip(workers, shares, strict=True)]
        has_trailers = self._kind == "centers" and self._session.group.has_linear_checksums
        for call, share, commitment in zip(calls, shares, commitments, strict=True):
            trailer = create_trailer(encoding_id, PRIME_FIELD, share.data) if has_trailers else b""
            request = StoreShare(self._job_id, self._kind, key, encoding_id, commitment.tobytes(), trailer)
            self._pending_writes[call] = self._scope.start_task(self._write_share(call, request))
        quorum = self._session.group.quorum
        await self._session.wait_for_quorum(self._scope, calls, quorum, self._get_progress)
        check_quorum(calls, quorum, f"store the {self._kind} of job {self._job_id}")
        for call in calls:
            if call in self._pending_writes:
                call.copy_payload()  # A paused worker must not keep all of `shares` allocated.
                self._background_bytes[call] = shares[0].nbytes
        while sum(self._background_bytes.values()) > BACKGROUND_WINDOW_BYTES:
            self._remove_write(next(iter(self._background_bytes))).cancel()
        return StoredEncoding(encoding_id, calls)

    async def wait_for_background_writes(self) -> None:
        """Give responsive workers a grace period, which continues while they make progress."""
        if not self._pending_writes:
            return
        statuses: list[ClusterStatus] = []

        async def read_status() -> None:
            statuses.append(await self._session.get_cluster_status(fail_fast=False))

        status_task = self._scope.start_task(read_status())
        await self._scope.wait_until(lambda: statuses or not self._pending_writes)
        if not statuses:
            status_task.cancel()
            return
        responsive_workers = {self._session.get_worker(index) for index in statuses[0].responsive_workers}
        calls = [call for call in self._pending_writes if call.worker in responsive_workers]
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(GRACE_MAXIMUM_SECONDS):
                await self._scope.wait_while_progressing(
                    lambda: not any(call.is_first_attempt_pending for call in calls),
                    self._get_progress,
                    GRACE_IDLE_SECONDS,
                )

    async def _write_share(self, call: WorkerCall, request: StoreShare) -> None:
        await call.run(request, self._scope.notify_waiters)
        self._receipt_count += call.has_succeeded
        self._remove_write(call)

    def _remove_write(self, call: WorkerCall) -> asyncio.Task[None]:
        self._background_bytes.pop(call, None)
        return self._pending_writes.pop(call)

    def _get_progress(self) -> object:
        """Include moving bytes, because on a slow link the first receipt can take longer than the timeout."""
        return self._receipt_count, list(filter(None, (call.get_progress() for call in self._pending_writes)))
