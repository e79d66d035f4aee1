"""The manifests of an export: those with the documented names, or else those with a variant of such a name.

Compression, conversion and transfers rename an export or its manifest, which must not disable the check.
"""

import errno
import os
import re
import unicodedata
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from functools import cache
from pathlib import Path
from typing import NamedTuple

from coded_kmeans.client.sources.formats import COMPRESSION_BY_SUFFIX, CSV_SUFFIXES, DATA_SUFFIXES
from coded_kmeans.client.sources.manifests import (
    DIRECTORY_MANIFEST_NAME,
    MANIFEST_SUFFIX,
    IncompleteExportError,
    read_manifest,
)
from coded_kmeans.errors import InvalidInputError

_COMPRESSION = f"(?:{'|'.join(map(re.escape, COMPRESSION_BY_SUFFIX))})?"
_FORMAT = f"(?:{'|'.join(map(re.escape, DATA_SUFFIXES.union(CSV_SUFFIXES)))})?"
_EXPORT_PATTERN = re.compile(f"(?P<uncompressed>(?P<base>.*?){_FORMAT}){_COMPRESSION}", re.DOTALL)
_MANIFEST_PATTERN = re.compile(rf"(?P<export>.*)[._-]manifest(?:\.json)?(?:\.txt)?{_COMPRESSION}", re.DOTALL)
_DIRECTORY_BASES = "", DIRECTORY_MANIFEST_NAME.removesuffix(MANIFEST_SUFFIX)


class _ExportName(NamedTuple):
    uncompressed: str
    base: str
    """Also without the suffix of the format."""


class _Candidate(NamedTuple):
    path: Path
    uncompressed_name: str
    has_own_export: bool
    """Whether its directory has an entry with `uncompressed_name`."""


class ManifestSearch:
    """It lists each directory once."""

    def __init__(self) -> None:
        self._list_candidates = cache(_list_candidates)

    def find_manifests(self, export_path: Path) -> list[Path]:
        """Return the manifests inside and beside the absolute `export_path`, and beside its target if it is a link."""
        locations = [export_path, *([Path(os.path.realpath(export_path))] if os.path.islink(export_path) else [])]
        paths = export_path / DIRECTORY_MANIFEST_NAME, *(Path(f"{each}{MANIFEST_SUFFIX}") for each in locations)
        if exact_paths := list(filter(_has_directory_entry, paths)):
            return exact_paths
        candidates = [each for base in _DIRECTORY_BASES for each in self._list_candidates(export_path).get(base, ())]
        for location in filter(lambda each: each.name, locations):
            name = _parse_export_name(_normalize_name(location.name))
            candidates += [
                each
                for each in self._list_candidates(location.parent).get(name.base, ())
                if each.uncompressed_name == name.uncompressed or not each.has_own_export
            ]
        return [each.path for each in candidates if _is_export_manifest(each.path)]


def _normalize_name(name: str) -> str:
    return unicodedata.normalize("NFC", name).casefold()


def _parse_export_name(name: str) -> _ExportName:
    match = _EXPORT_PATTERN.fullmatch(name)
    assert match
    return _ExportName(*match.groups())


def _list_candidates(directory: Path) -> dict[str, list[_Candidate]]:
    """Return the entries that are named like manifests, by the base of the export's name."""
    names: dict[str, str] = {}
    with _ignore_absence(directory):
        names = {name: _normalize_name(name) for name in sorted(os.listdir(directory))}
    matches = {name: match for name in names if (match := _MANIFEST_PATTERN.fullmatch(names[name]))}
    uncompressed_names = {_parse_export_name(name).uncompressed for name in names.values() if matches}
    candidates = defaultdict(list)
    for name, match in matches.items():
        uncompressed, base = _parse_export_name(match["export"])
        candidates[base].append(_Candidate(directory / name, uncompressed, uncompressed in uncompressed_names))
    return candidates


def _is_export_manifest(path: Path) -> bool:
    """Other tools also write names such as `_manifest.json`, so without MANIFEST_SUFFIX the content decides."""
    if MANIFEST_SUFFIX in _normalize_name(path.name):
        return True
    with _ignore_absence(path):
        try:
            return path.is_file() and os.access(path, os.R_OK, effective_ids=True) and bool(read_manifest(path))
        except IncompleteExportError:
            pass
    return False


def _has_directory_entry(path: Path) -> bool:
    with _ignore_absence(path):
        path.lstat()
        return True
    return False


@contextmanager
def _ignore_absence(path: Path) -> Iterator[None]:
    """Unlike `os.path.lexists`, this reports a storage error, which must not disable a check."""
    try:
        yield
    except ValueError:
        pass
    except OSError as error:
        if error.errno not in (errno.ENOENT, errno.ENOTDIR, errno.ENAMETOOLONG, errno.EACCES, errno.ELOOP):
            raise InvalidInputError(f"{path}: cannot read the path: {error.strerror}") from error
