"""The runners of one worker's attempts share a `StepOrder`. Their followers only count steps."""

import asyncio
import contextlib
from types import SimpleNamespace
from unittest import mock

from hypothesis import given, settings
from hypothesis import strategies as st

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.mpc.runtime.session import Session
from coded_kmeans.mpc.runtime.step_order import FRAMES_PER_MISSED_STEP, TOLERATED_FRAME_COUNT, StepOrder
from coded_kmeans.mpc.slices.messages import HEADER, REQUEST, SEEDS, SHARES
from coded_kmeans.mpc.slices.runner import STEPS_PER_TURN, _Runner

GROUP = GroupParameters(150, 15, 15)


class CountingFollower:
    result = None

    def __init__(self, record_step):
        self.missed_count, self._record_step = 0, record_step

    def record_frame(self, step, flags, payload):
        self.missed_count += 1

    def count_missed_steps(self):
        return self.missed_count or None

    def advance(self):
        self.missed_count -= 1
        self._record_step()


class Worker:
    def __init__(self, tasks, attempt_count):
        self.order, self.runners, self.turn_count = StepOrder(), [], 0
        self.steps = []
        """The attempt index and the run id of each step that was served."""
        channel = SimpleNamespace(compute=self._run_turn, sleep=asyncio.sleep, report=mock.Mock())
        program = mock.Mock(slice_count=1, exchanges=(), schedule="any leader")
        for _ in range(attempt_count):
            session = Session(GROUP, 0, bytes(32), channel, tasks, self.order)
            self.runners.append(_Runner(program, mock.Mock(sources=[]), session, session.begin_step(1)))

    async def _run_turn(self, kernel, byte_count):
        self.turn_count += 1
        kernel()

    def receive_frames(self, attempt_index, run_ids, flags=SHARES | REQUEST):
        runner = self.runners[attempt_index]
        for run_id in run_ids:
            follower = CountingFollower(lambda run_id=run_id: self.steps.append((attempt_index, run_id)))
            runner._followers.setdefault(run_id, follower)
            runner._receive_frame(run_id % GROUP.size, HEADER.pack(run_id, 0, flags), b"")

    async def run_until_idle(self, iteration_limit=1000):
        for _ in range(iteration_limit):
            turn_count, step_count = self.turn_count, len(self.steps)
            await asyncio.sleep(0)
            assert len(self.steps) - step_count <= STEPS_PER_TURN * len(self.runners)
            if self.turn_count == turn_count:
                return
        raise AssertionError(f"the runners still take turns after {iteration_limit} iterations of the event loop")


def run_worker(attempt_count, script):
    """Return the steps that were served during `script(worker)`."""

    async def run_script():
        async with asyncio.TaskGroup() as tasks:
            with contextlib.ExitStack() as cleanup:
                for runner in (worker := Worker(tasks, attempt_count)).runners:
                    cleanup.callback(tasks.create_task(runner.run([])).cancel)
                cleanup.callback(lambda: [each.close() for each in worker.runners])
                for _ in range(2):  # For `run`, and for the tasks that it starts.
                    await asyncio.sleep(0)
                await script(worker)
        assert not worker.order.heaps
        return worker.steps

    return asyncio.run(run_script())


def list_served_steps(*bursts):
    """Each burst is an attempt index and the run ids of its frames."""

    async def receive_bursts(worker):
        for burst in bursts:
            worker.receive_frames(*burst)
        await worker.run_until_idle()

    return run_worker(2, receive_bursts)


def test_leader_that_has_waited_longest_is_served_first():
    assert list_served_steps((0, [7, 3, 5])) == [(0, 7), (0, 3), (0, 5)]


def test_current_runs_precede_one_with_missed_steps():
    assert list_served_steps((0, [7, 7, 7, 3, 5])) == [(0, 3), (0, 5), *[(0, 7)] * 3]


def test_run_with_missed_steps_waits_for_the_current_runs_of_another_attempt():
    steps = list_served_steps((0, [7] * 10), (1, range(100)))
    assert steps == [(1, run_id) for run_id in range(100)] + [(0, 7)] * 10


def test_runs_of_a_closed_attempt_delay_no_other():
    async def close_attempt(worker):
        worker.receive_frames(1, range(100))
        worker.receive_frames(0, [7] * 10)
        await asyncio.sleep(0)
        worker.runners.pop().close()
        await worker.run_until_idle()

    assert run_worker(2, close_attempt)[STEPS_PER_TURN:] == [(0, 7)] * 10


@settings(deadline=None, max_examples=30, derandomize=True)
@given(st.integers(1, 4), st.randoms(use_true_random=True))
def test_every_step_is_served_once_and_the_runners_then_sleep(attempt_count, random):
    expected = []

    async def receive_bursts(worker):
        for _ in range(30):
            index, run_ids = random.randrange(attempt_count), random.choices(range(20), k=random.choice([0, 1, 90]))
            worker.receive_frames(index, run_ids)
            expected.extend((index, run_id) for run_id in run_ids)
            await asyncio.sleep(0)
        # Each iteration serves a step, or updates the rank of a run for the only time.
        await worker.run_until_idle(len(expected) - len(worker.steps) + len(set(expected)) + 1)

    assert sorted(run_worker(attempt_count, receive_bursts)) == sorted(expected)


@settings(deadline=None, max_examples=30, derandomize=True)
@given(st.integers(0, 1), st.integers(1, 100), st.integers(1, 200), st.sampled_from([1, 100, 10**6]))
def test_run_that_waits_for_an_overloaded_worker_is_not_starved(attempt_index, missed_count, frame_rate, run_count):
    """`run_count` other runs get `frame_rate` frames per iteration. Only the earliest of them may precede run 0."""

    async def overload_worker(worker):
        worker.receive_frames(0, [0] * missed_count)
        for index in range((FRAMES_PER_MISSED_STEP + 1) * missed_count + TOLERATED_FRAME_COUNT):
            frames = range(index * frame_rate, (index + 1) * frame_rate)
            worker.receive_frames(attempt_index, [1 + each % run_count for each in frames])
            await asyncio.sleep(0)
            if not worker.runners[0]._followers[0].missed_count:
                return

    assert run_worker(2, overload_worker).count((0, 0)) == missed_count


def test_report_counts_seeded_and_explicit_dealings_but_no_requests():
    async def check_report(worker):
        for count, flags in enumerate([SEEDS, SEEDS | REQUEST, SHARES, SHARES | REQUEST, REQUEST]):
            worker.receive_frames(0, range(2**count), flags)
        (runner := worker.runners[0])._report(is_urgent=False)
        report = runner._session.channel.report.call_args.args[0]
        assert (report.seeded_step_count, report.explicit_step_count) == (3, 12)

    run_worker(1, check_report)
