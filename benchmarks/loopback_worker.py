"""Measure the traffic that one real worker of a large group sustains, and its CPU time per byte.

    taskset -c 0-7 python benchmarks/loopback_worker.py direct --engines 8

The worker is the production process, with its engines, its disk and the frames of a full-size job. This script is its
coordinator, and benchmarks/loopback/ replaces its peers. They have no latency and no pauses, and their frames are read
from warm caches, so the rates are upper bounds. Every check runs and passes, but the results are meaningless.
Each output line is one phase. With stored masks, the first is their preparation.
"""

import argparse
import asyncio
import json
import os
import secrets
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import msgspec
import psutil
import uvloop
from local_work import JOB_ID, PARAMETERS, create_batch, create_preparation
from msgspec.structs import replace

from coded_kmeans.api.config import CoordinatorConfig, Profile, WorkerConfig, load_config
from coded_kmeans.api.control import EndAttempt, Failed, Finished, Heartbeat, InventoryChange, Plan, WorkerMessage
from coded_kmeans.api.objects import is_mask_name
from coded_kmeans.api.worker_requests import GetMetrics, WorkerMetrics
from coded_kmeans.cluster.directory import initialize_cluster
from coded_kmeans.lloyd.layout import ShareLayout
from coded_kmeans.net.interface import Identity
from coded_kmeans.net.rpc import RpcClient
from coded_kmeans.net.tls import TlsNetwork
from coded_kmeans.storage.objects import ObjectStore
from coded_kmeans.worker.engine_messages import STATUS_SECONDS

DIRECTORY = Path(__file__).absolute().parent
WORKER_START_TIMEOUT_SECONDS = 60


def create_network(config):
    return TlsNetwork(config.ca_certificate, config.certificate, config.private_key)


class Coordinator:
    """Plans attempts for worker 0, and waits for their ends."""

    def __init__(self, cluster):
        self._cluster, self._decoder = cluster, msgspec.msgpack.Decoder(WorkerMessage)
        self._results, self._mask_names = {}, []
        self.incarnation = asyncio.get_running_loop().create_future()

    def accept_connection(self, connection):
        self._connection = connection
        connection.start(self._handle_message, self._fail_attempts)

    def _fail_attempts(self):
        for attempt_id, result in self._results.items():
            if not result.done():
                result.set_result(Failed(attempt_id, "the worker has exited"))

    def _handle_message(self, header, _):
        match message := self._decoder.decode(header):
            case Heartbeat() if not self.incarnation.done():
                self.incarnation.set_result(message.incarnation)
            case InventoryChange():
                self._mask_names += filter(is_mask_name, message.added)
            case Finished() | Failed():
                self._results[message.attempt_id].set_result(message)

    async def run_attempt(self, task, lane):
        """Return the names of the masks that the attempt has stored."""
        group, attempt_id = self._cluster.group, secrets.token_bytes(16)
        plan = Plan(
            attempt_id=attempt_id,
            job_id=JOB_ID,
            pass_index=0,
            group_index=0,
            fence=1,
            workers=tuple(range(group.size)),
            incarnations=(self.incarnation.result(),) * group.size,
            task=task,
            surplus_count=group.surplus_count,
            lane=lane,
        )
        self._results[attempt_id] = asyncio.get_running_loop().create_future()
        self._connection.send(msgspec.msgpack.encode(plan))
        if isinstance(result := await self._results[attempt_id], Failed):
            raise RuntimeError(f"an attempt in lane {lane} failed: {result.reason}")
        self._connection.send(msgspec.msgpack.encode(EndAttempt(attempt_id)))
        return tuple(name for name in self._mask_names if attempt_id.hex() in name)


async def measure_phase(name, client, coordinator, lane_tasks, row_count):
    """Run each (lane, tasks) of `lane_tasks` in sequence, all at once. Return the masks of each task, in that shape."""

    async def run_tasks(lane, tasks):
        return [await coordinator.run_attempt(task, lane) for task in tasks]

    async def read_metrics():
        await asyncio.sleep(2 * STATUS_SECONDS)
        return (await client.call(GetMetrics(), WorkerMetrics))[0]

    initial, start_time = await read_metrics(), time.monotonic()
    print(f"{name} starts", file=sys.stderr, flush=True)
    masks = await asyncio.gather(*(run_tasks(lane, tasks) for lane, tasks in lane_tasks))
    seconds, final = time.monotonic() - start_time, await read_metrics()
    sent_bytes, cpu_seconds = final.sent_bytes - initial.sent_bytes, final.cpu_seconds - initial.cpu_seconds
    row_count *= sum(len(tasks) for _, tasks in lane_tasks)
    summary = {
        "phase": name,
        "MB/s": round(sent_bytes / 1e6 / seconds),
        "core-s/GB": round(cpu_seconds / sent_bytes * 1e9, 2),
        "cores": round(cpu_seconds / seconds, 2),
        "million rows/s": round(row_count / 1e6 / seconds, 2),
        "core-ns/row": round(cpu_seconds / row_count * 1e9),
        "peak MiB": final.peak_memory_bytes >> 20,
    }
    print(json.dumps(summary), flush=True)
    return masks


async def measure_worker(directory, cluster, batch, arguments):
    coordinator, config = Coordinator(cluster), load_config(directory / "coordinators/0/config.toml", CoordinatorConfig)
    await create_network(config).listen(config.listen_address, coordinator.accept_connection)
    await asyncio.wait_for(coordinator.incarnation, WORKER_START_TIMEOUT_SECONDS)
    network = create_network(load_config(directory / "profiles/admin.toml", Profile))
    client = RpcClient(await network.connect(cluster.worker_addresses[0], Identity("worker", "0")))
    lanes = [*range(1, max(arguments.engines, 1) + 1)] * arguments.batches
    row_count = batch.block_count * cluster.group.block_row_count

    async def run_phase(name, tasks):
        return await measure_phase(name, client, coordinator, list(zip(lanes, tasks, strict=True)), row_count)

    if arguments.kind == "direct":
        batches = [[batch] * (1 + arguments.repeats)] * len(lanes)
    else:
        preparation = create_preparation(cluster.group, batch, arguments.kind == "compact")
        first_masks = await run_phase("warm-up", [[preparation]] * len(lanes))
        further_masks = await run_phase("preparation", [[preparation] * arguments.repeats] * len(lanes))
        batches = [
            [replace(batch, masks=masks, mask_format=preparation.mask_format) for masks in first + further]
            for first, further in zip(first_masks, further_masks, strict=True)
        ]
    await run_phase("warm-up", [each[:1] for each in batches])
    await run_phase(arguments.kind, [each[1:] for each in batches])


def create_worker(directory, arguments):
    """Return the cluster, and a batch whose inputs are on the disk of worker 0."""
    cluster = initialize_cluster(
        directory,
        worker_count=arguments.workers,
        privacy_threshold=arguments.threshold,
        fault_threshold=arguments.threshold,
        group_size=arguments.workers,
        holders=["holder"],
        worker_memory_budget_bytes=arguments.worker_memory << 20,
        mask_storage_bytes=psutil.disk_usage(str(directory)).free,
    )
    config_path, objects = directory / "workers/0/config.toml", {}
    config_path.write_text(f"engine_count = {arguments.engines}\n{config_path.read_text()}")
    batch = create_batch(ShareLayout(cluster.group, PARAMETERS), arguments.rows, objects)
    data_directory = load_config(config_path, WorkerConfig).data_directory
    store = ObjectStore(data_directory, f"worker 0 of cluster {cluster.cluster_id}")
    for name, data in objects.items():
        store.write(name, data)
    store.close()
    return cluster, batch


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("kind", choices=["direct", "masks", "compact"])
    parser.add_argument("--rows", type=int, default=15_774_720, help="per batch")
    parser.add_argument("--engines", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--batches", type=int, default=1, help="concurrent batches per engine")
    parser.add_argument("--repeats", type=int, default=2, help="timed batches after each warm-up batch")
    parser.add_argument("--workers", type=int, default=150)
    parser.add_argument("--threshold", type=int, default=15)
    parser.add_argument("--worker-memory", type=int, default=32768, help="the budget in MiB")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="coded-kmeans-") as directory_name:
        cluster, batch = create_worker(directory := Path(directory_name), arguments)
        python_path = os.pathsep.join([str(DIRECTORY / "loopback"), *sys.path])
        with subprocess.Popen(
            [sys.executable, "-m", "coded_kmeans.worker", directory / "workers/0/config.toml"],
            env=os.environ | {"PYTHONPATH": python_path, "OPENBLAS_NUM_THREADS": "1"},
        ) as worker:
            try:
                uvloop.run(measure_worker(directory, cluster, batch, arguments))
            finally:
                worker.terminate()


if __name__ == "__main__":
    main()
