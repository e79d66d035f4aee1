"""Checks a history of nights on a local cluster whose groups change under random faults. CI does not run it.

Usage: python -m tests.faults.reconfiguration_soak --output-directory DIR [--seed N] [OPTION ...]

The clients keep the files of configuration 0. At most one worker is down or unrepaired at a time, except in outages.
"""

import argparse
import shutil
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import closing, contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import NamedTuple

import psutil
import pytest

from coded_kmeans.api.config import ClusterConfig, load_config
from coded_kmeans.cluster.launcher import LocalCluster
from tests.cli.support import COMMAND, wait_until
from tests.faults.checker import check_history
from tests.faults.harness import TIMEOUT_SECONDS, FaultRun, is_successful
from tests.faults.history import Recorder
from tests.faults.patches import install_patches
from tests.faults.site_soak import SiteWorkload
from tests.faults.workload import WorkloadOptions, run_concurrently

HOLDERS = ("a", "b")
SHARE_PATTERNS = ("*/release-*", "*/labels-*", "*/centers-*")


class Target(NamedTuple):
    workers: int
    privacy_threshold: int
    fault_threshold: int
    group_size: int
    groups: int

    def list_options(self):
        return [f"--{name.replace('_', '-')}={value}" for name, value in self._asdict().items()]


TARGETS = (
    Target(6, 1, 1, 6, 1),
    Target(4, 1, 1, 4, 1),
    Target(8, 1, 1, 4, 2),
    Target(7, 1, 2, 7, 1),
    Target(9, 1, 1, 8, 1),
    Target(8, 2, 1, 8, 1),
    Target(10, 2, 1, 10, 1),
    Target(12, 1, 1, 6, 2),
)


class NightlyWorkload(SiteWorkload):
    """A job starts only when a night is released."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.nights = threading.Semaphore(0)

    def _run_job(self, job_index):
        while not self._stop_requested.is_set():
            if self.nights.acquire(timeout=0.1):
                super()._run_job(job_index)
                return

    def read_all_results(self):
        run_concurrently(self._read_all_iterations, self._holders)


class ReconfigurationRun(FaultRun):
    def run_command(self, *arguments, maximum_line_count=None):
        """Return the output. Kill the command shortly after `maximum_line_count` lines on its stderr."""
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
        self.recorder.record_event("command", text=" ".join(map(str, arguments)))
        with subprocess.Popen([*COMMAND, *map(str, arguments)], **pipes) as process:
            (timer := threading.Timer(TIMEOUT_SECONDS, process.kill)).start()
            try:
                for line_count, line in enumerate(process.stderr, 1):
                    self.recorder.record_event("command", text=line.rstrip())
                    if line_count == maximum_line_count:
                        time.sleep(self.generator.choice([0, 0.1, 0.5, 1.5]))
                        process.kill()
                        return None
                assert not process.wait(), f"{arguments} exited with status {process.returncode}"
                return process.stdout.read()
            finally:
                timer.cancel()

    def _get_cluster_status(self):
        with self.create_admin_client() as admin:
            return admin.get_cluster_status()

    def _read_shares(self, worker_indexes):
        shares = set()
        for directory in (self.get_data_directory("workers", index) for index in worker_indexes):
            for path in (path for pattern in SHARE_PATTERNS for path in directory.glob(pattern)):
                with suppress(FileNotFoundError):
                    shares.add((path, path.read_bytes()))
        return shares

    def _kill_running(self, *kinds):
        processes = self.cluster.get_processes()
        self.kill_processes(**{kind: [each.index for each in processes[kind] if each.pid] for kind in kinds})

    def _kill_worker(self, index):
        """It may have retired."""
        with suppress(psutil.NoSuchProcess, AssertionError, FileNotFoundError):
            self.kill_processes(workers=[index])

    @contextmanager
    def keep_worker_down(self, index):
        self._kill_worker(index)
        yield

    @contextmanager
    def keep_worker_paused(self, index):
        self.pause_processes("workers", [index])
        yield
        self.resume_processes()

    @contextmanager
    def wipe_worker(self, index):
        self.wipe_processes("workers", [index])
        yield

    @contextmanager
    def roll_back_worker(self, index):
        """After the change, it gets its earlier data directory and `config.stored`."""
        directory = self.get_data_directory("workers", index).parent
        self._kill_worker(index)
        copy = shutil.copytree(directory, self.cluster.directory.parent / "earlier-worker")
        self.restart_processes()
        yield
        self._kill_worker(index)
        if directory.exists():
            shutil.rmtree(directory)
            copy.rename(directory)
        shutil.rmtree(copy, ignore_errors=True)

    def kill_coordinator(self):
        self.kill_processes(coordinators=[self.generator.randrange(2)])

    def kill_all_processes(self):
        self._kill_running("workers", "coordinators")

    def lose_store(self):
        self._kill_running("coordinators")
        self.recorder.record_event("fault", action="lose the store")
        shutil.rmtree(self.cluster.directory / "metadata/sqlite")

    def restore_snapshot(self):
        self._kill_running("coordinators")
        self.run_metadata_command("restore")

    def _start_processes_except(self, worker_index):
        path = self.cluster.directory / f"workers/{worker_index}/config.toml"
        with suppress(FileNotFoundError):
            path.rename(path.with_suffix(".disabled"))
        self.restart_processes()
        with suppress(FileNotFoundError):
            path.with_suffix(".disabled").rename(path)

    def _list_arguments(self, target):
        directory, options = self.cluster.directory, target.list_options()
        privacy_threshold = load_config(directory / "cluster.toml", ClusterConfig).privacy_threshold
        for holder in HOLDERS if target.privacy_threshold < privacy_threshold else ():
            profile, path = directory.parent / f"clients/profiles/{holder}.toml", directory.parent / f"consent-{holder}"
            path.write_text(self.run_command("cluster", "consent", "--privacy-threshold=1", "--profile", profile))
            options += ["--consent", path]
        return ["cluster", "reconfigure", directory, *options]

    def change_groups(self, target, targets):
        """Interrupt the command, and repeat it. An interrupted command may have had another target."""
        status, choose = self._get_cluster_status(), self.generator.choice
        victim, earlier_shares = choose(sum(status.groups, ())), self._read_shares(status.worker_indexes)
        worker_fault = choose([self.keep_worker_down, self.keep_worker_paused, self.wipe_worker, self.roll_back_worker])
        faults = [self.kill_coordinator, self.kill_all_processes, self.lose_store, self.restore_snapshot, None]
        if self.generator.random() < 0.6 or not (self.cluster.directory / "snapshot").exists():
            self.run_metadata_command("backup")
        self.recorder.record_event("fault", action=f"change with {worker_fault.__name__}", target=target, index=victim)
        with worker_fault(victim):
            for _ in range(self.generator.randint(1, 3)):
                arguments = self._list_arguments(target if self.generator.random() < 0.75 else choose(targets))
                self.run_command(*arguments, maximum_line_count=self.generator.randint(1, 5))
                if inject_fault := choose(faults):
                    inject_fault()
                    self._start_processes_except(None if worker_fault == self.roll_back_worker else victim)
            self.run_command(*self._list_arguments(target))
        self.recorder.record_event("counts", counts={"changes": 1})
        self.run_command("cluster", "up", self.cluster.directory, "--detach")
        later = self._get_cluster_status()
        assert [len(group) for group in later.groups] == [target.group_size] * target.groups, later.groups
        assert len(later.worker_indexes) == target.workers, later.worker_indexes
        wait_until(lambda: not earlier_shares & self._read_shares(later.worker_indexes), TIMEOUT_SECONDS)
        wait_until(lambda: all(map(self._has_equal_objects, later.groups)), TIMEOUT_SECONDS)

    def _has_equal_objects(self, group):
        return len({frozenset(path.parts[-2:] for path, _ in self._read_shares([index])) for index in group}) == 1

    def _change_spares_during_night(self, workload, worker_count):
        """Each configuration ends the running attempts."""
        with ThreadPoolExecutor(1) as executor:
            night = executor.submit(self.require_operation, "last request", partial(is_successful, name="list_tasks"))
            workload.nights.release()
            while not wait([night], self.generator.uniform(1, 12)).done:
                worker_count += 1 if worker_count == sum(map(len, self._get_cluster_status().groups)) else -1
                self.run_command("cluster", "reconfigure", self.cluster.directory, "--workers", worker_count)
                self.recorder.record_event("counts", counts={"changes of the spares during a job": 1})
        night.result()

    def run_nights(self, workload, deadline, targets):
        target = targets[0]
        while time.monotonic() < deadline:
            self._change_spares_during_night(workload, target.workers)
            self.change_groups(target := self.generator.choice([each for each in targets if each != target]), targets)
            workload.read_all_results()


def run_command():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--output-directory", type=Path, required=True, help="it keeps the history and the logs")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=600, help="no night starts after this time")
    parser.add_argument("--workers", type=int, default=12, help="of the largest target")
    parser.add_argument("--engines", action="store_true", help="run every sliced attempt in an engine")
    arguments = parser.parse_args()
    if arguments.engines:
        install_patches(pytest.MonkeyPatch(), ["use_engines"])
    directory = arguments.output_directory.resolve()
    options = [each for each in TARGETS[0].list_options() if not each.startswith("--groups")]
    options += ["--holders", ",".join(HOLDERS), "--worker-memory", "16", "--coordinators", "2"]
    subprocess.run([*COMMAND, "cluster", "init", directory / "cluster", *options], check=True, capture_output=True)
    shutil.copytree(directory / "cluster", directory / "clients")
    cluster = LocalCluster(directory / "cluster")
    with closing(Recorder(directory / "history.jsonl")) as recorder, ThreadPoolExecutor(1) as executor:
        options = WorkloadOptions(
            arguments.seed, 600, 2, (6, 12), cutoff_delay_range_seconds=(6, 10), release_sizes=(None, 1, 600)
        )
        workload = NightlyWorkload(directory / "clients/profiles", recorder, options)
        run = ReconfigurationRun(cluster, recorder, arguments.seed)
        try:
            run.run_command("cluster", "up", cluster.directory, "--detach")
            run.workload_future = executor.submit(workload.run_clients)
            targets = [each for each in TARGETS if each.workers <= arguments.workers]
            run.run_nights(workload, time.monotonic() + arguments.seconds, targets)
            workload.request_stop()
            run.workload_future.result()
        finally:
            workload.request_stop(stall_timeout_seconds=0, cancels_last_job=True)
            cluster.stop()
    report = check_history(directory / "history.jsonl")
    print(report.format_text())
    sys.exit(not report.is_valid)


if __name__ == "__main__":
    run_command()
