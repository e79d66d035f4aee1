"""The workers learn neither the cells of the seed points nor their offsets."""

import functools

import numpy as np
import pytest

from coded_kmeans.api.tasks import PerturbTask
from coded_kmeans.circuits import simon
from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.lloyd.layout import encode_centers
from coded_kmeans.lloyd.seeding import perturbation, plan
from tests.privacy.test_distribution import find_distinguishable_stages
from tests.privacy.test_seeding import SMALLEST_GROUP, open_results
from tests.starts.support import create_job
from tests.support import scenarios
from tests.support.audit import Recorder
from tests.support.protocol import ALL_FAULTS, NO_FAULTS
from tests.support.randomness import IdealRandomness

DATA_SETS = [([0, 0], [0, 1], [[0, 0], [0, 1]], [1, 999]), ([1, 0], [1, 1], [[0, 1], [0, 0]], [20, 1])]
"""The sampled rows, seed points, release and source counts of a warm start. Their gaps, cells and amplitudes differ."""


@pytest.fixture(autouse=True)
def small_perturbation(monkeypatch):
    """Four rounds of the cipher take the path of 44, and short words that of long ones, in smaller views."""
    monkeypatch.setattr(simon, "KEY_SCHEDULE_CONSTANTS", ())
    monkeypatch.setattr(perturbation, "build_simon_circuit", functools.cache(simon.build_simon_circuit.__wrapped__))
    for module in (plan, perturbation):
        monkeypatch.setattr(module, "OFFSET_BITS", 1)
        monkeypatch.setattr(module, "COMPARABLE_BITS", 34)


def record_perturbation(data_set_index, key, group=SMALLEST_GROUP, faults=NO_FAULTS):
    recorder = Recorder(IdealRandomness((data_set_index, key)))
    runner = scenarios.create_task_runner(recorder, group, faults, create_job(2, 1, 1).parameters)
    rows, points, release, counts = DATA_SETS[data_set_index]
    sample, state, release, counts = (
        runner.store_shares(recorder.upload_shares(encode_centers, np.array(values), group))
        for values in ([rows, rows], [0] * (len(rows) + plan.DRAW_BITS) + points, release, counts)
    )
    outputs = runner.run_task(
        PerturbTask(runner.parameters, len(rows), (sample,), state, 0, 2, release, 100, counts, 10, release)
    )
    for kind in ("centers", "fallback"):
        recorder.record_shares(runner.objects[outputs[kind]])
    return recorder, runner.networks


def record_samples(sample_count):
    return [record_perturbation(index, key)[0] for index in range(2) for key in range(sample_count)]


def test_only_more_than_t_workers_distinguish_two_runs():
    executions = record_samples(60)
    for worker in range(SMALLEST_GROUP.size):
        assert find_distinguishable_stages(executions, (worker,), SMALLEST_GROUP) == set()
    assert "stored" in find_distinguishable_stages(executions, (0, 1), SMALLEST_GROUP)


def test_opened_result_of_each_step_distinguishes_two_runs(monkeypatch):
    names = {"_compute_gaps", "_choose_cells", "_sum_cells", "_compute_roots", "_derive_key", "_derive_factors"}
    names |= {"_compute_terms", "_choose_smaller_offsets", "compute_large_cluster_amplitudes"}
    open_results(monkeypatch, perturbation, names)
    assert find_distinguishable_stages(record_samples(45), (0,), SMALLEST_GROUP) == names


def test_traffic_and_the_coordinators_view_do_not_depend_on_the_data():
    def record_metadata(data_set_index):
        recorder, networks = record_perturbation(data_set_index, 0, GroupParameters(6, 1, 1, 2), ALL_FAULTS)
        traffic = [(key, message.stage, len(message.payload)) for key, message in recorder.messages.items()]
        return traffic, [(network.reports, network.decisions) for network in networks]

    assert record_metadata(0) == record_metadata(1)
