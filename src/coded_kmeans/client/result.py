"""A downloaded iteration and its output files."""

import json
import os
import threading
import warnings
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from functools import cached_property
from pathlib import Path
from types import SimpleNamespace
from typing import TYPE_CHECKING, Any, BinaryIO, Self

import msgspec
import numpy as np
from numpy.typing import NDArray

from coded_kmeans.api.job_references import compute_job_date
from coded_kmeans.api.requests import JobSummary
from coded_kmeans.client.center_estimates import Prediction, Predictor, UploadStatistics, estimate_centers
from coded_kmeans.client.cluster_statistics import (
    STATISTICS_NAME,
    Columns,
    ReleasedStatistics,
    check_rate_names,
    compute_columns,
    format_rate_name,
    format_statistics,
)
from coded_kmeans.client.job_file import JobSpec, load_job
from coded_kmeans.client.output_directory import StagedFiles, check_outside_inputs, replace_files, report_write_errors
from coded_kmeans.client.saved_result import (
    ESTIMATES_NAME,
    JOB_TIME_KEYS,
    RESULT_FORMAT_VERSION,
    SavedEstimates,
    compute_result_digest,
    read_estimates,
    read_saved_result,
    read_summary,
)
from coded_kmeans.client.scoring import Scorer, count_labels
from coded_kmeans.client.sources.row_source import RowSource
from coded_kmeans.client.sources.source_files import (
    UploadData,
    attach_record_count,
    check_files_are_unchanged,
    list_paths,
    open_job_sources,
)
from coded_kmeans.errors import CodedKMeansError, InvalidInputError
from coded_kmeans.lloyd.layout import WITHHELD
from coded_kmeans.lloyd.parameters import JobParameters
from coded_kmeans.lloyd.quantization import dequantize_centers
from coded_kmeans.lloyd.transforms import invert_transforms
from coded_kmeans.storage.files import open_atomic_file

if TYPE_CHECKING:
    import pyarrow as pa

LABELS_NAME = "labels.npy"
LABEL_DIRECTORY_NAME = "labels"
LABEL_TABLE_NAME = "labels.parquet"
INPUT_UNIT_CENTERS_NAME = "centers_in_input_units.npy"
CENTER_NAMES = "centers.npy", "quantized_centers.npy", INPUT_UNIT_CENTERS_NAME
DOWNLOAD_NAMES = *CENTER_NAMES, LABELS_NAME, LABEL_TABLE_NAME, ESTIMATES_NAME, STATISTICS_NAME
UNCERTAINTY_MARKS = "is_label_uncertain, or -1 from predict"
VERIFICATION_HINT = "for private estimates, download with --verify (verify_result) and the uploaded rows"


@dataclass(frozen=True, eq=False, kw_only=True)
class Result:
    job_id: str
    job: JobSummary | None = None
    """The job's name and times at the download. None if the result is not a download."""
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
    statistics_by_upload: dict[str, UploadStatistics] = field(default_factory=dict, repr=False)
    """Private. If a center is withheld, `verify_result` adds the upload that it has verified."""
    released_statistics: ReleasedStatistics | None = field(default=None, repr=False)
    """The source of `cluster_statistics`."""

    @classmethod
    def load(cls, directory: str | os.PathLike[str], *, job: JobSpec | str | os.PathLike[str] | None = None) -> Self:
        """Read a saved download. Only one of release 0.2.0 or earlier needs `job`, its JobSpec or job.toml."""
        if job is not None and not isinstance(job, JobSpec):
            job = load_job(job)
        saved = read_saved_result(Path(directory), job.parameters if job else None)
        row_counts = {upload.name: upload.row_count for upload in saved.summary.uploads}
        result = cls(
            job_id=saved.summary.job_id,
            job=saved.summary.job,
            parameters=saved.parameters,
            iteration=saved.summary.iteration,
            is_final=saved.summary.is_final,
            cluster_centers_=saved.centers,
            quantized_centers=saved.quantized_centers,
            labels_=saved.labels,
            labels_by_upload=dict(zip(row_counts, split_labels(saved.labels, list(row_counts.values())), strict=True)),
            column_digest=saved.summary.column_digest,
            released_statistics=saved.summary.statistics,
        )
        if result.withheld_clusters:
            digest = compute_result_digest(result.job_id, result.iteration, result.labels_by_upload)
            _add_saved_statistics(result, digest, Path(directory))
        return result

    @cached_property
    def own_cluster_fractions(self) -> NDArray[np.float64]:
        """By cluster, the part of this holder's uploaded rows that has its label. Withheld clusters are included."""
        return count_labels(self.labels_, self.parameters.cluster_count) / len(self.labels_)

    @cached_property
    def cluster_statistics(self) -> Columns | None:
        """The columns of cluster_statistics.csv by name, in the final iteration of a job with outcomes.

        They describe the rows of all holders, and are noisy and rounded.
        """
        return compute_columns(self.released_statistics, self.parameters) if self.released_statistics else None

    @property
    def pooled_rates(self) -> dict[str, NDArray[np.float64]]:
        """The columns of `cluster_statistics` that are rates, such as `is_fraud_rate`."""
        columns = self.cluster_statistics
        return {name: columns[name] for name in map(format_rate_name, self.parameters.outcome_names) if columns}

    @property
    def withheld_clusters(self) -> list[int]:
        """The indexes of the centers that the job does not release, because they could reveal a row."""
        return list_withheld_clusters(self.quantized_centers)

    @property
    def private_center_estimates(self) -> dict[int, NDArray[np.float64]]:
        """By withheld cluster, the mean of this holder's verified rows in it, in transformed units. It may be a row."""
        estimates = estimate_centers(self.quantized_centers, self.statistics_by_upload.values())
        return {cluster: dequantize_centers(estimate, self.parameters) for cluster, estimate in estimates.items()}

    @property
    def duplicate_clusters(self) -> list[list[int]]:
        """Each set of two or more clusters whose released centers are equal."""
        return list_duplicate_clusters(self.quantized_centers)

    @property
    def centers_in_input_units(self) -> NDArray[np.float64]:
        """`cluster_centers_` with the job's transforms inverted: for display, not for `initial_centers`."""
        return invert_transforms(self.cluster_centers_, self.parameters.transforms)

    def predict(self, data: UploadData, *, record_count: int | None = None) -> NDArray[np.int32]:
        """Return each row's nearest center, locally, with the job's transforms, validation and tie rule.

        `private_center_estimates` replace withheld centers. A row gets -1 if a withheld center may be nearer than its
        label's. `score` has the likeliest label of such a row, with `is_label_uncertain`.
        """
        predictions = self._score_rows(data, record_count)
        labels = (np.where(each.is_label_uncertain, WITHHELD, each.labels) for each in predictions)
        return np.concatenate([np.empty(0, np.int32), *labels], dtype=np.int32)

    def compute_distances(self, data: UploadData, *, record_count: int | None = None) -> NDArray[np.float64]:
        """Return each row's Euclidean distance to the nearest released center, in transformed units.

        Values are not clipped for the distance, so an outlier keeps its full score.
        """
        return np.concatenate([np.empty(0), *(each.block.distances for each in self._score_rows(data, record_count))])

    def score(self, data: UploadData, *, id_column: str | None = None, record_count: int | None = None) -> "pa.Table":
        """Return each row's `id_column`, nearest center as `label`, `center_distance` and `own_cluster_fraction`.

        `is_center_estimated` marks the labels of withheld clusters, and `is_label_uncertain` those that this holder's
        verified rows do not support. Both are false in every row if no center is withheld.
        The `pooled_rates` of the row's cluster follow. `data` needs no outcome column.
        """
        import pyarrow as pa  # Importing pyarrow is slow.

        return pa.concat_tables(self._create_score_tables(self._score_rows(data, record_count, id_column), id_column))

    def save_scores(
        self,
        data: UploadData,
        output_file: str | os.PathLike[str],
        *,
        id_column: str | None = None,
        record_count: int | None = None,
    ) -> int:
        """Stream the table of `score` to a Parquet file, which changes only on success. Return the row count."""
        from coded_kmeans.client.score_tables import write_score_tables

        if (path := Path(output_file)).suffix.lower() != ".parquet":
            raise InvalidInputError(f"{path}: the output file must end in .parquet")
        tables = self._create_score_tables(self._score_rows(data, record_count, id_column), id_column)
        check_outside_inputs(path, data)
        with report_write_errors(path):
            return write_score_tables(tables, path, self.pooled_rates)

    def _create_score_tables(self, predictions: Iterable[Prediction], id_column: str | None) -> Iterator["pa.Table"]:
        from coded_kmeans.client.score_tables import create_score_tables

        check_rate_names(id_column, self.parameters)
        metadata = create_table_metadata(self)
        return create_score_tables(predictions, self.own_cluster_fractions, id_column, metadata, self.pooled_rates)

    def _score_rows(
        self, data: UploadData, record_count: int | None, id_column: str | None = None
    ) -> Iterator[Prediction]:
        if len(self.withheld_clusters) == len(self.quantized_centers) and not self.private_center_estimates:
            raise CodedKMeansError(
                f"cannot predict: every center of iteration {self.iteration} is withheld; {VERIFICATION_HINT}"
            )
        if self.withheld_clusters:
            warnings.warn(_describe_predictions(self), stacklevel=3)
        data = attach_record_count(data, record_count)
        sources = open_job_sources(data, self.parameters, self.column_digest, is_upload=False)
        return self._score_sources(sources, id_column)

    def _score_sources(self, sources: Sequence[RowSource], id_column: str | None) -> Iterator[Prediction]:
        scorer = Scorer(self.parameters, self.quantized_centers)
        predictor = Predictor(self.parameters, self.quantized_centers, list(self.statistics_by_upload.values()))
        try:
            yield from map(predictor.predict_labels, scorer.score_sources(sources, id_column))
        except InvalidInputError:
            check_files_are_unchanged(sources)
            raise
        check_files_are_unchanged(sources)

    def save(self, output_directory: str | os.PathLike[str]) -> None:
        """Replace an earlier result, with its labels.parquet, by the centers, labels.npy and result.json."""
        with replace_download_files(self, Path(output_directory)):
            pass


def _add_saved_statistics(result: Result, digest: str, directory: Path) -> None:
    """Add to `result.statistics_by_upload` what `directory` has for the same download, which `digest` identifies."""
    for name, statistics in read_estimates(directory, digest, result.parameters).items():
        result.statistics_by_upload.setdefault(name, statistics)


def _describe_predictions(result: Result) -> str:
    withheld_clusters, estimated_clusters = result.withheld_clusters, list(result.private_center_estimates)
    if not result.statistics_by_upload:
        return (
            f"clusters {withheld_clusters} are withheld, so no row is assigned to them, and every label is uncertain "
            f"({UNCERTAINTY_MARKS}); {VERIFICATION_HINT}"
        )
    clauses = [f"clusters {withheld_clusters} are withheld, so some labels are uncertain ({UNCERTAINTY_MARKS})"]
    if estimated_clusters:
        clauses.append(f"clusters {estimated_clusters} use the mean of this holder's rows (is_center_estimated)")
    if unknown_clusters := sorted(set(withheld_clusters).difference(estimated_clusters)):
        clauses.append(
            f"clusters {unknown_clusters} have no verified row of this holder, so no row is assigned to them"
        )
    if unverified_names := [name for name in result.labels_by_upload if name not in result.statistics_by_upload]:
        clauses.append(f"to include uploads {unverified_names}, verify each with the same output directory")
    return "; ".join(clauses)


def split_labels(labels: NDArray[np.int32], row_counts: list[int]) -> list[NDArray[np.int32]]:
    """Return consecutive views of `labels` with lengths `row_counts`."""
    return np.split(labels, np.cumsum(row_counts, dtype=np.intp))[:-1]


def create_table_metadata(result: Result) -> dict[str, str]:
    return {"job_id": result.job_id, "iteration": str(result.iteration)}


def _list_job_times(job: JobSummary) -> dict[str, object]:
    times = {key: getattr(job, key) for key in JOB_TIME_KEYS}
    times |= {"original_cutoff": job.original_cutoff} if job.original_cutoff else {}
    return {"job_name": job.name, "job_date": compute_job_date(job).isoformat(), "job_state": job.state, **times}


def list_withheld_clusters(quantized_centers: NDArray[np.int64]) -> list[int]:
    return [int(index) for index in np.flatnonzero(quantized_centers[:, 0] == WITHHELD)]


def describe_withheld_clusters(withheld_clusters: list[int], is_final: bool) -> str:
    cause = (
        "each has too few rows for minimum_release_size, or one holder owns all but one or two of its rows, or of "
        "those that have changed since its latest release in a chain of warm starts"
        if is_final
        else "before the final iteration, a center needs minimum_release_size rows, and with several holders "
        "64 * 2**precision_bits rows"
    )
    return f"The centers of clusters {withheld_clusters} are withheld, because they could reveal a row: {cause}."


def list_duplicate_clusters(quantized_centers: NDArray[np.int64]) -> list[list[int]]:
    indexes_by_center: dict[bytes, list[int]] = {}
    for index, center in enumerate(quantized_centers):
        if center[0] != WITHHELD:
            indexes_by_center.setdefault(center.tobytes(), []).append(index)
    return [indexes for indexes in indexes_by_center.values() if len(indexes) > 1]


def describe_duplicate_clusters(duplicate_clusters: list[list[int]]) -> str:
    return (
        f"Clusters {' and '.join(map(str, duplicate_clusters))} have duplicate centers. "
        "In each set, only the lowest index gets rows."
    )


def check_result_directory(directory: str | os.PathLike[str] | None, data: UploadData) -> None:
    if directory is not None:
        check_outside_inputs(directory, data)
        check_inputs_are_kept(Path(directory), DOWNLOAD_NAMES, list_paths(data))


def check_inputs_are_kept(directory: Path, output_names: Iterable[str], input_paths: Iterable[Path]) -> None:
    """An output replaces a symbolic link, not its target."""
    output_paths = {Path(os.path.realpath(directory), name) for name in output_names}
    for path in input_paths:
        if output_paths & {Path(os.path.realpath(path)), Path(os.path.realpath(path.parent), path.name)}:
            raise InvalidInputError(f"{path} is an input and would be overwritten; change the output directory")


@contextmanager
def replace_download_files(
    result: Result, directory: Path, cancellation: threading.Event | None = None
) -> Iterator[StagedFiles]:
    """Save `result` together with the files that the block stages."""
    uploads = [{"name": name, "row_count": len(labels)} for name, labels in result.labels_by_upload.items()]
    times = _list_job_times(result.job) if result.job else {}
    details = {"job_id": result.job_id, **times, "uploads": uploads, "column_digest": result.column_digest}
    details["parameters"] = msgspec.to_builtins(result.parameters)
    centers = result.cluster_centers_, result.quantized_centers
    with replace_result_files(
        directory, result.parameters, result.iteration, *centers, result.released_statistics, cancellation, **details
    ) as files:
        yield files
        with files.create_file(LABELS_NAME) as file:
            _write_array(file, result.labels_)
        if result.statistics_by_upload:
            digest = compute_result_digest(result.job_id, result.iteration, result.labels_by_upload)
            files.defer_file(ESTIMATES_NAME, lambda: _merge_estimates(result, digest, directory))


def _merge_estimates(result: Result, digest: str, directory: Path) -> bytes:
    """Return the new content of ESTIMATES_NAME, which keeps the uploads that other verifications have saved."""
    with suppress(InvalidInputError):  # This download replaces a damaged file.
        _add_saved_statistics(result, digest, directory)
    estimates = SavedEstimates(result_digest=digest, statistics_by_upload=result.statistics_by_upload)
    return msgspec.json.encode(estimates) + b"\n"


@contextmanager
def replace_result_files(
    directory: Path,
    parameters: JobParameters,
    iteration: int,
    centers: NDArray[np.float64],
    quantized_centers: NDArray[np.int64],
    statistics: ReleasedStatistics | None = None,
    cancellation: threading.Event | None = None,
    /,
    **details: object,
) -> Iterator[StagedFiles]:
    """Replace the result in `directory` by the labels that the block stages, the centers and a result.json.

    That file includes `details`. Its presence means that all files are from one iteration.
    """
    summary = {
        "format_version": RESULT_FORMAT_VERSION,
        "feature_names": parameters.feature_names,
        "transforms": msgspec.to_builtins(parameters.transforms),
        "iteration": iteration,
        "is_final": iteration == parameters.iteration_count,
        "withheld_clusters": list_withheld_clusters(quantized_centers),
        "duplicate_clusters": list_duplicate_clusters(quantized_centers),
    }
    arrays: dict[str, NDArray[Any]] = {"centers.npy": centers, "quantized_centers.npy": quantized_centers}
    if parameters.transforms:
        arrays[INPUT_UNIT_CENTERS_NAME] = invert_transforms(centers, parameters.transforms)
    with (
        report_write_errors(directory),
        replace_files(directory, lambda: _list_previous_names(directory, "uploads" in details), cancellation) as files,
    ):
        yield files
        if "uploads" in details:
            summary["has_label_table"] = LABEL_TABLE_NAME in files.names
        for name, array in arrays.items():
            with files.create_file(name) as file:
                _write_array(file, array)
        if statistics:
            details["statistics"] = msgspec.to_builtins(statistics)
            with files.create_file(STATISTICS_NAME) as file:
                file.write(format_statistics(compute_columns(statistics, parameters)))
        with files.create_file("result.json") as file:
            file.write(f"{json.dumps(summary | details, indent=2)}\n".encode())


def _list_label_table(directory: Path, has_label_table: bool) -> list[str]:
    """Return LABEL_TABLE_NAME unless that file is the user's own. Every release writes `job_id` into its metadata.

    Beside a download that wrote one, it may also have been damaged, or saved again without that metadata.
    """
    if not (path := directory / LABEL_TABLE_NAME).is_file():
        return []
    import pyarrow as pa
    import pyarrow.parquet as pq

    is_output = has_label_table
    with suppress(pa.ArrowException, OSError), path.open("rb") as file:
        schema = pq.read_schema(file)
        if {"label", "center_distance", "own_cluster_fraction"} <= set(
            schema.names
        ) and "cluster_label" not in schema.names:
            return []  # An output of `save_scores` has the same metadata.
        is_output = b"job_id" in (schema.metadata or {}) or (has_label_table and "cluster_label" in schema.names)
    return [LABEL_TABLE_NAME] if is_output else []


def _list_previous_names(directory: Path, is_download: bool) -> list[str]:
    """Return the files of the result in `directory` that the next one may lack. The user's own files must stay."""
    names = [ESTIMATES_NAME, *(_list_label_table(directory, has_label_table=False) if is_download else [])]
    try:
        summary = read_summary(directory)
    except InvalidInputError:  # An interrupted writer leaves a result without result.json.
        is_result = (directory / "quantized_centers.npy").exists()
        return [*names, INPUT_UNIT_CENTERS_NAME, STATISTICS_NAME] if is_result else names
    if summary.transforms:
        names.append(INPUT_UNIT_CENTERS_NAME)
    if summary.statistics:
        names.append(STATISTICS_NAME)
    if summary.has_label_table and (directory / LABEL_TABLE_NAME).is_dir():  # It was saved again, in partitions.
        names.append(LABEL_TABLE_NAME)
    if summary.uploads:
        return [*names, LABELS_NAME, *_list_label_table(directory, summary.has_label_table is not False)]
    for path in directory.glob(f"{LABEL_DIRECTORY_NAME}/*.npy"):
        if summary.iteration and (summary.label_files is None or escape_file_name(path.name) in summary.label_files):
            names.append(str(path.relative_to(directory)))
    return names


def escape_file_name(name: str) -> str:
    """Return valid Unicode for any name in the file system."""
    return name.encode(errors="backslashreplace").decode()


def save_array(path: Path, array: NDArray[Any]) -> None:
    with open_atomic_file(path) as file:
        _write_array(file, array)


def _write_array(file: BinaryIO, array: NDArray[Any]) -> None:
    """Hide the descriptor from numpy, which would write through a C stream and ignore the error of its last flush."""
    np.lib.format.write_array(SimpleNamespace(write=file.write), array, allow_pickle=False)
