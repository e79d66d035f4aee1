"""Refusal of a Parquet dataset that disagrees with its `_metadata`, which has the row groups of all current parts.

A whole dataset must have its row count. The selected directories must also have the parts that it names, if it does,
with their row counts.
"""

import os
from collections.abc import Iterable, Iterator, Mapping, Set
from contextlib import suppress
from pathlib import Path

from coded_kmeans.client.sources.parquet_part_names import read_part_names
from coded_kmeans.errors import InvalidInputError

_ADVICE = "repeat the export into a new directory, or pass --record-count (record_count=) if _metadata is outdated"


def _read_row_count(path: Path) -> int:
    """Return 0 unless `path` is a valid Parquet file."""
    import pyarrow as pa  # Importing pyarrow is slow.
    import pyarrow.parquet as pq

    if not path.is_file():
        return 0
    try:
        with path.open("rb") as file:
            metadata = pq.read_metadata(file)
        return sum(metadata.row_group(index).num_rows for index in range(metadata.num_row_groups))
    except (OSError, ValueError, pa.ArrowException) as error:
        if isinstance(error, OSError) and error.errno:
            error.filename = str(path)
            raise
        return 0


def _iterate_visible_files(path: Path, visited_paths: set[Path]) -> Iterator[Path]:
    """Yield resolved paths."""
    if (real_path := Path(os.path.realpath(path))) in visited_paths:
        return
    visited_paths.add(real_path)
    if not path.is_dir():
        yield real_path
        return
    for entry in path.iterdir():
        if not entry.name.startswith((".", "_")):
            yield from _iterate_visible_files(entry, visited_paths)


def _is_parquet_file(path: Path) -> bool:
    if not path.is_file():
        return False
    with path.open("rb") as file:
        return file.read(4) == b"PAR1"


def _is_whole_dataset(directory: Path, input_files: Set[Path]) -> bool:
    """Return whether the resolved `input_files` include every part below `directory`, and not just one partition."""
    subdirectories = list(filter(Path.is_dir, directory.glob("[!._]*")))
    if len(subdirectories) == 1 and all(subdirectories[0] in file.parents for file in input_files):
        return False
    return not any(
        file not in input_files and _is_parquet_file(file) for file in _iterate_visible_files(directory, set())
    )


def _check_row_count(summary_path: Path) -> None:
    """A summary is ignored if it has only a schema or another format, or if there are no Parquet parts."""
    directory, declared_count = summary_path.parent, _read_row_count(summary_path)
    row_count = sum(map(_read_row_count, _iterate_visible_files(directory, set()))) if declared_count else 0
    if row_count not in (0, declared_count):
        raise InvalidInputError(
            f"{summary_path} declares {declared_count} rows, but the Parquet files in {directory} have {row_count}, "
            f"so a part is missing, damaged or left from an earlier write; {_ADVICE}"
        )


def _check_parts(summary_path: Path, row_counts: Mapping[str, int], input_files: Set[Path]) -> None:
    """Compare each directory that has both input files and listed parts."""
    declared_counts = {summary_path.parent / name: count for name, count in row_counts.items()}
    listed_paths = set(declared_counts)
    directories = {path.parent for path in listed_paths} & {path.parent for path in input_files}
    for path in sorted(path for path in listed_paths ^ input_files if path.parent in directories):
        if path in listed_paths and not path.exists():
            raise InvalidInputError(f"{path} is missing, but {summary_path} lists it; {_ADVICE}")
        if path in input_files and _read_row_count(path):
            raise InvalidInputError(f"{summary_path} does not list {path}, which may be of an earlier write; {_ADVICE}")
    for path in sorted(listed_paths & input_files):
        if (row_count := _read_row_count(path)) != declared_counts[path]:
            raise InvalidInputError(
                f"{summary_path} declares {declared_counts[path]} rows for {path}, which has {row_count}, so it is "
                f"damaged or of another write; {_ADVICE}"
            )


def check_parquet_summaries(files: Iterable[Path], hidden_paths: Iterable[Path]) -> None:
    """Check `files` against each `_metadata` above them. One among `hidden_paths` is that of an input directory."""
    whole_datasets = {path.parent for path in hidden_paths if path.name == "_metadata"}
    files_by_directory: dict[Path, set[Path]] = {}
    for file in files:
        real_path = Path(os.path.realpath(file))
        for directory in (*map(Path.resolve, whole_datasets.intersection(file.parents)), *real_path.parents):
            files_by_directory.setdefault(directory, set()).add(real_path)
    whole_datasets = set(map(Path.resolve, whole_datasets))
    summary_paths = []
    for directory, input_files in files_by_directory.items():
        with suppress(PermissionError):  # A holder may have access only to its own partition.
            if (summary_path := directory / "_metadata").is_file() and os.access(
                summary_path, os.R_OK, effective_ids=True
            ):
                summary_paths.append(summary_path)
                if directory in whole_datasets or _is_whole_dataset(directory, input_files):
                    _check_row_count(summary_path)
    for summary_path, row_counts in read_part_names(summary_paths).items():
        with suppress(PermissionError):
            _check_parts(summary_path, row_counts, files_by_directory[summary_path.parent])
