"""A retired worker erases its objects, confirms that to `cluster reconfigure`, and exits."""

import asyncio
import contextlib
import functools
import logging
from collections.abc import Awaitable, Callable, Coroutine
from typing import Any

from coded_kmeans.api.messages import Message
from coded_kmeans.api.reconfiguration_requests import RETIREMENT_TIMEOUT_SECONDS, StoreConfiguration
from coded_kmeans.errors import RefusedError, UnavailableError
from coded_kmeans.net.interface import Buffer, Connection, Identity, Network
from coded_kmeans.net.rpc import serve_requests
from coded_kmeans.service.current_configuration import CurrentConfiguration
from coded_kmeans.service.listening import accept_connections
from coded_kmeans.service.retirement import is_retired, serve_until_retired

POLL_SECONDS = 0.05

logger = logging.getLogger(__name__)


class WorkerRetirement:
    """The Done of a StoreConfiguration that retires the worker confirms that `erase_objects` has returned."""

    def __init__(
        self, identity: Identity, current: CurrentConfiguration, erase_objects: Callable[[], Awaitable[None]]
    ) -> None:
        self._identity, self._current, self._erase_objects = identity, current, erase_objects
        self._has_ended, self._error = False, ""
        self._answered_connections: list[Connection] = []
        current.check_applied = self._check_erasure

    def _check_erasure(self) -> None:
        if self._error:
            raise RefusedError(f"the deletion failed: {self._error}")
        if is_retired(self._identity, self._current.cluster) and not self._has_ended:
            raise UnavailableError("the deletion has not ended")

    async def run_worker(self, serve: Callable[[], Coroutine[Any, Any, None]], network: Network, address: str) -> None:
        """Run `serve` until the worker is retired. `address` is the one on which it listens."""
        if not await serve_until_retired(self._identity, self._current, serve):
            return
        try:
            await self._erase_objects()
        except OSError as error:
            logger.error("cannot delete the shares, so erase the data directory: %s", error)
            self._error = str(error.strerror)
        self._has_ended = True
        await self._answer_administrator(network, address)

    async def _answer_administrator(self, network: Network, address: str) -> None:
        """Return once it has closed a connection after its answer, or after RETIREMENT_TIMEOUT_SECONDS."""

        def accept_connection(connection: Connection) -> None:
            if connection.peer.role == "admin":
                serve_requests(connection, StoreConfiguration, functools.partial(self._handle_request, connection))
            else:
                connection.close()

        with contextlib.suppress(TimeoutError):
            async with (
                accept_connections(network, address, accept_connection),
                asyncio.timeout(RETIREMENT_TIMEOUT_SECONDS),
            ):
                while not any(each.is_closed for each in self._answered_connections):
                    await asyncio.sleep(POLL_SECONDS)

    async def _handle_request(
        self, connection: Connection, peer: Identity, request: StoreConfiguration, _: Buffer
    ) -> tuple[Message, Buffer]:
        self._answered_connections.append(connection)
        return await self._current.handle_request(request), b""
