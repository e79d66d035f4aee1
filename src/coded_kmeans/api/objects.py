"""Names of the immutable objects on workers' disks: `<job>/<kind>-<suffix>`."""

import hashlib
from collections.abc import Iterable
from typing import Annotated, Literal, TypeAlias

import msgspec

from coded_kmeans.net.interface import Identity

JobId: TypeAlias = Annotated[str, msgspec.Meta(pattern=r"\A[0-9a-f]{16}\Z")]
Token: TypeAlias = Annotated[str, msgspec.Meta(pattern=r"\A[0-9a-f]{32}\Z")]
"""128 bits in hexadecimal."""
RevocationId: TypeAlias = Annotated[str, msgspec.Meta(pattern=r"\A[0-9a-f]{32}([0-9a-f]{8})?\Z")]
"""A token for a key or an identity, or the serial number of a certificate of etcd's CA."""
EncodingId: TypeAlias = Annotated[str, msgspec.Meta(pattern=r"\A[0-9a-f]{32,44}\Z")]
"""Random for initial centers. That of a segment is the holder's commitment to its shares."""
TransferId: TypeAlias = Annotated[str, msgspec.Meta(pattern=r"\A[0-9]{1,9}-[0-9]{1,9}\Z")]
"""The number of a shape, and a version."""
ObjectKind: TypeAlias = Literal[
    "upload",
    "rows",
    "centers",
    "release",
    "counts",
    "fallback",
    "history",
    "labels",
    "totals",
    "outcomes",
    "statistics",
    "sample",
    "seeding",
    "mask",
    "commit",
    "job",
    "manifest",
    "generation",
    "ballot",
    "placement",
    "tombstone",
    "revocation",
    "readmission",
    "staging",
    "transfer",
]
VALIDATED_SHARE_KINDS: tuple[ObjectKind, ...] = (
    "rows",
    "centers",
    "release",
    "counts",
    "fallback",
    "history",
    "labels",
    "totals",
    "outcomes",
    "statistics",
    "sample",
    "seeding",
)


def compute_token(*parts: str | int) -> str:
    """Return a collision-resistant token of `parts`."""
    return hashlib.sha256(msgspec.msgpack.encode(parts)).hexdigest()[:32]


def format_object_name(job_id: str, kind: ObjectKind, suffix: str | int) -> str:
    return f"{job_id}/{kind}-{suffix}"


def format_uploaded_name(
    job_id: str, kind: ObjectKind, owner: Identity, key: str, byte_count: int, encoding_id: str
) -> str:
    """Return the name of initial centers or of a validated segment.

    It is bound to `owner` and `byte_count`, so no client can write or claim another's, or commit one of the wrong size.
    """
    return format_object_name(job_id, kind, f"{compute_token(*owner, key, byte_count)}-{encoding_id}")


def format_staged_prefix(holder: str) -> str:
    """Return the part that follows the job id in the names of all staged objects of `holder`."""
    return format_object_name("", "upload", f"{compute_token(holder)}-")


def format_staged_name(job_id: str, holder: str, byte_count: int, key: str, encoding_id: str) -> str:
    """Return the name of a segment that awaits validation. A worker derives each holder's disk use from such names."""
    return f"{job_id}{format_staged_prefix(holder)}{byte_count}-{key}-{encoding_id}"


def parse_encoding_id(staged_name: str) -> str:
    return staged_name.rpartition("-")[2]


def parse_staged_byte_count(name: str) -> int:
    return int(name.split("-")[2])


def list_suffixes(names: Iterable[str], job_id: str, kind: ObjectKind) -> list[str]:
    """Return the sorted suffixes of the `names` that have `job_id` and `kind`."""
    prefix = format_object_name(job_id, kind, "")
    return sorted(name.removeprefix(prefix) for name in names if name.startswith(prefix))


def is_staged_name(name: str) -> bool:
    return "/upload-" in name


def is_validated_share_name(name: str) -> bool:
    """Return False for records, masks and staged shares."""
    return parse_object_name(name)[1] in VALIDATED_SHARE_KINDS


def is_mask_name(name: str) -> bool:
    return "/mask-" in name


def parse_object_name(name: str) -> tuple[str, str, str]:
    """Return the job id, the kind and the suffix."""
    job_id, _, rest = name.partition("/")
    kind, _, suffix = rest.partition("-")
    return job_id, kind, suffix
