"""Refusal of rows under the names that a directory's traversal skips, such as a partition `_NULL_`."""

import os
import re
from collections.abc import Iterator, Sequence, Set
from pathlib import Path

from coded_kmeans.client.sources.formats import COMPRESSION_BY_SUFFIX, DATA_SUFFIXES, FileOpener
from coded_kmeans.client.sources.row_source import DamagedFileError
from coded_kmeans.errors import InvalidInputError

_TOOL_PATTERN = re.compile(
    r"_(common_)?metadata|__MACOSX|__pycache__|\.[_#].*|\..*\.(crc|swp)"
    r"|\.(git|hg|svn|dvc|ipynb_checkpoints|snap|snapshots?|zfs|Trash.*)"
)
"""The names under which tools keep summaries and copies of the visible files."""
_PART_NAME_PATTERN = re.compile(r"(?i)\.(npy|parquet|csv|tsv|txt)(\.|$)|^[._]?[^.]*\d[^.]*(\.(gz|bz2|zst))?$")
"""A data suffix, or a number without one, as in `000001_0`."""
_SUFFIX_BY_MAGIC = {
    b"\x93NUMPY": ".npy",
    b"PAR1": ".parquet",
    b"\x1f\x8b": ".gz",
    b"BZh": ".bz2",
    b"\x28\xb5\x2f\xfd": ".zst",
}
_FINAL_SUFFIXES = {
    *DATA_SUFFIXES,
    *COMPRESSION_BY_SUFFIX,
    ".txt",
    ".log",
    ".md",
    ".sql",
    ".json",
    ".yaml",
    ".py",
    ".sh",
}
"""A log or a script may quote a table's header. Any other suffix may be a temporary one."""


def _raise_listing_error(error: OSError) -> None:
    if not isinstance(error, FileNotFoundError):
        raise error


def _iterate_candidates(path: Path) -> Iterator[Path]:
    if _TOOL_PATTERN.fullmatch(path.name):
        return
    if not os.path.isdir(path):
        yield path
        return
    for directory, directory_names, file_names in os.walk(path, onerror=_raise_listing_error):
        directory_names[:] = sorted(name for name in directory_names if not _TOOL_PATTERN.fullmatch(name))
        yield from (Path(directory, name) for name in sorted(file_names) if not _TOOL_PATTERN.fullmatch(name))


def _remove_temporary_suffixes(path: Path) -> Path:
    """Writers and rsync append them to a file's final name, as in `.part-1.csv.gz.Xa12bC` or `.000001_0.tmp`."""
    while path.suffix and path.suffix.lower() not in _FINAL_SUFFIXES:
        path = Path(path.stem)
    return path


def _has_rows(path: Path, column_names: Sequence[str]) -> bool:
    """Raise OSError for an unreadable file, unless its name, such as `.env`, is unlike that of a part."""
    final_path = _remove_temporary_suffixes(path)
    try:
        with path.open("rb") as file:
            head = file.read(max(map(len, _SUFFIX_BY_MAGIC)))
    except FileNotFoundError:
        return False  # If it has got its final name, the second listing finds it.
    except OSError:
        if _PART_NAME_PATTERN.search(final_path.name):
            raise
        return False
    magic_suffix = next((suffix for magic, suffix in _SUFFIX_BY_MAGIC.items() if head.startswith(magic)), "")
    if not final_path.suffix:
        final_path = Path(f"{final_path}{magic_suffix}")
    try:
        source = FileOpener(column_names, frozenset(range(len(column_names)))).open_file(path, final_path)
    except InvalidInputError as error:
        return bool(magic_suffix) and isinstance(error, DamagedFileError)
    has_data_suffix = path.suffix.lower() in DATA_SUFFIXES or final_path.suffix.lower() in (".npy", ".parquet")
    return bool(column_names) or getattr(source, "has_vector_column", False) or has_data_suffix


def _iterate_data_files(path: Path, column_names: Sequence[str], read_paths: Set[str]) -> Iterator[Path]:
    may_be_partition = path.name.startswith("_") and os.path.isdir(path)
    for file in filter(os.path.isfile, _iterate_candidates(path)):
        if os.path.realpath(file) in read_paths:
            continue
        has_data_suffix = not DATA_SUFFIXES.isdisjoint(map(str.lower, file.suffixes))
        if (may_be_partition and has_data_suffix) or _has_rows(file, column_names):
            yield file


def check_hidden_path(path: Path, column_names: Sequence[str], read_paths: Set[str]) -> None:
    """Refuse a skipped file or directory with rows, unless they are in the real paths `read_paths`.

    `column_names` are the features of the visible tables, if there are any.
    """
    try:
        file = next(_iterate_data_files(path, column_names, read_paths), None)
    except OSError as error:
        raise InvalidInputError(
            f"{error.filename or path}: cannot read the path, which may have rows under a hidden name: "
            f"{error.strerror}; make it readable, or move {path.name} out of {path.parent}"
        ) from error
    if file:
        raise InvalidInputError(
            f"{file} is a data file under the hidden name {path.name}, so its rows would be skipped; "
            f"rename {path.name}, or move it out of {path.parent}"
        )
