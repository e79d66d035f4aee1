"""A heartbeat that waited in a socket must not set the cluster's time back."""

from tests.simulation.recovery import start_recovery_cluster


def test_resumed_coordinator_does_not_fall_behind_the_cutoff():
    with start_recovery_cluster() as cluster:
        job_id = cluster.create_job(cutoff=cluster.get_datetime(15))
        cutoff, coordinator = cluster.read_job(job_id).cutoff, cluster.coordinators[0]
        coordinator.loop.pause()
        cluster.advance_time(2)
        for worker in cluster.workers[:4]:
            worker.loop.pause()
        cluster.advance_time(20)
        coordinator.loop.resume()
        cluster.advance_time(5)
        assert coordinator.service._context.get_time() >= cluster.get_datetime(-1).timestamp() > cutoff
