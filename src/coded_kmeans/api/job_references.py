"""How a user refers to a job: by its id, by a bare name, or by `NAME@YYYY-MM-DD`."""

import contextlib
from datetime import UTC, date, datetime
from typing import Annotated, Literal, NamedTuple, Protocol, TypeAlias

import msgspec

from coded_kmeans.api.objects import JobId
from coded_kmeans.errors import InvalidInputError

IDENTIFIER_PATTERN = r"[A-Za-z0-9][A-Za-z0-9_.-]{0,63}"
IDENTIFIER_RULE = "1 to 64 ASCII letters, digits, '_', '.' or '-', starting with a letter or digit"
JobName: TypeAlias = Annotated[str, msgspec.Meta(pattern=rf"\A(?![0-9A-Fa-f]{{16}}\Z){IDENTIFIER_PATTERN}\Z")]
"""Never a job id, so one argument can be either."""
LATEST_JOB_NAME = "latest"
JobAction: TypeAlias = Literal[
    "extend", "seal", "cancel", "retry", "delete", "upload", "withdraw", "read", "participate"
]
"""`read` is a wait for the result, or its download."""
NIGHT_SECONDS = 12 * 3600.0
"""Half the period of a nightly job. This long after one has closed, the next one is nearer."""


class NameReference(NamedTuple):
    name: str
    job_date: date | None
    """None for a bare name."""

    def __str__(self) -> str:
        return f"{self.name}@{self.job_date}" if self.job_date else self.name


class DescribedJob(Protocol):
    """The fields that a job's record, summary and status share."""

    @property
    def job_id(self) -> str: ...
    @property
    def name(self) -> str | None: ...
    @property
    def state(self) -> str: ...
    @property
    def cutoff(self) -> float | None: ...
    @property
    def original_cutoff(self) -> float | None: ...
    @property
    def created_at(self) -> float: ...


def parse_job_reference(text: object) -> NameReference | None:
    """Return None if `text` is a job id."""
    if isinstance(text, str) and text.isascii():
        with contextlib.suppress(msgspec.ValidationError):
            msgspec.convert(text, JobId)
            return None
        name, separator, date_text = text.partition("@")
        with contextlib.suppress(msgspec.ValidationError):
            job_date = msgspec.convert(date_text, date) if separator else None
            return NameReference(msgspec.convert(name, JobName), job_date)
    raise InvalidInputError(
        f"invalid job id {text!r}: expected 16 lowercase hexadecimal digits, a job name, or NAME@YYYY-MM-DD"
    )


def compute_job_date(job: DescribedJob) -> date:
    """Return the UTC date of the cutoff that the job was created with, or of its creation if it has no cutoff."""
    return datetime.fromtimestamp(job.original_cutoff or job.cutoff or job.created_at, UTC).date()


def format_timestamp(timestamp: float) -> str:
    return f"{datetime.fromtimestamp(timestamp, UTC):%Y-%m-%dT%H:%M:%SZ}"


def describe_job(job: DescribedJob) -> str:
    """Return text such as `job 3f9c0e5a7b21d486 (nightly@2027-03-02, cutoff 2027-03-02T01:00:00Z, open)`."""
    name = f"{NameReference(job.name, compute_job_date(job))}, " if job.name else ""
    if job.cutoff is None:
        return f"job {job.job_id} ({name}no cutoff, created {format_timestamp(job.created_at)}, {job.state})"
    return f"job {job.job_id} ({name}cutoff {format_timestamp(job.cutoff)}, {job.state})"
