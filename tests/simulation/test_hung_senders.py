"""Repairs whose checks fail while some of the workers that hold the object have hung disks."""

import pytest

from coded_kmeans.api.tasks import RepairTask
from coded_kmeans.coordinator.scheduling.attempt import Attempt
from coded_kmeans.coordinator.scheduling.attempt_state import Failure
from coded_kmeans.coordinator.scheduling.retry_policy import FULL_SWEEP_COUNT
from tests.simulation.recovery import start_recovery_cluster


@pytest.mark.parametrize("group_size", [6, 9])
@pytest.mark.parametrize("fault", ["transient", "wrong_share"])
def test_repair_after_failed_checks_does_not_depend_on_a_hung_disk(monkeypatch, group_size, fault):
    async def fail_first_checks(attempt, **options):
        if isinstance(attempt.plan.task, RepairTask) and failures:
            return failures.pop()
        return await run_attempt(attempt, **options)

    failures, run_attempt = [], Attempt.run
    monkeypatch.setattr(Attempt, "run", fail_first_checks)
    with start_recovery_cluster(group_size=group_size) as cluster:
        cluster.create_job()
        cluster.advance_time(5)
        [name] = [each for each in cluster.disks[0].objects if "/rows-" in each]
        expected_share = cluster.disks[0].objects[name]
        if fault == "transient":
            failures += [Failure("inconsistent", "injected")] * FULL_SWEEP_COUNT
        else:
            share = cluster.disks[2].objects[name]
            cluster.disks[2].objects[name] = bytes([share[0] ^ 1]) + share[1:]
        with cluster.disks[-1].enter_state("hung"):
            with cluster.stop_machines(cluster.workers[:1]):
                del cluster.disks[0].objects[name]
            cluster.run_until(lambda: name in cluster.disks[0].objects)
        assert cluster.disks[0].objects[name] == expected_share
        assert not failures
