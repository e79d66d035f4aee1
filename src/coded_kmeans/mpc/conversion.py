"""Conversions between F_p shares of integers and GF(2**8) shares of their bits."""

import functools
from collections import defaultdict

import numpy as np

from coded_kmeans.circuits.library import build_conversion_circuit
from coded_kmeans.coding.conversion_code import ConversionCode
from coded_kmeans.coding.group import LANE_COUNT
from coded_kmeans.coding.rmfe import EMBED, extract_lanes
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.field import Array
from coded_kmeans.fields.prime import PRIME_BITS, PRIME_FIELD, pack_lanes
from coded_kmeans.fields.random import RandomStream
from coded_kmeans.mpc.coordinates import CoordinateExchange, Direction
from coded_kmeans.mpc.evaluator import CircuitEvaluation
from coded_kmeans.mpc.preprocessing import Preprocessing
from coded_kmeans.mpc.reshare import Reshare
from coded_kmeans.mpc.runtime.session import Session


class BinaryConversion:
    """Converts shares[unit, lane] of degree below Q, with values below `2**bit_count - 1`, to shares[bit, unit].

    The value is moved to the top of the field element as `(s + 1) * 2**(61 - w) - 1`. Owners deal only the top `w + g`
    bits of a coordinate. Truncation and reduction modulo p lower a sum of 2**g coordinates by less than 2**g units of
    the lowest dealt bit, which the g guard bits, all ones, absorb.
    """

    def __init__(self, preprocessing: Preprocessing, unit_count: int, bit_count: int) -> None:
        group = preprocessing.group
        self._unit_count, self._bit_count = unit_count, bit_count
        self._total_bits = total_bits = bit_count + group.guard_bits

        def translate(values: Array) -> Array:
            nibbles = pack_lanes(values.reshape(*values.shape[:2], -1, LANE_COUNT), PRIME_BITS - total_bits, total_bits)
            return BINARY_FIELD.apply_linear_map(EMBED, nibbles)

        direction = Direction(PRIME_FIELD, group.product_degree, LANE_COUNT, BINARY_FIELD, total_bits, None, translate)
        self._exchange = exchange = CoordinateExchange(preprocessing, direction, unit_count)
        width = exchange.code.rotation_count * exchange.coordinate_units
        self._adders = CircuitEvaluation(preprocessing, build_conversion_circuit(group, bit_count), width)

    def _scale_values(self, shares: Array) -> Array:
        scale = 1 << PRIME_BITS - self._bit_count
        return PRIME_FIELD.add(PRIME_FIELD.multiply(shares, scale), scale - 1)

    async def _exchange_coordinates(self, session: Session, pivots: Array) -> Array:
        coordinates = await self._exchange.exchange_coordinates(session, pivots)
        session.enter_stage("adders")
        return coordinates.reshape(*coordinates.shape[:2], self._total_bits, -1).swapaxes(1, 2)

    async def run(self, session: Session, shares: Array) -> Array:
        session.enter_stage("open to binary")
        # Each assignment releases the previous array.
        shares = await session.channel.compute(functools.partial(self._scale_values, shares), shares.nbytes)
        shares = await self._exchange.solve_pivots(session, shares)
        sums = await self._adders.run(session, await self._exchange_coordinates(session, shares))
        bits = sums.reshape(len(self._exchange.code.pivots), self._bit_count, -1).swapaxes(0, 1)
        return await session.channel.compute(lambda: bits.reshape(len(bits), -1)[:, : self._unit_count], bits.nbytes)


@functools.cache
def _schedule_additions(code: ConversionCode) -> tuple[list[Array], list[int]]:
    """Return the (sum, left, right) term indexes of each level of B's addition network, and the output terms."""
    depths = [0] * code.length
    levels = defaultdict(list)

    def add_terms(left: int, right: int) -> int:
        depths.append(max(depths[left], depths[right]) + 1)
        levels[depths[-1]].append((len(depths) - 1, left, right))
        return len(depths) - 1

    outputs = code.apply(range(code.length), add_terms)
    return [np.array(levels[depth]).T for depth in sorted(levels)], outputs


class PrimeConversion:
    """Converts GF(2**8) shares[unit] of degree D to F_p shares[unit, lane] of the bits. Each XOR costs one product."""

    def __init__(self, preprocessing: Preprocessing, unit_count: int) -> None:
        group = preprocessing.group
        self._unit_count = unit_count

        def sample_secrets(count: int, stream: RandomStream) -> Array:
            return BINARY_FIELD.apply_linear_map(EMBED, BINARY_FIELD.sample(stream, group.slot_count, count))

        def translate(embedded: Array) -> Array:
            return extract_lanes(embedded).astype(np.uint64)

        direction = Direction(BINARY_FIELD, group.degree, 1, PRIME_FIELD, LANE_COUNT, sample_secrets, translate)
        self._exchange = exchange = CoordinateExchange(preprocessing, direction, unit_count)
        self._levels, self._outputs = _schedule_additions(exchange.code)
        self._width = exchange.code.rotation_count * exchange.coordinate_units * LANE_COUNT
        self._reshares = [Reshare(preprocessing, PRIME_FIELD, level.shape[1] * self._width) for level in self._levels]

    async def run(self, session: Session, shares: Array) -> Array:
        session.enter_stage("convert to prime")
        length = self._exchange.code.length
        terms = np.empty((length + sum(level.shape[1] for level in self._levels), self._width), np.uint64)
        pivots = await self._exchange.solve_pivots(session, shares)
        terms[:length] = (await self._exchange.exchange_coordinates(session, pivots)).reshape(length, -1)

        def compute_xors(level: Array) -> Array:
            differences = PRIME_FIELD.subtract(terms[level[1]], terms[level[2]])
            return PRIME_FIELD.multiply(differences, differences)

        for level, reshare in zip(self._levels, self._reshares, strict=True):
            xors = await session.channel.compute(functools.partial(compute_xors, level), level.shape[1] * self._width)
            terms[level[0]] = await reshare.run(session, xors)
        return terms[self._outputs].reshape(-1, LANE_COUNT)[: self._unit_count]
