"""Starts whose cluster file contradicts the stored configuration. tests/upgrade has those on earlier data."""

import re
import shutil
from contextlib import suppress

import msgspec
import numpy as np
import pytest

from coded_kmeans import Client, CodedKMeansError, InvalidInputError, RefusedError
from coded_kmeans.api.configuration import Configuration, ConfigurationError
from coded_kmeans.cluster.configuration_check import check_stored_configurations
from coded_kmeans.cluster.directory import initialize_cluster
from coded_kmeans.cluster.launcher import LocalCluster
from coded_kmeans.cluster.readiness import wait_until_ready
from coded_kmeans.net.interface import Identity
from coded_kmeans.service.configuration_guard import ConfigurationGuard
from tests.cli.support import CommandRunner, wait_until, write_inputs
from tests.support.configuration import edit_config, load_worker_files, read_files

CONFIGURATION = Configuration(
    cluster_id="id", privacy_threshold=1, fault_threshold=1, group_size=6, group_count=1, worker_count=7
)
EDITED_CONFIGURATION = msgspec.structs.replace(CONFIGURATION, privacy_threshold=2)


@pytest.fixture
def directory(tmp_path):
    options = {"worker_count": 9, "privacy_threshold": 1, "fault_threshold": 1, "group_size": 4}
    initialize_cluster(tmp_path / "cluster", holders=["a"], **options)
    return tmp_path / "cluster"


@pytest.mark.parametrize(
    ("name", "value", "stored_value"),
    [("privacy_threshold", 9, 1), ("fault_threshold", 0, 1), ("group_size", 5, 4), ("group_count", 1, 2)],
)
def test_edited_parameter_is_named_with_both_values(directory, name, value, stored_value):
    expected = f"^{name} is {value} in {directory}/cluster.toml but {stored_value} in {directory}/workers/0/config"
    with edit_config(directory / "cluster.toml", **{name: value}):
        for check in (check_stored_configurations, load_worker_files):
            with pytest.raises(ConfigurationError, match=expected):
                check(directory)
    check_stored_configurations(directory)


@pytest.mark.parametrize(
    ("change_addresses", "expected"),
    [
        (lambda addresses: addresses[:-1], "the number of worker_addresses is 8 in .* but 9 in"),
        (lambda addresses: [*addresses, "localhost:1"], "the number of worker_addresses is 10 in .* but 9 in"),
        (lambda addresses: addresses[::-1], "has index 8 in worker_addresses of .* but 0 in"),
    ],
)
def test_changed_positions_are_refused(directory, change_addresses, expected):
    addresses = msgspec.toml.decode((directory / "cluster.toml").read_bytes())["worker_addresses"]
    with (
        edit_config(directory / "cluster.toml", worker_addresses=change_addresses(addresses)),
        pytest.raises(ConfigurationError, match=expected),
    ):
        check_stored_configurations(directory)


def test_edited_index_and_cluster_id_are_refused(directory):
    for name, changes, expected in (
        ("workers/0/config.toml", {"index": 8}, "index is 8 in .* but 0 in"),
        ("cluster.toml", {"cluster_id": "other"}, "cluster_id is 'other' in .* but '[0-9a-f]{16}' in"),
    ):
        with edit_config(directory / name, **changes), pytest.raises(ConfigurationError, match=expected):
            check_stored_configurations(directory)


def test_settings_that_no_share_depends_on_may_change(directory):
    addresses = [f"localhost:{port}" for port in range(1, 10)]
    changes = {"worker_memory_budget_bytes": 2**20, "compact_masks": True, "worker_addresses": addresses}
    with edit_config(directory / "cluster.toml", **changes):
        assert load_worker_files(directory).is_stored


def test_damaged_file_is_not_taken_for_another_configuration_and_is_rewritten(directory):
    load_worker_files(directory).write_missing_files()
    expected = (path := directory / "workers/0/config.stored").read_bytes()
    path.write_bytes(expected.replace(b'"privacy_threshold":1', b'"privacy_threshold":3'))
    with edit_config(directory / "cluster.toml", fault_threshold=0), pytest.raises(ConfigurationError, match="/data/"):
        load_worker_files(directory)
    load_worker_files(directory).write_missing_files()
    assert path.read_bytes() == expected


def greet_guard(guard, peer, configuration, **evidence):
    guard.check_greeting(peer, ConfigurationGuard(peer, configuration, "", False, None, **evidence).create_greeting())


def test_guard_stores_only_what_a_quorum_of_distinct_workers_has():
    calls = []
    identity, evidence = Identity("coordinator", "0"), {"minimum_group_size": CONFIGURATION.group_size}
    guard = ConfigurationGuard(identity, CONFIGURATION, "file", False, lambda: calls.append(None), **evidence)
    initial_greeting = guard.create_greeting()
    for index in (0, 1, 2, 3, 3):
        greet_guard(guard, Identity("worker", str(index)), CONFIGURATION)
    with pytest.raises(RefusedError, match="privacy_threshold is 1 in file but 2 in that of worker 4"):
        greet_guard(guard, Identity("worker", "4"), EDITED_CONFIGURATION)
    with pytest.raises(RefusedError, match="malformed"):
        guard.check_greeting(Identity("worker", "4"), b"\xff\xff")
    assert (guard.create_greeting(), calls) == (initial_greeting, [])
    greet_guard(guard, Identity("worker", "5"), CONFIGURATION)
    wait_until(lambda: calls)
    assert guard.create_greeting() != initial_greeting


def test_coordinator_admits_only_positions_that_shares_prove():
    calls = []
    configuration = msgspec.structs.replace(CONFIGURATION, group_size=6, group_count=1, worker_count=12)
    guard = ConfigurationGuard(Identity("coordinator", "0"), configuration, "file", False, lambda: calls.append(None))

    def assert_refusal(index):
        with pytest.raises(RefusedError, match=f"worker {index} has no share"):
            greet_guard(guard, Identity("worker", str(index)), configuration)

    for index in (2, *range(6, 12)):  # A quorum of empty spares proves nothing.
        assert_refusal(index)
    for index in (0, 1, 3, 4):
        greet_guard(guard, Identity("worker", str(index)), configuration, has_jobs=True, minimum_group_size=index + 1)
    greet_guard(guard, Identity("worker", "2"), configuration)
    assert_refusal(5)
    assert_refusal(6)
    assert not calls
    greet_guard(guard, Identity("worker", "5"), configuration, has_jobs=True, minimum_group_size=6)
    greet_guard(guard, Identity("worker", "6"), configuration)
    wait_until(lambda: calls)


def test_refused_starts_change_nothing_and_the_result_survives_them(tmp_path):
    directory, runner, rows = tmp_path / "cluster", CommandRunner(tmp_path), write_inputs(tmp_path)
    initialize_cluster(directory, worker_count=4, privacy_threshold=1, fault_threshold=1, holders=["a"])
    cluster, coordinator_option = LocalCluster(directory), ("--config", directory / "coordinators/0/config.toml")
    expected = "fault_threshold is 0 in .*toml but 1 in "

    def start_cluster():
        cluster.start(detach=False)
        wait_until_ready(directory)

    def edit_host(process_name):
        """Give one process an edited copy of the cluster file, and neither stored copy, as after a reinstallation."""
        for path in (directory / process_name).rglob("config.stored"):
            path.unlink()
        return edit_config(directory / process_name / "config.toml", cluster="../../edited.toml")

    try:
        start_cluster()
        with Client(directory / "profiles/admin.toml") as admin, Client(directory / "profiles/a.toml") as holder:
            holder.upload(job_id := admin.create_job(tmp_path / "job.toml"), rows["a"])
            admin.seal_job(job_id)
            admin.wait_for_job(job_id)
            expected_result = holder.download(job_id)
        runner.run_command("metadata", "backup", "snapshot", *coordinator_option)
        with edit_config(directory / "cluster.toml", fault_threshold=0):
            shutil.copy(directory / "cluster.toml", directory / "edited.toml")
            with Client(directory / "profiles/a.toml") as holder:
                for request in (holder.download, holder.create_report, lambda job: holder.participate(job, rows["a"])):
                    with pytest.raises(
                        InvalidInputError, match="fault_threshold is 0 in the file and 1 in the cluster"
                    ):
                        request(job_id)
            cluster.stop()
            shutil.rmtree(directory / "metadata/sqlite")
            files = read_files(directory)
            for arguments in (
                ("cluster", "up", directory, "--detach"),
                ("worker", "--config", directory / "workers/0/config.toml"),
                ("coordinator", *coordinator_option),
                ("metadata", "restore", "snapshot", *coordinator_option),
            ):
                assert re.search(expected, runner.read_error(*arguments))
            assert read_files(directory) == files
        for kind in ("coordinators", "workers"):
            process_name = f"{kind}/0"
            shutil.rmtree(directory / "workers/0/data", ignore_errors=True)
            with edit_host(process_name):
                if kind == "coordinators":
                    error = runner.read_error("metadata", "restore", "snapshot", *coordinator_option)
                    assert re.search(expected + "the snapshot", error)
                with suppress(CodedKMeansError):  # The process may exit before the launcher has seen it listen.
                    cluster.start(detach=False)
                wait_until(lambda kind=kind: cluster.get_processes()[kind][0].state == "stopped")
                last_line = (directory / process_name / "process.log").read_text().splitlines()[-1]
                assert re.match(f"error: {expected}that of (worker|coordinator) [0-3];", last_line)
                assert not list((directory / process_name).rglob("config.stored"))
            if kind == "coordinators":
                cluster.stop()
        start_cluster()
        wait_until(lambda: len(list(directory.rglob("config.stored"))) == 2 * 4 + 1)
        with Client(directory / "profiles/a.toml") as holder:
            result = holder.download(job_id)
        np.testing.assert_array_equal(result.quantized_centers, expected_result.quantized_centers)
        np.testing.assert_array_equal(result.labels_, expected_result.labels_)
    finally:
        cluster.stop()
