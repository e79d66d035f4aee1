"""The programs of k-means++ on the in-memory network choose the reference's centers."""

import functools

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from coded_kmeans.api.tasks import OrderTask, SeedTask
from coded_kmeans.coding.conversion_code import get_conversion_code
from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.coding.lagrange import get_code
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.fields.random import RandomStream
from coded_kmeans.lloyd.seeding import plan, reference
from coded_kmeans.lloyd.seeding.comparison import decompose_values
from coded_kmeans.mpc.conversion.shallow_adders import add_coordinates
from coded_kmeans.mpc.runtime.program import compute
from coded_kmeans.planning import seeding
from coded_kmeans.planning.programs import build_program
from tests.starts.support import (
    create_job,
    create_reference,
    create_uploads,
    run_reseeding,
    run_sampling,
    run_seeding,
    set_seeding_version,
)
from tests.support.circuits import evaluate_bits
from tests.support.protocol import ALL_FAULTS, NO_FAULTS, Faults, Network, stop_first_pivot_owners
from tests.support.tasks import TaskRunner

PACKED_GROUP = GroupParameters(5, 1, 0)
CHECKED_GROUP = GroupParameters(10, 2, 1, 2)
CONSORTIUM_GROUP = GroupParameters(150, 15, 15, 2)


def check_seeding(group, parameters, uploads, faults=NO_FAULTS, configure_network=lambda network: None, **options):
    runner = TaskRunner(group, parameters, faults=faults)
    runner.configure_network = configure_network
    _, outputs = run_seeding(runner, uploads, **options)[-1]
    centers = runner.layout.decode_centers(runner.objects[outputs["centers"]])
    np.testing.assert_array_equal(centers, create_reference(parameters, uploads).quantized_centers)
    return centers


def check_perturbation(monkeypatch, parameters, sample, points, copy_count):
    """Return the centers of a warm start from the flagged `points`, with `copy_count` copies of each sampled row."""
    monkeypatch.setattr(plan, "SAMPLE_ROW_COUNT", len(sample))
    runner, rows, ones = TaskRunner(PACKED_GROUP, parameters), sample.repeat(copy_count, 0), np.ones(len(points), int)
    _, outputs = run_reseeding(runner, [rows], points, ones, ones)[-1]
    centers = runner.layout.decode_centers(runner.objects[outputs["centers"]])
    np.testing.assert_array_equal(centers, reference.perturb_points(parameters, sample, points, len(rows), True))
    return centers


@pytest.mark.parametrize("seeding_version", [1, 3])
@settings(max_examples=20, deadline=None, derandomize=True)
@given(
    cluster_count=st.integers(1, 5),
    feature_count=st.integers(1, 3),
    precision_bits=st.sampled_from([1, 2, 8, 16, 27]),
    row_counts=st.lists(st.sampled_from([1, 2, 9, 30]), min_size=1, max_size=5),
    seed=st.integers(0, 2**63 - 1),
    round_count=st.integers(1, 3),
)
def test_any_job(cluster_count, feature_count, precision_bits, row_counts, seed, round_count, seeding_version):
    parameters = create_job(cluster_count, feature_count, precision_bits, seed=seed).parameters
    parameters = set_seeding_version(parameters, seeding_version)
    check_seeding(PACKED_GROUP, parameters, create_uploads(parameters, row_counts, seed), round_count=round_count)


@pytest.mark.parametrize(("feature_count", "precision_bits"), [(1, 24), (2, 29), (32, 26)])
def test_corners_at_the_widest_distances(feature_count, precision_bits):
    """The first case has exactly 53 bits in a potential. The others drop bits."""
    parameters = create_job(3, feature_count, precision_bits).parameters
    rows = np.repeat([[0], [2**precision_bits - 1]], [1, 30], axis=0).repeat(feature_count, axis=1)
    assert plan.SeedingPlan(parameters, len(rows)).potential_bits in (52, 53)
    check_seeding(PACKED_GROUP, parameters, [rows])


@pytest.mark.parametrize(
    ("neighbor_count", "widened_count", "is_member", "is_shrunk"),
    [
        (3, 32, [0, 1, 1, 1], False),
        (4, 256, [0, 1, 1, 1], False),
        (4, 255, [0, 1, 0, 0], False),
        (2, 31, [0, 1, 0, 0], False),
        (1, 31, [1, 1, 1, 0], True),
        (1, 32, [0, 1, 1, 1], False),
    ],
)
def test_thresholds_of_each_kind_of_cell(monkeypatch, neighbor_count, widened_count, is_member, is_shrunk):
    """Of the distinct rows, two are seed points, one is slightly nearer to the first, and one is outside both balls."""
    parameters, counts = create_job(2).parameters, [20, neighbor_count, widened_count - neighbor_count - 1, 1]
    rows = np.repeat(points := np.array([[0, 0], [100, 0], [45, 70], [200, 200]]), counts, axis=0)
    check_perturbation(monkeypatch, parameters, rows, points[:2], copy_count=3)
    distances = np.square(rows - points[:2, None]).sum(axis=2)
    cell = reference._choose_cell(distances[1], distances.min(axis=0), 100**2, minimum_shrunk_row_count=0)
    np.testing.assert_equal(cell, (np.repeat(is_member, counts), is_shrunk))


def test_seed_point_without_rows_is_shrunk_only_in_a_reseeding_that_samples_less_than_half(monkeypatch):
    parameters, points = create_job(3).parameters, np.array([[50, 60], [70, 80], [200, 200]])
    unshrunk, shrunk = (check_perturbation(monkeypatch, parameters, points[:2], points, count) for count in (2, 3))
    assert (unshrunk != shrunk).any(axis=1).all()
    assert not check_seeding(PACKED_GROUP, parameters, [points[:2].repeat(3, axis=0)])[2].any()


def test_flags_with_widened_cells():
    rows = (np.random.default_rng(0).random((81, 24)) < 0.3) * 255
    check_seeding(PACKED_GROUP, create_job(4, 24).parameters, [rows])


def test_single_row_leaves_room_for_a_multiple_of_its_distance():
    parameters = create_job(2, 1, 26).parameters
    assert plan.SeedingPlan(parameters, 1).distance_bits + 2 <= plan.COMPARABLE_BITS
    check_seeding(PACKED_GROUP, parameters, [np.array([[2**26 - 1]])])


def test_centers_beyond_the_distinct_rows_are_zero():
    centers = check_seeding(PACKED_GROUP, create_job().parameters, [np.array([[5, 6], [7, 8]] * 4)] * 2)
    assert np.allclose(sorted(centers[:2].tolist()), [[5, 6], [7, 8]], atol=1) and not centers[2:].any()


def test_sample_of_several_runs_of_equally_long_uploads(monkeypatch):
    """The four longest uploads are too many to be sorted, so they keep their order."""
    monkeypatch.setattr(plan, "SAMPLE_ROW_COUNT", 40)
    monkeypatch.setattr(plan, "MAXIMUM_SORTED_UPLOAD_COUNT", 3)
    parameters = create_job().parameters
    check_seeding(PACKED_GROUP, parameters, create_uploads(parameters, [50, 9, 31, 9, 20, 31, 9, 50, 50, 50]))


@pytest.mark.parametrize(("row_count", "pair_count", "task_count"), [(1, 28, 1), (700, 28, 1), (20, 10, 3)])
def test_uploads_are_sorted_by_their_first_difference(monkeypatch, row_count, pair_count, task_count):
    """700 rows take three steps of the search. Two uploads are equal, and the others differ in single values."""
    parameters = create_job(precision_bits=24).parameters
    uploads = np.tile(create_uploads(parameters, [row_count])[0].clip(1, 2**24 - 2), (8, 1, 1))
    for upload, row_index, change in zip(uploads, [0, -1, row_count // 2] * 2, [1] * 3 + [-1] * 3, strict=False):
        upload[row_index, row_index % 2] += change
    runner = TaskRunner(PACKED_GROUP, parameters)
    monkeypatch.setattr("coded_kmeans.planning.sample_tasks.choose_pair_count", lambda *_: pair_count)
    names = [outputs["sample"] for task, outputs in run_sampling(runner, uploads)[0] if isinstance(task, OrderTask)]
    assert len(names) == task_count
    values = get_code(PRIME_FIELD, PACKED_GROUP).decode(runner.objects[names[-1]], PACKED_GROUP.degree)[0]
    assert values.reshape(2, -1).T.reshape(uploads.shape).tolist() == sorted(uploads.tolist())


def test_uploads_with_equal_linear_keys_depend_on_their_order_only_in_version_1():
    parameters = create_job(2, precision_bits=24).parameters
    first = np.random.default_rng(0).integers(2**22, 2**24 - 2**22, (100, 2))
    second = first + plan.generate_sort_coefficients(parameters, 100).astype(int).reshape(-1, 2)[:, ::-1] * [1, -1]
    orders = [first, second], [second, first]
    assert np.array_equal(*(check_seeding(PACKED_GROUP, parameters, uploads) for uploads in orders))
    old_parameters = set_seeding_version(parameters, 1)
    assert not np.array_equal(*(check_seeding(PACKED_GROUP, old_parameters, uploads) for uploads in orders))


@pytest.mark.parametrize("precision_bits", [1, 8], ids=["tied_trials", "distinct_trials"])
def test_round_in_one_task_per_trial_stores_the_state_of_the_whole_round(precision_bits):
    parameters = create_job(precision_bits=precision_bits).parameters
    rows = np.array([[0, 0], [0, 1], [1, 0], [1, 1]]) if precision_bits == 1 else create_uploads(parameters, [40])[0]
    runner, incumbent = TaskRunner(PACKED_GROUP, parameters), None
    sample = run_sampling(runner, [rows])[1]
    arguments = *sample, runner.run_task(SeedTask(*sample, None, 0, 1))["seeding"], 1, 2
    for trial in range(plan.SeedingPlan(parameters, len(rows)).trial_count):
        incumbent = runner.run_task(SeedTask(*arguments, trial, trial + 1, incumbent))["seeding"]
    code, names = get_code(PRIME_FIELD, PACKED_GROUP), (incumbent, runner.run_task(SeedTask(*arguments))["seeding"])
    np.testing.assert_array_equal(*(code.decode(runner.objects[name], PACKED_GROUP.degree) for name in names))


def test_sample_that_several_tasks_order_and_pack(monkeypatch):
    monkeypatch.setattr(seeding, "MINIMUM_TASK_SCORE_COUNT", 400)
    monkeypatch.setattr("coded_kmeans.planning.sample_tasks.ORDER_PAIR_COUNT", 2)
    parameters = create_job(2, precision_bits=27).parameters
    check_seeding(PACKED_GROUP, parameters, create_uploads(parameters, [9, 4, 7, 2, 9, 4, 2, 9]))


@pytest.mark.parametrize("faults", [ALL_FAULTS, Faults(stopped_positions=frozenset([0]))], ids=["all", "stopped"])
def test_faults_do_not_change_the_centers(faults):
    parameters = create_job(2).parameters
    check_seeding(CHECKED_GROUP, parameters, create_uploads(parameters, [12, 12]), faults, round_count=1)


def test_few_kings_give_the_same_centers_under_all_faults():
    parameters = create_job(2).parameters
    check_seeding(GroupParameters(12, 1, 1, 2), parameters, create_uploads(parameters, [12, 12]), ALL_FAULTS)


def test_pivot_owner_that_stops_does_not_change_the_centers(monkeypatch):
    """Only a task without masks has owners."""
    monkeypatch.setattr("tests.starts.support.SeedTask", functools.partial(SeedTask, uses_masks=False))
    parameters = create_job(2).parameters
    uploads = create_uploads(parameters, [20])

    def stop_owner(network):
        if len(network.objects) == 3:  # The rows and both samples: this is the attempt of the rounds.
            stopped_owners.append(stop_first_pivot_owners(network))
        elif stopped_owners:  # It has no share of the state.
            network.stopped_positions.update(*stopped_owners)

    stopped_owners = []
    check_seeding(CHECKED_GROUP, parameters, uploads, configure_network=stop_owner)
    assert list(map(len, stopped_owners)) == [1]


@pytest.mark.parametrize("privacy_threshold", [1, 2, 4, 8])
@pytest.mark.parametrize(("bit_count", "first_bit"), [(2, 0), (54, 0), (54, 53)])
def test_shallow_adders_at_every_code_distance(privacy_threshold, bit_count, first_bit):
    group = GroupParameters(2 * privacy_threshold + 1, privacy_threshold, 0)
    edges = [0, 1, 2 ** (bit_count - 1) - 1, 2 ** (bit_count - 1), 2**bit_count - 2]
    values = np.append(edges, np.random.default_rng(0).integers(2**bit_count - 1, size=500)).astype(np.uint64)
    code = get_code(PRIME_FIELD, group)
    shares = Network(group).run_function(
        lambda sharing: decompose_values(sharing, bit_count, first_bit),
        code.encode(np.tile(values, (group.slot_count, 1)), RandomStream()),
    )
    bits = code.decode({position: share.ravel() for position, share in shares.items()}, group.degree)
    np.testing.assert_array_equal(
        bits[0], (values >> np.arange(first_bit, bit_count, dtype=np.uint64)[:, None] & 1).ravel()
    )


def test_shallow_adders_of_the_consortiums_code():
    """The circuits run in plaintext, on each of three workers."""
    code, depths = get_conversion_code(CONSORTIUM_GROUP, is_prime=True), []
    coordinates = np.random.default_rng(0).integers(2**58, size=(code.length, 200))
    coordinates[:, 0], coordinates[:, 1] = 0, 2**58 - 1

    def evaluate_plaintext(circuit, inputs):
        def evaluate(bits):
            return evaluate_bits(circuit, bits).astype(np.uint8)

        depths.append(circuit.depth)
        return compute(evaluate, inputs, shape=(len(circuit.outputs), inputs.shape[-1]))

    bits = (coordinates[:, None] >> np.arange(58)[:, None] & 1).astype(np.uint8)
    network = Network(GroupParameters(3, 1, 0))
    sums = network.run_function(lambda each: add_coordinates(code, each, 0, evaluate_plaintext), [bits] * 3)[0]
    values = (sums.astype(np.int64) << np.arange(54)[:, None]).sum(axis=0).reshape(-1, 200)
    np.testing.assert_array_equal(values, code.generator @ coordinates % 2**58 >> 4)
    assert sum(depths) == network.group.size * 12


def test_rounds_at_the_consortiums_size_fit_half_of_five_minutes():
    """At 13 ms per hop and 200 MB/s. The other half is for the deals, the agreements and paused workers."""
    task = SeedTask(create_job(64, 32, 16).parameters, 32800, (), "state", 8, 16)
    cost = build_program(CONSORTIUM_GROUP, task).predict_cost()
    assert 8 * (cost.hop_count * 0.013 + cost.sent_bytes / 200e6) < 150
