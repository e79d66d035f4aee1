"""A holder's report as text."""

from typing import TYPE_CHECKING

import msgspec

from coded_kmeans.cli.output.formatting import format_value, print_table

if TYPE_CHECKING:
    from coded_kmeans.client.report.summary import Report

CLUSTER_HEADINGS = ("CLUSTER", "OWN ROWS", "LAST SHIFT", "OWN INERTIA", "MEAN DISTANCE", "MAXIMUM DISTANCE")
ITERATION_HEADINGS = ("ITERATION", "MAXIMUM SHIFT", "MEAN SHIFT", "MOVED CENTERS", "WITHHELD", "OWN LABEL CHANGES")


def print_holder_report(report: "Report") -> None:
    column_count = 3 if report.upload_name is None else len(CLUSTER_HEADINGS)
    print_table(row[:column_count] for row in (CLUSTER_HEADINGS, *map(msgspec.structs.astuple, report.clusters)))
    print()
    print_table([ITERATION_HEADINGS, *map(msgspec.structs.astuple, report.convergence)])
    finality = "final" if report.is_final else "not final"
    print(
        f"\nIteration {report.iteration} ({finality}) of job {report.job_id}; this holder has {report.row_count} rows."
    )
    if report.upload_name is None:
        print("For the inertia, pass the uploaded paths.")
    elif report.inertia is not None:
        print(
            f"Inertia of {report.inertia_row_count} rows of upload {format_value(report.upload_name)}: "
            f"{format_value(report.inertia)}, or {format_value(report.inertia / report.inertia_row_count)} per row."
        )
    print(*report.notes, sep="\n")
