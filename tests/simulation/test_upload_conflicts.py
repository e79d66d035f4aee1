"""Concurrent uploads share one job record, so their transactions conflict."""

import asyncio

import pytest

from coded_kmeans.api.objects import is_staged_name
from coded_kmeans.coordinator.handlers.uploads import UploadService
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


def test_upload_that_loses_its_shares_in_the_queue_is_stored_again_before_its_validation(monkeypatch):
    submit_segments, write_job, lost_names, copy_counts = UploadService._submit_segments, Catalog.write_job, [], []

    async def submit_after_loss(*arguments):
        if not lost_names:
            lost_names.extend({name for disk in cluster.disks for name in disk.objects if is_staged_name(name)})
            await asyncio.sleep(0.5)
            for disk in cluster.disks[1:]:
                disk.delete(lost_names)
            await asyncio.sleep(6)  # The workers scan their disks.
        return await submit_segments(*arguments)

    async def count_copies(catalog, job, revision, records=None, fence=None):
        if any(isinstance(each, Staging) and each.state == "validating" for each in (records or {}).values()):
            copy_counts.append(cluster.count_copies("/upload-"))
        return await write_job(catalog, job, revision, records, fence)

    monkeypatch.setattr(UploadService, "_submit_segments", submit_after_loss)
    monkeypatch.setattr(Catalog, "write_job", count_copies)
    monkeypatch.setattr("tests.simulation.recovery.CLIENT_TIMEOUT_SECONDS", 60)
    with start_recovery_cluster() as cluster:
        cluster.finish_job(cluster.create_job(), "a")
    assert min(copy_counts) >= 5
