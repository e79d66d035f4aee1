"""A replacement never costs an acknowledged upload or a committed result. The group has 6 members and 4 spares."""

import contextlib
import shutil

import pytest

from coded_kmeans.api.config import ClusterConfig, WorkerConfig, load_config
from coded_kmeans.client.sync_client import Client
from coded_kmeans.coordinator.handlers.replacement import assign_spare
from coded_kmeans.coordinator.state.catalog import Placement
from coded_kmeans.errors import InvalidInputError, RefusedError, UnavailableError
from tests.cli.support import CommandRunner, wait_until
from tests.coordinator.support import start_cluster


@pytest.fixture
def cluster():
    with start_cluster(worker_count=10, group_size=6) as running_cluster:
        yield running_cluster


def stop_workers(cluster, *indexes):
    cluster.kill_processes("workers", *indexes)
    wait_until(lambda: set(indexes).isdisjoint(cluster.admin.get_cluster_status().responsive_workers))


def start_empty_worker(cluster, index, absent_indexes):
    shutil.rmtree(load_config(cluster.directory / f"workers/{index}/config.toml", WorkerConfig).data_directory)
    cluster.start_processes(except_workers=absent_indexes)
    wait_until(lambda: index in cluster.admin.get_cluster_status().responsive_workers)


def test_successive_replacements_of_healthy_workers_wait_for_each_repair(cluster):
    finished_job, open_job = cluster.finish_job(cluster.create_job()), cluster.create_job()

    def try_replacement(index):
        try:
            return cluster.admin.replace_worker(index)
        except RefusedError as error:
            assert f"wait until the shares of workers [{5 + index}] are repaired" in str(error)

    for index in range(4):
        wait_until(lambda index=index: try_replacement(index))
        assert len(cluster.list_objects(5 + index, open_job, "rows")) == 2 or index == 0
    cluster.finish_job(open_job)
    cluster.assert_result(finished_job, 2)


def test_stopped_worker_is_not_replaced_while_its_shares_are_needed(cluster):
    job_id = cluster.finish_job(cluster.create_job())
    stop_workers(cluster, 0, 1, 2, 3)
    for index in range(5):
        with pytest.raises(RefusedError, match=rf"\({job_id}\);.* start or readmit workers \[0, 1, 2, 3\]"):
            cluster.admin.replace_worker(index)
    cluster.start_processes()
    cluster.assert_result(job_id, 2)


def test_3_of_6_stopped_workers_are_replaced_without_a_loss(cluster):
    job_id = cluster.finish_job(cluster.create_job())
    wait_until(lambda: len({tuple(cluster.list_objects(index, job_id)) for index in range(6)}) == 1)
    stop_workers(cluster, 0, 1, 2)
    with pytest.raises(RefusedError, match=r"start or readmit workers \[0, 1, 2\]"):
        cluster.admin.replace_worker(3)
    admin = Client(cluster.directory / "profiles/admin.toml", timeout_seconds=10)
    with admin, contextlib.suppress(UnavailableError):
        admin.replace_worker(0)
    cluster.admin.replace_worker(1)
    assert cluster.admin.replace_worker(2).groups == ((6, 7, 8, 3, 4, 5),)
    cluster.assert_result(job_id, 2)


def test_group_that_lost_4_of_6_hosts_is_rebuilt_after_its_jobs_are_deleted(cluster):
    job_id = cluster.create_job()
    stop_workers(cluster, 0, 1, 2, 3)
    with pytest.raises(RefusedError, match="delete those jobs"):
        cluster.admin.replace_worker(0)
    with Client(cluster.directory / "profiles/admin.toml", timeout_seconds=6) as admin:
        with contextlib.suppress(UnavailableError):  # No quorum can confirm the first changes.
            admin.delete_job(job_id)
        with pytest.raises(RefusedError, match=r"needs 3 responsive members .* empty data directory"):
            admin.replace_worker(0)
        start_empty_worker(cluster, 3, absent_indexes=[0, 1, 2])
        with contextlib.suppress(UnavailableError):
            admin.replace_worker(0)
    for index in (1, 2):
        cluster.admin.replace_worker(index)
    assert cluster.admin.replace_worker(3).groups == ((6, 7, 8, 9, 4, 5),)
    cluster.finish_job(cluster.create_job())


def test_commands_name_the_remedy_and_delete_a_job_of_a_lost_group_after_a_restart(cluster, tmp_path):
    job_id, profile = cluster.create_job(), cluster.directory / "profiles/admin.toml"
    stop_workers(cluster, *range(5))
    cluster.kill_processes("coordinators")
    for index in range(5):
        (cluster.directory / f"workers/{index}/config.toml").unlink()
    cluster.launcher.start(detach=False)
    with Client(profile, timeout_seconds=6) as admin:

        def names_remedy():
            with pytest.raises(UnavailableError) as raised:
                admin.replace_worker(0)
            return "empty data directory" in str(raised.value)

        wait_until(names_remedy)
    with CommandRunner(tmp_path).start_command("job", "delete", job_id, "--profile", profile) as process:
        wait_until(lambda: cluster.run_with_catalog(lambda catalog: catalog.store.get(f"tombstone/{job_id}")))
        process.terminate()  # No quorum can confirm the deletion yet.


def test_spellings_that_an_earlier_release_stored_are_one_operator():
    config = ClusterConfig(
        cluster_id="0",
        privacy_threshold=1,
        fault_threshold=1,
        group_size=4,
        group_count=1,
        worker_addresses=tuple(f"worker{index}:1" for index in range(5)),
        coordinator_addresses=("coordinator:1",),
        worker_operators=("North Bank", "b", "c", "d", "north  bank"),
    )
    with pytest.raises(RefusedError, match="privacy threshold"):
        assign_spare(Placement.create_initial(config), config, 1, [4])
    with pytest.raises(InvalidInputError, match="'north bank' has 2 workers"):
        config.check_members([0, 4, 2, 3])


def test_restarted_coordinator_replaces_2_of_4_workers_and_keeps_the_result():
    with start_cluster(worker_count=6) as cluster:
        job_id = cluster.finish_job(cluster.create_job())
        wait_until(lambda: len({tuple(cluster.list_objects(index, job_id)) for index in range(4)}) == 1)
        cluster.launcher.stop()
        cluster.start_processes(except_workers=[0, 1])
        start_empty_worker(cluster, 1, absent_indexes=[0])
        assert cluster.admin.replace_worker(0).groups == ((4, 1, 2, 3),)
        wait_until(lambda: cluster.list_objects(4, job_id) == cluster.list_objects(2, job_id))
        assert cluster.admin.replace_worker(1).groups == ((4, 5, 2, 3),)
        cluster.assert_result(job_id, 2)
