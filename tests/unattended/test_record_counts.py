"""Every command compares a manifest or a record count with the rows, before it sends or saves anything."""

import shutil

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pytest

from coded_kmeans import InvalidInputError
from coded_kmeans.cli.main import app
from tests.cli.support import SMALL_CLUSTER, CommandRunner, write_inputs
from tests.coordinator.support import ROWS, start_cluster
from tests.support.inputs import write_manifest
from tests.unattended.test_participate import assert_result, participate, participate_and_seal

MISMATCH = r"found 90 records, but .* declares 91"


@pytest.fixture(scope="module")
def cluster():
    with start_cluster() as running_cluster:
        yield running_cluster


@pytest.fixture
def export(tmp_path):
    (directory := tmp_path / "export").mkdir()
    for index, rows in enumerate(np.array_split(ROWS["a"], 3)):
        pa.csv.write_csv(pa.table(list(rows.T), ["x", "y"]), directory / f"part-{index}.csv")
    return directory


@pytest.fixture(scope="module")
def result(cluster):
    return participate_and_seal(cluster, cluster.create_job(holders="b", name="counted"))


def assert_nothing_was_sent(cluster, job_id):
    assert not cluster.clients["a"].list_uploads(job_id) and not cluster.clients["a"].list_unfinished_uploads(job_id)


def test_last_night_without_one_part_is_refused(cluster, export, tmp_path):
    job_id = cluster.create_job(holders="b", name="nightly")
    assert_result(participate_and_seal(cluster, job_id, export, record_count=90), job_id, ROWS["a"])
    (export / "part-1.csv").unlink()
    job_id, runner = cluster.create_job(holders="b", name="nightly"), CommandRunner(tmp_path)
    command = "participate", "nightly", "export", "--output-directory", "out", "--timeout", 30
    command += "--profile", cluster.directory / "profiles/a.toml"
    assert "write it to export/_export.manifest.json" in runner.read_error(*command)
    write_manifest(export, 90)
    assert "found 60 records" in runner.read_error(*command)
    assert_nothing_was_sent(cluster, job_id)


def test_manifest_is_required_before_and_after_the_wait_for_the_job(cluster, export):
    with pytest.raises(InvalidInputError, match="needs the record count"):
        participate(cluster, "future", export / "part-0.csv")
    manifest_path, job_id = write_manifest(export, 90), cluster.create_job(holders="b", name="new-export")
    with pytest.raises(InvalidInputError, match="needs the record count"):
        participate(cluster, job_id, export, on_job=lambda _: manifest_path.unlink())
    assert_nothing_was_sent(cluster, job_id)


def test_every_method_compares_the_count(cluster, export, result, tmp_path):
    holder, job_id = cluster.clients["a"], cluster.create_job(holders="b", name="methods")
    for method, *arguments in (
        (holder.upload, job_id, export),
        (holder.check_upload, job_id, export),
        (holder.participate, job_id, export),
        (holder.verify_result, result, export),
        (holder.create_report, result.job_id, export),
        (result.predict, export),
        (result.compute_distances, export),
        (result.score, export),
        (result.save_scores, export, tmp_path / "scores.parquet"),
    ):
        with pytest.raises(InvalidInputError, match=MISMATCH):
            method(*arguments, record_count=91)
    assert_nothing_was_sent(cluster, job_id)
    assert holder.check_upload(job_id, export).manifest_paths == []
    manifest_path = write_manifest(export, 90)
    assert holder.check_upload(job_id, export).manifest_paths == [str(manifest_path)]


@pytest.mark.parametrize(
    "command",
    [
        "upload JOB export --profile PROFILE",
        "upload JOB export --dry-run --profile PROFILE",
        "participate JOB export --output-directory out --profile PROFILE",
        "download counted --verify export --output-directory out --profile PROFILE",
        "report counted export --output-directory out --profile PROFILE",
        "score result export --output out.parquet",
        "fit-centers job.toml export --output out.npy",
        "reference job.toml export --output-directory out",
        f"simulate job.toml export --output-directory out {' '.join(map(str, SMALL_CLUSTER))}",
    ],
)
def test_every_command_compares_the_option_and_the_manifest(cluster, export, result, monkeypatch, command):
    monkeypatch.chdir(directory := export.parent)
    write_inputs(directory)
    result.save("result")
    job_id = cluster.create_job(holders="")
    values = {"JOB": job_id, "PROFILE": str(cluster.directory / "profiles/a.toml")}
    arguments = [values.get(each, each) for each in command.split()]
    with pytest.raises(InvalidInputError, match=MISMATCH):
        app([*arguments, "--record-count", "91"], standalone_mode=False)
    write_manifest(export, 91)
    with pytest.raises(InvalidInputError, match=MISMATCH):
        app(arguments, standalone_mode=False)
    assert_nothing_was_sent(cluster, job_id)
    assert not [path for path in directory.rglob("*") if path.is_file() and "out" in str(path.relative_to(directory))]


def test_count_of_a_local_job_is_that_of_all_holders(export, monkeypatch):
    monkeypatch.chdir(export.parent)
    write_inputs(export.parent)
    write_manifest(shutil.move(export / "part-0.csv", "north.csv"), 30)
    paths = "north.csv", "north.csv.manifest.json", "export"
    app(["reference", "job.toml", *paths, "--record-count", "90", "--output-directory", "out"], standalone_mode=False)
    assert [len(np.load(f"out/labels/{name}.npy")) for name in ("north", "export")] == [30, 60]
