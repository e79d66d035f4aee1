"""Time the tasks between the cutoff and the first pass on local worker processes, with 64 clusters and 32 features.

A warm start runs to its end, and is compared with the reference. A k-means++ job is cancelled after its first task of
rounds. During both starts, PAUSED_COUNT workers are paused, and others every 5 s.
Usage: python benchmarks/start_time.py WORKER_COUNT THRESHOLD PAUSED_COUNT
"""

import sys
import time
from collections.abc import Callable, Sequence
from contextlib import ExitStack

import numpy as np
import psutil

from coded_kmeans import Client, JobSpec
from coded_kmeans.api.requests import StartProgress
from coded_kmeans.cluster.temporary import start_temporary_cluster
from coded_kmeans.evaluation.pauses import PauseSchedule
from coded_kmeans.fields.field import Array
from coded_kmeans.lloyd.reference import Reference
from coded_kmeans.lloyd.seeding.plan import RESEEDING_ROW_COUNT, SAMPLE_ROW_COUNT

HOLDERS, POLL_SECONDS = ("a", "b"), 0.5


def create_job(**start: Array | str) -> JobSpec:
    sizes = {"cluster_count": 64, "feature_count": 32, "iteration_count": 1, "minimum_release_size": 1}
    return JobSpec.create(lower_bounds=-100, upper_bounds=100, **sizes, **start)


def compute_warm_centers(centers: Array, uploads: Array) -> Array:
    reference = Reference(create_job(initial_centers=centers).parameters, centers)
    reference.run_iteration(uploads)
    reference.reseed_centers(reference.cluster_counts, [(len(rows), [rows]) for rows in uploads])
    reference.run_iteration(uploads)
    return reference.quantized_centers


def measure_starts(worker_count: int, threshold: int, paused_count: int) -> None:
    generator = np.random.default_rng(0)
    rows = generator.normal(0, 5, (SAMPLE_ROW_COUNT, 32))
    equal_uploads = rows[:RESEEDING_ROW_COUNT].reshape(len(HOLDERS), -1, 32)
    centers = np.concatenate([rows[:61], generator.uniform(90, 100, (3, 32))])
    thresholds = {"privacy_threshold": threshold, "fault_threshold": threshold, "group_size": worker_count}
    with ExitStack() as stack:
        cluster = stack.enter_context(start_temporary_cluster(worker_count=worker_count, holders=HOLDERS, **thresholds))
        admin, *holders = (
            stack.enter_context(Client(cluster.directory / "profiles" / f"{name}.toml")) for name in ("admin", *HOLDERS)
        )
        workers = [psutil.Process(worker.pid) for worker in cluster.get_processes()["workers"]]

        def start_job(job: JobSpec, uploads: Sequence[Array], is_running: Callable[[StartProgress], bool]) -> str:
            job_id, upload_time = admin.create_job(job), time.time()
            for holder, upload in zip(holders, uploads, strict=True):
                holder.upload(job_id, upload)
            seal_time = time.time()
            with PauseSchedule(paused_count, 5.0, seed=0).pause_workers(workers):
                admin.seal_job(job_id)
                while (progress := admin.get_status(job_id).start_progress) and is_running(progress):
                    time.sleep(POLL_SECONDS)
            print(f"uploads {seal_time - upload_time:.1f} s, start {time.time() - seal_time:.1f} s", flush=True)
            return job_id

        def print_tasks(job_id: str) -> None:
            tasks = sorted(admin.list_tasks(job_id), key=lambda task: task.started_at)
            print("   ", ", ".join(f"{task.kind} {task.finished_at - task.started_at:.1f} s" for task in tasks))

        source_id = start_job(create_job(initial_centers=centers), equal_uploads, lambda _: False)
        admin.wait_for_job(source_id)
        job_id = start_job(create_job(initial_centers_from_job=source_id), equal_uploads, lambda _: True)
        admin.wait_for_job(job_id)
        print_tasks(job_id)
        result = holders[0].download(job_id)
        if not np.array_equal(result.quantized_centers, compute_warm_centers(centers, equal_uploads)):
            sys.exit("the centers of the warm start differ from the reference")
        uploads = np.split(rows, [len(rows) // 3])
        job_id = start_job(create_job(), uploads, lambda each: each.step == "sampling" or not each.completed_count)
        print_tasks(job_id)
        admin.cancel_job(job_id)


if __name__ == "__main__":
    measure_starts(*map(int, sys.argv[1:]))
