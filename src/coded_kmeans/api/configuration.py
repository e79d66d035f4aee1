"""The parameters of `cluster.toml` that stored shares depend on (journal/stored-configuration.md)."""

from collections.abc import Sequence
from typing import Self

import msgspec
from msgspec.structs import replace

from coded_kmeans.api.config import ClusterConfig
from coded_kmeans.errors import InvalidInputError

RESTORE_HINT = "stored shares depend on these values, so undo the edit; `cluster reconfigure` changes them"


class ConfigurationError(InvalidInputError):
    """A configuration file contradicts the stored configuration."""


class Configuration(msgspec.Struct, frozen=True, kw_only=True):
    """It fixes the degree and the evaluation points of every sharing, and each worker's initial group and position."""

    number: int = 0
    """0 for the configuration of `cluster init`."""
    cluster_id: str
    privacy_threshold: int
    fault_threshold: int
    group_size: int
    group_count: int
    worker_count: int
    """Spares and retired workers included."""
    shape_number: int = 0
    signature: str = ""

    @classmethod
    def create(cls, cluster: ClusterConfig) -> Self:
        return cls(
            number=cluster.configuration_number,
            cluster_id=cluster.cluster_id,
            privacy_threshold=cluster.privacy_threshold,
            fault_threshold=cluster.fault_threshold,
            group_size=cluster.group_size,
            group_count=cluster.group_count,
            worker_count=len(cluster.worker_addresses),
            shape_number=cluster.shape_number,
            signature=cluster.signature,
        )

    @classmethod
    def create_predecessor(cls, cluster: ClusterConfig, other: "Configuration | None") -> Self:
        """Return what `other` must be to be the configuration of `cluster` or an earlier one. None means number 0."""
        if other is None or other.number == 0:
            worker_count = len(cluster.worker_addresses) - cluster.added_worker_count
            return replace(cls.create(cluster.select_shape(0)), number=0, worker_count=worker_count, signature="")
        if other.number >= cluster.configuration_number:
            return cls.create(cluster)
        unknown_fields = {"number": other.number, "worker_count": other.worker_count, "signature": other.signature}
        return replace(cls.create(cluster.select_shape(other.shape_number)), **unknown_fields)

    def check_predecessor(self, source: str, cluster: ClusterConfig, cluster_source: str) -> None:
        """Raise ConfigurationError unless this configuration, from `source`, is that of `cluster` or has led to it."""
        self.create_predecessor(cluster, self).check_stored(cluster_source, [self], source)

    def describe_differences(self, source: str, other: "Configuration", other_source: str) -> str:
        names = {name: name for name in self.__struct_fields__} | {"worker_count": "the number of worker_addresses"}
        return ", ".join(
            f"{label} is {getattr(self, name)!r} in {source} but {getattr(other, name)!r} in {other_source}"
            for name, label in names.items()
            if getattr(self, name) != getattr(other, name)
        )

    def check_stored(self, source: str, candidates: Sequence["Configuration"], stored_source: str) -> None:
        """Raise ConfigurationError unless this configuration, which is from `source`, is one of the `candidates`."""
        if self not in candidates:
            differences = ", or ".join(self.describe_differences(source, each, stored_source) for each in candidates)
            raise ConfigurationError(f"{differences}; {RESTORE_HINT}")
