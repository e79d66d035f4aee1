"""Measures the bytes that repair moves after S workers of one group are lost, as a share of one assignment pass.

Three jobs of one iteration run on the same rows, and each result is compared with the reference:
1. no fault, which gives the bytes of one pass;
2. S workers are wiped after the upload and stay down, so the job must finish without repair;
3. S workers are wiped and restarted, and repaired. S others are then killed, so the job needs the repaired shares.
"""

import argparse
import json
import shutil
import time
from collections import Counter
from collections.abc import Sequence
from pathlib import Path

import numpy as np
import psutil

from coded_kmeans import Client
from coded_kmeans.client.synthetic import SyntheticData
from coded_kmeans.cluster.launcher import LocalCluster
from coded_kmeans.cluster.readiness import wait_until_ready
from coded_kmeans.cluster.temporary import start_temporary_cluster
from coded_kmeans.lloyd.reference import Reference

TIMEOUT_SECONDS = 1800
PASS_COUNT = 2
"""The second pass computes no totals, so the mean understates a full pass and overstates repair's share."""


class RepairBenchmark:
    def __init__(self, cluster: LocalCluster, admin: Client, holder: Client, data: SyntheticData) -> None:
        self._cluster, self._admin, self._holder = cluster, admin, holder
        self._job, self._source = data.create_job(iteration_count=1), data.get_source(0)
        self._reference = Reference(self._job.parameters, self._job.initial_centers)
        self._reference.run_iteration(self._source.read_chunks(2**15))
        self._labels = np.concatenate([self._reference.assign(chunk) for chunk in self._source.read_chunks(2**15)])

    def measure_repair(self, fault_threshold: int) -> dict[str, float]:
        lost_workers, other_workers = range(fault_threshold), range(fault_threshold, 2 * fault_threshold)
        pass_bytes = self._finish_job(self._upload_job())["assign"] / PASS_COUNT

        job_id = self._upload_job()
        self._kill_workers(lost_workers, wipes_data=True)
        repair_bytes_while_down = self._finish_job(job_id)["repair"]
        self._restart_workers()

        job_id = self._upload_job()
        self._kill_workers(lost_workers, wipes_data=True)
        initial_bytes, started_at = self._read_sent_bytes(), time.monotonic()
        self._restart_workers()
        self._wait_for_copies(job_id)
        repair_seconds = time.monotonic() - started_at
        repair_bytes = (self._read_sent_bytes() - initial_bytes)["repair"]
        self._kill_workers(other_workers, wipes_data=False)
        self._finish_job(job_id)
        return {
            "pass_bytes": pass_bytes,
            "repair_bytes": repair_bytes,
            "repair_share_of_pass": repair_bytes / pass_bytes,
            "restart_and_repair_seconds": repair_seconds,
            "repair_bytes_to_finish_with_workers_down": repair_bytes_while_down,
        }

    def _upload_job(self) -> str:
        job_id = self._admin.create_job(self._job)
        self._holder.upload(job_id, self._source)
        self._wait_for_copies(job_id)
        return job_id

    def _finish_job(self, job_id: str) -> Counter[str]:
        """Run, verify and delete the job. Return the bytes sent by each kind of task."""
        initial_bytes = self._read_sent_bytes()
        self._admin.seal_job(job_id)
        self._admin.wait_for_job(job_id, timeout_seconds=TIMEOUT_SECONDS)
        result = self._holder.download(job_id)
        np.testing.assert_array_equal(result.quantized_centers, self._reference.quantized_centers)
        np.testing.assert_array_equal(result.labels_, self._labels)
        sent_bytes = self._read_sent_bytes() - initial_bytes
        self._admin.delete_job(job_id)
        return sent_bytes

    def _read_sent_bytes(self) -> Counter[str]:
        running_count = sum(worker.state == "running" for worker in self._cluster.get_processes()["workers"])
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while len(metrics := self._admin.get_worker_metrics()) < running_count:
            if time.monotonic() > deadline:
                raise TimeoutError(f"only {len(metrics)} of {running_count} running workers report metrics")
        sent_bytes: Counter[str] = Counter()
        for worker in metrics.values():
            for name, stage in worker.stages.items():
                sent_bytes[name.partition("/")[0]] += stage.sent_bytes
        return sent_bytes

    def _wait_for_copies(self, job_id: str) -> None:
        """Wait until all workers hold the same objects of the job."""
        directories = [Path(worker.data_directory, job_id) for worker in self._cluster.get_processes()["workers"]]
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while len({frozenset(path.name for path in directory.glob("*")) for directory in directories}) > 1:
            if time.monotonic() > deadline:
                raise TimeoutError(f"job {job_id} is not fully replicated after {TIMEOUT_SECONDS} seconds")
            time.sleep(0.2)

    def _kill_workers(self, indexes: Sequence[int], wipes_data: bool) -> None:
        workers = self._cluster.get_processes()["workers"]
        for index in indexes:
            process = psutil.Process(workers[index].pid)
            process.kill()
            process.wait(TIMEOUT_SECONDS)
            if wipes_data:
                shutil.rmtree(workers[index].data_directory)

    def _restart_workers(self) -> None:
        self._cluster.start(detach=False)
        wait_until_ready(self._cluster.directory)


def run_benchmark() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--workers", type=int, default=48, help="the size of the one group")
    parser.add_argument("--privacy-threshold", type=int, default=5)
    parser.add_argument("--fault-threshold", type=int, default=5)
    parser.add_argument("--rows", type=int, default=200_000)
    parser.add_argument("--features", type=int, default=32)
    parser.add_argument("--clusters", type=int, default=64)
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    data = SyntheticData(arguments.seed, arguments.rows, 1, arguments.features, arguments.clusters)
    with (
        start_temporary_cluster(
            worker_count=arguments.workers,
            privacy_threshold=arguments.privacy_threshold,
            fault_threshold=arguments.fault_threshold,
            holders=["a"],
            group_size=arguments.workers,
        ) as cluster,
        Client(cluster.directory / "profiles/admin.toml", TIMEOUT_SECONDS) as admin,
        Client(cluster.directory / "profiles/a.toml", TIMEOUT_SECONDS) as holder,
    ):
        report = RepairBenchmark(cluster, admin, holder, data).measure_repair(arguments.fault_threshold)
    print(json.dumps(vars(arguments) | report, indent=2))


if __name__ == "__main__":
    run_benchmark()
