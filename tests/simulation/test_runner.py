"""The simulation's limit of CPU time ends a schedule that is stuck, and no other."""

import time
from types import SimpleNamespace

import pytest

from tests.simulation import runner


def consume_cpu_time(scheduler, step_seconds):
    deadline = time.process_time() + 2
    with runner._limit_cpu_time(scheduler):
        while time.process_time() < deadline:
            scheduler.now += step_seconds
            sum(range(10_000))


def test_cpu_time_is_limited_only_while_the_virtual_time_is_constant(monkeypatch):
    monkeypatch.setattr(runner, "CPU_TIMEOUT_SECONDS", 0.6)
    scheduler = SimpleNamespace(now=0.0)
    consume_cpu_time(scheduler, step_seconds=1)
    with pytest.raises(TimeoutError, match="virtual time"):
        consume_cpu_time(scheduler, step_seconds=0)
