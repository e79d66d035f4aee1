"""What the reseeding of a warm start gains and costs.

Usage: python -m experiments.reseeding quality | hops | time WORKER_COUNT THRESHOLD ROW_COUNT
"""

import copy
import sys
import time
from contextlib import ExitStack

import numpy as np

from coded_kmeans import Client, JobSpec
from coded_kmeans.api.tasks import OrderTask, PackTask, PerturbTask, ReseedTask, SampledRows, SampleTask, UpdateTask
from coded_kmeans.cluster.temporary import start_temporary_cluster
from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.lloyd.reference import Reference
from coded_kmeans.lloyd.release import ReleaseRule
from coded_kmeans.planning.programs import build_program
from experiments.seeding_quality import create_holder_rows

KEYS = {"cluster_count": 64, "feature_count": 32, "lower_bounds": -100, "upper_bounds": 100, "iteration_count": 1}
PARAMETERS = JobSpec.create(**KEYS).parameters
NIGHT_COUNT, ITERATION_COUNT = 7, 10


def run_night(source, holder_rows, is_reseeding, iteration_count=ITERATION_COUNT):
    """Return the final reference of a job that starts from `source`, or from k-means++."""
    uploads = [(len(rows), [rows]) for rows in holder_rows]
    reference = copy.deepcopy(source) or Reference.create_from_uploads(PARAMETERS, uploads, len(uploads))
    if source and is_reseeding:
        reference.reseed_centers(source.cluster_counts, uploads)
    for _ in range(iteration_count):
        reference.run_iteration(holder_rows)
    return reference


def compare_quality():
    """On the second night, the smallest holder's values are three times too large."""
    for seed in range(5):
        holder_rows = create_holder_rows(seed, NIGHT_COUNT * 100_000, 64, 32)
        nights = [[rows[index::NIGHT_COUNT] for rows in holder_rows] for index in range(NIGHT_COUNT)]
        nights[1][-1] = nights[1][-1] * 3
        for is_reseeding in (False, True):
            reference, cells = None, []
            for night in nights:
                reference, rows = run_night(reference, night, is_reseeding), np.concatenate(night)
                inertia = np.square(rows - reference.centers[reference.assign(rows)]).sum(axis=1).mean()
                cells.append(f"{np.count_nonzero(reference.cluster_counts == 0)} empty {inertia:.1f}")
            print(f"seed {seed}, reseeding {is_reseeding}:", " | ".join(cells), flush=True)


def print_hops():
    """At the consortium's size: 40 uploads of 15 million rows."""
    rows = SampledRows((), 4120, ((0, 4120),))
    for task in (
        SampleTask(PARAMETERS, ("",), 4000, tuple(range(6)), None),
        SampleTask(PARAMETERS, ("",), 4000, tuple(range(6)), 0),
        OrderTask(PARAMETERS, rows, ((40, 103),)),
        PackTask(PARAMETERS, rows, 0, 80),
        ReseedTask(PARAMETERS, 4120, (), "", "", "release"),
        PerturbTask(PARAMETERS, 4120, (), "", 0, 64, "release", 600_000_000, "counts", 10),
        UpdateTask(PARAMETERS, 600_000_000, ("",), "", None, ReleaseRule(2**16, 2**16)),
    ):
        print(type(task).__name__, build_program(GroupParameters(150, 15, 15, 2), task).predict_cost())


def measure_time(worker_count, threshold, row_count):
    """Alternate between a start from a file and a warm start from that job. The first pair also builds the circuits."""
    holders, generator = ("a", "b"), np.random.default_rng(0)
    uploads, keys = generator.normal(0, 5, (2, row_count // 2, 32)), KEYS | {"minimum_release_size": 1}
    centers = np.concatenate([uploads[0, :61], generator.uniform(90, 100, (3, 32))])
    file_job = JobSpec.create(initial_centers=centers, **keys)
    expected = run_night(run_night(Reference(file_job.parameters, centers), uploads, False, 1), uploads, True, 1)
    thresholds = {"privacy_threshold": threshold, "fault_threshold": threshold, "group_size": worker_count}
    with ExitStack() as stack:
        cluster = stack.enter_context(start_temporary_cluster(worker_count=worker_count, holders=holders, **thresholds))
        admin, *clients = (
            stack.enter_context(Client(cluster.directory / "profiles" / f"{name}.toml")) for name in ("admin", *holders)
        )

        def run_job(job):
            job_id = admin.create_job(job)
            for client, rows in zip(clients, uploads, strict=True):
                client.upload(job_id, rows)
            sealed_at = time.time()
            admin.seal_job(job_id)
            status, tasks = admin.wait_for_job(job_id), admin.list_tasks(job_id)
            ends = {task.kind: task.finished_at - sealed_at for task in sorted(tasks, key=lambda t: t.finished_at)}
            sample_count = sum(task.kind == "sample" for task in tasks)
            print(status.start, f"({sample_count} samples):", *(f"{kind} {end:.1f} s" for kind, end in ends.items()))
            return job_id

        for _ in range(4):
            result = clients[0].download(run_job(JobSpec.create(initial_centers_from_job=run_job(file_job), **keys)))
            print("identical:", np.array_equal(result.quantized_centers, expected.quantized_centers), flush=True)


if __name__ == "__main__":
    {"quality": compare_quality, "hops": print_hops, "time": measure_time}[sys.argv[1]](*map(int, sys.argv[2:]))
