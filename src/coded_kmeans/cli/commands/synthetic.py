"""`coded-kmeans synthetic ...`: the steps of a benchmark whose holders run on separate machines."""

import time
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

from coded_kmeans.cli import options
from coded_kmeans.cli.job_argument import resolve_job
from coded_kmeans.cli.option_groups import (
    DataOptions,
    JobOptions,
    expand_option_groups,
)
from coded_kmeans.cli.output.formatting import announce_withheld_clusters, print_json, read_json
from coded_kmeans.errors import CodedKMeansError, InvalidInputError

if TYPE_CHECKING:
    from coded_kmeans.api.requests import JobStatus
    from coded_kmeans.client.synthetic import SyntheticData
    from coded_kmeans.evaluation.holders import Holder

HolderIndex = Annotated[int, typer.Option(min=0, help="Selects the rows, and the profile in file name order.")]

app = typer.Typer(help="Run and verify a job on synthetic data. Pass the same data options to every command.")


@app.command("create")
@expand_option_groups
def create_job(
    profile_directory: options.ProfileDirectory,
    data_options: DataOptions,
    job_options: JobOptions,
    uses_masks: Annotated[bool, typer.Option("--stored-masks", help="Prepare masks while the job is open.")] = False,
) -> None:
    """Create the job and print its id."""
    from coded_kmeans.evaluation.holders import ADMINISTRATOR_PROFILE_NAME

    data = data_options.create_data()
    job = data.create_job(job_options.iteration_count, job_options.precision_bits, uses_masks=uses_masks)
    with options.open_client(profile_directory / ADMINISTRATOR_PROFILE_NAME) as client:
        print(client.create_job(job))


@app.command("upload")
@expand_option_groups
def upload_rows(
    job_id: options.JobId,
    holder_index_list: Annotated[str, typer.Option("--holder-index", metavar="INDEX,...", help="One or more holders.")],
    profile_directory: options.ProfileDirectory,
    data_options: DataOptions,
) -> None:
    """Generate and upload the rows of some holders. Print the timing as JSON."""
    from coded_kmeans.cli.output.progress import show_progress
    from coded_kmeans.evaluation.holders import upload_all

    data = data_options.create_data()
    try:
        holder_indexes = sorted({int(index) for index in holder_index_list.split(",")})
    except ValueError:
        raise InvalidInputError(f"--holder-index must be comma-separated integers, got {holder_index_list!r}") from None
    holders = [_create_holder(profile_directory, data, index) for index in holder_indexes]
    job_id = _get_job_status(holders[0], job_id).job_id
    started_at = time.time()
    upload_all(holders, job_id, show_progress)
    uploaded_row_count = sum(data.holder_row_counts[index] for index in holder_indexes)
    _print_timing(started_at, job_id=job_id, holder_indexes=holder_indexes, row_count=uploaded_row_count)


@app.command("download")
@expand_option_groups
def download_result(
    job_id: options.JobId,
    holder_index: HolderIndex,
    profile_directory: options.ProfileDirectory,
    data_options: DataOptions,
    output_directory: options.OutputDirectory,
    wait: Annotated[bool, typer.Option("--wait", help="First wait until the job succeeds.")] = False,
) -> None:
    """Download and save a holder's final iteration. Print the timing as JSON."""
    data = data_options.create_data()
    with options.open_client(_create_holder(profile_directory, data, holder_index).profile) as client:
        job_id = resolve_job(client, job_id)
        status = client.wait_for_job(job_id) if wait else client.get_status(job_id)
        started_at = time.time()
        result = client.download(status.job_id, iteration=status.parameters.iteration_count)
        result.save(output_directory)
        announce_withheld_clusters(result.withheld_clusters)
        _print_timing(started_at, job_id=status.job_id, holder_index=holder_index, row_count=len(result.labels_))


@app.command("verify")
@expand_option_groups
def verify_labels(
    job_id: options.JobId,
    holder_index: HolderIndex,
    profile_directory: options.ProfileDirectory,
    data_options: DataOptions,
    report_file: Annotated[Path, typer.Option("--report", help="The JSON file to write, for `synthetic combine`.")],
) -> None:
    """Check a holder's labels of every iteration, and record its totals. Exit with status 1 on a mismatch."""
    from coded_kmeans.evaluation.holder_reports import verify_holder
    from coded_kmeans.storage.files import open_atomic_file

    data = data_options.create_data()
    if report_file.is_dir() or not report_file.parent.is_dir():
        raise InvalidInputError(f"--report {report_file} must be a file in an existing directory")
    holder = _create_holder(profile_directory, data, holder_index)
    status = _get_job_status(holder, job_id)
    job = data.create_job(status.parameters.iteration_count, status.parameters.precision_bits)
    parameters = msgspec.structs.replace(status.parameters, expected_row_count=None)
    if (job.parameters, data.row_count) != (parameters, status.row_count):
        raise InvalidInputError(
            f"job {status.job_id}, with {status.row_count} rows, {status.parameters.feature_count} features and "
            f"{status.parameters.cluster_count} clusters, is not a job of {data}"
        )
    started_at = time.time()
    report = verify_holder(status.job_id, job, data, holder, holder_index)
    with open_atomic_file(report_file) as file:
        file.write(msgspec.json.encode(report))
    mismatch_count = sum(iteration.label_mismatch_count for iteration in report.iterations)
    _print_timing(started_at, job_id=status.job_id, holder_index=holder_index, label_mismatch_count=mismatch_count)
    if mismatch_count:
        raise CodedKMeansError(f"{mismatch_count} labels of holder {holder_index} differ from the reference")


@app.command("combine")
@expand_option_groups
def verify_centers(
    report_files: Annotated[list[Path], typer.Argument(metavar="REPORT...", help="One report per holder.")],
    data_options: DataOptions,
) -> None:
    """Check every center against the holders' totals. Print JSON, and exit with status 1 on a mismatch."""
    from coded_kmeans.evaluation.holder_reports import HolderReport, combine_reports

    data = data_options.create_data()
    verdict = combine_reports(data, [read_json(path, HolderReport) for path in report_files])
    print_json(verdict)
    if verdict["missing_holders"]:
        raise CodedKMeansError(f"holder indexes {verdict['missing_holders']} have no report")
    if not verdict["verified"]:
        raise CodedKMeansError(f"job {verdict['job_id']} differs from the reference")


def _create_holder(profile_directory: Path, data: "SyntheticData", holder_index: int) -> "Holder":
    from coded_kmeans.evaluation.holders import create_holders

    if not 0 <= holder_index < data.holder_count:
        raise InvalidInputError(f"--holder-index must be between 0 and {data.holder_count - 1}, got {holder_index}")
    sources = [data.get_source(index) for index in range(data.holder_count)]
    return create_holders(profile_directory, sources)[holder_index]


def _get_job_status(holder: "Holder", job_id: str) -> "JobStatus":
    with options.open_client(holder.profile) as client:
        return client.get_status(resolve_job(client, job_id))


def _print_timing(started_at: float, **fields: object) -> None:
    ended_at = time.time()
    print_json(fields | {"started_at": started_at, "ended_at": ended_at, "seconds": ended_at - started_at})
