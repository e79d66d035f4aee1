"""Export manifests: their names and their JSON format (docs/input-files.md)."""

import json
from pathlib import Path, PurePosixPath
from typing import Annotated, Any, Literal

import msgspec

from coded_kmeans.client.sources.csv.context import DecimalSeparator, Quoting
from coded_kmeans.client.sources.row_source import open_binary_file
from coded_kmeans.errors import InvalidInputError

MANIFEST_SUFFIX = ".manifest.json"
DIRECTORY_MANIFEST_NAME = f"_export{MANIFEST_SUFFIX}"
"""Spark, Hive and pyarrow skip names that start with `_`. Other tools already use `_manifest.json`."""
MAXIMUM_MANIFEST_BYTES = 1 << 26

Count = Annotated[int, msgspec.Meta(ge=0)]
Sha256 = Annotated[str, msgspec.Meta(pattern="^[0-9a-fA-F]{64}\\Z")]


class IncompleteExportError(InvalidInputError):
    """The files differ from their manifest or record count, or a required manifest is absent or invalid."""


class FileEntry(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    path: str
    """Relative to the exported directory."""
    record_count: Count | None = None
    sha256: Sha256 | None = None

    @property
    def relative_path(self) -> PurePosixPath:
        return PurePosixPath(self.path.replace("\\", "/"))


class ExportManifest(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    record_count: Count
    sha256: Sha256 | None = None
    """Only for an export of one file."""
    files: tuple[FileEntry, ...] | None = None
    delimiter: Literal[",", ";", "\t", "|", " "] | None = None
    quoting: Quoting | None = None
    decimal_separator: DecimalSeparator | None = None

    def __post_init__(self) -> None:
        paths = [entry.relative_path for entry in self.files or ()]
        if len(set(paths)) < len(paths) or any(path.is_absolute() or ".." in path.parts for path in paths):
            raise ValueError("each path in `files` must be distinct, and relative to the exported directory")
        if self.has_file_counts and (total := self._sum_file_counts()) != self.record_count:
            raise ValueError(f"record_count is {self.record_count}, but the counts in `files` add up to {total}")

    @property
    def has_file_counts(self) -> bool:
        return self.files is not None and all(entry.record_count is not None for entry in self.files)

    def _sum_file_counts(self) -> int:
        return sum(entry.record_count or 0 for entry in self.files or ())


def is_manifest_path(path: Path) -> bool:
    return path.name.endswith(MANIFEST_SUFFIX)


def get_export_path(manifest_path: Path) -> Path:
    """Return the file or directory that the manifest describes."""
    if manifest_path.name == DIRECTORY_MANIFEST_NAME:
        return manifest_path.parent
    return manifest_path.parent / manifest_path.name.removesuffix(MANIFEST_SUFFIX)


def read_manifest(path: Path) -> ExportManifest:
    """Also accept what SQL clients print for one row: the bare count, an array of one object, or numbers as text."""
    try:
        with open_binary_file(_find_part(path) if path.is_dir() else path) as file:
            if len(content := file.read(MAXIMUM_MANIFEST_BYTES + 1)) > MAXIMUM_MANIFEST_BYTES:
                raise ValueError(f"it is larger than {MAXIMUM_MANIFEST_BYTES} bytes")
        value = json.loads(content, object_pairs_hook=_create_object)
        value = value[0] if isinstance(value, list) and len(value) == 1 else value
        fields = value if isinstance(value, dict | list) else {"record_count": value}
        if isinstance(fields, dict) and (entries := fields.get("files")) is not None:
            entries = entries if isinstance(entries, list) else [entries]  # PowerShell unwraps a list of one.
            fields["files"] = [{"path": each} if isinstance(each, str) else each for each in entries]
        return msgspec.convert(fields, ExportManifest, strict=False)
    except (ValueError, RecursionError, msgspec.ValidationError) as error:
        raise IncompleteExportError(
            f'{path}: invalid export manifest: {error}; expected JSON such as {{"record_count": 3000}}'
        ) from None


def _find_part(directory: Path) -> Path:
    """Spark writes every output as a directory of parts."""
    if len(parts := [path for path in directory.glob("[!._]*") if path.is_file() and path.stat().st_size]) != 1:
        raise ValueError(f"it is a directory with {len(parts)} non-empty parts instead of 1")
    return parts[0]


def _create_object(pairs: list[tuple[str, Any]]) -> dict[str, Any]:
    """Databases may change the case of a column name."""
    if len(fields := {key.lower(): value for key, value in pairs}) < len(pairs):
        raise ValueError("an object has a duplicate key")
    return fields
