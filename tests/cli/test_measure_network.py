import json
import socket
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from coded_kmeans.api.config import ClusterConfig, load_config
from coded_kmeans.cluster.addresses import allocate_addresses, get_host, is_listening
from coded_kmeans.cluster.directory import initialize_bundles, initialize_cluster
from coded_kmeans.cluster.inventory import Host, Inventory
from coded_kmeans.errors import InvalidInputError, UnavailableError
from coded_kmeans.evaluation.network import _Participant, measure_network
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


def measure_shared_hosts(directory, host_count, **options):
    """Measure hosts with two workers each, in threads of this process."""
    network = get_host(allocate_addresses(1)[0]).rpartition(".")[0]
    addresses = [f"{network}.{index + 2}" for index in range(host_count)]
    hosts = [
        Host(address=each, operator=each, listen_address=each, workers=2, coordinator=each == addresses[0])
        for each in addresses
    ]
    initialize_bundles(directory, Inventory(hosts=tuple(hosts)), **GROUP_OPTIONS | options)
    with ThreadPoolExecutor(host_count) as executor:
        return list(executor.map(lambda each: measure_network(directory / "hosts" / each, 1000, 0.5, 60), addresses))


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


def test_no_group_sends_while_another_on_its_hosts_measures_hops(tmp_path, monkeypatch):
    run_hop, measure_throughput = _Participant._run_hop, _Participant._measure_throughput
    hop_times, throughput_times = [], []

    def run_delayed_hop(participant):
        hop_times.append(time.monotonic())
        time.sleep(0.02 * participant._group_index)
        return run_hop(participant)

    def record_throughput_start(participant, *arguments):
        throughput_times.append(time.monotonic())
        return measure_throughput(participant, *arguments)

    monkeypatch.setattr(_Participant, "_run_hop", run_delayed_hop)
    monkeypatch.setattr(_Participant, "_measure_throughput", record_throughput_start)
    assert [len(groups) for groups in measure_shared_hosts(tmp_path / "cluster", 4)] == [2] * 4
    assert max(hop_times) < min(throughput_times)


def test_rates_exclude_the_connections_within_a_host(tmp_path, monkeypatch):
    measure_throughput, results = _Participant._measure_throughput, []

    def record_results(*arguments):
        results.append(measure_throughput(*arguments))
        return results[-1]

    monkeypatch.setattr(_Participant, "_measure_throughput", record_results)
    [group], *_ = measure_shared_hosts(tmp_path / "cluster", 3, privacy_threshold=2, group_size=6)
    hosts = [worker.address for worker in group.workers]
    assert (results[0][:, :6] > 0).tolist() == [[receiver != sender for sender in hosts] for receiver in hosts]


def test_failure_of_one_worker_ends_the_other_groups_of_its_host(tmp_path):
    initialize_cluster(tmp_path / "cluster", worker_count=8, **GROUP_OPTIONS)
    address = load_config(tmp_path / "cluster/cluster.toml", ClusterConfig).worker_addresses[4]
    with socket.create_server(parse_address(address)), pytest.raises(UnavailableError, match="port offset"):
        measure_network(tmp_path / "cluster", 0, 600, 1)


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
