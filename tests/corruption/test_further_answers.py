"""With E < 2, a decoder also checks the answers that arrive after it has decoded."""

import functools
import itertools

import numpy as np

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.coding.lagrange import get_code
from coded_kmeans.coordinator.scheduling.attempt_state import STALL_SECONDS
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.mpc.primitives.reshare import reshare
from coded_kmeans.mpc.primitives.stripes import StripeExchange
from coded_kmeans.mpc.runtime.codeword import receive_codeword
from coded_kmeans.mpc.runtime.program import Program
from coded_kmeans.mpc.runtime.session import ProtocolError
from coded_kmeans.planning import programs
from tests.corruption import attempts, scenarios
from tests.corruption.campaign import MESSAGE_ROLE
from tests.corruption.necessity import Bug, Injections, assert_check_is_necessary, generate_records, is_wrong
from tests.corruption.planted_bugs import plant_bug
from tests.support.protocol import Faults, Input, Network, bind_function
from tests.support.sharing import share_secrets

GROUP = GroupParameters(6, 1, 1, 0)
SECRETS = np.ones((GROUP.slot_count, 4), np.uint64)
OMIT_FURTHER_ANSWERS = {"if len(answers) > len(codeword.answers):": "if False:"}
DELAYED_MESSAGES = Injections("update", MESSAGE_ROLE, stage="release", group=GROUP, down_count=0, max_delay_ticks=100)


def reshare_twice(values):
    return reshare(reshare(values))


def run_with_wrong_answer(seed):
    """Flip a bit in one message of the first reshare, which no second computation checks. Return the outcome."""

    def flip_bit(message):
        if message.stage == "deal" or not message.payload or next(message_indexes) != seed % 20:
            return message.payload
        return bytes([message.payload[0] ^ 1]) + message.payload[1:]

    shares = share_secrets(PRIME_FIELD, GROUP, GROUP.product_degree, SECRETS, np.random.default_rng(0))
    network, message_indexes = Network(GROUP, seed, Faults(max_delay_ticks=2)), itertools.count()
    network.intercept_message = flip_bit
    try:
        results = network.run(bind_function(reshare_twice, Input(shares, GROUP.product_degree)))
    except ProtocolError:
        return "detected"
    outputs = {position: next(iter(each.values())) for position, each in results.items()}
    return "exact" if np.array_equal(get_code(PRIME_FIELD, GROUP).decode(outputs, GROUP.degree), SECRETS) else "wrong"


def test_wrong_answer_of_a_reshare_needs_the_check_of_further_answers():
    assert "wrong" not in set(map(run_with_wrong_answer, range(40)))
    with plant_bug(receive_codeword, OMIT_FURTHER_ANSWERS):
        assert "wrong" in map(run_with_wrong_answer, range(40))


def test_wrong_and_much_delayed_messages_of_a_release_give_no_wrong_result(monkeypatch):
    monkeypatch.setattr(StripeExchange, "_verify_stripes", lambda *_: None)
    records = list(generate_records(DELAYED_MESSAGES, 40))
    assert any(record.outcome != "harmless" for record in records) and not any(map(is_wrong, records))


def test_much_delayed_release_needs_the_check_of_further_answers(monkeypatch):
    """The second computation, the check of stripes and the awaited surplus answer would detect the same errors."""
    monkeypatch.setattr(programs, "_create_program", lambda group, _: Program(group))
    monkeypatch.setattr(StripeExchange, "_verify_stripes", lambda *_: None)
    omit_surplus_answer = {"max(code.group.surplus_count, 1)": "code.group.surplus_count"}
    monkeypatch.setattr(attempts, "STALL_SECONDS", STALL_SECONDS)  # A run without errors is silent for over 0.3 s.
    monkeypatch.setattr(scenarios, "_get_scenario", functools.cache(scenarios._get_scenario.__wrapped__))
    with plant_bug(receive_codeword, omit_surplus_answer):
        scenario = DELAYED_MESSAGES.get_scenario()
        assert scenario.is_complete(scenario.reference)
        assert_check_is_necessary(Bug(receive_codeword, omit_surplus_answer | OMIT_FURTHER_ANSWERS, DELAYED_MESSAGES))
