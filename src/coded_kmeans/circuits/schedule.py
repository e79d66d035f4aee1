"""Compilation of a circuit into layers of row instructions, one layer per AND depth."""

from collections import Counter
from dataclasses import dataclass

import numpy as np

from coded_kmeans.circuits.builder import FIRST_INPUT, ONE, CircuitBuilder, Wire, Word
from coded_kmeans.fields.binary import CHECKSUM_GATE, MULTIPLY_GATE, ROTATE_GATE, XOR_GATE
from coded_kmeans.fields.field import Array


@dataclass(frozen=True)
class Layer:
    gates: Array
    """(opcode, destination, left, right) rows. They leave product `i` of the layer in row `product_start + i`."""
    destinations: Array
    """The rows that receive the products after their degree is reduced. Empty in the last layer."""
    verified_rows: Array
    """The rows that the layer reads from earlier layers. Its first gates take their checksums."""
    saved_rows: Array
    """The rows that are new in this layer and outlive it. Its last gates take their checksums."""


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

    def build_layer(self, new_rows: set[int], result_rows: set[int], products: Word) -> Layer:
        """End a layer that began with fresh values in `new_rows`, and after which `result_rows` are read."""
        verified_rows = set()
        for opcode, destination, left, right in self.gates:
            verified_rows |= {left, ONE if opcode == ROTATE_GATE else right} - new_rows
            new_rows.add(destination)
        verified, saved = (
            sorted(verified_rows | result_rows - new_rows),
            sorted(row for row in new_rows.difference(self.free_rows) if row >= 0),
        )
        before, after = ([(CHECKSUM_GATE, 0, row, 0) for row in rows] for rows in (verified, saved))
        gates, self.gates = np.array(before + self.gates + after, np.int32).reshape(-1, 4), []
        self.rows |= {wire: self.allocate_row() for wire in products}
        return Layer(
            gates, *(np.array(rows, np.intp) for rows in ([self.rows[wire] for wire in products], verified, saved))
        )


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

    layers: list[Layer] = []
    for layer_outputs, layer_products in zip(ready_outputs, products, strict=True):
        for wire in layer_outputs:
            scheduler.compute_wire(wire)
        for index, wire in enumerate(layer_products):
            scheduler.compute_product(wire, ~index)  # Negative until `product_start` is known.
        new_rows = set(layers[-1].destinations.tolist() if layers else range(builder.inputs.stop))
        result_rows = {scheduler.rows[wire] for wire in outputs} if len(layers) == depth else set()
        layers.append(scheduler.build_layer(new_rows, result_rows, layer_products))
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
