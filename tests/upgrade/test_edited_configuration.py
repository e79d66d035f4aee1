"""The first start on the data of an earlier release, which stored no configuration, with an edited cluster file."""

import re
from contextlib import closing

import msgspec
import pytest

from coded_kmeans import Client, CodedKMeansError
from coded_kmeans.api.config import ClusterConfig, load_config
from coded_kmeans.api.configuration import Configuration, ConfigurationError
from coded_kmeans.api.earlier_configuration import ConfigurationEvidence
from coded_kmeans.api.records import JobRecord, encode_record
from coded_kmeans.coordinator.recovery.snapshot import read_snapshot
from coded_kmeans.coordinator.state.catalog import Generation, Placement
from coded_kmeans.storage.objects import ObjectStore
from coded_kmeans.worker.earlier_records import collect_evidence
from tests.cli.support import wait_until
from tests.client.test_result import JOB
from tests.support.configuration import edit_config, read_files
from tests.upgrade.test_upgrade import RELEASES, UpgradedCluster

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
