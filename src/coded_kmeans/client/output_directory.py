"""Replacement of a set of output files as a whole (journal/output-directories.md).

A writer stages its files in a hidden subdirectory, and renames them while it holds the output directory's lock.
"""

import fcntl
import os
import shutil
import signal
import tempfile
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import BinaryIO

from coded_kmeans.client.sources.source_files import UploadData, list_paths
from coded_kmeans.errors import CodedKMeansError, InvalidInputError
from coded_kmeans.storage.files import create_synced_file, sync_directory

LOCK_FILE_NAME = ".coded-kmeans.lock"
STAGING_PREFIX = ".coded-kmeans-staging-"
LOCK_TIMEOUT_SECONDS = 30.0
LOCK_POLL_SECONDS = 0.01


class StagedFiles:
    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.names: list[str] = []
        self._deferred_contents: dict[str, Callable[[], bytes]] = {}

    @contextmanager
    def create_file(self, name: str) -> Iterator[BinaryIO]:
        """`name` is relative to the output directory."""
        if (path := self.directory / name).parent != self.directory:
            path.parent.mkdir(exist_ok=True)
        with create_synced_file(path) as file:
            yield file
        self.names.append(name)

    def defer_file(self, name: str, create_content: Callable[[], bytes]) -> None:
        """Call `create_content` under the lock that publishes the files, so that it can update the current file."""
        self.names.append(name)
        self._deferred_contents[name] = create_content

    def write_deferred_files(self) -> None:
        for name, create_content in self._deferred_contents.items():
            with create_synced_file(self.directory / name) as file:
                file.write(create_content())


@contextmanager
def report_write_errors(directory: Path) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise CodedKMeansError(f"{directory}: cannot write the result: {error.strerror or error}") from error


def check_outside_inputs(output_path: str | os.PathLike[str] | None, data: UploadData) -> None:
    """An output in an input directory would be read as rows the next time."""
    if output_path is not None and any(
        Path(os.path.realpath(output_path)).is_relative_to(os.path.realpath(path)) for path in list_paths(data)
    ):
        raise InvalidInputError(f"{output_path}: the output must not be an input, or be inside one")


def check_output_directory(directory: Path, file_names: Iterable[str] = ()) -> None:
    """Create `directory`, and raise CodedKMeansError unless `file_names` can be written there."""
    with report_write_errors(directory):
        directory.mkdir(parents=True, exist_ok=True)
        tempfile.TemporaryFile(dir=directory).close()
        _check_names_are_replaceable(directory, file_names)


def _check_names_are_replaceable(directory: Path, names: Iterable[str]) -> None:
    for name in names:
        if (path := directory / name).is_dir() and not path.is_symlink():
            raise IsADirectoryError(f"{name} is a directory; move it out of the output directory")


def check_cancellation(cancellation: threading.Event | None) -> None:
    if cancellation is not None and cancellation.is_set():
        raise CodedKMeansError("the operation was cancelled")


@contextmanager
def replace_files(
    directory: Path,
    list_previous_names: Callable[[], Iterable[str]] = tuple,
    cancellation: threading.Event | None = None,
) -> Iterator[StagedFiles]:
    """Replace the files of `list_previous_names` by the staged ones, if the block succeeds and is not cancelled.

    The last staged file marks the set as complete: it is absent while any other one changes.
    """
    directory.mkdir(parents=True, exist_ok=True)
    with ExitStack() as stack:
        with _lock_output_directory(directory, cancellation):
            _delete_abandoned_files(directory)
            files = StagedFiles(Path(tempfile.mkdtemp(prefix=STAGING_PREFIX, dir=directory)))
            stack.callback(shutil.rmtree, files.directory, ignore_errors=True)
            stack.enter_context(_lock_path(files.directory, os.O_RDONLY))
        yield files
        with _lock_output_directory(directory, cancellation):
            files.write_deferred_files()
            check_cancellation(cancellation)  # Under the lock, so a write that starts after a cancellation prevails.
            with _defer_signals():
                _publish_files(files, directory, set(list_previous_names()) - set(files.names))


@contextmanager
def _defer_signals() -> Iterator[None]:
    """Run Python's signal handlers only after the block. They can raise exceptions, but only in the main thread."""
    is_main_thread = threading.current_thread() is threading.main_thread()
    with ExitStack() as pending_signals, ExitStack() as handlers:
        defer_call: Callable[..., object] = pending_signals.callback
        for number in signal.valid_signals() if is_main_thread else ():
            if callable(handler := signal.getsignal(number)):
                handlers.callback(signal.signal, number, handler)
                signal.signal(number, partial(defer_call, handler))
        yield


def _publish_files(files: StagedFiles, directory: Path, obsolete_names: set[str]) -> None:
    _check_names_are_replaceable(directory, (*files.names, *obsolete_names))
    *names, marker_name = files.names
    if names:
        (directory / marker_name).unlink(missing_ok=True)
        sync_directory(directory)
    for name in obsolete_names:
        (directory / name).unlink(missing_ok=True)
    for batch in (names, [marker_name]):
        for name in batch:
            (directory / name).parent.mkdir(exist_ok=True)
            (files.directory / name).replace(directory / name)
        for parent in {(directory / name).parent for name in batch}:
            sync_directory(parent)


def _delete_abandoned_files(directory: Path) -> None:
    """A running writer holds the lock of its staging directory, and a killed one does not."""
    for path in directory.glob(f"{STAGING_PREFIX}*"):
        with suppress(OSError), _lock_path(path, os.O_RDONLY | os.O_DIRECTORY):
            shutil.rmtree(path)


@contextmanager
def _lock_path(path: Path, flags: int) -> Iterator[int]:
    """Yield the descriptor. Raise BlockingIOError if `path` is locked, even by another thread of this process."""
    descriptor = os.open(path, flags, 0o666)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        yield descriptor
    finally:
        os.close(descriptor)


@contextmanager
def _lock_output_directory(directory: Path, cancellation: threading.Event | None) -> Iterator[None]:
    """The holder deletes the lock file before it unlocks, so only a lock on the file that is still linked counts."""
    path, deadline = directory / LOCK_FILE_NAME, time.monotonic() + LOCK_TIMEOUT_SECONDS
    while True:
        with ExitStack() as stack:
            is_acquired = False
            # Another user's file may be read-only, and not deletable. NFS locks only a file that is open for writing.
            flags = os.O_RDWR if os.access(path, os.W_OK) else os.O_RDONLY
            with suppress(FileExistsError):
                path.touch(exist_ok=False)
                flags = os.O_RDWR
            with suppress(BlockingIOError, FileNotFoundError):
                descriptor = stack.enter_context(_lock_path(path, flags))
                is_acquired = os.path.samestat(os.fstat(descriptor), path.stat())
            if is_acquired:
                try:
                    yield
                finally:
                    with suppress(FileNotFoundError, PermissionError):
                        path.unlink()
                return
        check_cancellation(cancellation)
        if time.monotonic() >= deadline:
            raise TimeoutError(f"another writer has held {LOCK_FILE_NAME} for {LOCK_TIMEOUT_SECONDS:g} seconds")
        time.sleep(LOCK_POLL_SECONDS)
