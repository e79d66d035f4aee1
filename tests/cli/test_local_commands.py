"""`demo`, `simulate` and `benchmark` on real temporary clusters."""

import json
import os
import pty
import signal
import time
from contextlib import suppress

import psutil
import pytest

from tests.cli.support import JOB_FILE, SMALL_CLUSTER, assert_result, count_paused, wait_until

SMALL_BENCHMARK = ("benchmark", "--holders", 3, "--features", 3, "--clusters", 4, "--rows", 900)


def test_demo_prints_its_comparison(runner):
    stdout = runner.run_command("demo")
    assert stdout.count("2000 of 2000") == 3
    assert "bit-identical" in stdout
    runner.assert_no_leftovers()


def test_simulate_accepts_any_file_stem_and_ignores_the_cutoff(runner, rows):
    (runner.directory / "job.toml").write_text(f"{JOB_FILE}cutoff = 2020-01-01T00:00:00Z\n")
    (runner.directory / "a.npy").rename(runner.directory / "admin.npy")
    (runner.directory / "b.parquet").rename(runner.directory / "[red] é.1.parquet")
    arguments = ("job.toml", "admin.npy", "[red] é.1.parquet", "--output-directory", "out")
    runner.run_command("simulate", *arguments, *SMALL_CLUSTER)
    assert_result(runner.directory / "out", rows, 2, {"labels/admin.npy": "a", "labels/[red] é.1.npy": "b"})
    runner.assert_no_leftovers()


def test_benchmark_report_is_consistent(runner):
    cluster = ("--workers", 8, "--group-size", 4, "--privacy-threshold", 1, "--fault-threshold", 1)
    report = runner.read_json(*SMALL_BENCHMARK, *cluster, "--iterations", 2)
    assert report["verified"] is True
    assert report["row_passes_per_second"] * report["seal_to_download_seconds"] == pytest.approx(900 * 3)
    assert report["core_seconds_per_row_pass"] * 900 * 3 > report["worker_cpu_seconds"] > 0
    assert report["peak_worker_bytes"] > 2**20
    assert (report["group_count"], report["measured_worker_count"]) == (2, 8)
    assert (len(report["pass_seconds"]), len(report["update_seconds"])) == (3, 2)
    assert report["median_batch_seconds"] <= report["p99_batch_seconds"] <= report["max_batch_seconds"]
    stage_bytes = [stage["bytes_per_row_pass"] for stage in report["stages"].values()]
    assert 0 < report["stages"]["assign/argmin"]["bytes_per_row_pass"] < sum(stage_bytes)
    assert sum(stage_bytes) < report["bytes_per_row_pass"]
    runner.assert_no_leftovers()


@pytest.mark.parametrize("rotation", [(), ("--pause-seconds", 0.2)])
def test_benchmark_pauses_workers_and_measures_all_of_them(runner, rotation):
    paused_pids = set()
    with runner.start_command(*SMALL_BENCHMARK, *SMALL_CLUSTER, "--paused-workers", 1, *rotation, "--json") as process:
        while process.poll() is None:
            paused_pids |= {child.pid for child in runner.find_processes() if count_paused([child])}
            time.sleep(0.02)
        stdout, stderr = process.communicate()
    assert process.returncode == 0, stderr
    report = json.loads(stdout)
    assert (report["verified"], report["measured_worker_count"]) == (True, 4)
    assert len(paused_pids) > 1 if rotation else len(paused_pids) == 1
    runner.assert_no_leftovers()


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM])
@pytest.mark.parametrize("phase", ["start-up", "iterations"])
def test_repeated_signals_leave_nothing_behind(runner, signal_number, phase):
    with runner.start_command(*SMALL_BENCHMARK, *SMALL_CLUSTER, "--iterations", 1000, "--paused-workers", 1) as process:
        wait_until(runner.find_processes if phase == "start-up" else lambda: count_paused(runner.find_processes()))
        children = psutil.Process(process.pid).children(recursive=True)
        for _ in range(3):
            process.send_signal(signal_number)
            time.sleep(0.01)
        stdout, stderr = process.communicate()
    assert (process.returncode, stdout, stderr.splitlines()[-1]) == (1, "", "error: interrupted")
    assert "Traceback" not in stderr
    assert not any(child.is_running() for child in children)
    runner.assert_no_leftovers()


def test_terminal_shows_progress_on_stderr_only(runner):
    controller, terminal = pty.openpty()
    terminal_output = b""
    with runner.start_command(*SMALL_BENCHMARK, *SMALL_CLUSTER, stderr=terminal) as process:
        os.close(terminal)
        with suppress(OSError):  # Linux reports the end of a terminal's output as EIO.
            while data := os.read(controller, 4096):
                terminal_output += data
        os.close(controller)
        stdout, _ = process.communicate()
    assert process.returncode == 0, terminal_output
    assert b"Starting 4 workers" in terminal_output
    assert stdout.split()[:2] == ["verified", "yes"] and "assign/argmin" in stdout and "\x1b" not in stdout
