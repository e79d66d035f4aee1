"""The sources of one upload: several files, directories, or one table or array."""

import logging
import os
from collections.abc import Sequence, Set
from dataclasses import KW_ONLY, dataclass, replace
from functools import partial
from pathlib import Path
from typing import Any, TypeAlias, get_args

import numpy as np
from numpy.typing import ArrayLike

from coded_kmeans.api.objects import compute_token
from coded_kmeans.api.records import check_column_digest
from coded_kmeans.client.sources.csv.context import UNBOUNDED, CsvContext, DecimalSeparator, Quoting
from coded_kmeans.client.sources.file_listing import FileSources
from coded_kmeans.client.sources.formats import FileOpener, open_source
from coded_kmeans.client.sources.manifests import is_manifest_path
from coded_kmeans.client.sources.parquet_summaries import check_parquet_summaries
from coded_kmeans.client.sources.record_counts import (
    RECORD_COUNT_OPTION,
    CountedSource,
    ExportCheck,
    check_record_count,
    require_record_count,
)
from coded_kmeans.client.sources.row_source import BuiltInSource, RowSource, SourceData, report_path_errors
from coded_kmeans.errors import EmptySourceError, InvalidInputError
from coded_kmeans.lloyd.parameters import JobParameters
from coded_kmeans.lloyd.transforms import find_nullable_indexes, invert_transforms

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class CsvFiles:
    """The files or directories of one upload, with the options that decide how ambiguous CSV is read."""

    paths: str | os.PathLike[str] | Sequence[str | os.PathLike[str]]
    _: KW_ONLY
    decimal_separator: DecimalSeparator | None = None
    """If set, numbers may have thousands separators."""
    allow_totals: bool = False
    """Read a line with a label such as `Total`, or with the sums of other lines, as a record."""
    quoting: Quoting | None = None
    """How a quoted field escapes a quote. With "none", quotes are ordinary text."""

    def __post_init__(self) -> None:
        if self.decimal_separator not in ("point", "comma", None):
            raise InvalidInputError(f"decimal_separator must be 'point' or 'comma', got {self.decimal_separator!r}")
        if self.quoting not in (*get_args(Quoting), None):
            raise InvalidInputError(f"quoting must be one of {get_args(Quoting)}, got {self.quoting!r}")
        if not list_paths(self.paths):
            raise InvalidInputError("paths must be a path or a non-empty list of paths")


PlainData: TypeAlias = SourceData | Sequence[str | os.PathLike[str]] | CsvFiles


@dataclass(frozen=True)
class CountedData:
    """An input with what its holder has stated about its record count."""

    data: PlainData
    record_count: int | None = None
    is_count_required: bool = False
    """Without `record_count`, apply `require_record_count`."""
    has_outer_count: bool = False
    """The caller compares a record count that includes other inputs."""

    def check_required_count(self) -> None:
        if self.is_count_required and self.record_count is None and (paths := list_paths(self.data)):
            require_record_count(paths)


UploadData: TypeAlias = PlainData | CountedData


def attach_record_count(data: UploadData, record_count: int | None) -> CountedData:
    """Return `data` with the public parameter `record_count`, which every later `open_sources` checks."""
    counted = data if isinstance(data, CountedData) else CountedData(data)
    if record_count is None:
        return counted
    if isinstance(record_count, bool) or not isinstance(record_count, int | np.integer) or record_count < 0:
        raise InvalidInputError(f"record_count must be a non-negative integer, got {record_count!r}")
    return replace(counted, record_count=int(record_count))


def open_job_sources(
    data: UploadData, parameters: JobParameters, expected_column_digest: str | None = None, is_upload: bool = True
) -> list[RowSource]:
    """Return sources with the job's columns and nullable features. They yield rows in input units.

    With `is_upload`, the outcomes follow the features. Otherwise the caller makes one pass, and then calls
    `check_files_are_unchanged`.
    """
    nullable_indexes = find_nullable_indexes(parameters.transforms)
    bounds = invert_transforms(
        np.array([parameters.lower_bounds, parameters.upper_bounds], np.float64), parameters.transforms
    )
    names = parameters.feature_names
    if is_upload and parameters.outcome_names:
        names += parameters.outcome_names
        nullable_indexes.update(range(parameters.feature_count, len(names)))  # `append_outcomes` refuses a null.
        bounds = np.hstack([bounds, np.repeat([[0.0], [1.0]], parameters.outcome_count, axis=1)])
    if parameters.clip and not (is_upload and parameters.maximum_clipped_fraction <= 0.5):
        bounds = np.array(UNBOUNDED)  # A reading is valid even if most of its values are outside the bounds.
    arguments = data, names, expected_column_digest, nullable_indexes, bounds
    return open_sources(*arguments, is_single_pass=not is_upload, outcome_count=parameters.outcome_count * is_upload)


def open_sources(
    data: UploadData,
    feature_names: Sequence[str] = (),
    expected_column_digest: str | None = None,
    nullable_indexes: Set[int] = frozenset(),
    input_bounds: ArrayLike = UNBOUNDED,
    *,
    is_single_pass: bool = False,
    outcome_count: int = 0,
) -> list[RowSource]:
    """Return the sources in row order. Among several files, those with a valid header and no rows are omitted.

    A record count is compared at once if the formats store their row counts, and otherwise at the end of a pass.
    """
    counted = attach_record_count(data, None)
    sources: list[RowSource]
    if paths := list_paths(counted):
        sources = FileSources(paths)
        try:
            with report_path_errors():
                _open_files(sources, counted, feature_names, nullable_indexes, input_bounds, outcome_count)
        except InvalidInputError:
            if is_single_pass:
                sources.check_unchanged(include_hidden_paths=False)
            raise
    else:
        source = open_source(counted.data, feature_names, nullable_indexes)  # type: ignore[arg-type]
        sources = [source if counted.record_count is None else _apply_record_count(source, counted.record_count)]
    check_column_digest(sources[0].name, check_column_names(sources, feature_names), expected_column_digest)
    if is_single_pass:
        record_file_contents(sources)
    return sources


def record_file_contents(sources: Sequence[RowSource]) -> None:
    """Call this before the passes that `check_files_are_unchanged` follows."""
    if isinstance(sources, FileSources):
        sources.record_contents()


def check_files_are_unchanged(sources: Sequence[RowSource]) -> None:
    """A single pass could otherwise mix the parts of two exports."""
    if isinstance(sources, FileSources):
        sources.check_unchanged()


def _apply_record_count(source: RowSource, record_count: int) -> RowSource:
    if not isinstance(source, BuiltInSource) or source.row_count is None:
        return CountedSource(source, record_count)
    check_record_count(RECORD_COUNT_OPTION, record_count, source.name, source.row_count)
    return source


def _open_files(
    sources: FileSources,
    data: CountedData,
    feature_names: Sequence[str],
    nullable_indexes: Set[int],
    input_bounds: ArrayLike,
    outcome_count: int,
) -> None:
    """Append the sources of the listed files. Those with the same CSV options are checked together."""
    paths = list_paths(data)
    data.check_required_count()
    export = ExportCheck(paths, sources.files, sources.listed_manifest_paths, data.record_count, data.has_outer_count)
    sources.manifest_paths = export.manifest_paths
    check_parquet_summaries([file for file in sources.files if not export.has_count(file)], sources.hidden_paths)
    csv_files = data.data if isinstance(data.data, CsvFiles) else CsvFiles(paths)
    openers: dict[tuple[Any, ...], FileOpener] = {}
    stored_row_counts: dict[Path, int] = {}
    empty_files: list[Path] = []
    for file in sources.files:
        options = _get_csv_options(file, csv_files, export)
        if (key := tuple(options.values())) not in openers:
            csv_context = CsvContext(input_bounds=input_bounds, outcome_count=outcome_count, **options)
            openers[key] = FileOpener(feature_names, nullable_indexes, csv_context)
        try:
            sources.append(source := openers[key].open_file(file))
        except EmptySourceError:
            if len(sources.files) == 1:
                export.finish_file(file, 0)
                raise
            empty_files.append(file)
            continue
        source.on_end = partial(export.finish_file, file)
        if source.row_count is not None:
            stored_row_counts[file] = source.row_count
    tables = (each for each in sources if not getattr(each, "has_vector_column", True))
    sources.column_names = feature_names or getattr(next(tables, None), "column_names", ())
    contexts = [opener.csv_context for opener in openers.values()]
    for context in contexts if sources.column_names and not feature_names else ():
        for name, column_names in context.empty_file_columns.items():
            if column_names and hash_column_names(column_names) != hash_column_names(sources.column_names):
                raise InvalidInputError(f"{name}: its only line differs from the column names of the other files")
    sources.check_hidden_paths()  # It names the cause of a count that is too low.
    for file in empty_files:
        export.finish_file(file, 0)
    for file, row_count in stored_row_counts.items():
        export.check_row_count(file, row_count)
    if not sources:
        raise EmptySourceError(f"{', '.join(map(str, paths))}: there are no rows")
    nonempty_paths = {path for file in sources.files for path in (file, *file.parents)}
    for path in paths:  # A directory may be an empty partition, or a mount point without its file system.
        if path not in nonempty_paths and not is_manifest_path(path):
            logger.warning("%s: the directory has no visible files, so it adds no rows", path)
    for context in contexts:
        context.last_source_name = sources[-1].name


def _get_csv_options(file: Path, csv_files: CsvFiles, export: ExportCheck) -> dict[str, Any]:
    """Return fields of CsvContext. A summary line would fail a record count, so the heuristics are then skipped."""
    return {
        "decimal_separator": export.get_csv_option(file, "decimal_separator", csv_files.decimal_separator),
        "quoting": export.get_csv_option(file, "quoting", csv_files.quoting),
        "delimiter": export.get_csv_option(file, "delimiter"),
        "allow_totals": csv_files.allow_totals or export.has_count(file),
        "has_record_count": export.has_count(file),
    }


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
    if isinstance(data, CountedData):
        return get_default_name(data.data)
    if isinstance(data, RowSource):
        return Path(data.name).name
    return "+".join(os.path.basename(os.path.abspath(path)) for path in list_paths(data)) or None


def list_paths(data: UploadData) -> list[Path]:
    """Return an empty list for data in memory."""
    if isinstance(data, CountedData):
        return list_paths(data.data)
    if isinstance(data, CsvFiles):
        return list_paths(data.paths)
    items = data if isinstance(data, list | tuple) else [data]
    if any(isinstance(item, str) and not item for item in items):  # Path("") is the working directory.
        raise InvalidInputError("an input path must not be empty")
    paths = [Path(item) for item in items if isinstance(item, str | os.PathLike)]
    return paths if len(paths) == len(items) else []
