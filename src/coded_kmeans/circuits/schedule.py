"""Compilation of a circuit into layers of row instructions, one layer per AND depth."""

import functools
import heapq
from array import array
from dataclasses import dataclass, replace

import numpy as np
import xxhash

from coded_kmeans.circuits.builder import FIRST_INPUT, ONE, ZERO, CircuitBuilder, Wire, Word
from coded_kmeans.fields.binary import (
    ACCUMULATE_GATE,
    CHECKSUM_GATE,
    FIRST_PRODUCT_ROW,
    FIRST_RESHARED_ROW,
    MULTIPLY_GATE,
    ROTATE_GATE,
    XOR_GATE,
)
from coded_kmeans.fields.field import Array

Gate = tuple[int, int, int, int]
_NO_ROW = -1


def _list_read_rows(opcode: int, left: int, right: int) -> tuple[int, int]:
    return left, ONE if opcode == ROTATE_GATE else left if opcode == CHECKSUM_GATE else right


@dataclass(frozen=True)
class Layer:
    gates: Array
    """(opcode, destination, left, right) rows. They read the previous layer's reshared products in place."""
    product_count: int
    verified_rows: Array
    """The rows that the layer reads from earlier layers, the constants and the inputs."""
    verifying_gates: Array
    """The index of the gate that takes the checksum of each, just before its last use in this layer."""
    saved_rows: Array
    """The rows that are new in this layer and outlive it."""
    saving_gates: Array
    """The index of the gate that takes the checksum of each, as soon as it is in the cache."""
    row_count: int
    """The rows that this layer and the later ones need."""
    checksum: int = 0
    """`compute_checksum()` of the finished layer."""

    def compute_checksum(self) -> int:
        """Cover the gates, which select the factors. An error in the other arrays fails the check of a wire."""
        return xxhash.xxh3_64_intdigest(self.gates)  # type: ignore[arg-type]

    @functools.cached_property
    def without_products(self) -> "Layer":
        """The part of the layer that later layers depend on. Whoever runs it must check this layer's checksum too."""
        gates, saving_gates = self.gates.tolist(), set(self.saving_gates.tolist())
        is_kept, needed_rows = np.zeros(len(gates), bool), set[int]()
        for index, (opcode, destination, left, right) in reversed(list(enumerate(gates))):
            if index in saving_gates or (opcode != CHECKSUM_GATE and destination in needed_rows):
                is_kept[index] = True
                if opcode != CHECKSUM_GATE:
                    needed_rows.remove(destination)
                needed_rows.update(_list_read_rows(opcode, left, right))
        is_kept[self.verifying_gates] = is_verified = np.isin(self.verified_rows, list(needed_rows))
        indexes = np.cumsum(is_kept) - 1
        layer = replace(
            self,
            gates=self.gates[is_kept],
            product_count=0,
            verified_rows=self.verified_rows[is_verified],
            verifying_gates=indexes[self.verifying_gates[is_verified]],
            saving_gates=indexes[self.saving_gates],
        )
        return replace(layer, checksum=layer.compute_checksum())


@dataclass(frozen=True)
class Circuit:
    """A program over the rows of one matrix: rows 0 and 1 are the constants, and the inputs follow."""

    input_count: int
    layers: tuple[Layer, ...]
    outputs: Array
    output_checksum: int
    """The sum of `outputs`, which their order does not change."""

    @property
    def row_count(self) -> int:
        return self.layers[0].row_count

    @property
    def depth(self) -> int:
        return len(self.layers) - 1

    def order_outputs_by_bit(self, bit_count: int) -> "Circuit":
        """Return the circuit with outputs[bit, word], for one with outputs[word, bit] of `bit_count` bits."""
        return replace(self, outputs=self.outputs.reshape(-1, bit_count).T.ravel())


def _insert_checksums(gates: list[Gate], requests: list[dict[int, int]]) -> tuple[Array, list[Array]]:
    """Insert a checksum of each row of each request before the gate with that index. Also return their own indexes."""
    checksums = [(CHECKSUM_GATE, 0, row, 0) for request in requests for row in request]
    order = np.argsort(
        [*(index for request in requests for index in request.values()), *range(len(gates))], kind="stable"
    )
    indexes = np.split(np.argsort(order), np.cumsum([len(request) for request in requests]))
    return np.array(checksums + gates, np.int32).reshape(-1, 4)[order], indexes[:-1]


class _Scheduler:
    """Runs product gates as early and local gates as late as possible, and reuses the lowest free row."""

    def __init__(self, builder: CircuitBuilder, outputs: Word) -> None:
        self.builder = builder
        self.use_counts = use_counts = array("i", [0]) * len(builder.depths)
        for wire in (*outputs, *range(FIRST_INPUT)):
            use_counts[wire] += 1
        for wire in filter(use_counts.__getitem__, reversed(range(len(use_counts)))):
            for operand in builder.list_operands(wire):
                use_counts[operand] += 1
        self.rows = array("i", range(builder.inputs.stop))
        self.rows += array("i", [_NO_ROW]) * (len(use_counts) - len(self.rows))
        self.free_rows = [wire for wire in builder.inputs if not use_counts[wire]]
        self.row_count = builder.inputs.stop
        self.gates: list[Gate] = []

    def allocate_row(self) -> int:
        if self.free_rows:
            return heapq.heappop(self.free_rows)
        self.row_count += 1
        return self.row_count - 1

    def compute_wire(self, target: Wire) -> None:
        stack = [target]
        while stack:
            wire = stack.pop()
            if self.rows[wire] != _NO_ROW:
                continue
            delay, wires = self.builder.rotation_delays.get(wire), self.builder.list_operands(wire)
            left, right = wires[0], wires[-1]
            if _NO_ROW not in (self.rows[left], self.rows[right]):
                operands = self.consume_wire(left), delay or self.consume_wire(right)
                self.rows[wire] = self.allocate_row()
                self.gates.append((ROTATE_GATE if delay else XOR_GATE, self.rows[wire], *operands))
            else:
                stack += wire, right, left

    def consume_wire(self, wire: Wire) -> int:
        self.use_counts[wire] -= 1
        if not self.use_counts[wire] and self.rows[wire] < FIRST_RESHARED_ROW:
            heapq.heappush(self.free_rows, self.rows[wire])
        return self.rows[wire]

    def compute_product(self, wire: Wire, destination: int) -> None:
        factors = self.builder.list_operands(wire)
        for index, (left, right) in enumerate(zip(factors[::2], factors[1::2], strict=True)):
            self.compute_wire(left)
            self.compute_wire(right)
            operands = self.consume_wire(left), self.consume_wire(right)
            self.gates.append((ACCUMULATE_GATE if index else MULTIPLY_GATE, destination, *operands))

    def copy_reshared_wires(self, wires: Word) -> None:
        """Give a row of their own to those of the previous layer's products that outlive this layer."""
        for wire in filter(self.use_counts.__getitem__, wires):
            source, self.rows[wire] = self.rows[wire], self.allocate_row()
            self.gates.append((XOR_GATE, self.rows[wire], source, ZERO))

    def build_layer(self, result_rows: set[int], products: Word) -> Layer:
        """End a layer, after which `result_rows` are read."""
        new_rows: set[int] = set()
        last_reads: dict[int, int] = {}
        first_uses: dict[int, int] = {}
        for index, (opcode, destination, left, right) in enumerate(self.gates):
            for row in _list_read_rows(opcode, left, right):
                if row in new_rows:
                    first_uses.setdefault(row, index)
                elif row < FIRST_RESHARED_ROW:
                    last_reads[row] = index
            new_rows.add(destination)
            first_uses[destination] = index + 1
        last_reads |= dict.fromkeys(result_rows - new_rows, len(self.gates))
        saved = {row: first_uses.get(row, 0) for row in new_rows.difference(self.free_rows) if row < FIRST_PRODUCT_ROW}
        gates, (verifying_gates, saving_gates) = _insert_checksums(self.gates, [last_reads, saved])
        self.gates = []
        for row, wire in enumerate(products, FIRST_RESHARED_ROW):
            self.rows[wire] = row
        return Layer(
            gates,
            len(products),
            np.array(list(last_reads), np.intp),
            verifying_gates,
            np.array(list(saved), np.intp),
            saving_gates,
            row_count=max(row for row in (*new_rows, *last_reads, ONE) if row < FIRST_PRODUCT_ROW) + 1,
        )


def compile_circuit(builder: CircuitBuilder, outputs: Word) -> Circuit:
    """Schedule the gates that `outputs` depend on."""
    scheduler = _Scheduler(builder, outputs)
    depth = max((builder.depths[wire] for wire in outputs), default=0)
    products: list[list[Wire]] = [[] for _ in range(depth + 1)]
    for wire in builder.product_wires:
        if scheduler.use_counts[wire]:
            products[builder.depths[wire] - 1].append(wire)
    ready_outputs: list[list[Wire]] = [[] for _ in range(depth + 1)]
    for wire in outputs:
        ready_outputs[builder.depths[wire]].append(wire)

    layers: list[Layer] = []
    for layer_outputs, layer_products in zip(ready_outputs, products, strict=True):
        for wire in layer_outputs:
            scheduler.compute_wire(wire)
        for index, wire in enumerate(layer_products):
            scheduler.compute_product(wire, FIRST_PRODUCT_ROW + index)
        scheduler.copy_reshared_wires(products[len(layers) - 1] if layers else ())
        result_rows = {scheduler.rows[wire] for wire in outputs} if len(layers) == depth else set()
        layers.append(scheduler.build_layer(result_rows, layer_products))
    row_count = 0
    for index, layer in reversed(list(enumerate(layers))):
        row_count = max(row_count, layer.row_count, 0 if index else builder.inputs.stop)
        layers[index] = replace(layer, row_count=row_count, checksum=layer.compute_checksum())
    output_rows = [scheduler.rows[wire] for wire in outputs]
    return Circuit(len(builder.inputs), tuple(layers), np.array(output_rows, np.intp), sum(output_rows))
