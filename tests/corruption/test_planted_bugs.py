"""Each check is necessary: without it some injection violates a property, and with it the same injections do not."""

import itertools
import random
from collections.abc import Callable
from typing import NamedTuple

import pytest

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.mpc.conversion.coordinates import _CoordinateExchange
from coded_kmeans.mpc.primitives.evaluator import _run_layer
from coded_kmeans.mpc.primitives.opening import verify_shares
from coded_kmeans.mpc.runtime.codeword import Codeword, receive_codeword
from coded_kmeans.mpc.runtime.dealing import DealRound
from coded_kmeans.mpc.runtime.execution import _Execution
from coded_kmeans.mpc.runtime.pads import PadPool
from coded_kmeans.planning import programs
from coded_kmeans.worker.attempt import WorkerAttempt
from tests.corruption.attempts import get_scenario
from tests.corruption.campaign import GROUP, MESSAGE_ROLE, inject_error, list_targets
from tests.corruption.planted_bugs import plant_bug

MAXIMUM_INJECTION_COUNT = 40


def is_wrong(record):
    return record.outcome == "wrong"


def has_sent_wrong_message(record):
    """Syndromes would still protect the result. But they would depend on secret shares, and implicate other workers."""
    return record.has_sent_wrong_message


class Injections(NamedTuple):
    """Where the errors go that one check exists for."""

    kind: str
    role: str
    function_name: str = ""
    """The end of the qualified name of the function in which the error happens."""
    variable: str | None = "<result>"
    stage: str = ""
    group: GroupParameters = GROUP
    down_count: int = 1
    max_delay_ticks: int = 2

    def get_scenario(self):
        return get_scenario(self.group, self.kind, self.down_count, self.max_delay_ticks)


class Bug(NamedTuple):
    function: Callable
    replacements: dict
    injections: Injections
    is_violation: Callable = is_wrong


MESSAGES = Injections("update", MESSAGE_ROLE, stage="adders")
TRANSLATIONS = Injections("update", "pivot owner", "._translate")
REPAIRED_SHARES = Injections("repair", "repair target", "decode_stripes", down_count=0)
DEAL_STATEMENT = "dealing = self.deal(part, translate(secrets))"
BUGS = {
    "syndromes": Bug(Codeword.decode, {"result[len(decoder) :]).any()": "result[:0]).any()"}, MESSAGES),
    "surplus answers": Bug(receive_codeword, {"max(degree + 1 + SURPLUS_COUNT, answer_count)": "degree + 1"}, MESSAGES),
    "further answers": Bug(
        receive_codeword,
        {"if len(answers) > len(codeword.answers):": "if False:"},
        MESSAGES._replace(group=GroupParameters(6, 1, 1, 0), down_count=0, max_delay_ticks=100),
    ),
    "pivot against its source shares": Bug(
        _CoordinateExchange._serve_as_owner,
        {"secrets, verify)": "secrets, lambda: None)"},
        Injections("update", "pivot owner", "Codeword.evaluate"),
    ),
    "free coordinate against its source dealing": Bug(
        _CoordinateExchange._generate_free_coordinate,
        {"deal_round.verify(source, secrets)": "None"},
        Injections("update", "free-coordinate dealer", "LagrangeCode.decode"),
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
        _Execution._run_kernel,
        {"operation.kernel(*inputs) if self._is_repeated(operation) else ()": "()"},
        Injections("assign", "local", "Field.multiply", stage="one-hot"),
        has_sent_wrong_message,
    ),
    "check of the scores": Bug(
        _Execution._run_kernel,
        {"if not operation.check(output, *inputs):": "if False:"},
        Injections("assign", "local", "Field.matmul", stage="scores"),
        has_sent_wrong_message,
    ),
    "check of the triple products": Bug(
        _Execution._run_kernel,
        {"if not operation.check(output, *inputs):": "if False:"},
        Injections("triple-product assign", "local", "_multiply_triples", stage="sums"),
        has_sent_wrong_message,
    ),
    "checksums of the factors": Bug(
        _Execution._verify_operation,
        {"for each in operation.inputs)": "for each in ())"},
        Injections("assign", "local", "multiply_transposed", "right", "sums"),
        has_sent_wrong_message,
    ),
    "checksums of the wires": Bug(
        _run_layer,
        {"raise session.": "session."},
        Injections("update", "local", "evaluate_circuit.<locals>.run", "wires", "division"),
        has_sent_wrong_message,
    ),
    "own share in the result check": Bug(verify_shares, {"raise session.": "session."}, REPAIRED_SHARES),
    "result check of an assignment": Bug(
        programs._add_assignment,
        {"verify_shares([values])": "pass"},
        Injections("assign", "receiver", "decode_stripes", stage="sums"),
    ),
    "result check of an update": Bug(
        programs._add_update,
        {"verify_shares([centers, release])": "pass"},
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


def generate_records(injections):
    scenario, generator = injections.get_scenario(), random.Random(0)

    def is_selected(site):
        is_return = site.line < 0
        return site.function_name.endswith(injections.function_name) and is_return == (
            injections.variable == "<result>"
        )

    targets = [
        ((stage, role), target)
        for (stage, role), targets in list_targets(scenario, position_count=2).items()
        if role == injections.role and injections.stage in ("", stage)
        for target in targets
        if role == MESSAGE_ROLE or is_selected(target[1])
    ]
    assert targets
    for seed in range(MAXIMUM_INJECTION_COUNT):
        if record := inject_error(scenario, *generator.choice(targets), seed, injections.variable, retries=False):
            yield record


@pytest.mark.parametrize("name", BUGS)
def test_injections_detect_a_disabled_check(name):
    function, replacements, injections, is_violation = BUGS[name]
    list_targets(injections.get_scenario(), position_count=2)
    with plant_bug(function, replacements):
        index = next((index for index, record in enumerate(generate_records(injections)) if is_violation(record)), None)
    assert index is not None, f"{MAXIMUM_INJECTION_COUNT} injections violate nothing without the check"
    records = list(itertools.islice(generate_records(injections), index + 1))
    assert not [record for record in records if is_wrong(record) or is_violation(record)]
