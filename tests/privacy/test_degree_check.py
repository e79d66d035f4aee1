"""A validation's degree check opens two proportional combinations of the shares."""

import functools

import pytest

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.lloyd import validation
from coded_kmeans.mpc.primitives import opening
from coded_kmeans.mpc.runtime.program import concatenate
from tests.privacy.test_openings import measure_check_leak

GROUP = GroupParameters(8, 2, 1, 2)


def check_degree(*arrays):
    validation._check_degree(concatenate(arrays))


@pytest.mark.parametrize("coalition", [(0, 1), (6, 7)])
def test_degree_check_leaks_only_if_its_two_answers_share_their_mask(monkeypatch, coalition):
    assert measure_check_leak(PRIME_FIELD, check_degree, GROUP, coalition) == 0
    monkeypatch.setattr(opening, "sample_check_masks", functools.cache(opening.sample_check_masks))
    assert measure_check_leak(PRIME_FIELD, check_degree, GROUP, coalition) > 0
