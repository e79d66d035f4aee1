"""The `plan` command."""

import dataclasses
import math
from typing import Annotated

import typer

from coded_kmeans.cli import options
from coded_kmeans.cli.output import format_value, print_json, print_table
from coded_kmeans.errors import InvalidInputError

DEFAULT_MEGABYTES_PER_SECOND = 193.0
DEFAULT_HOP_MILLISECONDS = 17.5
"""Both were measured on 150 four-core virtual machines."""

_UNITS = {
    "_seconds": ((3600, "h"), (60, "min"), (1, "s")),
    "_bytes": ((2**40, "TiB"), (2**30, "GiB"), (2**20, "MiB"), (2**10, "KiB")),
}

app = typer.Typer()


@app.command("plan")
def plan_job(
    row_count: options.RowCount = options.DEFAULT_ROW_COUNT,
    iteration_count: options.IterationCount = 1,
    worker_count: options.WorkerCount = 24,
    privacy_threshold: options.PrivacyThreshold = 3,
    fault_threshold: options.FaultThreshold = 3,
    holder_count: options.HolderCount = options.DEFAULT_HOLDER_COUNT,
    feature_count: options.FeatureCount = options.DEFAULT_FEATURE_COUNT,
    cluster_count: options.ClusterCount = options.DEFAULT_CLUSTER_COUNT,
    precision_bits: options.PrecisionBits = 16,
    group_size: options.GroupSize = None,
    worker_memory: options.WorkerMemory = None,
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
    from coded_kmeans.coordinator.handlers.uploads import MAXIMUM_UPLOAD_COUNT
    from coded_kmeans.lloyd.limits import MAX_FEATURE_COUNT
    from coded_kmeans.lloyd.parameters import JobParameters
    from coded_kmeans.planning.prediction import NetworkModel, predict_job

    for option, value, maximum in (
        ("--features", feature_count, MAX_FEATURE_COUNT),
        ("--holders", holder_count, MAXIMUM_UPLOAD_COUNT),
    ):
        if value > maximum:
            raise InvalidInputError(f"{option} must be at most {maximum}, got {value}")
    if not math.isfinite(worker_megabytes_per_second + hop_milliseconds):
        raise InvalidInputError("--worker-megabytes-per-second and --hop-milliseconds must be finite")
    group, group_count = choose_groups(worker_count, privacy_threshold, fault_threshold, group_size)
    cluster = ClusterConfig(
        cluster_id="",
        privacy_threshold=privacy_threshold,
        fault_threshold=fault_threshold,
        group_size=group.size,
        group_count=group_count,
        worker_addresses=(),
        coordinator_addresses=(),
        worker_memory_budget_bytes=options.convert_mebibytes(worker_memory) or DEFAULT_MEMORY_BUDGET_BYTES,
    )
    data = options.create_data(0, row_count, holder_count, feature_count, cluster_count)
    parameters = JobParameters(
        cluster_count=cluster_count,
        iteration_count=iteration_count,
        precision_bits=precision_bits,
        lower_bounds=(0.0,) * feature_count,
        upper_bounds=(1.0,) * feature_count,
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
