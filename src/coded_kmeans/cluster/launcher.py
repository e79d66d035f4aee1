"""Starts, inspects and stops the processes of a cluster directory on this machine."""

import fcntl
import logging
import os
import resource
import signal
import subprocess
import time
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from pathlib import Path

import psutil

from coded_kmeans.api.config import CoordinatorConfig, WorkerConfig, load_config
from coded_kmeans.cluster.addresses import is_listening
from coded_kmeans.cluster.configuration_check import check_stored_configurations
from coded_kmeans.cluster.etcd import MemberConfig
from coded_kmeans.cluster.etcd_supervisor import MemberSupervisor
from coded_kmeans.cluster.process import LocalProcess, ProcessStatus
from coded_kmeans.errors import CodedKMeansError, InvalidInputError
from coded_kmeans.service.configuration_file import RETIRED_FILE_NAME, is_erased, mark_retired

_CONFIG_TYPES: dict[str, type[WorkerConfig | CoordinatorConfig | MemberConfig]] = {
    "workers": WorkerConfig,
    "coordinators": CoordinatorConfig,
    "metadata": MemberConfig,
}
_POLL_INTERVAL_SECONDS = 0.02
_START_TIMEOUT_SECONDS = 120.0
_START_TIMEOUT_SECONDS_PER_PROCESS = 2.0
_TERMINATE_TIMEOUT_SECONDS = 5.0
_KILL_TIMEOUT_SECONDS = 60.0
_REAP_TIMEOUT_SECONDS = 3.0
_ERASURE_TIMEOUT_SECONDS = 10.0
_OPEN_FILE_LIMIT = 2**20
_WATCHDOG_COMMAND = ("/bin/sh", "-c", "trap '' HUP INT TERM; read line; kill -s KILL 0")
"""Kills its own process group on a line of input or on end of file, which occurs however the launcher exits."""

logger = logging.getLogger(__name__)


class MemberStartError(CodedKMeansError):
    """An etcd member did not start, or does not serve. The workers and coordinators are running."""


class ClusterStoppedError(Exception):
    """Another launcher has stopped the cluster that this one supervises."""


@dataclass
class _Children:
    """The processes that this interpreter started for one cluster directory, and must reap."""

    processes: list[subprocess.Popen[bytes]] = field(default_factory=list)
    watchdog: subprocess.Popen[bytes] | None = None


_children_by_directory: dict[Path, _Children] = {}


class LocalCluster:
    """A process is local if its directory exists under `directory`. Any number of launchers may share a cluster."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory.resolve()
        if not (self.directory / "cluster.toml").is_file():
            raise InvalidInputError(f"{directory} is not a cluster directory: it has no cluster.toml")
        self._children = _children_by_directory.setdefault(self.directory, _Children())
        self._lock_path = self.directory / "launcher.lock"
        """`stop` changes its modification time, which needs no free disk space."""
        self._supervised_stop_time: int | None = None

    def begin_supervision(self) -> None:
        """After the next `stop` of any launcher, this one's methods that start or stop raise ClusterStoppedError."""
        with self._lock_cluster():
            self._supervised_stop_time = self._lock_path.stat().st_mtime_ns

    def check_supervision(self) -> None:
        """Raise ClusterStoppedError if `stop` has followed `begin_supervision`."""
        with self._lock_cluster():
            is_stop_recorded = os.access(self._lock_path, os.W_OK)
            if not (is_stop_recorded or self.has_live_process()):  # No process could start there either.
                raise ClusterStoppedError

    def has_live_process(self) -> bool:
        return any(each.pid is not None for statuses in self.get_processes().values() for each in statuses)

    def start(self, detach: bool = True, should_compare_contents: bool = True) -> None:
        """Start every process that is not running, and wait until all listen, except paused ones.

        With `detach=False`, the started processes are killed when the calling process ends. If one process fails
        to start, the others keep running. After MemberStartError, the caller should not stop them.
        The etcd members are repaired as by `repair_members`.
        """
        cluster = check_stored_configurations(self.directory, skips_invalid_processes=True)
        _raise_open_file_limit()
        with self._lock_cluster():
            process_group = None if detach else self._start_watchdog()
            supervisor = self._create_supervisor(process_group)
            supervisor.bootstrap_local_store()
            self._erase_retired_workers(cluster.retired_workers, process_group)
            try:
                self._start_processes(self._list_service_commands(), process_group)
            except (CodedKMeansError, OSError):
                supervisor.run_members(should_compare_contents)  # A failed worker must not keep a member stopped.
                raise
            _raise_member_errors(supervisor.run_members(should_compare_contents))

    def _erase_retired_workers(self, retired_indexes: Collection[int], process_group: int | None) -> None:
        """Run each retired worker that may have shares. A failure only logs a warning, and the next start retries."""
        workers = self._load_all_processes("workers")
        retired = [each for each in workers if each.index in retired_indexes or _is_retired(each)]
        pending = [each for each in retired if not (is_erased(each.directory) or each.is_alive())]
        for process in pending:
            mark_retired(process.directory, has_shares=True)
            with suppress(OSError):
                command = process.build_module_command("coded_kmeans.worker")
                self._children.processes.append(process.spawn(command, process_group))
        _wait_until(lambda: not any(each.is_alive() for each in pending), _ERASURE_TIMEOUT_SECONDS)
        used_directories = {each.data_directory for each in workers if each not in retired}
        for process in pending:
            if (
                process.data_directory in used_directories and not process.is_alive()
            ):  # No worker starts on the objects of another.
                mark_retired(process.directory)
            elif not is_erased(process.directory):
                message = "retired worker %d has not deleted its shares (see %s); repeat `cluster up`, or erase %s"
                logger.warning(message, process.index, process.log_path, process.data_directory)

    def _list_service_commands(self) -> dict[LocalProcess, list[str]]:
        return {
            process: process.build_module_command(module)
            for kind, module in (("workers", "coded_kmeans.worker"), ("coordinators", "coded_kmeans.coordinator"))
            for process in self._load_processes(kind)
            if not _is_retired(process)
        }

    def start_added_processes(self) -> None:
        """Start the workers and coordinators that have never run, and wait until they listen."""
        _raise_open_file_limit()
        with self._lock_cluster():
            commands = self._list_service_commands()
            self._start_processes({each: commands[each] for each in commands if not each.has_run()}, None)

    def stop_retired_processes(self) -> None:
        with self._lock_cluster():
            processes = self._load_processes("coordinators") + self._load_processes("workers")
            _stop_processes(list(filter(_is_retired, processes)), signal.SIGTERM)

    def repair_members(self, detach: bool, should_compare_contents: bool) -> None:
        """Start the stopped etcd members, and replace those that do not serve. Raise MemberStartError if that fails.

        With `should_compare_contents`, every member's keys and values are read, and not only its latest transaction.
        """
        with self._lock_cluster():
            supervisor = self._create_supervisor(None if detach else self._start_watchdog())
            _raise_member_errors(supervisor.run_members(should_compare_contents))

    def stop(self) -> None:
        """Terminate every process, kill those that remain after a timeout, and wait until all have exited."""
        with self._lock_cluster():
            with suppress(OSError):  # The directory may have become read-only.
                os.utime(self._lock_path)
            processes = self._load_processes("coordinators") + self._load_processes("workers")
            handles = _stop_processes(processes, signal.SIGTERM)
            # etcd is crash-safe, and on SIGTERM the leader would wait for a successor that is also stopping.
            handles += _stop_processes(self._load_processes("metadata"), signal.SIGKILL)
            if self._children.watchdog:
                self._children.watchdog.communicate(b"\n")
                self._children.watchdog = None

            def are_reaped() -> bool:
                self._reap_children()
                for handle in filter(psutil.Process.is_running, handles):
                    with suppress(psutil.TimeoutExpired):  # An interrupted `spawn` has not recorded its child.
                        handle.wait(0)
                return not any(handle.is_running() for handle in handles)

            # Only its parent can reap a process that another launcher started.
            _wait_until(are_reaped, _REAP_TIMEOUT_SECONDS)

    def get_processes(self) -> dict[str, list[ProcessStatus]]:
        """Return the "workers", "coordinators" and "metadata" (etcd members), each ordered by index."""
        self._reap_children()
        return {kind: [process.get_status() for process in self._load_processes(kind)] for kind in _CONFIG_TYPES}

    def _load_processes(self, kind: str) -> list[LocalProcess]:
        return [each for each in self._load_all_processes(kind) if not _is_retired(each) or each.is_alive()]

    def _load_all_processes(self, kind: str) -> list[LocalProcess]:
        processes = []
        for path in (self.directory / kind).glob("*/config.toml"):
            try:
                config = load_config(path, _CONFIG_TYPES[kind])
            except InvalidInputError as error:  # It concerns only the start of this process.
                if not path.parent.name.isdecimal():
                    raise
                processes.append(LocalProcess(path.parent, int(path.parent.name), "", path.parent, error))
                continue
            data_directory = config.data_directory.resolve()
            processes.append(LocalProcess(path.parent, config.index, config.listen_address, data_directory))
        return sorted(processes, key=lambda process: process.index)

    @contextmanager
    def _lock_cluster(self) -> Iterator[None]:
        is_read_only = self._lock_path.exists() and not os.access(self._lock_path, os.W_OK)
        with self._lock_path.open("r" if is_read_only else "a") as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX)
            if self._supervised_stop_time not in (None, self._lock_path.stat().st_mtime_ns):
                raise ClusterStoppedError
            yield

    def _reap_children(self) -> None:
        for child in list(self._children.processes):
            if child.poll() is not None:
                with suppress(ValueError):  # Another thread removed it.
                    self._children.processes.remove(child)

    def _start_watchdog(self) -> int:
        """Return the process group that is killed when this process ends."""
        if self._children.watchdog is None or self._children.watchdog.poll() is not None:
            self._children.watchdog = subprocess.Popen(
                _WATCHDOG_COMMAND,
                stdin=subprocess.PIPE,
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
                process_group=0,
            )
        return self._children.watchdog.pid

    def _create_supervisor(self, process_group: int | None) -> MemberSupervisor:
        def restart_process(process: LocalProcess, command: Sequence[str]) -> None:
            _stop_processes([process], signal.SIGKILL)
            self._start_processes({process: command}, process_group)

        marker_path = self.directory / "metadata" / "bootstrapped"
        return MemberSupervisor(self._load_processes("metadata"), marker_path, restart_process)

    def _start_processes(self, commands: Mapping[LocalProcess, Sequence[str]], process_group: int | None) -> None:
        children: dict[LocalProcess, subprocess.Popen[bytes]] = {}

        def advance_process(process: LocalProcess) -> bool:
            """Spawn `process` if necessary. Return whether it is ready, or has learned of its retirement."""
            if process.config_error:
                raise process.config_error
            if child := children.get(process):
                if child.poll() is not None and not _is_retired(process):
                    raise process.create_start_error(f"exited with status {child.returncode}")
                return child.returncode is not None or is_listening(process.listen_address)
            if process.is_alive():
                state = process.get_status().state
                return state == "paused" or (state == "running" and is_listening(process.listen_address))
            if not _wait_until(lambda: not is_listening(process.listen_address), 1.0):
                raise CodedKMeansError(f"cannot start {process.directory}: {process.listen_address} is in use")
            children[process] = process.spawn(commands[process], process_group)
            self._children.processes.append(children[process])
            return False

        pending = list(commands)
        errors: list[Exception] = []

        def is_pending(process: LocalProcess) -> bool:
            try:
                return not advance_process(process)
            except (CodedKMeansError, OSError) as error:  # It is raised once the other processes have started.
                errors.append(error)
                return False

        def are_ready() -> bool:
            pending[:] = filter(is_pending, pending)
            return not pending

        timeout_seconds = _START_TIMEOUT_SECONDS + _START_TIMEOUT_SECONDS_PER_PROCESS * len(commands)
        if not _wait_until(are_ready, timeout_seconds):
            problem = f"did not listen on {pending[0].listen_address} within {timeout_seconds:.0f} seconds"
            errors.append(pending[0].create_start_error(problem))
        self._reap_children()
        if errors:
            raise errors[0]


def _is_retired(process: LocalProcess) -> bool:
    return (process.directory / RETIRED_FILE_NAME).exists()


def _raise_member_errors(errors: Sequence[Exception]) -> None:
    if errors:
        raise MemberStartError("; ".join(map(str, errors)))


def _stop_processes(processes: Sequence[LocalProcess], first_signal: signal.Signals) -> list[psutil.Process]:
    """Return the handles of the processes that were signalled."""
    signalled = []
    for stop_signal, timeout in ((first_signal, _TERMINATE_TIMEOUT_SECONDS), (signal.SIGKILL, _KILL_TIMEOUT_SECONDS)):
        for handle in filter(None, map(LocalProcess.get_handle, processes)):
            signalled.append(handle)
            with suppress(psutil.NoSuchProcess):
                handle.send_signal(stop_signal)
                handle.resume()
        if _wait_until(lambda: not any(process.is_alive() for process in processes), timeout):
            return signalled
    remaining = ", ".join(str(process.directory) for process in processes if process.is_alive())
    raise CodedKMeansError(f"still running {_KILL_TIMEOUT_SECONDS:.0f} seconds after SIGKILL: {remaining}")


def _wait_until(condition: Callable[[], bool], timeout_seconds: float) -> bool:
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(_POLL_INTERVAL_SECONDS)
    return True


def _raise_open_file_limit() -> None:
    """Children inherit the limit. A worker has one connection per peer and client."""
    soft_limit, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    limit = _OPEN_FILE_LIMIT if hard_limit == resource.RLIM_INFINITY else min(hard_limit, _OPEN_FILE_LIMIT)
    with suppress(ValueError, OSError):  # macOS rejects some values below the hard limit.
        resource.setrlimit(resource.RLIMIT_NOFILE, (max(soft_limit, limit), hard_limit))
