"""The resolution of a command's JOB argument. A command resolves it once, and names the job on stderr."""

import contextlib
import sys
from pathlib import Path
from typing import TYPE_CHECKING

from coded_kmeans.api.job_references import DescribedJob, JobAction, describe_job, parse_job_reference
from coded_kmeans.errors import NotFoundError, UnavailableError

if TYPE_CHECKING:
    from coded_kmeans.client.sync_client import Client

LOOKUP_TIMEOUT_SECONDS = 5.0


def announce_job(job: DescribedJob) -> None:
    print(f"Using {describe_job(job)}", file=sys.stderr, flush=True)


def resolve_job(client: "Client", reference: str, action: JobAction | None = None) -> str:
    """Announce the job and return its id. An unknown id is returned too: `audit` and `job delete` accept one."""
    try:
        job = client.find_job(reference, action=action)
    except NotFoundError:
        if parse_job_reference(reference):
            raise
        return reference
    announce_job(job)
    return job.job_id


def resolve_job_without_quorum(client: "Client", profile: Path, reference: str, action: JobAction | None = None) -> str:
    """Like `resolve_job`, but return an id unannounced if its job cannot be read within LOOKUP_TIMEOUT_SECONDS.

    For commands that need fewer workers than the read that describes the job. `profile` is that of `client`.
    """
    from coded_kmeans.client.sync_client import Client

    if parse_job_reference(reference):
        return resolve_job(client, reference, action)
    with contextlib.suppress(UnavailableError), Client(profile, timeout_seconds=LOOKUP_TIMEOUT_SECONDS) as reader:
        resolve_job(reader, reference)
    return reference
