"""A leader's self-check at n = 150. The campaign's groups are too small for the additive FFTs."""

import contextlib
import random
from collections import Counter
from types import SimpleNamespace
from unittest import mock

import numpy as np
import pytest

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.coding.lagrange import get_code
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.field import DIGEST_BYTES, Field
from coded_kmeans.fields.random import SEED_BYTES, RandomStream
from coded_kmeans.mpc.primitives.evaluator import reembed_slots
from coded_kmeans.mpc.runtime.codeword import Codeword
from coded_kmeans.mpc.runtime.dealing import Part, ShareReader
from coded_kmeans.mpc.runtime.session import ProtocolError
from coded_kmeans.mpc.slices.leader import deal_answers
from coded_kmeans.mpc.slices.messages import decode_digest
from coded_kmeans.mpc.slices.program import Exchange
from tests.corruption.memory import PATTERNS, choose_error
from tests.corruption.planted_bugs import plant_bug

GROUP = GroupParameters(150, 15, 15, 2)
WIDTH, INJECTION_COUNT = 200, 60
DECODING, DEALING = 0, 1
PART = Part(BINARY_FIELD, WIDTH, GROUP.degree, has_secrets=True)
EXCHANGE = Exchange("argmin", Part(BINARY_FIELD, WIDTH, GROUP.product_degree), reembed_slots, (PART,))


def corrupt_array(array, generator):
    offset, error = choose_error(array.tobytes(), generator.choice(PATTERNS), generator)
    array.flat[offset : offset + len(error)] ^= np.frombuffer(bytes(error), np.uint8)
    return array


@contextlib.contextmanager
def corrupt_product(product_index, operand, generator):
    """Corrupt one `operand` of the product by FFTs with that index."""
    matmul, product_count = Field.matmul, 0

    def multiply_with_error(field, matrix, rows, cauchy_form=b"", **options):
        nonlocal product_count
        product_count += bool(cauchy_form)
        if not cauchy_form or product_count != product_index + 1:
            return matmul(field, matrix, rows, cauchy_form=cauchy_form, **options)
        operands = {"matrix": matrix.copy(), "rows": np.array(rows), "form": np.array(bytearray(cauchy_form))}
        if operand in operands:
            corrupt_array(operands[operand], generator)
        result = matmul(field, operands["matrix"], operands["rows"], cauchy_form=bytes(operands["form"]), **options)
        return corrupt_array(result, generator) if operand == "result" else result

    with mock.patch.object(Field, "matmul", multiply_with_error):
        yield
    assert product_count > product_index


def run_step(product_index, operand, seed):
    """Return "detected" if the leader or a follower refuses the step, and otherwise "harmless" or "wrong"."""
    generator, code = random.Random(seed), get_code(BINARY_FIELD, GROUP)
    coefficients = BINARY_FIELD.sample(RandomStream(generator.randbytes(SEED_BYTES)), GROUP.product_degree + 1, WIDTH)
    shares = BINARY_FIELD.matmul(code.vandermonde, coefficients)
    seeds = {each: generator.randbytes(SEED_BYTES) for each in sorted(generator.sample(range(GROUP.size), 15))}
    answers = {position: share for position, share in enumerate(shares) if position not in seeds}

    def list_messages():
        session = SimpleNamespace(group=GROUP, create_self_check_error=ProtocolError)
        replies = Codeword(code, GROUP.product_degree, answers, EXCHANGE.stage)
        return list(map(bytes, deal_answers(session, EXCHANGE, replies, lambda _: seeds)))

    def is_accepted(position, message):
        dealt = ShareReader(PART, message[:-DIGEST_BYTES], position in seeds).read()
        return BINARY_FIELD.compute_digests((dealt,)) == [decode_digest(BINARY_FIELD, message[-DIGEST_BYTES:])]

    expected = list_messages()
    with corrupt_product(product_index, operand, generator):
        try:
            changed = [(index, each) for index, each in enumerate(list_messages()) if each != expected[index]]
        except ProtocolError:
            return "detected"
    return "wrong" if any(is_accepted(*each) for each in changed) else "detected" if changed else "harmless"


@pytest.mark.parametrize("operand", ["matrix", "rows", "form", "result"])
@pytest.mark.parametrize("product_index", [DECODING, DEALING], ids=["decoding", "dealing"])
def test_no_follower_accepts_a_wrong_share(product_index, operand):
    outcomes = Counter(run_step(product_index, operand, seed) for seed in range(INJECTION_COUNT))
    assert outcomes["detected"] and not outcomes["wrong"]


@pytest.mark.parametrize(("product_index", "part_name"), [(DECODING, "exchange.reply"), (DEALING, "part")])
def test_wrong_cauchy_form_is_detected_only_by_the_digests(product_index, part_name):
    with plant_bug(deal_answers, {f"_verify_digests(session, {part_name}": f"(session, {part_name}"}):
        assert any(run_step(product_index, "form", seed) == "wrong" for seed in range(INJECTION_COUNT))
