"""The validated description of a job, and its file format job.toml."""

import os
import tomllib
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field, replace
from datetime import datetime
from pathlib import Path
from typing import Any, Self

import msgspec
import numpy as np
from numpy.typing import ArrayLike, NDArray

from coded_kmeans.api.holder_minimums import MAXIMUM_HOLDER_COUNT
from coded_kmeans.api.job_references import IDENTIFIER_RULE, JobName, parse_job_reference
from coded_kmeans.api.requests import (
    DEFAULT_WINDOW_SECONDS,
    MAXIMUM_WINDOW_SECONDS,
    HolderNames,
)
from coded_kmeans.client.saved_result import read_summary
from coded_kmeans.client.sources.csv.context import CsvContext
from coded_kmeans.client.sources.formats import open_source
from coded_kmeans.client.sources.source_files import hash_column_names
from coded_kmeans.client.withheld_centers import replace_withheld_centers
from coded_kmeans.errors import InvalidInputError
from coded_kmeans.lloyd.limits import MAX_CLUSTER_COUNT, MAX_FEATURE_COUNT, check_parameters
from coded_kmeans.lloyd.parameters import DEFAULT_MAXIMUM_CLIPPED_FRACTION, DEFAULT_STATISTICS_EPSILON, JobParameters
from coded_kmeans.lloyd.quantization import NUMERIC_KINDS, check_rows, dequantize_centers, quantize_rows
from coded_kmeans.lloyd.transforms import TransformTable, have_same_units, parse_transforms

K_MEANS_PLUS_PLUS = "k-means++"
DEFAULT_PRECISION_BITS = 16
DEFAULT_WINDOW_HOURS = DEFAULT_WINDOW_SECONDS / 3600


@dataclass(frozen=True, eq=False)
class JobSpec:
    parameters: JobParameters
    initial_centers: NDArray[np.float64] | None = field(repr=False)
    """Shape (cluster_count, feature_count), in transformed units. Secret. None if the service chooses them."""
    cutoff: datetime | None = None
    name: str | None = None
    required_holders: tuple[str, ...] = ()
    window_hours: float = DEFAULT_WINDOW_HOURS
    initial_centers_from_job: str | None = None
    requires_source_job: bool = True
    """If False, the job starts with k-means++ when no job named `initial_centers_from_job` has succeeded."""
    minimum_holder_count: int = 1
    column_digest: str | None = field(default=None, repr=False)
    """Of the columns of the table or download in `initial_centers`. Tables matched by position must have it."""

    @classmethod
    def create(
        cls,
        *,
        initial_centers: ArrayLike | None = None,
        lower_bounds: ArrayLike,
        upper_bounds: ArrayLike,
        iteration_count: int,
        cluster_count: int | None = None,
        precision_bits: int = DEFAULT_PRECISION_BITS,
        minimum_cluster_size: int = 1,
        feature_names: Sequence[str] = (),
        clip: bool = False,
        maximum_clipped_fraction: float = DEFAULT_MAXIMUM_CLIPPED_FRACTION,
        minimum_release_size: int | None = None,
        cutoff: datetime | None = None,
        name: str | None = None,
        required_holders: Sequence[str] = (),
        window_hours: float = DEFAULT_WINDOW_HOURS,
        expected_row_count: int | None = None,
        feature_count: int | None = None,
        transforms: TransformTable = (),
        seed: int = 0,
        initial_centers_from_job: str | None = None,
        minimum_holder_count: int = 1,
        outcome_names: Sequence[str] = (),
        statistics_epsilon: float = DEFAULT_STATISTICS_EPSILON,
    ) -> Self:
        """Validate the arguments. Each bound is a number or one number per feature.

        `initial_centers` is an array, or "k-means++", the default. An array determines the default `cluster_count` and
        `feature_count`. A 1-D array is one column. A row that is entirely NaN is a withheld center of a download; see
        `replace_withheld_centers`. Centers and bounds are in the units that `transforms` yield.
        With `feature_names`, a data frame of centers and a labelled series of bounds are matched by name.
        """
        feature_names = _convert_value("feature_names", feature_names, tuple[str, ...], "a list of strings")
        lower_bounds, upper_bounds = (_select_bounds(each, feature_names) for each in (lower_bounds, upper_bounds))
        is_seeded = isinstance(initial_centers, str) and initial_centers == K_MEANS_PLUS_PLUS
        centers = None if is_seeded or initial_centers is None else _convert_centers(initial_centers, feature_names)
        source_job = _convert_value(
            "initial_centers_from_job", initial_centers_from_job, str | None, "a job id or a job name"
        )
        if source_job is not None:
            try:
                parse_job_reference(source_job)
            except InvalidInputError:
                raise InvalidInputError(
                    f"initial_centers_from_job must be a job id or a job name, or NAME@YYYY-MM-DD, got {source_job!r}"
                ) from None
            if centers is not None:
                raise InvalidInputError(
                    f'initial_centers_from_job excludes any initial_centers other than "{K_MEANS_PLUS_PLUS}"'
                )
        if cluster_count is None:
            if centers is None:
                raise InvalidInputError("cluster_count is required unless initial_centers is a file or an array")
            cluster_count = len(centers)
        feature_count = _find_feature_count(feature_count, centers, feature_names, lower_bounds, upper_bounds)
        if minimum_release_size is not None:
            minimum_release_size = _convert_integer("minimum_release_size", minimum_release_size)
        if expected_row_count is not None:
            expected_row_count = _convert_integer("expected_row_count", expected_row_count)
        parameters = JobParameters(
            cluster_count=_convert_integer("cluster_count", cluster_count),
            iteration_count=_convert_integer("iteration_count", iteration_count),
            precision_bits=_convert_integer("precision_bits", precision_bits),
            lower_bounds=_expand_bounds("lower_bounds", lower_bounds, feature_count),
            upper_bounds=_expand_bounds("upper_bounds", upper_bounds, feature_count),
            minimum_cluster_size=_convert_integer("minimum_cluster_size", minimum_cluster_size),
            feature_names=feature_names,
            clip=_convert_value("clip", clip, bool, "a boolean"),
            maximum_clipped_fraction=_convert_number("maximum_clipped_fraction", maximum_clipped_fraction),
            minimum_release_size=minimum_release_size,
            expected_row_count=expected_row_count,
            transforms=parse_transforms(transforms, feature_names, feature_count),
            seed=_convert_integer("seed", seed),
            outcome_names=_convert_value("outcome_names", outcome_names, tuple[str, ...], "a list of strings"),
            statistics_epsilon=_convert_number("statistics_epsilon", statistics_epsilon),
        )
        check_parameters(parameters)
        valid_centers = None if centers is None else _validate_centers(centers, parameters)
        name = _convert_value("name", name, JobName | None, f"{IDENTIFIER_RULE}, and not 16 hexadecimal digits")
        holders = _convert_value(
            "required_holders", required_holders, HolderNames, f"a list of names of {IDENTIFIER_RULE}"
        )
        if cutoff is not None and (not isinstance(cutoff, datetime) or cutoff.utcoffset() is None):
            raise InvalidInputError(
                f"cutoff must be a date and time with a UTC offset, such as 2027-03-01T01:00:00Z, got {cutoff}"
            )
        window_hours = _convert_number("window_hours", window_hours)
        maximum_hours = MAXIMUM_WINDOW_SECONDS / 3600
        if not 0 < window_hours <= maximum_hours:
            raise InvalidInputError(f"window_hours must be positive and at most {maximum_hours:g}, got {window_hours}")
        minimum_holder_count = _convert_integer("minimum_holder_count", minimum_holder_count)
        if not 1 <= minimum_holder_count <= MAXIMUM_HOLDER_COUNT:
            raise InvalidInputError(
                f"minimum_holder_count must be between 1 and {MAXIMUM_HOLDER_COUNT}, got {minimum_holder_count}"
            )
        holders, requires_source_job = tuple(dict.fromkeys(holders)), source_job is None or not is_seeded
        return cls(
            parameters,
            valid_centers,
            cutoff,
            name,
            holders,
            window_hours,
            source_job,
            requires_source_job,
            minimum_holder_count,
            _hash_center_columns(initial_centers, feature_names),
        )


class JobFile(msgspec.Struct, forbid_unknown_fields=True):
    lower_bounds: float | list[float]
    upper_bounds: float | list[float]
    iteration_count: int
    initial_centers: str | None = None
    cluster_count: int | None = None
    precision_bits: int = DEFAULT_PRECISION_BITS
    minimum_cluster_size: int = 1
    feature_names: tuple[str, ...] = ()
    clip: bool = False
    maximum_clipped_fraction: float = DEFAULT_MAXIMUM_CLIPPED_FRACTION
    minimum_release_size: int | None = None
    cutoff: datetime | None = None
    name: str | None = None
    required_holders: tuple[str, ...] = ()
    window_hours: float = DEFAULT_WINDOW_HOURS
    expected_row_count: int | None = None
    feature_count: int | None = None
    transforms: dict[str, Any] = {}
    seed: int = 0
    initial_centers_from_job: str | None = None
    minimum_holder_count: int = 1
    outcome_names: tuple[str, ...] = ()
    statistics_epsilon: float = DEFAULT_STATISTICS_EPSILON


def load_job(path: str | os.PathLike[str]) -> JobSpec:
    """Read and validate a job.toml. Its `initial_centers` path is relative to the directory of `path`."""
    with open_job_file(Path(path)) as job_file:
        arguments = msgspec.structs.asdict(job_file)
        if (centers_path := get_centers_path(Path(path), job_file)) is None:
            return JobSpec.create(**arguments)
        arguments["initial_centers"], column_digest = _read_centers(centers_path, job_file)
        if centers_path.is_dir():
            column_digest = _check_download(centers_path, job_file, feature_count=arguments["initial_centers"].shape[1])
        return replace(JobSpec.create(**arguments), column_digest=column_digest)


def get_centers_path(job_path: Path, job_file: JobFile) -> Path | None:
    if job_file.initial_centers is None or job_file.initial_centers == K_MEANS_PLUS_PLUS:
        return None
    return job_path.parent / job_file.initial_centers


@contextmanager
def open_job_file(path: Path) -> Iterator[JobFile]:
    """Yield the type-checked keys. Errors in the block are prefixed with `path`."""
    try:
        yield msgspec.convert(tomllib.loads(path.read_text(encoding="utf-8-sig")), JobFile)
    except OSError as error:
        raise InvalidInputError(f"{path}: cannot read the file: {error.strerror}") from error
    except (msgspec.ValidationError, InvalidInputError) as error:
        raise InvalidInputError(f"{path}: {str(error).replace('`$.', '`')}") from error
    except ValueError as error:
        raise InvalidInputError(f"{path}: not a valid UTF-8 TOML file: {error}") from error


def _check_download(directory: Path, job_file: JobFile, feature_count: int) -> str | None:
    """Refuse a download with other units or features. Return its column digest, if the job matches by position."""
    summary, names = read_summary(directory), job_file.feature_names
    if names and summary.feature_names and names != summary.feature_names:
        cause = f"has feature_names {list(summary.feature_names)}, unlike this job"
    elif names and summary.column_digest not in (None, hash_column_names(names)):
        cause = "is from a job whose tables differ from this job's feature_names in the names or order of the columns"
    elif not have_same_units(summary.transforms, parse_transforms(job_file.transforms, names, feature_count)):
        cause = "is from a job with other transforms, and thus other units"
    elif names:
        return None
    else:
        return hash_column_names(summary.feature_names) if summary.feature_names else summary.column_digest
    raise InvalidInputError(f"initial_centers: {directory} {cause}")


def _read_centers(path: Path, job_file: JobFile) -> tuple[NDArray[np.generic], str | None]:
    """Return the centers and their column digest. pandas writes a withheld center as nulls."""
    bounds = np.min(job_file.lower_bounds, initial=0), np.max(job_file.upper_bounds, initial=0)
    csv_context = CsvContext(input_bounds=bounds, has_options=False)
    try:
        if path.is_dir():
            read_summary(path)  # It names an incomplete download as such.
            path /= "centers.npy"
        source = open_source(path, job_file.feature_names, frozenset(range(MAX_FEATURE_COUNT)), csv_context)
        centers = next(source.read_chunks(MAX_CLUSTER_COUNT + 1))
    except InvalidInputError as error:
        raise InvalidInputError(f"initial_centers: {error}") from error
    if 0 < (minimum_row_count := getattr(source, "minimum_row_count", 0)) < len(centers):
        if job_file.cluster_count is None:
            raise InvalidInputError(
                f"initial_centers: {path}: the records from row {minimum_row_count} (0-based index) on have only empty "
                "fields, so they are either blank lines or withheld centers; set cluster_count"
            )
        centers = centers[: max(minimum_row_count, job_file.cluster_count)]
    if len(centers) > MAX_CLUSTER_COUNT:
        raise InvalidInputError(f"initial_centers: {path} has more rows than the cluster limit of {MAX_CLUSTER_COUNT}")
    return centers, _hash_center_columns(source, job_file.feature_names)


def _hash_center_columns(table: object, feature_names: Sequence[str]) -> str | None:
    """Return the digest that tables need if they are matched by position. Default column names are only positions."""
    if feature_names or getattr(table, "has_vector_column", False):
        return None
    names = list(map(str, getattr(table, "column_names", getattr(table, "columns", ()))))
    has_names = any(name not in (str(index), f"column_{index}") for index, name in enumerate(names))
    return hash_column_names(names) if has_names else None


def _select_bounds(bounds: Any, feature_names: Sequence[str]) -> Any:
    """Match a pandas series, such as `frame.min()`, by name if it has string labels."""
    labels = list(bounds.keys()) if hasattr(bounds, "keys") else []
    if not feature_names or not any(isinstance(label, str) for label in labels):
        return bounds
    if missing_names := [name for name in feature_names if name not in labels]:
        raise InvalidInputError(f"the labels of lower_bounds or upper_bounds lack the features {missing_names}")
    return [bounds[name] for name in feature_names]


def _convert_centers(initial_centers: Any, feature_names: Sequence[str]) -> NDArray[np.generic]:
    if isinstance(initial_centers, str):
        raise InvalidInputError(f'initial_centers must be an array or "{K_MEANS_PLUS_PLUS}", got {initial_centers!r}')
    if feature_names and hasattr(initial_centers, "columns"):  # A withheld center of a pandas frame has nulls.
        source = open_source(initial_centers, feature_names, nullable_indexes=set(range(len(feature_names))))
        initial_centers = next(source.read_chunks(MAX_CLUSTER_COUNT + 1), np.empty((0, len(feature_names))))
    centers = _convert_array("initial_centers", initial_centers)
    if centers.ndim not in (1, 2):
        raise InvalidInputError(f"initial_centers must have shape (cluster_count, feature_count), got {centers.shape}")
    return centers[:, np.newaxis] if centers.ndim == 1 else centers


def _validate_centers(centers: NDArray[np.generic], parameters: JobParameters) -> NDArray[np.float64]:
    if len(centers) != parameters.cluster_count:
        raise InvalidInputError(
            f"initial_centers has {len(centers)} rows, but cluster_count is {parameters.cluster_count}"
        )
    # A downloaded center can be at the grid point of an upper bound, which may exceed that bound.
    upper = np.array([parameters.upper_bounds])
    grid_upper = dequantize_centers(quantize_rows(upper, parameters, "upper_bounds"), parameters)
    if (is_rounded_up := np.greater(centers, upper) & np.less_equal(centers, grid_upper)).any():
        centers = np.where(is_rounded_up, upper, centers)
    if np.isnan(centers).any():
        centers = replace_withheld_centers(centers.astype(np.float64), parameters)
    check_rows(centers, msgspec.structs.replace(parameters, clip=False), "initial_centers")
    valid_centers = centers.astype(np.float64, order="C")
    valid_centers.flags.writeable = False
    return valid_centers


def _find_feature_count(
    feature_count: int | None, centers: NDArray[np.generic] | None, feature_names: Sequence[str], *bounds: ArrayLike
) -> int:
    """Return the first count that the arguments give. `check_parameters` compares it with the names and bounds."""
    if feature_count is not None:
        feature_count = _convert_integer("feature_count", feature_count)
        if not 1 <= feature_count <= MAX_FEATURE_COUNT:
            raise InvalidInputError(f"feature_count must be between 1 and {MAX_FEATURE_COUNT}, got {feature_count}")
        if centers is not None and centers.shape[1] != feature_count:
            raise InvalidInputError(
                f"initial_centers has {centers.shape[1]} columns, but feature_count is {feature_count}"
            )
        return feature_count
    if centers is not None:
        return int(centers.shape[1])
    if feature_names:
        return len(feature_names)
    for name, bound in zip(("lower_bounds", "upper_bounds"), bounds, strict=True):
        if (array := _convert_array(name, bound)).ndim:
            return len(array)
    raise InvalidInputError(
        "the feature count is unknown: set feature_count, feature_names, or a list of lower_bounds or upper_bounds"
    )


def _convert_value(name: str, value: object, value_type: Any, expected: str) -> Any:
    try:
        return msgspec.convert(value, value_type)
    except (msgspec.ValidationError, UnicodeEncodeError):
        raise InvalidInputError(f"{name} must be {expected}, got {value!r}") from None


def _convert_integer(name: str, value: object) -> int:
    if isinstance(value, bool) or not isinstance(value, int | np.integer):
        raise InvalidInputError(f"{name} must be an integer, got {value!r}")
    return int(value)


def _convert_number(name: str, value: object) -> float:
    return float(_convert_value(name, value.item() if isinstance(value, np.generic) else value, float, "a number"))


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
            f"{name} must be a number or {feature_count} numbers, one per feature, got shape {array.shape}"
        )
    return tuple(np.broadcast_to(array, feature_count).tolist())
