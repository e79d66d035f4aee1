"""Deal and agree: all the randomness of one attempt, dealt before its first step.

An operation reserves its steps and randomness when it is constructed. Operations run once each, in that order.
Construction depends only on public parameters, so all workers reserve the same, and a coordinator can construct a
program to learn its cost.
"""

import functools
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.coding.lagrange import Points, get_code
from coded_kmeans.fields.field import Field
from coded_kmeans.fields.random import SEED_BYTES
from coded_kmeans.mpc.dealing import Contribution, DealRound, Generator, Part
from coded_kmeans.mpc.pads import PadPool, Pads
from coded_kmeans.mpc.runtime.messages import DealDecision, DealReport, encode_mask
from coded_kmeans.mpc.runtime.session import Session

DEAL_STEP = 0


@dataclass
class Cost:
    """The predicted payload of one worker in one attempt."""

    sent_bytes: int = 0
    largest_message_bytes: int = 0
    hop_count: int = 0

    def add_messages(self, message_count: float, message_bytes: int, hop_count: int) -> None:
        self.sent_bytes += round(message_count * message_bytes)
        self.largest_message_bytes = max(self.largest_message_bytes, message_bytes)
        self.hop_count += hop_count


class Preprocessing:
    def __init__(self, group: GroupParameters) -> None:
        self.group = group
        self.dealers: tuple[int, ...] = ()
        self._step_cost = Cost()
        self._step_count = DEAL_STEP + 1
        self._contributions: list[Contribution] = []
        self._pools: dict[tuple[type[PadPool], Field, int], PadPool] = {}

    def reserve_step(self) -> int:
        self._step_count += 1
        return self._step_count - 1

    def reserve_pads(self, pool_type: type[PadPool], field: Field, degree: int, width: int) -> Callable[[], Pads]:
        key = pool_type, field, degree
        if key not in self._pools:
            self._pools[key] = pool_type(get_code(field, self.group), degree)
            self._contributions.append(self._pools[key].contribution)
        return self._pools[key].reserve(width)

    def reserve_contribution(self, generate: Generator, parts: list[Part]) -> Contribution:
        self._contributions.append(Contribution(generate, parts))
        return self._contributions[-1]

    def record_messages(self, message_count: float, message_bytes: int, hop_count: int = 1) -> None:
        self._step_cost.add_messages(message_count, message_bytes, hop_count)

    def predict_cost(self) -> Cost:
        cost = Cost(self._step_cost.sent_bytes, self._step_cost.largest_message_bytes, self._step_cost.hop_count + 1)
        for part in (part for contribution in self._contributions for part in contribution.parts):
            cost.add_messages(self.group.size - part.seed_count, part.byte_count, hop_count=0)
            cost.add_messages(part.seed_count, SEED_BYTES, hop_count=0)
        return cost

    async def run(self, session: Session, late_positions: Points = ()) -> None:
        """Deal, and keep the shares of the agreed dealers. Members of a receiving group only learn the decision."""
        session.enter_stage("deal")
        if not self._contributions:
            return
        if session.position >= self.group.size:
            await session.receive_decision(DEAL_STEP)
            return
        step = session.begin_step(DEAL_STEP)
        part_count = sum(len(contribution.parts) for contribution in self._contributions)
        inboxes = [session.inboxes[step.get_tag(hop)] for hop in range(part_count)]
        part_counts: Counter[int] = Counter()
        heard = 0

        def record_part(dealer: int) -> None:
            nonlocal heard
            part_counts[dealer] += 1
            if part_counts[dealer] == part_count and not self.dealers:
                heard |= 1 << dealer
                is_urgent = heard.bit_count() in (self.group.quorum, self.group.size)
                session.channel.report(DealReport(DEAL_STEP, encode_mask(heard)), is_urgent)

        for inbox in inboxes:
            inbox.watch(record_part)
        byte_count = self.predict_cost().sent_bytes // 8
        deal_round, hops = DealRound(session, step, late_positions), iter(range(part_count))
        for contribution in self._contributions:
            if session.has_decision(DEAL_STEP):  # This worker is too late to be an agreed dealer.
                break
            generate = functools.partial(contribution.generate, deal_round)
            for messages in [dealing.messages for dealing in await session.channel.compute(generate, byte_count)]:
                session.send(step, next(hops), enumerate(messages))

        decision = await session.receive_decision(DEAL_STEP)
        assert isinstance(decision, DealDecision)
        self.dealers, hops = decision.dealers, iter(range(part_count))
        for contribution in self._contributions:
            for part in contribution.parts:
                contribution.shares.append(
                    await deal_round.receive_shares(next(hops), dict.fromkeys(self.dealers, part))
                )
        for pool in self._pools.values():
            await session.channel.compute(functools.partial(pool.prepare, session.position), byte_count)
