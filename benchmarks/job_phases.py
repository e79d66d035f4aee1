"""Time each phase of one job on a temporary cluster, with the CPU time of the service. All holders act at once.

Usage: python benchmarks/job_phases.py [--workers 12] [--threshold 2] [--holders 4] [--rows 2000] [--upload-only] ...
"""

import argparse
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager

import numpy as np
import psutil

from coded_kmeans import Client, JobSpec
from coded_kmeans.cluster.temporary import start_temporary_cluster

DEFAULTS = {"workers": 12, "threshold": 2, "holders": 4, "rows": 2000, "features": 4, "clusters": 4, "iterations": 3}


def get_service_cpu_seconds() -> float:
    return sum(sum(child.cpu_times()[:2]) for child in psutil.Process().children(recursive=True))


@contextmanager
def time_phase(name: str) -> Iterator[None]:
    cpu_seconds, started_at = get_service_cpu_seconds(), time.monotonic()
    yield
    seconds = time.monotonic() - started_at
    print(f"{name} {seconds:.3f} s ({get_service_cpu_seconds() - cpu_seconds:.1f} core-s)", end="; ", flush=True)


def run_job(options: argparse.Namespace) -> None:
    generator, names = np.random.default_rng(0), [f"h{index}" for index in range(options.holders)]
    parts = np.array_split(generator.random((options.rows, options.features)), options.holders)
    centers = generator.random((options.clusters, options.features))
    job = JobSpec.create(initial_centers=centers, lower_bounds=0, upper_bounds=1, iteration_count=options.iterations)
    with ExitStack() as stack, ThreadPoolExecutor(options.holders) as pool:
        with time_phase("start"):
            launcher = stack.enter_context(
                start_temporary_cluster(
                    worker_count=options.workers,
                    privacy_threshold=options.threshold,
                    fault_threshold=options.threshold,
                    holders=names,
                )
            )
        admin, *holders = (
            stack.enter_context(Client(launcher.directory / f"profiles/{name}.toml")) for name in ("admin", *names)
        )
        with time_phase("create"):
            job_id = admin.create_job(job)
        with time_phase("upload"):
            list(pool.map(lambda holder, rows: holder.upload(job_id, rows), holders, parts))
        if options.upload_only:
            return
        with time_phase("one-row upload"):
            holders[0].upload(job_id, parts[0][:1] / 2)
        with time_phase("seal"):
            admin.seal_job(job_id)
        with time_phase("run"):
            admin.wait_for_job(job_id)
        with time_phase("download"):
            list(pool.map(lambda holder: holder.download(job_id), holders))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    for option, default in DEFAULTS.items():
        parser.add_argument(f"--{option}", type=int, default=default)
    parser.add_argument("--upload-only", action="store_true")
    run_job(parser.parse_args())
    print()
