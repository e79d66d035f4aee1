"""Requests that time out, and work that is repeated, after a fault of the metadata or of its copies."""

import asyncio
from random import Random

import pytest

from coded_kmeans.coordinator.recovery.confirmation import COPY_TIMEOUT_SECONDS
from coded_kmeans.coordinator.scheduling.group_driver import GroupDriver
from coded_kmeans.errors import UnavailableError
from coded_kmeans.worker.records import RecordStore
from tests.simulation.reconfiguration import start_reconfigurable_cluster
from tests.simulation.recovery import start_recovery_cluster
from tests.simulation.test_reconfiguration import History


@pytest.mark.xfail(strict=True, raises=UnavailableError, reason="every name waits for the copies of every tombstone")
def test_name_resolves_while_the_deletion_of_a_job_with_another_name_is_unconfirmed():
    with start_recovery_cluster(group_size=4) as cluster:
        cluster.finish_job(job_id := cluster.create_job(name="nightly"), "a")
        cluster.finish_job(other_id := cluster.create_job(name="other"), "a")
        with cluster.stop_machines(cluster.workers):
            with pytest.raises(UnavailableError, match="outcome is unknown"):
                cluster.call("admin", "delete_job", other_id)
            assert cluster.call("a", "find_job", "nightly").job_id == job_id


@pytest.mark.xfail(strict=True, raises=UnavailableError, reason="each repetition needs new copies within the timeout")
def test_seal_is_confirmed_although_every_copy_exceeds_the_copy_timeout(monkeypatch):
    async def store_after_delay(*arguments):
        await asyncio.sleep(1.2 * COPY_TIMEOUT_SECONDS)
        await store_record(*arguments)

    store_record = RecordStore.store_record
    monkeypatch.setattr("tests.simulation.recovery.CLIENT_TIMEOUT_SECONDS", 60.0)
    with start_recovery_cluster() as cluster:
        job_id = cluster.create_job()
        monkeypatch.setattr(RecordStore, "store_record", store_after_delay)
        cluster.call("admin", "seal_job", job_id)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the store has the results of a start's tasks")
def test_loss_of_the_store_repeats_no_finished_task_of_the_start(monkeypatch):
    async def record_and_count(driver, result, keys):
        await record_result(driver, result, keys)
        finished_keys.append(result.key)

    finished_keys, record_result = [], GroupDriver._record_result
    with start_recovery_cluster() as cluster:
        job_id = cluster.create_job("ab", initial_centers=None, cluster_count=3, feature_count=2)
        monkeypatch.setattr(GroupDriver, "_record_result", record_and_count)
        cluster.call("admin", "seal_job", job_id)
        cluster.run_until(lambda: len(finished_keys) >= 3)
        cluster.restart_coordinators(cluster.empty_store)
        cluster.call("admin", "wait_for_job", job_id)
    assert len(set(finished_keys)) == len(finished_keys)


@pytest.mark.xfail(strict=True, raises=UnavailableError, reason="only the command can sign the next configuration")
def test_job_is_created_after_a_change_of_the_groups_was_killed():
    with start_reconfigurable_cluster(0, spare_count=3) as cluster:
        History(cluster, Random(0)).run_job()
        command = cluster.start_command(fault_threshold=2)
        cluster.run_until(lambda: cluster.stored.get(cluster.coordinators[0].identity))
        command.kill()
        cluster.advance_time(60)
        cluster.create_job()
