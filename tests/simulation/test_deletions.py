"""Deletions of objects on a worker that cannot remove some of its files."""

import errno

from coded_kmeans.coordinator.state.cluster.registry import MAXIMUM_DELETIONS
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
