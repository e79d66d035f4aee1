"""`cluster check` on one machine. tests/sites/ has its probes of broken links."""

import datetime
import resource
import shutil
from types import SimpleNamespace

import msgspec
import pytest

from coded_kmeans.api.cluster_requests import ClusterStatus
from coded_kmeans.api.config import ClusterConfig, Profile, load_config
from coded_kmeans.cli.output.findings import print_findings
from coded_kmeans.cluster import preflight
from coded_kmeans.cluster.directory import initialize_cluster
from coded_kmeans.cluster.launcher import LocalCluster
from coded_kmeans.cluster.readiness import wait_until_ready
from coded_kmeans.errors import InvalidInputError
from coded_kmeans.net import handshake
from tests.cli.support import CommandRunner, wait_until
from tests.coordinator.support import start_cluster


@pytest.fixture
def directory(tmp_path):
    initialize_cluster(tmp_path / "cluster", worker_count=4, privacy_threshold=1, fault_threshold=1, holders=["a"])
    return tmp_path / "cluster"


def get_problems(findings, kind=None):
    return {each.subject: each.problem for each in findings if each.problem and kind in (None, each.kind)}


def test_links_fail_until_the_cluster_runs(directory, capsys):
    findings = preflight.check_host(directory)
    assert ["refuses the connection" in problem for problem in get_problems(findings).values()] == [True] * 5
    print_findings(findings)
    output = capsys.readouterr().out
    assert "0 of 5" in output and "link: coordinator 0 at 127." in output
    cluster = LocalCluster(directory)
    try:
        cluster.start(detach=False)
        wait_until_ready(directory)
        findings = preflight.check_host(directory) + preflight.check_profile(directory / "profiles/a.toml")
    finally:
        cluster.stop()
    assert get_problems(findings) == {}
    assert {each.kind for each in findings} == {"certificate", "limit", "disk", "link", "service", "clock"}
    assert not any('"WARNING"' in line and "TLS" in line for line in (directory / "workers/1/process.log").open())


def test_running_cluster_shows_another_release_a_replacement_and_a_revocation(monkeypatch):
    with start_cluster(worker_count=5) as cluster:
        directory, admin_path = cluster.directory, cluster.directory / "profiles/admin.toml"
        with monkeypatch.context() as patch:
            patch.setattr(handshake, "PROTOCOL_VERSION", 99)
            problems = get_problems(preflight.check_host(directory)).values()
            assert ["install the same release" in problem for problem in problems] == [True] * 6

        cluster.kill_processes("workers", 1)
        assert list(get_problems(preflight.check_host(directory))) == [
            f"worker 1 at {cluster.config.worker_addresses[1]}"
        ]
        cluster.admin.replace_worker(1)
        assert get_problems(preflight.check_host(directory) + preflight.check_profile(admin_path)) == {}

        arguments = "certificate", "revoke", directory / "workers/2/identity.crt", "--profile", admin_path
        CommandRunner(directory).run_command(*arguments)
        expected = ["the certificate of this host's worker 2 is revoked"]
        wait_until(lambda: list(get_problems(preflight.check_host(directory)).values()) == expected)


def test_profile_check_names_a_worker_that_only_the_client_cannot_reach(tmp_path):
    with start_cluster() as cluster:
        shutil.copytree(cluster.directory, directory := tmp_path / "copy", ignore=shutil.ignore_patterns("data"))
        path, (first, second, *_) = (
            load_config(directory / "profiles/a.toml", Profile).cluster,
            cluster.config.worker_addresses,
        )
        path.write_text(path.read_text().replace(first, "\0").replace(second, first).replace("\0", second))
        problems = get_problems(preflight.check_profile(directory / "profiles/a.toml"))
        assert list(problems) == [f"worker 0 at {second}", f"worker 1 at {first}"]


def test_small_absent_and_unwritable_disks_are_named(directory, monkeypatch):
    monkeypatch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(free=752 * 2**20, total=2**40))
    assert get_problems(preflight.check_host(directory, 20 * 2**20), "disk") == {}
    problems = get_problems(preflight.check_host(directory, 21 * 2**20), "disk").values()
    assert ["752 MiB free, and the 5 data directories on it need 756 MiB" in each for each in problems] == [True] * 5
    (job_directory := directory / "workers/0/data/job").mkdir(parents=True)
    (job_directory / "mask-0").write_bytes(bytes(4 * 2**20))
    assert get_problems(preflight.check_host(directory, 21 * 2**20), "disk") == {}

    (directory / "workers/1/worker-1.mount-point").write_text(str(directory / "workers/1"))
    (directory / "workers/2/data").rmdir()
    (directory / "workers/2/data").touch()
    first, second = get_problems(preflight.check_host(directory), "disk").values()
    assert "is not mounted" in first and "cannot write" in second


def test_wrong_and_missing_certificates_are_named(directory, tmp_path):
    initialize_cluster(tmp_path / "other", worker_count=4, privacy_threshold=1, fault_threshold=1, holders=["a"])
    workers = directory / "workers"
    shutil.copy(workers / "1/identity.crt", workers / "0")
    shutil.copy(workers / "2/identity.key", workers / "1")
    for name in ("identity.crt", "identity.key"):
        shutil.copy(tmp_path / "other/workers/2" / name, workers / "2")
    (workers / "3/identity.crt").unlink()
    problems = get_problems(preflight.check_host(directory))
    assert list(problems) == [str(workers / f"{index}/identity.crt") for index in range(4)]
    causes = "not worker 0", "not for the key", "not issued by", "No such file"
    assert all(cause in problem for cause, problem in zip(causes, problems.values(), strict=True)), problems


@pytest.mark.parametrize("day_count", [-30, 10_000])
def test_certificate_outside_its_validity_is_named_with_the_time(directory, monkeypatch, day_count):
    class ShiftedTime(datetime.datetime):
        @classmethod
        def now(cls, zone):
            return datetime.datetime.now(zone) + datetime.timedelta(days=day_count)

    monkeypatch.setattr(preflight, "datetime", ShiftedTime)
    [problem] = get_problems(preflight.check_profile(directory / "profiles/a.toml")).values()
    assert "but the time is" in problem


def test_directory_without_processes_does_not_pass(directory, tmp_path):
    shutil.copy(directory / "cluster.toml", tmp_path)
    with pytest.raises(InvalidInputError, match="has no worker"):
        preflight.check_host(tmp_path)


def test_low_limits_are_named(tmp_path, monkeypatch):
    options = {"privacy_threshold": 1, "fault_threshold": 1, "holders": ["a"], "worker_memory_budget_bytes": 2**50}
    initialize_cluster(tmp_path, worker_count=4, **options)
    monkeypatch.setattr(resource, "getrlimit", lambda _: (100, 200))
    problems = get_problems(preflight.check_host(tmp_path), "limit")
    assert "hard limit is 200, and a process needs 325" in problems["open files"] and "exceed" in problems["memory"]


def test_status_findings_name_each_worker_and_clock(directory):
    status = ClusterStatus(((0, 1, 2, 3),), (), responsive_workers=(0, 1, 2), ready_workers=(0, 1))
    status = msgspec.structs.replace(status, write_errors={0: "No space left"})
    status = msgspec.structs.replace(status, excluded_workers=(1,), clock_skew_seconds={"coordinator 0": -42})
    problems = get_problems(
        preflight.list_status_findings(load_config(directory / "cluster.toml", ClusterConfig), status)
    )
    causes = {"worker 1": "excluded", "worker 2": "lacks a link", "worker 3": "not connected", "coordinator 0": "-42 s"}
    causes["worker 0"] = "No space left"
    assert problems.keys() == causes.keys() and all(causes[name] in problems[name] for name in causes)


def test_revoked_standby_coordinator_fails_every_check(tmp_path):
    with start_cluster(coordinator_count=2) as cluster:
        directory, admin_path = cluster.directory, cluster.directory / "profiles/admin.toml"
        arguments = "certificate", "revoke", directory / "coordinators/1/identity.crt", "--profile", admin_path
        CommandRunner(directory).run_command(*arguments)
        for name in ("workers/0", "coordinators/1"):  # The bundles of two hosts.
            (bundle := tmp_path / name.partition("/")[0]).mkdir()
            shutil.copytree(directory / name, bundle / name)
            for path in (directory / "cluster.toml", directory / "ca.crt"):
                shutil.copy(path, bundle)

        def assert_problem(findings):
            problems = get_problems(findings)
            assert list(problems) == [f"coordinator 1 at {cluster.config.coordinator_addresses[1]}"]
            assert all("is revoked" in each for each in problems.values())

        assert_problem(preflight.check_profile(directory / "profiles/a.toml"))
        assert_problem(preflight.check_host(tmp_path / "workers", 0))
        wait_until(lambda: get_problems(preflight.check_host(tmp_path / "coordinators")))
        assert_problem(preflight.check_host(tmp_path / "coordinators"))
