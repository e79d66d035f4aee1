import json
import socket
import subprocess
import sys
import time

import pytest

from coded_kmeans.api.config import ClusterConfig, load_config
from coded_kmeans.cluster.addresses import allocate_addresses, get_host, is_listening
from coded_kmeans.cluster.directory import initialize_bundles, initialize_cluster
from coded_kmeans.cluster.inventory import Host, Inventory
from coded_kmeans.errors import InvalidInputError, UnavailableError
from coded_kmeans.evaluation.network import measure_network
from coded_kmeans.net.addresses import parse_address

GROUP_OPTIONS = {"privacy_threshold": 1, "fault_threshold": 1, "group_size": 4, "holders": ["north"]}


@pytest.fixture
def bundles(tmp_path):
    """Five hosts, of which the first has the coordinator and the spare worker."""
    network = get_host(allocate_addresses(1)[0]).rpartition(".")[0]
    addresses = [f"{network}.{index}" for index in range(2, 7)]
    hosts = [
        Host(address=each, operator=each, listen_address=each, coordinator=each == addresses[0]) for each in addresses
    ]
    initialize_bundles(tmp_path / "cluster", Inventory(hosts=tuple(hosts)), **GROUP_OPTIONS)
    return [tmp_path / "cluster/hosts" / address for address in addresses]


@pytest.fixture
def start_command():
    processes = []

    def start_process(bundle, *arguments):
        command = [sys.executable, "-m", "coded_kmeans", "cluster", "measure-network", bundle, *arguments]
        processes.append(subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True))
        return processes[-1]

    yield start_process
    for process in processes:
        process.kill()
        process.communicate()


def wait_until_listening(address, is_expected=True):
    deadline = time.monotonic() + 60
    while is_listening(address) != is_expected:
        assert time.monotonic() < deadline
        time.sleep(0.02)


def test_every_host_reports_the_rates_of_its_group_despite_stray_connections(bundles, start_command):
    processes = [start_command(bundles[1], "--seconds", "1")]
    wait_until_listening(address := f"{bundles[1].name}:8403")
    with socket.create_connection(parse_address(address)), socket.create_connection(parse_address(address)) as stray:
        stray.sendall(b"GET / HTTP/1.1\r\nHost: localhost\r\n\r\n")
        processes += [start_command(bundle, "--seconds", "1", "--json") for bundle in (bundles[0], *bundles[2:])]
        table, spare_output, *outputs = [process.communicate(timeout=120)[0] for process in processes]
    assert [process.returncode for process in processes] == [0] * 5
    assert json.loads(spare_output) == []
    for [group] in map(json.loads, outputs):
        assert sorted(worker["address"] for worker in group["workers"]) == [bundle.name for bundle in bundles[1:]]
        sent, received = (
            sorted(worker[f"{direction}_megabytes_per_second"] for worker in group["workers"])
            for direction in ("sent", "received")
        )
        summary = group["sent_megabytes_per_second"]
        assert 0 < sent[0] == summary["minimum"] <= summary["percentile_10"] <= sent[1] <= summary["percentile_50"]
        assert sum(sent) == pytest.approx(sum(received), abs=0.1)
        assert f"--hop-milliseconds {group['hop_milliseconds']}" in table
        assert f"--network-core-seconds-per-gigabyte {group['core_seconds_per_gigabyte']}" in table
        assert group["core_seconds_per_gigabyte"] > 0  # The other three processes run on this machine too.


def test_local_cluster_is_measured_per_group_on_the_ports_of_its_stopped_workers(tmp_path):
    initialize_cluster(tmp_path / "cluster", worker_count=8, **GROUP_OPTIONS)
    groups = measure_network(tmp_path / "cluster", 0, 0.5, 60)
    assert [[worker.worker_index for worker in group.workers] for group in groups] == [[0, 1, 2, 3], [4, 5, 6, 7]]
    addresses = load_config(tmp_path / "cluster/cluster.toml", ClusterConfig).worker_addresses
    assert not any(map(is_listening, addresses))


def test_host_that_ends_early_fails_the_others(bundles, start_command):
    processes = [start_command(bundles[1], "--seconds", "600")]
    wait_until_listening(address := f"{bundles[1].name}:8403")
    processes += [start_command(bundle, "--seconds", "600") for bundle in bundles[2:]]
    wait_until_listening(address, is_expected=False)
    processes[0].kill()
    for process in processes[1:]:
        assert "the connection to the host of worker" in process.communicate(timeout=120)[1]
        assert process.returncode == 1


def test_errors_name_the_cause(bundles, tmp_path):
    with pytest.raises(UnavailableError, match=r"hosts of workers \[\d, \d, \d\] within 0.2 seconds"):
        measure_network(bundles[1], 1000, 1, 0.2)
    with socket.create_server((bundles[1].name, 7403)), pytest.raises(UnavailableError, match=r"7403.*port offset"):
        measure_network(bundles[1], 0, 1, 1)
    with pytest.raises(InvalidInputError, match="port offset 60000"):
        measure_network(bundles[1], 60000, 1, 1)
    with pytest.raises(InvalidInputError, match="not a cluster directory"):
        measure_network(tmp_path, 0, 1, 1)
