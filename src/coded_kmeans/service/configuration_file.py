"""A process's copies of the configuration: beside its `config.toml` and, for a worker, among its shares.

A file is one line of JSON and one with its checksum, so that damage is never mistaken for other parameters.
"""

import logging
from pathlib import Path
from typing import Annotated

import msgspec
import xxhash

from coded_kmeans.api.config import ClusterConfig, ServiceConfig, WorkerConfig, parse_config, validate_config
from coded_kmeans.api.configuration import RESTORE_HINT, Configuration, ConfigurationError
from coded_kmeans.errors import CodedKMeansError
from coded_kmeans.storage.files import open_atomic_file, sync_directory

FORMAT_VERSION = 1
STORED_SUFFIX = ".stored"
DATA_FILE_NAME = f"config{STORED_SUFFIX}"

logger = logging.getLogger(__name__)


class _Header(msgspec.Struct, frozen=True):
    format_version: int


class _Content(_Header, frozen=True):
    index: int
    """Of the worker or coordinator. That of a worker fixes its position."""
    configurations: Annotated[tuple[Configuration, ...], msgspec.Meta(min_length=1)]
    """Ordered by `number`. The last one is in effect."""


class ConfigurationFiles:
    """Compares the files of the process `config` with `cluster`. Raises ConfigurationError on a difference.

    With `reads_data_directory=False`, a hung data volume cannot block the caller.
    """

    def __init__(
        self, config_path: Path, config: ServiceConfig, cluster: ClusterConfig, *, reads_data_directory: bool = True
    ) -> None:
        self._index, self.source = config.index, str(config.cluster.resolve())
        self.configuration = Configuration.create(cluster)
        paths = [config_path.with_suffix(STORED_SUFFIX)]
        if isinstance(config, WorkerConfig) and reads_data_directory:
            paths.append(config.data_directory / DATA_FILE_NAME)
        contents = {path: _read_file(path) for path in paths}
        for path, content in contents.items():
            if content and content.index != config.index:
                raise ConfigurationError(
                    f"index is {config.index} in {config_path} but {content.index} in {path}; {RESTORE_HINT}"
                )
            if content:
                self.configuration.check_stored(self.source, content.configurations[-1:], str(path))
        self._check_address(config_path, config, cluster)
        self._missing_paths = [path for path, content in contents.items() if content is None]
        self.is_stored = any(contents.values())

    def _check_address(self, config_path: Path, config: ServiceConfig, cluster: ClusterConfig) -> None:
        """With another listen address, the peers find a reordered list by the names in the certificates."""
        name = "worker_addresses" if isinstance(config, WorkerConfig) else "coordinator_addresses"
        addresses = getattr(cluster, name)
        if config.listen_address in addresses and (index := addresses.index(config.listen_address)) != config.index:
            raise ConfigurationError(
                f"{config.listen_address} has index {index} in {name} of {self.source} but {config.index} in "
                f"{config_path}; {RESTORE_HINT}"
            )

    def write_missing_files(self) -> None:
        """A full or read-only disk only logs a warning, because its shares must remain readable."""
        for path in self._missing_paths:
            try:
                write_configuration_file(path, self._index, self.configuration)
            except OSError as error:
                logger.warning("cannot store the configuration in %s: %s", path, error.strerror)


def load_cluster(config_path: Path, config: ServiceConfig) -> tuple[ClusterConfig, ConfigurationFiles]:
    """Compare the cluster file before validating it, so that the error of an invalid edit has the stored values."""
    cluster = parse_config(config.cluster, ClusterConfig)
    files = ConfigurationFiles(config_path, config, cluster)
    validate_config(config.cluster, cluster)
    return cluster, files


def write_configuration_file(path: Path, index: int, configuration: Configuration) -> None:
    line = msgspec.json.encode(_Content(FORMAT_VERSION, index, (configuration,)))
    with open_atomic_file(path) as file:
        file.write(_append_checksum(line))
    sync_directory(path.parent)


def _append_checksum(line: bytes) -> bytes:
    return b"%s\n%s\n" % (line, xxhash.xxh3_64_hexdigest(line).encode())


def _read_file(path: Path) -> _Content | None:
    """Return None for a file that is missing, unreadable or damaged. The peers then confirm the configuration."""
    try:
        data = path.read_bytes()
    except OSError:
        return None
    if data != _append_checksum(line := data.partition(b"\n")[0]):
        return None
    if (version := msgspec.json.decode(line, type=_Header).format_version) > FORMAT_VERSION:
        raise CodedKMeansError(f"{path} has format version {version}; this release reads version {FORMAT_VERSION}")
    return msgspec.json.decode(line, type=_Content)
