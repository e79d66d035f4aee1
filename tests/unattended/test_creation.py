"""Refusals of `job create`."""

import shutil
from datetime import UTC, datetime

import pytest

from coded_kmeans.client.job_file import JobSpec
from coded_kmeans.client.sync_client import Client
from coded_kmeans.cluster.directory import add_holder_profile
from coded_kmeans.errors import InvalidInputError
from tests.cli.support import CommandRunner, wait_until
from tests.coordinator.support import start_cluster


@pytest.fixture(scope="module")
def cluster():
    with start_cluster() as running_cluster:
        yield running_cluster


def list_orphan_directories(cluster):
    names = {path.name for index in range(4) for path in cluster.get_data_directory(index).glob("[0-9a-f]" * 16)}
    return names - {status.job_id for status in cluster.admin.list_jobs()}


def test_refused_creation_leaves_no_shares(cluster, tmp_path):
    CommandRunner(tmp_path).run_command("holder", "remove", cluster.directory, "c")
    job_count = len(cluster.admin.list_jobs())
    for options, message in [
        ({"cutoff": datetime(2001, 1, 1, tzinfo=UTC)}, "has already passed"),
        ({"cutoff": datetime(datetime.now(UTC).year + 45, 1, 1, tzinfo=UTC)}, "at most 365 days from now"),
        ({"required_holders": ["a", "c"]}, "were removed and cannot upload: c$"),
    ]:
        with pytest.raises(InvalidInputError, match=message):
            cluster.create_job(**options)
    assert len(cluster.admin.list_jobs()) == job_count
    wait_until(lambda: not list_orphan_directories(cluster), timeout_seconds=30)


def test_misspelt_required_holder_is_refused(cluster):
    add_holder_profile(cluster.directory, "south")
    (cluster.directory / "profiles/job.toml").write_text("iteration_count = 1")
    with pytest.raises(InvalidInputError, match=r"the name 'suoth' \(did you mean 'south'\?\), 'admin', 'job';"):
        cluster.create_job(holders="", required_holders=["a", "suoth", "admin", "job"])
    job_id = cluster.create_job(holders="", required_holders=["south"])
    assert cluster.admin.get_status(job_id).missing_holders == ("south",)


def test_administrator_without_the_holders_profiles(cluster, tmp_path, caplog):
    cluster.create_job(holders="b")
    (tmp_path / "profiles").mkdir()
    for name in ("cluster.toml", "ca.crt", "profiles/admin.toml", "profiles/admin.crt", "profiles/admin.key"):
        shutil.copy(cluster.directory / name, tmp_path / name)
    arguments = {"cluster_count": 1, "lower_bounds": [0], "upper_bounds": [1], "iteration_count": 1}
    with Client(tmp_path / "profiles/admin.toml") as admin:
        admin.create_job(JobSpec.create(**arguments, required_holders=["b", "west"]))
        assert "no upload has the name 'west'; the job fails" in caplog.text
        shutil.copy(cluster.directory / "profiles/a.toml", tmp_path / "profiles")
        admin.create_job(JobSpec.create(**arguments, required_holders=["a", "b"]))  # An upload shows that b exists.
        with pytest.raises(InvalidInputError, match="'west'"):
            admin.create_job(JobSpec.create(**arguments, required_holders=["b", "west"]))
