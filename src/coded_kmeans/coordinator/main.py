"""The coordinator process."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, asynccontextmanager
from pathlib import Path
from typing import TYPE_CHECKING, cast

from coded_kmeans.api.config import ClusterConfig, CoordinatorConfig, load_config
from coded_kmeans.coordinator.service import Coordinator
from coded_kmeans.metadata.factory import open_store
from coded_kmeans.metadata.interface import MetadataStore
from coded_kmeans.net.interface import Identity
from coded_kmeans.net.tls import TlsNetwork
from coded_kmeans.service.configuration_file import load_cluster, mark_retired
from coded_kmeans.service.configuration_guard import ConfigurationGuard
from coded_kmeans.service.current_configuration import CurrentConfiguration
from coded_kmeans.service.process import run_service, start_monitoring
from coded_kmeans.service.retirement import serve_until_retired
from coded_kmeans.service.saved_settings import check_saved_settings
from coded_kmeans.storage.mounts import check_mount_point

if TYPE_CHECKING:
    from coded_kmeans.metadata.etcd import EtcdStore

ETCD_PROBE_SECONDS = 5.0


@asynccontextmanager
async def open_configured_store(
    config: CoordinatorConfig,
    config_path: Path | None = None,
    cluster: ClusterConfig | None = None,
    should_save_mount_point: bool = False,
) -> AsyncIterator[MetadataStore]:
    """With `config_path`, a SQLite file is opened only on the volume that is saved beside it.

    `cluster` is the configuration in effect, which has the private addresses of the etcd members.

    Only the coordinator saves its mount point: it could not read the file of a command that ran as root.
    """

    def check_volume() -> None:
        if config_path:
            state_path = config_path.with_name(f"coordinator-{config.index}.mount-point")
            check_mount_point(config.data_directory, state_path, should_save_mount_point)

    credentials = config.etcd_ca_certificate, config.etcd_certificate, config.etcd_private_key
    routes = config.create_routes(cluster) if cluster else {}
    store = open_store(config.data_directory, config.etcd_endpoints, *credentials, check_volume, routes)
    try:
        yield store
    finally:
        await store.close()


async def _monitor_etcd_members(store: "EtcdStore", coordinator: Coordinator) -> None:
    while True:
        coordinator.etcd_member_states = await store.probe_members()
        await asyncio.sleep(ETCD_PROBE_SECONDS)


def run_coordinator(config_path: Path) -> None:
    config = load_config(config_path, CoordinatorConfig)
    cluster, files = load_cluster(config_path, config)
    check_saved_settings(config_path, config, cluster)
    identity = Identity("coordinator", str(config.index))
    minimum_group_size = cluster.group_size if config.confirmed_group_size == cluster.group_size else 0
    if files.is_stored:
        files.write_missing_files()
    current = CurrentConfiguration(cluster, config.ca_certificate, files.store_configuration)
    current.retention_seconds = config.retention_seconds
    guard = ConfigurationGuard(
        identity,
        files.configuration,
        files.source,
        files.is_stored,
        files.write_missing_files,
        minimum_group_size=minimum_group_size,
        current=current,
    )
    paths = config.ca_certificate, config.certificate, config.private_key
    network = TlsNetwork(*paths, greeting_handler=guard, routes=config.create_routes(cluster))

    async def serve_configuration(store: MetadataStore) -> None:
        network.routes = config.create_routes(current.cluster)
        coordinator = Coordinator(
            current.cluster, config.index, network, store, config.retention_seconds, configuration=current
        )
        async with start_monitoring(config, network, coordinator), AsyncExitStack() as stack:
            if config.etcd_endpoints and config.monitoring_address:
                task = asyncio.create_task(_monitor_etcd_members(cast("EtcdStore", store), coordinator))
                stack.callback(task.cancel)
            await guard.run_service(coordinator.serve(config.listen_address))

    async def serve_store() -> None:
        """The routes to etcd follow the configuration too."""
        store_context = open_configured_store(config, config_path, current.cluster, should_save_mount_point=True)
        async with store_context as store:
            await serve_configuration(store)

    async def serve() -> None:
        """A coordinator holds nothing durable, so each configuration gets a new one."""
        while True:
            await current.run_until_adoption(serve_store())

    async def serve_and_retire() -> None:
        if await serve_until_retired(identity, current, serve):
            await asyncio.to_thread(mark_retired, config_path.parent)

    run_service(f"coordinator {config.index}", serve_and_retire)
