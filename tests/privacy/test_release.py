"""A holder, who sees the whole polynomials of a release, learns nothing of a withheld center even with T workers."""

import numpy as np
import pytest

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.lloyd.release import build_release
from coded_kmeans.mpc.primitives.opening import verify_shares
from coded_kmeans.mpc.runtime.program import concatenate
from tests.support import scenarios
from tests.support.audit import RankTest
from tests.support.protocol import Network, bind_function

parametrize_groups = pytest.mark.parametrize(
    ("group", "coalition"),
    [(GroupParameters(8, 2, 1), (5, 7)), (GroupParameters(8, 2, 1, 2), (0, 3)), (GroupParameters(8, 2, 1, 2), ())],
    ids=["E0", "E2", "holder_alone"],
)


def measure_release_leak(build, group, coalition, flags=(1, 0)):
    """Only the first center differs between the variants. The holder has the position n."""

    def run_scenario(recorder, variant):
        centers = [[variant + 1, (variant + 2) ** 2], [7, 9]]
        secrets = np.tile(np.column_stack([centers, flags]), (group.slot_count, 1, 1))
        # The random coefficients of the stored sharings are the workers' randomness, and unknown to the holder.
        shares = scenarios.create_inputs(PRIME_FIELD, group, coalition, group.degree, 6, variant, secrets)
        shares = shares.reshape(group.size, 2, 3)
        outputs = recorder.run_attempt(Network(group), bind_function(build, shares[..., :2], shares[..., 2:]))
        recorder.record_download([outputs[position]["0"] for position in range(group.size)], group.size)

    return RankTest(run_scenario, (*coalition, group.size)).measure_leak(PRIME_FIELD)


def build_checked_release(centers, flags):
    verify_shares([centers, release := build_release(centers, flags)])
    return release


@parametrize_groups
def test_withheld_center_is_hidden(group, coalition):
    assert measure_release_leak(build_checked_release, group, coalition) == 0


@parametrize_groups
def test_released_center_is_all_that_is_revealed(group, coalition):
    assert measure_release_leak(build_checked_release, group, coalition, flags=(0, 1)) == 2


@pytest.mark.parametrize("group", [GroupParameters(8, 2, 1), GroupParameters(8, 2, 1, 2)], ids=["E0", "E2"])
def test_local_product_reveals_the_withheld_center(group):
    """The holder divides the product by the released polynomial of the flag."""

    def build_local_product(centers, flags):
        return concatenate([centers * (1 - flags), flags], axis=1)

    assert measure_release_leak(build_local_product, group, (5, 7)) > 0
