"""Errors in the messages and the memory of one worker, in every stage and role of the tasks that make a start."""

import functools

import numpy as np
import pytest

from coded_kmeans.api.tasks import CopyTask, OrderTask, PackTask, PerturbTask, ReseedTask, SampleTask, SeedTask
from coded_kmeans.coding.lagrange import get_code
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.lloyd.reference import Fallback
from tests.corruption.attempts import Scenario
from tests.corruption.campaign import GROUP, list_targets, run_campaign
from tests.starts.support import create_job, create_reference, create_uploads, run_reseeding, run_seeding
from tests.support.tasks import TaskRunner


@pytest.fixture(autouse=True)
def one_reseeding_round(monkeypatch):
    """Further rounds only repeat its stages."""
    monkeypatch.setattr("coded_kmeans.lloyd.seeding.plan.RESEEDING_ROUND_COUNT", 1)


@functools.cache
def run_start():
    """Return the runner, and the last task of each type with its outputs. Their centers are the reference's."""
    parameters = create_job(2, precision_bits=3).parameters
    runner, uploads = TaskRunner(GROUP, parameters), create_uploads(parameters, [9, 9])
    history = run_seeding(runner, uploads, round_count=1)
    copy = CopyTask(parameters, name := history[-1][1]["centers"], None, fallback=name)
    history.append((copy, runner.run_task(copy)))
    centers = runner.layout.decode_centers(runner.objects[history[-1][1]["centers"]])
    np.testing.assert_array_equal(centers, create_reference(parameters, uploads).quantized_centers)
    source = centers[[1, 0]], np.array([18, 0]), np.array([1, 0])
    history += run_reseeding(runner, uploads, *source, fallback=Fallback(centers, is_from_file=False))[-2:]
    return runner, {type(task).__name__: (task, outputs) for task, outputs in history}


def decode_slots(shares):
    return get_code(PRIME_FIELD, GROUP).decode(shares, GROUP.degree)


class StartScenario(Scenario):
    def _create_task(self):
        runner, tasks = run_start()
        self.objects, (self.task, outputs) = runner.objects, tasks[self.kind]
        self.expected = {kind: decode_slots(runner.objects[name]) for kind, name in outputs.items()}

    def _has_plaintext(self, name, shares, expected):
        is_consistent = get_code(PRIME_FIELD, GROUP).is_consistent(shares, GROUP.degree)
        return is_consistent and np.array_equal(decode_slots(shares).ravel(), expected)


@pytest.mark.parametrize(
    ("task_type", "down_count"),
    [
        (SampleTask, 0),
        *((each, 1) for each in (SampleTask, CopyTask, OrderTask, PackTask, SeedTask, ReseedTask, PerturbTask)),
    ],
)
def test_no_worker_stores_a_wrong_output(task_type, down_count):
    scenario = StartScenario(GROUP, task_type.__name__, down_count)
    assert scenario.is_exact(scenario.reference) and scenario.is_complete(scenario.reference)
    targets = list_targets(scenario, position_count=1)
    records = run_campaign(scenario, targets, max(40, len(targets)))

    assert not [record.description for record in records if record.outcome in ("wrong", "stalled")]
    assert not [record.description for record in records if not record.is_persistent and record.is_retry_exact is False]
    assert {record.stage for record in records} >= {"deal", "store", *scenario.list_stages()}
    assert sum(record.outcome != "harmless" for record in records) > len(records) / 4
