"""The `plan` command."""

import dataclasses
import math
from typing import Annotated

import typer

from coded_kmeans.cli import options
from coded_kmeans.cli.option_groups import (
    DefaultClusterOptions,
    JobOptions,
    ShapeOptions,
    expand_option_groups,
)
from coded_kmeans.cli.output.formatting import format_value, print_json, print_table
from coded_kmeans.errors import InvalidInputError

MAXIMUM_HOLDER_COUNT = 4096
DEFAULT_MEGABYTES_PER_SECOND = 193.0
DEFAULT_HOP_MILLISECONDS = 17.5
"""Both were measured on 150 four-core virtual machines."""

_UNITS = {
    "_seconds": ((3600, "h"), (60, "min"), (1, "s")),
    "_bytes": ((2**40, "TiB"), (2**30, "GiB"), (2**20, "MiB"), (2**10, "KiB")),
}

app = typer.Typer()


@app.command("plan")
@expand_option_groups
def plan_job(
    shape: ShapeOptions,
    job_options: JobOptions,
    cluster_options: DefaultClusterOptions,
    worker_megabytes_per_second: Annotated[
        float, typer.Option(min=0.001, help="What each worker sends while all send to each other.")
    ] = DEFAULT_MEGABYTES_PER_SECOND,
    hop_milliseconds: Annotated[
        float, typer.Option(min=0.001, help="The duration of one all-to-all exchange of small messages.")
    ] = DEFAULT_HOP_MILLISECONDS,
    as_json: options.AsJson = False,
) -> None:
    """Predict a job's time, traffic, memory and disk. It assumes one machine per worker, and starts nothing."""
    from coded_kmeans.api.config import DEFAULT_MEMORY_BUDGET_BYTES, ClusterConfig
    from coded_kmeans.coding.group import choose_groups
    from coded_kmeans.lloyd.limits import MAX_FEATURE_COUNT
    from coded_kmeans.lloyd.parameters import JobParameters
    from coded_kmeans.planning.prediction import NetworkModel, predict_job

    for option, value, maximum in (
        ("--features", shape.feature_count, MAX_FEATURE_COUNT),
        ("--holders", shape.holder_count, MAXIMUM_HOLDER_COUNT),
    ):
        if value > maximum:
            raise InvalidInputError(f"{option} must be at most {maximum}, got {value}")
    if not math.isfinite(worker_megabytes_per_second + hop_milliseconds):
        raise InvalidInputError("--worker-megabytes-per-second and --hop-milliseconds must be finite")
    group, group_count = choose_groups(
        cluster_options.worker_count,
        cluster_options.privacy_threshold,
        cluster_options.fault_threshold,
        cluster_options.group_size,
    )
    cluster = ClusterConfig(
        cluster_id="",
        privacy_threshold=group.privacy_threshold,
        fault_threshold=group.fault_threshold,
        group_size=group.size,
        group_count=group_count,
        worker_addresses=(),
        coordinator_addresses=(),
        worker_memory_budget_bytes=cluster_options.worker_memory_budget_bytes or DEFAULT_MEMORY_BUDGET_BYTES,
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
    network = NetworkModel(worker_megabytes_per_second * 1e6, hop_milliseconds / 1000)
    prediction = dataclasses.asdict(predict_job(cluster, parameters, data.holder_row_counts, network))
    if as_json:
        print_json(prediction)
    else:
        rows = [(key, value, _format_with_unit(key, value)) for key, value in prediction.items()]
        print_table([("PREDICTION", "VALUE", ""), *rows])


def _format_with_unit(key: str, value: float) -> str:
    """Return `value` in the largest unit that it reaches, if the suffix of `key` has units."""
    for scale, unit in _UNITS.get(key[key.rfind("_") :], ()):
        if value >= scale:
            return f"{format_value(value / scale)} {unit}"
    return ""
