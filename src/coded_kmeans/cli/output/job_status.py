"""A job's status as a table, once or until the job ends."""

import sys
import time

from coded_kmeans.api.requests import JobStatus, MaskStatus
from coded_kmeans.cli.output.formatting import format_time, print_json, print_table
from coded_kmeans.client.sync_client import Client
from coded_kmeans.errors import CodedKMeansError, UnavailableError

WATCH_POLL_SECONDS = 1.0
START_STEPS = {
    "sampling": (1, "tasks"),
    "choosing": (2, "centers"),
    "reseeding": (2, "rounds"),
    "perturbing": (3, "centers"),
}
_CLEAR_SCREEN = "\x1b[H\x1b[2J"


def print_status(client: Client, status: JobStatus, as_json: bool) -> None:
    if as_json:
        print_json(status)
        return
    uploads = [f"{each.holder}: {each.name or '(name hidden)'}, {each.row_count} rows" for each in status.uploads]
    unfinished_rows = [
        ("unfinished upload", f"{each.holder}: {each.name}, {each.row_count} rows, {each.state}")
        for each in status.unfinished_uploads
    ]
    print_table([*_list_rows(client, status), *(("upload", upload) for upload in uploads), *unfinished_rows])


def watch_status(client: Client, job_id: str) -> None:
    """Print the status whenever it changes, also across an outage. Raise unless the job succeeds."""
    status, previous_rows = client.get_status(client.find_job(job_id, action="read").job_id), None
    while True:
        try:
            status = client.get_status(status.job_id)
            rows = _list_rows(client, status)
        except UnavailableError as error:
            rows = [("job", status.job_id), ("state", "unknown"), ("reason", str(error))]
        if rows != previous_rows:
            print(_CLEAR_SCREEN if sys.stdout.isatty() else "\n" if previous_rows else "", end="")
            print_table(previous_rows := rows)
            sys.stdout.flush()
        if status.state == "succeeded":
            return
        if status.state in ("failed", "cancelled"):
            raise CodedKMeansError(f"job {status.job_id} ended in state {status.state}")
        time.sleep(WATCH_POLL_SECONDS)


def format_iteration(status: JobStatus) -> str:
    return f"{status.committed_iteration} of {status.parameters.iteration_count}"


def _format_start(status: JobStatus) -> str:
    source = f"job {status.source_job_id}" if status.source_job_id else status.start
    if not (progress := status.start_progress):
        return source
    number, unit = START_STEPS[progress.step]
    return f"{source}, step {number} of 3: {progress.step}, {progress.completed_count} of {progress.total_count} {unit}"


def _format_holder_count(status: JobStatus) -> str:
    holders = {upload.holder for upload in status.uploads}.difference(status.excluded_holders)
    return f"{len(holders)}, of at least {status.minimum_holder_count}"


def _format_first_pass(status: JobStatus) -> str | None:
    if status.sealed_at is not None or not status.completed_row_passes:
        return None
    return f"{status.completed_row_passes / status.row_count:.1%} of the uploaded rows"


def _format_masks(masks: MaskStatus) -> str:
    limit = f"; at most {masks.maximum_coverage:.1%} is possible" if masks.maximum_coverage < 1 else ""
    degraded = f"; {masks.degraded_coverage:.1%} is being replaced" if masks.degraded_coverage else ""
    prediction = "" if masks.cutoff_coverage is None else f"; {masks.cutoff_coverage:.1%} is predicted at the cutoff"
    return f"{masks.coverage:.1%} in {masks.worker_bytes / 2**20:.0f} MiB per worker{degraded}{prediction}{limit}"


def _list_rows(client: Client, status: JobStatus) -> list[tuple[str, object]]:
    rows: list[tuple[str, object]] = [
        ("job", status.job_id),
        ("name", status.name),
        ("state", status.state),
        ("reason", status.reason),
        ("initial centers", _format_start(status)),
        ("outcomes", list(status.parameters.outcome_names) or None),
        ("statistics epsilon", status.parameters.statistics_epsilon if status.parameters.outcome_names else None),
        ("committed iteration", format_iteration(status)),
        ("rows", status.row_count),
        ("holders", _format_holder_count(status) if status.minimum_holder_count > 1 else None),
        ("excluded holders", list(status.excluded_holders) or None),
        ("missing holders", list(status.missing_holders) or None),
        ("sealed without", list(status.excused_holders) or None),
        ("first pass", _format_first_pass(status)),
        ("mask coverage", status.masks and _format_masks(status.masks)),
        ("created", format_time(status.created_at)),
        ("cutoff", format_time(status.cutoff)),
        ("sealed", format_time(status.sealed_at)),
        ("ended", format_time(status.ended_at)),
        *list_progress_rows(status),
    ]
    if status.ended_at is None:
        margins = client.get_cluster_status().quorum_margins
        rows.append(("quorum margin", [f"group {index}: {margin}" for index, margin in enumerate(margins)]))
    return [row for row in rows if row[1] is not None]


def list_progress_rows(status: JobStatus) -> list[tuple[str, object]]:
    """The estimate is rounded up to a minute, so that `--watch` does not print it every second."""
    if status.sealed_at is None:
        return []
    fraction = status.completed_row_passes / (status.row_count * (status.parameters.iteration_count + 1))
    window_end = status.sealed_at + status.window_seconds
    rows: list[tuple[str, object]] = [("progress", f"{fraction:.1%}"), ("window ends", format_time(window_end))]
    if status.estimated_finish is not None:
        finish = -(-status.estimated_finish // 60) * 60
        relation = "before the window ends" if status.estimated_finish <= window_end else "LATE"
        rows.append(("estimated finish", f"{format_time(finish)}, {abs(window_end - finish) / 60:.0f} min {relation}"))
    elif status.ended_at is None:
        rows.append(("estimated finish", "unknown until the first batches have finished"))
    return rows
