"""The `plan` command."""

import dataclasses
import math
import sys
from collections.abc import Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from coded_kmeans.cli import options
from coded_kmeans.cli.option_groups import (
    DefaultClusterOptions,
    GroupOptions,
    JobOptions,
    PrivacyThreshold,
    ShapeOptions,
    WorkerCount,
    expand_option_groups,
)
from coded_kmeans.cli.output.formatting import format_value, print_json, print_table
from coded_kmeans.errors import InvalidInputError
from coded_kmeans.net.interface import MAXIMUM_LANE

if TYPE_CHECKING:
    from coded_kmeans.planning.sites import SitePrediction
    from coded_kmeans.planning.timing import Machine

MAXIMUM_HOLDER_COUNT = 4096

_UNITS = {
    "_seconds": ((3600, "h"), (60, "min"), (1, "s")),
    "_bytes": ((2**40, "TiB"), (2**30, "GiB"), (2**20, "MiB"), (2**10, "KiB")),
}

app = typer.Typer()


@dataclasses.dataclass(kw_only=True)
class PlannedClusterOptions(GroupOptions):
    worker_count: WorkerCount = DefaultClusterOptions.worker_count
    privacy_threshold: PrivacyThreshold = DefaultClusterOptions.privacy_threshold
    fault_threshold: Annotated[
        int | None,
        typer.Option(
            help=f"S: up to S workers per group may be down. Default: {DefaultClusterOptions.fault_threshold}, "
            "or with --inventory the largest site plus 5%."
        ),
    ] = None


@dataclasses.dataclass(kw_only=True)
class MachineOptions:
    """The defaults describe four-core virtual machines in a group of 150 (journal/cost-model.md)."""

    worker_megabytes_per_second: Annotated[
        float, typer.Option(min=0.001, max=1e6, help="What each worker sends while all send to each other.")
    ] = 217.0
    hop_milliseconds: Annotated[
        float, typer.Option(min=0.001, max=1e6, help="The duration of one all-to-all exchange of small messages.")
    ] = 20.0
    worker_cores: Annotated[float, typer.Option(min=0.001, max=1e6, help="The cores of one worker.")] = 4.0
    engines: Annotated[
        int | None, typer.Option(min=0, max=MAXIMUM_LANE, help="Of one worker. Default: by its cores and its budget.")
    ] = None
    worker_core_seconds_per_gigabyte: Annotated[
        float, typer.Option(min=0, max=1e6, help="The worker's CPU time per GB that it sends.")
    ] = 4.1
    network_core_seconds_per_gigabyte: Annotated[
        float, typer.Option(min=0, max=1e6, help="The host's further CPU time per GB, such as that of a tunnel.")
    ] = 6.75
    loop_seconds_per_gigabyte: Annotated[
        float, typer.Option(min=0, max=1e6, help="The part of the worker's time per GB that its event loops use.")
    ] = 3.0
    loop_microseconds_per_frame: Annotated[
        float, typer.Option(min=0, max=1e6, help="The event loop's further CPU time per frame that it sends.")
    ] = 450.0

    def create_machine(self, budget_bytes: int) -> "Machine":
        from coded_kmeans.planning.engines import choose_engine_count
        from coded_kmeans.planning.timing import Machine

        for name, value in dataclasses.asdict(self).items():
            if value is not None and math.isnan(value):
                raise InvalidInputError(f"--{name.replace('_', '-')} must be a number, got nan")
        return Machine(
            bytes_per_second=self.worker_megabytes_per_second * 1e6,
            hop_seconds=self.hop_milliseconds / 1000,
            core_count=self.worker_cores,
            worker_core_seconds_per_byte=self.worker_core_seconds_per_gigabyte / 1e9,
            network_core_seconds_per_byte=self.network_core_seconds_per_gigabyte / 1e9,
            loop_seconds_per_byte=self.loop_seconds_per_gigabyte / 1e9,
            loop_seconds_per_frame=self.loop_microseconds_per_frame / 1e6,
            lane_count=choose_engine_count(self.worker_cores, budget_bytes) if self.engines is None else self.engines,
        )


@app.command("plan")
@expand_option_groups
def plan_job(
    context: typer.Context,
    shape: ShapeOptions,
    job_options: JobOptions,
    cluster_options: PlannedClusterOptions,
    machine_options: MachineOptions,
    paused_count: Annotated[
        int | None, typer.Option("--paused-workers", min=0, help="How many are paused, in rotation. Default: 5%.")
    ] = None,
    operator_count: Annotated[
        int | None, typer.Option("--operators", min=1, help="They run equal parts. Default: one per worker.")
    ] = None,
    inventory_file: Annotated[
        Path | None, typer.Option("--inventory", help="Take the workers and sites from this file, as `cluster init`.")
    ] = None,
    window_hours: Annotated[
        float, typer.Option(min=1e-6, max=1e6, help="With --inventory: the time for which uplinks are sized.")
    ] = 4.0,
    as_json: options.AsJson = False,
) -> None:
    """Predict a job's time, traffic, memory and disk. It assumes one machine per worker, and starts nothing."""
    from coded_kmeans.api.config import DEFAULT_MEMORY_BUDGET_BYTES, ClusterConfig, load_config
    from coded_kmeans.cluster.assignment import assign_workers
    from coded_kmeans.cluster.inventory import Inventory
    from coded_kmeans.coding.group import choose_groups
    from coded_kmeans.lloyd.limits import MAX_FEATURE_COUNT
    from coded_kmeans.lloyd.parameters import JobParameters
    from coded_kmeans.planning.prediction import create_pauses, predict_job
    from coded_kmeans.planning.sites import find_uplink_rate, limit_machine, predict_sites
    from coded_kmeans.planning.workload import Workload

    for option, value, maximum in (
        ("--features", shape.feature_count, MAX_FEATURE_COUNT),
        ("--holders", shape.holder_count, MAXIMUM_HOLDER_COUNT),
    ):
        if value > maximum:
            raise InvalidInputError(f"{option} must be at most {maximum}, got {value}")
    budget_bytes = cluster_options.worker_memory_budget_bytes or DEFAULT_MEMORY_BUDGET_BYTES
    machine = machine_options.create_machine(budget_bytes)
    if math.isnan(window_hours):
        raise InvalidInputError("--window-hours must be a number, got nan")
    privacy_threshold, group_size = cluster_options.privacy_threshold, cluster_options.group_size
    fault_threshold = cluster_options.fault_threshold
    if inventory_file is None:
        if _is_passed(context, "window_hours"):
            raise InvalidInputError("--window-hours needs --inventory")
        fault_threshold = DefaultClusterOptions.fault_threshold if fault_threshold is None else fault_threshold
        group, group_count = choose_groups(cluster_options.worker_count, privacy_threshold, fault_threshold, group_size)
        loads, warnings = [], []
    elif _is_passed(context, "worker_count") or operator_count:
        raise InvalidInputError("--inventory replaces --workers and --operators")
    else:
        assignment = assign_workers(
            load_config(inventory_file, Inventory), privacy_threshold, fault_threshold, group_size
        )
        group, group_count = assignment.group, len(assignment.groups)
        loads, warnings = assignment.list_site_loads(), assignment.describe_site_risks()
        operator_count = len({worker.host.operator_name for members in assignment.groups for worker in members})
    cluster = ClusterConfig(
        cluster_id="",
        privacy_threshold=group.privacy_threshold,
        fault_threshold=group.fault_threshold,
        group_size=group.size,
        group_count=group_count,
        worker_addresses=(),
        coordinator_addresses=(),
        worker_memory_budget_bytes=budget_bytes,
        mask_storage_bytes=cluster_options.mask_storage_bytes,
        compact_masks=cluster_options.compact_masks,
    )
    data = shape.create_seeded_data(0)
    parameters = JobParameters(
        cluster_count=shape.cluster_count,
        iteration_count=job_options.iteration_count,
        precision_bits=job_options.precision_bits,
        lower_bounds=(0.0,) * shape.feature_count,
        upper_bounds=(1.0,) * shape.feature_count,
    )
    workload = Workload(
        cluster, parameters, data.holder_row_counts, machine.lane_count, find_uplink_rate(loads, group.size)
    )
    slack = group.fault_threshold - math.ceil(create_pauses(cluster, paused_count).paused_count / group_count)
    limited_machine = limit_machine(machine, loads, group.size, slack)
    prediction = dataclasses.asdict(predict_job(workload, limited_machine, paused_count, operator_count))
    sites = predict_sites(workload, machine, loads, paused_count, 3600 * window_hours) if loads else []
    if sites:
        prediction = {"fault_threshold": group.fault_threshold, **prediction}
        warnings += _describe_window_misses(sites, window_hours)
    if as_json:
        print_json(prediction | ({"sites": sites} if sites else {}))
    else:
        rows = [(key, value, _format_with_unit(key, value)) for key, value in prediction.items()]
        print_table([("PREDICTION", "VALUE", ""), *rows])
        if sites:
            _print_sites(sites)
    for warning in warnings:
        print(f"warning: {warning}", file=sys.stderr)


def _is_passed(context: typer.Context, name: str) -> bool:
    source = context.get_parameter_source(name)
    return source is not None and source.name != "DEFAULT"


def _print_sites(sites: Sequence["SitePrediction"]) -> None:
    rows = [
        (
            site.name,
            site.workers_per_group,
            _format_with_unit("_bytes", site.uplink_bytes) or site.uplink_bytes,
            _format_outage(site.outage_job_seconds),
            _format_outage(site.masked_outage_job_seconds),
            site.uplink_megabits_per_second,
            site.required_megabits_per_second,
            site.outage_required_megabits_per_second,
            site.masked_required_megabits_per_second,
        )
        for site in sites
    ]
    print()
    header = "SITE", "WORKERS PER GROUP", "SENT", "JOB WITHOUT IT", "WITH MASKS", "UPLINK Mbit/s", "REQUIRED"
    print_table([(*header, "WITH A SITE DOWN", "AND MASKS"), *rows])


def _format_outage(seconds: float | None) -> str | float:
    return "stops" if seconds is None else _format_with_unit("_seconds", seconds) or seconds


def _describe_window_misses(sites: Sequence["SitePrediction"], window_hours: float) -> list[str]:
    """Compare each uplink with those that the window needs without and with stored masks."""
    goal = f"a window of {window_hours:g} hours with paused workers"
    if can_lose_site := any(site.outage_job_seconds for site in sites):
        goal += " and a site down"
    rates = [
        site.outage_required_megabits_per_second if can_lose_site else site.required_megabits_per_second
        for site in sites
    ]
    if rates[0] is None and sites[0].masked_required_megabits_per_second is None:
        return [f"no uplink suffices for {goal}, even with stored masks; use more or faster workers"]
    misses = []
    if rates[0] is None:
        largest_rate = format_value(max(site.masked_required_megabits_per_second or 0 for site in sites))
        misses.append(f"no uplink suffices for {goal} without stored masks; with them, {largest_rate} Mbit/s do")
    for site, rate in zip(sites, rates, strict=True):
        masked_rate = site.masked_required_megabits_per_second
        if (site.uplink_megabits_per_second or math.inf) < (rate or masked_rate or 0):
            masked_text = f"{format_value(masked_rate)} Mbit/s with stored masks"
            text = f"{format_value(rate)} Mbit/s, or {masked_text}," if rate else masked_text
            misses.append(
                f"site {site.name!r} needs an uplink of {text} for {goal}, "
                f"and has {format_value(site.uplink_megabits_per_second)}"
            )
    return misses


def _format_with_unit(key: str, value: float) -> str:
    """Return `value` in the largest unit that it reaches, if the suffix of `key` has units."""
    for scale, unit in _UNITS.get(key[key.rfind("_") :], ()):
        if value >= scale:
            return f"{format_value(value / scale)} {unit}"
    return ""
