"""A quorum of workers that have missed confirmed replacements."""

import pytest

from coded_kmeans.errors import NotFoundError, UnavailableError
from tests.simulation.recovery import start_recovery_cluster
from tests.simulation.test_absent_workers import assert_former_members_form_no_quorum


@pytest.mark.xfail(strict=True, raises=NotFoundError, reason="that store and those workers equal an unchanged cluster")
def test_replaced_workers_do_not_confirm_a_rolled_back_store():
    assert_former_members_form_no_quorum(is_wiped=False)


@pytest.mark.xfail(strict=True, raises=NotFoundError, reason="that disk equals one of a spare that was never used")
def test_replaced_workers_do_not_recover_the_store_beside_an_earlier_disk():
    assert_former_members_form_no_quorum(is_wiped=True, empty_index=5, has_earlier_disk=True)


@pytest.mark.xfail(strict=True, raises=UnavailableError, reason="they could hold a later placement")
def test_recovery_waits_for_no_spares_that_are_gone():
    with start_recovery_cluster(group_size=4, spare_count=3) as cluster:
        job_id = cluster.create_job()
        with cluster.stop_machines(cluster.workers[4:]):
            cluster.restart_coordinators(cluster.empty_store)
            cluster.finish_job(job_id, "a")
