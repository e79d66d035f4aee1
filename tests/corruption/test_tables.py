"""An error in a long-lived table affects a computation and its check alike. The check must still detect it."""

import itertools
from types import SimpleNamespace

import numpy as np
import pytest

from coded_kmeans.coding import rmfe
from coded_kmeans.coding.lagrange import LagrangeCode, get_code
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.fields.random import RandomStream
from coded_kmeans.mpc.runtime.dealing import verify_polynomials
from coded_kmeans.mpc.runtime.session import ProtocolError
from tests.corruption.campaign import GROUP
from tests.corruption.memory import FaultyMemory
from tests.corruption.scenarios import get_scenario


def list_tables(owner):
    return [name for name, value in vars(owner).items() if isinstance(value, np.ndarray)]


@pytest.mark.parametrize("name", list_tables(rmfe))
@pytest.mark.parametrize(("kind", "position_count"), [("update", GROUP.size), ("assign", 1)])
def test_error_in_an_embedding_table_gives_no_wrong_output(kind, position_count, name):
    """The first worker of an assignment is a leader, an anchor and a dealer of coordinates."""
    scenario, table = get_scenario(GROUP, kind, 0), getattr(rmfe, name)

    def toggle_bit():
        table.reshape(len(table), -1)[0, 0] ^= 1

    for position in scenario.running_positions[:position_count]:
        memory = FaultyMemory(position)
        memory.flip = SimpleNamespace(toggle=toggle_bit)
        assert scenario.is_exact(scenario.run_attempt(memory)), f"worker {position}"


@pytest.mark.parametrize("field", [BINARY_FIELD, PRIME_FIELD], ids=lambda field: field.name)
def test_error_in_a_table_of_a_code_cannot_pass_the_check_of_a_dealing(field):
    exact_code, session = get_code(field, GROUP), SimpleNamespace(create_self_check_error=ProtocolError)
    secrets, detected_count = field.sample(RandomStream(bytes(32)), GROUP.slot_count, 8), 0
    template = LagrangeCode(field, GROUP)
    for name in list_tables(template):
        for index in itertools.product(*map(range, getattr(template, name).shape)):
            code = LagrangeCode(field, GROUP)
            getattr(code, name)[index] ^= 2
            shares = dict(enumerate(code.encode(secrets, RandomStream(bytes(32)))))
            try:
                verify_polynomials(session, code, GROUP.degree, shares, secrets)
            except ProtocolError:
                detected_count += 1
            else:
                assert exact_code.is_consistent(shares, GROUP.degree), f"{name}[{index}]"
                assert np.array_equal(exact_code.decode(shares, GROUP.degree), secrets), f"{name}[{index}]"
    assert detected_count
