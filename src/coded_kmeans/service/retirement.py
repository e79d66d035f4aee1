"""The end of a worker or coordinator that a configuration has retired."""

import asyncio
import logging
from collections.abc import Callable, Coroutine
from pathlib import Path
from typing import Any

from coded_kmeans.api.config import ClusterConfig
from coded_kmeans.net.interface import Identity
from coded_kmeans.service.configuration_file import mark_retired
from coded_kmeans.service.current_configuration import CurrentConfiguration

logger = logging.getLogger(__name__)


def _is_retired(identity: Identity, cluster: ClusterConfig) -> bool:
    return int(identity.name) in (
        cluster.retired_workers if identity.role == "worker" else cluster.retired_coordinators
    )


async def serve_until_retired(
    config_path: Path, identity: Identity, current: CurrentConfiguration, serve: Callable[[], Coroutine[Any, Any, None]]
) -> None:
    """Run `serve` until it ends or the process is retired."""
    if not _is_retired(identity, current.cluster):
        await current.run_until_adoption(serve(), lambda cluster: _is_retired(identity, cluster))
    if _is_retired(identity, current.cluster):
        logger.info("exiting: configuration %d has retired this process", current.cluster.configuration_number)
        await asyncio.to_thread(mark_retired, config_path.parent)
