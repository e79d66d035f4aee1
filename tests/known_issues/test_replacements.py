"""A quorum of workers that have missed confirmed replacements."""

import pytest

from coded_kmeans.errors import NotFoundError
from tests.simulation.test_absent_workers import assert_former_members_form_no_quorum


@pytest.mark.xfail(strict=True, raises=NotFoundError, reason="that store and those workers equal an unchanged cluster")
def test_replaced_workers_do_not_confirm_a_rolled_back_store():
    assert_former_members_form_no_quorum(is_wiped=False)


@pytest.mark.xfail(strict=True, raises=NotFoundError, reason="an empty spare equals one that was never used")
def test_replaced_workers_do_not_recover_the_store_beside_an_empty_spare():
    assert_former_members_form_no_quorum(is_wiped=True, has_empty_spare=True)
