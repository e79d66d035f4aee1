"""The coordinator process."""

from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from pathlib import Path

from coded_kmeans.api.config import ClusterConfig, CoordinatorConfig, load_config
from coded_kmeans.coordinator.service import Coordinator
from coded_kmeans.coordinator.state.cluster.release_guard import ReleaseGuard
from coded_kmeans.metadata.factory import open_store
from coded_kmeans.metadata.interface import MetadataStore
from coded_kmeans.net.tls import TlsNetwork
from coded_kmeans.service.process import run_service, start_monitoring


@asynccontextmanager
async def open_configured_store(config: CoordinatorConfig) -> AsyncIterator[MetadataStore]:
    credentials = config.etcd_ca_certificate, config.etcd_certificate, config.etcd_private_key
    store = open_store(config.data_directory, config.etcd_endpoints, *credentials)
    try:
        yield store
    finally:
        await store.close()


def run_coordinator(config_path: Path) -> None:
    config = load_config(config_path, CoordinatorConfig)
    cluster = load_config(config.cluster, ClusterConfig)
    network = TlsNetwork(config.ca_certificate, config.certificate, config.private_key)

    async def serve() -> None:
        async with open_configured_store(config) as store:
            coordinator = Coordinator(cluster, config.index, network, ReleaseGuard(store), config.retention_seconds)
            async with start_monitoring(config, network, coordinator):
                await coordinator.serve(config.listen_address)

    run_service(f"coordinator {config.index}", serve)
