"""The worker process."""

import asyncio
import functools
from pathlib import Path

from coded_kmeans.api.config import ClusterConfig, WorkerConfig, load_config
from coded_kmeans.net.connection import set_core_count
from coded_kmeans.net.interface import Identity
from coded_kmeans.net.tls import TlsNetwork
from coded_kmeans.planning.engines import choose_engine_count
from coded_kmeans.service.configuration_file import list_active_configs, load_cluster, mark_retired
from coded_kmeans.service.configuration_guard import ConfigurationGuard
from coded_kmeans.service.current_configuration import CurrentConfiguration
from coded_kmeans.service.process import run_service, start_monitoring
from coded_kmeans.service.saved_settings import check_saved_settings
from coded_kmeans.storage.mounts import check_mount_point, format_worker_state_name
from coded_kmeans.storage.objects import ObjectStore
from coded_kmeans.worker.earlier_records import collect_evidence
from coded_kmeans.worker.engine_process import ChildProcess
from coded_kmeans.worker.heap import manage_heap, read_resident_bytes, retain_heap
from coded_kmeans.worker.host_resources import count_usable_cores, count_usable_memory_bytes
from coded_kmeans.worker.retirement import WorkerRetirement
from coded_kmeans.worker.service import EngineOptions, Worker
from coded_kmeans.worker.shares import get_reserve_fraction


def _apply_host_resources(config_path: Path, cluster: ClusterConfig) -> tuple[ClusterConfig, float, int]:
    """Return `cluster` with this worker's memory budget, its cores, and its default engine count.

    The workers of one cluster directory or bundle run on one host, and divide its cores and memory.
    """
    worker_count = max(len(list_active_configs(config_path.absolute().parent.parent, cluster.retired_workers)), 1)
    memory_bytes = count_usable_memory_bytes() // worker_count
    cluster = cluster.raise_memory_budget(int((cluster.worker_memory_fraction or 0) * memory_bytes))
    memory_bytes = min(cluster.worker_memory_budget_bytes, memory_bytes)
    core_count = count_usable_cores() / worker_count
    return cluster, core_count, choose_engine_count(core_count, memory_bytes)


def run_worker(config_path: Path) -> None:
    retain_heap()
    config = load_config(config_path, WorkerConfig)
    cluster, files = load_cluster(config_path, config)
    check_saved_settings(config_path, config, cluster)
    cluster, core_count, default_engine_count = _apply_host_resources(config_path, cluster)
    set_core_count(core_count)
    mount_state_path = config_path.with_name(format_worker_state_name(config.index))
    owner = f"worker {config.index} of cluster {cluster.cluster_id}"
    objects = ObjectStore(
        config.data_directory,
        owner,
        get_reserve_fraction,
        lambda: check_mount_point(config.data_directory, mount_state_path),
    )

    def erase_objects() -> None:
        try:
            objects.erase_objects()
        except OSError:
            mark_retired(config_path.parent, has_shares=True)
            raise
        mark_retired(config_path.parent)

    if config.index in cluster.retired_workers:  # It may have no key, and a later worker may have its port.
        erase_objects()
        return
    has_jobs, minimum_group_size = False, 0
    if files.is_stored:
        files.write_missing_files()
    else:
        evidence = collect_evidence(objects)
        evidence.check_configuration(files.configuration, files.source, f"the records in {config.data_directory}")
        has_jobs, names = evidence.has_jobs, set(objects.list_names())
        minimum_group_size = evidence.find_minimum_group_size(files.configuration, files.source, config.index, names)

    def store_configuration() -> None:
        if not objects.find_directory_error():  # Its volume may have become absent.
            files.write_missing_files()

    def store_later_configuration(later: ClusterConfig) -> bool:
        return files.store_configuration(later, includes_data_directory=not objects.find_directory_error())

    identity = Identity("worker", str(config.index))
    current = CurrentConfiguration(cluster, config.ca_certificate, store_later_configuration)
    guard = ConfigurationGuard(
        identity,
        files.configuration,
        files.source,
        files.is_stored,
        store_configuration,
        has_jobs=has_jobs,
        minimum_group_size=minimum_group_size,
        current=current,
    )
    paths = config.ca_certificate, config.certificate, config.private_key
    network = TlsNetwork(*paths, greeting_handler=guard, routes=config.create_routes(cluster))
    current.listeners.append(lambda later: setattr(network, "routes", config.create_routes(later)))

    def count_sharing_members() -> int:
        """A spare stores nothing until it replaces one of the initial members."""
        return len({config.index, *objects.sharing_workers.intersection(current.cluster.shape.members)})

    async def serve() -> None:
        budget_bytes = cluster.worker_memory_budget_bytes
        engine_count = default_engine_count if config.engine_count is None else config.engine_count
        start_process = functools.partial(ChildProcess, config, network, core_count / max(engine_count, 1))
        engines = EngineOptions(engine_count, start_process, read_resident_bytes)
        worker = Worker(
            cluster,
            config.index,
            network,
            objects,
            get_sharing_count=count_sharing_members,
            engines=engines,
            configuration=current,
        )
        async with start_monitoring(config, network, worker):
            heap_task = manage_heap(worker.get_sent_bytes, budget_bytes, worker.get_engine_resident_bytes)
            await asyncio.gather(heap_task, guard.run_service(worker.serve(config.listen_address)))

    retirement = WorkerRetirement(identity, current, lambda: asyncio.to_thread(erase_objects))
    run_service(f"worker {config.index}", lambda: retirement.run_worker(serve, network, config.listen_address))
