"""Errors of one worker in the two steps that enforce the bounds of narrow features."""

import numpy as np
import pytest

from coded_kmeans.api.tasks import CopyTask, ValidateTask
from coded_kmeans.lloyd.layout import encode_centers, encode_rows
from tests.corruption.attempts import Scenario
from tests.corruption.campaign import GROUP, list_targets, run_campaign
from tests.starts.support import create_job
from tests.support.tasks import TaskRunner

LIMITS = (15, 8, 5, 1)
STAGES = {"validate": "range check", "copy": "clamp"}


class NarrowScenario(Scenario):
    def _create_task(self):
        runner = TaskRunner(self.group, create_job(8, len(LIMITS), 4, upper_bounds=LIMITS).parameters)
        self.objects, self.layout = runner.objects, runner.layout
        values = np.random.default_rng(0).integers(16, size=(8, len(LIMITS)))
        if self.kind == "copy":
            self.task = CopyTask(runner.parameters, runner.store_shares(encode_centers(values, self.group)), None)
            self.expected = {"centers": np.minimum(values, LIMITS)}
        else:
            name = runner.store_shares(encode_rows(np.minimum(values, LIMITS), self.group))
            self.task = ValidateTask(runner.parameters, (name,), (len(values),), ("validated",))
            self.expected = {"validated": self.objects[name]}


@pytest.mark.parametrize("kind", STAGES)
def test_no_worker_stores_a_wrong_center_or_refuses_a_valid_upload(kind):
    scenario = NarrowScenario(GROUP, kind, GROUP.fault_threshold)
    assert scenario.is_exact(scenario.reference) and scenario.is_complete(scenario.reference)
    targets = {cell: each for cell, each in list_targets(scenario, 1).items() if cell[0] == STAGES[kind]}
    records = run_campaign(scenario, targets, max(25, len(targets)))
    assert not [each.description for each in records if each.outcome in ("wrong", "stalled") or each.has_wrong_factor]
    assert not [each.description for each in records if not each.is_persistent and each.is_retry_exact is False]
    assert sum(each.outcome != "harmless" for each in records) > len(records) / 4
