"""A job's `minimum_holder_count`, and the minimums in a holder's profile."""

import contextlib
import itertools
import secrets
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from hypothesis import given, strategies

from coded_kmeans import (
    Client,
    CodedKMeansError,
    InvalidInputError,
    JobSpec,
    PermissionDeniedError,
    RefusedError,
    UnavailableError,
)
from coded_kmeans.api.holder_minimums import HolderMinimums
from coded_kmeans.api.records import JobRecord, Manifest
from coded_kmeans.api.requests import ChangeJob
from coded_kmeans.api.upload_requests import BeginUpload, UploadPlan, ValidationPending
from coded_kmeans.coordinator.state.participants import select_participants
from tests.cli.support import CommandRunner, wait_until
from tests.coordinator.support import ADMIN, COORDINATOR, HOLDER_A, ROWS, TIMEOUT_SECONDS, start_cluster
from tests.coordinator.test_recovery import MetadataLoss
from tests.coordinator.test_validation import pause_workers, read_job, stage_upload, submit_upload
from tests.unattended.support import CUTOFF, expire_cutoff

ALL_ROWS = ROWS | {"c": np.random.default_rng(2).integers(256, size=(50, 2))}
JOB_KEYS = {"cluster_count": 2, "lower_bounds": [0], "upper_bounds": [1], "iteration_count": 1}


@pytest.fixture(scope="module")
def cluster():
    with start_cluster() as running_cluster, Client(running_cluster.directory / "profiles/c.toml") as client:
        running_cluster.clients["c"] = client
        yield running_cluster


def write_profile(cluster, holder, **keys):
    path = cluster.directory / f"profiles/{holder}-{secrets.token_hex(4)}.toml"
    lines = "".join(f"{key} = {value}\n" for key, value in keys.items())
    path.write_text(path.with_stem(holder).read_text() + lines)
    return path


def upload_rows(cluster, job_id, holder, name="rows", rows=None, **keys):
    with Client(write_profile(cluster, holder, **keys)) as client:
        client.upload(job_id, ALL_ROWS[holder] if rows is None else rows, name=name)


def assert_participants(cluster, job_id, holders, excluded_holders=()):
    status = cluster.admin.wait_for_job(job_id, timeout_seconds=TIMEOUT_SECONDS)
    assert status.row_count == sum(len(ALL_ROWS[holder]) for holder in holders)
    assert status.excluded_holders == tuple(excluded_holders)
    cluster.assert_result(job_id, 2, {holder: ALL_ROWS[holder] for holder in holders})
    for holder in excluded_holders:
        with pytest.raises(PermissionDeniedError, match="below the minimums"):
            cluster.clients[holder].download(job_id)


@given(strategies.lists(strategies.tuples(strategies.integers(1, 7), strategies.sampled_from([1, 10])), max_size=6))
def test_participants_are_the_union_of_all_acceptable_sets(minimums):
    fields = {"initial_centers": (), "segment_row_count": 1, "batch_block_limit": 1, "cutoff": None, "created_at": 0}
    job = JobRecord(job_id="", parameters=JobSpec.create(**JOB_KEYS).parameters, **fields)
    manifests = [
        Manifest(holder=str(index), name="", sequence=0, fingerprint="", segments=(), minimums=HolderMinimums(*each))
        for index, each in enumerate(minimums)
    ]
    expected_holders = {
        str(index)
        for size in range(1, len(minimums) + 1)
        for subset in itertools.combinations(enumerate(minimums), size)
        if all(count <= size and release_size <= (10 if size > 1 else 1) for _, (count, release_size) in subset)
        for index, _ in subset
    }
    assert select_participants(job, manifests).holders == expected_holders


@pytest.mark.parametrize("value", [0, 1025, 1.5, True])
def test_invalid_minimum_holder_count(cluster, value):
    with pytest.raises(InvalidInputError, match="minimum_holder_count"):
        JobSpec.create(**JOB_KEYS, minimum_holder_count=value)
    with pytest.raises(InvalidInputError, match="minimum_holder_count"):
        Client(write_profile(cluster, "a", minimum_holder_count=str(value).lower()))


def test_job_starts_at_its_cutoff_with_any_sufficient_holders(cluster, tmp_path):
    job_id = cluster.create_job(holders="", minimum_holder_count=2, cutoff=CUTOFF)
    for name, rows in (("first", ROWS["a"][:40]), ("second", ROWS["a"][40:])):
        upload_rows(cluster, job_id, "a", name, rows)
    with pytest.raises(RefusedError, match="stays open: minimum_holder_count is 2, and the uploads of 1 holders"):
        cluster.admin.seal_job(job_id)
    profile = cluster.directory / "profiles/a.toml"
    assert "1, of at least 2" in CommandRunner(tmp_path).run_command("job", "status", job_id, "--profile", profile)
    upload_rows(cluster, job_id, "c")
    expire_cutoff(cluster, job_id)
    assert_participants(cluster, job_id, "ac")


@pytest.mark.parametrize(("job_minimum", "own_minimum"), [(3, 1), (2, 3)])
def test_without_lowers_no_minimum(cluster, job_minimum, own_minimum):
    options = {"required_holders": ["a", "b", "c"], "minimum_holder_count": job_minimum, "cutoff": CUTOFF}
    job_id = cluster.create_job(holders="b", **options)
    upload_rows(cluster, job_id, "a", minimum_holder_count=own_minimum)
    for state in ("open", "failed"):
        for without in (["c"], ["a", "c"]):
            with pytest.raises(RefusedError, match=f"stays {state}: minimum_holder_count is {job_minimum}"):
                cluster.admin.seal_job(job_id, without=without)
        expire_cutoff(cluster, job_id)
    with pytest.raises(CodedKMeansError, match="failed: at the cutoff, minimum_holder_count"):
        cluster.admin.wait_for_job(job_id)
    with pytest.raises(RefusedError, match="never sealed"):
        cluster.admin.retry_job(job_id)


def test_seal_request_must_name_an_excluded_holder(cluster):
    job_id = cluster.create_job(holders="b", required_holders=["c"])
    upload_rows(cluster, job_id, "a", minimum_holder_count=3)
    with pytest.raises(RefusedError, match=r"stays open: .* profiles of these holders: a; --without"):
        cluster.admin.seal_job(job_id, without=["c"])
    for _ in range(2):
        cluster.admin.seal_job(job_id, without=["a", "c"])
    assert_participants(cluster, job_id, "b", "a")


def test_cutoff_excludes_every_upload_of_a_holder(cluster):
    job_id = cluster.create_job(holders="b", minimum_holder_count=2, cutoff=CUTOFF)
    upload_rows(cluster, job_id, "c")
    with Client(write_profile(cluster, "a", minimum_holder_count=4)) as client, ThreadPoolExecutor(16) as executor:
        # More uploads than one transaction can remove.
        list(executor.map(lambda index: client.upload(job_id, np.array([[index, 0]])), range(101)))
    expire_cutoff(cluster, job_id)
    assert_participants(cluster, job_id, "bc", "a")
    entries = cluster.clients["a"].list_audit_entries(job_id=job_id)
    assert [entry.details for entry in entries if entry.action == "exclude"] == [{"holder": "a"}] * 2
    wait_until(lambda: not cluster.list_rows(job_id))


def test_excluded_required_holder_fails_the_job_until_it_is_excused(cluster):
    job_id = cluster.create_job(holders="b", required_holders=["a"], cutoff=CUTOFF)
    upload_rows(cluster, job_id, "c")
    upload_rows(cluster, job_id, "a", minimum_holder_count=3)
    assert cluster.admin.get_status(job_id).missing_holders == ()
    cluster.clients["c"].withdraw_upload(job_id, "rows")
    expire_cutoff(cluster, job_id)
    with pytest.raises(CodedKMeansError, match="required holders cannot take part: a"):
        cluster.admin.wait_for_job(job_id)
    cluster.admin.seal_job(job_id, without=["a"])
    assert_participants(cluster, job_id, "b", "a")


def test_client_and_service_refuse_a_lower_release_size(cluster):
    job_id, message = cluster.create_job(holders="", minimum_release_size=4), "minimum_release_size 4.*at least 5"
    with Client(write_profile(cluster, "a", minimum_release_size=5)) as client:
        for operation in (client.check_upload, client.upload):
            with pytest.raises(RefusedError, match=message):
                operation(job_id, ROWS["a"])
        request = BeginUpload(job_id, "raw", 1, "f" * 32, minimums=HolderMinimums(release_size=5))
        with pytest.raises(RefusedError, match=message):
            cluster.send_request(HOLDER_A, COORDINATOR, request, UploadPlan)
        assert client.list_unfinished_uploads(job_id) == []
    upload_rows(cluster, job_id, "a", minimum_release_size=4)


def test_default_release_size_needs_a_second_holder(cluster):
    job_id = cluster.create_job(holders="", minimum_release_size=None)
    upload_rows(cluster, job_id, "a", minimum_release_size=10)
    with pytest.raises(RefusedError, match="profiles of these holders: a"):
        cluster.admin.seal_job(job_id)
    upload_rows(cluster, job_id, "b", minimum_holder_count=2)
    cluster.finish_job(job_id)


def test_repeated_upload_never_ignores_new_minimums(cluster):
    job_id = cluster.create_job(holders="a")
    for name, rows in (("rows", ROWS["a"]), ("more", ROWS["b"])):
        with pytest.raises(InvalidInputError, match="withdraw them"):
            upload_rows(cluster, job_id, "a", name, rows, minimum_holder_count=2)
    cluster.clients["a"].withdraw_upload(job_id, "rows")

    def interrupt_upload(*_):
        raise InterruptedError

    with pytest.MonkeyPatch.context() as monkeypatch, pytest.raises(InterruptedError):
        monkeypatch.setattr("coded_kmeans.client.transfer.upload.encode_rows", interrupt_upload)
        upload_rows(cluster, job_id, "a")
    assert [each.state for each in cluster.clients["a"].list_unfinished_uploads(job_id)] == ["storing"]
    upload_rows(cluster, job_id, "a", minimum_holder_count=2)
    assert cluster.admin.get_status(job_id).excluded_holders == ("a",)


def test_seal_waits_for_the_validation_that_reaches_the_minimum(cluster):
    job_id = cluster.create_job(holders="b", minimum_holder_count=2)
    commit = stage_upload(cluster, job_id)
    with pause_workers(cluster, 2, 3):
        submit_upload(cluster, commit)
        with contextlib.suppress(UnavailableError):  # Once the paused workers count as unresponsive.
            cluster.send_request(ADMIN, COORDINATOR, ChangeJob(job_id, "seal"), ValidationPending)
        assert read_job(cluster, job_id).accepts_uploads
    cluster.finish_job(job_id)


def test_minimums_survive_the_loss_of_the_metadata(cluster):
    job_id = cluster.create_job(holders="b", minimum_holder_count=2)
    upload_rows(cluster, job_id, "a", minimum_holder_count=3)
    MetadataLoss(cluster, "wipe").apply()
    cluster.start_processes()
    with pytest.raises(RefusedError, match=r"minimum_holder_count is 2.*these holders: a"):
        cluster.admin.seal_job(job_id)
