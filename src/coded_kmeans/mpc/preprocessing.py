"""Deal and agree: all the randomness of one attempt, dealt before its first step.

An operation reserves its steps and randomness when it is constructed, and runs once. Construction depends only on
public parameters, so all workers reserve the same, and a coordinator can construct a program to learn its cost.
"""

import functools
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.coding.lagrange import LagrangeCode, get_code
from coded_kmeans.fields.field import Array, Field
from coded_kmeans.fields.random import SEED_BYTES, RandomStream
from coded_kmeans.mpc.dealing import Dealing, Generator, Part, deal_uniform_polynomials
from coded_kmeans.mpc.messages import DealDecision, DealReport, encode_mask
from coded_kmeans.mpc.session import Payload, Session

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


class Contribution:
    """Values that every worker deals. After the agreement it holds the messages from the agreed dealers."""

    def __init__(self, generate: Generator, parts: list[Part]) -> None:
        self.generate, self.parts = generate, parts
        self.messages: list[dict[int, Payload]] = []

    def take_shares(self) -> list[dict[int, Array]]:
        """Return this worker's shares of each part, by dealer."""
        messages, self.messages = self.messages, []
        if not messages:
            raise RuntimeError("dealt values are used once, after the agreement")
        return [
            {dealer: part.expand_message(message) for dealer, message in part_messages.items()}
            for part, part_messages in zip(self.parts, messages, strict=True)
        ]


class PadPool:
    """Uniform polynomials that no T workers know: K from every Q dealt ones."""

    def __init__(self, code: LagrangeCode, degree: int) -> None:
        self.code, self.degree = code, degree
        self.contribution = Contribution(self._generate, [])
        self._counts: list[int] = []
        self._pads: dict[int, Array] = {}

    def _generate(self, dealer: int, stream: RandomStream) -> list[Dealing]:
        return [deal_uniform_polynomials(self.code, self.contribution.parts[0], dealer, stream)]

    def reserve(self, count: int) -> Callable[[], Array]:
        """Return a function that hands out this worker's shares of `count` pads, once."""
        self._counts.append(count)
        index, dealt_count = len(self._counts) - 1, -(-sum(self._counts) // self.code.group.stripe_count)
        self.contribution.parts = [Part(self.code.field, dealt_count, self.degree)]
        return lambda: self._pads.pop(index)

    def extract(self) -> None:
        """Compute `pad_e = sum_i point_i**e * dealt_i`. Dealers must index the points, never the exponents."""
        (dealt,) = self.contribution.take_shares()
        extractor = self.code.vandermonde[list(dealt), : self.code.group.stripe_count].T
        pads = self.code.field.matmul(extractor, list(dealt.values())).ravel()
        self._pads = dict(enumerate(np.split(pads, np.cumsum(self._counts))[:-1]))


class Preprocessing:
    def __init__(self, group: GroupParameters) -> None:
        self.group = group
        self.dealers: tuple[int, ...] = ()
        self._step_cost = Cost()
        self._step_count = DEAL_STEP + 1
        self._contributions: list[Contribution] = []
        self._pools: dict[tuple[Field, int], PadPool] = {}

    def reserve_step(self) -> int:
        self._step_count += 1
        return self._step_count - 1

    def reserve_pads(self, field: Field, degree: int, count: int) -> Callable[[], Array]:
        if (field, degree) not in self._pools:
            self._pools[field, degree] = PadPool(get_code(field, self.group), degree)
            self._contributions.append(self._pools[field, degree].contribution)
        return self._pools[field, degree].reserve(count)

    def reserve_contribution(self, generate: Generator, parts: list[Part]) -> Contribution:
        self._contributions.append(Contribution(generate, parts))
        return self._contributions[-1]

    def record_messages(self, message_count: float, message_bytes: int, hop_count: int = 1) -> None:
        self._step_cost.add_messages(message_count, message_bytes, hop_count)

    def predict_cost(self) -> Cost:
        cost = Cost(self._step_cost.sent_bytes, self._step_cost.largest_message_bytes, self._step_cost.hop_count + 1)
        for part in (part for contribution in self._contributions for part in contribution.parts):
            cost.add_messages(self.group.size - max(part.seed_count, 1), part.byte_count, hop_count=0)
            cost.add_messages(part.seed_count, SEED_BYTES, hop_count=0)
        return cost

    async def run(self, session: Session) -> None:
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
        hops = iter(range(part_count))
        for contribution in self._contributions:
            generate = functools.partial(contribution.generate, session.position, session.stream)
            for dealing in await session.channel.compute(generate, byte_count):
                session.send(step, next(hops), enumerate(dealing.messages))

        decision = await session.receive_decision(DEAL_STEP)
        assert isinstance(decision, DealDecision)
        self.dealers = decision.dealers
        for contribution in self._contributions:
            for _ in contribution.parts:
                await inboxes[0].wait_for_senders(self.dealers)
                messages = inboxes.pop(0).close()
                contribution.messages.append({dealer: messages[dealer] for dealer in self.dealers})
        for pool in self._pools.values():
            await session.channel.compute(pool.extract, byte_count)
