"""The first pass before the cutoff, on real processes and with the default thresholds."""

from datetime import UTC, datetime, timedelta

import numpy as np

from coded_kmeans import JobSpec
from coded_kmeans.lloyd.reference import Reference
from tests.cli.support import wait_until
from tests.coordinator.support import start_cluster
from tests.starts.support import compare_job

WORKER_COUNT = 6


def test_first_pass_survives_a_withdrawal_and_restarts():
    generator = np.random.default_rng(0)
    rows, withdrawn_rows, late_rows = (generator.integers(256, size=(count, 2)) for count in (3200, 3300, 50))
    job = JobSpec.create(
        initial_centers=rows[:32],
        lower_bounds=0,
        upper_bounds=255,
        precision_bits=8,
        iteration_count=2,
        minimum_release_size=1,
        cutoff=datetime.now(UTC) + timedelta(hours=1),
    )
    with start_cluster(WORKER_COUNT, WORKER_COUNT) as cluster:
        job_id = cluster.admin.create_job(job)
        cluster.clients["a"].upload(job_id, rows)
        cluster.clients["b"].upload(job_id, withdrawn_rows, name="rows")
        wait_until(lambda: cluster.admin.get_status(job_id).completed_row_passes == len(rows) + len(withdrawn_rows))
        cluster.clients["b"].withdraw_upload(job_id, "rows")
        wait_until(lambda: all(len(cluster.list_objects(each, job_id, "totals")) == 1 for each in range(WORKER_COUNT)))
        cluster.kill_processes("coordinators")
        cluster.kill_processes("workers", 0)
        cluster.start_processes()
        cluster.clients["b"].upload(job_id, late_rows, name="rows")
        cluster.admin.seal_job(job_id)
        compare_job(cluster, job_id, {"a": rows, "b": late_rows}, Reference(job.parameters, job.initial_centers))
        tasks = [each for each in cluster.admin.list_tasks(job_id) if not each.pass_index and each.row_count]
        assert sorted((each.kind, each.row_count) for each in tasks) == [("assign", 50), ("speculate", 3200)]
