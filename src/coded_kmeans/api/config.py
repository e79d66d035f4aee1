"""Configuration files. Relative paths in a file are relative to that file's directory."""

from pathlib import Path
from typing import Any, Literal, TypeVar

import msgspec

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.errors import InvalidInputError

DEFAULT_MEMORY_BUDGET_BYTES = 5 * 2**30
BACKLOG_BUDGET_FRACTION = 0.45
"""The part of the budget that a worker which has fallen behind may fill with messages. One whole batch fits in it."""


class Config(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    format_version: Literal[1] = 1


class ClusterConfig(Config, frozen=True, kw_only=True):
    """`cluster.toml`: public, and identical for every process and client."""

    cluster_id: str
    privacy_threshold: int
    fault_threshold: int
    group_size: int
    group_count: int
    """Initially group `g` is workers `g * group_size` to `(g + 1) * group_size - 1`; the rest are spares."""
    worker_addresses: tuple[str, ...]
    coordinator_addresses: tuple[str, ...]
    worker_memory_budget_bytes: int = DEFAULT_MEMORY_BUDGET_BYTES
    """Memory for the attempts that one worker runs at a time. It sets the batch size of new jobs."""
    worker_operators: tuple[str, ...] = ()
    """The operator of each worker. None may have more than T workers in a group. Empty for a single machine."""

    @property
    def group(self) -> GroupParameters:
        """The parameters of a new job. Those of an existing job come from `JobRecord.get_layout`."""
        return self.get_group(surplus_count=0).add_surplus()

    def get_group(self, surplus_count: int) -> GroupParameters:
        return GroupParameters(self.group_size, self.privacy_threshold, self.fault_threshold, surplus_count)


class Profile(Config, frozen=True, kw_only=True):
    """A client's profile: the cluster and the credentials to reach it with."""

    cluster: Path
    ca_certificate: Path
    certificate: Path
    private_key: Path


class ServiceConfig(Profile, frozen=True, kw_only=True):
    index: int
    listen_address: str
    monitoring_address: str | None = None
    """`host:port` of `/metrics` and `/health`. None disables them."""


class WorkerConfig(ServiceConfig, frozen=True, kw_only=True):
    data_directory: Path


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


ConfigType = TypeVar("ConfigType", bound=Config)


def load_config(path: Path, config_type: type[ConfigType]) -> ConfigType:
    def resolve_path(_: type, value: Any) -> Path:
        return path.absolute().parent / str(value)

    try:
        return msgspec.toml.decode(path.read_text(encoding="utf-8-sig"), type=config_type, dec_hook=resolve_path)
    except (OSError, UnicodeDecodeError, msgspec.DecodeError) as error:
        raise InvalidInputError(f"{path}: {error}") from error
