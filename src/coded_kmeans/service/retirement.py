"""The end of a worker or coordinator that a configuration has retired."""

import logging
from collections.abc import Callable, Coroutine
from typing import Any

from coded_kmeans.api.config import ClusterConfig
from coded_kmeans.net.interface import Identity
from coded_kmeans.service.current_configuration import CurrentConfiguration

logger = logging.getLogger(__name__)


def is_retired(identity: Identity, cluster: ClusterConfig) -> bool:
    indexes = cluster.retired_workers if identity.role == "worker" else cluster.retired_coordinators
    return identity.name in map(str, indexes)


async def serve_until_retired(
    identity: Identity, current: CurrentConfiguration, serve: Callable[[], Coroutine[Any, Any, None]]
) -> bool:
    """Run `serve` until it ends or the process is retired. Return whether it is retired."""
    if not is_retired(identity, current.cluster):
        await current.run_until_adoption(serve(), lambda cluster: is_retired(identity, cluster))
    if has_retired := is_retired(identity, current.cluster):
        logger.info("exiting: configuration %d has retired this process", current.cluster.configuration_number)
    return has_retired
