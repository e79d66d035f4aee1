"""`coded-kmeans job ...`"""

import dataclasses
import sys
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from coded_kmeans.cli.job_argument import announce_job, resolve_job, resolve_job_without_quorum
from coded_kmeans.cli.options import AsJson, JobFile, JobId, MetricsTimeout, Profile, Timeout, open_client
from coded_kmeans.cli.output.formatting import format_time, print_json, print_table, read_json
from coded_kmeans.cli.time_option import create_time_option
from coded_kmeans.errors import InvalidInputError

if TYPE_CHECKING:
    from coded_kmeans.api.requests import JobStatus

app = typer.Typer(help="Create, inspect and control jobs.")


@app.command("create")
def create_job(
    job_file: JobFile,
    profile: Profile,
    cutoff_hours: Annotated[
        float | None,
        typer.Option("--cutoff-after", metavar="HOURS", help="Set the cutoff relative to now, instead of the file's."),
    ] = None,
) -> None:
    """Create a job and print its id."""
    from coded_kmeans.api.requests import MAXIMUM_CUTOFF_DAYS
    from coded_kmeans.cli.output.progress import show_progress
    from coded_kmeans.client.job_file import load_job

    job = load_job(job_file)
    if cutoff_hours is not None:
        if not 0 < cutoff_hours <= 24 * MAXIMUM_CUTOFF_DAYS:
            raise InvalidInputError(
                f"--cutoff-after must be positive and at most {24 * MAXIMUM_CUTOFF_DAYS}, got {cutoff_hours}"
            )
        job = dataclasses.replace(job, cutoff=datetime.now(UTC) + timedelta(hours=cutoff_hours))
    with open_client(profile) as client, show_progress("Creating the job"):
        job_id = client.create_job(job, on_status=announce_job)
    print(job_id)


@app.command("extend")
def extend_job(
    job_id: JobId, profile: Profile, cutoff: Annotated[datetime, create_time_option("--cutoff", "The later cutoff.")]
) -> None:
    """Postpone a cutoff that has not passed."""
    with open_client(profile) as client:
        job_id = resolve_job(client, job_id, "extend")
        client.extend_job(job_id, cutoff)
    print(f"The cutoff is now {format_time(cutoff.timestamp())}", file=sys.stderr)


@app.command("seal")
def seal_job(
    job_id: JobId,
    profile: Profile,
    excused_holders: Annotated[
        list[str] | None,
        typer.Option(
            "--without", metavar="HOLDER", help="A required holder to start without, even after the cutoff. Repeatable."
        ),
    ] = None,
) -> None:
    """Close a job to uploads and start its iterations."""
    with open_client(profile) as client:
        client.seal_job(resolve_job(client, job_id, "seal"), without=excused_holders or ())


@app.command("status")
def show_status(
    job_id: JobId,
    profile: Profile,
    as_json: AsJson = False,
    watch: Annotated[bool, typer.Option("--watch", help="Print every change until the job ends.")] = False,
) -> None:
    """Print a job's state, progress, quorum margins, estimated finish and uploads."""
    from coded_kmeans.cli.output.job_status import print_status, watch_status

    if watch and as_json:
        raise InvalidInputError("--watch and --json exclude each other")
    with open_client(profile) as client:
        if watch:
            watch_status(client, job_id)
        else:
            print_status(client, client.get_status(job_id), as_json)


@app.command("wait")
def wait_for_job(
    job_id: JobId,
    profile: Profile,
    timeout_seconds: Timeout = None,
    as_json: AsJson = False,
) -> None:
    """Wait until a job succeeds. Exit with status 1 on failure, cancellation or timeout."""
    from coded_kmeans.cli.output.job_status import print_status
    from coded_kmeans.cli.output.progress import show_progress

    is_announced = False

    def report_status(status: "JobStatus") -> None:
        nonlocal is_announced
        if not is_announced:
            announce_job(status)
            is_announced = True
        progress.update_job(status)

    with open_client(profile) as client, show_progress("Waiting for the job") as progress:
        status = client.wait_for_job(job_id, timeout_seconds=timeout_seconds, on_status=report_status)
    print_status(client, status, as_json)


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
    """Print the times, traffic and resource use of a job, over its passes so far."""
    from coded_kmeans.api.worker_requests import WorkerMetrics
    from coded_kmeans.cli.output.benchmark_report import print_report
    from coded_kmeans.evaluation.metrics import measure_sealed_job

    baseline = None if baseline_file is None else read_json(baseline_file, dict[int, WorkerMetrics])
    with open_client(profile) as client:
        report = measure_sealed_job(client, resolve_job(client, job_id), baseline, timeout_seconds)
    print_report(report, as_json)


@app.command("list")
def list_jobs(profile: Profile, as_json: AsJson = False) -> None:
    """Print all jobs, oldest first."""
    from coded_kmeans.cli.output.job_status import format_iteration

    with open_client(profile) as client:
        jobs = client.list_jobs()
    if as_json:
        print_json(jobs)
        return
    rows = [
        (job.job_id, job.state, format_iteration(job), job.row_count, format_time(job.created_at), job.name)
        for job in jobs
    ]
    print_table([("JOB", "STATE", "ITERATION", "ROWS", "CREATED", "NAME"), *rows])


@app.command("cancel")
def cancel_job(job_id: JobId, profile: Profile) -> None:
    """Stop a job. Its committed iterations remain available."""
    with open_client(profile) as client:
        client.cancel_job(resolve_job(client, job_id, "cancel"))


@app.command("retry")
def retry_job(job_id: JobId, profile: Profile) -> None:
    """Resume a failed or cancelled job from its last committed iteration."""
    with open_client(profile) as client:
        client.retry_job(resolve_job(client, job_id, "retry"))


@app.command("delete")
def delete_job(job_id: JobId, profile: Profile) -> None:
    """Delete a job with its shares and results. JOB is its id, or NAME@YYYY-MM-DD with a date that has ended."""
    with open_client(profile) as client:
        client.delete_job(resolve_job_without_quorum(client, profile, job_id, "delete"))
