"""Construction of Boolean circuits. Gates on constants are folded away."""

from array import array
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
    Gates are stored in flat arrays: as Python objects, a million would take most of a small memory budget.
    """

    def __init__(self, input_count: int) -> None:
        self.inputs = range(FIRST_INPUT, FIRST_INPUT + input_count)
        self.depths = array("i", [0]) * self.inputs.stop
        """The number of product gates on the longest path to each wire."""
        self.rotation_delays: dict[Wire, int] = {}
        self.product_wires = array("i")
        self._operands = array("i")
        self._operand_starts = array("i", [0]) * (self.inputs.stop + 1)

    def _add_gate(self, operands: Sequence[Wire], is_product: bool = False) -> Wire:
        self._operands.extend(operands)
        self._operand_starts.append(len(self._operands))
        self.depths.append(is_product + max(map(self.depths.__getitem__, operands)))
        return len(self.depths) - 1

    def split_inputs(self, bit_count: int) -> list[Word]:
        return [self.inputs[start : start + bit_count] for start in range(0, len(self.inputs), bit_count)]

    def add_xor(self, left: Wire, right: Wire) -> Wire:
        if left == right:
            return ZERO
        if left == ZERO or right == ZERO:
            return left + right
        return self._add_gate((left, right))

    def add_rotation(self, wire: Wire, delay: int) -> Wire:
        """Return `wire` delayed by `delay` units within each ROTATION_PERIOD. A unit is inverted when it wraps."""
        if not (delay := delay % (2 * ROTATION_PERIOD)):
            return wire
        self.rotation_delays[len(self.depths)] = delay
        return self._add_gate((wire,))

    def list_operands(self, wire: Wire) -> Sequence[Wire]:
        """Those of a product gate are its pairs, laid end to end."""
        return self._operands[self._operand_starts[wire] : self._operand_starts[wire + 1]]

    def add_not(self, wire: Wire) -> Wire:
        return self.add_xor(wire, ONE)

    def add_and(self, left: Wire, right: Wire) -> Wire:
        return self.add_products([(left, right)])

    def add_products(self, pairs: Iterable[tuple[Wire, Wire]]) -> Wire:
        """Return the XOR of the ANDs of `pairs`."""
        result, products = ZERO, list[Wire]()
        for left, right in pairs:
            if min(left, right) == ONE:
                result = self.add_xor(result, max(left, right))
            elif min(left, right) != ZERO:
                products += left, right
        if not products:
            return result
        self.product_wires.append(self._add_gate(products, is_product=True))
        return self.add_xor(result, self.product_wires[-1])
