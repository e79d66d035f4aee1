"""Runs a batch's slices on one worker: connects the leaders, followers and epochs to the session.

The steps of leaders and followers run on the event loop's thread. They consist of many short kernels, and another
thread would wait for the GIL after each (journal/follower-steps.md).
"""

import asyncio
import functools
import heapq
from collections import Counter
from collections.abc import Awaitable, Callable, Sequence

import numpy as np

from coded_kmeans.coding.lagrange import Points
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.field import DIGEST_BYTES, Array
from coded_kmeans.mpc.runtime.codeword import Codeword, append_checksum, remove_checksum
from coded_kmeans.mpc.runtime.execution import Execution, compute_checksum
from coded_kmeans.mpc.runtime.messages import build_bitmap, encode_bitmap
from coded_kmeans.mpc.runtime.program import Operation, Shape, Sharing
from coded_kmeans.mpc.runtime.session import Payload, Session, Step
from coded_kmeans.mpc.runtime.step_order import StepOrder
from coded_kmeans.mpc.slices.agreement import SliceReport
from coded_kmeans.mpc.slices.anchors import Epoch
from coded_kmeans.mpc.slices.estimates import estimate_fixed_bytes, estimate_slice_memory, list_hops
from coded_kmeans.mpc.slices.follower import Follower
from coded_kmeans.mpc.slices.leader import deal_answers
from coded_kmeans.mpc.slices.leader_runs import OwnSliceReport, SingleEpochReport
from coded_kmeans.mpc.slices.messages import HEADER, REPLY, REQUEST, SEEDS, SHARES, Frames, RunSchedule, RunSelection
from coded_kmeans.mpc.slices.pads import PadTable
from coded_kmeans.mpc.slices.program import Exchange, Load, SliceProgram
from coded_kmeans.mpc.slices.retention import LeaderMemory, RetainedArray
from coded_kmeans.mpc.slices.standby import StandbyLeader
from coded_kmeans.mpc.slices.wire_format import count_saved_bytes, pack_words, unpack_words

PAD_STAGE = "slices"
STEPS_PER_TURN = 16
"""The event loop receives frames after this many steps of followers."""
BLOCKED_RUN_SECONDS = 2.0
REPORT_TYPES = {"any leader": SliceReport, "single epoch": SingleEpochReport, "own slices": OwnSliceReport}


class _Inputs:
    """The batch's shares that the slices load, and the checksums of each slice's factors among them."""

    def __init__(self, program: SliceProgram) -> None:
        self._program = program
        retained_sources = [source for source, _ in program.retained_loads.values()]
        self.sources = list(
            dict.fromkeys([*(each for load in program.loads for each in load.sources), *retained_sources])
        )
        self._factors = [load for load in program.loads if load.sharing in program.lifetimes.guarded]
        factor_sources = (each for load in self._factors for each in load.sources)
        self.factor_sources = list(dict.fromkeys([*factor_sources, *retained_sources]))
        self._checksums: dict[tuple[Sharing, int], int] = {}
        self._retained_checksums: dict[int, int] = {}

    @staticmethod
    def _select_shares(load: Load, index: int, shares: dict[Sharing, Array]) -> Array:
        return load.select(index, *map(shares.__getitem__, load.sources))

    async def record_checksums(self, session: Session, _: Step, *arrays: Array) -> list[Array | None]:
        program, shares = self._program, dict(zip(self.factor_sources, arrays, strict=True))

        def compute_checksums() -> None:
            for load in self._factors:
                for index in range(program.group.size if load.is_per_leader else program.slice_count):
                    self._checksums[load.sharing, index] = compute_checksum(self._select_shares(load, index, shares))
            for key, (source, rows) in program.retained_loads.items():
                self._retained_checksums[key] = compute_checksum(shares[source][rows])

        await session.channel.compute(compute_checksums, sum(each.nbytes for each in arrays))
        return []

    def load_slice(self, shares: dict[Sharing, Array], slice_index: int, leader: int, execution: Execution) -> None:
        for load in self._program.loads:
            index = leader if load.is_per_leader else slice_index
            checksum = self._checksums.get((load.sharing, index))
            execution.add_input(load.sharing, self._select_shares(load, index, shares), checksum)

    def load_retained(self, shares: dict[Sharing, Array]) -> dict[int, RetainedArray]:
        return {
            key: RetainedArray(shares[source][rows], self._retained_checksums[key])
            for key, (source, rows) in self._program.retained_loads.items()
        }


class _Runner:
    def __init__(self, program: SliceProgram, inputs: _Inputs, session: Session, step: Step) -> None:
        self._program, self._session, self._step, self._size = program, session, step, session.group.size
        self._inputs = inputs
        self._saved_reply_bytes = [count_saved_bytes(program, each.reply) for each in program.exchanges]
        self._saved_dealing_bytes = [count_saved_bytes(program, *each.dealings) for each in program.exchanges]
        self._shares: dict[Sharing, Array] | None = None
        self._finished_memory: LeaderMemory | None = None
        self._epochs: dict[int, Epoch] = {}
        self._tables: dict[int, list[PadTable]] = {}
        self._slice_indexes: dict[int, int] = {}
        self._followers: dict[int, Follower] = {}
        self._heap: list[tuple[int, int]] = []
        self._queued_runs: set[int] = set()
        self._arrivals = Counter[int]()
        """The `StepOrder.frame_count` of each run's latest frame."""
        self._has_work = asyncio.Event()
        self._leaders: dict[int, tuple[StandbyLeader, asyncio.Event]] = {}
        self._leader_tasks: dict[int, asyncio.Task[None]] = {}
        self._tasks: list[asyncio.Task[None]] = []
        self._received_deals: dict[int, bytes] = {}
        self._led_steps: dict[int, int] = {}
        self._frame_counts = Counter[int]()
        """By flags."""
        self._results = self._silent_followers = 0
        self._missing_slices = set(range(program.slice_count))
        self._has_new_result = asyncio.Event()

    async def deal_first_epoch(self) -> None:
        """Optional, before `run`. Return once the epoch is agreed. Its tables are built in the background."""
        self._tasks.append(self._session.start_background_task(self._close_on_cancellation()))
        self._report(is_urgent=True)
        while not any(epoch.dealers.done() for epoch in self._epochs.values()):
            decision = await self._session.receive_decision(self._step.number)
            assert isinstance(decision, RunSchedule) and not decision.started_runs
            self._apply_schedule(decision)

    async def _close_on_cancellation(self) -> None:
        try:
            await asyncio.Event().wait()
        finally:
            self.close()

    async def _follow_schedule(self, arrays: Sequence[Array]) -> RunSelection:
        session, self._shares = self._session, dict(zip(self._inputs.sources, arrays, strict=True))
        session.step_order.heaps.append(self._heap)
        self._tasks.append(session.start_background_task(self._serve_followers()))
        self._tasks.append(session.start_background_task(self._watch_blocked_runs()))
        has_packing = any(self._saved_reply_bytes + self._saved_dealing_bytes)
        session.watch_frames(self._step, self._receive_packed_frame if has_packing else self._receive_frame)
        self._report(is_urgent=True)
        while isinstance(decision := await session.receive_decision(self._step.number), RunSchedule):
            self._apply_schedule(decision)
        assert isinstance(decision, RunSelection)
        return decision

    async def collect_retained_values(self, arrays: Sequence[Array]) -> list[Array | None]:
        """Return what this worker retains at the end of its run and its checksum, or None twice without such a run."""
        await self._follow_schedule(arrays)
        if (memory := self._finished_memory) is None:
            return [None, None]
        return await self._session.channel.compute(memory.join_entries, memory.byte_count)

    async def run(self, arrays: Sequence[Array]) -> list[Array | None]:
        """Return each output of the selected runs, with a first axis for the slices."""
        session, program, decision = self._session, self._program, await self._follow_schedule(arrays)
        if [self._slice_indexes.get(run_id) for run_id in decision.run_ids] != list(range(program.slice_count)):
            raise RuntimeError("the selection does not have exactly one run of each slice")
        for run_id in self._slice_indexes.keys() - decision.run_ids:
            self._cancel_run(run_id)
        results = []
        for run_id in decision.run_ids:
            while (result := self._get_follower(run_id).result) is None:
                self._has_new_result.clear()
                await self._has_new_result.wait()
            results.append(result)

        def stack_results() -> list[Array | None]:
            return [
                np.stack(arrays).reshape(len(arrays), *output.shape)
                for output, arrays in zip(program.outputs.values(), zip(*results, strict=True), strict=True)
            ]

        return await session.channel.compute(stack_results, len(results) * sum(each.nbytes for each in results[0]))

    def close(self) -> None:
        """Free the pads and the runs at once. The garbage collector would find their cycles late."""
        self._session.watch_frames(self._step, lambda *_: None)
        order = self._session.step_order
        order.heaps = [heap for heap in order.heaps if heap is not self._heap]
        for task in (*self._tasks, *self._leader_tasks.values()):
            task.cancel()
        for each in (self._tables, self._followers, self._leaders, self._leader_tasks, self._tasks):
            each.clear()
        self._shares = self._finished_memory = None

    def _report(self, is_urgent: bool) -> None:
        report = REPORT_TYPES[self._program.schedule](
            self._step.number,
            self._program.slice_count,
            len(self._program.exchanges),
            dict(self._received_deals),
            dict(self._led_steps),
            encode_bitmap(self._results),
            encode_bitmap(self._silent_followers),
            self._frame_counts[SEEDS] + self._frame_counts[SEEDS | REQUEST],
            self._frame_counts[SHARES] + self._frame_counts[SHARES | REQUEST],
            has_inputs=self._shares is not None,
            copy_count=self._program.copy_count,
        )
        self._session.channel.report(report, is_urgent)

    async def _watch_blocked_runs(self) -> None:
        while True:
            steps = {run_id: leader.step for run_id, (leader, _) in self._leaders.items()}
            await self._session.channel.sleep(BLOCKED_RUN_SECONDS)
            for run_id, (leader, _) in self._leaders.items():
                for frames in leader.activate_followers():
                    self._send_frames(run_id, frames)
            silent_followers = build_bitmap(
                position
                for run_id, (leader, _) in self._leaders.items()
                if steps.get(run_id) == leader.step < len(self._program.exchanges)
                for position in leader.list_absent_followers()
            )
            if silent_followers != self._silent_followers:
                self._silent_followers = silent_followers
                self._report(is_urgent=False)

    def _send_frames(self, run_id: int, frames: Frames) -> None:
        tag = self._step.prefix + HEADER.pack(run_id, frames.step, frames.flags)
        self._session.channel.send(tag, frames.messages, self._program.exchanges[frames.step].stage)

    def _receive_packed_frame(self, sender: int, header: bytes, payload: Payload) -> None:
        """Only runs with leader masks pack frames. They have E >= 1, so no checksum follows a reply."""
        _, step, flags = HEADER.unpack(header)
        if flags & (REPLY | SHARES):
            saved_bytes = self._saved_reply_bytes if flags == REPLY else self._saved_dealing_bytes
            payload = unpack_words(payload, saved_bytes[step])
        self._receive_frame(sender, header, payload)

    def _receive_frame(self, sender: int, header: bytes, payload: Payload) -> None:
        run_id, step, flags = HEADER.unpack(header)
        if flags != REPLY:
            if run_id % self._size == sender:
                self._frame_counts[flags] += 1
                self._arrivals[run_id] = self._session.step_order.record_frame(self._arrivals[run_id])
                (follower := self._get_follower(run_id)).record_frame(step, flags, payload)
                self._schedule_follower(run_id, follower)
        elif run_id in self._leaders:
            leader, has_quorum = self._leaders[run_id]
            if self._session.verifies_products:
                payload = remove_checksum(payload, sender, self._program.exchanges[step].stage)
            if request := leader.record_reply(sender, step, payload):
                self._send_frames(run_id, request)
            if leader.has_quorum:
                has_quorum.set()

    def _apply_schedule(self, schedule: RunSchedule) -> None:
        session = self._session
        session.departed_positions.update(schedule.departed_positions)
        for index, late_positions in schedule.opened_epochs.items():
            if index in self._epochs:
                raise RuntimeError(f"epoch {index} was opened twice")
            self._epochs[index] = Epoch(session, self._step, self._program.pad_layout, index, late_positions)
            self._tasks.append(session.start_background_task(self._run_epoch(index)))
        for index, dealers in schedule.agreed_epochs.items():
            self._epochs[index].dealers.set_result(dealers)
            self._received_deals.pop(index, None)
        for run_id, slice_index in schedule.started_runs.items():
            if run_id in self._slice_indexes:
                raise RuntimeError(f"run {run_id} was started twice")
            self._verify_mask_use(run_id, slice_index)
            self._slice_indexes[run_id] = slice_index
            if run_id // self._size in self._tables:
                self._start_follower(run_id)
            if run_id % self._size == session.position:
                self._leader_tasks[run_id] = session.start_background_task(self._lead_run(run_id))
        for run_id in schedule.cancelled_runs:
            self._cancel_run(run_id)

    def _verify_mask_use(self, run_id: int, slice_index: int) -> None:
        """A leader mask serves one run, and so does the code output of a slice of its preparation (leak)."""
        schedule = self._program.schedule
        if schedule != "any leader" and (run_id >= self._size or (schedule == "own slices" and run_id != slice_index)):
            raise RuntimeError(f"run {run_id} of slice {slice_index} would reuse a mask with schedule {schedule!r}")

    async def _run_epoch(self, index: int) -> None:
        epoch = self._epochs[index]

        def report_deals(dealers: int) -> None:
            if not epoch.dealers.done():
                self._received_deals[index] = encode_bitmap(dealers)
                self._report(is_urgent=dealers.bit_count() in (self._session.group.quorum, self._size))

        await epoch.deal_pads(report_deals)
        self._tables[index] = await epoch.receive_pads()
        for run_id in self._slice_indexes:
            if run_id // self._size == index:
                self._start_follower(run_id)

    def _create_seeds(self, run_id: int, step: int, positions: Points, part_index: int) -> dict[int, bytes]:
        """Seeds differ by run, step and dealing (leak)."""
        tag = self._step.prefix + HEADER.pack(run_id, step, part_index)
        return {position: self._session.channel.create_seed(position, tag) for position in positions}

    def _deal_answers(
        self, run_id: int, step: int, exchange: Exchange, replies: Codeword, seeded_positions: Points
    ) -> list[Payload]:
        create_seeds = functools.partial(self._create_seeds, run_id, step, seeded_positions)
        return [
            message if position in seeded_positions else pack_words(message, self._saved_dealing_bytes[step])
            for position, message in enumerate(deal_answers(self._session, exchange, replies, create_seeds))
        ]

    async def _lead_run(self, run_id: int) -> None:
        session, exchanges = self._session, self._program.exchanges
        leader, has_quorum = self._leaders[run_id] = StandbyLeader(self._program, session.position), asyncio.Event()
        leader.remove_followers(session.departed_positions)
        self._send_frames(run_id, leader.start())
        memory = LeaderMemory(session, self._inputs.load_retained(self._shares or {}))
        for step, exchange in enumerate(map(memory.bind_exchange, exchanges)):
            await has_quorum.wait()
            leader.remove_followers(session.departed_positions)
            seeded_positions = leader.choose_seeded_positions()
            deal = functools.partial(
                self._deal_answers, run_id, step, exchange, leader.get_replies(step), seeded_positions
            )
            hops = leader.advance(await session.channel.compute(deal, 0), seeded_positions)
            del deal  # It refers to the step's replies.
            has_quorum.clear()
            while hops:
                self._send_frames(run_id, hops.pop())
            self._led_steps[run_id] = leader.step
            self._report(is_urgent=leader.step == len(exchanges))
        self._finished_memory = memory

    def _get_follower(self, run_id: int) -> Follower:
        if (follower := self._followers.get(run_id)) is None:
            follower = self._followers[run_id] = Follower(self._program, self._session, run_id % self._size)
        return follower

    def _start_follower(self, run_id: int) -> None:
        assert self._shares is not None
        follower = self._get_follower(run_id)
        load_inputs = functools.partial(
            self._inputs.load_slice, self._shares, self._slice_indexes[run_id], run_id % self._size
        )
        follower.start(self._tables[run_id // self._size], load_inputs)
        self._schedule_follower(run_id, follower)

    def _cancel_run(self, run_id: int) -> None:
        self._get_follower(run_id).end()
        if task := self._leader_tasks.pop(run_id, None):
            task.cancel()
            self._leaders.pop(run_id, None)

    def _rank_run(self, run_id: int, follower: Follower) -> int | None:
        count = follower.count_missed_steps()
        return None if count is None else StepOrder.compute_rank(self._arrivals[run_id], count)

    def _schedule_follower(self, run_id: int, follower: Follower) -> None:
        if run_id not in self._queued_runs and (rank := self._rank_run(run_id, follower)) is not None:
            self._queued_runs.add(run_id)
            heapq.heappush(self._heap, (rank, run_id))
            self._has_work.set()

    async def _serve_followers(self) -> None:
        while await self._has_work.wait():
            await self._session.channel.compute(self._advance_followers, 0)
            if self._heap:
                await asyncio.sleep(0)
            else:
                self._has_work.clear()

    def _advance_followers(self) -> None:
        """The replies follow the turn's last step: a step and a send would evict each other's code from the caches."""
        replies: list[tuple[int, Frames | None]] = []
        rank_limit = self._session.step_order.get_rank_limit()
        while self._heap and self._heap[0][0] <= rank_limit and len(replies) < STEPS_PER_TURN:
            run_id = heapq.heappop(self._heap)[1]
            follower = self._followers[run_id]
            if (rank := self._rank_run(run_id, follower)) is not None and rank <= rank_limit:
                replies.append((run_id, self._advance_follower(run_id, follower)))
            self._queued_runs.remove(run_id)
            self._schedule_follower(run_id, follower)
        for run_id, reply in replies:
            if reply:
                self._send_frames(run_id, reply)

    def _advance_follower(self, run_id: int, follower: Follower) -> Frames | None:
        """Return the reply in its wire format, if there is one."""
        if reply := follower.advance():
            if saved_bytes := self._saved_reply_bytes[reply.step]:
                reply = reply._replace(messages=[(to, pack_words(data, saved_bytes)) for to, data in reply.messages])
            if self._session.verifies_products:
                reply = reply._replace(
                    messages=[(leader, append_checksum(data).data) for leader, data in reply.messages]
                )
        if follower.result is not None:
            follower.end()
            self._results |= 1 << run_id
            self._missing_slices.discard(self._slice_indexes[run_id])
            self._has_new_result.set()
            self._report(is_urgent=not self._missing_slices)
        return reply


def _add_slices(
    program: SliceProgram,
    results: Sequence[Sharing],
    collect: Callable[[_Runner, Sequence[Array]], Awaitable[list[Array | None]]],
) -> None:
    if not program.exchanges:
        raise ValueError("a slice needs at least one exchange")
    batch, inputs = program.batch, _Inputs(program)
    early_runners: list[_Runner] = []

    async def deal_first_epoch(session: Session, step: Step) -> list[Array | None]:
        early_runners.append(runner := _Runner(program, inputs, session, step))
        await runner.deal_first_epoch()
        return []

    async def run(session: Session, step: Step, *arrays: Array) -> list[Array | None]:
        runner = early_runners.pop() if early_runners else _Runner(program, inputs, session, step)
        try:
            return await collect(runner, arrays)
        finally:
            runner.close()

    batch.stage = PAD_STAGE
    batch.early_operations.append(Operation(PAD_STAGE, "effect", deal_first_epoch, (), ()))
    batch.add_operation(inputs.record_checksums, inputs.factor_sources, [], kind="gates")
    memory_bytes = estimate_fixed_bytes(program, [*inputs.sources, *results])
    hop_count = 2 * (1 + len(program.exchanges))
    batch.add_operation(run, inputs.sources, results, list_hops(program), "effect", hop_count, memory_bytes)
    batch.slice_memory = estimate_slice_memory(program)


def run_slices(program: SliceProgram, outputs: Sequence[Sharing]) -> list[Sharing]:
    """Complete `program`, and return its `outputs` as sharings[slice, ...] of the batch. The caller must check them.

    If every output is the result of a `reshare`, a worker that has missed a run needs only those steps.
    """
    program.outputs = {str(index): output for index, output in enumerate(outputs)}
    results = [each.derive(program=program.batch, shape=(program.slice_count, *each.shape)) for each in outputs]
    _add_slices(program, results, _Runner.run)
    return results


def run_own_slices(program: SliceProgram, shape: Shape) -> tuple[Sharing, Sharing]:
    """Complete `program`, and return the bytes of `shape` that each worker retains as a leader, and their checksum.

    They are no shares, and a worker whose run has not finished holds neither.
    """
    values = Sharing(program.batch, BINARY_FIELD, 0, shape)
    results = values, values.derive(shape=(1, DIGEST_BYTES))
    _add_slices(program, results, _Runner.collect_retained_values)
    return results
