"""The exchange at the core of both conversions: values in one field become code coordinates in the other.

The values are cut into one slice per row of the conversion code B, and `B z = values` is solved on shares. Each
coordinate of `z` is known to one worker, its owner, who deals it in the target field. Free coordinates are dealt at
random with the pads; pivots are opened to owners that the arbiter picks. No worker owns two coordinates of an instance
of the code, and B has a distance above T over the source field, so any T coordinates are independent of the values.

Syndromes cannot catch an owner that deals a consistent sharing of a wrong value. Before it sends, an owner therefore
checks the coordinate against its source shares, translates it again, and checks that against its outgoing messages.
"""

import functools
import itertools
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from coded_kmeans.coding.conversion_code import ConversionCode
from coded_kmeans.coding.lagrange import get_code
from coded_kmeans.fields.field import Array, Field, split_rows
from coded_kmeans.fields.random import RandomStream
from coded_kmeans.mpc.conversion.pivot_agreement import NO_OWNER, PivotAssignment, PivotDecision, PivotReport, Roles
from coded_kmeans.mpc.primitives.opening import verify_shares
from coded_kmeans.mpc.runtime.codeword import receive_codeword
from coded_kmeans.mpc.runtime.cost import Hop
from coded_kmeans.mpc.runtime.dealing import Dealing, DealRound, Part, verify_polynomials
from coded_kmeans.mpc.runtime.messages import build_mask, encode_mask
from coded_kmeans.mpc.runtime.program import Sharing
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


class _CoordinateExchange:
    """Two operations: the local solution for the pivots, and their opening and dealing."""

    def __init__(self, values: Sharing, code: ConversionCode, direction: Direction) -> None:
        program, group = values.program, values.program.group
        if values.degree > direction.source_degree:
            raise ValueError(f"coordinates of degree {direction.source_degree} cannot mask degree {values.degree}")
        self._deal, self._code, self._direction = program.deal, code, direction
        self._source = get_code(values.field, group)
        self._roles = Roles(code.instance_count, len(code.pivots), len(code.free_coordinates))
        pivot_count = code.instance_count * len(code.pivots)
        unit_count = code.count_coordinate_units(len(values))
        self._source_size = unit_count * values.shape[1]
        self._target_size = unit_count * direction.target_unit_size
        has_secrets = direction.sample_secrets is not None
        self._source_part = Part(values.field, self._source_size, direction.source_degree, has_secrets)
        parts = [self._source_part, self._get_target_part(coordinate_count=1)]
        self._byte_count = code.instance_count * code.length * sum(part.byte_count for part in parts)
        self._free = program.deal.reserve_contribution(self._generate_free_coordinate, parts)

        pivots = values.derive(degree=direction.source_degree, shape=(pivot_count, self._source_size))
        program.add_operation(self._solve_pivots, [values], [pivots])
        # An owner's pivots share one message.
        most_pivots = -(-pivot_count // group.quorum)
        owner_fraction = pivot_count / most_pivots / group.size
        opening = Hop(owner_fraction * (group.size - 1), most_pivots * self._source_part.byte_count)
        receiver_count, message_bytes = self._get_target_part(most_pivots).list_hops(group)[0]
        shape = (
            code.length,
            direction.target_row_count,
            code.instance_count * self._target_size // direction.target_row_count,
        )
        self.coordinates = Sharing(program, direction.target_field, group.degree, shape)
        hops = [opening, Hop(owner_fraction * receiver_count, message_bytes)]
        program.add_operation(self._exchange_coordinates, [pivots], [self.coordinates], hops)

    def _get_target_part(self, coordinate_count: int) -> Part:
        degree = self._source.group.degree
        return Part(self._direction.target_field, coordinate_count * self._target_size, degree, has_secrets=True)

    def _translate(self, secrets: Array) -> Array:
        return self._direction.translate(secrets.reshape(len(secrets), -1, self._source_size)).reshape(len(secrets), -1)

    def _deal_translation(self, deal_round: DealRound, secrets: Array, verify_source: Callable[[], None]) -> Dealing:
        part = self._get_target_part(secrets.shape[1] // self._source_size)
        return deal_round.deal_translation(part, secrets, self._translate, verify_source)

    def _generate_free_coordinate(self, deal_round: DealRound) -> list[Dealing]:
        if sample_secrets := self._direction.sample_secrets:
            secrets = sample_secrets(self._source_size, RandomStream())
            source = deal_round.deal(self._source_part, secrets)
        else:
            source = deal_round.deal(self._source_part)
            secrets = self._source.decode(source.read_shares(source.seeded_positions), self._source_part.degree)
        return [source, self._deal_translation(deal_round, secrets, lambda: deal_round.verify(source, secrets))]

    async def _solve_pivots(self, session: Session, _: Step, values: Array) -> list[Array | None]:
        code, prepare_row = self._code, self._direction.prepare_row

        def solve() -> Array:
            free_sources = self._free.take_shares(SOURCE_PART)
            rows = split_rows(values, self._source_size, len(code.pivots) * code.instance_count)
            pivots = np.empty((code.instance_count, len(code.pivots), self._source_size), values.dtype)
            for instance in range(code.instance_count):
                free = [
                    free_sources[owner].read() for owner in self._roles.get_free_owners(self._deal.dealers, instance)
                ]
                prepared = list(itertools.starmap(prepare_row, enumerate(rows[instance :: code.instance_count])))
                pivots[instance] = code.solve(self._source.field, prepared, free)
            return pivots.reshape(-1, self._source_size)

        return [await session.channel.compute(solve, self._byte_count)]

    async def _serve_as_owner(self, session: Session, step: Step, round_index: int, deal_round: DealRound) -> None:
        degree = self._direction.source_degree
        codeword = await receive_codeword(session, step, 2 * round_index, self._source, degree)

        def deal_pivots() -> Dealing:
            secrets = codeword.evaluate()
            verify = functools.partial(verify_polynomials, session, self._source, degree, codeword.answers, secrets)
            return self._deal_translation(deal_round, secrets, verify)

        dealing = await session.channel.compute(deal_pivots, self._byte_count)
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

    async def _exchange_coordinates(self, session: Session, step: Step, source_pivots: Array) -> list[Array | None]:
        code, pivots = self._code, await self._exchange_pivots(session, step, source_pivots)

        def assemble_coordinates() -> Array:
            free_targets = self._free.take_shares(TARGET_PART)
            coordinates = np.empty(self.coordinates.shape, self.coordinates.field.dtype)
            by_instance = coordinates.reshape(*coordinates.shape[:2], code.instance_count, -1).swapaxes(1, 2)
            for instance in range(code.instance_count):
                owners = self._roles.get_free_owners(self._deal.dealers, instance)
                for index, owner in zip(code.free_coordinates, owners, strict=True):
                    by_instance[index, instance] = free_targets[owner].read().reshape(by_instance.shape[2:])
                for row, index in enumerate(code.pivots):
                    by_instance[index, instance] = pivots[instance * len(code.pivots) + row].reshape(
                        by_instance.shape[2:]
                    )
            return coordinates

        return [await session.channel.compute(assemble_coordinates, self._byte_count // 8)]


def exchange_coordinates(values: Sharing, code: ConversionCode, direction: Direction) -> Sharing:
    """Return degree-D coordinates[coordinate, target row, instance * :] in the target field, for values[unit, :].

    In the source field, `code` maps them to the values, arranged as (row, instance, :) and padded with zeros.
    `code` must have a distance above T over that field (leak), and `values` at most the direction's source degree.
    """
    coordinates = _CoordinateExchange(values, code, direction).coordinates
    verify_shares([coordinates])  # No receiver can check a dealing, and a wrong share would become a factor (leak).
    return coordinates
