"""An upload stays lost while a worker that lacks it is down. Of 6 workers, 4 have lost their shares of it."""

import errno
from contextlib import ExitStack
from unittest import mock

import pytest

from coded_kmeans.errors import RefusedError, UnavailableError
from tests.simulation.recovery import start_recovery_cluster


def lose_upload(cluster):
    job_id = cluster.create_job()
    with cluster.stop_machines(cluster.workers[:4]):
        for disk in cluster.disks[:4]:
            disk.delete([name for name in disk.objects if "/rows-" in name])
    cluster.advance_time(10)
    assert "upload the same rows again" in cluster.get_status(job_id).reason
    return job_id


@pytest.mark.parametrize("is_killed", [False, True], ids=["paused", "killed"])
def test_loss_outlasts_the_silence_of_a_worker_that_reported_it(is_killed):
    with start_recovery_cluster() as cluster:
        job_id, worker = lose_upload(cluster), cluster.workers[0]
        worker.kill() if is_killed else worker.loop.pause()
        cluster.advance_time(10)
        with pytest.raises(RefusedError, match="inputs are lost"):
            cluster.call("admin", "seal_job", job_id)
        cluster.upload_rows(job_id, "a")
        cluster.finish_job(job_id, "a")


def test_restarted_coordinator_repeats_no_receipt_for_shares_that_it_cannot_find():
    with start_recovery_cluster() as cluster:
        job_id = lose_upload(cluster)
        with cluster.stop_machines(cluster.workers[:1]):
            cluster.restart_coordinators(cluster.save_store())
            cluster.advance_time(10)
            with pytest.raises(UnavailableError, match="may be lost"):
                cluster.upload_rows(job_id, "a")
        cluster.upload_rows(job_id, "a")
        cluster.finish_job(job_id, "a")


@pytest.mark.parametrize("is_sealed", [False, True], ids=["open", "sealed"])
def test_receipt_waits_until_the_shares_survive_another_loss(is_sealed):
    with start_recovery_cluster(group_size=4) as cluster:
        job_id = cluster.create_job()
        with ExitStack() as stack:
            for disk in cluster.disks[:2]:

                def write_without_rows(name, data, write=disk.write):
                    if "/rows-" in name:
                        raise OSError(errno.EIO, "Input/output error")
                    write(name, data)

                stack.enter_context(mock.patch.object(disk, "write", write_without_rows))
                disk.objects = {name: data for name, data in disk.objects.items() if "/rows-" not in name}
            cluster.advance_time(15)
            if is_sealed:
                cluster.call("admin", "seal_job", job_id)
            with pytest.raises(UnavailableError, match=r"2 connected workers .* and 3 are needed"):
                cluster.upload_rows(job_id, "a")
        cluster.advance_time(60)
        cluster.upload_rows(job_id, "a")
        cluster.finish_job(job_id, "a")


def test_receipt_counts_no_share_of_a_silent_worker():
    with start_recovery_cluster(group_size=4) as cluster:
        with cluster.stop_machines(cluster.workers[:1]):
            job_id = cluster.create_job()
            cluster.workers[1].loop.pause()
            cluster.advance_time(5)

        def write_without_rows(name, data, write=cluster.disks[0].write):
            if "/rows-" in name:
                raise OSError(errno.EIO, "Input/output error")
            write(name, data)

        with (
            mock.patch.object(cluster.disks[0], "write", write_without_rows),
            pytest.raises(UnavailableError, match=r"awaits a repair.* and 3 are needed"),
        ):
            cluster.upload_rows(job_id, "a")
        cluster.advance_time(60)
        cluster.upload_rows(job_id, "a")
        cluster.finish_job(job_id, "a")
