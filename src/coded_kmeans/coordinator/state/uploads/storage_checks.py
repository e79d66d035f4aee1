"""Checks that a group has disk space for new shares, and holds those that a client claims to have stored."""

import asyncio
from collections.abc import Sequence

from coded_kmeans.api.config import ClusterConfig
from coded_kmeans.api.messages import Encoding
from coded_kmeans.coordinator.context import Context
from coded_kmeans.errors import RefusedError
from coded_kmeans.lloyd.layout import ShareLayout
from coded_kmeans.mpc.runtime.messages import decode_mask
from coded_kmeans.planning.sizing import count_disk_bytes

RESERVED_DISK_BYTES = 24 * 2**20
"""In addition to the 8 MiB that each worker has allocated for records."""
INVENTORY_WAIT_SECONDS = 5.0
"""A worker's receipt may reach the client before its inventory change reaches the coordinator."""


def check_free_disk(
    context: Context, group_index: int, layout: ShareLayout, block_count: int, held_bytes: int = 0, batch_count: int = 1
) -> None:
    """Refuse `block_count` blocks and their results if more than S workers are known to lack the space.

    `held_bytes` is the size of all rows of their holder. As much must remain free, and it covers the staged copy.
    """
    byte_count = count_disk_bytes(layout, block_count, batch_count) + held_bytes + RESERVED_DISK_BYTES
    links = [context.registry.links.get(index) for index in context.get_members(group_index)]
    full_workers = [link.index for link in links if link and link.heartbeat.free_bytes < byte_count]
    if len(full_workers) > context.cluster.fault_threshold:
        raise RefusedError(
            f"each worker of group {group_index} needs {byte_count / 2**20:.0f} MiB of free disk, "
            f"which workers {full_workers} lack"
            + (
                f"; one holder's rows ({held_bytes / 2**20:.0f} MiB) may not exceed the free space"
                if held_bytes
                else ""
            )
        )


def has_receipt_quorum(cluster: ClusterConfig, encoding: Encoding) -> bool:
    return (decode_mask(encoding.receipts) & (1 << cluster.group_size) - 1).bit_count() >= cluster.group.quorum


def _is_stored(context: Context, group_index: int, name: str, encoding: Encoding, minimum_count: int) -> bool:
    """Return whether Q workers hold `name`. A receipt counts only while its worker's inventory is not known.

    Receipts are the client's claim, so inventories must confirm the copies from which repair restores the rest.
    """
    links, receipts, group = context.registry.links, decode_mask(encoding.receipts), context.cluster.group
    members = context.get_members(group_index)
    confirmed_count = sum(name in links[index].objects for index in members if index in links)
    claimed_count = sum(receipts >> position & 1 for position, index in enumerate(members) if index not in links)
    return (
        confirmed_count >= max(group.minimum_sender_count, minimum_count)
        and confirmed_count + claimed_count >= group.quorum
    )


async def find_missing_objects(
    context: Context, objects: Sequence[tuple[int, str, Encoding]], minimum_count: int = 0
) -> list[int]:
    """Return the indexes of the `objects` (group index, name, encoding) that fewer than Q workers hold.

    Inventories must confirm at least `minimum_count` copies of each.
    """
    loop = asyncio.get_running_loop()
    deadline, missing = loop.time() + INVENTORY_WAIT_SECONDS, list(range(len(objects)))
    while True:
        missing = [index for index in missing if not _is_stored(context, *objects[index], minimum_count)]
        if not missing or loop.time() > deadline:
            return missing
        await asyncio.sleep(0.02)
