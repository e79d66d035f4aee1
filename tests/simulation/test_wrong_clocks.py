"""Jobs that are created while clocks are wrong."""

import pytest

from coded_kmeans import InvalidInputError
from tests.simulation.recovery import ROWS, start_recovery_cluster


def set_clock_skews(cluster, seconds):
    for machine in (*cluster.workers, *cluster.coordinators):
        machine.clock_skew_seconds = seconds
    cluster.advance_time(2)


def test_name_means_the_later_job_after_the_clocks_were_set_back():
    with start_recovery_cluster() as cluster:
        set_clock_skews(cluster, 8 * 3600)
        cluster.finish_job(cluster.create_job(name="nightly"), "a")
        set_clock_skews(cluster, 0)
        job_id = cluster.create_job("", name="nightly")
        assert cluster.call("a", "find_job", "nightly").job_id == job_id


def test_later_jobs_inherit_the_order_but_not_the_time_of_a_fast_clock():
    with start_recovery_cluster() as cluster:
        set_clock_skews(cluster, 30 * 86400)
        cluster.finish_job(wrong_id := cluster.create_job(name="nightly"), "a")
        set_clock_skews(cluster, 0)
        cluster.call("admin", "cancel_job", cancelled_id := cluster.create_job(name="nightly"))
        assert [each.job_id for each in cluster.call("a", "list_jobs")] == [wrong_id, cancelled_id]
        cluster.call("admin", "delete_job", wrong_id)
        job_id = cluster.create_job("", name="nightly")
        task = cluster.start_call("a", "participate", "nightly", ROWS["a"], timeout_seconds=100)
        cluster.advance_time(5)
        assert not task.done(), "the rows of a job that was just cancelled may join its replacement"
        cluster.finish_job(job_id, "a")
        cluster.run_until(task.done)
        assert task.result().job_id == job_id
        assert cluster.call("a", "get_status", job_id).created_at < cluster.coordinators[0].get_wall_time()


def test_unchanged_rows_of_a_job_that_a_fast_clock_created_are_refused():
    with start_recovery_cluster() as cluster:
        set_clock_skews(cluster, 8 * 3600)
        cluster.finish_job(cluster.create_job(name="nightly"), "a")
        set_clock_skews(cluster, 0)
        cluster.create_job("", name="nightly")
        with pytest.raises(InvalidInputError, match="the rows equal those of upload"):
            cluster.call("a", "participate", "nightly", ROWS["a"], timeout_seconds=5)
