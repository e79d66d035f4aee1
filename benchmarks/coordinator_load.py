"""Measures the CPU time of real coordinators and etcd members under the control messages of many workers.

The workers are mocks in this process. They send heartbeats, inventories and reports at the real intervals, and
hold no shares.
"""

import argparse
import asyncio
import functools
import random
import secrets
import shutil
import statistics
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import msgspec
import psutil
import uvloop

from coded_kmeans.api import control, requests, upload_requests
from coded_kmeans.api.config import ClusterConfig, WorkerConfig, load_config
from coded_kmeans.api.messages import Encoding
from coded_kmeans.api.objects import ObjectKind, format_object_name, format_staged_name, format_uploaded_name
from coded_kmeans.api.record_versions import compute_copy_digest
from coded_kmeans.api.tasks import AssignTask, ValidateTask
from coded_kmeans.client.async_client import AsyncClient
from coded_kmeans.client.synthetic import SyntheticData
from coded_kmeans.cluster.directory import initialize_cluster
from coded_kmeans.cluster.launcher import LocalCluster
from coded_kmeans.lloyd.commitment import get_staged_format
from coded_kmeans.lloyd.layout import ShareLayout
from coded_kmeans.mpc.runtime.messages import DEAL_STEP, DealReport, encode_mask
from coded_kmeans.mpc.slices.agreement import SliceReport
from coded_kmeans.mpc.slices.messages import RunSchedule, RunSelection
from coded_kmeans.net.interface import Buffer, Connection, Identity
from coded_kmeans.net.tls import TlsNetwork
from coded_kmeans.worker.attempt import MAXIMUM_REPORT_DELAY_SECONDS

STEP_COUNT = 150
HOLDERS = [f"holder{index}" for index in range(72)]
SEGMENT_SECONDS = 0.2
OUTPUT_KINDS: tuple[ObjectKind, ...] = ("labels", "totals", "centers", "release", "counts")


class MockAttempt:
    """All workers of one attempt. Each run advances at its own constant rate."""

    def __init__(self, plan: control.Plan, size: int, run_seconds: float) -> None:
        self._plan, self._size, self._run_seconds = plan, size, run_seconds
        self._runs: dict[int, tuple[float, float]] = {}
        self._everybody, self._results = encode_mask((1 << size) - 1), 0
        self._open_epochs: dict[int, bytes] = {}
        self._has_slices = isinstance(plan.task, AssignTask | ValidateTask)
        self.decided_headers: set[bytes] = set()

    def apply_decision(self, decision: object) -> None:
        if isinstance(decision, RunSelection):
            self._has_slices = False
        elif isinstance(decision, RunSchedule):
            epochs = {*self._open_epochs, *decision.opened_epochs} - {*decision.agreed_epochs}
            self._open_epochs = dict.fromkeys(epochs, self._everybody)
            for run_id in decision.started_runs:
                self._runs[run_id] = time.monotonic(), random.uniform(0.8, 1.2) * self._run_seconds
                asyncio.get_running_loop().call_later(self._runs[run_id][1], self._add_result, run_id)

    def _add_result(self, run_id: int) -> None:
        self._results |= 1 << run_id

    def _create_report(self, position: int) -> SliceReport:
        led_steps = {
            run_id: min(int(STEP_COUNT * (time.monotonic() - run[0]) / run[1]), STEP_COUNT)
            for run_id in range(position, 4 * self._size, self._size)
            if (run := self._runs.get(run_id))
        }
        return SliceReport(1, self._size * 4 // 5, STEP_COUNT, self._open_epochs, led_steps, encode_mask(self._results))

    async def run_worker(self, worker: "MockWorker", connection: Connection) -> None:
        plan, position = self._plan, self._plan.workers.index(worker.index)

        async def send_later(message: control.WorkerMessage) -> None:
            await asyncio.sleep(random.uniform(1, 1.2) * MAXIMUM_REPORT_DELAY_SECONDS)
            connection.send(msgspec.msgpack.encode(message))

        if position < self._size:
            await send_later(control.Reported(plan.attempt_id, DealReport(DEAL_STEP, self._everybody)))
        while self._has_slices and plan.attempt_id in worker.attempts:
            await send_later(control.Reported(plan.attempt_id, self._create_report(position)))
        names = [format_object_name(plan.job_id, kind, plan.attempt_id.hex()) for kind in OUTPUT_KINDS]
        worker.broadcast(
            control.InventoryChange([*plan.task.outputs] if isinstance(plan.task, ValidateTask) else names)
        )
        await send_later(control.Finished(plan.attempt_id))


class MockWorker:
    _decoder: msgspec.msgpack.Decoder[control.CoordinatorMessage] = msgspec.msgpack.Decoder(control.CoordinatorMessage)

    def __init__(self, config: WorkerConfig, cluster: "MockCluster") -> None:
        self.index, self._cluster = config.index, cluster
        self._network = TlsNetwork(config.ca_certificate, config.certificate, config.private_key)
        self._connections: list[Connection] = []
        self.attempts: dict[bytes, asyncio.Task[None]] = {}

    def broadcast(self, message: control.WorkerMessage) -> None:
        for connection in self._connections:
            connection.send(msgspec.msgpack.encode(message))

    async def send_heartbeats(self) -> None:
        config, incarnation = self._cluster.config, secrets.token_bytes(8)
        await asyncio.sleep(random.random() * control.HEARTBEAT_SECONDS)
        for index, address in enumerate(config.coordinator_addresses):
            self._connections.append(each := await self._network.connect(address, Identity("coordinator", str(index))))
            each.start(functools.partial(self._handle_message, each), lambda: None)
        peers = encode_mask((1 << len(config.worker_addresses)) - 1)
        while True:
            progress = dict.fromkeys(self.attempts, int(10 * time.monotonic()))
            self.broadcast(control.Heartbeat(incarnation, 2**40, peers, progress, time.time()))
            await asyncio.sleep(random.uniform(0.95, 1.05) * control.HEARTBEAT_SECONDS)

    def _handle_message(self, connection: Connection, header: bytes, payload: Buffer) -> None:
        match message := self._decoder.decode(header):
            case control.Plan():
                attempt = self._cluster.add_attempt(message)
                self.attempts[message.attempt_id] = asyncio.create_task(attempt.run_worker(self, connection))
            case control.Decided():
                if header not in (attempt := self._cluster.attempts[message.attempt_id]).decided_headers:
                    attempt.decided_headers.add(header)
                    attempt.apply_decision(message.decision)
            case control.EndAttempt():
                self.attempts.pop(message.attempt_id, None)
            case control.StoreRecord():
                self.broadcast(control.InventoryChange(added=[message.name]))
                self.broadcast(control.RecordDigests({message.name: compute_copy_digest(message.name, bytes(payload))}))
            case control.ReadRecord():
                connection.send(msgspec.msgpack.encode(control.RecordContent(message.name)))
            case control.DeleteObjects():
                self.broadcast(control.InventoryChange(removed=message.names))


class MockCluster:
    def __init__(self, directory: Path, config: ClusterConfig, data: SyntheticData, run_seconds: float) -> None:
        self._directory, self.config, self._data, self._run_seconds = directory, config, data, run_seconds
        self._layout = ShareLayout(config.group, data.create_job(1).parameters)
        self._encoding = Encoding("0" * 44, encode_mask((1 << config.group_size) - 1))
        self._job_id = secrets.token_hex(8)
        self.attempts: dict[bytes, MockAttempt] = {}
        self.commit_durations: list[float] = []
        configs = [load_config(path, WorkerConfig) for path in directory.glob("workers/*/config.toml")]
        self._workers = {each.index: MockWorker(each, self) for each in configs}

    def add_attempt(self, plan: control.Plan) -> MockAttempt:
        seconds = self._run_seconds / (5 if isinstance(plan.task, ValidateTask) else 1)
        return self.attempts.setdefault(plan.attempt_id, MockAttempt(plan, self.config.group_size, seconds))

    def open_client(self, name: str) -> AsyncClient:
        return AsyncClient.load_profile(self._directory / "profiles" / f"{name}.toml")

    async def create_job(self, client: AsyncClient) -> str:
        self._heartbeats = [asyncio.create_task(worker.send_heartbeats()) for worker in self._workers.values()]
        while len((await client.get_cluster_status()).ready_workers) < len(self._workers):
            await asyncio.sleep(0.5)
        owner, byte_count = Identity("admin", "admin"), self._layout.get_format("centers").byte_count
        encodings = []
        for index, members in enumerate((await client.get_cluster_status()).groups):
            encodings.append(Encoding(f"{index:032x}", self._encoding.receipts))
            key, encoding_id = requests.INITIAL_CENTERS_KEY, encodings[-1].encoding_id
            self._add_object(
                members, format_uploaded_name(self._job_id, "centers", owner, key, byte_count, encoding_id)
            )
        request = requests.CreateJob(self._job_id, self._layout.parameters, None, tuple(encodings))
        await client._coordinators.call(request, requests.JobStatus)
        return self._job_id

    def _add_object(self, worker_indexes: tuple[int, ...], name: str) -> None:
        for index in worker_indexes:
            self._workers[index].broadcast(control.InventoryChange(added=[name]))

    async def _upload_rows(self, holder: str, row_count: int) -> None:
        upload = upload_requests.BeginUpload(self._job_id, "rows", row_count, "0" * 32)
        async with self.open_client(holder) as client, client._session.watch_revocations():
            plan = await client._coordinators.call(upload, upload_requests.UploadPlan, fail_fast=False)
            for segment in plan.segments:
                byte_count = get_staged_format(self._layout, segment.row_count).byte_count
                name = format_staged_name(self._job_id, holder, byte_count, segment.key, self._encoding.encoding_id)
                await client._session.confirm_workers(plan.groups[segment.group_index], 0)
                self._add_object(plan.groups[segment.group_index], name)
                await asyncio.sleep(SEGMENT_SECONDS)
            commit = upload_requests.CommitUpload(upload, (self._encoding,) * len(plan.segments))
            response_type: Any = upload_requests.UploadReceipt | upload_requests.ValidationPending
            response = None
            while not isinstance(response, upload_requests.UploadReceipt):
                start_time = time.monotonic()
                response = await client._coordinators.call(commit, response_type, fail_fast=False)
                self.commit_durations.append(time.monotonic() - start_time)

    async def upload_all_rows(self) -> None:
        await asyncio.gather(*map(self._upload_rows, HOLDERS, self._data.holder_row_counts))


@contextmanager
def print_core_counts(phase: str, cluster: LocalCluster) -> Iterator[None]:
    statuses = cluster.get_processes().items()
    processes = {f"{kind} {each.index}": psutil.Process(each.pid) for kind, members in statuses for each in members}
    processes["mocks"] = psutil.Process()
    start_time, seconds = time.monotonic(), {name: sum(each.cpu_times()[:2]) for name, each in processes.items()}
    yield
    elapsed = time.monotonic() - start_time
    cores = [f"{name} {(sum(each.cpu_times()[:2]) - seconds[name]) / elapsed:.2f}" for name, each in processes.items()]
    print(f"{phase}, {elapsed:.1f} s. Cores: {', '.join(cores)}", flush=True)


async def measure_job(directory: Path, options: argparse.Namespace) -> None:
    config = initialize_cluster(
        directory,
        worker_count=options.workers,
        privacy_threshold=options.threshold,
        fault_threshold=options.threshold,
        holders=HOLDERS,
        metadata="etcd",
        worker_memory_budget_bytes=options.worker_memory * 2**20,
    )
    mocks = MockCluster(directory, config, SyntheticData(0, options.rows, len(HOLDERS), 32, 64), options.run_seconds)
    shutil.move(directory / "workers", directory / "mocks")
    cluster = LocalCluster(directory)
    try:
        await asyncio.to_thread(cluster.start, detach=False)
        async with mocks.open_client("admin") as client:
            job_id = await mocks.create_job(client)
            with print_core_counts("Idle", cluster):
                await asyncio.sleep(3)
            with print_core_counts("Upload and validation", cluster):
                await mocks.upload_all_rows()
            durations = mocks.commit_durations
            print(f"CommitUpload: median {statistics.median(durations):.1f} s, slowest {max(durations):.1f} s")
            with print_core_counts("Two passes", cluster):
                await client.seal_job(job_id)
                await client.wait_for_job(job_id)
    finally:
        cluster.stop()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=1000)
    parser.add_argument("--threshold", type=int, default=15, help="T and S")
    parser.add_argument("--rows", type=int, default=540_000_000)
    parser.add_argument("--worker-memory", type=int, default=12288, metavar="MIB")
    parser.add_argument("--run-seconds", type=float, default=15, help="the mean duration of a slice's run")
    with tempfile.TemporaryDirectory() as temporary_directory:
        uvloop.run(measure_job(Path(temporary_directory), parser.parse_args()))
