"""A coordinator's view of all workers."""

from pathlib import Path

from coded_kmeans.api.cluster_requests import SiteStatus
from coded_kmeans.cli.output.formatting import format_time, print_json, print_table
from coded_kmeans.client.sync_client import Client
from coded_kmeans.cluster.readiness import wait_for_workers

EXPIRY_ROW_COUNT = 5
GROUP_HEADER = (
    *("GROUP", "WORKERS", "RESPONSIVE", "READY", "MARGIN"),
    *("UNRESPONSIVE INDEXES", "UNLINKED", "SUSPECTS", "EXCLUDED"),
)
SITE_HEADER = (
    *("SITE", "WORKERS", "RESPONSIVE", "SENT Mbit/s", "RECEIVED Mbit/s", "UPLINK Mbit/s"),
    *("LATENESS", "FAILING LINKS"),
)


def _format_site(site: SiteStatus) -> tuple[object, ...]:
    rates = (round(each * 8 / 1e6, 1) for each in (site.sent_bytes_per_second, site.received_bytes_per_second))
    lateness = None if site.lateness_seconds is None else f"{site.lateness_seconds:.2f} s" + " SLOW" * site.is_slow
    failing_links = [f"{count} to {name}" for name, count in site.failing_link_counts.items()]
    counts = site.worker_count, site.responsive_worker_count
    return site.name, *counts, *rates, site.uplink_megabits_per_second, lateness, failing_links or None


def print_cluster_status(profile: Path, timeout_seconds: float | None, as_json: bool) -> None:
    """With `timeout_seconds`, first wait until every group member and spare is ready."""
    with Client(profile) as client:
        status = client.get_cluster_status() if timeout_seconds is None else wait_for_workers(client, timeout_seconds)
    if as_json:
        print_json(status)
        return
    responsive_workers, ready_workers = set(status.responsive_workers), set(status.ready_workers)
    named_groups = (*enumerate(status.groups), ("spares", status.spare_workers))
    rows = [
        (
            name,
            len(workers),
            len(responsive_workers.intersection(workers)),
            len(ready_workers.intersection(workers)),
            margin,
            sorted(set(workers) - responsive_workers) or None,
            sorted(set(workers).intersection(status.unlinked_workers)) or None,
            sorted(set(workers).intersection(status.suspect_workers)) or None,
            sorted(set(workers).intersection(status.excluded_workers)) or None,
        )
        for (name, workers), margin in zip(named_groups, (*status.quorum_margins, None), strict=True)
    ]
    print_table([GROUP_HEADER, *rows])
    if status.configuration_number:
        note = ": no job starts until `cluster reconfigure` has finished" if status.is_changing_groups else ""
        print(f"\nConfiguration {status.configuration_number}{note}")
    if len(status.sites) > 1:
        print()
        print_table([SITE_HEADER, *map(_format_site, status.sites)])
    if status.write_errors:
        print()
        print_table([("FAILING DISK OF WORKER", "ERROR"), *status.write_errors.items()])
    if status.clock_skew_seconds:
        print()
        print_table([("WRONG CLOCK", "SECONDS AHEAD"), *status.clock_skew_seconds.items()])
    expiry_times = sorted(status.certificate_expiry_times.items(), key=lambda item: item[1])[:EXPIRY_ROW_COUNT]
    print()
    print_table(
        [("NEXT CERTIFICATES TO EXPIRE", "EXPIRES"), *((name, format_time(time)) for name, time in expiry_times)]
    )
