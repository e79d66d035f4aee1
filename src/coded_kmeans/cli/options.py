"""Arguments and options that several commands share."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

if TYPE_CHECKING:
    from coded_kmeans.client.sync_client import Client

JobFile = Annotated[Path, typer.Argument(metavar="JOB_FILE", help="The job's TOML file.")]
JobId = Annotated[str, typer.Argument(metavar="JOB", help="A job id, or a name for the newest job that has it.")]
DataPaths = Annotated[
    list[Path], typer.Argument(metavar="PATH...", help=".npy, .parquet, .csv or .tsv files, or directories of them.")
]
Profile = Annotated[Path, typer.Option("--profile", help="A client profile, such as DIR/profiles/admin.toml.")]
OutputDirectory = Annotated[Path, typer.Option("--output-directory", help="The directory for the result files.")]
AsJson = Annotated[bool, typer.Option("--json", help="Print JSON.")]
WorkerCount = Annotated[int, typer.Option("--workers", min=1, help="The number of worker processes.")]
PrivacyThreshold = Annotated[
    int, typer.Option("--privacy-threshold", help="T: up to T colluding workers learn nothing.")
]
FaultThreshold = Annotated[int, typer.Option("--fault-threshold", help="S: up to S workers per group may be down.")]
GroupSize = Annotated[
    int | None, typer.Option("--group-size", help="Workers per group. Default: the size with the highest throughput.")
]
WorkerMemory = Annotated[
    int | None,
    typer.Option("--worker-memory", metavar="MIB", min=1, help="Each worker's memory budget. It sets the batch size."),
]


def convert_mebibytes(mebibytes: int | None) -> int | None:
    """Return `mebibytes` in bytes."""
    return None if mebibytes is None else mebibytes * 2**20


def open_client(profile: Path) -> "Client":
    from coded_kmeans.client.sync_client import Client

    return Client(profile)
