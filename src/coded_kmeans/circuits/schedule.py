"""Compilation of a circuit into layers of row instructions, one layer per AND depth."""

from collections import Counter
from dataclasses import dataclass

import numpy as np

from coded_kmeans.circuits.builder import FIRST_INPUT, CircuitBuilder, Wire, Word
from coded_kmeans.fields.binary import MULTIPLY_GATE, ROTATE_GATE, XOR_GATE
from coded_kmeans.fields.field import Array


@dataclass(frozen=True)
class Layer:
    gates: Array
    """(opcode, destination, left, right) rows. They leave product `i` of the layer in row `product_start + i`."""
    destinations: Array
    """The rows that receive the products after their degree is reduced. Empty in the last layer."""


@dataclass(frozen=True)
class Circuit:
    """A program over the rows of one matrix: rows 0 and 1 are the constants, and the inputs follow."""

    input_count: int
    row_count: int
    product_start: int
    layers: tuple[Layer, ...]
    outputs: Array

    @property
    def depth(self) -> int:
        return len(self.layers) - 1


class _Scheduler:
    """Runs product gates as early and local gates as late as possible, and reuses the rows of dead wires."""

    def __init__(self, builder: CircuitBuilder, outputs: Word) -> None:
        self.builder = builder
        self.use_counts = Counter([*outputs, *range(FIRST_INPUT)])
        for wire in reversed(range(len(builder.depths))):
            if wire in self.use_counts:
                self.use_counts.update(builder.list_operands(wire))
        self.rows = {wire: wire for wire in range(builder.inputs.stop)}
        self.free_rows = [wire for wire in builder.inputs if wire not in self.use_counts]
        self.row_count = builder.inputs.stop
        self.gates: list[tuple[int, int, int, int]] = []

    def allocate_row(self) -> int:
        if self.free_rows:
            return self.free_rows.pop()
        self.row_count += 1
        return self.row_count - 1

    def compute_wire(self, target: Wire) -> None:
        stack = [target]
        while stack:
            wire = stack.pop()
            if wire in self.rows:
                continue
            rotation = self.builder.rotations.get(wire)
            left, right = (rotation[0], rotation[0]) if rotation else self.builder.xor_gates[wire]
            if left in self.rows and right in self.rows:
                operands = self.consume_wire(left), rotation[1] if rotation else self.consume_wire(right)
                self.rows[wire] = self.allocate_row()
                self.gates.append((ROTATE_GATE if rotation else XOR_GATE, self.rows[wire], *operands))
            else:
                stack += wire, right, left

    def consume_wire(self, wire: Wire) -> int:
        self.use_counts[wire] -= 1
        if not self.use_counts[wire]:
            self.free_rows.append(self.rows[wire])
        return self.rows[wire]

    def compute_product(self, wire: Wire, destination: int) -> None:
        for index, (left, right) in enumerate(self.builder.product_gates[wire]):
            self.compute_wire(left)
            self.compute_wire(right)
            operands = self.consume_wire(left), self.consume_wire(right)
            row = self.allocate_row() if index else destination
            self.gates.append((MULTIPLY_GATE, row, *operands))
            if index:
                self.gates.append((XOR_GATE, destination, destination, row))
                self.free_rows.append(row)


def compile_circuit(builder: CircuitBuilder, outputs: Word) -> Circuit:
    """Schedule the gates that `outputs` depend on."""
    scheduler = _Scheduler(builder, outputs)
    depth = max((builder.depths[wire] for wire in outputs), default=0)
    products: list[list[Wire]] = [[] for _ in range(depth + 1)]
    for wire in builder.product_gates:
        if wire in scheduler.use_counts:
            products[builder.depths[wire] - 1].append(wire)
    ready_outputs: list[list[Wire]] = [[] for _ in range(depth + 1)]
    for wire in outputs:
        ready_outputs[builder.depths[wire]].append(wire)

    layers = []
    for layer_outputs, layer_products in zip(ready_outputs, products, strict=True):
        scheduler.gates = []
        for wire in layer_outputs:
            scheduler.compute_wire(wire)
        for index, wire in enumerate(layer_products):
            scheduler.compute_product(wire, ~index)  # Negative until `product_start` is known.
        scheduler.rows |= {wire: scheduler.allocate_row() for wire in layer_products}
        destinations = np.array([scheduler.rows[wire] for wire in layer_products], np.intp)
        layers.append(Layer(np.array(scheduler.gates, np.int32).reshape(-1, 4), destinations))
    for layer in layers:
        is_product = layer.gates < 0
        layer.gates[is_product] = scheduler.row_count + ~layer.gates[is_product]
    return Circuit(
        input_count=len(builder.inputs),
        row_count=scheduler.row_count + max(map(len, products)),
        product_start=scheduler.row_count,
        layers=tuple(layers),
        outputs=np.array([scheduler.rows[wire] for wire in outputs], np.intp),
    )
