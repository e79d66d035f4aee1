"""A later request and its rollback that both fall between two reads of a delayed request's coordinator."""

from contextlib import contextmanager

import pytest

from coded_kmeans.coordinator.state.catalog import GENERATION_KEY, Generation
from coded_kmeans.errors import UnavailableError
from tests.simulation.recovery import ROWS, start_recovery_cluster
from tests.simulation.test_delayed_requests import create_cancelled_job, delay_request
from tests.simulation.test_unconfirmed_changes import create_request


@contextmanager
def conceal_requests(cluster, monkeypatch, delayed_request, has_late_reports):
    """Roll back the body's writes while coordinator 0 is paused. That coordinator then executes `delayed_request`.

    With `has_late_reports`, it does so before it hears from the workers, and reaches only one that has missed the body.
    """
    first, second = cluster.coordinators
    clients = list(cluster.client_machines.values())
    for coordinator in cluster.coordinators:  # Each writes the fences of its epoch.
        with cluster.block_links(clients, [coordinator]):
            cluster.create_job(holders="")
    resume_request = delay_request(cluster, monkeypatch, "arrival")
    with cluster.block_links(clients, [second]), pytest.raises(UnavailableError):
        cluster.call(*delayed_request)
    first.loop.pause()
    saved, late_workers = cluster.save_store(), cluster.workers if has_late_reports else []
    with cluster.block_links([second], late_workers[:1]), cluster.block_links(late_workers[1:], [first]):
        yield
        if has_late_reports:
            second.kill()
        cluster.load_store(saved)
        first.loop.resume()
        resume_request()
        if has_late_reports:
            cluster.workers[-1].kill()
    cluster.advance_time(5)


@pytest.mark.parametrize("has_late_reports", [False, True])
def test_delayed_withdrawal_does_not_follow_a_repeated_upload(monkeypatch, has_late_reports):
    with start_recovery_cluster(coordinator_count=2) as cluster:
        job_id = cluster.create_job()
        with conceal_requests(cluster, monkeypatch, create_request("withdraw_upload", job_id), has_late_reports):
            cluster.upload_rows(job_id, "a")
        assert [each.holder for each in cluster.get_status(job_id).uploads] == ["a"]
        cluster.finish_job(job_id, "a")


@pytest.mark.parametrize("has_late_reports", [False, True])
def test_delayed_retry_does_not_follow_a_repeated_cancellation(monkeypatch, has_late_reports):
    with start_recovery_cluster(coordinator_count=2) as cluster:
        job_id = create_cancelled_job(cluster)
        with conceal_requests(cluster, monkeypatch, create_request("retry_job", job_id), has_late_reports):
            cluster.call("admin", "cancel_job", job_id)
        assert cluster.get_status(job_id).state == "cancelled"


@pytest.mark.parametrize("has_late_reports", [False, True])
def test_delayed_deletion_does_not_follow_a_retry_of_a_succeeded_job(monkeypatch, has_late_reports):
    with start_recovery_cluster(coordinator_count=2) as cluster:
        cluster.finish_job(job_id := cluster.create_job(), "a")
        with conceal_requests(cluster, monkeypatch, create_request("delete_job", job_id), has_late_reports):
            cluster.call("admin", "retry_job", job_id)
        cluster.assert_result(job_id, "a")


def test_delayed_deletion_does_not_follow_an_extension(monkeypatch):
    with start_recovery_cluster(coordinator_count=2) as cluster:
        job_id, cutoff = cluster.create_job(cutoff=cluster.get_datetime(1000)), cluster.get_datetime(2000)
        with conceal_requests(cluster, monkeypatch, create_request("delete_job", job_id), has_late_reports=True):
            cluster.call("admin", "extend_job", job_id, cutoff)
        assert cluster.get_status(job_id).cutoff == cutoff.timestamp()
        cluster.finish_job(job_id, "a")


def test_repeated_uploads_add_no_records_and_distrust_no_worker():
    with start_recovery_cluster() as cluster:
        with cluster.stop_machines(cluster.workers[:1]):
            cluster.restart_coordinators(cluster.save_store())
            job_id = cluster.create_job()
        cluster.advance_time(10)
        object_counts = []
        for _ in range(2):
            for _ in range(5):
                cluster.upload_rows(job_id, "a")
                assert cluster.read_record(GENERATION_KEY, Generation).unverified_workers == ()
            cluster.advance_time(1)
            object_counts.append([sum(name.startswith("cluster/") for name in disk.objects) for disk in cluster.disks])
        assert object_counts[0] == object_counts[1]


def test_continuously_repeated_uploads_block_no_other_job_and_no_deletion():
    async def repeat_upload(holder):
        while True:
            await cluster.clients[holder].upload(open_job_id, ROWS[holder], name="rows")

    with start_recovery_cluster(coordinator_count=2) as cluster:
        open_job_id, machines = cluster.create_job("bc"), cluster.client_machines
        with cluster.block_links([machines["c"]], cluster.coordinators[:1]):
            tasks = [machines[holder].loop.create_task(repeat_upload(holder)) for holder in "bbcc"]
            cluster.finish_job(job_id := cluster.create_job(), "a")
            cluster.call("admin", "delete_job", job_id)
            cluster.run_until(lambda: not cluster.count_copies(f"{job_id}/"))
            assert not any(task.done() for task in tasks)
