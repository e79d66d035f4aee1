"""Time one holder's small uploads against the number of uploads that the job already has.

Usage: python benchmarks/upload_count.py [UPLOAD_COUNT]
"""

import statistics
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from coded_kmeans import Client, JobSpec
from coded_kmeans.cluster.temporary import start_temporary_cluster

ROUND_SIZE = 512
SAMPLE_COUNT = 32
THREAD_COUNT = 4


def measure_uploads(upload_count: int) -> None:
    job = JobSpec.create(initial_centers=np.eye(2), lower_bounds=0, upper_bounds=2**16 - 1, iteration_count=1)
    with (
        start_temporary_cluster(worker_count=4, privacy_threshold=1, fault_threshold=1, holders=["a"]) as launcher,
        Client(launcher.directory / "profiles/admin.toml") as admin,
        Client(launcher.directory / "profiles/a.toml") as holder,
        ThreadPoolExecutor(THREAD_COUNT) as pool,
    ):
        job_id = admin.create_job(job)

        def time_upload(index: int) -> float:
            started_at = time.monotonic()
            holder.upload(job_id, np.array([[index, 0]]), name=str(index))
            return time.monotonic() - started_at

        for start in range(0, upload_count, ROUND_SIZE):
            latency = statistics.median(map(time_upload, range(start, start + SAMPLE_COUNT)))
            started_at = time.monotonic()
            count = len(list(pool.map(time_upload, range(start + SAMPLE_COUNT, start + ROUND_SIZE))))
            rate = count / (time.monotonic() - started_at)
            print(f"after {start:4} uploads: {1000 * latency:4.0f} ms alone, {rate:5.1f} per second", flush=True)


if __name__ == "__main__":
    measure_uploads(int(sys.argv[1]) if len(sys.argv) > 1 else 4096)
