"""Conversions of a lockstep program under masks, which it computes together at its start (journal/start-latency.md).

A direct conversion waits for its own owners, agreements and adders. A program whose time is its hop count instead runs
the adders of all conversions at once, on random coordinates. Each conversion then opens its masked input.

| Mask | Source field | Target field | The group opens |
|---|---|---|---|
| Value | `r = B z`, uniform in F_p | The top `w + 1` bits of `r` | `s * 2**(61 - w) + r` |
| Bit | `r = B z`, an embedded bit | `r` in F_p | `x + r` |
| Power | `r`, the slot sum of a uniform polynomial | The powers of `r` in F_p | `L c + r`, for a small integer `c` |

B has a distance above T, so `r` is uniform even given T coordinates (leak). Each mask serves one conversion (leak).
Truncation and reduction modulo p make the mask's word lower than `r` by less than twice its lowest bit, so one guard
bit absorbs the error.
"""

import functools
from collections.abc import Callable
from dataclasses import replace
from typing import NamedTuple, TypeVar

import numpy as np

from coded_kmeans.circuits.masked_subtraction import build_masked_subtraction_circuit
from coded_kmeans.coding.conversion_code import ConversionCode, get_conversion_code
from coded_kmeans.coding.group import LANE_COUNT
from coded_kmeans.coding.rmfe import ONES
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.field import Array, Field
from coded_kmeans.fields.prime import PRIME, PRIME_BITS, PRIME_FIELD
from coded_kmeans.mpc.conversion.owners import MAXIMUM_DEALING_BYTES, Direction
from coded_kmeans.mpc.conversion.shallow_adders import add_coordinates
from coded_kmeans.mpc.conversion.to_binary import create_binary_direction
from coded_kmeans.mpc.conversion.to_prime import add_coordinate_bits, create_prime_direction
from coded_kmeans.mpc.masks.coordinates import MaskCoordinates, SourceShares
from coded_kmeans.mpc.primitives.evaluator import evaluate_circuit, reembed_slots
from coded_kmeans.mpc.primitives.exchanges import schedule_exchanges
from coded_kmeans.mpc.primitives.reshare import get_slot_sum, reshare, reshare_slot_sum
from coded_kmeans.mpc.primitives.slot_opening import encode_slots, open_slots
from coded_kmeans.mpc.primitives.sources import sample_polynomials
from coded_kmeans.mpc.runtime.cost import HOP_PRICE_BYTES
from coded_kmeans.mpc.runtime.program import Program, Sharing, compute, concatenate, rearrange

Result = TypeVar("Result")

SAVED_HOP_COUNT = 16
"""About what a mask saves a conversion in a small group. A conversion whose mask would cost more traffic is direct."""


class MaskSizes(NamedTuple):
    value_unit_count: int = 0
    bit_count: int = 0
    """Of the widest values."""
    bit_unit_count: int = 0
    power_mask_count: int = 0
    exponent: int = 0
    """The highest of any power mask."""


def _deal_coordinates(
    program: Program, field: Field, direction: Direction, code: ConversionCode, unit_count: int, unit_size: int
) -> tuple[Sharing, Sharing]:
    """Return at least `unit_count` masks[unit, :] in `field`, and their coordinates[coordinate, target row, :]."""
    width = -(-unit_count // len(code.pivots))
    dealing_bytes = program.group.size * width * direction.target_unit_size * direction.target_field.dtype.itemsize
    tile_count = -(-dealing_bytes // MAXIMUM_DEALING_BYTES)
    width = -(-width // tile_count)
    masks = Sharing(program, field, program.group.degree, (len(code.pivots) * tile_count * width, unit_size))

    def multiply_coordinates(tiles: list[list[SourceShares]]) -> list[Array]:
        shares = [[reader.read(width * unit_size) for reader, _ in sources] for sources in tiles]
        return [code.multiply(field, list(np.concatenate(shares, axis=1))).reshape(masks.shape)]

    def join_tiles(coordinates: Array) -> Array:
        return np.concatenate(coordinates.reshape(tile_count, code.length, direction.target_row_count, -1), axis=-1)

    program.stage = "coordinates"
    dealer = MaskCoordinates(program, field, direction, code, tile_count, width, unit_size)
    return masks, rearrange(join_tiles, dealer.collect_shares([masks], multiply_coordinates))


def compute_value_masks(program: Program, unit_count: int, bit_count: int) -> tuple[Sharing, Sharing]:
    """Return masks[unit, lane] for values of up to `bit_count` bits, and their top bits[bit, unit], lowest first."""
    group, code, word_bits = program.group, get_conversion_code(program.group, is_prime=True), bit_count + 1
    direction = replace(create_binary_direction(group, word_bits + group.guard_bits), source_degree=group.degree)
    masks, coordinates = _deal_coordinates(program, PRIME_FIELD, direction, code, unit_count, LANE_COUNT)
    program.stage = "adders"
    return masks, add_coordinates(code, coordinates, 0, evaluate_circuit)


def compute_bit_masks(program: Program, unit_count: int) -> tuple[Sharing, Sharing]:
    """Return embedded masks[unit], and the same bits[unit, lane] in F_p."""
    code, direction = get_conversion_code(program.group, is_prime=False), create_prime_direction(program.group)
    masks, coordinates = _deal_coordinates(program, BINARY_FIELD, direction, code, unit_count, 1)
    program.stage = "label masks"
    return masks[:, 0], add_coordinate_bits(code, coordinates[:, 0]).reshape(-1, LANE_COUNT)


def compute_power_masks(program: Program, count: int, exponent: int) -> tuple[Sharing, Sharing]:
    """Return uniform masks[index], and in all slots the powers[power, index] of their slot sums, from the first."""
    program.stage = "powers"
    masks = sample_polynomials(program, PRIME_FIELD, count)
    powers = reshare_slot_sum(masks)[None]
    while len(powers) < exponent:
        powers = concatenate([powers, reshare(powers[: exponent - len(powers)] * powers[-1])])
    return masks, powers


def _expand_zero_test(limit: int, opened: Array) -> Array:
    """Return coefficients[power, index] of the product over j from 1 to `limit` of `1 - (opened - r) / (j L)` in r."""
    coefficients = np.zeros((limit + 1, opened.shape[1]), np.uint64)
    coefficients[0] = 1
    for root in range(len(opened), (limit + 1) * len(opened), len(opened)):
        products = PRIME_FIELD.multiply(coefficients, PRIME_FIELD.subtract(root, opened[0]))
        coefficients = PRIME_FIELD.multiply(
            PRIME_FIELD.add(products, np.roll(coefficients, 1, 0)), pow(root, -1, PRIME)
        )
    return coefficients


class MaskPool:
    """The masks of one program. With `sizes` of None it only counts them, and its program must not run."""

    def __init__(self, program: Program, sizes: MaskSizes | None) -> None:
        self._program, self.used = program, MaskSizes()
        self._value_masks = self._bit_masks = self._power_masks = None
        if sizes and sizes.value_unit_count:
            self._value_masks = compute_value_masks(program, sizes.value_unit_count, sizes.bit_count)
        if sizes and sizes.bit_unit_count:
            self._bit_masks = compute_bit_masks(program, sizes.bit_unit_count)
        if sizes and sizes.power_mask_count:
            self._power_masks = compute_power_masks(program, sizes.power_mask_count, sizes.exponent)

    def covers_values(self, unit_count: int, bit_count: int) -> bool:
        """Return whether `decompose_units` is possible, and worth its opening and about `2 bit_count` gates."""
        group = self._program.group
        unit_bytes = group.slot_count * LANE_COUNT * PRIME_FIELD.dtype.itemsize + 4 * bit_count
        byte_count = unit_count * unit_bytes * group.size / group.stripe_count
        return bit_count + 1 + group.guard_bits <= PRIME_BITS and byte_count <= SAVED_HOP_COUNT * HOP_PRICE_BYTES

    def _create_placeholder(self, field: Field, *shape: int) -> Sharing:
        return Sharing(self._program, field, self._program.group.degree, shape)

    def _take_value_masks(self, count: int, bit_count: int) -> tuple[Sharing, Sharing]:
        start = self.used.value_unit_count
        self.used = self.used._replace(value_unit_count=start + count, bit_count=max(self.used.bit_count, bit_count))
        if not self._value_masks:
            masks = self._create_placeholder(PRIME_FIELD, count, LANE_COUNT)
            return masks, self._create_placeholder(BINARY_FIELD, bit_count + 1, count)
        masks, bits = self._value_masks
        return masks[start : start + count], bits[-bit_count - 1 :, start : start + count]

    def _take_bit_masks(self, count: int) -> tuple[Sharing, Sharing]:
        start = self.used.bit_unit_count
        self.used = self.used._replace(bit_unit_count=start + count)
        if not self._bit_masks:
            return self._create_placeholder(BINARY_FIELD, count), self._create_placeholder(
                PRIME_FIELD, count, LANE_COUNT
            )
        return self._bit_masks[0][start : start + count], self._bit_masks[1][start : start + count]

    def _take_power_masks(self, count: int, exponent: int) -> tuple[Sharing, Sharing]:
        start = self.used.power_mask_count
        self.used = self.used._replace(power_mask_count=start + count, exponent=max(self.used.exponent, exponent))
        if not self._power_masks:
            return self._create_placeholder(PRIME_FIELD, count), self._create_placeholder(PRIME_FIELD, exponent, count)
        masks, powers = self._power_masks
        return masks[start : start + count], powers[:exponent, start : start + count]

    def find_zeros(self, values: Sharing, limit: int) -> Sharing:
        """Return a degree-D sharing that is 1 where the flat `values` are 0, and 0 where they are 1 to `limit`.

        The values must be equal in all slots. Only the sum of the slots is opened, which the mask makes uniform (leak).
        """
        masks, powers = self._take_power_masks(len(values), limit)
        self._program.stage = "zero test"
        opened = open_slots(values + masks, get_slot_sum(PRIME_FIELD))
        coefficients = compute(functools.partial(_expand_zero_test, limit), opened, shape=(limit + 1, len(values)))
        return (coefficients[1:] * powers).sum(axis=0) + coefficients[0]

    def decompose_units(self, values: Sharing, bit_count: int, first_bit: int) -> Sharing:
        """Return products[bit, unit] for the bits from `first_bit` up of values[unit, lane], below `2**bit_count`.

        `reembed_slots` maps the products to embedded bits.
        """
        program, (masks, mask_bits) = self._program, self._take_value_masks(len(values), bit_count)
        program.stage = "open to binary"
        slots, direction = (
            open_slots(values * (1 << PRIME_BITS - bit_count) + masks),
            create_binary_direction(program.group, bit_count + 1),
        )
        masked_bits = encode_slots(
            slots, lambda each: direction.translate(each[:, None]), BINARY_FIELD, *mask_bits.shape
        )
        circuit, program.stage = build_masked_subtraction_circuit(bit_count, first_bit), "subtraction"
        terms = evaluate_circuit(circuit, concatenate([masked_bits, mask_bits])).reshape(-1, 3, len(values))
        return terms[:, 0] * ONES + terms[:, 1] * terms[:, 2]

    def convert_products(self, products: Sharing) -> Sharing:
        """Return F_p bits[..., unit * lane], as products again, for products[..., unit] of embedded bits."""
        program, (masks, prime_masks) = self._program, self._take_bit_masks(products.size)
        program.stage = "convert to prime"
        slots = open_slots(products.reshape(-1) + masks * ONES, reembed_slots)
        masked = encode_slots(slots, create_prime_direction(program.group).translate, PRIME_FIELD, *prime_masks.shape)
        differences = masked - prime_masks
        return (differences * differences).reshape(*products.shape[:-1], -1)


_pools: dict[Program, MaskPool] = {}
get_mask_pool: Callable[[Program], MaskPool | None] = _pools.get
"""Returns the pool of a program while `add_with_masks` builds it."""


def _add_with_pool(
    program: Program, sizes: MaskSizes | None, add_operations: Callable[[Program], Result]
) -> tuple[Result, MaskSizes]:
    stage = program.stage
    program.defers_exchanges = True
    _pools[program], program.stage = MaskPool(program, sizes), stage
    try:
        return add_operations(program), _pools[program].used
    finally:
        del _pools[program]


def add_with_masks(program: Program, add_operations: Callable[[Program], Result]) -> Result:
    """Return `add_operations(program)`, after the masks of its conversions. A first call on a copy counts them.

    Independent reshares and openings share their hops. A group without surplus answers cannot check an opening, and
    gets neither.
    """
    if program.verifies_products:
        return add_operations(program)
    _, sizes = _add_with_pool(Program(program.group), None, add_operations)
    result, _ = _add_with_pool(program, sizes, add_operations)
    schedule_exchanges(program)
    return result
