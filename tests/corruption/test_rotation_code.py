"""Errors in the code that only the rotation code runs: its solver and its gates.

It needs 124 owners, so whole attempts are too slow for many injections. The gates therefore run on one worker alone.
"""

import random
from types import SimpleNamespace

import numpy as np
import pytest

from coded_kmeans.circuits.library import build_conversion_circuit
from coded_kmeans.coding.group import LANE_COUNT, GroupParameters
from coded_kmeans.coding.rotation_code import RotationCode
from coded_kmeans.fields.binary import NO_ROWS, ROTATE_GATE
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.mpc.conversion.to_binary import convert_to_binary
from coded_kmeans.mpc.primitives.evaluator import Wires
from coded_kmeans.mpc.runtime.session import ProtocolError
from tests.corruption.memory import PATTERNS, Flip
from tests.support.protocol import CURRENT_POSITION, Faults, Network

GROUP = GroupParameters(125, 8, 1, 2)
CODE = RotationCode(GROUP)
FAULTY = 77


def run_layers(circuit, error_seed=None):
    """Return the products or outputs of each layer, until a check fails. One error precedes one of the layers."""
    generator, errors = np.random.default_rng(0), random.Random(error_seed)
    session = SimpleNamespace(verifies_products=False, output_checks=[], create_self_check_error=ProtocolError)
    wires = Wires(session, circuit, [generator.integers(256, size=(circuit.input_count, CODE.period), dtype=np.uint8)])
    faulty_index, reshared, results, flip = errors.randrange(len(circuit.layers)), NO_ROWS, [], None
    try:
        for index, layer in enumerate(circuit.layers):
            if error_seed is not None and index == faulty_index:
                flip = Flip(errors.choice([wires._rows, wires._rows[:2], layer.gates]), errors.choice(PATTERNS), errors)
                flip.toggle()
            results.append(wires.run_layer(reshared).tobytes())
            reshared = generator.integers(256, size=(layer.product_count, CODE.period), dtype=np.uint8)
    except (ProtocolError, ValueError):  # The kernel refuses an invalid gate.
        pass
    finally:
        if flip:
            flip.toggle()
    return results


def test_error_in_a_wire_or_a_gate_of_the_rotating_adders_gives_no_wrong_product():
    circuit = build_conversion_circuit(CODE, 2)
    assert any((layer.gates[:, 0] == ROTATE_GATE).any() for layer in circuit.layers)
    expected, runs = run_layers(circuit), [run_layers(circuit, seed) for seed in range(300)]
    assert len(expected) == len(circuit.layers)
    assert all(results == expected[: len(results)] for results in runs)
    assert sum(results != expected for results in runs) > len(runs) / 2


def test_error_in_the_solver_is_located_by_the_owner_of_its_pivot(monkeypatch):
    solve = RotationCode.solve

    def solve_with_error(code, *arguments):
        pivots = solve(code, *arguments)
        pivots[-1, -1] = PRIME_FIELD.add(pivots[-1, -1], int(CURRENT_POSITION.get() == FAULTY))
        return pivots

    monkeypatch.setattr(RotationCode, "solve", solve_with_error)
    network = Network(GROUP, faults=Faults(stopped_positions=frozenset([0])))
    with pytest.raises(ProtocolError, match="open to binary") as error:
        network.run_function(
            lambda values: convert_to_binary(values, 2, CODE), np.zeros((GROUP.size, 1, LANE_COUNT), np.uint64)
        )
    assert error.value.suspect_position == FAULTY
