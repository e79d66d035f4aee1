"""A local cluster under the recorded workload, with fault injection and triggers on what its clients observe."""

import random
import resource
import shutil
import subprocess
import tempfile
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from dataclasses import dataclass, field
from pathlib import Path

import psutil
import pytest

from coded_kmeans import Client
from coded_kmeans.api.config import ClusterConfig, load_config
from coded_kmeans.cluster.directory import initialize_cluster
from coded_kmeans.cluster.launcher import LocalCluster
from coded_kmeans.cluster.readiness import wait_until_ready
from coded_kmeans.evaluation.pauses import signal_process_trees
from coded_kmeans.net.interface import Identity
from coded_kmeans.net.peer_certificates import compute_identity_revocation_id
from coded_kmeans.storage.objects import ObjectStore
from tests.cli.support import COMMAND, wait_until
from tests.faults.checker import check_history
from tests.faults.history import Recorder, capture_outcome
from tests.faults.patches import (
    CLOCK_OFFSET_FILE_NAME,
    COMMIT_DELAY_FILE_NAME,
    CORRUPTION_FILE_NAME,
    FAULT_LOG_FILE_NAME,
    ISOLATION_FILE_NAME,
    MASK_LOG_FILE_NAME,
    PARTITION_FILE_PREFIX,
    PERMANENT_CORRUPTION,
    ROLE_FILE_NAME,
    SLICE_LOG_FILE_NAME,
    UPDATE_DELAY_FILE_NAME,
    install_patches,
)
from tests.faults.workload import Workload, WorkloadOptions
from tests.simulation.bit_flips import flip_bit

FAULT_THRESHOLD = 2
GROUP_SIZE = 7
"""Q = 5, D = 2 and E = 0, so S losses out of Q copies leave exactly the D + 1 + E that repair needs."""
CHECKED_GROUP_SIZE = 9
"""The same with Q = 7 and E = 2."""
RETENTION_SECONDS = 86400
GROUP_COUNT = 2
MEMORY_BUDGET_BYTES = 768 * 2**10
ROW_COUNT = 5000
PRECISION_BITS = (4, 6)
"""The time of a small attempt is proportional to its circuit depth, and so to the precision."""
TIMEOUT_SECONDS = 300
STAGES = ("upload", "commit", "download", "seal", "protocol")


@dataclass(frozen=True)
class Scenario:
    inject_faults: object
    """A function of a FaultRun. The workload ends when it returns."""
    workload_options: dict = field(default_factory=dict)
    patches: tuple = ()
    group_size: int = GROUP_SIZE
    privacy_threshold: int = 1
    memory_budget_bytes: int = MEMORY_BUDGET_BYTES
    spare_count: int = 1


class FaultRun:
    def __init__(self, cluster, recorder, seed):
        self.cluster, self.recorder, self.generator = cluster, recorder, random.Random(seed)
        self.config = load_config(cluster.directory / "cluster.toml", ClusterConfig)
        self.workload_future = None
        self._stopped_handles = {}

    # Triggers.

    def wait_for_operation(self, predicate, action=lambda: None, timeout_seconds=TIMEOUT_SECONDS):
        """Return the next matching operation, or None after the timeout. Its client waits while `action` runs."""
        matches, lock, is_done = [], threading.Lock(), threading.Event()

        def handle_operation(operation):
            with lock:
                if not is_done.is_set() and predicate(operation):
                    action()
                    matches.append(operation)
                    is_done.set()

        self.recorder.listeners.append(handle_operation)
        deadline = time.monotonic() + timeout_seconds
        while not is_done.wait(0.2) and time.monotonic() < deadline:
            if self.workload_future.done():
                self.workload_future.result()
        with lock:
            is_done.set()
        self.recorder.listeners.remove(handle_operation)
        return matches[0] if matches else None

    def require_operation(self, description, predicate, action=lambda: None):
        operation = self.wait_for_operation(predicate, action)
        assert operation, f"no {description} within {TIMEOUT_SECONDS} seconds"
        return operation

    def require_status(self, description, predicate, action=lambda: None):
        """Wait for a matching status whose request begins after this call."""
        started_at = self.recorder.get_time()

        def is_match(operation):
            is_new_status = is_successful(operation, "get_status") and operation.started_at > started_at
            return is_new_status and predicate(operation.response)

        return self.require_operation(description, is_match, action)

    def require_cluster_status(self, description, predicate):
        self.require_operation(
            description, lambda each: is_successful(each, "get_cluster_status") and predicate(each.response)
        )

    def wait_for_commits(self, commit_count=1, action=lambda: None):
        """Wait until one job has committed `commit_count` iterations since its first status after this call."""
        first_iterations = {}

        def has_advanced(status):
            first_iteration = first_iterations.setdefault(status["job_id"], status["committed_iteration"])
            return status["committed_iteration"] >= first_iteration + commit_count

        self.require_status("commit", has_advanced, action)

    def wait_for_running_job(self, action=lambda: None):
        """Wait for a job that cannot finish without new attempts."""

        def is_running(status):
            remaining_count = status["parameters"]["iteration_count"] - status["committed_iteration"]
            return status["state"] == "running" and remaining_count >= 3

        self.require_status("running job", is_running, action)

    def wait_for_stage(self, stage):
        """Return at a random time within an occurrence of `stage`, or directly after a commit."""
        if stage == "protocol":
            self.wait_for_running_job()
            time.sleep(self.generator.uniform(0, 0.5))
            return
        if stage == "commit":
            self.wait_for_commits()
            return
        statuses = {}

        def is_match(operation):
            if is_successful(operation, "get_status"):
                statuses[operation.job_id] = operation.response
            elif is_successful(operation, "create_job"):
                statuses[operation.response["job_id"]] = {"state": "open", "cutoff": operation.arguments["cutoff"]}
            if not operation.is_pending or not (status := statuses.get(operation.job_id)):
                return False
            if stage == operation.name == "download":
                is_committed = (operation.arguments["iteration"] or 1) <= status.get("committed_iteration", 0)
                return is_committed and operation.client != "admin"
            if stage == "seal":
                return operation.name == "seal_job" and status["state"] == "open" and not status["cutoff"]
            return stage == operation.name and status["state"] == "open"

        self.require_operation(stage, is_match)
        time.sleep(self.generator.uniform(0, 0.1 if stage == "upload" else 0.01))

    @contextmanager
    def record_window(self, expected):
        started_at = self.recorder.get_time()
        try:
            yield
        finally:
            self.recorder.record_event("window", started_at=started_at, expected=expected)

    def require_progress(self, commit_count=1):
        with self.record_window("progress"):
            self.wait_for_commits(commit_count)

    def require_pause(self, hold_seconds=2):
        with self.record_window("paused"):
            self.require_status("paused job", lambda status: status["state"] == "paused")
            time.sleep(hold_seconds)

    # Faults. `kind` is "workers", "coordinators" or "metadata".

    def create_admin_client(self):
        return Client(self.cluster.directory / "profiles/admin.toml", TIMEOUT_SECONDS)

    def choose_workers(self, count=FAULT_THRESHOLD, group_indexes=range(GROUP_COUNT), excluded=()):
        """Return `count` random workers of each of the initial groups `group_indexes`."""
        size = self.config.group_size
        groups = [range(index * size, (index + 1) * size) for index in group_indexes]
        candidates = [sorted(set(group).difference(excluded)) for group in groups]
        return [index for group in candidates for index in self.generator.sample(group, count)]

    def get_data_directory(self, kind, index):
        return self.cluster.directory / kind / str(index) / "data"

    def _get_handles(self, action, kind, indexes):
        """Record the fault, and return the processes from their pid files, which is quicker than the launcher."""
        self.recorder.record_event("fault", action=f"{action} {kind}", indexes=list(indexes))
        paths = [self.cluster.directory / kind / str(index) / "process.pid" for index in indexes]
        handles = [psutil.Process(int(path.read_text())) for path in paths]
        for path, handle in zip(paths, handles, strict=True):
            is_own_process = str(path.parent) in " ".join(handle.cmdline())
            assert is_own_process, f"{path.parent} has exited without an injected fault"
        return handles

    def pause_processes(self, kind, indexes):
        for index, handle in zip(indexes, self._get_handles("pause", kind, indexes), strict=True):
            self._stopped_handles[kind, index] = handle
            signal_process_trees(psutil.Process.suspend, [handle])

    def resume_processes(self):
        if self._stopped_handles:
            self.recorder.record_event("fault", action="resume")
        while self._stopped_handles:
            signal_process_trees(psutil.Process.resume, [self._stopped_handles.popitem()[1]])

    def kill_processes(self, **indexes_by_kind):
        handles = [
            each for kind, indexes in indexes_by_kind.items() for each in self._get_handles("kill", kind, indexes)
        ]
        for handle in handles:
            handle.kill()
        psutil.wait_procs(handles, TIMEOUT_SECONDS)
        for kind, indexes in indexes_by_kind.items():
            for index in indexes:
                self._stopped_handles.pop((kind, index), None)

    def signal_engines(self, worker_indexes, signal_number):
        """Return the engines that got the signal. Each of the workers has at least one."""
        workers = self._get_handles(f"{signal_number.name} to the engines of", "workers", worker_indexes)
        wait_until(lambda: all(worker.children() for worker in workers), TIMEOUT_SECONDS)
        engines = [engine for worker in workers for engine in worker.children()]
        for engine in engines:
            engine.send_signal(signal_number)
        return engines

    def kill_all_processes(self):
        self.kill_processes(**{kind: range(len(each)) for kind, each in self.cluster.get_processes().items()})

    def wipe_processes(self, kind, indexes):
        self.kill_processes(**{kind: indexes})
        self.recorder.record_event("fault", action=f"wipe {kind}", indexes=list(indexes))
        for index in indexes:
            shutil.rmtree(self.get_data_directory(kind, index))

    def restart_processes(self):
        self.recorder.record_event("fault", action="restart")
        self.cluster.start(detach=False)

    @contextmanager
    def fail_disk_writes(self, worker_indexes):
        """RLIMIT_FSIZE makes each write fail, as on a full disk, and needs no privileges."""
        handles = self._get_handles("fail the writes of", "workers", worker_indexes)
        limits = resource.getrlimit(resource.RLIMIT_FSIZE)
        for handle in handles:
            handle.rlimit(resource.RLIMIT_FSIZE, (0, limits[1]))
        yield
        for handle in handles:
            handle.rlimit(resource.RLIMIT_FSIZE, limits)

    def flip_bits(self, worker_indexes):
        """Flip one random bit in each file of the workers, while they run."""
        self.recorder.record_event("fault", action="flip bits of workers", indexes=worker_indexes)
        self.pause_processes("workers", worker_indexes)
        for index in worker_indexes:
            for path in filter(Path.is_file, sorted(self.get_data_directory("workers", index).rglob("*"))):
                if content := path.read_bytes():
                    path.write_bytes(flip_bit(content, self.generator))
        self.resume_processes()

    def _write_control_file(self, kind, index, file_name, text):
        path = self.cluster.directory / kind / str(index) / file_name
        path.with_suffix(".tmp").write_text(text)
        return path.with_suffix(".tmp").replace(path)

    def set_clock_offset(self, kind, index, offset_seconds):
        """It needs the patch `skew_clock`."""
        self.recorder.record_event("fault", action=f"skew clock of {kind}", index=index, seconds=offset_seconds)
        self._write_control_file(kind, index, CLOCK_OFFSET_FILE_NAME, str(offset_seconds))

    def corrupt_once(self, worker_indexes, seam):
        """Return when each worker has flipped a bit at `seam`. It needs the patch `corrupt_values`."""
        paths = [self._write_control_file("workers", index, CORRUPTION_FILE_NAME, seam) for index in worker_indexes]
        wait_until(lambda: not any(path.exists() for path in paths), TIMEOUT_SECONDS)
        self.recorder.record_event("fault", action=f"flip a {seam} bit", indexes=worker_indexes)

    @contextmanager
    def corrupt_permanently(self, worker_index):
        self.recorder.record_event("fault", action="corrupt permanently", indexes=[worker_index])
        path = self._write_control_file("workers", worker_index, CORRUPTION_FILE_NAME, PERMANENT_CORRUPTION)
        yield
        path.unlink()

    def pause_in_role(self, worker_index, role):
        """Return once the worker has stopped within a hop that it sends in `role`. It needs `stop_in_role`."""
        (handle,) = self._get_handles(f"pause {role}s among", "workers", [worker_index])
        self._stopped_handles["workers", worker_index] = handle
        self._write_control_file("workers", worker_index, ROLE_FILE_NAME, role)
        wait_until(lambda: handle.status() == psutil.STATUS_STOPPED, TIMEOUT_SECONDS)

    def resume_worker(self, worker_index):
        self.recorder.record_event("fault", action="resume", indexes=[worker_index])
        self._stopped_handles.pop(("workers", worker_index)).resume()

    def isolate_worker(self, worker_index):
        """It needs the patch `isolate_from_peers`."""
        self.recorder.record_event("fault", action="isolate workers", indexes=[worker_index])
        self._write_control_file("workers", worker_index, ISOLATION_FILE_NAME, "")

    def end_isolations(self):
        for path in self.cluster.directory.glob(f"workers/*/{ISOLATION_FILE_NAME}"):
            path.unlink()

    @contextmanager
    def partition_coordinator(self, coordinator_index, worker_indexes):
        """It needs the patch `partition_coordinators`."""
        self.recorder.record_event("fault", action=f"partition coordinator {coordinator_index}", indexes=worker_indexes)
        file_name, event = f"{PARTITION_FILE_PREFIX}{coordinator_index}", "frames to a coordinator delayed"
        initial_count = self.count_fault_events()[event]
        paths = [self._write_control_file("workers", index, file_name, "") for index in worker_indexes]
        yield
        assert self.count_fault_events()[event] > initial_count, f"{file_name} delayed no frame"
        for path in paths:
            path.unlink()

    @contextmanager
    def _delay_coordinators(self, file_name, action):
        """Yield the words that a coordinator writes to the control file `file_name`."""
        paths = [self._write_control_file("coordinators", index, file_name, "") for index in range(2)]
        wait_until(lambda: any(path.read_text() for path in paths), TIMEOUT_SECONDS)
        self.recorder.record_event("fault", action=action)
        yield [word for path in paths for word in path.read_text().split()]
        for path in paths:
            path.unlink()

    def delay_update(self):
        """Enter once an early batch waits for the update. It needs the patch `delay_updates`."""
        return self._delay_coordinators(UPDATE_DELAY_FILE_NAME, "delay an update")

    def delay_commit(self):
        """Enter with the label names of an iteration that is ready to commit. It needs the patch `delay_commits`."""
        return self._delay_coordinators(COMMIT_DELAY_FILE_NAME, "delay a commit")

    def count_fault_events(self):
        return count_logged_events(self.cluster.directory, FAULT_LOG_FILE_NAME)

    def run_metadata_command(self, action):
        """`action` is "backup" or "restore"."""
        self.recorder.record_event("fault", action=f"metadata {action}")
        directory = self.cluster.directory
        arguments = ["metadata", action, directory / "snapshot", "--config", directory / "coordinators/0/config.toml"]
        subprocess.run([*COMMAND, *arguments], check=True, stdout=subprocess.DEVNULL)

    def corrupt_stored_shares(self, worker_index):
        """Flip a bit in each of the worker's row shares, under a valid checksum."""
        directory = self.get_data_directory("workers", worker_index)
        self.pause_processes("workers", [worker_index])
        with (
            tempfile.TemporaryDirectory(dir=directory.parent) as copy_directory,
            closing(
                ObjectStore(Path(copy_directory), f"worker {worker_index} of cluster {self.config.cluster_id}")
            ) as store,
        ):
            for path in sorted(directory.glob("*/rows-*")):
                name = str(path.relative_to(directory))
                store.write(name, b"")
                copy_path = Path(shutil.copy(path, Path(copy_directory, name)))
                data = flip_bit(store.read(name), self.generator)
                copy_path.unlink()
                store.write(name, data)
                copy_path.replace(path)
                self.recorder.record_event("fault", action="corrupt a stored share", indexes=[worker_index])
        self.resume_processes()

    def revoke_identity(self, role, name):
        revocation_id = compute_identity_revocation_id(Identity(role, name))
        arguments = {"role": role, "name": name, "revocation_id": revocation_id}
        with self.create_admin_client() as admin:
            operation = self.recorder.record_operation(
                "admin",
                "revoke",
                None,
                arguments,
                lambda: capture_outcome(lambda: admin.add_revocations([revocation_id])),
            )
        assert operation.outcome == "ok", operation.error

    def record_stored_jobs(self, worker_index):
        job_ids = [path.name for path in self.get_data_directory("workers", worker_index).iterdir()]
        self.recorder.record_event("stored_jobs", index=worker_index, job_ids=job_ids)


def is_successful(operation, name):
    return operation.name == name and operation.outcome == "ok"


def count_logged_events(cluster_directory, file_name):
    paths = cluster_directory.glob(f"*/*/{file_name}")
    return Counter(line for path in paths for line in path.read_text().splitlines())


def count_slice_events(cluster_directory):
    return count_logged_events(cluster_directory, SLICE_LOG_FILE_NAME)


def run_scenario(scenario, directory, seed=0):
    """Return the checker's report. The history and the processes' logs remain in `directory`."""
    cluster_directory, history_path = directory / "cluster", directory / "history.jsonl"
    initialize_cluster(
        cluster_directory,
        worker_count=GROUP_COUNT * scenario.group_size + scenario.spare_count,
        privacy_threshold=scenario.privacy_threshold,
        fault_threshold=FAULT_THRESHOLD,
        holders=["a", "b", "c"],
        group_size=scenario.group_size,
        metadata="etcd",
        worker_memory_budget_bytes=scenario.memory_budget_bytes,
        retention_seconds=RETENTION_SECONDS,
    )
    cluster = LocalCluster(cluster_directory)
    with pytest.MonkeyPatch.context() as monkeypatch, closing(Recorder(history_path)) as recorder:
        if scenario.patches:
            install_patches(monkeypatch, scenario.patches)
        try:
            cluster.start(detach=False)
            wait_until_ready(cluster_directory)
            options = WorkloadOptions(
                seed=seed, row_count=ROW_COUNT, precision_bits=PRECISION_BITS, **scenario.workload_options
            )
            workload = Workload(cluster_directory / "profiles", recorder, options)
            _run_workload_with_faults(workload, FaultRun(cluster, recorder, seed), scenario)
        finally:
            cluster.stop()
            for path in cluster_directory.glob(f"workers/*/{MASK_LOG_FILE_NAME}"):
                for attempt_id, *names in map(str.split, path.read_text().splitlines()):
                    recorder.record_event("mask_use", attempt_id=attempt_id, names=names)
            recorder.record_event("counts", counts=count_slice_events(cluster_directory))
            recorder.record_event("counts", counts=count_logged_events(cluster_directory, FAULT_LOG_FILE_NAME))
            for index in range(3):  # etcd preallocates 128 MiB per member.
                shutil.rmtree(cluster_directory / "metadata" / str(index) / "data", ignore_errors=True)
    return check_history(history_path)


def _run_workload_with_faults(workload, run, scenario):
    with ThreadPoolExecutor(1) as executor:
        run.workload_future = executor.submit(workload.run_clients)
        try:
            scenario.inject_faults(run)
            run.resume_processes()
        except BaseException:
            workload.request_stop(stall_timeout_seconds=0, cancels_last_job=True)
            raise
        workload.request_stop()
    run.workload_future.result()
