"""Whole batches in slices give the reference's labels and totals."""

import pytest

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.lloyd import sums
from coded_kmeans.mpc.masks import slicing
from coded_kmeans.mpc.slices import primitives
from tests.slices.support import create_batch
from tests.support.protocol import Faults, Network

GROUPS = [GroupParameters(*sizes).add_surplus() for sizes in [(3, 1, 0), (4, 1, 1), (11, 2, 2), (14, 2, 3), (16, 1, 2)]]
MASK_FORMS = {"computed": None, "stored": {}, "small": {"block_count": 3}, "compact": {"is_compact": True}}
PAUSES = Faults(max_delay_ticks=4, duplicate_probability=0.1, pause_seconds=0.15)


@pytest.fixture(autouse=True)
def use_small_slices(monkeypatch):
    monkeypatch.setattr(slicing, "MAXIMUM_MASK_UNITS", 16)
    monkeypatch.setattr(primitives, "MAXIMUM_HOP_BYTES", 2**12)


@pytest.mark.parametrize("form", MASK_FORMS)
@pytest.mark.parametrize("group", GROUPS, ids=str)
def test_batch_is_exact_under_rotating_pauses(group, form):
    batch = create_batch(group, 41 * group.block_row_count - 1, cluster_count=5)
    if MASK_FORMS[form] is not None:
        batch.prepare_masks(Network(group, 1, PAUSES), **MASK_FORMS[form])
    batch.check_results(batch.run(Network(group, 2, PAUSES)))


@pytest.mark.parametrize("options", [{"needs_labels": False}, {"needs_totals": False}], ids=str)
def test_batch_computes_only_the_needed_result(options):
    batch = create_batch(GROUPS[2], 100, **options)
    results = batch.run(Network(GROUPS[2]))
    batch.check_results(results)
    assert len(results[0]) == 1


def test_triple_products_are_exact(monkeypatch):
    monkeypatch.setattr(sums, "prefers_triple_products", lambda *_: True)
    batch = create_batch(GROUPS[4], 100, cluster_count=13)
    batch.check_results(batch.run(Network(GROUPS[4], 0, PAUSES)))


@pytest.mark.parametrize(("feature_count", "precision_bits"), [(2, 29), (4, 29)])
def test_widest_scores_are_exact(feature_count, precision_bits):
    batch = create_batch(GROUPS[4], 200, feature_count=feature_count, precision_bits=precision_bits)
    batch.check_results(batch.run(Network(GROUPS[4])))
