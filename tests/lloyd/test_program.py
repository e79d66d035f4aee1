"""What a program refuses while it is built."""

import typing

import pytest

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.mpc.agreements import AnyDecision, AnyReport
from coded_kmeans.mpc.conversion.to_binary import convert_to_binary
from coded_kmeans.mpc.conversion.to_prime import convert_to_prime
from coded_kmeans.mpc.primitives.opening import open_and_compare, verify_shares
from coded_kmeans.mpc.primitives.repair import repair_shares
from coded_kmeans.mpc.runtime.messages import Decision, Report
from coded_kmeans.mpc.runtime.program import Program


@pytest.mark.parametrize(
    ("message", "misuse"),
    [
        ("reshare a factor", lambda values, bits: values * values * values),
        ("one field", lambda values, bits: values + bits),
        ("high coefficients", lambda values, bits: open_and_compare(values * values, 0, ValueError)),
        ("high coefficients", lambda values, bits: verify_shares([values * values])),
        ("sample_check_masks", lambda values, bits: verify_shares([values], values)),
        ("cannot mask", lambda values, bits: repair_shares(values * values, (0,))),
        ("cannot mask", lambda values, bits: convert_to_prime(bits * bits)),
        ("guard bits", lambda values, bits: convert_to_binary(values, 60)),
    ],
)
def test_wrong_field_or_degree_is_refused(message, misuse):
    program = Program(GroupParameters(12, 2, 2, 2))
    with pytest.raises(ValueError, match=message):
        misuse(*(program.read_objects([""], field, (2, 4)) for field in (PRIME_FIELD, BINARY_FIELD)))


@pytest.mark.parametrize(("base", "union"), [(Report, AnyReport), (Decision, AnyDecision)])
def test_every_message_of_an_agreement_can_be_decoded(base, union):
    message_types = base.__subclasses__()
    for message_type in message_types:
        message_types += message_type.__subclasses__()
    assert set(typing.get_args(union)) == {each for each in message_types if "coded_kmeans" in each.__module__}
