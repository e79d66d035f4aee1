"""A downloaded iteration and its output files."""

import json
import os
import warnings
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from coded_kmeans.client.sources.scanned_rows import read_quantized_chunks
from coded_kmeans.client.sources.source_files import UploadData, open_job_sources
from coded_kmeans.errors import CodedKMeansError
from coded_kmeans.lloyd.layout import WITHHELD
from coded_kmeans.lloyd.parameters import JobParameters
from coded_kmeans.lloyd.reference import Reference
from coded_kmeans.lloyd.transforms import invert_transforms
from coded_kmeans.storage.files import open_atomic_file

RESULT_FORMAT_VERSION = 2
"""Version 1 has no withheld centers and no transforms."""
LABEL_TABLE_NAME = "labels.parquet"
INPUT_UNIT_CENTERS_NAME = "centers_in_input_units.npy"


@dataclass(frozen=True, eq=False, kw_only=True)
class Result:
    job_id: str
    parameters: JobParameters = field(repr=False)
    iteration: int
    is_final: bool
    """Whether `iteration` is the job's last."""
    cluster_centers_: NDArray[np.float64] = field(repr=False)
    """In transformed units. NaN in the rows of `withheld_clusters`."""
    quantized_centers: NDArray[np.int64] = field(repr=False)
    """-1 in the rows of `withheld_clusters`."""
    labels_: NDArray[np.int32] = field(repr=False)
    """In input order. Several uploads are concatenated in the order of their acknowledgement."""
    labels_by_upload: dict[str, NDArray[np.int32]] = field(repr=False)
    """Views of `labels_` by upload name, in the same order."""
    column_digest: str | None = field(default=None, repr=False)
    """Of the column names of the job's uploads, if they were tables that were matched by position."""

    @property
    def withheld_clusters(self) -> list[int]:
        """The indexes of the centers that were computed from fewer than `minimum_release_size` rows."""
        return list_withheld_clusters(self.quantized_centers)

    @property
    def centers_in_input_units(self) -> NDArray[np.float64]:
        """`cluster_centers_` with the job's transforms inverted: for display, not for `initial_centers`."""
        return invert_transforms(self.cluster_centers_, self.parameters.transforms)

    def create_labeler(self) -> Callable[[NDArray[Any]], NDArray[np.int32]]:
        """Return a function from valid transformed rows to their nearest released center, or WITHHELD if none is."""
        indexes = np.delete(np.arange(len(self.quantized_centers), dtype=np.int32), self.withheld_clusters)
        if len(indexes) == 0:
            return lambda rows: np.full(len(rows), WITHHELD, np.int32)
        parameters = msgspec.structs.replace(self.parameters, cluster_count=len(indexes))
        reference = Reference(parameters, np.tile(parameters.lower_bounds, (len(indexes), 1)))
        reference.quantized_centers = self.quantized_centers[indexes]
        return lambda rows: indexes[reference.assign(rows)]

    def predict(self, data: UploadData) -> NDArray[np.int32]:
        """Return each row's nearest released center, locally, with the job's transforms, validation and tie rule."""
        if len(withheld_clusters := self.withheld_clusters) == len(self.quantized_centers):
            raise CodedKMeansError(f"cannot predict: every center of iteration {self.iteration} is withheld")
        if withheld_clusters:
            warnings.warn(f"clusters {withheld_clusters} are withheld, so no row is assigned to them", stacklevel=2)
        sources = open_job_sources(data, self.parameters, self.column_digest)
        chunks, assign_rows = read_quantized_chunks(sources, self.parameters), self.create_labeler()
        return np.concatenate([np.empty(0, np.int32), *(assign_rows(rows) for rows, _ in chunks)])

    def save(self, output_directory: str | os.PathLike[str], *, label_table: Path | None = None) -> None:
        """Write the centers, labels.npy and result.json.

        The file `label_table` is moved to labels.parquet. Without it, the table of an earlier download is deleted.
        """
        directory = Path(output_directory)
        uploads = [{"name": name, "row_count": len(labels)} for name, labels in self.labels_by_upload.items()]
        centers = self.cluster_centers_, self.quantized_centers
        with replace_result_files(
            directory, self.parameters, self.iteration, *centers, job_id=self.job_id, uploads=uploads
        ):
            if label_table:
                label_table.replace(directory / LABEL_TABLE_NAME)
            else:
                (directory / LABEL_TABLE_NAME).unlink(missing_ok=True)
            _save_array(directory / "labels.npy", self.labels_)


def list_withheld_clusters(quantized_centers: NDArray[np.int64]) -> list[int]:
    return [int(index) for index in np.flatnonzero(quantized_centers[:, 0] == WITHHELD)]


@contextmanager
def replace_result_files(
    directory: Path,
    parameters: JobParameters,
    iteration: int,
    centers: NDArray[np.float64],
    quantized_centers: NDArray[np.int64],
    **details: object,
) -> Iterator[None]:
    """Delete result.json, let the block write the labels, then write the centers and a result.json with `details`.

    The presence of result.json therefore means that all files are from one iteration.
    """
    summary = {
        "format_version": RESULT_FORMAT_VERSION,
        "feature_names": parameters.feature_names,
        "transforms": msgspec.to_builtins(parameters.transforms),
        "iteration": iteration,
        "is_final": iteration == parameters.iteration_count,
        "withheld_clusters": list_withheld_clusters(quantized_centers),
    }
    try:
        directory.mkdir(parents=True, exist_ok=True)
        (directory / "result.json").unlink(missing_ok=True)
        yield
        _save_array(directory / "centers.npy", centers)
        _save_array(directory / "quantized_centers.npy", quantized_centers)
        if parameters.transforms:
            _save_array(directory / INPUT_UNIT_CENTERS_NAME, invert_transforms(centers, parameters.transforms))
        else:
            (directory / INPUT_UNIT_CENTERS_NAME).unlink(missing_ok=True)
        with open_atomic_file(directory / "result.json") as file:
            file.write(f"{json.dumps(summary | details, indent=2)}\n".encode())
    except OSError as error:
        raise CodedKMeansError(f"{directory}: cannot write the result: {error.strerror or error}") from error


def _save_array(path: Path, array: NDArray[Any]) -> None:
    with open_atomic_file(path) as file:
        np.save(file, array, allow_pickle=False)
