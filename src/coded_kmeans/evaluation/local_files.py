"""The input and output files of `simulate` and `reference`."""

import json
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from coded_kmeans.client.job_file import JobSpec, load_job
from coded_kmeans.client.result import RESULT_FORMAT_VERSION
from coded_kmeans.client.sources.row_source import RowSource, open_source
from coded_kmeans.client.sources.source_files import check_column_names
from coded_kmeans.errors import InvalidInputError
from coded_kmeans.evaluation.comparison import read_chunks
from coded_kmeans.evaluation.progress import ProgressDisplay
from coded_kmeans.lloyd.quantization import check_rows
from coded_kmeans.storage.files import open_atomic_file

LABEL_DTYPE = np.dtype("<i4")


@dataclass(frozen=True)
class InputFile:
    source: RowSource
    row_count: int
    labels_path: Path


def load_inputs(
    job_file: Path, data_files: Sequence[Path], output_directory: Path, show_progress: ProgressDisplay
) -> tuple[JobSpec, list[InputFile]]:
    """Validate the job and every value of every file."""
    job = load_job(job_file)
    data_files_by_labels_path: dict[Path, Path] = {}
    resolved_data_files = {path.resolve() for path in data_files}
    for path in data_files:
        labels_path = output_directory / "labels" / f"{path.stem}.npy"
        if other_path := data_files_by_labels_path.get(labels_path):
            raise InvalidInputError(
                f"{other_path} and {path} have the same file stem, so both would write {labels_path}; rename one"
            )
        if labels_path.resolve() in resolved_data_files:
            raise InvalidInputError(f"{labels_path} is an input and would be overwritten; change --output-directory")
        data_files_by_labels_path[labels_path] = path
    inputs: list[InputFile] = []
    with show_progress("Validating the input files") as progress:
        for labels_path, path in data_files_by_labels_path.items():
            source, row_count = open_source(path, job.parameters.feature_names), 0
            for chunk in read_chunks(job, source):
                check_rows(chunk, job.parameters, source.name, row_count)
                row_count += len(chunk)
            inputs.append(InputFile(source, row_count, labels_path))
            progress.update(len(inputs), len(data_files))
    check_column_names([input_file.source for input_file in inputs], job.parameters.feature_names)
    return job, inputs


def create_output_directory(output_directory: Path) -> None:
    try:
        (output_directory / "labels").mkdir(parents=True, exist_ok=True)
    except OSError as error:
        raise InvalidInputError(f"cannot create output directory {error.filename}: {error.strerror}") from error


def save_results(
    output_directory: Path,
    job: JobSpec,
    centers: NDArray[np.float64],
    quantized_centers: NDArray[np.int64],
    inputs: Sequence[InputFile],
    label_chunks: Iterable[Iterable[NDArray[Any]]],
) -> None:
    """Write the arrays and then result.json. `label_chunks` has one stream of labels per input."""
    (output_directory / "result.json").unlink(missing_ok=True)
    for input_file, chunks in zip(inputs, label_chunks, strict=True):
        _save_labels(input_file, chunks)
    for name, array in (("centers", centers), ("quantized_centers", quantized_centers)):
        with open_atomic_file(output_directory / f"{name}.npy") as file:
            np.save(file, array, allow_pickle=False)
    summary = {"format_version": RESULT_FORMAT_VERSION, "iteration": job.parameters.iteration_count, "is_final": True}
    summary_json = json.dumps(summary | {"feature_names": job.parameters.feature_names}, indent=2)
    with open_atomic_file(output_directory / "result.json") as file:
        file.write(f"{summary_json}\n".encode())


def _save_labels(input_file: InputFile, chunks: Iterable[NDArray[Any]]) -> None:
    with open_atomic_file(input_file.labels_path) as file:
        header = {"descr": LABEL_DTYPE.str, "fortran_order": False, "shape": (input_file.row_count,)}
        np.lib.format.write_array_header_1_0(file, header)
        byte_count = sum(file.write(np.ascontiguousarray(chunk, LABEL_DTYPE).data) for chunk in chunks)
        if byte_count != input_file.row_count * LABEL_DTYPE.itemsize:
            raise InvalidInputError(f"{input_file.source.name}: the row count changed while the file was being read")
