"""The resolution of a command's JOB argument. A command resolves it once, and names the job on stderr."""

import sys
from typing import TYPE_CHECKING

from coded_kmeans.api.job_references import DescribedJob, JobAction, describe_job, parse_job_reference
from coded_kmeans.errors import NotFoundError

if TYPE_CHECKING:
    from coded_kmeans.client.sync_client import Client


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
