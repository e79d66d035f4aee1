"""Refusal of rows under the names that a directory's traversal skips, such as a partition `_NULL_`."""

import os
import re
from collections.abc import Iterator, Sequence, Set
from contextlib import suppress
from pathlib import Path

from coded_kmeans.client.sources.row_source import COMPRESSION_BY_SUFFIX, DATA_SUFFIXES, open_file_source
from coded_kmeans.errors import InvalidInputError

_TOOL_PATTERN = re.compile(
    r"_(common_)?metadata|__MACOSX|__pycache__|\.[_#].*|\..*\.crc"
    r"|\.(git|hg|svn|dvc|ipynb_checkpoints|snap|snapshots?|zfs|Trash.*)"
)
"""The names under which tools keep summaries and copies of the visible files."""
_MAGIC_BY_SUFFIX = {".npy": b"\x93NUMPY", ".parquet": b"PAR1"}


def _iterate_candidates(path: Path) -> Iterator[Path]:
    if _TOOL_PATTERN.fullmatch(path.name):
        return
    yield path
    for directory, directory_names, file_names in os.walk(path):
        directory_names[:] = sorted(name for name in directory_names if not _TOOL_PATTERN.fullmatch(name))
        yield from (Path(directory, name) for name in sorted(file_names) if not _TOOL_PATTERN.fullmatch(name))


def _remove_temporary_suffixes(path: Path) -> Path:
    """Writers and rsync append them to a file's final name, as in `.part-1.csv.gz.Xa12bC`."""
    final_path = path
    while final_path.suffix and final_path.suffix.lower() not in {*DATA_SUFFIXES, *COMPRESSION_BY_SUFFIX, ".txt"}:
        final_path = Path(final_path.stem)
    return final_path if final_path.suffix else path


def _starts_with_magic(path: Path, magic: bytes | None) -> bool:
    """A file that is only partly written does, although it cannot be opened."""
    with suppress(PermissionError), path.open("rb") as file:
        return magic is not None and file.read(len(magic)) == magic
    return False


def _has_rows(path: Path, column_names: Sequence[str]) -> bool:
    final_path = _remove_temporary_suffixes(path)
    try:
        source = open_file_source(path, final_path, column_names, frozenset(range(len(column_names))))
    except InvalidInputError:
        return final_path != path and _starts_with_magic(path, _MAGIC_BY_SUFFIX.get(final_path.suffix.lower()))
    has_data_suffix = path.suffix.lower() in DATA_SUFFIXES or final_path.suffix.lower() in (".npy", ".parquet")
    return bool(column_names) or getattr(source, "has_vector_column", False) or has_data_suffix


def check_hidden_path(path: Path, column_names: Sequence[str], read_paths: Set[str]) -> None:
    """Refuse a skipped file or directory with rows, unless they are in the real paths `read_paths`.

    `column_names` are the features of the visible tables, if there are any.
    """
    may_be_partition = path.name.startswith("_") and os.path.isdir(path)
    for file in filter(os.path.isfile, _iterate_candidates(path)):
        if os.path.realpath(file) in read_paths:
            continue
        has_data_suffix = not DATA_SUFFIXES.isdisjoint(map(str.lower, file.suffixes))
        if (may_be_partition and has_data_suffix) or _has_rows(file, column_names):
            raise InvalidInputError(
                f"{file} is a data file under the hidden name {path.name}, so its rows would be skipped; "
                f"rename {path.name}, or move it out of {path.parent}"
            )
