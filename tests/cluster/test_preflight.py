"""`cluster check` on one machine. tests/sites/ has its probes of broken links."""

import datetime
import resource
import shutil

import msgspec
import pytest

from coded_kmeans.api.cluster_requests import ClusterStatus
from coded_kmeans.api.config import ClusterConfig, load_config
from coded_kmeans.cli.output.findings import print_findings
from coded_kmeans.cluster import preflight
from coded_kmeans.cluster.directory import initialize_cluster
from coded_kmeans.cluster.launcher import LocalCluster
from coded_kmeans.cluster.readiness import wait_until_ready
from coded_kmeans.errors import InvalidInputError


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
    assert {each.kind for each in findings} == {"certificate", "limit", "link", "service", "clock"}
    assert not any('"WARNING"' in line and "TLS" in line for line in (directory / "workers/1/process.log").open())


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
    assert "hard limit is 200, and a process needs 261" in problems["open files"] and "exceed" in problems["memory"]


def test_status_findings_name_each_worker_and_clock(directory):
    status = ClusterStatus(((0, 1, 2, 3),), (), responsive_workers=(0, 1, 2), ready_workers=(0, 1))
    status = msgspec.structs.replace(status, excluded_workers=(1,), clock_skew_seconds={"coordinator 0": -42})
    problems = get_problems(
        preflight.list_status_findings(load_config(directory / "cluster.toml", ClusterConfig), status)
    )
    causes = {"worker 1": "excluded", "worker 2": "lacks a link", "worker 3": "not connected", "coordinator 0": "-42 s"}
    assert problems.keys() == causes.keys() and all(causes[name] in problems[name] for name in causes)
