"""The plan of a change and its steps, without processes."""

from collections import Counter
from unittest import mock

import pytest
from msgspec.structs import replace

from coded_kmeans import InvalidInputError
from coded_kmeans.api.reconfiguration_requests import ReconfigurationStatus
from coded_kmeans.cluster.directory import initialize_bundles, initialize_cluster
from coded_kmeans.cluster.reconfiguration.plan import ChangeRequest, describe_change, plan_change
from coded_kmeans.cluster.reconfiguration.steps import Waiting, check_all_steps, choose_step
from coded_kmeans.coordinator.handlers.replacement import _list_usable_spares, assign_spare
from coded_kmeans.coordinator.state.catalog import Placement
from tests.reconfiguration.support import create_host, parse_inventory

NETWORK = "10.0.0"
CONTROL_HOST = create_host(NETWORK, 100, workers=0, coordinator=True)


def create_inventory(numbers, *further_hosts):
    return parse_inventory([CONTROL_HOST, *(create_host(NETWORK, each, workers=2) for each in numbers), *further_hosts])


@pytest.fixture
def cluster(tmp_path):
    options = {"privacy_threshold": 2, "fault_threshold": 1, "holders": ["a"], "has_keys": False}
    return initialize_bundles(tmp_path, create_inventory(range(4)), **options)


def create_status(cluster, placement, **changes):
    status = ReconfigurationStatus(
        configuration_number=cluster.configuration_number,
        groups=placement.groups,
        former_members=tuple(index for _, index in placement.former_members),
        usable_workers=tuple(cluster.worker_indexes),
        active_job_ids=(),
        restartable_job_ids=(),
        holders=(),
        untransferred_job_ids=(),
        damaged_job_ids=(),
        incomplete_groups=(),
        undurable_job_ids=(),
        obsolete_job_ids=(),
        obsolete_workers=(),
    )
    return replace(status, **changes)


def take_step(request, cluster, placement=None, stored_workers=None, **changes):
    placement = (placement or Placement.create_initial(cluster)).apply_configuration(cluster)
    status = create_status(cluster, placement, **changes)
    plan = plan_change(request, cluster, status.groups, status.former_members)
    if plan.roster.cluster != cluster:
        return plan.roster.cluster.create_successor()
    stored_workers = cluster.worker_indexes if stored_workers is None else stored_workers
    return choose_step(cluster, plan, status, stored_workers, cluster.coordinator_indexes)


def list_configurations(request, cluster, placement=None):
    """Every step plans anew, as a repeated command does."""
    configurations, first = [], (placement or Placement.create_initial(cluster)).apply_configuration(cluster)
    check_all_steps(request, cluster, first.groups, [index for _, index in first.former_members])
    while cluster := take_step(request, cluster, placement):
        cluster.validate()
        configurations.append(cluster)
        assert len(configurations) <= 4
    return configurations


def test_further_hosts_become_spares_and_keep_the_rank_of_the_placement(cluster):
    [later] = list_configurations(ChangeRequest(inventory=create_inventory(range(9))), cluster)
    placement = Placement.create_initial(cluster)
    extended = placement.apply_configuration(later)
    assert (extended.groups, extended.spare_workers, extended.rank) == (placement.groups, (*range(8, 18),), 0)
    assert extended == Placement.create_initial(later)
    assert assign_spare(extended, later, 0, [8]).rank == -1


@pytest.mark.parametrize(
    ("numbers", "options", "expected_shape"),
    [
        ([0, 1, 2, 4], {}, (2, 1, 8, 1)),
        ([0, 1, 2], {}, (2, 1, 6, 1)),
        (range(5), {"fault_threshold": 2}, (2, 2, 10, 1)),
        (range(8), {"group_count": 2}, (2, 1, 8, 2)),
        (range(6), {"group_count": 2}, (2, 1, 6, 2)),
        (range(1, 9), {"privacy_threshold": 1, "group_size": 6}, (1, 1, 6, 2)),
    ],
)
def test_change_converges_and_no_operator_exceeds_the_threshold(cluster, numbers, options, expected_shape):
    request = ChangeRequest(inventory=create_inventory(numbers), **options)
    *_, final = configurations = list_configurations(request, cluster)
    assert (final.privacy_threshold, final.fault_threshold, final.group_size, final.group_count) == expected_shape
    assert {final.worker_operators[each] for each in final.worker_indexes} == {f"operator-{each}" for each in numbers}
    assert Placement.create_initial(final).rank < Placement.create_initial(cluster).rank - len(final.worker_addresses)
    for each in configurations:
        assert each.worker_addresses[:8] == cluster.worker_addresses
        for shape in filter(None, (each.shape, each.target_shape)):
            assert set(shape.members).isdisjoint(each.retired_workers)
            for members in shape.groups:
                assert (
                    max(Counter(each.worker_operators[index] for index in members).values()) <= shape.privacy_threshold
                )
    assert final.select_shape(0).group == cluster.group
    assert describe_change(final, plan_change(request, final, final.shape.groups, ())) == []


def test_operator_above_the_threshold_is_named(cluster):
    inventory = create_inventory(range(2), create_host(NETWORK, 7, workers=4, operator="Large Bank"))
    with pytest.raises(InvalidInputError, match="operator 'large bank' would have 4 of the 8 workers of group 0"):
        take_step(ChangeRequest(inventory=inventory, group_size=8), cluster)
    with pytest.raises(InvalidInputError, match=r"operator 'operator-.' would have 2 .* privacy threshold 1"):
        take_step(ChangeRequest(inventory=create_inventory(range(4)), privacy_threshold=1, group_size=8), cluster)


def test_host_cannot_change_its_operator(cluster):
    inventory = create_inventory(range(3), create_host(NETWORK, 3, workers=2, operator="other"))
    with pytest.raises(InvalidInputError, match="belongs to operator 'operator-3', not to 'other'"):
        take_step(ChangeRequest(inventory=inventory), cluster)


def test_moved_host_keeps_its_workers_and_their_shares(cluster):
    keys = {"workers": 2, "operator": "operator-3", "previous_address": f"{NETWORK}.3", "base_port": 8000}
    [moved] = list_configurations(
        ChangeRequest(inventory=create_inventory(range(3), create_host(NETWORK, 9, **keys))), cluster
    )
    assert moved.worker_addresses == (*cluster.worker_addresses[:6], f"{NETWORK}.9:8003", f"{NETWORK}.9:8004")
    assert (moved.shape, moved.retired_workers) == (cluster.shape, ())
    with pytest.raises(InvalidInputError, match="is the address of another host"):
        take_step(ChangeRequest(inventory=create_inventory(range(4), create_host(NETWORK, 9, **keys))), cluster)


@pytest.mark.parametrize("keys", [{"base_port": 8000}, {"address": f"{NETWORK}.9", "previous_address": f"{NETWORK}.3"}])
def test_host_moves_and_loses_a_worker_in_one_change(cluster, keys):
    host = create_host(NETWORK, 3, workers=1) | keys
    *_, final = list_configurations(ChangeRequest(inventory=create_inventory(range(3), host)), cluster)
    assert final.retired_workers == (7,)
    assert final.worker_addresses[6] == f"{host['address']}:{host.get('base_port', 7400) + 3}"


@pytest.mark.parametrize("worker_counts", [[4] * 9 + [3], [4] * 9, [8] + [4] * 8])
def test_groups_are_those_of_init_if_the_workers_do_not_fill_the_present_ones(tmp_path, worker_counts):
    def create_hosts(counts):
        hosts = [create_host(NETWORK, number, workers=count) for number, count in enumerate(counts)]
        return parse_inventory([CONTROL_HOST, *hosts])

    options = {"privacy_threshold": 2, "fault_threshold": 3, "holders": ["a"], "has_keys": False}
    cluster = initialize_bundles(tmp_path / "first", create_hosts([4] * 10), **options)
    expected = initialize_bundles(tmp_path / "expected", create_hosts(worker_counts), **options)
    *_, final = list_configurations(ChangeRequest(inventory=create_hosts(worker_counts)), cluster)
    assert (cluster.group_count, cluster.group_size, expected.group_count) == (2, 20, 2)
    assert (final.group_count, final.group_size) == (2, expected.group_size)


def test_target_is_dropped_while_a_failed_job_can_restart(cluster):
    request = ChangeRequest(inventory=create_inventory(range(3)))
    targeted = take_step(request, cluster)
    dropped = take_step(request, targeted, restartable_job_ids=("x",))
    assert (dropped.shape, dropped.target_shape) == (cluster.shape, None)
    assert "cancelled jobs x," in take_step(request, dropped, restartable_job_ids=("x",)).reason


def test_replaced_worker_is_neither_a_member_nor_a_spare_of_a_later_shape(cluster):
    [cluster] = list_configurations(ChangeRequest(inventory=(inventory := create_inventory(range(6)))), cluster)
    placement = assign_spare(Placement.create_initial(cluster), cluster, 0, [8])
    *_, final = list_configurations(ChangeRequest(inventory=inventory, fault_threshold=2), cluster, placement)
    placement = placement.apply_configuration(final)
    assert sorted(sum(placement.groups, placement.spare_workers)) == [*range(1, 12)]


def test_spare_on_the_host_of_the_replaced_worker_is_not_used(tmp_path):
    options = {"privacy_threshold": 2, "fault_threshold": 1, "group_size": 6, "holders": ["a"], "has_keys": False}
    cluster = initialize_bundles(tmp_path, create_inventory(range(4)), **options)
    link = mock.Mock(heartbeat=mock.Mock(free_bytes=1, write_error=None))
    registry = mock.Mock(get_responsive_workers=list, links=dict.fromkeys(range(8), link))
    context = mock.Mock(cluster=cluster, registry=registry, view=mock.Mock(jobs={}))
    context.suspects.excluded_workers = set()
    worker_index = cluster.worker_operators.index(cluster.worker_operators[6])
    assert _list_usable_spares(context, Placement.create_initial(cluster), worker_index) == [7]
    context.suspects.excluded_workers = {7}  # As a member of earlier groups.
    assert _list_usable_spares(context, Placement.create_initial(cluster), worker_index) == []


@pytest.mark.parametrize(("operator", "is_usable"), [("operator-0", False), ("other", True)])
def test_spares_that_can_join_no_group_get_a_warning(cluster, operator, is_usable):
    request = ChangeRequest(inventory=create_inventory(range(4), create_host(NETWORK, 9, operator=operator)))
    warnings = plan_change(request, cluster, cluster.shape.groups, ()).warnings
    assert [each.partition(",")[0] for each in warnings] == ["no spare can replace a worker of group 0"] * (
        not is_usable
    )


def test_each_step_waits_for_its_condition(cluster):
    request = ChangeRequest(inventory=create_inventory([0, 1, 2, 4]))
    added, targeted, applied, _ = list_configurations(request, cluster)
    for configuration, changes, expected in (
        (added, {"stored_workers": range(2, 10)}, "workers [0, 1] to store configuration 1"),
        (added, {"usable_workers": range(9)}, "workers [9] to run with writable disks, on 10.0.0.4"),
        (added, {"usable_workers": range(2, 10)}, "workers [0, 1] to run with writable disks, on 10.0.0.0"),
        (added, {"active_job_ids": ("x",)}, "the end of jobs x"),
        (targeted, {"active_job_ids": ("x",)}, "the end of jobs x"),
        (targeted, {"untransferred_job_ids": ("x",)}, "the transfer of the results of jobs x"),
        (
            targeted,
            {"untransferred_job_ids": ("x",), "usable_workers": range(2, 10)},
            "workers [0, 1] to run with writable disks",
        ),
        (
            targeted,
            {"incomplete_groups": (0,), "usable_workers": (*range(6), 8, 9)},
            "workers [6, 7] to run with writable disks",
        ),
        (targeted, {"incomplete_groups": (0,)}, "the new groups [0] to store the records and the audit log"),
        (
            applied,
            {"undurable_job_ids": ("x",)},
            "a quorum to hold the new shares of jobs x, or `job delete` of those whose status names lost shares",
        ),
        (
            applied,
            {"obsolete_workers": (0, 6), "obsolete_job_ids": ("x",)},
            "workers [0] to delete earlier shares of jobs x",
        ),
    ):
        assert take_step(request, configuration, **changes) == Waiting(expected)
    assert take_step(request, added, stored_workers=range(1, 10), usable_workers=range(1, 10)) == targeted


def test_another_request_abandons_the_target(cluster):
    targeted = list_configurations(ChangeRequest(inventory=create_inventory([0, 1, 2, 4])), cluster)[1]
    *_, final = list_configurations(ChangeRequest(inventory=create_inventory(range(4))), targeted)
    assert (final.shape, final.target_shape, final.retired_workers) == (cluster.shape, None, (8, 9))
    assert final.select_shape(final.configuration_number) is final


def test_local_cluster_retires_spares_before_members(tmp_path):
    options = {"worker_count": 9, "privacy_threshold": 1, "fault_threshold": 1, "group_size": 4, "holders": ["a"]}
    cluster = initialize_cluster(tmp_path, **options)
    marked, smaller = list_configurations(ChangeRequest(worker_count=8), cluster)
    assert (marked.leaving_workers, marked.retired_workers) == ((8,), ())
    assert (smaller.shape, smaller.retired_workers) == (cluster.shape, (8,))
    *_, final = list_configurations(ChangeRequest(worker_count=5, coordinator_count=2), smaller)
    assert (final.group_count, final.worker_indexes, final.coordinator_indexes) == (1, [*range(5)], [0, 1])
    with pytest.raises(InvalidInputError, match="3 workers are too few"):
        take_step(ChangeRequest(worker_count=3), final)


def create_site_inventory(numbers):
    """No host has a coordinator or etcd, and the site with the lowest number has the shortest round trip."""
    sites = [{"name": f"operator-{each}", "round_trip_milliseconds": 10 + each} for each in numbers]
    return parse_inventory([create_host(NETWORK, each) for each in numbers], sites)


@pytest.mark.parametrize(
    ("numbers", "expected_numbers"),
    [(range(8), [1, 2, 3]), (range(2, 8), [2, 3, 4]), ([0, *range(3, 8)], [0, 3, 4]), (range(4, 10), [4, 5, 6])],
)
def test_chosen_control_hosts_are_kept_and_completed_to_three(tmp_path, numbers, expected_numbers):
    options = {"privacy_threshold": 1, "fault_threshold": 1, "holders": ["a"], "has_keys": False}
    initial = initialize_bundles(tmp_path, create_site_inventory(range(1, 7)), **options)
    request = ChangeRequest(inventory=create_site_inventory(numbers))
    expected_addresses = [f"{NETWORK}.{each}" for each in expected_numbers]
    for configuration in (initial, *list_configurations(request, initial)):
        roster = request.match_processes(configuration)
        assert [host.address for host in roster.inventory.etcd_hosts] == expected_addresses
        assert sorted(host.address for host in roster.coordinators.values()) == expected_addresses
    assert len(configuration.coordinator_indexes) == 3
