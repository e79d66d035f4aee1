import gc

import pytest


@pytest.fixture(autouse=True)
def collect_garbage_rarely():
    """An execution allocates many short-lived objects, and the default threshold costs a fifth of the audit's time."""
    thresholds = gc.get_threshold()
    gc.set_threshold(100_000)
    yield
    gc.set_threshold(*thresholds)
    gc.collect(1)
