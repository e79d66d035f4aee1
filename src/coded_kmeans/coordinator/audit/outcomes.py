"""Decides whether the change of a pending entry is in effect, since a recovery may have dropped it.

A change that was dropped can seem to be in effect because a later one has taken its place. That one has a conflicting
entry, which is as durable as the change itself. So every increase of a job's `state_version` needs an entry.
"""

from typing import cast

from msgspec.structs import replace

from coded_kmeans.api.audit import AuditEntry
from coded_kmeans.api.audit_copies import StoredEntry
from coded_kmeans.api.objects import parse_object_name
from coded_kmeans.coordinator.state.view import MetadataView


def is_in_effect(view: MetadataView, entry: StoredEntry) -> bool:
    """Return whether the view has the change of `entry` or a conflicting one. A deleted job may have had any."""
    if not entry.is_change or entry.job_id in view.tombstones:
        return True
    suffix = parse_object_name(entry.subject)[2]
    match entry.action:
        case "revoke":
            return suffix in view.revocation_ids
        case "readmit_worker":
            return suffix in view.readmission_ids
        case "replace_worker":
            placement = view.placement
            is_replaced = any(index == entry.details["worker_index"] for _, index in placement.former_members)
            return is_replaced and entry.details["spare_index"] not in placement.spare_workers
    if entry.action == "delete" or (progress := view.stored_jobs.get(cast(str, entry.job_id))) is None:
        return False
    job = progress.job
    if entry.action == "upload":
        return suffix in progress.manifest_digests
    if entry.state_versions:  # The workers keep no `state_version` of a job that has succeeded.
        return job.state == "succeeded" or job.state_version >= entry.state_versions[1]
    return entry.action == "create" or job.sealed_at is not None or job.is_closed


def has_conflict(entry: StoredEntry, other: StoredEntry) -> bool:
    """Return whether no history without a recovery contains both changes."""
    if entry.job_id != other.job_id:
        return False
    if entry.state_versions and other.state_versions:
        starts, ends = zip(entry.state_versions, other.state_versions, strict=True)
        if max(starts) < min(ends):
            return True
    return bool(entry.subject) and entry.subject == other.subject


def is_superseded(key: str, entry: StoredEntry, other_key: str, other: StoredEntry, is_other_settled: bool) -> bool:
    """Return whether `other` proves that the change of the pending `entry` was dropped."""
    if key == other_key or not has_conflict(entry, other):
        return False
    is_earlier = (entry.change_rank or 0, key) < (other.change_rank or 0, other_key)
    return is_earlier or (is_other_settled and not entry.is_fenced)


def describe_entry(entry: StoredEntry) -> AuditEntry:
    """Return what a client sees. No program that selects entries by their action finds an undone one."""
    result = AuditEntry(**{name: getattr(entry, name) for name in AuditEntry.__struct_fields__})
    if entry.outcome == "undone":
        return replace(result, action="undone", details={"action": entry.action, **entry.details})
    if entry.outcome == "unconfirmed":
        return replace(result, details={**entry.details, "outcome": entry.outcome})
    return result
