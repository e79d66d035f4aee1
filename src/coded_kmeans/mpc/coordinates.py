"""The exchange at the core of both conversions: values in one field become code coordinates in the other.

The values are cut into one slice per row of the conversion code B, and `B z = values` is solved on shares. Each
coordinate of `z` is known to one worker, its owner, who deals it in the target field. Free coordinates are dealt at
random with the pads; pivots are opened to owners that the arbiter picks. No worker owns two coordinates of a rotation.
"""

import functools
from collections import defaultdict
from collections.abc import Callable, Sequence
from dataclasses import dataclass

import numpy as np

from coded_kmeans.coding.conversion_code import get_conversion_code
from coded_kmeans.coding.lagrange import get_code
from coded_kmeans.fields.field import Array, Field, split_rows
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.fields.random import RandomStream
from coded_kmeans.mpc.dealing import Dealing, DealRound, Part, ShareReader
from coded_kmeans.mpc.preprocessing import Preprocessing
from coded_kmeans.mpc.runtime.messages import (
    NO_OWNER,
    PivotAssignment,
    PivotDecision,
    PivotReport,
    build_mask,
    encode_mask,
)
from coded_kmeans.mpc.runtime.session import Session, Step


@dataclass(frozen=True)
class Direction:
    """What distinguishes the two conversions. A unit is one GF(2**8) polynomial's worth of values."""

    source_field: Field
    source_degree: int
    source_unit_size: int
    target_field: Field
    target_unit_size: int
    sample_secrets: Callable[[int, RandomStream], Array] | None
    """Returns secrets[slot, :] of a random free coordinate. None: its polynomials are uniform."""
    translate: Callable[[Array], Array]
    """Maps source secrets[slot, coordinate, :] to target secrets[slot, coordinate, :]."""


def _group_pivots(assignment: PivotAssignment) -> dict[int, list[int]]:
    """Return the pivots of each owner, in the order in which its messages carry them."""
    pivots = defaultdict(list)
    for pivot, owner in enumerate(assignment.owners):
        if owner != NO_OWNER:
            pivots[owner].append(pivot)
    return dict(pivots)


def _select_rows(matrix: Array, indexes: list[int]) -> Array:
    return matrix[indexes[0]] if len(indexes) == 1 else matrix[indexes]


class CoordinateExchange:
    def __init__(self, preprocessing: Preprocessing, direction: Direction, unit_count: int) -> None:
        group = preprocessing.group
        self._preprocessing, self._direction = preprocessing, direction
        self._source, self._target = get_code(direction.source_field, group), get_code(direction.target_field, group)
        self._is_prime = direction.source_field is PRIME_FIELD
        self.code = code = get_conversion_code(group, self._is_prime)
        pivot_count = code.rotation_count * len(code.pivots)
        self.coordinate_units = -(-unit_count // pivot_count)
        self._source_size = self.coordinate_units * direction.source_unit_size
        self._target_size = self.coordinate_units * direction.target_unit_size
        seed_count = group.privacy_threshold if direction.sample_secrets else direction.source_degree + 1
        self._source_part = Part(direction.source_field, self._source_size, seed_count)
        parts = [self._source_part, self._get_target_part(coordinate_count=1)]
        part_bytes = [part.byte_count for part in parts]
        self._byte_count = code.rotation_count * code.length * sum(part_bytes)
        self._step_index = preprocessing.reserve_step()
        self._free = preprocessing.reserve_contribution(self._generate_free_coordinate, parts)
        self._free_targets: dict[int, ShareReader] = {}
        most_pivots = -(-pivot_count // group.quorum)
        for receiver_count, message_bytes in zip(
            (group.size, group.size - group.privacy_threshold), part_bytes, strict=True
        ):
            preprocessing.record_messages(
                receiver_count / group.size * pivot_count / most_pivots, most_pivots * message_bytes
            )

    def _get_target_part(self, coordinate_count: int) -> Part:
        return Part(self._target.field, coordinate_count * self._target_size, self._target.group.privacy_threshold)

    def _deal_in_target_field(self, deal_round: DealRound, secrets: Array) -> Dealing:
        coordinates = secrets.reshape(len(secrets), -1, self._source_size)
        translated = self._direction.translate(coordinates).reshape(len(secrets), -1)
        return deal_round.deal(self._target, self._get_target_part(coordinates.shape[1]), translated)

    def _generate_free_coordinate(self, deal_round: DealRound) -> list[Dealing]:
        sample_secrets = self._direction.sample_secrets
        secrets = sample_secrets(self._source_size, RandomStream()) if sample_secrets else None
        source = deal_round.deal(self._source, self._source_part, secrets)
        if secrets is None:
            secrets = self._source.decode(source.shares, self._direction.source_degree)
        return [source, self._deal_in_target_field(deal_round, secrets)]

    async def solve_pivots(self, session: Session, values: Array) -> Array:
        """Return source shares[rotation * row, :] of the pivots, to be passed to `exchange_coordinates`."""
        code, field, size = self.code, self._source.field, self._source_size

        def solve() -> Array:
            free_sources, self._free_targets = self._free.take_shares()
            rows = split_rows(values, size, len(code.pivots) * code.rotation_count)
            solver = (code.solver % field.characteristic).astype(field.dtype)
            pivots = np.empty((code.rotation_count, len(code.pivots), size), field.dtype)
            for rotation in range(code.rotation_count):
                free = [
                    free_sources[owner].read() for owner in code.get_free_owners(self._preprocessing.dealers, rotation)
                ]
                pivots[rotation] = field.matmul(solver, rows[rotation :: code.rotation_count] + free)
            return pivots.reshape(-1, size)

        return await session.channel.compute(solve, self._byte_count)

    async def _serve_as_owner(self, session: Session, step: Step, round_index: int, deal_round: DealRound) -> None:
        degree = self._direction.source_degree
        shares = await session.receive_codeword(step, 2 * round_index, self._source, degree)

        def deal_pivots() -> Sequence[Array]:
            return self._deal_in_target_field(deal_round, self._source.decode(shares, degree)).messages

        session.send(step, 2 * round_index + 1, enumerate(await session.channel.compute(deal_pivots, self._byte_count)))

    async def _exchange_pivots(self, session: Session, pivots: Array) -> list[Array]:
        """Open `pivots` to their owners, round by round, and return the agreed target shares of each."""
        step = session.begin_step(self._step_index)
        rounds: list[dict[int, list[int]]] = []
        deal_rounds: list[DealRound] = []
        heard: list[int] = []
        missing = build_mask(range(len(pivots)))

        def report_heard(is_urgent: bool) -> None:
            session.channel.report(
                PivotReport(self._step_index, self._is_prime, tuple(map(encode_mask, heard))), is_urgent
            )

        def record_deal(round_index: int, owner: int) -> None:
            nonlocal missing
            heard[round_index] |= 1 << owner
            missing &= ~build_mask(rounds[round_index][owner])
            report_heard(is_urgent=not missing)

        report_heard(is_urgent=True)
        while isinstance(decision := await session.receive_decision(self._step_index), PivotAssignment):
            round_index, owned = len(rounds), _group_pivots(decision)
            rounds.append(owned)
            deal_rounds.append(DealRound(session, step, decision.late_positions, 2 * round_index + 1))
            heard.append(0)
            if session.position in owned:
                session.start_duty(self._serve_as_owner(session, step, round_index, deal_rounds[-1]))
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

    async def exchange_coordinates(self, session: Session, source_pivots: Array) -> Array:
        """Return target shares[coordinate, rotation, :]. B times them is the values as (row, rotation, :)."""
        code, dtype = self.code, self._target.field.dtype
        pivots = await self._exchange_pivots(session, source_pivots)
        free_targets, self._free_targets = self._free_targets, {}

        def assemble_coordinates() -> Array:
            coordinates = np.empty((code.length, code.rotation_count, self._target_size), dtype)
            for rotation in range(code.rotation_count):
                owners = code.get_free_owners(self._preprocessing.dealers, rotation)
                for index, owner in zip(code.free_coordinates, owners, strict=True):
                    coordinates[index, rotation] = free_targets[owner].read()
                for row, index in enumerate(code.pivots):
                    coordinates[index, rotation] = pivots[rotation * len(code.pivots) + row]
            return coordinates

        return await session.channel.compute(assemble_coordinates, self._byte_count // 8)
