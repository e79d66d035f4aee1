"""Groups with S > T, in which a site fails while the remaining slack is paused in rotation."""

import pytest
from msgspec.structs import replace

from coded_kmeans.api.sites import Site, SiteHost
from coded_kmeans.coordinator.scheduling.leader_sites import list_leader_sites
from tests.simulation.degradation import SITE_FAULT_KINDS
from tests.simulation.runner import run_seed
from tests.simulation.scenario import FIRST_SITE_SEED, draw_scenario


@pytest.mark.parametrize("index", range(len(SITE_FAULT_KINDS)))
def test_schedule_with_a_failed_site_keeps_promises(index):
    outcome = run_seed(FIRST_SITE_SEED + index)
    assert not outcome.violations
    assert SITE_FAULT_KINDS[index] in {kind for kind, _ in outcome.coverage}


def test_expected_speed_of_a_site_is_its_uplink_per_member_over_the_median():
    sites = tuple(
        Site(name=str(indexes), uplink_megabits_per_second=rate, hosts=tuple(SiteHost(f"worker-{i}") for i in indexes))
        for indexes, rate in [((0, 1), 100), ((2,), 50), ((3, 4), 10), ((5,), None)]
    )
    cluster = replace(draw_scenario(FIRST_SITE_SEED).cluster, sites=sites)
    expected = ((0, 3), 0.1), ((1, 2), 1.0), ((4,), 1.0), ((6,), 1.0)
    assert list_leader_sites(cluster, (4, 0, 1, 3, 2, 7, 5)) == expected
