import re
import ssl
from types import SimpleNamespace

import psutil
import pytest

from coded_kmeans.api.config import ClusterConfig, CoordinatorConfig, Profile, WorkerConfig, load_config
from coded_kmeans.cluster.directory import describe_missing_checks, initialize_cluster
from coded_kmeans.errors import InvalidInputError

ARGUMENTS = {"worker_count": 4, "privacy_threshold": 1, "fault_threshold": 1, "holders": ["a", "St.Mary_2"]}


@pytest.mark.parametrize(("metadata", "coordinator_count"), [("sqlite", 1), ("etcd", 2)])
def test_directory_is_complete_and_can_be_moved(tmp_path, metadata, coordinator_count):
    cluster = initialize_cluster(tmp_path / "old", **ARGUMENTS, metadata=metadata, retention_seconds=60)
    directory = (tmp_path / "old").rename(tmp_path / "new")
    profiles = [load_config(directory / f"profiles/{name}.toml", Profile) for name in ("admin", "a", "St.Mary_2")]
    workers = [load_config(directory / f"workers/{index}/config.toml", WorkerConfig) for index in range(4)]
    coordinators = [load_config(path, CoordinatorConfig) for path in sorted(directory.glob("coordinators/*/*.toml"))]
    for config in profiles + workers + coordinators:
        assert load_config(config.cluster, ClusterConfig) == cluster
        ssl.create_default_context(cafile=config.ca_certificate).load_cert_chain(config.certificate, config.private_key)
    assert tuple(worker.listen_address for worker in workers) == cluster.worker_addresses
    assert tuple(coordinator.listen_address for coordinator in coordinators) == cluster.coordinator_addresses
    assert [coordinator.retention_seconds for coordinator in coordinators] == [60] * coordinator_count
    assert all(list(config.data_directory.iterdir()) == [] for config in workers + coordinators)
    assert {path.stat().st_mode & 0o077 for path in directory.rglob("*.key")} == {0}


def test_sqlite_coordinators_share_one_data_directory(tmp_path):
    initialize_cluster(tmp_path, **ARGUMENTS, coordinator_count=3)
    configs = [load_config(tmp_path / f"coordinators/{index}/config.toml", CoordinatorConfig) for index in range(3)]
    assert len({config.data_directory.resolve() for config in configs}) == 1


def test_addresses_are_distinct_and_not_ephemeral(tmp_path):
    clusters = [initialize_cluster(tmp_path / str(index), **ARGUMENTS) for index in range(5)]
    addresses = [address for item in clusters for address in item.worker_addresses + item.coordinator_addresses]
    assert len(set(addresses)) == 25
    assert all(address.startswith("127.") and int(address.split(":")[1]) < 32768 for address in addresses)


def test_default_memory_budget_fits_the_machine(tmp_path):
    cluster = initialize_cluster(tmp_path, **ARGUMENTS | {"worker_count": 100})
    assert 0 < 100 * cluster.worker_memory_budget_bytes <= 0.6 * psutil.virtual_memory().total


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        *(({"holders": [name]}, "holder name") for name in ["", "admin", "Admin", "../a", "a b", "a\n", "a" * 65]),
        ({"holders": ["a", "A"]}, "duplicate"),
        ({"holders": []}, "at least one"),
        ({"worker_count": 3}, "too few"),
        ({"coordinator_count": 0}, "coordinator_count"),
        ({"worker_memory_budget_bytes": 0}, "worker_memory_budget_bytes"),
        ({"retention_seconds": -1}, "retention_seconds"),
        ({"metadata": "other"}, "metadata"),
    ],
)
def test_invalid_arguments_create_nothing(tmp_path, changes, message):
    with pytest.raises(InvalidInputError, match=message):
        initialize_cluster(tmp_path / "cluster", **ARGUMENTS | changes)
    assert list(tmp_path.iterdir()) == []


def test_existing_files_are_never_overwritten(tmp_path):
    (tmp_path / "file").write_text("content")
    for path in (tmp_path, tmp_path / "file"):
        with pytest.raises(InvalidInputError, match="cluster directory"):
            initialize_cluster(path, **ARGUMENTS)
    assert [path.read_text() for path in tmp_path.iterdir()] == ["content"]


@pytest.mark.parametrize(
    ("group_size", "thresholds", "expected_pattern"),
    [
        (4, (1, 1), "room for 0 of the 2 .* at least 6 workers"),
        (47, (15, 15), "room for 1 of the 2 .* at least 48 workers"),
        (253, (84, 84), "room for 0 of the 2 .* at least 255 workers"),
        (255, (127, 0), "lower the thresholds"),
        (6, (1, 1), "^None$"),
    ],
)
def test_small_group_is_described_with_the_size_for_full_checks(group_size, thresholds, expected_pattern):
    cluster = SimpleNamespace(group_size=group_size, privacy_threshold=thresholds[0], fault_threshold=thresholds[1])
    assert re.search(expected_pattern, str(describe_missing_checks(cluster)))
