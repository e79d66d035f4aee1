"""The identity of a record's content, by which coordinators and workers compare their copies.

A digest covers the fields that never change under the record's name, after migration. It is never stored, so it may
change with the protocol version.
"""

from typing import NamedTuple

from msgspec.structs import replace

from coded_kmeans.api.migrations import decode_commit
from coded_kmeans.api.objects import parse_object_name
from coded_kmeans.api.records import Commit, JobRecord, Manifest, Seal, compute_digest, decode_record
from coded_kmeans.api.result_transfers import ResultTransfer

_RUN_STATE_DEFAULTS: dict[str, object] = {
    "state": "running",
    "reason": None,
    "ended_at": None,
    "is_end_estimated": False,
    "state_version": 0,
    "suspect_sequences": (),
    "committed_iteration": 0,
}
"""The fields of a JobRecord that can change after the seal, apart from `warm_start.copy_id`."""
_IDENTIFYING_FIELDS = {"placement": ("groups",), "generation": ("generation_id", "fence_id")}


class RecordVersion(NamedTuple):
    name: str
    digest: str
    """Empty for a record whose name is its whole content."""


def get_record_scope(name: str) -> str:
    """Return the id of the job that the record concerns, or CLUSTER_SCOPE."""
    scope, kind, suffix = parse_object_name(name)
    return suffix if kind == "tombstone" else scope


def create_seal(job: JobRecord, manifests: tuple[Manifest, ...]) -> Seal:
    return Seal(replace(job, **_RUN_STATE_DEFAULTS), manifests)


def copy_run_state(source: JobRecord, sealed_job: JobRecord) -> JobRecord:
    """Return `sealed_job` with those fields of `source` that can change after the seal."""
    has_copy = source.warm_start and source.warm_start.copy_id
    fields = {name: getattr(source, name) for name in _RUN_STATE_DEFAULTS}
    return replace(sealed_job, warm_start=(source if has_copy else sealed_job).warm_start, **fields)


def extends_job(later: JobRecord, earlier: JobRecord) -> bool:
    """Return whether `later` has every withdrawal, excused holder and extension of `earlier`."""
    return (
        earlier.withdrawn_ids <= later.withdrawn_ids
        and set(earlier.excused_holders) <= set(later.excused_holders)
        and (earlier.cutoff or 0) <= (later.cutoff or 0)
    )


def compute_record_digest(record: JobRecord | Seal | Commit | ResultTransfer) -> str:
    match record:
        case JobRecord():
            # Uploads, the seal and commits have their own records, and do not increase `state_version`.
            job = replace(record.remove_seal(), row_count=0, upload_count=0)
            return compute_digest(replace(job, state="open") if job.state == "running" else job)
        case Seal(job, manifests):
            job = replace(job, warm_start=job.warm_start and replace(job.warm_start, copy_id=None))
            return compute_digest((create_seal(job, ()).job, [(each.sequence, each.digest) for each in manifests]))
        case Commit():  # The `label_groups` of release 0.1.0 follow from the seal.
            return compute_digest(replace(record, label_groups=()) if record.release_kind == "centers" else record)
        case ResultTransfer():
            return compute_digest(record)


def compute_copy_digest(name: str, data: bytes | memoryview) -> str:
    """Return the digest of the encoded record `name`."""
    _, kind, suffix = parse_object_name(name)
    if kind == "manifest":
        return decode_record(data, Manifest).digest
    if kind == "job":
        return compute_record_digest(decode_record(data, JobRecord))
    if kind == "commit":
        return compute_record_digest(decode_record(data, Seal) if suffix == "0" else decode_commit(data, None))
    if kind == "transfer":
        return compute_record_digest(decode_record(data, ResultTransfer))
    if fields := _IDENTIFYING_FIELDS.get(kind):
        return compute_digest(list(map(decode_record(data, dict[str, object]).get, fields)))
    return ""
