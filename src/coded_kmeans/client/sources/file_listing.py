"""The files that paths expand to, and whether they have changed since."""

import hashlib
import os
from collections.abc import Iterator, Sequence
from contextlib import suppress
from pathlib import Path
from stat import S_ISDIR, S_ISREG
from typing import Any, NamedTuple, cast

import xxhash

from coded_kmeans.client.sources.hidden_files import check_hidden_path
from coded_kmeans.client.sources.manifests import DIRECTORY_MANIFEST_NAME, is_manifest_path
from coded_kmeans.client.sources.row_source import (
    RowSource,
    open_binary_file,
    read_file_mode,
    read_file_status,
    report_path_errors,
)
from coded_kmeans.client.sources.table_directories import check_directory, check_enclosing_directories
from coded_kmeans.errors import CodedKMeansError, InvalidInputError


class FileIdentity(NamedTuple):
    """A change calls for a comparison of contents: FUSE may renumber an inode, and a new link changes the ctime."""

    size: int
    device: int
    inode: int
    modification_time_ns: int
    change_time_ns: int


class FileSources(list[RowSource]):
    """The files of `paths` that have rows, in row order."""

    def __init__(self, paths: list[Path]) -> None:
        self._paths = paths
        self.files, self.hidden_paths, self.listed_manifest_paths = _list_files(paths)
        self.identities = {file: _read_identity(file) for file in self.files}
        self.manifest_paths: list[Path] = []
        """All that apply to the files, including those beside and above `paths`."""
        self._digests: dict[Path, bytes] = {}
        self.column_names: Sequence[str] = ()
        """The features of the visible tables, if there are any."""

    def check_hidden_paths(self) -> None:
        real_paths = set(map(os.path.realpath, self.files))
        for path in self.hidden_paths:
            check_hidden_path(path, self.column_names, real_paths)

    def check_listing(self) -> None:
        """Refuse files that have appeared or changed their size. The second pass reads each listed source once."""
        self._check_names_and_sizes()
        self.check_hidden_paths()

    def _check_names_and_sizes(self) -> None:
        files, self.hidden_paths, _ = _list_files(self._paths)
        changed_files = set(files).symmetric_difference(self.files) or [
            file
            for file, new in self.find_new_identities().items()
            if _get_size(new) != _get_size(self.identities[file])
        ]
        if changed_files:
            raise InvalidInputError(f"{min(changed_files)}: the file was written or removed during the upload")

    def find_new_identities(self) -> dict[Path, FileIdentity | None]:
        """Return those that differ from `identities`. The contents may be the same."""
        return {file: new for file, old in self.identities.items() if (new := _read_identity(file)) != old}

    def record_contents(self) -> None:
        """Hash the files before a pass, so that `check_unchanged` can compare their contents."""
        self._digests = {file: _hash_file(file) for file in self.files if S_ISREG(read_file_mode(file))}

    def check_unchanged(self, *, include_hidden_paths: bool = True) -> None:
        """Raise CodedKMeansError if a file was added, removed or rewritten. The new export may be valid input."""
        with suppress(InvalidInputError):
            self._check_names_and_sizes()
            if include_hidden_paths:
                self.check_hidden_paths()
            # Coarse or cached times can hide a rewrite, so every regular file is hashed again.
            files = self._digests.keys() | self.find_new_identities()
            if all(file in self._digests and _hash_file(file) == self._digests[file] for file in files):
                return
        raise CodedKMeansError("the input files changed while they were being read; repeat after the export has ended")


def _read_identity(path: Path) -> FileIdentity | None:
    if (status := read_file_status(path)) is None:
        return None
    return FileIdentity(status.st_size, status.st_dev, status.st_ino, status.st_mtime_ns, status.st_ctime_ns)


def _get_size(identity: FileIdentity | None) -> int | None:
    return identity.size if identity else None


def _hash_file(path: Path) -> bytes:
    with open_binary_file(path) as file:
        return bytes(hashlib.file_digest(file, cast(Any, xxhash.xxh3_128)).digest())


def _list_files(paths: list[Path]) -> tuple[list[Path], list[Path], list[Path]]:
    """Return the data files in row order, the files and directories that were skipped, and the manifests."""
    files: dict[str, Path] = {}
    hidden_paths: list[Path] = []
    manifest_paths: list[Path] = []
    with report_path_errors():
        for file in (file for path in paths for file in _iterate_files(path, hidden_paths)):
            if is_manifest_path(file):
                manifest_paths.append(file)
                continue
            if (real_path := os.path.realpath(file)) in files:
                raise InvalidInputError(
                    f"{files[real_path]} and {file} are the same file, so its rows would count twice"
                )
            files[real_path] = file
        check_enclosing_directories(files.values())
    return list(files.values()), hidden_paths, manifest_paths


def _iterate_files(path: Path, hidden_paths: list[Path], ancestors: tuple[str, ...] = ()) -> Iterator[Path]:
    """Traverse depth-first, in code point order. Names that start with `.` or `_` only go to `hidden_paths`."""
    if is_manifest_path(path) or not S_ISDIR(read_file_mode(path)):
        yield path
        return
    if (real_path := os.path.realpath(path)) in ancestors:
        raise InvalidInputError(f"{path}: symbolic links form a cycle, because it leads to {real_path}")
    names = sorted(os.listdir(path))
    check_directory(path, names)
    for name in names:
        if name.startswith((".", "_")) and name != DIRECTORY_MANIFEST_NAME:
            hidden_paths.append(path / name)
        else:
            yield from _iterate_files(path / name, hidden_paths, (*ancestors, real_path))
