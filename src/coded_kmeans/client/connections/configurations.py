"""The signed configurations that a client follows. It keeps the latest, so no coordinator can take it back."""

import contextlib
import logging
import resource

import msgspec

from coded_kmeans.api.config import ClusterConfig, Profile, load_config
from coded_kmeans.api.configuration import ConfigurationError
from coded_kmeans.api.signed_configuration import (
    check_signature,
    decode_configuration,
    encode_configuration,
    select_later_configuration,
)
from coded_kmeans.client.connections.state_files import read_state_files, write_state_file
from coded_kmeans.errors import CodedKMeansError, PermissionDeniedError
from coded_kmeans.net.proxy import select_proxy
from coded_kmeans.net.tls import TlsNetwork

logger = logging.getLogger(__name__)


class ConsentRequiredError(PermissionDeniedError):
    """A signed configuration lowers T, and the holder has not accepted that."""


class ProfileConfigurations:
    def __init__(self, profile: Profile) -> None:
        self.profile = profile
        self._path = profile.private_key.with_name(f"{profile.private_key.name}.configuration-v1")
        self._accepted: ClusterConfig | None = None

    def load_latest(self) -> ClusterConfig:
        """Return the profile's cluster file, with the saved configuration if that is later."""
        cluster = load_config(self.profile.cluster, ClusterConfig)
        if cluster.configuration_number:
            check_signature(cluster, self.profile.ca_certificate, str(self.profile.cluster))
        for data in read_state_files(self._path):
            try:
                cluster = select_later_configuration(cluster, data, self.profile.ca_certificate, str(self._path))
            except ConfigurationError as error:
                logger.warning("ignoring a saved configuration: %s", error)
        return cluster

    def open_network(self) -> tuple[ClusterConfig, TlsNetwork]:
        """Return the latest configuration, and a network with the profile's credentials that uses HTTPS_PROXY."""
        cluster, profile = self.load_latest(), self.profile
        paths = profile.ca_certificate, profile.certificate, profile.private_key
        network = TlsNetwork(*paths, select_proxy, routes=profile.create_routes(cluster))
        _raise_open_file_limit(len(cluster.worker_addresses) + len(cluster.coordinator_addresses))
        return cluster, network

    def follow_if_later(self, cluster: ClusterConfig, signed: bytes, source: str) -> ClusterConfig:
        """As `select_later_configuration`, but save the result, and refuse a lower T without the holder's consent."""
        if (later := select_later_configuration(cluster, signed, self.profile.ca_certificate, source)) is cluster:
            return cluster
        self._check_consent(cluster, later)
        self.accept_configuration(later)
        return later

    def accept_configuration(self, cluster: ClusterConfig) -> None:
        """Save `cluster`, which is signed or confirmed. Refuse a lower T than the saved one without consent.

        Configuration 0 is saved too, so that no replacement of the cluster file can lower T.
        """
        if cluster is self._accepted:
            return
        if saved := self._read_saved_configuration(cluster.cluster_id):
            self._check_consent(saved, cluster)
        if saved is None or saved.configuration_number < cluster.configuration_number:
            try:
                write_state_file(self._path, encode_configuration(cluster) or msgspec.json.encode(cluster))
            except CodedKMeansError as error:
                logger.warning("configuration %d is not saved: %s", cluster.configuration_number, error)
        self._accepted = cluster

    def _read_saved_configuration(self, cluster_id: str) -> ClusterConfig | None:
        configurations = []
        for data in read_state_files(self._path):
            with contextlib.suppress(ConfigurationError):
                configurations.append(decode_configuration(data))
        own_configurations = (each for each in configurations if each.cluster_id == cluster_id)
        return max(own_configurations, key=lambda each: each.configuration_number, default=None)

    def _check_consent(self, cluster: ClusterConfig, later: ClusterConfig) -> None:
        if later.privacy_threshold >= cluster.privacy_threshold:
            return
        from coded_kmeans.client.connections.consent import has_own_consent, is_holder  # Importing x509 is slow.

        if is_holder(self.profile) and not has_own_consent(self.profile, cluster, later):
            raise ConsentRequiredError(
                f"configuration {later.configuration_number} lowers privacy_threshold from {cluster.privacy_threshold} "
                f"to {later.privacy_threshold}, and this profile has not consented; to accept that, run "
                f"`coded-kmeans cluster consent --privacy-threshold {later.privacy_threshold}` with it"
            )


def _raise_open_file_limit(connection_count: int) -> None:
    """Add `connection_count` to the soft limit, so that any number of clients leaves the application its own files."""
    soft_limit, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    if soft_limit != hard_limit:
        maximum_limit = soft_limit + connection_count if hard_limit == resource.RLIM_INFINITY else hard_limit
        with contextlib.suppress(OSError, ValueError):  # macOS has a lower maximum than its hard limit.
            resource.setrlimit(resource.RLIMIT_NOFILE, (min(soft_limit + connection_count, maximum_limit), hard_limit))
