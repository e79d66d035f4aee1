"""Extensions, seals without a required holder, and unique names, on real processes with two coordinators."""

import asyncio
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from unittest import mock

import pytest
from msgspec.structs import replace

from coded_kmeans.api.messages import GetRevision, Revision
from coded_kmeans.api.records import JobRecord
from coded_kmeans.api.requests import CreateJob, ExtendJob, JobStatus
from coded_kmeans.client.connections.coordinators import CoordinatorPool
from coded_kmeans.coordinator.handlers.creation import insert_job
from coded_kmeans.coordinator.state.catalog import JOB_PREFIX, Catalog
from coded_kmeans.errors import CodedKMeansError, InvalidInputError, NotFoundError, PermissionDeniedError, RefusedError
from coded_kmeans.evaluation.holders import wait_for_masks
from coded_kmeans.evaluation.progress import hide_progress
from coded_kmeans.lloyd.parameters import JobParameters
from coded_kmeans.net.interface import Identity
from tests.cli.support import CommandRunner, wait_until
from tests.coordinator.support import ADMIN, COORDINATOR, ROWS, TIMEOUT_SECONDS, start_cluster
from tests.coordinator.test_recovery import MetadataLoss
from tests.masks.test_processes import ROW_COUNT, WORKER_COUNT, list_mask_uses, list_masks
from tests.simulation.metadata import MemoryDatabase, MemoryStore
from tests.unattended.support import CUTOFF, expire_cutoff


@pytest.fixture(scope="module")
def cluster():
    with start_cluster(coordinator_count=2) as running_cluster:
        yield running_cluster


def wipe_metadata(cluster):
    MetadataLoss(cluster, "wipe").apply()
    cluster.start_processes()


def list_actions(cluster, job_id):
    return [entry.action for entry in cluster.admin.list_audit_entries(job_id=job_id)]


def test_job_that_failed_at_its_cutoff_starts_without_the_missing_holder(cluster, tmp_path):
    runner, admin = CommandRunner(tmp_path), ("--profile", cluster.directory / "profiles/admin.toml")
    job_id = cluster.create_job(holders="a", required_holders=["a", "b", "c"], cutoff=CUTOFF)
    expire_cutoff(cluster, job_id)
    with pytest.raises(CodedKMeansError, match="at the cutoff: b, c; the other uploads are kept"):
        cluster.admin.wait_for_job(job_id, timeout_seconds=TIMEOUT_SECONDS)
    wipe_metadata(cluster)
    with pytest.raises(RefusedError, match="is failed"):
        cluster.clients["b"].upload(job_id, ROWS["b"])
    with pytest.raises(RefusedError, match="cannot be extended"):
        cluster.admin.extend_job(job_id, CUTOFF)
    assert "job seal --without" in runner.read_error("job", "retry", job_id, *admin, exit_status=1)
    assert runner.read_error("job", "seal", job_id, "--without", "b", *admin, exit_status=1).endswith("no upload: c")
    assert "does not require these holders: d" in runner.read_error("job", "seal", job_id, "--without", "d", *admin)
    assert cluster.admin.get_status(job_id).missing_holders == ("b", "c")

    for _ in range(2):
        runner.run_command("job", "seal", job_id, "--without", "b", "--without", "c", *admin)
    assert list_actions(cluster, job_id).count("seal") == 1
    wipe_metadata(cluster)
    with pytest.raises(RefusedError, match="is sealed"):
        cluster.clients["b"].upload(job_id, ROWS["b"])
    status = cluster.clients["a"].wait_for_job(job_id, timeout_seconds=TIMEOUT_SECONDS)
    assert (status.missing_holders, status.excused_holders, status.reason) == ((), ("b", "c"), None)
    assert "sealed without       b, c" in runner.run_command("job", "status", job_id, *admin)
    cluster.assert_result(job_id, 2, {"a": ROWS["a"]})


def test_job_that_failed_at_its_cutoff_keeps_its_masks_for_one_window():
    with start_cluster(worker_count=WORKER_COUNT) as cluster:
        options = {"required_holders": ["c"], "cutoff": CUTOFF, "expected_row_count": ROW_COUNT}
        job_id, expiring_job = (cluster.create_job(window_hours=hours, **options) for hours in (1, 1e-6))
        for each in (job_id, expiring_job):
            assert wait_for_masks(cluster.admin, each, hide_progress).coverage == 1
        for each in (job_id, expiring_job):
            expire_cutoff(cluster, each)
            assert cluster.admin.get_status(each).state == "failed"
        wait_until(lambda: not list_masks(cluster, expiring_job))
        cluster.admin.seal_job(job_id, without=["c"])
        assert list_mask_uses(cluster, cluster.finish_job(job_id)) == [True] * 3


def test_seal_before_the_cutoff_keeps_an_upload_of_an_excused_holder(cluster):
    job_id = cluster.create_job(required_holders=["a", "b", "c"], cutoff=CUTOFF)
    with pytest.raises(PermissionDeniedError):
        cluster.clients["a"].seal_job(job_id, without=["c"])
    with pytest.raises(InvalidInputError, match="without must be a list"):
        cluster.admin.seal_job(job_id, without="c")
    cluster.admin.seal_job(job_id, without=["b", "c"])
    assert cluster.admin.get_status(job_id).excused_holders == ("c",)
    cluster.finish_job(job_id)


def test_job_without_rows_and_a_cancelled_job_cannot_be_sealed(cluster):
    empty_job = cluster.create_job(holders="", required_holders=["b"], cutoff=CUTOFF)
    cancelled_job = cluster.create_job(holders="a", required_holders=["b"])
    expire_cutoff(cluster, empty_job)
    cluster.admin.cancel_job(cancelled_job)
    for job_id, message in ((empty_job, "has no uploads, so it stays failed"), (cancelled_job, "is cancelled")):
        with pytest.raises(RefusedError, match=message):
            cluster.admin.seal_job(job_id, without=["b"])


def test_extension_admits_an_upload_after_the_first_cutoff_and_survives_a_metadata_loss(cluster):
    first_cutoff = datetime.now(UTC) + timedelta(seconds=8)
    job_id = cluster.create_job(holders="", required_holders=["a", "b"], cutoff=first_cutoff)
    cluster.admin.extend_job(job_id, CUTOFF)
    cluster.clients["a"].upload(job_id, ROWS["a"])
    wipe_metadata(cluster)
    wait_until(lambda: datetime.now(UTC) > first_cutoff)
    cluster.clients["b"].upload(job_id, ROWS["b"])
    assert cluster.admin.get_status(job_id).cutoff == CUTOFF.timestamp()
    cluster.finish_job(job_id)
    cluster.admin.extend_job(job_id, CUTOFF)  # A repetition.
    with pytest.raises(RefusedError, match="is sealed"):
        cluster.admin.extend_job(job_id, CUTOFF + timedelta(hours=1))


def test_extension_refuses_invalid_cutoffs(cluster, tmp_path):
    runner, admin = CommandRunner(tmp_path), ("--profile", cluster.directory / "profiles/admin.toml")
    job_id = cluster.create_job(holders="", cutoff=CUTOFF)
    for text, message in [
        ("tonight", "expected a time such as"),
        ("2999-01-02T00:00:00", "with a UTC offset"),
        ((CUTOFF - timedelta(days=1)).isoformat(), "must be later than"),
        ("2001-01-01T00:00:00Z", "has already passed"),
        ("9999-06-01T00:00:00Z", "at most 365 days from now"),
        ((CUTOFF + timedelta(days=337)).isoformat(), "at most 365 days from now"),
    ]:
        assert message in runner.read_error("job", "extend", job_id, "--cutoff", text, *admin)
    with pytest.raises(InvalidInputError, match="got nan"):
        cluster.send_request(ADMIN, COORDINATOR, ExtendJob(job_id, float("nan")))
    with pytest.raises(PermissionDeniedError):
        cluster.clients["a"].extend_job(job_id, CUTOFF + timedelta(hours=1))
    with pytest.raises(RefusedError, match="has no cutoff"):
        cluster.admin.extend_job(cluster.create_job(holders=""), CUTOFF)
    for _ in range(2):
        runner.run_command("job", "extend", job_id, "--cutoff", f"{CUTOFF:%F}T03:00:00+02:00", *admin)
    assert cluster.admin.get_status(job_id).cutoff == CUTOFF.timestamp() + 3600
    assert list_actions(cluster, job_id) == ["create", "extend"]


def prepare_creation(cluster):
    """Store the initial centers, and return the request that would create their job."""
    requests, call = [], CoordinatorPool.call

    async def withhold_creation(pool, request, *arguments, **options):
        if isinstance(request, CreateJob):
            requests.append(request)
            return mock.Mock(job_id=request.job_id)
        return await call(pool, request, *arguments, **options)

    with mock.patch.object(CoordinatorPool, "call", withhold_creation):
        cluster.create_job(holders="")
    return requests[0]


def send_creation(cluster, request, coordinator_index):
    """Return the job's id, or None after a refusal. As a client does, it uses that coordinator's epoch."""
    coordinator = Identity("coordinator", str(coordinator_index))
    epoch_id = cluster.send_request(ADMIN, coordinator, GetRevision(), Revision)[0].epoch_id
    request = replace(request, revision=replace(request.revision, epoch_id=epoch_id))
    try:
        return cluster.send_request(ADMIN, coordinator, request, JobStatus)[0].job_id
    except RefusedError as error:
        assert f"is open and has the name {request.name!r}" in str(error)
        return None


@pytest.mark.parametrize("delay_step_count", range(8))
def test_no_interleaving_of_two_creations_opens_two_jobs_with_one_name(delay_step_count):
    parameters = JobParameters(
        cluster_count=1, iteration_count=1, precision_bits=1, lower_bounds=(0,), upper_bounds=(1,)
    )
    fields = {"initial_centers": (), "segment_row_count": 1, "batch_block_limit": 1, "cutoff": None, "created_at": 0}
    jobs = [JobRecord(job_id=job_id, parameters=parameters, name="nightly", **fields) for job_id in "01"]

    async def create_both():
        context = mock.Mock(catalog=Catalog(MemoryStore(MemoryDatabase(time.monotonic))), get_time=time.time)
        first_creation = asyncio.create_task(insert_job(context, ADMIN, jobs[0]))
        for _ in range(1 + delay_step_count):
            await asyncio.sleep(0)
        with pytest.raises(RefusedError, match="job 0 is open"):
            await insert_job(context, ADMIN, jobs[1])
        await first_creation
        assert await context.catalog.read_records(JOB_PREFIX, JobRecord) == jobs[:1]

    asyncio.run(create_both())


def test_one_of_several_concurrent_creations_gets_the_name(cluster):
    name = "contended"
    requests = [replace(prepare_creation(cluster), name=name) for _ in range(4)]
    with ThreadPoolExecutor(8) as executor:
        futures = [[executor.submit(send_creation, cluster, each, index) for index in (0, 1)] for each in requests]
    outcomes = [{future.result() for future in pair} for pair in futures]
    [job_id] = [status.job_id for status in cluster.admin.list_jobs() if status.name == name]
    assert outcomes == [{job_id if each.job_id == job_id else None} for each in requests]
    assert list_actions(cluster, job_id) == ["create"]
    refused = [each for each in requests if each.job_id != job_id]
    wait_until(lambda: not any(cluster.list_objects(index, each.job_id) for each in refused for index in range(4)))
    assert send_creation(cluster, refused[0], 0) is None

    cluster.admin.cancel_job(job_id)
    with pytest.raises(CodedKMeansError):  # A delayed copy of a refused request.
        cluster.send_request(ADMIN, COORDINATOR, refused[0], JobStatus)
    with pytest.raises(NotFoundError):
        cluster.admin.get_status(refused[0].job_id)


def test_name_is_free_once_its_job_takes_no_uploads(cluster):
    for end_uploads in (cluster.admin.seal_job, cluster.admin.delete_job, lambda each: expire_cutoff(cluster, each)):
        job_id = cluster.create_job(holders="a", name="nightly", cutoff=CUTOFF)
        with pytest.raises(RefusedError, match=f"job {job_id} is open and has the name 'nightly'"):
            cluster.create_job(holders="", name="nightly")
        end_uploads(job_id)
    job_id = cluster.create_job(holders="", name="nightly")
    wipe_metadata(cluster)
    with pytest.raises(RefusedError, match=f"job {job_id} is open"):
        cluster.create_job(holders="", name="nightly")


def test_job_that_is_cancelled_after_a_failure_at_its_cutoff_is_sealed_only_after_a_retry(cluster):
    expire_cutoff(cluster, job_id := cluster.create_job(holders="a", required_holders=["b"], cutoff=CUTOFF))
    cluster.admin.cancel_job(job_id)
    wipe_metadata(cluster)
    assert cluster.admin.get_status(job_id).state == "cancelled"
    with pytest.raises(RefusedError, match="its state is cancelled"):
        cluster.admin.seal_job(job_id, without=["b"])
    cluster.admin.retry_job(job_id)
    with pytest.raises(CodedKMeansError, match="`job seal --without` starts the job"):
        cluster.admin.wait_for_job(job_id, timeout_seconds=TIMEOUT_SECONDS)
    cluster.admin.seal_job(job_id, without=["b"])
    assert cluster.admin.wait_for_job(job_id, timeout_seconds=TIMEOUT_SECONDS).state == "succeeded"
