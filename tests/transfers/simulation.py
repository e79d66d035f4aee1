"""Changes of the shape on a simulated cluster, in the order of `cluster reconfigure`, and random faults during them.

`python -m tests.transfers.simulation FIRST_SEED END_SEED` runs further schedules.
"""

import logging
import sys
from contextlib import contextmanager
from random import Random

import numpy as np

from coded_kmeans.api.objects import is_validated_share_name
from coded_kmeans.api.reconfiguration_requests import GetReconfigurationStatus, ReconfigurationStatus
from coded_kmeans.api.result_transfers import parse_shape_number
from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.errors import UnavailableError
from tests.simulation.recovery import start_recovery_cluster
from tests.simulation.slicing import use_batch_block_limit

WORKER_COUNT = 14
TIMEOUT_SECONDS = 300.0
FAULT_KINDS = (
    "pause",
    "kill",
    "power loss",
    "wipe",
    "kill coordinator",
    "pause coordinator",
    "lose store",
    "roll back store",
)


class ShapeChanges:
    """Workers adopt each configuration while they run. A coordinator restarts, as it does in its process."""

    def __init__(self, cluster):
        self.cluster = cluster

    def adopt_configuration(self, config):
        cluster = self.cluster
        cluster.config = config
        for machine in cluster.workers:
            if machine.is_up:
                machine.loop.call_soon(lambda machine=machine: machine.service.adopt_configuration(config))
        with cluster.stop_machines(cluster.coordinators):
            for client in cluster.clients.values():
                client._session._set_cluster(config)

    def call_until_answered(self, create_coroutine):
        cluster, deadline = self.cluster, self.cluster.scheduler.now + TIMEOUT_SECONDS
        while True:
            task = cluster.client_machines["admin"].loop.create_task(create_coroutine())
            cluster.run_until(task.done)
            if not isinstance(task.exception(), UnavailableError) or cluster.scheduler.now > deadline:
                return task.result()
            cluster.advance_time(0.2)

    def get_status(self):
        pool = self.cluster.clients["admin"]._session.coordinator_pool
        return self.call_until_answered(lambda: pool.call(GetReconfigurationStatus(), ReconfigurationStatus))

    def wait_for_status(self, is_pending):
        deadline = self.cluster.scheduler.now + TIMEOUT_SECONDS
        while is_pending(status := self.get_status()):
            assert self.cluster.scheduler.now < deadline, status
            self.cluster.advance_time(0.2)

    def add_target(self, privacy_threshold, fault_threshold, groups):
        self.adopt_configuration(self.cluster.config.add_target(privacy_threshold, fault_threshold, groups))

    def wait_for_transfers(self):
        self.wait_for_status(lambda status: status.untransferred_job_ids or status.incomplete_groups)

    def apply_target(self):
        self.wait_for_transfers()
        self.adopt_configuration(self.cluster.config.apply_target())

    def wait_for_deletions(self):
        self.wait_for_status(lambda status: status.obsolete_workers)

    def change_shape(self, *target):
        self.add_target(*target)
        self.apply_target()
        self.wait_for_deletions()

    def list_shares(self, worker_index):
        objects = self.cluster.disks[worker_index].objects
        return {name: data for name, data in objects.items() if is_validated_share_name(name)}

    def list_shape_numbers(self):
        """Return the shapes of which any disk has a share. That of a job's own objects is None."""
        return {parse_shape_number(name) for index in range(WORKER_COUNT) for name in self.list_shares(index)}

    def download_results(self, job_id, holders):
        """Return the centers and labels of each committed iteration."""
        cluster, results = self.cluster, []
        for iteration in range(1, cluster.get_status(job_id).committed_iteration + 1):
            for holder in holders:
                result = cluster.call(holder, "download", job_id, iteration=iteration)
                results.append((result.quantized_centers.tolist(), result.labels_.tolist()))
        return results


@contextmanager
def start_shape_changes(seed=0, group_size=6, group_count=1, coordinator_count=1):
    """T = S = 1 at first. The other of the WORKER_COUNT workers are spares, and a job has several batches."""
    spare_count = WORKER_COUNT - group_size * group_count
    with (
        use_batch_block_limit(8, 1),
        start_recovery_cluster(seed, group_size, spare_count, coordinator_count, group_count) as cluster,
    ):
        yield ShapeChanges(cluster)


class RandomFaults:
    """At most S workers of each group of both shapes are faulty. A wiped one counts until the change has ended."""

    def __init__(self, changes, random):
        self._changes, self._cluster, self._random = changes, changes.cluster, random
        self._shapes = self._cluster.config.shape, self._cluster.config.target_shape
        self._faulty_machines, self._wiped_machines, self.is_active = set(), set(), True
        self._saved_stores = [self._cluster.save_store()]

    def schedule_faults(self, count, seconds):
        for _ in range(count):
            self._cluster.scheduler.call_later(self._random.uniform(0, seconds), self._start_fault)

    def wait_for_end(self):
        self.is_active = False
        self._cluster.run_until(lambda: not self._faulty_machines)

    def _is_tolerated(self, machine):
        machines = {*self._faulty_machines, *self._wiped_machines, machine}
        indexes = {int(each.identity.name) for each in machines if each.identity.role == "worker"}
        return machine not in self._faulty_machines and all(
            len(indexes.intersection(members)) <= shape.fault_threshold
            for shape in self._shapes
            for members in shape.groups
        )

    def _start_fault(self):
        cluster, kind = self._cluster, self._random.choice(FAULT_KINDS)
        if "store" in kind:
            self._saved_stores.append(cluster.save_store())
            if self.is_active:
                cluster.load_store(cluster.empty_store if "lose" in kind else self._random.choice(self._saved_stores))
            return
        candidates = list(
            filter(self._is_tolerated, cluster.coordinators if "coordinator" in kind else cluster.workers)
        )
        if not (self.is_active and candidates):
            return
        self._faulty_machines.add(machine := self._random.choice(candidates))
        cluster.log_event(f"{kind}: {machine.host}")
        if "pause" in kind:
            machine.loop.pause()
            end_fault = machine.loop.resume
        else:
            machine.kill(is_power_loss=kind == "power loss")
            end_fault = machine.start
        if kind == "power loss":
            cluster.disks[int(machine.identity.name)].lose_power()
        elif kind == "wipe":
            cluster.disks[int(machine.identity.name)].wipe()
            self._wiped_machines.add(machine)
        seconds = self._random.choice([0.1, 1, 5, 20]) * self._random.random()
        cluster.scheduler.call_later(seconds, lambda: (end_fault(), self._faulty_machines.remove(machine)))


def draw_target(random):
    while True:
        group = GroupParameters(random.randint(4, 10), random.randint(1, 2), random.randint(1, 2))
        if group.is_valid:
            workers = random.sample(range(WORKER_COUNT), group.size * random.randint(1, WORKER_COUNT // group.size))
            return group.privacy_threshold, group.fault_threshold, np.reshape(workers, (-1, group.size)).tolist()


def run_schedule(seed):
    """Change the shape twice under faults. Each change must keep every result, and leave only shares of its shape."""
    random = Random(f"transfers {seed}")
    with start_shape_changes(seed, random.choice([4, 6]), random.randint(1, 2), random.randint(1, 2)) as changes:
        cluster, job_ids = changes.cluster, []
        for _ in range(2):
            job_ids.append(cluster.create_job("ab", iteration_count=2))
            cluster.finish_job(job_ids[-1], "ab")
            cluster.advance_time(5)
            changes.add_target(*draw_target(random))
            faults = RandomFaults(changes, random)
            faults.schedule_faults(3, 10)
            cluster.on_transaction = lambda writes, faults=faults: (
                any("/transfer/" in key or key == "lease/group/0" for key in writes)
                and faults.schedule_faults(random.randint(0, 1), 0.5)
            )
            changes.apply_target()
            faults.schedule_faults(4, 10)
            cluster.advance_time(10)
            changes.wait_for_deletions()
            faults.wait_for_end()
            cluster.run_until(lambda: changes.list_shape_numbers() == {cluster.config.shape_number})
            changes.get_status()
            for job_id in job_ids:
                assert cluster.assert_result(job_id, "ab").committed_iteration == 2


if __name__ == "__main__":
    logging.disable()
    for each_seed in range(*map(int, sys.argv[1:])):
        try:
            run_schedule(each_seed)
        except Exception as error:
            print(f"seed {each_seed}: {error!r:.1500}", flush=True)
        else:
            print(f"seed {each_seed}: passed", flush=True)
