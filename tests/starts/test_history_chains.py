"""The release history of chains on a simulated cluster. Every download is compared with the reference."""

import numpy as np
import pytest

from coded_kmeans.coordinator.state import iterations
from coded_kmeans.errors import CodedKMeansError
from coded_kmeans.lloyd.reference import Reference
from tests.simulation.recovery import start_recovery_cluster
from tests.starts.support import create_job
from tests.starts.test_sources_without_fallback import run_job
from tests.starts.test_warm_start import load_source_state
from tests.transfers.simulation import start_shape_changes
from tests.transfers.test_simulated import SMALL_TARGET

CENTERS = np.array([[20, 20], [120, 120], [220, 220]])
ROWS = {
    holder: np.repeat(CENTERS, 12, axis=0) + np.random.default_rng(index).integers(-15, 16, (36, 2))
    for index, holder in enumerate("abc")
}


def select_uploads(holders, **removed_counts):
    """Return the rows of `holders`, without the first `removed_counts[holder][cluster]` of each cluster."""
    return {
        holder: ROWS[holder][np.arange(36) % 12 >= np.repeat(removed_counts.get(holder, [0] * 3), 12)]
        for holder in holders
    }


class Chain:
    def __init__(self, cluster, directory):
        self._cluster, self._directory, self._source = cluster, directory, None
        self.job_id = None

    def run_job(self, uploads, cluster_count=3):
        """Return the withheld clusters."""
        if self._source:
            job = create_job(cluster_count, iteration_count=2, initial_centers_from_job=self.job_id)
            reference = load_source_state(self._directory, job, *self._source, uploads)
        else:
            job = create_job(cluster_count, iteration_count=2, initial_centers=CENTERS)
            reference = Reference(job.parameters, CENTERS, holder_count=len(uploads))
        self.job_id, self._source = run_job(self._cluster, job, uploads, reference), (job, list(uploads), reference)
        return np.flatnonzero(reference.is_withheld).tolist()


@pytest.mark.slow
@pytest.mark.parametrize("part_cluster_count", [2, 4], ids=["parts", "whole"])
def test_history_outlasts_absent_holders_added_clusters_and_deleted_sources(monkeypatch, tmp_path, part_cluster_count):
    monkeypatch.setattr(iterations, "choose_updated_cluster_count", lambda *_: part_cluster_count)
    with start_recovery_cluster() as cluster:
        chain = Chain(cluster, tmp_path)
        assert chain.run_job(select_uploads("cb")) == []
        first_id = chain.job_id
        assert chain.run_job(select_uploads("cb", c=[1, 0, 3])) == [0]
        cluster.call("admin", "delete_job", first_id)
        assert chain.run_job(select_uploads("c")) == []
        assert chain.run_job(select_uploads("cb", c=[2, 3, 3])) == [0]
        assert chain.run_job(select_uploads("cab", c=[0, 3, 0])) == []
        assert 1 in chain.run_job(select_uploads("abc", c=[0, 2, 0]), cluster_count=4)
        prefix = f"{chain.job_id}/history-"
        cluster.run_until(lambda: len({n for disk in cluster.disks for n in disk.objects if n.startswith(prefix)}) == 1)


@pytest.mark.slow
def test_history_survives_a_change_of_the_groups_a_lost_disk_and_a_lost_store(tmp_path):
    with start_shape_changes() as changes:
        chain = Chain(cluster := changes.cluster, tmp_path)
        chain.run_job(select_uploads("abc"))
        changes.change_shape(*SMALL_TARGET)
        shares = changes.list_shares(7)
        with cluster.stop_machines([cluster.workers[7]]):
            cluster.disks[7].wipe()
            cluster.restart_coordinators(cluster.empty_store)
        cluster.run_until(lambda: changes.list_shares(7) == shares)
        assert any("/history-" in name for name in shares)
        assert chain.run_job(select_uploads("abc", b=[0, 1, 0])) == [1]


def test_job_fails_if_its_copy_of_the_history_is_lost_after_a_commit(tmp_path):
    with start_recovery_cluster() as cluster:
        (chain := Chain(cluster, tmp_path)).run_job(uploads := select_uploads("ab"))
        job_id = cluster.call(
            "admin", "create_job", create_job(3, iteration_count=9, initial_centers_from_job=chain.job_id)
        )
        for holder, rows in uploads.items():
            cluster.call(holder, "upload", job_id, rows)
        cluster.call("admin", "seal_job", job_id)
        cluster.run_until(lambda: cluster.read_job(job_id).committed_iteration)
        with cluster.stop_machines(cluster.workers):
            for disk in cluster.disks:
                for name in [name for name in disk.objects if name.startswith(f"{job_id}/history-")]:
                    del disk.objects[name]
        with pytest.raises(CodedKMeansError, match="lost"):
            cluster.call("admin", "wait_for_job", job_id)
        assert cluster.read_job(job_id).state == "failed"
