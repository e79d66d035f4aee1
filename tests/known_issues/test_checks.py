"""Open bugs of the checks of shares."""

import pytest

from coded_kmeans.errors import UnavailableError
from tests.simulation.recovery import start_recovery_cluster
from tests.simulation.test_small_groups import create_job_with_wrong_share, flip_stored_bit, remove_linear_checksums


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="D + 2 shares detect a wrong one, but cannot locate it")
def test_group_with_one_surplus_answer_repairs_a_wrong_copy_among_the_last_ones_of_an_earlier_release():
    with start_recovery_cluster(group_size=5) as cluster:
        cluster.finish_job(create_job_with_wrong_share(cluster, missing_indexes=[4]), "a")


@pytest.mark.xfail(
    strict=True, raises=UnavailableError, reason="a download excludes a share only if D + 3 others agree"
)
def test_wrong_result_share_of_an_earlier_release_does_not_block_a_download():
    with start_recovery_cluster(group_size=4) as cluster:
        cluster.finish_job(job_id := cluster.create_job(), "a")
        cluster.run_until(lambda: cluster.count_copies("/labels-") == 4)
        remove_linear_checksums(cluster)
        flip_stored_bit(cluster, 1, "/labels-")
        cluster.assert_result(job_id, "a")
