"""The validation, the last pass and the statistics of a job with outcomes, on the in-memory network."""

import numpy as np
import pytest

from coded_kmeans.api.tasks import JoinTask, StatisticsTask, TransferPart, TransferTask
from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.coding.lagrange import get_code
from coded_kmeans.fields.prime import PRIME, PRIME_FIELD
from coded_kmeans.fields.random import RandomStream
from coded_kmeans.lloyd.layout import ShareLayout, encode_centers, encode_rows
from coded_kmeans.lloyd.reference import Reference
from coded_kmeans.lloyd.validation import InvalidUploadError
from coded_kmeans.mpc.runtime.session import ProtocolError
from coded_kmeans.planning import sizing
from experiments.statistics_reference import count_outcomes
from tests.outcomes.support import (
    compute_expected_statistics,
    create_job,
    create_rows,
    decode_key_words,
    run_statistics,
)
from tests.support.protocol import ALL_FAULTS
from tests.support.tasks import TaskRunner

GROUP, UNCHECKED_GROUP = GroupParameters(8, 1, 1, 2), GroupParameters(4, 1, 1)
parametrize_groups = pytest.mark.parametrize("group", [GROUP, UNCHECKED_GROUP], ids=["E2", "E0"])


def decode_values(runner, name):
    return get_code(PRIME_FIELD, runner.group).decode(runner.objects[name], runner.group.degree).astype(np.int64)


def assert_statistics(runner, name, expected):
    for slot in decode_values(runner, name):
        np.testing.assert_array_equal(slot, np.ravel(expected.values))


@parametrize_groups
@pytest.mark.parametrize(("cluster_count", "outcome_count"), [(1, 1), (3, 1), (5, 8)])
def test_passes_and_statistics_equal_the_reference(group, cluster_count, outcome_count):
    parameters = create_job(cluster_count, 2, outcome_count).parameters
    runner, uploads = TaskRunner(group, parameters, faults=ALL_FAULTS), [create_rows(parameters, n, n) for n in (1, 90)]
    segments = [runner.store_shares(encode_rows(rows, group, outcome_count)) for rows in uploads]
    runner.run_validation(segments, list(map(len, uploads)))
    features, outcomes = np.hsplit(np.vstack(uploads), [2])
    reference = Reference(parameters, features[:cluster_count])
    centers = runner.store_shares(encode_centers(features[:cluster_count], group))

    outputs = runner.run_pass(segments, centers)
    assert outputs.keys() == {"labels", "totals"}
    np.testing.assert_array_equal(
        decode_values(runner, outputs["totals"])[0], reference.compute_totals(features).ravel()
    )
    ranges = ((0, 1),), ((1, 1 + runner.layout.count_blocks(90)),)
    totals = decode_values(runner, runner.run_pass(segments, centers, count_ranges=ranges)["totals"])[0]
    holder_counts = [reference.compute_totals(rows[:, :2])[:, -1:] for rows in uploads]
    expected = np.hstack([reference.compute_totals(features), *holder_counts])
    np.testing.assert_array_equal(totals.reshape(len(expected), -1)[:, :-8], expected)  # Higher power sums follow.

    parts = [runner.run_pass([each], centers, needs_totals=False) for each in segments]
    assert parts[1].keys() == {"labels", "outcomes"}
    np.testing.assert_array_equal(
        runner.decode_labels(parts[1]["labels"], [90])[0] if cluster_count > 1 else 0, reference.assign(features[1:])
    )
    joined = runner.run_task(JoinTask(parameters, 1, (), (), 0, tuple(each["outcomes"] for each in parts)))["outcomes"]
    gathered = runner.run_task(TransferTask(parameters, (TransferPart("outcomes", (joined,)),), 0), 2)["outcomes"]
    key_words = sum(decode_key_words(runner.layout, runner.objects[each]) for each in segments)
    counts = count_outcomes(reference.assign(features), outcomes, cluster_count)
    expected = compute_expected_statistics(parameters, counts, key_words, 8)
    assert_statistics(runner, run_statistics(runner, [gathered], 91, 8), expected)


@parametrize_groups
@pytest.mark.parametrize(
    ("size_step_bits", "epsilon"), [(0, 0.01), (0, 10), (1, 1), (7, 1), (16, 1), (16, 10), (28, 1)]
)
def test_statistics_of_extreme_counts_equal_the_reference(group, size_step_bits, epsilon):
    sizes = np.array([0, 0, 1, 3, 4, 63, 64, 127, 128, 65_535, 65_536, 2**19, 600_000_000, 2**41])
    counts = np.column_stack([sizes, 0 * sizes, sizes, sizes // 3])
    parameters = create_job(len(sizes), 1, 3, statistics_epsilon=epsilon).parameters
    runner, key_words = TaskRunner(group, parameters), [0, 2**32 - 1, 2**54 - 2, 123_456_789]
    outcomes = runner.store_shares(encode_centers(np.append(counts, key_words), group))
    name = run_statistics(runner, [outcomes], int(sizes.sum()), size_step_bits, part_size=9)
    assert_statistics(runner, name, compute_expected_statistics(parameters, counts, key_words, size_step_bits))


def test_statistics_refuse_a_missing_batch():
    runner = TaskRunner(GROUP, create_job(2).parameters)
    outcomes = runner.store_shares(encode_centers(np.array([5, 1, 6, 2, 0, 0, 0, 0]), GROUP))
    with pytest.raises(ProtocolError, match="do not add up"):
        run_statistics(runner, [outcomes], 12, 0)


def test_each_encoding_has_a_new_key_of_full_words():
    layout = ShareLayout(GROUP, create_job().parameters)
    rows = create_rows(layout.parameters, 1)
    words = np.array([decode_key_words(layout, dict(enumerate(encode_rows(rows, GROUP, 1)))) for _ in range(60)])
    assert len(np.unique(words)) > 235
    assert np.bitwise_or.reduce(words).tolist() == [2**32 - 1] * 4


@parametrize_groups
@pytest.mark.parametrize(
    ("column", "row", "value"),
    [(3, 0, 2), (4, 2, PRIME - 1), (4, 1, 2**60), (3, 7, 1), (5, 0, 2**33), (5, 7, PRIME - 2**33), (5, 2, 2**60)],
    ids=["outcome 2", "outcome -1", "outcome 1/2", "padding", "large key", "negative key", "huge key"],
)
def test_validation_refuses_an_invalid_outcome_or_key(group, column, row, value):
    runner, code = TaskRunner(group, create_job(outcome_count=2).parameters), get_code(PRIME_FIELD, group)
    valid, changed = (encode_rows(create_rows(runner.parameters, 7), group, 2) for _ in range(2))
    secrets = code.decode(dict(enumerate(changed)), group.degree).reshape(group.slot_count, 6, -1)
    secrets[row % group.slot_count, column, row // group.slot_count] = value
    segments = map(runner.store_shares, (valid, code.encode(secrets.reshape(group.slot_count, -1), RandomStream())))
    with pytest.raises(InvalidUploadError, match="an outcome, a key word"):
        runner.run_validation(list(segments), [7, 7])


@pytest.mark.parametrize("group", [UNCHECKED_GROUP, GroupParameters(150, 15, 15, 2)], ids=["n4", "n150"])
def test_largest_statistics_are_divided_into_tasks_that_fit_a_batch(group):
    layout, budget_bytes = ShareLayout(group, create_job(1024, 1, 8, statistics_epsilon=0.01).parameters), 2**30
    count = sizing.choose_statistics_cluster_count(layout, 10**9, budget_bytes)
    cost = sizing.predict_task_cost(group, StatisticsTask(layout.parameters, 10**9, ("",), 8, (0, count)))
    assert count >= 8 and cost.memory_bytes <= sizing.choose_task_memory_bytes(budget_bytes)
