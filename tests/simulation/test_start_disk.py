"""The disk check counts the objects of a job's start."""

import numpy as np
import pytest

from coded_kmeans.coordinator.state.uploads.storage_checks import count_pending_result_bytes
from tests.simulation.recovery import start_recovery_cluster


@pytest.mark.parametrize("is_warm_start", [False, True])
def test_disk_check_counts_the_sample_and_the_states(is_warm_start):
    with start_recovery_cluster(group_size=7) as cluster:
        options = {"initial_centers": None, "cluster_count": 3, "feature_count": 2}
        if is_warm_start:
            cluster.finish_job(source_id := cluster.create_job(), "a")
            options["initial_centers_from_job"] = source_id
        job_id = cluster.create_job("", **options)
        for seed, holder in enumerate("ab"):
            cluster.call(holder, "upload", job_id, np.random.default_rng(seed).integers(256, size=(300, 2)))
        counted_bytes = count_pending_result_bytes(cluster.coordinators[0].service._context.view.jobs[job_id], 0)
        cluster.call("admin", "seal_job", job_id)
        cluster.run_until(lambda: cluster.read_job(job_id).state == "succeeded")
        prefixes = f"{job_id}/sample-", f"{job_id}/seeding-"
        stored_bytes = sum(len(data) for name, data in cluster.disks[0].objects.items() if name.startswith(prefixes))
        assert stored_bytes <= counted_bytes < 2 * stored_bytes
