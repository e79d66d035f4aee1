"""A warm start's replacement of empty centers: the programs on the in-memory network, and the reference."""

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from coded_kmeans.api.tasks import ReseedTask, SeedTask
from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.lloyd.reference import Fallback, Reference
from coded_kmeans.lloyd.seeding import plan
from coded_kmeans.lloyd.seeding.reference import choose_replacements
from coded_kmeans.planning.programs import build_program
from experiments.warm_start_chains import measure_indexes
from tests.starts.support import (
    create_job,
    create_uploads,
    get_last_outputs,
    list_chunked_uploads,
    run_reseeding,
    set_seeding_version,
)
from tests.starts.test_programs import CHECKED_GROUP, CONSORTIUM_GROUP, PACKED_GROUP
from tests.support.protocol import ALL_FAULTS, NO_FAULTS
from tests.support.tasks import TaskRunner


def check_reseeding(
    parameters,
    uploads,
    centers,
    counts,
    flags=None,
    group=PACKED_GROUP,
    faults=NO_FAULTS,
    minimum_source_count=0,
    fallback=None,
    **options,
):
    """Return the reference, whose centers, release and fallback the programs have reproduced."""
    centers, counts = np.array(centers), np.array(counts)
    flags = np.zeros(len(centers), bool) if flags is None else flags
    reference = Reference.create_from_state(parameters, centers, flags | (counts < minimum_source_count), 2, fallback)
    reference.reseed_centers(counts, list_chunked_uploads(uploads), has_new_holder=True, **options)
    runner = TaskRunner(group, parameters, faults=faults)
    options |= {"minimum_source_count": minimum_source_count, "fallback": fallback}
    outputs = get_last_outputs(run_reseeding(runner, uploads, centers, counts, flags, **options))
    centers, release = (runner.objects[outputs[kind]] for kind in ("centers", "release"))
    np.testing.assert_array_equal(runner.layout.decode_centers(centers), reference.quantized_centers)
    np.testing.assert_array_equal(runner.layout.decode_release(release), reference.released_quantized_centers)
    assert ("fallback" in outputs) == bool(reference.fallback) == (parameters.seeding_version > 2)
    if reference.fallback:
        fallback_centers = runner.layout.decode_centers(runner.objects[outputs["fallback"]])
        np.testing.assert_array_equal(fallback_centers, reference.fallback.quantized_centers)
    return reference


@settings(max_examples=12, deadline=None, derandomize=True)
@given(
    cluster_count=st.integers(1, 11),
    feature_count=st.integers(1, 3),
    precision_bits=st.sampled_from([1, 2, 8, 16, 27]),
    row_counts=st.lists(st.sampled_from([1, 2, 9]), min_size=1, max_size=3),
    seed=st.integers(0, 2**63 - 1),
    seeding_version=st.sampled_from([3, 3, 2, 1]),
    is_from_file=st.sampled_from([False, True, None]),
)
def test_any_job(cluster_count, feature_count, precision_bits, row_counts, seed, seeding_version, is_from_file):
    parameters = create_job(cluster_count, feature_count, precision_bits, seed=seed).parameters
    parameters = set_seeding_version(parameters, seeding_version)
    centers, *uploads = create_uploads(parameters, [cluster_count, *row_counts], seed)
    generator = np.random.default_rng(seed)
    counts, flags = generator.choice([0, 0, 0, 1, 2**40], cluster_count), generator.random(cluster_count) < 0.3
    has_fallback = seeding_version > 2 and is_from_file is not None
    fallback = Fallback(generator.integers(2**precision_bits, size=centers.shape), is_from_file)
    check_reseeding(parameters, uploads, centers, counts, flags, fallback=fallback if has_fallback else None)


@pytest.mark.parametrize(
    ("is_from_file", "precision_bits", "options"),
    [(False, 8, {"group": CHECKED_GROUP, "faults": ALL_FAULTS}), (False, 27, {}), (True, 8, {})],
)
def test_fallback_replaces_withheld_centers(monkeypatch, is_from_file, precision_bits, options):
    """Centers 0 and 1 are withheld, 2 and 3 are released, and 4 is empty. Only 1 and 2 have large clusters."""
    monkeypatch.setattr("tests.starts.support.list_reseeding_splits", lambda *_: [1])
    parameters, rows = create_job(5, 1, precision_bits).parameters, np.arange(0, 130, 10)[:, None]
    centers, fallback = np.array([[11], [41], [71], [101], [255]]), np.array([[15], [45], [75], [105], [251]])
    source = centers, [1, 500, 10, 9, 0], np.arange(5) < 2
    reference = check_reseeding(
        parameters, [rows], *source, fallback=Fallback(fallback, is_from_file), projects_centers=True, **options
    )
    initial_centers, next_fallback = reference.quantized_centers[:, 0], reference.fallback.quantized_centers[:, 0]
    assert reference.released_quantized_centers[:, 0].tolist() == [-1, -1, 71, 101, -1]
    assert (initial_centers[:2].tolist() == [15, 45]) == (not is_from_file)
    assert (initial_centers == next_fallback)[[0, 1, 2, 4]].all() and not reference.fallback.is_from_file
    assert is_from_file or next_fallback[3] == 105


@pytest.mark.parametrize(("seeding_version", "expected_point"), [(2, 250), (3, 40)])
def test_rounds_ignore_the_rows_of_a_withheld_cluster(monkeypatch, seeding_version, expected_point):
    """Center 1 is withheld and the nearest of row 250. Center 2 is empty. Each round is a task."""
    monkeypatch.setattr("tests.starts.support.list_reseeding_splits", lambda *_: [3, 4, 5])
    parameters = set_seeding_version(create_job(3, 1, 8).parameters, seeding_version)
    rows, centers = np.array([[10]] * 8 + [[40], [250]]), np.array([[10], [150], [0]])
    source, flags = (centers, np.array([9, 1, 0])), np.array([False, True, False])
    assert choose_replacements(parameters, rows, *source, flags)[1].tolist() == [[expected_point]]
    fallback = Fallback(centers, is_from_file=False) if seeding_version > 2 else None
    check_reseeding(parameters, [rows], *source, flags, CHECKED_GROUP, ALL_FAULTS, fallback=fallback)


@pytest.mark.parametrize(("seeding_version", "precision_bits"), [(1, 27), (2, 8)])
def test_reseeding_in_one_task_per_step(monkeypatch, seeding_version, precision_bits):
    """Center 2 loses the tie with center 1 of the previous task. Two of the four rounds are used."""
    monkeypatch.setattr("coded_kmeans.planning.seeding._count_task_scores", lambda *_: 1)
    parameters = set_seeding_version(create_job(5, 1, precision_bits).parameters, seeding_version)
    rows, centers = np.array([[100], [100], [140], [60], [120], [80], [168]]), [[0], [100], [100], [250], [255]]
    reference = check_reseeding(parameters, [rows], centers, [0, 0, 0, 1, 7])
    assert np.flatnonzero(reference.is_withheld).tolist() == [0, 2]


@pytest.mark.parametrize(
    ("group", "precision_bits", "row_count", "is_split"),
    [(PACKED_GROUP, 2, 5, False), (GroupParameters(9, 1, 1, 1), 27, 19, True), (GroupParameters(4, 1, 1), 8, 1, False)],
)
def test_projection_of_flagged_centers(monkeypatch, group, precision_bits, row_count, is_split):
    """Center 0 is nearest to the zeros that pad the sample."""
    if is_split:
        monkeypatch.setattr("tests.starts.support.list_reseeding_splits", lambda *_: [2])
    parameters = create_job(4, 2, precision_bits).parameters
    centers, rows = create_uploads(parameters, [4, row_count])
    centers[0], flags = 0, np.array([True, False, True, True])
    check_reseeding(parameters, [rows | 1], centers, [1, 1, 1, 0], flags, group, projects_centers=True)


@pytest.mark.parametrize("projects_centers", [False, True])
def test_centers_below_the_minimum_source_count_are_flagged(monkeypatch, projects_centers):
    monkeypatch.setattr("tests.starts.support.list_reseeding_splits", lambda *_: [2])
    parameters, flags = create_job(5, 2).parameters, np.array([True, False, False, False, True])
    centers, rows = create_uploads(parameters, [5, 9])
    options = {"minimum_source_count": 10, "projects_centers": projects_centers}
    reference = check_reseeding(parameters, [rows], centers, [1, 10, 9, 2**40, 10], flags, **options)
    assert np.flatnonzero(reference.is_withheld).tolist() == [0, 2, 4]


@pytest.mark.parametrize(("precision_bits", "projects_centers"), [(1, False), (16, True), (27, False)])
def test_large_clusters_of_the_source(monkeypatch, precision_bits, projects_centers):
    """The sample is small enough to shrink seed points, and the last center is perturbed by a second task."""
    monkeypatch.setattr(plan, "RESEEDING_ROW_COUNT", 8)
    parameters, counts = create_job(8, 3, precision_bits).parameters, [9, 10, 63, 64, 1000, 2**17, 2**40, 255]
    centers, rows = create_uploads(parameters, [8, 20])
    check_reseeding(parameters, [rows], centers, counts, np.ones(8, bool), projects_centers=projects_centers)


def test_centers_of_large_clusters_never_change():
    """An independent implementation of docs/protocol.md gives these centers."""
    uploads = [np.arange(count)[:, None] * [step, 7919] % 65536 for count, step in [(300, 977), (200, 1381)]]
    centers = [[10000, 10000], [30000, 12000], [20000, 40000], [50000, 50000]]
    reference = check_reseeding(
        create_job(4, 2, 16).parameters, uploads, centers, [9, 10, 700, 2**20], np.ones(4, bool)
    )
    assert reference.quantized_centers.tolist() == [[13238, 16300], [35816, 12184], [20271, 40444], [50000, 50000]]


def count_exchanged_indexes(row_count):
    """Count the withheld centers, and the clusters whose rows mostly have another label after a warm start."""
    generator, parameters = np.random.default_rng(0), create_job(32, 16, 16, lower_bounds=-8, upper_bounds=8).parameters
    means = generator.normal(0, 0.7, (32, 16))
    uploads = [generator.normal(means[generator.integers(32, size=count)]) for count in (row_count, 80)]
    reference = Reference(parameters, means)
    reference.run_iteration(*([rows] for rows in uploads), is_final=True)
    reference.fallback = None  # As in a source of seeding version 2.
    source_labels, withheld_count = reference.assign(uploads[0]), reference.is_withheld.sum()
    reference.reseed_centers(reference.cluster_counts, list_chunked_uploads(uploads))
    for _ in range(5):
        reference.run_iteration(uploads)
    labels = reference.assign(uploads[0])
    return withheld_count, sum(np.bincount(labels[source_labels == index]).argmax() != index for index in range(32))


@pytest.mark.parametrize("row_count", [6000, 10_000])
def test_clusters_with_a_dominant_holder_keep_their_indexes_after_a_source_without_fallback_centers(row_count):
    withheld_count, exchanged_count = count_exchanged_indexes(row_count)
    assert withheld_count >= 10 and exchanged_count == 0


@pytest.mark.parametrize("case", ["4,000 and 80 rows", "minimum_release_size 300"])
def test_withheld_clusters_keep_their_indexes_later_in_a_chain(case):
    """Seeding version 2 moved these centers every night. The columns are the withheld and the exchanged clusters."""
    old, new = (measure_indexes(version, case, seed=0, iteration_count=10)[3:].sum(axis=0) for version in (2, 3))
    assert new[0] >= 20 and 4 * new[1] < old[1]


@pytest.mark.parametrize("rows", [[90, 110], [110, 100, 90, 100]])
def test_projection_takes_the_first_of_two_equally_near_rows(rows):
    """Of four rows, every second one is a candidate."""
    runner, ones = TaskRunner(PACKED_GROUP, create_job(1, 1).parameters), np.ones(1, int)
    arguments = runner, [np.array(rows)[:, None]], np.array([[100]]), ones, ones
    _, outputs = run_reseeding(*arguments, is_perturbed=False, projects_centers=True)[-1]
    seed_point = {position: share[-8:] for position, share in runner.objects[outputs["seeding"]].items()}
    assert runner.layout.decode_centers(seed_point).item() == next(row for row in rows if row in (90, 110))


def test_center_is_replaced_only_if_it_is_empty_in_both_the_source_and_the_sample():
    """Center 2 loses the tie with center 1. Center 0 would attract the zeros that pad the sample."""
    rows, centers = np.array([[100], [100], [140]]), [[0], [100], [100], [250], [255]]
    reference = check_reseeding(create_job(5, 1).parameters, [rows], centers, [0, 0, 0, 1, 7])
    assert reference.released_quantized_centers[:, 0].tolist() == [-1, 100, -1, 250, 255]
    # An independent implementation of docs/protocol.md gives these centers for the seed points 140 and 0.
    assert reference.quantized_centers[[0, 2], 0].tolist() == [153, 51]


def test_first_four_empty_centers_take_distinct_rows_under_faults(monkeypatch):
    monkeypatch.setattr(plan, "RESEEDING_ROW_COUNT", 16)
    uploads, centers = list(np.arange(100).reshape(2, -1, 1)), np.arange(200, 207)[:, None]
    options = {"group": CHECKED_GROUP, "faults": ALL_FAULTS}
    reference = check_reseeding(create_job(7, 1).parameters, uploads, centers, [9, 0, 3, 0, 0, 0, 0], **options)
    assert np.flatnonzero(reference.is_withheld).tolist() == [1, 3, 4, 5]
    assert len(set(reference.quantized_centers[reference.is_withheld, 0]) & set(range(100))) == 4


@pytest.mark.parametrize(("cluster_count", "hop_ratio"), [(64, 1), (1024, 1.02)])
def test_cost_at_the_consortiums_size_is_at_most_about_that_of_a_task_of_k_means_plus_plus(cluster_count, hop_ratio):
    parameters = create_job(cluster_count, 32, 16).parameters
    row_count = sum(plan.count_sampled_rows(parameters, [15_000_000] * 40, is_reseeding=True))
    options = {"fallback": "", "perturbs_fallback": False, "large_cluster_size": 10}
    tasks = ReseedTask(parameters, row_count, (), "", "", "", **options), SeedTask(parameters, 32800, (), None, 0, 8)
    reseeding, seeding = (build_program(CONSORTIUM_GROUP, task).predict_cost() for task in tasks)
    assert reseeding.hop_count < hop_ratio * seeding.hop_count and reseeding.sent_bytes < seeding.sent_bytes / 3
