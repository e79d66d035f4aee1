"""The configuration of a running worker or coordinator, which any peer can replace by a later signed one."""

import asyncio
import logging
import threading
from collections.abc import Callable, Coroutine
from pathlib import Path
from typing import Any

from coded_kmeans.api.config import ClusterConfig
from coded_kmeans.api.configuration import Configuration
from coded_kmeans.api.messages import Done, Message
from coded_kmeans.api.reconfiguration_requests import ConfigurationCopy, GetConfiguration, StoreConfiguration
from coded_kmeans.api.signed_configuration import encode_configuration, select_later_configuration
from coded_kmeans.errors import UnavailableError

STORE_TIMEOUT_SECONDS, STORE_POLL_SECONDS = 2.0, 0.01

logger = logging.getLogger(__name__)


class CurrentConfiguration:
    """`store` writes a configuration durably and returns whether it could. Without `ca_certificate`, none follows."""

    def __init__(
        self,
        cluster: ClusterConfig,
        ca_certificate: Path | None = None,
        store: Callable[[ClusterConfig], bool] = lambda cluster: True,
    ) -> None:
        self.cluster, self.signed = cluster, encode_configuration(cluster)
        self.is_proven: Callable[[], bool] = lambda: True
        """Whether no edit of the cluster file can contradict the stored shares."""
        self.retention_seconds: int | None = None
        """That of a coordinator's own `config.toml`."""
        self.check_applied: Callable[[], None] = lambda: None
        """Raises until the process has done what a StoreConfiguration confirms besides the stored copy."""
        self.listeners: list[Callable[[ClusterConfig], None]] = []
        """Called before the process handles any further message."""
        self._ca_certificate, self._store = ca_certificate, store
        self._stored_number = 0
        self._store_thread: threading.Thread | None = None

    @property
    def follows_changes(self) -> bool:
        return self._ca_certificate is not None

    def adopt_if_later(self, signed: bytes, source: str) -> None:
        """Raise ConfigurationError if `signed` is later but invalid. A failing disk does not delay the adoption."""
        if self._ca_certificate is None:
            return
        if (cluster := select_later_configuration(self.cluster, signed, self._ca_certificate, source)) is self.cluster:
            return
        logger.info("adopting configuration %d from %s", cluster.configuration_number, source)
        self.cluster, self.signed = cluster, encode_configuration(cluster)
        self._start_storing()
        for listener in self.listeners:
            listener(cluster)

    async def run_until_adoption(
        self, service: Coroutine[Any, Any, None], condition: Callable[[ClusterConfig], bool] = lambda cluster: True
    ) -> None:
        """Run `service`. Cancel it and return once the process adopts a configuration that meets `condition`."""

        def cancel_service(cluster: ClusterConfig) -> None:
            if condition(cluster) and not scope.expired():
                scope.reschedule(0)

        try:
            async with asyncio.timeout(None) as scope:
                self.listeners.append(cancel_service)
                try:
                    await service
                finally:
                    self.listeners.remove(cancel_service)
        except TimeoutError:
            if not scope.expired():
                raise

    def _start_storing(self) -> None:
        def store_until_current() -> None:
            while self._stored_number < (cluster := self.cluster).configuration_number and self._store(cluster):
                self._stored_number = cluster.configuration_number

        if not (self._store_thread and self._store_thread.is_alive()):
            self._store_thread = threading.Thread(target=store_until_current, daemon=True)  # The disk may hang.
            self._store_thread.start()

    async def wait_until_stored(self) -> None:
        """Raise UnavailableError unless the configuration is durable within STORE_TIMEOUT_SECONDS."""
        loop, number = asyncio.get_running_loop(), self.cluster.configuration_number
        deadline = loop.time() + STORE_TIMEOUT_SECONDS
        if self._stored_number < number:
            self._start_storing()
        while self._stored_number < number:
            if loop.time() > deadline:
                raise UnavailableError(f"the process cannot store configuration {number}; see its log")
            await asyncio.sleep(STORE_POLL_SECONDS)

    async def handle_request(self, request: GetConfiguration | StoreConfiguration) -> Message:
        if isinstance(request, GetConfiguration):
            return ConfigurationCopy(
                Configuration.create(self.cluster), self.signed, self.is_proven(), self.retention_seconds
            )
        self.adopt_if_later(request.signed, "a client's request")
        self.check_applied()
        await self.wait_until_stored()
        return Done()
