"""Writes an archive that test_upgrade.py reads. Run it with a release (commit 32210c0, 27bf4e7, 94723cb or 1244745):

    git worktree add ../release 32210c0 && make -C ../release install
    ../release/.venv/bin/python tests/upgrade/create_archive.py tests/upgrade/release-0.1.0.tar.xz

The archive has a cluster directory after SIGKILL of every process, without certificates and private keys, and the
inputs, receipts, reference results and a metadata snapshot. All rows are synthetic.
"""

import json
import subprocess
import sys
import tarfile
import tempfile
import time
from contextlib import suppress
from importlib.metadata import version
from pathlib import Path
from unittest.mock import patch

import numpy as np
import psutil

from coded_kmeans import Client, JobSpec
from coded_kmeans.client.fingerprint_key import get_fingerprint_key_path, load_fingerprint_key
from coded_kmeans.cluster.directory import initialize_cluster
from coded_kmeans.cluster.launcher import LocalCluster
from coded_kmeans.cluster.readiness import wait_until_ready
from coded_kmeans.lloyd.reference import Reference

ITERATION_COUNT = 6
JOB_FILE = f"""
cluster_count = 3
iteration_count = {ITERATION_COUNT}
precision_bits = 12
lower_bounds = -1
upper_bounds = 1
initial_centers = "centers.npy"
"""
UPLOAD_MODULE, INTERRUPTED_ITERATION = {
    "0.1.0": ("coded_kmeans.client.upload", 2),
    "0.2.0": ("coded_kmeans.client.transfer.upload", ITERATION_COUNT - 1),  # The final update's totals are stored.
    "0.3.0": ("coded_kmeans.client.transfer.upload", ITERATION_COUNT - 1),
    "0.4.0": ("coded_kmeans.client.transfer.upload", ITERATION_COUNT - 1),
}[version("coded-kmeans")]
EXCLUDED_SUFFIXES = {".key", ".crt", ".log", ".pid", ".lock", ".sqlite-shm"}


def write_inputs(directory):
    """Return each holder's data. Uniform rows converge slowly, so every iteration has different centers."""
    rows = np.random.default_rng(0).uniform(-1, 1, (253, 2))
    centers = np.array([[-0.9, -0.9], [-0.8, -0.6], [-0.5, -0.8]])
    (directory / "job.toml").write_text(JOB_FILE)
    np.save(directory / "centers.npy", centers)
    np.savetxt(directory / "a.csv", rows[:150], delimiter=",", header="x,y", comments="")
    np.save(directory / "b.npy", rows[150:])
    options = {"lower_bounds": -1, "upper_bounds": 1, "iteration_count": ITERATION_COUNT, "precision_bits": 12}
    reference = Reference(JobSpec.create(initial_centers=centers, **options).parameters, centers)
    expected = {}
    for iteration in range(1, ITERATION_COUNT + 1):
        reference.run_iteration([rows])
        labels = reference.assign(rows)
        expected |= {
            f"centers-{iteration}": reference.centers,
            f"a-{iteration}": labels[:150],
            f"b-{iteration}": labels[150:],
        }
    assert len({expected[f"centers-{index + 1}"].tobytes() for index in range(ITERATION_COUNT)}) == ITERATION_COUNT
    np.savez(directory / "expected.npz", **expected)
    return {"a": directory / "a.csv", "b": rows[150:]}


def run_jobs(directory, cluster, data):
    """Return the job ids and upload names. The cluster's processes are killed while the last job runs."""
    admin, *clients = (Client(cluster.directory / f"profiles/{name}.toml") for name in ("admin", "a", "b"))
    holders = dict(zip("ab", clients, strict=True))
    jobs = {state: admin.create_job(directory / "job.toml") for state in ("finished", "open", "interrupted")}
    names = {
        state: {name: holders[name].upload(jobs[state], data[name]).name for name in holder_names}
        for state, holder_names in (("finished", "ab"), ("open", "a"), ("interrupted", "ab"))
    }
    # In the open job, holder b has a withdrawn upload, and one that stored its shares but was never committed.
    holders["b"].upload(jobs["open"], data["b"][:10], name="withdrawn")
    holders["b"].withdraw_upload(jobs["open"], "withdrawn")
    with patch(f"{UPLOAD_MODULE}.CommitUpload", side_effect=InterruptedError), suppress(InterruptedError):
        holders["b"].upload(jobs["open"], data["b"])
    admin.seal_job(jobs["finished"])
    admin.wait_for_job(jobs["finished"])

    admin.seal_job(jobs["interrupted"])
    # The snapshot is older than the workers' records of the interrupted job.
    config_path = cluster.directory / "coordinators/0/config.toml"
    backup = ("metadata", "backup", directory / "metadata.snapshot", "--config", config_path)
    processes = {kind: [psutil.Process(each.pid) for each in all_] for kind, all_ in cluster.get_processes().items()}
    for process in processes["workers"]:
        process.suspend()
    subprocess.run([sys.executable, "-m", "coded_kmeans", *backup], check=True)
    for process in processes["workers"]:
        process.resume()
    commit_pattern = f"workers/*/data/{jobs['interrupted']}/commit-{INTERRUPTED_ITERATION}"
    while len(list(cluster.directory.glob(commit_pattern))) < len(processes["workers"]):
        time.sleep(0.001)
    for process in processes["workers"]:
        process.kill()
    # From 0.4.0, a status omits a commit until the workers have reported their copies.
    assert admin.get_status(jobs["interrupted"]).committed_iteration <= INTERRUPTED_ITERATION
    assert not list(cluster.directory.glob(f"workers/*/data/{jobs['interrupted']}/commit-{INTERRUPTED_ITERATION + 1}"))
    for process in processes["coordinators"]:
        process.kill()
    return {"jobs": jobs, "upload_names": names}


def create_archive(archive_path, directory):
    data = write_inputs(directory)
    cluster_options = {"privacy_threshold": 1, "fault_threshold": 1, "worker_memory_budget_bytes": 2**26}
    initialize_cluster(directory / "cluster", worker_count=12, group_size=6, holders=["a", "b"], **cluster_options)
    for name in "ab":
        # As after the replacement of a holder's private key.
        key_path = directory / f"cluster/profiles/{name}.key"
        get_fingerprint_key_path(key_path).write_bytes(load_fingerprint_key(key_path))
    cluster = LocalCluster(directory / "cluster")
    try:
        cluster.start(detach=False)
        wait_until_ready(cluster.directory)
        (directory / "index.json").write_text(json.dumps(run_jobs(directory, cluster, data)))
    finally:
        cluster.stop()
    with tarfile.open(archive_path, "w:xz") as archive:
        for path in sorted(directory.rglob("*")):
            if path.is_file() and path.suffix not in EXCLUDED_SUFFIXES:
                archive.add(path, path.relative_to(directory))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        create_archive(sys.argv[1], Path(temporary_directory))
