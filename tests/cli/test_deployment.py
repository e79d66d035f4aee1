"""Bundles on separate loopback hosts, driven by the synthetic commands."""

import json
import secrets
import shutil
import socket
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import msgspec
import psutil

from coded_kmeans.api.config import load_config
from coded_kmeans.cluster.etcd import MemberConfig
from coded_kmeans.cluster.launcher import LocalCluster
from coded_kmeans.net.addresses import parse_address
from tests.cli.support import wait_until

DATA = ("--seed", 3, "--rows", 900, "--holders", 3, "--features", 2, "--clusters", 3)
PROFILES = ("--profiles", "profiles", *DATA)
ADMIN = ("--profile", "profiles/admin.toml")
PAUSE_SCRIPT = Path(__file__).parents[2] / "benchmarks" / "pause_workers.py"


@contextmanager
def create_bundles(runner, hosts):
    """Yield the bundles, moved away from the cluster directory, which is deleted."""
    first_octet, base_port = 2 + secrets.randbelow(240), 10_000 + secrets.randbelow(20_000)
    addresses = [f"127.0.0.{first_octet + index}" for index in range(len(hosts))]
    hosts = [
        {"address": address, "operator": address, "listen_address": address, "base_port": base_port, **host}
        for address, host in zip(addresses, hosts, strict=True)
    ]
    (runner.directory / "inventory.toml").write_bytes(msgspec.toml.encode({"hosts": hosts}))
    thresholds = ("--privacy-threshold", 1, "--fault-threshold", 1, "--group-size", 4)
    runner.run_command("cluster", "init", "cluster", "--inventory", "inventory.toml", *thresholds, "--holders", "a,b,c")
    directory = runner.directory / "cluster"
    bundles = [(directory / "hosts" / address).rename(runner.directory / address) for address in addresses]
    (directory / "profiles").rename(runner.directory / "profiles")
    shutil.rmtree(directory)
    try:
        yield bundles
    finally:
        for bundle in bundles:
            LocalCluster(bundle).stop()


def start_bundles(runner, bundles):
    with ThreadPoolExecutor(len(bundles)) as executor:
        list(executor.map(lambda bundle: runner.run_command("cluster", "up", bundle, "--detach"), bundles))
    return runner.read_json("cluster", "status", *ADMIN, "--wait-ready", 120)


def list_processes(bundles, *kinds):
    return [process for bundle in bundles for kind in kinds for process in LocalCluster(bundle).get_processes()[kind]]


def test_synthetic_job_on_bundles_survives_a_crash_of_every_process(runner):
    data_directory = runner.directory / "disk"
    hosts = [
        {"etcd": True, "coordinator": True, "data_directory": str(data_directory)},
        {"etcd": True, "coordinator": True},
        {"etcd": True, "workers": 0},
        {},
        {},
    ]
    with create_bundles(runner, hosts) as bundles:
        # The first host must not wait for an etcd quorum.
        runner.run_command("cluster", "up", bundles[0], "--detach")
        assert start_bundles(runner, bundles)["ready_workers"] == [0, 1, 2, 3]
        assert {path.name for path in data_directory.iterdir()} == {"workers", "coordinators", "metadata"}
        job_id = runner.run_command("synthetic", "create", *PROFILES, "--iterations", 2).strip()
        uploads = [
            json.loads(runner.run_command("synthetic", "upload", "latest", "--holder-index", indexes, *PROFILES))
            for indexes in ("0,2", "1")
        ]
        assert sum(upload["row_count"] for upload in uploads) == 900
        (runner.directory / "baseline.json").write_text(runner.run_command("cluster", "metrics", *ADMIN))
        assert "has not finished a batch" in runner.read_error("job", "metrics", "latest", *ADMIN, exit_status=1)

        for process in list_processes(bundles, "workers", "coordinators", "metadata"):
            psutil.Process(process.pid).kill()
        start_bundles(runner, bundles)
        runner.run_command("job", "seal", "latest", *ADMIN)
        arguments = ("synthetic", "download", job_id, "--holder-index", 1, "--output-directory", "out", "--wait")
        assert json.loads(runner.run_command(*arguments, *PROFILES))["row_count"] == uploads[1]["row_count"]
        reports = [f"report-{index}.json" for index in range(3)]
        for index, report in enumerate(reports):
            runner.run_command("synthetic", "verify", "latest", "--holder-index", index, "--report", report, *PROFILES)
        verdict = json.loads(runner.run_command("synthetic", "combine", *reports, *DATA))
        assert (verdict["verified"], verdict["job_id"], verdict["center_mismatch_counts"]) == (True, job_id, [0, 0])

        metrics = runner.read_json("job", "metrics", "latest", *ADMIN, "--baseline", "baseline.json")
        assert (metrics["restarted_workers"], metrics["unmeasured_workers"]) == ([0, 1, 2, 3], [])
        assert len(metrics["pass_seconds"]) == 3 and metrics["bytes_per_row_pass"] > 0
        assert runner.read_json("benchmark", *PROFILES)["verified"]
        for bundle in bundles:
            runner.run_command("cluster", "down", bundle)
        runner.assert_no_leftovers()


def test_wiped_etcd_member_of_a_bundle_rejoins(runner):
    with create_bundles(runner, [{"etcd": True}] * 3 + [{"coordinator": True}]) as bundles:
        start_bundles(runner, bundles)
        runner.run_command("cluster", "down", bundles[0])
        shutil.rmtree(bundles[0] / "metadata/0/data")
        start_bundles(runner, bundles[:1])
        runner.run_command("cluster", "down", bundles[1])
        job_id = runner.run_command("synthetic", "create", *PROFILES).strip()
        assert runner.read_json("job", "status", "latest", *ADMIN)["job_id"] == job_id


def test_workers_keep_running_while_the_etcd_member_of_their_host_cannot_start(runner):
    with create_bundles(runner, [{"etcd": True}] * 3 + [{"coordinator": True}]) as bundles:
        start_bundles(runner, bundles)
        runner.run_command("cluster", "down", bundles[0])

        def get_states():
            return [process.state for process in list_processes(bundles[:1], "workers", "metadata")]

        address = load_config(bundles[0] / "metadata/0/config.toml", MemberConfig).listen_address
        with socket.create_server(parse_address(address)) as conflicting_socket:
            assert "is in use" in runner.read_error("cluster", "up", bundles[0], "--detach", exit_status=1)
            assert get_states() == ["running", "stopped"]
            runner.run_command("cluster", "down", bundles[0])
            with runner.start_command("cluster", "up", bundles[0], "--restart") as process:
                assert any("is in use" in line for line in process.stderr)
                assert get_states() == ["running", "stopped"]
                conflicting_socket.close()
                wait_until(lambda: get_states() == ["running", "running"])


def test_replacement_and_pauses_on_bundles(runner):
    with create_bundles(runner, [{"coordinator": True}, {}, {}, {}, {"workers": 2}]) as bundles:
        assert start_bundles(runner, bundles)["spare_workers"] == [4, 5]
        runner.run_command("cluster", "replace-worker", 0, *ADMIN)
        assert "privacy threshold" in runner.read_error("cluster", "replace-worker", 1, *ADMIN, exit_status=1)
        assert "on another host" in runner.read_error("cluster", "replace-worker", 3, *ADMIN, exit_status=1)

        def list_paused_workers():
            return frozenset(worker.index for worker in list_processes(bundles, "workers") if worker.state == "paused")

        options = ("--worker-count=6", "--paused=2", "--seconds=0.2", "--duration=300")
        scripts = [subprocess.Popen([sys.executable, PAUSE_SCRIPT, bundle, *options]) for bundle in bundles]
        try:
            history = set()
            wait_until(lambda: history.add(list_paused_workers()) or len(frozenset().union(*history)) == 6)
            wait_until(lambda: len(list_paused_workers()) == 2)
        finally:
            for script in scripts:
                script.terminate()
            exit_statuses = [script.wait() for script in scripts]
        assert exit_statuses == [0] * 5
        assert list_paused_workers() == set()
        runner.run_command("cluster", "down", bundles[2])
        assert "not ready" in runner.read_error("cluster", "status", *ADMIN, "--wait-ready", 0, exit_status=1)
        assert "UNRESPONSIVE" in runner.run_command("cluster", "status", *ADMIN)
