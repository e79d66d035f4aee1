"""`coded-kmeans participate`"""

import sys
from typing import TYPE_CHECKING, Annotated

import typer

from coded_kmeans.cli.job_argument import announce_job
from coded_kmeans.cli.option_groups import InputOptions, expand_option_groups
from coded_kmeans.cli.options import (
    AllowDuplicate,
    DataPaths,
    JobId,
    OutputDirectory,
    Profile,
    Timeout,
    UploadName,
    open_client,
)
from coded_kmeans.cli.output.holder_messages import describe_receipt, print_saved_result, print_verification

if TYPE_CHECKING:
    from coded_kmeans.api.requests import JobStatus, JobSummary
    from coded_kmeans.api.upload_requests import UploadReceipt

app = typer.Typer()


@app.command("participate")
@expand_option_groups
def participate_in_job(
    job_id: JobId,
    data_paths: DataPaths,
    output_directory: OutputDirectory,
    profile: Profile,
    input_options: InputOptions,
    id_column: Annotated[str | None, typer.Option(help="A column of the files to copy into labels.parquet.")] = None,
    name: UploadName = None,
    allow_duplicate: AllowDuplicate = False,
    allow_unchanged: Annotated[
        bool, typer.Option("--allow-unchanged", help="Accept rows that equal this holder's in the previous job.")
    ] = False,
    timeout_seconds: Timeout = None,
) -> None:
    """Wait for a job, upload, wait for its end, download and verify. A repetition resumes.

    Exit with status 3 if the job has closed without the rows.
    """
    from coded_kmeans.cli.output.progress import show_progress

    upload_name = ""

    def report_job(job: "JobSummary") -> None:
        announce_job(job)
        progress.description = "Uploading"

    def report_receipt(receipt: "UploadReceipt") -> None:
        nonlocal upload_name
        upload_name = receipt.name
        print(describe_receipt(receipt), file=sys.stderr, flush=True)

    def report_status(status: "JobStatus") -> None:
        progress.update_job(status)
        if status.state == "succeeded":
            progress.description, progress.total = "Downloading and verifying", None

    with open_client(profile) as client, show_progress(f"Waiting for job {job_id}") as progress:
        result = client.participate(
            job_id,
            input_options.describe_files(data_paths),
            output_directory=output_directory,
            id_column=id_column,
            name=name,
            allow_duplicate=allow_duplicate,
            allow_unchanged=allow_unchanged,
            timeout_seconds=timeout_seconds,
            on_job=report_job,
            on_progress=progress.update,
            on_receipt=report_receipt,
            on_status=report_status,
        )
    print_verification(result, upload_name)
    print_saved_result(result, output_directory)
