"""Seeded faults of every kind while a fast group takes over batches of a slow one."""

from random import Random

import pytest

from tests.balance.support import run_job
from tests.simulation.corruption import TRANSIENT_CORRUPTION_KINDS
from tests.simulation.faults import FAULT_KINDS
from tests.simulation.scenario import Fault

BATCH_COUNT = 10
PROTOCOL_EVENT_COUNT = 300


def run_seed(seed):
    """Return the copies of batches. `run_job` asserts that no promise was violated."""
    random = Random(f"moved batches {seed}")
    kinds = [*random.choices(FAULT_KINDS, k=5), *random.choices(TRANSIENT_CORRUPTION_KINDS, k=3)]
    faults = [
        Fault(kind, "protocol", random.randint(1, PROTOCOL_EVENT_COUNT), random.uniform(0, 1), random.uniform(0.1, 15))
        for kind in kinds
    ]
    return run_job(seed, random.sample([1, 4], 2), BATCH_COUNT, iteration_count=1, faults=faults).copies


@pytest.mark.parametrize("seed", range(3))
def test_schedule_with_moved_batches_keeps_promises(seed):
    assert run_seed(seed)
