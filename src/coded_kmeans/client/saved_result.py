"""Reads and validates the files that `Result.save` wrote, in every format version."""

from pathlib import Path
from typing import Annotated, Any, Literal, NamedTuple

import msgspec
import numpy as np
import xxhash
from numpy.typing import NDArray

from coded_kmeans.api.requests import JobState, JobSummary
from coded_kmeans.client.center_estimates import UploadStatistics
from coded_kmeans.client.cluster_statistics import ReleasedStatistics
from coded_kmeans.errors import InvalidInputError
from coded_kmeans.lloyd.layout import WITHHELD
from coded_kmeans.lloyd.limits import check_parameters
from coded_kmeans.lloyd.parameters import FeatureTransform, JobParameters
from coded_kmeans.lloyd.quantization import dequantize_centers

RESULT_FORMAT_VERSION = 3
"""Version 1 has no withheld centers and no transforms. Version 2 lacks the job's name, times and parameters."""
JOB_TIME_KEYS = ("cutoff", "created_at", "sealed_at", "ended_at")
ESTIMATES_NAME = "private_center_estimates.json"


class _Upload(msgspec.Struct):
    name: str
    row_count: Annotated[int, msgspec.Meta(ge=1)]


class ResultSummary(msgspec.Struct, kw_only=True):
    """The fields of result.json that the other files do not determine."""

    format_version: Annotated[int, msgspec.Meta(ge=1, le=RESULT_FORMAT_VERSION)] = 1
    iteration: int = 0
    is_final: bool = False
    feature_names: tuple[str, ...] = ()
    transforms: tuple[FeatureTransform, ...] = ()
    parameters: JobParameters | None = None
    column_digest: str | None = None
    uploads: tuple[_Upload, ...] = ()
    label_files: tuple[str, ...] | None = None
    """The names in labels/ that `simulate` or `reference` wrote. Releases before 0.4.0 do not list them."""
    has_label_table: bool | None = None
    """Whether the download wrote labels.parquet. Releases before 0.4.0 do not record it, so theirs may have."""
    statistics: ReleasedStatistics | None = None
    job_id: str = ""
    job_name: str | None = None
    job_state: JobState | None = None
    cutoff: float | None = None
    original_cutoff: float | None = None
    created_at: float = 0.0
    sealed_at: float | None = None
    ended_at: float | None = None

    @property
    def job(self) -> JobSummary | None:
        if self.job_state is None:
            return None
        times = {key: getattr(self, key) for key in (*JOB_TIME_KEYS, "original_cutoff")}
        return JobSummary(job_id=self.job_id, name=self.job_name, state=self.job_state, **times)


class SavedEstimates(msgspec.Struct, kw_only=True):
    """The content of ESTIMATES_NAME. It is optional, so that a holder can delete it before sharing the directory."""

    format_version: Literal[1] = 1
    result_digest: str
    statistics_by_upload: dict[str, UploadStatistics]


class SavedResult(NamedTuple):
    summary: ResultSummary
    parameters: JobParameters
    centers: NDArray[np.float64]
    quantized_centers: NDArray[np.int64]
    labels: NDArray[np.int32]


def read_summary(directory: Path) -> ResultSummary:
    try:
        return msgspec.json.decode((directory / "result.json").read_bytes(), type=ResultSummary)
    except (OSError, msgspec.DecodeError) as error:
        cause = error.strerror if isinstance(error, OSError) else error
        raise InvalidInputError(
            f"{directory} is not a complete download: it has no valid result.json: {cause}"
        ) from error


def read_saved_result(directory: Path, fallback_parameters: JobParameters | None) -> SavedResult:
    """`fallback_parameters` applies to format versions 1 and 2, which lack the job's bounds and precision."""
    summary = read_summary(directory)
    if not summary.uploads:
        raise InvalidInputError(f"{directory} is an output of `simulate` or `reference`, not one holder's download")
    if (parameters := summary.parameters or fallback_parameters) is None:
        raise InvalidInputError(
            f"{directory} has format version {summary.format_version}, which lacks the job's bounds; "
            "pass its job file with --job-file (job=), or download it again"
        )
    check_parameters(parameters)
    shape = parameters.cluster_count, parameters.feature_count
    centers = _read_array(directory / "centers.npy", np.float64, shape)
    quantized_centers = _read_array(directory / "quantized_centers.npy", np.int64, shape)
    labels = _read_array(directory / "labels.npy", np.int32, (sum(each.row_count for each in summary.uploads),))
    if read_summary(directory) != summary:
        raise InvalidInputError(f"{directory} was replaced by another download while it was being read")
    expected_centers = np.where(
        quantized_centers == WITHHELD, np.nan, dequantize_centers(quantized_centers, parameters)
    )
    has_same_features = (summary.feature_names, summary.transforms) == (parameters.feature_names, parameters.transforms)
    if not has_same_features or not np.array_equal(centers, expected_centers, equal_nan=True):
        raise InvalidInputError(
            f"{directory}: the centers do not match the job's feature_names, transforms, bounds and precision_bits"
        )
    if summary.statistics and not summary.statistics.matches_job(parameters):
        raise InvalidInputError(f"{directory}: the statistics do not match the job's cluster_count and outcome_names")
    if labels.min() < 0 or labels.max() >= parameters.cluster_count:
        raise InvalidInputError(f"{directory / 'labels.npy'}: labels must be from 0 to {parameters.cluster_count - 1}")
    return SavedResult(summary, parameters, centers, quantized_centers, labels)


def compute_result_digest(job_id: str, iteration: int, labels_by_upload: dict[str, NDArray[np.int32]]) -> str:
    """Return an identifier of one holder's download of one iteration."""
    hasher = xxhash.xxh3_128(msgspec.json.encode([job_id, iteration, list(labels_by_upload)]))
    for labels in labels_by_upload.values():
        hasher.update(np.ascontiguousarray(labels, "<i4").data)
    return hasher.hexdigest()


def read_estimates(directory: Path, result_digest: str, parameters: JobParameters) -> dict[str, UploadStatistics]:
    """Return the statistics by upload name. They are empty if the file is absent, or is that of another result."""
    path = directory / ESTIMATES_NAME
    try:
        saved = msgspec.json.decode(path.read_bytes(), type=SavedEstimates)
    except FileNotFoundError:
        return {}
    except OSError as error:
        raise InvalidInputError(f"{path}: cannot read the file: {error.strerror}") from error
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise InvalidInputError(f"{path} is damaged; download the result again: {error}") from error
    if saved.result_digest != result_digest:  # Releases before 0.5.0 leave the file when they replace a result.
        return {}
    if not all(
        each.cluster < parameters.cluster_count
        and {*map(len, (each.mean, each.deviations, *each.axes))} == {parameters.feature_count}
        and max(each.mean) < 2**parameters.precision_bits
        for upload in saved.statistics_by_upload.values()
        for each in upload
    ):
        raise InvalidInputError(f"{path} does not match the job's cluster_count, feature_count and precision_bits")
    return saved.statistics_by_upload


def _read_array(path: Path, dtype: type[np.generic], shape: tuple[int, ...]) -> NDArray[Any]:
    try:
        with path.open("rb") as file:
            array = np.lib.format.read_array(file, allow_pickle=False)
    except OSError as error:
        raise InvalidInputError(f"{path}: cannot read the file: {error.strerror}") from error
    except (ValueError, EOFError):  # numpy's message quotes the file's content.
        raise InvalidInputError(f"{path}: not a complete .npy file") from None
    if array.dtype != dtype or array.shape != shape:
        raise InvalidInputError(
            f"{path}: expected {np.dtype(dtype)} of shape {shape}, got {array.dtype} of shape {array.shape}"
        )
    return array
