"""A validation verifies its mask before it uses it, in groups that can locate wrong shares."""

import pytest

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.lloyd import validation
from coded_kmeans.mpc.primitives.opening import verify_shares
from coded_kmeans.mpc.runtime.program import concatenate
from tests.privacy.test_openings import measure_check_leak

GROUP = GroupParameters(8, 2, 1, 2)


def check_degree(*arrays):
    validation._check_degree(concatenate(arrays))


@pytest.mark.parametrize("coalition", [(0, 1), (6, 7)])
def test_degree_check_leaks_only_if_the_check_of_its_mask_has_no_mask(monkeypatch, coalition):
    def verify_mask_in_the_clear(arrays, masks=None, *arguments, **options):
        verify_shares(arrays, arrays[0] * 0 if masks is None else masks, *arguments, **options)

    assert measure_check_leak(PRIME_FIELD, check_degree, GROUP, coalition) == 0
    monkeypatch.setattr(validation, "verify_shares", verify_mask_in_the_clear)
    assert measure_check_leak(PRIME_FIELD, check_degree, GROUP, coalition) > 0
