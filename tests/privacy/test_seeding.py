"""k-means++ reveals neither the rows nor which of them it chose, and a warm start reveals nothing of its source."""

import functools
from collections import Counter

import numpy as np
import pytest

from coded_kmeans.api.tasks import CopyTask, OrderTask, PackTask, SampledRows, SampleTask
from coded_kmeans.coding.group import LANE_COUNT, GroupParameters
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.lloyd.layout import encode_centers, encode_rows
from coded_kmeans.lloyd.seeding import order, plan, rounds, sample
from coded_kmeans.lloyd.seeding.reference import choose_centers
from coded_kmeans.mpc.primitives import recomputation
from coded_kmeans.mpc.primitives.opening import _broadcast
from coded_kmeans.mpc.primitives.reshare import reshare
from coded_kmeans.mpc.runtime.pads import ExtractedPadPool
from coded_kmeans.planning import seeding
from tests.privacy.test_distribution import find_distinguishable_stages
from tests.starts.support import create_job, run_seeding
from tests.support import scenarios
from tests.support.audit import RankTest, Recorder
from tests.support.protocol import ALL_FAULTS, NO_FAULTS, Input, Network, bind_function
from tests.support.randomness import IdealRandomness

GROUP = GroupParameters(10, 2, 1, 2)
"""It has two slots. The colluders are anchors in some hops and not in others."""
COALITION = (1, 8)
RECOMPUTING_GROUP = GroupParameters(5, 1, 0)
COALITIONS = {GROUP: COALITION, RECOMPUTING_GROUP: (1,)}
SMALLEST_GROUP = GroupParameters(3, 1, 0)
DATA_SETS = [([[0], [0]], [[1], [0]]), ([[1], [1]], [[0], [1]])]
"""Two uploads each. Their order after the sort differs, and so do the draws and the chosen rows."""


class LowDegreePadPool(ExtractedPadPool):
    """A defect: the pads mask the slots of a polynomial of degree D - 1, and no higher coefficient."""

    def __init__(self, code, _):
        super().__init__(code, code.group.degree - 1)


each_group = pytest.mark.parametrize("group", COALITIONS, ids=["E2", "E0"])


def measure_task_leak(group, create_task, element_count, excess_degree=0, group_count=1):
    """The whole stored polynomials are secret. T workers of each group collude."""
    coalition = tuple(index * group.size + position for index in range(group_count) for position in COALITIONS[group])

    def run_scenario(recorder, variant):
        runner, degree = scenarios.create_task_runner(recorder, group), group.degree + excess_degree
        shares = scenarios.create_inputs(PRIME_FIELD, group, coalition, degree, element_count, variant)
        assert runner.run_task(create_task(runner.store_shares(shares)), group_count)

    return RankTest(run_scenario, coalition).measure_leak(PRIME_FIELD)


@each_group
@pytest.mark.parametrize("receiver", [None, 1], ids=["home_group", "other_group"])
def test_extraction_leaks_only_with_pads_of_a_lower_degree(monkeypatch, receiver, group):
    def create_task(name):
        return SampleTask(scenarios.PARAMETERS, (name,), 1, (0, 3, 4), receiver)

    measure_leak = functools.partial(measure_task_leak, group, create_task, 2 * LANE_COUNT, 0, 1 + bool(receiver))
    assert measure_leak() == 0
    monkeypatch.setattr(sample, "reshare_slot_sum", functools.partial(reshare, pool_type=LowDegreePadPool))
    assert measure_leak() > 0


def test_recomputed_packing_leaks_only_if_the_copy_has_pads_of_a_lower_degree(monkeypatch):
    def create_task(name):
        return PackTask(scenarios.PARAMETERS, SampledRows((name,), 3, ((0, 3),)), 0, 2)

    assert measure_task_leak(RECOMPUTING_GROUP, create_task, 3) == 0
    monkeypatch.setattr(recomputation, "reshare", functools.partial(reshare, pool_type=LowDegreePadPool))
    assert measure_task_leak(RECOMPUTING_GROUP, create_task, 3) > 0


def test_copy_from_a_layout_of_a_higher_degree_leaks_only_with_pads_of_a_lower_degree(monkeypatch):
    def create_task(name):
        return CopyTask(scenarios.PARAMETERS, name, None)

    def measure_leaks():
        return [measure_task_leak(group, create_task, 2, bool(group.surplus_count)) for group in COALITIONS]

    assert not any(measure_leaks())
    monkeypatch.setattr(seeding, "reshare", functools.partial(reshare, pool_type=LowDegreePadPool))
    assert all(measure_leaks())


def test_running_sum_over_slots_leaks_only_with_zeroed_pads():
    """Its slot map is singular: the first slot of the result is zero."""

    def run_scenario(recorder, variant):
        values = Input(scenarios.create_inputs(PRIME_FIELD, GROUP, COALITION, GROUP.degree, 1, variant), GROUP.degree)
        recorder.run_attempt(
            Network(GROUP), bind_function(lambda each: reshare(each, rounds._add_earlier_slots), values)
        )

    assert RankTest(run_scenario, COALITION).measure_leak(PRIME_FIELD) == 0
    assert RankTest(run_scenario, COALITION, is_zeroed=True).measure_leak(PRIME_FIELD) > 0


@pytest.fixture
def small_rounds(monkeypatch):
    """Two trials take the path of twelve, and a short key that of a long one, in smaller views."""
    monkeypatch.setattr(plan.SeedingPlan, "trial_count", 2)
    for module in (plan, rounds):
        monkeypatch.setattr(module, "DRAW_BITS", 3)
    monkeypatch.setattr(plan, "COMPARABLE_BITS", 6)
    # A shorter fingerprint is often zero by chance, and the two computations of a group with E = 0 then differ.
    monkeypatch.setattr(order, "COMPARABLE_BITS", 24)


def record_seeding(data_set_index, key, group=SMALLEST_GROUP, faults=NO_FAULTS, cluster_count=1):
    recorder = Recorder(IdealRandomness((data_set_index, key)))
    runner = scenarios.create_task_runner(recorder, group, faults, create_job(cluster_count, 1, 1).parameters)
    uploads = list(map(np.array, DATA_SETS[data_set_index]))

    def store_rows(rows):
        return recorder.upload_shares(encode_rows, rows, group)

    for _, outputs in run_seeding(runner, uploads, 1, store_rows, is_perturbed=False):
        for name in outputs.values():
            recorder.record_shares(runner.objects[name])
    return recorder, runner.networks


def record_samples(sample_count):
    return [record_seeding(index, key)[0] for index in range(2) for key in range(sample_count)]


def test_only_more_than_t_workers_distinguish_two_runs(small_rounds):
    executions = record_samples(80)
    for worker in range(SMALLEST_GROUP.size):
        assert find_distinguishable_stages(executions, (worker,), SMALLEST_GROUP) == set()
    assert "stored" in find_distinguishable_stages(executions, (0, 1), SMALLEST_GROUP)


@pytest.mark.parametrize("module", [order, rounds], ids=["order_of_the_uploads", "chosen_rows"])
def test_opened_comparisons_distinguish_two_runs(monkeypatch, small_rounds, module):
    find_positive = module.find_positive

    def find_and_open(differences, bit_count):
        is_positive = find_positive(differences, bit_count)
        is_positive.program.stage = "opened"
        _broadcast(is_positive, lambda *_: None)
        return is_positive

    monkeypatch.setattr(module, "find_positive", find_and_open)
    assert find_distinguishable_stages(record_samples(45), (0,), SMALLEST_GROUP) == {"opened"}


def open_results(monkeypatch, module, names):
    """A defect: each of the functions with `names` opens its first result, in a stage of that name."""

    def compute_and_open(function, *arguments):
        result = function(*arguments)
        values = result[0] if isinstance(result, tuple | list) else result
        stage, values.program.stage = values.program.stage, function.__name__
        _broadcast(values, lambda *_: None)
        values.program.stage = stage
        return result

    for name in names:
        monkeypatch.setattr(module, name, functools.partial(compute_and_open, getattr(module, name)))


def test_search_for_the_first_difference_leaks_only_if_its_results_are_opened(monkeypatch):
    """The search takes two steps. The uploads are equal, or differ only in their last value."""

    def record_ordering(last_value, key):
        recorder = Recorder(IdealRandomness((last_value, key)))
        runner = scenarios.create_task_runner(recorder, SMALLEST_GROUP, parameters=create_job(1, 1, 1).parameters)
        name = runner.store_shares(recorder.upload_shares(encode_centers, np.eye(8)[-1] * last_value, runner.group))
        outputs = runner.run_task(OrderTask(runner.parameters, SampledRows((name,), 8, ((0, 8),)), ((2, 4),)))
        recorder.record_shares(runner.objects[outputs["sample"]])
        return recorder

    def find_stages():
        executions = [record_ordering(last_value, key) for last_value in range(2) for key in range(40)]
        return [find_distinguishable_stages(executions, (worker,), SMALLEST_GROUP) for worker in range(3)]

    for name in ("FIRST_BLOCK_COUNT", "LATER_BLOCK_COUNT"):
        monkeypatch.setattr(order, name, 2)
    assert find_stages() == [set()] * 3
    names = {"_compute_fingerprints", "_find_first_nonzero", "_find_first_differences"}
    open_results(monkeypatch, order, names)
    assert find_stages() == [names] * 3


def test_traffic_and_the_coordinators_view_depend_on_neither_data_nor_randomness(small_rounds):
    def record_metadata(data_set_index):
        recorder, networks = record_seeding(data_set_index, 0, GroupParameters(6, 1, 1, 2), ALL_FAULTS, cluster_count=2)
        traffic = [(key, message.stage, len(message.payload)) for key, message in recorder.messages.items()]
        return traffic, [(network.reports, network.decisions) for network in networks]

    assert record_metadata(0) == record_metadata(1)


def test_public_seed_predicts_the_chosen_position_only_if_the_draws_ignore_the_rows(monkeypatch):
    def count_most_frequent_position():
        parameters, generator, counts = create_job(1, 1, 16).parameters, np.random.default_rng(0), Counter()
        for _ in range(400):
            rows = generator.choice(2**16, (200, 1), replace=False)
            counts[int((rows == choose_centers(parameters, rows)).argmax())] += 1
        return max(counts.values())

    assert count_most_frequent_position() <= 12
    generate = plan.SeedingPlan.generate_draw_matrix

    def generate_without_key(*arguments):
        (matrix := generate(*arguments))[:, 1:] = 0
        return matrix

    monkeypatch.setattr(plan.SeedingPlan, "generate_draw_matrix", generate_without_key)
    assert count_most_frequent_position() >= 100
