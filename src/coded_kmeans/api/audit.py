"""The entries of the audit log, and the request that reads them."""

from typing import Annotated, Literal, TypeAlias

import msgspec

from coded_kmeans.api.messages import Message
from coded_kmeans.api.objects import JobId

JobAction: TypeAlias = Literal["create", "extend", "exclude", "seal", "cancel", "retry", "fail", "succeed", "delete"]
"""Every holder may read these entries. They contain only what a job's status shows to it."""
HolderAction: TypeAlias = Literal["upload", "reject_upload", "withdraw", "request_download"]
"""Of the holders, only the one that the entry concerns may read it."""
ClusterAction: TypeAlias = Literal["revoke", "replace_worker", "readmit_worker", "reconfigure", "restore", "reconcile"]
"""Only administrators may read these entries."""
InternalAction: TypeAlias = Literal["increase_version"]
"""No listing shows these entries. Each claims state versions of a job, so that no dropped change seems to have them."""
AuditAction: TypeAlias = JobAction | HolderAction | ClusterAction | InternalAction
AuditDetail: TypeAlias = str | int | float | tuple[str, ...] | None
AuditTime: TypeAlias = Annotated[float, msgspec.Meta(ge=0, lt=10**12)]


class AuditEntry(msgspec.Struct, frozen=True, kw_only=True):
    time: float
    """Seconds since the Unix epoch, by the cluster's time."""
    role: str
    identity: str
    """With `role`, the subject of the requester's certificate, or the coordinator that acted without a request."""
    action: str
    """An AuditAction, or `undone`. It is not validated, so that the entries of a later release remain readable."""
    job_id: str | None
    details: dict[str, AuditDetail]


class ListAuditEntries(Message, frozen=True):
    """Answered by AuditPage, with the entries that the caller may read and whose time is in [`since`, `until`)."""

    job_id: JobId | None = None
    since: AuditTime = 0.0
    until: AuditTime | None = None
    cursor: Annotated[str, msgspec.Meta(pattern=r"\A[0-9a-f-]{0,64}\Z")] = ""
    """The `next_cursor` of the previous page."""


class AuditPage(Message, frozen=True):
    entries: tuple[AuditEntry, ...]
    """Oldest first. A page may be empty without being the last."""
    next_cursor: str | None
    """None on the last page."""
