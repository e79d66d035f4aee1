"""The record of an upload that has begun and is not acknowledged, and the names of its objects.

    storing -> validating -> acknowledged: a manifest replaces the record
                          -> discarded: the record stays, as the tombstone of the rows that were already validated

The cutoff ends a storing upload, unless it is complete. It then gets its `encoding_ids`, and awaits its commit.
Every change also rewrites the job's record, so one revision covers a job, its manifests and its stagings.
"""

import functools
from typing import Literal

import msgspec

from coded_kmeans.api.holder_minimums import HolderMinimums
from coded_kmeans.api.objects import compute_token, format_object_name, format_staged_name, is_staged_name
from coded_kmeans.api.records import compute_upload_id
from coded_kmeans.api.requests import Segment
from coded_kmeans.api.segments import iterate_segment_prefixes
from coded_kmeans.api.upload_requests import BeginUpload
from coded_kmeans.coordinator.state.catalog import TaskKey, format_data_prefix
from coded_kmeans.lloyd.commitment import get_staged_format
from coded_kmeans.lloyd.layout import ShareLayout

STAGING_ID_LENGTH = 16


class Validation(msgspec.Struct, frozen=True, array_like=True):
    """One ValidateTask, for segments of one group."""

    number: int
    """Random, so that no result applies to other encodings."""
    segment_indexes: tuple[int, ...]
    slot_fraction: float = 1.0
    """Its memory relative to that of the largest validation."""


class Staging(msgspec.Struct, frozen=True, kw_only=True, dict=True):
    staging_id: str
    """Random. It is part of every object name, so the objects of two stagings never mix."""
    holder: str
    upload: BeginUpload
    version: int
    created_revision: int
    segments: tuple[tuple[int, int], ...]
    """The group index and the row count of each segment."""
    state: Literal["storing", "validating", "discarded"] = "storing"
    encoding_ids: tuple[str, ...] = ()
    validations: tuple[Validation, ...] = ()
    rejection: str | None = None
    """Why the upload is invalid, if it was discarded for that."""

    @functools.cached_property
    def upload_id(self) -> str:
        return compute_upload_id(self.holder, self.upload.name, self.version)

    @property
    def minimums(self) -> HolderMinimums:
        return self.upload.minimums

    @property
    def is_complete(self) -> bool:
        """Whether the seal waits for it."""
        return self.state == "validating" or (self.state == "storing" and bool(self.encoding_ids))

    def format_key(self) -> str:
        return format_data_prefix(self.upload.job_id, "staging/") + self.staging_id

    def format_record_name(self) -> str:
        """Return the name of the workers' copy. It changes with the commit, and when segments are stored again."""
        token = compute_token() if self.state == "storing" else compute_token(*self.encoding_ids)
        suffix = f"{self.upload_id}-{self.staging_id}-{token}"
        return format_object_name(self.upload.job_id, "staging", suffix)

    def format_segment_key(self, index: int) -> str:
        return f"{self.staging_id}{index:016x}"

    def format_staged_name(self, layout: ShareLayout, index: int, encoding_id: str) -> str:
        byte_count = get_staged_format(layout, self.segments[index][1], encoding_id).byte_count
        key = self.format_segment_key(index)
        return format_staged_name(self.upload.job_id, self.holder, byte_count, key, encoding_id)

    def get_task_key(self, validation: Validation) -> TaskKey:
        return TaskKey(self.upload.job_id, 0, "validate", validation.number)

    def list_validated_segments(self, layout: ShareLayout) -> tuple[Segment, ...]:
        """Return the segments under the names that the validations give them."""
        upload, segment_row_count = self.upload, self.segments[0][1]
        prefixes = iterate_segment_prefixes(
            upload.job_id, layout, segment_row_count, self.holder, self.upload_id, upload.fingerprint, upload.row_count
        )
        return tuple(
            Segment(prefix + self.staging_id + compute_token(encoding_id)[STAGING_ID_LENGTH:], *segment)
            for prefix, encoding_id, segment in zip(prefixes, self.encoding_ids, self.segments, strict=True)
        )


def parse_staging_id(name: str) -> str:
    """Return the staging id in the name of a staged or validated segment, or of the staging's record."""
    return name.split("-")[-2 if is_staged_name(name) or "/staging-" in name else -1][:STAGING_ID_LENGTH]


def discard_staging(staging: Staging, rejection: str | None = None) -> dict[str, object | None]:
    """Return the write that ends `staging` without a manifest. A complete one has copies, so it needs a tombstone."""
    if not staging.is_complete:
        return {staging.format_key(): None}
    discarded = msgspec.structs.replace(staging, state="discarded", segments=(), validations=(), rejection=rejection)
    return {staging.format_key(): discarded}
