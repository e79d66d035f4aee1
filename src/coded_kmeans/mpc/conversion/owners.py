"""Owners: workers that know a coordinate in the source field, and deal its translation in the target field.

Syndromes cannot catch an owner that deals a consistent sharing of a wrong value. Before it sends, an owner therefore
checks the coordinate against its source shares, translates it again, and checks that against its outgoing messages.
"""

import asyncio
import functools
import math
from collections import defaultdict, deque
from collections.abc import Callable, Sequence
from dataclasses import dataclass

from coded_kmeans.coding.lagrange import get_code
from coded_kmeans.fields.field import Array, Field
from coded_kmeans.fields.random import RandomStream
from coded_kmeans.mpc.conversion.pivot_agreement import NO_OWNER, PivotAssignment, PivotDecision, PivotReport, Roles
from coded_kmeans.mpc.runtime.codeword import CHECKSUM_BYTES, Codeword, append_checksum, receive_codeword
from coded_kmeans.mpc.runtime.cost import Hop
from coded_kmeans.mpc.runtime.deal import watch_deals
from coded_kmeans.mpc.runtime.dealing import Contribution, Dealing, DealRound, Part, verify_polynomials
from coded_kmeans.mpc.runtime.messages import build_bitmap, encode_bitmap, iterate_bitmap
from coded_kmeans.mpc.runtime.program import Program, Sharing
from coded_kmeans.mpc.runtime.session import Session, Step

SOURCE_PART, TARGET_PART = 0, 1
MAXIMUM_DEALING_BYTES = 2**25
"""Of all messages of one dealing. More coordinates are dealt in several *chunks*, which bounds a dealer's memory."""


@dataclass(frozen=True)
class Direction:
    """What distinguishes the conversions. A unit becomes `target_unit_size` polynomials of the target field."""

    source_degree: int
    """Of the free coordinates. Owners see whole polynomials, so it must not be below the values' degree (leak)."""
    target_field: Field
    target_unit_size: int
    target_row_count: int
    """The rows into which `translate` arranges a coordinate."""
    sample_secrets: Callable[[int, RandomStream], Array] | None
    """Returns secrets[slot, :] of a random free coordinate. None: its polynomials are uniform."""
    translate: Callable[[Array], Array]
    """Maps source secrets[slot, coordinate, :] to target secrets[slot, coordinate, :]."""
    prepare_rows: Callable[[Array], Array] = lambda shares: shares
    """An affine map of the shares[row of the code, :] that precedes the solution."""


def _group_pivots(assignment: PivotAssignment) -> dict[int, list[int]]:
    """Return the pivots of each owner, in the order in which its messages carry them."""
    pivots = defaultdict(list)
    for pivot, owner in enumerate(assignment.owners):
        if owner != NO_OWNER:
            pivots[owner].append(pivot)
    return dict(pivots)


def _list_openings(pivots: Array, owned: dict[int, list[int]], has_checksums: bool) -> list[tuple[int, Array]]:
    answers = (pivots[indexes[0]] if len(indexes) == 1 else pivots[indexes] for indexes in owned.values())
    return list(zip(owned, map(append_checksum, answers) if has_checksums else answers, strict=True))


class CoordinateDealer:
    """The base of the operations that translate coordinates of `unit_count` units of `unit_size` polynomials."""

    def __init__(
        self,
        program: Program,
        field: Field,
        direction: Direction,
        unit_count: int,
        unit_size: int,
        coordinate_count: int,
        copy_count: int = 1,
    ) -> None:
        """Each worker deals `coordinate_count` free coordinates per copy, with one contribution per chunk."""
        self._deal, self._direction, self._source = program.deal, direction, get_code(field, program.group)
        self._source_size, self._target_size = unit_count * unit_size, unit_count * direction.target_unit_size
        dealing_bytes = program.group.size * self._get_target_part(coordinate_count).byte_count
        chunk_count = min(-(-dealing_bytes // MAXIMUM_DEALING_BYTES), coordinate_count)
        self._chunk_sizes = [len(range(index, coordinate_count, chunk_count)) for index in range(chunk_count)]
        self._chunk_sizes *= copy_count
        self._contributions = list(map(self._reserve_free_coordinates, self._chunk_sizes))

    def _reserve_free_coordinates(self, coordinate_count: int) -> Contribution:
        parts = [self._get_source_part(coordinate_count), self._get_target_part(coordinate_count)]
        return self._deal.reserve_contribution(
            functools.partial(self._generate_free_coordinate, parts[SOURCE_PART]), parts
        )

    def _get_source_part(self, coordinate_count: int) -> Part:
        direction, size = self._direction, coordinate_count * self._source_size
        return Part(self._source.field, size, direction.source_degree, direction.sample_secrets is not None)

    def _get_target_part(self, coordinate_count: int) -> Part:
        degree = self._source.group.degree
        return Part(self._direction.target_field, coordinate_count * self._target_size, degree, has_secrets=True)

    def _translate(self, secrets: Array) -> Array:
        return self._direction.translate(secrets.reshape(len(secrets), -1, self._source_size)).reshape(len(secrets), -1)

    def _deal_translation(self, deal_round: DealRound, secrets: Array, verify_source: Callable[[], None]) -> Dealing:
        part = self._get_target_part(secrets.shape[1] // self._source_size)
        return deal_round.deal_translation(part, secrets, self._translate, verify_source)

    def _generate_free_coordinate(self, part: Part, deal_round: DealRound) -> list[Dealing]:
        if sample_secrets := self._direction.sample_secrets:
            secrets = sample_secrets(part.element_count, RandomStream())
            source = deal_round.deal(part, secrets)
        else:
            source, secrets = deal_round.deal_with_slots(part)
        return [source, self._deal_translation(deal_round, secrets, lambda: deal_round.verify(source, secrets))]


class PivotExchange(CoordinateDealer):
    """Also opens coordinates to the owners that the arbiter picks. A subclass sets `_roles`.

    A pivot has the same owner in all chunks. A round has one hop per chunk for its openings, and then for its dealings.
    """

    _roles: Roles

    def _add_exchange(self, chunks: Sequence[Sharing]) -> list[Sharing]:
        """Return the target shares of each pivot of each of chunks[pivot, :]. They are views of owners' messages."""
        program, field = chunks[0].program, self._direction.target_field
        targets = [
            Sharing(program, field, program.group.degree, (size, self._target_size))
            for size in self._chunk_sizes
            for _ in range(len(chunks[0]))
        ]
        hops = [hop for size in self._chunk_sizes for hop in self._list_pivot_hops(size, program.verifies_products)]
        # The adders need more memory than this step. By then only the messages for absent workers remain.
        sent_bytes, group = sum(count * size for count, size in hops), program.group
        queued_bytes = math.ceil(sent_bytes * max(group.fault_threshold, 1) / group.size)
        program.add_operation(self._exchange_pivots, chunks, targets, hops, hop_count=2, memory_bytes=queued_bytes)
        return targets

    def _list_pivot_hops(self, chunk_size: int, has_checksums: bool) -> list[Hop]:
        group, pivot_count = self._source.group, self._roles.instance_count * self._roles.pivot_count
        most_pivots = -(-pivot_count // group.quorum)  # An owner's pivots share one message.
        owner_fraction = pivot_count / most_pivots / group.size
        answer_bytes = self._get_source_part(most_pivots * chunk_size).byte_count + has_checksums * CHECKSUM_BYTES
        opening = Hop(owner_fraction * (group.size - 1), answer_bytes)
        receiver_count, message_bytes = self._get_target_part(most_pivots * chunk_size).list_hops(group)[0]
        return [opening, Hop(owner_fraction * receiver_count, message_bytes)]

    def _get_hops(self, round_index: int, is_dealing: bool) -> range:
        start = (2 * round_index + is_dealing) * len(self._chunk_sizes)
        return range(start, start + len(self._chunk_sizes))

    async def _serve_as_owner(self, session: Session, step: Step, round_index: int, deal_round: DealRound) -> None:
        degree = self._direction.source_degree
        byte_count = session.group.size * sum(part.byte_count for part in self._contributions[0].parts)

        def deal_pivots(codeword: Codeword) -> Dealing:
            secrets = codeword.evaluate()
            verify = functools.partial(verify_polynomials, session, self._source, degree, codeword.answers, secrets)
            return self._deal_translation(deal_round, secrets, verify)

        for hop in self._get_hops(round_index, is_dealing=False):
            codeword = await receive_codeword(
                session, step, hop, self._source, degree, has_checksums=session.verifies_products
            )
            dealing = await session.channel.compute(functools.partial(deal_pivots, codeword), byte_count)
            session.send(step, hop + len(self._chunk_sizes), enumerate(dealing.messages))

    async def _exchange_pivots(self, session: Session, step: Step, *chunks: Array) -> list[Array]:
        """Open chunks[pivot, :] to their owners, round by round, and return the agreed target shares of each."""
        rounds: list[dict[int, list[int]]] = []
        deal_rounds: list[DealRound] = []
        received_deals: list[int] = []
        owner_tasks: dict[int, asyncio.Task[None]] = {}
        unsent_openings = deque[tuple[int, int]]()
        missing = build_bitmap(range(pivot_count := len(chunks[0])))

        def report_deals(is_urgent: bool) -> None:
            session.channel.report(
                PivotReport(step.number, self._roles, tuple(map(encode_bitmap, received_deals))), is_urgent
            )

        def record_deals(round_index: int, owners: int) -> None:
            nonlocal missing
            for owner in iterate_bitmap(owners & ~received_deals[round_index]):
                missing &= ~build_bitmap(rounds[round_index][owner])
            received_deals[round_index] = owners
            report_deals(is_urgent=not missing)

        report_deals(is_urgent=True)
        while isinstance(decision := await session.receive_decision(step.number), PivotAssignment):
            round_index, owned = len(rounds), _group_pivots(decision)
            dealing_hops = self._get_hops(round_index, is_dealing=True)
            rounds.append(owned)
            deal_rounds.append(DealRound(session, step, decision.late_positions, dealing_hops.start))
            received_deals.append(0)
            if session.position in owned:
                service = self._serve_as_owner(session, step, round_index, deal_rounds[-1])
                owner_tasks[round_index] = session.start_background_task(service)
            watch_deals(session, step, dealing_hops, functools.partial(record_deals, round_index))
            unsent_openings += ((round_index, index) for index in range(len(chunks)))
            while unsent_openings and not session.has_decision(step.number):  # A final one makes them obsolete.
                round_index, index = unsent_openings.popleft()
                list_openings = functools.partial(
                    _list_openings, chunks[index], rounds[round_index], session.verifies_products
                )
                openings = await session.channel.compute(list_openings, chunks[index].nbytes)
                session.send(step, self._get_hops(round_index, is_dealing=False)[index], openings)
        assert isinstance(decision, PivotDecision)
        for round_index, task in owner_tasks.items():
            if task.cancel():  # A quorum holds the agreed deals, so an unfinished one is not among them.
                for hop in self._get_hops(round_index, is_dealing=False):
                    session.inboxes[step.get_tag(hop)].close()

        dealt: dict[tuple[int, int], Array] = {}
        for round_index, owned in enumerate(rounds):
            owners = [owner for owner in owned if any(decision.rounds[pivot] == round_index for pivot in owned[owner])]
            for index, hop in enumerate(self._get_hops(round_index, is_dealing=True)):
                parts = {owner: self._get_target_part(len(owned[owner]) * self._chunk_sizes[index]) for owner in owners}
                for owner, reader in (await deal_rounds[round_index].receive_shares(hop, parts)).items():
                    shares = reader.read().reshape(len(owned[owner]), -1, self._target_size)
                    for pivot, share in zip(owned[owner], shares, strict=True):
                        if decision.rounds[pivot] == round_index:
                            dealt[index, pivot] = share
        return [dealt[index, pivot] for index in range(len(chunks)) for pivot in range(pivot_count)]
