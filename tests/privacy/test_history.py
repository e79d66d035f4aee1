"""The power sums and the release history stay hidden from T workers. A holder gets only the release."""

import functools

import numpy as np
import pytest
from msgspec.structs import replace

from coded_kmeans.api.tasks import HistoryUpdate
from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.lloyd import history
from coded_kmeans.lloyd.layout import encode_centers
from coded_kmeans.lloyd.release import ReleaseRule
from coded_kmeans.mpc.primitives.reshare import reshare
from tests.privacy.test_distribution import find_distinguishable_stages
from tests.privacy.test_fallback import LowDegreePadPool
from tests.privacy.test_seeding import SMALLEST_GROUP, open_results
from tests.support import scenarios
from tests.support.audit import RankTest, Recorder
from tests.support.protocol import Network, bind_function
from tests.support.randomness import IdealRandomness

PARAMETERS = replace(scenarios.PARAMETERS, cluster_count=1, precision_bits=1)
RULE = ReleaseRule(minimum_size=2, unconditional_size=8, holder_count=2)
FINGERPRINTS = [11, 12, 13], [21, 22, 23, 24]
"""Of each holder's rows in the only cluster."""
SOURCES = ([11, 12], [21, 22, 23, 24]), ([1, 2, 7], [4, 9, 16])
"""The same in the latest release. Only the first differs in one row."""


def list_power_sums(holder_fingerprints):
    return [sum(each**exponent for each in values) for exponent in range(5) for values in holder_fingerprints]


def list_inputs(source):
    """Return the totals, the centers and the history."""
    return [np.array(each) for each in ([5, 7, *list_power_sums(FINGERPRINTS)], [0], list_power_sums(source[::-1]))]


def record_update(source_index, key):
    recorder = Recorder(IdealRandomness((source_index, key)))
    runner = scenarios.create_task_runner(recorder, SMALLEST_GROUP, parameters=PARAMETERS)
    shares = (recorder.upload_shares(encode_centers, each, runner.group) for each in list_inputs(SOURCES[source_index]))
    totals, centers, previous = map(runner.store_shares, shares)
    outputs = runner.run_update(totals, centers, None, 7, RULE, history=HistoryUpdate(2, (0, 1), previous, (0, 1)))
    assert runner.layout.decode_release(runner.objects[outputs["release"]]).tolist() == [[1 if source_index else -1]]
    for name in outputs.values():
        recorder.record_shares(runner.objects[name])
    return recorder


@pytest.mark.slow
def test_count_of_exposing_holders_leaks_only_if_its_result_is_opened(monkeypatch):
    """Fewer bits take the same path, in smaller views. The variants have no, one, two and three changed rows."""
    monkeypatch.setattr(history, "COMPARABLE_BITS", 3)
    group, coalition = SMALLEST_GROUP, (1,)

    def count_holders(changes):
        return history.count_exposing_holders(changes.reshape(1, 5, 1))

    def run_scenario(recorder, variant):
        secrets = np.tile(list_power_sums([FINGERPRINTS[0][: variant % 4]]), group.slot_count)
        shares = scenarios.create_inputs(PRIME_FIELD, group, coalition, group.degree, 5, variant, secrets)
        recorder.run_attempt(Network(group), bind_function(count_holders, shares))

    assert RankTest(run_scenario, coalition).measure_field_leak(PRIME_FIELD) == 0
    open_results(monkeypatch, history, {"convert_bits"})
    assert RankTest(run_scenario, coalition).measure_field_leak(PRIME_FIELD) > 0


def _count_without_zero_tests(monkeypatch, changes):
    """Stop after the products, whose conversion has its own rank tests."""

    def stop_program(words, _):
        raise StopIteration(words)

    monkeypatch.setattr(history, "decompose_words", stop_program)
    with pytest.raises(StopIteration) as stop:
        history.count_exposing_holders(changes.reshape(1, 5, 1))
    return stop.value.value


def _record_without_comparison(monkeypatch, values):
    monkeypatch.setattr(history, "find_positive", lambda *_: values[:1, None])
    operands = values[1:11].reshape(1, 5, 2), values[11:23][None], values[23:, None]
    return history.record_release(PARAMETERS, (0, 1), *operands)


STEPS = {
    "powers": (2, lambda _, values: history.compute_powers(values[:, None], PARAMETERS)),
    "determinant": (5, _count_without_zero_tests),
    "record": (24, _record_without_comparison),
}


@pytest.mark.parametrize("step", STEPS)
def test_products_leak_only_with_pads_of_a_lower_degree(monkeypatch, step):
    """The whole polynomials of all inputs are secret."""
    group, coalition, (count, run_step) = GroupParameters(7, 2, 0, 2), (5, 6), STEPS[step]

    def run_scenario(recorder, variant):
        shares = scenarios.create_inputs(PRIME_FIELD, group, coalition, group.degree, count, variant)
        recorder.run_attempt(Network(group), bind_function(functools.partial(run_step, monkeypatch), shares))

    assert RankTest(run_scenario, coalition).measure_leak(PRIME_FIELD) == 0
    monkeypatch.setattr(history, "reshare", functools.partial(reshare, pool_type=LowDegreePadPool))
    assert RankTest(run_scenario, coalition).measure_leak(PRIME_FIELD) > 0


@pytest.mark.slow
def test_zero_tests_leak_only_if_their_results_are_opened(monkeypatch):
    """The whole final update, with its stored outputs. A test of 16 bits errs in none of these seeded runs."""
    monkeypatch.setattr(history, "COMPARABLE_BITS", 16)

    def find_stages():
        executions = [record_update(index, key) for index in range(2) for key in range(40)]
        return find_distinguishable_stages(executions, (0,), SMALLEST_GROUP)

    assert find_stages() == set()
    open_results(monkeypatch, history, {"convert_bits"})
    assert find_stages() == {"convert_bits"}
