"""An administrator and several holders that use the production client, and check every answer that they get."""

import asyncio
import contextlib
import functools
import re
from collections import Counter, deque
from datetime import UTC, datetime

import numpy as np

from coded_kmeans.api.records import JobRecord
from coded_kmeans.api.upload_requests import UploadReceipt
from coded_kmeans.client.async_client import AsyncClient
from coded_kmeans.client.job_file import JobSpec
from coded_kmeans.coordinator.state.catalog import JOB_PREFIX
from coded_kmeans.errors import InvalidInputError, NotFoundError, PermissionDeniedError, RefusedError, UnavailableError
from coded_kmeans.lloyd.reference import Reference
from coded_kmeans.net.interface import Identity
from coded_kmeans.net.peer_certificates import compute_identity_revocation_id
from tests.simulation.cluster import RETENTION_SECONDS
from tests.simulation.defects import current_defect
from tests.simulation.invariants import list_last_commit_objects, list_leaks, list_storage_differences, read_manifests

POLL_SECONDS = 0.5
PAUSE_REPORT_TIMEOUT_SECONDS = 10.0
CONVERGENCE_TIMEOUT_SECONDS = 30.0


async def call_until_answered(operation, *arguments, **options):
    while True:
        with contextlib.suppress(UnavailableError):
            return await operation(*arguments, **options)
        await asyncio.sleep(POLL_SECONDS)


async def wait_until(condition):
    while not condition():
        await asyncio.sleep(0.1)


class Workload:
    """One job. Its attributes are what the users remember when their processes are killed.

    Each of `scenario.other_jobs` has a workload with its own clients, whose `parent` is this one.
    """

    def __init__(self, cluster, scenario, parent=None):
        self._root = parent or self
        self._cluster, self._scenario, self._scheduler = cluster, scenario, cluster.scheduler
        self._random = cluster.scheduler.random
        self.injector = None
        self.job_id = None
        self.step = "create the job"
        self.is_finished = self._has_results = False
        self.withdrawal_counts = Counter()
        self._created_at = None
        self._revoked_workers = set()
        """Those that were revoked before the job's creation began."""
        self._is_acknowledged = {}
        """The final outcome, by upload name. False for a refused or withdrawn upload."""
        self._withdrawal_states = {}
        """By upload name: `requested`, and then `withdrawn` unless it is refused."""
        self._rejected_names = set()
        """The uploads whose version with a defect has been refused."""
        self._committed_iteration = 0
        self._shown_uploads = Counter()
        """By holder and row count, because a holder does not see the names of the others' uploads."""
        self._finished_holders = set()
        self._admin_operations = deque()
        self._is_admin_idle = True
        self._timeout_seconds = self._random.choice([5.0, 60.0]) if scenario.mode == "faults" else 60.0
        names = sorted({upload.holder for upload in scenario.uploads})
        self.holders = [cluster.add_machine("holder", name, self._run_holder) for name in names]
        cluster.add_machine("admin", f"admin-{names[0]}" if parent else "admin", self._run_admin)
        self._others = [Workload(cluster, each, self) for each in scenario.other_jobs]

    def is_deleting(self, job_id):
        """The root's deletion may be one by retention, which applies to all jobs."""
        return any(
            each.step == "delete the job" for each in (self, *self._others) if each is self or each.job_id == job_id
        )

    def describe_steps(self):
        return ", ".join(repr(each.step) for each in (self, *self._others) if not each.is_finished)

    def request_revocation(self, worker_index):
        self._admin_operations.append(functools.partial(self._revoke_worker, worker_index))

    def request_replacement(self, worker_index, is_required=False):
        self._admin_operations.append(functools.partial(self._replace_worker, worker_index, is_required))

    def request_cancellation(self):
        self._admin_operations.append(self._cancel_job)

    def expect_pause(self, group_index, end_fault):
        self._admin_operations.append(functools.partial(self._wait_for_pause, group_index, end_fault))

    def _create_client(self, machine, network):
        return AsyncClient(self._cluster.config, network, machine.host.encode(), self._timeout_seconds)

    def _read_job(self):
        return self._cluster.read_record(JOB_PREFIX + str(self.job_id), JobRecord)

    def _has_job_ended(self):
        job = self._read_job()
        assert job.state != "failed" or not job.row_count, f"the job failed: {job.reason}"
        return job.state in ("succeeded", "failed")

    def _list_manifest_names(self):
        return [manifest.name for manifest in read_manifests(self._cluster, self.job_id)]

    def _find_listed_names(self, status, holder, change_count):
        """Return the uploads' names. They must equal the manifests at some time after `change_count` changes."""
        uploads = {upload.name: upload for upload in self._scenario.uploads}
        history = [[each.name for each in manifests] for manifests in self._cluster.previous_manifests[self.job_id]]
        candidates = [*history[change_count:], self._list_manifest_names()]
        lacks_quorum = re.search(
            "too few workers have stored|responsive workers|that can store shares", status.reason or ""
        )
        if lacks_quorum and status.state != "open" and status.sealed_at is None:
            candidates += reversed(history[:change_count])  # A closed job may omit uploads that no response has shown.
        for names in candidates:
            if list(status.uploads) == [
                UploadReceipt(each.holder, each.name if holder in (None, each.holder) else "", len(each.rows))
                for each in map(uploads.get, names)
            ]:
                return names
        raise AssertionError(f"{status} differs from the manifests {candidates}")

    def _count_uploads(self, names):
        return Counter((each.holder, len(each.rows)) for each in self._scenario.uploads if each.name in names)

    async def _get_status(self, client, holder=None):
        """Check that the status includes every acknowledgement and commit that any client saw before the request."""
        acknowledged_names = {name for name, is_acknowledged in self._is_acknowledged.items() if is_acknowledged}
        earlier_outcomes, change_count = dict(self._is_acknowledged), len(self._cluster.previous_manifests[self.job_id])
        committed_iteration, shown_uploads = self._committed_iteration, self._shown_uploads.copy()
        status = await call_until_answered(client.get_status, self.job_id)
        assert status.committed_iteration >= committed_iteration, f"{status} precedes iteration {committed_iteration}"
        self._committed_iteration = max(self._committed_iteration, status.committed_iteration)
        names = self._find_listed_names(status, holder, change_count)
        listed_uploads, withdrawn_uploads = self._count_uploads(names), self._count_uploads(self._withdrawal_states)
        assert shown_uploads <= listed_uploads + withdrawn_uploads, f"{status} lacks one of {shown_uploads}"
        self._shown_uploads |= listed_uploads
        assert len(set(names)) == len(names) and acknowledged_names <= set(names), f"{status}: {acknowledged_names}"
        for name in names:  # The status may precede a withdrawal that ended during the request.
            outcomes = earlier_outcomes if name in self._withdrawal_states else self._is_acknowledged
            assert outcomes.get(name, True), f"{status} includes the refused or withdrawn upload {name}"
        assert status.row_count == sum(len(upload.rows) for upload in self._scenario.uploads if upload.name in names)
        assert status.state != "paused" or self._scenario.mode != "rotation", f"S paused workers caused {status}"
        return status

    async def _upload_with_defect(self, machine, network, upload):
        await asyncio.sleep(self._created_at + upload.start_seconds - self._scheduler.now)
        current_defect.set(upload.defect)
        async with self._create_client(machine, network) as client:
            try:
                assert not await self._send_upload(client, upload), f"{upload} was acknowledged with its defect"
            except InvalidInputError as error:
                assert "failed its validation" in str(error), error
                self._cluster.log_event(f"{upload.name} is invalid: {error}")
        current_defect.set(None)
        self._rejected_names.add(upload.name)

    async def _upload_rows(self, client, upload):
        await asyncio.sleep(self._created_at + upload.start_seconds - self._scheduler.now)
        name = upload.name
        if upload.withdrawal_seconds is not None and name not in self._is_acknowledged:
            await self._upload_and_withdraw(client, upload)
        if self._is_acknowledged.get(name) is not False:
            self._is_acknowledged[name] = await self._send_upload(client, upload)

    async def _upload_and_withdraw(self, client, upload):
        """Record the final outcome, unless the upload is to be repeated."""
        name, states = upload.name, self._withdrawal_states
        if name not in states:
            if not await self._send_upload(client, upload):
                self._is_acknowledged[name] = False
                return
            await asyncio.sleep(self._created_at + upload.withdrawal_seconds - self._scheduler.now)
            assert name in self._list_manifest_names(), f"{name} is missing before its withdrawal"
            states[name] = "requested"
        if states[name] == "requested":
            try:
                with contextlib.suppress(NotFoundError):  # An earlier request has taken effect.
                    await call_until_answered(client.withdraw_upload, self.job_id, name)
            except RefusedError as error:
                self._cluster.log_event(f"the withdrawal of {name} was refused: {error}")
                assert not self._read_job().accepts_uploads, f"an open job refused the withdrawal of {name}"
                self.withdrawal_counts["refused"] += 1
                self._is_acknowledged[name] = True
                return
            self._cluster.log_event(f"{name} was withdrawn")
            assert name not in self._list_manifest_names(), f"{name} has a manifest after its withdrawal"
            self.withdrawal_counts["withdrawn"] += 1
            states[name] = "withdrawn"
        if not upload.is_repeated_after_withdrawal:
            self._is_acknowledged[name] = False

    async def _send_upload(self, client, upload):
        """Return whether it was acknowledged."""
        try:
            receipt = await call_until_answered(
                client.upload, self.job_id, upload.rows, name=upload.name, allow_duplicate=True
            )
        except RefusedError as error:
            self._cluster.log_event(f"{upload.name} was refused: {error}")
            assert upload.name not in self._is_acknowledged, f"{upload.name} was refused after its acknowledgement"
            return False
        self._cluster.log_event(f"{upload.name} was acknowledged")
        assert (receipt.holder, receipt.name, receipt.row_count) == (upload.holder, upload.name, len(upload.rows))
        return True

    async def _check_iteration(self, client, uploads, iteration):
        try:
            result = await call_until_answered(client.download, self.job_id, iteration=iteration)
        except PermissionDeniedError:
            assert not any(self._is_acknowledged[each.name] for each in uploads), "a holder of the job was refused"
            return
        assert any(self._is_acknowledged[each.name] for each in uploads), "a holder without an upload read a result"
        names = self._list_manifest_names()
        parameters, holder_chunks = self._read_job().parameters, {}
        for upload in self._scenario.uploads:
            if upload.name in names:
                holder_chunks.setdefault(upload.holder, []).append(upload.rows)
        reference = Reference(parameters, self._scenario.initial_centers, holder_count=len(holder_chunks))
        for number in range(1, iteration + 1):
            totals = np.array([reference.compute_totals(np.concatenate(each)) for each in holder_chunks.values()])
            reference.update(totals.sum(axis=0), totals[:, :, -1] if number == parameters.iteration_count else None)
        assert result.iteration == iteration
        np.testing.assert_array_equal(result.quantized_centers, reference.released_quantized_centers, "wrong centers")
        expected_labels = {
            each.name: reference.assign(each.rows) for each in uploads if self._is_acknowledged[each.name]
        }
        np.testing.assert_equal(result.labels_by_upload, expected_labels, "wrong labels")

    async def _run_holder(self, machine, network):
        """A restarted holder repeats its uploads."""
        name = machine.identity.name
        if name in self._finished_holders:
            return
        uploads = [upload for upload in self._scenario.uploads if upload.holder == name]
        await wait_until(lambda: self.job_id)

        async def upload_versions(upload):
            if upload.defect and upload.name not in self._rejected_names:
                await self._upload_with_defect(machine, network, upload)
            await self._upload_rows(client, upload)

        async with self._create_client(machine, network) as client:
            await asyncio.gather(*map(upload_versions, uploads))
            checked_count, status = 0, None
            while status is None or status.state not in ("succeeded", "failed"):
                await asyncio.sleep(POLL_SECONDS)
                status = await self._get_status(client, name)
                for iteration in range(checked_count + 1, status.committed_iteration + 1):
                    await self._check_iteration(client, uploads, iteration)
                checked_count = status.committed_iteration
            await self._upload_rows(client, uploads[0])
            if checked_count > 1:
                await self._check_iteration(client, uploads, 1)
        self._finished_holders.add(name)

    async def _replace_worker(self, worker_index, is_required, client):
        """Repeat a refused replacement if it `is_required`, or if the worker is revoked and so never returns."""
        while True:
            with contextlib.suppress(RefusedError):
                await call_until_answered(client.replace_worker, worker_index)
            is_repeated = is_required or worker_index in self._cluster.revoked_workers
            if not is_repeated or worker_index not in sum(self._cluster.read_groups(), ()):
                return
            await asyncio.sleep(POLL_SECONDS)

    async def _revoke_worker(self, worker_index, client):
        revocation_id = compute_identity_revocation_id(Identity("worker", str(worker_index)))
        await call_until_answered(client.add_revocations, [revocation_id])
        self._cluster.revoked_workers.add(worker_index)

    async def _cancel_job(self, client):
        if (job := self._read_job()) and job.state == "running":
            with contextlib.suppress(RefusedError):
                await call_until_answered(client.cancel_job, self.job_id)

    async def _wait_for_pause(self, group_index, end_fault, client):
        deadline = self._scheduler.now + PAUSE_REPORT_TIMEOUT_SECONDS
        while (status := await self._get_status(client)).state not in ("paused", "succeeded"):
            assert self._scheduler.now < deadline, f"S + 1 workers are down, and the status is {status}"
            await asyncio.sleep(POLL_SECONDS)
        stored_names = self._cluster.monitor.list_quorum_objects()
        await asyncio.sleep(self._random.uniform(0, 12))
        later_status = await self._get_status(client)
        expected = status.state, status.committed_iteration
        if later_status.committed_iteration > status.committed_iteration and stored_names.issuperset(
            list_last_commit_objects(self._cluster, self.job_id, group_index)
        ):  # The group had stored its part of the next iteration before the job paused.
            iteration = status.committed_iteration + 1
            expected = "succeeded" if iteration == self._scenario.iteration_count else "paused", iteration
        actual = later_status.state, later_status.committed_iteration
        assert actual == expected, f"S + 1 workers are down, and {status} became {later_status}"
        self._scheduler.call_later(0, end_fault)

    async def _run_admin_operations(self, client):
        """Also retry a cancelled job. A cancellation whose request timed out may take effect at any later time."""
        while True:
            self._is_admin_idle = True
            await wait_until(lambda: self._admin_operations or getattr(self._read_job(), "state", "") == "cancelled")
            self._is_admin_idle = False
            if self._admin_operations:
                await self._admin_operations.popleft()(client)
            else:
                await call_until_answered(client.retry_job, self.job_id)

    async def _create_job(self, machine, client):
        scenario = self._scenario
        options = {"expected_row_count": scenario.expected_row_count} if scenario.expected_row_count else {}
        await wait_until(lambda: self._scheduler.now >= scenario.start_seconds)
        while True:
            self._revoked_workers = set(self._cluster.revoked_workers)
            cutoff = datetime.fromtimestamp(machine.get_wall_time() + scenario.seal_seconds + 0.2, UTC)
            job = JobSpec.create(
                initial_centers=scenario.initial_centers,
                lower_bounds=0,
                upper_bounds=1,
                iteration_count=scenario.iteration_count,
                precision_bits=scenario.precision_bits,
                minimum_release_size=scenario.minimum_release_size,
                cutoff=cutoff if scenario.has_cutoff else None,
                **options,
            )
            try:
                self.job_id, self._created_at = await client.create_job(job), self._scheduler.now
                return
            except (UnavailableError, RefusedError, InvalidInputError) as error:
                assert not isinstance(error, InvalidInputError) or "cutoff" in str(error), error
            await asyncio.sleep(POLL_SECONDS)

    async def _seal_job(self, client):
        """Return False if the job stays open because every upload was refused."""
        await asyncio.sleep(self._scenario.seal_seconds)
        if self._scenario.has_cutoff:
            self._cluster.on_phase("seal")
            return True
        uploads = self._scenario.uploads
        kept_names = {upload.name for upload in uploads if upload.withdrawal_seconds is None}
        await wait_until(
            lambda: kept_names.intersection(self._list_manifest_names()) or len(self._is_acknowledged) == len(uploads)
        )
        if self._read_job().row_count:
            await call_until_answered(client.seal_job, self.job_id)
        return bool(self._read_job().row_count)

    async def _wait_for_convergence(self):
        """Wait for repair and garbage collection, which have a timeout from the end of the last fault."""
        start_time, root = self._scheduler.now, self._root
        while True:
            await wait_until(lambda: self._scheduler.now > root.injector.end_time and root._is_admin_idle)
            leaks = list_leaks(self._cluster) if self is root else []
            if not (problems := list_storage_differences(self._cluster, self.job_id) + leaks):
                return
            elapsed_seconds = self._scheduler.now - max(start_time, root.injector.end_time)
            assert elapsed_seconds < CONVERGENCE_TIMEOUT_SECONDS, problems
            await asyncio.sleep(POLL_SECONDS)

    async def _delete_job(self, client):
        """Nobody repeats a deletion that has taken effect."""
        if self._scenario.is_deleted_by_retention and self._read_job().ended_at:
            for machine in self._cluster.machines:
                machine.clock_skew_seconds += 2 * RETENTION_SECONDS
            self._cluster.on_phase("delete")
            await wait_until(lambda: self._read_job() is None)
        while self._read_job():
            with contextlib.suppress(UnavailableError):
                await client.delete_job(self.job_id)

    async def _run_job(self, machine, client):
        await self._create_job(machine, client)
        self.step = "seal the job"
        if await self._seal_job(client):
            self.step = "run the job"
            await wait_until(self._has_job_ended)
            self.step = "download the results"
            await wait_until(lambda: len(self._finished_holders) == len(self.holders))
            await self._get_status(client)
        else:
            self._finished_holders.update(holder.identity.name for holder in self.holders)
            for holder in self.holders:
                self._scheduler.call_later(0, holder.kill)
        receivers = self._revoked_workers & self._cluster.monitor.workers_by_job[self.job_id]
        assert not receivers, f"revoked workers {receivers} received objects of a later job"
        self._has_results, root = True, self._root
        if root.injector.has_role_faults:  # No disk converges during a permanent one.
            await wait_until(lambda: all(each._has_results for each in (root, *root._others)))
            root.injector.end_permanent_faults()
        if self is root:
            await wait_until(lambda: all(each.is_finished for each in self._others))
            self.injector.end_permanent_faults()
        if self._read_job().state == "succeeded":
            self.step = "repair and collect garbage"
            await self._wait_for_convergence()
        self.step = "delete the job"
        await self._delete_job(client)
        await self._wait_for_convergence()

    async def _run_admin(self, machine, network):
        async with self._create_client(machine, network) as client, asyncio.TaskGroup() as tasks:
            operations = tasks.create_task(self._run_admin_operations(client))
            await self._run_job(machine, client)
            operations.cancel()
        self.is_finished = True
