"""The part of `ClusterConfig` that the cluster's CA signs, and its encoding (journal/reconfiguration.md).

A signed configuration is in effect for every process that sees it, whoever has carried it. It includes the earlier
shapes, so a process that has missed several needs only the latest.
"""

from pathlib import Path

import msgspec

from coded_kmeans.api.config import RECONFIGURATION_FIELDS, ClusterConfig
from coded_kmeans.api.configuration import Configuration, ConfigurationError

SIGNED_FIELDS = (
    *("cluster_id", "privacy_threshold", "fault_threshold", "group_size", "group_count"),
    *("worker_addresses", "coordinator_addresses", "worker_operators", "sites"),
    *RECONFIGURATION_FIELDS,
)
"""The memory and mask settings remain those of each host's own file."""
SIGNATURE_CONTEXT = b"coded-kmeans configuration\n"
"""No certificate starts with these bytes, so the CA's signature of one is never valid for the other."""


def encode_configuration(cluster: ClusterConfig) -> bytes:
    """Return canonical JSON, or no bytes for configuration 0. Fields at their defaults are omitted."""
    if not cluster.configuration_number:
        return b""
    fields = {name: getattr(cluster, name) for name in SIGNED_FIELDS}
    fields = {name: value for name, value in fields.items() if value or name not in RECONFIGURATION_FIELDS}
    return msgspec.json.encode(fields, order="sorted")


def copy_signed_fields(source: ClusterConfig, cluster: ClusterConfig) -> ClusterConfig:
    """Return `cluster` with the configuration of `source`."""
    return msgspec.structs.replace(cluster, **{name: getattr(source, name) for name in SIGNED_FIELDS})


def decode_configuration(data: bytes) -> ClusterConfig:
    """The result is not verified."""
    try:
        return msgspec.json.decode(data, type=ClusterConfig)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise ConfigurationError(f"a signed configuration is malformed: {error!s:.200}") from None


def create_signed_content(cluster: ClusterConfig) -> bytes:
    return SIGNATURE_CONTEXT + encode_configuration(msgspec.structs.replace(cluster, signature=""))


def check_signature(cluster: ClusterConfig, ca_certificate: Path, source: str) -> None:
    """Raise ConfigurationError unless the CA has signed `cluster`, which is from `source`."""
    from coded_kmeans.net.signatures import is_signature_valid, load_certificates  # Importing x509 is slow.

    if not is_signature_valid(load_certificates(ca_certificate)[0], cluster.signature, create_signed_content(cluster)):
        raise ConfigurationError(
            f"configuration {cluster.configuration_number} in {source} is not signed by {ca_certificate}; "
            "undo any edit of its thresholds, groups, addresses or sites, and use `cluster reconfigure`"
        )


def select_later_configuration(cluster: ClusterConfig, data: bytes, ca_certificate: Path, source: str) -> ClusterConfig:
    """Return `cluster` with the encoded configuration `data` from `source`, or itself unless that one is later."""
    if not data or (later := decode_configuration(data)).configuration_number <= cluster.configuration_number:
        return cluster
    check_signature(later, ca_certificate, source)
    Configuration.create(cluster).check_predecessor("the cluster file", later, source)
    return copy_signed_fields(later, cluster)
