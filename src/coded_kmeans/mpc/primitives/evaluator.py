"""Evaluation of a Boolean circuit on shares.

A wire is a row of GF(2**8) polynomials, whose slots each embed four bits. XOR gates are local. All product gates of
one depth are multiplied locally and share one reshare, in which the kings map each product back to an embedding.

A bit that flips in a waiting wire would put a share of the gate's other factor into the kings' syndromes (leak). Each
wire therefore keeps a checksum from the layer that makes it, and every layer that reads it checks that before sending.
"""

import functools
from collections.abc import Sequence

import numpy as np

from coded_kmeans.circuits.builder import FIRST_INPUT, ONE, ZERO
from coded_kmeans.circuits.schedule import Circuit, Layer
from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.coding.rmfe import ONES, REEMBED
from coded_kmeans.fields.binary import BINARY_FIELD, CHECKSUM_GATE, FIRST_RESHARED_ROW, NO_ROWS, update_checksums
from coded_kmeans.fields.field import Array
from coded_kmeans.mpc.primitives.reshare import reshare
from coded_kmeans.mpc.runtime.cost import HOP_PRICE_BYTES
from coded_kmeans.mpc.runtime.execution import FACTOR_SCALE
from coded_kmeans.mpc.runtime.program import Sharing
from coded_kmeans.mpc.runtime.session import Session, Step

SHRINK_FACTOR = 1.8
"""The wires are copied to a smaller matrix once theirs has this many times the rows that they need."""

reembed_slots = functools.partial(BINARY_FIELD.apply_linear_map, REEMBED)


def get_depth_price(group: GroupParameters, unit_count: int) -> float:
    """Return, as a power of two, how many product gates on `unit_count` units cost as much as a level of depth."""
    gate_bytes_per_hop = (group.size - group.privacy_threshold) * unit_count / group.stripe_count
    return 2.0 ** (int(HOP_PRICE_BYTES / gate_bytes_per_hop).bit_length() - 1)


def check_circuit_inputs(circuit: Circuit, inputs: Sequence[Sharing]) -> int:
    """Return the number of units in inputs[..., unit]. Raise ValueError unless they are the circuit's input wires."""
    width, degree = inputs[0].shape[-1], inputs[0].program.group.degree
    if sum(each.size for each in inputs) != circuit.input_count * width or any(
        (each.field, each.shape[-1]) != (BINARY_FIELD, width) or each.degree > degree for each in inputs
    ):
        shapes = ", ".join(str(each.shape) for each in inputs)
        raise ValueError(f"inputs has shape {shapes}, expected {circuit.input_count} binary wires of degree D")
    return width


class Wires:
    """One worker's shares of the live wires in one evaluation of `circuit`."""

    def __init__(self, session: Session, circuit: Circuit, inputs: Sequence[Array]) -> None:
        self._session, self._circuit, self._layer_index = session, circuit, 0
        self._checksums = np.zeros(circuit.row_count, np.uint64)
        self._rows = np.empty((circuit.row_count, width := inputs[0].shape[-1]), np.uint8)
        self._rows[ZERO], self._rows[ONE], start = 0, ONES, FIRST_INPUT
        for shares in inputs:
            self._rows[start : (start := start + shares.size // width)].reshape(shares.shape)[...] = shares
        constants = np.repeat(np.array([0, ONES], np.uint8), width)
        self._checksums[:start] = np.concatenate([self._compute_checksums(each) for each in (constants, *inputs)])

    def _compute_checksums(self, shares: Array) -> Array:
        """Return the checksum that each wire of shares[..., unit] has as a row of the matrix."""
        gates = np.zeros((shares.size // self._rows.shape[1], 4), np.int32)
        gates[:, 0], gates[:, 2] = CHECKSUM_GATE, FIRST_RESHARED_ROW + np.arange(len(gates))
        return BINARY_FIELD.run_gates(self._rows, gates, reshared=np.ascontiguousarray(shares))

    def _verify_outputs(self, outputs: Array) -> None:
        if not np.array_equal(self._compute_checksums(outputs), self._checksums[self._circuit.outputs]):
            raise self._session.create_self_check_error("an output wire")

    def _run_gates_twice(self, layer: Layer, products: Array, reshared: Array) -> Array:
        """As `run_gates`. A second run on scaled wires must give the scaled wires, and products scaled twice."""
        scale = functools.partial(BINARY_FIELD.multiply, FACTOR_SCALE)
        scaled_rows, scaled_products = np.empty_like(self._rows), np.empty_like(products)
        scaled_rows[layer.verified_rows] = scale(self._rows[layer.verified_rows])
        BINARY_FIELD.run_gates(scaled_rows, layer.gates, scaled_products, scale(reshared))
        checksums = BINARY_FIELD.run_gates(self._rows, layer.gates, products, reshared)
        if not (
            np.array_equal(scaled_products, scale(scale(products)))
            and np.array_equal(scaled_rows[layer.saved_rows], scale(self._rows[layer.saved_rows]))
        ):
            raise self._session.create_self_check_error("a gate")
        return checksums

    def run_layer(self, reshared: Array = NO_ROWS, needs_products: bool = True) -> Array:
        """Return the next layer's products, or finally the outputs. The caller guards the `reshared` previous ones."""
        circuit, index = self._circuit, self._layer_index
        whole_layer, self._layer_index, is_last = circuit.layers[index], index + 1, index == circuit.depth
        layer = whole_layer if needs_products or is_last else whole_layer.without_products
        if SHRINK_FACTOR * layer.row_count <= len(self._rows):
            self._rows = self._rows[: layer.row_count].copy()
        results = np.empty((layer.product_count, self._rows.shape[1]), np.uint8)
        if self._session.verifies_products:
            checksums = self._run_gates_twice(layer, results, reshared)
        else:
            checksums = BINARY_FIELD.run_gates(self._rows, layer.gates, results, reshared)
        if not update_checksums(
            self._checksums, checksums, layer.verified_rows, layer.verifying_gates, layer.saved_rows, layer.saving_gates
        ):
            raise self._session.create_self_check_error("a wire")
        if is_last:
            results = np.take(self._rows, circuit.outputs, axis=0)
            self._session.output_checks.append(functools.partial(self._verify_outputs, results))
        # A circuit is cached for hours, and an error in it would select a wrong factor (leak).
        is_intact = layer is whole_layer or whole_layer.compute_checksum() == whole_layer.checksum
        if (
            not is_intact
            or layer.compute_checksum() != layer.checksum
            or (is_last and circuit.outputs.sum() != circuit.output_checksum)
        ):
            raise self._session.create_self_check_error("a circuit")
        return results


def evaluate_circuit(circuit: Circuit, inputs: Sharing) -> Sharing:
    """Return outputs[wire, unit] of `circuit` on every lane and slot of inputs[..., unit]. Both have degree D.

    The leading axes of `inputs`, in C order, are the input wires. Every slot must be an embedding of four bits.
    Workers see only reshares. An output is an XOR of inputs and reshared wires, and so is not a fresh sharing.
    """
    program, width, degree = inputs.program, check_circuit_inputs(circuit, [inputs]), inputs.program.group.degree
    live_wires: list[Wires] = []

    async def run(index: int, session: Session, _: Step, shares: Array) -> list[Array | None]:
        def run_layer() -> Array:
            wires = live_wires.pop() if index else Wires(session, circuit, [shares])
            if index < circuit.depth:
                live_wires.append(wires)
            return wires.run_layer(np.ascontiguousarray(shares) if index else NO_ROWS)

        byte_count = shares.nbytes + len(circuit.layers[index].gates) * width // 8
        return [await session.channel.compute(run_layer, byte_count)]

    values = inputs
    for index, layer in enumerate(circuit.layers):
        is_last = index == circuit.depth
        row_count = len(circuit.outputs) if is_last else layer.product_count
        output = inputs.derive(degree=degree if is_last else 2 * degree, shape=(row_count, width))
        program.add_operation(functools.partial(run, index), [values], [output], kind="gates")
        values = output if is_last else reshare(output, reembed_slots)
    return values
