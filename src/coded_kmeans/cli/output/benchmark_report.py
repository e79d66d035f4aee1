"""The report of `benchmark` and of `job metrics`."""

from collections.abc import Mapping
from typing import Any

from coded_kmeans.cli.output.formatting import print_json, print_table


def print_report(report: Mapping[str, Any], as_json: bool) -> None:
    if as_json:
        print_json(report)
        return
    print_table((key, value) for key, value in report.items() if key != "stages")
    print()
    rows = [(name, *stage.values()) for name, stage in report["stages"].items()]
    print_table([("STAGE", "MEAN WORKER SECONDS", "BYTES", "BYTES PER ROW-PASS"), *rows])
