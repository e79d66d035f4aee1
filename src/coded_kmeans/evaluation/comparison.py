"""Comparison of every holder's centers and labels with centralized Lloyd, at every iteration."""

import copy
import itertools
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from coded_kmeans.client.job_file import JobSpec
from coded_kmeans.client.result import Result
from coded_kmeans.client.sources.outcome_columns import drop_outcomes
from coded_kmeans.client.sources.row_source import RowSource
from coded_kmeans.client.sources.scanned_rows import create_transformer
from coded_kmeans.errors import CodedKMeansError, InvalidInputError
from coded_kmeans.evaluation.holders import Holder, map_holders
from coded_kmeans.evaluation.progress import ProgressDisplay, hide_progress
from coded_kmeans.lloyd.reference import Reference
from coded_kmeans.lloyd.seeding.reference import Upload

CHUNK_VALUE_COUNT = 1 << 20


@dataclass(frozen=True)
class Comparison:
    """The differences in one iteration."""

    iteration: int
    center_mismatch_count: int
    """The maximum over the holders."""
    label_mismatch_count: int

    @property
    def is_identical(self) -> bool:
        return self.center_mismatch_count == self.label_mismatch_count == 0


def read_chunks(job: JobSpec, *sources: RowSource) -> Iterator[NDArray[Any]]:
    """Yield the features of `sources` in transformed units, in chunks of bounded size."""
    for source in sources:
        chunks = source.read_chunks(CHUNK_VALUE_COUNT // job.parameters.feature_count)
        features = (drop_outcomes(chunk, job.parameters) for chunk in chunks)
        yield from map(create_transformer(source, job.parameters).transform_rows, features)


def list_uploads(job: JobSpec, sources: Sequence[RowSource]) -> list[Upload]:
    return [(sum(map(len, read_chunks(job, source))), read_chunks(job, source)) for source in sources]


def create_reference(job: JobSpec, sources: Sequence[RowSource], holder_count: int | None = None) -> Reference:
    """Return the reference at the start of `job`, if each of `sources` is one upload and no job is earlier.

    By default, each upload has its own holder.
    """
    holder_count = holder_count or len(sources)
    if job.initial_centers is not None:
        return Reference(job.parameters, job.initial_centers, holder_count=holder_count)
    if job.initial_centers_from_job is not None and job.requires_source_job:
        raise InvalidInputError(
            "initial_centers_from_job needs --source-state: the file of `reference --save-state` for that job"
        )
    return Reference.create_from_uploads(job.parameters, list_uploads(job, sources), holder_count)


def compare_with_reference(
    job_id: str,
    job: JobSpec,
    holders: Sequence[Holder],
    final_results: Sequence[Result],
    show_progress: ProgressDisplay = hide_progress,
) -> list[Comparison]:
    """Compare `final_results`, and a download of each earlier iteration, with the reference."""
    reference = create_reference(job, [holder.source for holder in holders])
    iteration_count = job.parameters.iteration_count
    references: dict[int, Reference] = {}

    def compare_holder(index: int) -> list[tuple[int, int]]:
        """Return the center and label mismatch counts of each iteration."""
        holder, counts = holders[index], []
        results = itertools.chain(holder.download_iterations(job_id, range(1, iteration_count)), [final_results[index]])
        for expected, result in zip(references.values(), results, strict=True):
            label_count = _count_label_mismatches(expected, result, read_chunks(job, holder.source))
            counts.append((count_center_mismatches(expected, result), label_count))
        return counts

    with show_progress("Running centralized Lloyd") as progress:
        for iteration in range(1, iteration_count + 1):
            holder_chunks = (read_chunks(job, holder.source) for holder in holders)
            reference.run_iteration(*holder_chunks, is_final=iteration == iteration_count)
            references[iteration] = copy.deepcopy(reference)
            progress.update(iteration, iteration_count)
    with show_progress("Comparing with the reference") as progress:
        holder_counts = map_holders(compare_holder, len(holders), progress)
    return [
        Comparison(iteration, max(centers for centers, _ in counts), sum(labels for _, labels in counts))
        for iteration, *counts in zip(references, *holder_counts, strict=True)
    ]


def check_comparisons(comparisons: Sequence[Comparison]) -> None:
    for comparison in comparisons:
        if not comparison.is_identical:
            raise CodedKMeansError(
                f"iteration {comparison.iteration} differs from the reference in "
                f"{comparison.center_mismatch_count} centers and {comparison.label_mismatch_count} labels"
            )


def count_center_mismatches(reference: Reference, result: Result) -> int:
    """A center differs unless both sides withhold it, or both release the same bits."""
    is_equal = (result.quantized_centers == reference.released_quantized_centers) & np.where(
        reference.is_withheld[:, np.newaxis],
        np.isnan(result.cluster_centers_),
        result.cluster_centers_ == reference.centers,
    )
    return int(np.count_nonzero(~is_equal.all(axis=1)))


def _count_label_mismatches(reference: Reference, result: Result, chunks: Iterator[NDArray[Any]]) -> int:
    """A missing or surplus label counts as a mismatch."""
    labels, row_count, match_count = result.labels_, 0, 0
    for chunk in chunks:
        actual = labels[row_count : row_count + len(chunk)]
        match_count += int(np.count_nonzero(actual == reference.assign(chunk)[: len(actual)]))
        row_count += len(chunk)
    return max(row_count, len(labels)) - match_count
