"""Rank tests of the tournament and of the sums as triple products. test_production_size.py has their linear steps."""

from functools import partial

import numpy as np
import pytest

from coded_kmeans.circuits.tournament import Round, build_argmin_circuit
from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.coding.rmfe import EMBED
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.lloyd import sums
from coded_kmeans.mpc.primitives.evaluator import evaluate_circuit
from coded_kmeans.mpc.primitives.reshare import reshare, reshare_in_parts, reshare_slot_sum
from coded_kmeans.mpc.runtime.pads import ExtractedPadPool
from tests.support import scenarios
from tests.support.audit import RankTest
from tests.support.protocol import Network, bind_function

GROUP = GroupParameters(5, 1, 0)
"""The smallest group with two parts."""
CLUSTER_COUNT, COLUMN_COUNT = 4, 2


def measure_sum_leak(group, coalition):
    """The variants permute the same labeled rows. The view includes the whole polynomials of the totals."""
    row_count = group.slot_count * COLUMN_COUNT
    labels = np.arange(row_count) % CLUSTER_COUNT
    table = np.column_stack([labels & 1, labels >> 1, np.arange(row_count) ** 2 + 1])

    def sum_rows(values):
        return reshare_slot_sum(sums.sum_triple_products(values[2:], values[:2], CLUSTER_COUNT))

    def run_scenario(recorder, variant):
        secrets = np.random.default_rng([2, variant]).permutation(table).reshape(-1, COLUMN_COUNT, 3).swapaxes(1, 2)
        shares = scenarios.create_inputs(
            PRIME_FIELD, group, coalition, group.degree, 3 * COLUMN_COUNT, variant, secrets
        )
        outputs = recorder.run_attempt(Network(group), bind_function(sum_rows, shares.reshape(group.size, 3, -1)))
        recorder.record_download([outputs[position]["0"] for position in range(group.size)], group.size)

    assert len(sums.list_slot_parts(group)) > 1
    return RankTest(run_scenario, (*coalition, group.size)).measure_leak(PRIME_FIELD)


@pytest.mark.parametrize(
    ("group", "coalition"),
    [(GROUP, (4,)), (GroupParameters(7, 1, 0, 2), (1,)), (GroupParameters(9, 2, 0), (3, 8))],
    ids=["T1", "E2", "T2"],
)
def test_triple_products_reveal_only_the_totals(group, coalition):
    assert measure_sum_leak(group, coalition) == 0


def test_parts_that_share_their_pads_leak(monkeypatch):
    monkeypatch.setattr(sums, "reshare_in_parts", partial(reshare_in_parts, pool_type=scenarios.SharedSecondHopPadPool))
    assert measure_sum_leak(GROUP, (4,)) > 0


def test_products_leak_if_their_pads_mask_only_the_slots(monkeypatch):
    class StoredDegreePadPool(ExtractedPadPool):
        def __init__(self, code, _):
            super().__init__(code, code.group.degree)

    monkeypatch.setattr(sums, "reshare", partial(reshare, pool_type=StoredDegreePadPool))
    assert measure_sum_leak(GROUP, (4,)) > 0


def test_tournament_on_differences_leaks_only_with_zeroed_pads():
    """Its second round compares flagged entries, without selecting the winners."""
    group, coalition = GroupParameters(3, 1, 0), (2,)
    circuit = build_argmin_circuit(3, 1, (Round(selects_winners=False, first_run_length=1),) * 2)

    def run_scenario(recorder, variant):
        secrets = EMBED[np.random.default_rng([2, variant]).integers(16, size=3)]
        shares = scenarios.create_inputs(BINARY_FIELD, group, coalition, group.degree, 3, variant, secrets)
        recorder.run_attempt(Network(group), bind_function(partial(evaluate_circuit, circuit), shares[..., None]))

    assert RankTest(run_scenario, coalition).measure_leak(BINARY_FIELD) == 0
    assert RankTest(run_scenario, coalition, is_zeroed=True).measure_leak(BINARY_FIELD) > 0
