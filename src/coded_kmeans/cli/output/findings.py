"""The output of `cluster check`."""

import statistics
from collections import defaultdict
from collections.abc import Sequence

from coded_kmeans.cli.output.formatting import format_value, print_table
from coded_kmeans.cluster.link_check import Finding


def print_findings(findings: Sequence[Finding]) -> None:
    """Print one row for each kind of check and each site, and then every problem."""
    findings_by_row = defaultdict(list)
    for finding in findings:
        findings_by_row[finding.kind, finding.site].append(finding)
    rows = []
    for (kind, site), row_findings in findings_by_row.items():
        passed_count = sum(each.problem is None for each in row_findings)
        round_trips = [
            each.round_trip_milliseconds for each in row_findings if each.round_trip_milliseconds is not None
        ]
        round_trip = statistics.median(round_trips) if round_trips else None
        rows.append((kind, site, f"{passed_count} of {len(row_findings)}", round_trip))
    print_table([("CHECK", "SITE", "PASSED", "ROUND TRIP ms"), *rows])
    for finding in findings:
        if finding.problem:
            site = f" of site {finding.site!r}" if finding.site else ""
            print(format_value(f"{finding.kind}: {finding.subject}{site}: {finding.problem}"))
