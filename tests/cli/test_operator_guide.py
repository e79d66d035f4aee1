"""Runs the commands of docs/operator-guide.md, and checks what they promise."""

import json
import os
import re
import secrets
import ssl
import subprocess
import sys
import urllib.error
import urllib.request
from pathlib import Path

import pytest
from prometheus_client.parser import text_string_to_metric_families

from coded_kmeans.cluster.launcher import LocalCluster
from coded_kmeans.net.tls import create_ssl_context
from tests.cli.support import wait_until

GUIDE = (Path(__file__).parents[2] / "docs/operator-guide.md").read_text()
ADMIN = ("--profile", "cluster/profiles/admin.toml")


@pytest.fixture
def network(tmp_path):
    yield f"127.{1 + secrets.randbelow(250)}.{secrets.randbelow(250)}"
    for bundle in tmp_path.glob("hosts/*"):
        LocalCluster(bundle).stop()


def test_guide_runs_as_written(runner, network, tmp_path):
    def run_script(blocks):
        path = f"{Path(sys.executable).parent}:{os.environ['PATH']}"
        environment, arguments = {**os.environ, "PATH": path, "NETWORK": network}, ["bash", "-ec", "".join(blocks)]
        process = subprocess.run(arguments, cwd=tmp_path, env=environment, capture_output=True, text=True)
        assert process.returncode == 0, process.stderr
        return process.stdout

    def fetch_page(path, credential="cluster/profiles/monitoring/monitor"):
        context = create_ssl_context(
            tmp_path / "cluster/ca.crt", *(tmp_path / f"{credential}.{each}" for each in ("crt", "key"))
        )
        opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
        )
        try:
            response = opener.open(f"https://{network}.1:7500{path}", timeout=30)
        except urllib.error.HTTPError as error:
            response = error
        with response:
            return response.status, response.read().decode()

    *blocks, last_block = re.findall(r"```sh\n(.*?)```", GUIDE, re.DOTALL)
    output = run_script(blocks)
    for pattern in ("missing holders +south", "quorum margin +group 0: 1", "progress +100.0%", "window ends", "EXPIRE"):
        assert re.search(pattern, output), pattern
    assert re.search(r'coded_kmeans_stage_sent_bytes_total\{stage="assign/', output)
    assert re.search(rf"worker +0 .*{network}\.2/", output)
    assert {path.name for path in tmp_path.glob("cluster/**/*.key")} == {"ca.key", "admin.key", "monitor.key"}
    for path in tmp_path.glob("hosts/*/*/*/process.log"):
        assert all(json.loads(line)["level"] != "ERROR" for line in path.read_text().splitlines())

    assert "is revoked" in runner.read_error("job", "list", "--profile", "south/south.toml", exit_status=1)
    assert "duplicate" in runner.read_error("holder", "add", "cluster", "south")
    assert "no holder named" in runner.read_error("holder", "remove", "cluster", "admin")
    assert "uses a key" in runner.read_error("certificate", "revoke", "cluster/profiles/admin.crt", *ADMIN)
    assert "CN=north" in runner.read_error("certificate", "sign", ADMIN[1], "north.csr", "--authority", "cluster")
    assert "no certificate for" in runner.read_error("certificate", "install", "north/north.toml", "issued/north.pem")
    runner.run_command("upload", "nightly", "north.npy", "--profile", "north/north.toml")  # A retry under the new key.
    status = runner.read_json("cluster", "status", *ADMIN, "--wait-ready", 120)
    assert 0 not in status["responsive_workers"]
    assert {"coordinator 0", "worker 1", "holder north"} <= status["certificate_expiry_times"].keys()

    families = text_string_to_metric_families(fetch_page("/metrics")[1])
    values = {sample.name: sample.value for family in families for sample in family.samples}
    assert [values[f"coded_kmeans_{name}"] for name in ("healthy", "quorum_margin", "revocations")] == [1, 1, 3]
    assert fetch_page("/metrics", "north/north")[0] == 403
    with pytest.raises((ssl.SSLError, urllib.error.URLError, ConnectionError)):
        context = ssl.create_default_context(cafile=tmp_path / "cluster/ca.crt")
        handlers = urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
        urllib.request.build_opener(*handlers).open(f"https://{network}.1:7500/metrics", timeout=30)
    runner.read_error("job", "list", "--profile", "cluster/profiles/monitoring/monitor.toml", exit_status=1)
    for index in (3, 4):
        LocalCluster(tmp_path / f"hosts/{network}.{index}").stop()
    wait_until(lambda: fetch_page("/health") == (503, "groups [0] have fewer than 3 responsive workers\n"))
    run_script([last_block])
    runner.assert_no_leftovers()
