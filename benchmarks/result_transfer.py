"""Measures the time and the traffic of `cluster reconfigure` on a local cluster that retains a week of results.

Computing those jobs would take hours, so random centers and labels are written to the workers' directories, with the
records, segments and batches that real jobs would have. The coordinator recovers the jobs from there. Each holder's
last iteration of each job, and all iterations of the first job, must be the same before and after the change.
"""

import argparse
import contextlib
import hashlib
import json
import secrets
import shutil
import subprocess
import sys
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from coded_kmeans import Client
from coded_kmeans.api.config import ClusterConfig, load_config
from coded_kmeans.api.objects import format_object_name
from coded_kmeans.api.records import Commit, JobRecord, Manifest, Seal, encode_record, format_commit_name, list_batches
from coded_kmeans.api.requests import Segment
from coded_kmeans.cluster.readiness import wait_until_ready
from coded_kmeans.cluster.temporary import start_temporary_cluster
from coded_kmeans.coding.lagrange import get_code
from coded_kmeans.coding.linear_checksum import create_trailer
from coded_kmeans.coding.rmfe import EMBED
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.random import RandomStream
from coded_kmeans.lloyd.layout import ShareKind, ShareLayout, encode_centers
from coded_kmeans.lloyd.parameters import JobParameters
from coded_kmeans.planning.batches import plan_batches
from coded_kmeans.planning.sizing import choose_batch_block_limit, choose_segment_block_count
from coded_kmeans.storage.objects import ObjectStore

HOLDERS = ("a", "b", "c", "d")
HOLDER_FRACTIONS = (0.6, 0.25, 0.14, 0.01)
CLUSTER_COUNT, FEATURE_COUNT = 64, 32
TIMEOUT_SECONDS = 1800


def create_seal(cluster: ClusterConfig, row_count: int, iteration_count: int) -> Seal:
    bounds = {"lower_bounds": (0.0,) * FEATURE_COUNT, "upper_bounds": (1.0,) * FEATURE_COUNT}
    parameters = JobParameters(
        cluster_count=CLUSTER_COUNT, iteration_count=iteration_count, precision_bits=16, **bounds
    )
    layout, job_id, manifests = ShareLayout(cluster.group, parameters), secrets.token_hex(8), list[Manifest]()
    block_limit = choose_batch_block_limit(cluster, parameters)
    segment_row_count = choose_segment_block_count(layout, block_limit) * cluster.group.block_row_count
    for sequence, (holder, fraction) in enumerate(zip(HOLDERS, HOLDER_FRACTIONS, strict=True)):
        holder_row_count = int(fraction * row_count)
        segments = tuple(
            Segment(
                format_object_name(job_id, "rows", secrets.token_hex(16)),
                index % cluster.group_count,
                min(segment_row_count, holder_row_count - start),
            )
            for index, start in enumerate(range(0, holder_row_count, segment_row_count))
        )
        manifests.append(Manifest(holder=holder, name="rows", sequence=sequence, fingerprint="", segments=segments))
    job = JobRecord(
        job_id=job_id,
        parameters=parameters,
        initial_centers=(),
        segment_row_count=segment_row_count,
        batch_block_limit=block_limit,
        cutoff=None,
        created_at=time.time(),
        sealed_at=time.time(),
        state="running",
        row_count=sum(manifest.row_count for manifest in manifests),
        upload_count=len(manifests),
        surplus_count=cluster.group.surplus_count,
        has_linear_checksums=cluster.group.has_linear_checksums,
    )
    return Seal(replace(job, batch_sizes=plan_batches(cluster, job, manifests)), tuple(manifests))


def store_results(cluster: ClusterConfig, stores: Sequence[ObjectStore], seal: Seal) -> None:
    job, layout, generator = seal.job, seal.job.get_layout(cluster), np.random.default_rng()
    batches, group, group_indexes = list_batches(job, seal.manifests, cluster), layout.group, range(cluster.group_count)

    def store_object(kind: ShareKind, group_index: int, shares: np.ndarray) -> str:
        name, field = format_object_name(job.job_id, kind, secrets.token_hex(16)), layout.get_format(kind).field
        for worker_index, data in zip(cluster.shape.groups[group_index], map(np.ndarray.tobytes, shares), strict=True):
            stores[worker_index].write(
                name, data + (create_trailer(name, field, data) if job.has_linear_checksums else b"")
            )
        return name

    def store_record(iteration: int, record: Seal | Commit) -> None:
        for store in stores:
            store.write(format_commit_name(job.job_id, iteration), encode_record(record))

    def store_commit(iteration: int) -> None:
        centers, labels = generator.integers(2**16, size=(CLUSTER_COUNT, FEATURE_COUNT)), []
        release, is_last = np.pad(centers, [(0, 0), (0, 1)]), iteration == job.parameters.iteration_count
        for batch in batches:
            size = layout.get_format("labels", batch.block_count).element_count
            slots = EMBED[BINARY_FIELD.sample(RandomStream(), group.slot_count, size)]
            labels.append(
                store_object("labels", batch.group_index, get_code(BINARY_FIELD, group).encode(slots, RandomStream()))
            )
        commit = Commit(
            iteration,
            tuple(store_object("centers", index, encode_centers(centers, group)) for index in group_indexes),
            tuple(labels),
            tuple(store_object("release", index, encode_centers(release, group)) for index in group_indexes),
            tuple(batch.group_index for batch in batches),
            counts=store_object("counts", 0, encode_centers(centers[:, :1], group)) if is_last else None,
            ended_at=time.time() if is_last else None,
        )
        store_record(iteration, commit)

    store_record(0, seal)
    with ThreadPoolExecutor() as pool:
        list(pool.map(store_commit, range(1, job.parameters.iteration_count + 1)))


def compute_result_digests(directory: Path, seals: Sequence[Seal]) -> list[str]:
    last_iteration, digests = seals[0].job.parameters.iteration_count, []
    reads = [(seals[0], each) for each in range(1, last_iteration)] + [(seal, last_iteration) for seal in seals]
    for holder in HOLDERS:
        with Client(directory / f"profiles/{holder}.toml", TIMEOUT_SECONDS) as client:
            for seal, iteration in reads:
                result = client.download(seal.job.job_id, iteration=iteration)
                digests.append(
                    hashlib.sha256(result.quantized_centers.tobytes() + result.labels_.tobytes()).hexdigest()
                )
    return digests


def measure_share_bytes(directory: Path) -> int:
    return sum(
        path.stat().st_size for kind in ("labels", "release") for path in directory.glob(f"workers/*/data/*/{kind}-*")
    )


def run_change(directory: Path, options: Sequence[str]) -> tuple[float, list[str]]:
    """Return the command's duration, and its progress lines with their times."""
    command = [sys.executable, "-m", "coded_kmeans", "cluster", "reconfigure", str(directory), *options]
    started_at = time.monotonic()
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True) as process:
        lines = [f"{time.monotonic() - started_at:.1f} s: {line.strip()[:60]}" for line in process.stderr or ()]
    if process.returncode:
        raise RuntimeError(f"cluster reconfigure failed: {lines}")
    return time.monotonic() - started_at, lines


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Further options go to `cluster reconfigure`.")
    parser.add_argument("--old-workers", type=int, default=12)
    parser.add_argument("--old-threshold", type=int, default=1, help="T and S before the change")
    parser.add_argument("--old-group-size", type=int)
    parser.add_argument("--rows", type=int, default=100_000, help="of each job")
    parser.add_argument("--jobs", type=int, default=7)
    parser.add_argument("--iterations", type=int, default=20)
    options, change_options = parser.parse_known_args()
    with start_temporary_cluster(
        worker_count=options.old_workers,
        privacy_threshold=options.old_threshold,
        fault_threshold=options.old_threshold,
        group_size=options.old_group_size,
        holders=HOLDERS,
    ) as launcher:
        launcher.stop()
        cluster = load_config((directory := launcher.directory) / "cluster.toml", ClusterConfig)
        seals = [create_seal(cluster, options.rows, options.iterations) for _ in range(options.jobs)]
        with contextlib.ExitStack() as stack:
            owners = {index: f"worker {index} of cluster {cluster.cluster_id}" for index in cluster.shape.members}
            stores = [ObjectStore(directory / f"workers/{index}/data", owner) for index, owner in owners.items()]
            for store in stores:
                stack.callback(store.close)
            for seal in seals:
                store_results(cluster, stores, seal)
        shutil.rmtree(directory / "metadata/sqlite")
        launcher.start(detach=False)
        wait_until_ready(directory)
        expected_digests, old_bytes = compute_result_digests(directory, seals), measure_share_bytes(directory)
        with Client(directory / "profiles/admin.toml", TIMEOUT_SECONDS) as admin:
            initial_cpu_seconds = sum(each.cpu_seconds for each in admin.get_worker_metrics().values())
            seconds, lines = run_change(directory, change_options)
            metrics = admin.get_worker_metrics().values()
        if compute_result_digests(directory, seals) != expected_digests:
            raise RuntimeError("a download differs after the change")
        groups = cluster.group, load_config(directory / "cluster.toml", ClusterConfig).group
        report = {
            "groups": [
                f"n={each.size} T={each.privacy_threshold} S={each.fault_threshold} L={each.slot_count}"
                for each in groups
            ],
            "batches_per_job": sum(map(len, seals[0].job.batch_sizes)),
            "old_share_bytes": old_bytes,
            "new_share_bytes": measure_share_bytes(directory),
            "sent_bytes": sum(each.sent_bytes for each in metrics),
            "worker_cpu_seconds": round(sum(each.cpu_seconds for each in metrics) - initial_cpu_seconds, 1),
            "peak_worker_memory_bytes": max(each.peak_memory_bytes for each in metrics),
            "seconds": round(seconds, 1),
        }
    print(*lines, json.dumps(report), sep="\n")


if __name__ == "__main__":
    main()
