"""Time k-means++ on local worker processes beside the update, and compare the result with the reference.

The first of two equal jobs also builds the circuits. The stage totals cover both. In the second, PAUSED_COUNT
workers are paused, and others every 5 s.
Usage: python experiments/seeding_time.py WORKER_COUNT THRESHOLD CLUSTER_COUNT ROW_COUNT [PAUSED_COUNT]
"""

import sys
from contextlib import ExitStack

import numpy as np
import psutil

from coded_kmeans import Client, JobSpec
from coded_kmeans.cluster.temporary import start_temporary_cluster
from coded_kmeans.evaluation.pauses import PauseSchedule
from coded_kmeans.lloyd.reference import Reference

HOLDERS, FEATURE_COUNT = ("a", "b"), 32


def measure_seeding(
    worker_count: int, threshold: int, cluster_count: int, row_count: int, paused_count: int = 0
) -> None:
    job = JobSpec.create(
        cluster_count=cluster_count, feature_count=FEATURE_COUNT, lower_bounds=0, upper_bounds=1, iteration_count=1
    )
    uploads = np.random.default_rng(0).random((len(HOLDERS), row_count // len(HOLDERS), FEATURE_COUNT))
    reference = Reference.create_from_uploads(job.parameters, [(len(rows), [rows]) for rows in uploads], len(HOLDERS))
    reference.run_iteration(uploads)
    thresholds = {"privacy_threshold": threshold, "fault_threshold": threshold, "group_size": worker_count}
    with ExitStack() as stack:
        cluster = stack.enter_context(start_temporary_cluster(worker_count=worker_count, holders=HOLDERS, **thresholds))
        admin, *holders = (
            stack.enter_context(Client(cluster.directory / "profiles" / f"{name}.toml")) for name in ("admin", *HOLDERS)
        )
        workers = [psutil.Process(worker.pid) for worker in cluster.get_processes()["workers"]]
        for count in (0, paused_count):
            job_id = admin.create_job(job)
            for holder, rows in zip(holders, uploads, strict=True):
                holder.upload(job_id, rows)
            with PauseSchedule(count, 5.0, seed=0).pause_workers(workers):
                admin.seal_job(job_id)
                admin.wait_for_job(job_id)
            tasks = sorted(admin.list_tasks(job_id), key=lambda task: task.started_at)
            print(", ".join(f"{task.kind} {task.finished_at - task.started_at:.2f} s" for task in tasks), flush=True)
        for name, stage in sorted(next(iter(admin.get_worker_metrics().values())).stages.items()):
            if name.startswith(("seed/", "update/")):
                print(f"{name:24}{stage.seconds:8.2f} s{stage.sent_bytes / 1e6:8.1f} MB")
        centers = holders[0].download(job_id).quantized_centers
        print("identical to the reference:", np.array_equal(centers, reference.released_quantized_centers))


if __name__ == "__main__":
    measure_seeding(*map(int, sys.argv[1:]))
