"""A stopping process answers no request, so its clients retry."""

import asyncio

import pytest

from coded_kmeans.api.config import CoordinatorConfig, load_config
from coded_kmeans.api.messages import Done
from coded_kmeans.coordinator.main import open_configured_store
from coded_kmeans.coordinator.service import Coordinator
from coded_kmeans.errors import InvalidInputError, UnavailableError
from coded_kmeans.net.rpc import RpcClient
from coded_kmeans.worker.service import Worker
from tests.coordinator.support import COORDINATOR, HOLDER_A, WORKER, start_cluster
from tests.simulation.disk import SimulatedDisk


async def stop_service(cluster, identity, service):
    task = asyncio.create_task(service.serve(cluster.get_address(identity)))
    await asyncio.sleep(0)
    client = RpcClient(await cluster.connect(HOLDER_A, identity))
    with pytest.raises(InvalidInputError):
        await client.call(Done(), Done)
    task.cancel()
    await asyncio.wait([task])
    with pytest.raises(UnavailableError, match="closed"):
        await client.call(Done(), Done)


def test_cancelled_services_close_their_client_connections_while_the_event_loop_still_runs():
    async def stop_services():
        disk = SimulatedDisk(lambda *_: None)
        await stop_service(cluster, WORKER, Worker(cluster.config, 0, cluster.create_network(WORKER), disk))
        async with open_configured_store(load_config(cluster.coordinator_config_path, CoordinatorConfig)) as store:
            coordinator = Coordinator(cluster.config, 0, cluster.create_network(COORDINATOR), store)
            await stop_service(cluster, COORDINATOR, coordinator)

    with start_cluster() as cluster:
        cluster.kill_processes("workers", 0)
        cluster.kill_processes("coordinators")
        asyncio.run(stop_services())
