"""`Result.load`, and the scores of a saved result in Python and through the command line."""

import json
from dataclasses import fields, replace

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace as replace_fields

from coded_kmeans import InvalidInputError, JobSpec, Result
from coded_kmeans.api.requests import JobSummary
from tests.cli.support import CommandRunner
from tests.client.test_result import JOB, create_result, verify_second_upload


def change_summary(directory, **changes):
    summary = json.loads((directory / "result.json").read_text()) | changes
    (directory / "result.json").write_text(json.dumps({key: each for key, each in summary.items() if each is not None}))


@pytest.mark.parametrize("withheld_clusters", [[], [1]])
def test_load_restores_every_field(tmp_path, withheld_clusters):
    job = JobSummary(job_id="job", name="nightly", state="succeeded", cutoff=2, created_at=1, sealed_at=3, ended_at=4)
    expected = replace(create_result(withheld_clusters), job=job, column_digest="f" * 32)
    expected.save(tmp_path)
    for field in fields(Result):
        np.testing.assert_equal(getattr(Result.load(tmp_path), field.name), getattr(expected, field.name))


@pytest.mark.parametrize("format_version", [1, 2])
def test_earlier_format_loads_with_its_job(tmp_path, format_version):
    create_result([]).save(tmp_path)
    change_summary(tmp_path, format_version=format_version, parameters=None, transforms=None)
    with pytest.raises(InvalidInputError, match="--job-file"):
        Result.load(tmp_path)
    other_job = JobSpec.create(initial_centers=JOB.initial_centers, lower_bounds=0, upper_bounds=255, iteration_count=1)
    with pytest.raises(InvalidInputError, match="do not match"):
        Result.load(tmp_path, job=other_job)
    assert Result.load(tmp_path, job=JOB).predict(np.array([90, 255])).tolist() == [1, 2]


@pytest.mark.parametrize(
    ("damage_directory", "message"),
    [
        (lambda path: (path / "result.json").unlink(), "not a complete download"),
        (lambda path: change_summary(path, format_version=4), "format_version"),
        (lambda path: change_summary(path, uploads=None), "`simulate` or `reference`"),
        (lambda path: (path / "centers.npy").unlink(), "cannot read the file"),
        (lambda path: (path / "labels.npy").write_bytes((path / "labels.npy").read_bytes()[:-1]), "not a complete"),
        (lambda path: np.save(path / "labels.npy", np.zeros(4, np.int32)), r"shape \(5,\)"),
        (lambda path: np.save(path / "labels.npy", np.full(5, 3, np.int32)), "from 0 to 2"),
        (lambda path: np.save(path / "centers.npy", np.zeros((3, 1))), "do not match"),
    ],
)
def test_load_refuses_a_damaged_directory(tmp_path, damage_directory, message):
    create_result([]).save(tmp_path)
    damage_directory(tmp_path)
    with pytest.raises(InvalidInputError, match=message):
        Result.load(tmp_path)


def test_fraction_counts_the_uploaded_rows_and_not_the_scored_ones():
    assert create_result([]).score(np.array([90, 103, 100, 250])).to_pydict() == {
        "label": [1, 1, 1, 2],
        "center_distance": [10, 3, 0, 50],
        "own_cluster_fraction": [0.2, 0.2, 0.2, 0.4],
        "is_center_estimated": [False] * 4,
        "is_label_uncertain": [False] * 4,
    }


def test_label_table_has_the_fraction_of_a_withheld_cluster(tmp_path):
    verify_second_upload(create_result([1]), tmp_path)
    assert pq.read_table(tmp_path / "labels.parquet")["own_cluster_fraction"].to_pylist() == [0.4, 0.2, 0.4]


def test_output_changes_only_on_success_and_is_never_an_input(tmp_path):
    result, output_file = create_result([]), tmp_path / "scores.parquet"
    (tmp_path / "rows").mkdir()
    pq.write_table(pa.table({"x": [1]}), tmp_path / "rows/0.parquet")
    assert result.save_scores(tmp_path / "rows", output_file) == 1
    pq.write_table(pa.table({"x": [256]}), tmp_path / "rows/1.parquet")
    contents = {path: path.read_bytes() for path in tmp_path.rglob("*.*")}
    for data, path, message in (
        (tmp_path / "rows", output_file, r"1\.parquet"),
        (tmp_path / "rows", tmp_path / "rows/scores.parquet", "must not be an input"),
        (tmp_path / "rows/0.parquet", tmp_path / "rows/0.parquet", "must not be an input"),
        (tmp_path / "rows/0.parquet", tmp_path / "scores.csv", r"must end in \.parquet"),
    ):
        with pytest.raises(InvalidInputError, match=message):
            result.save_scores(data, path)
    assert {path: path.read_bytes() for path in tmp_path.rglob("*.*")} == contents


def test_command_scores_csv_without_a_cluster(tmp_path):
    parameters = replace_fields(JOB.parameters, feature_names=("x",))
    replace(create_result([1]), parameters=parameters).save(tmp_path / "result")
    (tmp_path / "rows.csv").write_text("id;x\n007;12,500\n008;110,000\n")
    options = "--output", "new/scores.parquet", "--id-column", "id", "--decimal-separator", "comma"
    with CommandRunner(tmp_path).start_command("score", "result", "rows.csv", *options) as process:
        assert process.communicate() == (
            "Saved the scores of 2 rows to new/scores.parquet\n",
            "warning: clusters [1] are withheld, so no row is assigned to them, and every label is uncertain "
            "(is_label_uncertain, or -1 from predict); for private estimates, download with --verify (verify_result) "
            "and the uploaded rows\n",
        )
    assert pq.read_table(tmp_path / "new/scores.parquet").to_pydict() == {
        "id": ["007", "008"],
        "label": [0, 2],
        "center_distance": [12.5, 90],
        "own_cluster_fraction": [0.4, 0.4],
        "is_center_estimated": [False, False],
        "is_label_uncertain": [True, True],
    }
