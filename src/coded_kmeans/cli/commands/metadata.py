"""`coded-kmeans metadata ...`."""

import time
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, TypeVar

import msgspec
import typer

from coded_kmeans.cli.output.formatting import format_value
from coded_kmeans.errors import InvalidInputError, RefusedError

if TYPE_CHECKING:
    from coded_kmeans.api.config import ClusterConfig, CoordinatorConfig
    from coded_kmeans.metadata.interface import MetadataStore
    from coded_kmeans.service.configuration_file import ConfigurationFiles

Result = TypeVar("Result")
SnapshotFile = Annotated[Path, typer.Argument(metavar="FILE", help="The snapshot file.")]
CoordinatorConfigFile = Annotated[Path, typer.Option("--config", help="A coordinator's configuration file.")]

app = typer.Typer(help="Back up and restore the metadata store.")


@app.command("backup")
def back_up_metadata(snapshot_file: SnapshotFile, config_file: CoordinatorConfigFile) -> None:
    """Write a consistent snapshot of the metadata. The cluster may be running."""
    from coded_kmeans.coordinator.recovery.snapshot import create_snapshot, write_snapshot

    if snapshot_file.is_dir() or not snapshot_file.parent.is_dir():
        raise InvalidInputError(f"{snapshot_file} must be a file in an existing directory")
    config, cluster, files = _load_configs(config_file)
    snapshot = _run_with_store(config_file, config, cluster, lambda store: create_snapshot(store, cluster.cluster_id))
    if files.is_stored:
        snapshot = msgspec.structs.replace(snapshot, configuration=files.configuration)
    write_snapshot(snapshot_file, snapshot)
    print(f"Wrote {format_value(snapshot_file)}; jobs: {snapshot.job_count}")


@app.command("restore")
def restore_metadata(snapshot_file: SnapshotFile, config_file: CoordinatorConfigFile) -> None:
    """Replace the metadata by a snapshot. Every coordinator must be stopped."""
    from coded_kmeans.api.configuration import Configuration
    from coded_kmeans.cluster.addresses import is_listening
    from coded_kmeans.coordinator.recovery.snapshot import read_snapshot, restore_snapshot
    from coded_kmeans.coordinator.state.audit import create_entry_at
    from coded_kmeans.net.interface import Identity

    snapshot = read_snapshot(snapshot_file)
    config, cluster, files = _load_configs(config_file)
    if snapshot.cluster_id == cluster.cluster_id:  # `restore_snapshot` names another cluster as such.
        snapshot.check_configuration(Configuration.create_predecessor(cluster, snapshot.configuration), files.source)

    async def restore(store: "MetadataStore") -> str:
        # A paused coordinator, or one whose SQLite file was deleted, has no lease in the store.
        if indexes := [
            each for each in cluster.coordinator_indexes if is_listening(cluster.coordinator_addresses[each])
        ]:
            raise RefusedError(f"coordinators {indexes} are running; stop every coordinator before a restore")
        entry = create_entry_at(time.time(), Identity("coordinator", str(config.index)), "restore")
        return await restore_snapshot(store, cluster.cluster_id, snapshot, entry)

    generation_id = _run_with_store(config_file, config, cluster, restore)
    print(f"Restored as generation {generation_id}; jobs: {snapshot.job_count}. Start the coordinators to reconcile.")


def _load_configs(config_file: Path) -> tuple["CoordinatorConfig", "ClusterConfig", "ConfigurationFiles"]:
    from coded_kmeans.api.config import CoordinatorConfig, load_config
    from coded_kmeans.cluster.certificates import build_subject, load_certificates
    from coded_kmeans.service.configuration_file import load_cluster

    config = load_config(config_file, CoordinatorConfig)  # A worker's file has only keys that this type has too.
    if (subject := load_certificates(config.certificate)[0].subject) != build_subject("coordinator", str(config.index)):
        raise InvalidInputError(
            f"{config_file} is not a coordinator's configuration: its certificate is for {subject.rfc4514_string()}"
        )
    return config, *load_cluster(config_file, config)


def _run_with_store(
    config_file: Path,
    config: "CoordinatorConfig",
    cluster: "ClusterConfig",
    operation: Callable[["MetadataStore"], Awaitable[Result]],
) -> Result:
    import asyncio

    from coded_kmeans.coordinator.main import open_configured_store

    async def run_operation() -> Result:
        async with open_configured_store(config, config_file, cluster) as store:
            return await operation(store)

    return asyncio.run(run_operation())
