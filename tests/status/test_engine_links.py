"""The quorum margin of a simulated cluster while its engines start."""

import asyncio

from tests.simulation import engines
from tests.simulation.test_disk_faults import run_script


def test_lanes_that_are_connecting_use_no_margin(monkeypatch):
    async def run_job(job):
        async def poll_status():
            while True:
                margins.add((await job.admin.get_cluster_status()).quorum_margins)
                missing_peers.update(link.heartbeat.missing_lane_peers for link in registry.links.values())
                await asyncio.sleep(0.2)

        await asyncio.sleep(5)
        registry, poller = job.cluster.coordinators[0].service._context.registry, asyncio.create_task(poll_status())
        await job.upload_rows()
        await job.finish_job()
        poller.cancel()

    margins, missing_peers = set(), set()
    monkeypatch.setattr(engines, "MAXIMUM_START_SECONDS", 4.0)
    run_script(run_job, engine_counts=(2,))
    assert any(missing_peers) and margins == {(2,)}
