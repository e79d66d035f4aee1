"""Evaluation of a Boolean circuit on shares.

A wire is a row of GF(2**8) polynomials, whose slots each embed four bits. XOR gates are local. All product gates of
one depth are multiplied locally and share one reshare, in which the kings map each product back to an embedding.

A bit that flips in a waiting wire would put a share of the gate's other factor into the kings' syndromes (leak). Each
wire therefore keeps a checksum from the layer that makes it, and every layer that reads it checks that before sending.
"""

import functools

import numpy as np

from coded_kmeans.circuits.builder import FIRST_INPUT, ONE, ZERO
from coded_kmeans.circuits.schedule import Circuit
from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.coding.rmfe import ONES, REEMBED
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.field import Array
from coded_kmeans.mpc.primitives.reshare import reshare
from coded_kmeans.mpc.runtime.cost import HOP_PRICE_BYTES
from coded_kmeans.mpc.runtime.program import Sharing
from coded_kmeans.mpc.runtime.session import Session, Step

reembed_slots = functools.partial(BINARY_FIELD.apply_linear_map, REEMBED)


def get_depth_price(group: GroupParameters, unit_count: int) -> float:
    """Return, as a power of two, how many product gates on `unit_count` units cost as much as a level of depth."""
    gate_bytes_per_hop = (group.size - group.privacy_threshold) * unit_count / group.stripe_count
    return 2.0 ** (int(HOP_PRICE_BYTES / gate_bytes_per_hop).bit_length() - 1)


def _list_row_counts(circuit: Circuit) -> list[int]:
    """Return the rows of the wires in each layer. They move to a smaller array once that saves half of the memory."""
    counts = [circuit.row_count]
    for layer in circuit.layers[1:]:
        counts.append(layer.row_count if 2 * layer.row_count <= counts[-1] else counts[-1])
    return counts


def _run_layer(
    session: Session, circuit: Circuit, checksums: Array, index: int, row_count: int, values: Array, wires: Array | None
) -> list[Array | None]:
    """Store the inputs or the previous layer's products. Return this layer's products or the outputs, and the wires."""
    layer = circuit.layers[index]
    if wires is None:
        wires = np.empty((row_count, values.shape[-1]), np.uint8)
        wires[ZERO], wires[ONE] = 0, ONES
        wires[FIRST_INPUT : FIRST_INPUT + circuit.input_count].reshape(values.shape)[...] = values
    else:
        if row_count < len(wires):
            wires = wires[:row_count].copy()
        wires[circuit.layers[index - 1].destinations] = values
    gate_checksums = BINARY_FIELD.run_gates(wires, layer.gates)
    if not np.array_equal(gate_checksums[layer.verifying_gates], checksums[layer.verified_rows]):
        raise session.create_self_check_error("a wire")
    checksums[layer.saved_rows] = gate_checksums[layer.saving_gates]
    if index == circuit.depth:
        return [np.take(wires, circuit.outputs, axis=0), wires]
    return [wires[layer.product_start :][: len(layer.destinations)], wires]


def evaluate_circuit(circuit: Circuit, inputs: Sharing) -> Sharing:
    """Return outputs[wire, unit] of `circuit` on every lane and slot of inputs[..., unit]. Both have degree D.

    The leading axes of `inputs`, in C order, are the input wires. Every slot must be an embedding of four bits.
    Workers see only reshares. An output is an XOR of inputs and reshared wires, and so is not a fresh sharing.
    """
    program, width, row_counts = inputs.program, inputs.shape[-1], _list_row_counts(circuit)
    degree, checksums = program.group.degree, np.zeros(circuit.row_count, np.uint64)
    if (inputs.field, inputs.size) != (BINARY_FIELD, circuit.input_count * width) or inputs.degree > degree:
        raise ValueError(f"inputs has shape {inputs.shape}, expected {circuit.input_count} binary wires of degree D")

    async def run(
        index: int, session: Session, _: Step, values: Array, wires: Array | None = None
    ) -> list[Array | None]:
        byte_count = values.nbytes + len(circuit.layers[index].gates) * width // 8
        return await session.channel.compute(
            functools.partial(_run_layer, session, circuit, checksums, index, row_counts[index], values, wires),
            byte_count,
        )

    state = [inputs]
    for index, layer in enumerate(circuit.layers):
        is_last = index == circuit.depth
        row_count = len(circuit.outputs if is_last else layer.destinations)
        values = inputs.derive(degree=degree if is_last else 2 * degree, shape=(row_count, width))
        wires = inputs.derive(degree=2 * degree, shape=(row_counts[index], width))
        program.add_operation(
            functools.partial(run, index), state, [values, wires], kind="effect" if index else "gates"
        )
        state = [values if is_last else reshare(values, reembed_slots), wires]
    return state[0]
