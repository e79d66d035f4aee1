"""Seeded histories that each have all of FAULT_NAMES, among the random faults of `History`.

`python -m tests.simulation.test_combined_faults 100:200` runs further seeds.
"""

import contextlib
import functools
import sys
from collections import Counter
from random import Random
from unittest import mock

import pytest

from coded_kmeans.coordinator.state import lifecycle
from coded_kmeans.coordinator.state.results import can_commit
from coded_kmeans.errors import RefusedError, UnavailableError
from tests.simulation.__main__ import parse_seeds
from tests.simulation.disk import DISK_STATES
from tests.simulation.duplicates import draw_duplicate_delay, patch_request_duplication
from tests.simulation.recovery import STEP_TIMEOUT_SECONDS, start_recovery_cluster
from tests.simulation.test_recovery_histories import History

GROUP_SIZE = 6
REPAIR_SECONDS = 15
UPLOAD_TIMEOUT_SECONDS = 30
FAULT_NAMES = {"rollback at the cutoff", "partition", "duplicate", "replacement", "disk loss before a commit"}


class CombinedHistory(History):
    cutoff_delays_seconds = (100,)

    def __init__(self, cluster, random):
        super().__init__(cluster, random)
        self.fault_counts = Counter()
        self._members, self._lossy_position = list(range(GROUP_SIZE)), self._lossy_index
        self._is_replacing = False
        """A replacement counts as the one tolerated disk loss until it is repaired."""
        self._loss_iteration, self._commit_time = random.choice([1, 2]), None

    def _choose_fault(self):
        if self._random.random() < 0.25:
            return self._cluster.disks[self._random.choice(self._members)].enter_state(self._random.choice(DISK_STATES))
        return self._partition_coordinator() if self._random.random() < 0.25 else super()._choose_fault()

    @contextlib.contextmanager
    def _partition_coordinator(self):
        cluster, random = self._cluster, self._random
        workers = random.sample(cluster.workers, random.choice([2, GROUP_SIZE, len(cluster.workers)]))
        coordinators = [random.choice(cluster.coordinators)]
        self.fault_counts["partition"] += 1
        with cluster.block_links(coordinators, workers), cluster.block_links(workers, coordinators):
            yield

    def _call(self, name, method, /, *arguments, **options):
        """A complete upload waits for its validation for as long as more than S workers are faulty."""
        if method != "upload":
            return super()._call(name, method, *arguments, **options)
        task = self._cluster.start_call(name, method, self._job_id, *arguments, **options)
        task.get_loop().call_later(UPLOAD_TIMEOUT_SECONDS, task.cancel)
        self._cluster.run_until(task.done)
        return None if task.cancelled() else self._classify_outcome(task.result)

    def _lose_disk(self):
        with self._wipe_worker():
            self.fault_counts["disk loss before a commit"] += 1

    def check_commit(self, context, progress, commit):
        """Replaces `can_commit`. The coordinator may or may not learn of the disk loss before it commits."""
        scheduler = self._cluster.scheduler
        if not can_commit(context, progress, commit):
            return False
        if commit.iteration == self._loss_iteration and self._commit_time is None:
            if self._is_replacing:
                return False
            self._commit_time = scheduler.now + self._random.choice([0, 0.1])
            scheduler.call_later(0, self._lose_disk)
        return scheduler.now >= (self._commit_time or 0)

    def _replace_worker(self, index):
        cluster, deadline = self._cluster, self._cluster.scheduler.now + STEP_TIMEOUT_SECONDS
        while True:
            try:
                (members,) = cluster.call("admin", "replace_worker", index).groups
                break
            except (RefusedError, UnavailableError):
                assert cluster.scheduler.now < deadline
                cluster.advance_time(0.05)
        assert set(self._members).difference(members) == {index}, f"{self._members} became {members}"
        self._members = list(members)
        self.fault_counts["replacement"] += 1

    def _replace_workers(self):
        cluster, random = self._cluster, self._random
        self._is_replacing = True
        cluster.scheduler.call_later(random.uniform(0, 3), self._lose_writes)
        with self._partition_coordinator():
            for index in random.sample(self._members, random.randint(3, GROUP_SIZE)):
                self._replace_worker(index)
                self._snapshots.append(cluster.save_store())
        cluster.advance_time(REPAIR_SECONDS)
        self._lossy_index, self._is_replacing = self._members[self._lossy_position], False

    def _roll_back_at_cutoff(self):
        self._lose_writes()
        self.fault_counts["rollback at the cutoff"] += 1

    def _get_remaining_seconds(self):
        return (self._cutoff - self._cluster.get_datetime(0)).total_seconds()

    def _cross_cutoff(self):
        self._cluster.advance_time(self._get_remaining_seconds() - self._random.uniform(0, 8))
        with self._choose_fault(), self._choose_fault():
            self._cluster.advance_time(self._get_remaining_seconds() + self._random.uniform(0, 8))
        self.actions = ("upload", "withdraw", "seal", "cancel", "cancel", "cancel")

    def run_steps(self):
        self.actions = ("upload", "upload", "withdraw")
        delay_seconds = self._get_remaining_seconds() + self._random.uniform(-1, 1)
        self._cluster.scheduler.call_later(delay_seconds, self._roll_back_at_cutoff)
        steps = [*[self.run_step] * 4, self._cross_cutoff, *[self.run_step] * 4]
        steps.insert(self._random.randint(0, len(steps)), self._replace_workers)
        for step in steps:
            step()
        self.finish_job()
        assert self._cluster.call("admin", "get_cluster_status").groups == (tuple(self._members),)


@pytest.mark.parametrize("seed", range(5))
def test_history_with_combined_faults_keeps_every_confirmed_change(seed):
    random = Random(f"combined history {seed}")
    with start_recovery_cluster(seed, GROUP_SIZE, spare_count=GROUP_SIZE, coordinator_count=2) as cluster:
        duplicate_counts = Counter()
        count_duplicate = functools.partial(duplicate_counts.update, ["duplicate"])
        with patch_request_duplication(lambda: [draw_duplicate_delay(random)], count_duplicate):
            history = CombinedHistory(cluster, random)
            with mock.patch.object(lifecycle, "can_commit", history.check_commit):
                history.run_steps()
    assert set(history.fault_counts + duplicate_counts) == FAULT_NAMES


if __name__ == "__main__":
    for seed in parse_seeds(sys.argv[1]):
        print(f"seed {seed}", flush=True)
        test_history_with_combined_faults_keeps_every_confirmed_change(seed)
