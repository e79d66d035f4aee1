"""Keeps responses from reporting anything that a loss of the metadata store could undo.

A change is confirmed once Q workers of each group have stored its records. While fewer are up, a read may show a state
that 2 S + 1 of each group have stored: after the loss of S disks, any Q workers still include one of them.
"""

import asyncio
import dataclasses
import functools
import operator
from collections.abc import Callable
from typing import Literal, TypeAlias

from msgspec.structs import replace

from coded_kmeans.api.objects import parse_object_name
from coded_kmeans.api.record_versions import RecordVersion
from coded_kmeans.api.records import (
    CLUSTER_SCOPE,
    JobRecord,
    Manifest,
    compute_digest,
    decode_record,
    encode_record,
)
from coded_kmeans.coordinator.context import Context
from coded_kmeans.coordinator.recovery.record_copies import RecordPublisher
from coded_kmeans.coordinator.state.catalog import GENERATION_KEY, REPORTED_PREFIX, TOMBSTONE_PREFIX
from coded_kmeans.coordinator.state.progress import JobProgress
from coded_kmeans.coordinator.state.uploads.staging import Staging
from coded_kmeans.coordinator.state.view import Session
from coded_kmeans.coordinator.waiting import wait_until
from coded_kmeans.errors import UnavailableError
from coded_kmeans.mpc.runtime.messages import build_bitmap

COPY_TIMEOUT_SECONDS = 2.0
"""Without a further copy. A request that needs new generations would otherwise never finish on slow workers."""
COPY_POLL_SECONDS = 0.05
MAXIMUM_POLL_GAP_SECONDS = 2 * COPY_POLL_SECONDS
"""A longer poll means that the coordinator was busy or paused, which says nothing about the workers."""
REPORTED_DELETIONS_KEY = REPORTED_PREFIX + "deletions"
"""The revision up to which every tombstone has been on 2 S + 1 workers of each group."""

_REMOVAL_KINDS = ("tombstone", "revocation")

EarlierUploads: TypeAlias = Literal["never", "if_closed", "always"]
"""When a read may omit unconfirmed changes of the uploads. No holder can withdraw those of a closed job."""
_Position: TypeAlias = tuple[int, int, bool, int]
_Uploads: TypeAlias = tuple[tuple[Manifest, ...], tuple[Staging, ...]]


def _get_position(job: JobRecord) -> _Position:
    """Within a generation, it increases with every change that has a record on the workers."""
    return job.state_version, job.upload_count, job.sealed_at is not None, job.committed_iteration


def _count_upload_changes(job: JobRecord) -> tuple[int, int, int]:
    """Within a generation, it increases with every acknowledgement and withdrawal."""
    return job.upload_count, len(job.withdrawals), job.row_count


def _append_checksum(data: bytes) -> bytes:
    """The workers have no copy of a value under REPORTED_PREFIX that would reveal its damage."""
    return data + b":" + compute_digest(data).encode()


class Confirmation:
    def __init__(self, context: Context, publisher: RecordPublisher) -> None:
        self._context, self._publisher = context, publisher
        self._loop = asyncio.get_running_loop()
        self._reported_positions: dict[str, tuple[Session, _Position]] = {}
        """By job id, the view's `session` and a lower bound of the position under REPORTED_PREFIX."""
        self._reported_uploads: dict[str, dict[tuple[int, ...], _Uploads]] = {}
        """By job id and `_get_uploads_key`, those of the durable states that REPORTED_PREFIX may hold."""
        self._reported_deletions = 0, 0
        """The view's `reset_count`, and a value that REPORTED_DELETIONS_KEY has had."""

    def _get_responsive_workers(self) -> int:
        return self._context.registry.get_responsive_bitmap(list(self._context.registry.links))

    async def _wait_for_copies(
        self, scope: str, get_required_count: Callable[[], int]
    ) -> tuple[JobProgress | None, int]:
        """Return a state of `scope` that the view has had since the call, and its number of copies in each group."""
        view, publisher, highest_count, idle_seconds = self._context.view, self._publisher, 0, 0.0
        progress, records = view.stored_jobs.get(scope), publisher.table.get_records(scope)
        while (count := publisher.count_copies(scope, records)) < self._context.cluster.group.quorum:
            if count > highest_count:
                highest_count, idle_seconds = count, 0.0
            if count >= get_required_count() or idle_seconds > COPY_TIMEOUT_SECONDS:
                break
            workers, poll_time = self._get_responsive_workers(), self._loop.time()
            publisher.publish_records(workers, [CLUSTER_SCOPE])
            if scope != CLUSTER_SCOPE:  # An absent spare stays trusted, so it must hold no unconfirmed change of a job.
                workers &= ~build_bitmap(view.placement.spare_workers)
            publisher.publish_pending_records(workers, scope)
            await self._context.registry.changed.wait(COPY_POLL_SECONDS)
            await asyncio.sleep(COPY_POLL_SECONDS / 10)  # Batches the inventory changes of a large group.
            idle_seconds += min(self._loop.time() - poll_time, MAXIMUM_POLL_GAP_SECONDS)
            # A record that is no longer listed has been superseded, for example a manifest by the seal.
            current = publisher.table.get_records(scope)
            if not publisher.list_pending_versions(scope, records) <= current.keys():
                progress, records = view.stored_jobs.get(scope), current
        return progress, count

    def _create_error(self, scope: str, count: int) -> UnavailableError:
        subject = "the cluster" if scope == CLUSTER_SCOPE else f"job {scope}"
        return UnavailableError(
            f"too few workers have stored the latest change of {subject}: "
            f"{count} in one of the groups, and {self._context.cluster.group.quorum} of each are needed"
        )

    async def confirm_change(self, scope: str) -> None:
        """Raise UnavailableError unless Q workers of each group have stored the records of a job or of the cluster."""
        quorum = self._context.cluster.group.quorum
        await self._context.view.refresh()
        progress, count = await self._wait_for_copies(scope, lambda: quorum)
        if count < quorum:
            raise self._create_error(scope, count)
        if progress:
            await self._record_report(progress, is_creation=not any(_get_position(progress.job)))

    async def confirm_removal(self, scope: str) -> None:
        """Confirm a job's deletion, or with CLUSTER_SCOPE the revocations, also in the groups of a target shape.

        Those groups may be in effect already. Any quorum of them then has a worker with the later configuration.
        """
        context, publisher, table = self._context, self._publisher, self._publisher.table
        await self.confirm_change(scope)
        if not (target := context.cluster.target_shape):
            return
        versions = [each for each in table.get_records(scope) if parse_object_name(each.name)[1] in _REMOVAL_KINDS]
        quorum = target.group_size - target.fault_threshold

        def has_copies() -> bool:
            publisher.publish_records(context.registry.get_responsive_bitmap(target.members), [CLUSTER_SCOPE, scope])
            replicas = functools.reduce(operator.and_, map(table.get_replicas, versions), -1)
            return all((replicas & build_bitmap(members)).bit_count() >= quorum for members in target.groups)

        if not await wait_until(has_copies, COPY_TIMEOUT_SECONDS):
            raise UnavailableError(
                f"configuration {context.cluster.configuration_number} moves the cluster to new groups, and fewer than "
                f"{quorum} workers of one of them have stored the change; start them, or abandon the reconfiguration"
            )

    async def confirm_name_usage(self, name: str, new_job_id: str) -> None:
        """Confirm the changes that decide whether another open job has `name`. Refresh the view before the call.

        They include all deletions, because a deleted job's name is unknown.
        """
        view, publisher = self._context.view, self._publisher
        job_ids = [job_id for job_id, each in view.jobs.items() if each.job.name == name]
        for job_id in sorted({*job_ids, *view.tombstones} - {new_job_id}):
            if publisher.count_copies(job_id, publisher.table.get_records(job_id)) < self._context.cluster.group.quorum:
                await self.confirm_change(job_id)

    async def check_durable_deletions(self, job_id: str | None = None) -> None:
        """Raise UnavailableError unless a read may omit the deleted jobs, or only `job_id` if that one is deleted."""
        context = self._context
        await context.view.refresh()
        job_ids = context.view.tombstones.keys() & {job_id} if job_id else context.view.tombstones
        for each in sorted(job_ids):
            if not self._publisher.has_durable_deletion(each) and not await self._is_deletion_reported(each):
                _, count = await self._wait_for_copies(each, lambda: context.read_quorum)
                if count < context.read_quorum:
                    raise UnavailableError(
                        f"the deletion of job {each} is unconfirmed: {count} workers of a group have stored it, "
                        f"and {context.read_quorum} are needed; other jobs can still be read by their ids"
                    )

    async def _is_deletion_reported(self, job_id: str) -> bool:
        """Return whether a coordinator has seen the tombstone's copies. This one may reach only some groups."""
        view = self._context.view
        if (revision := view.tombstones.get(job_id)) is None:
            return False
        if self._reported_deletions < (view.reset_count, revision):
            reset_count, entry = view.reset_count, await self._context.catalog.store.get(REPORTED_DELETIONS_KEY)
            data = entry.value.rpartition(b":")[0] if entry else b""
            is_intact = entry is not None and entry.value == _append_checksum(data)
            self._reported_deletions = reset_count, int(data) if is_intact else 0
        return self._reported_deletions >= (view.reset_count, revision)

    async def _report_deletions(self) -> None:
        view = self._context.view
        reset_count, conditions = view.reset_count, {GENERATION_KEY: view.generation_revision}
        revisions = {
            key: each for key, each in view.tombstones.items() if (reset_count, each) > self._reported_deletions
        }
        if revisions and all(map(self._publisher.has_durable_deletion, revisions)):
            revision = max(revisions.values())
            values = {REPORTED_DELETIONS_KEY: _append_checksum(b"%d" % revision)}
            if await self._context.catalog.store.transact(conditions, values):
                self._reported_deletions = reset_count, revision

    async def confirm_generation(self) -> None:
        """Raise UnavailableError unless Q workers of each group hold the generation and the placement."""
        publisher = self._publisher
        records = {
            version: record
            for version, record in publisher.table.get_records(CLUSTER_SCOPE).items()
            if parse_object_name(version.name)[1] in ("generation", "placement")
        }
        if publisher.count_copies(CLUSTER_SCOPE, records) < self._context.cluster.group.quorum:
            await self.confirm_change(CLUSTER_SCOPE)

    def _count_attainable_copies(self) -> int:
        context = self._context
        responsive_count = min(context.count_members(self._get_responsive_workers()))
        counts = context.cluster.group.quorum, context.read_quorum, 0
        return next(count for count in counts if count <= responsive_count)

    def _list_uncopied_stagings(self, progress: JobProgress) -> list[Staging]:
        """Return the complete uploads that a loss of the store could remove. A closing is shown only with them."""
        job, stagings = progress.job, []
        for staging in progress.awaited_stagings:
            version = RecordVersion(staging.format_record_name(), "")
            if self._publisher.count_copies(job.job_id, {version: staging}) < self._context.read_quorum:
                stagings.append(staging)
        return stagings

    async def copy_complete_uploads(self, job_id: str) -> None:
        """Send their records now: the owner of a group's lease may be cut off, and the cutoff allows no repetition."""
        if (progress := self._context.view.jobs.get(job_id)) and self._list_uncopied_stagings(progress):
            await self._wait_for_copies(job_id, lambda: min(self._count_attainable_copies(), self._context.read_quorum))

    async def get_durable_progress(
        self, progress: JobProgress, earlier_uploads: EarlierUploads = "never"
    ) -> JobProgress:
        """Return the latest state of the job that a read may show. `progress` must be from a refreshed view."""
        if self._list_uncopied_stagings(progress):
            await self.copy_complete_uploads(progress.job.job_id)
            progress = self._context.view.jobs.get(progress.job.job_id, progress)
        progress = await self._select_durable_state(progress, earlier_uploads)
        if uncopied := self._list_uncopied_stagings(progress):
            stagings = (replace(each, state="storing") if each in uncopied else each for each in progress.stagings)
            return dataclasses.replace(progress, stagings=tuple(stagings))
        return progress

    async def _select_durable_state(self, progress: JobProgress, earlier_uploads: EarlierUploads) -> JobProgress:
        context, job_id = self._context, progress.job.job_id
        if self._is_reported(progress.job):
            self._record_uploads(progress)
            return progress
        latest, count = await self._wait_for_copies(job_id, self._count_attainable_copies)
        if not latest:
            raise UnavailableError(f"job {job_id} changed while it was being read")
        if count >= context.read_quorum:
            await self._record_report(latest)
            return latest
        if isinstance(job := (await self._read_report(job_id))[0], JobRecord):
            if _get_position(job) >= _get_position(latest.job):
                return latest
            has_same_uploads = _count_upload_changes(job) == _count_upload_changes(latest.job)
            allows_earlier_uploads = earlier_uploads == "always" or (earlier_uploads == "if_closed" and job.is_closed)
            recorded = self._reported_uploads.get(job_id, {}) if allows_earlier_uploads else {}
            key = self._get_uploads_key(job)
            if has_same_uploads or key in recorded:
                manifests, stagings = (latest.manifests, latest.stagings) if has_same_uploads else recorded[key]
                job = replace(job, reason=job.reason or str(self._create_error(job_id, count)))
                commits = latest.commits[: job.committed_iteration]
                results = latest.results if len(commits) == len(latest.commits) and job.sealed_at else {}
                count = latest.completed_row_passes if job.sealed_at else 0
                progress = JobProgress(latest.cluster, job, 0, manifests, commits, results, stagings)
                return dataclasses.replace(progress, latest_row_pass_count=count, transfers=latest.transfers)
        raise self._create_error(job_id, count)

    async def _read_report(self, job_id: str) -> tuple[JobRecord | bool | None, int]:
        """Return the value under REPORTED_PREFIX, or None if it is missing or damaged, and its revision."""
        if (entry := await self._context.catalog.store.get(REPORTED_PREFIX + job_id)) is None:
            return None, 0
        if entry.value == encode_record(False):
            return False, entry.revision
        data = entry.value.rpartition(b":")[0]
        return decode_record(data, JobRecord) if entry.value == _append_checksum(data) else None, entry.revision

    async def is_creation_pending(self, job: JobRecord) -> bool:
        """Return whether no response has shown `job`, and none may show it now."""
        records = self._publisher.table.get_records(job.job_id)
        if self._is_reported(job) or self._publisher.count_copies(job.job_id, records) >= self._context.read_quorum:
            return False
        return (await self._read_report(job.job_id))[0] is False

    async def check_durable(self, job_id: str) -> None:
        """Raise UnavailableError unless a read may show the job's latest state, as a refusal does."""
        await self._context.view.refresh()
        if progress := self._context.view.jobs.get(job_id):
            durable = await self.get_durable_progress(progress)
            if _get_position(durable.job) < _get_position(progress.job):
                records = self._publisher.table.get_records(job_id)
                raise self._create_error(job_id, self._publisher.count_copies(job_id, records))
        else:
            await self.check_durable_deletions(job_id)

    async def report_durable_jobs(self) -> None:
        """Record the states to show during an outage of workers, or on a coordinator that cannot reach a group."""
        context, publisher = self._context, self._publisher
        others = [record for index, record in context.view.coordinators.items() if index != context.index]
        is_partitioned = any(len(record.reachable_groups) < context.cluster.group_count for record in others)
        for job_id in self._reported_uploads.keys() & context.view.tombstones.keys():
            del self._reported_uploads[job_id]
        if not is_partitioned and not context.view.is_reconciled:
            return
        await self._report_deletions()
        for job_id in list(context.view.jobs):
            progress = context.view.jobs.get(job_id)
            if not progress or (progress.job.state == "succeeded" and not is_partitioned):
                continue
            if self._is_reported(progress.job):
                self._record_uploads(progress)
            elif publisher.count_copies(job_id, publisher.table.get_records(job_id)) >= context.cluster.group.quorum:
                await self._record_report(progress)

    def _is_reported(self, job: JobRecord) -> bool:
        session, position = self._reported_positions.get(job.job_id, (None, ()))
        return session == self._context.view.session and position >= _get_position(job)

    def _get_uploads_key(self, job: JobRecord) -> tuple[int, ...]:
        return self._context.view.reset_count, *_count_upload_changes(job)

    def _record_uploads(self, progress: JobProgress, is_reported: bool = True) -> None:
        """Keep the uploads of a durable state. Once it `is_reported`, no response shows earlier ones."""
        key, uploads = self._get_uploads_key(progress.job), self._reported_uploads.setdefault(progress.job.job_id, {})
        if progress.job.sealed_at is None:
            uploads[key] = progress.manifests, progress.stagings
        for earlier_key in [each for each in uploads if is_reported and each < key]:
            del uploads[earlier_key]

    async def _record_report(self, progress: JobProgress, is_creation: bool = False) -> None:
        """Store the latest state that a response may have shown, so that no coordinator shows an earlier one.

        A creation writes False under REPORTED_PREFIX at the job's revision. So with `is_creation`, the first
        transaction needs no read.
        """
        catalog, view, job = self._context.catalog, self._context.view, progress.job
        key, reset_count = REPORTED_PREFIX + job.job_id, view.reset_count
        while not self._is_reported(job) and job.job_id in view.jobs and view.reset_count == reset_count:
            self._record_uploads(progress, is_reported=False)  # The transaction may succeed without a response.
            session, conditions = (
                view.session,
                {GENERATION_KEY: view.generation_revision, TOMBSTONE_PREFIX + job.job_id: 0},
            )
            stored, conditions[key] = (False, progress.revision) if is_creation else await self._read_report(job.job_id)
            is_stored = isinstance(stored, JobRecord) and _get_position(stored) >= _get_position(job)
            # No view contains the key, so the transaction omits VERSION_KEY.
            if is_stored or await catalog.store.transact(conditions, {key: _append_checksum(encode_record(job))}):
                self._reported_positions[job.job_id] = session, _get_position(job)
                if view.reset_count == reset_count:
                    self._record_uploads(progress)
                return
            is_creation = False
            await view.refresh()
