"""Changes of the configuration while processes fail, and the metadata store loses writes."""

import contextlib
from random import Random
from unittest import mock

import pytest
from msgspec.structs import replace

from coded_kmeans.api.records import encode_record
from coded_kmeans.coordinator.state.catalog import CONFIGURATION_KEY
from coded_kmeans.coordinator.state.cluster.suspects import SuspectRecord, format_suspect_key
from coded_kmeans.errors import NotFoundError, RefusedError, UnavailableError
from tests.simulation.reconfiguration import start_reconfigurable_cluster

CHANGES = (
    {"worker_count": 12, "fault_threshold": 1, "group_count": 2},
    {"worker_count": 9, "fault_threshold": 2},
    {"worker_count": 13, "privacy_threshold": 2, "fault_threshold": 1, "group_size": 6},
    {"worker_count": 7},
)
FAULT_COUNT = 12


@contextlib.contextmanager
def pause_machine(machine):
    (loop := machine.loop).pause()
    yield
    loop.resume()


def complete_change(cluster, command):
    cluster.run_until(command.task.done)
    assert cluster.signed.target_shape is None


class History:
    """Each change has one worker that loses its disk, with the configuration on it."""

    def __init__(self, cluster, random):
        self._cluster, self._random, self._snapshots = cluster, random, [cluster.empty_store]
        self.kept_ids, self.deleted_ids = [], []

    def run_job(self):
        job_id = self._cluster.create_job("ab", iteration_count=2)
        self._snapshots.append(self._cluster.save_store())
        self._cluster.finish_job(job_id, "ab")
        self.kept_ids.append(job_id)

    @contextlib.contextmanager
    def _wipe_worker(self, index):
        cluster = self._cluster
        with cluster.stop_machines([cluster.workers[index]]):
            cluster.disks[index].wipe()
            if index < len(cluster.config.worker_addresses):
                cluster.stored.pop(cluster.workers[index].identity, None)
        yield

    @contextlib.contextmanager
    def _lose_writes(self):
        self._cluster.load_store(self._random.choice(self._snapshots))
        yield

    def _choose_fault(self, command, lossy_index):
        cluster, random = self._cluster, self._random
        coordinator, workers = (
            random.choice(cluster.coordinators),
            random.sample(cluster.workers, random.choice([1, 1, 3])),
        )
        faults = [
            lambda: cluster.stop_machines(workers),
            lambda: cluster.stop_machines([coordinator]),
            lambda: cluster.stop_machines([command]),
            lambda: cluster.block_links(workers, [coordinator]),
            lambda: pause_machine(coordinator),
            lambda: pause_machine(workers[0]),
            lambda: self._wipe_worker(lossy_index),
            self._lose_writes,
            self._lose_writes,
        ]
        return random.choice(faults)()

    def _delete_job(self):
        job_id = self.kept_ids.pop(0)
        with contextlib.suppress(UnavailableError):
            self._cluster.call("admin", "delete_job", job_id)
            self.deleted_ids.append(job_id)

    def change_configuration(self, options):
        cluster, random = self._cluster, self._random
        command, lossy_index = cluster.start_command(**options), random.choice(cluster.signed.shape.members)
        for _ in range(FAULT_COUNT):
            number, deadline = cluster.signed.configuration_number, cluster.scheduler.now + random.expovariate(0.5)
            cluster.run_until(
                lambda number=number, deadline=deadline: (
                    cluster.signed.configuration_number > number or cluster.scheduler.now > deadline
                )
            )
            self._snapshots.append(cluster.save_store())
            with self._choose_fault(command, lossy_index):
                if len(self.kept_ids) > 1 and random.random() < 0.1:
                    self._delete_job()
                cluster.advance_time(random.choice([0.01, 0.3, 2, 8]))
        complete_change(cluster, command)

    def check_jobs(self):
        cluster = self._cluster
        cluster.advance_time(20)
        for job_id in self.kept_ids:
            cluster.assert_result(job_id, "ab")
        for job_id in self.deleted_ids:
            with pytest.raises(NotFoundError):
                cluster.get_status(job_id)
        entries = cluster.call("admin", "list_audit_entries")
        assert {each.job_id for each in entries if each.action == "succeed"} >= {*self.kept_ids, *self.deleted_ids}


def run_history(seed):
    with start_reconfigurable_cluster(seed, coordinator_count=2) as cluster:
        history = History(cluster, random := Random(seed))
        history.run_job()
        for options in random.sample(CHANGES, 2):
            history.run_job()
            history.change_configuration(options)
            history.check_jobs()
        history.run_job()


@pytest.mark.parametrize("seed", range(3))
def test_results_deletions_and_audit_entries_survive_faults_during_changes(seed):
    run_history(seed)


def test_new_workers_alone_recover_everything_without_the_store():
    """All old members, one new member and the store are lost as soon as the command has signed the new shape."""
    with start_reconfigurable_cluster(0, group_size=4) as cluster:
        history = History(cluster, Random(0))
        for _ in range(2):
            history.run_job()
        history._delete_job()
        with mock_members(range(4, 10)):
            command = cluster.start_command(worker_count=10, group_size=6)
            cluster.run_until(lambda: cluster.signed.shape_number)
        for machine in (*cluster.workers[:4], cluster.workers[9]):
            machine.kill()
        cluster.load_store(cluster.empty_store)
        cluster.advance_time(5)
        history.check_jobs()
        assert command.task.done()


def mock_members(indexes):
    return mock.patch("coded_kmeans.cluster.reconfiguration.plan._assign_target", return_value=([list(indexes)], []))


def test_coordinator_that_missed_a_change_creates_no_job_in_the_old_groups():
    with start_reconfigurable_cluster(0, coordinator_count=2) as cluster:
        History(cluster, Random(0)).run_job()
        stale, current = cluster.coordinators
        with cluster.stop_machines([stale]):
            complete_change(cluster, cluster.start_command(worker_count=9, fault_threshold=2))
            current.kill()
            cluster.load_store(cluster.empty_store)
        assert stale.identity not in cluster.stored
        cluster.advance_time(10)
        job_id = cluster.create_job()
        assert cluster.read_job(job_id).configuration_number == cluster.signed.configuration_number == 3
        cluster.finish_job(job_id, "a")


def test_no_job_starts_during_a_change():
    with start_reconfigurable_cluster(0, spare_count=3) as cluster:
        (history := History(cluster, Random(0))).run_job()
        job_id, command = cluster.create_job(), cluster.start_command(fault_threshold=2)
        cluster.run_until(lambda: f"Waiting for the end of jobs {job_id}" in cluster.messages)
        cluster.call("admin", "cancel_job", job_id)
        cluster.run_until(lambda: cluster.stored.get(cluster.coordinators[0].identity))
        with cluster.stop_machines([command]):
            for request in (cluster.create_job, lambda: cluster.call("admin", "retry_job", job_id)):
                with pytest.raises(UnavailableError, match="no job starts under configuration 1"):
                    request()
        complete_change(cluster, command)
        with pytest.raises(RefusedError, match="its rows were deleted"):
            cluster.call("admin", "retry_job", job_id)
        history.check_jobs()
        assert cluster.count_copies("/rows-") == 0


@pytest.mark.parametrize("action", ["seal", "retry", "delete"])
def test_change_waits_for_an_ended_job_that_can_still_run(action):
    with start_reconfigurable_cluster(0, spare_count=3) as cluster:
        if action == "seal":
            job_id = cluster.create_job("a", required_holders=("a", "b"), cutoff=cluster.get_datetime(10))
        else:
            cluster.call("admin", "seal_job", job_id := cluster.create_job("a", iteration_count=5))
            cluster.call("admin", "cancel_job", job_id)
        command = cluster.start_command(fault_threshold=2)
        cluster.advance_time(40)
        assert cluster.get_status(job_id).state == ("failed" if action == "seal" else "cancelled")
        assert f"cancelled jobs {job_id}," in cluster.messages[-1] and not cluster.signed.shape_number
        cluster.call("admin", f"{action}_job", job_id, **({"without": ["b"]} if action == "seal" else {}))
        complete_change(cluster, command)
        assert cluster.signed.fault_threshold == 2
        if action != "delete":
            cluster.assert_result(job_id, "a")


def test_added_spare_leaves_the_stored_masks_and_a_damaged_copy_in_the_store_is_rewritten():
    def list_masks():
        return [{name for name in disk.objects if "/mask-" in name} for disk in cluster.disks[:6]]

    with start_reconfigurable_cluster(0) as cluster:
        job_id = cluster.create_job(expected_row_count=100)
        cluster.advance_time(30)
        masks = list_masks()
        complete_change(cluster, cluster.start_command(worker_count=7))
        assert all(masks) and list_masks() == masks
        entries = cluster.database.entries
        expected = entries[CONFIGURATION_KEY].value
        entries[CONFIGURATION_KEY] = entries[CONFIGURATION_KEY]._replace(value=expected[:-5])
        cluster.finish_job(job_id, "a")
        assert entries[CONFIGURATION_KEY].value == expected


@pytest.mark.parametrize("is_abandoned", [False, True])
def test_target_is_dropped_after_a_replacement_or_for_the_present_values(is_abandoned):
    with start_reconfigurable_cluster(0, spare_count=4) as cluster:
        (history := History(cluster, Random(0))).run_job()
        cluster.signed = replace(cluster.signed.add_target(1, 2, [range(9)]), signature="00")
        cluster.call("admin", "replace_worker", 0)  # No process has the target yet.
        cluster.deliver_configuration()
        cluster.run_until(lambda: cluster.count_copies("/transfer-"))
        options = {} if is_abandoned else {"fault_threshold": 2, "group_size": 9}
        complete_change(cluster, cluster.start_command(**options))
        status = cluster.call("admin", "get_cluster_status")
        assert (status.fault_threshold, status.worker_indexes) == (1 if is_abandoned else 2, set(range(1, 10)))
        history.check_jobs()
        history.run_job()


def test_replacement_is_refused_once_the_new_groups_may_be_signed():
    with start_reconfigurable_cluster(0, spare_count=4) as cluster:
        History(cluster, Random(0)).run_job()
        command = cluster.start_command(fault_threshold=2, group_size=9)
        cluster.run_until(lambda: cluster.count_copies("/transfer-"))
        with cluster.stop_machines([command]), pytest.raises(RefusedError, match="moves the cluster to new groups"):
            cluster.call("admin", "replace_worker", 0)
        complete_change(cluster, command)
        assert 0 not in cluster.call("admin", "replace_worker", 0).worker_indexes


@pytest.mark.parametrize("is_read_only", [False, True])
def test_leaving_workers_that_no_coordinator_reaches_delete_their_shares_or_are_named(is_read_only):
    with start_reconfigurable_cluster(0, group_size=4, spare_count=4) as cluster, contextlib.ExitStack() as faults:
        (history := History(cluster, Random(0))).run_job()
        if is_read_only:
            faults.enter_context(cluster.disks[0].enter_state("read-only"))
        with mock_members(range(4, 8)):
            command = cluster.start_command(worker_count=8, fault_threshold=0, group_size=4)
            cluster.run_until(lambda: cluster.signed.shape_number)
        command.kill()
        faults.enter_context(cluster.block_links(cluster.workers[1:4], cluster.coordinators))
        complete_change(cluster, cluster.start_command(worker_count=4))
        assert cluster.signed.retired_workers == (0, 1, 2, 3)
        assert [bool(disk.objects) for disk in cluster.disks[:4]] == [is_read_only, False, False, False]
        warnings = [each for each in cluster.messages if "has not confirmed" in each]
        assert ["worker 0 at" in each and "Read-only" in each for each in warnings] == [True] * is_read_only
        history.check_jobs()


def test_spares_whose_retirement_no_process_has_yet_get_no_position():
    with start_reconfigurable_cluster(0, spare_count=2) as cluster:
        (history := History(cluster, Random(0))).run_job()
        with cluster.stop_machines(cluster.workers[6:]):
            command = cluster.start_command(worker_count=6)
            cluster.run_until(lambda: cluster.signed.retired_workers)
            command.kill()
        for index in (0, 1):
            cluster.advance_time(20)
            with pytest.raises(RefusedError, match=r"retires the spare workers \[6, 7\]"):
                cluster.call("admin", "replace_worker", index)
        complete_change(cluster, cluster.start_command(worker_count=6))
        history.check_jobs()


def test_leaving_spare_that_has_got_a_position_is_not_retired():
    with start_reconfigurable_cluster(0, spare_count=1) as cluster:
        (history := History(cluster, Random(0))).run_job()
        cluster.signed = replace(cluster.signed.create_successor(leaving_workers=(6,)), signature="00")
        cluster.call("admin", "replace_worker", 0)  # No process has that configuration yet.
        complete_change(cluster, cluster.start_command(worker_count=6))
        assert (cluster.signed.leaving_workers, cluster.signed.retired_workers) == ((), (0,))
        history.check_jobs()


def test_abandoned_retirement_releases_its_spare():
    with start_reconfigurable_cluster(0, spare_count=1) as cluster:
        command = cluster.start_command(worker_count=6)
        cluster.run_until(lambda: cluster.signed.configuration_number)
        command.kill()
        cluster.deliver_configuration()
        cluster.advance_time(10)
        with pytest.raises(RefusedError, match="retires the spare workers"):
            cluster.call("admin", "replace_worker", 0)
        complete_change(cluster, cluster.start_command())
        assert cluster.call("admin", "replace_worker", 0).worker_indexes == set(range(1, 7))


def test_leaving_workers_keep_their_shares_while_a_transferred_object_is_lost():
    with start_reconfigurable_cluster(0, group_size=4, spare_count=4) as cluster:
        (history := History(cluster, Random(0))).run_job()
        with mock_members(range(4, 8)):
            command = cluster.start_command(worker_count=8, fault_threshold=0, group_size=4)
            cluster.run_until(lambda: cluster.signed.shape_number)
        command.kill()
        with cluster.stop_machines(cluster.workers[4:7]):
            for disk in cluster.disks[4:7]:
                disk.delete([name for name in disk.objects if "/labels-" in name])
        cluster.deliver_configuration()
        cluster.advance_time(20)
        command = cluster.start_command(worker_count=4)
        cluster.advance_time(40)
        assert all(any("/labels-" in name for name in disk.objects) for disk in cluster.disks[:4])
        assert "job delete" in cluster.messages[-1]
        cluster.call("admin", "delete_job", history.kept_ids[0])
        complete_change(cluster, command)
        assert cluster.signed.retired_workers == (0, 1, 2, 3)


def test_excluded_spare_joins_no_new_group():
    with start_reconfigurable_cluster(0, group_size=4, spare_count=2) as cluster:
        cluster.database.transact({}, {format_suspect_key(4): encode_record(SuspectRecord("excluded"))}, None)
        cluster.restart_coordinators(cluster.save_store())
        cluster.advance_time(5)
        complete_change(cluster, cluster.start_command(group_size=5))
        assert cluster.signed.shape.groups == ((0, 1, 2, 3, 5),)
