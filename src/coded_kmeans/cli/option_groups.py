"""Lists of options that several commands share. A command declares one as a parameter of its class."""

import functools
import inspect
import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass, fields, is_dataclass
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any, Literal

import typer

from coded_kmeans.errors import InvalidInputError

if TYPE_CHECKING:
    from coded_kmeans.client.sources.source_files import CountedData
    from coded_kmeans.client.synthetic import SyntheticData
    from coded_kmeans.evaluation.local_cluster import LocalClusterOptions

WorkerCount = Annotated[int, typer.Option("--workers", min=1, help="The number of worker processes.")]
PrivacyThreshold = Annotated[
    int, typer.Option("--privacy-threshold", help="T: up to T colluding workers learn nothing.")
]
FaultThreshold = Annotated[int, typer.Option("--fault-threshold", help="S: up to S workers per group may be down.")]


def expand_option_groups(command: Callable[..., None]) -> Callable[..., None]:
    """Present each dataclass parameter of `command` to Typer as one option per field."""
    parameters: list[inspect.Parameter] = []
    group_types: dict[str, Any] = {}
    for name, parameter in inspect.signature(command).parameters.items():
        if is_dataclass(parameter.annotation):
            group_types[name] = parameter.annotation
            parameters += inspect.signature(group_types[name]).parameters.values()
        else:
            parameters.append(parameter.replace(kind=inspect.Parameter.KEYWORD_ONLY))

    @functools.wraps(command)
    def run_command(**arguments: Any) -> None:
        for name, group_type in group_types.items():
            arguments[name] = group_type(**{field.name: arguments.pop(field.name) for field in fields(group_type)})
        command(**arguments)

    run_command.__signature__ = inspect.Signature(parameters)  # type: ignore[attr-defined]
    run_command.__annotations__ = {parameter.name: parameter.annotation for parameter in parameters}
    return run_command


@dataclass(kw_only=True)
class InputOptions:
    record_count: Annotated[
        int | None,
        typer.Option(min=0, help="The source query's count, which all paths together must have, as in a manifest."),
    ] = None
    decimal_separator: Annotated[
        Literal["point", "comma"] | None,
        typer.Option(help="Of CSV files, which may then have thousands separators. Default: the one that they show."),
    ] = None
    allow_totals: Annotated[
        bool, typer.Option("--allow-totals", help="Read CSV lines that look like totals as records.")
    ] = False
    quoting: Annotated[
        Literal["doubled", "backslash", "none"] | None,
        typer.Option(help="How CSV files escape a quote in a quoted field. With none, quotes are ordinary text."),
    ] = None

    def describe_files(self, paths: Sequence[Path]) -> "CountedData":
        from coded_kmeans.client.sources.source_files import CountedData, CsvFiles

        files = CsvFiles(
            paths, decimal_separator=self.decimal_separator, allow_totals=self.allow_totals, quoting=self.quoting
        )
        return CountedData(files, self.record_count)


@dataclass(kw_only=True)
class ShapeOptions:
    row_count: Annotated[int, typer.Option("--rows", min=1, help="Rows of all holders together.")] = 100_000
    holder_count: Annotated[int, typer.Option("--holders", min=1, help="At most one per row is used.")] = 40
    feature_count: Annotated[int, typer.Option("--features", min=1)] = 32
    cluster_count: Annotated[int, typer.Option("--clusters", min=1)] = 64

    def create_seeded_data(self, seed: int) -> "SyntheticData":
        from coded_kmeans.client.synthetic import SyntheticData

        holder_count = min(self.holder_count, self.row_count)
        return SyntheticData(seed, self.row_count, holder_count, self.feature_count, self.cluster_count)


@dataclass(kw_only=True)
class DataOptions(ShapeOptions):
    seed: Annotated[int, typer.Option("--seed", min=0, help="The seed of the pseudorandom data.")] = 0

    def create_data(self) -> "SyntheticData":
        return self.create_seeded_data(self.seed)


@dataclass(kw_only=True)
class JobOptions:
    iteration_count: Annotated[int, typer.Option("--iterations", min=1)] = 1
    precision_bits: Annotated[int, typer.Option("--precision-bits", min=1)] = 16


@dataclass(kw_only=True)
class GroupOptions:
    privacy_threshold: PrivacyThreshold
    group_size: Annotated[
        int | None,
        typer.Option(
            "--group-size", help="Workers per group. Default: the fastest size with room for surplus answers."
        ),
    ] = None
    worker_memory_mebibytes: Annotated[
        int | None,
        typer.Option(
            "--worker-memory", metavar="MIB", min=1, help="Each worker's memory budget. It sets the batch size."
        ),
    ] = None
    mask_storage_gibibytes: Annotated[
        float | None,
        typer.Option(
            "--mask-storage",
            metavar="GIB",
            min=0,
            max=2**20,
            help="Each worker's disk budget for masks. Default: half of its free disk.",
        ),
    ] = None
    compact_masks: Annotated[
        bool, typer.Option("--compact-masks", help="Store masks in a third of the space, for more traffic.")
    ] = False

    @property
    def mask_storage_bytes(self) -> int | None:
        if self.mask_storage_gibibytes is not None and math.isnan(self.mask_storage_gibibytes):
            raise InvalidInputError("--mask-storage must be a number, got nan")
        return None if self.mask_storage_gibibytes is None else round(self.mask_storage_gibibytes * 2**30)

    @property
    def worker_memory_budget_bytes(self) -> int | None:
        return None if self.worker_memory_mebibytes is None else self.worker_memory_mebibytes * 2**20


@dataclass(kw_only=True)
class ClusterOptions(GroupOptions):
    fault_threshold: FaultThreshold
    worker_count: WorkerCount

    def create_local_options(self) -> "LocalClusterOptions":
        from coded_kmeans.evaluation.local_cluster import LocalClusterOptions

        return LocalClusterOptions(
            self.worker_count,
            self.privacy_threshold,
            self.fault_threshold,
            self.group_size,
            self.worker_memory_budget_bytes,
            self.mask_storage_bytes,
            self.compact_masks,
        )


@dataclass(kw_only=True)
class DefaultClusterOptions(ClusterOptions):
    worker_count: WorkerCount = 24
    privacy_threshold: PrivacyThreshold = 3
    fault_threshold: FaultThreshold = 3
