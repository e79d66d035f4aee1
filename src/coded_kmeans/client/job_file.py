"""The validated description of a job, and its file format job.toml."""

import os
import tomllib
from dataclasses import dataclass, field
from datetime import datetime
from pathlib import Path
from typing import Self

import msgspec
import numpy as np
from numpy.typing import ArrayLike, NDArray

from coded_kmeans.client.sources import open_source
from coded_kmeans.errors import InvalidInputError
from coded_kmeans.lloyd.limits import MAX_CLUSTER_COUNT, check_parameters
from coded_kmeans.lloyd.parameters import JobParameters
from coded_kmeans.lloyd.quantization import NUMERIC_KINDS, check_rows

DEFAULT_PRECISION_BITS = 16


@dataclass(frozen=True, eq=False)
class JobSpec:
    parameters: JobParameters
    initial_centers: NDArray[np.float64] = field(repr=False)
    """Shape (cluster_count, feature_count). Secret, like rows."""
    cutoff: datetime | None = None

    @classmethod
    def create(
        cls,
        *,
        initial_centers: ArrayLike,
        lower_bounds: ArrayLike,
        upper_bounds: ArrayLike,
        iteration_count: int,
        cluster_count: int | None = None,
        precision_bits: int = DEFAULT_PRECISION_BITS,
        minimum_cluster_size: int = 1,
        cutoff: datetime | None = None,
    ) -> Self:
        """Validate the arguments. Each bound is a number or one number per feature.

        `initial_centers` determines the feature count and the default `cluster_count`. A 1-D array is one column.
        """
        centers = _convert_array("initial_centers", initial_centers)
        if centers.ndim == 1:
            centers = centers[:, np.newaxis]
        if centers.ndim != 2:
            raise InvalidInputError(
                f"initial_centers must have shape (cluster_count, feature_count), got {centers.shape}"
            )
        parameters = JobParameters(
            cluster_count=len(centers) if cluster_count is None else _convert_integer("cluster_count", cluster_count),
            iteration_count=_convert_integer("iteration_count", iteration_count),
            precision_bits=_convert_integer("precision_bits", precision_bits),
            lower_bounds=_expand_bounds("lower_bounds", lower_bounds, centers.shape[1]),
            upper_bounds=_expand_bounds("upper_bounds", upper_bounds, centers.shape[1]),
            minimum_cluster_size=_convert_integer("minimum_cluster_size", minimum_cluster_size),
        )
        check_parameters(parameters)
        if len(centers) != parameters.cluster_count:
            raise InvalidInputError(
                f"initial_centers has {len(centers)} rows, but cluster_count is {parameters.cluster_count}"
            )
        check_rows(centers, parameters, "initial_centers")
        if cutoff is not None and (not isinstance(cutoff, datetime) or cutoff.utcoffset() is None):
            raise InvalidInputError(
                f"cutoff must be a date and time with a UTC offset, such as 2027-03-01T01:00:00Z, got {cutoff}"
            )
        centers = centers.astype(np.float64, order="C")
        centers.flags.writeable = False
        return cls(parameters, centers, cutoff)


class _JobFile(msgspec.Struct, forbid_unknown_fields=True):
    initial_centers: str
    lower_bounds: float | list[float]
    upper_bounds: float | list[float]
    iteration_count: int
    cluster_count: int | None = None
    precision_bits: int = DEFAULT_PRECISION_BITS
    minimum_cluster_size: int = 1
    cutoff: datetime | None = None


def load_job(path: str | os.PathLike[str]) -> JobSpec:
    """Read and validate a job.toml. Its `initial_centers` path is relative to the directory of `path`."""
    path = Path(path)
    try:
        job_file = msgspec.convert(tomllib.loads(path.read_text(encoding="utf-8-sig")), _JobFile)
        arguments = msgspec.structs.asdict(job_file)
        arguments["initial_centers"] = _read_centers(path.parent / job_file.initial_centers)
        return JobSpec.create(**arguments)
    except OSError as error:
        raise InvalidInputError(f"{path}: cannot read the file: {error.strerror}") from error
    except (msgspec.ValidationError, InvalidInputError) as error:
        raise InvalidInputError(f"{path}: {str(error).replace('`$.', '`')}") from error
    except ValueError as error:
        raise InvalidInputError(f"{path}: not a valid UTF-8 TOML file: {error}") from error


def _read_centers(path: Path) -> NDArray[np.generic]:
    try:
        centers = next(open_source(path).read_chunks(MAX_CLUSTER_COUNT + 1))
    except InvalidInputError as error:
        raise InvalidInputError(f"initial_centers: {error}") from error
    if len(centers) > MAX_CLUSTER_COUNT:
        raise InvalidInputError(f"initial_centers: {path} has more rows than the cluster limit of {MAX_CLUSTER_COUNT}")
    return centers


def _convert_integer(name: str, value: object) -> int:
    if isinstance(value, bool) or not isinstance(value, int | np.integer):
        raise InvalidInputError(f"{name} must be an integer, got {value!r}")
    return int(value)


def _convert_array(name: str, values: ArrayLike) -> NDArray[np.generic]:
    try:
        array = np.asarray(values)
    except ValueError as error:
        raise InvalidInputError(f"{name} must be a rectangular array of real numbers") from error
    if array.dtype.kind not in NUMERIC_KINDS:
        raise InvalidInputError(f"{name} must contain real numbers, got dtype {array.dtype}")
    return array


def _expand_bounds(name: str, bounds: ArrayLike, feature_count: int) -> tuple[float, ...]:
    array = _convert_array(name, bounds).astype(np.float64)
    if array.shape not in ((), (feature_count,)):
        raise InvalidInputError(
            f"{name} must be a number or {feature_count} numbers, one per column of initial_centers, "
            f"got shape {array.shape}"
        )
    return tuple(np.broadcast_to(array, feature_count).tolist())
