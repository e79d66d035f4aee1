"""Comparison of an input with its export manifests and its stated record count (journal/export-manifests.md)."""

import hashlib
import os
import unicodedata
from collections.abc import Iterable, Iterator, Mapping, Sequence, Set
from dataclasses import dataclass, field
from functools import cache
from itertools import chain, filterfalse
from pathlib import Path, PurePosixPath
from stat import S_ISDIR
from typing import Any, Literal

from numpy.typing import NDArray

from coded_kmeans.client.sources.formats import COMPRESSION_BY_SUFFIX, CSV_SUFFIXES, detect_format
from coded_kmeans.client.sources.manifest_search import ManifestSearch
from coded_kmeans.client.sources.manifests import (
    DIRECTORY_MANIFEST_NAME,
    MANIFEST_SUFFIX,
    ExportManifest,
    FileEntry,
    IncompleteExportError,
    get_export_path,
    is_manifest_path,
    read_manifest,
)
from coded_kmeans.client.sources.row_source import RowSource, open_binary_file, read_file_mode
from coded_kmeans.errors import InvalidInputError

RECORD_COUNT_OPTION = "--record-count (record_count=)"
_SUBSET_ADVICE = f"; if the paths are meant to be a subset of that export, pass their count as {RECORD_COUNT_OPTION}"


def check_record_count(origin: str, expected_count: int, input_name: str, row_count: int, advice: str = "") -> None:
    """`origin` is the manifest or the option that declares `expected_count`."""
    if row_count != expected_count:
        cause = "the export is incomplete" if row_count < expected_count else "it has summary lines or stale parts"
        raise IncompleteExportError(
            f"{input_name}: found {row_count} records, but {origin} declares {expected_count}, so {cause}, or the "
            f"count is that of another export{advice}"
        )


def require_record_count(paths: Sequence[Path]) -> None:
    """Refuse `paths` unless they are one file that has its own row count, or one manifest describes them all.

    Separate manifests would not reveal a missing path, and the only file of a directory may be the first of several.
    """
    paths = [path for path in paths if not is_manifest_path(path)] or paths
    if len(paths) > 1:
        advice = f"keep the paths in one directory that has {DIRECTORY_MANIFEST_NAME}"
    elif S_ISDIR(read_file_mode(paths[0])):
        advice = f"write it to {paths[0] / DIRECTORY_MANIFEST_NAME}"
    elif detect_format(paths[0])[0] in CSV_SUFFIXES:
        advice = f"write it to {paths[0]}{MANIFEST_SUFFIX}"
    else:
        return
    common_path = Path(os.path.commonpath(list(map(_get_absolute_path, paths))))
    export_paths = common_path, *common_path.parents, *_locate_through_links([common_path])
    if not any(map(ManifestSearch().find_manifests, export_paths)):
        raise IncompleteExportError(
            f"{_format_paths(paths)}: participate needs the record count of the source query for CSV, a directory or "
            f'several files; {advice}, as in {{"record_count": 3000}}, or pass {RECORD_COUNT_OPTION}'
        )


class CountedSource:
    """Compares each complete pass over `source` with `record_count`."""

    def __init__(self, source: RowSource, record_count: int) -> None:
        self.name, self._source, self._record_count = source.name, source, record_count

    def read_chunks(self, row_count: int) -> Iterator[NDArray[Any]]:
        total_count = 0
        for chunk in self._source.read_chunks(row_count):
            yield chunk
            total_count += len(chunk)
        check_record_count(RECORD_COUNT_OPTION, self._record_count, self.name, total_count)


@dataclass
class _Total:
    """The declared record count of `file_count` files."""

    origin: str
    expected_count: int
    input_name: str
    file_count: int
    advice: str = ""
    row_count: int = 0
    row_counts: dict[Path, int] = field(default_factory=dict)

    def set_row_count(self, file: Path, row_count: int) -> None:
        self.row_count += row_count - self.row_counts.get(file, 0)
        self.row_counts[file] = row_count
        self.check_counts()

    def check_counts(self) -> None:
        if len(self.row_counts) == self.file_count:
            check_record_count(self.origin, self.expected_count, self.input_name, self.row_count, self.advice)


@dataclass
class _FileExpectations:
    manifests: dict[Path, ExportManifest] = field(default_factory=dict)
    totals: list[_Total] = field(default_factory=list)
    entries: list[tuple[Path, FileEntry | None]] = field(default_factory=list)
    """Each with its manifest. None means that the manifest's `files` omits the file."""
    sha256: str | None = None


class _Selection:
    """The input paths and the symbolic links within them. Unlike their files, they do not vanish with a lost part."""

    def __init__(self, input_paths: Set[Path], files: Sequence[Path]) -> None:
        self._counted_exports: set[Path] = set()
        self._paths_by_directory: dict[Path, list[Path]] = {}
        listed_paths = {path for file in map(_get_absolute_path, files) for path in (file, *file.parents)}
        links = [path for path in listed_paths if not input_paths.isdisjoint(path.parents) and os.path.islink(path)]
        for path in [*filterfalse(is_manifest_path, input_paths), *links]:
            for directory in _list_enclosing_paths(path):
                self._paths_by_directory.setdefault(directory, []).append(path)

    def add_counted_export(self, export_path: Path) -> None:
        self._counted_exports.update((export_path, Path(os.path.realpath(export_path))))

    def has_count(self, export_path: Path, files: Iterable[Path]) -> bool:
        """Return whether one counted export encloses `files`, and all that is selected within `export_path`."""
        exports = self._counted_exports
        for path in chain(self._paths_by_directory.get(export_path, ()), map(_get_absolute_path, files)):
            if not (exports := exports & _list_enclosing_paths(path)):
                return False
        return True


def _list_enclosing_paths(path: Path) -> set[Path]:
    """Return the absolute `path` and its ancestors, with and without resolved links."""
    real_path = Path(os.path.realpath(path))
    return {path, *path.parents, real_path, *real_path.parents}


class ExportCheck:
    """What the manifests and `record_count` declare about `files`, which `paths` expand to.

    A manifest applies to all input files at or below the path that it describes. They must have its record count,
    unless that path only encloses `paths`, and those have a count of their own.
    So does one above the target of a symbolic link in a file's path.
    The listing of `paths` has found `listed_manifest_paths`, perhaps without their files. `has_outer_count` means
    that the caller compares a count that includes other inputs.
    """

    def __init__(
        self,
        paths: Sequence[Path],
        files: Sequence[Path],
        listed_manifest_paths: Iterable[Path],
        record_count: int | None,
        has_outer_count: bool,
    ) -> None:
        self._expectations = {file: _FileExpectations() for file in files}
        self.manifest_paths: list[Path] = []
        self._has_stated_count = record_count is not None or has_outer_count
        input_paths = set(map(_get_absolute_path, paths))
        export_paths = [*input_paths, *(get_export_path(_get_absolute_path(path)) for path in listed_manifest_paths)]
        locations_by_export: dict[Path, dict[Path, Path]] = {path: {} for path in export_paths}
        for file in files:
            for path in (absolute_path := _get_absolute_path(file), *absolute_path.parents):
                locations_by_export.setdefault(path, {})[file] = absolute_path
        selection = _Selection(input_paths, files)
        search = ManifestSearch()

        def add_manifests(export_path: Path, locations: Mapping[Path, Path], may_be_subset: bool) -> None:
            if manifest_paths := search.find_manifests(export_path):
                has_own_count = self._has_stated_count or selection.has_count(export_path, locations)
                for manifest_path in manifest_paths:
                    self._add_manifest(manifest_path, export_path, locations, may_be_subset, has_own_count)
                selection.add_counted_export(export_path)

        for export_path in sorted(locations_by_export, key=_get_depth_key):
            locations = locations_by_export[export_path]
            may_be_subset = bool(locations) and input_paths.isdisjoint([export_path, *export_path.parents])
            add_manifests(export_path, locations, may_be_subset)
        locations_by_export = _locate_through_links(files)
        for export_path in sorted(locations_by_export, key=_get_depth_key):
            add_manifests(export_path, locations_by_export[export_path], may_be_subset=True)
        if record_count is not None:
            self._add_total(_Total(RECORD_COUNT_OPTION, record_count, _format_paths(paths), len(files)), files)

    def has_count(self, file: Path) -> bool:
        return self._has_stated_count or bool(self._expectations[file].manifests)

    def get_csv_option(self, file: Path, key: str, stated_value: str | None = None) -> Any:
        """Return the value of `key` on which the file's manifests and the caller's `stated_value` agree, or None."""
        values = {str(path): getattr(each, key) for path, each in self._expectations[file].manifests.items()}
        origins = {value: origin for origin, value in (values | {"the option": stated_value}).items() if value}
        if len(origins) > 1:
            statements = " and ".join(f"{value!r} in {origin}" for value, origin in origins.items())
            raise InvalidInputError(f"{file}: {key} is {statements}")
        return next(iter(origins), None)

    def check_row_count(self, file: Path, row_count: int) -> None:
        """Compare the file's own count, and each total whose files have all been counted."""
        expectations = self._expectations[file]
        for manifest_path, entry in expectations.entries:
            if entry is None and row_count:
                raise IncompleteExportError(
                    f"{file}: found {row_count} records, but {manifest_path} does not list it"
                    + _advise_compression(file)
                )
            if entry and entry.record_count is not None:
                check_record_count(str(manifest_path), entry.record_count, str(file), row_count)
        for total in expectations.totals:
            total.set_row_count(file, row_count)

    def finish_file(self, file: Path, row_count: int) -> None:
        """Call this after each pass. The hash follows the first one, so no file can be read in place of a valid one."""
        self.check_row_count(file, row_count)
        expectations = self._expectations[file]
        for manifest_path, entry in expectations.entries:
            if entry and entry.sha256:
                expectations.sha256 = expectations.sha256 or _compute_sha256(file)
                if expectations.sha256 != entry.sha256.lower():
                    raise IncompleteExportError(
                        f"{file}: its SHA-256 is {expectations.sha256}, but {manifest_path} declares {entry.sha256}, "
                        f"so the file is truncated, damaged or from another export{_advise_compression(file)}"
                    )

    def _add_total(self, total: _Total, files: Sequence[Path]) -> None:
        for file in files:
            self._expectations[file].totals.append(total)
        total.check_counts()

    def _add_manifest(
        self,
        manifest_path: Path,
        export_path: Path,
        locations: Mapping[Path, Path],
        may_be_subset: bool,
        has_own_count: bool,
    ) -> None:
        """`locations` maps each input file of the export to its absolute path at or below `export_path`."""
        self.manifest_paths.append(manifest_path)
        manifest, is_directory = read_manifest(manifest_path), S_ISDIR(read_file_mode(export_path))
        if is_directory and manifest.sha256:
            raise IncompleteExportError(f"{manifest_path}: for a directory, each `sha256` belongs in `files`")
        entries = {entry.relative_path: entry for entry in manifest.files or ()}
        composed_entries = {_normalize_path(path, "NFC"): entry for path, entry in entries.items()}
        found_paths = set()
        for file, location in locations.items():
            expectations = self._expectations[file]
            expectations.manifests[manifest_path] = manifest
            if is_directory:
                names = [PurePosixPath(location.relative_to(export_path))]
            else:
                names = [PurePosixPath(location.name), PurePosixPath(os.path.basename(os.path.realpath(location)))]
            matches = (entries.get(name) or composed_entries.get(_normalize_path(name, "NFC")) for name in names)
            if entry := next(filter(None, matches), None):
                found_paths.add(entry.relative_path)
            if manifest.files is not None:
                expectations.entries.append((manifest_path, entry))
            if manifest.sha256:
                expectations.entries.append((manifest_path, FileEntry(location.name, sha256=manifest.sha256)))
        if may_be_subset and has_own_count:
            return
        for relative_path in filterfalse(found_paths.__contains__, entries if is_directory else ()):
            spellings = {_normalize_path(relative_path, "NFC"), _normalize_path(relative_path, "NFD")} - found_paths
            if not any(read_file_mode(export_path / each) for each in (relative_path, *spellings)):
                raise IncompleteExportError(f"{export_path / relative_path} is missing, but {manifest_path} lists it")
        if manifest.record_count and not read_file_mode(export_path):
            raise IncompleteExportError(
                f"{export_path} is missing, but {manifest_path} declares {manifest.record_count} records for it; "
                f"a manifest inside the directory that it describes is named {DIRECTORY_MANIFEST_NAME}"
            )
        if not (may_be_subset and manifest.has_file_counts):
            files = list(locations)
            name, advice = (_format_paths(files), _SUBSET_ADVICE) if may_be_subset else (str(export_path), "")
            self._add_total(_Total(str(manifest_path), manifest.record_count, name, len(files), advice), files)


def _advise_compression(file: Path) -> str:
    is_compressed = file.suffix.lower() in COMPRESSION_BY_SUFFIX
    return "; a manifest must describe the compressed file, so write it after the compression" if is_compressed else ""


def _normalize_path(path: PurePosixPath, form: Literal["NFC", "NFD"]) -> PurePosixPath:
    """A listing on macOS, or a transfer, can change the Unicode form of a name."""
    return PurePosixPath(unicodedata.normalize(form, str(path)))


def _locate_through_links(files: Sequence[Path]) -> dict[Path, dict[Path, Path]]:
    """Return each directory that is above `files` only through a link's target, with those files' paths in it."""
    resolve_path = cache(lambda path: Path(os.path.realpath(path)))
    is_link = cache(os.path.islink)
    locations_by_directory: dict[Path, dict[Path, Path]] = {}
    for file in files:
        paths = (absolute_path := _get_absolute_path(file), *absolute_path.parents)
        for link in filter(is_link, paths):
            location = resolve_path(link) / absolute_path.relative_to(link)
            for directory in set(resolve_path(link).parents).difference(map(resolve_path, paths)):
                locations_by_directory.setdefault(directory, {}).setdefault(file, location)
    return locations_by_directory


def _get_depth_key(path: Path) -> tuple[int, Path]:
    """Sort the deepest path first."""
    return -len(path.parts), path


def _get_absolute_path(path: Path) -> Path:
    """Keep symbolic links, so that a linked partition stays below its export. Only `..` requires resolving them."""
    if ".." not in path.parts:
        return path.absolute()
    index = len(path.parts) - path.parts[::-1].index("..")
    return Path(os.path.realpath(Path(*path.parts[:index])), *path.parts[index:])


def _format_paths(paths: Sequence[Path]) -> str:
    return str(paths[0]) + (f" to {paths[-1]}" if len(paths) > 1 else "")


def _compute_sha256(path: Path) -> str:
    with open_binary_file(path) as file:
        return hashlib.file_digest(file, "sha256").hexdigest()
