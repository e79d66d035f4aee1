"""Sites in the inventory: the assignment of workers, the fault threshold, routes and spares. No process is started."""

import math
import random
from collections import Counter

import msgspec
import pytest
from typer.testing import CliRunner

from coded_kmeans.api.config import ClusterConfig, Profile, WorkerConfig, load_config
from coded_kmeans.cli.main import app
from coded_kmeans.cluster.assignment import assign_workers
from coded_kmeans.cluster.inventory import Inventory
from coded_kmeans.coordinator.handlers.replacement import count_site_members
from coded_kmeans.coordinator.state.catalog import Placement
from coded_kmeans.errors import InvalidInputError
from tests.support.inventories import create_inventory, write_inventory


def load_inventory(inventory):
    return msgspec.convert(inventory, Inventory)


def initialize_cluster(directory, inventory, *options):
    """Return the cluster file and the warnings of `cluster init`."""
    arguments = ["cluster", "init", directory / "cluster", "--holders", "a", *options]
    arguments += ["--inventory", write_inventory(directory, inventory)]
    result = CliRunner().invoke(app, list(map(str, arguments)), catch_exceptions=False)
    return load_config(directory / "cluster/profiles/cluster/cluster.toml", ClusterConfig), result.stderr.splitlines()


@pytest.mark.parametrize("seed", range(40))
def test_sites_and_operators_that_overlap_are_both_spread_evenly(seed):
    generator = random.Random(seed)
    hosts = [
        {
            "address": f"host-{index}.test",
            "operator": f"operator-{generator.randrange(9)}",
            "site": f"site-{generator.randrange(6)}",
            "workers": generator.randint(1, 2),
            "coordinator": index == 0,
        }
        for index in range(generator.randint(40, 90))
    ]
    assignment = assign_workers(load_inventory({"hosts": hosts}), 8, 1, 20)
    assert len(set(assignment.workers)) == len(assignment.workers) == sum(host["workers"] for host in hosts)
    assert len(assignment.groups) > 1 and {len(members) for members in assignment.groups} == {20}
    for key in ("site", "operator"):
        counters = [Counter(getattr(worker.host, key) for worker in members) for members in assignment.groups]
        for name in {host[key] for host in hosts}:
            counts = [counter[name] for counter in counters]
            assert max(counts) - min(counts) <= 1


def test_spares_come_from_an_operator_above_its_limit_and_then_from_the_largest_site():
    pairs = zip("aabcdefg", "uvwwwxyz", strict=True)
    hosts = [{"address": f"h{index}", "operator": name, "site": site} for index, (name, site) in enumerate(pairs)]
    hosts[0]["coordinator"] = True
    assignment = assign_workers(load_inventory({"hosts": hosts}), 1, 1, 6)
    assert sorted(worker.host.site for worker in assignment.spares) == ["u", "w"]


@pytest.mark.parametrize(
    ("site_count", "host_count", "privacy_threshold", "expected"),
    [(10, 30, 15, (25, 150, 2)), (10, 2, 2, (3, 20, 1)), (7, 1, 1, (2, 7, 1))],
)
def test_chosen_threshold_covers_a_site_and_the_paused_workers(site_count, host_count, privacy_threshold, expected):
    assignment = assign_workers(load_inventory(create_inventory(site_count, host_count)), privacy_threshold, None, None)
    assert (assignment.group.fault_threshold, assignment.group.size, len(assignment.groups)) == expected
    assert assignment.describe_site_risks() == []


def test_default_group_size_respects_the_limit_of_each_operator():
    hosts = [{"address": f"h{index}", "operator": f"operator-{index}", "workers": 100} for index in range(10)]
    hosts[0]["coordinator"] = True
    assignment = assign_workers(load_inventory({"hosts": hosts}), 15, None, None)
    assert (assignment.group.size, len(assignment.groups), assignment.group.fault_threshold) == (142, 7, 25)


def test_too_few_sites_for_any_threshold_are_refused():
    with pytest.raises(InvalidInputError, match=r"need fault threshold 6 .* at most 4; add sites, or pass --fault"):
        assign_workers(load_inventory(create_inventory(3, 5)), 5, None, 15)


@pytest.mark.parametrize(
    ("options", "expected_threshold", "consequence"),
    [
        ((), 3, None),
        (("--fault-threshold", 2), 2, "jobs stop while it is down and any other worker of that group is paused;"),
        (("--fault-threshold", 1), 1, "jobs stop while it is down, and the loss of its disks can lose saved uploads;"),
    ],
)
def test_init_reports_the_consequence_of_a_low_threshold(tmp_path, options, expected_threshold, consequence):
    cluster, warnings = initialize_cluster(tmp_path, create_inventory(10, 2), "--privacy-threshold", 2, *options)
    assert cluster.fault_threshold == expected_threshold
    assert len(warnings) == bool(consequence)
    assert all(consequence in each and each.endswith("need fault threshold 3") for each in warnings)


def test_control_hosts_are_chosen_at_the_three_nearest_sites(tmp_path):
    inventory = create_inventory(7, 1)
    for site, round_trip in zip(inventory["sites"], (80, 10, 30, 30, 20, 90, 90), strict=True):
        site["round_trip_milliseconds"] = round_trip
    inventory["sites"][3]["uplink_megabits_per_second"] = 1000
    cluster, _ = initialize_cluster(tmp_path, inventory, "--privacy-threshold", 1)
    assert [cluster.find_site(each).name for each in cluster.coordinator_addresses] == ["site-1", "site-3", "site-4"]
    member_hosts = sorted(path.parents[1].name for path in tmp_path.glob("cluster/hosts/*/metadata/?"))
    assert member_hosts == ["10.0.1.1", "10.0.3.1", "10.0.4.1"]
    site = cluster.find_site("10.0.3.1:1")
    assert (site.uplink_megabits_per_second, site.round_trip_milliseconds) == (1000, 30)


@pytest.mark.parametrize(
    ("coordinator_indexes", "etcd_indexes", "expected"),
    [((0, 1), (0, 2, 4), "every coordinator"), ((0, 2), (0, 1, 2), "half of the"), ((0, 2), (0, 2), "half of the")],
)
def test_control_hosts_that_depend_on_one_site_are_reported(coordinator_indexes, etcd_indexes, expected):
    inventory = create_inventory(10, 2)
    for index, host in enumerate(inventory["hosts"]):
        host.update(coordinator=index in coordinator_indexes, etcd=index in etcd_indexes)
    risk = assign_workers(load_inventory(inventory), 2, None, None).describe_site_risks()[0]
    assert risk.startswith("site 'site-0' has") and expected in risk


@pytest.mark.parametrize(
    ("table", "changes", "message"),
    [
        ("hosts", {"site": "site0"}, "site 'site0' of host 10.0.0.1 is not among"),
        ("hosts", {"site": "site-1"}, "site 'site-0' has no host"),
        ("hosts", {"private_address": "10.0.0.1:80"}, "private_address must be"),
        ("hosts", {"address": "fe80::1%eth0"}, "address must be"),
        ("hosts", {"site": "site-1", "private_address": "192.168.0.1"}, "listed 2 times in site 'site-1'"),
        ("hosts", {"site": "site-1", "private_address": "192.168.0.2", "etcd": True}, "2 etcd members"),
        ("sites", {"name": "SITE-1"}, "site 'site-1' is listed 2 times"),
        ("sites", {"uplink_megabits_per_second": 0}, "uplink_megabits_per_second"),
        ("sites", {"round_trip_milliseconds": math.nan}, "round_trip_milliseconds"),
        ("sites", {"uplink": 1}, "unknown field"),
    ],
)
def test_invalid_sites_are_refused(tmp_path, table, changes, message):
    inventory = create_inventory(7, 1)
    for index in (1, 2):
        inventory["hosts"][index].update(private_address="192.168.0.1", etcd=True, coordinator=True)
    load_config(write_inventory(tmp_path, inventory), Inventory)
    inventory[table][0].update(changes)
    with pytest.raises(InvalidInputError, match=message):
        load_config(write_inventory(tmp_path, inventory), Inventory)


def test_routes_lead_only_to_the_own_host_and_site(tmp_path):
    inventory = create_inventory(10, 2)
    for index, host in enumerate(inventory["hosts"]):
        host["private_address"] = f"192.168.0.{index + 1}"
    cluster, _ = initialize_cluster(tmp_path, inventory, "--privacy-threshold", 2)
    worker = load_config(next(tmp_path.glob("cluster/hosts/10.0.0.1/workers/*/config.toml")), WorkerConfig)
    assert worker.create_routes(cluster) == {"10.0.0.1": "127.0.0.1", "10.0.0.2": "192.168.0.2"}
    assert worker.create_routes(earlier := msgspec.structs.replace(cluster, sites=())) == {"10.0.0.1": "127.0.0.1"}
    assert msgspec.structs.replace(worker, listen_address="0.0.0.0:9000").create_routes(earlier) == {}

    profile = load_config(tmp_path / "cluster/profiles/a.toml", Profile)
    assert profile.create_routes(cluster) == {}
    routes = msgspec.structs.replace(profile, site="Site-1").create_routes(cluster)
    assert routes == {"10.0.1.1": "192.168.0.3", "10.0.1.2": "192.168.0.4"}
    with pytest.raises(InvalidInputError, match="site 'other' of the profile"):
        msgspec.structs.replace(profile, site="other").create_routes(cluster)


def test_spares_are_ranked_by_the_members_at_their_sites(tmp_path):
    cluster, _ = initialize_cluster(tmp_path, create_inventory(10, 2), "--privacy-threshold", 2, "--group-size", 18)
    placement, sites = Placement.create_initial(cluster), list(map(cluster.find_site, cluster.worker_addresses))
    first_spare, second_spare = placement.spare_workers
    assert sites[first_spare] != sites[second_spare]
    assert count_site_members(placement, cluster, sites.index(sites[second_spare])) == {first_spare: 1, second_spare: 0}
    earlier = msgspec.structs.replace(cluster, sites=())
    assert count_site_members(placement, earlier, 0) == {first_spare: 0, second_spare: 0}
