"""`simulate` and `reference` neither overwrite their inputs nor accept inputs that change."""

import numpy as np
import pytest

from coded_kmeans import InvalidInputError
from coded_kmeans.cli.main import app
from coded_kmeans.client.result import check_result_directory
from coded_kmeans.lloyd.reference import Reference
from tests.cli.support import SMALL_CLUSTER


@pytest.fixture(autouse=True)
def enter_directory(rows, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def run_job(output_directory, command=("reference",), data_path="a.npy"):
    app([*map(str, command), "job.toml", data_path, "--output-directory", output_directory], standalone_mode=False)


def set_centers_path(directory, centers_path):
    job_file = directory / "job.toml"
    job_file.write_text(job_file.read_text().replace("initial_centers.npy", centers_path))


@pytest.mark.parametrize("command", [("reference",), ("simulate", *SMALL_CLUSTER)], ids=["reference", "simulate"])
def test_initial_centers_are_not_overwritten(tmp_path, command):
    content = (tmp_path / "initial_centers.npy").rename("centers.npy").read_bytes()
    set_centers_path(tmp_path, "centers.npy")
    with pytest.raises(InvalidInputError, match="would be overwritten"):
        run_job(".", command)
    assert (tmp_path / "centers.npy").read_bytes() == content


def test_rows_are_not_overwritten(tmp_path):
    (tmp_path / "a.npy").rename("centers.npy")
    with pytest.raises(InvalidInputError, match="would be overwritten"):
        run_job(".", data_path="centers.npy")
    with pytest.raises(InvalidInputError, match="would be overwritten"):
        check_result_directory(tmp_path, "labels.parquet")


def test_result_directory_may_be_the_start_and_the_output_of_the_next_job(tmp_path):
    run_job("result")
    previous_centers = np.load("result/centers.npy")
    set_centers_path(tmp_path, "result")
    run_job("result", data_path="b.parquet")
    assert not np.array_equal(np.load("result/centers.npy"), previous_centers, equal_nan=True)


def test_values_that_change_between_iterations_are_refused(tmp_path, rows, monkeypatch):
    run_iteration = Reference.run_iteration

    def run_iteration_and_change_rows(*arguments, **options):
        run_iteration(*arguments, **options)
        np.save("a.npy", rows["a"] // 2)

    monkeypatch.setattr(Reference, "run_iteration", run_iteration_and_change_rows)
    with pytest.raises(InvalidInputError, match="changed while"):
        run_job("result")
    assert not (tmp_path / "result/centers.npy").exists()
