"""Which jobs get leader masks, the batches that they then have, and such a job on real processes."""

import functools
import math

import msgspec
import psutil
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from coded_kmeans.api.config import ClusterConfig, load_config
from coded_kmeans.api.sites import Site, SiteHost
from coded_kmeans.cli.benchmark import measure_job
from coded_kmeans.client.synthetic import SyntheticData
from coded_kmeans.cluster.addresses import allocate_addresses, get_host
from coded_kmeans.cluster.directory import initialize_cluster
from coded_kmeans.cluster.launcher import LocalCluster
from coded_kmeans.cluster.readiness import wait_until_ready
from coded_kmeans.lloyd.layout import ShareLayout
from coded_kmeans.lloyd.limits import MAX_EXPECTED_ROW_COUNT
from coded_kmeans.lloyd.parameters import JobParameters
from coded_kmeans.planning.mask_choice import Resources, prefers_leader_masks
from coded_kmeans.planning.masks import BATCH_LIMIT_TOLERANCE, plan_masks
from coded_kmeans.planning.prediction import JobAttempts
from coded_kmeans.planning.sizing import choose_segment_block_count
from coded_kmeans.planning.uplinks import find_worker_rate, limit_lane_count
from coded_kmeans.planning.workload import Workload
from tests.masks.test_supply import count_objects
from tests.support.memory import measure_peak_bytes

MAIN_ROW_COUNT, MAIN_RATE = 600_000_000, 43.2e6


def create_cluster(size, threshold, group_count=1, **options):
    """Worker `i` is on host `i % 10`."""
    return ClusterConfig(
        cluster_id="test",
        privacy_threshold=threshold,
        fault_threshold=threshold,
        group_size=size,
        group_count=group_count,
        worker_addresses=tuple(f"host-{index % 10}:{index + 1}" for index in range(size * group_count)),
        coordinator_addresses=("coordinator:1",),
        **options,
    )


def create_parameters(row_count, cluster_count=64, precision_bits=16):
    return JobParameters(
        cluster_count=cluster_count,
        iteration_count=20,
        precision_bits=precision_bits,
        lower_bounds=(0.0,) * 32,
        upper_bounds=(1.0,) * 32,
        expected_row_count=row_count,
    )


def test_slowest_uplink_sets_the_rate_and_the_lanes_of_a_job():
    sites = [
        Site(name=str(index), uplink_megabits_per_second=10_000, hosts=(SiteHost(f"host-{index}"),))
        for index in range(10)
    ]
    groups = [range(150), range(150, 300)]
    assert find_worker_rate(create_cluster(150, 15, 2), groups) == math.inf
    assert find_worker_rate(create_cluster(150, 15, 2, sites=tuple(sites)), groups) == pytest.approx(MAIN_RATE, 0.01)
    sites[3] = msgspec.structs.replace(sites[3], uplink_megabits_per_second=1000)
    assert find_worker_rate(create_cluster(150, 15, 2, sites=tuple(sites)), groups) == pytest.approx(4.32e6, 0.01)
    assert [limit_lane_count(8, rate) for rate in (MAIN_RATE, 400e6, math.inf)] == [2, 5, 8]
    assert limit_lane_count(0, MAIN_RATE) == 0


def test_main_job_on_ten_uplinks_meets_its_targets():
    cluster = create_cluster(150, 15, 2, worker_memory_budget_bytes=12 * 2**30)
    job = JobAttempts(Workload(cluster, create_parameters(None), (MAIN_ROW_COUNT // 40,) * 40, 8, MAIN_RATE))
    traffic = job.count_traffic(cluster)
    assert (job.mask_form, job.mask_coverage) == ("leader", 1) and job.mask_bytes <= 100e9
    assert traffic.masked_job / (21 * MAIN_ROW_COUNT) <= 11_500 / 1.03
    assert traffic.preparation / 300 / (0.9 * MAIN_RATE) < 12 * 3600


@pytest.mark.parametrize(
    ("resources", "cluster_options", "precision_bits", "is_expected"),
    [
        (Resources(1e6), {}, 16, True),
        (Resources(1e6, preparation_seconds=1e7), {"mask_storage_bytes": 10**10}, 16, True),
        (Resources(200e6, lane_count=4), {}, 16, True),
        (Resources(200e6), {}, 16, False),
        (Resources(lane_count=8), {}, 16, False),
        (Resources(1e6, preparation_seconds=3600), {}, 16, False),
        (Resources(1e6), {"compact_masks": True}, 16, False),
        (Resources(1e6), {}, 24, False),
    ],
    ids=["slow", "small_disk", "many_cores", "one_core", "no_uplinks", "early_cutoff", "compact", "wide_scores"],
)
def test_leader_masks_are_chosen_only_where_they_shorten_the_job(
    resources, cluster_options, precision_bits, is_expected
):
    cluster = create_cluster(30, 3, **cluster_options)
    layout = ShareLayout(cluster.group, create_parameters(10**7, precision_bits=precision_bits))
    assert prefers_leader_masks(cluster, layout, 20_000, 500, 0, resources) == is_expected


@functools.cache
def plan_job(size, cluster_count, row_count, block_limit):
    cluster = create_cluster(size, size // 10)
    layout = ShareLayout(cluster.group, create_parameters(row_count, cluster_count))
    segment_block_count = choose_segment_block_count(layout, block_limit)
    return plan_masks(cluster, layout, block_limit, segment_block_count, uses_leader_masks=True)


@settings(deadline=None, max_examples=60, derandomize=True)
@given(
    st.sampled_from([10, 30]),
    st.sampled_from([2, 7, 64, 256]),
    st.integers(10**4, 10**7),
    st.sampled_from([8, 100, 6000]),
    st.randoms(use_true_random=True),
)
def test_prepared_objects_suffice_for_batches_of_any_size(size, cluster_count, row_count, block_limit, random):
    plan = plan_job(size, cluster_count, row_count, block_limit)
    prepared_count, used_count = count_objects(plan, random)
    assert used_count <= prepared_count and plan.batch_block_limit <= BATCH_LIMIT_TOLERANCE * block_limit
    assert plan.fits_batch(plan.batch_block_limit)


@pytest.mark.parametrize("block_limit", [37_920, 75_840, 113_760, 151_680])
@settings(deadline=None, max_examples=5, derandomize=True)
@given(random=st.randoms(use_true_random=True))
def test_main_job_fills_its_objects(block_limit, random):
    plan = plan_job(150, 64, MAIN_ROW_COUNT // 2, block_limit)
    prepared_count, used_count = count_objects(plan, random)
    assert used_count <= prepared_count <= 21 * 36, "the rows fill 35.1 objects per pass"


@pytest.mark.parametrize(
    ("size", "row_count", "block_limit", "batch_count"),
    [(20, 36_000, 40_000, 1), (20, 200_000, 40_000, 2), (20, 2_000_000, 40_000, 8), (150, 30_000_000, 200_000, 2)],
)
def test_pass_has_enough_batches_to_fill_the_uplinks(size, row_count, block_limit, batch_count):
    sites = tuple(Site(name=str(index), hosts=(SiteHost(f"host-{index}"),)) for index in range(10))
    cluster = create_cluster(size, size // 10, sites=sites)
    layout = ShareLayout(cluster.group, create_parameters(row_count))
    plan = plan_masks(cluster, layout, block_limit, 1024, uses_leader_masks=True)
    assert sum(plan.list_batches(layout.count_blocks(row_count)).values()) == batch_count


def plan_job_at_ten_sites(row_count):
    sites = tuple(Site(name=str(index), hosts=(SiteHost(f"host-{index}"),)) for index in range(10))
    cluster = create_cluster(30, 3, sites=sites)
    layout = ShareLayout(cluster.group, create_parameters(row_count))
    return plan_masks(cluster, layout, 20_000, 1024, uses_leader_masks=True)


@pytest.mark.parametrize("row_count", [1600, 20_000])
def test_small_expected_row_count_shrinks_neither_segments_nor_batches_much(row_count):
    plan, large_plan = plan_job_at_ten_sites(row_count), plan_job_at_ten_sites(MAIN_ROW_COUNT)
    assert plan.segment_block_count > large_plan.segment_block_count / 2
    assert plan.batch_block_limit > large_plan.batch_block_limit / 2


def test_objects_of_the_largest_expected_row_count_are_counted_in_constant_memory():
    plan = plan_job_at_ten_sites(MAX_EXPECTED_ROW_COUNT)
    block_count = plan.layout.count_blocks(MAX_EXPECTED_ROW_COUNT)
    assert measure_peak_bytes(lambda: plan.count_job_objects([], block_count)) < 2**20


def place_workers_in_two_sites(directory):
    """Move the last worker to another unused loopback host."""
    cluster = load_config(directory / "cluster.toml", ClusterConfig)
    host, other_host = get_host(cluster.worker_addresses[0]), get_host(allocate_addresses(1)[0])
    addresses = (*cluster.worker_addresses[:-1], cluster.worker_addresses[-1].replace(host, other_host))
    config_path = directory / "workers" / str(len(addresses) - 1) / "config.toml"
    config_path.write_text(config_path.read_text().replace(host, other_host))
    sites = tuple(
        Site(name=each, uplink_megabits_per_second=100, hosts=(SiteHost(each),)) for each in (host, other_host)
    )
    cluster = msgspec.structs.replace(cluster, worker_addresses=addresses, sites=sites)
    settings = {name: value for name, value in msgspec.to_builtins(cluster).items() if value is not None}
    (directory / "cluster.toml").write_bytes(msgspec.toml.encode(settings))


def test_job_with_leader_masks_is_exact_on_real_engines(tmp_path):
    thresholds = {"privacy_threshold": 1, "fault_threshold": 1}
    initialize_cluster(
        tmp_path, worker_count=6, **thresholds, holders=["holder-0000"], worker_memory_budget_bytes=2**30
    )
    for path in tmp_path.glob("workers/*/config.toml"):
        path.write_text(path.read_text() + "\nengine_count = 2\n")
    place_workers_in_two_sites(tmp_path)
    cluster, data = (
        LocalCluster(tmp_path),
        SyntheticData(row_count=20_000, holder_count=1, feature_count=4, cluster_count=64, seed=0),
    )
    try:
        cluster.start(detach=False)
        wait_until_ready(tmp_path)
        report = measure_job(tmp_path / "profiles", data, data.create_job(1, 16, uses_masks=True))
        engine_counts = [len(psutil.Process(each.pid).children()) for each in cluster.get_processes()["workers"]]
    finally:
        cluster.stop()
    assert report["verified"] and report["mask_coverage"] == 1 and all(engine_counts)
    assert report["stages"]["assign/minima"]["sent_bytes"]
