"""Owners: workers that know a coordinate in the source field, and deal its translation in the target field.

Syndromes cannot catch an owner that deals a consistent sharing of a wrong value. Before it sends, an owner therefore
checks the coordinate against its source shares, translates it again, and checks that against its outgoing messages.
"""

import functools
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass

from coded_kmeans.coding.lagrange import get_code
from coded_kmeans.fields.field import Array, Field
from coded_kmeans.fields.random import RandomStream
from coded_kmeans.mpc.conversion.pivot_agreement import NO_OWNER, PivotAssignment, PivotDecision, PivotReport, Roles
from coded_kmeans.mpc.runtime.codeword import Codeword, receive_codeword
from coded_kmeans.mpc.runtime.cost import Hop
from coded_kmeans.mpc.runtime.dealing import Dealing, DealRound, Part, verify_polynomials
from coded_kmeans.mpc.runtime.messages import build_mask, encode_mask
from coded_kmeans.mpc.runtime.program import Program, Sharing
from coded_kmeans.mpc.runtime.session import Session, Step

SOURCE_PART, TARGET_PART = 0, 1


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
    prepare_row: Callable[[int, Array], Array] = lambda _, shares: shares
    """An affine map, of the index of a row of the code and one instance's shares for it, that precedes the solution."""


def _group_pivots(assignment: PivotAssignment) -> dict[int, list[int]]:
    """Return the pivots of each owner, in the order in which its messages carry them."""
    pivots = defaultdict(list)
    for pivot, owner in enumerate(assignment.owners):
        if owner != NO_OWNER:
            pivots[owner].append(pivot)
    return dict(pivots)


def _select_rows(matrix: Array, indexes: list[int]) -> Array:
    return matrix[indexes[0]] if len(indexes) == 1 else matrix[indexes]


class CoordinateDealer:
    """The base of the operations that translate coordinates of `unit_count` units of `unit_size` polynomials."""

    def __init__(
        self,
        program: Program,
        field: Field,
        direction: Direction,
        unit_count: int,
        unit_size: int,
        coordinate_count: int = 1,
    ) -> None:
        """Each worker deals `coordinate_count` free coordinates in one contribution."""
        self._deal, self._direction, self._source = program.deal, direction, get_code(field, program.group)
        self._source_size, self._target_size = unit_count * unit_size, unit_count * direction.target_unit_size
        has_secrets = direction.sample_secrets is not None
        self._source_part = Part(field, self._source_size, direction.source_degree, has_secrets)
        self._parts = [
            self._source_part._replace(element_count=coordinate_count * self._source_size),
            self._get_target_part(coordinate_count),
        ]
        self._byte_count = program.group.size * sum(part.byte_count for part in self._parts)

    def _get_target_part(self, coordinate_count: int) -> Part:
        degree = self._source.group.degree
        return Part(self._direction.target_field, coordinate_count * self._target_size, degree, has_secrets=True)

    def _translate(self, secrets: Array) -> Array:
        return self._direction.translate(secrets.reshape(len(secrets), -1, self._source_size)).reshape(len(secrets), -1)

    def _deal_translation(self, deal_round: DealRound, secrets: Array, verify_source: Callable[[], None]) -> Dealing:
        part = self._get_target_part(secrets.shape[1] // self._source_size)
        return deal_round.deal_translation(part, secrets, self._translate, verify_source)

    def _generate_free_coordinate(self, deal_round: DealRound) -> list[Dealing]:
        part = self._parts[SOURCE_PART]
        if sample_secrets := self._direction.sample_secrets:
            secrets = sample_secrets(part.element_count, RandomStream())
            source = deal_round.deal(part, secrets)
        else:
            source = deal_round.deal(part)
            secrets = source.decode_slots(self._source.group)
        return [source, self._deal_translation(deal_round, secrets, lambda: deal_round.verify(source, secrets))]


class PivotExchange(CoordinateDealer):
    """Also opens coordinates to the owners that the arbiter picks. A subclass sets `_roles`."""

    _roles: Roles

    def _add_exchange(self, pivots: Sharing) -> list[Sharing]:
        """Return the target shares of each of pivots[pivot, :]. They are views of the owners' messages."""
        program, field = pivots.program, self._direction.target_field
        targets = [Sharing(program, field, program.group.degree, (self._target_size,)) for _ in range(len(pivots))]
        program.add_operation(self._exchange_pivots, [pivots], targets, self._list_pivot_hops())
        return targets

    def _list_pivot_hops(self) -> list[Hop]:
        group, pivot_count = self._source.group, self._roles.instance_count * self._roles.pivot_count
        most_pivots = -(-pivot_count // group.quorum)  # An owner's pivots share one message.
        owner_fraction = pivot_count / most_pivots / group.size
        opening = Hop(owner_fraction * (group.size - 1), most_pivots * self._source_part.byte_count)
        receiver_count, message_bytes = self._get_target_part(most_pivots).list_hops(group)[0]
        return [opening, Hop(owner_fraction * receiver_count, message_bytes)]

    async def _serve_as_owner(self, session: Session, step: Step, round_index: int, deal_round: DealRound) -> None:
        degree = self._direction.source_degree

        def deal_pivots(codeword: Codeword) -> Dealing:
            secrets = codeword.evaluate()
            verify = functools.partial(verify_polynomials, session, self._source, degree, codeword.answers, secrets)
            return self._deal_translation(deal_round, secrets, verify)

        codeword = await receive_codeword(session, step, 2 * round_index, self._source, degree)
        dealing = await session.channel.compute(functools.partial(deal_pivots, codeword), self._byte_count)
        del codeword  # Sending copies the dealing, which is the peak of an attempt's memory.
        session.send(step, 2 * round_index + 1, enumerate(dealing.messages))

    async def _exchange_pivots(self, session: Session, step: Step, pivots: Array) -> list[Array]:
        """Open `pivots` to their owners, round by round, and return the agreed target shares of each."""
        rounds: list[dict[int, list[int]]] = []
        deal_rounds: list[DealRound] = []
        received_deals: list[int] = []
        missing = build_mask(range(len(pivots)))

        def report_deals(is_urgent: bool) -> None:
            session.channel.report(
                PivotReport(step.number, self._roles, tuple(map(encode_mask, received_deals))), is_urgent
            )

        def record_deal(round_index: int, owner: int) -> None:
            nonlocal missing
            received_deals[round_index] |= 1 << owner
            missing &= ~build_mask(rounds[round_index][owner])
            report_deals(is_urgent=not missing)

        report_deals(is_urgent=True)
        while isinstance(decision := await session.receive_decision(step.number), PivotAssignment):
            round_index, owned = len(rounds), _group_pivots(decision)
            rounds.append(owned)
            deal_rounds.append(DealRound(session, step, decision.late_positions, 2 * round_index + 1))
            received_deals.append(0)
            if session.position in owned:
                session.start_background_task(self._serve_as_owner(session, step, round_index, deal_rounds[-1]))
            session.send(
                step, 2 * round_index, ((owner, _select_rows(pivots, indexes)) for owner, indexes in owned.items())
            )
            session.inboxes[step.get_tag(2 * round_index + 1)].watch(functools.partial(record_deal, round_index))
        assert isinstance(decision, PivotDecision)

        dealt: dict[int, Array] = {}
        for round_index, owned in enumerate(rounds):
            owners = [owner for owner in owned if any(decision.rounds[pivot] == round_index for pivot in owned[owner])]
            parts = {owner: self._get_target_part(len(owned[owner])) for owner in owners}
            for owner, reader in (await deal_rounds[round_index].receive_shares(2 * round_index + 1, parts)).items():
                shares = reader.read().reshape(-1, self._target_size)
                for pivot, share in zip(owned[owner], shares, strict=True):
                    if decision.rounds[pivot] == round_index:
                        dealt[pivot] = share
        return [dealt[pivot] for pivot in range(len(pivots))]
