"""A warm start reveals neither which centers it replaces, nor how many, nor the rows that replace them."""

import numpy as np
import pytest

from coded_kmeans.api.tasks import ReseedTask
from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.lloyd.layout import encode_centers
from coded_kmeans.lloyd.reference import Fallback
from coded_kmeans.lloyd.seeding import plan, reseeding
from coded_kmeans.mpc.primitives.opening import _broadcast
from coded_kmeans.planning import seeding
from tests.privacy.test_distribution import find_distinguishable_stages
from tests.privacy.test_seeding import SMALLEST_GROUP, open_results, small_rounds  # noqa: F401
from tests.starts.support import create_job, run_reseeding
from tests.support import scenarios
from tests.support.audit import Recorder
from tests.support.protocol import ALL_FAULTS, NO_FAULTS
from tests.support.randomness import IdealRandomness

DATA_SETS = [([[0], [1]], [[0], [1]], [1, 1]), ([[1], [1]], [[0], [0]], [2, 0])]
"""The rows, the centers and the source's counts. Only the second has an empty center, which the row 1 replaces.

Only the first has a withheld center, which its fallback center replaces.
"""


@pytest.fixture(autouse=True)
def small_reseeding(request, monkeypatch):
    request.getfixturevalue("small_rounds")
    monkeypatch.setattr(plan, "RESEEDING_ROUND_COUNT", 1)
    monkeypatch.setattr("tests.starts.support.list_reseeding_splits", lambda *_: [1])
    monkeypatch.setattr(reseeding, "COMPARABLE_BITS", plan.COMPARABLE_BITS)


def record_reseeding(data_set_index, key, group=SMALLEST_GROUP, faults=NO_FAULTS):
    """Return the recorder, the networks and the decoded release."""
    recorder = Recorder(IdealRandomness((data_set_index, key)))
    runner = scenarios.create_task_runner(recorder, group, faults, create_job(2, 1, 1).parameters)
    rows, centers, counts = map(np.array, DATA_SETS[data_set_index])
    flags, options = (
        np.array([1 - data_set_index, 0]),
        {"is_perturbed": False, "fallback": Fallback(1 - centers, False)},
    )
    _, outputs = run_reseeding(runner, [rows], centers, counts, flags, recorder.upload_shares, **options)[-1]
    for name in outputs.values():
        recorder.record_shares(runner.objects[name])
    return recorder, runner.networks, runner.layout.decode_release(runner.objects[outputs["release"]])


def record_samples(sample_count):
    return [record_reseeding(index, key)[0] for index in range(2) for key in range(sample_count)]


def test_only_more_than_t_workers_learn_whether_a_center_was_replaced():
    executions = record_samples(60)
    for worker in range(SMALLEST_GROUP.size):
        assert find_distinguishable_stages(executions, (worker,), SMALLEST_GROUP) == set()
    assert "stored" in find_distinguishable_stages(executions, (0, 1), SMALLEST_GROUP)


def test_opening_the_number_of_empty_centers_is_a_leak(monkeypatch):
    """So is opening the centers after the replacement of the withheld ones."""
    open_results(monkeypatch, seeding, {"replace_flagged_centers"})
    select_first = reseeding._select_first

    def open_and_select(is_empty, round_count):
        is_empty.program.stage = "opened"
        _broadcast(is_empty[:, None].sum(axis=0), lambda *_: None)
        return select_first(is_empty, round_count)

    monkeypatch.setattr(reseeding, "_select_first", open_and_select)
    assert find_distinguishable_stages(record_samples(45), (0,), SMALLEST_GROUP) == {
        "opened",
        "replace_flagged_centers",
    }


def record_projection(data_set_index, key):
    """The data sets differ in the flag and the count, and in the index and the value of the nearest row."""
    recorder = Recorder(IdealRandomness((data_set_index, key)))
    runner = scenarios.create_task_runner(recorder, SMALLEST_GROUP, NO_FAULTS, create_job(1, 1, 1).parameters)
    sample, centers, counts, release = (
        runner.store_shares(recorder.upload_shares(encode_centers, np.array(values), SMALLEST_GROUP))
        for values in ([[0, 1], [0, 1]], [[data_set_index]], [[2 - data_set_index]], [[0, data_set_index]])
    )
    task = ReseedTask(runner.parameters, 2, (sample,), centers, counts, release, 2, 0, 1, projects_centers=True)
    recorder.record_shares(runner.objects[runner.run_task(task)["seeding"]])
    return recorder


@pytest.mark.parametrize("opened_names", [set(), {"_project_points"}, {"flag_small_clusters"}])
def test_nearest_row_of_a_projection_leaks_only_if_it_is_opened(monkeypatch, opened_names):
    """So do the flags of the source's small clusters."""
    open_results(monkeypatch, seeding if "flag_small_clusters" in opened_names else reseeding, opened_names)
    executions = [record_projection(index, key) for index in range(2) for key in range(45)]
    for worker in range(SMALLEST_GROUP.size):
        assert find_distinguishable_stages(executions, (worker,), SMALLEST_GROUP) == opened_names


def test_traffic_and_the_coordinators_view_do_not_depend_on_the_empty_centers():
    def record_metadata(data_set_index):
        recorder, networks, _ = record_reseeding(data_set_index, 0, GroupParameters(6, 1, 1, 2), ALL_FAULTS)
        traffic = [(key, message.stage, len(message.payload)) for key, message in recorder.messages.items()]
        return traffic, [(network.reports, network.decisions) for network in networks]

    assert record_metadata(0) == record_metadata(1)


def test_new_center_is_released_only_without_its_flag(monkeypatch):
    def reseed_without_flags(state, centers, flags, *arguments):
        centers, _, state = reseeding.reseed_centers(state, centers, flags, *arguments)
        return centers, flags, state

    assert record_reseeding(1, 0)[2].tolist() == [[0], [-1]]
    monkeypatch.setattr(seeding, "reseed_centers", reseed_without_flags)
    assert record_reseeding(1, 0)[2].tolist() == [[0], [1]]
