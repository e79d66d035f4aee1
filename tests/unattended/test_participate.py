"""`participate`: which job it selects, its refusals, and restarts of itself and of the cluster."""

import re
import shlex
import shutil
import subprocess
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext
from functools import partial

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from coded_kmeans import (
    AsyncClient,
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
from coded_kmeans.api.upload_requests import LOST_SHARES_REASON
from coded_kmeans.client.connections.coordinators import UNREACHABLE_TIMEOUT_SECONDS
from coded_kmeans.client.transfer.upload import Uploader
from tests.cli.support import CommandRunner, assign_rows, compute_centers, wait_until
from tests.coordinator.support import ROWS, TIMEOUT_SECONDS, start_cluster
from tests.support.guides import ROOT
from tests.support.inputs import write_manifest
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
    write_manifest(tmp_path / "accounts", len(ids))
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


def list_start_hours(unit):
    script = shlex.split(re.search("^ExecCondition=(.*)", unit, re.MULTILINE)[1].replace("$$", "$"))[-1]
    return [hour for hour in range(24) if subprocess.call(["sh", "-c", f"date() {{ echo {hour:02}; }}; {script}"]) == 0]


def test_unit_starts_only_at_night():
    assert list_start_hours(UNIT) == [*range(12), *range(20, 24)]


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


def test_stale_rows_of_one_upload_name_stay_refused_after_a_night_without_it(cluster):
    for name, rows in (("business", ROWS["a"]), ("retail", NEW_ROWS)):
        cluster.clients["a"].upload(job_id := cluster.create_job(holders="b", name="two-exports"), rows, name=name)
        cluster.admin.seal_job(job_id)
    cluster.create_job(holders="b", name="two-exports")
    with pytest.raises(InvalidInputError, match="the rows equal those of upload 'business'"):
        participate(cluster, "two-exports", name="business", on_receipt=lambda _: pytest.fail("the rows were saved"))


def test_stale_rows_without_a_name_stay_refused_after_a_night_with_only_a_named_upload(cluster):
    for name, rows in ((None, ROWS["a"]), ("loans", NEW_ROWS)):
        cluster.clients["a"].upload(job_id := cluster.create_job(holders="b", name="default-export"), rows, name=name)
        cluster.admin.seal_job(job_id)
        cluster.admin.wait_for_job(job_id)
    cluster.create_job(holders="b", name="default-export")
    with pytest.raises(InvalidInputError, match="the rows equal those of upload"):
        participate(cluster, "default-export", on_receipt=lambda _: pytest.fail("the rows were saved"))


def test_stale_file_stays_refused_after_a_night_with_only_another_file(cluster, tmp_path):
    for name, rows in (("accounts.npy", ROWS["a"]), ("loans.npy", NEW_ROWS)):
        np.save(tmp_path / name, rows)
        cluster.clients["a"].upload(job_id := cluster.create_job(holders="b", name="two-files"), tmp_path / name)
        cluster.admin.seal_job(job_id)
        cluster.admin.wait_for_job(job_id)
    cluster.create_job(holders="b", name="two-files")
    with pytest.raises(InvalidInputError, match=r"the rows equal those of upload 'accounts\.npy'"):
        participate(
            cluster, "two-files", tmp_path / "accounts.npy", on_receipt=lambda _: pytest.fail("rows were saved")
        )


@pytest.mark.parametrize("is_replaced", [False, True])
def test_rows_that_the_previous_seal_excluded_are_refused_unless_that_job_failed(cluster, is_replaced):
    name = f"excluded-{is_replaced}"
    previous_id = cluster.create_job(holders="b", name=name, minimum_holder_count=1 + is_replaced, cutoff=CUTOFF)
    with Client(write_profile(cluster, "a", minimum_holder_count=3)) as client:
        client.upload(previous_id, ROWS["a"])
    expire_cutoff(cluster, previous_id)
    wait_until(lambda: cluster.admin.get_status(previous_id).state == ("failed" if is_replaced else "succeeded"))
    job_id, rows = cluster.create_job(holders="b", name=name), ROWS["a"] if is_replaced else NEW_ROWS
    if not is_replaced:
        with pytest.raises(InvalidInputError, match=f"excluded from .*{previous_id}.*--allow-unchanged"):
            participate(cluster, name, on_receipt=lambda _: pytest.fail("the rows were saved"))
    assert_result(participate_and_seal(cluster, job_id, rows), job_id, rows)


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


def interrupt_upload(*_):
    raise InterruptedError


@pytest.mark.parametrize("method_name", ["participate", "upload"])
def test_second_export_never_counts_beside_an_unfinished_one(cluster, tmp_path, method_name):
    job_id, holder = cluster.create_job(holders="b", name=f"unfinished-{method_name}"), cluster.clients["a"]
    np.save(tmp_path / "first.npy", ROWS["a"])
    with pytest.raises(InterruptedError):
        getattr(holder, method_name)(job_id, tmp_path / "first.npy", on_progress=interrupt_upload)
    with pytest.raises(InvalidInputError, match=r"unfinished upload 'first\.npy' with other rows"):
        participate_and_seal(cluster, job_id, NEW_ROWS)
    result = participate_and_seal(cluster, job_id)  # The same rows resume it, although their default name differs.
    assert list(result.labels_by_upload) == ["first.npy"]
    assert_result(result, job_id, ROWS["a"])


def test_only_one_of_several_concurrent_exports_is_saved(cluster):
    job_id, barrier = cluster.create_job(holders="", name="concurrent"), threading.Barrier(4)
    options = {"on_job": lambda _: barrier.wait(), "on_receipt": interrupt_upload}
    with ThreadPoolExecutor(4) as executor:
        futures = [executor.submit(participate, cluster, job_id, ROWS["a"][index:], **options) for index in range(4)]
    assert Counter(type(each.exception()) for each in futures) == {InterruptedError: 1, InvalidInputError: 3}
    assert len(cluster.clients["a"].list_uploads(job_id)) == 1


@pytest.mark.parametrize(
    ("saved_name", "name", "is_late"),
    [
        (None, "business", True),
        ("retail", "business", True),
        ("business", None, True),
        ("retail", "retail", False),
        (None, None, False),
    ],
)
def test_late_upload_under_a_new_name_misses_the_cutoff(cluster, tmp_path, saved_name, name, is_late):
    job_id = cluster.create_job(holders="", name=(job_name := f"{saved_name}-{name}"))
    np.save(tmp_path / "saved.npy", ROWS["a"])
    np.save(tmp_path / "new.npy", NEW_ROWS)
    cluster.clients["a"].upload(job_id, tmp_path / "saved.npy", name=saved_name)
    cluster.admin.seal_job(job_id)
    expected = (MissedCutoffError, "missed the cutoff") if is_late else (UnavailableError, "waiting for an open job")
    with pytest.raises(expected[0], match=expected[1]):
        participate(cluster, job_name, tmp_path / "new.npy", name=name, timeout_seconds=30 if is_late else 1)


def test_job_that_failed_at_its_cutoff_is_no_missed_cutoff(cluster):
    expire_cutoff(cluster, cluster.create_job(holders="", name="outage", cutoff=CUTOFF))
    with pytest.raises(CodedKMeansError, match="ended in state failed") as raised:
        participate(cluster, "outage")
    assert raised.type is RefusedError
    job_id = cluster.create_job(holders="b", name="outage")
    assert_result(participate_and_seal(cluster, "outage"), job_id, ROWS["a"])


@pytest.mark.parametrize("callback_name", ["on_job", "on_progress", "on_receipt"])
def test_deletion_of_the_job_is_no_invalid_input(cluster, callback_name):
    job_id = cluster.create_job(holders="", name=f"deleted-{callback_name}")
    with pytest.raises(CodedKMeansError, match="does not exist") as raised:
        participate(cluster, job_id, **{callback_name: lambda *_: cluster.admin.delete_job(job_id)})
    assert raised.type is CodedKMeansError


def test_job_is_not_skipped_while_the_export_is_unreadable(cluster, tmp_path, caplog):
    job_id = cluster.create_job(holders="b", name="unreadable")
    np.save(tmp_path / "part.npy", ROWS["a"])
    write_manifest(tmp_path, len(ROWS["a"]))
    cluster.clients["a"].upload(job_id, tmp_path)
    cluster.admin.seal_job(job_id)
    (tmp_path / "part.npy").rename(tmp_path / ".hidden")
    with ThreadPoolExecutor() as executor:
        future = executor.submit(participate, cluster, "unreadable", tmp_path, timeout_seconds=60)
        wait_until(lambda: future.done() or job_id in caplog.text)
        (tmp_path / ".hidden").rename(tmp_path / "part.npy")
        assert_result(future.result(), job_id, ROWS["a"])


@pytest.mark.parametrize("path", [".", "part.npy"])
def test_export_that_vanishes_after_the_upload_is_no_invalid_input(cluster, tmp_path, path):
    def remove_export(_):
        (tmp_path / "part.npy").unlink()
        cluster.admin.seal_job(job_id)

    job_id = cluster.create_job(holders="", name=f"vanishing-{path}")
    np.save(tmp_path / "part.npy", ROWS["a"])
    with pytest.raises(CodedKMeansError, match="a repetition is safe") as raised:
        participate(cluster, job_id, tmp_path / path, record_count=len(ROWS["a"]), on_receipt=remove_export)
    assert raised.type is CodedKMeansError


def test_command_accepts_a_correction_under_another_name(cluster, tmp_path):
    job_id, holder = cluster.create_job(holders="b", name="corrected"), cluster.clients["a"]
    np.save(tmp_path / "a.npy", ROWS["a"])
    options = "a.npy", "--output-directory", "out", "--profile", cluster.directory / "profiles/a.toml"
    with CommandRunner(tmp_path).start_command("participate", job_id, *options) as process:
        read_until(process, "Saved 90 rows")
        holder.withdraw_upload(job_id, "a.npy")
        np.save(tmp_path / "a.npy", NEW_ROWS)
        holder.upload(job_id, NEW_ROWS, name="corrected")
        cluster.admin.seal_job(job_id)
        output, errors = process.communicate(timeout=TIMEOUT_SECONDS)
    assert process.returncode == 0 and "Verified 89 labels of upload corrected" in output, errors


def test_repetition_never_undoes_a_withdrawal(cluster):
    def withdraw_upload(receipt):
        cluster.clients["a"].withdraw_upload(job_id, receipt.name)
        raise InterruptedError

    job_id = cluster.create_job(holders="b", name="withdrawn")
    for rows in (ROWS["a"], NEW_ROWS):
        with pytest.raises(InterruptedError):
            participate(cluster, job_id, rows, name="rows", on_receipt=withdraw_upload)
    with pytest.raises(InvalidInputError, match="has withdrawn these rows"):
        participate_and_seal(cluster, job_id, name="rows")
    assert_result(participate_and_seal(cluster, job_id, name="rows", allow_unchanged=True), job_id, ROWS["a"])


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


@pytest.mark.parametrize("is_cancelled", [True, False])
def test_replacement_may_be_created_before_the_running_job_is_cancelled(cluster, caplog, is_cancelled):
    running_id = cluster.create_job(name=(name := f"early-replacement-{int(is_cancelled)}"))
    replacement = JobSpec.create(cluster_count=2, lower_bounds=[0, 0], upper_bounds=255, iteration_count=1, name=name)
    with ThreadPoolExecutor() as executor, cluster.exclude_workers(1, 2, 3):
        cluster.admin.seal_job(running_id)
        job_id = cluster.admin.create_job(replacement)
        future = executor.submit(participate_and_seal, cluster, job_id)
        wait_until(lambda: future.done() or "waiting for its end" in caplog.text)
        if is_cancelled:
            cluster.admin.cancel_job(running_id)
    if is_cancelled:
        assert (future.result().job_id, len(future.result().labels_)) == (job_id, len(ROWS["a"]))
    else:
        with pytest.raises(InvalidInputError, match="the rows equal"):
            future.result()


def test_resumed_export_never_counts_beside_its_correction(cluster):
    job_id = cluster.create_job(holders="b", name="resumed")
    with pytest.raises(InterruptedError):
        participate(cluster, job_id, on_progress=interrupt_upload)
    cluster.clients["a"].upload(job_id, NEW_ROWS)
    with pytest.raises(InvalidInputError, match="with other rows"):
        participate_and_seal(cluster, job_id)


@pytest.mark.parametrize("replacement_count", [0, 2])
def test_withdrawn_rows_are_recognized_under_any_name_and_order_and_in_a_later_job(cluster, replacement_count):
    job_id = cluster.create_job(name=(name := f"replaced-{replacement_count}"))
    cluster.clients["a"].withdraw_upload(job_id, "rows")
    for _ in range(replacement_count):
        cluster.admin.cancel_job(job_id)
        job_id = cluster.create_job(holders="b", name=name)
    with pytest.raises(InvalidInputError, match="has withdrawn"):
        participate_and_seal(cluster, job_id, ROWS["a"][::-1])


@pytest.mark.parametrize("other_name", [None, "loans"])
def test_withdrawn_rows_stay_refused_after_a_night_with_another_upload(cluster, other_name):
    job_id = cluster.create_job(name=(name := f"withdrawn-{other_name}"))
    cluster.clients["a"].withdraw_upload(job_id, "rows")
    cluster.admin.cancel_job(job_id)
    cluster.clients["a"].upload(job_id := cluster.create_job(holders="b", name=name), NEW_ROWS, name=other_name)
    cluster.admin.seal_job(job_id)
    with pytest.raises(InvalidInputError, match="has withdrawn"):
        participate_and_seal(cluster, cluster.create_job(holders="b", name=name))


@pytest.mark.parametrize("replacement_count", [0, 1])
def test_rows_that_were_uploaded_again_after_their_withdrawal_enter_a_replacement_job(cluster, replacement_count):
    job_id = cluster.create_job(name=(name := f"repeated-{replacement_count}"))
    cluster.clients["a"].withdraw_upload(job_id, "rows")
    for _ in range(replacement_count):
        cluster.admin.cancel_job(job_id)
        job_id = cluster.create_job(holders="b", name=name)
    cluster.clients["a"].upload(job_id, ROWS["a"], name="rows")
    cluster.admin.cancel_job(job_id)
    job_id = cluster.create_job(holders="b", name=name)
    participate_and_seal(cluster, job_id, ROWS["a"])
    assert {each.holder for each in cluster.admin.get_status(job_id).uploads} == {"a", "b"}


@pytest.mark.parametrize("is_withdrawn", [False, True])
def test_rows_that_may_be_stale_are_refused_after_the_loss_of_the_key(cluster, monkeypatch, is_withdrawn):
    job_id = cluster.create_job(name=(name := f"lost-key-{is_withdrawn}".lower()))
    if is_withdrawn:
        cluster.clients["a"].withdraw_upload(job_id, "rows")
    else:
        cluster.admin.seal_job(job_id)
        cluster.admin.wait_for_job(job_id)
        job_id = cluster.create_job(holders="b", name=name)
    monkeypatch.setattr("coded_kmeans.client.async_client.load_fingerprint_key", lambda _: b"new key")
    with Client(cluster.directory / "profiles/a.toml") as client:
        options = {"on_receipt": lambda _: cluster.admin.seal_job(job_id), "timeout_seconds": TIMEOUT_SECONDS}
        with pytest.raises(InvalidInputError, match="under another key"):
            client.participate(job_id, ROWS["a"], **options)
        assert_result(client.participate(job_id, NEW_ROWS, **options), job_id, NEW_ROWS)


def test_lost_key_refuses_no_rows_after_a_night_under_the_new_key(cluster, monkeypatch):
    job_id = cluster.create_job(name="new-key")
    cluster.clients["b"].withdraw_upload(job_id, "rows")
    cluster.admin.seal_job(job_id)
    monkeypatch.setattr("coded_kmeans.client.async_client.load_fingerprint_key", lambda _: b"new key")
    with Client(cluster.directory / "profiles/a.toml") as client:
        client.upload(job_id := cluster.create_job(holders="b", name="new-key"), NEW_ROWS)
        cluster.admin.seal_job(job_id)
        job_id, rows = cluster.create_job(holders="b", name="new-key"), ROWS["a"] // 2
        options = {"on_receipt": lambda _: cluster.admin.seal_job(job_id), "timeout_seconds": TIMEOUT_SECONDS}
        assert_result(client.participate(job_id, rows, **options), job_id, rows)


def test_stale_rows_are_refused_if_the_previous_job_has_uploads_under_the_lost_and_the_new_key(cluster, monkeypatch):
    previous_id = cluster.create_job(name=(name := "two-keys"))
    monkeypatch.setattr("coded_kmeans.client.async_client.load_fingerprint_key", lambda _: b"new key")
    with Client(cluster.directory / "profiles/a.toml") as client:
        client.upload(previous_id, NEW_ROWS, name="loans")
        cluster.admin.seal_job(previous_id)
        job_id = cluster.create_job(holders="b", name=name)
        with pytest.raises(InvalidInputError, match="under another key"):
            client.participate(job_id, ROWS["a"], name="rows", on_receipt=lambda _: pytest.fail("the rows were saved"))


def test_rows_withdrawn_under_a_lost_key_stay_refused_after_a_night_with_another_name(cluster, monkeypatch):
    job_id = cluster.create_job(name=(name := "lost-withdrawal"))
    cluster.clients["a"].withdraw_upload(job_id, "rows")
    cluster.admin.seal_job(job_id)
    monkeypatch.setattr("coded_kmeans.client.async_client.load_fingerprint_key", lambda _: b"new key")
    with Client(cluster.directory / "profiles/a.toml") as client:
        client.upload(job_id := cluster.create_job(holders="b", name=name), NEW_ROWS, name="loans")
        cluster.admin.seal_job(job_id)
        job_id = cluster.create_job(holders="b", name=name)
        with pytest.raises(InvalidInputError, match="under another key"):
            client.participate(job_id, ROWS["a"], name="rows", on_receipt=lambda _: pytest.fail("the rows were saved"))


def participate_under_new_key_and_name(cluster, monkeypatch, withdrawing_holder):
    job_id = cluster.create_job(name=(name := "dated-uploads"))
    cluster.clients[withdrawing_holder].withdraw_upload(job_id, "rows")
    cluster.admin.seal_job(job_id)
    monkeypatch.setattr("coded_kmeans.client.async_client.load_fingerprint_key", lambda _: b"new key")
    with Client(cluster.directory / "profiles/a.toml") as client:
        client.upload(job_id := cluster.create_job(holders="b", name=name), ROWS["a"] // 3, name="rows-2")
        cluster.admin.seal_job(job_id)
        job_id, rows = cluster.create_job(holders="b", name=name), ROWS["a"] // 2
        options = {"on_receipt": lambda _: cluster.admin.seal_job(job_id), "timeout_seconds": TIMEOUT_SECONDS}
        assert_result(client.participate(job_id, rows, name="rows-3", **options), job_id, rows)


def test_withdrawal_of_another_holder_refuses_no_new_name_after_the_loss_of_the_key(cluster, monkeypatch):
    participate_under_new_key_and_name(cluster, monkeypatch, withdrawing_holder="b")


def test_withdrawn_rows_are_refused_if_an_unconfirmed_seal_is_undone(cluster, monkeypatch):
    job_id, get_status, stale_states = cluster.create_job(name="unsealed"), AsyncClient.get_status, ["paused"]
    cluster.clients["a"].withdraw_upload(job_id, "rows")

    async def get_stale_status(*arguments, **options):
        status = await get_status(*arguments, **options)
        return msgspec.structs.replace(status, state=stale_states.pop()) if stale_states else status

    monkeypatch.setattr(AsyncClient, "get_status", get_stale_status)
    with pytest.raises(InvalidInputError, match="has withdrawn"):
        participate(cluster, job_id, on_receipt=lambda _: pytest.fail("the rows were saved"))


def test_replacement_may_be_created_before_the_running_job_is_deleted(cluster, caplog):
    create_spec = partial(JobSpec.create, cluster_count=2, lower_bounds=[0, 0], upper_bounds=255, name="deleted-early")
    running_id = cluster.admin.create_job(create_spec(iteration_count=1000))
    cluster.clients["a"].upload(running_id, ROWS["a"])
    cluster.admin.seal_job(running_id)
    job_id = cluster.admin.create_job(create_spec(iteration_count=1))
    with ThreadPoolExecutor() as executor:
        future = executor.submit(participate_and_seal, cluster, job_id)
        wait_until(lambda: future.done() or "waiting for its end" in caplog.text)
        cluster.admin.delete_job(running_id)
    assert future.result().job_id == job_id


def test_rows_of_the_previous_night_are_refused_if_its_job_is_cancelled_late(cluster):
    spec = JobSpec.create(cluster_count=2, lower_bounds=[0, 0], upper_bounds=255, iteration_count=1000, name="overdue")
    cluster.clients["a"].upload(previous_id := cluster.admin.create_job(spec), ROWS["a"])
    cluster.admin.seal_job(previous_id)
    cluster.admin.cancel_job(previous_id)
    age_job(cluster, previous_id, hours=16)
    cluster.admin.retry_job(previous_id)
    job_id = cluster.create_job(holders="b", name="overdue")
    cluster.admin.cancel_job(previous_id)
    with pytest.raises(InvalidInputError, match="the rows equal"):
        participate(cluster, job_id, on_receipt=lambda _: pytest.fail("the rows were saved"))


def test_failed_stat_of_a_path_raises_a_documented_error(cluster):
    with pytest.raises(CodedKMeansError, match="cannot read the path") as error:
        participate(cluster, "nightly", "x" * 300 + ".csv")
    assert not isinstance(error.value, InvalidInputError)


def test_row_that_is_appended_during_the_transfer_is_not_omitted(cluster, tmp_path):
    (path := tmp_path / "rows.csv").write_text("x,y\n1,2\n30,7\n")

    def append_row(stored_row_count, _):
        if stored_row_count:
            with path.open("a") as file:
                file.write("9,90\n")

    job_id = cluster.create_job(holders="", name="appended")
    with pytest.raises(InvalidInputError, match="during the upload"):
        cluster.clients["a"].upload(job_id, path, on_progress=append_row)
    assert cluster.admin.get_status(job_id).row_count == 0


def test_missed_cutoff_of_a_replacement_is_reported_while_the_older_job_runs(cluster, caplog):
    create_spec = partial(JobSpec.create, cluster_count=2, lower_bounds=[0, 0], upper_bounds=255, name="missed-newer")
    running_id = cluster.admin.create_job(create_spec(iteration_count=1000))
    cluster.clients["a"].upload(running_id, ROWS["a"])
    cluster.admin.seal_job(running_id)
    job_id = cluster.admin.create_job(create_spec(iteration_count=1))
    cluster.clients["b"].upload(job_id, ROWS["b"])
    cluster.admin.seal_job(job_id)
    with ThreadPoolExecutor() as executor:
        future = executor.submit(participate, cluster, job_id)
        wait_until(lambda: future.done() or "waiting for its end" in caplog.text)
        cluster.admin.delete_job(running_id)
    assert isinstance(future.exception(), MissedCutoffError)
    assert "waiting for its end" not in caplog.text


@pytest.mark.parametrize("is_changed", [False, True])
def test_file_that_is_replaced_during_the_transfer_is_compared_again(cluster, tmp_path, is_changed):
    np.save(path := tmp_path / "rows.npy", ROWS["a"])

    def replace_file(stored_row_count, _):
        if stored_row_count == len(ROWS["a"]):
            np.save(tmp_path / "new.npy", ROWS["a"][:: -1 if is_changed else 1])
            (tmp_path / "new.npy").replace(path)

    job_id = cluster.create_job(holders="", name=f"replaced-file-{int(is_changed)}")
    with pytest.raises(InvalidInputError, match="during the upload") if is_changed else nullcontext():
        cluster.clients["a"].upload(job_id, path, on_progress=replace_file)
    assert cluster.admin.get_status(job_id).row_count == (0 if is_changed else len(ROWS["a"]))


def test_part_that_is_absent_for_a_while_after_the_upload_loses_no_result(cluster, tmp_path, caplog):
    def remove_part(_):
        (directory / "1.npy").rename(tmp_path / "moved")
        cluster.admin.seal_job(job_id)

    job_id = cluster.create_job(holders="b", name="absent-part")
    (directory := tmp_path / "export").mkdir()
    for index, rows in enumerate(np.array_split(ROWS["a"], 2)):
        np.save(directory / f"{index}.npy", rows)
    write_manifest(directory, len(ROWS["a"]))
    with pytest.raises(CodedKMeansError, match=r"found 45 records.* a repetition is safe") as raised:
        participate(cluster, "absent-part", directory, on_receipt=remove_part)
    assert raised.type is CodedKMeansError
    with ThreadPoolExecutor() as executor:
        future = executor.submit(participate, cluster, "absent-part", directory)
        wait_until(lambda: future.done() or "found 45 records" in caplog.text)
        (tmp_path / "moved").rename(directory / "1.npy")
        assert_result(future.result(), job_id, ROWS["a"])


def test_numpy_strings_and_booleans_are_valid_arguments(cluster):
    job_id, name, holder = np.str_(cluster.create_job(holders="")), np.str_("retail"), cluster.clients["a"]
    assert holder.upload(job_id, ROWS["a"], name=name, allow_duplicate=np.True_).name == name
    holder.withdraw_upload(job_id, name)
    assert not holder.list_uploads(job_id)


@pytest.mark.parametrize("reason", ["too few workers have stored", f"{LOST_SHARES_REASON}: an upload of holder b"])
def test_reason_of_the_job_ends_no_participation_whose_upload_was_replaced(cluster, monkeypatch, reason):
    async def get_status_with_reason(client, job_id):
        return msgspec.structs.replace(await get_status(client, job_id), reason=reason)

    def replace_upload(status):
        if status.state == "open":
            holder.withdraw_upload(job_id, "rows")
            holder.upload(job_id, ROWS["a"], name="rows")
            cluster.admin.seal_job(job_id)

    job_id, holder, get_status = cluster.create_job(holders="b"), cluster.clients["a"], AsyncClient.get_status
    monkeypatch.setattr(AsyncClient, "get_status", get_status_with_reason)
    result = participate(cluster, job_id, name="rows", allow_unchanged=True, on_status=replace_upload)
    assert_result(result, job_id, ROWS["a"])


@pytest.mark.parametrize("is_repeated", [False, True])
def test_lost_shares_make_a_participation_repeat_only_an_upload_that_the_job_has(cluster, monkeypatch, is_repeated):
    async def get_status_with_reason(client, job_id):
        status = await get_status(client, job_id)
        return msgspec.structs.replace(status, reason=LOST_SHARES_REASON) if status.withdrawal_count else status

    async def record_request(uploader, upload, on_progress):
        receipt = await store_rows(uploader, upload, on_progress)
        withdrawal_counts.append(upload.request.withdrawal_count)
        return receipt

    def withdraw_upload(_):
        holder.withdraw_upload(job_id, "rows")
        if is_repeated:
            holder.upload(job_id, ROWS["a"], name="rows")
        monkeypatch.setattr(Uploader, "store_rows", record_request)

    def advance_job(status):
        """A further upload changes the status, so the second call follows the handling of the loss."""
        if len(status.uploads) == 1 + is_repeated:
            monkeypatch.setattr(Uploader, "store_rows", store_rows)
            cluster.clients["b"].upload(job_id, NEW_ROWS, name="further")
            monkeypatch.setattr(Uploader, "store_rows", record_request)
        else:
            raise InterruptedError

    job_id, holder, withdrawal_counts = cluster.create_job(holders="b"), cluster.clients["a"], []
    get_status, store_rows = AsyncClient.get_status, Uploader.store_rows
    monkeypatch.setattr(AsyncClient, "get_status", get_status_with_reason)
    with pytest.raises(InterruptedError):
        participate(
            cluster, job_id, name="rows", allow_unchanged=True, on_receipt=withdraw_upload, on_status=advance_job
        )
    assert withdrawal_counts == [1] * is_repeated
    assert len(holder.list_uploads(job_id)) == is_repeated


def test_upload_is_repeated_after_a_refusal_for_full_disks(cluster, monkeypatch):
    async def refuse_once(*_):
        monkeypatch.undo()
        raise RefusedError("each worker of group 0 needs 24 MiB of free disk, which workers [0, 1] lack")

    job_id = cluster.create_job(holders="b", name="full-disks")
    monkeypatch.setattr("coded_kmeans.client.transfer.upload.Uploader.store_rows", refuse_once)
    assert_result(participate_and_seal(cluster, job_id), job_id, ROWS["a"])


def test_export_that_is_rewritten_during_a_wait_for_disks_is_no_input_error(cluster, tmp_path, monkeypatch):
    async def refuse_once(*_):
        monkeypatch.undo()
        np.save(path, ROWS["a"][1:])
        raise RefusedError("each worker of group 0 needs 24 MiB of free disk, which workers [0, 1] lack")

    np.save(path := tmp_path / "rows.npy", ROWS["a"])
    job_id = cluster.create_job(holders="b", name="rewritten-export")
    monkeypatch.setattr("coded_kmeans.client.transfer.upload.Uploader.store_rows", refuse_once)
    with pytest.raises(RefusedError, match="free disk"):
        participate(cluster, job_id, path)


def test_export_that_is_rewritten_just_before_the_disks_are_freed_is_no_input_error(cluster, tmp_path, monkeypatch):
    async def refuse_once(*_):
        monkeypatch.setattr(Uploader, "store_rows", store_rewritten_rows)
        raise RefusedError("each worker of group 0 needs 24 MiB of free disk, which workers [0, 1] lack")

    async def store_rewritten_rows(*arguments):
        np.save(path, ROWS["a"][1:])
        return await store_rows(*arguments)

    np.save(path := tmp_path / "rows.npy", ROWS["a"])
    job_id, store_rows = cluster.create_job(holders="b"), Uploader.store_rows
    monkeypatch.setattr(Uploader, "store_rows", refuse_once)
    with pytest.raises(RefusedError):
        participate(cluster, job_id, path, allow_unchanged=True)
