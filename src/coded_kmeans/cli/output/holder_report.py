"""A holder's report as text."""

from typing import TYPE_CHECKING

import msgspec

from coded_kmeans.cli.output.formatting import format_value, print_table

if TYPE_CHECKING:
    from coded_kmeans.client.report.changes import Changes
    from coded_kmeans.client.report.summary import Report

CLUSTER_HEADINGS = ("CLUSTER", "OWN ROWS", "LAST SHIFT", "OWN INERTIA", "MEAN DISTANCE", "MAXIMUM DISTANCE")
CHANGE_HEADINGS = ("CLUSTER", "PREVIOUS CLUSTER", "SHIFT", "PREVIOUS OWN ROWS", "OWN ROWS")
ITERATION_HEADINGS = ("ITERATION", "MAXIMUM SHIFT", "MEAN SHIFT", "MOVED CENTERS", "WITHHELD", "OWN LABEL CHANGES")


def _list_pooled_columns(report: "Report") -> list[list[object]]:
    """Return each column with its heading."""
    from coded_kmeans.client.cluster_statistics import format_rate_name

    if not (statistics := report.cluster_statistics):
        return []
    columns = [["POOLED ROWS", *statistics["row_count"]]]
    for name in map(format_rate_name, report.outcome_names):
        intervals = map("{:.3g} to {:.3g}".format, statistics[f"{name}_low"], statistics[f"{name}_high"])
        columns += [[name.upper(), *statistics[name]], ["INTERVAL", *intervals]]
    return columns


def _print_changes(report: "Report", changes: "Changes") -> None:
    clusters_by_change = {
        "moved": changes.moved_clusters,
        "grown": changes.grown_clusters,
        "new": changes.new_clusters,
        **{f"newly elevated {name}": clusters for name, clusters in changes.newly_elevated_clusters.items()},
    }
    print(f"\nSince job {changes.previous_job_id}:")
    rate_headings = [f"PREVIOUS {name.upper()}_RATE" for name in changes.newly_elevated_clusters]
    rows: list[tuple[object, ...]] = [(*CHANGE_HEADINGS, *rate_headings, "CHANGE")]
    for change, row_count in zip(changes.clusters, report.cluster_sizes, strict=True):
        if names := [name for name, clusters in clusters_by_change.items() if change.cluster in clusters]:
            *values, rates = msgspec.structs.astuple(change)
            rows.append((*values, row_count, *rates.values(), names))
    if rows[1:]:
        print_table(rows)
    else:
        last_clause = "is new, or has a newly elevated rate" if changes.newly_elevated_clusters else "or is new"
        print(f"No cluster has moved or grown, {last_clause}.")
    if outcome_names := [name for name in report.outcome_names if name not in changes.newly_elevated_clusters]:
        print(f"The rates of {outcome_names} cannot be compared: both results must be final, and have these outcomes.")
    if changes.removed_clusters:
        print(f"Clusters {changes.removed_clusters} of that job match no cluster.")
    if changes.unmatched_clusters:
        print(f"Clusters {changes.unmatched_clusters} cannot be compared, because their centers are withheld.")


def print_holder_report(report: "Report") -> None:
    column_count = 3 if report.upload_name is None else len(CLUSTER_HEADINGS)
    rows = (row[:column_count] for row in (CLUSTER_HEADINGS, *map(msgspec.structs.astuple, report.clusters)))
    print_table((*row, *pooled) for row, *pooled in zip(rows, *_list_pooled_columns(report), strict=True))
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
    if report.changes:
        _print_changes(report, report.changes)
