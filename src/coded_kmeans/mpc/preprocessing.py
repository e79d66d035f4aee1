"""Deal and agree: all the randomness of one attempt, dealt before its first step.

An operation reserves its steps and randomness when it is constructed, and runs once. Construction depends only on
public parameters, so all workers reserve the same, and a coordinator can construct a program to learn its cost.
"""

import functools
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from typing import TypeAlias

import numpy as np

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.coding.lagrange import LagrangeCode, get_code
from coded_kmeans.fields.field import Array, Field
from coded_kmeans.fields.random import RandomStream
from coded_kmeans.mpc.messages import DealDecision, DealReport, encode_mask
from coded_kmeans.mpc.session import Payload, Session

DEAL_STEP = 0

Generator: TypeAlias = Callable[[RandomStream], list[Array]]
"""Returns what one dealer deals: arrays whose first axis is the receiver."""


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


def sample_polynomials(code: LagrangeCode, degree: int, count: int, stream: RandomStream) -> Array:
    """Return shares[worker, column] of `count` uniform polynomials of at most `degree`."""
    values = code.field.sample(stream, degree + 1, count)
    return code.evaluate(code.worker_points[: degree + 1], code.worker_points, values)


class Contribution:
    """Values that every worker deals. After the agreement it holds this worker's shares from the agreed dealers."""

    def __init__(self, generate: Generator, part_count: int) -> None:
        self.generate, self.part_count = generate, part_count
        self.parts: list[dict[int, Payload]] = []

    def take_parts(self) -> list[dict[int, Payload]]:
        parts, self.parts = self.parts, []
        if not parts:
            raise RuntimeError("dealt values are used once, after the agreement")
        return parts


class PadPool:
    """Uniform polynomials that no T workers know: K from every Q dealt ones."""

    def __init__(self, code: LagrangeCode, degree: int) -> None:
        self.code, self.degree = code, degree
        self.contribution = Contribution(self._generate, 1)
        self._counts: list[int] = []
        self._pads: dict[int, Array] = {}

    @property
    def dealt_count(self) -> int:
        return -(-sum(self._counts) // self.code.group.stripe_count)

    def _generate(self, stream: RandomStream) -> list[Array]:
        return [sample_polynomials(self.code, self.degree, self.dealt_count, stream)]

    def reserve(self, count: int) -> Callable[[], Array]:
        """Return a function that hands out this worker's shares of `count` pads, once."""
        self._counts.append(count)
        index = len(self._counts) - 1
        return lambda: self._pads.pop(index)

    def extract(self) -> None:
        """Compute `pad_e = sum_i point_i**e * dealt_i`. Dealers must index the points, never the exponents."""
        (dealt,) = self.contribution.take_parts()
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

    def reserve_contribution(self, generate: Generator, part_bytes: list[int]) -> Contribution:
        """Have every worker deal `generate`'s arrays, which have `part_bytes` per receiver."""
        for message_bytes in part_bytes:
            self.record_messages(self.group.size - 1, message_bytes, hop_count=0)
        self._contributions.append(Contribution(generate, len(part_bytes)))
        return self._contributions[-1]

    def record_messages(self, message_count: float, message_bytes: int, hop_count: int = 1) -> None:
        self._step_cost.add_messages(message_count, message_bytes, hop_count)

    def predict_cost(self) -> Cost:
        cost = Cost(self._step_cost.sent_bytes, self._step_cost.largest_message_bytes, self._step_cost.hop_count + 1)
        for pool in self._pools.values():
            cost.add_messages(self.group.size - 1, pool.dealt_count * pool.code.field.dtype.itemsize, hop_count=0)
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
        part_count = sum(contribution.part_count for contribution in self._contributions)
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
            generate = functools.partial(contribution.generate, session.stream)
            for part in await session.channel.compute(generate, byte_count):
                session.send(step, next(hops), enumerate(part))

        decision = await session.receive_decision(DEAL_STEP)
        assert isinstance(decision, DealDecision)
        self.dealers = decision.dealers
        for contribution in self._contributions:
            for _ in range(contribution.part_count):
                await inboxes[0].wait_for_senders(self.dealers)
                messages = inboxes.pop(0).close()
                contribution.parts.append({dealer: messages[dealer] for dealer in self.dealers})
        for pool in self._pools.values():
            await session.channel.compute(pool.extract, byte_count)
