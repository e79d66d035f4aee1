"""`cluster reconfigure` transfers the results of a local cluster."""

from tests.reconfiguration.test_local_cluster import RunningCluster


def list_share_files(cluster):
    return {path for kind in ("labels", "release", "centers") for path in cluster.directory.rglob(f"{kind}-*")}


def test_results_follow_two_changes_and_the_old_shares_are_deleted(tmp_path):
    with RunningCluster(tmp_path, worker_count=4, privacy_threshold=1, fault_threshold=1) as cluster:
        job_id = cluster.finish_job(cluster.create_job())
        for options in (
            ("--workers", 8, "--groups", 2),
            ("--workers", 8, "--privacy-threshold", 2, "--group-size", 8),
        ):
            old_files = list_share_files(cluster)
            cluster.reconfigure(*options)
            assert old_files and old_files.isdisjoint(list_share_files(cluster))
            cluster.assert_result(job_id)
