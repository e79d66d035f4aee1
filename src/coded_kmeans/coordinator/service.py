"""The coordinator. It holds nothing durable and never a share, so any other coordinator can replace it."""

import asyncio
import contextlib
import functools
import time
from collections.abc import Callable, Iterator

from coded_kmeans.api.config import ClusterConfig
from coded_kmeans.api.requests import CoordinatorRequest
from coded_kmeans.coordinator import samples
from coded_kmeans.coordinator.audit.log import MAINTENANCE_SECONDS, AuditLog
from coded_kmeans.coordinator.context import Context
from coded_kmeans.coordinator.handlers.requests import RequestHandler
from coded_kmeans.coordinator.maintenance.jobs import JobMaintenance
from coded_kmeans.coordinator.reconfiguration.publication import publish_configuration
from coded_kmeans.coordinator.reconfiguration.transfer_driver import ResultTransferDriver
from coded_kmeans.coordinator.recovery.reconciliation import Recovery
from coded_kmeans.coordinator.scheduling.group_driver import GroupDriver
from coded_kmeans.coordinator.scheduling.mover import BatchMover
from coded_kmeans.coordinator.scheduling.worker_synchronizer import PERIOD_SECONDS, WorkerSynchronizer
from coded_kmeans.coordinator.state import lifecycle
from coded_kmeans.coordinator.state.catalog import CREATION_KEY, Catalog
from coded_kmeans.coordinator.state.cluster.clock import ClusterClock
from coded_kmeans.coordinator.state.cluster.leases import RENEWAL_SECONDS, LeaseKeeper
from coded_kmeans.coordinator.state.cluster.registry import WorkerRegistry
from coded_kmeans.coordinator.state.cluster.suspects import SuspectTable
from coded_kmeans.coordinator.state.start import HOME_GROUP_INDEX
from coded_kmeans.coordinator.state.view import POLL_SECONDS, MetadataView
from coded_kmeans.coordinator.status.forecaster import Forecaster
from coded_kmeans.coordinator.waiting import ChangeSignal, repeat_forever
from coded_kmeans.errors import NotFoundError, UnavailableError
from coded_kmeans.metadata.interface import MetadataStore
from coded_kmeans.metadata.monitor import MonitoredStore
from coded_kmeans.net.interface import Connection, Network
from coded_kmeans.net.rpc import serve_requests
from coded_kmeans.service.current_configuration import CurrentConfiguration
from coded_kmeans.service.listening import accept_connections
from coded_kmeans.service.monitoring import Sample

SHUTDOWN_SECONDS = 1.0
HEALTH_TIMEOUT_SECONDS = 3.0


class Coordinator:
    def __init__(
        self,
        cluster: ClusterConfig,
        index: int,
        network: Network,
        store: MetadataStore,
        retention_seconds: int | None = None,
        get_time: Callable[[], float] = time.time,
        configuration: CurrentConfiguration | None = None,
    ) -> None:
        configuration = configuration or CurrentConfiguration(cluster)
        monitored_store = MonitoredStore(store)
        catalog, registry = Catalog(monitored_store), WorkerRegistry(len(cluster.worker_addresses))
        view = MetadataView(cluster, catalog, network.peer_certificates, monitored_store.count_interruptions)
        view.on_later_configuration = lambda signed: configuration.adopt_if_later(signed, "the metadata store")
        clock = ClusterClock(registry, lambda: sum(view.placement.groups, ()), f"coordinator {index}", get_time)
        self._context = Context(cluster, index, catalog, view, registry, clock, SuspectTable(catalog))
        self._network, self._retention_seconds = network, retention_seconds
        network.peer_certificates.revocations_loaded.clear()
        self._recovery = Recovery(self._context)
        catalog.fence_write = self._recovery.fence_write
        self._audit_log = AuditLog(self._context, self._recovery.publisher)
        self._handler = RequestHandler(self._context, self._recovery, self._audit_log, configuration)
        self._forecaster = Forecaster(self._context)
        self._deleted_jobs: set[str] = set()
        self._last_creation_time = 0.0
        self.etcd_member_states: dict[str, bool] = {}

    async def serve(self, listen_address: str) -> None:
        """Run until cancelled."""
        context, tasks = self._context, asyncio.TaskGroup()
        view, leases = context.view, LeaseKeeper(context, tasks, self._drive_resource)
        maintenance = JobMaintenance(context, self._recovery.publisher)
        synchronizer = WorkerSynchronizer(context, self._recovery.publisher)
        try:
            async with accept_connections(self._network, listen_address, self._accept_connection), tasks:
                tasks.create_task(self._wait_for_revocations())
                tasks.create_task(repeat_forever(leases.renew_lease, ChangeSignal(), RENEWAL_SECONDS))
                tasks.create_task(repeat_forever(view.refresh, context.catalog.written, POLL_SECONDS))
                tasks.create_task(repeat_forever(leases.update_leases, view.changed, PERIOD_SECONDS))
                tasks.create_task(repeat_forever(self._recovery.advance_recovery, ChangeSignal(), POLL_SECONDS))
                tasks.create_task(repeat_forever(synchronizer.synchronize_workers, view.changed, PERIOD_SECONDS))
                tasks.create_task(repeat_forever(synchronizer.send_peers, context.registry.link_added, PERIOD_SECONDS))
                tasks.create_task(repeat_forever(maintenance.maintain_jobs, view.changed, PERIOD_SECONDS))
                tasks.create_task(repeat_forever(self._apply_deadlines, view.changed, PERIOD_SECONDS))
                tasks.create_task(repeat_forever(self._finish_deletions, ChangeSignal(), RENEWAL_SECONDS))
                report_jobs = self._recovery.confirmation.report_durable_jobs
                tasks.create_task(repeat_forever(report_jobs, ChangeSignal(), PERIOD_SECONDS))
                tasks.create_task(repeat_forever(self._update_metrics, ChangeSignal(), RENEWAL_SECONDS))
                tasks.create_task(repeat_forever(self._audit_log.maintain_log, view.changed, MAINTENANCE_SECONDS))
                if context.cluster.configuration_number:
                    publish = functools.partial(publish_configuration, context)
                    tasks.create_task(repeat_forever(publish, view.changed, PERIOD_SECONDS))
        finally:
            context.registry.close()
            with contextlib.suppress(UnavailableError, TimeoutError):
                await asyncio.wait_for(leases.revoke_lease(), SHUTDOWN_SECONDS)

    async def check_health(self) -> None:
        try:
            await asyncio.wait_for(self._recovery.check_reports(), HEALTH_TIMEOUT_SECONDS)
        except TimeoutError:
            raise UnavailableError(f"the metadata store did not answer within {HEALTH_TIMEOUT_SECONDS:g} s") from None
        context = self._context
        if groups := [index for index in range(context.cluster.group_count) if not context.has_quorum(index)]:
            raise UnavailableError(f"groups {groups} have fewer than {context.cluster.group.quorum} responsive workers")

    def collect_samples(self) -> Iterator[Sample]:
        yield from samples.collect_samples(self._context, self._last_creation_time)
        for endpoint, is_up in self.etcd_member_states.items():
            yield Sample("etcd_member_up", int(is_up), {"member": endpoint})

    async def _wait_for_revocations(self) -> None:
        """The store alone may be empty or outdated."""
        view = self._context.view
        while not view.is_reconciled:
            await view.changed.wait(PERIOD_SECONDS)
        view.peer_certificates.revocations_loaded.set()

    def _accept_connection(self, connection: Connection) -> None:
        if connection.peer.role == "worker":
            self._context.registry.accept(connection)
        else:
            serve_requests(connection, CoordinatorRequest, functools.partial(self._handler.handle_request, connection))

    async def _drive_resource(self, resource: str, fence: dict[str, int]) -> None:
        context = self._context
        kind, _, name = resource.partition("/")

        async def commit_iteration() -> None:
            if progress := context.view.jobs.get(name):
                await lifecycle.commit_iteration(context, progress, fence)

        if kind == "group":
            async with asyncio.TaskGroup() as tasks:
                if context.cluster.group_count > 1:
                    tasks.create_task(BatchMover(context, int(name), fence).run())
                if context.cluster.target_shape and int(name) == HOME_GROUP_INDEX:
                    tasks.create_task(ResultTransferDriver(context, fence).run())
                await GroupDriver(context, int(name), fence).run()
        else:
            await repeat_forever(commit_iteration, context.view.changed, PERIOD_SECONDS)

    async def _update_metrics(self) -> None:
        self._context.clock.log_skews()
        await self._forecaster.update_finish_times()
        await self._context.suspects.refresh()
        self._last_creation_time = (await self._context.catalog.read(CREATION_KEY, float))[0] or 0.0

    async def _finish_deletions(self) -> None:
        """The coordinator that wrote a tombstone may have failed before it deleted the job's records."""
        for job_id in sorted(self._context.view.tombstones.keys() - self._deleted_jobs):
            await lifecycle.delete_job_data(self._context, job_id)
            self._deleted_jobs.add(job_id)

    async def _apply_deadlines(self) -> None:
        """Seal the jobs whose cutoff has passed, and delete those whose retention period has ended."""
        context, clock, retention_seconds = self._context, self._context.clock, self._retention_seconds
        for job_id, progress in list(context.view.jobs.items()):
            with contextlib.suppress(NotFoundError):
                # The workers confirm only the `sealed_at` of a job that an earlier release has finished.
                ended_at = progress.job.ended_at and max(progress.job.ended_at, progress.job.sealed_at or 0)
                if lifecycle.is_past_cutoff(context, progress.job):
                    await lifecycle.read_current_job(context, job_id)
                elif ended_at and retention_seconds is not None and clock.has_time_passed(ended_at + retention_seconds):
                    await self._recovery.check_reports()
                    await lifecycle.delete_job(context, job_id, progress.revision)
