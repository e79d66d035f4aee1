"""The status from a coordinator that reaches only two workers, while the other coordinator runs the job."""

import pytest

from tests.simulation.recovery import start_recovery_cluster


@pytest.mark.parametrize("has_full_disk", [False, True])
def test_partitioned_coordinator_reports_no_pause_and_no_loss_of_progress(has_full_disk):
    with start_recovery_cluster(coordinator_count=2) as cluster:
        cluster.disks[0].full_count += has_full_disk
        job_id, (partitioned, other) = cluster.create_job(iteration_count=4), cluster.coordinators
        observer = cluster.client_machines["observer"] = cluster.add_machine("admin", "observer", cluster._run_client)
        with cluster.block_links(cluster.workers[2:], [partitioned]), cluster.block_links([observer], [other]):
            cluster.advance_time(10)
            cluster.call("observer", "get_status", job_id)  # A failover after the seal would take half of the job.
            cluster.call("admin", "seal_job", job_id)
            statuses = [cluster.call("observer", "get_status", job_id)]
            while statuses[-1].state == "running":
                statuses.append(cluster.call("observer", "get_status", job_id))
        assert statuses[-1].state == "succeeded", statuses[-1].reason
        counts = [each.completed_row_passes for each in statuses]
        assert len(set(counts)) > 2
        assert counts == sorted(counts)
