"""From written samples of links to the status of sites. Ten sites have three workers each, in one group."""

import itertools
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from coded_kmeans.api.config import ClusterConfig
from coded_kmeans.api.control import Heartbeat
from coded_kmeans.api.link_reports import list_worker_sites
from coded_kmeans.api.sites import Site, SiteHost
from coded_kmeans.coordinator.state.catalog import Placement
from coded_kmeans.coordinator.status.links import describe_failing_links, inspect_links
from coded_kmeans.coordinator.status.sites import describe_sites
from coded_kmeans.mpc.runtime.messages import build_bitmap, encode_bitmap
from coded_kmeans.net.mesh import SAMPLE_SECONDS, LinkSample
from coded_kmeans.worker.link_monitor import LinkMonitor

WORKERS = range(30)
CLUSTER = ClusterConfig(
    cluster_id="0",
    privacy_threshold=3,
    fault_threshold=5,
    group_size=30,
    group_count=1,
    worker_addresses=tuple(f"host-{index // 3}:{7403 + index % 3}" for index in WORKERS),
    coordinator_addresses=("host-0:7402",),
    sites=tuple(Site(name=str(index), hosts=(SiteHost(f"host-{index}"),)) for index in range(10)),
)
BYTES_PER_SECOND = 10**6


def create_context(cluster, heartbeats):
    """Exactly the workers in `heartbeats` are responsive."""
    placement = Placement.create_initial(cluster)
    registry = SimpleNamespace(
        links={index: SimpleNamespace(heartbeat=each) for index, each in heartbeats.items()},
        get_responsive_workers=lambda indexes: [index for index in indexes if index in heartbeats],
    )
    return SimpleNamespace(
        cluster=cluster,
        registry=registry,
        view=SimpleNamespace(placement=placement),
        list_usable_workers=lambda group_index: registry.get_responsive_workers(placement.groups[group_index]),
    )


def measure_sites(get_link, sample_count=40, idle_count=0, absent_workers=()):
    """`get_link` returns the bytes per second and the backlog from one worker to another."""
    heartbeats = {}
    for sender in set(WORKERS).difference(absent_workers):
        monitor = LinkMonitor(list_worker_sites(CLUSTER), sender)
        links = {receiver: get_link(sender, receiver) for receiver in WORKERS if receiver != sender}
        samples = [
            LinkSample(receiver, SAMPLE_SECONDS, rate * SAMPLE_SECONDS, backlog_bytes, False)
            for receiver, (rate, backlog_bytes) in links.items()
        ]
        for index in range(sample_count + idle_count):
            monitor.record_samples(samples if index < sample_count else [], index * SAMPLE_SECONDS)
            report = monitor.encode_report(index * SAMPLE_SECONDS)
        heartbeats[sender] = Heartbeat(b"", 0, encode_bitmap(build_bitmap(links)), {}, 0.0, link_report=report)
    context = create_context(CLUSTER, heartbeats)
    return describe_sites(context, inspect_links(context))


def create_link(lateness_seconds, rate=BYTES_PER_SECOND):
    return rate, lateness_seconds * rate


@pytest.mark.parametrize("lateness_seconds", [0.03, 1.0])
def test_equal_sites_have_their_rates_and_none_is_slow(lateness_seconds):
    for site in measure_sites(lambda *_: create_link(lateness_seconds)):
        rates = site.sent_bytes_per_second, site.received_bytes_per_second
        assert rates == pytest.approx([3 * 27 * BYTES_PER_SECOND] * 2, rel=0.01)
        assert site.lateness_seconds == pytest.approx(lateness_seconds, rel=0.1)
        assert not site.is_slow and not site.failing_link_counts


@pytest.mark.parametrize("slow_ends", [[0], [1], [0, 1]], ids=["sending", "receiving", "both"])
def test_only_the_throttled_sites_are_slow(slow_ends):
    def get_link(*ends):
        is_throttled = any(ends[end] // 3 in (2, 7) for end in slow_ends)
        return create_link(4, BYTES_PER_SECOND // 10) if is_throttled else create_link(0.3)

    assert [site.name for site in measure_sites(get_link) if site.is_slow] == ["2", "7"]


@pytest.mark.parametrize("absent_workers", [[4], [3, 4, 5]])
def test_backlog_of_paused_workers_makes_no_site_slow(absent_workers):
    def get_link(_, receiver):
        return (0, 10**8) if receiver in absent_workers else create_link(0.1)

    sites = measure_sites(get_link, absent_workers=absent_workers)
    assert not any(site.is_slow for site in sites)
    assert sites[1].responsive_worker_count == 3 - len(absent_workers)


def test_first_burst_and_earlier_traffic_make_no_site_slow():
    def get_link(sender, _):
        return create_link(4 if sender < 3 else 0.1)

    for options in ({"sample_count": 1}, {"idle_count": 60}):
        assert {site.lateness_seconds for site in measure_sites(get_link, **options)} == {None}


def test_margin_omits_the_smaller_side_of_a_partition_and_a_worker_without_links():
    peers = {index: set(WORKERS) - {index} for index in WORKERS} | {29: set()}
    for first, second in itertools.product(range(3), range(3, 9)):
        peers[first].remove(second)
    heartbeats = {index: Heartbeat(b"", 0, encode_bitmap(build_bitmap(peers[index])), {}, 0.0) for index in WORKERS}
    (links,) = inspect_links(context := create_context(CLUSTER, heartbeats))
    assert (links.unlinked_workers, links.quorum_margin) == ([0, 1, 2, 29], 1)
    sites = describe_sites(context, [links])
    assert sites[0].failing_link_counts == {"1": 9, "2": 9, "9": 3} and sites[9].failing_link_counts["9"] == 2


@pytest.mark.parametrize(
    ("other_field", "unlinked_workers"), [(None, []), ("silent_peers", [0]), ("missing_lane_peers", [0])]
)
def test_silent_link_fails_only_if_its_other_end_agrees(other_field, unlinked_workers):
    heartbeats = dict.fromkeys(WORKERS, Heartbeat(b"", 0, encode_bitmap(build_bitmap(WORKERS)), {}, 0.0))
    heartbeats[0] = replace(heartbeats[0], silent_peers=encode_bitmap(1 << 20))
    heartbeats[20] = replace(heartbeats[20], **({other_field: encode_bitmap(1)} if other_field else {}))
    assert inspect_links(create_context(CLUSTER, heartbeats))[0].unlinked_workers == unlinked_workers


def test_operators_or_hosts_are_the_sites_of_an_earlier_cluster():
    cluster = replace(CLUSTER, sites=())
    assert list_worker_sites(cluster)[2:4] == ("host-0", "host-1")
    assert list_worker_sites(replace(cluster, worker_operators=("North", "north") * 15)) == ("north",) * 30


def test_reason_of_a_stall_names_a_link_that_only_one_end_has_found_silent():
    heartbeats = {index: Heartbeat(b"", 0, encode_bitmap(build_bitmap(WORKERS)), {}, 0.0) for index in WORKERS}
    assert describe_failing_links(create_context(CLUSTER, heartbeats), 0) is None
    heartbeats[7] = replace(heartbeats[7], silent_peers=encode_bitmap(build_bitmap([2])))
    assert describe_failing_links(create_context(CLUSTER, heartbeats), 0).endswith("fail, such as 2 -> 7")
