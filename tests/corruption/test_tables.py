"""An error in a long-lived table affects a computation and its check alike. The check must still detect it."""

import ast
import inspect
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
def test_error_in_an_embedding_table_gives_no_wrong_assignment(name):
    """The first worker of an assignment is a leader, an anchor and a dealer of coordinates."""
    scenario, table = get_scenario(GROUP, "assign", 0), getattr(rmfe, name)

    def toggle_bit():
        table.reshape(len(table), -1)[0, 0] ^= 1

    memory = FaultyMemory(scenario.running_positions[0])
    memory.flip = SimpleNamespace(toggle=toggle_bit)
    assert scenario.is_exact(scenario.run_attempt(memory))


def compute_import_errors(name):
    """Execute `rmfe` with one bit of table `name` flipped as soon as it exists. Return the error of every table."""
    namespace = {}
    for statement in ast.parse(inspect.getsource(rmfe)).body:
        was_defined = name in namespace
        exec(ast.unparse(statement), namespace)
        if name in namespace and not was_defined:
            namespace[name].flat[0] ^= 1
    return {each: namespace[each] ^ getattr(rmfe, each) for each in list_tables(rmfe)}


@pytest.mark.parametrize(
    ("name", "is_propagated"),
    # EXTRACT is read only during the import, so its error has an effect only through the tables derived from it.
    [("EMBED", True), *((name, name == "EXTRACT") for name in list_tables(rmfe))],
)
def test_error_in_an_embedding_table_is_detected_and_gives_no_wrong_output(name, is_propagated):
    scenario, errors = get_scenario(GROUP, "update", 0), compute_import_errors(name)

    def toggle_errors():
        for table_name in errors if is_propagated else [name]:
            getattr(rmfe, table_name)[...] ^= errors[table_name]

    for position in scenario.running_positions:
        memory = FaultyMemory(position)
        memory.flip = SimpleNamespace(toggle=toggle_errors)
        attempt = scenario.run_attempt(memory)
        assert attempt.failures and scenario.is_exact(attempt), f"worker {position}"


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
