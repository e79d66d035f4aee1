"""Time the tasks of k-means++ on local worker processes, and compare the result with the reference.

Usage: python experiments/seeding_time.py WORKER_COUNT THRESHOLD CLUSTER_COUNT
"""

import sys

import numpy as np

from coded_kmeans import Client, JobSpec
from coded_kmeans.cluster.temporary import start_temporary_cluster
from coded_kmeans.lloyd.reference import Reference

HOLDERS, ROWS_PER_HOLDER, FEATURE_COUNT = ("a", "b"), 25_000, 32


def measure_seeding(worker_count: int, threshold: int, cluster_count: int) -> None:
    job = JobSpec.create(
        cluster_count=cluster_count, feature_count=FEATURE_COUNT, lower_bounds=0, upper_bounds=1, iteration_count=1
    )
    uploads = np.random.default_rng(0).random((len(HOLDERS), ROWS_PER_HOLDER, FEATURE_COUNT))
    reference = Reference.create_from_uploads(job.parameters, [(len(rows), [rows]) for rows in uploads], len(HOLDERS))
    reference.run_iteration(uploads)
    with (
        start_temporary_cluster(
            worker_count=worker_count, privacy_threshold=threshold, fault_threshold=threshold, holders=HOLDERS
        ) as cluster,
        Client(cluster.directory / "profiles" / "admin.toml") as admin,
    ):
        job_id = admin.create_job(job)
        for name, rows in zip(HOLDERS, uploads, strict=True):
            with Client(cluster.directory / "profiles" / f"{name}.toml") as holder:
                holder.upload(job_id, rows)
        admin.seal_job(job_id)
        admin.wait_for_job(job_id)
        for task in sorted(admin.list_tasks(job_id), key=lambda task: task.started_at):
            print(f"{task.kind:8}{task.finished_at - task.started_at:8.2f} s")
        for name, stage in sorted(admin.get_worker_metrics()[0].stages.items()):
            if name.startswith(("seed/", "update/")):
                print(f"{name:24}{stage.seconds:8.2f} s{stage.sent_bytes / 1e6:8.1f} MB")
        with Client(cluster.directory / "profiles" / f"{HOLDERS[0]}.toml") as holder:
            centers = holder.download(job_id).quantized_centers
        print("identical to the reference:", np.array_equal(centers, reference.released_quantized_centers))


if __name__ == "__main__":
    measure_seeding(*map(int, sys.argv[1:]))
