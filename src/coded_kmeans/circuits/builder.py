"""Construction of Boolean circuits. Gates on constants are folded away."""

from collections.abc import Iterable, Sequence
from typing import TypeAlias

from coded_kmeans.fields.binary import ROTATION_PERIOD

Wire: TypeAlias = int
Word: TypeAlias = Sequence[Wire]
"""An unsigned integer, least significant bit first."""

ZERO, ONE = 0, 1
FIRST_INPUT = 2


class CircuitBuilder:
    """A wire is a constant, an input, the XOR of two wires, a rotation, or a product gate: an XOR of ANDs.

    XOR and rotation are local. A product gate costs one reshared value, however many ANDs it sums.
    """

    def __init__(self, input_count: int) -> None:
        self.inputs = range(FIRST_INPUT, FIRST_INPUT + input_count)
        self.depths = [0] * self.inputs.stop
        """The number of product gates on the longest path to each wire."""
        self.xor_gates: dict[Wire, tuple[Wire, Wire]] = {}
        self.rotations: dict[Wire, tuple[Wire, int]] = {}
        self.product_gates: dict[Wire, list[tuple[Wire, Wire]]] = {}

    def split_inputs(self, bit_count: int) -> list[Word]:
        return [self.inputs[start : start + bit_count] for start in range(0, len(self.inputs), bit_count)]

    def add_xor(self, left: Wire, right: Wire) -> Wire:
        if left == right:
            return ZERO
        if left == ZERO or right == ZERO:
            return left + right
        self.xor_gates[len(self.depths)] = left, right
        self.depths.append(max(self.depths[left], self.depths[right]))
        return len(self.depths) - 1

    def add_rotation(self, wire: Wire, delay: int) -> Wire:
        """Return `wire` delayed by `delay` units within each ROTATION_PERIOD. A unit is inverted when it wraps."""
        if not (delay := delay % (2 * ROTATION_PERIOD)):
            return wire
        self.rotations[len(self.depths)] = wire, delay
        self.depths.append(self.depths[wire])
        return len(self.depths) - 1

    def list_operands(self, wire: Wire) -> Sequence[Wire]:
        if wire in self.rotations:
            return self.rotations[wire][:1]
        return self.xor_gates.get(wire) or sum(self.product_gates.get(wire, ()), ())

    def add_not(self, wire: Wire) -> Wire:
        return self.add_xor(wire, ONE)

    def add_and(self, left: Wire, right: Wire) -> Wire:
        return self.add_products([(left, right)])

    def add_products(self, pairs: Iterable[tuple[Wire, Wire]]) -> Wire:
        """Return the XOR of the ANDs of `pairs`."""
        result, products = ZERO, []
        for left, right in pairs:
            if min(left, right) == ONE:
                result = self.add_xor(result, max(left, right))
            elif min(left, right) != ZERO:
                products.append((left, right))
        if not products:
            return result
        self.product_gates[len(self.depths)] = products
        self.depths.append(1 + max(self.depths[wire] for pair in products for wire in pair))
        return self.add_xor(result, len(self.depths) - 1)
