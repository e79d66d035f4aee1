"""Verification of a synthetic job in which no machine sees more than one holder's rows.

Each holder checks its labels under the downloaded centers C_i, and reports the totals of its rows under C_(i-1).
If C_(i-1) is the reference's, so are the summed totals, and they determine C_i. C_0 follows from the seed.
A synthetic job releases every center, so a withheld one is a mismatch.
"""

import os
import tempfile
import threading
from collections.abc import Sequence
from contextlib import ExitStack
from multiprocessing.pool import ThreadPool
from typing import IO, Any, Literal

import msgspec
import numpy as np

from coded_kmeans.client.job_file import JobSpec
from coded_kmeans.client.result import Result
from coded_kmeans.client.synthetic import SyntheticData
from coded_kmeans.errors import InvalidInputError
from coded_kmeans.evaluation.comparison import count_center_mismatches, read_chunks
from coded_kmeans.evaluation.holders import Holder
from coded_kmeans.lloyd.reference import Reference, Totals

LABEL_DTYPE = np.dtype(np.int32)


class IterationReport(msgspec.Struct, frozen=True):
    quantized_centers: list[list[int]]
    """As downloaded."""
    previous_totals: list[list[int]]
    """The reference's totals of the holder's rows under the centers of the previous iteration."""
    dequantization_mismatch_count: int
    label_mismatch_count: int
    """A missing or surplus label counts as a mismatch."""


class HolderReport(msgspec.Struct, frozen=True, kw_only=True):
    format_version: Literal[1, 2] = 2
    job_id: str
    data: SyntheticData
    precision_bits: int
    holder_index: int
    iterations: list[IterationReport]


def verify_holder(job_id: str, job: JobSpec, data: SyntheticData, holder: Holder, holder_index: int) -> HolderReport:
    """Download every iteration, keep its labels in a temporary file, and make one pass over the holder's rows."""
    assert job.initial_centers is not None
    references = [Reference(job.parameters, job.initial_centers) for _ in range(job.parameters.iteration_count + 1)]
    with ExitStack() as stack:
        label_files = [stack.enter_context(tempfile.TemporaryFile()) for _ in references[1:]]

        def store_result(iteration: int, result: Result) -> tuple[list[list[int]], int, int]:
            reference, centers = references[iteration], result.quantized_centers
            reference.quantized_centers = centers
            label_files[iteration - 1].write(result.labels_.astype(LABEL_DTYPE, copy=False).data)
            label_files[iteration - 1].flush()  # The scan reads the descriptor.
            return centers.tolist(), count_center_mismatches(reference, result), len(result.labels_)

        results = holder.download_iterations(job_id, range(1, len(references)))
        downloads = [store_result(iteration, result) for iteration, result in enumerate(results, start=1)]
        totals, match_counts = _scan_rows(job, holder, references, label_files)
    row_count = data.holder_row_counts[holder_index]
    iterations = [
        IterationReport(
            quantized_centers,
            totals[index].tolist(),
            dequantization_mismatch_count,
            max(row_count, label_count) - match_counts[index],
        )
        for index, (quantized_centers, dequantization_mismatch_count, label_count) in enumerate(downloads)
    ]
    return HolderReport(
        job_id=job_id,
        data=data,
        precision_bits=job.parameters.precision_bits,
        holder_index=holder_index,
        iterations=iterations,
    )


def combine_reports(data: SyntheticData, reports: Sequence[HolderReport]) -> dict[str, Any]:
    """Return the verdict on the job of `reports`. Centers are checked only if every holder is present."""
    if mismatched_data := {report.data for report in reports} - {data}:
        raise InvalidInputError(f"the data options give {data}, but a report is for {mismatched_data.pop()}")
    if len({(report.job_id, report.precision_bits, len(report.iterations)) for report in reports}) > 1:
        raise InvalidInputError(f"the reports are for different jobs: {sorted({each.job_id for each in reports})}")
    holder_indexes = [report.holder_index for report in reports]
    if duplicates := sorted({index for index in holder_indexes if holder_indexes.count(index) > 1}):
        raise InvalidInputError(f"holder indexes {duplicates} have more than one report")
    missing_holders = sorted(set(range(data.holder_count)) - set(holder_indexes))

    job = data.create_job(len(reports[0].iterations), reports[0].precision_bits)
    assert job.initial_centers is not None
    reference = Reference(job.parameters, job.initial_centers, holder_count=data.holder_count)
    center_mismatch_counts, label_mismatch_counts = [], []
    for iterations in zip(*(report.iterations for report in reports), strict=True):
        label_mismatch_counts.append(sum(each.label_mismatch_count for each in iterations))
        if not missing_holders:
            reference.update(np.sum([each.previous_totals for each in iterations], axis=0))
            differs = np.array([each.quantized_centers for each in iterations]) != reference.released_quantized_centers
            dequantization_mismatch_count = max(each.dequantization_mismatch_count for each in iterations)
            center_mismatch_counts.append(max(int(differs.any(axis=(0, 2)).sum()), dequantization_mismatch_count))
    return {
        "verified": not (missing_holders or any(center_mismatch_counts) or any(label_mismatch_counts)),
        "job_id": reports[0].job_id,
        "row_count": sum(data.holder_row_counts[index] for index in holder_indexes),
        "iteration_count": job.parameters.iteration_count,
        "missing_holders": missing_holders,
        "center_mismatch_counts": center_mismatch_counts,
        "label_mismatch_counts": label_mismatch_counts,
    }


def _scan_rows(
    job: JobSpec, holder: Holder, references: Sequence[Reference], label_files: Sequence[IO[bytes]]
) -> tuple[Totals, list[int]]:
    """Return for each iteration the totals under the previous centers and the number of correct labels."""
    chunks, lock, next_row_index = read_chunks(job, holder.source), threading.Lock(), 0
    totals = np.zeros((len(label_files), job.parameters.cluster_count, job.parameters.feature_count + 1), np.int64)
    match_counts = [0] * len(label_files)

    def scan_chunks(_thread_index: int) -> None:
        nonlocal next_row_index
        while True:
            with lock:
                if (chunk := next(chunks, None)) is None:
                    return
                row_index, next_row_index = next_row_index, next_row_index + len(chunk)
            for index, label_file in enumerate(label_files):
                size = LABEL_DTYPE.itemsize
                labels = np.frombuffer(os.pread(label_file.fileno(), size * len(chunk), size * row_index), LABEL_DTYPE)
                match_count = int(np.count_nonzero(labels == references[index + 1].assign(chunk)[: len(labels)]))
                chunk_totals = references[index].compute_totals(chunk)
                with lock:
                    match_counts[index] += match_count
                    totals[index] += chunk_totals

    thread_count = os.cpu_count() or 1
    with ThreadPool(thread_count) as pool:
        pool.map(scan_chunks, range(thread_count))
    return totals, match_counts
