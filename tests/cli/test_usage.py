"""Commands and errors that need no running cluster."""

import json
import subprocess
import sys

import numpy as np
import pytest

from tests.cli.support import SMALL_CLUSTER, assert_result, assign_rows, compute_centers

LOCAL_COMMANDS = [("reference",), ("simulate", *SMALL_CLUSTER)]


def test_help_imports_no_slow_library():
    command = [sys.executable, "-X", "importtime", "-m", "coded_kmeans", "--help"]
    result = subprocess.run(command, capture_output=True, text=True, check=True)
    modules = {line.split("|")[-1].strip() for line in result.stderr.splitlines()}
    assert "typer" in modules
    assert not modules & {"numpy", "rich", "pyarrow", "aiohttp", "cryptography"}
    assert "simulate" in result.stdout


@pytest.mark.parametrize(
    ("arguments", "expected"),
    [
        ((), "Missing command"),
        (("job", "status"), "coded-kmeans job status --help"),
        (("benchmark", "--rows", "many"), "--rows"),
        (("benchmark", "--workers", 5), "use at least 10 workers"),
        (("benchmark", "--precision-bits", 30), "precision_bits <="),
        (("benchmark", "--paused-workers", 4), "at most --fault-threshold (3)"),
        (("benchmark", "--pause-seconds", 1), "requires --paused-workers"),
        (("cluster", "init", "cluster", *SMALL_CLUSTER, "--holders", "a,../b"), "'../b'"),
        (("cluster", "init", "cluster", *SMALL_CLUSTER, "--holders", "a", "--metadata", "other"), "--metadata"),
        (("cluster", "up", "[bold]missing[/bold]"), "[bold]missing[/bold] is not a cluster directory"),
        (("job", "list", "--profile", "first\nsecond.toml"), "first second.toml"),
        (("worker", "--config", "missing.toml"), "missing.toml"),
        (("coordinator", "--config", "missing.toml"), "missing.toml"),
    ],
)
def test_invalid_arguments_exit_2_and_create_nothing(runner, arguments, expected):
    assert expected in runner.read_error(*arguments)
    assert list(runner.directory.rglob("*")) == [runner.temporary_directory]


def test_interrupt_before_the_command_starts_has_no_traceback():
    script = "import signal, typer; typer.main.get_command = lambda _: signal.raise_signal(signal.SIGINT)"
    command = [sys.executable, "-c", f"{script}; from coded_kmeans.cli.main import main; main()"]
    result = subprocess.run(command, capture_output=True, text=True)
    assert (result.returncode, result.stderr) == (1, "error: interrupted\n")


def test_reference_writes_lloyds_result(runner, rows):
    runner.run_command("reference", "job.toml", "a.npy", "b.parquet", "--output-directory", "out")
    assert_result(runner.directory / "out", rows, 2, {"labels/a.npy": "a", "labels/b.npy": "b"})


def test_reference_streams_a_file_of_several_chunks(runner, rows):
    large_rows = np.tile(rows["a"].astype(np.uint8), (8000, 1))
    np.save(runner.directory / "large.npy", large_rows)
    runner.run_command("reference", "job.toml", "large.npy", "--output-directory", "out")
    expected_labels = np.tile(assign_rows(rows["a"], compute_centers({"a": rows["a"]}, 2)), 8000)
    np.testing.assert_array_equal(np.load(runner.directory / "out/labels/large.npy"), expected_labels)


@pytest.mark.parametrize("command", LOCAL_COMMANDS)
@pytest.mark.parametrize(
    ("value", "cause"), [(np.nan, "NaN"), (np.inf, "infinite"), (256, "above the upper bound 255")]
)
def test_invalid_value_is_located_and_nothing_is_saved(runner, rows, command, value, cause):
    invalid_rows = np.zeros((600_001, 2), np.float32)
    invalid_rows[600_000, 1] = value
    np.save(runner.directory / "c.npy", invalid_rows)
    error = runner.read_error(*command, "job.toml", "a.npy", "c.npy", "--output-directory", "out")
    assert "c.npy: row 600000, column 1" in error and cause in error
    assert not (runner.directory / "out").exists()


@pytest.mark.parametrize("command", LOCAL_COMMANDS)
def test_holders_with_another_column_order_are_refused(runner, rows, command):
    (runner.directory / "c.csv").write_text("y,x\n1,2\n")
    error = runner.read_error(*command, "job.toml", "b.parquet", "a.npy", "c.csv", "--output-directory", "out")
    assert "b.parquet and c.csv differ in the names or order" in error
    assert not (runner.directory / "out").exists()


@pytest.mark.parametrize("command", LOCAL_COMMANDS)
def test_conflicting_paths_are_refused(runner, rows, command):
    (runner.directory / "labels").mkdir()
    np.save(runner.directory / "labels/b.npy", rows["b"])
    arguments = (*command, "job.toml", "labels/b.npy")
    assert "same file stem" in runner.read_error(*arguments, "b.parquet", "--output-directory", "out")
    assert "would be overwritten" in runner.read_error(*arguments, "--output-directory", ".")
    assert "cannot create output directory" in runner.read_error(*arguments, "--output-directory", "job.toml")
    np.testing.assert_array_equal(np.load(runner.directory / "labels/b.npy"), rows["b"])


@pytest.mark.parametrize("command", LOCAL_COMMANDS)
def test_directory_is_one_holder(runner, rows, command):
    (runner.directory / "2026.01/nested").mkdir(parents=True)
    np.save(runner.directory / "2026.01/a.npy", rows["a"][:100])
    np.save(runner.directory / "2026.01/nested/b.npy", rows["a"][100:].astype(np.float32))
    arguments = (*command, "job.toml", "2026.01/", "b.parquet", "--output-directory")
    assert "among the inputs" in runner.read_error(*arguments, "2026.01/out")
    runner.run_command(*arguments, "out")
    assert_result(runner.directory / "out", rows, 2, {"labels/2026.01.npy": "a", "labels/b.npy": "b"})


@pytest.mark.parametrize("command", LOCAL_COMMANDS)
@pytest.mark.parametrize(("paths", "expected_clusters"), [(["c.npy", "d.npy"], [2]), (["c.npy"], [])])
def test_center_of_one_row_is_withheld_if_there_are_two_holders(runner, rows, command, paths, expected_clusters):
    np.save(runner.directory / "c.npy", [[0, 0], [2, 2], [100, 100], [102, 102]] * 2 + [[255, 1]])
    np.save(runner.directory / "d.npy", [[1, 1], [101, 101]] * 6)
    with runner.start_command(*command, "job.toml", *paths, "--output-directory", "out") as process:
        _, stderr = process.communicate()
    assert (process.returncode, "clusters [2] are withheld" in stderr) == (0, bool(expected_clusters)), stderr
    output_directory = runner.directory / "out"
    assert json.loads((output_directory / "result.json").read_text())["withheld_clusters"] == expected_clusters
    for name, marker in (("centers.npy", np.nan), ("quantized_centers.npy", -1)):
        expected = np.array([[1, 1], [101, 101], [255, 1]], float)
        expected[expected_clusters] = marker
        np.testing.assert_array_equal(np.load(output_directory / name), expected)
    assert np.load(output_directory / "labels/c.npy").tolist() == [0, 0, 1, 1] * 2 + [2]
