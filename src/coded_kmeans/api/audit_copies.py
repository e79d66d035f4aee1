"""The stored form of audit entries, and the objects in which workers keep copies of them.

A *pending* entry has an object of its own until its outcome is known. A *segment* holds the settled entries whose keys
start with one prefix. Its name includes a digest, so workers with the same entries have the same names.
"""

import re
from collections.abc import Iterable, Mapping
from typing import Literal, TypeAlias, get_args

import msgspec

from coded_kmeans.api.audit import AuditEntry
from coded_kmeans.api.records import compute_digest, decode_record, encode_record
from coded_kmeans.errors import CodedKMeansError

AUDIT_SCOPE = "audit"
"""Takes the job id's position in the object names."""
TIME_DIGIT_COUNT = 19
"""A key is the entry's time in microseconds with this many digits, a hyphen, and a random hexadecimal suffix."""
_SEGMENT_PREFIX = f"{AUDIT_SCOPE}/segment-"
_NAME_PATTERN = re.compile(AUDIT_SCOPE + r"/((change|event)-\d{19}-[0-9a-f]{16}|segment-\d{7}[0-9a-f-]*-[0-9a-f]{32})")

Outcome: TypeAlias = Literal["unconfirmed", "undone", "confirmed"]
"""In ascending order of precedence."""
EncodedEntries: TypeAlias = dict[str, bytes]
"""Encoded `StoredEntry` records by key."""


class StoredEntry(AuditEntry, frozen=True, kw_only=True, omit_defaults=True):
    """The defaults describe an entry of release 0.4.0 or earlier."""

    subject: str = ""
    """Names a change that can take effect only once, such as the acknowledgement of one upload."""
    state_versions: tuple[int, int] | None = None
    """The job's `state_version` before and after the change, if they differ."""
    outcome: Outcome = "confirmed"
    """Has no meaning while the entry is pending."""
    change_rank: int | None = None
    """The generation's number at the transaction. Unlike the time, it orders a dropped change and a later one."""

    @property
    def is_change(self) -> bool:
        """Whether the action has changed a record that workers store. No recovery can undo any other."""
        return bool(self.subject or self.state_versions)

    @property
    def is_fenced(self) -> bool:
        """Whether the change has a higher `change_rank` than any that the store had lost before it."""
        return self.job_id is not None and self.action != "delete"


def decode_entry(data: bytes) -> StoredEntry | None:
    """Return None if `data` is damaged."""
    try:
        return decode_record(data, StoredEntry)
    except (msgspec.DecodeError, UnicodeDecodeError, IndexError, CodedKMeansError):
        return None


def _rank_entry(data: bytes) -> tuple[int, bytes]:
    entry = decode_entry(data)
    return get_args(Outcome).index(entry.outcome) if entry else -1, data


def select_new_entries(offered: Mapping[str, bytes], existing: Mapping[str, bytes]) -> EncodedEntries:
    """Return the `offered` entries that a union adds to `existing`. Of two with one key, the higher outcome wins."""
    return {
        key: data
        for key, data in offered.items()
        if key not in existing or (data != existing[key] and _rank_entry(data) > _rank_entry(existing[key]))
    }


def encode_segment(entries: Mapping[str, bytes]) -> bytes:
    return encode_record(dict(sorted(entries.items())))


def decode_segment(name: str, data: bytes | memoryview) -> EncodedEntries | None:
    """Return None unless `data` is the content of segment `name`."""
    try:
        entries = decode_record(data, dict[str, bytes])
    except (msgspec.DecodeError, UnicodeDecodeError, IndexError, CodedKMeansError):
        return None
    return entries if format_segment_name(parse_segment_prefix(name), entries) == name else None


def format_segment_name(prefix: str, entries: Mapping[str, bytes]) -> str:
    return f"{_SEGMENT_PREFIX}{prefix}-{compute_digest(sorted(entries.items()))}"


def format_pending_name(key: str, entry: StoredEntry) -> str:
    return f"{AUDIT_SCOPE}/{'change' if entry.is_change else 'event'}-{key}"


def is_audit_name(name: str) -> bool:
    return _NAME_PATTERN.fullmatch(name) is not None


def is_segment_name(name: str) -> bool:
    return name.startswith(_SEGMENT_PREFIX)


def is_change_name(name: str) -> bool:
    return name.startswith(f"{AUDIT_SCOPE}/change-")


def parse_segment_prefix(name: str) -> str:
    return name.removeprefix(_SEGMENT_PREFIX).rpartition("-")[0]


def parse_pending_key(name: str) -> str:
    return name.partition("-")[2]


def select_overlapping_segments(names: Iterable[str], prefix: str) -> list[str]:
    """Return the segments among `names` that may contain a key which starts with `prefix`."""
    prefixes = {name: parse_segment_prefix(name) for name in names if is_segment_name(name)}
    return sorted(name for name, other in prefixes.items() if other.startswith(prefix) or prefix.startswith(other))
