"""Waiting until a cluster's workers are connected to a coordinator and to their group."""

import time
from collections.abc import Callable, Collection, Mapping
from datetime import UTC, datetime
from pathlib import Path

from coded_kmeans.api.cluster_requests import ClusterStatus
from coded_kmeans.client.sync_client import Client
from coded_kmeans.cluster.certificates import load_certificates
from coded_kmeans.cluster.enrollment import list_credentials
from coded_kmeans.cluster.launcher import LocalCluster
from coded_kmeans.errors import UnavailableError
from coded_kmeans.net.peer_certificates import compute_key_revocation_id

BASE_TIMEOUT_SECONDS = 120.0
TIMEOUT_SECONDS_PER_WORKER = 2.0
POLL_SECONDS, POLL_SECONDS_PER_WORKER = 0.02, 0.001
"""A status costs the coordinator time in proportion to the workers, and most while they lack links."""


def wait_until_ready(directory: Path) -> None:
    """Wait until a coordinator lists every local worker as ready, except the paused, stopped and revoked ones."""
    cluster = LocalCluster(directory)
    timeout_seconds = BASE_TIMEOUT_SECONDS + TIMEOUT_SECONDS_PER_WORKER * len(cluster.get_processes()["workers"])

    def list_running_workers() -> set[int]:
        processes = cluster.get_processes()
        if {process.state for process in processes["coordinators"]} == {"stopped"}:
            raise UnavailableError(f"every coordinator of cluster {cluster.directory} has stopped")
        return {process.index for process in processes["workers"] if process.state == "running"}

    certificates = {
        int(each.identity.name): load_certificates(each.certificate)[0]
        for each in list_credentials(directory)
        if each.identity.role == "worker"
    }
    workers_by_key = {compute_key_revocation_id(each.serial_number): index for index, each in certificates.items()}
    expired_workers = [index for index, each in certificates.items() if each.not_valid_after_utc < datetime.now(UTC)]
    with Client(directory / "profiles" / "admin.toml") as client:
        wait_for_workers(client, timeout_seconds, list_running_workers, workers_by_key, expired_workers)


def wait_for_workers(
    client: Client,
    timeout_seconds: float,
    list_expected_workers: Callable[[], set[int]] | None = None,
    workers_by_key: Mapping[str, int] = {},
    expired_workers: Collection[int] = (),
) -> ClusterStatus:
    """Return the first status in which every expected worker is ready: by default, every group member and spare.

    `workers_by_key` has worker indexes by the revocation id of their keys. A revoked one is not expected.
    Neither are the `expired_workers`, as long as every group has a quorum without them.
    """
    deadline, poll_seconds = time.monotonic() + timeout_seconds, POLL_SECONDS
    while True:
        expected_workers = list_expected_workers() if list_expected_workers else None
        try:
            status = client.get_cluster_status()
        except UnavailableError as error:
            cause = str(error)
        else:
            poll_seconds = max(POLL_SECONDS, POLL_SECONDS_PER_WORKER * len(status.responsive_workers))
            expected_workers = status.worker_indexes if expected_workers is None else expected_workers
            expected_workers -= {workers_by_key[each] for each in status.revocation_ids if each in workers_by_key}
            if expired_workers and min(status.quorum_margins) >= 0:
                expected_workers.difference_update(expired_workers)
            if not (pending_workers := sorted(expected_workers.difference(status.ready_workers))):
                return status
            if absent_workers := sorted(expected_workers.difference(status.responsive_workers)):
                cause = f"workers {absent_workers} are not connected"
            else:
                cause = (
                    f"workers {pending_workers} are responsive, but lack a connection to a peer, or the coordinator "
                    "has not compared their records with the metadata; check their links and disks"
                )
        if time.monotonic() > deadline:
            raise UnavailableError(f"the cluster is not ready after {timeout_seconds:.0f} s: {cause}")
        time.sleep(poll_seconds)
