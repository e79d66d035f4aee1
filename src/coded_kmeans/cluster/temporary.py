"""A local cluster that exists for the duration of a `with` block."""

import shutil
import tempfile
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from coded_kmeans.cluster.directory import initialize_cluster
from coded_kmeans.cluster.launcher import LocalCluster
from coded_kmeans.cluster.readiness import wait_until_ready


@contextmanager
def start_temporary_cluster(
    *,
    worker_count: int,
    privacy_threshold: int,
    fault_threshold: int,
    holders: Sequence[str],
    **initialize_options: Any,
) -> Iterator[LocalCluster]:
    """Yield a ready cluster in a new temporary directory, then stop its processes and delete the directory.

    `initialize_options` are passed to `initialize_cluster`.
    """
    directory = Path(tempfile.mkdtemp(prefix="coded-kmeans-"))
    cluster = None

    def remove_cluster() -> None:
        if cluster is not None:
            cluster.stop()
        shutil.rmtree(directory, ignore_errors=True)

    try:
        initialize_cluster(
            directory,
            worker_count=worker_count,
            privacy_threshold=privacy_threshold,
            fault_threshold=fault_threshold,
            holders=holders,
            **initialize_options,
        )
        cluster = LocalCluster(directory)
        cluster.start(detach=False)
        wait_until_ready(directory)
        yield cluster
    finally:
        try:
            remove_cluster()
        except KeyboardInterrupt:
            remove_cluster()
            raise
