"""The final update hides the cluster counts of each holder: from T workers, and from a holder that joins them."""

from contextlib import suppress
from unittest import mock

import msgspec
import numpy as np

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.lloyd import update
from coded_kmeans.lloyd.layout import encode_centers
from coded_kmeans.lloyd.release import ReleaseRule, count_dominant_holders
from coded_kmeans.mpc.runtime.session import ProtocolError
from tests.privacy.test_distribution import find_distinguishable_stages, record_samples
from tests.support import scenarios
from tests.support.audit import RankTest, Recorder
from tests.support.randomness import IdealRandomness

GROUP = GroupParameters(3, 1, 0)
PARAMETERS = msgspec.structs.replace(scenarios.PARAMETERS, cluster_count=1, precision_bits=1)
RULE = ReleaseRule(minimum_size=2, unconditional_size=8, holder_count=2)
ROW_COUNT = 7


def run_update(recorder, totals, centers):
    runner = scenarios.create_task_runner(recorder, GROUP, parameters=PARAMETERS)
    outputs = runner.run_update(runner.store_shares(totals), runner.store_shares(centers), None, ROW_COUNT, RULE)
    for name in outputs.values():
        recorder.record_shares(runner.objects[name])
    return runner.objects[outputs["release"]]


def create_totals(first_holder_count):
    return np.array([[5, ROW_COUNT, first_holder_count, ROW_COUNT - first_holder_count, *[0] * 8]])


def measure_leak(workers, first_holder_counts, *expected_errors):
    """The variants differ only in who owns the cluster's rows. The holder has the position n."""

    def run_scenario(recorder, variant):
        totals = create_totals(first_holder_counts[variant % len(first_holder_counts)])
        inputs = [
            scenarios.create_inputs(PRIME_FIELD, GROUP, workers, GROUP.degree, secrets.size, variant, secrets)
            for secrets in (totals, np.zeros((1, 1), int))
        ]
        with suppress(*expected_errors):
            release = run_update(recorder, *inputs)
            recorder.record_download([release[position] for position in range(GROUP.size)], GROUP.size)

    return RankTest(run_scenario, (*workers, GROUP.size)).measure_field_leak(PRIME_FIELD)


def test_holder_with_t_workers_does_not_learn_why_a_center_is_withheld():
    assert measure_leak((1,), [1, 2, 5, 6]) == 0


def test_holder_learns_whether_a_center_is_withheld():
    assert measure_leak((1,), [1, 3]) == 1


def test_opening_the_number_of_dominant_holders_is_a_leak():
    """The flawed check fails, and thus the holder downloads nothing."""

    def count_and_open(*arguments):
        counts = count_dominant_holders(*arguments)
        update.check_row_count(counts[:, 0], ROW_COUNT)
        return counts

    with mock.patch.object(update, "count_dominant_holders", count_and_open):
        assert measure_leak((1,), [1, 3], ProtocolError) > 0


def record_update(data_set_index, key, is_zeroed=False):
    """Only the first data set has a dominant holder, so the flags differ too."""
    recorder = Recorder(IdealRandomness((data_set_index, key), is_zeroed=is_zeroed))
    inputs = create_totals([1, 3][data_set_index]), np.zeros(1)
    return recorder, run_update(recorder, *(recorder.upload_shares(encode_centers, each, GROUP) for each in inputs))


def test_nonlinear_steps_show_a_dominant_holder_only_to_more_than_t_workers():
    executions = record_samples(60, record=record_update)
    for worker in range(GROUP.size):
        assert find_distinguishable_stages(executions, (worker,), GROUP) == set()
    assert "stored" in find_distinguishable_stages(executions, (0, 1), GROUP)


def test_zeroed_pads_show_a_dominant_holder():
    executions = record_samples(50, is_zeroed=True, record=record_update)
    assert any("release" in find_distinguishable_stages(executions, (each,), GROUP) for each in range(GROUP.size))
