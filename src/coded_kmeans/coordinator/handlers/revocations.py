"""Revocation of keys and identities."""

from coded_kmeans.api.cluster_requests import AddRevocations
from coded_kmeans.api.records import format_revocation_name
from coded_kmeans.coordinator.context import Context
from coded_kmeans.coordinator.state.audit import Records, create_entry
from coded_kmeans.coordinator.state.catalog import REVOCATION_PREFIX, TRANSACTION_SIZE
from coded_kmeans.net.interface import Identity


async def add_revocations(context: Context, actor: Identity, request: AddRevocations) -> None:
    """Each new id gets one audit entry, even if the request is repeated."""
    while True:
        revoked_ids = await context.catalog.read_range(REVOCATION_PREFIX, bool)
        new_ids = sorted(set(request.revocation_ids) - revoked_ids.keys())[: TRANSACTION_SIZE // 2]
        if not new_ids:
            return
        keys = [REVOCATION_PREFIX + each for each in new_ids]
        records: Records = dict.fromkeys(keys, True)
        for each in new_ids:
            name = format_revocation_name(each)
            records |= create_entry(
                context, actor, "revoke", None, name, revocation_id=each, stated_subject=request.subjects.get(each)
            )
        await context.catalog.write(dict.fromkeys(keys, 0), records)
