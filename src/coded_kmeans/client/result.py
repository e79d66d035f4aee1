"""A downloaded iteration and its output files."""

import json
import os
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path
from typing import BinaryIO

import numpy as np
from numpy.typing import NDArray

from coded_kmeans.errors import CodedKMeansError

RESULT_FORMAT_VERSION = 1


@dataclass(frozen=True, eq=False, kw_only=True)
class Result:
    iteration: int
    is_final: bool
    """Whether `iteration` is the job's last."""
    cluster_centers_: NDArray[np.float64] = field(repr=False)
    quantized_centers: NDArray[np.int64] = field(repr=False)
    labels_: NDArray[np.int32] = field(repr=False)
    """In input order. Several uploads are concatenated in the order of their acknowledgement."""
    labels_by_upload: dict[str, NDArray[np.int32]] = field(repr=False)
    """Views of `labels_` by upload name, in the same order."""

    def save(self, output_directory: str | os.PathLike[str]) -> None:
        """Write the arrays and then result.json, whose presence means that all files are from one iteration."""
        directory = Path(output_directory)
        arrays: dict[str, NDArray[np.generic]] = {
            "centers": self.cluster_centers_,
            "quantized_centers": self.quantized_centers,
            "labels": self.labels_,
        }
        summary = {
            "format_version": RESULT_FORMAT_VERSION,
            "iteration": self.iteration,
            "is_final": self.is_final,
            "uploads": [{"name": name, "row_count": len(labels)} for name, labels in self.labels_by_upload.items()],
        }
        try:
            directory.mkdir(parents=True, exist_ok=True)
            (directory / "result.json").unlink(missing_ok=True)
            for name, array in arrays.items():
                with open_atomic_file(directory / f"{name}.npy") as file:
                    np.save(file, array, allow_pickle=False)
            with open_atomic_file(directory / "result.json") as file:
                file.write(f"{json.dumps(summary, indent=2)}\n".encode())
        except OSError as error:
            raise CodedKMeansError(f"{directory}: cannot write the result: {error.strerror or error}") from error


@contextmanager
def open_atomic_file(path: Path) -> Iterator[BinaryIO]:
    """Open a temporary file that replaces `path` if the block succeeds."""
    temporary_path = path.with_name(f".{os.urandom(8).hex()}.tmp")
    try:
        with temporary_path.open("xb") as file:
            yield file
            file.flush()
            os.fsync(file.fileno())
        temporary_path.replace(path)
    finally:
        temporary_path.unlink(missing_ok=True)
