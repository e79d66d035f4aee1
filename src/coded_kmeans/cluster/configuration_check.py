"""Refuses the start of a cluster directory or bundle whose `cluster.toml` contradicts the stored configuration."""

import functools
from pathlib import Path

from coded_kmeans.api.config import ClusterConfig, CoordinatorConfig, WorkerConfig, load_config, parse_config
from coded_kmeans.api.configuration import ConfigurationError
from coded_kmeans.errors import InvalidInputError
from coded_kmeans.service.configuration_file import ConfigurationFiles


def check_stored_configurations(directory: Path, skips_invalid_processes: bool = False) -> ClusterConfig:
    """Return the latest configuration, or raise ConfigurationError.

    Each process repeats the check when it starts, and includes its data directory.
    """
    parse_cluster = functools.cache(lambda path: parse_config(path, ClusterConfig))
    clusters = []
    for kind, config_type in (("workers", WorkerConfig), ("coordinators", CoordinatorConfig)):
        for path in sorted((directory / kind).glob("*/config.toml")):
            try:
                config = load_config(path, config_type)
                cluster = parse_cluster(config.cluster.resolve())
                clusters.append(ConfigurationFiles(path, config, cluster, reads_data_directory=False).cluster)
            except InvalidInputError as error:
                if isinstance(error, ConfigurationError) or not skips_invalid_processes:
                    raise
    clusters.insert(0, parse_cluster((directory / "cluster.toml").resolve()))
    return max(clusters, key=lambda cluster: cluster.configuration_number)
