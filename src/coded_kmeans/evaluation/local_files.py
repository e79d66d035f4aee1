"""The input and output files of `simulate` and `reference`."""

import os
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any, BinaryIO

import numpy as np
import xxhash
from numpy.typing import NDArray

from coded_kmeans.client.cluster_statistics import STATISTICS_NAME, ReleasedStatistics
from coded_kmeans.client.job_file import JobSpec, get_centers_path, load_job, open_job_file
from coded_kmeans.client.output_directory import check_outside_inputs
from coded_kmeans.client.result import (
    CENTER_NAMES,
    LABEL_DIRECTORY_NAME,
    check_inputs_are_kept,
    escape_file_name,
    replace_result_files,
)
from coded_kmeans.client.sources.chunking import rechunk_rows
from coded_kmeans.client.sources.manifests import get_export_path, is_manifest_path
from coded_kmeans.client.sources.record_counts import RECORD_COUNT_OPTION, check_record_count
from coded_kmeans.client.sources.row_source import RowSource
from coded_kmeans.client.sources.scanned_rows import count_upload_rows
from coded_kmeans.client.sources.source_files import (
    CountedData,
    check_column_names,
    check_files_are_unchanged,
    get_default_name,
    open_job_sources,
    record_file_contents,
)
from coded_kmeans.errors import InvalidInputError
from coded_kmeans.evaluation.comparison import read_chunks
from coded_kmeans.evaluation.progress import ProgressDisplay
from coded_kmeans.lloyd.quantization import check_rows

LABEL_DTYPE = np.dtype("<i4")


@dataclass
class HolderInput:
    """The rows of one path, which is a file or a directory, as one RowSource."""

    name: str
    sources: Sequence[RowSource]
    row_count: int
    labels_path: Path
    _digest: bytes | None = field(default=None, repr=False)

    def read_chunks(self, row_count: int) -> Iterator[NDArray[Any]]:
        """Raise InvalidInputError at the end of a pass whose values differ from those of the first one."""
        hasher = xxhash.xxh3_128()
        for rows in rechunk_rows((chunk for each in self.sources for chunk in each.read_chunks(row_count)), row_count):
            hasher.update(np.ascontiguousarray(rows, np.float64).data)
            yield rows
        self._digest = self._digest or hasher.digest()
        if hasher.digest() != self._digest:
            raise InvalidInputError(f"{self.name}: the values or the row count changed while the file was being read")


def load_inputs(
    job_file: Path,
    data_paths: Sequence[Path],
    output_directory: Path,
    show_progress: ProgressDisplay,
    describe_files: Callable[[Sequence[Path]], CountedData],
    state_file: Path | None = None,
) -> tuple[JobSpec, list[HolderInput]]:
    """Validate the job, and each path as its holder's upload would. A stated record count is that of all paths."""
    record_count = describe_files(data_paths).record_count
    described_paths = set(data_paths)  # A shell pattern also matches the manifests of its files.
    data_paths = [
        path for path in data_paths if not (is_manifest_path(path) and get_export_path(path) in described_paths)
    ]
    job = load_job(job_file)
    with open_job_file(job_file) as keys:
        centers_path = get_centers_path(job_file, keys)
    check_outside_inputs(state_file, list(filter(None, [job_file, centers_path, *data_paths])))
    check_inputs_are_kept(output_directory, [*CENTER_NAMES, STATISTICS_NAME], filter(None, [centers_path, *data_paths]))
    data_paths_by_labels_path: dict[Path, Path] = {}
    for path in data_paths:
        stem = Path(os.path.abspath(path)).name if path.is_dir() else path.stem
        labels_path = output_directory / LABEL_DIRECTORY_NAME / f"{stem}.npy"
        if other_path := data_paths_by_labels_path.get(labels_path):
            raise InvalidInputError(
                f"{other_path} and {path} have the same file stem, so both would write {labels_path}; rename one"
            )
        data_paths_by_labels_path[labels_path] = path
    resolved_data_paths = {path.resolve() for path in data_paths}
    for labels_path in data_paths_by_labels_path:
        if not resolved_data_paths.isdisjoint([labels_path.resolve(), *labels_path.resolve().parents]):
            raise InvalidInputError(
                f"{labels_path} is among the inputs and would be overwritten; change --output-directory"
            )
    inputs: list[HolderInput] = []
    with show_progress("Validating the input files") as progress:
        for labels_path, path in data_paths_by_labels_path.items():
            data = replace(describe_files([path]), record_count=None, has_outer_count=record_count is not None)
            record_file_contents(sources := open_job_sources(data, job.parameters, job.column_digest))
            inputs.append(HolderInput(str(path), sources, _count_valid_rows(job, sources), labels_path))
            progress.update(len(inputs), len(data_paths))
    if record_count is not None:
        names = ", ".join(each.name for each in inputs)
        check_record_count(RECORD_COUNT_OPTION, record_count, names, sum(each.row_count for each in inputs))
    compute_column_digest(job, inputs)
    return job, inputs


def group_inputs(inputs: Sequence[HolderInput], holder_list: str | None) -> dict[str, list[HolderInput]]:
    """Return the inputs of each holder. `holder_list` has one name per input, comma-separated."""
    names = [each.labels_path.stem for each in inputs]
    if holder_list is not None:
        names = [name.strip() for name in holder_list.split(",")]
        if len(names) != len(inputs) or not all(names):
            raise InvalidInputError(
                f"--holders needs one name for each of the {len(inputs)} paths, got {holder_list!r}"
            )
    inputs_by_holder: dict[str, list[HolderInput]] = {}
    for name, holder_input in zip(names, inputs, strict=True):
        inputs_by_holder.setdefault(name, []).append(holder_input)
    return inputs_by_holder


def sort_inputs(inputs_by_holder: dict[str, list[HolderInput]]) -> list[HolderInput]:
    """Return the inputs by holder and default upload name, which is how the service breaks ties in a sample."""
    return [
        holder_input
        for holder in sorted(inputs_by_holder)
        for holder_input in sorted(inputs_by_holder[holder], key=lambda each: get_default_name(each.name) or "")
    ]


def compute_column_digest(job: JobSpec, inputs: Sequence[HolderInput]) -> str | None:
    """Refuse holders whose tables are matched by position and have different columns."""
    sources = [source for each in inputs for source in each.sources]
    return check_column_names(sources, job.parameters.feature_names) or job.column_digest


def create_output_directory(output_directory: Path) -> None:
    try:
        (output_directory / LABEL_DIRECTORY_NAME).mkdir(parents=True, exist_ok=True)
    except OSError as error:
        raise InvalidInputError(f"cannot create output directory {error.filename}: {error.strerror}") from error


def save_results(
    output_directory: Path,
    job: JobSpec,
    centers: NDArray[np.float64],
    quantized_centers: NDArray[np.int64],
    inputs: Sequence[HolderInput],
    label_chunks: Iterable[Iterable[NDArray[Any]]],
    statistics: ReleasedStatistics | None = None,
) -> None:
    """Save the final iteration. `label_chunks` has one stream of labels per input."""
    parameters, column_digest = job.parameters, compute_column_digest(job, inputs)
    with replace_result_files(
        output_directory,
        parameters,
        parameters.iteration_count,
        centers,
        quantized_centers,
        statistics,
        column_digest=column_digest,
        label_files=[escape_file_name(holder_input.labels_path.name) for holder_input in inputs],
    ) as files:
        for holder_input, chunks in zip(inputs, label_chunks, strict=True):
            with files.create_file(str(holder_input.labels_path.relative_to(output_directory))) as file:
                _save_labels(file, holder_input, chunks)
            check_files_are_unchanged(holder_input.sources)


def _count_valid_rows(job: JobSpec, sources: Sequence[RowSource]) -> int:
    """One file without clipping or outcomes can break only the rules for values, whose check is faster."""
    row_count = 0
    if len(sources) == 1 and not (job.parameters.clip or job.parameters.outcome_names):
        for chunk in read_chunks(job, *sources):
            check_rows(chunk, job.parameters, sources[0].name, row_count)
            row_count += len(chunk)
    return row_count or count_upload_rows(sources, job.parameters)


def _save_labels(file: BinaryIO, holder_input: HolderInput, chunks: Iterable[NDArray[Any]]) -> None:
    header = {"descr": LABEL_DTYPE.str, "fortran_order": False, "shape": (holder_input.row_count,)}
    np.lib.format.write_array_header_1_0(file, header)
    byte_count = sum(file.write(np.ascontiguousarray(chunk, LABEL_DTYPE).data) for chunk in chunks)
    if byte_count != holder_input.row_count * LABEL_DTYPE.itemsize:
        raise InvalidInputError(f"{holder_input.name}: the row count changed while the file was being read")
