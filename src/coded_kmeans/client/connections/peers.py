"""Connections to workers and coordinators, opened on demand, and requests that are retried on them."""

import asyncio
from collections.abc import Callable, Iterator, Sequence

from coded_kmeans.api.messages import Done
from coded_kmeans.api.worker_requests import WorkerRequest
from coded_kmeans.errors import CodedKMeansError, UnavailableError
from coded_kmeans.net.interface import Buffer, Connection, Identity, Network, TransferCounts
from coded_kmeans.net.rpc import RpcClient

INITIAL_BACKOFF_SECONDS = 0.02
MAXIMUM_BACKOFF_SECONDS = 1.0
MAXIMUM_TRANSMISSION_COUNT = 5
"""The bytes of a request that was sent more often are no progress, since it may never complete."""


def generate_backoff_delays(maximum_seconds: float = MAXIMUM_BACKOFF_SECONDS, factor: float = 2.0) -> Iterator[float]:
    delay_seconds = INITIAL_BACKOFF_SECONDS
    while True:
        yield delay_seconds
        delay_seconds = min(factor * delay_seconds, maximum_seconds)


class Peer:
    def __init__(self, network: Network, address: str, identity: Identity) -> None:
        self.description = f"{identity.role} {identity.name} at {address}"
        self._network, self._address, self._identity = network, address, identity
        self._connection: Connection | None = None
        self._rpc_client: RpcClient | None = None
        self._connect_lock = asyncio.Lock()
        self._loop: asyncio.AbstractEventLoop | None = None

    def update_address(self, address: str) -> None:
        """An open connection stays in use."""
        self._address, self.description = address, f"{self._identity.role} {self._identity.name} at {address}"

    def get_byte_counts(self) -> tuple[TransferCounts, int]:
        """Return the transfer counts and the queued bytes of the latest connection."""
        assert self._connection is not None
        return self._connection.transfer_counts, self._connection.queued_bytes

    async def connect(self) -> RpcClient:
        """Return the open connection, or a new one."""
        self._bind_running_loop()
        async with self._connect_lock:
            if self._rpc_client is None or self._rpc_client.is_closed:
                self._connection = await self._network.connect(self._address, self._identity)
                self._rpc_client = RpcClient(self._connection)
            return self._rpc_client

    def close(self) -> None:
        if self._rpc_client is not None:
            self._rpc_client.close()

    def _bind_running_loop(self) -> None:
        """The connection and the lock work only on the event loop that first used them."""
        if (loop := asyncio.get_running_loop()) is self._loop:
            return
        if self._loop is not None and self._loop.is_running():
            raise CodedKMeansError("this AsyncClient is in use on another running event loop; create one for each loop")
        self.close()
        self._loop, self._connect_lock = loop, asyncio.Lock()


class WorkerCall:
    """One request to one worker, repeated after every UnavailableError and every internal error of the worker."""

    def __init__(self, worker: Peer, payload: Buffer = b"") -> None:
        self.worker = worker
        self._payload = memoryview(payload)
        self.response_payload: Buffer | None = None
        self.error: CodedKMeansError | None = None
        """The error of the latest failed attempt."""
        self._rpc_client: RpcClient | None = None
        """The connection on which an attempt awaits its response."""
        self._transmission_count = 0
        self._sent_counts, self._is_sending = (0, 0), False

    @property
    def has_succeeded(self) -> bool:
        return self.response_payload is not None

    @property
    def is_refused(self) -> bool:
        return self.error is not None and not isinstance(self.error, UnavailableError)

    @property
    def is_first_attempt_pending(self) -> bool:
        return not self.has_succeeded and self.error is None

    def get_progress(self) -> tuple[int, int, int] | None:
        """Return a value that changes while the request or a response moves. Later requests are no progress."""
        if self._rpc_client is None or self._transmission_count > MAXIMUM_TRANSMISSION_COUNT:
            return None
        counts, queued_bytes = self.worker.get_byte_counts()
        if self._is_sending:
            self._sent_counts, self._is_sending = (
                (counts.sent_bytes, queued_bytes),
                counts.is_sending or queued_bytes > 0,
            )
        return counts.received_bytes, *self._sent_counts

    def copy_payload(self) -> None:
        """Stop referencing the buffer that the payload is part of, even from an attempt that awaits its response."""
        with self._payload as view:
            self._payload = memoryview(view.tobytes())

    async def run(self, request: WorkerRequest, on_retry: Callable[[], None]) -> None:
        try:
            await self._run_attempts(request, on_retry)
        finally:
            self._payload = memoryview(b"")

    async def _run_attempts(self, request: WorkerRequest, on_retry: Callable[[], None]) -> None:
        for delay_seconds in generate_backoff_delays():
            rpc_client = None
            try:
                rpc_client = self._rpc_client = await self.worker.connect()
                self._transmission_count += 1
                self._is_sending = True
                _, self.response_payload = await rpc_client.call(request, Done, self._payload)
                return
            except CodedKMeansError as error:
                is_internal = rpc_client is not None and type(error) is CodedKMeansError
                # The traceback references this frame, and the cycle would keep the payload allocated.
                self.error = (UnavailableError if is_internal else type(error))(str(error))
            finally:
                self._rpc_client = None
            if self.is_refused:
                return
            on_retry()
            await asyncio.sleep(delay_seconds)


def is_quorum_decided(calls: Sequence[WorkerCall], required_count: int) -> bool:
    """Return whether `required_count` of `calls` have succeeded, or too many were refused for that."""
    return count_successes(calls) >= required_count or _is_quorum_refused(calls, required_count)


def count_successes(calls: Sequence[WorkerCall]) -> int:
    return sum(call.has_succeeded for call in calls)


def check_quorum(calls: Sequence[WorkerCall], required_count: int, operation: str) -> None:
    """Raise unless `required_count` of `calls` have succeeded."""
    if (success_count := count_successes(calls)) >= required_count:
        return
    summary = f"cannot {operation}: {success_count} of {len(calls)} workers succeeded and {required_count} are required"
    if _is_quorum_refused(calls, required_count):
        call = next(call for call in calls if call.is_refused)
        assert call.error is not None
        raise type(call.error)(f"{summary}; {call.worker.description}: {call.error}")
    call = next(call for call in calls if not call.has_succeeded)
    raise UnavailableError(f"{summary}; {call.worker.description}: {call.error or 'no response before the timeout'}")


def _is_quorum_refused(calls: Sequence[WorkerCall], required_count: int) -> bool:
    return sum(not call.is_refused for call in calls) < required_count
