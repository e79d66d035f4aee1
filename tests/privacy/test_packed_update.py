"""Rank tests of the update in groups with two slots, where one polynomial packs a withheld and a released center."""

import numpy as np
import pytest
from msgspec.structs import replace

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.lloyd.slot_packing import select_slots
from coded_kmeans.mpc.conversion.owners import CoordinateDealer
from coded_kmeans.mpc.conversion.pivot_agreement import PivotAgreement
from coded_kmeans.planning import programs
from tests.corruption.planted_bugs import plant_bug
from tests.privacy.slice_support import Script, list_runs, patch_agreement
from tests.support import scenarios
from tests.support.audit import RankTest

GROUP = GroupParameters(5, 1, 0)
PARAMETERS = replace(scenarios.PARAMETERS, precision_bits=1, minimum_cluster_size=1)


def measure_update_leak(group, workers, stops_after_opening=False, cluster_range=None):
    """The variants differ in the only row of cluster 0. The first of `workers` leads, and the holder has position n."""

    def suspend_after_opening(network):
        network.should_suspend = lambda message: stops_after_opening and message.conversion_count > 0

    def run_scenario(recorder, variant):
        runner = scenarios.create_task_runner(recorder, group, parameters=PARAMETERS)
        runner.configure_network, names = suspend_after_opening, []
        for values in ([variant % 2, 1, 2, 2], [0, 1]):
            secrets = np.tile(values, group.slot_count)
            shares = scenarios.create_inputs(PRIME_FIELD, group, workers, group.degree, len(values), variant, secrets)
            names.append(runner.store_shares(shares))
        outputs = runner.run_update(*names, None, row_count=3, cluster_range=cluster_range)
        if not stops_after_opening:
            release = runner.objects[outputs["release"]]
            recorder.record_download([release[position] for position in range(group.size)], group.size)

    assert group.slot_count == 2
    leaders = workers[:1] * (1 if group.surplus_count else 2)
    with patch_agreement(Script(list_runs(*leaders), workers)):
        return RankTest(run_scenario, (*workers, group.size)).measure_field_leak(PRIME_FIELD)


def test_part_of_an_update_leaks_a_withheld_center_only_with_its_previous_flag():
    assert measure_update_leak(GROUP, (3,), cluster_range=(0, 1)) == 0
    with plant_bug(programs._add_update, {"replace_clusters(flags, new_flags, *task.cluster_range)": "flags"}):
        assert measure_update_leak(GROUP, (3,), cluster_range=(0, 1)) > 0


def test_neighboring_slot_leaks_a_withheld_center_unless_it_is_multiplied_by_zero():
    assert measure_update_leak(GROUP, (3,)) == 0
    with plant_bug(select_slots, {"None] * indicators": "None] * (indicators + 1)"}):
        assert measure_update_leak(GROUP, (3,)) > 0


@pytest.mark.parametrize(
    ("group", "workers"), [(GroupParameters(7, 1, 0, 2), (5,)), (GroupParameters(7, 2, 0), (4, 0))], ids=["E2", "T2"]
)
def test_packed_operands_leak_only_if_the_free_coordinates_have_the_stored_degree(monkeypatch, group, workers):
    """The totals have degree D, but their products with the selectors have more. A colluder owns the sums' pivot."""

    def get_lower_part(dealer, coordinate_count):
        return get_source_part(dealer, coordinate_count)._replace(degree=group.degree)

    def prefer_colluder(*arguments):
        return sorted(list_eligible_workers(*arguments), key=lambda worker: worker != workers[0])

    list_eligible_workers = PivotAgreement.list_eligible_workers
    monkeypatch.setattr(PivotAgreement, "list_eligible_workers", prefer_colluder)
    assert measure_update_leak(group, workers, stops_after_opening=True) == 0
    get_source_part = CoordinateDealer._get_source_part
    monkeypatch.setattr(CoordinateDealer, "_get_source_part", get_lower_part)
    assert measure_update_leak(group, workers, stops_after_opening=True) > 0
