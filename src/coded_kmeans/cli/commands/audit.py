"""`coded-kmeans audit`."""

import json
from datetime import datetime
from typing import Annotated

import typer

from coded_kmeans.cli.job_argument import resolve_job_without_quorum
from coded_kmeans.cli.options import AsJson, Profile, open_client
from coded_kmeans.cli.output.formatting import format_time, print_json, print_table
from coded_kmeans.cli.time_option import create_time_option

app = typer.Typer()


@app.command("audit")
def show_audit_log(
    profile: Profile,
    job_id: Annotated[
        str | None, typer.Option("--job", metavar="JOB", help="Only this job's entries. A deleted job needs its id.")
    ] = None,
    since: Annotated[datetime | None, create_time_option("--since", "Only entries from this time on.")] = None,
    until: Annotated[datetime | None, create_time_option("--until", "Only entries before this time.")] = None,
    as_json: AsJson = False,
) -> None:
    """Print who did what and when, oldest first. A holder sees its own actions and the jobs' state changes."""
    with open_client(profile) as client:
        job_id = None if job_id is None else resolve_job_without_quorum(client, profile, job_id)
        entries = client.list_audit_entries(job_id=job_id, since=since, until=until)
    if as_json:
        print_json(entries)
        return
    rows = [
        (
            format_time(entry.time),
            f"{entry.role} {entry.identity}",
            entry.action,
            entry.job_id,
            " ".join(_format_detail(name, value) for name, value in entry.details.items()),
        )
        for entry in entries
    ]
    print_table([("TIME", "IDENTITY", "ACTION", "JOB", "DETAILS"), *rows])


def _format_detail(name: str, value: object) -> str:
    """Text is quoted, so that the name of an upload cannot imitate another detail."""
    if name.endswith("cutoff") and isinstance(value, float):
        return f"{name}={format_time(value)}"
    return f"{name}={json.dumps(value, ensure_ascii=False)}"
