"""A warm start with a higher `cluster_count`: the programs on the in-memory network, and the reference."""

import numpy as np
import pytest

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.lloyd.layout import ShareLayout
from coded_kmeans.lloyd.reference import Fallback, Reference
from coded_kmeans.lloyd.seeding.plan import SeedingPlan
from coded_kmeans.planning.seeding import MAXIMUM_ROUND_COUNT, list_reseeding_splits
from tests.cli.support import INITIAL_CENTERS
from tests.simulation.recovery import ROWS, start_recovery_cluster
from tests.starts.support import create_job, create_reference, create_uploads, list_chunked_uploads
from tests.starts.test_programs import CHECKED_GROUP, PACKED_GROUP
from tests.starts.test_reseeding import check_reseeding
from tests.support.lloyd_cases import iterate_reference
from tests.support.protocol import ALL_FAULTS

CENTERS = np.array([[20, 20], [20, 20], [200, 90]])
COUNTS, FLAGS = [30, 0, 4], np.array([False, False, True])


@pytest.mark.parametrize(
    ("group", "is_from_file"),
    [(CHECKED_GROUP, None), (PACKED_GROUP, False), (CHECKED_GROUP, True)],
    ids=["no fallback", "trusted", "untrusted"],
)
def test_added_and_empty_centers_are_reseeded_flagged_and_perturbed(group, is_from_file):
    parameters = create_job(5).parameters
    uploads, fallback = (
        create_uploads(parameters, [20, 30]),
        None if is_from_file is None else Fallback(CENTERS + 1, is_from_file),
    )
    reference = check_reseeding(parameters, uploads, CENTERS, COUNTS, FLAGS, group, ALL_FAULTS, fallback=fallback)
    assert reference.is_withheld.tolist() == [False, True, True, True, True]
    assert reference.quantized_centers[0].tolist() == [20, 20]
    np.testing.assert_array_equal(reference.quantized_centers[3:], reference.fallback.quantized_centers[3:])
    assert not set(map(tuple, reference.quantized_centers[3:])) & set(map(tuple, np.vstack([*uploads, [0, 0]])))


def test_large_increase_survives_the_loss_of_the_metadata_between_its_tasks():
    with start_recovery_cluster() as cluster:
        cluster.finish_job(source_id := cluster.create_job("ab"), "ab")
        options = {"cluster_count": 20, "feature_count": 2, "initial_centers": None}
        job_id = cluster.create_job("ab", initial_centers_from_job=source_id, **options)
        cluster.call("admin", "seal_job", job_id)
        cluster.run_until(lambda: any("/reseed/" in key for key in cluster.database.entries))
        cluster.restart_coordinators(cluster.empty_store)
        parameters, uploads = cluster.call("admin", "wait_for_job", job_id).parameters, [ROWS["a"], ROWS["b"]]
        assert sum(each.kind == "reseed" for each in cluster.call("admin", "list_tasks", job_id)) == 3
        source = Reference(cluster.read_job(source_id).parameters, INITIAL_CENTERS)
        list(iterate_reference(source, uploads, 1))
        state = source.quantized_centers, source.is_withheld, 2, source.fallback
        (reference := Reference.create_from_state(parameters, *state)).reseed_centers(
            source.cluster_counts, list_chunked_uploads(uploads)
        )
        list(iterate_reference(reference, uploads, 1))
        result = cluster.call("a", "download", job_id)
        np.testing.assert_array_equal(result.quantized_centers, reference.released_quantized_centers)
        np.testing.assert_array_equal(result.labels_, reference.assign(ROWS["a"]))


def test_added_centers_with_dropped_bits():
    parameters = create_job(3, precision_bits=25).parameters
    assert SeedingPlan(parameters, 60).dropped_bits
    reference = check_reseeding(
        parameters, create_uploads(parameters, [60]), CENTERS[:1] << 17, [60], group=CHECKED_GROUP
    )
    assert len(np.unique(reference.quantized_centers, axis=0)) == 3


def test_no_task_of_the_largest_increase_has_more_rounds_than_one_of_k_means_plus_plus():
    layout = ShareLayout(GroupParameters(150, 15, 15, 2), create_job(512, 32, 16).parameters)
    plan = SeedingPlan(layout.parameters, 1024, 511)
    rounds = np.diff([1, *list_reseeding_splits(layout, plan, 10**6), len(plan.reseeding_steps)])
    assert rounds.sum() == 512 and rounds.max() == MAXIMUM_ROUND_COUNT


@pytest.mark.parametrize(("source_count", "cluster_count"), [(8, 12), (8, 64), (64, 256)])
def test_added_clusters_take_the_new_patterns_and_the_others_keep_their_rows(source_count, cluster_count):
    generator = np.random.default_rng(0)
    means = generator.uniform(2000, 63_000, (cluster_count, 16))
    old_uploads, uploads = (
        [generator.normal(np.repeat(means[:count], 40, axis=0), 200) for _ in range(2)]
        for count in (source_count, cluster_count)
    )
    source = create_reference(create_job(source_count, 16, 16).parameters, old_uploads)
    list(iterate_reference(source, old_uploads, 3))
    parameters = create_job(cluster_count, 16, 16).parameters
    reference = Reference.create_from_state(
        parameters, source.quantized_centers, source.is_withheld, 2, source.fallback
    )
    reference.reseed_centers(source.cluster_counts, list_chunked_uploads(uploads))
    list(iterate_reference(reference, uploads, 3))
    np.testing.assert_array_equal(reference.assign(old_uploads[0]), source.assign(old_uploads[0]))
    assert len(set(reference.assign(means))) >= 0.98 * cluster_count
