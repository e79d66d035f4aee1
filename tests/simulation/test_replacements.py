"""Replacements around a restart of the coordinator, and an outage or a loss of its store."""

import contextlib
from unittest import mock

import pytest

from coded_kmeans.api.cluster_requests import ClusterStatus
from coded_kmeans.api.config import ClusterConfig
from coded_kmeans.api.records import encode_record
from coded_kmeans.api.requests import ReplaceWorker
from coded_kmeans.api.sites import Site, SiteHost
from coded_kmeans.coordinator.scheduling.repairer import GroupRepairer
from coded_kmeans.coordinator.state import lifecycle
from coded_kmeans.coordinator.state.catalog import GENERATION_KEY, Generation
from coded_kmeans.errors import CodedKMeansError, RefusedError, UnavailableError
from tests.simulation import metadata
from tests.simulation.placements import start_empty_workers, write_unfenced_replacements
from tests.simulation.recovery import CLIENT_TIMEOUT_SECONDS, start_recovery_cluster


@pytest.mark.parametrize("replaced_index", [None, 0, 5])
@pytest.mark.parametrize("source", ["spares", "store"])
def test_unconfirmed_replacements_do_not_outrank_a_later_confirmed_placement(source, replaced_index):
    with start_recovery_cluster(spare_count=3) as cluster:
        absent_workers = cluster.workers[6:8]
        with cluster.stop_machines(cluster.workers[:6] + cluster.workers[8:]):
            write_unfenced_replacements(cluster, range(2))
            saved = cluster.save_store()
            for machine in absent_workers:
                machine.kill()
            cluster.restart_coordinators(cluster.empty_store)
        job_id = cluster.create_job()
        cluster.advance_time(3)
        if replaced_index is not None:
            cluster.call("admin", "replace_worker", replaced_index)
        groups = cluster.call("admin", "get_cluster_status").groups
        if source == "store":
            for disk in cluster.disks[6:8]:
                disk.wipe()
            cluster.restart_coordinators(saved)
        for machine in absent_workers:
            machine.start()
        cluster.advance_time(8)
        assert cluster.call("admin", "get_cluster_status").groups == groups
        assert cluster.read_record(GENERATION_KEY, Generation).unverified_workers == ()
        assert cluster.count_copies("placement-1") == 0
        cluster.finish_job(job_id, "a")


@pytest.mark.parametrize("late_indexes", [[6], [1, 2, 3]])
def test_replacement_after_a_restart_waits_for_the_workers_to_reconnect(late_indexes):
    with start_recovery_cluster(spare_count=1) as cluster:
        cluster.create_job()
        with cluster.stop_machines([cluster.workers[index] for index in late_indexes]):
            cluster.restart_coordinators(cluster.save_store())
            replacement = cluster.start_call("admin", "replace_worker", 0)
            cluster.advance_time(3)
        cluster.run_until(replacement.done)
        assert replacement.result().groups == ((6, 1, 2, 3, 4, 5),)


def test_replacement_is_refused_if_no_spare_connects_after_a_restart():
    with start_recovery_cluster(spare_count=1) as cluster:
        cluster.workers[6].kill()
        cluster.restart_coordinators(cluster.save_store())
        with pytest.raises(RefusedError, match="no spare worker is responsive"):
            cluster.call("admin", "replace_worker", 0)


def send_replacement(cluster):
    """Omit the client's read of the revision, as if the fault began after it. That read would fail without advice."""
    call = cluster.clients["admin"]._coordinators.call(ReplaceWorker(0), ClusterStatus, fail_fast=False)
    cluster.run_until((task := cluster.client_machines["admin"].loop.create_task(call)).done)
    task.result()


@pytest.mark.parametrize(
    ("fault", "expected_pattern"),
    [
        ("store_outage", "store did not answer"),
        ("restore", "is reconciling"),
        ("interrupted_restore", "restore has not finished"),
        ("lost_hosts", "lost for good"),
    ],
)
def test_replacement_suggests_empty_workers_only_if_they_would_allow_it(fault, expected_pattern):
    with start_recovery_cluster(spare_count=5) as cluster, contextlib.ExitStack() as stack:
        job_id = cluster.create_job("")
        if fault == "store_outage":
            # The default equals the client's timeout, so the message would depend on a random draw.
            stack.enter_context(mock.patch("tests.simulation.metadata.REQUEST_TIMEOUT_SECONDS", 1.0))
            stack.enter_context(cluster.stop_store())
        else:
            for machine in cluster.workers[:5]:
                machine.kill()
            saved = cluster.save_store()
            if fault != "lost_hosts":
                generation = Generation() if fault == "restore" else Generation(state="restoring")
                entry = saved["entries"][GENERATION_KEY]
                saved["entries"][GENERATION_KEY] = entry._replace(value=encode_record(generation))
            cluster.restart_coordinators(saved)
        for request in send_replacement, lambda _: cluster.call("admin", "replace_worker", 0):
            with pytest.raises(UnavailableError, match=expected_pattern) as error:
                request(cluster)
            message = str(error.value)
            assert ("empty data directory" in message) == (fault == "lost_hosts")
            assert "delete" not in message
        if fault == "lost_hosts":
            start_empty_workers(cluster, [3, 4])
        for method, argument in [("delete_job", job_id), *(("replace_worker", index) for index in range(5))]:
            with contextlib.suppress(UnavailableError):  # No quorum can confirm the first changes.
                cluster.call("admin", method, argument)
        assert cluster.read_groups() == ((6, 7, 8, 9, 10, 5) if fault == "lost_hosts" else (0, 1, 2, 3, 4, 5),)
        if fault == "lost_hosts":
            cluster.finish_job(cluster.create_job(), "a")


@pytest.mark.parametrize("is_wiped", [False, True])
def test_empty_worker_in_place_of_a_lost_host_completes_a_reconciliation(is_wiped):
    with start_recovery_cluster(spare_count=2) as cluster:
        job_id = cluster.create_job()
        saved = cluster.empty_store if is_wiped else cluster.save_store()
        cluster.finish_job(job_id, "a")
        cluster.advance_time(3)
        for machine in cluster.workers[:2]:
            machine.kill()
        cluster.restart_coordinators(saved)
        with pytest.raises(UnavailableError, match=r"5 are needed.*empty data directory"):
            cluster.call("admin", "replace_worker", 1)
        cluster.disks[0].wipe()
        cluster.workers[0].start()
        assert cluster.call("admin", "replace_worker", 1).groups == ((0, 6, 2, 3, 4, 5),)
        cluster.assert_result(job_id, "a")


def test_idle_lease_moves_to_the_coordinator_that_can_repair_every_member():
    with start_recovery_cluster(spare_count=1, coordinator_count=2) as cluster:
        cluster.create_job()
        cluster.advance_time(3)
        with cluster.block_links(cluster.workers[6:], cluster.coordinators[:1]):
            cluster.advance_time(4)
            cluster.call("admin", "replace_worker", 0)
            cluster.run_until(lambda: any("/rows-" in name for name in cluster.disks[6].objects))


def test_lease_of_a_job_that_only_awaits_its_commit_moves_for_a_repair():
    with start_recovery_cluster(spare_count=1, coordinator_count=2) as cluster:
        job_id = cluster.create_job()
        cluster.advance_time(3)
        with mock.patch.object(lifecycle, "can_commit", return_value=False):
            cluster.call("admin", "seal_job", job_id)
            cluster.run_until(lambda: cluster.count_copies("/labels-") == cluster.config.group_size)
            with cluster.block_links(cluster.workers[6:], cluster.coordinators[:1]):
                cluster.advance_time(4)
                cluster.call("admin", "replace_worker", 0)
                cluster.run_until(lambda: any("/rows-" in name for name in cluster.disks[6].objects))
        cluster.assert_result(job_id, "a")


def test_last_shares_that_linear_checksums_can_repair_are_not_replaced():
    with start_recovery_cluster(group_size=5, spare_count=1) as cluster:
        job_id = cluster.create_job()
        with mock.patch.object(GroupRepairer, "_choose_task", return_value=None):
            with cluster.stop_machines(cluster.workers[:3]):
                for disk in cluster.disks[:3]:
                    disk.wipe()
            cluster.advance_time(8)
            with pytest.raises(RefusedError, match="are repaired"):
                cluster.call("admin", "replace_worker", 4)
        cluster.finish_job(job_id, "a")


def test_lost_hosts_are_replaced_if_linear_checksums_can_repair_their_shares():
    with start_recovery_cluster(group_size=5, spare_count=3) as cluster:
        job_id = cluster.create_job()
        cluster.run_until(lambda: cluster.count_copies("/rows-") == 5)
        for machine in cluster.workers[:3]:
            machine.kill()
        cluster.advance_time(8)
        start_empty_workers(cluster, [2])
        for index in (0, 1, 2):
            cluster.call("admin", "replace_worker", index)
            cluster.advance_time(10)
        cluster.finish_job(job_id, "a")


def fail_writes(cluster, indexes):
    """Fill the disks, and make their workers notice that."""
    for index in indexes:
        cluster.disks[index].full_count = 1
    with contextlib.suppress(CodedKMeansError):
        cluster.create_job("")
    cluster.advance_time(2)


def test_worker_with_a_full_disk_is_replaced_only_after_the_earlier_repair():
    with start_recovery_cluster(spare_count=3) as cluster:
        job_id = cluster.create_job()
        cluster.run_until(lambda: cluster.count_copies("/rows-") == 6)
        fail_writes(cluster, range(3))
        for index in range(3):
            with mock.patch.object(GroupRepairer, "_choose_task", return_value=None):
                with contextlib.suppress(UnavailableError):  # A simulated disk has no reserve for records.
                    cluster.call("admin", "replace_worker", index)
                if index < 2:
                    with pytest.raises(RefusedError, match=rf"workers \[{6 + index}\] are repaired"):
                        cluster.call("admin", "replace_worker", index + 1)
            cluster.advance_time(30)
        assert cluster.read_groups() == ((6, 7, 8, 3, 4, 5),)
        cluster.finish_job(job_id, "a")


def test_spare_with_a_full_disk_blocks_no_replacement_of_a_full_worker():
    with start_recovery_cluster(spare_count=3) as cluster:
        job_id = cluster.create_job()
        cluster.run_until(lambda: cluster.count_copies("/rows-") == 6)
        cluster.advance_time(3)  # A failed write of an audit segment would reveal the spare's fault.
        cluster.disks[6].get_free_bytes = cluster.disks[7].get_free_bytes  # As with a quota, so that it is chosen.
        fail_writes(cluster, [0, 1])
        cluster.disks[6].full_count = 1  # Just before its choice, because its next probe reveals the fault.
        for index in (0, 1, 6):
            with contextlib.suppress(UnavailableError):
                cluster.call("admin", "replace_worker", index)
            cluster.advance_time(30)
        assert cluster.read_groups() == ((8, 7, 2, 3, 4, 5),)
        cluster.finish_job(job_id, "a")


@pytest.mark.parametrize("delay_seconds", [0.1, 1.0, metadata.REQUEST_TIMEOUT_SECONDS])
def test_replacement_during_a_store_outage_suggests_no_deletion(monkeypatch, delay_seconds):
    fail_request = metadata.SimulatedStore._fail_request
    monkeypatch.setattr(
        metadata.SimulatedStore, "_fail_request", lambda store, future, _: fail_request(store, future, delay_seconds)
    )
    pattern = "store did not answer" if delay_seconds < CLIENT_TIMEOUT_SECONDS else "no response from coordinator"
    with start_recovery_cluster(spare_count=5) as cluster:
        cluster.create_job("")
        with cluster.stop_store():
            for request in send_replacement, lambda _: cluster.call("admin", "replace_worker", 0):
                with pytest.raises(UnavailableError, match=pattern) as error:
                    request(cluster)
                assert "delete" not in str(error.value)
            assert cluster.read_groups() == ((0, 1, 2, 3, 4, 5),)


def test_spare_without_free_space_is_the_last_choice():
    with start_recovery_cluster(spare_count=2) as cluster:
        cluster.disks[6].get_free_bytes = lambda: 4096  # Its records fit in the reserve, so no write fails.
        cluster.advance_time(6)
        assert cluster.call("admin", "replace_worker", 0).spare_workers == (6,)


def test_spare_of_the_site_with_the_fewest_other_members_is_the_first_choice(monkeypatch):
    host_indexes = {"a": (0, 1, 7), "b": (2, 3, 6), "c": (4, 5)}
    sites = {
        f"worker-{index}:1": Site(name=name, hosts=tuple(SiteHost(f"worker-{each}") for each in indexes))
        for name, indexes in host_indexes.items()
        for index in indexes
    }
    monkeypatch.setattr(ClusterConfig, "find_site", lambda _, address: sites[address])
    with start_recovery_cluster(spare_count=2) as cluster:
        assert cluster.call("admin", "replace_worker", 0).spare_workers == (6,)
