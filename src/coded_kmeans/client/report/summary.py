"""A report and its files. Only `cluster_statistics` counts other holders' rows (journal/holder-report.md)."""

import csv
import io
import itertools
import os
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from coded_kmeans.client.cluster_statistics import compute_columns, convert_to_lists
from coded_kmeans.client.output_directory import replace_files, report_write_errors
from coded_kmeans.client.report.changes import Changes, PreviousJob, compare_clusters
from coded_kmeans.client.result import (
    describe_duplicate_clusters,
    list_duplicate_clusters,
    list_withheld_clusters,
)
from coded_kmeans.client.scoring import DistanceTotals
from coded_kmeans.client.transfer.history import History
from coded_kmeans.lloyd.layout import WITHHELD
from coded_kmeans.lloyd.quantization import dequantize_centers

REPORT_FORMAT_VERSION = 1
RATE_PLOT_NAME = "cluster_rates.svg"


class IterationSummary(msgspec.Struct, frozen=True):
    """The changes since the preceding iteration. They are None in iteration 1, because holders never get the start."""

    iteration: int
    maximum_center_shift: float | None
    """A Euclidean distance in transformed units. Shifts cover the centers that both iterations released."""
    mean_center_shift: float | None
    moved_center_count: int | None
    withheld_center_count: int
    changed_label_count: int | None


class ClusterSummary(msgspec.Struct, frozen=True):
    cluster: int
    row_count: int
    center_shift: float | None
    """In the report's iteration."""
    inertia: float | None
    """This and the distances cover the upload `Report.upload_name`. All are None for a withheld center."""
    mean_distance: float | None
    maximum_distance: float | None


class Report(msgspec.Struct, frozen=True, kw_only=True):
    format_version: int = REPORT_FORMAT_VERSION
    job_id: str
    iteration: int
    is_final: bool
    row_count: int
    """Of all uploads of this holder."""
    upload_name: str | None
    """The upload whose rows were given. Without rows, there are no distances."""
    inertia: float | None
    """The sum of the squared distances of `inertia_row_count` rows to their centers, in transformed units."""
    inertia_row_count: int
    """The rows of `upload_name` whose center is released."""
    converged_iteration: int | None
    """The first iteration whose centers, all released, equal those of the next. No later iteration changes anything."""
    withheld_clusters: list[int]
    duplicate_clusters: list[list[int]]
    """Sets of clusters with equal centers."""
    unmoved_clusters: list[int]
    """Those whose center is released and equal in all of at least two iterations."""
    notes: list[str]
    clusters: list[ClusterSummary]
    convergence: list[IterationSummary]
    outcome_names: list[str] = []
    cluster_statistics: dict[str, list[Any]] | None = None
    """As `Result.cluster_statistics`, with None for a missing rate."""
    changes: Changes | None = None
    """Since the download `previous`."""

    @property
    def cluster_sizes(self) -> list[int]:
        return [cluster.row_count for cluster in self.clusters]

    def save(self, output_directory: str | os.PathLike[str]) -> None:
        """Write convergence.csv, convergence.svg, with statistics cluster_rates.svg and, last, report.json."""
        from coded_kmeans.client.report.plot import draw_convergence, draw_rates  # Importing matplotlib is slow.

        table = io.StringIO()
        rows = map(msgspec.structs.astuple, self.convergence)
        csv.writer(table, lineterminator="\n").writerows([IterationSummary.__struct_fields__, *rows])
        contents = {
            "convergence.csv": table.getvalue().encode(),
            "convergence.svg": draw_convergence(self),
            **({RATE_PLOT_NAME: draw_rates(self)} if self.cluster_statistics else {}),
            "report.json": msgspec.json.format(msgspec.json.encode(self)) + b"\n",
        }
        directory = Path(output_directory)
        with report_write_errors(directory), replace_files(directory, lambda: [RATE_PLOT_NAME]) as files:
            for name, content in contents.items():
                with files.create_file(name) as file:
                    file.write(content)


def create_report(
    history: History,
    upload_name: str | None = None,
    totals: DistanceTotals | None = None,
    previous_job: PreviousJob | None = None,
) -> Report:
    """`totals` are those of the upload `upload_name` in the last iteration of `history`."""
    centers, parameters = history.quantized_centers, history.parameters
    step, withheld_clusters = parameters.step, list_withheld_clusters(centers[-1])
    shifts = np.full((len(centers), parameters.cluster_count), np.nan)
    for index, (previous, current) in enumerate(itertools.pairwise(centers), 1):
        is_released = (previous[:, 0] != WITHHELD) & (current[:, 0] != WITHHELD)
        shifts[index, is_released] = step * np.linalg.norm((current - previous)[is_released], axis=1)
    is_unmoved = shifts[1:] == 0
    converged_indexes = np.flatnonzero(is_unmoved.all(axis=1)).tolist()
    clusters = [
        ClusterSummary(
            index,
            row_count,
            None if np.isnan(shift) else shift,
            *(totals.get_statistics(index) if totals and index not in withheld_clusters else (None, None, None)),
        )
        for index, (row_count, shift) in enumerate(zip(history.cluster_sizes, shifts[-1].tolist(), strict=True))
    ]
    columns, changes = compute_columns(history.statistics, parameters) if history.statistics else None, None
    if previous_job:
        final_centers = np.where(centers[-1] == WITHHELD, np.nan, dequantize_centers(centers[-1], parameters))
        changes = compare_clusters(parameters, final_centers, history.cluster_sizes, columns, previous_job)
    report = Report(
        job_id=history.job_id,
        iteration=len(centers),
        is_final=len(centers) == parameters.iteration_count,
        row_count=sum(history.cluster_sizes),
        upload_name=upload_name,
        inertia=float(totals.squared_sums.sum()) if totals and totals.row_counts.any() else None,
        inertia_row_count=int(totals.row_counts.sum()) if totals else 0,
        converged_iteration=converged_indexes[0] + 1 if converged_indexes else None,
        withheld_clusters=withheld_clusters,
        duplicate_clusters=list_duplicate_clusters(centers[-1]),
        unmoved_clusters=np.flatnonzero(is_unmoved.all(axis=0)).tolist() if len(centers) > 1 else [],
        notes=[],
        clusters=clusters,
        outcome_names=list(parameters.outcome_names),
        cluster_statistics=convert_to_lists(columns) if columns else None,
        changes=changes,
        convergence=list(
            map(_summarize_iteration, itertools.count(1), centers, shifts, [None, *history.changed_label_counts])
        ),
    )
    return msgspec.structs.replace(report, notes=[_describe_convergence(report), *_describe_centers(report)])


def _summarize_iteration(
    iteration: int, centers: NDArray[np.int64], shifts: NDArray[np.float64], changed_label_count: int | None
) -> IterationSummary:
    withheld_count, known = len(list_withheld_clusters(centers)), shifts[~np.isnan(shifts)]
    if len(known) == 0:
        return IterationSummary(iteration, None, None, None, withheld_count, changed_label_count)
    maximum, mean, moved_count = float(known.max()), float(known.mean()), int(np.count_nonzero(known))
    return IterationSummary(iteration, maximum, mean, moved_count, withheld_count, changed_label_count)


def _describe_convergence(report: Report) -> str:
    last = report.convergence[-1]
    if report.converged_iteration:
        return f"Converged: no center moved after iteration {report.converged_iteration}."
    if report.iteration == 1:
        return "Convergence is unknown: it takes two iterations to measure a change."
    labels = f"{last.changed_label_count} of this holder's {report.row_count} labels changed"
    if last.moved_center_count:
        return (
            f"Not converged: in iteration {last.iteration}, {last.moved_center_count} of {len(report.clusters)} "
            f"centers moved, by up to {last.maximum_center_shift:.4g}, and {labels}."
        )
    if last.changed_label_count:
        return f"Not converged: in iteration {last.iteration}, {labels}, so a center moved whose shift is withheld."
    compared_count = sum(cluster.center_shift is not None for cluster in report.clusters)
    centers = (
        f"none of the {compared_count} centers with a known shift moved" if compared_count else "no shift is known"
    )
    stable_iteration = max((each.iteration for each in report.convergence if each.changed_label_count), default=1)
    return (
        f"Convergence is unknown, because withheld centers may have moved. In iteration {last.iteration}, {centers}. "
        f"None of this holder's {report.row_count} labels changed after iteration {stable_iteration}."
    )


def _describe_centers(report: Report) -> list[str]:
    notes, sizes = [], report.cluster_sizes
    if report.duplicate_clusters:
        notes.append(describe_duplicate_clusters(report.duplicate_clusters))
    if report.unmoved_clusters:
        empty_clusters = [index for index in report.unmoved_clusters if sizes[index] == 0]
        notes.append(
            f"The centers of clusters {report.unmoved_clusters} never moved after iteration 1. Such a cluster was "
            "already stable, or it is empty or below minimum_cluster_size and kept its center."
            + (f" This holder has no row in clusters {empty_clusters}." if empty_clusters else "")
        )
    if any(each.withheld_center_count for each in report.convergence[: report.iteration - report.is_final]):
        notes.append(
            "A shift is known only if both iterations released the center. With several holders, iterations before "
            "the final one release only centers of at least 64 * 2**precision_bits rows."
        )
    if report.withheld_clusters:
        notes.append(
            f"The centers of clusters {report.withheld_clusters} are withheld, so they have no shift. This holder's "
            f"{sum(sizes[index] for index in report.withheld_clusters)} rows in them are not part of the inertia."
        )
    return notes
