"""Runs the commands of docs/operator-guide.md, and checks what they promise."""

import json
import re
import shutil
import ssl
import urllib.error
import urllib.request

import pytest
from prometheus_client.parser import text_string_to_metric_families

from coded_kmeans.cluster.launcher import LocalCluster
from coded_kmeans.net.tls import create_ssl_context
from tests.cli.support import wait_until
from tests.support.guides import ROOT, Shell, choose_network, parse_sections, read_timer_command
from tests.support.promtool import run_promtool

ADMIN = ("--profile", "cluster/profiles/admin.toml")


@pytest.fixture
def network(tmp_path):
    yield choose_network()
    for bundle in tmp_path.glob("hosts/*"):
        LocalCluster(bundle).stop()


def test_guide_runs_as_written(runner, network, tmp_path):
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

    sections, shell = parse_sections(ROOT / "docs/operator-guide.md"), Shell(tmp_path, NETWORK=network)
    del sections["Upgrade"]  # It installs a package, so tests/upgrade/test_procedure.py runs it in its own environment.
    change_script = sections.pop("Change the hosts or thresholds")
    *scripts, last_script = sections.values()
    assert re.findall(r"coded-kmeans job create [^)\n]*", "".join(scripts)) == [read_timer_command()] * 2
    output = shell.run_script("".join(scripts))
    assert "warning: groups" not in output
    first_job, second_job = runner.read_json("job", "list", *ADMIN)
    assert (first_job["start"], first_job["state"]) == ("k-means++", "succeeded")
    assert (second_job["source_job_id"], second_job["state"]) == (first_job["job_id"], "succeeded")
    assert second_job["cutoff"] - second_job["created_at"] > 7.9 * 3600
    for pattern in (
        "sealed without +south",
        "holder south +upload",
        "admin admin +extend",
        "admin admin +seal .*south",
    ):
        assert re.search(pattern, output), pattern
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
    clients = re.findall(r'client_certificate_expiry_timestamp_seconds\{client="(.*)"', fetch_page("/metrics")[1])
    assert sorted(clients) == ["admin admin", "holder north", "monitor monitor"]  # south is revoked.
    assert fetch_page("/metrics", "north/north")[0] == 403
    with pytest.raises((ssl.SSLError, urllib.error.URLError, ConnectionError)):
        context = ssl.create_default_context(cafile=tmp_path / "cluster/ca.crt")
        handlers = urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
        urllib.request.build_opener(*handlers).open(f"https://{network}.1:7500/metrics", timeout=30)
    runner.read_error("job", "list", "--profile", "cluster/profiles/monitoring/monitor.toml", exit_status=1)
    for index in (3, 4):
        LocalCluster(tmp_path / f"hosts/{network}.{index}").stop()
    wait_until(lambda: fetch_page("/health") == (503, "groups [0] have fewer than 5 responsive workers\n"))
    for index in (3, 4):
        LocalCluster(tmp_path / f"hosts/{network}.{index}").start()
    output = shell.run_script(change_script)
    for pattern in ("worker 10 +joins", "worker 0 +retires", "fault threshold +1 becomes 2", "worker 10 +moves"):
        assert re.search(pattern, output), pattern
    status = runner.read_json("cluster", "status", *ADMIN)
    assert (status["fault_threshold"], len(status["ready_workers"]), len(status["revocation_ids"])) == (2, 9, 5)
    assert {path.name for path in tmp_path.glob("cluster/**/*.key")} == {"ca.key", "admin.key", "monitor.key"}
    wait_until(lambda: LocalCluster(tmp_path / f"hosts/{network}.3").get_processes()["workers"] == [])
    assert not list(tmp_path.glob(f"hosts/{network}.3/workers/*/data/*/labels-*"))
    shell.run_script(last_script)
    runner.assert_no_leftovers()
    for name in ("prometheus.yml", "alerts.yml"):
        shutil.copy(ROOT / "deploy" / name, tmp_path / "prometheus")
    promtool_output = run_promtool("check", "config", tmp_path / "prometheus/prometheus.yml")
    assert "1 rule files found" in promtool_output and "WARNING" not in promtool_output
