"""One worker's part in an epoch: it deals pads, receives those of the agreed dealers, and checks them with the group.

A wrong share of a mapped pad would become a wrong factor (leak). The check ties each worker's digests of those pads to
the other workers', and every later use of a pad is compared with its digest.
"""

import asyncio
import functools
import itertools
from collections.abc import Callable

from coded_kmeans.coding.lagrange import Points, get_code
from coded_kmeans.mpc.runtime.codeword import receive_codeword
from coded_kmeans.mpc.runtime.deal import watch_deals
from coded_kmeans.mpc.runtime.dealing import Dealing, DealRound
from coded_kmeans.mpc.runtime.session import Session, Step
from coded_kmeans.mpc.slices.pads import PadLayout, PadTable, SlotMap


class Epoch:
    """`late_positions` get all their shares as seeds. Each dealing has its own hop, and so its own seeds (leak)."""

    def __init__(self, session: Session, step: Step, layout: PadLayout, index: int, late_positions: Points) -> None:
        self._session, self._step, self._layout = session, step, layout
        self._parts = {slot_map: layout.list_parts(slot_map) for slot_map in layout.row_boundaries}
        part_count = sum(map(len, self._parts.values()))
        first_hop = index * (part_count + len(self._parts))
        self._deal_hops = range(first_hop, first_hop + part_count)
        self._deal_round = DealRound(session, step, late_positions, first_hop)
        self.dealers: asyncio.Future[Points] = asyncio.get_running_loop().create_future()
        """The arbiter's decision. A second one would reuse pads, and raises InvalidStateError (leak)."""

    def _count_bytes(self, slot_map: SlotMap) -> int:
        return self._session.group.size * sum(part.byte_count for part in self._parts[slot_map])

    def _generate_pads(self, slot_map: SlotMap) -> list[Dealing]:
        deal_round, (part, *mapped_parts) = self._deal_round, self._parts[slot_map]
        pads = deal_round.deal(part)
        slots = pads.decode_slots(self._session.group)
        secrets = slot_map.function(slots)
        mapped_pads = [deal_round.deal(each, secrets) for each in mapped_parts]
        deal_round.verify(pads, slots)
        secrets = slot_map.function(slots)
        for dealing in mapped_pads:
            deal_round.verify(dealing, secrets)
        return [pads, *mapped_pads]

    async def deal_pads(self, on_deal: Callable[[int], None]) -> None:
        """Deal this worker's pads. `on_deal` gets the bitmask of the dealers from whom every part has arrived."""
        session, hops = self._session, iter(self._deal_hops)
        watch_deals(session, self._step, self._deal_hops, on_deal)
        for slot_map in self._parts:
            if self.dealers.done():  # This worker is too late to be an anchor.
                break
            generate = functools.partial(self._generate_pads, slot_map)
            for dealing in await session.channel.compute(generate, self._count_bytes(slot_map)):
                session.send(self._step, next(hops), enumerate(dealing.messages))

    async def receive_pads(self) -> list[PadTable]:
        """Return the checked table of each slot map, once the dealers are agreed."""
        session, dealers, hops, tables = self._session, await self.dealers, iter(self._deal_hops), []
        for check_hop, (slot_map, parts) in enumerate(self._parts.items(), self._deal_hops.stop):
            readers = [
                await self._deal_round.receive_shares(next(hops), dict.fromkeys(dealers, part)) for part in parts
            ]
            build_table = functools.partial(PadTable, self._layout, slot_map, dealers, readers)
            tables.append(await session.channel.compute(build_table, self._count_bytes(slot_map)))
            session.send(self._step, check_hop, zip(session.members, itertools.repeat(tables[-1].check_shares)))
        for check_hop, table in enumerate(tables, self._deal_hops.stop):
            code = get_code(table.field, session.group)
            codeword = await receive_codeword(session, self._step, check_hop, code, session.group.degree)
            codeword.verify_own_share(session, table.check_shares)
        return tables
