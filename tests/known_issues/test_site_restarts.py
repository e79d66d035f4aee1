"""Time and masks that a job loses to restarts, although at most S workers are down at once."""

import asyncio
from collections import Counter

import numpy as np
import pytest

from coded_kmeans.api.tasks import AssignTask
from coded_kmeans.worker.attempt import WorkerAttempt
from tests.masks.test_availability import (
    create_prepared_job,
    list_mask_uses,
    pause_workers,
    restart_workers,
    start_cluster,
)
from tests.simulation.scenario import Upload
from tests.simulation.test_rolling_restarts import BLOCK_ROW_COUNT, BLOCK_SECONDS, ONE_BATCH, run_with_restarts


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="smaller parts are admitted in greater numbers")
def test_parts_that_share_an_uplink_finish_between_restarts(monkeypatch):
    """A block needs BLOCK_SECONDS of its worker's uplink, so one part alone finishes in time. Only 4 must do so."""

    async def run_on_shared_uplink(attempt):
        if isinstance(task := attempt.plan.task, AssignTask):
            remaining_seconds, position = BLOCK_SECONDS * task.block_count, attempt.session.position
            attempt_counts[position] += 1
            try:
                while remaining_seconds > 0 and finished_counts[position] < 4:
                    attempt._record_local_progress()
                    await asyncio.sleep(1)
                    remaining_seconds -= 1 / attempt_counts[position]
                finished_counts[position] += 1
            finally:
                attempt_counts[position] -= 1
        await run_program(attempt)

    attempt_counts, finished_counts, run_program = Counter(), Counter(), WorkerAttempt._run_program
    rows = np.random.default_rng(0).random((16 * BLOCK_ROW_COUNT, 1))
    monkeypatch.setattr(WorkerAttempt, "_run_program", run_on_shared_uplink)
    monkeypatch.setitem(ONE_BATCH, "uploads", (Upload("a", "upload", 0.0, rows),))
    run_with_restarts(monkeypatch, AssignTask, lambda task: 0)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a running job prepares no masks")
def test_batches_use_masks_beside_a_pause_after_a_restart_during_the_job():
    with start_cluster() as cluster:
        job_id = create_prepared_job(cluster, iteration_count=4)
        cluster.call("admin", "seal_job", job_id)
        restart_workers(cluster, cluster.workers[:1])
        with pause_workers(cluster.workers[1:2]):
            cluster.assert_result(job_id, "a")
        assert list_mask_uses(cluster, job_id)[-1]
