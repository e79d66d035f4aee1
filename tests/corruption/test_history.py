"""Errors of one worker in the power sums of a pass, and in the update that tests and stores the release history."""

import numpy as np
import pytest

from coded_kmeans.api.tasks import AssignTask, HistoryUpdate, UpdateTask
from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.lloyd.history import STAGE
from coded_kmeans.lloyd.layout import encode_centers, encode_rows
from coded_kmeans.lloyd.release import choose_release_rule
from tests.corruption.attempts import Scenario
from tests.corruption.campaign import GROUP, list_targets, run_campaign
from tests.lloyd.test_history import BASE_ROWS, change_rows, create_reference, list_holder_rows
from tests.starts.support import create_job
from tests.support.tasks import TaskRunner

PARAMETERS = create_job(4, 2, 8, iteration_count=1).parameters


def flatten_sums(sums):
    """Return the stored form of sums[holder, cluster, power]."""
    return sums.transpose(1, 2, 0).reshape(PARAMETERS.cluster_count, -1).astype(np.int64)


class HistoryScenario(Scenario):
    def _create_task(self):
        runner = TaskRunner(self.group, PARAMETERS)
        self.objects, self.layout = runner.objects, runner.layout

        def store_values(values):
            return runner.store_shares(encode_centers(values, self.group))

        source = create_reference(PARAMETERS, 2, None)
        source.run_iteration(*zip(list_holder_rows([[BASE_ROWS] * 2] * 4)), is_final=True)
        holder_rows = list_holder_rows([[BASE_ROWS, change_rows(count)] for count in range(4)])
        reference, first = create_reference(PARAMETERS, 2, source.history), create_reference(PARAMETERS, 2, None)
        centers, totals = store_values(reference.quantized_centers), reference.compute_totals(np.vstack(holder_rows))
        for each in (reference, first):
            each.run_iteration(*zip(holder_rows), is_final=True)
        totals = np.hstack([totals, flatten_sums(first.history.foreign_sums[::-1])])
        if self.kind == "assign":
            segments = tuple(runner.store_shares(encode_rows(rows, self.group)) for rows in holder_rows)
            middle, end = np.cumsum([self.layout.count_blocks(len(rows)) for rows in holder_rows]).tolist()
            ranges = ((0, middle),), ((middle, end),)
            self.task = AssignTask(PARAMETERS, segments, end, centers, False, True, count_ranges=ranges)
            self.expected = {"totals": totals}
            return
        history = HistoryUpdate(2, (0, 1), store_values(flatten_sums(source.history.foreign_sums)), (0, 1))
        inputs, rule = ((store_values(totals),), centers, None), choose_release_rule(PARAMETERS, 2, 1)
        self.task = UpdateTask(PARAMETERS, sum(map(len, holder_rows)), *inputs, rule, history=history)
        assert reference.is_withheld.tolist() == [False, True, True, False]
        self.expected = {
            "centers": reference.quantized_centers,
            "release": reference.released_quantized_centers,
            "history": flatten_sums(reference.history.foreign_sums),
        }


@pytest.mark.slow
@pytest.mark.parametrize("group", [GROUP, GroupParameters(4, 1, 1)], ids=["E2", "E0"])
@pytest.mark.parametrize("kind", ["assign", "update"])
def test_no_worker_stores_a_wrong_sum_or_flag(kind, group):
    scenario = HistoryScenario(group, kind, group.fault_threshold)
    assert scenario.is_exact(scenario.reference) and scenario.is_complete(scenario.reference)
    targets = {cell: each for cell, each in list_targets(scenario, 1).items() if cell[0] == STAGE}
    records = run_campaign(scenario, targets, max(25, len(targets)))
    assert not [each.description for each in records if each.outcome in ("wrong", "stalled")]
    if group.surplus_count or kind == "assign":  # With E = 0, no update checks a king's answer before its use.
        assert not [each.description for each in records if each.has_wrong_factor]
    assert not [each.description for each in records if not each.is_persistent and each.is_retry_exact is False]
    assert sum(each.outcome != "harmless" for each in records) > len(records) / 4
