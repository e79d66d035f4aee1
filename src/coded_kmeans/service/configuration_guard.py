"""Keeps workers and coordinators with different configurations from connecting (journal/stored-configuration.md).

A process without a stored configuration learns from its handshakes which one is in effect: that of a peer which has
stored it, or of a quorum of workers. It then stores its own, or exits. It stores nothing before that, so an edit
that was refused leaves no trace.

The secrets of a sharing are at the points that follow the workers'. So if `group_size` was raised after a release that
did not store it, a repair would give the added member the secrets themselves (leak). Until shares of the last position
prove the size, no process stores it, and a coordinator refuses each worker whose position may be an added one.
The groups of later shapes exist only in signed configurations, and get only fresh sharings.

A peer with an earlier signed configuration is refused too. Its next handshake carries the later one, which it adopts.
"""

import asyncio
import threading
from collections import defaultdict
from collections.abc import Callable, Coroutine
from typing import Any

import msgspec

from coded_kmeans.api.config import ClusterConfig
from coded_kmeans.api.configuration import RESTORE_HINT, Configuration, ConfigurationError
from coded_kmeans.errors import RefusedError, UnavailableError
from coded_kmeans.net.interface import Identity
from coded_kmeans.service.current_configuration import CurrentConfiguration
from coded_kmeans.service.retirement import is_retired


class _Greeting(msgspec.Struct, frozen=True):
    configuration: Configuration
    is_stored: bool
    has_jobs: bool
    """Whether the worker had records of jobs, and no stored configuration, at its start."""
    has_shares: bool
    """Whether the worker's own data proved its position at its start."""
    minimum_group_size: int
    """The lower bound on the size under which shares were stored, as far as the process knows."""
    signed: bytes = b""
    """The encoded configuration, if the receiver is retired or had an earlier one at its previous handshake."""


class ConfigurationGuard:
    """Implements `GreetingHandler` for the process `identity`. `source` is the path of its cluster file."""

    def __init__(
        self,
        identity: Identity,
        configuration: Configuration,
        source: str,
        is_stored: bool,
        store: Callable[[], None],
        *,
        has_jobs: bool = False,
        minimum_group_size: int = 0,
        current: CurrentConfiguration | None = None,
    ) -> None:
        self._current, self._outdated_peers = current, set[Identity]()
        if current:
            current.is_proven = lambda: self._is_stored
            current.listeners.append(self._adopt_configuration)
        self._is_coordinator, self._has_jobs = identity.role == "coordinator", has_jobs
        self._minimum_group_size, self._has_shares = minimum_group_size, minimum_group_size > 0
        self._workers_without_jobs: set[int] = set()
        self._configuration, self._source, self._is_stored, self._store = configuration, source, is_stored, store
        self._workers: defaultdict[Configuration, set[Identity]] = defaultdict(set)
        self._error: ConfigurationError | None = None
        self._task: asyncio.Task[None] | None = None
        if identity.role == "worker":
            self._workers[configuration].add(identity)
            self._workers_without_jobs.update([] if has_jobs else [int(identity.name)])

    def _adopt_configuration(self, cluster: ClusterConfig) -> None:
        self._configuration, self._is_stored = Configuration.create(cluster), True

    def create_greeting(self, peer: Identity | None = None) -> bytes:
        current, signed = self._current, b""
        if current and peer and (peer in self._outdated_peers or is_retired(peer, current.cluster)):
            signed = current.signed
        evidence = self._has_jobs, self._has_shares, self._minimum_group_size
        return msgspec.msgpack.encode(_Greeting(self._configuration, self._is_stored, *evidence, signed))

    def _check_number(self, peer: Identity, description: str, greeting: _Greeting) -> None:
        try:
            if self._current:
                self._current.adopt_if_later(greeting.signed, f"that of {description}")
        except ConfigurationError as error:
            raise RefusedError(str(error)) from None
        number, own_number = greeting.configuration.number, self._configuration.number
        (self._outdated_peers.add if number < own_number else self._outdated_peers.discard)(peer)
        if number != own_number:
            raise UnavailableError(f"{description} has configuration {number}, and this process {own_number}")

    def check_greeting(self, peer: Identity, data: bytes) -> None:
        """Raise RefusedError unless `peer` has the same configuration, and a position that is known to have existed."""
        description = f"{peer.role} {peer.name}"
        try:
            greeting = msgspec.msgpack.decode(data, type=_Greeting)
        except (msgspec.DecodeError, UnicodeDecodeError):
            raise RefusedError(f"{description} sent a malformed configuration") from None
        self._check_number(peer, description, greeting)
        other = greeting.configuration
        differences = self._configuration.describe_differences(self._source, other, f"that of {description}")
        if not differences:
            self._minimum_group_size = max(self._minimum_group_size, greeting.minimum_group_size)
            if peer.role == "worker" and not greeting.has_jobs:
                self._workers_without_jobs.add(int(peer.name))
        if not self._is_stored and not self._error and self._is_in_effect(peer, greeting):
            if differences:
                self._error = ConfigurationError(f"{differences}; {RESTORE_HINT}")
                if self._task:
                    self._task.cancel()
            elif greeting.is_stored or self._is_group_size_proven():
                self._is_stored = True
                threading.Thread(target=self._store, daemon=True).start()  # The disk may hang.
        if differences:
            raise RefusedError(differences)
        if self._is_coordinator and peer.role == "worker" and not (self._is_stored or greeting.has_shares):
            self._check_position(int(peer.name))

    def _is_group_size_proven(self) -> bool:
        """A quorum of group 0 without any job proves that no share depends on the size. A later group may be new."""
        size = self._configuration.group_size
        empty_count = sum(index < size for index in self._workers_without_jobs)
        return self._minimum_group_size >= size or empty_count >= size - self._configuration.fault_threshold

    def _check_position(self, worker_index: int) -> None:
        """A spare can get any position. A member's is highest if all groups had `_minimum_group_size` workers."""
        size, group_count = self._configuration.group_size, self._configuration.group_count
        group_index = worker_index // size
        position = worker_index - group_index * self._minimum_group_size if group_index < group_count else size - 1
        if position >= self._minimum_group_size:
            raise RefusedError(
                f"worker {worker_index} has no share of an earlier release, and may not connect until the last worker "
                f"of a group has one, which proves group_size {size} in {self._source}. If that value was raised, "
                f"undo the edit. If it is unchanged and those shares are lost, set confirmed_group_size = {size} in "
                "a coordinator's config.toml and restart it"
            )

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
