"""The delay of background repairs to a worker that keeps failing them."""

import errno

import numpy as np

from coded_kmeans.coordinator.scheduling.repairer import FAILED_TARGET_DELAY_SECONDS
from coded_kmeans.worker.attempt import WorkerAttempt
from tests.simulation.recovery import start_recovery_cluster


def test_delay_doubles_while_a_target_cannot_read_back_its_repaired_shares(monkeypatch):
    async def fail_store(*_):
        failure_times.append(cluster.scheduler.now)
        raise OSError(errno.EIO, "it could not be read back")

    failure_times = []
    with start_recovery_cluster(group_size=4) as cluster:
        with cluster.stop_machines([cluster.workers[3]]):
            cluster.create_job(holders="")
            monkeypatch.setattr(WorkerAttempt, "_store_output", fail_store)
        cluster.run_until(lambda: len(failure_times) == 3)
        monkeypatch.undo()
        cluster.run_until(lambda: cluster.count_copies("/centers-") == 4)
        delays = np.diff([*failure_times, cluster.scheduler.now])
    assert (delays // FAILED_TARGET_DELAY_SECONDS).tolist() == [1, 2, 4]
