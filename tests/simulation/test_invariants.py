"""The storage monitor permits the deletion of an uncommitted result only if no repair can restore its outputs."""

from unittest import mock

import pytest

from coded_kmeans.coordinator.maintenance import jobs
from coded_kmeans.coordinator.scheduling.repairer import GroupRepairer
from coded_kmeans.coordinator.state.results import list_objects_without_quorum
from tests.simulation import test_disk_faults


def test_monitor_detects_the_deletion_of_a_repairable_result(monkeypatch):
    async def find_results_without_quorum(context, progress):
        names = list_objects_without_quorum(context, progress.next_commit) if progress.next_commit else ()
        return progress.list_unusable_results(set(names))

    monkeypatch.setattr(jobs, "find_unreachable_results", find_results_without_quorum)
    monkeypatch.setattr(GroupRepairer, "_choose_task", mock.Mock(return_value=None))
    with pytest.raises(AssertionError, match="was deleted without a tombstone"):
        test_disk_faults.test_labels_that_are_lost_before_their_commit_return_to_a_quorum_first(monkeypatch, 4, 0)
