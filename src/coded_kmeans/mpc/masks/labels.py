"""Label masks: the conversion to F_p with its XOR network moved before the cutoff.

A label mask is a random bit `r`, shared in both fields. It is `B z` over F_2, and each coordinate of `z` comes from
another dealer, so it is uniform even given T coordinates (leak). To convert `b`, the group opens `m = b + r`, owners
deal `m` in F_p, and `b = (m - r)**2`. As `m` may be public, any worker can own any part of it.
"""

import numpy as np

from coded_kmeans.coding.conversion_code import get_conversion_code
from coded_kmeans.coding.group import LANE_COUNT
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.field import Array
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.mpc.conversion.owners import SOURCE_PART, TARGET_PART, CoordinateDealer, PivotExchange
from coded_kmeans.mpc.conversion.pivot_agreement import Roles
from coded_kmeans.mpc.conversion.to_prime import add_coordinate_bits, create_prime_direction
from coded_kmeans.mpc.primitives.opening import verify_shares
from coded_kmeans.mpc.primitives.reshare import reshare
from coded_kmeans.mpc.runtime.program import Program, Sharing, compute, concatenate, pad_rows
from coded_kmeans.mpc.runtime.session import Session, Step


class _RandomCoordinates(CoordinateDealer):
    def __init__(self, program: Program, coordinate_count: int, unit_count: int) -> None:
        group = program.group
        super().__init__(program, BINARY_FIELD, create_prime_direction(group), unit_count, 1)
        self._contribution = program.deal.reserve_contribution(self._generate_free_coordinate, self._parts)
        self.binary = Sharing(program, BINARY_FIELD, group.degree, (coordinate_count, unit_count))
        self.prime = Sharing(program, PRIME_FIELD, group.degree, (coordinate_count, unit_count * LANE_COUNT))
        program.add_operation(self._collect_shares, [], [self.binary, self.prime])

    async def _collect_shares(self, session: Session, _: Step) -> list[Array | None]:
        def collect() -> list[Array | None]:
            parts = map(self._contribution.take_shares, (SOURCE_PART, TARGET_PART))
            dealers = self._deal.dealers[: len(self.binary)]
            return [np.stack([readers[dealer].read() for dealer in dealers]) for readers in parts]

        return await session.channel.compute(collect, self._byte_count)


def prepare_label_masks(program: Program, unit_count: int) -> tuple[Sharing, Sharing]:
    """Return random embedded bits[unit], and the same bits[unit * lane] in F_p. Both are checked, and have degree D."""
    code = get_conversion_code(program.group, is_prime=False)
    coordinates = _RandomCoordinates(program, code.length, -(-unit_count // len(code.pivots)))
    binary = compute(
        lambda shares: code.multiply(BINARY_FIELD, list(shares)).ravel()[:unit_count],
        coordinates.binary,
        shape=(unit_count,),
    )
    verify_shares([binary])
    verify_shares([coordinates.prime])  # A wrong share would become a factor (leak).
    prime = add_coordinate_bits(code, coordinates.prime).reshape(-1)[: unit_count * LANE_COUNT]
    verify_shares([prime])
    return binary, prime


class _BitOpening(PivotExchange):
    """Opens masked[unit] in at most Q parts, which their owners deal as `dealt`[unit * lane]."""

    def __init__(self, masked: Sharing) -> None:
        group = masked.program.group
        parts = pad_rows(masked, -(-len(masked) // group.quorum))
        super().__init__(masked.program, BINARY_FIELD, create_prime_direction(group), parts.shape[1], 1)
        self._roles = Roles(len(parts), 1, 0)
        self.dealt = concatenate(self._add_exchange(parts))[: len(masked) * LANE_COUNT]


def convert_with_label_masks(bits: Sharing, binary_masks: Sharing, prime_masks: Sharing) -> Sharing:
    """As `convert_to_prime`. The flat masks are those of `prepare_label_masks`, and serve nothing else (leak)."""
    if len(binary_masks) < bits.size:
        raise ValueError(f"{len(binary_masks)} units of label masks cannot hide {bits.size} units")
    bits.program.stage = "convert to prime"
    differences = (
        _BitOpening(bits.reshape(-1) + binary_masks[: bits.size]).dealt - prime_masks[: bits.size * LANE_COUNT]
    )
    verify_shares([differences])  # A wrong dealt or stored share would become a factor (leak).
    return reshare(differences * differences).reshape(*bits.shape[:-1], -1)
