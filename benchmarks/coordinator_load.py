"""Measures real coordinators and etcd members under the control messages of mock workers and holders.

A group that the coordinators keep supplied with runs is busy. The rest of its time is lost at the ends of a pass, or
to the coordinators.
"""

import argparse
import asyncio
import contextlib
import multiprocessing
import secrets
import shutil
import statistics
import tempfile
import time
from collections import Counter, defaultdict
from collections.abc import AsyncIterator
from pathlib import Path
from typing import Any

import psutil
import uvloop
from mock_workers import MockGroup, run_group

from coded_kmeans.api import requests, upload_requests
from coded_kmeans.api.config import ClusterConfig, WorkerConfig, load_config
from coded_kmeans.api.messages import Encoding
from coded_kmeans.api.objects import format_staged_name, format_uploaded_name
from coded_kmeans.client.async_client import AsyncClient
from coded_kmeans.client.synthetic import SyntheticData
from coded_kmeans.cluster.directory import initialize_cluster
from coded_kmeans.cluster.launcher import LocalCluster
from coded_kmeans.coordinator.state.catalog import Placement
from coded_kmeans.errors import UnavailableError
from coded_kmeans.lloyd.commitment import get_staged_format
from coded_kmeans.lloyd.layout import ShareLayout
from coded_kmeans.mpc.runtime.messages import encode_bitmap
from coded_kmeans.net.interface import Identity

HOLDERS = [f"holder{index}" for index in range(72)]
STATUS_SECONDS = 0.5


def format_durations(durations: list[float]) -> str:
    return f"median {statistics.median(durations):.2f} s, slowest {max(durations):.2f} s"


class MockCluster:
    def __init__(self, directory: Path, config: ClusterConfig, options: argparse.Namespace) -> None:
        self._directory, self._config, self._options = directory, config, options
        self._data = SyntheticData(0, options.rows, len(HOLDERS), 32, 64)
        self._layout = ShareLayout(config.group, self._data.create_job(options.iterations).parameters)
        self._encoding = Encoding("0" * 44, encode_bitmap((1 << config.group_size) - 1))
        self.job_id = secrets.token_hex(8)
        self.durations = defaultdict[str, list[float]](list)
        self.processes, self._pipes, self.timeout_count = [], [], 0

    def start_groups(self, paths: dict[int, Path]) -> None:
        """`paths` has the configuration of each worker. Spares do not run."""
        context, options = multiprocessing.get_context("spawn"), self._options
        for members in Placement.create_initial(self._config).groups:
            group, (pipe, child_pipe) = MockGroup(self._config, options.rate * 1e6, options.engines), context.Pipe()
            arguments = group, [paths[index] for index in members], child_pipe
            self.processes.append(context.Process(target=run_group, args=arguments, daemon=True))
            self.processes[-1].start()
            self._pipes.append(pipe)

    def read_counters(self) -> tuple[Counter[str], float]:
        """Return the counts of all messages by type, and the mean of the groups' `busy_seconds`."""
        for pipe in self._pipes:
            pipe.send(None)
        counts, busy_seconds = zip(*(pipe.recv() for pipe in self._pipes), strict=True)
        return sum(counts, Counter()), statistics.mean(busy_seconds)

    def open_client(self, name: str) -> AsyncClient:
        return AsyncClient.load_profile(self._directory / "profiles" / f"{name}.toml")

    async def create_job(self, client: AsyncClient) -> None:
        while len((await client.get_cluster_status()).ready_workers) < len(self._pipes) * self._config.group_size:
            await asyncio.sleep(0.5)
        owner, byte_count = Identity("admin", "admin"), self._layout.get_format("centers").byte_count
        encodings = []
        for index, pipe in enumerate(self._pipes):
            encodings.append(Encoding(f"{index:032x}", self._encoding.receipts))
            key, encoding_id = requests.INITIAL_CENTERS_KEY, encodings[-1].encoding_id
            pipe.send(format_uploaded_name(self.job_id, "centers", owner, key, byte_count, encoding_id))
        request = requests.CreateJob(self.job_id, self._layout.parameters, None, tuple(encodings))
        await client._coordinators.call(request, requests.JobStatus)

    async def _call_coordinator(self, client: AsyncClient, request: Any, response_type: Any) -> Any:
        """Count a timeout, and repeat the request."""
        start_time = time.monotonic()
        while True:
            try:
                response = await client._coordinators.call(request, response_type, fail_fast=False)
            except UnavailableError:
                self.timeout_count += 1
            else:
                self.durations[type(request).__name__].append(time.monotonic() - start_time)
                return response

    async def _upload_rows(self, holder: str, row_count: int) -> None:
        upload = upload_requests.BeginUpload(self.job_id, "rows", row_count, "0" * 32)
        async with self.open_client(holder) as client, client._session.watch_revocations():
            plan = await self._call_coordinator(client, upload, upload_requests.UploadPlan)
            for segment in plan.segments:
                byte_count = get_staged_format(self._layout, segment.row_count).byte_count
                name = format_staged_name(self.job_id, holder, byte_count, segment.key, self._encoding.encoding_id)
                await client._session.confirm_workers(plan.groups[segment.group_index], 0)
                self._pipes[segment.group_index].send(name)
                await asyncio.sleep(byte_count * self._config.group_size / (self._options.holder_rate * 1e6))
            commit = upload_requests.CommitUpload(upload, (self._encoding,) * len(plan.segments))
            response_type: Any = upload_requests.UploadReceipt | upload_requests.ValidationPending
            response = None
            while not isinstance(response, upload_requests.UploadReceipt):
                response = await self._call_coordinator(client, commit, response_type)

    async def upload_all_rows(self) -> None:
        await asyncio.gather(*map(self._upload_rows, HOLDERS, self._data.holder_row_counts))


@contextlib.asynccontextmanager
async def measure_phase(name: str, cluster: LocalCluster, mocks: MockCluster) -> AsyncIterator[None]:
    processes = {
        kind: [psutil.Process(each.pid) for each in members]
        for kind, members in cluster.get_processes().items()
        if members
    }
    processes |= {"groups": [psutil.Process(each.pid) for each in mocks.processes], "holders": [psutil.Process()]}
    status_durations = []

    async def poll_status() -> None:
        async with mocks.open_client("admin") as client:
            while True:
                request_time = time.monotonic()
                await client.get_status(mocks.job_id)
                status_durations.append(time.monotonic() - request_time)
                await asyncio.sleep(STATUS_SECONDS)

    start_seconds = {each: sum(each.cpu_times()[:2]) for members in processes.values() for each in members}
    start_time, (start_counts, start_busy_seconds) = time.monotonic(), mocks.read_counters()
    async with asyncio.TaskGroup() as tasks:
        poller = tasks.create_task(poll_status())
        yield
        poller.cancel()
    elapsed, (counts, busy_seconds) = time.monotonic() - start_time, mocks.read_counters()
    print(f"{name}: {elapsed:.1f} s, busy {(busy_seconds - start_busy_seconds) / elapsed:.2f}", end="; ")
    print(f"status {format_durations(status_durations)}\n  Cores:", end="")
    for kind, members in processes.items():
        cores = [(sum(each.cpu_times()[:2]) - start_seconds[each]) / elapsed for each in members]
        print(
            f" {kind}", *(f"{each:.2f}" for each in (cores if kind == "coordinators" else sorted(cores)[-1:])), end=""
        )
    rates = (f"{kind} {count / elapsed:.0f}" for kind, count in (counts - start_counts).most_common(4))
    print("\n  Messages/s:", *rates, flush=True)


async def measure_job(directory: Path, options: argparse.Namespace) -> None:
    config = initialize_cluster(
        directory,
        worker_count=options.workers,
        privacy_threshold=options.threshold,
        fault_threshold=options.threshold,
        holders=HOLDERS,
        coordinator_count=options.coordinators,
        metadata="etcd",
        worker_memory_budget_bytes=options.worker_memory * 2**20,
    )
    shutil.move(directory / "workers", directory / "mocks")
    paths = {load_config(path, WorkerConfig).index: path for path in directory.glob("mocks/*/config.toml")}
    cluster, mocks = LocalCluster(directory), MockCluster(directory, config, options)
    try:
        await asyncio.to_thread(cluster.start, detach=False)
        mocks.start_groups(paths)
        async with mocks.open_client("admin") as client:
            await mocks.create_job(client)
            async with measure_phase("Idle", cluster, mocks):
                await asyncio.sleep(3)
            async with measure_phase("Uploads", cluster, mocks):
                await mocks.upload_all_rows()
            summaries = (f"{name} {format_durations(each)}" for name, each in mocks.durations.items())
            print(f"  Timeouts {mocks.timeout_count}", *summaries, sep="; ")
            async with measure_phase("Passes", cluster, mocks):
                await client.seal_job(mocks.job_id)
                await client.wait_for_job(mocks.job_id)
    finally:
        cluster.stop()
        logs = [path.read_text() for path in directory.glob("coordinators/**/*.log")]
        print(f"Abandoned attempts: {sum(each.count('attempt abandoned') for each in logs)}")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=300)
    parser.add_argument("--coordinators", type=int)
    parser.add_argument("--threshold", type=int, default=15, help="T and S")
    parser.add_argument("--rows", type=int, default=600_000_000)
    parser.add_argument("--iterations", type=int, default=1)
    parser.add_argument("--worker-memory", type=int, default=9636, metavar="MIB")
    parser.add_argument("--engines", type=int, default=4)
    parser.add_argument("--rate", type=float, default=1100, metavar="MB/S", help="of a worker in the runs of slices")
    parser.add_argument("--holder-rate", type=float, default=500, metavar="MB/S", help="of an upload's shares")
    with tempfile.TemporaryDirectory() as temporary_directory:
        uvloop.run(measure_job(Path(temporary_directory), parser.parse_args()))
