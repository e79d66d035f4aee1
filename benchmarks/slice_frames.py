"""The frames of one worker's slices, from `WorkerAttempt.send` to the session's handler, beside a busy event loop.

    python benchmarks/slice_frames.py

The worker has the first `--cores` allowed cores, and processes on the others emulate its peers. In each period,
it sends a burst as a leader and receives the replies, and it replies once to every peer after a synthetic step.
The load is fixed, so compare CPU time and latency. `overhead` is the event loop's CPU time outside those steps.
"""

import argparse
import asyncio
import collections
import functools
import json
import multiprocessing
import os
import random
import struct
import tempfile
import time
from pathlib import Path

import numpy as np
import psutil
import uvloop
from mesh import allocate_addresses

from coded_kmeans.api.control import Plan
from coded_kmeans.api.tasks import PrepareTask
from coded_kmeans.api.worker_requests import StageMetrics
from coded_kmeans.cluster.certificates import CertificateAuthority
from coded_kmeans.coding.group import choose_groups
from coded_kmeans.mpc.runtime.session import PREFIX_BYTES, Step
from coded_kmeans.mpc.runtime.step_order import StepOrder
from coded_kmeans.net.interface import Identity
from coded_kmeans.net.mesh import Mesh
from coded_kmeans.net.tls import TlsNetwork
from coded_kmeans.worker.attempt import WorkerAttempt
from coded_kmeans.worker.heap import retain_heap
from coded_kmeans.worker.router import FrameRouter

WORKER_COUNT, THRESHOLD, PEER_PROCESS_COUNT = 150, 15, 3
FRAME_SIZES = [210_000] * 4 + [120_000] * 2 + [80_000] * 8 + [40_000, 30_000, 20_000, 10_000, 5_000, 2_500]
"""The distribution in a pass with masks over 31 million rows."""
SEED_FRAME_BYTES = 40
STEPS_PER_TURN = 8
WARM_UP_SECONDS = 2.0
ATTEMPT_ID, STEP = bytes(16), Step(0, bytes(PREFIX_BYTES), "slices")
HEADER = struct.Struct("<?Id")
"""Whether the frame is a reply, the size of a reply, and the time of the leader's send."""


def create_network(directory, index):
    return TlsNetwork(directory / "ca.pem", directory / f"{index}.pem", directory / f"{index}.key")


def compute_percentiles(seconds):
    return np.percentile(1e3 * np.array(seconds), [50, 90, 99]).round(2).tolist()


class IdleAttempt(WorkerAttempt):
    async def _run_program(self):
        pass


class Worker:
    def __init__(self, mesh, router, kernel_count):
        plan = Plan(
            attempt_id=ATTEMPT_ID,
            job_id="",
            pass_index=0,
            group_index=0,
            fence=0,
            workers=tuple(range(WORKER_COUNT)),
            incarnations=(b"1",) * WORKER_COUNT,
            task=PrepareTask(None, 0),
            surplus_count=0,
        )
        group = choose_groups(WORKER_COUNT, THRESHOLD, THRESHOLD, WORKER_COUNT)[0]
        stages = collections.defaultdict(StageMetrics)
        self.attempt = IdleAttempt(plan, group, 0, mesh, router.keys, None, print, stages, StepOrder())
        router.add_attempt(self.attempt)
        self.attempt.session.watch_frames(STEP, self.receive_frame)
        self.requests, self.has_work = collections.deque(), asyncio.Event()
        self.states = np.ones((WORKER_COUNT, kernel_count, max(FRAME_SIZES)), np.uint8)
        self.step_seconds, self.frame_count = 0.0, 0

    def receive_frame(self, sender, header, payload):
        self.frame_count += 1
        is_reply, _, send_time = HEADER.unpack(header)
        if not is_reply:
            self.requests.append((sender, send_time, payload))
            self.has_work.set()

    async def serve_followers(self):
        while await self.has_work.wait():
            for _ in range(min(STEPS_PER_TURN, len(self.requests))):
                leader, send_time, payload = self.requests.popleft()
                start_time, reply = time.thread_time(), np.frombuffer(payload, np.uint8)
                for state in self.states[leader]:
                    reply = reply ^ state[: len(reply)]
                self.step_seconds += time.thread_time() - start_time
                self.attempt.send(STEP.prefix + HEADER.pack(True, 0, send_time), [(leader, reply.data)], STEP.stage)
            if self.requests:
                await asyncio.sleep(0)
            else:
                self.has_work.clear()

    async def lead_run(self, period_seconds):
        generator = random.Random(0)
        while True:
            for size in generator.sample(FRAME_SIZES, len(FRAME_SIZES)):
                await asyncio.sleep(1.5 * period_seconds - (time.monotonic() + period_seconds / 2) % period_seconds)
                start_time = time.thread_time()
                messages = [(index, row.data) for index, row in enumerate(np.ones((WORKER_COUNT, size), np.uint8))]
                seeds = [(index, view[:SEED_FRAME_BYTES]) for index, view in messages[-THRESHOLD:]]
                self.step_seconds += time.thread_time() - start_time
                for hop in (seeds, messages[1:-THRESHOLD]):
                    self.attempt.send(STEP.prefix + HEADER.pack(False, size, time.monotonic()), hop, STEP.stage)
                del messages, seeds, hop


async def measure_worker(directory, addresses, arguments, barrier):
    network, router = create_network(directory, 0), FrameRouter(0)
    mesh = Mesh(network, 0, addresses, router.route_frame)
    await network.listen(addresses[0], mesh.accept)
    while len(mesh.get_connected_peers()) < WORKER_COUNT - 1:
        await asyncio.sleep(0.1)
    worker = Worker(mesh, router, arguments.kernels)
    await asyncio.to_thread(barrier.wait)
    tasks = [asyncio.create_task(each) for each in (worker.serve_followers(), worker.lead_run(arguments.period))]

    def read_counters():
        wakeup_count = sum(psutil.Process(each.id).num_ctx_switches().voluntary for each in psutil.Process().threads())
        return {
            "frames_per_second": worker.frame_count,
            "megabytes_per_second": mesh.sent_bytes / 1e6,
            "step_cores": worker.step_seconds,
            "overhead_cores": time.thread_time() - worker.step_seconds,
            "io_thread_cores": time.process_time() - time.thread_time(),
            "wakeups_per_second": wakeup_count,
        }

    await asyncio.sleep(WARM_UP_SECONDS)
    initial = read_counters()
    await asyncio.sleep(arguments.seconds)
    result = {name: round((value - initial[name]) / arguments.seconds, 3) for name, value in read_counters().items()}
    assert not any(task.done() for task in tasks)
    return result


async def emulate_peers(directory, addresses, arguments, barrier, indexes):
    loop, generator, data = asyncio.get_running_loop(), random.Random(indexes[0]), memoryview(bytes(max(FRAME_SIZES)))
    latencies, prefix = {"burst_milliseconds": [], "reply_milliseconds": []}, ATTEMPT_ID + STEP.prefix

    def receive_frame(index, _, header, payload):
        if header.startswith(prefix):
            is_reply, size, send_time = HEADER.unpack(header[len(prefix) :])
            latencies["reply_milliseconds" if is_reply else "burst_milliseconds"].append(time.monotonic() - send_time)
            if not is_reply:
                loop.call_later(generator.uniform(0, arguments.period), send_frame, index, True, size)

    def send_frame(index, is_reply, size):
        meshes[index].send(0, prefix + HEADER.pack(is_reply, size, time.monotonic()), data[:size])

    def send_request(index):
        send_frame(index, False, generator.choice(FRAME_SIZES))
        loop.call_later(generator.uniform(0.5, 1.5) * arguments.period, send_request, index)

    meshes = {
        index: Mesh(create_network(directory, index), index, addresses, functools.partial(receive_frame, index))
        for index in indexes
    }
    for mesh in meshes.values():
        mesh.maintain([0])
    await asyncio.to_thread(barrier.wait)
    for index in indexes:
        loop.call_later(generator.uniform(0, arguments.period), send_request, index)
    await asyncio.sleep(WARM_UP_SECONDS)
    for seconds in latencies.values():
        seconds.clear()
    await asyncio.sleep(arguments.seconds)
    return latencies


def run_process(cores, results, function, *arguments):
    os.sched_setaffinity(0, cores)
    retain_heap()
    results.put(uvloop.run(function(*arguments)))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--seconds", type=float, default=8.0)
    parser.add_argument("--period", type=float, default=0.1, help="seconds between two steps of a leader")
    parser.add_argument("--kernels", type=int, default=32, help="array operations per step of a follower")
    parser.add_argument("--cores", type=int, default=4)
    arguments = parser.parse_args()
    context, cores = multiprocessing.get_context("fork"), sorted(os.sched_getaffinity(0))
    worker_results, peer_results = context.Queue(), context.Queue()
    with tempfile.TemporaryDirectory() as directory_name:
        directory, authority = Path(directory_name), CertificateAuthority.create("benchmark")
        authority.save(directory / "ca.pem", directory / "ca.key")
        for index in range(WORKER_COUNT):
            authority.issue(Identity("worker", str(index)), directory / f"{index}.pem", directory / f"{index}.key")
        common = directory, allocate_addresses(WORKER_COUNT), arguments, context.Barrier(1 + PEER_PROCESS_COUNT)
        roles = [(cores[: arguments.cores], worker_results, measure_worker, *common)]
        for first_index in range(1, 1 + PEER_PROCESS_COUNT):
            indexes = range(first_index, WORKER_COUNT, PEER_PROCESS_COUNT)
            roles.append((cores[arguments.cores :], peer_results, emulate_peers, *common, indexes))
        for role in roles:
            context.Process(target=run_process, args=role, daemon=True).start()
        result = worker_results.get(timeout=arguments.seconds + 60)
        latencies = [peer_results.get(timeout=60) for _ in range(PEER_PROCESS_COUNT)]
    for name in latencies[0]:
        result[f"{name}_p50_p90_p99"] = compute_percentiles([value for each in latencies for value in each[name]])
    print(json.dumps(result))


if __name__ == "__main__":
    main()
