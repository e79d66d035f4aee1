"""Deletions of jobs: repeated ones, unconfirmed ones, and those on a worker that cannot remove some of its files."""

import errno

import pytest

from coded_kmeans.coordinator.state.cluster.registry import MAXIMUM_DELETIONS
from coded_kmeans.errors import InvalidInputError, NotFoundError, UnavailableError
from tests.simulation.cluster import EPOCH_SECONDS
from tests.simulation.recovery import start_recovery_cluster


def test_undeletable_files_that_fill_a_request_block_no_other_deletion():
    with start_recovery_cluster() as cluster:
        job_id, disk = cluster.create_job(), cluster.disks[0]
        undeletable = {f"{job_id}/labels-{index:032x}" for index in range(MAXIMUM_DELETIONS)}

        def delete_others(names, delete=disk.delete):
            delete(set(names) - undeletable)
            if not undeletable.isdisjoint(names):
                raise OSError(errno.EPERM, "Operation not permitted")

        with cluster.stop_machines(cluster.workers[:1]):
            disk.objects |= dict.fromkeys(undeletable, b"")
            disk.delete = delete_others
        cluster.call("admin", "delete_job", job_id)
        cluster.advance_time(8)
        assert not {name for name in disk.objects if name.startswith(job_id)} - undeletable


@pytest.mark.parametrize("reference", ["latest", "latest@{:%F}", "nightly", "nightly@{:%F}"])
def test_reference_that_a_later_job_could_match_deletes_nothing(reference):
    with start_recovery_cluster(group_size=4) as cluster:
        job_id = cluster.create_job("", name="nightly")
        with pytest.raises(InvalidInputError, match=f"nothing was deleted.* pass the job id {job_id}"):
            cluster.call("admin", "delete_job", reference.format(cluster.get_datetime(0)))
        assert cluster.get_status(job_id).state == "open"


def test_repeated_deletion_by_an_ended_date_deletes_one_job(monkeypatch):
    with start_recovery_cluster(group_size=4) as cluster:
        reference, other_id = f"nightly@{cluster.get_datetime(0):%F}", cluster.create_job("", name="other")
        cluster.call("admin", "cancel_job", cluster.create_job("", name="nightly"))
        monkeypatch.setattr("tests.simulation.cluster.EPOCH_SECONDS", EPOCH_SECONDS + 86400)
        cluster.advance_time(3)
        with pytest.raises(InvalidInputError, match="nothing was deleted"):
            cluster.call("admin", "delete_job", reference.replace("nightly", "latest"))
        cluster.call("admin", "delete_job", reference)
        next_id = cluster.create_job("", name="nightly")
        with pytest.raises(NotFoundError):
            cluster.call("admin", "delete_job", reference)
        assert [each.job_id for each in cluster.call("admin", "list_jobs")] == [other_id, next_id]


@pytest.mark.parametrize("is_wiped", [False, True])
def test_no_read_reflects_a_deletion_that_a_loss_of_the_store_would_undo(is_wiped):
    with start_recovery_cluster(group_size=4) as cluster:
        cluster.finish_job(earlier_id := cluster.create_job(name="nightly"), "a")
        cluster.finish_job(job_id := cluster.create_job(name="nightly"), "a")
        with cluster.stop_machines(cluster.workers):
            with pytest.raises(UnavailableError, match="outcome is unknown"):
                cluster.call("admin", "delete_job", job_id)
            for request in [("find_job", "nightly"), ("find_job", "latest"), ("get_status", job_id), ("list_jobs",)]:
                with pytest.raises(UnavailableError, match=f"deletion of job {job_id} is unconfirmed"):
                    cluster.call("a", *request)
            assert cluster.get_status(earlier_id).state == "succeeded"
            if is_wiped:
                cluster.restart_coordinators(cluster.empty_store)
        assert cluster.call("a", "find_job", "nightly").job_id == (job_id if is_wiped else earlier_id)


def test_coordinator_that_reaches_one_group_resolves_names_after_a_deletion():
    with start_recovery_cluster(group_size=4, group_count=2) as cluster:
        cluster.call("admin", "delete_job", cluster.create_job(""))
        job_id = cluster.create_job("", name="nightly")
        with cluster.stop_machines(cluster.workers[4:]):
            cluster.restart_coordinators(cluster.save_store())
            assert cluster.call("a", "find_job", "nightly").job_id == job_id
