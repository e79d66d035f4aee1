"""Starts, inspects and stops the processes of a cluster directory on this machine."""

import fcntl
import itertools
import resource
import secrets
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from pathlib import Path

import psutil

from coded_kmeans.api.config import CoordinatorConfig, WorkerConfig, load_config
from coded_kmeans.cluster.addresses import is_listening
from coded_kmeans.cluster.etcd import (
    REQUEST_TIMEOUT_SECONDS,
    MemberConfig,
    build_member_command,
    find_etcd,
    remove_member,
    replace_member,
)
from coded_kmeans.cluster.etcd_identity import (
    has_default_cluster_id,
    has_rollback_panic,
    is_member_divergent,
    is_member_obsolete,
    is_member_serving,
    is_member_stalled,
)
from coded_kmeans.cluster.etcd_peers import (
    fetch_peer_state,
    fetch_peer_states,
    find_bootstrap_token,
    find_majority_cluster_id,
    find_peer_quorum,
)
from coded_kmeans.cluster.etcd_term import advance_terms
from coded_kmeans.cluster.process import LocalProcess, ProcessStatus
from coded_kmeans.errors import CodedKMeansError, InvalidInputError
from coded_kmeans.storage.mounts import check_mount_point

_CONFIG_TYPES: dict[str, type[WorkerConfig | CoordinatorConfig | MemberConfig]] = {
    "workers": WorkerConfig,
    "coordinators": CoordinatorConfig,
    "metadata": MemberConfig,
}
REJOIN_TIMEOUT_SECONDS = 60.0
_REJOIN_RETRY_SECONDS = 0.25
_REJOIN_HINT = "run `cluster up` on the hosts of the other members, and then here again"
_FIRST_READ_TIMEOUT_SECONDS = 20.0
_POLL_INTERVAL_SECONDS = 0.02
_START_TIMEOUT_SECONDS = 120.0
_START_TIMEOUT_SECONDS_PER_PROCESS = 2.0
_TERMINATE_TIMEOUT_SECONDS = 5.0
_KILL_TIMEOUT_SECONDS = 60.0
_REAP_TIMEOUT_SECONDS = 3.0
_OPEN_FILE_LIMIT = 2**20
_WATCHDOG_COMMAND = ("/bin/sh", "-c", "trap '' HUP INT TERM; read line; kill -s KILL 0")
"""Kills its own process group on a line of input or on end of file, which occurs however the launcher exits."""


class MemberStartError(CodedKMeansError):
    """An etcd member of a bootstrapped cluster did not start. The workers and coordinators are running."""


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
        self._marker_path = self.directory / "metadata" / "bootstrapped"
        self._children = _children_by_directory.setdefault(self.directory, _Children())

    def start(self, detach: bool = True) -> None:
        """Start every process that is not running, and wait until all listen, except paused ones.

        With `detach=False`, the started processes are killed when the calling process ends. If one process fails
        to start, the others keep running. After MemberStartError, the caller should not stop them.
        """
        _raise_open_file_limit()
        with self._lock_cluster():
            process_group = None if detach else self._start_watchdog()
            members = {
                process: load_config(process.directory / "config.toml", MemberConfig)
                for process in self._load_processes("metadata")
            }
            volume_errors = _check_volumes(members)
            volume_errors |= _remove_stale_markers(
                {each: members[each] for each in members if each not in volume_errors}
            )
            if volume_errors and not self._marker_path.exists():  # A bootstrap writes to each member's directory.
                raise next(iter(volume_errors.values()))
            members = {process: member for process, member in members.items() if process not in volume_errors}
            self._bootstrap_members(members, process_group)
            commands = {
                process: _build_module_command(module, process)
                for kind, module in (("workers", "coded_kmeans.worker"), ("coordinators", "coded_kmeans.coordinator"))
                for process in self._load_processes(kind)
            }
            try:
                self._start_processes(commands, process_group)
            except (CodedKMeansError, OSError):
                self._restart_members(members, process_group)  # A failed worker must not keep a member stopped.
                raise
            try:
                self._restart_members(members, process_group)
            except CodedKMeansError as error:
                raise MemberStartError("; ".join(map(str, [*volume_errors.values(), error]))) from error
            if volume_errors:
                raise MemberStartError("; ".join(map(str, volume_errors.values())))

    def stop(self) -> None:
        """Terminate every process, kill those that remain after a timeout, and wait until all have exited."""
        with self._lock_cluster():
            processes = self._load_processes("coordinators") + self._load_processes("workers")
            handles = _stop_processes(processes, signal.SIGTERM)
            # etcd is crash-safe, and on SIGTERM the leader would wait for a successor that is also stopping.
            handles += _stop_processes(self._load_processes("metadata"), signal.SIGKILL)
            if self._children.watchdog:
                self._children.watchdog.communicate(b"\n")
                self._children.watchdog = None

            def are_reaped() -> bool:
                self._reap_children()
                return not any(handle.is_running() for handle in handles)

            # Only its parent can reap a process that another launcher started.
            _wait_until(are_reaped, _REAP_TIMEOUT_SECONDS)

    def get_processes(self) -> dict[str, list[ProcessStatus]]:
        """Return the "workers", "coordinators" and "metadata" (etcd members), each ordered by index."""
        self._reap_children()
        return {kind: [process.get_status() for process in self._load_processes(kind)] for kind in _CONFIG_TYPES}

    def _load_processes(self, kind: str) -> list[LocalProcess]:
        processes = []
        for path in (self.directory / kind).glob("*/config.toml"):
            config = load_config(path, _CONFIG_TYPES[kind])
            data_directory = config.data_directory.resolve()
            processes.append(LocalProcess(path.parent, config.index, config.listen_address, data_directory))
        return sorted(processes, key=lambda process: process.index)

    @contextmanager
    def _lock_cluster(self) -> Iterator[None]:
        with (self.directory / "launcher.lock").open("a") as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX)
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

    def _bootstrap_members(self, members: Mapping[LocalProcess, MemberConfig], process_group: int | None) -> None:
        """Start etcd as a new cluster, unless that has been done before."""
        if members and not self._marker_path.exists():
            for member in members.values():
                for directory in (member.data_directory, member.pending_marker_path.parent):
                    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
                if not member.has_write_ahead_log():
                    member.pending_marker_path.touch()
            self._marker_path.touch()
        pending = {process: member for process, member in members.items() if member.pending_marker_path.exists()}
        local_token = secrets.token_hex(16)
        for process, member in pending.items():
            find_etcd()  # An unsupported release must be refused here, and not only after the election.
            states = fetch_peer_states(member, [member.index])
            token = find_bootstrap_token(member, states) or (local_token if len(pending) >= member.quorum else None)
            if token:
                self._start_member(process, member, build_member_command(member, cluster_token=token), process_group)
            elif not find_majority_cluster_id(member, states):
                command = _build_module_command("coded_kmeans.cluster.etcd_bootstrap", process)
                self._start_processes({process: command}, process_group)
                continue
            member.pending_marker_path.unlink()

    def _restart_members(self, members: Mapping[LocalProcess, MemberConfig], process_group: int | None) -> None:
        """A member that has lost its write-ahead log, or has an obsolete one, joins under a new member id."""
        members = {process: member for process, member in members.items() if not member.pending_marker_path.exists()}
        wiped = {process: member for process, member in members.items() if not member.has_write_ahead_log()}
        if any(2 * len(wiped) >= len(member.endpoints) for member in wiped.values()):
            raise CodedKMeansError(
                f"etcd members {[process.index for process in wiped]} have no data, so no quorum can form; "
                f"restore their data directories from an etcd snapshot"
            )
        intact = {process: member for process, member in members.items() if process not in wiped}
        # etcd would not refuse a member with the same ids and another history, so that one must not start.
        obsolete = _find_obsolete_members(intact, [each for each in intact if not each.is_alive()], {})
        obsolete += self._start_intact_members(
            {each: intact[each] for each in intact if each not in obsolete}, process_group
        )
        for process in obsolete:
            _stop_processes([process], signal.SIGKILL)
            members[process].archive_data()
            wiped[process] = members[process]
        for process, member in wiped.items():
            self._rejoin_member(process, member, process_group)

    def _start_intact_members(
        self, members: Mapping[LocalProcess, MemberConfig], process_group: int | None
    ) -> list[LocalProcess]:
        """Return the obsolete ones of `members`. One whose id was removed exits, before or after it listens."""
        candidates = [process for process in members if process.get_status().state != "paused"]
        log_offsets = {each: each.get_log_size() for each in members if each.get_status().state == "stopped"}
        # A killed member keeps the lock on its write-ahead log until it has exited.
        _wait_until(
            lambda: not any(each.is_alive() and each.get_status().state == "stopped" for each in log_offsets),
            _KILL_TIMEOUT_SECONDS,
        )
        stopped = [each for each in log_offsets if not each.is_alive()]
        if len(stopped) < len(candidates):  # They start in turn, so that the election needs the running member's vote.
            while len(stopped) > 1:
                advance_terms([members[first := stopped.pop(0)]])
                with suppress(CodedKMeansError):  # The start below repeats the error.
                    self._start_processes({first: build_member_command(members[first])}, process_group)
        advance_terms([members[each] for each in stopped])
        try:
            self._start_processes({each: build_member_command(members[each]) for each in members}, process_group)
        except CodedKMeansError:
            if obsolete := _find_obsolete_members(members, candidates, log_offsets):
                return obsolete
            raise
        obsolete = _find_obsolete_members(members, candidates, log_offsets)
        exited = [each for each in log_offsets if each.get_status().state == "stopped"]
        if exited and not obsolete:
            raise _create_start_error(exited[0], "exited after its start")
        return obsolete

    def _rejoin_member(self, process: LocalProcess, member: MemberConfig, process_group: int | None) -> None:
        """The start is retried too, because etcd exits if another host changed the membership after the addition."""
        deadline = time.monotonic() + REJOIN_TIMEOUT_SECONDS
        errors: dict[str, str] = {}
        for endpoint in itertools.cycle(each for index, each in enumerate(member.endpoints) if index != member.index):
            _stop_processes([process], signal.SIGKILL)
            try:
                command = build_member_command(member, replace_member(member, endpoint))
                self._start_member(process, member, command, process_group)
            except CodedKMeansError as error:
                if member.has_write_ahead_log():  # The log belongs to the new id, which must not be removed again.
                    _check_joined_id(process, member, endpoint)
                    raise
                errors[endpoint] = str(error)
                if time.monotonic() > deadline:
                    raise CodedKMeansError(
                        f"etcd member {member.index} cannot rejoin ({'; '.join(errors.values())}); {_REJOIN_HINT}"
                    ) from error
                time.sleep(_REJOIN_RETRY_SECONDS)
            else:
                _check_joined_id(process, member, endpoint)
                return

    def _start_member(
        self, process: LocalProcess, member: MemberConfig, command: Sequence[str], process_group: int | None
    ) -> None:
        """Start a member, and wait until it has created its write-ahead log."""
        self._start_processes({process: command}, process_group)
        _wait_until(lambda: member.has_write_ahead_log() or not process.is_alive(), _START_TIMEOUT_SECONDS)
        if not member.has_write_ahead_log():
            raise _create_start_error(process, "created no write-ahead log")

    def _start_processes(self, commands: Mapping[LocalProcess, Sequence[str]], process_group: int | None) -> None:
        children: dict[LocalProcess, subprocess.Popen[bytes]] = {}

        def advance_process(process: LocalProcess) -> bool:
            """Spawn `process` if necessary. Return whether it is ready."""
            if child := children.get(process):
                if child.poll() is not None:
                    raise _create_start_error(process, f"exited with status {child.returncode}")
                return is_listening(process.listen_address)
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
            errors.append(_create_start_error(pending[0], problem))
        self._reap_children()
        if errors:
            raise errors[0]


def _build_module_command(module: str, process: LocalProcess) -> list[str]:
    return [sys.executable, "-P", "-m", module, str(process.directory / "config.toml")]


def _find_obsolete_members(
    members: Mapping[LocalProcess, MemberConfig],
    candidates: Sequence[LocalProcess],
    log_offsets: Mapping[LocalProcess, int],
) -> list[LocalProcess]:
    """Return those of `candidates` that must rejoin empty. `members` are the local ones, which may be starting.

    `log_offsets` has the members that were just started, with the offset of that run's output in `process.log`.
    """
    if not candidates:
        return []
    member = members[candidates[0]]
    running = [process for process in members if process.get_status().state == "running"]
    states = fetch_peer_states(member, [process.index for process in members])
    states |= {process.index: fetch_peer_state(member, process.index, REQUEST_TIMEOUT_SECONDS) for process in running}

    def is_rolled_back(process: LocalProcess) -> bool:
        """A member with an earlier state of its disk listens, and then panics at the leader's first heartbeat.

        If the other members were rolled back instead, it keeps running with entries that they have lost.
        """
        if not find_peer_quorum(members[process], states):
            return False
        is_settled = _wait_until(
            lambda: process.get_status().state != "running" or is_member_serving(members[process]),
            _FIRST_READ_TIMEOUT_SECONDS if process in log_offsets else 0,
        )
        if process in log_offsets and has_rollback_panic(process.read_log(log_offsets[process])):
            return True
        if is_member_divergent(members[process], states, is_settled and process.get_status().state == "running"):
            return True
        is_stalled = not is_settled and is_member_stalled(members[process], states)
        return is_stalled and process.get_status().state == "running"

    ambiguous = [each for each in candidates if not each.is_alive() and has_default_cluster_id(members[each])]
    return [
        process
        for process in candidates
        if is_member_obsolete(members[process], states, process in ambiguous) or is_rolled_back(process)
    ]


def _check_volumes(members: Mapping[LocalProcess, MemberConfig]) -> dict[LocalProcess, CodedKMeansError]:
    """Return the errors of the members whose volume is absent. Their empty mount points are no lost disks."""
    errors = {}
    for process, member in members.items():
        try:
            check_mount_point(member.data_directory, process.directory / f"etcd-{member.index}.mount-point")
        except CodedKMeansError as error:
            errors[process] = error
    return errors


def _remove_stale_markers(members: Mapping[LocalProcess, MemberConfig]) -> dict[LocalProcess, CodedKMeansError]:
    """Remove the pending marker of each member that has a write-ahead log. Return the errors, such as EROFS."""
    errors = {}
    for process, member in members.items():
        try:
            if member.has_write_ahead_log():
                member.pending_marker_path.unlink(missing_ok=True)
        except OSError as error:
            errors[process] = CodedKMeansError(f"cannot start etcd member {member.index}: {error}")
    return errors


def _check_joined_id(process: LocalProcess, member: MemberConfig, endpoint: str) -> None:
    """etcd takes its member id from the first peer that answers, which may have missed the replacement."""
    if is_member_obsolete(member, fetch_peer_states(member, [member.index]), should_compare_keys=False):
        _stop_processes([process], signal.SIGKILL)
        with suppress(CodedKMeansError):
            remove_member(member, endpoint)  # The unused new id would block the addition of that peer.
        raise CodedKMeansError(
            f"etcd member {member.index} received an obsolete id from a member with a stale membership; {_REJOIN_HINT}"
        )


def _create_start_error(process: LocalProcess, problem: str) -> CodedKMeansError:
    return CodedKMeansError(f"{process.directory} {problem}. End of {process.log_path}:\n{process.read_log_tail()}")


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
