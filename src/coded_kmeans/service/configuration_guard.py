"""Keeps workers and coordinators with different configurations from connecting (journal/stored-configuration.md).

A process without a stored configuration learns from its handshakes which one is in effect: that of a peer which has
stored it, or of a quorum of workers. It then stores its own, or exits. It stores nothing before that, so an edit
that was refused leaves no trace.
"""

import asyncio
import threading
from collections import defaultdict
from collections.abc import Callable, Coroutine
from typing import Any

import msgspec

from coded_kmeans.api.configuration import RESTORE_HINT, Configuration, ConfigurationError
from coded_kmeans.errors import RefusedError
from coded_kmeans.net.interface import Identity


class _Greeting(msgspec.Struct, frozen=True):
    configuration: Configuration
    is_stored: bool


class ConfigurationGuard:
    """Implements `GreetingHandler` for the process `identity`. `source` is the path of its cluster file."""

    def __init__(
        self, identity: Identity, configuration: Configuration, source: str, is_stored: bool, store: Callable[[], None]
    ) -> None:
        self._configuration, self._source, self._is_stored, self._store = configuration, source, is_stored, store
        self._workers: defaultdict[Configuration, set[Identity]] = defaultdict(set)
        self._error: ConfigurationError | None = None
        self._task: asyncio.Task[None] | None = None
        if identity.role == "worker":
            self._workers[configuration].add(identity)

    def create_greeting(self) -> bytes:
        return msgspec.msgpack.encode(_Greeting(self._configuration, self._is_stored))

    def check_greeting(self, peer: Identity, data: bytes) -> None:
        """Raise RefusedError unless `peer` has the same configuration."""
        description = f"{peer.role} {peer.name}"
        try:
            greeting = msgspec.msgpack.decode(data, type=_Greeting)
        except (msgspec.DecodeError, UnicodeDecodeError):
            raise RefusedError(f"{description} sent a malformed configuration") from None
        other = greeting.configuration
        differences = self._configuration.describe_differences(self._source, other, f"that of {description}")
        if not self._is_stored and not self._error and self._is_in_effect(peer, greeting):
            if differences:
                self._error = ConfigurationError(f"{differences}; {RESTORE_HINT}")
                if self._task:
                    self._task.cancel()
            else:
                self._is_stored = True
                threading.Thread(target=self._store, daemon=True).start()  # The disk may hang.
        if differences:
            raise RefusedError(differences)

    def _is_in_effect(self, peer: Identity, greeting: _Greeting) -> bool:
        configuration = greeting.configuration
        workers = self._workers[configuration]
        if peer.role == "worker":
            workers.add(peer)
        return greeting.is_stored or len(workers) >= configuration.group_size - configuration.fault_threshold

    async def run_service(self, service: Coroutine[Any, Any, None]) -> None:
        """Run `service`. Cancel it and raise ConfigurationError if another configuration is in effect."""
        self._task = asyncio.create_task(service)
        try:
            await self._task
        except asyncio.CancelledError:
            if self._error:
                raise self._error from None
            raise
