"""A share that changes between its decoding or copying and its checksum must not become a factor of a sent product."""

import pytest

from coded_kmeans.circuits.builder import CircuitBuilder
from coded_kmeans.circuits.schedule import compile_circuit
from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.mpc.primitives.evaluator import Wires, evaluate_circuit
from coded_kmeans.mpc.primitives.reshare import reshare
from coded_kmeans.mpc.primitives.stripes import StripeExchange
from coded_kmeans.mpc.runtime.codeword import Codeword
from coded_kmeans.mpc.runtime.session import ProtocolError
from tests.support.protocol import CURRENT_POSITION, Network
from tests.support.scenarios import create_inputs

GROUP = GroupParameters(8, 2, 1, 2)
ANCHOR, RECEIVER = 2, 0
"""Of the second hop of the first reshare."""
parametrize_fields = pytest.mark.parametrize("field", [PRIME_FIELD, BINARY_FIELD], ids=["prime", "binary"])


def assert_no_product_is_sent(field, position, create_factor, multiply=lambda factor: reshare(factor * factor)):
    def add_product(values):
        factor = create_factor(values.reshape(2, -1))
        values.program.stage = "product"
        return multiply(factor)

    network = Network(GROUP)
    with pytest.raises(ProtocolError):
        network.run_function(add_product, create_inputs(field, GROUP, (0,), GROUP.degree, 48, 0))
    assert not [each for each in network.messages if (each.sender, each.stage) == (position, "product")]


@parametrize_fields
@pytest.mark.parametrize("position", [ANCHOR, RECEIVER])
def test_error_in_decoded_stripes(monkeypatch, field, position):
    receive_from_kings = StripeExchange.receive_from_kings

    async def receive_with_error(exchange, session, *arguments):
        shares = await receive_from_kings(exchange, session, *arguments)
        shares.flat[-1] ^= session.position == position
        return shares

    monkeypatch.setattr(StripeExchange, "receive_from_kings", receive_with_error)
    assert_no_product_is_sent(field, position, reshare)


@parametrize_fields
def test_error_in_the_inbox_that_an_anchor_dealt_itself(monkeypatch, field):
    complete = Codeword.complete

    def complete_with_error(codeword, targets):
        if CURRENT_POSITION.get() == ANCHOR:
            next(each for each in codeword.answers.values() if each.flags.writeable)[0] ^= 1
        return complete(codeword, targets)

    monkeypatch.setattr(Codeword, "complete", complete_with_error)
    assert_no_product_is_sent(field, ANCHOR, reshare)


def evaluate_gate(is_product, inputs):
    builder = CircuitBuilder(2)
    gate = builder.add_and if is_product else builder.add_xor
    return evaluate_circuit(compile_circuit(builder, [gate(*builder.inputs)]), inputs)


def test_error_in_the_copied_inputs_of_a_circuit(monkeypatch):
    initialize = Wires.__init__

    def initialize_with_error(wires, session, *arguments):
        initialize(wires, session, *arguments)
        wires._rows[-1, 0] ^= session.position == RECEIVER

    monkeypatch.setattr(Wires, "__init__", initialize_with_error)
    assert_no_product_is_sent(BINARY_FIELD, RECEIVER, lambda bits: bits, lambda bits: evaluate_gate(True, bits))


def test_error_in_the_copied_outputs_of_a_circuit(monkeypatch):
    run_layer = Wires.run_layer

    def run_layer_with_error(wires, *arguments):
        outputs = run_layer(wires, *arguments)
        outputs[0, 0] ^= CURRENT_POSITION.get() == RECEIVER
        return outputs

    monkeypatch.setattr(Wires, "run_layer", run_layer_with_error)
    assert_no_product_is_sent(BINARY_FIELD, RECEIVER, lambda bits: evaluate_gate(False, bits))
