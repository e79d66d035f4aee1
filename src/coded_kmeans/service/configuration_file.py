"""A process's copies of the configuration: beside its `config.toml` and, for a worker, among its shares.

A file is one line of JSON and one with its checksum, so that damage is never mistaken for other parameters.
"""

import contextlib
import logging
import threading
from collections.abc import Collection
from pathlib import Path
from typing import Annotated

import msgspec
import xxhash

from coded_kmeans.api.config import ClusterConfig, ServiceConfig, WorkerConfig, parse_config, validate_config
from coded_kmeans.api.configuration import RESTORE_HINT, Configuration, ConfigurationError
from coded_kmeans.api.signed_configuration import check_signature, encode_configuration, select_later_configuration
from coded_kmeans.errors import CodedKMeansError
from coded_kmeans.storage.files import write_file

FORMAT_VERSION = 1
STORED_SUFFIX = ".stored"
DATA_FILE_NAME = f"config{STORED_SUFFIX}"
RETIRED_FILE_NAME = "retired"
ERASED_CONTENT = b"erased\n"
"""Of that file. Release 0.5.0 left it empty, and deleted no share."""

logger = logging.getLogger(__name__)


class _Header(msgspec.Struct, frozen=True):
    format_version: int


class _Content(_Header, frozen=True):
    index: int
    """Of the worker or coordinator. That of a worker fixes its position."""
    configurations: Annotated[tuple[Configuration, ...], msgspec.Meta(min_length=1)]
    """Ordered by `number`. The last one is in effect."""
    signed: str = ""
    """The result of `encode_configuration` for that one."""


class ConfigurationFiles:
    """Compares the files of the process `config` with `cluster`. Raises ConfigurationError on a difference.

    With `reads_data_directory=False`, a hung data volume cannot block the caller.
    """

    def __init__(
        self, config_path: Path, config: ServiceConfig, cluster: ClusterConfig, *, reads_data_directory: bool = True
    ) -> None:
        self._index, self.source = config.index, str(config.cluster.resolve())
        self._paths = [config_path.with_suffix(STORED_SUFFIX)]
        if isinstance(config, WorkerConfig) and reads_data_directory:
            self._paths.append(config.data_directory / DATA_FILE_NAME)
        contents = {path: content for path in self._paths if (content := _read_file(path))}
        if cluster.configuration_number:
            check_signature(cluster, config.ca_certificate, self.source)
        for path, content in contents.items():
            if content.index != config.index:
                raise ConfigurationError(
                    f"index is {config.index} in {config_path} but {content.index} in {path}; {RESTORE_HINT}"
                )
            cluster = select_later_configuration(cluster, content.signed.encode(), config.ca_certificate, str(path))
            content.configurations[-1].check_predecessor(str(path), cluster, self.source)
        self.cluster, self.configuration = cluster, Configuration.create(cluster)
        """Those in effect: the cluster file, with the latest signed configuration among the copies."""
        self._check_address(config_path, config, cluster)
        self._stored = {path: content.configurations[-1] for path, content in contents.items()}
        self._write_lock = threading.Lock()
        self.is_stored = bool(contents) or cluster.configuration_number > 0
        """A signature suffices, because `cluster reconfigure` continues only from a stored configuration."""

    def _check_address(self, config_path: Path, config: ServiceConfig, cluster: ClusterConfig) -> None:
        """With another listen address, the peers find a reordered list by the names in the certificates."""
        name = "worker_addresses" if isinstance(config, WorkerConfig) else "coordinator_addresses"
        addresses = getattr(cluster, name)
        if cluster.configuration_number:  # The signature covers the order, and a retired process keeps its entry.
            return
        if config.listen_address in addresses and (index := addresses.index(config.listen_address)) != config.index:
            raise ConfigurationError(
                f"{config.listen_address} has index {index} in {name} of {self.source} but {config.index} in "
                f"{config_path}; {RESTORE_HINT}"
            )

    def write_missing_files(self) -> None:
        self.store_configuration(self.cluster)

    def store_configuration(self, cluster: ClusterConfig, includes_data_directory: bool = True) -> bool:
        """Write the copies that are missing or earlier, and return whether one has `cluster` or a later configuration.

        A full or read-only disk only logs a warning, because its shares must remain readable.
        """
        configuration, signed = Configuration.create(cluster), encode_configuration(cluster)
        with self._write_lock:
            for path in self._paths if includes_data_directory else self._paths[:1]:
                try:
                    if path not in self._stored or self._stored[path].number < configuration.number:
                        write_configuration_file(path, self._index, configuration, signed)
                        self._stored[path] = configuration
                except OSError as error:
                    logger.warning("cannot store the configuration in %s: %s", path, error.strerror)
            return any(each.number >= configuration.number for each in self._stored.values())


def load_cluster(
    config_path: Path, config: ServiceConfig, *, reads_data_directory: bool = True
) -> tuple[ClusterConfig, ConfigurationFiles]:
    """Compare the cluster file before validating it, so that the error of an invalid edit has the stored values."""
    cluster = parse_config(config.cluster, ClusterConfig)
    files = ConfigurationFiles(config_path, config, cluster, reads_data_directory=reads_data_directory)
    validate_config(config.cluster, files.cluster)
    return files.cluster, files


def list_active_configs(kind_directory: Path, retired_indexes: Collection[int]) -> list[Path]:
    """Return each `config.toml` of `workers` or `coordinators` whose process is not retired, also by its own marker."""
    retired_names = set(map(str, retired_indexes))
    paths = (path for path in kind_directory.glob("*/config.toml") if path.parent.name not in retired_names)
    return sorted(path for path in paths if not path.with_name(RETIRED_FILE_NAME).exists())


def mark_retired(process_directory: Path, has_shares: bool = False) -> None:
    """Keep `cluster up` from starting the process again, except to delete the shares that it may still have."""
    with contextlib.suppress(OSError):
        write_file(process_directory / RETIRED_FILE_NAME, b"shares may remain\n" if has_shares else ERASED_CONTENT)


def is_erased(process_directory: Path) -> bool:
    """Return whether the process is marked as retired, and has no share left to delete."""
    path = process_directory / RETIRED_FILE_NAME
    return path.exists() and path.read_bytes() == ERASED_CONTENT


def write_configuration_file(path: Path, index: int, configuration: Configuration, signed: bytes = b"") -> None:
    line = msgspec.json.encode(_Content(FORMAT_VERSION, index, (configuration,), signed.decode()))
    write_file(path, _append_checksum(line))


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
