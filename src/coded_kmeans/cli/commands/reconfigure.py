"""`coded-kmeans cluster reconfigure` and `coded-kmeans cluster consent`."""

import contextlib
import sys
from pathlib import Path
from typing import Annotated

import typer

from coded_kmeans.cli import options
from coded_kmeans.cli.output.formatting import format_value, print_table
from coded_kmeans.errors import InvalidInputError, UnavailableError

REQUEST_TIMEOUT_SECONDS = 10.0


def _print_step(message: str) -> None:
    print(format_value(message), file=sys.stderr, flush=True)


def reconfigure_cluster(
    directory: options.ClusterDirectory,
    inventory_file: Annotated[
        Path | None, typer.Option("--inventory", help="All hosts after the change. Each new one gets a bundle.")
    ] = None,
    worker_count: Annotated[
        int | None, typer.Option("--workers", min=1, help="The number of worker processes on this machine.")
    ] = None,
    coordinator_count: Annotated[
        int | None, typer.Option("--coordinators", min=1, help="The number of coordinator processes on this machine.")
    ] = None,
    privacy_threshold: Annotated[
        int | None, typer.Option(help="T. A lower one needs every holder's --consent.")
    ] = None,
    fault_threshold: Annotated[int | None, typer.Option(help="S: up to S workers per group may be down.")] = None,
    group_size: Annotated[
        int | None, typer.Option(min=1, help="Workers per group. Default with new thresholds: as in `cluster init`.")
    ] = None,
    group_count: Annotated[
        int | None, typer.Option("--groups", min=1, help="Default with new thresholds or a new size: all that fit.")
    ] = None,
    consent_paths: Annotated[
        list[Path] | None,
        typer.Option("--consent", metavar="PATH", help="The output of `cluster consent`, or a directory of them."),
    ] = None,
    authority_directory: Annotated[
        Path | None, typer.Option("--authority", metavar="DIR", help="The directory of ca.key. Default: the cluster's.")
    ] = None,
    has_keys: Annotated[
        bool | None,
        typer.Option(
            "--keys/--no-keys",
            help="With --inventory: write the keys of new hosts, or let those create their own. "
            "Default: --no-keys if any host was added with it.",
        ),
    ] = None,
    is_dry_run: Annotated[bool, typer.Option("--dry-run", help="Print the difference and change nothing.")] = False,
    timeout_seconds: Annotated[
        float | None, typer.Option("--timeout", metavar="SECONDS", min=0, help="Stop waiting. A repetition continues.")
    ] = None,
) -> None:
    """Move the running cluster to other hosts, thresholds or groups. An omitted option keeps its value."""
    import asyncio

    from coded_kmeans.api.config import load_config
    from coded_kmeans.client.connections.session import open_session
    from coded_kmeans.cluster.directory import describe_missing_checks
    from coded_kmeans.cluster.inventory import Inventory
    from coded_kmeans.cluster.readiness import wait_until_ready
    from coded_kmeans.cluster.reconfiguration.files import ClusterFiles
    from coded_kmeans.cluster.reconfiguration.plan import ChangeRequest, describe_change
    from coded_kmeans.cluster.reconfiguration.procedure import Reconfiguration

    if inventory_file and (worker_count or coordinator_count):
        raise InvalidInputError("--inventory excludes --workers and --coordinators")
    if has_keys is not None and not inventory_file:
        raise InvalidInputError("--keys and --no-keys need --inventory")
    request = ChangeRequest(
        inventory=load_config(inventory_file, Inventory) if inventory_file else None,
        worker_count=worker_count,
        coordinator_count=coordinator_count,
        privacy_threshold=privacy_threshold,
        fault_threshold=fault_threshold,
        group_size=group_size,
        group_count=group_count,
    )
    files = ClusterFiles(directory, authority_directory or directory, has_keys)
    consents = [
        each for path in consent_paths or () for each in (sorted(path.glob("[!.]*")) if path.is_dir() else [path])
    ]

    async def change_cluster() -> int:
        with contextlib.closing(open_session(files.profile, REQUEST_TIMEOUT_SECONDS)) as session:
            change = Reconfiguration(session, files, request, consents, _print_step)
            plan, missing_holders = await change.prepare_change()
            rows = describe_change(session.cluster, plan)
            if members := files.find_new_members(plan.roster):
                rows.append(("etcd members", f"become {', '.join(members)}, once their hosts start an empty store"))
            rows += [("consent", f"is missing from {', '.join(missing_holders)}")] if missing_holders else []
            print_table(rows or [("no difference", "")])
            sys.stdout.flush()
            successor = plan.target and plan.roster.cluster.set_target(plan.target).apply_target()
            for warning in filter(None, [successor and describe_missing_checks(successor), *plan.warnings]):
                _print_step(f"warning: {warning}")
            try:
                async with asyncio.timeout(timeout_seconds):
                    if not is_dry_run:
                        await change.apply_change(missing_holders)
            except TimeoutError:
                raise UnavailableError(
                    f"timed out after {timeout_seconds:g} seconds while waiting for {change.waiting_reason}; "
                    "a repetition continues the change"
                ) from None
            return session.cluster.configuration_number

    with contextlib.nullcontext() if is_dry_run else files.lock_directory():
        number = asyncio.run(change_cluster())
    if not is_dry_run:
        if files.is_local:
            wait_until_ready(directory)
        print(f"Configuration {number} is in effect")


def print_consent(
    privacy_threshold: Annotated[int, typer.Option(min=1, help="The lowest T that this holder accepts.")],
    profile_path: options.Profile,
) -> None:
    """Accept a lower privacy threshold, also for retained results. The administrator needs the output."""
    import asyncio

    from coded_kmeans.api.config import ClusterConfig, Profile, load_config
    from coded_kmeans.client.connections.configurations import ConsentRequiredError
    from coded_kmeans.client.connections.consent import create_consent
    from coded_kmeans.client.connections.session import open_session

    async def fetch_configuration() -> ClusterConfig:
        with contextlib.closing(open_session(profile, REQUEST_TIMEOUT_SECONDS)) as session:
            with contextlib.suppress(ConsentRequiredError):  # The lower threshold is in effect already.
                await session.confirm_cluster()
            return session.cluster

    profile = load_config(profile_path, Profile)
    sys.stdout.buffer.write(create_consent(profile, asyncio.run(fetch_configuration()), privacy_threshold))
