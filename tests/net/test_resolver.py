"""A service whose name server leaves some queries unanswered, in private network and mount namespaces."""

import subprocess
import sys

import pytest

SERVICE_SCRIPT = """
import asyncio, socket
from coded_kmeans.net.tls import _connect_address
from coded_kmeans.service.process import run_service

async def connect_peers():
    with socket.socket(type=socket.SOCK_DGRAM) as name_server, socket.create_server(("127.0.0.1", 4000)):
        name_server.bind(("127.0.0.1", 53))
        lookups = [asyncio.create_task(_connect_address(f"down-{index}.test:4000")) for index in range(15)]
        await asyncio.to_thread(name_server.recv, 512)
        async with asyncio.timeout(20):
            for host in ("127.0.0.1", "localhost"):
                (await _connect_address(f"{host}:4000")).close()
            await asyncio.get_running_loop().getaddrinfo("localhost", 4000)  # As the etcd client does.
        print(sum(not each.done() for each in lookups))

run_service("worker 0", connect_peers)
"""


def test_unanswered_lookups_delay_no_other_connection(tmp_path):
    (config_path := tmp_path / "resolv.conf").write_text("nameserver 127.0.0.1\noptions timeout:30 attempts:1\n")
    setup_script = 'ip link set lo up && mount --bind "$0" /etc/resolv.conf && exec "$@"'
    command = ["env", "unshare", "--net", "--mount", "--propagation=private", "sh", "-c", setup_script, config_path]
    if subprocess.run([*command, "true"], capture_output=True).returncode:
        pytest.skip("private network and mount namespaces need root, `unshare` and `ip`")
    process = subprocess.run([*command, sys.executable, "-c", SERVICE_SCRIPT], capture_output=True, text=True)
    assert (process.returncode, process.stdout) == (0, "15\n"), process.stderr
