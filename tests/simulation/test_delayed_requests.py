"""Requests that are delayed across a rollback of the store which no worker's record reveals."""

import asyncio
from unittest import mock

import pytest

from coded_kmeans.api.requests import ChangeJob
from coded_kmeans.api.upload_requests import WithdrawUpload
from coded_kmeans.coordinator.handlers.requests import RequestHandler
from coded_kmeans.coordinator.recovery.reconciliation import Recovery
from coded_kmeans.coordinator.state.catalog import GENERATION_KEY, Catalog, Generation
from coded_kmeans.errors import UnavailableError
from tests.simulation.recovery import start_recovery_cluster
from tests.simulation.test_unconfirmed_changes import create_request

DELAY_POINTS = {
    "arrival": (RequestHandler, "_check_reports", lambda request: isinstance(request, ChangeJob | WithdrawUpload)),
    "write": (Catalog, "write", lambda _, records, *__: any(key.startswith("request/") for key in records)),
}


def delay_request(cluster, monkeypatch, point):
    """Suspend the next change at `point`. Return a function that resumes it."""
    owner, name, is_selected = DELAY_POINTS[point]
    function, tasks, release = getattr(owner, name), [], asyncio.Event()

    async def intercept_call(self, *arguments):
        if not tasks and is_selected(*arguments):
            tasks.append(asyncio.current_task())
            await release.wait()
        return await function(self, *arguments)

    def resume_request():
        tasks[0].get_loop().call_soon(release.set)
        cluster.run_until(tasks[0].done)
        cluster.advance_time(1)

    monkeypatch.setattr(owner, name, intercept_call)
    return resume_request


def roll_back_store(cluster, saved):
    generation_id = cluster.read_record(GENERATION_KEY, Generation).generation_id
    cluster.advance_time(0.5)
    cluster.load_store(saved)
    cluster.advance_time(2)
    assert cluster.read_record(GENERATION_KEY, Generation).generation_id == generation_id


def create_cancelled_job(cluster):
    job_id = cluster.create_job(iteration_count=1000)
    cluster.call("admin", "seal_job", job_id)
    cluster.call("admin", "cancel_job", job_id)
    return job_id


@pytest.mark.parametrize("point", DELAY_POINTS)
@pytest.mark.parametrize("method", ["withdraw_upload", "retry_job", "delete_job"])
def test_rollback_of_a_request_without_a_change_revives_no_earlier_request(monkeypatch, method, point):
    """The epoch alone must suffice. With the increases of the generation, the workers would reveal the rollback."""
    monkeypatch.setattr(Recovery, "fence_earlier_requests", mock.AsyncMock())
    with start_recovery_cluster() as cluster:
        job_id = cluster.create_job() if method == "withdraw_upload" else create_cancelled_job(cluster)
        resume_request = delay_request(cluster, monkeypatch, point)
        with pytest.raises(UnavailableError):
            cluster.call(*create_request(method, job_id))
        job, saved = cluster.read_job(job_id), cluster.save_store()
        if method == "withdraw_upload":
            cluster.upload_rows(job_id, "a")
        else:
            cluster.call("admin", "cancel_job", job_id)
        roll_back_store(cluster, saved)
        resume_request()
        assert cluster.read_job(job_id) == job


@pytest.mark.parametrize("is_client_waiting", [False, True])
def test_revisions_that_repeat_after_a_rollback_revive_no_earlier_request(monkeypatch, is_client_waiting):
    """A waiting client renews the revision of its request. No copy with either revision may follow a later request."""

    async def record_request(handler, peer, request):
        if isinstance(request, ChangeJob) and request.action == "retry":
            calls.append((handler, peer, request))
        return await answer_request(handler, peer, request)

    calls, answer_request = [], RequestHandler._answer_request
    monkeypatch.setattr(RequestHandler, "_answer_request", record_request)
    with start_recovery_cluster() as cluster:
        job_id = create_cancelled_job(cluster)
        cluster.advance_time(2)
        saved = cluster.save_store()
        for _ in range(100):
            cluster.database.transact({}, {"version": b""}, None)
        resume_request = delay_request(cluster, monkeypatch, "arrival")
        task = cluster.start_call("admin", "retry_job", job_id)
        if not is_client_waiting:
            cluster.run_until(task.done)
            assert isinstance(task.exception(), UnavailableError)
        roll_back_store(cluster, saved)
        if is_client_waiting:
            resume_request()
            cluster.run_until(task.done)
            assert not task.exception() and cluster.read_job(job_id).state == "running"
        cluster.call("admin", "cancel_job", job_id)
        resume_request()
        for arguments in calls:
            duplicate = cluster.coordinators[0].loop.create_task(answer_request(*arguments))
            cluster.run_until(duplicate.done)
            duplicate.exception()
        assert calls and cluster.read_job(job_id).state == "cancelled"


@pytest.mark.parametrize("is_own_write", [False, True])
def test_rollback_that_later_writes_conceal_revives_no_earlier_request(monkeypatch, is_own_write):
    with start_recovery_cluster(coordinator_count=2) as cluster:
        job_id, holder = cluster.create_job(), cluster.client_machines["a"]
        for coordinator in cluster.coordinators:  # Each writes its fences.
            with cluster.block_links([holder], [coordinator]):
                cluster.upload_rows(job_id, "a")
        resume_request = delay_request(cluster, monkeypatch, "arrival")
        with cluster.block_links([holder], cluster.coordinators[1:]), pytest.raises(UnavailableError):
            cluster.call("a", "withdraw_upload", job_id, "rows")
        saved = cluster.save_store()
        with cluster.block_links([holder], [cluster.coordinators[is_own_write]]):
            cluster.upload_rows(job_id, "a")
        cluster.advance_time(0.5)
        cluster.load_store(saved)
        for _ in range(100):
            cluster.database.transact({}, {"version": b""}, None)
        cluster.advance_time(2)
        resume_request()
        assert [each.holder for each in cluster.get_status(job_id).uploads] == ["a"]


def test_withdrawal_that_a_concealed_rollback_removes_is_not_confirmed_without_its_effect():
    with start_recovery_cluster() as cluster:
        job_id = cluster.create_job()
        cluster.advance_time(2)
        saved = cluster.save_store()
        with cluster.block_links(cluster.coordinators, cluster.workers):
            task = cluster.start_call("a", "withdraw_upload", job_id, "rows")
            cluster.run_until(lambda: cluster.read_job(job_id).withdrawals)
            cluster.advance_time(0.5)
            cluster.load_store(saved)
            for _ in range(100):
                cluster.database.transact({}, {"version": b""}, None)
            cluster.advance_time(0.5)
            assert not task.done()
        cluster.run_until(task.done)
        assert not task.exception() and not cluster.get_status(job_id).uploads
