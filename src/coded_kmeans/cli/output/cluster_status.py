"""A coordinator's view of all workers."""

from pathlib import Path

from coded_kmeans.cli.output.formatting import format_time, print_json, print_table
from coded_kmeans.client.sync_client import Client
from coded_kmeans.cluster.readiness import wait_for_workers

EXPIRY_ROW_COUNT = 5


def print_cluster_status(profile: Path, timeout_seconds: float | None, as_json: bool) -> None:
    """With `timeout_seconds`, first wait until every group member and spare is ready."""
    with Client(profile) as client:
        status = client.get_cluster_status() if timeout_seconds is None else wait_for_workers(client, timeout_seconds)
    if as_json:
        print_json(status)
        return
    responsive_workers, ready_workers = set(status.responsive_workers), set(status.ready_workers)
    rows = [
        (
            name,
            len(workers),
            len(responsive_workers.intersection(workers)),
            len(ready_workers.intersection(workers)),
            sorted(set(workers) - responsive_workers) or None,
            sorted(set(workers).intersection(status.suspect_workers)) or None,
            sorted(set(workers).intersection(status.excluded_workers)) or None,
        )
        for name, workers in (*enumerate(status.groups), ("spares", status.spare_workers))
    ]
    print_table([("GROUP", "WORKERS", "RESPONSIVE", "READY", "UNRESPONSIVE INDEXES", "SUSPECTS", "EXCLUDED"), *rows])
    if status.clock_skew_seconds:
        print()
        print_table([("WRONG CLOCK", "SECONDS AHEAD"), *status.clock_skew_seconds.items()])
    expiry_times = sorted(status.certificate_expiry_times.items(), key=lambda item: item[1])[:EXPIRY_ROW_COUNT]
    print()
    print_table(
        [("NEXT CERTIFICATES TO EXPIRE", "EXPIRES"), *((name, format_time(time)) for name, time in expiry_times)]
    )
