"""A coordinator leaves the store alone while one of an earlier release, which cannot read its records, serves."""

import pytest

from coded_kmeans import Client
from coded_kmeans.api.records import RECORD_FORMAT_VERSION, encode_record
from coded_kmeans.coordinator.state.catalog import COORDINATOR_PREFIX, CoordinatorRecord
from coded_kmeans.errors import UnavailableError
from tests.coordinator.support import start_cluster


def test_coordinator_writes_nothing_while_an_earlier_release_has_a_quorum():
    def write_earlier_record(reachable_groups):
        value = bytes([RECORD_FORMAT_VERSION - 1]) + encode_record(CoordinatorRecord(reachable_groups, {}, True))[1:]
        return cluster.run_with_catalog(lambda catalog: catalog.store.transact({}, {f"{COORDINATOR_PREFIX}1": value}))

    with start_cluster() as cluster:
        cluster.kill_processes("coordinators", 0)
        revision = write_earlier_record((0,))
        cluster.launcher.start(detach=False)
        with (
            Client(cluster.directory / "profiles/admin.toml", timeout_seconds=4) as admin,
            pytest.raises(UnavailableError),
        ):
            admin.list_jobs()
        assert write_earlier_record(()) == revision + 1
        cluster.finish_job(cluster.create_job())
