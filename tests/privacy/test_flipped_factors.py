"""A flipped bit in one factor of a product must not put a share of the other factor into anybody's syndromes.

With that share of an honest worker, T colluders would hold T + 1 shares. The control disables the checksums.
"""

import copy
import functools
from dataclasses import replace

import numpy as np
import pytest

from coded_kmeans.circuits.builder import CircuitBuilder
from coded_kmeans.circuits.schedule import Layer, compile_circuit
from coded_kmeans.coding.conversion_code import get_conversion_code
from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.coding.lagrange import LagrangeCode
from coded_kmeans.coding.rmfe import EMBED
from coded_kmeans.fields.binary import BINARY_FIELD, MULTIPLY_GATE
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.mpc.conversion import coordinates
from coded_kmeans.mpc.conversion.coordinates import TARGET_PART
from coded_kmeans.mpc.conversion.to_prime import convert_to_prime
from coded_kmeans.mpc.primitives import sources
from coded_kmeans.mpc.primitives.evaluator import Wires, evaluate_circuit
from coded_kmeans.mpc.primitives.reshare import reshare
from coded_kmeans.mpc.runtime import execution
from tests.support import scenarios
from tests.support.audit import RankTest
from tests.support.protocol import CURRENT_POSITION, Network, bind_function

GROUP = GroupParameters(6, 1, 1, 2)
COALITION, FAULTY_POSITION = (4,), 3
"""The colluder is a king in every first hop here, and no anchor."""


def flip_input(program, operation, input_index):
    """Make the faulty worker add one to each element of an input of `operation`, while that waits in memory."""
    sharing = operation.inputs[input_index]

    async def flip_bits(session, _, shares):
        if session.position == FAULTY_POSITION:
            shares[...] = sharing.field.add(shares, 1)
        return []

    program.add_operation(flip_bits, [sharing], [])
    index = next(index for index, each in enumerate(program.operations) if each is operation)
    program.operations.insert(index, program.operations.pop())


def measure_fault_leak(field, function):
    """Return the leak, and the errors of all workers, which go on until they find one themselves."""
    errors = set()

    def run_scenario(recorder, variant):
        secrets = EMBED[np.random.default_rng([2, variant]).integers(16, size=3)] if field is BINARY_FIELD else None
        shares = scenarios.create_inputs(field, GROUP, COALITION, GROUP.degree, 3, variant, secrets)
        network = Network(GROUP)
        network.on_error = lambda position, error: errors.add((position, str(error), error.suspect_position))
        recorder.run_attempt(network, bind_function(function, shares[..., None]))

    return RankTest(run_scenario, COALITION).measure_leak(field), errors


def check_leak_is_prevented(leak, errors):
    assert leak == 0
    ((position, message, suspect_position),) = errors
    assert position == suspect_position == FAULTY_POSITION
    assert "own check" in message


def check_leak_and_reports(leak, errors):
    """The syndromes depend on the data, so the reports must not: they are the same for all variants."""
    assert leak > 0
    assert {(message, suspect_position) for _, message, suspect_position in errors} == {
        ("the answers are inconsistent in stage 'operation'", FAULTY_POSITION)
    }


@pytest.mark.parametrize("distance", [1, 2], ids=["factor", "input_of_a_factor"])
def test_flipped_factor_leaks_only_without_checksums(monkeypatch, distance):
    def multiply_with_a_fault(values):
        right, left = values[1], values[0] + 1
        product = (left + 1) * right
        flip_input(values.program, values.program.operations[-distance], 0)
        return reshare(product)

    check_leak_is_prevented(*measure_fault_leak(PRIME_FIELD, multiply_with_a_fault))
    monkeypatch.setattr(execution, "compute_checksum", lambda data: 0)
    check_leak_and_reports(*measure_fault_leak(PRIME_FIELD, multiply_with_a_fault))


def test_wrong_interpolation_of_public_slots_leaks_only_without_its_parity_check(monkeypatch):
    """The faulty worker's cached matrix is wrong, so both runs of the function give the same wrong factor."""

    def evaluate_with_a_fault(code, source_points, targets, *arguments):
        is_faulty = (CURRENT_POSITION.get(), source_points) == (FAULTY_POSITION, code.slot_points)
        values = evaluate(code, source_points, targets, *arguments)
        return PRIME_FIELD.multiply(values, 3) if is_faulty else values

    def multiply_by_selectors(values):
        return reshare(values * sources.encode_public(values.program, PRIME_FIELD, np.ones((1, 1), np.uint64)))

    evaluate = LagrangeCode.evaluate
    monkeypatch.setattr(LagrangeCode, "evaluate", evaluate_with_a_fault)
    check_leak_is_prevented(*measure_fault_leak(PRIME_FIELD, multiply_by_selectors))
    monkeypatch.setattr(sources, "verify_polynomials", lambda *_: None)
    check_leak_and_reports(*measure_fault_leak(PRIME_FIELD, multiply_by_selectors))


def test_flipped_public_slot_leaks_only_without_its_checksum(monkeypatch):
    def multiply_by_selectors(values):
        selectors = sources.encode_public(values.program, PRIME_FIELD, slots := np.ones((1, 1), np.uint64))
        slots ^= CURRENT_POSITION.get() == FAULTY_POSITION
        return reshare(values * selectors)

    check_leak_is_prevented(*measure_fault_leak(PRIME_FIELD, multiply_by_selectors))
    monkeypatch.setattr(sources, "compute_checksum", lambda data: 0)
    check_leak_and_reports(*measure_fault_leak(PRIME_FIELD, multiply_by_selectors))


def test_flipped_wire_leaks_only_without_checksums(monkeypatch):
    """The third input waits for the product of the first two. Slices use the same `Wires`."""
    builder = CircuitBuilder(3)
    first, second, third = builder.inputs
    circuit = compile_circuit(builder, [builder.add_and(builder.add_and(first, second), third)])

    def run_layer_after_a_fault(wires, reshared):
        if CURRENT_POSITION.get() == FAULTY_POSITION and wires._layer_index == 1:
            wires._rows ^= 1
        return run_layer(wires, reshared)

    def evaluate_with_a_fault(values):
        return evaluate_circuit(circuit, values)

    run_layer = Wires.run_layer
    monkeypatch.setattr(Wires, "run_layer", run_layer_after_a_fault)
    check_leak_is_prevented(*measure_fault_leak(BINARY_FIELD, evaluate_with_a_fault))
    no_checks = dict.fromkeys(["verified_rows", "verifying_gates"], np.empty(0, np.intp))
    circuit = replace(circuit, layers=[replace(layer, **no_checks) for layer in circuit.layers])
    check_leak_and_reports(*measure_fault_leak(BINARY_FIELD, evaluate_with_a_fault))


def test_flipped_product_that_gates_read_in_place_leaks_only_without_its_checksum(monkeypatch):
    builder = CircuitBuilder(3)
    circuit = compile_circuit(builder, [functools.reduce(builder.add_and, builder.inputs)])

    def run_layer_after_a_fault(wires, reshared):
        reshared ^= CURRENT_POSITION.get() == FAULTY_POSITION
        return run_layer(wires, reshared)

    run_layer, evaluate = Wires.run_layer, functools.partial(evaluate_circuit, circuit)
    monkeypatch.setattr(Wires, "run_layer", run_layer_after_a_fault)
    check_leak_is_prevented(*measure_fault_leak(BINARY_FIELD, evaluate))
    monkeypatch.setattr(execution, "compute_checksum", lambda data: 0)
    check_leak_and_reports(*measure_fault_leak(BINARY_FIELD, evaluate))


def test_changed_gate_leaks_only_without_the_checksum_of_its_circuit(monkeypatch):
    """The faulty worker squares one input instead of multiplying both."""
    builder = CircuitBuilder(3)
    circuit = compile_circuit(builder, [builder.add_and(*builder.inputs[:2])])
    changed_circuit = copy.deepcopy(circuit)
    gates = changed_circuit.layers[0].gates
    gates[gates[:, 0] == MULTIPLY_GATE, 3] = gates[gates[:, 0] == MULTIPLY_GATE, 2]

    def evaluate_with_a_fault(values):
        return evaluate_circuit(changed_circuit if CURRENT_POSITION.get() == FAULTY_POSITION else circuit, values)

    check_leak_is_prevented(*measure_fault_leak(BINARY_FIELD, evaluate_with_a_fault))
    monkeypatch.setattr(Layer, "compute_checksum", lambda layer: layer.checksum)
    check_leak_and_reports(*measure_fault_leak(BINARY_FIELD, evaluate_with_a_fault))


def test_worker_with_a_flipped_input_of_a_circuit_sends_nothing():
    builder, network, errors = CircuitBuilder(2), Network(GROUP), {}
    circuit = compile_circuit(builder, [builder.add_and(*builder.inputs)])

    def evaluate_with_a_fault(values):
        outputs = evaluate_circuit(circuit, values)
        flip_input(values.program, values.program.operations[1], 0)
        return outputs

    network.on_error = errors.__setitem__
    outputs = network.run_function(evaluate_with_a_fault, np.zeros((GROUP.size, 2, 1), np.uint8))
    assert set(range(GROUP.size)) - set(outputs) == set(errors) == {FAULTY_POSITION}
    assert {message.stage for message in network.messages if message.sender == FAULTY_POSITION} == {"deal"}


def test_flipped_share_of_a_dealt_coordinate_leaks_only_without_its_check(monkeypatch):
    """Dealer 0 sends the faulty worker explicit shares of its free coordinate, the first contribution to the deal."""
    errors, code = set(), get_conversion_code(GROUP, is_prime=False)
    unit_count = code.instance_count * len(code.pivots)

    def corrupt_coordinate(message):
        if (message.stage, message.sender, message.receiver, message.tag[-1]) != (
            "deal",
            0,
            FAULTY_POSITION,
            TARGET_PART,
        ):
            return message.payload
        return PRIME_FIELD.add(np.frombuffer(message.payload, np.uint64), 1).tobytes()

    def run_scenario(recorder, variant):
        secrets = EMBED[np.random.default_rng([2, variant]).integers(16, size=unit_count)]
        shares = scenarios.create_inputs(BINARY_FIELD, GROUP, COALITION, GROUP.degree, unit_count, variant, secrets)
        network = Network(GROUP)
        network.intercept_message = corrupt_coordinate
        network.on_error = lambda position, error: errors.add((position, str(error), error.suspect_position))
        recorder.run_attempt(network, bind_function(convert_to_prime, shares))

    assert RankTest(run_scenario, COALITION).measure_target_field_leak(PRIME_FIELD) == 0
    assert {suspect_position for *_, suspect_position in errors} == {FAULTY_POSITION}
    monkeypatch.setattr(coordinates, "verify_shares", lambda arrays: None)
    assert RankTest(run_scenario, COALITION).measure_target_field_leak(PRIME_FIELD) > 0
