"""Refusal of directories whose data files are not simply the table's rows.

A table format keeps overwritten, deleted and uncommitted rows in its files, and only its log says which are current.
An unfinished write has only some of the rows.
"""

import re
from collections.abc import Iterable, Sequence
from pathlib import Path

import msgspec

from coded_kmeans.client.sources.formats import DATA_SUFFIXES
from coded_kmeans.client.sources.manifests import DIRECTORY_MANIFEST_NAME
from coded_kmeans.errors import InvalidInputError

TABLE_ROOT_MARKERS = {
    ("_delta_log", ".*"): "a Delta Lake table",
    (".hoodie", ".*"): "an Apache Hudi table",
    ("metadata/*.metadata.json*", r"(v\d+|\d{5,}-[-0-9a-f]+)\..*"): "an Apache Iceberg table",
    ("snapshot/snapshot-[0-9]*", r"snapshot-\d+"): "an Apache Paimon table",
    ("_spark_metadata", ".*"): "the output of a Spark streaming query",
}
"""By a glob pattern that matches in the root directory of such a table, and a regular expression for the name."""
TABLE_ENTRY_MARKERS = {
    r"(delete_)?delta_(?!20)\d{7,8}_\d{7,8}(_\w+)?|base_\d{7}(_v\d+)?|_orc_acid_version": "a transactional Hive table",
    r"\.hoodie_partition_metadata.*": "an Apache Hudi table",
    r"ducklake-[-0-9a-f]{36}.*\.parquet": "a DuckLake table",
}
"""By a regular expression for the name of an entry."""
_UNFINISHED_PATTERN = re.compile(r"_temporary|__magic.*|_(task_)?tmp\..+|\.(spark|hive)-staging.*|\..+\.inprogress.*")
_STAGING_PATH_PATTERN = re.compile(
    r"/(_temporary/(\d{1,3}|_attempt_\w+)|__magic[^/]*|_(task_)?tmp\.-ext-\d+|\.(spark|hive)-staging[^/]*)/"
)
"""Narrower than _UNFINISHED_PATTERN, because a user may keep complete exports below a name such as `_temporary`."""
_EXPORT_ADVICE = (
    "its files can contain overwritten, deleted or uncommitted rows; export the current rows to a new directory of "
    "plain Parquet files, or pass them to the Python client as a data frame"
)


class _CommitMarker(msgspec.Struct):
    added: frozenset[str] = frozenset()
    removed: frozenset[str] = frozenset()


def check_enclosing_directories(paths: Iterable[Path]) -> None:
    """Refuse a partition or a file of such a directory too, because a shell pattern can select all of them."""
    resolved_paths = [path.resolve() for path in paths if path.exists()]
    for directory in dict.fromkeys(parent for path in resolved_paths for parent in path.parents):
        _check_table_root(directory)
    output_directories: dict[Path, None] = {}
    for path in resolved_paths:
        if match := _STAGING_PATH_PATTERN.search(str(path)):
            _check_write_is_finished(Path(str(path)[: match.start(1)]), [match[1].partition("/")[0]])
        if "=" in path.parent.name or re.match(r"0\d{5}_\d", path.name):  # Hive names its files 000000_0.
            output_directories[path := path.parent] = None
        while "=" in path.name or re.match(r"part(-|\.\d)", path.name):
            output_directories[path := path.parent] = None
    for directory in output_directories:
        _check_write_is_finished(directory, [entry.name for entry in directory.glob("*")])


def check_directory(directory: Path, names: Sequence[str]) -> None:
    """`names` are the entries of `directory`, hidden ones included."""
    _check_table_root(directory)
    for pattern, description in TABLE_ENTRY_MARKERS.items():
        if name := next(filter(re.compile(pattern).fullmatch, names), None):
            raise InvalidInputError(f"{directory} belongs to {description} (it has {name}): {_EXPORT_ADVICE}")
    _check_write_is_finished(directory, names)
    for path in (
        directory / name for name in names if re.match(r"_[^_]|[._].*=", name) and name != DIRECTORY_MANIFEST_NAME
    ):
        if "=" in path.name and path.is_dir():
            raise InvalidInputError(f"{path} is a partition with a hidden name; rename it, or pass it as a path")
        files = [file for file in path.rglob("*") if file.is_file()] if path.is_dir() else []
        if files and all(DATA_SUFFIXES.isdisjoint(map(str.lower, file.suffixes)) for file in files):
            raise InvalidInputError(
                f"{path} may be the log of an unknown table format; move it out of {directory} if it is not, "
                f"because otherwise {_EXPORT_ADVICE}"
            )


def _check_table_root(directory: Path) -> None:
    for (pattern, name_pattern), description in TABLE_ROOT_MARKERS.items():
        # A marker in a subdirectory is a file. A directory such as snapshot/snapshot-20270108 may be an export.
        paths = (path for path in directory.glob(pattern) if path.parent == directory or path.is_file())
        if marker := next((path for path in paths if re.fullmatch(name_pattern, path.name)), None):
            raise InvalidInputError(
                f"{directory} is {description} (it has {marker.relative_to(directory)}): {_EXPORT_ADVICE}"
            )


def _check_write_is_finished(directory: Path, names: Sequence[str]) -> None:
    """Databricks brackets each write with `_started_ID` and `_committed_ID`, which lists added and removed files."""
    name_set, markers = set(names), {}
    for name in names:
        is_uncommitted = name.startswith("_started_") and name.replace("_started_", "_committed_") not in name_set
        if is_uncommitted or _UNFINISHED_PATTERN.fullmatch(name):
            raise InvalidInputError(
                f"{directory} is the output of a write that is still running or has failed (it has {name}), so rows "
                "may be missing; wait for the write, or repeat it into a new directory"
            )
        if name.startswith("_committed_"):
            try:
                marker = markers[name] = msgspec.json.decode((directory / name).read_bytes(), type=_CommitMarker)
            except (OSError, msgspec.DecodeError) as error:
                raise InvalidInputError(f"{directory / name}: cannot read this Databricks commit marker") from error
            if removed_names := marker.removed & name_set:
                raise InvalidInputError(
                    f"{directory} is an overwritten Databricks output ({name} removes {min(removed_names)}): "
                    f"{_EXPORT_ADVICE}"
                )
    _check_committed_files(directory, name_set, markers)


def _check_committed_files(directory: Path, names: set[str], markers: dict[str, _CommitMarker]) -> None:
    """A file's name has the id of its write. One without a marker is committed, because old markers are deleted."""
    known_names = names.union(*(marker.removed for marker in markers.values()))
    for marker_name, marker in markers.items():
        if missing_names := marker.added - known_names:
            raise InvalidInputError(
                f"{directory} is an incomplete Databricks output: {marker_name} lists {min(missing_names)}, "
                "which is missing"
            )
    for name in sorted(names) if markers else ():
        marker_name = f"_committed_{match[1]}" if (match := re.match(r"part-\d+-tid-(\d+)-", name)) else ""
        if marker_name in markers and name not in markers[marker_name].added:
            raise InvalidInputError(
                f"{directory} is a Databricks output whose {marker_name} does not list {name}: {_EXPORT_ADVICE}"
            )
