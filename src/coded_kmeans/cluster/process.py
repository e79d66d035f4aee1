"""One process of a local cluster, identified by a locked pid file.

The process inherits the locked file as its standard input, and the kernel releases the lock when it exits. A pid
is used only while the file is locked, so a stale file never names an unrelated process.
"""

import fcntl
import os
import re
import signal
import subprocess
import sys
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Literal, TypeAlias

import msgspec
import psutil

from coded_kmeans.errors import CodedKMeansError
from coded_kmeans.storage.files import create_directory

ProcessState: TypeAlias = Literal["running", "paused", "stopped"]

_LOG_TAIL_BYTES = 4000
_PF_EXITING = 0x4
"""In the `flags` field of /proc/PID/stat."""
_PROXY_VARIABLES = ("all_proxy", "http_proxy", "https_proxy")
_WRITE_PID_AND_EXECUTE = ("/bin/sh", "-c", 'echo $$ >&0 && exec "$@"', "sh")
"""The child writes its own pid, so killing the launcher cannot leave a process without one."""


class ProcessStatus(msgspec.Struct, frozen=True):
    index: int
    pid: int | None
    state: ProcessState
    data_directory: str


@dataclass(frozen=True)
class LocalProcess:
    directory: Path
    index: int
    listen_address: str
    data_directory: Path
    config_error: CodedKMeansError | None = None
    """Why its `config.toml` cannot be loaded. The address and the data directory are then unknown."""

    @property
    def log_path(self) -> Path:
        return self.directory / "process.log"

    @property
    def pid_path(self) -> Path:
        return self.directory / "process.pid"

    def spawn(self, command: Sequence[str], process_group: int | None) -> subprocess.Popen[bytes]:
        """Start `command` in `process_group`, or in a new session if that is None. The process must not be alive."""
        # etcd would send its peer traffic, and its gateway's requests to itself, through a proxy of the environment.
        environment = {name: value for name, value in os.environ.items() if name.lower() not in _PROXY_VARIABLES}
        create_directory(self.data_directory, 0o700)
        with self.pid_path.open("w+b") as pid_file, self.log_path.open("ab") as log_file:
            fcntl.flock(pid_file, fcntl.LOCK_EX)
            return subprocess.Popen(
                [*_WRITE_PID_AND_EXECUTE, *command],
                stdin=pid_file,
                stdout=log_file,
                stderr=log_file,
                env={**environment, "OPENBLAS_NUM_THREADS": "1"},
                start_new_session=process_group is None,
                process_group=process_group,
            )

    def has_run(self) -> bool:
        """The pid file stays empty if the launcher is killed before it has spawned the process."""
        return self.pid_path.exists() and self.pid_path.stat().st_size > 0

    def is_alive(self) -> bool:
        try:
            with self.pid_path.open("rb") as pid_file:
                fcntl.flock(pid_file, fcntl.LOCK_SH | fcntl.LOCK_NB)
        except BlockingIOError:
            return True
        except FileNotFoundError:
            pass
        return False

    def get_handle(self) -> psutil.Process | None:
        """The lock is checked after the handle is created, and psutil detects any later reuse of the pid."""
        try:
            handle = psutil.Process(int(self.pid_path.read_bytes()))
        except (FileNotFoundError, ValueError, psutil.NoSuchProcess):
            return None
        return handle if self.is_alive() else None

    def get_status(self) -> ProcessStatus:
        try:
            if (handle := self.get_handle()) and not _is_exiting(handle):
                is_paused = handle.status() in (psutil.STATUS_STOPPED, psutil.STATUS_TRACING_STOP)
                state: ProcessState = "paused" if is_paused else "running"
                return ProcessStatus(self.index, handle.pid, state, str(self.data_directory))
        except psutil.NoSuchProcess:
            pass
        return ProcessStatus(self.index, None, "stopped", str(self.data_directory))

    def read_log_tail(self) -> str:
        if not self.log_path.exists():
            return ""
        with self.log_path.open("rb") as log_file:
            log_file.seek(max(0, self.log_path.stat().st_size - _LOG_TAIL_BYTES))
            return log_file.read().decode(errors="replace").strip()

    def create_start_error(self, problem: str) -> CodedKMeansError:
        return CodedKMeansError(f"{self.directory} {problem}. End of {self.log_path}:\n{self.read_log_tail()}")

    def build_module_command(self, module: str) -> list[str]:
        return [sys.executable, "-P", "-m", module, str(self.directory / "config.toml")]


def _is_exiting(handle: psutil.Process) -> bool:
    """A killed process keeps its lock and its listening socket until it has been scheduled and freed its memory.

    An empty command line is no evidence of an exit, because it is also empty during `execve`.
    """
    directory = Path(f"/proc/{handle.pid}")
    try:
        pending_signals = re.findall(rb"^ShdPnd:\s*(\w+)", (directory / "status").read_bytes(), re.MULTILINE)
        flags = int((directory / "stat").read_bytes().rpartition(b")")[2].split()[6])
    except OSError:  # The process is gone, or the system is not Linux.
        return False
    return bool(flags & _PF_EXITING) or any(int(each, 16) & 1 << (signal.SIGKILL - 1) for each in pending_signals)
