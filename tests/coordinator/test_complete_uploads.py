"""An upload that was complete before the seal stays in its job, and one that was reported as refused does not."""

import asyncio
import time

import pytest

from coded_kmeans.api.config import CoordinatorConfig, load_config
from coded_kmeans.api.upload_requests import UploadReceipt
from coded_kmeans.client.transfer import upload as upload_module
from coded_kmeans.coordinator.main import open_configured_store
from coded_kmeans.coordinator.maintenance import jobs
from coded_kmeans.coordinator.service import Coordinator
from coded_kmeans.errors import CodedKMeansError, RefusedError, UnavailableError
from coded_kmeans.net.peer_certificates import compute_identity_revocation_id
from tests.cli.support import wait_until
from tests.coordinator.support import COORDINATOR, HOLDER_A, ROWS, start_cluster
from tests.coordinator.test_validation import (
    delete_staged_shares,
    pause_workers,
    read_staging,
    stage_upload,
    submit_upload,
)


@pytest.fixture
def cluster():
    with start_cluster(worker_count=5) as running_cluster:
        yield running_cluster


def block_validation(cluster, commit):
    """Submit `commit`. Then only workers 0 and 1 hold its segment, and worker 1 is down."""
    with pause_workers(cluster, 1, 2, 3):
        submit_upload(cluster, commit)
        cluster.kill_processes("coordinators")
        cluster.kill_processes("workers", 0)
    cluster.kill_processes("workers")
    delete_staged_shares(cluster, commit, 2, 3)
    cluster.start_processes(except_workers=[1])


def wait_for_maintenance(cluster):
    """Wait until the coordinator has the group's lease, and has scanned the staged objects."""
    job_id = cluster.create_job(1, holders="b")
    wait_until(lambda: not cluster.list_objects(0, job_id, "upload"))


@pytest.mark.parametrize("state", ["storing", "validating"])
def test_silent_workers_do_not_make_an_upload_expire(cluster, monkeypatch, state):
    job_id = cluster.create_job(1, holders="b")
    commit = stage_upload(cluster, job_id)
    if state == "validating":
        block_validation(cluster, commit)
        cluster.admin.seal_job(job_id)
    cluster.kill_processes("coordinators")
    config = load_config(cluster.coordinator_config_path, CoordinatorConfig)

    def outlast_timeouts():
        wait_for_maintenance(cluster)
        if state == "storing":
            cluster.kill_processes("workers")
            wait_until(lambda: not cluster.admin.get_cluster_status().responsive_workers)
        monkeypatch.setattr(jobs, "IDLE_TIMEOUT_SECONDS", jobs.SCAN_SECONDS)
        monkeypatch.setattr(jobs, "BLOCKED_TIMEOUT_SECONDS", jobs.SCAN_SECONDS)
        time.sleep(5 * jobs.SCAN_SECONDS)

    async def run_coordinator():
        async with open_configured_store(config) as store:
            coordinator = Coordinator(cluster.config, 0, cluster.create_network(COORDINATOR), store)
            task = asyncio.create_task(coordinator.serve(config.listen_address))
            try:
                await asyncio.to_thread(outlast_timeouts)
            finally:
                task.cancel()
                await asyncio.wait([task])

    asyncio.run(run_coordinator())
    assert read_staging(cluster, job_id).state == state
    cluster.start_processes()
    assert isinstance(cluster.commit_upload(HOLDER_A, commit), UploadReceipt)
    cluster.finish_job(job_id)


@pytest.mark.parametrize("remedy", ["seal", "replace"])
def test_status_names_a_blocked_upload_and_the_operator_ends_the_wait(cluster, remedy):
    job_id = cluster.create_job(1, holders="b")
    block_validation(cluster, commit := stage_upload(cluster, job_id))
    cluster.admin.seal_job(job_id)
    assert "upload 'raw' of holder a waits for workers [1]" in cluster.admin.get_status(job_id).reason
    assert "an upload of holder a waits for workers [1]" in cluster.clients["b"].get_status(job_id).reason
    with pytest.raises(UnavailableError, match=r"waits for workers \[1\]"):
        cluster.send_request(HOLDER_A, COORDINATOR, commit, UploadReceipt)
    if remedy == "seal":
        cluster.admin.seal_job(job_id, without=["a"])
    else:
        wait_for_maintenance(cluster)
        cluster.admin.replace_worker(1)
    cluster.finish_job(job_id, {"b": ROWS["b"]})


def test_retry_resumes_a_job_that_was_cancelled_during_its_last_validation(cluster):
    job_id = cluster.create_job(1, holders="b")
    block_validation(cluster, commit := stage_upload(cluster, job_id))
    cluster.admin.seal_job(job_id)
    cluster.admin.cancel_job(job_id)
    with pytest.raises(CodedKMeansError, match="job retry") as error:
        cluster.commit_upload(HOLDER_A, commit)
    assert not isinstance(error.value, RefusedError)
    wait_for_maintenance(cluster)
    cluster.admin.retry_job(job_id)
    cluster.start_processes()
    cluster.finish_job(job_id)


def test_removal_of_a_holder_discards_its_unacknowledged_upload_and_is_no_refusal(cluster, monkeypatch):
    job_id, wait_for_verdict = cluster.create_job(1, holders="b"), upload_module._Upload._wait_for_verdict

    def remove_holder(commit):
        block_validation(cluster, commit)
        cluster.admin.add_revocations([compute_identity_revocation_id(HOLDER_A)])

    async def wait_after_removal(upload, commit):
        await asyncio.to_thread(remove_holder, commit)
        return await wait_for_verdict(upload, commit)

    monkeypatch.setattr(upload_module._Upload, "_wait_for_verdict", wait_after_removal)
    with pytest.raises(UnavailableError, match=r"outcome .* is unknown"):
        cluster.clients["a"].upload(job_id, ROWS["a"], name="rows")
    cluster.start_processes()
    cluster.finish_job(job_id, {"b": ROWS["b"]})
