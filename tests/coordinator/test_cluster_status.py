"""The readiness of workers beside others whose certificates expired while they ran."""

import asyncio
from unittest import mock

import pytest

from coded_kmeans.api.control import Heartbeat
from coded_kmeans.coordinator.handlers.cluster_status import get_cluster_status
from coded_kmeans.mpc.runtime.messages import build_bitmap, encode_bitmap
from tests.coordinator.support import HOLDER_A
from tests.coordinator.test_view import CLUSTER

MEMBERS = tuple(range(CLUSTER.group_size))
RESTARTED_WORKER = MEMBERS[-1]


def list_ready_workers(unlinked_workers, expired_workers):
    """All workers are responsive. Only the links between `RESTARTED_WORKER` and `unlinked_workers` are missing."""
    peers = {index: set(MEMBERS) - {index} for index in MEMBERS}
    for index in unlinked_workers:
        peers[index].remove(RESTARTED_WORKER)
        peers[RESTARTED_WORKER].remove(index)
    context = mock.MagicMock(cluster=CLUSTER)
    context.view.refresh = context.suspects.refresh = context.catalog.read_range = mock.AsyncMock(return_value={})
    context.view.placement.groups = (MEMBERS,)
    context.clock.get_local_time.return_value = 100.0
    context.view.peer_certificates.get_expiry_times.return_value = {
        f"worker {index}": 99.0 if index in expired_workers else 101.0 for index in MEMBERS
    }
    context.registry.get_responsive_workers = lambda indexes: [index for index in indexes if index in MEMBERS]
    context.list_usable_workers.return_value = list(MEMBERS)
    context.registry.get_responsive_bitmap = build_bitmap
    context.registry.links = {
        index: mock.Mock(heartbeat=Heartbeat(b"", 0, encode_bitmap(build_bitmap(peers[index])), {}, 0.0))
        for index in MEMBERS
    }
    return asyncio.run(get_cluster_status(context, HOLDER_A, mock.Mock(is_in_progress=False))).ready_workers


def test_restarted_worker_is_ready_without_a_link_to_an_expired_one():
    assert list_ready_workers([0], [0]) == MEMBERS[1:]


@pytest.mark.parametrize("expired_workers", [(), MEMBERS[: CLUSTER.fault_threshold + 1]])
def test_restarted_worker_needs_links_to_valid_workers_and_to_a_quorum(expired_workers):
    assert RESTARTED_WORKER not in list_ready_workers([0], expired_workers)
