"""Evaluation of a circuit on plaintext bits."""

import numpy as np

from coded_kmeans.circuits.builder import FIRST_INPUT, ONE, ZERO
from coded_kmeans.fields.binary import BINARY_FIELD, NO_ROWS


def evaluate_bits(circuit, inputs):
    """Return outputs[wire, sample] for inputs[..., sample]. Rows start with noise, to expose reads of stale rows.

    A second copy of the wires skips the products of random layers, and must give the same results in the others.
    """
    generator, width, reshared = np.random.default_rng(0), inputs.shape[-1], NO_ROWS
    wires = generator.integers(256, size=(2, circuit.row_count, width), dtype=np.uint8)
    wires[:, ZERO], wires[:, ONE] = 0, 1
    wires[:, FIRST_INPUT:][:, : circuit.input_count] = inputs.reshape(circuit.input_count, width)
    for layer in circuit.layers:
        skips_products = layer is not circuit.layers[-1] and generator.integers(2)
        products = np.full((2, layer.product_count, width), 0xA5, np.uint8)
        for index, each in enumerate([layer, layer.without_products if skips_products else layer]):
            rows = wires[index, : each.row_count]
            BINARY_FIELD.run_gates(rows, each.gates, products[index, : each.product_count], reshared)
        assert skips_products or np.array_equal(*products)
        reshared = products[0]
    assert np.array_equal(*wires[:, circuit.outputs])
    return wires[0, circuit.outputs]
