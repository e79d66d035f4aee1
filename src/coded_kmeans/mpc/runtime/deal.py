"""Deal and agree: all the randomness of one attempt, dealt before its first operation.

Every worker deals every contribution, and reports whose deals it has received. The arbiter fixes Q dealers that Q
workers hold. At most T of them collude, so at least Q - T of the agreed deals are secret.
"""

import functools
from collections import Counter
from collections.abc import Callable

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.coding.lagrange import Points, get_code
from coded_kmeans.fields.field import Field
from coded_kmeans.mpc.runtime.cost import Hop
from coded_kmeans.mpc.runtime.dealing import Contribution, DealRound, Generator, Part
from coded_kmeans.mpc.runtime.messages import DEAL_STEP, DealDecision, DealReport, encode_bitmap
from coded_kmeans.mpc.runtime.pads import PadPool, Pads
from coded_kmeans.mpc.runtime.session import Session, Step


def watch_deals(session: Session, step: Step, hops: range, on_deal: Callable[[int], None]) -> None:
    """Whenever a dealer's message has arrived in all `hops`, pass the bitmap of all such dealers to `on_deal`."""
    part_counts: Counter[int] = Counter()
    complete_dealers = 0

    def record_part(dealer: int) -> None:
        nonlocal complete_dealers
        part_counts[dealer] += 1
        if part_counts[dealer] == len(hops):
            complete_dealers |= 1 << dealer
            on_deal(complete_dealers)

    for hop in hops:
        session.inboxes[step.get_tag(hop)].watch(record_part)


class Deal:
    """The randomness that the operations of one program have reserved."""

    def __init__(self, group: GroupParameters) -> None:
        self._group = group
        self.dealers: Points = ()
        """The agreed dealers, once `run` has returned."""
        self._contributions: list[Contribution] = []
        self._pools: dict[tuple[type[PadPool], Field, int], PadPool] = {}

    def reserve_pads(self, pool_type: type[PadPool], field: Field, degree: int, width: int) -> Callable[[], Pads]:
        """Return a function that gives T x `width` uniform polynomials of `degree`, once."""
        key = pool_type, field, degree
        if key not in self._pools:
            self._pools[key] = pool_type(get_code(field, self._group), degree)
            self._contributions.append(self._pools[key].contribution)
        return self._pools[key].reserve(width)

    def reserve_contribution(self, generate: Generator, parts: list[Part]) -> Contribution:
        """Have every worker deal `parts` by `generate`, which must verify them. Only Q agreed deals are kept."""
        self._contributions.append(Contribution(generate, parts))
        return self._contributions[-1]

    def _list_parts(self) -> list[Part]:
        return [part for contribution in self._contributions for part in contribution.parts]

    def list_hops(self) -> list[Hop]:
        """Return the messages of the deal, which all travel at once."""
        return [hop for part in self._list_parts() for hop in part.list_hops(self._group)]

    def _report_deals(self, session: Session, dealers: int) -> None:
        if not self.dealers:
            is_urgent = dealers.bit_count() in (self._group.quorum, self._group.size)
            session.channel.report(DealReport(DEAL_STEP, encode_bitmap(dealers)), is_urgent)

    async def run(self, session: Session, late_positions: Points) -> None:
        """Deal, and keep the shares of the agreed dealers. Members of a receiving group only learn the decision."""
        session.enter_stage("deal")
        if not (parts := self._list_parts()):
            return
        if session.position >= self._group.size:
            await session.receive_decision(DEAL_STEP)
            return
        step = session.begin_step(DEAL_STEP)
        watch_deals(session, step, range(len(parts)), functools.partial(self._report_deals, session))
        byte_count = self._group.size * sum(part.byte_count for part in parts)
        deal_round, hops = DealRound(session, step, late_positions), iter(range(len(parts)))
        for contribution in self._contributions:
            if session.has_decision(DEAL_STEP):  # This worker is too late to be an agreed dealer.
                break
            for dealing in await session.channel.compute(
                functools.partial(contribution.generate, deal_round), byte_count
            ):
                session.send(step, next(hops), enumerate(dealing.messages))

        decision = await session.receive_decision(DEAL_STEP)
        assert isinstance(decision, DealDecision)
        self.dealers, hops = decision.dealers, iter(range(len(parts)))
        for contribution in self._contributions:
            for index, part in enumerate(contribution.parts):
                contribution.shares[index] = await deal_round.receive_shares(
                    next(hops), dict.fromkeys(self.dealers, part)
                )
        for pool in self._pools.values():
            await session.channel.compute(functools.partial(pool.prepare, session.position), byte_count)
