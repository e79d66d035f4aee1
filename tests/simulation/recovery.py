"""A simulated group whose metadata store can be rolled back, for scripted histories of recoveries."""

import asyncio
import copy
import itertools
from contextlib import contextmanager
from dataclasses import replace
from datetime import UTC, datetime
from random import Random
from unittest import mock

import msgspec
import numpy as np

from coded_kmeans.api.records import JobRecord
from coded_kmeans.client.async_client import AsyncClient
from coded_kmeans.client.job_file import JobSpec
from coded_kmeans.coordinator.state.catalog import JOB_PREFIX
from tests.cli.support import INITIAL_CENTERS, assign_rows, compute_centers
from tests.simulation import metadata
from tests.simulation.cluster import EPOCH_SECONDS, SimulatedCluster
from tests.simulation.scenario import draw_scenario
from tests.simulation.scheduler import Scheduler

ROWS = {name: np.random.default_rng(seed).integers(256, size=(30 + seed, 2)) for seed, name in enumerate("abc")}
CLIENT_TIMEOUT_SECONDS = 10.0
STEP_TIMEOUT_SECONDS = 120.0
_DATABASE_FIELDS = ("entries", "_revision", "_leases", "_key_leases")


class RecoveryCluster(SimulatedCluster):
    """T = S = `threshold`. Its methods run the simulation until they have a result."""

    def __init__(self, seed, group_size, spare_count, coordinator_count, group_count, threshold):
        scenario = draw_scenario(0)
        config = msgspec.structs.replace(
            scenario.cluster,
            privacy_threshold=threshold,
            fault_threshold=threshold,
            group_size=group_size,
            group_count=group_count,
            worker_addresses=tuple(f"worker-{index}:1" for index in range(group_count * group_size + spare_count)),
            coordinator_addresses=tuple(f"coordinator-{index}:1" for index in range(coordinator_count)),
        )
        super().__init__(Scheduler(Random(seed)), replace(scenario, cluster=config, latency_seconds=0.002), False)
        # The invariants of the monitor assume that the store loses no write.
        self.monitor.check_transaction = self.monitor.check_write = lambda *_: None
        self.empty_store, self.clients = self.save_store(), {}
        self.client_machines = {
            name: self.add_machine("admin" if name == "admin" else "holder", name, self._run_client)
            for name in ("admin", *ROWS)
        }
        self._wait_for_start()

    def _wait_for_start(self):
        self.advance_time(2)

    async def _run_client(self, machine, network):
        async with AsyncClient(self.config, network, machine.host.encode(), CLIENT_TIMEOUT_SECONDS) as client:
            self.clients[machine.identity.name] = client
            await asyncio.Event().wait()

    def run_until(self, condition):
        deadline = self.scheduler.now + STEP_TIMEOUT_SECONDS
        self.scheduler.run_until(lambda: condition() or self.scheduler.now > deadline)
        assert not self.scheduler.violations, self.scheduler.violations[0]
        assert condition()

    def advance_time(self, seconds):
        end_time = self.scheduler.now + seconds
        self.run_until(lambda: self.scheduler.now >= end_time)

    def start_call(self, name, method, /, *arguments, **options):
        return self.client_machines[name].loop.create_task(getattr(self.clients[name], method)(*arguments, **options))

    def call(self, name, method, /, *arguments, **options):
        task = self.start_call(name, method, *arguments, **options)
        self.run_until(task.done)
        return task.result()

    def get_datetime(self, delay_seconds):
        return datetime.fromtimestamp(EPOCH_SECONDS + self.scheduler.now + delay_seconds, UTC)

    def create_job(self, holders="a", iteration_count=1, **options):
        bounds = {"lower_bounds": 0, "upper_bounds": 255, "precision_bits": 8, "minimum_release_size": 1}
        options.setdefault("initial_centers", INITIAL_CENTERS)
        job = JobSpec.create(iteration_count=iteration_count, **bounds | options)
        job_id = self.call("admin", "create_job", job)
        for holder in holders:
            self.upload_rows(job_id, holder)
        return job_id

    def upload_rows(self, job_id, holder):
        return self.call(holder, "upload", job_id, ROWS[holder], name="rows")

    def get_status(self, job_id):
        return self.call("admin", "get_status", job_id)

    def read_job(self, job_id):
        return self.read_record(JOB_PREFIX + job_id, JobRecord)

    def finish_job(self, job_id, holders, **options):
        self.call("admin", "seal_job", job_id, **options)
        return self.assert_result(job_id, holders)

    def assert_result(self, job_id, holders):
        status, rows = self.call("admin", "wait_for_job", job_id), {name: ROWS[name] for name in holders}
        for holder, iteration in itertools.product(holders, range(1, status.committed_iteration + 1)):
            result = self.call(holder, "download", job_id, iteration=iteration)
            centers = compute_centers(rows, iteration)
            np.testing.assert_array_equal(result.quantized_centers, centers)
            np.testing.assert_array_equal(result.labels_, assign_rows(ROWS[holder], centers))
        return status

    def count_copies(self, name_part):
        return sum(any(name_part in name for name in disk.objects) for disk in self.disks)

    def save_store(self):
        return {name: copy.copy(getattr(self.database, name)) for name in _DATABASE_FIELDS}

    def load_store(self, saved):
        """Replace the store's content under the running coordinators."""
        entries = self.database.entries  # Pending reads refer to this dictionary.
        entries.clear()
        entries.update(saved["entries"])
        vars(self.database).update({name: copy.copy(value) for name, value in saved.items()}, entries=entries)

    def restart_coordinators(self, saved):
        with self.stop_machines(self.coordinators):
            self.advance_time(6)  # The requests in transit and the leases end.
            self.load_store(saved)

    @contextmanager
    def stop_machines(self, machines):
        for machine in machines:
            machine.kill()
        yield
        for machine in machines:
            machine.start()

    @contextmanager
    def block_links(self, senders, receivers):
        hosts = ([getattr(each, "host", each) for each in side] for side in (senders, receivers))
        self.fabric.block_links(links := list(itertools.product(*hosts)))
        yield
        self.fabric.unblock_links(links)

    def stop_store(self):
        return self.block_links(self.coordinators, [metadata.HOST])


@contextmanager
def start_recovery_cluster(seed=0, group_size=6, spare_count=0, coordinator_count=1, group_count=1, threshold=1):
    read_random_bytes = Random(f"bytes {seed}").randbytes
    with mock.patch("os.urandom", read_random_bytes), mock.patch("secrets.token_bytes", read_random_bytes):
        cluster = RecoveryCluster(seed, group_size, spare_count, coordinator_count, group_count, threshold)
        try:
            yield cluster
        finally:
            for machine in cluster.machines:
                machine.kill()
