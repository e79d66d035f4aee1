"""A client searches for moved coordinators before it reports that all of them were rejected."""

import asyncio
from unittest import mock

import pytest

from coded_kmeans import PermissionDeniedError
from coded_kmeans.api.messages import Done, GetRevision
from coded_kmeans.client.connections.coordinators import CoordinatorPool


def call_rejected_coordinator(moved_coordinators, search_seconds=0.01):
    async def find_coordinators():
        await asyncio.sleep(search_seconds)
        if moved_coordinators:
            pool.set_coordinators(moved_coordinators)

    coordinator = mock.Mock(connect=mock.AsyncMock(side_effect=PermissionDeniedError("refused CONNECT")))
    pool = CoordinatorPool([coordinator], 60, find_coordinators)
    return asyncio.run(pool.call(GetRevision(), Done))


def test_rejected_address_hides_no_moved_coordinator():
    rpc_client = mock.Mock(call=mock.AsyncMock(return_value=(Done(), b"")))
    assert call_rejected_coordinator([mock.Mock(connect=mock.AsyncMock(return_value=rpc_client))]) == Done()


@pytest.mark.parametrize("search_seconds", [0.01, 3600])
def test_rejection_is_reported_if_the_search_finds_nothing(search_seconds):
    with pytest.raises(PermissionDeniedError, match="refused CONNECT"):
        call_rejected_coordinator([], search_seconds)
