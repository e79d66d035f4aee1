"""`coded-kmeans cluster ...`, `coded-kmeans worker` and `coded-kmeans coordinator`."""

import itertools
import os
import sys
import time
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Literal

import typer

from coded_kmeans.cli import options
from coded_kmeans.cli.commands.reconfigure import print_consent, reconfigure_cluster
from coded_kmeans.cli.option_groups import (
    GroupOptions,
    expand_option_groups,
)
from coded_kmeans.cli.output.formatting import format_value, print_json, print_table
from coded_kmeans.errors import CodedKMeansError, InvalidInputError

if TYPE_CHECKING:
    from coded_kmeans.cluster.launcher import LocalCluster

SECONDS_PER_DAY = 86400
FOREGROUND_POLL_SECONDS = 1.0
RESTART_DELAY_SECONDS = 2.0
ROUNDS_PER_MEMBER_PROBE = 5
ROUNDS_PER_CONTENT_COMPARISON = 1800

WorkerIndex = Annotated[int, typer.Argument(metavar="INDEX", min=0, help="The index of the worker.")]
ConfigFile = Annotated[Path, typer.Option("--config", help="The process's configuration file.")]

app = typer.Typer(help="Create, start, inspect and stop a cluster.")
process_app = typer.Typer()


@app.command("init")
@expand_option_groups
def create_cluster(
    directory: options.ClusterDirectory,
    group_options: GroupOptions,
    holders: Annotated[str, typer.Option(metavar="NAME,...", help="Comma-separated holder names.")],
    fault_threshold: Annotated[
        int | None,
        typer.Option(
            help="S: up to S workers per group may be down. Default with --inventory: the largest site plus 5%."
        ),
    ] = None,
    worker_count: Annotated[
        int | None, typer.Option("--workers", min=1, help="The number of worker processes on this machine.")
    ] = None,
    inventory_file: Annotated[
        Path | None, typer.Option("--inventory", help="A TOML file of hosts. Each gets a bundle in DIR/hosts.")
    ] = None,
    coordinator_count: Annotated[
        int | None, typer.Option("--coordinators", min=1, help="The number of coordinator processes.")
    ] = None,
    metadata: Annotated[
        Literal["sqlite", "etcd"] | None, typer.Option(help="The metadata store. Default: sqlite.")
    ] = None,
    retention_days: Annotated[
        int | None, typer.Option(min=1, help="Delete jobs this many days after they ended. Default: keep them.")
    ] = None,
    has_no_keys: Annotated[
        bool, typer.Option("--no-keys", help="With --inventory: hosts and holders create their own keys.")
    ] = False,
) -> None:
    """Write a cluster's certificates, configuration files and client profiles."""
    from coded_kmeans.api.config import load_config
    from coded_kmeans.cluster.assignment import assign_workers
    from coded_kmeans.cluster.directory import (
        describe_missing_checks,
        describe_unusable_spares,
        initialize_bundles,
        initialize_cluster,
    )
    from coded_kmeans.cluster.inventory import Inventory

    warnings = []
    if inventory_file is not None and not (worker_count or coordinator_count or metadata):
        inventory = load_config(inventory_file, Inventory)
        assignment = assign_workers(
            inventory, group_options.privacy_threshold, fault_threshold, group_options.group_size
        )
        fault_threshold, warnings = assignment.group.fault_threshold, assignment.describe_site_risks()
        initialize = partial(initialize_bundles, directory, inventory, has_keys=not has_no_keys)
    elif has_no_keys and inventory_file is None:
        raise InvalidInputError("--no-keys needs --inventory")
    elif inventory_file is None and worker_count:
        initialize = partial(
            initialize_cluster,
            directory,
            worker_count=worker_count,
            coordinator_count=coordinator_count,
            metadata=metadata or "sqlite",
        )
    else:
        raise InvalidInputError(
            "pass either --workers, or --inventory without --workers, --coordinators and --metadata"
        )
    if fault_threshold is None:
        raise InvalidInputError("--workers needs --fault-threshold")
    config = initialize(
        privacy_threshold=group_options.privacy_threshold,
        fault_threshold=fault_threshold,
        holders=[holder.strip() for holder in holders.split(",")],
        group_size=group_options.group_size,
        worker_memory_budget_bytes=group_options.worker_memory_budget_bytes,
        mask_storage_bytes=group_options.mask_storage_bytes,
        compact_masks=group_options.compact_masks,
        retention_seconds=None if retention_days is None else retention_days * SECONDS_PER_DAY,
    )
    print_table(
        [
            ("groups", config.group_count),
            ("workers per group", config.group_size),
            ("fault threshold", config.fault_threshold),
            ("spare workers", len(config.worker_addresses) - config.group_count * config.group_size),
            ("coordinators", len(config.coordinator_addresses)),
            ("profiles", directory / "profiles"),
        ]
    )
    spares = set(config.worker_indexes).difference(config.shape.members)
    spare_warning = describe_unusable_spares(config, config.shape.groups, spares)
    for warning in filter(None, [describe_missing_checks(config), *warnings, spare_warning]):
        print(f"warning: {warning}", file=sys.stderr)


app.command("reconfigure")(reconfigure_cluster)
app.command("consent")(print_consent)


@app.command("up")
def start_cluster(
    directory: options.ClusterDirectory,
    detach: Annotated[bool, typer.Option("--detach", help="Return once ready and leave the cluster running.")] = False,
    restart: Annotated[
        bool, typer.Option("--restart", help="Stay in the foreground and restart processes that exit.")
    ] = False,
) -> None:
    """Start every local process that is not running. Without --detach, run until interrupted."""
    from coded_kmeans.cli.output.progress import show_progress
    from coded_kmeans.cluster.launcher import ClusterStoppedError, LocalCluster, MemberStartError
    from coded_kmeans.cluster.readiness import wait_until_ready

    if restart and detach:
        raise InvalidInputError("--restart and --detach exclude each other")
    cluster = LocalCluster(directory)
    is_bundle = not (directory / "profiles" / "admin.toml").exists()
    was_running, state = cluster.has_live_process(), "listening" if is_bundle else "ready"
    with suppress(ClusterStoppedError):
        if restart:
            cluster.begin_supervision()
        try:
            with show_progress("Starting the cluster"):
                cluster.start(detach=detach)
                if not is_bundle:
                    wait_until_ready(directory)
        except BaseException as error:
            is_member_error = isinstance(error, MemberStartError)  # The workers and coordinators keep running.
            is_retried = restart and isinstance(error, CodedKMeansError | OSError) and cluster.has_live_process()
            if not (is_member_error or is_retried or was_running):
                cluster.stop()
            if detach or not (is_member_error or is_retried):
                raise
            print(f"error: {error}", file=sys.stderr, flush=True)
            state = state if is_member_error else "partly started"
        try:
            with suppress(KeyboardInterrupt):
                state = "retired" if is_bundle and not any(cluster.get_processes().values()) else state
                hint = "" if detach else "; Ctrl-C stops it"
                print(f"Cluster {format_value(directory)} is {state}{hint}", flush=True)
                if restart:
                    _supervise_processes(cluster)
                while not detach and cluster.has_live_process():
                    time.sleep(FOREGROUND_POLL_SECONDS)
        finally:
            if not detach:
                cluster.stop()


@app.command("down")
def stop_cluster(directory: options.ClusterDirectory) -> None:
    """Stop every local process. Shares and metadata stay on disk."""
    from coded_kmeans.cli.output.progress import show_progress
    from coded_kmeans.cluster.launcher import LocalCluster

    with show_progress("Stopping the cluster"):
        LocalCluster(directory).stop()


@app.command("status")
def show_status(
    directory: Annotated[Path | None, typer.Argument(metavar="[DIR]", help="A cluster directory or bundle.")] = None,
    profile: Annotated[Path | None, typer.Option(help="Print a coordinator's view of all workers instead.")] = None,
    timeout_seconds: Annotated[
        float | None,
        typer.Option(
            "--wait-ready", metavar="SECONDS", min=0, help="With --profile: wait until all workers are ready."
        ),
    ] = None,
    as_json: options.AsJson = False,
) -> None:
    """Print the state of every local process, or of the whole cluster."""
    if profile is not None and directory is None:
        from coded_kmeans.cli.output.cluster_status import print_cluster_status

        print_cluster_status(profile, timeout_seconds, as_json)
        return
    if directory is None or profile is not None or timeout_seconds is not None:
        raise InvalidInputError("pass either DIR, or --profile with an optional --wait-ready")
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


@app.command("metrics")
def show_metrics(profile: options.Profile, timeout_seconds: options.MetricsTimeout = 30.0) -> None:
    """Print every worker's counters as JSON, for `job metrics --baseline`."""
    from coded_kmeans.evaluation.metrics import collect_metrics

    with options.open_client(profile) as client:
        print_json(collect_metrics(client, client.get_cluster_status().worker_indexes, timeout_seconds))


@app.command("replace-worker")
def replace_worker(worker_index: WorkerIndex, profile: options.Profile) -> None:
    """Give a worker's position in its group to a spare worker, permanently."""
    with options.open_client(profile) as client:
        status = client.replace_worker(worker_index)
    print(f"Replaced worker {worker_index}; remaining spare workers: {len(status.spare_workers)}")


@app.command("readmit-worker")
def readmit_worker(worker_index: WorkerIndex, profile: options.Profile) -> None:
    """Let a worker that was excluded for wrong shares take part again."""
    with options.open_client(profile) as client:
        client.readmit_worker(worker_index)
    print(f"Readmitted worker {worker_index}")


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


def _supervise_processes(cluster: "LocalCluster") -> None:
    """Restart the processes that exit, and repair the etcd members that do not serve, until interrupted."""
    for round_number in itertools.count(1):
        time.sleep(RESTART_DELAY_SECONDS)
        should_compare_contents = round_number % ROUNDS_PER_CONTENT_COMPARISON == 0
        try:
            processes = cluster.get_processes()
            cluster.check_supervision()
            if stopped := [
                f"{kind}/{each.index}" for kind in processes for each in processes[kind] if each.pid is None
            ]:
                print(f"Restarting {format_value(stopped)}", file=sys.stderr, flush=True)
                cluster.start(detach=False, should_compare_contents=should_compare_contents)
            elif round_number % ROUNDS_PER_MEMBER_PROBE == 0:
                cluster.repair_members(detach=False, should_compare_contents=should_compare_contents)
        except (CodedKMeansError, OSError) as error:  # The other processes keep running.
            print(f"The restart failed: {error}", file=sys.stderr, flush=True)
