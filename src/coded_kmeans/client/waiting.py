"""What every wait for a job shares."""

from coded_kmeans.api.requests import JobStatus
from coded_kmeans.errors import CodedKMeansError

POLL_BACKOFF_FACTOR = 1.03
"""The poll interval is then the initial delay plus 3% of the time already waited."""


def describe_state(status: JobStatus) -> str:
    return f"{status.state}: {status.reason}" if status.reason else status.state


def has_succeeded(status: JobStatus) -> bool:
    """Raise CodedKMeansError if the job has failed or was cancelled."""
    if status.state in ("failed", "cancelled"):
        raise CodedKMeansError(f"job {status.job_id} ended in state {describe_state(status)}")
    return status.state == "succeeded"
