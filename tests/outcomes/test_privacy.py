"""T workers learn nothing of the outcomes, the key or the exact counts, and a holder with them only the statistics."""

import numpy as np
import pytest

from coded_kmeans.api.tasks import StatisticsTask
from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.lloyd import outcomes, statistics
from coded_kmeans.lloyd.layout import encode_centers, encode_rows
from coded_kmeans.mpc.conversion.owners import CoordinateDealer
from coded_kmeans.mpc.conversion.pivot_agreement import PivotAgreement
from coded_kmeans.mpc.primitives.opening import require_zero
from coded_kmeans.mpc.runtime.program import Program
from tests.outcomes.support import create_job, run_statistics
from tests.privacy.slice_support import Script, list_runs, patch_agreement
from tests.privacy.test_distribution import find_distinguishable_stages, record_samples
from tests.support import scenarios
from tests.support.audit import RankTest, Recorder
from tests.support.protocol import ALL_FAULTS, NO_FAULTS, Network
from tests.support.randomness import IdealRandomness

SMALL_GROUP, PACKED_GROUP = GroupParameters(3, 1, 0), GroupParameters(5, 1, 0)
CHECKED_GROUP = GroupParameters(7, 1, 0, 2)
PARAMETERS = create_job(2, 1, precision_bits=8, statistics_epsilon=10).parameters


def create_shares(group, workers, variant, values):
    secrets = np.tile(values, group.slot_count)
    return scenarios.create_inputs(PRIME_FIELD, group, workers, group.degree, len(values), variant, secrets)


def create_totals(variant):
    """With this epsilon, all variants have the same statistics: a size of 4 and a rate of 0 in each cluster."""
    return [7 + variant % 5, variant % 2, 12 - variant % 5, 0, *np.random.default_rng(variant).integers(2**32, size=4)]


@pytest.mark.parametrize("group", [SMALL_GROUP, CHECKED_GROUP], ids=["E0", "E2"])
def test_key_words_and_the_check_of_outcomes_leak_only_without_their_reshare(group):
    """Each variant has other outcomes and key words. The last pass and the validation share the sum of the words."""

    def build_program(group):
        rows = (program := Program(group, not group.surplus_count)).read_objects(["rows"], PRIME_FIELD, (4, 4))
        errors, _ = outcomes.prepare_outcome_checks(rows, PARAMETERS, [1])
        require_zero([errors], AssertionError)
        return program

    def run_scenario(recorder, variant):
        generator, shape = np.random.default_rng(variant), (group.slot_count, 4)
        columns = (
            np.zeros(shape, int),
            np.ones(shape, int),
            *(generator.integers(limit, size=shape) for limit in (2, 99)),
        )
        shares = scenarios.create_inputs(PRIME_FIELD, group, (1,), group.degree, 16, variant, np.hstack(columns))
        (network := Network(group)).objects = {"rows": dict(enumerate(each.tobytes() for each in shares))}
        recorder.run_attempt(network, build_program)

    assert RankTest(run_scenario, (1,)).measure_leak(PRIME_FIELD) == 0
    assert RankTest(run_scenario, (1,), is_zeroed=True).measure_leak(PRIME_FIELD) > 0


def measure_statistics_leak(group, workers, stops_after_opening):
    """The first of `workers` leads. The holder has position n, and downloads the first cluster's statistics."""

    def suspend_after_opening(network):
        network.should_suspend = lambda message: stops_after_opening and message.conversion_count > 0

    def run_scenario(recorder, variant):
        runner = scenarios.create_task_runner(recorder, group, parameters=PARAMETERS)
        runner.configure_network = suspend_after_opening
        totals = runner.store_shares(create_shares(group, workers, variant, create_totals(variant)))
        outputs = runner.run_task(StatisticsTask(PARAMETERS, 19, (totals,), 8, (0, 1)))
        if not stops_after_opening:
            shares = runner.objects[outputs["statistics"]]
            recorder.record_download([shares[position] for position in range(group.size)], group.size)

    with patch_agreement(Script(list_runs(*workers[:1] * (1 if group.surplus_count else 2)), workers)):
        return RankTest(run_scenario, (*workers, group.size)).measure_field_leak(PRIME_FIELD)


@pytest.mark.parametrize(("group", "workers"), [(CHECKED_GROUP, (5,)), (PACKED_GROUP, (3,))], ids=["E2", "E0"])
def test_counts_and_key_leak_only_if_the_free_coordinates_have_the_stored_degree(monkeypatch, group, workers):
    """A colluder owns a pivot."""

    def get_lower_part(dealer, coordinate_count):
        return get_source_part(dealer, coordinate_count)._replace(degree=group.degree)

    def prefer_colluder(*arguments):
        return sorted(list_eligible_workers(*arguments), key=lambda worker: worker != workers[0])

    list_eligible_workers, get_source_part = PivotAgreement.list_eligible_workers, CoordinateDealer._get_source_part
    monkeypatch.setattr(PivotAgreement, "list_eligible_workers", prefer_colluder)
    assert measure_statistics_leak(group, workers, stops_after_opening=True) == 0
    monkeypatch.setattr(CoordinateDealer, "_get_source_part", get_lower_part)
    assert measure_statistics_leak(group, workers, stops_after_opening=True) > 0


def test_holder_with_t_workers_learns_the_exact_counts_only_without_the_rounding(monkeypatch):
    """The circuits are left to the next test: bits of the counts replace them."""

    def keep_high_bits(parameters, row_count, size_step_bits, bits):
        return bits[0, lowest_bit : lowest_bit + 2]

    monkeypatch.setattr(statistics, "_compute_released_bits", keep_high_bits)
    monkeypatch.setattr(statistics, "RATE_BITS", 0)
    lowest_bit = 4
    assert measure_statistics_leak(CHECKED_GROUP, (5,), stops_after_opening=False) == 0
    lowest_bit = 0
    assert measure_statistics_leak(CHECKED_GROUP, (5,), stops_after_opening=False) > 0


def record_job(data_set_index, key, group=SMALL_GROUP, faults=NO_FAULTS, is_zeroed=False):
    """Record the last pass and the statistics. The data sets differ in every outcome, and so in their rates."""
    recorder = Recorder(IdealRandomness((data_set_index, key), is_zeroed=is_zeroed))
    runner = scenarios.create_task_runner(recorder, group, faults, create_job(1, 1, statistics_epsilon=10).parameters)
    rows = recorder.upload_shares(encode_rows, np.tile([7, data_set_index], (4, 1)), group, 1)
    centers = recorder.upload_shares(encode_centers, np.zeros(1), group)
    totals = runner.run_pass([runner.store_shares(rows)], runner.store_shares(centers), needs_totals=False)["outcomes"]
    for name in (totals, run_statistics(runner, [totals], 4, 8)):
        recorder.record_shares(runner.objects[name])
    return recorder, runner.networks


def test_only_more_than_t_workers_distinguish_the_outcomes():
    executions = record_samples(50, record=record_job)
    for worker in range(SMALL_GROUP.size):
        assert find_distinguishable_stages(executions, (worker,), SMALL_GROUP) == set()
    assert "stored" in find_distinguishable_stages(executions, (0, 1), SMALL_GROUP)


def test_zeroed_pads_show_the_outcomes_in_the_circuits():
    executions = record_samples(45, is_zeroed=True, record=record_job)
    assert any("rates" in find_distinguishable_stages(executions, (each,), SMALL_GROUP) for each in range(3))


def test_traffic_and_the_coordinators_view_depend_on_neither_outcomes_nor_noise():
    def record_metadata(data_set_index):
        recorder, networks = record_job(data_set_index, 0, GroupParameters(6, 1, 1, 2), ALL_FAULTS)
        traffic = [(key, message.stage, len(message.payload)) for key, message in recorder.messages.items()]
        return traffic, [(network.reports, network.decisions) for network in networks]

    assert record_metadata(0) == record_metadata(1)
