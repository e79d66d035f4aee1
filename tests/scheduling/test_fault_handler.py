"""A suspect discards its inputs only if repair can restore them."""

import asyncio
from unittest import mock

import pytest

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.coordinator.scheduling.attempt_state import Failure
from coded_kmeans.coordinator.scheduling.fault_handler import FaultHandler
from coded_kmeans.coordinator.state.catalog import Catalog
from coded_kmeans.coordinator.state.cluster.suspects import SuspectRecord, SuspectTable
from coded_kmeans.mpc.runtime.messages import build_bitmap
from tests.simulation.metadata import MemoryDatabase, MemoryStore
from tests.simulation.scheduler import run_in_virtual_time

GROUP = GroupParameters(9, 2, 2, 2)
SUSPECT = 0


def create_table():
    return SuspectTable(Catalog(MemoryStore(MemoryDatabase(asyncio.get_running_loop().time))))


@pytest.mark.parametrize(
    ("usable_count", "holder_count", "other_suspect", "is_discarded"),
    [
        (9, 9, None, True),
        (7, 9, None, True),
        (7, 6, None, False),
        (6, 9, None, False),
        (9, 7, None, False),
        (9, 8, 8, False),
        (9, 9, 8, True),
    ],
)
def test_suspect_discards_only_with_enough_copies_and_one_at_a_time(
    usable_count, holder_count, other_suspect, is_discarded
):
    async def report_twice():
        link, context = mock.Mock(objects={"rows", "centers", "other"}), mock.Mock(suspects=create_table())
        link.send = lambda message: link.objects.difference_update(message.names)
        context.list_usable_workers.return_value = range(usable_count)
        context.registry.links = {SUSPECT: link}
        context.registry.location_bitmaps = {
            "centers": build_bitmap(range(9)),
            "rows": build_bitmap(range(holder_count)),
        }
        if other_suspect:
            await context.suspects.write_record(other_suspect, SuspectRecord("suspect"), {})
        handler, failure = FaultHandler(context, 0, {}), Failure("inconsistent", "", reports={1: SUSPECT, 2: SUSPECT})
        policy = handler.create_policy(GROUP)
        for expected_suspicion in (False, True):
            await handler.handle_failure(policy, failure, [], (), GROUP, ["centers", "rows"])
            assert (SUSPECT in context.suspects.suspect_workers) == expected_suspicion
        assert link.objects == ({"other"} if is_discarded else {"rows", "centers", "other"})
        assert (SUSPECT in policy.restored_workers) == is_discarded

    run_in_virtual_time(report_twice())


def test_exclusion_is_neither_cleared_by_a_success_nor_written_under_a_stale_fence():
    async def write_records():
        table = create_table()
        assert not await table.write_record(SUSPECT, SuspectRecord("excluded"), {"lease/group/0": 99})
        assert await table.write_record(SUSPECT, SuspectRecord("excluded"), {})
        assert not await table.write_record(SUSPECT, None, {})
        assert table.excluded_workers == {SUSPECT}

    run_in_virtual_time(write_records())
