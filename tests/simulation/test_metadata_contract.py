"""Runs the contract suite of the real metadata stores on the simulation's store."""

import time

import pytest

from tests.metadata.test_contract import *  # noqa: F403
from tests.simulation.metadata import MemoryDatabase, MemoryStore


@pytest.fixture
def create_store():
    database = MemoryDatabase(time.monotonic)
    return lambda: MemoryStore(database)
