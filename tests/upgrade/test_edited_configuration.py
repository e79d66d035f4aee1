"""The first start on the data of an earlier release, which stored no configuration, with an edited cluster file."""

import re
import shutil
from contextlib import closing

import msgspec
import numpy as np
import pytest

from coded_kmeans import Client, CodedKMeansError, JobSpec
from coded_kmeans.api.config import ClusterConfig, load_config
from coded_kmeans.api.configuration import Configuration, ConfigurationError
from coded_kmeans.api.earlier_configuration import ConfigurationEvidence
from coded_kmeans.api.records import JobRecord, encode_record
from coded_kmeans.cluster.directory import initialize_cluster
from coded_kmeans.cluster.launcher import LocalCluster
from coded_kmeans.cluster.readiness import wait_until_ready
from coded_kmeans.coordinator.recovery.snapshot import read_snapshot
from coded_kmeans.coordinator.state.catalog import Generation, Placement
from coded_kmeans.storage.objects import ObjectStore
from coded_kmeans.worker.earlier_records import collect_evidence
from tests.cli.support import wait_until
from tests.client.test_result import JOB
from tests.support.configuration import edit_config, read_files
from tests.upgrade.test_upgrade import RELEASES, UpgradedCluster

ROWS = np.random.default_rng(0).integers(256, size=(20, 2))
CONFIGURATION = Configuration(
    cluster_id="id", privacy_threshold=1, fault_threshold=1, group_size=6, group_count=1, worker_count=8
)


def check_changes(evidence, **changes):
    evidence.check_configuration(msgspec.structs.replace(CONFIGURATION, **changes), "file", "records")


@pytest.mark.parametrize("release", RELEASES)
def test_records_and_snapshot_pass_unchanged_and_name_an_edited_parameter(tmp_path, release):
    cluster = UpgradedCluster(tmp_path, release)
    configuration = Configuration.create(load_config(tmp_path / "cluster/cluster.toml", ClusterConfig))
    with closing(ObjectStore(cluster.get_data_directory(0), f"worker 0 of cluster {configuration.cluster_id}")) as disk:
        evidence = collect_evidence(disk)
    snapshot = read_snapshot(tmp_path / "metadata.snapshot")
    for check in (lambda *arguments: evidence.check_configuration(*arguments, "records"), snapshot.check_configuration):
        check(configuration, "file")
        for name, value in (("privacy_threshold", 2), ("group_size", 4), ("group_count", 1)):
            expected = f"{name} is {value} in file but {getattr(configuration, name)} in "
            with pytest.raises(ConfigurationError, match=expected):
                check(msgspec.structs.replace(configuration, **{name: value}), "file")


def test_fence_or_placement_determines_a_group_size_with_the_same_slot_count():
    fenced, replaced = ConfigurationEvidence(), ConfigurationEvidence()
    fenced.add_generation(encode_record(Generation(spare_count=2)))
    replaced.add_generation(encode_record(Generation(spare_count=1)))
    replaced.add_placement(encode_record(Placement(((6, 1, 2, 3, 4, 5),), (7,))))
    for evidence in (fenced, replaced):
        check_changes(evidence)
        for changes in ({"group_size": 7}, {"group_size": 5}):
            with pytest.raises(ConfigurationError, match=r"group_size is \d in file but 6 in records"):
                check_changes(evidence, **changes)
        with pytest.raises(ConfigurationError, match="worker_addresses is 7 in file but 8 in records"):
            check_changes(evidence, worker_count=7)


def test_jobs_of_several_configurations_do_not_block_the_upgrade(caplog):
    evidence = ConfigurationEvidence()
    options = {"segment_row_count": 4, "batch_block_limit": 1, "cutoff": None, "created_at": 0}
    for names in (("a",), ("a", "b")):
        evidence.add_job(JobRecord(job_id="", parameters=JOB.parameters, initial_centers=names, **options), [])
    check_changes(evidence)
    assert "several configurations" in caplog.text


def test_refused_first_start_stores_nothing_and_the_next_one_stores_the_configuration(tmp_path):
    cluster = UpgradedCluster(tmp_path, "0.4.0")
    directory = cluster.launcher.directory
    objects = read_files(directory / "workers", "data/*/*")
    try:
        with edit_config(directory / "cluster.toml", privacy_threshold=2), pytest.raises(CodedKMeansError) as raised:
            cluster.start()
        cluster.launcher.stop()
        assert re.search("privacy_threshold is 2 in .* but 1 in the records in", str(raised.value))
        assert objects and read_files(directory / "workers", "data/*/*") == objects
        assert not read_files(directory, "config.stored")
        cluster.start()
        with Client(directory / "profiles/a.toml") as holder:
            assert holder.verify_result(holder.download(cluster.jobs["finished"]), cluster.data["a"])
        process_count = len(read_files(directory, "config.toml")) + len(list(directory.glob("workers/*")))
        wait_until(lambda: len(read_files(directory, "config.stored")) == process_count)
    finally:
        cluster.launcher.stop()


def read_worker_evidence(cluster, index):
    """Return a function from changes of the configuration to the group size that the worker's data proves."""
    configuration = Configuration.create(load_config(cluster.launcher.directory / "cluster.toml", ClusterConfig))
    owner = f"worker {index} of cluster {configuration.cluster_id}"
    with closing(ObjectStore(cluster.get_data_directory(index), owner)) as disk:
        evidence, names = collect_evidence(disk), disk.list_names()
    return lambda **changes: evidence.find_minimum_group_size(
        msgspec.structs.replace(configuration, **changes), "file", index, names
    )


@pytest.mark.parametrize("release", RELEASES)
def test_shares_prove_the_position_of_their_worker_and_contradict_another_group(tmp_path, release):
    cluster = UpgradedCluster(tmp_path, release)
    assert [read_worker_evidence(cluster, index)() for index in range(12)] == [1, 2, 3, 4, 5, 6] * 2
    for index, group_size in ((6, 7), (5, 5)):
        with pytest.raises(ConfigurationError, match=f"worker {index} has shares of group {index // 6}, but is no"):
            read_worker_evidence(cluster, index)(group_size=group_size)


@pytest.fixture
def earlier_cluster(tmp_path):
    """A stopped group of 6 with a finished and an open job. Like an earlier release, it has stored no configuration."""
    options = {"privacy_threshold": 1, "fault_threshold": 1, "holders": ["a"]}
    initialize_cluster(tmp_path, worker_count=7, group_size=6, **options)
    launcher, addresses = LocalCluster(tmp_path), load_config(tmp_path / "cluster.toml", ClusterConfig).worker_addresses
    (tmp_path / "workers/6").rename(tmp_path / "added")
    delete_stored_configurations(tmp_path)
    try:
        with edit_config(tmp_path / "cluster.toml", worker_addresses=addresses[:6]):
            launcher.start(detach=False)
            wait_until_ready(tmp_path)
            with Client(tmp_path / "profiles/admin.toml") as admin, Client(tmp_path / "profiles/a.toml") as holder:
                job = JobSpec.create(initial_centers=ROWS[:2], iteration_count=1, lower_bounds=0, upper_bounds=255)
                job_ids = [admin.create_job(job) for _ in range(2)]
                for job_id in job_ids:
                    holder.upload(job_id, ROWS)
                admin.seal_job(job_ids[0])
                admin.wait_for_job(job_ids[0])
            wait_until(lambda: len(list(tmp_path.glob(f"workers/*/data/{job_ids[1]}/rows-*"))) == 6)
            launcher.stop()
        delete_stored_configurations(tmp_path)
        yield launcher, addresses, job_ids
    finally:
        launcher.stop()


def delete_stored_configurations(directory):
    for path in read_files(directory, "config.stored"):
        path.unlink()


def count_refusals(directory, worker_index):
    logs = read_files(directory / "coordinators", "*.log").values()
    return sum(log.count(f"worker {worker_index} has no share of an earlier release".encode()) for log in logs)


def test_worker_at_an_added_position_gets_no_repair_and_an_emptied_one_needs_a_confirmation(earlier_cluster):
    """Point 6 has the secrets, so the repair of worker 6 gave it the rows. No record contradicts this edit."""
    launcher, addresses, (job_id, open_job_id) = earlier_cluster
    directory = launcher.directory
    (directory / "added").rename(directory / "workers/6")
    with edit_config(directory / "cluster.toml", group_size=7):
        launcher.start(detach=False)
        with Client(directory / "profiles/a.toml") as holder, pytest.raises(CodedKMeansError, match="group_size 7"):
            holder.download(job_id)
        wait_until(lambda: count_refusals(directory, 6) or any(directory.glob("workers/6/data/*/rows-*")))
        launcher.stop()
    assert not any(directory.glob("workers/6/data/*/*")) and not read_files(directory, "config.stored")

    shutil.rmtree(directory / "workers/6")
    [rows_path] = directory.glob(f"workers/5/data/{open_job_id}/rows-*")
    share = rows_path.read_bytes()
    shutil.rmtree(directory / "workers/5/data")
    with edit_config(directory / "cluster.toml", worker_addresses=addresses[:6]):
        launcher.start(detach=False)
        with Client(directory / "profiles/a.toml") as holder:
            assert holder.verify_result(holder.download(job_id), ROWS)
        wait_until(lambda: count_refusals(directory, 5))
        launcher.stop()
        with edit_config(directory / "coordinators/0/config.toml", confirmed_group_size=6):
            launcher.start(detach=False)
            wait_until(lambda: rows_path.exists() and len(read_files(directory, "config.stored")) == 13)
    assert rows_path.read_bytes() == share
