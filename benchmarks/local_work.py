"""Measure the CPU time and the live memory of one worker in one batch, by stage, in one process and without a network.

The worker runs the production program. Its peers are replaced by copies of its own messages: equal answers lie on a
constant polynomial, so every check runs and passes. The results are meaningless, and the copies are not timed.
"""

import argparse
import asyncio
import functools
import os
import resource
import time
import tracemalloc
from collections import Counter
from collections.abc import Callable, Iterable

import numpy as np

from coded_kmeans.api.tasks import AssignTask, PrepareTask, Task
from coded_kmeans.coding.group import GroupParameters, choose_groups
from coded_kmeans.coordinator.scheduling.admission import BatchLoad, admits_batch
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.fields.random import SEED_BYTES, RandomStream
from coded_kmeans.lloyd.layout import ShareLayout
from coded_kmeans.lloyd.parameters import JobParameters
from coded_kmeans.mpc.conversion.pivot_agreement import PivotAssignment, PivotDecision, PivotReport
from coded_kmeans.mpc.masks.format import choose_mask_format
from coded_kmeans.mpc.runtime.execution import run_program
from coded_kmeans.mpc.runtime.messages import DEAL_STEP, DealDecision, Report
from coded_kmeans.mpc.runtime.session import DIGEST_BYTES, HOP_BYTES, Payload, Result, Session
from coded_kmeans.planning.programs import build_program
from coded_kmeans.worker.heap import retain_heap

POSITION = 0
SEGMENT_BLOCK_COUNT = 960
MASK_COUNT = 32


class EchoChannel:
    """Implements `Channel` for the worker at POSITION."""

    session: Session

    def __init__(self, group: GroupParameters, objects: dict[str, bytes]) -> None:
        self.group, self.objects = group, objects
        self._pivot_counts: dict[int, Counter[int]] = {}
        self._stage, self._start_time = "prepare", time.thread_time()
        self.stage_seconds: Counter[str] = Counter()
        self.kernel_seconds: Counter[tuple[str, str]] = Counter()
        self.peak_bytes: Counter[str] = Counter()

    def send(self, tag: bytes, messages: Iterable[tuple[int, Payload]], stage: str) -> None:
        start_time, size, sent = time.thread_time(), self.group.size, dict(messages)
        step, hop = int.from_bytes(tag[DIGEST_BYTES:-HOP_BYTES]), int.from_bytes(tag[-HOP_BYTES:])
        if step == DEAL_STEP:  # Seeds go to a dealer's successors, so the mirror image has the right sizes.
            answers = {dealer: bytes(sent[-dealer % size]) for dealer in range(size)}
        elif (counts := self._pivot_counts.get(step)) and hop:
            share = bytes(max(sent.values(), key=len))
            share = share[: len(share) // counts[POSITION]]
            answers = {
                owner: os.urandom(SEED_BYTES) if -owner % size < self.group.privacy_threshold else share * count
                for owner, count in counts.items()
            }
            self.session.add_decision(PivotDecision(step, (0,) * counts.total()))
        else:
            answers = {sender: bytes(sent[POSITION]) for sender in range(size) if POSITION in sent}
        self._start_time += time.thread_time() - start_time
        asyncio.get_running_loop().call_soon(self._deliver_answers, tag, answers)

    def _deliver_answers(self, tag: bytes, answers: dict[int, bytes]) -> None:
        for sender, payload in answers.items():
            self.session.add_message(sender, tag, payload)

    def report(self, report: Report, is_urgent: bool) -> None:
        if report.step in self._pivot_counts:
            return
        if isinstance(report, PivotReport):
            count = report.roles.instance_count * report.roles.pivot_count
            owners = tuple(pivot % self.group.size for pivot in range(count))
            self._pivot_counts[report.step] = Counter(owners)
            self.session.add_decision(PivotAssignment(report.step, owners))
        elif is_urgent:
            self._pivot_counts[DEAL_STEP] = Counter()
            self.session.add_decision(DealDecision(DEAL_STEP, tuple(range(self.group.quorum))))

    def create_seed(self, receiver: int, tag: bytes) -> bytes:
        return os.urandom(SEED_BYTES)

    def derive_seed(self, dealer: int, tag: bytes) -> bytes | None:
        return None

    def enter_stage(self, stage: str) -> None:
        self.stage_seconds[self._stage] += time.thread_time() - self._start_time
        self.peak_bytes[self._stage] = max(self.peak_bytes[self._stage], tracemalloc.get_traced_memory()[1])
        tracemalloc.reset_peak()
        self._stage, self._start_time = stage, time.thread_time()

    async def compute(self, kernel: Callable[[], Result], byte_count: int) -> Result:
        await asyncio.sleep(0)
        start_time = time.thread_time()
        result = kernel()
        function = kernel.func if isinstance(kernel, functools.partial) else kernel
        self.kernel_seconds[self._stage, function.__name__] += time.thread_time() - start_time
        return result

    async def read_object(self, name: str, is_required: bool) -> Payload | None:
        return self.objects[name]


async def run_task(channel: EchoChannel, task: Task) -> EchoChannel:
    """Run `task`, and add its outputs to the channel's objects."""
    async with asyncio.TaskGroup() as tasks:
        channel.session = Session(channel.group, POSITION, bytes(32), channel, tasks)
        outputs = await run_program(build_program(channel.group, task), channel.session)
        channel.enter_stage("")
    channel.objects |= {name: output.shares.tobytes() for name, output in outputs.items()}
    return channel


async def run_pass(create_channel: Callable[[], EchoChannel], task: Task, batch_count: int) -> None:
    """Run overlapping batches, which take turns kernel by kernel, under the coordinator's rule of admission."""
    running: dict[asyncio.Task[EchoChannel], EchoChannel] = {}
    while batch_count or running:
        loads = [BatchLoad(channel.session.remaining_fraction, False) for channel in running.values()]
        if batch_count and admits_batch(loads):
            batch_count, channel = batch_count - 1, create_channel()
            running[asyncio.create_task(run_task(channel, task))] = channel
        await asyncio.sleep(0)
        running = {each: channel for each, channel in running.items() if not (each.done() and each.result())}


def create_task(kind: str, layout: ShareLayout, row_count: int, objects: dict[str, bytes]) -> Task:
    """Return a task of `kind`, and add its inputs to `objects`."""
    group, parameters = layout.group, layout.parameters
    segments = tuple(f"rows-{index}" for index in range(-(-layout.count_blocks(row_count) // SEGMENT_BLOCK_COUNT)))
    block_count = len(segments) * SEGMENT_BLOCK_COUNT
    for name in segments:
        shape = layout.get_format("rows", SEGMENT_BLOCK_COUNT).shape
        objects[name] = PRIME_FIELD.sample(RandomStream(), *shape).tobytes()
    objects["centers"] = np.ones(layout.get_format("centers").shape, np.uint64).tobytes()
    if kind == "direct":
        return AssignTask(parameters, segments, block_count, "centers", False, True)
    unit_count = block_count * parameters.cluster_count
    mask_format = choose_mask_format(group, parameters.score_bits, unit_count, MASK_COUNT, "compact" in kind)
    assert mask_format is not None
    mask_format = mask_format.add_label_masks(group, parameters.cluster_count, parameters.label_bits)
    preparation = PrepareTask(mask_format, mask_format.count_masks(group, unit_count))
    if "prepare" in kind:
        return preparation
    asyncio.run(run_task(EchoChannel(group, objects), preparation))
    masks = tuple(name for name in objects if name.startswith("mask"))
    return AssignTask(parameters, segments, block_count, "centers", False, True, masks, mask_format)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kind", choices=["direct", "masks", "compact", "prepare", "prepare-compact"])
    parser.add_argument("--rows", type=int, default=12_000_000)
    parser.add_argument("--workers", type=int, default=150)
    parser.add_argument("--threshold", type=int, default=15)
    parser.add_argument("--repeats", type=int, default=3, help="The fastest run is reported.")
    parser.add_argument("--batches", type=int, default=0, help="Then run a pass of this many, for its memory.")
    parser.add_argument("--kernels", action="store_true", help="List the kernels of each stage.")
    arguments = parser.parse_args()
    retain_heap()
    group = choose_groups(arguments.workers, arguments.threshold, arguments.threshold, arguments.workers)[0]
    parameters = JobParameters(
        cluster_count=64, iteration_count=1, precision_bits=16, lower_bounds=(0.0,) * 32, upper_bounds=(1.0,) * 32
    )
    objects: dict[str, bytes] = {}
    task = create_task(arguments.kind, ShareLayout(group, parameters), arguments.rows, objects)

    def create_channel() -> EchoChannel:
        return EchoChannel(group, dict(objects))

    tracemalloc.start()
    peak_bytes = asyncio.run(run_task(create_channel(), task)).peak_bytes
    tracemalloc.stop()
    runs = [asyncio.run(run_task(create_channel(), task)) for _ in range(arguments.repeats)]
    fastest = min(runs, key=lambda run: run.stage_seconds.total())
    print(f"{'stage':<36}{'CPU s':>8}{'peak MiB':>10}")
    for stage, seconds in fastest.stage_seconds.items():
        print(f"{stage:<36}{seconds:8.3f}{peak_bytes[stage] / 2**20:10.0f}")
        for (kernel_stage, name), kernel_seconds in fastest.kernel_seconds.items():
            if arguments.kernels and kernel_stage == stage and kernel_seconds > 0.005:
                print(f"  {name:<34}{kernel_seconds:8.3f}")
    print(f"{'total':<36}{fastest.stage_seconds.total():8.3f}{max(peak_bytes.values()) / 2**20:10.0f}")
    asyncio.run(run_pass(create_channel, task, arguments.batches))
    print(f"peak resident MiB, inputs included: {resource.getrusage(resource.RUSAGE_SELF).ru_maxrss // 1024}")


if __name__ == "__main__":
    main()
