"""The emulated network has the properties that the other tests and the benchmark rely on."""

import json
import subprocess
import sys

import pytest

from tests.sites.network import SiteNetwork, SiteSpec

SERVER = """
import socket
with socket.create_server(("::", 9000), family=socket.AF_INET6, dualstack_ipv6=True) as server:
    print(flush=True)
    while True:
        connection, address = server.accept()
        with connection:
            while connection.recv(2**20): pass
            connection.sendall(address[0].removeprefix("::ffff:").encode())
"""
CLIENT = """
import json, socket, sys, time
start_time = time.monotonic()
with socket.create_connection((sys.argv[1], 9000), float(sys.argv[3])) as connection:
    connect_seconds = time.monotonic() - start_time
    connection.sendall(bytes(int(sys.argv[2])))
    connection.shutdown(socket.SHUT_WR)
    source = connection.recv(99).decode()
print(json.dumps({"source": source, "connect_seconds": connect_seconds, "seconds": time.monotonic() - start_time}))
"""


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    sites = {1: SiteSpec(2, 20, 8), 2: SiteSpec(2, 60, nat="static"), 3: SiteSpec(1, 20, nat="source")}
    with SiteNetwork(tmp_path_factory.mktemp("network"), sites) as network:
        for site_index in sites:
            command = network.build_command(site_index, 1, sys.executable, "-c", SERVER)
            server = network.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE))
            network.callback(server.kill)
            server.stdout.readline()
        yield network


def send_bytes(network, host, address, byte_count=0, timeout_seconds=30):
    """Return the client's measurements, or None after a timeout."""
    result = network.run_command(*host, sys.executable, "-c", CLIENT, address, byte_count, timeout_seconds)
    assert not result.returncode or "timed out" in result.stderr, result.stderr
    return json.loads(result.stdout or "null")


@pytest.mark.parametrize("address", ["10.99.1.1", "h1.s1.test"])
def test_round_trip_is_the_mean_of_both_sites(network, address):
    """A busy machine delays some handshakes further."""
    samples = (send_bytes(network, (2, 1), address)["connect_seconds"] for _ in range(100))
    assert next(seconds for seconds in samples if seconds < 0.06) >= 0.04


@pytest.mark.parametrize(("host", "address"), [((1, 2), "10.99.3.1"), ((3, 1), "10.99.1.1")])
def test_uplink_limits_each_direction(network, host, address):
    initial_bytes = network.read_sent_bytes(host[0])
    assert send_bytes(network, host, address, 10**6)["seconds"] > 0.9
    assert network.read_sent_bytes(host[0]) - initial_bytes > 10**6


def test_traffic_inside_a_site_avoids_the_uplink(network):
    initial_bytes = network.read_sent_bytes(1)
    assert send_bytes(network, (1, 2), "10.99.1.1", 10**7)
    assert network.read_sent_bytes(1) - initial_bytes < 10**4


def test_nat_translates_and_does_not_hairpin(network):
    assert send_bytes(network, (2, 2), "10.99.1.1")["source"] == "10.99.2.2"
    assert send_bytes(network, (3, 1), "10.99.2.1")["source"] == "10.98.3.2"
    assert send_bytes(network, (2, 2), "192.168.2.1")["source"] == "192.168.2.2"
    assert not send_bytes(network, (2, 2), "10.99.2.1", timeout_seconds=0.5)


def test_partition_drops_only_its_pairs_until_it_heals(network):
    network.partition_sites([1], [3])
    assert not send_bytes(network, (3, 1), "10.99.1.1", timeout_seconds=0.5)
    assert send_bytes(network, (2, 1), "10.99.1.1")
    network.isolate_site(2)
    assert not send_bytes(network, (2, 1), "h1.s1.test", timeout_seconds=0.5)
    network.heal_network()
    assert send_bytes(network, (3, 1), "10.99.1.1") and send_bytes(network, (2, 1), "h1.s1.test")
