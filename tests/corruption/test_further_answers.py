"""With E < 2, a decoder also checks the answers that arrive after it has decoded."""

import itertools

import numpy as np

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.coding.lagrange import get_code
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.mpc.primitives.reshare import reshare
from coded_kmeans.mpc.primitives.stripes import StripeExchange
from coded_kmeans.mpc.runtime.codeword import receive_codeword
from coded_kmeans.mpc.runtime.session import ProtocolError
from tests.corruption.campaign import MESSAGE_ROLE
from tests.corruption.necessity import Injections, generate_records, is_wrong
from tests.corruption.planted_bugs import plant_bug
from tests.support.protocol import Faults, Input, Network, bind_function
from tests.support.sharing import share_secrets

GROUP = GroupParameters(6, 1, 1, 0)
SECRETS = np.ones((GROUP.slot_count, 4), np.uint64)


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
    with plant_bug(receive_codeword, {"if len(answers) > len(codeword.answers):": "if False:"}):
        assert "wrong" in map(run_with_wrong_answer, range(40))


def test_wrong_and_much_delayed_messages_of_a_release_give_no_wrong_result(monkeypatch):
    monkeypatch.setattr(StripeExchange, "_verify_stripes", lambda *_: None)
    injections = Injections("update", MESSAGE_ROLE, stage="release", group=GROUP, down_count=0, max_delay_ticks=100)
    records = list(generate_records(injections, 40))
    assert any(record.outcome != "harmless" for record in records) and not any(map(is_wrong, records))
