"""`participate`: which job it selects, its refusals, and restarts of itself and of the cluster."""

import re
import shlex
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from coded_kmeans import (
    Client,
    CodedKMeansError,
    InvalidInputError,
    JobSpec,
    MissedCutoffError,
    NotFoundError,
    RefusedError,
    Result,
    UnavailableError,
)
from coded_kmeans.client.connections.coordinators import UNREACHABLE_TIMEOUT_SECONDS
from tests.cli.support import CommandRunner, assign_rows, compute_centers, wait_until
from tests.coordinator.support import ROWS, TIMEOUT_SECONDS, start_cluster
from tests.support.guides import ROOT
from tests.unattended.support import CUTOFF, age_job, expire_cutoff
from tests.unattended.test_holder_minimums import write_profile

NEW_ROWS = ROWS["a"][1:]
UNIT = (ROOT / "deploy/coded-kmeans-participate.service").read_text()


@pytest.fixture(scope="module")
def cluster():
    with start_cluster() as running_cluster:
        yield running_cluster


def participate(cluster, reference, rows=ROWS["a"], **options):
    return cluster.clients["a"].participate(reference, rows, **{"timeout_seconds": TIMEOUT_SECONDS, **options})


def participate_and_seal(cluster, job_id, rows=ROWS["a"], **options):
    return participate(cluster, job_id, rows, on_receipt=lambda _: cluster.admin.seal_job(job_id), **options)


def assert_result(result, job_id, rows):
    expected_centers = compute_centers({"a": rows, "b": ROWS["b"]}, 2)
    assert result.job_id == job_id
    np.testing.assert_array_equal(result.quantized_centers, expected_centers)
    np.testing.assert_array_equal(result.labels_, assign_rows(rows, expected_centers))


def read_until(process, text):
    assert any(text in line for line in process.stderr), f"stderr ended without {text!r}"


def test_command_of_the_unit_survives_restarts_of_itself_and_of_the_cluster(cluster, tmp_path):
    runner, ids = CommandRunner(tmp_path), [f"{index:05}" for index in range(len(ROWS["a"]))]
    (tmp_path / "accounts").mkdir()
    pq.write_table(pa.table({"account_id": ids, "x": ROWS["a"][:, 0], "y": ROWS["a"][:, 1]}), tmp_path / "accounts/0")
    *arguments, _ = re.search(r"^ExecStart=\S+ (.*)", UNIT, re.MULTILINE)[1].split()
    arguments.append(cluster.directory / "profiles/a.toml")

    cluster.kill_processes("coordinators")
    with runner.start_command(*arguments) as process:
        read_until(process, "trying again")
        cluster.start_processes()
        job_id = cluster.create_job(holders="b", name="nightly", feature_names=["x", "y"], cutoff=CUTOFF)
        read_until(process, "Saved 90 rows")
        process.kill()
    with runner.start_command(*arguments) as process:
        read_until(process, "Saved 90 rows")
        cluster.kill_processes("coordinators")
        cluster.kill_processes("workers")
        time.sleep(UNREACHABLE_TIMEOUT_SECONDS + 1)
        cluster.start_processes()
        expire_cutoff(cluster, job_id)
        output, errors = process.communicate(timeout=TIMEOUT_SECONDS)
    assert process.returncode == 0 and "Verified 90 labels" in output, errors
    shutil.rmtree(tmp_path / "result")
    assert runner.run_command(*arguments) == output
    assert_result(Result.load(tmp_path / "result"), job_id, ROWS["a"])
    assert pq.read_table(tmp_path / "result/labels.parquet")["account_id"].to_pylist() == ids


def test_unit_starts_only_at_night():
    script = shlex.split(re.search("^ExecCondition=(.*)", UNIT, re.MULTILINE)[1].replace("$$", "$"))[-1]
    hours = [
        hour for hour in range(24) if subprocess.call(["sh", "-c", f"date() {{ echo {hour:02}; }}; {script}"]) == 0
    ]
    assert hours == [*range(12), *range(20, 24)]


@pytest.mark.parametrize("stored_row_count", [0, len(NEW_ROWS)])
def test_interrupted_upload_is_resumed(cluster, stored_row_count):
    def interrupt_upload(row_count, _):
        if row_count == stored_row_count:
            raise InterruptedError

    job_id = cluster.create_job(holders="b", name=f"interrupted-{stored_row_count}")
    with pytest.raises(InterruptedError):
        participate(cluster, job_id, NEW_ROWS, on_progress=interrupt_upload)
    assert_result(participate_and_seal(cluster, job_id, NEW_ROWS), job_id, NEW_ROWS)


@pytest.mark.parametrize("previous_night", ["other-rows", "missed", "cancelled"])
def test_bare_name_waits_for_the_next_job(cluster, previous_night):
    previous_id = cluster.create_job(holders="b" if previous_night == "missed" else "ab", name=previous_night)
    if previous_night == "cancelled":
        cluster.admin.cancel_job(previous_id)
    else:
        cluster.admin.seal_job(previous_id)
        cluster.admin.wait_for_job(previous_id)
    age_job(cluster, previous_id, hours=16 if previous_night == "missed" else 0)
    rows = ROWS["a"] if previous_night == "cancelled" else NEW_ROWS  # A replacement job takes the same rows.
    with ThreadPoolExecutor() as executor:
        future = executor.submit(participate, cluster, previous_night, rows)
        with pytest.raises(UnavailableError, match=f"while waiting for an open job '{previous_night}'"):
            participate(cluster, previous_night, rows, timeout_seconds=1)
        job_id = cluster.create_job(holders="b", name=previous_night)
        wait_until(lambda: future.done() or cluster.clients["a"].list_uploads(job_id))
        cluster.admin.seal_job(job_id)
        assert_result(future.result(), job_id, rows)


@pytest.mark.parametrize("precision_bits", [8, 9])
def test_rows_of_the_previous_night_are_refused(cluster, precision_bits):
    name = f"unchanged-{precision_bits}"
    cluster.admin.seal_job(previous_id := cluster.create_job(name=name, precision_bits=precision_bits))
    cluster.admin.wait_for_job(previous_id)
    age_job(cluster, previous_id, hours=16)
    with pytest.raises(UnavailableError, match="waiting for an open job"):  # Not the previous night's result.
        participate(cluster, name, timeout_seconds=1)
    job_id = cluster.create_job(holders="b", name=name)
    for rows in (ROWS["a"], ROWS["a"][::-1]):
        with pytest.raises(InvalidInputError, match=f"the rows equal those of .*{previous_id}.*--allow-unchanged"):
            participate(cluster, name, rows)
    assert cluster.clients["a"].list_uploads(job_id) == cluster.clients["a"].list_unfinished_uploads(job_id) == []
    assert_result(participate_and_seal(cluster, job_id, allow_unchanged=True), job_id, ROWS["a"])
    assert_result(participate(cluster, name), job_id, ROWS["a"])


def test_missed_cutoff_has_its_own_exit_status(cluster, tmp_path):
    runner, profile = CommandRunner(tmp_path), cluster.directory / "profiles/a.toml"
    np.save(tmp_path / "a.npy", ROWS["a"])
    expire_cutoff(cluster, job_id := cluster.create_job(holders="b", name="late", cutoff=CUTOFF))
    options = "a.npy", "--output-directory", "out", "--profile", profile
    assert f"missed the cutoff: job {job_id}" in runner.read_error("participate", "late", *options, exit_status=3)
    assert not (tmp_path / "out/result.json").exists()
    with pytest.raises(MissedCutoffError):  # The job has other rows under that name.
        participate(cluster, cluster.finish_job(cluster.create_job()), NEW_ROWS, name="rows")


def test_errors_precede_the_wait_and_the_upload(cluster, tmp_path):
    with pytest.raises(InvalidInputError, match="no such file"):
        participate(cluster, "future", tmp_path / "absent.csv")
    with pytest.raises(NotFoundError):
        participate(cluster, "future@2020-01-01")
    job_id, table = cluster.create_job(holders="", name="checks"), pa.table({"x": [1], "y": [2]})
    with pytest.raises(InvalidInputError, match=r"\['id'\] are missing"):
        participate(cluster, job_id, table, output_directory=tmp_path, id_column="id")
    (tmp_path / "file").touch()
    with pytest.raises(CodedKMeansError, match="cannot write the result"):
        participate(cluster, job_id, table, output_directory=tmp_path / "file")
    assert cluster.admin.get_status(job_id).row_count == 0


def test_second_export_never_counts_beside_the_first(cluster):
    job_id = cluster.create_job(name="exported-twice")
    with pytest.raises(InvalidInputError, match="already has this holder's upload 'rows' with other rows"):
        participate(cluster, job_id, NEW_ROWS)
    assert_result(participate_and_seal(cluster, job_id), job_id, ROWS["a"])


def test_repetition_follows_a_job_that_the_operator_restarted(cluster):
    job_id = cluster.create_job(holders="b", name="restarted", required_holders=["c"], cutoff=CUTOFF)
    with pytest.raises(CodedKMeansError, match="ended in state failed"):
        participate(cluster, "restarted", on_receipt=lambda _: expire_cutoff(cluster, job_id))
    cluster.admin.seal_job(job_id, without=["c"])
    assert_result(participate(cluster, "restarted"), job_id, ROWS["a"])


def test_excluded_holder_learns_the_cause(cluster):
    job_id = cluster.create_job(holders="b", name="excluding", cutoff=CUTOFF)
    with Client(write_profile(cluster, "a", minimum_holder_count=3)) as client:
        for _ in range(2):
            with pytest.raises(RefusedError, match="below the minimums in its profile"):
                client.participate("excluding", ROWS["a"], on_receipt=lambda _: expire_cutoff(cluster, job_id))


def test_lost_upload_is_stored_again_during_the_wait():
    with start_cluster() as cluster, ThreadPoolExecutor() as executor:
        job = JobSpec.create(
            cluster_count=2, lower_bounds=[0, 0], upper_bounds=255, iteration_count=1, precision_bits=8
        )
        job_id, receipts = cluster.admin.create_job(job), []
        future = executor.submit(participate, cluster, job_id, on_receipt=receipts.append)
        wait_until(lambda: receipts)
        cluster.kill_processes("workers")
        for path in cluster.directory.glob(f"workers/*/data/{job_id}/rows-*"):
            path.unlink()
        cluster.start_processes()
        wait_until(lambda: future.done() or cluster.admin.get_status(job_id).withdrawal_count == 1)
        cluster.admin.seal_job(job_id)
        result = future.result()
    np.testing.assert_array_equal(result.labels_, assign_rows(ROWS["a"], result.quantized_centers))
