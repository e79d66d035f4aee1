"""Measures the traffic and the time after the seal, with and without a first pass before the cutoff.

python -m experiments.speculation
"""

import time
from datetime import UTC, datetime, timedelta

import numpy as np

from coded_kmeans import Client, JobSpec
from coded_kmeans.cluster.temporary import start_temporary_cluster
from coded_kmeans.lloyd.reference import Reference

ROW_COUNTS = {"a": 9000, "b": 3000}
CLUSTER_COUNT, FEATURE_COUNT, ITERATION_COUNT, REPEAT_COUNT = 64, 8, 20, 3


def count_sent_bytes(admin: Client) -> int:
    return sum(each.sent_bytes for each in admin.get_worker_metrics().values())


def measure_job(clients: dict[str, Client], seed: int, has_cutoff: bool) -> tuple[int, float]:
    """Return the workers' bytes and the seconds after the seal. Only a job with a cutoff speculates."""
    generator, admin = np.random.default_rng(seed), clients["admin"]
    rows = {holder: generator.normal(size=(count, FEATURE_COUNT)) for holder, count in ROW_COUNTS.items()}
    job = JobSpec.create(
        initial_centers=rows["a"][:CLUSTER_COUNT],
        lower_bounds=-8,
        upper_bounds=8,
        iteration_count=ITERATION_COUNT,
        minimum_release_size=1,
        cutoff=datetime.now(UTC) + timedelta(hours=1) if has_cutoff else None,
    )
    job_id = admin.create_job(job)
    for holder, holder_rows in rows.items():
        clients[holder].upload(job_id, holder_rows)
    while admin.get_status(job_id).completed_row_passes < has_cutoff * sum(ROW_COUNTS.values()):
        time.sleep(0.2)
    initial_bytes = count_sent_bytes(admin)
    admin.seal_job(job_id)
    status = admin.wait_for_job(job_id)
    reference = Reference(job.parameters, job.initial_centers)
    for _ in range(ITERATION_COUNT):
        reference.run_iteration(rows.values())
    np.testing.assert_array_equal(clients["a"].download(job_id).labels_, reference.assign(rows["a"]))
    return count_sent_bytes(admin) - initial_bytes, status.ended_at - status.sealed_at


def print_measurements() -> None:
    thresholds = {"privacy_threshold": 1, "fault_threshold": 1}
    with start_temporary_cluster(worker_count=10, group_size=10, holders=list(ROW_COUNTS), **thresholds) as cluster:
        clients = {name: Client(cluster.directory / f"profiles/{name}.toml") for name in ("admin", *ROW_COUNTS)}
        for seed in range(REPEAT_COUNT):
            for has_cutoff in (False, True):
                byte_count, seconds = measure_job(clients, seed, has_cutoff)
                print(f"speculation {has_cutoff}: {byte_count / 1e6:,.1f} MB, {seconds:.1f} s", flush=True)
        for client in clients.values():
            client.close()


if __name__ == "__main__":
    print_measurements()
