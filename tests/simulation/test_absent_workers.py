"""Losses of the metadata while replaced workers, or the only holder of an unconfirmed record, are absent."""

import asyncio

import pytest

from coded_kmeans.errors import UnavailableError
from coded_kmeans.worker.shares import ShareStore
from tests.simulation.recovery import ROWS, start_recovery_cluster


@pytest.mark.parametrize("is_wiped", [False, True])
@pytest.mark.parametrize("replacement_count", [1, 6])
def test_recovery_needs_only_a_quorum_of_the_latest_placement(replacement_count, is_wiped):
    with start_recovery_cluster(spare_count=replacement_count) as cluster:
        job_id = cluster.create_job()
        saved = cluster.empty_store if is_wiped else cluster.save_store()
        for index in range(replacement_count):
            cluster.workers[index].kill()
            [members] = cluster.call("admin", "replace_worker", index).groups
            cluster.advance_time(5)
        cluster.workers[members[-1]].kill()
        cluster.restart_coordinators(saved)
        cluster.finish_job(job_id, "a")


@pytest.mark.parametrize("wipe_index", [None, 0, 1])
@pytest.mark.parametrize("method", ["withdraw_upload", "cancel_job", "delete_job"])
def test_unconfirmed_change_on_an_absent_worker_undoes_no_later_receipt(method, wipe_index):
    with start_recovery_cluster(spare_count=1) as cluster:
        job_id, saved = cluster.create_job(), cluster.save_store()
        request = ("a", method, job_id, "rows") if method == "withdraw_upload" else ("admin", method, job_id)
        absent_workers = cluster.workers[::6]  # A member and the spare.
        with cluster.stop_machines(cluster.workers[1:6]):
            with pytest.raises(UnavailableError):
                cluster.call(*request)
            for machine in absent_workers:
                machine.kill()
            cluster.restart_coordinators(cluster.empty_store if wipe_index == 0 else saved)
        cluster.upload_rows(job_id, "a")
        cluster.workers[5].kill()
        if wipe_index == 1:
            cluster.restart_coordinators(cluster.empty_store)
        for machine in absent_workers:
            machine.start()
        cluster.advance_time(5)
        cluster.finish_job(job_id, "a")


@pytest.mark.parametrize("hung_count", [1, 6])
def test_unconfirmed_change_that_waits_in_a_hung_disk_undoes_no_later_receipt(monkeypatch, hung_count):
    async def write_after_delay(store, name, data):
        while store in hung_stores:
            await asyncio.sleep(0.1)
        await write(store, name, data)

    hung_stores, write = [], ShareStore.write
    monkeypatch.setattr(ShareStore, "write", write_after_delay)
    with start_recovery_cluster() as cluster:
        job_id, saved = cluster.create_job("ab"), cluster.save_store()
        hung_stores += [each.service._store for each in cluster.workers[:hung_count]]
        with cluster.stop_machines(cluster.workers[hung_count:]):
            with pytest.raises(UnavailableError):
                cluster.call("a", "withdraw_upload", job_id, "rows")
            cluster.restart_coordinators(saved)
        upload = cluster.start_call("a", "upload", job_id, ROWS["a"], name="rows")
        cluster.run_until(upload.done)
        has_receipt = upload.exception() is None
        assert has_receipt == (hung_count == 1)
        cluster.advance_time(2)
        hung_stores.clear()
        cluster.advance_time(5)
        cluster.finish_job(job_id, "ab" if has_receipt else "b")
