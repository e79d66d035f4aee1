"""A fraud pattern of 52 rows at one bank and one row at another, and 93 new frauds, on real processes."""

import numpy as np
import pyarrow.parquet as pq
import pytest

from coded_kmeans import Client
from coded_kmeans.cluster.directory import initialize_cluster
from coded_kmeans.cluster.launcher import LocalCluster
from tests.cli.support import INITIAL_CENTERS, JOB_FILE

FRAUD_CLUSTER = 1


def draw_rows(row_counts, seed):
    return np.random.default_rng(seed).normal(np.repeat(INITIAL_CENTERS, row_counts, axis=0), 1).clip(0, 255)


def test_new_frauds_get_the_label_of_their_withheld_cluster_or_a_mark(runner, tmp_path):
    (tmp_path / "job.toml").write_text(JOB_FILE)
    np.save(tmp_path / "initial_centers.npy", INITIAL_CENTERS)
    np.save(tmp_path / "a.npy", draw_rows([1000, 52, 1000], seed=0))
    np.save(tmp_path / "new.npy", new_rows := draw_rows([200, 93, 200], seed=1))
    expected_labels = np.repeat([0, 1, 2], [200, 93, 200])
    is_fraud, other_rows = expected_labels == FRAUD_CLUSTER, draw_rows([500, 1, 500], seed=2)
    initialize_cluster(tmp_path / "cluster", worker_count=4, privacy_threshold=1, fault_threshold=1, holders="abc")
    cluster, profiles = LocalCluster(tmp_path / "cluster"), tmp_path / "cluster/profiles"

    def score_new_rows(directory):
        runner.run_command("score", directory, "new.npy", "--output", "scores.parquet")
        return {
            name: np.array(values) for name, values in pq.read_table(tmp_path / "scores.parquet").to_pydict().items()
        }

    try:
        cluster.start(detach=False)
        with Client(profiles / "admin.toml") as admin, Client(profiles / "c.toml") as uninvolved:
            job_id = admin.create_job(tmp_path / "job.toml")
            uninvolved.upload(job_id, ordinary_rows := draw_rows([1000, 0, 1000], seed=3))
            with Client(profiles / "a.toml") as first, Client(profiles / "b.toml") as second:
                first.upload(job_id, tmp_path / "a.npy")
                second.upload(job_id, other_rows)
                admin.seal_job(job_id)
                participation = second.participate(job_id, other_rows)
            uninvolved_result = uninvolved.download(job_id)
            uninvolved.verify_result(uninvolved_result, ordinary_rows)
        options = "--profile", profiles / "a.toml", "--output-directory"
        runner.run_command("participate", job_id, "a.npy", *options, "verified")
        runner.run_command("download", job_id, *options, "plain")
    finally:
        cluster.stop()
    scores = score_new_rows("verified")
    np.testing.assert_array_equal(scores["label"], expected_labels)
    np.testing.assert_array_equal(scores["is_center_estimated"], is_fraud)
    assert scores["is_label_uncertain"].mean() < 0.05
    assert score_new_rows("plain")["is_label_uncertain"].all()
    with pytest.warns(UserWarning, match=r"clusters \[1\] are withheld"):
        np.testing.assert_array_equal((table := participation.score(new_rows))["label"], expected_labels)
        marked_labels = np.where(table["is_label_uncertain"].to_numpy(), -1, expected_labels)
        np.testing.assert_array_equal(participation.predict(new_rows), marked_labels)
        is_uncertain = uninvolved_result.score(new_rows)["is_label_uncertain"].to_numpy()
    assert is_uncertain[is_fraud].all() and is_uncertain[~is_fraud].mean() < 0.05
