"""`coded-kmeans job ...`"""

from datetime import UTC, datetime
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from coded_kmeans.cli.options import AsJson, JobFile, JobId, MetricsTimeout, Profile, open_client, resolve_job_id
from coded_kmeans.cli.output import print_json, print_table

if TYPE_CHECKING:
    from coded_kmeans.api.requests import JobStatus

app = typer.Typer(help="Create, inspect and control jobs.")


@app.command("create")
def create_job(job_file: JobFile, profile: Profile) -> None:
    """Create a job and print its id."""
    from coded_kmeans.cli.progress import show_progress
    from coded_kmeans.client.job_file import load_job

    job = load_job(job_file)
    with open_client(profile) as client, show_progress("Creating the job"):
        job_id = client.create_job(job)
    print(job_id)


@app.command("seal")
def seal_job(job_id: JobId, profile: Profile) -> None:
    """Close a job to uploads and start its iterations."""
    with open_client(profile) as client:
        client.seal_job(resolve_job_id(client, job_id))


@app.command("status")
def show_status(job_id: JobId, profile: Profile, as_json: AsJson = False) -> None:
    """Print a job's state, committed iteration and uploads."""
    with open_client(profile) as client:
        status = client.get_status(resolve_job_id(client, job_id))
    _print_status(status, as_json)


@app.command("wait")
def wait_for_job(
    job_id: JobId,
    profile: Profile,
    timeout_seconds: Annotated[
        float | None, typer.Option("--timeout", metavar="SECONDS", min=0, help="Default: no timeout.")
    ] = None,
    as_json: AsJson = False,
) -> None:
    """Wait until a job succeeds. Exit with status 1 on failure, cancellation or timeout."""
    from coded_kmeans.cli.progress import show_progress

    with open_client(profile) as client, show_progress("Waiting for the job") as progress:
        job_id = resolve_job_id(client, job_id)
        status = client.wait_for_job(job_id, timeout_seconds=timeout_seconds, on_status=progress.update_job)
    _print_status(status, as_json)


@app.command("metrics")
def show_metrics(
    job_id: JobId,
    profile: Profile,
    baseline_file: Annotated[
        Path | None,
        typer.Option("--baseline", help="The output of `cluster metrics` before the seal. Default: all counters 0."),
    ] = None,
    timeout_seconds: MetricsTimeout = 30.0,
    as_json: AsJson = False,
) -> None:
    """Print the times, traffic and resource use of a job that has succeeded."""
    from coded_kmeans.cli.benchmark import measure_finished_job
    from coded_kmeans.cli.benchmark_report import print_report

    with open_client(profile) as client:
        report = measure_finished_job(client, resolve_job_id(client, job_id), baseline_file, timeout_seconds)
    (print_json if as_json else print_report)(report)


@app.command("list")
def list_jobs(profile: Profile, as_json: AsJson = False) -> None:
    """Print all jobs, oldest first."""
    with open_client(profile) as client:
        jobs = client.list_jobs()
    if as_json:
        print_json(jobs)
        return
    rows = [
        (job.job_id, job.state, _format_iteration(job), job.row_count, _format_time(job.created_at), job.name)
        for job in jobs
    ]
    print_table([("JOB", "STATE", "ITERATION", "ROWS", "CREATED", "NAME"), *rows])


@app.command("cancel")
def cancel_job(job_id: JobId, profile: Profile) -> None:
    """Stop a job. Its committed iterations remain available."""
    with open_client(profile) as client:
        client.cancel_job(job_id)


@app.command("retry")
def retry_job(job_id: JobId, profile: Profile) -> None:
    """Resume a failed job from its last committed iteration."""
    with open_client(profile) as client:
        client.retry_job(job_id)


@app.command("delete")
def delete_job(job_id: JobId, profile: Profile) -> None:
    """Delete a job with its shares and results."""
    with open_client(profile) as client:
        client.delete_job(job_id)


def _print_status(status: "JobStatus", as_json: bool) -> None:
    if as_json:
        print_json(status)
        return
    rows = [
        ("job", status.job_id),
        ("name", status.name),
        ("state", status.state),
        ("reason", status.reason),
        ("committed iteration", _format_iteration(status)),
        ("rows", status.row_count),
        ("missing holders", list(status.missing_holders) or None),
        ("created", _format_time(status.created_at)),
        ("cutoff", _format_time(status.cutoff)),
        ("sealed", _format_time(status.sealed_at)),
        ("ended", _format_time(status.ended_at)),
        *(("upload", f"{upload.holder}: {upload.name}, {upload.row_count} rows") for upload in status.uploads),
    ]
    print_table(row for row in rows if row[1] is not None)


def _format_iteration(status: "JobStatus") -> str:
    return f"{status.committed_iteration} of {status.parameters.iteration_count}"


def _format_time(timestamp: float | None) -> str | None:
    return None if timestamp is None else f"{datetime.fromtimestamp(timestamp, UTC):%Y-%m-%dT%H:%M:%SZ}"
