"""The results that earlier releases stored follow a change of the shape. Those of 0.1.0 have no surplus answers."""

from contextlib import ExitStack

import numpy as np
import pytest

from coded_kmeans import Client, JobSpec
from tests.cli.support import CommandRunner
from tests.upgrade.test_upgrade import ITERATION_COUNT, TIMEOUT_SECONDS, UpgradedCluster


@pytest.mark.parametrize("release", ["0.1.0", "0.4.0"])
def test_downloads_and_a_warm_start_are_unchanged(tmp_path, release):
    cluster = UpgradedCluster(tmp_path, release)
    with ExitStack() as stack:
        stack.callback(cluster.launcher.stop)
        cluster.start()
        admin, *clients = (
            stack.enter_context(Client(cluster.launcher.directory / f"profiles/{name}.toml", TIMEOUT_SECONDS))
            for name in ("admin", "a", "b")
        )
        holders, jobs = dict(zip("ab", clients, strict=True)), cluster.jobs
        admin.cancel_job(jobs["open"])
        admin.wait_for_job(jobs["interrupted"], timeout_seconds=TIMEOUT_SECONDS)

        def run_warm_start():
            bounds = {"lower_bounds": -1, "upper_bounds": 1, "precision_bits": 12, "minimum_release_size": 1}
            sizes = {"cluster_count": 3, "feature_count": 2, "iteration_count": 1}
            job_id = admin.create_job(JobSpec.create(initial_centers_from_job=jobs["finished"], **bounds, **sizes))
            holders["b"].upload(job_id, cluster.data["b"])
            admin.seal_job(job_id)
            admin.wait_for_job(job_id, timeout_seconds=TIMEOUT_SECONDS)
            return holders["b"].download(job_id)

        expected = run_warm_start()
        options = "--privacy-threshold", 2, "--group-size", 11, "--timeout", TIMEOUT_SECONDS
        CommandRunner(tmp_path).run_command("cluster", "reconfigure", cluster.launcher.directory, *options)
        shares = [path.name for index in range(12) for path in cluster.read_objects(index, "*", "rows", "labels")]
        assert shares and all(name.startswith("labels-shape") for name in shares)
        cluster.assert_results(holders, jobs["finished"], ITERATION_COUNT * cluster.has_weaker_release_rule)
        cluster.assert_results(
            holders, jobs["interrupted"], cluster.interrupted_iteration * cluster.has_weaker_release_rule
        )
        result = run_warm_start()
        np.testing.assert_array_equal(result.quantized_centers, expected.quantized_centers)
        np.testing.assert_array_equal(result.labels_, expected.labels_)
