"""Copies the records that cannot be recomputed to the workers, from which `recovery` reads them back."""

import asyncio
import weakref
from collections.abc import Iterator, Sequence
from typing import TypeAlias

from msgspec.structs import replace

from coded_kmeans.api.control import StoreRecord
from coded_kmeans.api.records import (
    Seal,
    encode_record,
    format_commit_name,
    format_job_name,
    format_manifest_name,
    format_placement_name,
    format_revocation_name,
    format_tombstone_name,
)
from coded_kmeans.coordinator.context import Context
from coded_kmeans.coordinator.state.catalog import Placement
from coded_kmeans.coordinator.state.cluster.registry import WorkerLink
from coded_kmeans.coordinator.state.progress import JobProgress
from coded_kmeans.mpc.runtime.messages import build_mask, iterate_mask

RESEND_SECONDS = 5.0
MAXIMUM_RECORD_BACKLOG_BYTES = 2**20
COPY_TIMEOUT_SECONDS = 2.0
COPY_POLL_SECONDS = 0.05

ManifestSelection: TypeAlias = Sequence[tuple[str, str]] | None
"""Holder and name of the manifests of an open job. None selects all."""


def iterate_job_records(progress: JobProgress, selection: ManifestSelection = None) -> Iterator[tuple[str, object]]:
    """Yield the object name and the content of each record that workers should hold."""
    job = progress.job
    if job.state != "succeeded":
        yield format_job_name(job.job_id, job.state_version), job
    if job.sealed_at is None:
        selected = progress.manifests if selection is None else map(progress.index.by_name.get, selection)
        yield from ((format_manifest_name(job.job_id, each), each) for each in selected if each)
    else:
        sealed_job = replace(
            job,
            state="running",
            committed_iteration=0,
            ended_at=None,
            reason=None,
            state_version=0,
            suspect_sequences=(),
        )
        yield format_commit_name(job.job_id, 0), Seal(sealed_job, progress.manifests)
        yield from ((format_commit_name(job.job_id, commit.iteration), commit) for commit in progress.commits)


def has_durable_records(context: Context, progress: JobProgress) -> bool:
    """Return whether Q workers of one group hold every record of the job."""
    locations = -1
    for name, _ in iterate_job_records(progress):
        locations &= context.registry.location_masks.get(name, 0)
    groups = context.view.placement.groups
    return any((locations & build_mask(members)).bit_count() >= context.cluster.group.quorum for members in groups)


class RecordPublisher:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._loop = asyncio.get_running_loop()
        self._resend_times: weakref.WeakKeyDictionary[WorkerLink, dict[str, float]] = weakref.WeakKeyDictionary()

    def _iterate_records(self, job_id: str | None, selection: ManifestSelection) -> Iterator[tuple[str, object]]:
        """Yield the revocations, the placement, and the records of `job_id` or, if it is None, of every job."""
        view = self._context.view
        if not view.is_reconciled:
            return
        yield from ((format_revocation_name(each), True) for each in view.revocation_ids)
        if view.placement != Placement.create_initial(self._context.cluster):
            yield format_placement_name(len(view.placement.spare_workers)), view.placement
        for each in [*reversed(view.jobs), *view.tombstones] if job_id is None else [job_id]:
            if each in view.tombstones:
                yield format_tombstone_name(each), each
            elif progress := view.jobs.get(each):
                yield from iterate_job_records(progress, selection)

    def _get_verified_mask(self, workers: int) -> int:
        return workers & ~build_mask(self._context.view.generation.unverified_workers)

    def publish_records(self, workers: int, job_id: str | None = None, selection: ManifestSelection = None) -> None:
        """Send the records that the workers in the mask `workers` lack."""
        registry, now, workers = self._context.registry, self._loop.time(), self._get_verified_mask(workers)
        for link, times in self._resend_times.items():
            for name in [name for name, time in times.items() if time <= now or name in link.objects]:
                del times[name]
        for name, record in self._iterate_records(job_id, selection):
            payload = b""
            for index in iterate_mask(workers & ~registry.location_masks.get(name, 0)):
                link = registry.links[index]
                times = self._resend_times.setdefault(link, {})
                if name not in times and link.connection.queued_bytes < MAXIMUM_RECORD_BACKLOG_BYTES:
                    payload = payload or encode_record(record)
                    link.send(StoreRecord(name), payload)
                    times[name] = now + RESEND_SECONDS

    async def wait_for_copies(self, job_id: str, selection: ManifestSelection = None) -> bool:
        """Wait until, in each group, Q workers or all responsive ones hold the job's and the cluster's records.

        Return False after COPY_TIMEOUT_SECONDS.
        """
        context, deadline = self._context, self._loop.time() + COPY_TIMEOUT_SECONDS
        await context.view.refresh()
        names = {name for name, _ in self._iterate_records(job_id, selection)}
        while context.view.is_reconciled:
            # A record that is no longer listed has been superseded, for example a manifest by the seal.
            if not names <= (current_names := {name for name, _ in self._iterate_records(job_id, selection)}):
                names = current_names
            locations, pending_workers = self._get_verified_mask(-1), 0
            for name in names:
                locations &= context.registry.location_masks.get(name, 0)
            for members in context.view.placement.groups:
                responsive = context.registry.get_responsive_mask(members)
                if (locations & build_mask(members)).bit_count() < context.cluster.group.quorum:
                    pending_workers |= responsive if responsive & ~locations else 0
            if not names or not pending_workers:
                return True
            if self._loop.time() > deadline:
                break
            self.publish_records(pending_workers, job_id, selection)
            await context.registry.changed.wait(COPY_POLL_SECONDS)
            await asyncio.sleep(COPY_POLL_SECONDS / 10)  # Batches the inventory changes of a large group.
        return False
