"""One worker's part in an epoch: it deals pads, receives those of the agreed dealers, and checks them with the group.

A wrong share of a mapped pad would become a wrong factor (leak). The check ties each worker's digests of those pads to
the other workers', and every later use of a pad is compared with its digest.

A wrong share makes its receiver look faulty. So a dealer first sends each receiver the checksums of that receiver's own
messages, and a mismatch points at the dealer. Nobody waits for them, since they only locate a fault.
"""

import asyncio
import functools
import itertools
from collections.abc import Callable

import numpy as np

from coded_kmeans.coding.lagrange import Points, get_code
from coded_kmeans.fields.field import Array
from coded_kmeans.mpc.runtime.codeword import receive_codeword
from coded_kmeans.mpc.runtime.deal import watch_deals
from coded_kmeans.mpc.runtime.dealing import Dealing, DealRound, ShareReader
from coded_kmeans.mpc.runtime.execution import compute_checksum
from coded_kmeans.mpc.runtime.session import Payload, ProtocolError, Session, Step
from coded_kmeans.mpc.slices.pads import PadLayout, PadTable, SlotMap

CHECKSUM_STAGE = "pad checksums"


class Epoch:
    """`late_positions` get all their shares as seeds. Each dealing has its own hop, and so its own seeds (leak)."""

    def __init__(self, session: Session, step: Step, layout: PadLayout, index: int, late_positions: Points) -> None:
        self._session, self._step, self._layout = session, step, layout
        self._parts = {slot_map: layout.list_parts(slot_map) for slot_map in layout.row_boundaries}
        part_count = sum(map(len, self._parts.values()))
        first_hop = index * (part_count + 2 * len(self._parts))
        self._deal_hops = range(first_hop, first_hop + part_count)
        self._checksum_hops = dict(zip(self._parts, itertools.count(self._deal_hops.stop + len(self._parts))))
        self._deal_round = DealRound(session, step, late_positions, first_hop)
        self.dealers: asyncio.Future[Points] = asyncio.get_running_loop().create_future()
        """The arbiter's decision. A second one would reuse pads, and raises InvalidStateError (leak)."""

    def _count_bytes(self, slot_map: SlotMap) -> int:
        return self._session.group.size * sum(part.byte_count for part in self._parts[slot_map])

    def _generate_pads(self, slot_map: SlotMap) -> tuple[list[Dealing], Array]:
        """Also return checksums[receiver, part]."""
        deal_round, (part, *mapped_parts) = self._deal_round, self._parts[slot_map]
        pads, slots = deal_round.deal_with_slots(part)
        secrets = slot_map.function(slots)
        mapped_pads = [deal_round.deal(each, secrets) for each in mapped_parts]
        messages = zip(*(dealing.messages for dealing in (pads, *mapped_pads)), strict=True)
        checksums = np.array([list(map(compute_checksum, each)) for each in messages], np.uint64)
        deal_round.verify(pads, slots)
        secrets = slot_map.function(slots)
        for dealing in mapped_pads:
            deal_round.verify(dealing, secrets)
        return [pads, *mapped_pads], checksums

    async def deal_pads(self, on_deal: Callable[[int], None]) -> None:
        """Deal this worker's pads. `on_deal` gets the bitmap of the dealers from whom every part has arrived."""
        session, hops = self._session, iter(self._deal_hops)
        watch_deals(session, self._step, self._deal_hops, on_deal)
        for slot_map in self._parts:
            if self.dealers.done():  # This worker is too late to be an anchor.
                break
            generate = functools.partial(self._generate_pads, slot_map)
            dealings, checksums = await session.channel.compute(generate, self._count_bytes(slot_map))
            session.send(self._step._replace(stage=CHECKSUM_STAGE), self._checksum_hops[slot_map], enumerate(checksums))
            for dealing in dealings:
                session.send(self._step, next(hops), enumerate(dealing.messages))

    def _build_table(
        self, slot_map: SlotMap, readers: list[dict[int, ShareReader]], checksums: dict[int, Payload]
    ) -> PadTable:
        for dealer in sorted(checksums.keys() & readers[0].keys()):
            expected = np.frombuffer(checksums[dealer], np.uint64).tolist()
            if [compute_checksum(each[dealer].message) for each in readers] != expected:
                raise ProtocolError("an anchor's pads differ from their checksums", dealer)
        return PadTable(self._layout, slot_map, tuple(readers[0]), readers)

    async def receive_pads(self) -> list[PadTable]:
        """Return the checked table of each slot map, once the dealers are agreed."""
        session, dealers, hops, tables = self._session, await self.dealers, iter(self._deal_hops), []
        for check_hop, (slot_map, parts) in enumerate(self._parts.items(), self._deal_hops.stop):
            readers = [
                await self._deal_round.receive_shares(next(hops), dict.fromkeys(dealers, part)) for part in parts
            ]
            checksums = session.inboxes[self._step.get_tag(self._checksum_hops[slot_map])].close()
            build_table = functools.partial(self._build_table, slot_map, readers, checksums)
            tables.append(await session.channel.compute(build_table, self._count_bytes(slot_map)))
            session.send(self._step, check_hop, zip(session.members, itertools.repeat(tables[-1].check_shares)))
        for check_hop, table in enumerate(tables, self._deal_hops.stop):
            code = get_code(table.field, session.group)
            codeword = await receive_codeword(session, self._step, check_hop, code, session.group.degree)
            codeword.verify_own_share(session, table.check_shares)
        return tables
