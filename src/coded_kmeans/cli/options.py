"""Arguments and options that several commands share."""

from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

if TYPE_CHECKING:
    from coded_kmeans.client.sync_client import Client


def parse_input_path(value: str) -> Path:
    if not value:  # Path("") is the working directory.
        raise typer.BadParameter("must not be empty")
    return Path(value)


ClusterDirectory = Annotated[Path, typer.Argument(metavar="DIR", help="The cluster directory.")]
JobFile = Annotated[Path, typer.Argument(metavar="JOB_FILE", help="The job's TOML file.")]
JobId = Annotated[
    str,
    typer.Argument(
        metavar="JOB",
        help="A job id, NAME@YYYY-MM-DD with the original cutoff's UTC date, NAME for its newest job, or `latest`.",
    ),
]
DataPaths = Annotated[
    list[Path],
    typer.Argument(
        metavar="PATH...",
        parser=parse_input_path,
        help=".npy, .parquet, .csv, .tsv or .txt files, or directories of them.",
    ),
]
"""Without `parser`, typer calls `stat`, which may block before the command's timeout starts."""
Profile = Annotated[Path, typer.Option("--profile", help="A client profile, such as DIR/profiles/admin.toml.")]
OutputDirectory = Annotated[
    Path, typer.Option("--output-directory", metavar="DIR", parser=Path, help="The directory for the result files.")
]
UploadName = Annotated[
    str | None, typer.Option("--name", help="Identifies the upload among this holder's. Default: the file name.")
]
AllowDuplicate = Annotated[
    bool, typer.Option("--allow-duplicate", help="Accept rows that equal another file's or an earlier upload's.")
]
Timeout = Annotated[float | None, typer.Option("--timeout", metavar="SECONDS", min=0, help="Default: no timeout.")]
AsJson = Annotated[bool, typer.Option("--json", help="Print JSON.")]
ProfileDirectory = Annotated[
    Path, typer.Option("--profiles", metavar="DIR", help="A directory with admin.toml and every holder's profile.")
]
MetricsTimeout = Annotated[
    float, typer.Option("--timeout", metavar="SECONDS", min=0, help="How long to wait for unresponsive workers.")
]


@contextmanager
def open_client(profile: Path) -> Iterator["Client"]:
    """All calls in the block form one operation, so only the command's first request fails fast."""
    from coded_kmeans.client.connections.operations import enter_operation
    from coded_kmeans.client.sync_client import Client

    with enter_operation(), Client(profile) as client:
        yield client
