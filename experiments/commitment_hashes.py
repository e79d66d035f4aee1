"""One client's CPU time for an upload, from the scan to the last receipt, with each hash for the share commitment.

Usage: pip install blake3; python experiments/commitment_hashes.py [ROW_COUNT]
No upload is committed, so the workers never check the digests.
"""

import hashlib
import sys
import time
from contextlib import suppress
from unittest import mock

import numpy as np
from blake3 import blake3

from coded_kmeans import Client, InvalidInputError, JobSpec
from coded_kmeans.client.transfer.upload import _Upload
from coded_kmeans.cluster.temporary import start_temporary_cluster
from coded_kmeans.lloyd import commitment

REPEAT_COUNT = 3
HASHES = {"sha256": hashlib.sha256, "blake3": blake3, "none": None}


def measure_upload(admin: Client, holder: Client, rows: np.ndarray, create_hasher) -> str:
    hash_seconds = []

    def compute_digest(share, salt):
        if create_hasher is None:
            return salt
        start_time, hasher = time.thread_time(), create_hasher(salt.view(np.uint8))
        hasher.update(share.view(np.uint8))
        hash_seconds.append(time.thread_time() - start_time)
        return np.frombuffer(hasher.digest(), np.uint64) % commitment.PRIME

    job_id = admin.create_job(
        JobSpec.create(initial_centers=rows[:32], lower_bounds=0, upper_bounds=1, iteration_count=1)
    )
    start_time = time.process_time()
    with (
        mock.patch.object(commitment, "_compute_digest", compute_digest),
        mock.patch.object(
            _Upload, "_wait_for_verdict", side_effect=InvalidInputError("all segments are stored")
        ) as wait,
        suppress(InvalidInputError),
    ):
        holder.upload(job_id, rows)
    cpu_seconds = time.process_time() - start_time
    wait.assert_called_once()
    admin.cancel_job(job_id)
    admin.delete_job(job_id)
    return (
        f"{len(rows) / cpu_seconds:,.0f} rows per core-second; {sum(hash_seconds):.2f} of {cpu_seconds:.2f} s hashing"
    )


def main(row_count: int) -> None:
    rows = np.random.default_rng(0).random((row_count, 32), np.float32)
    with (
        start_temporary_cluster(
            worker_count=150, privacy_threshold=15, fault_threshold=15, group_size=150, holders=["a"]
        ) as launcher,
        Client(launcher.directory / "profiles/admin.toml") as admin,
        Client(launcher.directory / "profiles/a.toml") as holder,
    ):
        measure_upload(admin, holder, rows[: row_count // 10], None)  # Opens the connections.
        for name, create_hasher in list(HASHES.items()) * REPEAT_COUNT:
            print(f"{name:6} {measure_upload(admin, holder, rows, create_hasher)}", flush=True)


if __name__ == "__main__":
    main(int(sys.argv[1]) if len(sys.argv) > 1 else 2_000_000)
