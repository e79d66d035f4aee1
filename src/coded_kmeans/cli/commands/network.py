"""`coded-kmeans cluster measure-network`."""

from typing import Annotated

import typer

from coded_kmeans.cli import options
from coded_kmeans.cli.output.formatting import print_json, print_table

app = typer.Typer()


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
