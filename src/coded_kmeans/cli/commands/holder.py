"""`coded-kmeans upload`, `uploads`, `withdraw`, `download` and `report`."""

from dataclasses import astuple
from pathlib import Path
from typing import Annotated

import typer

from coded_kmeans.cli.job_argument import announce_job, resolve_job
from coded_kmeans.cli.option_groups import InputOptions, expand_option_groups
from coded_kmeans.cli.options import (
    AllowDuplicate,
    AsJson,
    DataPaths,
    JobId,
    OutputDirectory,
    Profile,
    UploadName,
    open_client,
    parse_input_path,
)
from coded_kmeans.cli.output.formatting import format_value, print_json, print_table
from coded_kmeans.cli.output.holder_messages import describe_receipt, print_saved_result, print_verification
from coded_kmeans.cli.output.holder_report import print_holder_report
from coded_kmeans.errors import InvalidInputError

app = typer.Typer()


@app.command("upload")
@expand_option_groups
def upload_rows(
    job_id: JobId,
    data_paths: DataPaths,
    profile: Profile,
    input_options: InputOptions,
    name: UploadName = None,
    is_dry_run: Annotated[
        bool, typer.Option("--dry-run", help="Validate the rows and count their quantization levels. Send nothing.")
    ] = False,
    allow_duplicate: AllowDuplicate = False,
) -> None:
    """Upload a holder's rows as shares. All paths form one upload, and repeating it never counts rows twice."""
    from coded_kmeans.cli.output.progress import show_progress

    files = input_options.describe_files(data_paths)
    if is_dry_run:
        with open_client(profile) as client, show_progress("Validating the rows"):
            check = client.check_upload(job_id, files, name=name, allow_duplicate=allow_duplicate, on_job=announce_job)
        print_table([("FILE", "ROWS"), *check.row_counts.items()])
        print()
        headings = "FEATURE", "AVAILABLE LEVELS", "USED LEVELS", "CLIPPED VALUES", "NULL VALUES"
        print_table([headings, *map(astuple, check.features)])
        print(f"\nAll {sum(check.row_counts.values())} rows are valid. Nothing was sent.")
        for path in check.manifest_paths:
            print(f"They match {format_value(path)}")
        return
    with open_client(profile) as client, show_progress("Uploading") as progress:
        receipt = client.upload(
            job_id,
            files,
            name=name,
            allow_duplicate=allow_duplicate,
            on_progress=progress.update,
            on_job=announce_job,
        )
    print(describe_receipt(receipt))


@app.command("uploads")
def list_uploads(
    job_id: JobId,
    profile: Profile,
    is_unfinished: Annotated[
        bool, typer.Option("--unfinished", help="Print the uploads that have begun but are not saved instead.")
    ] = False,
    as_json: AsJson = False,
) -> None:
    """Print this holder's uploads, in the order of their labels."""
    with open_client(profile) as client:
        job_id = resolve_job(client, job_id)
        uploads = client.list_unfinished_uploads(job_id) if is_unfinished else client.list_uploads(job_id)
    headings = {"name": "NAME", "row_count": "ROWS"} | ({"state": "STATE"} if is_unfinished else {})
    rows = [{key: getattr(upload, key) for key in headings} for upload in uploads]
    if as_json:
        print_json(rows)
    else:
        print_table([list(row.values()) for row in (headings, *rows)])


@app.command("withdraw")
def withdraw_upload(
    job_id: JobId,
    name: Annotated[str, typer.Argument(metavar="NAME", help="The upload's name, as `uploads` prints it.")],
    profile: Profile,
) -> None:
    """Remove one of this holder's uploads from an open job."""
    with open_client(profile) as client:
        client.withdraw_upload(resolve_job(client, job_id, "withdraw"), name)
    print(f"Withdrew {format_value(name)}")


@app.command("download")
@expand_option_groups
def download_result(
    job_id: JobId,
    output_directory: OutputDirectory,
    profile: Profile,
    input_options: InputOptions,
    iteration: Annotated[int | None, typer.Option(min=1, help="Default: the latest committed iteration.")] = None,
    data_paths: Annotated[
        list[Path] | None,
        typer.Option(
            "--verify",
            parser=parse_input_path,
            metavar="PATH",
            help="Recompute the labels of one upload and write them to labels.parquet, with each row's distance to "
            "its center. Repeat it for each uploaded path.",
        ),
    ] = None,
    id_column: Annotated[
        str | None, typer.Option(help="A column of the --verify files to copy into labels.parquet.")
    ] = None,
) -> None:
    """Download the centers, this holder's labels, and the cluster statistics of a job with outcomes."""
    from coded_kmeans.cli.output.progress import show_progress

    if id_column is not None and not data_paths:
        raise InvalidInputError("--id-column needs --verify with the uploaded files, which contain the ids")
    if input_options.record_count is not None and not data_paths:
        raise InvalidInputError("--record-count needs --verify with the uploaded files")
    with open_client(profile) as client:
        job_id = resolve_job(client, job_id, "read")
        with show_progress("Downloading") as progress:
            result = client.download(job_id, iteration=iteration, on_progress=progress.update)
        if data_paths:
            files = input_options.describe_files(data_paths)
            with show_progress("Verifying"):
                name = client.verify_result(result, files, output_directory=output_directory, id_column=id_column)
            print_verification(result, name)
        else:
            result.save(output_directory)
    print_saved_result(result, output_directory)


@app.command("report")
@expand_option_groups
def report_quality(
    job_id: JobId,
    profile: Profile,
    input_options: InputOptions,
    data_paths: Annotated[
        list[Path] | None,
        typer.Argument(
            metavar="[PATH...]",
            parser=parse_input_path,
            help="The paths of one upload. They add its inertia and distances.",
        ),
    ] = None,
    output_directory: Annotated[
        Path | None, typer.Option(help="The directory for report.json, convergence.csv and the plots.")
    ] = None,
    previous: Annotated[
        Path | None,
        typer.Option(metavar="DIRECTORY", help="The download of another night. Adds the clusters that have changed."),
    ] = None,
    iteration: Annotated[int | None, typer.Option(min=1, help="Default: the latest committed iteration.")] = None,
    as_json: AsJson = False,
) -> None:
    """Print this holder's cluster sizes and inertia, any pooled rates, and how far the job has converged."""
    from coded_kmeans.cli.output.progress import show_progress
    from coded_kmeans.client.output_directory import check_outside_inputs

    if input_options.record_count is not None and not data_paths:
        raise InvalidInputError("--record-count needs the paths of the uploaded files")
    check_outside_inputs(output_directory, data_paths or [])
    files = input_options.describe_files(data_paths) if data_paths else None
    with open_client(profile) as client, show_progress("Comparing the iterations") as progress:
        job_id = resolve_job(client, job_id, "read")
        report = client.create_report(
            job_id, files, iteration=iteration, previous=previous, on_progress=progress.update
        )
    if output_directory is not None:
        report.save(output_directory)
    if as_json:
        print_json(report)
    else:
        print_holder_report(report)
