"""Moves a running cluster to a requested configuration, one signed configuration at a time.

The command keeps no state of its own. Each step follows from the request, the latest configuration and a coordinator's
status, so a repetition continues an interrupted change, and another request replaces it.
"""

import asyncio
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from pathlib import Path

from coded_kmeans.api.config import ClusterConfig
from coded_kmeans.api.reconfiguration_requests import (
    RETIREMENT_TIMEOUT_SECONDS,
    GetReconfigurationStatus,
    ReconfigurationStatus,
    StoreConfiguration,
)
from coded_kmeans.api.signed_configuration import encode_configuration
from coded_kmeans.client.connections.consent import load_consent
from coded_kmeans.client.connections.peers import WorkerCall
from coded_kmeans.client.connections.revocation_copies import store_revocations
from coded_kmeans.client.connections.session import Session
from coded_kmeans.client.connections.task_scope import TaskScope
from coded_kmeans.cluster.launcher import LocalCluster
from coded_kmeans.cluster.reconfiguration.files import ClusterFiles
from coded_kmeans.cluster.reconfiguration.plan import ChangePlan, ChangeRequest, plan_change
from coded_kmeans.cluster.reconfiguration.steps import Waiting, check_all_steps, choose_step
from coded_kmeans.errors import InvalidInputError, RefusedError, UnavailableError
from coded_kmeans.net.interface import Identity
from coded_kmeans.net.peer_certificates import compute_identity_revocation_id

POLL_SECONDS, MAXIMUM_POLL_SECONDS = 0.05, 1.0
REPORT_SECONDS = 1.0
"""The least interval between two reports of what one step waits for."""
MAXIMUM_REVOCATION_COUNT = 1024
"""Of one request."""
COPY_GRACE_SECONDS = 1.0
"""For the workers beyond a quorum. The others get the configuration in their next handshake."""

MEMBER_INSTRUCTIONS = 'The etcd members have changed. Follow "etcd members" in docs/reconfiguration.md on these hosts:'


@dataclass
class Reconfiguration:
    """`report` receives each step, and each thing that the command waits for, as a sentence."""

    session: Session
    files: ClusterFiles
    request: ChangeRequest
    consent_paths: Sequence[Path] = ()
    report: Callable[[str], None] = lambda message: None
    waiting_reason: str = "the cluster"
    _asked_workers: set[int] = field(default_factory=set)

    async def prepare_change(self) -> tuple[ChangePlan, list[str]]:
        """Return the plan, and the holders whose consent it lacks. This changes nothing."""
        session = self.session
        if self.files.is_local == bool(self.request.inventory):
            expected = "takes no --inventory" if self.files.is_local else "needs its --inventory"
            raise InvalidInputError(f"cluster {self.files.directory} {expected}")
        await self._confirm_configuration()
        cluster, roster = session.cluster, self.request.match_processes(session.cluster)
        self.files.check_change(cluster, roster)
        if (
            len(roster.cluster.coordinator_addresses) > len(cluster.coordinator_addresses)
            and not self.files.running_retentions
        ):
            self.report("warning: no coordinator has answered, so the added ones get no retention_seconds")
        try:
            status = await self._get_status()
        except UnavailableError as error:
            # The coordinators may need their new addresses first. Each step checks again.
            self.report(f"warning: the difference ignores replacements and consents: {error}")
            retired = set(cluster.retired_workers)
            groups = tuple(tuple(set(members) - retired) for members in cluster.shape.groups)
            check_all_steps(self.request, cluster, groups, ())
            return plan_change(self.request, cluster, groups, ()), []
        check_all_steps(self.request, session.cluster, status.groups, status.former_members, status.excluded_workers)
        plan = self._plan_change(status)
        return plan, await self._list_missing_consents(plan, status)

    async def _confirm_configuration(self) -> None:
        """Adopt the latest configuration that a process has. An edited cluster file must never be signed (leak)."""
        session = self.session
        if not (copies := await session.fetch_configurations(session.cluster.worker_indexes)):
            # The request may take back new addresses at which no process listens yet.
            requested = self.request.match_processes(session.cluster).cluster
            for index in session.cluster.worker_indexes:
                session.get_worker(index).update_address(requested.worker_addresses[index])
            for index in session.cluster.coordinator_indexes:
                session.coordinators[index].update_address(requested.coordinator_addresses[index])
            copies = await session.fetch_configurations(session.cluster.worker_indexes)
        if not copies:
            raise UnavailableError("no worker or coordinator answers; check that the cluster is running")
        for source, copy in copies.items():
            copy.configuration.check_predecessor(source, self.session.cluster, str(self.files.profile.cluster))
        sources = (each.description for each in session.coordinators)
        self.files.running_retentions = [copies[each].retention_seconds for each in sources if each in copies]
        if not any(copy.is_stored for copy in copies.values()):
            raise RefusedError(
                "no process has stored the values of the cluster file since the upgrade; start every "
                'host (see "Change `cluster.toml`" in docs/operator-guide.md)'
            )

    async def _get_status(self) -> ReconfigurationStatus:
        """Raise UnavailableError unless it is of the session's configuration."""
        await self.session.confirm_cluster()
        status = await self.session.coordinator_pool.call(GetReconfigurationStatus(), ReconfigurationStatus)
        if status.configuration_number != self.session.cluster.configuration_number:
            raise UnavailableError(f"a coordinator has configuration {status.configuration_number}")
        return status

    def _plan_change(self, status: ReconfigurationStatus) -> ChangePlan:
        return plan_change(
            self.request, self.session.cluster, status.groups, status.former_members, status.excluded_workers
        )

    async def _list_missing_consents(self, plan: ChangePlan, status: ReconfigurationStatus) -> list[str]:
        """A lower T needs every holder that can upload, and every one that has an upload in a retained job."""
        cluster, target = self.session.cluster, plan.target
        if not target or target.privacy_threshold >= cluster.privacy_threshold or target == cluster.target_shape:
            return []
        revocation_ids = set((await self.session.get_cluster_status()).revocation_ids)

        def is_removed(holder: str) -> bool:
            return compute_identity_revocation_id(Identity("holder", holder)) in revocation_ids

        holders = {each for each in self.files.list_holders() if not is_removed(each)}.union(status.holders)
        for path in self.consent_paths:
            holder, consent = load_consent(path, self.files.profile.ca_certificate, revocation_ids)
            if consent.allows(cluster, target.privacy_threshold):
                holders.discard(holder)
        return [f"{each} (removed: delete its jobs)" if is_removed(each) else each for each in sorted(holders)]

    def _check_consents(self, missing_holders: Sequence[str]) -> None:
        if missing_holders:
            raise RefusedError(
                f"privacy threshold {self.request.privacy_threshold} needs the consent of holders "
                f"{', '.join(missing_holders)}; each runs `cluster consent`, and --consent takes its output"
            )

    async def apply_change(self, missing_holders: Sequence[str]) -> None:
        """Return when the change is complete. `missing_holders` is from `prepare_change`."""
        self._check_consents(missing_holders)
        session, authority = self.session, self.files.load_authority()
        first = session.cluster
        self.files.discard_revoked_keys(session.peer_certificates.list_revocation_ids())
        self.files.check_etcd_authority(first, self.request.match_processes(first))
        while True:
            self.files.commit_configuration(cluster := session.cluster)
            await self._confirm_deletions(cluster)
            roster = self.request.match_processes(cluster)
            if roster.cluster != cluster:
                successor: ClusterConfig | None = roster.cluster.create_successor()
            else:
                for bundle in self.files.update_processes(roster):
                    self.report(f"Copy {bundle} to its host, and start or restart it there")
                if bundles := self.files.update_members(roster, session.peer_certificates.list_revocation_ids()):
                    self.report(f"{MEMBER_INSTRUCTIONS} {', '.join(each.name for each in bundles)}")
                successor = await self._wait_for_successor(cluster, first)
            if successor is None:
                return
            if session.cluster is cluster:  # Otherwise the cluster has a configuration from another directory.
                successor.validate()
                self.files.commit_configuration(successor := authority.sign_configuration(successor))
                session.adopt_if_later(encode_configuration(successor), "this command")
                self.report(f"Signed configuration {successor.configuration_number}")

    async def _confirm_deletions(self, cluster: ClusterConfig) -> None:
        """Give `cluster` to its retired workers before any peer can, and name those that confirm no deletion.

        They are revoked only afterwards, so the repetition of a killed command asks them again.
        """
        session, revocation_ids = self.session, set(self.session.peer_certificates.list_revocation_ids())
        calls = {
            index: WorkerCall(session.get_worker(index))
            for index in set(cluster.retired_workers).difference(self._asked_workers)
            if compute_identity_revocation_id(Identity("worker", str(index))) not in revocation_ids
        }
        if not calls:
            return
        self._asked_workers.update(calls)
        self.waiting_reason = f"the retired workers {sorted(calls)} to delete their shares"
        async with TaskScope() as scope:
            for call in calls.values():
                scope.start_task(call.run(StoreConfiguration(encode_configuration(cluster)), scope.notify_waiters))
            await scope.wait_until(lambda: not scope.task_count, RETIREMENT_TIMEOUT_SECONDS)
        # Every address that such a worker knows may be retired too, so it cannot rely on a peer.
        copy_step = "" if self.files.is_local else "copy cluster.toml from its bundle to its host and "
        for _, call in sorted(calls.items()):
            call.worker.close()
            if not call.has_succeeded:
                self.report(
                    f"warning: retired {call.worker.description} has not confirmed the deletion of its shares "
                    f"({call.error or 'no response'}); {copy_step}run `cluster up`, or erase its data directory"
                )

    async def _wait_for_successor(self, cluster: ClusterConfig, first: ClusterConfig) -> ClusterConfig | None:
        """Return the next configuration, or None once the change is complete.

        Meanwhile, carry `cluster` to its workers, and to the coordinators that were not retired in `first`.
        """
        session, request = self.session, StoreConfiguration(encode_configuration(cluster))
        coordinator_indexes = sorted({*first.coordinator_indexes, *cluster.coordinator_indexes})
        workers = {index: WorkerCall(session.get_worker(index)) for index in cluster.worker_indexes}
        coordinators = {index: WorkerCall(session.coordinators[index]) for index in coordinator_indexes}
        calls, delay_seconds = [*workers.values(), *coordinators.values()], POLL_SECONDS
        loop, reported_reason, report_time = asyncio.get_running_loop(), "", 0.0
        async with TaskScope() as scope:
            for call in calls:
                scope.start_task(call.run(request, scope.notify_waiters))
            await scope.wait_until(lambda: not any(call.is_first_attempt_pending for call in calls), COPY_GRACE_SECONDS)
            while session.cluster is cluster:
                try:
                    step = await self._take_step(cluster, _list_successes(workers), _list_successes(coordinators))
                except UnavailableError as error:
                    step = Waiting(f"a coordinator: {error}")
                if not isinstance(step, Waiting):
                    return step
                self.waiting_reason = step.reason
                if step.reason != reported_reason and loop.time() >= report_time:
                    self.report(f"Waiting for {step.reason}")
                    reported_reason, report_time = step.reason, loop.time() + REPORT_SECONDS
                await asyncio.sleep(delay_seconds := min(1.2 * delay_seconds, MAXIMUM_POLL_SECONDS))
        return cluster

    async def _take_step(
        self, cluster: ClusterConfig, stored_workers: set[int], stored_coordinators: set[int]
    ) -> ClusterConfig | Waiting | None:
        if self.files.is_local:
            await asyncio.to_thread(LocalCluster(self.files.directory).start_added_processes)
        status = await self._get_status()
        plan = self._plan_change(status)
        step = choose_step(cluster, plan, status, stored_workers, stored_coordinators)
        if isinstance(step, ClusterConfig) and step.target_shape and not cluster.target_shape:
            self._check_consents(await self._list_missing_consents(plan, status))
        if isinstance(step, ClusterConfig) and step.shape_number != cluster.shape_number and status.damaged_job_ids:
            self.report(f"warning: the new groups lack the lost results of jobs {', '.join(status.damaged_job_ids)}")
        if step is None:
            await self._remove_retired_processes(cluster)
        return step

    async def _remove_retired_processes(self, cluster: ClusterConfig) -> None:
        identities = [Identity("worker", str(index)) for index in cluster.retired_workers]
        identities += [Identity("coordinator", str(index)) for index in cluster.retired_coordinators]
        subjects = {compute_identity_revocation_id(each): f"retired {each.role} {each.name}" for each in identities}
        for index in cluster.retired_coordinators:
            subject = f"an etcd certificate of retired coordinator {index}"
            subjects |= dict.fromkeys(self.files.list_etcd_revocation_ids(index), subject)
        if self.files.is_local:
            await asyncio.to_thread(LocalCluster(self.files.directory).stop_retired_processes)
        for start in range(0, len(subjects), MAXIMUM_REVOCATION_COUNT):
            chunk = dict(list(subjects.items())[start:][:MAXIMUM_REVOCATION_COUNT])
            await store_revocations(self.session, self.session.peer_certificates, list(chunk), chunk)


def _list_successes(calls: dict[int, WorkerCall]) -> set[int]:
    return {index for index, call in calls.items() if call.has_succeeded}
