"""Consecutive nights between which operators join and retire, S rises and the group count changes, under faults."""

import random
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress

import psutil

from coded_kmeans import Client
from coded_kmeans.cluster.launcher import LocalCluster
from coded_kmeans.cluster.readiness import wait_for_workers
from coded_kmeans.evaluation.pauses import signal_process_trees
from tests.cli.support import COMMAND
from tests.faults.checker import check_history
from tests.faults.harness import MEMORY_BUDGET_BYTES, PRECISION_BITS, TIMEOUT_SECONDS
from tests.faults.history import Recorder
from tests.faults.workload import Workload, WorkloadOptions
from tests.reconfiguration.support import Consortium

WORKER_HOST = {"workers": 2}
CONTROL_HOSTS = {100 + index: {"workers": 0, "etcd": True, "coordinator": index < 2} for index in range(3)}
CHANGES = (
    ([4], [], ("--group-size", 8), (1, 8, 1)),
    ([5], [1], (), (1, 8, 1)),
    ([], [], ("--fault-threshold", 2), (2, 8, 1)),
    ([6, 7, 8], [], ("--group-size", 7), (2, 7, 2)),
)
"""The hosts that join and that retire, the options, and the resulting S, group size and group count."""


class NightlyWorkload(Workload):
    """Starts a job for each release of `nights`."""

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.nights = threading.Semaphore(0)

    def _run_job(self, job_index):
        self.nights.acquire()
        if not self._stop_requested.is_set():
            super()._run_job(job_index)


class FaultInjector:
    def __init__(self, consortium, recorder, seed):
        self._consortium, self._recorder, self._generator = consortium, recorder, random.Random(seed)
        self._locks = {kind: threading.Lock() for kind in ("workers", "coordinators")}
        """The launcher reports an error if a process is killed during its start."""
        self._waits_for_job = False
        """No fault is injected meanwhile. The other scenarios have those, and here they would triple the time."""

    def _inject_fault(self, kind, action):
        """Kill or pause one running process of `kind` for up to 2 seconds."""
        launchers = map(LocalCluster, sorted(self._consortium.path.glob("hosts/*")))
        processes = [(launcher, each) for launcher in launchers for each in launcher.get_processes()[kind] if each.pid]
        launcher, process = self._generator.choice(processes)
        self._recorder.record_event("fault", action=f"{action} {kind}", indexes=[process.index])
        with suppress(psutil.NoSuchProcess):  # It has retired.
            handle = psutil.Process(process.pid)
            signal_process_trees(psutil.Process.kill if action == "kill" else psutil.Process.suspend, [handle])
            time.sleep(self._generator.uniform(0, 2))
            signal_process_trees(psutil.Process.resume, [handle])
        launcher.start(detach=False)

    @contextmanager
    def inject_faults(self):
        is_finished = threading.Event()

        def inject_until_finished(kind):
            while not is_finished.wait(self._generator.uniform(0, 1 if kind == "workers" else 4)):
                for action in () if self._waits_for_job else ("kill", "pause"):
                    with self._locks[kind]:
                        self._inject_fault(kind, action)

        with ThreadPoolExecutor(2) as executor:
            futures = [executor.submit(inject_until_finished, kind) for kind in ("workers", "coordinators")]
            try:
                yield
            finally:
                is_finished.set()
        for future in futures:
            future.result()

    def run_killed_command(self, arguments, joining_hosts):
        """Kill the command shortly after each configuration that it signs, and repeat it until it succeeds."""
        while True:
            command = [*COMMAND, *arguments, "--timeout", str(TIMEOUT_SECONDS)]
            with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True) as process:
                lines = []
                for line in process.stderr:
                    lines.append(line)
                    self._recorder.record_event("reconfigure", line=line)
                    self._waits_for_job = line.startswith("Waiting for the end of jobs")
                    if line.startswith("Waiting for workers"):
                        with self._locks["workers"]:
                            self._consortium.start_hosts(joining_hosts)
                    if line.startswith("Signed configuration"):
                        time.sleep(self._generator.choice([0, 0.02, 0.5]))
                        self._recorder.record_event("fault", action="kill the command")
                        process.kill()
                        break
                else:
                    assert process.wait() == 0, "".join(lines)
                    return


def run_history(path, seed):
    host_keys = dict.fromkeys([1, 2, 3], WORKER_HOST) | CONTROL_HOSTS
    options = {"privacy_threshold": 2, "fault_threshold": 1, "worker_memory_budget_bytes": MEMORY_BUDGET_BYTES}
    with (
        closing(Recorder(path / "history.jsonl")) as recorder,
        Consortium(path, host_keys, ["a", "b"], **options) as consortium,
        Client(consortium.directory / "profiles/admin.toml", TIMEOUT_SECONDS) as admin,
        ThreadPoolExecutor(1) as executor,
    ):
        wait_for_workers(admin, TIMEOUT_SECONDS)
        options = WorkloadOptions(seed, 200, 2, PRECISION_BITS, cutoff_probability=0, participates=True)
        workload, injector = (
            NightlyWorkload(consortium.profiles, recorder, options),
            FaultInjector(consortium, recorder, seed),
        )
        creations = threading.Semaphore(0)
        recorder.listeners.append(
            lambda each: each.name == "create_job" and each.outcome == "ok" and creations.release()
        )

        def start_night():
            workload.nights.release()
            assert creations.acquire(timeout=TIMEOUT_SECONDS)

        future = executor.submit(workload.run_clients)
        try:
            for joining, retiring, arguments, expected in CHANGES:
                start_night()
                consortium.host_keys |= dict.fromkeys(joining, WORKER_HOST)
                for number in retiring:
                    del consortium.host_keys[number]
                with injector.inject_faults():
                    injector.run_killed_command(consortium.list_arguments(*arguments), joining)
                status = admin.get_cluster_status()
                assert (status.fault_threshold, status.group_size, status.group_count) == expected
            start_night()
        except BaseException:
            workload.request_stop(stall_timeout_seconds=0, cancels_last_job=True)
            raise
        finally:
            workload.request_stop()
            workload.nights.release()
        future.result()
        status = admin.get_cluster_status()
        assert (status.configuration_number, len(status.revocation_ids)) == (12, 2)
    return check_history(path / "history.jsonl")


def test_promises_hold_across_changes_with_kills_and_pauses(tmp_path):
    report = run_history(tmp_path, seed=0)
    print(report.format_text())
    assert report.is_valid
    assert report.counts["jobs succeeded"] == len(CHANGES) + 1
    assert report.counts["faults: kill the command"] >= len(CHANGES)
    assert report.counts["faults: kill workers"] >= len(CHANGES) and report.counts["participate ok"] > 0
