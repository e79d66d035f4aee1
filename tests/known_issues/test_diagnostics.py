"""Estimates and marks of the status that are wrong."""

import pytest

from tests.status.test_forecast import replay_eight_sites
from tests.status.test_sites import BYTES_PER_SECOND, create_link, measure_sites


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the estimate assumes that the site stays absent")
def test_estimate_is_within_15_percent_while_a_site_that_will_return_is_absent():
    assert max(abs(error) for _, is_absent, error in replay_eight_sites() if is_absent) < 0.15


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a site is compared with the median site")
def test_half_of_the_sites_are_marked_slow():
    def get_link(*ends):
        return create_link(4, BYTES_PER_SECOND // 10) if min(ends) // 3 < 5 else create_link(0.3)

    assert [site.name for site in measure_sites(get_link) if site.is_slow] == list("01234")
