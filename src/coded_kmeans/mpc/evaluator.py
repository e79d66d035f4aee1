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
from coded_kmeans.mpc.session import Session


class CircuitEvaluation:
    """Evaluates `circuit` on every lane and slot of `width` polynomials per wire."""

    def __init__(self, preprocessing: Preprocessing, circuit: Circuit, width: int) -> None:
        self._circuit, self._width = circuit, width
        reembed = functools.partial(BINARY_FIELD.apply_linear_map, REEMBED)
        self._reshares = [
            Reshare(preprocessing, BINARY_FIELD, len(layer.destinations) * width, reembed)
            for layer in circuit.layers[:-1]
        ]

    async def run(self, session: Session, inputs: Array) -> Array:
        """Return outputs[wire, polynomial] for inputs[..., polynomial]."""
        circuit = self._circuit
        wires = np.empty((circuit.row_count, self._width), np.uint8)
        wires[ZERO], wires[ONE] = 0, ONES
        wires[FIRST_INPUT : FIRST_INPUT + circuit.input_count].reshape(inputs.shape)[...] = inputs
        del inputs
        for index, layer in enumerate(circuit.layers):
            run_gates = functools.partial(BINARY_FIELD.run_gates, wires, layer.gates)
            await session.channel.compute(run_gates, len(layer.gates) * self._width // 8)
            if index < circuit.depth:
                products = wires[circuit.product_start :][: len(layer.destinations)]
                wires[layer.destinations] = await self._reshares[index].run(session, products)
        return wires[circuit.outputs]
