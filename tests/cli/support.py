"""Runs `coded-kmeans` as a subprocess and writes its input files."""

import json
import os
import subprocess
import sys
import time
from contextlib import contextmanager, suppress

import numpy as np
import psutil
import pyarrow as pa
import pyarrow.parquet as pq

COMMAND = (sys.executable, "-m", "coded_kmeans")
SMALL_CLUSTER = ("--workers", 4, "--privacy-threshold", 1, "--fault-threshold", 1)
JOB_FILE = """
cluster_count = 3
iteration_count = 2
precision_bits = 8
lower_bounds = 0
upper_bounds = 255
initial_centers = "initial_centers.npy"
"""
INITIAL_CENTERS = np.array([[10, 10], [120, 130], [250, 20]])


class CommandRunner:
    """Runs commands in `directory`, with their temporary files in a directory that tests can inspect."""

    def __init__(self, directory):
        self.directory = directory
        self.temporary_directory = directory / "temporary"
        self.temporary_directory.mkdir()

    @contextmanager
    def start_command(self, *arguments, stderr=subprocess.PIPE):
        environment = {**os.environ, "TMPDIR": str(self.temporary_directory), "TERM": "xterm"}
        with subprocess.Popen(
            [*COMMAND, *map(str, arguments)],
            cwd=self.directory,
            env=environment,
            stdout=subprocess.PIPE,
            stderr=stderr,
            text=True,
        ) as process:
            try:
                yield process
            finally:
                process.terminate()

    def run_command(self, *arguments):
        """Return stdout of a command that must succeed."""
        with self.start_command(*arguments) as process:
            stdout, stderr = process.communicate()
        assert process.returncode == 0, stderr
        return stdout

    def read_json(self, *arguments):
        return json.loads(self.run_command(*arguments, "--json"))

    def read_error(self, *arguments, exit_status=2):
        """Return the error line of a command that must fail. Only its job and progress lines may precede it."""
        with self.start_command(*arguments) as process:
            stdout, stderr = process.communicate()
        assert (process.returncode, stdout) == (exit_status, ""), stderr
        *progress_lines, error_line = stderr.splitlines()
        assert all(line.endswith(" s") or line.startswith("Using job ") for line in progress_lines), stderr
        assert error_line.startswith("error: ") and "error: unexpected" not in error_line
        return error_line

    def find_processes(self):
        """Return the processes whose arguments name a path under `directory`."""
        processes = psutil.process_iter(["cmdline"])
        return [process for process in processes if f"{self.directory}/" in " ".join(process.info["cmdline"] or ())]

    def assert_no_leftovers(self):
        assert self.find_processes() == []
        assert list(self.temporary_directory.iterdir()) == []


def write_inputs(directory):
    """Write job.toml, a.npy and b.parquet. The quantization step is 1. Return the rows by file stem."""
    generator = np.random.default_rng(0)
    rows = {"a": generator.integers(256, size=(150, 2)), "b": generator.integers(256, size=(37, 2))}
    (directory / "job.toml").write_text(JOB_FILE)
    np.save(directory / "initial_centers.npy", INITIAL_CENTERS)
    np.save(directory / "a.npy", rows["a"].astype(np.float32))
    pq.write_table(pa.table({"x": rows["b"][:, 0], "y": rows["b"][:, 1]}), directory / "b.parquet")
    return rows


def assign_rows(rows, centers):
    return ((rows[:, np.newaxis] - centers) ** 2).sum(axis=2).argmin(axis=1)


def compute_centers(rows_by_stem, iteration_count):
    rows, centers = np.concatenate(list(rows_by_stem.values())), INITIAL_CENTERS
    for _ in range(iteration_count):
        labels = assign_rows(rows, centers)
        centers = np.array([np.floor(rows[labels == index].mean(axis=0) + 0.5) for index in range(len(centers))])
    return centers


def assert_result(output_directory, rows_by_stem, iteration, label_files):
    """`label_files` maps each expected labels file to the stem of its input file."""
    expected_centers = compute_centers(rows_by_stem, iteration)
    actual_files = {str(path.relative_to(output_directory)) for path in output_directory.rglob("*") if path.is_file()}
    assert actual_files == {"centers.npy", "quantized_centers.npy", "result.json", *label_files}
    assert json.loads((output_directory / "result.json").read_text())["iteration"] == iteration
    for name, dtype in (("centers.npy", np.float64), ("quantized_centers.npy", np.int64)):
        np.testing.assert_array_equal(np.load(output_directory / name), expected_centers.astype(dtype), strict=True)
    for name, stem in label_files.items():
        expected_labels = assign_rows(rows_by_stem[stem], expected_centers).astype(np.int32)
        np.testing.assert_array_equal(np.load(output_directory / name), expected_labels, strict=True)


def count_paused(processes):
    paused_count = 0
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            paused_count += process.status() == psutil.STATUS_STOPPED
    return paused_count


def wait_until(condition, timeout_seconds=120):
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        assert time.monotonic() < deadline, f"the condition is false after {timeout_seconds} seconds"
        time.sleep(0.02)
