"""Clients that a child process inherits. Each case forks in its own process, and the child exits normally."""

import subprocess
import sys

import pytest

from tests.coordinator.support import start_cluster

CLIENT_SCRIPT = """
import gc, os, signal, sys
from coded_kmeans import Client, CodedKMeansError

with Client(sys.argv[1]) as client:
    client.list_jobs()
    if os.fork() == 0:
        signal.alarm(60)
        try:
            client.list_jobs()
        except CodedKMeansError as error:
            print(error)
        client.close()
        gc.collect()
        with Client(sys.argv[1]) as new_client:
            print("child", new_client.list_jobs())
    else:
        assert os.wait()[1] == 0
        print("parent", client.list_jobs())
"""
CONNECTION_SCRIPT = """
import asyncio, os, sys
from pathlib import Path
from coded_kmeans.api.config import Profile, load_config
from coded_kmeans.net.interface import Identity
from coded_kmeans.net.tls import TlsNetwork

async def send_from_both_processes():
    profile, events = load_config(Path(sys.argv[1]), Profile), asyncio.Queue()
    network = TlsNetwork(profile.ca_certificate, profile.certificate, profile.private_key)

    def start_connection(connection):
        connection.start(lambda header, _: events.put_nowait(header.decode()), lambda: events.put_nowait("closed"))

    listener = await network.listen("127.0.0.1:0", start_connection)
    connection = await network.connect("%s:%d" % listener._socket.getsockname(), Identity("holder", "a"))
    connection.send(b"first")
    print(await events.get())
    if os.fork() == 0:
        connection.send(b"child")
        os._exit(0)
    assert os.wait()[1] == 0
    connection.send(b"parent")
    print(await events.get())

asyncio.run(send_from_both_processes())
"""


@pytest.fixture(scope="module")
def run_script():
    with start_cluster() as cluster:
        profile = cluster.directory / "profiles/a.toml"
        yield lambda script: subprocess.check_output([sys.executable, "-c", script, profile], text=True, timeout=120)


def test_inherited_client_names_the_cause_and_both_processes_can_continue(run_script):
    error, *results = run_script(CLIENT_SCRIPT).splitlines()
    assert error.endswith("through fork; create a new Client in the child process")
    assert results == ["child []", "parent []"]


def test_child_sends_nothing_under_the_tls_keys_of_its_parent(run_script):
    assert run_script(CONNECTION_SCRIPT).split() == ["first", "parent"]


def test_child_that_ignores_an_inherited_client_exits_normally(run_script):
    script = """
import os, sys
from coded_kmeans import Client
client = Client(sys.argv[1])
client.list_jobs()
if os.fork() == 0:
    sys.exit(0)
print(os.wait()[1])
"""
    assert run_script(script) == "0\n"
