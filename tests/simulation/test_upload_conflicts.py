"""Concurrent uploads share one job record, so their transactions conflict."""

import asyncio

import pytest

from coded_kmeans.coordinator.state.catalog import Catalog
from coded_kmeans.coordinator.state.uploads.staging import Staging
from tests.simulation.recovery import ROWS, start_recovery_cluster


@pytest.mark.parametrize("state", ["storing", "validating"])
def test_request_that_loses_a_conflict_stays_ahead_of_later_ones(monkeypatch, state):
    write_job, holders = Catalog.write_job, []

    async def fail_first_write(catalog, job, revision, records=None, fence=None):
        for record in (records or {}).values():
            if isinstance(record, Staging) and record.state == state:
                holders.append(record.holder)
                if len(holders) == 1:
                    await asyncio.sleep(0.3)  # The other requests queue meanwhile.
                    return False
        return await write_job(catalog, job, revision, records, fence)

    monkeypatch.setattr(Catalog, "write_job", fail_first_write)
    with start_recovery_cluster() as cluster:
        job_id = cluster.create_job("")
        uploads = [cluster.start_call(holder, "upload", job_id, rows, name="rows") for holder, rows in ROWS.items()]
        cluster.run_until(lambda: all(each.done() for each in uploads))
        cluster.finish_job(job_id, "abc")
    assert holders[1] == holders[0]
