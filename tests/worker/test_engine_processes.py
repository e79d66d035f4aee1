"""Real engine processes behind NAT: their start, their failures and their end."""

import asyncio
import contextlib
import signal
import threading
from unittest import mock

import msgspec
import psutil
import pytest

from coded_kmeans.api.config import ClusterConfig, WorkerConfig, load_config
from coded_kmeans.api.sites import Site, SiteHost
from coded_kmeans.cli.benchmark import measure_job
from coded_kmeans.client.synthetic import SyntheticData
from coded_kmeans.cluster.addresses import allocate_addresses, get_host
from coded_kmeans.cluster.directory import initialize_cluster
from coded_kmeans.cluster.launcher import LocalCluster
from coded_kmeans.cluster.readiness import wait_until_ready
from coded_kmeans.evaluation.pauses import PauseSchedule
from coded_kmeans.net.tls import TlsNetwork
from coded_kmeans.worker import engine_process, engine_supervisor
from coded_kmeans.worker.engine_messages import Configure
from tests.cli.support import wait_until

ENGINE_COUNTS = 2, 2, 3, 2, 2, 0
LANE_COUNT = 2


def add_nat(directory):
    """Give the workers an unused loopback host as their public one, so only the site's route reaches them."""
    cluster = load_config(directory / "cluster.toml", ClusterConfig)
    private_host, public_host = get_host(cluster.worker_addresses[0]), get_host(allocate_addresses(1)[0])
    cluster = msgspec.structs.replace(
        cluster,
        worker_addresses=tuple(each.replace(private_host, public_host) for each in cluster.worker_addresses),
        sites=(Site(name="site", hosts=(SiteHost(public_host, private_host),)),),
    )
    settings = {name: value for name, value in msgspec.to_builtins(cluster).items() if value is not None}
    (directory / "cluster.toml").write_bytes(msgspec.toml.encode(settings))
    for path in (directory / "profiles").glob("*.toml"):
        path.write_text(path.read_text() + '\nsite = "site"\n')


@pytest.fixture
def cluster(tmp_path):
    initialize_cluster(
        tmp_path,
        worker_count=len(ENGINE_COUNTS),
        privacy_threshold=1,
        fault_threshold=1,
        holders=["holder-0000"],
        worker_memory_budget_bytes=2**30,
    )
    for index, count in enumerate(ENGINE_COUNTS):
        with (tmp_path / "workers" / str(index) / "config.toml").open("a") as config_file:
            config_file.write(f"\nengine_count = {count}\n")
    add_nat(tmp_path)
    cluster = LocalCluster(tmp_path)
    try:
        cluster.start(detach=False)
        wait_until_ready(tmp_path)
        yield cluster
    finally:
        cluster.stop()


def run_job(cluster, row_count, uses_masks=False, **options):
    data = SyntheticData(row_count=row_count, holder_count=1, feature_count=4, cluster_count=64, seed=row_count)
    report = measure_job(cluster.directory / "profiles", data, data.create_job(1, 16, uses_masks=uses_masks), **options)
    assert report["verified"] and not report["restarted_workers"]
    return report


def count_thread_arenas(process):
    """glibc reserves 64 MiB for each, of which the unused end is inaccessible."""
    regions = [each for each in process.memory_maps(grouped=False) if (each.perms, each.path) == ("---p", "[anon]")]
    return sum(int(each.addr.partition("-")[2], 16) % 2**26 == 0 and each.size > 2**20 for each in regions)


def has_exited(process):
    with contextlib.suppress(psutil.NoSuchProcess):
        return process.status() == psutil.STATUS_ZOMBIE
    return True


def test_engines_start_for_large_attempts_are_replaced_and_end_with_their_worker(cluster):
    workers = [psutil.Process(each.pid) for each in cluster.get_processes()["workers"]]
    run_job(cluster, 500)
    assert not any(worker.children() for worker in workers)

    report = run_job(cluster, 16_000, uses_masks=True)
    assert report["mask_coverage"] == 1 and report["stages"]["assign/argmin"]["sent_bytes"]
    assert workers[0].children() and not workers[-1].children()
    assert not any(map(count_thread_arenas, [workers[0], *workers[0].children()])), "they return their pages at once"

    killed_engines = []

    def kill_busy_engine():
        engine = workers[0].children()[0]
        idle_seconds = sum(engine.cpu_times()[:2])
        wait_until(lambda: sum(engine.cpu_times()[:2]) > idle_seconds + 0.1, 120)
        engine.kill()
        killed_engines.append(engine)

    @contextlib.contextmanager
    def inject_faults():
        (thread := threading.Thread(target=kill_busy_engine)).start()
        yield
        thread.join()

    run_job(cluster, 50_000, inject_faults=inject_faults)
    assert not killed_engines[0].is_running()
    assert [len(worker.children()) for worker in workers] == [min(count, LANE_COUNT) for count in ENGINE_COUNTS]

    engines = workers[0].children()
    with PauseSchedule(1, None, 0).pause_workers(workers[:1]):
        wait_until(lambda: all(each.status() == psutil.STATUS_STOPPED for each in engines), 10)
        workers[0].kill()
        wait_until(lambda: all(map(has_exited, engines)), 10)
    engines = [engine for worker in workers[1:] for engine in worker.children()]
    cluster.stop()
    assert all(map(has_exited, engines))


@pytest.mark.parametrize("is_slow", [False, True])
def test_starting_engine_is_replaced_only_if_it_does_not_run(tmp_path, monkeypatch, is_slow):
    """The slow one computes for longer than HUNG_SECONDS before it imports anything."""
    initialize_cluster(tmp_path, worker_count=4, privacy_threshold=1, fault_threshold=1, holders=["a"])
    config = load_config(tmp_path / "workers/0/config.toml", WorkerConfig)
    monkeypatch.setattr(engine_supervisor, "HUNG_SECONDS", 1.0)
    (tmp_path / "sitecustomize.py").write_text("import time\nwhile time.process_time() < 2: pass\n")
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))

    async def monitor_engine():
        network = TlsNetwork(config.ca_certificate, config.certificate, config.private_key)
        process = engine_process.ChildProcess(config, network, 1.0, 0)
        configuration = Configure(load_config(config.cluster, ClusterConfig), 0, 1)
        context = mock.Mock(
            configuration=configuration,
            key_secret=bytes(32),
            start_process=lambda index: process,
            list_revocation_ids=list,
            get_resident_bytes=int,
        )
        supervisor = engine_supervisor.EngineSupervisor(0, context)
        if not is_slow:
            process._process.send_signal(signal.SIGSTOP)
        supervisor._is_needed.set()
        task = asyncio.create_task(supervisor.supervise_processes())
        async with asyncio.timeout(60):
            while not (supervisor.failure_count or supervisor.resident_bytes):
                await asyncio.sleep(0.05)
        task.cancel()
        await asyncio.wait([task])
        return supervisor.failure_count

    assert asyncio.run(monitor_engine()) == (not is_slow)
