"""With a lost disk or a dead worker, the coordinator does not examine every object of every retained job."""

from unittest import mock

from coded_kmeans.coordinator.handlers import redundancy
from coded_kmeans.coordinator.maintenance import losses
from coded_kmeans.coordinator.scheduling import repairer
from coded_kmeans.worker import service
from tests.simulation.recovery import start_recovery_cluster


def finish_jobs(cluster, job_count):
    job_ids = []
    for _ in range(job_count):
        job_ids.append(cluster.create_job())
        cluster.finish_job(job_ids[-1], "a")
    cluster.advance_time(10)
    return job_ids


def list_job_objects(cluster, index, job_ids):
    return {name for name in cluster.disks[index].objects if name.startswith(tuple(job_ids))}


def test_lost_disk_is_repaired_from_few_candidates_at_a_time_and_without_a_search_for_losses(monkeypatch):
    candidate_job_counts, choose_task = [], repairer.GroupRepairer._choose_task

    def record_candidates(self, runner, names, *arguments, **options):
        names = list(names)
        candidate_job_counts.append(len({name.partition("/")[0] for name in names}))
        return choose_task(self, runner, names, *arguments, **options)

    monkeypatch.setattr(repairer, "MAXIMUM_CANDIDATE_COUNT", 1, raising=False)
    with start_recovery_cluster() as cluster:
        job_ids = finish_jobs(cluster, 3)
        expected_names = list_job_objects(cluster, 0, job_ids)
        monkeypatch.setattr(repairer.GroupRepairer, "_choose_task", record_candidates)
        monkeypatch.setattr(losses, "count_required_shares", counter := mock.Mock(wraps=losses.count_required_shares))
        with cluster.stop_machines(cluster.workers[:1]):
            cluster.disks[0].wipe()
        cluster.run_until(lambda: list_job_objects(cluster, 0, job_ids) == expected_names)
        assert (max(candidate_job_counts), counter.call_count) == (1, 0)


def test_job_that_cannot_be_repaired_does_not_occupy_the_candidates(monkeypatch):
    monkeypatch.setattr(repairer, "MAXIMUM_CANDIDATE_COUNT", 1)
    with start_recovery_cluster() as cluster:
        lost_id, other_id = finish_jobs(cluster, 2)
        expected_names = list_job_objects(cluster, 0, [other_id])
        with cluster.stop_machines(cluster.workers):
            cluster.disks[0].wipe()
            for disk in cluster.disks[2:]:
                for name in [each for each in disk.objects if each.startswith(f"{lost_id}/labels-")]:
                    del disk.objects[name]
        cluster.run_until(lambda: list_job_objects(cluster, 0, [other_id]) == expected_names)
        assert cluster.count_copies(f"{lost_id}/labels-") <= 1


def test_replacement_examines_no_object_of_a_job_with_enough_shares(monkeypatch):
    with start_recovery_cluster(spare_count=1) as cluster:
        finish_jobs(cluster, 1)
        cluster.workers[0].kill()
        cluster.advance_time(8)
        monkeypatch.setattr(
            redundancy, "count_required_shares", counter := mock.Mock(wraps=losses.count_required_shares)
        )
        cluster.call("admin", "replace_worker", 0)
        assert cluster.read_groups()[0][0] == 6 and counter.call_count == 0


def test_inventory_does_not_count_as_the_backlog_of_a_coordinator_that_has_stopped_reading(monkeypatch):
    with start_recovery_cluster() as cluster:
        finish_jobs(cluster, 2)
        inventory_bytes = sum(map(len, cluster.disks[0].objects))
        monkeypatch.setattr(service, "MAXIMUM_BACKLOG_BYTES", inventory_bytes)
        monkeypatch.setattr(service, "INVENTORY_CHUNK_SIZE", 1)
        cluster.fabric.socket_buffer_bytes = inventory_bytes // 2
        with cluster.stop_machines(cluster.workers):
            pass
        cluster.advance_time(10)
        assert cluster.call("admin", "get_cluster_status").responsive_workers == tuple(range(6))
