"""Inventories, bundles and the limit of T workers per operator and group. No process is started."""

import ssl
from collections import Counter

import msgspec
import pytest

from coded_kmeans.api.config import ClusterConfig, Profile, WorkerConfig, load_config
from coded_kmeans.cluster.directory import initialize_bundles
from coded_kmeans.cluster.etcd import MemberConfig, build_member_command
from coded_kmeans.cluster.inventory import Inventory
from coded_kmeans.coordinator.handlers.replacement import assign_spare
from coded_kmeans.coordinator.state.catalog import Placement
from coded_kmeans.errors import InvalidInputError, RefusedError
from coded_kmeans.worker import main as worker_main


def create_cluster(tmp_path, hosts, **options):
    """The first host runs the coordinator, and host I has the address 127.0.0.(I + 2)."""
    hosts = [
        {"address": f"127.0.0.{index + 2}", "operator": f"operator-{index}", "coordinator": index == 0} | host
        for index, host in enumerate(hosts)
    ]
    hosts = [{key: value for key, value in host.items() if value is not None} for host in hosts]
    (tmp_path / "inventory.toml").write_bytes(msgspec.toml.encode({"hosts": hosts}))
    options = {"privacy_threshold": 1, "fault_threshold": 1, "holders": ["cluster", "ca"]} | options
    return initialize_bundles(tmp_path / "cluster", load_config(tmp_path / "inventory.toml", Inventory), **options)


def test_bundles_and_profiles_are_self_contained(tmp_path):
    cluster = create_cluster(tmp_path, [{"etcd": True}, {"data_directory": "/disk"}, {}, {}])
    first, second, profiles = (
        (tmp_path / "cluster" / path).rename(tmp_path / path.replace("/", "-"))
        for path in ("hosts/127.0.0.2", "hosts/127.0.0.3", "profiles")
    )
    assert [str(path.relative_to(second)) for path in second.rglob("*.key")] == ["workers/1/identity.key"]
    assert len(list(first.rglob("*.key"))) == 4 and not list(first.glob("*.key"))
    worker = load_config(second / "workers/1/config.toml", WorkerConfig)
    member = load_config(first / "metadata/0/config.toml", MemberConfig)
    for config in (worker, member, *(load_config(path, Profile) for path in profiles.glob("*.toml"))):
        assert load_config(config.cluster, ClusterConfig) == cluster
        ssl.create_default_context(cafile=config.ca_certificate).load_cert_chain(config.certificate, config.private_key)
    assert (worker.listen_address, cluster.worker_addresses[1]) == ("0.0.0.0:7403", "127.0.0.3:7403")
    assert str(worker.data_directory) == "/disk/workers/1"
    assert {
        "--listen-peer-urls=https://0.0.0.0:7401",
        "--initial-advertise-peer-urls=https://127.0.0.2:7401",
        "--advertise-client-urls=https://127.0.0.2:7400",
    } <= set(build_member_command(member, cluster_token="token"))


def test_host_without_workers_needs_no_operator(tmp_path):
    cluster = create_cluster(tmp_path, [{"workers": 0, "operator": None}, {}, {}, {}, {}])
    assert cluster.worker_operators == tuple(f"operator-{index}" for index in range(1, 5))


def test_operators_are_spread_evenly_and_the_largest_supplies_the_spares(tmp_path):
    operators = "abcdabcdabcabcabaadeeea"
    hosts = [{"operator": operator} for operator in operators]
    cluster = create_cluster(tmp_path, hosts, privacy_threshold=2, fault_threshold=2, group_size=7)
    assert cluster.worker_operators[21:] == ("a", "a")
    groups = [Counter(cluster.worker_operators[start : start + 7]) for start in (0, 7, 14)]
    for operator in set(operators):
        counts = [group[operator] for group in groups]
        assert max(counts) <= min(min(counts) + 1, 2)
    for address, operator in zip(cluster.worker_addresses, cluster.worker_operators, strict=True):
        assert operators[int(address.split(":")[0].split(".")[3]) - 2] == operator


@pytest.mark.parametrize(
    ("first_hosts", "message"),
    [
        ([{"operator": "a"}, {"operator": "a"}], "operator 'a' would have 2"),
        ([{"workers": 2}], "operator 'operator-0' would have 2"),
        ([{"operator": "North Bank"}, {"operator": "north\u00a0bank "}], "operator 'north bank' would have 2"),
        ([{}, {"operator": None}, {"operator": " "}], r"operator is missing for 2 .* first for 127\.0\.0\.3"),
        ([{"address": "../a"}], "address must be"),
        ([{"address": "127.0.0.2:80"}], "without a port"),
        ([{}, {"address": "127.0.0.2"}], "listed 2 times"),
        ([{"coordinator": False}], "at least one host"),
        ([{}, {"coordinator": True}], "etcd = true"),
        ([{}, {"workers": 0}], "has no worker"),
        ([{"data_directory": "disk"}], "absolute path"),
        ([{"listen_address": "name"}], "IPv4"),
        ([{"base_port": 65533}], "above 65535"),
        ([{"worker": 1}], "unknown field"),
    ],
)
def test_invalid_inventory_creates_nothing(tmp_path, first_hosts, message):
    remaining_count = 4 - sum(host.get("workers", 1) for host in first_hosts)
    with pytest.raises(InvalidInputError, match=message):
        create_cluster(tmp_path, first_hosts + [{}] * remaining_count)
    assert not (tmp_path / "cluster").exists()


def test_replacement_counts_current_and_former_members():
    cluster = ClusterConfig(
        cluster_id="0",
        privacy_threshold=1,
        fault_threshold=1,
        group_size=4,
        group_count=2,
        worker_addresses=("",) * 12,
        coordinator_addresses=(),
        worker_operators=(*"abcd", *"fghi", *"aeej"),
    )

    def replace_worker(placement, worker_index):
        return assign_spare(placement, cluster, worker_index, placement.spare_workers)

    placement = replace_worker(replace_worker(Placement.create_initial(cluster), 0), 9)
    assert (placement.groups[0], placement.spare_workers) == ((11, 1, 2, 3), (8, 10))
    with pytest.raises(RefusedError, match="current or former workers in group 0"):
        replace_worker(placement, 1)
    assert replace_worker(placement, 4).groups[1] == (8, 5, 6, 7)


@pytest.mark.parametrize(
    ("budget_bytes", "host_gibibytes", "expected"),
    [(None, 40, (12 * 2**30, 8)), (None, 6, (5 * 2**29, 2)), (2**32, 40, (2**32, 3))],
)
def test_workers_of_a_host_divide_its_memory_unless_a_budget_is_given(
    tmp_path, monkeypatch, budget_bytes, host_gibibytes, expected
):
    hosts = [{"workers": 2}, {}, {}, {}, {}]
    cluster = create_cluster(tmp_path, hosts, privacy_threshold=2, worker_memory_budget_bytes=budget_bytes)
    monkeypatch.setattr(worker_main, "count_usable_memory_bytes", lambda: host_gibibytes * 2**30)
    monkeypatch.setattr(worker_main, "count_usable_cores", lambda: 16)
    config_path = next((tmp_path / "cluster/hosts/127.0.0.2").glob("workers/*/config.toml"))
    cluster, _, engine_count = worker_main._apply_host_resources(config_path, cluster)
    assert (cluster.worker_memory_budget_bytes, engine_count) == expected
