"""The sources of one upload: several files, directories, or one table or array."""

import logging
import os
from collections.abc import Iterator, Sequence, Set
from dataclasses import KW_ONLY, dataclass
from pathlib import Path
from stat import S_ISDIR
from typing import Literal, TypeAlias

import numpy as np
from numpy.typing import ArrayLike

from coded_kmeans.api.objects import compute_token
from coded_kmeans.api.records import check_column_digest
from coded_kmeans.client.sources.csv.context import UNBOUNDED, CsvContext
from coded_kmeans.client.sources.formats import FileOpener, open_source
from coded_kmeans.client.sources.hidden_files import check_hidden_path
from coded_kmeans.client.sources.row_source import RowSource, SourceData, read_file_mode, read_file_status
from coded_kmeans.client.sources.table_directories import check_directory, check_enclosing_directories
from coded_kmeans.errors import CodedKMeansError, EmptySourceError, InvalidInputError
from coded_kmeans.lloyd.parameters import JobParameters
from coded_kmeans.lloyd.transforms import find_nullable_indexes, invert_transforms

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class CsvFiles:
    """The files or directories of one upload, with the options that decide how ambiguous CSV is read."""

    paths: str | os.PathLike[str] | Sequence[str | os.PathLike[str]]
    _: KW_ONLY
    decimal_separator: Literal["point", "comma"] | None = None
    """If set, numbers may have thousands separators."""
    allow_totals: bool = False
    """Read a line with a label such as `Total`, or with the sums of other lines, as a record."""

    def __post_init__(self) -> None:
        if self.decimal_separator not in ("point", "comma", None):
            raise InvalidInputError(f"decimal_separator must be 'point' or 'comma', got {self.decimal_separator!r}")
        if not list_paths(self.paths):
            raise InvalidInputError("paths must be a path or a non-empty list of paths")


UploadData: TypeAlias = SourceData | Sequence[str | os.PathLike[str]] | CsvFiles


def open_job_sources(
    data: UploadData, parameters: JobParameters, expected_column_digest: str | None = None, is_upload: bool = True
) -> list[RowSource]:
    """Return sources with the job's columns and nullable features. They yield rows in input units."""
    nullable_indexes = find_nullable_indexes(parameters.transforms)
    bounds = invert_transforms(
        np.array([parameters.lower_bounds, parameters.upper_bounds], np.float64), parameters.transforms
    )
    if parameters.clip and not (is_upload and parameters.maximum_clipped_fraction <= 0.5):
        bounds = np.array(UNBOUNDED)  # A reading is valid even if most of its values are outside the bounds.
    return open_sources(data, parameters.feature_names, expected_column_digest, nullable_indexes, bounds)


def open_sources(
    data: UploadData,
    feature_names: Sequence[str] = (),
    expected_column_digest: str | None = None,
    nullable_indexes: Set[int] = frozenset(),
    input_bounds: ArrayLike = UNBOUNDED,
) -> list[RowSource]:
    """Return the sources in row order. Among several files, those with a valid header and no rows are omitted."""
    if paths := list_paths(data):
        files = data if isinstance(data, CsvFiles) else CsvFiles(paths)
        csv_context = CsvContext(files.decimal_separator, files.allow_totals, input_bounds)
        sources = _open_files(paths, feature_names, nullable_indexes, csv_context)
    else:
        sources = [open_source(data, feature_names, nullable_indexes)]  # type: ignore[arg-type]
    check_column_digest(sources[0].name, check_column_names(sources, feature_names), expected_column_digest)
    return sources


class FileSources(list[RowSource]):
    """The files of `paths` that have rows, in row order."""

    def __init__(self, paths: list[Path]) -> None:
        self._paths = paths
        self.files, self.hidden_paths = _list_files(paths)
        self._file_sizes = list(map(_read_file_size, self.files))
        self._file_versions = list(map(_read_file_version, self.files))
        self.column_names: Sequence[str] = ()
        """The features of the visible tables, if there are any."""

    def check_hidden_paths(self) -> None:
        real_paths = set(map(os.path.realpath, self.files))
        for path in self.hidden_paths:
            check_hidden_path(path, self.column_names, real_paths)

    def check_listing(self) -> None:
        """Refuse files that have appeared or changed their size. The second pass reads each listed source once."""
        files, self.hidden_paths = _list_files(self._paths)
        changed_files = set(files).symmetric_difference(self.files) or [
            file for file, size in zip(self.files, self._file_sizes, strict=True) if _read_file_size(file) != size
        ]
        if changed_files:
            raise InvalidInputError(f"{min(changed_files)}: the file was written or removed during the upload")
        self.check_hidden_paths()

    def has_rewritten_files(self) -> bool:
        """Return whether a file was modified or replaced. Its rows may be the same."""
        versions = map(_read_file_version, self.files)
        return any(new.isdisjoint(old) for new, old in zip(versions, self._file_versions, strict=True))

    def has_changed_files(self) -> bool:
        """Return whether a file was added, removed or rewritten, or the paths can no longer be listed."""
        try:
            self.check_listing()
            return self.has_rewritten_files()
        except InvalidInputError:
            return True


def check_files_are_unchanged(sources: Sequence[RowSource]) -> None:
    """A single pass could otherwise mix the parts of two exports. The new export may be valid input."""
    if isinstance(sources, FileSources) and sources.has_changed_files():
        raise CodedKMeansError("the input files changed while they were being read; repeat after the export has ended")


def _read_file_version(path: Path) -> set[tuple[int, int] | None]:
    """An unchanged file keeps one of the elements: FUSE may renumber its inode, and a new link changes its ctime."""
    status = read_file_status(path)
    return {(status.st_ino, status.st_mtime_ns), (status.st_ctime_ns, status.st_mtime_ns)} if status else {None}


def _read_file_size(path: Path) -> int | None:
    status = read_file_status(path)
    return status.st_size if status else None


def _list_files(paths: list[Path]) -> tuple[list[Path], list[Path]]:
    """Return the files in row order, and the files and directories that were skipped."""
    files: dict[str, Path] = {}
    hidden_paths: list[Path] = []
    try:
        for file in (file for path in paths for file in _iterate_files(path, hidden_paths)):
            if (real_path := os.path.realpath(file)) in files:
                raise InvalidInputError(
                    f"{files[real_path]} and {file} are the same file, so its rows would count twice"
                )
            files[real_path] = file
        check_enclosing_directories(files.values(), hidden_paths)
    except OSError as error:
        raise InvalidInputError(f"{error.filename}: cannot read the path: {error.strerror}") from error
    return list(files.values()), hidden_paths


def _open_files(
    paths: list[Path], feature_names: Sequence[str], nullable_indexes: Set[int], csv_context: CsvContext
) -> list[RowSource]:
    sources, opener = FileSources(paths), FileOpener(feature_names, nullable_indexes, csv_context)
    for file in sources.files:
        try:
            sources.append(opener.open_file(file))
        except EmptySourceError:
            if len(sources.files) == 1:
                raise
    tables = (each for each in sources if not getattr(each, "has_vector_column", True))
    sources.column_names = feature_names or getattr(next(tables, None), "column_names", ())
    for name, column_names in csv_context.empty_file_columns.items() if not feature_names else ():
        if (
            column_names
            and sources.column_names
            and hash_column_names(column_names) != hash_column_names(sources.column_names)
        ):
            raise InvalidInputError(f"{name}: its only line differs from the column names of the other files")
    sources.check_hidden_paths()
    if not sources:
        raise EmptySourceError(f"{', '.join(map(str, paths))}: there are no rows")
    nonempty_paths = {path for file in sources.files for path in (file, *file.parents)}
    for path in paths:
        if path not in nonempty_paths:  # It may be an empty partition, or a mount point without its file system.
            logger.warning("%s: the directory has no visible files, so it adds no rows", path)
    csv_context.has_later_source = sources[-1].name not in csv_context.source_names
    return sources


def hash_column_names(column_names: Sequence[str]) -> str:
    return compute_token(*map(str.casefold, column_names))


def check_column_names(sources: Sequence[RowSource], feature_names: Sequence[str]) -> str | None:
    """Refuse tables that are matched by position and have different columns. Return the digest of their names."""
    source_names_by_digest = {
        hash_column_names(column_names): source.name
        for source in sources
        if not feature_names and (column_names := getattr(source, "column_names", None))
        if not getattr(source, "has_vector_column", False)
    }
    if len(source_names_by_digest) > 1:
        first_name, second_name, *_ = source_names_by_digest.values()
        raise InvalidInputError(
            f"{first_name} and {second_name} differ in the names or order of their columns, "
            "and the job has no feature_names to match them by"
        )
    return next(iter(source_names_by_digest), None)


def get_default_name(data: UploadData) -> str | None:
    """Return the base names of the paths in `data`, or None for an array or a data frame."""
    if isinstance(data, RowSource):
        return Path(data.name).name
    return "+".join(os.path.basename(os.path.abspath(path)) for path in list_paths(data)) or None


def list_paths(data: UploadData) -> list[Path]:
    """Return an empty list for data in memory."""
    if isinstance(data, CsvFiles):
        return list_paths(data.paths)
    items = data if isinstance(data, list | tuple) else [data]
    if any(isinstance(item, str) and not item for item in items):  # Path("") is the working directory.
        raise InvalidInputError("an input path must not be empty")
    paths = [Path(item) for item in items if isinstance(item, str | os.PathLike)]
    return paths if len(paths) == len(items) else []


def _iterate_files(path: Path, hidden_paths: list[Path], ancestors: tuple[str, ...] = ()) -> Iterator[Path]:
    """Traverse depth-first, in code point order. Names that start with `.` or `_` only go to `hidden_paths`."""
    if not S_ISDIR(read_file_mode(path)):
        yield path
        return
    if (real_path := os.path.realpath(path)) in ancestors:
        raise InvalidInputError(f"{path}: symbolic links form a cycle, because it leads to {real_path}")
    names = sorted(os.listdir(path))
    check_directory(path, names)
    for name in names:
        if name.startswith((".", "_")):
            hidden_paths.append(path / name)
        else:
            yield from _iterate_files(path / name, hidden_paths, (*ancestors, real_path))
