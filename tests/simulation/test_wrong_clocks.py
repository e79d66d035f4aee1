"""Jobs that are created while clocks are wrong."""

from tests.simulation.recovery import start_recovery_cluster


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
