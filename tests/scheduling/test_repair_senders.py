"""The suspects that successive repairs ignore as senders."""

from unittest import mock

import pytest

from coded_kmeans.api.tasks import RepairTask
from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.coordinator.scheduling.repairer import GroupRepairer

GROUP = GroupParameters(6, 1, 1).add_surplus()


@pytest.mark.parametrize(
    ("sender_count", "suspects", "expected"),
    [(5, {3}, [{3}] * 4), (4, {3}, [{3}, set()] * 2), (4, {2, 3}, [set(), {2}, {3}, set()])],
)
def test_suspects_return_if_the_other_senders_cannot_locate_a_wrong_share(sender_count, suspects, expected):
    repairer, task = mock.Mock(), RepairTask(False, {"rows": 1}, (5,), GROUP.surplus_count)
    repairer._context.list_usable_workers.return_value = range(sender_count)
    repairer._context.registry.links = [mock.Mock(objects={"rows"})] * sender_count
    repairer._context.suspects.suspect_workers = suspects
    assert [GroupRepairer._find_senders(repairer, task, GROUP, count)[1] for count in range(4)] == expected
