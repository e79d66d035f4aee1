"""Each check is necessary: without it some injection violates a property, and with it the same injections do not."""

import pytest

from coded_kmeans.mpc.conversion.coordinates import _CoordinateExchange
from coded_kmeans.mpc.primitives.evaluator import Wires
from coded_kmeans.mpc.primitives.stripes import StripeExchange
from coded_kmeans.mpc.runtime.codeword import Codeword, receive_codeword
from coded_kmeans.mpc.runtime.dealing import DealRound
from coded_kmeans.mpc.runtime.execution import Execution
from coded_kmeans.mpc.runtime.pads import PadPool
from coded_kmeans.planning import programs
from coded_kmeans.worker.attempt import WorkerAttempt
from tests.corruption.campaign import MESSAGE_ROLE
from tests.corruption.necessity import Bug, Injections, assert_check_is_necessary, has_sent_wrong_message

MESSAGES = Injections("update", MESSAGE_ROLE, stage="release")
TRANSLATIONS = Injections("update", "pivot owner", "._translate")
REPAIRED_SHARES = Injections("repair", "repair target", "decode_stripes", down_count=0)
DEAL_STATEMENT = "dealing = self.deal(part, translate(secrets))"
BUGS = {
    "syndromes": Bug(Codeword._apply_decoder, {"result[len(decoder) :]).any()": "result[:0]).any()"}, MESSAGES),
    "surplus answers": Bug(receive_codeword, {"max(degree + 1 + SURPLUS_COUNT, answer_count)": "degree + 1"}, MESSAGES),
    "pivot against its source shares": Bug(
        _CoordinateExchange._serve_as_owner,
        {"secrets, verify)": "secrets, lambda: None)"},
        Injections("update", "pivot owner", "Codeword.evaluate"),
    ),
    "free coordinate against its source dealing": Bug(
        _CoordinateExchange._generate_free_coordinate,
        {"deal_round.verify(source, secrets)": "None"},
        Injections("update", "free-coordinate dealer", "create_dealing", "further_values"),
    ),
    "secrets of the target dealing": Bug(
        DealRound.deal_translation, {"verify(dealing, translate(secrets))": "verify(dealing)"}, TRANSLATIONS
    ),
    "second translation": Bug(
        DealRound.deal_translation,
        {"(part, translate(": "(part, first := translate(", "(dealing, translate(secrets))": "(dealing, first)"},
        TRANSLATIONS,
    ),
    "source check after the translation": Bug(
        DealRound.deal_translation,
        {"    verify_secrets()\n": "    DEAL\n", DEAL_STATEMENT: "verify_secrets()", "DEAL": DEAL_STATEMENT},
        Injections("update", "pivot owner", "deal_translation", "secrets"),
    ),
    "pad dealing": Bug(
        PadPool.generate,
        {"deal_round.verify(": "("},
        Injections("repair", "pad dealer", "LagrangeCode.evaluate"),
        has_sent_wrong_message,
    ),
    "repeated product": Bug(
        Execution._run_kernel,
        {"operation.kernel(*inputs) if self._is_repeated(operation) else ()": "()"},
        Injections("assign", "computing follower", "Field.multiply", stage="one-hot"),
        has_sent_wrong_message,
    ),
    "check of the scores": Bug(
        Execution._run_kernel,
        {"if not operation.check(output, *inputs):": "if False:"},
        Injections("stored-mask assign", "computing follower", "Field.matmul", stage="scores"),
        has_sent_wrong_message,
    ),
    "check of the scores without stored masks": Bug(
        Execution._run_kernel,
        {"if not operation.check(output, *inputs):": "if False:"},
        Injections("assign", "local", "Field.matmul", stage="scores"),
        has_sent_wrong_message,
    ),
    "check of the triple products": Bug(
        Execution._run_kernel,
        {"if not operation.check(output, *inputs):": "if False:"},
        Injections("triple-product assign", "computing follower", "_multiply_triples", stage="sums"),
        has_sent_wrong_message,
    ),
    "checksums of the factors": Bug(
        Execution._verify_operation,
        {"for each in operation.inputs)": "for each in ())"},
        Injections("assign", "computing follower", "multiply_transposed", "right", "sums"),
        has_sent_wrong_message,
    ),
    "checksums of the wires": Bug(
        Wires.run_layer,
        {'raise self._session.create_self_check_error("a wire")': "pass"},
        Injections("update", "waiting run", variable="_rows", stage="division"),
        has_sent_wrong_message,
    ),
    "own share in the result check": Bug(Codeword.verify_own_share, {"raise session.": "session."}, REPAIRED_SHARES),
    "result check of an assignment": Bug(
        programs._add_assignment,
        {"verify_shares([values])": "pass"},
        Injections("assign", "local", "_Runner.run", "results"),
    ),
    "result check of an update": Bug(
        programs._add_update,
        {"verify_shares(list(outputs.values()))": "pass"},
        Injections("update", "receiver", "decode_stripes", stage="release"),
    ),
    "result check of a transfer": Bug(
        programs._transfer_outputs,
        {"verify_shares(received, masks)": "pass"},
        Injections("transfer", "receiver in the receiving group", "decode_stripes"),
    ),
    "result check of a repair": Bug(programs._add_repair, {"verify_shares([values])": "pass"}, REPAIRED_SHARES),
    "stored result": Bug(
        WorkerAttempt._store_output,
        {"compute_checksum(data) == output.checksum": "True"},
        Injections("transfer", "writer in the receiving group", "_store_output", "output"),
    ),
}


@pytest.mark.parametrize("name", BUGS)
def test_injections_detect_a_disabled_check(monkeypatch, name):
    """The check of decoded stripes would detect many of the same errors, so each other check is tested without it."""
    monkeypatch.setattr(StripeExchange, "_verify_stripes", lambda *_: None)
    assert_check_is_necessary(BUGS[name])
