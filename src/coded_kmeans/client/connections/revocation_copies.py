"""Revocations that are confirmed by a quorum, even if they revoke the coordinator that carries them."""

import contextlib
from collections.abc import Mapping, Sequence

from coded_kmeans.api.cluster_requests import AddRevocations
from coded_kmeans.api.messages import Done
from coded_kmeans.api.worker_requests import ConfirmRevocations
from coded_kmeans.client.connections.peers import WorkerCall, check_quorum, is_quorum_decided
from coded_kmeans.client.connections.session import Session
from coded_kmeans.client.connections.task_scope import TaskScope
from coded_kmeans.errors import RefusedError, UnavailableError
from coded_kmeans.net.peer_certificates import PeerCertificates


async def store_revocations(
    session: Session, certificates: PeerCertificates, revocation_ids: Sequence[str], subjects: Mapping[str, str]
) -> None:
    """A worker disconnects from a coordinator upon its revocation. So those come last, and the workers confirm them."""
    groups = (await session.get_cluster_status()).groups
    coordinator_ids = tuple(sorted(certificates.get_revocation_ids("coordinator").intersection(revocation_ids)))
    other_ids = tuple(each for each in revocation_ids if each not in coordinator_ids)
    request = AddRevocations(other_ids, dict(subjects))
    if not coordinator_ids:
        await session.coordinator_pool.call(request, Done)
        session.add_revocations(revocation_ids)
        return
    with contextlib.suppress(UnavailableError):  # Every revocation takes effect, even if none can be confirmed.
        await session.coordinator_pool.call(request, Done)
    request = AddRevocations(tuple(revocation_ids), dict(subjects), waits_for_copies=False)
    await session.coordinator_pool.call(request, Done)
    session.add_revocations(revocation_ids)
    for members in groups:
        await _wait_for_copies(session, members, ConfirmRevocations(request.revocation_ids))


async def _wait_for_copies(session: Session, members: Sequence[int], request: ConfirmRevocations) -> None:
    calls, quorum = [WorkerCall(session.get_worker(index)) for index in members], session.group.quorum
    async with TaskScope() as scope:
        for call in calls:
            scope.start_task(call.run(request, scope.notify_waiters))
        await scope.wait_until(lambda: is_quorum_decided(calls, quorum), session.timeout_seconds)
    try:
        check_quorum(calls, quorum, "confirm the revocations, so their outcome is unknown")
    except RefusedError as error:
        raise UnavailableError(str(error)) from error
