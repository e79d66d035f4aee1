"""Measure the CPU time and the live memory of one worker in one batch, by stage, in one process and without a network.

The worker runs the production program. Its peers are replaced by copies of its own messages: equal answers lie on a
constant polynomial, so every check runs and passes. It leads one slice per epoch, and follows all others with copies of
its own dealings. Every step has another quorum. The results are meaningless, and the copies are not timed.
"""

import argparse
import asyncio
import functools
import os
import random
import resource
import time
import tracemalloc
from collections import Counter
from collections.abc import Callable, Iterable
from types import SimpleNamespace

import numpy as np
from msgspec.structs import replace

from coded_kmeans.api.tasks import AssignTask, PrepareTask, Task
from coded_kmeans.coding.group import GroupParameters, choose_groups
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.fields.random import SEED_BYTES, RandomStream
from coded_kmeans.lloyd.assignment import plan_batch
from coded_kmeans.lloyd.layout import ShareLayout
from coded_kmeans.lloyd.parameters import JobParameters
from coded_kmeans.mpc.conversion.pivot_agreement import PivotAssignment, PivotDecision, PivotReport
from coded_kmeans.mpc.runtime.execution import run_program
from coded_kmeans.mpc.runtime.messages import DEAL_STEP, DealDecision, Report, decode_bitmap
from coded_kmeans.mpc.runtime.session import PREFIX_BYTES, TAG_BYTES, Payload, Result, Session
from coded_kmeans.mpc.slices.agreement import SliceReport, count_epoch_slices
from coded_kmeans.mpc.slices.anchors import CHECKSUM_STAGE
from coded_kmeans.mpc.slices.messages import HEADER, REPLY, RunSchedule, RunSelection
from coded_kmeans.mpc.slices.pads import count_anchor_sets
from coded_kmeans.mpc.slices.runner import PAD_STAGE
from coded_kmeans.planning.programs import build_program
from coded_kmeans.worker.heap import retain_heap
from coded_kmeans.worker.pair_keys import PairKeys

POSITION = 0
SEGMENT_BLOCK_COUNT = 948
JOB_ID = "0" * 16
PARAMETERS = JobParameters(
    cluster_count=64, iteration_count=1, precision_bits=16, lower_bounds=(0.0,) * 32, upper_bounds=(1.0,) * 32
)

Answer = tuple[int, bytes, Payload]  # Sender, tag, payload.


class EchoChannel:
    """Implements `Channel` for the worker at POSITION."""

    session: Session
    copy_payload: Callable[[Payload], Payload] = bytearray

    def __init__(self, group: GroupParameters, objects: dict[str, bytes]) -> None:
        self.group, self.objects = group, objects
        self._keys, workers = PairKeys(), range(group.size)
        self._plan = SimpleNamespace(attempt_id=bytes(16), workers=workers, incarnations=[bytes(16)] * group.size)
        self._epoch_runs: dict[int, dict[int, int]] = {}
        """For each epoch, the slice index of each run id."""
        self._pivot_counts: Counter[int] = Counter()
        """By owner."""
        self._agreed_epochs: set[int] = set()
        self._replies: dict[tuple[int, int], tuple[dict[int, Payload], list[int]]] = {}
        """By epoch and step: the worker's replies by leader, and the followers that have yet to reply to it."""
        self._stage, self._start_time = "prepare", time.thread_time()
        self.stage_seconds: Counter[str] = Counter()
        self.kernel_seconds: Counter[tuple[str, str]] = Counter()
        self.peak_bytes: Counter[str] = Counter()

    def send(self, tag: bytes, messages: Iterable[tuple[int, Payload]], stage: str) -> None:
        start_time = time.thread_time()
        answers = self.create_answers(tag, dict(messages), stage)
        self._start_time += time.thread_time() - start_time
        if answers:
            asyncio.get_running_loop().call_soon(self._deliver_answers, answers)

    def create_answers(self, tag: bytes, sent: dict[int, Payload], stage: str) -> list[Answer]:
        """Return the frames that the worker receives because it has sent the payloads in `sent`."""
        size = self.group.size
        if len(tag) > TAG_BYTES:
            return self._echo_frames(tag[:PREFIX_BYTES], *HEADER.unpack(tag[PREFIX_BYTES:]), sent)
        if stage in ("deal", PAD_STAGE, CHECKSUM_STAGE):
            # Seeds go to a dealer's successors, so the mirror image has the right sizes.
            return [(dealer, tag, self.copy_payload(sent[-dealer % size])) for dealer in range(size)]
        if stage == "open to binary" and SEED_BYTES in map(len, sent.values()):
            return self._echo_pivot_deals(tag, bytes(max(sent.values(), key=len)))
        return [(sender, tag, self.copy_payload(sent[POSITION])) for sender in range(size) if POSITION in sent]

    def _echo_pivot_deals(self, tag: bytes, shares: bytes) -> list[Answer]:
        group, share = self.group, bytearray(shares[: len(shares) // self._pivot_counts[POSITION]])
        return [
            (owner, tag, os.urandom(SEED_BYTES) if -owner % group.size < group.privacy_threshold else share * count)
            for owner, count in self._pivot_counts.items()
        ]

    def _echo_frames(self, prefix: bytes, run_id: int, step: int, flags: int, sent: dict[int, Payload]) -> list[Answer]:
        """Each reply of the worker causes one to it. Its own run gets a quorum after the last, so it skips no reply."""
        size = self.group.size
        runs = self._epoch_runs[epoch := run_id // size]
        if flags != REPLY:
            return [
                (each % size, prefix + HEADER.pack(each, step, flags), self.copy_payload(sent[POSITION]))
                for each in runs
                if POSITION in sent
            ]
        if (epoch, step) not in self._replies:
            self._replies[epoch, step] = {}, random.sample(range(size), size)
        replies, senders = self._replies[epoch, step]
        replies |= sent
        if len(replies) == len(runs):
            del self._replies[epoch, step]
            count = len(senders)
        else:
            count = int(POSITION in replies and len(senders) > size - self.group.quorum + 1)
        tag = prefix + HEADER.pack(epoch * size + POSITION, step, REPLY)
        return [(senders.pop(), tag, self.copy_payload(replies[POSITION])) for _ in range(count)]

    def _deliver_answers(self, answers: list[Answer]) -> None:
        for answer in answers:
            self.session.add_message(*answer)

    def report(self, report: Report, is_urgent: bool) -> None:
        if isinstance(report, SliceReport):
            self._schedule_runs(report)
        elif isinstance(report, PivotReport):
            self._assign_pivots(report)
        elif decode_bitmap(report.dealers).bit_count() == self.group.size:
            self.session.add_decision(DealDecision(DEAL_STEP, tuple(range(self.group.quorum))))

    def _assign_pivots(self, report: PivotReport) -> None:
        owners = tuple(each % self.group.size for each in range(report.roles.instance_count * report.roles.pivot_count))
        if not report.owners:
            self._pivot_counts = Counter(owners)
            self.session.add_decision(PivotAssignment(report.step, owners))
        elif decode_bitmap(report.owners[0]).bit_count() == len(self._pivot_counts):
            self.session.add_decision(PivotDecision(report.step, (0,) * len(owners)))

    def _schedule_runs(self, report: SliceReport) -> None:
        group, add_decision = self.group, self.session.add_decision
        if not self._epoch_runs:
            for index in range(report.slice_count):
                epoch, leader = divmod(index, count_epoch_slices(group))
                self._epoch_runs.setdefault(epoch, {})[epoch * group.size + leader] = index
            add_decision(RunSchedule(report.step, dict.fromkeys(self._epoch_runs, ()), {}, {}, ()))
        anchors = tuple(range(count_anchor_sets(group) * group.privacy_threshold))
        for epoch, dealers in report.dealers.items():
            if decode_bitmap(dealers).bit_count() == group.size and epoch not in self._agreed_epochs:
                self._agreed_epochs.add(epoch)
                add_decision(RunSchedule(report.step, {}, {epoch: anchors}, self._epoch_runs[epoch], ()))
        if decode_bitmap(report.results).bit_count() == report.slice_count:
            add_decision(RunSelection(report.step, tuple(each for runs in self._epoch_runs.values() for each in runs)))

    def create_seed(self, receiver: int, tag: bytes) -> bytes:
        return self._keys.create_seed(self._plan, POSITION, receiver, tag)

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

    async def sleep(self, seconds: float) -> None:
        await asyncio.sleep(seconds)

    async def read_objects(self, names: Iterable[str], is_required: bool) -> list[Payload | None]:
        return [self.objects[name] for name in names]


async def run_task(channel: EchoChannel, task: Task) -> EchoChannel:
    """Run `task`, and add its outputs to the channel's objects."""
    async with asyncio.TaskGroup() as tasks:
        channel.session = Session(channel.group, POSITION, bytes(32), channel, tasks)
        outputs = await run_program(build_program(channel.group, task), channel.session)
        channel.enter_stage("")
    channel.objects |= {name: output.shares.tobytes() for name, output in outputs.items()}
    return channel


async def run_batches(create_channel: Callable[[], EchoChannel], task: Task, batch_count: int) -> None:
    """Run concurrent batches, which take turns kernel by kernel."""
    await asyncio.gather(*(run_task(create_channel(), task) for _ in range(batch_count)))


def create_batch(layout: ShareLayout, row_count: int, objects: dict[str, bytes]) -> AssignTask:
    """Return a batch without stored masks, and add its inputs to `objects`."""
    segment_count = -(-layout.count_blocks(row_count) // SEGMENT_BLOCK_COUNT)
    segments, centers = tuple(f"{JOB_ID}/rows-{index}" for index in range(segment_count)), f"{JOB_ID}/centers-0"
    for name in segments:
        shape = layout.get_format("rows", SEGMENT_BLOCK_COUNT).shape
        objects[name] = PRIME_FIELD.sample(RandomStream(), *shape).tobytes()
    objects[centers] = np.ones(layout.get_format("centers").shape, np.uint64).tobytes()
    return AssignTask(layout.parameters, segments, segment_count * SEGMENT_BLOCK_COUNT, centers, False, True)


def create_preparation(group: GroupParameters, batch: AssignTask, is_compact: bool) -> PrepareTask:
    """Return the task that makes the masks of `batch`."""
    parameters, block_count = batch.parameters, batch.block_count
    mask_format = replace(plan_batch(group, parameters, block_count).mask_format, is_compact=is_compact)
    mask_format = mask_format.add_label_masks(group, parameters.cluster_count, parameters.label_bits)
    return PrepareTask(mask_format, plan_batch(group, parameters, block_count, mask_format).object_count)


def create_task(kind: str, layout: ShareLayout, row_count: int, objects: dict[str, bytes]) -> Task:
    """Return a task of `kind`, and add its inputs to `objects`."""
    batch = create_batch(layout, row_count, objects)
    if kind == "direct":
        return batch
    preparation = create_preparation(layout.group, batch, "compact" in kind)
    if "prepare" in kind:
        return preparation
    asyncio.run(run_task(EchoChannel(layout.group, objects), preparation))
    masks = tuple(name for name in objects if name.startswith("mask"))
    return replace(batch, masks=masks, mask_format=preparation.mask_format)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kind", choices=["direct", "masks", "compact", "prepare", "prepare-compact"])
    parser.add_argument("--rows", type=int, default=7_800_000)
    parser.add_argument("--workers", type=int, default=150)
    parser.add_argument("--threshold", type=int, default=15)
    parser.add_argument("--repeats", type=int, default=3, help="The fastest run is reported.")
    parser.add_argument("--batches", type=int, default=0, help="Then run this many at once, for their memory.")
    parser.add_argument("--kernels", action="store_true", help="List the kernels of each stage.")
    arguments = parser.parse_args()
    retain_heap()
    group = choose_groups(arguments.workers, arguments.threshold, arguments.threshold, arguments.workers)[0]
    objects: dict[str, bytes] = {}
    task = create_task(arguments.kind, ShareLayout(group, PARAMETERS), arguments.rows, objects)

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
    asyncio.run(run_batches(create_channel, task, arguments.batches))
    print(f"peak resident MiB, inputs included: {resource.getrusage(resource.RUSAGE_SELF).ru_maxrss // 1024}")


if __name__ == "__main__":
    main()
