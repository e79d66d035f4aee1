"""Times `participate` against the separate commands, and `score`, through the command line and through Python.

    python benchmarks/holder_night.py --rows 10000 3000000

One holder has Parquet rows of 32 features and an id. The job has 4 clusters and one iteration, on 6 local workers.
It is sealed once it has the upload, and its time from the seal to its end is subtracted. `score` uses 64 centers.
"""

import argparse
import contextlib
import dataclasses
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import psutil
import pyarrow as pa
import pyarrow.parquet as pq

from coded_kmeans import Client, JobSpec, Result
from coded_kmeans.cluster.temporary import start_temporary_cluster
from coded_kmeans.lloyd.reference import Reference

FEATURE_NAMES = [f"feature_{index}" for index in range(32)]
BLOCK_ROW_COUNT = 100_000


def create_job(cluster_count):
    centers = np.random.default_rng(0).random((cluster_count, len(FEATURE_NAMES)))
    keys = {"lower_bounds": 0, "upper_bounds": 1, "iteration_count": 1, "feature_names": FEATURE_NAMES}
    return JobSpec.create(initial_centers=centers, name="nightly", **keys)


def write_rows(row_count):
    """Write new rows, so that each night compares them with the previous one's."""
    schema = pa.schema({"id": pa.int64(), **dict.fromkeys(FEATURE_NAMES, pa.float32())})
    with pq.ParquetWriter("rows.parquet", schema, use_dictionary=False) as writer:
        for start in range(0, row_count, BLOCK_ROW_COUNT):
            ids = np.arange(start, min(start + BLOCK_ROW_COUNT, row_count))
            columns = np.random.default_rng().random((len(FEATURE_NAMES), len(ids)), np.float32)
            writer.write_table(pa.table([ids, *columns], schema=schema))


def run_commands(*commands):
    """Return the highest sampled resident set, in MiB."""
    peak_bytes = 0
    for command in commands:
        arguments = [sys.executable, "-m", "coded_kmeans", *command.split()]
        with psutil.Popen(arguments, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE) as process:
            while process.poll() is None:
                peak_bytes = max(peak_bytes, process.memory_info().rss)
                time.sleep(0.02)
            assert process.returncode == 0, process.stderr.read()
    return peak_bytes // 2**20


def print_measurement(row_count, description, seconds, outcome):
    memory = f", {outcome} MiB" if description.startswith("CLI") else ""
    print(f"{row_count} rows, {description}: {seconds:.2f} s{memory}", flush=True)


def measure_nights(admin, profile, row_count):
    def participate_in_python():
        with Client(profile) as client:
            client.participate("nightly", "rows.parquet", output_directory="result", id_column="id")

    options = f"--output-directory result --id-column id --profile {profile}"
    for description, run_night in {
        "CLI upload, job wait and download": lambda: run_commands(
            f"upload nightly rows.parquet --profile {profile}",
            f"job wait nightly --profile {profile}",
            f"download nightly --verify rows.parquet {options}",
        ),
        "CLI participate": lambda: run_commands(f"participate nightly rows.parquet {options}"),
        "Python participate": participate_in_python,
    }.items():
        write_rows(row_count)
        job_id, started_at = admin.create_job(create_job(4)), time.monotonic()
        with ThreadPoolExecutor() as executor:
            future = executor.submit(run_night)
            while not future.done() and not admin.get_status(job_id).row_count:
                time.sleep(0.02)
            admin.seal_job(job_id)
            outcome = future.result()
        seconds, status = time.monotonic() - started_at, admin.get_status(job_id)
        print_measurement(row_count, description, seconds - (status.ended_at - status.sealed_at), outcome)


def measure_scores(row_count):
    job = create_job(64)
    reference = Reference(job.parameters, job.initial_centers)
    centers = {"cluster_centers_": reference.centers, "quantized_centers": reference.quantized_centers}
    dataclasses.replace(Result.load("result"), parameters=job.parameters, **centers).save("wide")
    for description, score_rows in {
        "CLI score": lambda: run_commands("score wide rows.parquet --output scores.parquet --id-column id"),
        "Python score": lambda: Result.load("wide").save_scores("rows.parquet", "scores.parquet", id_column="id"),
    }.items():
        started_at = time.monotonic()
        outcome = score_rows()
        print_measurement(row_count, description, time.monotonic() - started_at, outcome)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, nargs="+", default=[10_000])
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    with (
        start_temporary_cluster(worker_count=6, privacy_threshold=1, fault_threshold=1, holders=["a"]) as cluster,
        Client(cluster.directory / "profiles/admin.toml") as admin,
        tempfile.TemporaryDirectory() as directory,
        contextlib.chdir(directory),
    ):
        for row_count in arguments.rows:
            for _ in range(arguments.repeats):
                measure_nights(admin, cluster.directory / "profiles/a.toml", row_count)
                measure_scores(row_count)


if __name__ == "__main__":
    main()
