import os

import pytest

from coded_kmeans.planning.engines import choose_engine_count, choose_lane_count
from coded_kmeans.worker import host_resources

VERSION_2_FILES = {
    "membership": "0::/system.slice/kmeans.service\n",
    "system.slice/cpu.max": "250000 100000\n",
    "system.slice/memory.max": "max\n",
    "system.slice/kmeans.service/cpu.max": "max 100000\n",
    "system.slice/kmeans.service/memory.max": f"{2**30}\n",
}
VERSION_1_FILES = {
    "membership": "4:memory:/docker/1\n3:cpu,cpuacct:/docker/1\n0::/\n",
    "cpu/cpu.cfs_quota_us": "250000\n",
    "cpu/cpu.cfs_period_us": "100000\n",
    "cpu/docker/cpu.cfs_quota_us": "-1\n",
    "cpu/docker/cpu.cfs_period_us": "100000\n",
    "memory/memory.limit_in_bytes": "9223372036854771712\n",
    "memory/docker/1/memory.limit_in_bytes": f"{2**30}\n",
}


@pytest.mark.parametrize("files", [VERSION_1_FILES, VERSION_2_FILES])
def test_lowest_limit_of_any_ancestor_applies(files, tmp_path, monkeypatch):
    monkeypatch.setattr(host_resources, "MEMBERSHIP_PATH", tmp_path / "membership")
    monkeypatch.setattr(host_resources, "CGROUP_ROOT", tmp_path)
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: set(range(8)))
    assert host_resources.count_usable_cores() == 8 and host_resources.count_usable_memory_bytes() > 2**30
    for name, text in files.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(text)
    assert (host_resources.count_usable_cores(), host_resources.count_usable_memory_bytes()) == (2.5, 2**30)


@pytest.mark.parametrize(
    ("core_count", "gibibytes", "expected"),
    [(32 / 300, 5, 0), (1.9, 5, 0), (4, 5, 4), (8, 5, 4), (8, 10, 8), (8, 2, 0), (64, 64, 16)],
)
def test_engine_count_follows_cores_and_memory(core_count, gibibytes, expected):
    assert choose_engine_count(core_count, gibibytes * 2**30) == expected


@pytest.mark.parametrize(
    ("engine_counts", "expected"), [([], 0), ([4, 4, 4, 0], 4), ([4, 4, 0], 4), ([8, 8, 2, 0], 2), ([99] * 4, 16)]
)
def test_lane_count_ignores_the_tolerated_workers_with_the_fewest_engines(engine_counts, expected):
    assert choose_lane_count(engine_counts, fault_threshold=1) == expected
