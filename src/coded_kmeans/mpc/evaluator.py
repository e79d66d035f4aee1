"""Evaluation of a Boolean circuit on shares: all product gates of one depth share one reshare."""

import functools

import numpy as np

from coded_kmeans.circuits.builder import FIRST_INPUT, ONE, ZERO
from coded_kmeans.circuits.schedule import Circuit
from coded_kmeans.coding.rmfe import ONES, REEMBED
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.field import Array
from coded_kmeans.mpc.preprocessing import Preprocessing
from coded_kmeans.mpc.reshare import Reshare
from coded_kmeans.mpc.runtime.session import Session


class CircuitEvaluation:
    """Evaluates `circuit` on every lane and slot of `width` polynomials per wire."""

    def __init__(self, preprocessing: Preprocessing, circuit: Circuit, width: int) -> None:
        self._circuit, self._width = circuit, width
        reembed = functools.partial(BINARY_FIELD.apply_linear_map, REEMBED)
        self._reshares = [
            Reshare(preprocessing, BINARY_FIELD, len(layer.destinations) * width, reembed)
            for layer in circuit.layers[:-1]
        ]

    def _run_layer(self, wires: Array, index: int, values: Array) -> Array:
        """Store the inputs or the previous layer's products. Return this layer's products, or finally the outputs."""
        circuit, layer = self._circuit, self._circuit.layers[index]
        if index:
            wires[circuit.layers[index - 1].destinations] = values
        else:
            wires[ZERO], wires[ONE] = 0, ONES
            wires[FIRST_INPUT : FIRST_INPUT + circuit.input_count].reshape(values.shape)[...] = values
        BINARY_FIELD.run_gates(wires, layer.gates)
        if index == circuit.depth:
            return np.take(wires, circuit.outputs, axis=0)
        return wires[circuit.product_start :][: len(layer.destinations)]

    async def run(self, session: Session, values: Array) -> Array:
        """Return outputs[wire, polynomial] for the inputs values[..., polynomial]."""
        wires = np.empty((self._circuit.row_count, self._width), np.uint8)
        for index, layer in enumerate(self._circuit.layers):
            byte_count = values.nbytes + len(layer.gates) * self._width // 8
            values = await session.channel.compute(functools.partial(self._run_layer, wires, index, values), byte_count)
            if index < self._circuit.depth:
                values = await self._reshares[index].run(session, values)
        return values
