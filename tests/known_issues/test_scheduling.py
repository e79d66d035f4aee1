"""Open bugs of the scheduler."""

import pytest

from coded_kmeans.api.tasks import ValidateTask
from tests.simulation.test_rolling_restarts import BLOCK_SECONDS, run_with_restarts


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the validation of one segment outlasts S + 1 restarts")
def test_validation_finishes_while_workers_restart_one_at_a_time(monkeypatch):
    run_with_restarts(monkeypatch, ValidateTask, lambda task: 4 * BLOCK_SECONDS * len(task.inputs))
