"""`coded-kmeans cluster check` and `coded-kmeans cluster measure-network`."""

from pathlib import Path
from typing import Annotated

import typer

from coded_kmeans.cli import options
from coded_kmeans.cli.output.formatting import print_json, print_table
from coded_kmeans.errors import CodedKMeansError, InvalidInputError

app = typer.Typer()


@app.command("check")
def check_cluster(
    directory: Annotated[Path | None, typer.Argument(metavar="[DIR]", help="A cluster directory or bundle.")] = None,
    profile: Annotated[
        Path | None, typer.Option(help="Check all workers and clocks, and a client's links, instead.")
    ] = None,
    worker_disk_mebibytes: Annotated[
        int,
        typer.Option(
            "--worker-disk",
            metavar="MIB",
            min=0,
            help="With DIR: the free space that each worker needs, as from `plan`.",
        ),
    ] = 1024,
    as_json: options.AsJson = False,
) -> None:
    """Test this host's certificates, limits, disks and links. Run it on every host while the cluster is up."""
    from coded_kmeans.cli.output.findings import print_findings
    from coded_kmeans.cluster.preflight import check_host, check_profile

    if directory is not None and profile is None:
        findings = check_host(directory, worker_disk_mebibytes * 2**20)
    elif directory is None and profile is not None:
        findings = check_profile(profile)
    else:
        raise InvalidInputError("pass either DIR or --profile")
    (print_json if as_json else print_findings)(findings)
    if failed_count := sum(finding.problem is not None for finding in findings):
        raise CodedKMeansError(f"{failed_count} of {len(findings)} checks failed")


@app.command("measure-network")
def show_network_rates(
    directory: options.ClusterDirectory,
    duration_seconds: Annotated[
        int, typer.Option("--seconds", min=1, max=3600, help="The duration of the throughput measurement.")
    ] = 20,
    port_offset: Annotated[
        int, typer.Option(help="Added to each worker's port. 0 needs no further open port, but stopped workers.")
    ] = 1000,
    timeout_seconds: Annotated[
        int, typer.Option("--timeout", metavar="SECONDS", min=1, max=86400, help="How long to wait for other hosts.")
    ] = 120,
    as_json: options.AsJson = False,
) -> None:
    """Measure plain all-to-all TCP within each group, for `plan`. Run it on every worker's host at the same time."""
    from coded_kmeans.evaluation.network import measure_network

    groups = measure_network(directory, port_offset, duration_seconds, timeout_seconds)
    if as_json:
        print_json(groups)
        return
    if not groups:
        print("This host has only spare workers, which take no part")
    for group in groups:
        sent, received = group.sent_megabytes_per_second, group.received_megabytes_per_second
        rows = [
            (
                each.worker_index,
                each.address,
                each.sent_megabytes_per_second,
                each.received_megabytes_per_second,
                each.hop_milliseconds,
            )
            for each in group.workers
        ]
        print_table(
            [
                ("WORKER", "HOST", "SENT MB/s", "RECEIVED MB/s", "HOP ms"),
                *rows,
                ("minimum", "", sent.minimum, received.minimum, ""),
                ("10th percentile", "", sent.percentile_10, received.percentile_10, ""),
                ("50th percentile", "", sent.percentile_50, received.percentile_50, group.hop_milliseconds),
            ]
        )
        print(
            f"Options of `plan` for group {group.group_index}: "
            f"--worker-megabytes-per-second {min(sent.percentile_10, received.percentile_10)} "
            f"--hop-milliseconds {group.hop_milliseconds} "
            f"--network-core-seconds-per-gigabyte {group.core_seconds_per_gigabyte}"
        )
