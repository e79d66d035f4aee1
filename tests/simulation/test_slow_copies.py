"""Requests whose records reach a quorum more slowly than COPY_TIMEOUT_SECONDS."""

import asyncio

from coded_kmeans.coordinator.recovery.confirmation import COPY_TIMEOUT_SECONDS
from coded_kmeans.worker.records import RecordStore
from tests.simulation.recovery import start_recovery_cluster


def test_seal_outlasts_copies_that_arrive_one_after_another(monkeypatch):
    """Each repetition of the request would need two further generations, so none would ever finish."""

    async def store_after_delay(records, *arguments):
        await asyncio.sleep(delays[records])
        await store_record(records, *arguments)

    store_record = RecordStore.store_record
    with start_recovery_cluster() as cluster:
        job_id, quorum = cluster.create_job(), cluster.config.group.quorum
        delays = {
            machine.service._records: 1.2 * COPY_TIMEOUT_SECONDS * index / (quorum - 1)
            for index, machine in enumerate(cluster.workers)
        }
        monkeypatch.setattr(RecordStore, "store_record", store_after_delay)
        cluster.finish_job(job_id, "a")
