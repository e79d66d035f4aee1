"""A heartbeat that waited in a socket must not set the cluster's time back."""

import asyncio
from unittest import mock

import msgspec

from coded_kmeans.api.control import Heartbeat
from coded_kmeans.coordinator.state.cluster.clock import ClusterClock
from coded_kmeans.coordinator.state.cluster.registry import WorkerRegistry
from coded_kmeans.net.interface import Identity
from tests.simulation.recovery import start_recovery_cluster


def test_resumed_coordinator_does_not_fall_behind_the_cutoff():
    with start_recovery_cluster() as cluster:
        job_id = cluster.create_job(cutoff=cluster.get_datetime(15))
        cutoff, coordinator = cluster.read_job(job_id).cutoff, cluster.coordinators[0]
        coordinator.loop.pause()
        cluster.advance_time(2)
        for worker in cluster.workers[:4]:
            worker.loop.pause()
        cluster.advance_time(20)
        coordinator.loop.resume()
        cluster.advance_time(5)
        assert coordinator.service._context.get_time() >= cluster.get_datetime(-1).timestamp() > cutoff


def test_delayed_first_heartbeats_do_not_set_the_time_back():
    async def read_time_error():
        registry, now = WorkerRegistry(4), 0.0
        with mock.patch.object(asyncio.get_running_loop(), "time", lambda: now):
            connections = [mock.Mock(peer=Identity("worker", str(index)), is_closed=False) for index in range(4)]
            for connection in connections:
                registry.accept(connection)
            now = 4.0
            for connection in connections:
                connection.start.call_args.args[0](msgspec.msgpack.encode(Heartbeat(b"1", 0, b"", {}, 0.0)), b"")
            return ClusterClock(registry, lambda: range(4), "coordinator 0", lambda: now).get_time() - now

    assert asyncio.run(read_time_error()) == 0
