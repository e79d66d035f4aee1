"""`coded-kmeans upload` and `coded-kmeans download`."""

from pathlib import Path
from typing import Annotated

import typer

from coded_kmeans.cli.options import JobId, OutputDirectory, Profile, open_client
from coded_kmeans.cli.output import format_value

app = typer.Typer()


@app.command("upload")
def upload_rows(
    job_id: JobId,
    data_file: Annotated[Path, typer.Argument(metavar="FILE", help="A .npy or .parquet file with one row per record.")],
    profile: Profile,
    name: Annotated[
        str | None, typer.Option(help="Identifies the upload among this holder's. Default: the file name.")
    ] = None,
) -> None:
    """Upload a holder's rows as shares. Repeating an upload never counts rows twice."""
    from coded_kmeans.cli.progress import show_progress

    with open_client(profile) as client, show_progress("Uploading") as progress:
        receipt = client.upload(job_id, data_file, name=name, on_progress=progress.update)
    print(f"Saved {receipt.row_count} rows of holder {receipt.holder} as {format_value(receipt.name)}")


@app.command("download")
def download_result(
    job_id: JobId,
    output_directory: OutputDirectory,
    profile: Profile,
    iteration: Annotated[int | None, typer.Option(min=1, help="Default: the latest committed iteration.")] = None,
) -> None:
    """Download the centers and this holder's labels."""
    from coded_kmeans.cli.progress import show_progress

    with open_client(profile) as client, show_progress("Downloading") as progress:
        result = client.download(job_id, iteration=iteration, on_progress=progress.update)
    result.save(output_directory)
    finality = "final" if result.is_final else "not final"
    print(f"Saved iteration {result.iteration} ({finality}) to {format_value(output_directory)}")
