"""Requests to whichever coordinator answers."""

import asyncio
import contextlib
import math
from collections.abc import Awaitable, Callable, Sequence
from typing import Generic, TypeAlias, TypeVar

from msgspec.structs import replace

from coded_kmeans.api.cluster_requests import AddRevocations, ReadmitWorker, ReplaceWorker
from coded_kmeans.api.messages import GetRevision, Revision
from coded_kmeans.api.requests import ChangeJob, CoordinatorRequest, CreateJob, ExtendJob
from coded_kmeans.api.upload_requests import BeginUpload, CommitUpload, WithdrawUpload
from coded_kmeans.client.connections.operations import get_operation
from coded_kmeans.client.connections.peers import Peer, generate_backoff_delays
from coded_kmeans.client.connections.task_scope import TaskScope
from coded_kmeans.errors import (
    BusyError,
    CodedKMeansError,
    ExpiredRevisionError,
    OwnCertificateRevokedError,
    PermissionDeniedError,
    RefusedError,
    StaleRequestError,
    UnavailableError,
)
from coded_kmeans.net.rpc import RpcClient

FAILOVER_SECONDS = 1.0
"""A request that is unanswered after this time is also sent to the next coordinator."""
FAILOVER_RESPONSE_COUNT = 20
"""The time is at least this multiple of the fastest response, because a change takes many round trips to the store."""
MAXIMUM_FAILOVER_SECONDS = 5.0
UNREACHABLE_TIMEOUT_SECONDS = 3.0
"""The timeout while every connection attempt fails."""

R = TypeVar("R")
OrderedRequest: TypeAlias = (
    BeginUpload | WithdrawUpload | CreateJob | ChangeJob | ExtendJob | ReplaceWorker | ReadmitWorker
)


class CoordinatorPool:
    def __init__(
        self,
        coordinators: Sequence[Peer],
        timeout_seconds: float,
        find_coordinators: Callable[[], Awaitable[None]] | None = None,
    ) -> None:
        """`find_coordinators` runs while none is reachable. It may call `set_coordinators`."""
        self._find_coordinators, self._update_count = find_coordinators, 0
        self.has_responded = False
        self._coordinators = list(coordinators)
        """In order of preference: the one that answered last is first."""
        self._timeout_seconds = timeout_seconds
        self._fastest_response_seconds = math.inf

    def set_coordinators(self, coordinators: Sequence[Peer]) -> None:
        kept = [each for each in self._coordinators if each in coordinators]
        self._coordinators = kept + [each for each in coordinators if each not in kept]
        self._update_count += 1

    async def _search_coordinators(self, call: "_CoordinatorCall[R]", scope: TaskScope) -> None:
        if self._find_coordinators:
            await scope.wait_until(lambda: call.is_unreachable, UNREACHABLE_TIMEOUT_SECONDS)
            if not call.was_sent:
                await self._find_coordinators()

    def _get_failover_seconds(self) -> float:
        """The copies of a change conflict with each other, so an early one delays the response."""
        if not self.has_responded:
            return FAILOVER_SECONDS
        seconds = min(FAILOVER_RESPONSE_COUNT * self._fastest_response_seconds, MAXIMUM_FAILOVER_SECONDS)
        return max(FAILOVER_SECONDS, min(seconds, self._timeout_seconds / len(self._coordinators)))

    async def call(self, request: CoordinatorRequest, response_type: type[R], *, fail_fast: bool = True) -> R:
        """Return the first response. With `fail_fast`, an operation's first request has UNREACHABLE_TIMEOUT_SECONDS."""
        operation = get_operation()
        fail_fast = fail_fast and not operation.has_response
        update_count = self._update_count

        def is_outdated() -> bool:
            return update_count != self._update_count and not call.was_sent

        def is_rejected() -> bool:
            """The address of a coordinator that has moved may be rejected too, so the search precedes the error."""
            return search.done() and call.rejection is not None

        def has_ended() -> bool:
            return bool(call.responses) or is_outdated() or is_rejected() or (fail_fast and call.is_unreachable)

        async with TaskScope() as scope:
            call = _CoordinatorCall(request, response_type, tuple(self._coordinators), scope)
            search = scope.start_task(self._search_coordinators(call, scope))
            scope.start_task(call.start_attempts(self._get_failover_seconds()))
            timeout_seconds = self._timeout_seconds
            if fail_fast and timeout_seconds > UNREACHABLE_TIMEOUT_SECONDS:
                await scope.wait_until(
                    lambda: call.responses or is_outdated() or is_rejected(), UNREACHABLE_TIMEOUT_SECONDS
                )
                timeout_seconds -= UNREACHABLE_TIMEOUT_SECONDS
            while await scope.wait_until(lambda: has_ended() or call.is_queued, timeout_seconds) and not has_ended():
                call.is_queued, timeout_seconds = False, self._timeout_seconds
        if is_outdated():
            return await self.call(request, response_type, fail_fast=fail_fast)
        if not call.responses:
            for coordinator in self._coordinators:
                coordinator.close()  # The next request must not queue behind a broken connection.
            raise call.rejection or call.create_timeout_error(self._timeout_seconds)
        coordinator, response = call.responses[0]
        self._coordinators.sort(key=lambda other: other is not coordinator)
        self._fastest_response_seconds = min(self._fastest_response_seconds, call.fastest_response_seconds)
        self.has_responded = operation.has_response = True
        if isinstance(response, CodedKMeansError):
            raise call.translate_refusal(response)
        return response

    async def call_in_order(self, request: OrderedRequest, response_type: type[R], *, fail_fast: bool = True) -> R:
        """As `call`, but no delayed copy of `request` takes effect after a later request about the same subject.

        The first attempt uses `request.revision`, if the caller has read one during the same operation.
        """
        revision = request.revision
        while True:
            revision = revision or await self.call(GetRevision(), Revision, fail_fast=fail_fast)
            with contextlib.suppress(StaleRequestError):
                return await self.call(replace(request, revision=revision), response_type, fail_fast=False)
            revision = None


class _CoordinatorCall(Generic[R]):
    def __init__(
        self, request: CoordinatorRequest, response_type: type[R], coordinators: Sequence[Peer], scope: TaskScope
    ) -> None:
        self.responses: list[tuple[Peer, R | CodedKMeansError]] = []
        self.fastest_response_seconds = math.inf
        """Without the time to connect."""
        self.is_queued = False
        """Whether a coordinator has raised BusyError since the timeout last restarted."""
        self._request, self._response_type = request, response_type
        self._coordinators, self._scope = coordinators, scope
        self._errors: dict[Peer, CodedKMeansError] = {}
        self._sent_count = 0
        is_change = isinstance(request, OrderedRequest | CommitUpload | AddRevocations)
        self._is_change = is_change and not isinstance(request, BeginUpload)

    @property
    def is_unreachable(self) -> bool:
        return self._sent_count == 0 and len(self._errors) == len(self._coordinators)

    @property
    def rejection(self) -> CodedKMeansError | None:
        """The error if no retry can succeed: the client is revoked, or every handshake was rejected."""
        if not self.is_unreachable:
            return None
        errors = [self._errors[each] for each in self._coordinators]
        if not any(isinstance(error, UnavailableError) for error in errors):
            return errors[0]
        return next((error for error in errors if isinstance(error, OwnCertificateRevokedError)), None)

    @property
    def was_sent(self) -> bool:
        return self._sent_count > 0 or bool(self.responses)

    async def start_attempts(self, failover_seconds: float) -> None:
        """Add one coordinator after another. Earlier attempts continue, since their coordinator may only be slow."""
        for coordinator in self._coordinators:
            await self._start_attempt(coordinator, failover_seconds)
            if self.responses:
                return

    def create_timeout_error(self, timeout_seconds: float) -> UnavailableError:
        errors = (self._errors.get(each, f"no response from {each.description}") for each in self._coordinators)
        causes = "; ".join(dict.fromkeys(map(str, errors)))
        if self.is_unreachable:
            return UnavailableError(f"no coordinator is reachable; check that the cluster is running: {causes}")
        summary = f"{type(self._request).__name__} did not complete within {timeout_seconds:g} seconds"
        if self._sent_count and self._is_change:
            summary += ", and its outcome is unknown"
        return UnavailableError(f"{summary}: {causes}")

    def translate_refusal(self, error: CodedKMeansError) -> CodedKMeansError:
        """Return the error to raise. An unanswered attempt of a state change may succeed in another state."""
        request = self._request
        if isinstance(error, StaleRequestError):  # With a new revision, only these could take effect a second time.
            is_ambiguous = isinstance(request, ReadmitWorker) or (
                isinstance(request, ChangeJob) and request.action in ("cancel", "retry")
            )
        elif isinstance(error, PermissionDeniedError):  # The certificate may have been revoked between the attempts.
            is_ambiguous = self._is_change
        else:
            is_ambiguous = type(error) is RefusedError and isinstance(request, ChangeJob | ReplaceWorker)
        if self._sent_count == 1 or not is_ambiguous:
            return error
        return UnavailableError(
            f"the outcome of {type(request).__name__} is unknown: an unanswered attempt may have succeeded, "
            f"and its repetition was refused: {error}"
        )

    async def _start_attempt(self, coordinator: Peer, failover_seconds: float) -> None:
        self._scope.start_task(self._call_until_answered(coordinator))
        await self._scope.wait_until(lambda: self.responses or coordinator in self._errors, failover_seconds)

    async def _call_until_answered(self, coordinator: Peer) -> None:
        for delay_seconds in generate_backoff_delays():
            try:
                self.responses.append((coordinator, await self._call_once(coordinator)))
                return
            except CodedKMeansError as error:
                self._errors[coordinator] = error
                self.is_queued |= isinstance(error, BusyError)
            self._scope.notify_waiters()
            await asyncio.sleep(delay_seconds)

    async def _call_once(self, coordinator: Peer) -> R | CodedKMeansError:
        """Return the coordinator's answer, which may be a refusal. Raise if there is none."""
        rpc_client = await coordinator.connect()
        try:
            with contextlib.suppress(ExpiredRevisionError):
                return await self._send_request(rpc_client)
            await self._renew_revision(rpc_client)
            return await self._send_request(rpc_client)
        except UnavailableError:
            raise
        except CodedKMeansError as error:
            return error

    async def _send_request(self, rpc_client: RpcClient) -> R:
        self._sent_count += 1
        start_time = (loop := asyncio.get_running_loop()).time()
        try:
            response, _ = await rpc_client.call(self._request, self._response_type)
        except ExpiredRevisionError:
            self._sent_count -= 1
            raise
        self.fastest_response_seconds = min(self.fastest_response_seconds, loop.time() - start_time)
        return response

    async def _renew_revision(self, rpc_client: RpcClient) -> None:
        """The number never increases, so an earlier copy that has taken effect still makes this one stale."""
        current, _ = await rpc_client.call(GetRevision(), Revision)
        if isinstance(self._request, OrderedRequest) and (first := self._request.revision):
            renewed = Revision(first.generation_id, min(first.number, current.number), current.epoch_id)
            self._request = replace(self._request, revision=renewed)
