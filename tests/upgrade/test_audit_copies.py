"""The audit entries of release 0.4.0 get their copies on the workers after the upgrade."""

import contextlib
import shutil

from tests.cli.support import CommandRunner, wait_until
from tests.upgrade.test_upgrade import UpgradedCluster


def test_entries_of_the_release_survive_a_later_loss_of_the_store(tmp_path):
    cluster, runner = UpgradedCluster(tmp_path, "0.4.0"), CommandRunner(tmp_path)
    arguments = "audit", "--job", cluster.jobs["finished"], "--profile", "cluster/profiles/admin.toml"

    def has_copies(worker_index):
        with contextlib.suppress(FileNotFoundError):  # The worker may replace a segment meanwhile.
            segments = cluster.read_objects(worker_index, "audit", "segment").values()
            return any(cluster.jobs["finished"].encode() in data for data in segments)

    try:
        cluster.start()
        entries = runner.read_json(*arguments)
        assert {"create", "upload", "seal", "succeed"} <= {entry["action"] for entry in entries}
        wait_until(lambda: all(map(has_copies, range(12))))
        cluster.launcher.stop()
        shutil.rmtree(cluster.launcher.directory / "metadata/sqlite")
        cluster.start()
        assert runner.read_json(*arguments) == entries
    finally:
        cluster.launcher.stop()
