"""The earlier members of a group confirm nothing after a replacement, whatever the store and S disks have lost."""

import contextlib
from random import Random

import pytest

from coded_kmeans.errors import RefusedError, UnavailableError
from tests.simulation.placements import replace_without_quorum, start_empty_workers
from tests.simulation.recovery import start_recovery_cluster


def run_only_workers(cluster, indexes):
    for index, machine in enumerate(cluster.workers):
        if machine.is_up != (index in indexes):
            machine.kill() if machine.is_up else machine.start()
    cluster.advance_time(4)


def replace_with_fewest_members(cluster, random, index):
    """Start one member after another until the replacement is accepted, the spares and the later members first."""
    [members], size = cluster.read_groups(), cluster.config.group_size
    stopped = sorted(set(members) - {index}, key=lambda each: (each >= size, random.random()))
    running = set(range(max(size, max(members) + 1), len(cluster.workers)))
    while index in cluster.read_groups()[0]:
        running.add(stopped.pop())
        run_only_workers(cluster, running)
        with contextlib.suppress(RefusedError, UnavailableError):
            cluster.call("admin", "replace_worker", index)


def assert_earlier_members_confirm_nothing(seed, group_size, threshold, is_wiped, is_spare_restored):
    random, replacement_count = Random(seed), group_size - 2 * threshold
    with start_recovery_cluster(seed, group_size, replacement_count, threshold=threshold) as cluster:
        saved = cluster.empty_store if is_wiped else cluster.save_store()
        earlier_objects = [dict(disk.objects) for disk in cluster.disks]
        for index in random.sample(range(group_size), replacement_count):
            replace_with_fewest_members(cluster, random, index)
        groups, quorum = cluster.read_groups(), cluster.config.group.quorum
        run_only_workers(cluster, sorted(groups[0])[-quorum:])
        job_id = cluster.create_job()
        run_only_workers(cluster, [])

        def count_records(index):
            return len(cluster.disks[index].objects)

        earlier_quorum = sorted(range(group_size), key=count_records)[:quorum]
        # S new members, or the S earlier ones that know the most, return with their earlier disks.
        restored_workers = (sorted(groups[0]) if is_spare_restored else earlier_quorum)[-threshold:]
        for index in restored_workers:
            cluster.disks[index].objects = earlier_objects[index]
        cluster.restart_coordinators(saved)
        run_only_workers(cluster, earlier_quorum + restored_workers)
        cluster.advance_time(6)
        with contextlib.suppress(UnavailableError):
            assert cluster.get_status(job_id).state == "open"
        run_only_workers(cluster, range(len(cluster.workers)))
        assert cluster.call("admin", "get_cluster_status").groups == groups
        cluster.finish_job(job_id, "a")


@pytest.mark.parametrize(("is_wiped", "is_spare_restored"), [(False, False), (True, False), (True, True)])
@pytest.mark.parametrize(("group_size", "threshold"), [(4, 1), (6, 1), (7, 2)])
def test_earlier_members_confirm_nothing_after_successive_replacements(
    group_size, threshold, is_wiped, is_spare_restored
):
    assert_earlier_members_confirm_nothing(0, group_size, threshold, is_wiped, is_spare_restored)


def test_placement_that_most_members_lack_still_leads_to_its_confirmed_successor():
    assert_earlier_members_confirm_nothing(1, group_size=9, threshold=1, is_wiped=True, is_spare_restored=False)


def test_spares_and_the_next_replacement_wait_for_the_fence():
    with start_recovery_cluster(group_size=4, spare_count=2) as cluster:
        with cluster.disks[0].enter_state("read-only"), cluster.disks[1].enter_state("read-only"):
            with pytest.raises(UnavailableError, match="outcome is unknown"):
                cluster.call("admin", "replace_worker", 0)
            with pytest.raises(UnavailableError, match=r"worker 0 must first be stored by 3 of workers \[0, 1, 2, 3\]"):
                cluster.call("admin", "replace_worker", 1)
            with pytest.raises(UnavailableError):
                cluster.create_job()
            assert cluster.count_copies("/placement-") == 2
        assert cluster.call("admin", "replace_worker", 1).groups == ((4, 5, 2, 3),)


@pytest.mark.parametrize("is_wiped", [False, True])
@pytest.mark.parametrize("replaced_index", [None, 2])
def test_replacement_without_its_fence_undoes_nothing_that_was_confirmed_after_its_loss(replaced_index, is_wiped):
    with start_recovery_cluster(spare_count=2) as cluster:
        saved = cluster.empty_store if is_wiped else cluster.save_store()
        with contextlib.ExitStack() as stack:
            for disk in cluster.disks[:5]:
                stack.enter_context(disk.enter_state("read-only"))
            replace_without_quorum(cluster, 0)
            cluster.workers[5].kill()
            cluster.restart_coordinators(saved)
        if replaced_index is not None:
            cluster.call("admin", "replace_worker", replaced_index)
        job_id, groups = cluster.create_job(), cluster.read_groups()
        run_only_workers(cluster, range(1, 8))
        cluster.restart_coordinators(cluster.empty_store)
        cluster.finish_job(job_id, "a")
        assert cluster.read_groups() == groups


def test_new_member_that_lost_its_disk_needs_no_second_fence():
    with start_recovery_cluster(group_size=4, spare_count=1) as cluster:
        cluster.call("admin", "replace_worker", 0)
        run_only_workers(cluster, [1, 2])
        cluster.restart_coordinators(cluster.save_store())
        start_empty_workers(cluster, [4])
        cluster.finish_job(cluster.create_job(), "a")


def test_lost_hosts_are_replaced_once_enough_of_them_run_with_empty_disks():
    with start_recovery_cluster(group_size=4, spare_count=2) as cluster:
        job_id = cluster.create_job()
        cluster.run_until(lambda: cluster.count_copies("/rows-") == 4)
        run_only_workers(cluster, [2, 3, 4, 5])
        with pytest.raises(RefusedError, match=r"needs 3 responsive members.* workers \[0, 1\].* empty data directory"):
            cluster.call("admin", "replace_worker", 0)
        assert cluster.read_groups() == ((0, 1, 2, 3),)
        start_empty_workers(cluster, [1])
        replace_without_quorum(cluster, 0)
        cluster.advance_time(10)
        assert cluster.call("admin", "replace_worker", 1).groups == ((4, 5, 2, 3),)
        cluster.finish_job(job_id, "a")


def test_recovery_waits_for_no_spares_that_are_gone():
    with start_recovery_cluster(group_size=4, spare_count=3) as cluster:
        job_id = cluster.create_job()
        run_only_workers(cluster, range(3))
        for _ in range(2):
            cluster.restart_coordinators(cluster.empty_store)
            assert cluster.get_status(job_id).state == "open"
        cluster.finish_job(job_id, "a")
