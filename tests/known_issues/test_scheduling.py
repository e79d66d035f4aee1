"""Open bugs of the scheduler."""

import asyncio

import pytest

from coded_kmeans.api.tasks import AssignTask
from coded_kmeans.worker.attempt import WorkerAttempt
from tests.simulation.test_disk_faults import run_script

BATCH_SECONDS, RESTART_PERIOD_SECONDS = 15, 4


@pytest.mark.xfail(strict=True, reason="a batch restarts once more than S different workers have restarted during it")
def test_batches_finish_while_workers_restart_one_at_a_time(monkeypatch):
    async def run_long_program(attempt):
        for _ in range(BATCH_SECONDS * isinstance(attempt.plan.task, AssignTask)):
            attempt._record_local_progress()
            await asyncio.sleep(1)
        await run_program(attempt)

    async def restart_workers(job):
        await job.upload_rows()
        await job.admin.seal_job(job.job_id)
        for worker in job.cluster.workers:
            await asyncio.sleep(RESTART_PERIOD_SECONDS)
            worker.kill()
            worker.start()
        assert (await job.admin.get_status(job.job_id)).completed_row_passes, "no batch has finished"

    run_program = WorkerAttempt._run_program
    monkeypatch.setattr(WorkerAttempt, "_run_program", run_long_program)
    run_script(restart_workers)
