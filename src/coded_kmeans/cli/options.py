"""Arguments and options that several commands share."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from coded_kmeans.errors import NotFoundError

if TYPE_CHECKING:
    from coded_kmeans.client.sync_client import Client
    from coded_kmeans.client.synthetic import SyntheticData

ClusterDirectory = Annotated[Path, typer.Argument(metavar="DIR", help="The cluster directory.")]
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
ProfileDirectory = Annotated[
    Path, typer.Option("--profiles", metavar="DIR", help="A directory with admin.toml and every holder's profile.")
]
MetricsTimeout = Annotated[
    float, typer.Option("--timeout", metavar="SECONDS", min=0, help="How long to wait for unresponsive workers.")
]

# Synthetic data and its job.
Seed = Annotated[int, typer.Option("--seed", min=0, help="The seed of the pseudorandom data.")]
RowCount = Annotated[int, typer.Option("--rows", min=1, help="Rows of all holders together.")]
HolderCount = Annotated[int, typer.Option("--holders", min=1, help="At most one per row is used.")]
FeatureCount = Annotated[int, typer.Option("--features", min=1)]
ClusterCount = Annotated[int, typer.Option("--clusters", min=1)]
IterationCount = Annotated[int, typer.Option("--iterations", min=1)]
PrecisionBits = Annotated[int, typer.Option("--precision-bits", min=1)]
DEFAULT_ROW_COUNT, DEFAULT_HOLDER_COUNT, DEFAULT_FEATURE_COUNT, DEFAULT_CLUSTER_COUNT = 100_000, 40, 32, 64


def create_data(
    seed: int, row_count: int, holder_count: int, feature_count: int, cluster_count: int
) -> "SyntheticData":
    from coded_kmeans.client.synthetic import SyntheticData

    return SyntheticData(seed, row_count, min(holder_count, row_count), feature_count, cluster_count)


def resolve_job_id(client: "Client", job_id: str) -> str:
    """Replace `latest` by the id of the newest job, unless a job has that name."""
    if job_id != "latest":
        return job_id
    if not (jobs := client.list_jobs()):
        raise NotFoundError("the cluster has no job")
    return ([job for job in jobs if job.name == job_id] or jobs)[-1].job_id


def convert_mebibytes(mebibytes: int | None) -> int | None:
    """Return `mebibytes` in bytes."""
    return None if mebibytes is None else mebibytes * 2**20


def open_client(profile: Path) -> "Client":
    from coded_kmeans.client.sync_client import Client

    return Client(profile)
