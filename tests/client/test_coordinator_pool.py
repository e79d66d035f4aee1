"""A client searches for moved coordinators before it reports that all of them were rejected."""

import asyncio
from unittest import mock

import pytest

from coded_kmeans import PermissionDeniedError, UnavailableError
from coded_kmeans.api.messages import Done, GetRevision
from coded_kmeans.client.connections.coordinators import CoordinatorPool
from coded_kmeans.errors import OwnCertificateRevokedError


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


@pytest.mark.parametrize(
    ("error_type", "expected_type"),
    [(OwnCertificateRevokedError, PermissionDeniedError), (PermissionDeniedError, UnavailableError)],
)
def test_only_a_revocation_of_the_client_is_final_while_another_coordinator_is_down(error_type, expected_type):
    errors = UnavailableError("connection refused"), error_type("rejected")
    pool = CoordinatorPool([mock.Mock(connect=mock.AsyncMock(side_effect=each)) for each in errors], 1)
    with pytest.raises(expected_type, match="rejected"):
        asyncio.run(pool.call(GetRevision(), Done))
