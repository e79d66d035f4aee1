"""Refusal of a Parquet dataset that disagrees with its `_metadata`, which has the row groups of all current parts.

Only row counts are compared. The paths in `_metadata` are optional, and pyarrow aborts the process on damaged ones.
"""

import os
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

from coded_kmeans.errors import InvalidInputError


def _read_row_count(path: Path) -> int:
    """Return 0 unless `path` is a valid Parquet file."""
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


def _count_visible_rows(path: Path, visited_paths: set[str]) -> int:
    if (real_path := os.path.realpath(path)) in visited_paths:
        return 0
    visited_paths.add(real_path)
    if not path.is_dir():
        return _read_row_count(path)
    entries = (entry for entry in path.iterdir() if not entry.name.startswith((".", "_")))
    return sum(_count_visible_rows(entry, visited_paths) for entry in entries)


def check_parquet_summary(path: Path) -> None:
    """`path` is named `_metadata`. It is ignored if it has only a schema or another format, or no Parquet parts."""
    try:
        declared_count = _read_row_count(path)
        row_count = _count_visible_rows(path.parent, set()) if declared_count else 0
    except PermissionError:  # A holder may have access only to its own partition.
        return
    if row_count not in (0, declared_count):
        raise InvalidInputError(
            f"{path} declares {declared_count} rows, but the Parquet files in {path.parent} have {row_count}, so a "
            "part is missing, damaged or left from an earlier write; repeat the export into a new directory, or "
            f"delete {path.name} if it is outdated"
        )
