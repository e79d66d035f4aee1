"""Waiting until a cluster's workers are connected to a coordinator and to their group."""

import time
from collections.abc import Callable
from pathlib import Path

from coded_kmeans.api.cluster_requests import ClusterStatus
from coded_kmeans.client.sync_client import Client
from coded_kmeans.cluster.launcher import LocalCluster
from coded_kmeans.errors import UnavailableError

BASE_TIMEOUT_SECONDS = 120.0
TIMEOUT_SECONDS_PER_WORKER = 2.0
POLL_SECONDS = 0.02


def wait_until_ready(directory: Path) -> None:
    """Wait until a coordinator lists every running local worker as ready. Paused and stopped workers are ignored."""
    cluster = LocalCluster(directory)
    timeout_seconds = BASE_TIMEOUT_SECONDS + TIMEOUT_SECONDS_PER_WORKER * len(cluster.get_processes()["workers"])

    def list_running_workers() -> set[int]:
        processes = cluster.get_processes()
        if {process.state for process in processes["coordinators"]} == {"stopped"}:
            raise UnavailableError(f"every coordinator of cluster {cluster.directory} has stopped")
        return {process.index for process in processes["workers"] if process.state == "running"}

    with Client(directory / "profiles" / "admin.toml") as client:
        wait_for_workers(client, timeout_seconds, list_running_workers)


def wait_for_workers(
    client: Client, timeout_seconds: float, list_expected_workers: Callable[[], set[int]] | None = None
) -> ClusterStatus:
    """Return the first status in which every expected worker is ready: by default, every group member and spare."""
    deadline = time.monotonic() + timeout_seconds
    while True:
        expected_workers = list_expected_workers() if list_expected_workers else None
        try:
            status = client.get_cluster_status()
        except UnavailableError as error:
            cause = str(error)
        else:
            expected_workers = status.worker_indexes if expected_workers is None else expected_workers
            if not (pending_workers := sorted(expected_workers.difference(status.ready_workers))):
                return status
            cause = f"workers {pending_workers} are not connected"
        if time.monotonic() > deadline:
            raise UnavailableError(f"the cluster is not ready after {timeout_seconds:.0f} s: {cause}")
        time.sleep(POLL_SECONDS)
