"""Configuration files. Relative paths in a file are relative to that file's directory."""

import logging
import unicodedata
from collections import Counter
from collections.abc import Callable, Sequence
from dataclasses import replace
from pathlib import Path
from typing import Annotated, Any, Literal, Self, TypeVar

import msgspec

from coded_kmeans.api.holder_minimums import HolderCount, HolderMinimums, ReleaseSize
from coded_kmeans.api.outcome_consent import Epsilon, OutcomeConsent
from coded_kmeans.api.shapes import Shape
from coded_kmeans.api.sites import Site
from coded_kmeans.coding.group import GroupParameters, choose_groups
from coded_kmeans.errors import InvalidInputError
from coded_kmeans.net.addresses import create_local_route, parse_address
from coded_kmeans.net.interface import MAXIMUM_LANE

DEFAULT_MEMORY_BUDGET_BYTES = 5 * 2**30
NEGLIGIBLE_MEMORY_BYTES = 16 * 2**20
"""Less than the interpreter needs. Smaller batches would save nothing, and cost more attempts."""
RECONFIGURATION_FIELDS = (
    "configuration_number",
    "shape_number",
    "shapes",
    "target_shape",
    "added_worker_count",
    "leaving_workers",
    "retired_workers",
    "retired_coordinators",
    "signature",
)
"""The fields of `ClusterConfig` that only `cluster reconfigure` writes."""

logger = logging.getLogger(__name__)


class Config(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    format_version: Literal[1] = 1

    def validate(self) -> None:
        """Raise InvalidInputError for a value that its type allows but the system does not."""


def normalize_operator(operator: str) -> str:
    """Return the same name for all spellings that differ only in case, spacing or Unicode form."""
    return " ".join(unicodedata.normalize("NFKC", operator).casefold().split())


class ClusterConfig(Config, frozen=True, kw_only=True):
    """`cluster.toml`: public, and identical for every process and client."""

    cluster_id: str
    privacy_threshold: int
    fault_threshold: int
    group_size: int
    group_count: int
    """In shape 0, group `g` starts as workers `g * group_size` to `(g + 1) * group_size - 1`; the rest are spares."""
    worker_addresses: tuple[str, ...]
    coordinator_addresses: tuple[str, ...]
    worker_memory_budget_bytes: int = DEFAULT_MEMORY_BUDGET_BYTES
    """Memory for the attempts that one worker runs at a time. It sets the batch size of new jobs."""
    worker_memory_fraction: Annotated[float, msgspec.Meta(gt=0, le=1)] | None = None
    """A worker raises its budget to this part of its share of its host's memory. A group uses its members' lowest."""
    worker_operators: tuple[str, ...] = ()
    """The operator of each worker. None may have more than T workers in a group. Empty for a single machine."""
    mask_storage_bytes: Annotated[int, msgspec.Meta(ge=0)] | None = None
    """Each worker's disk budget for masks. None: half of its free disk."""
    compact_masks: bool = False
    """Stores masks in a third of the space, for 14% more traffic after the cutoff and 7% more before it. Off because
    the default form is faster wherever it fits. Turn it on if `plan` predicts a shorter job (journal/stored-masks.md).
    """
    sites: tuple[Site, ...] = ()
    """Empty for a single machine, and for a cluster that a release before 0.5.0 created. No share depends on them."""
    configuration_number: int = 0
    """Increases with each change by `cluster reconfigure`, which also writes all further fields."""
    shape_number: int = 0
    """That of the shape which the thresholds, `group_size` and `group_count` describe."""
    shapes: tuple[Shape, ...] = ()
    """Every shape that has been in effect, oldest first. Empty until a configuration has a target."""
    target_shape: Shape | None = None
    """The shape that the retained results are being transferred to. No job is created or retried meanwhile."""
    added_worker_count: int = 0
    """The last entries of `worker_addresses` that `cluster init` did not write."""
    leaving_workers: tuple[int, ...] = ()
    """Those that a later configuration may retire. They replace no member."""
    retired_workers: tuple[int, ...] = ()
    retired_coordinators: tuple[int, ...] = ()
    """A retired process keeps its index and its entry in the addresses, which another process may use."""
    signature: str = ""
    """Of the cluster's CA, in hexadecimal. Empty in configuration 0."""

    @property
    def shape(self) -> Shape:
        if self.shapes:
            return self._find_shape(self.shape_number)
        size = self.group_size
        groups = tuple(tuple(range(index * size, (index + 1) * size)) for index in range(self.group_count))
        return Shape(
            number=0, privacy_threshold=self.privacy_threshold, fault_threshold=self.fault_threshold, groups=groups
        )

    @property
    def is_shape_replaced(self) -> bool:
        """Whether `select_shape` has returned this cluster for a shape before the one in effect."""
        return bool(self.shapes) and self.shape_number < self.shapes[-1].number

    def _find_shape(self, configuration_number: int) -> Shape:
        if self.target_shape and self.target_shape.number == configuration_number:
            return self.target_shape
        return next(each for each in reversed(self.shapes) if each.number <= configuration_number)

    def select_shape(self, configuration_number: int) -> Self:
        """Return this cluster with the thresholds and groups of a job of that configuration, or of that shape."""
        if not self.shapes or (shape := self._find_shape(configuration_number)).number == self.shape_number:
            return self
        return msgspec.structs.replace(
            self,
            shape_number=shape.number,
            privacy_threshold=shape.privacy_threshold,
            fault_threshold=shape.fault_threshold,
            group_size=shape.group_size,
            group_count=shape.group_count,
        )

    def create_successor(self, **changes: Any) -> Self:
        """Return the next configuration, without a signature."""
        number = self.configuration_number + 1
        return msgspec.structs.replace(self, configuration_number=number, signature="", **changes)

    def add_target(
        self,
        privacy_threshold: int,
        fault_threshold: int,
        groups: Sequence[Sequence[int]],
        replaced_workers: Sequence[int] = (),
    ) -> Self:
        """Return the next configuration, which transfers the retained results to this shape."""
        target = Shape(
            number=self.configuration_number + 1,
            privacy_threshold=privacy_threshold,
            fault_threshold=fault_threshold,
            groups=tuple(map(tuple, groups)),
            replaced_workers=tuple(replaced_workers),
        )
        return self.set_target(target)

    def set_target(self, target: Shape) -> Self:
        """As `add_target`. `target.number` must be that of the result."""
        return self.create_successor(shapes=self.shapes or (self.shape,), target_shape=target)

    def apply_target(self) -> Self:
        """Return the next configuration, in which `target_shape` is in effect."""
        assert self.target_shape is not None
        target = self.target_shape
        return self.create_successor(shapes=(*self.shapes, target), target_shape=None).select_shape(target.number)

    @property
    def worker_indexes(self) -> list[int]:
        """Of the workers that are not retired."""
        return sorted(set(range(len(self.worker_addresses))).difference(self.retired_workers))

    @property
    def coordinator_indexes(self) -> list[int]:
        """Of the coordinators that are not retired."""
        return sorted(set(range(len(self.coordinator_addresses))).difference(self.retired_coordinators))

    @property
    def group(self) -> GroupParameters:
        """The parameters of a new job. Those of an existing job come from `JobRecord.get_layout`."""
        return GroupParameters(self.group_size, self.privacy_threshold, self.fault_threshold).add_surplus()

    @property
    def batch_budget_bytes(self) -> int:
        """The budget that sizes and admits batches. With E = 0, a tiny one covers only one of the two computations."""
        budget_bytes = self.worker_memory_budget_bytes
        if self.group.surplus_count:
            return budget_bytes
        return max(budget_bytes, min(2 * budget_bytes, NEGLIGIBLE_MEMORY_BYTES))

    def raise_memory_budget(self, budget_bytes: int) -> Self:
        """Return this configuration with a `worker_memory_budget_bytes` of at least `budget_bytes`."""
        budget_bytes = max(budget_bytes, self.worker_memory_budget_bytes)
        return msgspec.structs.replace(self, worker_memory_budget_bytes=budget_bytes)

    def get_group(self, surplus_count: int) -> GroupParameters:
        """Return the parameters of a job. Every accepted `surplus_count` leaves T random pads and at least one slot."""
        group = self.group
        if not 0 <= surplus_count <= group.surplus_count:
            raise InvalidInputError(
                f"the job has surplus_count {surplus_count}, but the cluster file allows 0 to {group.surplus_count}"
            )
        return replace(group, surplus_count=surplus_count)

    def find_site(self, address: str) -> Site | None:
        host = parse_address(address)[0]
        return next((site for site in self.sites if any(each.address == host for each in site.hosts)), None)

    def create_routes(self, addresses: Sequence[str], index: int, listen_address: str) -> dict[str, str]:
        """Return the routes of the process at `addresses[index]` to its own host and to the others of its site."""
        if not 0 <= index < len(addresses):
            raise InvalidInputError(f"the process has index {index}, but the cluster file lists only {len(addresses)}")
        site = self.find_site(own_address := addresses[index])
        return (site.private_routes if site else {}) | create_local_route(own_address, listen_address)

    def create_mask_budget(self, worker_index: int) -> Callable[[int], int]:
        """Return a worker's budget for masks as a function of its free disk. Workers of one host share the default."""
        hosts = {each: self.worker_addresses[each].rpartition(":")[0] for each in {worker_index, *self.worker_indexes}}
        divisor, limit = 2 * list(hosts.values()).count(hosts[worker_index]), self.mask_storage_bytes
        return lambda free_bytes: free_bytes // divisor if limit is None else min(limit, free_bytes * 9 // 10)

    def validate(self) -> None:
        if self.group_count < 1 or self.worker_memory_budget_bytes < 1:
            raise InvalidInputError(
                "group_count and worker_memory_budget_bytes must be at least 1, "
                f"got {self.group_count} and {self.worker_memory_budget_bytes}"
            )
        worker_count = len(self.worker_addresses)
        addresses = [self.worker_addresses[index] for index in self.worker_indexes]
        addresses += [self.coordinator_addresses[index] for index in self.coordinator_indexes]
        choose_groups(worker_count, self.privacy_threshold, self.fault_threshold, self.group_size)
        if worker_count < self.group_count * self.group_size:
            raise InvalidInputError(
                f"group_count {self.group_count} and group_size {self.group_size} need "
                f"{self.group_count * self.group_size} worker_addresses, got {worker_count}"
            )
        if not self.coordinator_indexes:
            raise InvalidInputError("coordinator_addresses must not be empty")
        for address, count in Counter(addresses).items():
            parse_address(address)
            if count > 1:
                raise InvalidInputError(f"address {address!r} belongs to {count} processes")
        for host, count in Counter(host.address for site in self.sites for host in site.hosts).items():
            if count > 1:
                raise InvalidInputError(f"host {host!r} is listed {count} times in sites")
        if len(self.worker_operators) not in (0, worker_count):
            raise InvalidInputError(
                f"worker_operators must have 0 or {worker_count} entries, got {len(self.worker_operators)}"
            )
        for members in self.shape.groups:
            # A file of release 0.2.0 may spell one operator in two ways. It must load, for the replacement of a worker.
            self.check_members(members, normalize=str)
        if target := self.target_shape:
            choose_groups(worker_count, target.privacy_threshold, target.fault_threshold, target.group_size)
            for members in target.groups:
                self.select_shape(target.number).check_members(members)

    def check_members(
        self, worker_indexes: Sequence[int], normalize: Callable[[str], str] = normalize_operator
    ) -> None:
        """Raise InvalidInputError if `worker_indexes` gives a worker 2 shares or an operator more than T."""
        if not len(set(worker_indexes)) == len(worker_indexes) == self.group_size:
            raise InvalidInputError(f"a group must have {self.group_size} distinct workers, got {list(worker_indexes)}")
        if unknown_indexes := [index for index in worker_indexes if not 0 <= index < len(self.worker_addresses)]:
            raise InvalidInputError(
                f"the cluster uses workers {unknown_indexes}, but the cluster file lists only "
                f"{len(self.worker_addresses)} workers; update that file"
            )
        if self.worker_operators:
            operators = (normalize(self.worker_operators[index]) for index in worker_indexes)
            [(operator, count)] = Counter(operators).most_common(1)
            if count > self.privacy_threshold:
                raise InvalidInputError(
                    f"operator {operator!r} has {count} workers of one group, "
                    f"more than privacy_threshold {self.privacy_threshold}"
                )


class Credentials(Config, frozen=True, kw_only=True):
    """The cluster, and the credentials to reach it with."""

    cluster: Path
    ca_certificate: Path
    certificate: Path
    private_key: Path


class Profile(Credentials, frozen=True, kw_only=True):
    """A client's profile. A holder's rows take part in no job that is below the minimums."""

    minimum_holder_count: HolderCount | None = None
    minimum_release_size: ReleaseSize | None = None
    allowed_outcome_names: tuple[str, ...] | None = None
    """The holder uploads to no job that has another outcome."""
    maximum_statistics_epsilon: Epsilon | None = None
    site: str | None = None
    """The site in whose network the client runs. It then connects to that site's private addresses."""

    def create_routes(self, cluster: ClusterConfig) -> dict[str, str]:
        if self.site is None:
            return {}
        routes = {normalize_operator(site.name): site.private_routes for site in cluster.sites}
        if (name := normalize_operator(self.site)) in routes:
            return routes[name]
        if not cluster.configuration_number:
            raise InvalidInputError(f"site {self.site!r} of the profile is not in {self.cluster}: it has {[*routes]}")
        logger.warning(  # A reconfiguration may have retired or renamed it.
            "site %r of the profile is not in configuration %d, which has %s; using the public addresses",
            *(self.site, cluster.configuration_number, [*routes]),
        )
        return {}

    @property
    def minimums(self) -> HolderMinimums:
        return HolderMinimums(self.minimum_holder_count or 1, self.minimum_release_size or 1)

    @property
    def outcome_consent(self) -> OutcomeConsent:
        return OutcomeConsent(self.allowed_outcome_names or (), self.maximum_statistics_epsilon)


class ServiceConfig(Credentials, frozen=True, kw_only=True):
    index: int
    listen_address: str
    monitoring_address: str | None = None
    """`host:port` of `/metrics` and `/health`. None disables them."""


class WorkerConfig(ServiceConfig, frozen=True, kw_only=True):
    data_directory: Path
    engine_count: Annotated[int, msgspec.Meta(ge=0, le=MAXIMUM_LANE)] | None = None
    """The processes that run large attempts. None: as many as the worker's cores and memory allow."""

    def create_routes(self, cluster: ClusterConfig) -> dict[str, str]:
        return cluster.create_routes(cluster.worker_addresses, self.index, self.listen_address)


class CoordinatorConfig(ServiceConfig, frozen=True, kw_only=True):
    data_directory: Path
    """Holds `metadata.sqlite` when `etcd_endpoints` is empty."""
    etcd_endpoints: tuple[str, ...] = ()
    """`host:port` of each etcd member."""
    etcd_ca_certificate: Path | None = None
    """etcd has its own CA, which issues certificates only to members and coordinators."""
    etcd_certificate: Path | None = None
    etcd_private_key: Path | None = None
    retention_seconds: int | None = None
    """Finished jobs are deleted this long after they ended. None keeps them."""
    confirmed_group_size: int | None = None
    """The `group_size` under release 0.4.0 or earlier, if no worker's shares prove it at the upgrade."""

    def create_routes(self, cluster: ClusterConfig) -> dict[str, str]:
        return cluster.create_routes(cluster.coordinator_addresses, self.index, self.listen_address)


ConfigType = TypeVar("ConfigType", bound=Config)


def load_config(path: Path, config_type: type[ConfigType]) -> ConfigType:
    config = parse_config(path, config_type)
    validate_config(path, config)
    return config


def parse_config(path: Path, config_type: type[ConfigType]) -> ConfigType:
    def resolve_path(_: type, value: Any) -> Path:
        return path.absolute().parent / str(value)

    try:
        return msgspec.toml.decode(path.read_text(encoding="utf-8-sig"), type=config_type, dec_hook=resolve_path)
    except (OSError, UnicodeDecodeError, msgspec.DecodeError) as error:
        raise InvalidInputError(f"{path}: {error}") from error


def validate_config(path: Path, config: Config) -> None:
    try:
        config.validate()
    except InvalidInputError as error:
        raise InvalidInputError(f"{path}: {error}") from error
