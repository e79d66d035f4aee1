"""A downloaded iteration and its output files."""

import json
import os
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from coded_kmeans.client.sources.scanned_rows import read_quantized_chunks
from coded_kmeans.client.sources.source_files import UploadData, open_sources
from coded_kmeans.errors import CodedKMeansError
from coded_kmeans.lloyd.parameters import JobParameters
from coded_kmeans.lloyd.reference import Reference
from coded_kmeans.storage.files import open_atomic_file

RESULT_FORMAT_VERSION = 1
LABEL_TABLE_NAME = "labels.parquet"


@dataclass(frozen=True, eq=False, kw_only=True)
class Result:
    job_id: str
    parameters: JobParameters = field(repr=False)
    iteration: int
    is_final: bool
    """Whether `iteration` is the job's last."""
    cluster_centers_: NDArray[np.float64] = field(repr=False)
    quantized_centers: NDArray[np.int64] = field(repr=False)
    labels_: NDArray[np.int32] = field(repr=False)
    """In input order. Several uploads are concatenated in the order of their acknowledgement."""
    labels_by_upload: dict[str, NDArray[np.int32]] = field(repr=False)
    """Views of `labels_` by upload name, in the same order."""
    column_digest: str | None = field(default=None, repr=False)
    """Of the column names of the job's uploads, if they were tables that were matched by position."""

    def create_reference(self) -> Reference:
        """Return centralized Lloyd at this iteration's centers."""
        reference = Reference(
            self.parameters, np.broadcast_to(self.parameters.lower_bounds, self.cluster_centers_.shape)
        )
        reference.quantized_centers = self.quantized_centers
        return reference

    def predict(self, data: UploadData) -> NDArray[np.int32]:
        """Return each row's nearest center, with the job's validation, quantization and tie rule. It runs locally."""
        sources = open_sources(data, self.parameters.feature_names, self.column_digest)
        chunks = read_quantized_chunks(sources, self.parameters)
        reference = self.create_reference()
        return np.concatenate([np.empty(0, np.int32), *(reference.assign(rows) for rows, _ in chunks)])

    def save(self, output_directory: str | os.PathLike[str], *, label_table: Path | None = None) -> None:
        """Write the arrays and then result.json, whose presence means that all files are from one iteration.

        The file `label_table` is moved to labels.parquet. Without it, the table of an earlier download is deleted.
        """
        directory = Path(output_directory)
        arrays: dict[str, NDArray[np.generic]] = {
            "centers": self.cluster_centers_,
            "quantized_centers": self.quantized_centers,
            "labels": self.labels_,
        }
        summary = {
            "format_version": RESULT_FORMAT_VERSION,
            "job_id": self.job_id,
            "feature_names": self.parameters.feature_names,
            "iteration": self.iteration,
            "is_final": self.is_final,
            "uploads": [{"name": name, "row_count": len(labels)} for name, labels in self.labels_by_upload.items()],
        }
        try:
            directory.mkdir(parents=True, exist_ok=True)
            (directory / "result.json").unlink(missing_ok=True)
            if label_table:
                label_table.replace(directory / LABEL_TABLE_NAME)
            else:
                (directory / LABEL_TABLE_NAME).unlink(missing_ok=True)
            for name, array in arrays.items():
                with open_atomic_file(directory / f"{name}.npy") as file:
                    np.save(file, array, allow_pickle=False)
            with open_atomic_file(directory / "result.json") as file:
                file.write(f"{json.dumps(summary, indent=2)}\n".encode())
        except OSError as error:
            raise CodedKMeansError(f"{directory}: cannot write the result: {error.strerror or error}") from error
