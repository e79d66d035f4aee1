"""`coded-kmeans cluster ...`, `coded-kmeans worker` and `coded-kmeans coordinator`."""

import os
import time
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Literal

import typer

from coded_kmeans.cli import options
from coded_kmeans.cli.output import format_value, print_json, print_table

if TYPE_CHECKING:
    from coded_kmeans.cluster.launcher import LocalCluster

SECONDS_PER_DAY = 86400
FOREGROUND_POLL_SECONDS = 1.0

ClusterDirectory = Annotated[Path, typer.Argument(metavar="DIR", help="The cluster directory.")]
ConfigFile = Annotated[Path, typer.Option("--config", help="The process's configuration file.")]

app = typer.Typer(help="Create, start, inspect and stop a cluster.")
process_app = typer.Typer()


@app.command("init")
def create_cluster(
    directory: ClusterDirectory,
    worker_count: options.WorkerCount,
    privacy_threshold: options.PrivacyThreshold,
    fault_threshold: options.FaultThreshold,
    holders: Annotated[str, typer.Option(metavar="NAME,...", help="Comma-separated holder names.")],
    group_size: options.GroupSize = None,
    coordinator_count: Annotated[
        int | None, typer.Option("--coordinators", min=1, help="The number of coordinator processes.")
    ] = None,
    metadata: Annotated[Literal["sqlite", "etcd"], typer.Option(help="The metadata store.")] = "sqlite",
    worker_memory: options.WorkerMemory = None,
    retention_days: Annotated[
        int | None, typer.Option(min=1, help="Delete jobs this many days after they ended. Default: keep them.")
    ] = None,
) -> None:
    """Write a cluster's certificates, configuration files and client profiles."""
    from coded_kmeans.cluster.directory import initialize_cluster

    config = initialize_cluster(
        directory,
        worker_count=worker_count,
        privacy_threshold=privacy_threshold,
        fault_threshold=fault_threshold,
        holders=[holder.strip() for holder in holders.split(",")],
        group_size=group_size,
        coordinator_count=coordinator_count,
        metadata=metadata,
        worker_memory_budget_bytes=options.convert_mebibytes(worker_memory),
        retention_seconds=None if retention_days is None else retention_days * SECONDS_PER_DAY,
    )
    print_table(
        [
            ("groups", config.group_count),
            ("workers per group", config.group_size),
            ("spare workers", worker_count - config.group_count * config.group_size),
            ("coordinators", len(config.coordinator_addresses)),
            ("profiles", directory / "profiles"),
        ]
    )


@app.command("up")
def start_cluster(
    directory: ClusterDirectory,
    detach: Annotated[bool, typer.Option("--detach", help="Return once ready and leave the cluster running.")] = False,
) -> None:
    """Start every local process that is not running. Without --detach, run until interrupted."""
    from coded_kmeans.cli.progress import show_progress
    from coded_kmeans.cluster.launcher import LocalCluster
    from coded_kmeans.cluster.temporary import wait_until_ready

    cluster = LocalCluster(directory)
    was_running = _has_live_process(cluster)
    try:
        with show_progress("Starting the cluster"):
            cluster.start(detach=detach)
            wait_until_ready(directory)
    except BaseException:
        if not was_running:
            cluster.stop()
        raise
    try:
        print(f"Cluster {format_value(directory)} is ready" + ("" if detach else "; Ctrl-C stops it"), flush=True)
        while not detach and _has_live_process(cluster):
            time.sleep(FOREGROUND_POLL_SECONDS)
    except KeyboardInterrupt:
        pass
    finally:
        if not detach:
            cluster.stop()


@app.command("down")
def stop_cluster(directory: ClusterDirectory) -> None:
    """Stop every local process. Shares and metadata stay on disk."""
    from coded_kmeans.cli.progress import show_progress
    from coded_kmeans.cluster.launcher import LocalCluster

    with show_progress("Stopping the cluster"):
        LocalCluster(directory).stop()


@app.command("status")
def show_status(directory: ClusterDirectory, as_json: options.AsJson = False) -> None:
    """Print the state of every local process."""
    from coded_kmeans.cluster.launcher import LocalCluster

    processes = LocalCluster(directory).get_processes()
    if as_json:
        print_json(processes)
        return
    rows = [
        (role.removesuffix("s"), process.index, process.pid, process.state, process.data_directory)
        for role, role_processes in processes.items()
        for process in role_processes
    ]
    print_table([("ROLE", "INDEX", "PID", "STATE", "DATA DIRECTORY"), *rows])


@app.command("replace-worker")
def replace_worker(
    worker_index: Annotated[int, typer.Argument(metavar="INDEX", min=0, help="The index of the worker to replace.")],
    profile: options.Profile,
) -> None:
    """Give a worker's position in its group to a spare worker, permanently."""
    with options.open_client(profile) as client:
        status = client.replace_worker(worker_index)
    print(f"Replaced worker {worker_index}; remaining spare workers: {len(status.spare_workers)}")


@process_app.command("worker")
def start_worker(config_file: ConfigFile) -> None:
    """Run one worker in the foreground."""
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")  # As under `cluster up`. It must precede the import of numpy.
    from coded_kmeans.worker.main import run_worker

    run_worker(config_file)


@process_app.command("coordinator")
def start_coordinator(config_file: ConfigFile) -> None:
    """Run one coordinator in the foreground."""
    from coded_kmeans.coordinator.main import run_coordinator

    run_coordinator(config_file)


def _has_live_process(cluster: "LocalCluster") -> bool:
    return any(process.pid is not None for processes in cluster.get_processes().values() for process in processes)
