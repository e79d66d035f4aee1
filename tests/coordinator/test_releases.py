"""Holders download releases and never working centers, also of a job that an earlier release began."""

import dataclasses

import msgspec
import pytest
from msgspec.structs import replace

from coded_kmeans.api.migrations import decode_commit
from coded_kmeans.api.records import RECORD_FORMAT_VERSION, Commit, decode_record, encode_record
from coded_kmeans.api.worker_requests import ReadCenters
from coded_kmeans.coding.linear_checksum import TRAILER_BYTES
from coded_kmeans.coordinator.state.catalog import format_commit_key
from coded_kmeans.errors import CodedKMeansError, UnavailableError
from coded_kmeans.lloyd.layout import ShareLayout
from tests.cli.support import wait_until
from tests.coordinator.support import HOLDER_A, WORKER, start_cluster
from tests.coordinator.test_view import JOB
from tests.simulation.runner import run_scenario
from tests.simulation.scenario import draw_scenario

OLD_FIELDS = {"iteration": 1, "centers": ["first", "second"], "labels": ["a", "b", "c"]}
SEALED_JOB = replace(JOB, batch_sizes=((4, 2), (3,)))


def decode_fields(version, **fields):
    return decode_commit(bytes([version]) + msgspec.msgpack.encode(OLD_FIELDS | fields), SEALED_JOB)


def test_commit_of_the_first_release_serves_its_centers_also_after_each_rewrite():
    centers = ("first", "second")
    expected = Commit(1, centers, ("a", "b", "c"), centers, (0, 0, 1), release_size=1, release_kind="centers")
    assert decode_fields(1) == decode_fields(2, releases=[], label_groups=[]) == expected
    assert decode_commit(encode_record(expected), SEALED_JOB) == expected and expected.find_flags(0) is None


@pytest.mark.parametrize("version", [2, RECORD_FORMAT_VERSION])
def test_later_commit_without_releases_never_serves_its_centers(version):
    with pytest.raises(msgspec.ValidationError, match="releases"):
        decode_fields(version, label_groups=[])
    commit = decode_fields(version, releases=[], label_groups=[0, 0, 1])
    assert (commit.releases, commit.release_kind) == ((), "release")


def test_record_of_a_later_release_is_refused():
    with pytest.raises(CodedKMeansError, match=f"format version {RECORD_FORMAT_VERSION + 1}"):
        decode_fields(RECORD_FORMAT_VERSION + 1)


def test_worker_never_answers_with_the_working_centers():
    with start_cluster() as cluster:
        job_id = cluster.finish_job(cluster.create_job(1))
        layout = ShareLayout(cluster.config.group, cluster.admin.get_status(job_id).parameters)
        commit, _ = cluster.run_with_catalog(lambda catalog: catalog.read(format_commit_key(job_id, 1), Commit))
        paths = [
            cluster.get_data_directory(0) / name for name in (f"{job_id}/commit-1", *commit.centers, *commit.releases)
        ]
        wait_until(lambda: all(path.exists() for path in paths))
        cluster.kill_processes("coordinators")  # Nothing repairs the release.
        _, share = cluster.send_request(HOLDER_A, WORKER, ReadCenters(job_id, 1))
        assert len(share) == layout.get_format("release").byte_count and paths[2].read_bytes()[
            :-TRAILER_BYTES
        ].endswith(share)
        paths[2].unlink()
        for _ in range(2):  # The first read removes the release from the worker's inventory.
            with pytest.raises(UnavailableError, match="does not hold"):
                cluster.send_request(HOLDER_A, WORKER, ReadCenters(job_id, 1))
        cluster.replace_object(0, f"{job_id}/commit-1", encode_record(replace(commit, releases=commit.centers)))
        with pytest.raises(CodedKMeansError, match="is not a release object"):
            cluster.send_request(HOLDER_A, WORKER, ReadCenters(job_id, 1))
        cluster.replace_object(0, f"{job_id}/commit-1", encode_record(replace(commit, releases=(), label_groups=())))
        with pytest.raises(UnavailableError, match="does not hold"):
            cluster.send_request(HOLDER_A, WORKER, ReadCenters(job_id, 1))


@pytest.mark.parametrize(("kind", "version"), [("update", 1), ("scatter", 1), ("update", 2), ("scatter", 2)])
def test_uncommitted_result_of_an_earlier_format_version_is_computed_again(kind, version):
    """The simulation checks that every commit has releases on a quorum, and that the downloads are exact."""
    scenarios = (draw_scenario(seed) for seed in range(5, 1000, 10))
    scenario = next(each for each in scenarios if each.cluster.group_count == 2 and not each.has_cutoff)
    old_ids, committed_names = [], []

    def prepare_cluster(cluster, _):
        transact = cluster.database.transact

        def transact_with_one_old_result(conditions, writes, *arguments):
            for key, value in writes.items():
                if value and f"/{kind}/" in key and not old_ids:
                    old_ids.append(decode_record(value, dict)["attempt_id"])
                    writes = {**writes, key: bytes([version]) + value[1:]}
                elif value and "/commit/" in key:
                    committed_names.extend(decode_record(value, Commit).releases)
            return transact(conditions, writes, *arguments)

        cluster.database.transact = transact_with_one_old_result

    assert not run_scenario(dataclasses.replace(scenario, faults=()), 0, prepare_cluster=prepare_cluster).violations
    assert committed_names and not any(name.endswith(old_ids[0]) for name in committed_names)
