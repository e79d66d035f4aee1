"""Predict the duration of one pass of slices on 150 workers with a queueing model (journal/slice-scheduling.md).

The production `SliceAgreement`, `LeaderPool` and `admits_batch` schedule the steps of the production slice program.
slice_queues.cpp models the workers, and needs g++.
"""

import argparse
import ctypes
import json
import random
import subprocess
import tempfile
import time
from collections import Counter, defaultdict
from collections.abc import Callable
from functools import partial
from pathlib import Path
from unittest import mock

import numpy as np

from coded_kmeans.api.tasks import AssignTask
from coded_kmeans.coding.group import GroupParameters, choose_groups
from coded_kmeans.coordinator.scheduling.admission import BatchLoad, admits_batch
from coded_kmeans.lloyd.assignment import plan_batch
from coded_kmeans.lloyd.parameters import JobParameters
from coded_kmeans.mpc.runtime import step_order
from coded_kmeans.mpc.runtime.leader_load import LeaderLoad, LeaderPool, LeaderSite
from coded_kmeans.mpc.runtime.messages import build_bitmap, encode_bitmap
from coded_kmeans.mpc.slices import leader, standby
from coded_kmeans.mpc.slices.agreement import SLOW_SPEED, SliceAgreement, SliceReport
from coded_kmeans.mpc.slices.messages import RunSchedule, RunSelection
from coded_kmeans.mpc.slices.program import SliceProgram
from coded_kmeans.mpc.slices.wire_format import count_saved_bytes
from coded_kmeans.planning.programs import build_program
from coded_kmeans.planning.sizing import count_batches
from coded_kmeans.planning.timing import TCP_PAYLOAD_BYTES_PER_MEGABIT

GROUP_SIZE, PRIVACY_THRESHOLD = 150, 15
POSITIONS = range(GROUP_SIZE)
TICK_MILLISECONDS, TICKS_PER_REPORT = 100, 4
PERCENTILES = 0, 2, 5, 10, 25, 50, 75, 90, 95, 98, 100
SENT_MEGABYTES_PER_SECOND = 154, 195, 217, 225, 251, 271, 288, 306, 312, 318, 324
RECEIVED_MEGABYTES_PER_SECOND = 105, 156, 195, 211, 244, 270, 292, 318, 333, 339, 356
RELATIVE_CPU_TIMES = 1.48, 1.29, 1.21, 1.16, 1.07, 1.0, 0.95, 0.91, 0.87, 0.82, 0.78
"""These three were measured on 150 machines, at PERCENTILES."""


def build_slice_program(group: GroupParameters, block_count: int, has_masks: bool) -> SliceProgram:
    parameters = JobParameters(
        cluster_count=64, iteration_count=1, precision_bits=16, lower_bounds=(0.0,) * 32, upper_bounds=(1.0,) * 32
    )
    task = partial(AssignTask, parameters, ("rows",), 120 * block_count, "centers", False, True)
    plan = partial(plan_batch, group, parameters, 120 * block_count)
    mask_format = plan().mask_format.add_label_masks(group, parameters.cluster_count, parameters.label_bits)
    masks = tuple(f"mask-{index}" for index in range(plan(mask_format).object_count))
    with mock.patch.object(SliceProgram, "load", autospec=True, side_effect=SliceProgram.load) as load:
        build_program(group, task(masks, mask_format) if has_masks else task())
    program: SliceProgram = load.call_args.args[0]
    return program


def load_core() -> ctypes.CDLL:
    with tempfile.TemporaryDirectory() as directory:
        source, library = Path(__file__).with_name("slice_queues.cpp"), f"{directory}/core.so"
        subprocess.run(["g++", "-std=c++20", "-O2", "-shared", "-fPIC", source, "-o", library], check=True)
        return ctypes.CDLL(library)


class StaggeredPool(LeaderPool):
    """Also staggers the batches of different lanes, which gains nothing (journal/engines.md)."""

    def __init__(self, starting_limit: int) -> None:
        super().__init__()
        self._starting_limit = starting_limit

    def find_starting_leaders(self, lane: int) -> int:
        if len(loads := [load for load in self.loads if load.is_starting]) < self._starting_limit:
            return super().find_starting_leaders(lane)
        return build_bitmap(position for load in loads for position in load.run_weights)


class Batch:
    """One attempt: its agreement, and each worker's prologue, epochs and reports."""

    def __init__(self, model: "Model", slice_count: int) -> None:
        self.model, self.slice_count, self.start_time = model, slice_count, model.now
        self.load = LeaderLoad(model.pool, model.random.randrange(GROUP_SIZE), model.choose_lane())
        self.arrived: set[int] = set()
        self.deals = [Counter[int]() for _ in POSITIONS]
        self.anchors: dict[int, int] = {}
        self.table_holders = defaultdict[int, set[int]](set)
        self.core_ids: dict[int, int] = {}
        self.led_runs: list[list[int]] = [[] for _ in POSITIONS]
        self.results, self.step_counts = [0] * GROUP_SIZE, [(0, 0)] * GROUP_SIZE
        self.agreement = SliceAgreement(model.group, self.create_report(0), self.load)
        self.end_time = np.inf
        for position in POSITIONS:
            model.compute(position, model.options.prologue_seconds, partial(self.arrived.add, position))

    def create_report(self, position: int) -> SliceReport:
        return SliceReport(
            1,
            self.slice_count,
            self.model.step_count,
            {epoch: encode_bitmap(mask) for epoch, mask in self.deals[position].items() if epoch not in self.anchors},
            {run_id: self.model.core.get_step(self.core_ids[run_id]) for run_id in self.led_runs[position]},
            encode_bitmap(self.results[position]),
            b"",
            *self.step_counts[position],
        )

    def deal_pads(self, dealer: int, epoch_id: int, late_positions: tuple[int, ...]) -> None:
        for position in POSITIONS:
            self.model.core.send_pads(
                dealer, position, epoch_id, self.model.pad_bytes * (position not in late_positions), self.load.lane
            )

    def record_deal(self, position: int, epoch: int, dealer: int) -> None:
        self.deals[position][epoch] |= 1 << dealer
        if self.anchors.get(epoch, 0) >> dealer & 1:
            self.build_table(position, epoch)

    def build_table(self, position: int, epoch: int) -> None:
        if not self.anchors[epoch] & ~self.deals[position][epoch]:
            self.model.compute(position, 2 * self.model.pad_seconds, partial(self.start_followers, position, epoch))

    def start_followers(self, position: int, epoch: int) -> None:
        self.table_holders[epoch].add(position)
        for run_id, core_id in self.core_ids.items():
            if run_id // GROUP_SIZE == epoch:
                self.model.core.start_follower(position, core_id)

    def apply_schedule(self, schedule: RunSchedule) -> None:
        model = self.model
        for epoch, late_positions in schedule.opened_epochs.items():
            for each in POSITIONS:
                model.compute(each, model.pad_seconds, partial(self.deal_pads, each, len(model.epochs), late_positions))
            model.epochs.append((self, epoch))
        for epoch, anchors in schedule.agreed_epochs.items():
            self.anchors[epoch] = build_bitmap(anchors)
            for position in POSITIONS:
                self.build_table(position, epoch)
        for run_id in schedule.started_runs:
            self.core_ids[run_id] = model.core.start_run(run_id % GROUP_SIZE, self.load.lane)
            self.led_runs[run_id % GROUP_SIZE].append(run_id)
            model.runs.append((self, run_id))
            for position in self.table_holders[run_id // GROUP_SIZE]:
                model.core.start_follower(position, self.core_ids[run_id])
        for run_id in schedule.cancelled_runs:
            model.core.cancel_run(self.core_ids[run_id])


class Model:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options, self.core, self.random = options, load_core(), random.Random(options.seed)
        self.group = choose_groups(GROUP_SIZE, PRIVACY_THRESHOLD, options.fault_threshold, GROUP_SIZE)[0]
        self.site_size = GROUP_SIZE // options.sites
        self.pool, self.now, self.decision_seconds = StaggeredPool(options.starting_limit), 0.0, 0.0
        if options.lists_sites:
            self.pool.set_sites(
                [LeaderSite(POSITIONS[each:][: self.site_size]) for each in POSITIONS[:: self.site_size]]
            )
        self.batches: list[Batch] = []
        self.runs: list[tuple[Batch, int]] = []
        self.epochs: list[tuple[Batch, int]] = []
        self.pause_times: dict[int, float] = {}
        self.killed: list[int] = []
        self.has_fault, self.group_index = False, 0
        self.kernels: list[list[tuple[float, Callable[[], None]]]] = [[] for _ in POSITIONS]
        self.step_counts = [(0, 0)] * GROUP_SIZE
        program = build_slice_program(self.group, options.blocks, not options.direct)
        layout, self.step_count = program.pad_layout, len(program.exchanges)
        parts = [part for slot_map in layout.row_boundaries for part in layout.list_parts(slot_map)]
        self.pad_bytes = int(
            sum(count * size for part in parts for count, size in part.list_hops(self.group)) / self.group.quorum
        )
        self.pad_seconds = 0.7e-6 * self.pad_bytes
        self.configure_core(program)

    def configure_core(self, program: SliceProgram) -> None:
        """The costs are in seconds on the median machine."""
        options, cpu = self.options, self.options.cpu_factor
        replies = np.array(
            [each.reply.byte_count - count_saved_bytes(program, each.reply) for each in program.exchanges]
        )
        dealt = np.array([sum(part.byte_count for part in each.dealings) for each in program.exchanges])
        dealt -= [count_saved_bytes(program, *each.dealings) for each in program.exchanges]
        costs = np.array(
            [90e-6 + 1.9e-9 * dealt, 0.5e-9 * dealt, 55e-6 + 0.7e-9 * replies, 3e-3 + 125e-9 * (replies + dealt)]
        )
        boundaries = np.diff(np.unique([each.stage for each in program.exchanges], return_inverse=True)[1]).nonzero()[0]
        costs[0, boundaries] += 1.6e-6 * options.blocks
        costs[:3] *= options.loop_factor
        percentiles = np.linspace(0, 100, GROUP_SIZE)
        generator = np.random.default_rng(options.seed)
        cpu_percentiles = percentiles[np.argsort(np.argsort(percentiles + generator.normal(0, 45, GROUP_SIZE)))]
        workers = generator.permutation(
            np.column_stack(
                [
                    np.interp(percentiles, PERCENTILES, SENT_MEGABYTES_PER_SECOND) * 1e6 * options.link_factor,
                    np.interp(percentiles, PERCENTILES, RECEIVED_MEGABYTES_PER_SECOND) * 1e6 * options.link_factor,
                    np.interp(cpu_percentiles, PERCENTILES, RELATIVE_CPU_TIMES),
                ]
            )
        )
        workers[: options.slow_links, :2] /= 4
        self.relative_cpu_times = workers[:, 2].tolist()
        values = [GROUP_SIZE, self.group.quorum, PRIVACY_THRESHOLD, self.step_count, leader.REQUEST_WINDOW]
        values += [step_order.FRAMES_PER_MISSED_STEP, options.round_trip_ms // 2]
        loop_costs = np.array([60e-6, 5e-3, 3e-6 * options.blocks]) * cpu * options.loop_factor
        values = [*values, *loop_costs, options.replay_factor, self.site_size, options.seed_departed, options.lanes]
        values += [standby.FIRST_STANDBY_STEP if options.spare_followers >= 0 else -1, options.spare_followers]
        values += [options.loop_cores]
        arrays = values, np.column_stack([replies, dealt, *costs * cpu]), workers
        self.core.configure_model(*(np.array(each, float).tobytes() for each in arrays))
        self.uplink_rate = options.uplink_megabits * TCP_PAYLOAD_BYTES_PER_MEGABIT
        for site in range(options.sites):
            self.core.set_uplink(site, int(self.uplink_rate / 1e3))

    def compute(self, position: int, seconds: float, on_done: Callable[[], None]) -> None:
        """Queue a kernel for the worker's thread pool."""
        self.kernels[position].append((seconds * self.options.cpu_factor * self.relative_cpu_times[position], on_done))

    def advance_kernels(self, position: int) -> None:
        """The kernels share three cores, or one per lane."""
        progress = TICK_MILLISECONDS / 1e3 * min(1, max(3, self.options.lanes) / len(self.kernels[position]))
        kernels = [(seconds - progress, on_done) for seconds, on_done in self.kernels[position]]
        self.kernels[position] = [each for each in kernels if each[0] > 0]
        for seconds, on_done in kernels:
            if seconds <= 0:
                on_done()

    def inject_faults(self, kill_time: float) -> None:
        options = self.options
        if self.now >= kill_time and not self.has_fault:
            self.has_fault = True
            if options.slow_site:
                self.core.set_uplink(options.sites - 1, int(options.slow_site * self.uplink_rate / 1e3))
            else:
                self.killed = list(POSITIONS[-self.site_size :] if options.sites > 1 else POSITIONS[5::10])
            for position in self.killed:
                self.core.set_down(position, True)
        generator = random.Random(f"{options.seed}/{int(self.now / options.pause_seconds + options.seed * 0.37)}")
        running = [each for each in range(GROUP_SIZE * options.groups) if each % GROUP_SIZE not in self.killed]
        all_paused = (divmod(each, GROUP_SIZE) for each in generator.sample(running, options.paused))
        paused = [position for index, position in all_paused if index == self.group_index] + self.killed
        self.pause_times = {position: self.pause_times.get(position, self.now) for position in paused}
        for position in POSITIONS:
            self.core.set_paused(position, position in self.pause_times)

    def send_reports(self, position: int) -> None:
        """The oldest batch reports the seeded and explicit steps of all."""
        for index, batch in enumerate(
            each for each in self.batches if position in each.arrived and each.end_time == np.inf
        ):
            if not index:
                old, own = self.step_counts[position], batch.step_counts[position]
                new = self.step_counts[position] = (
                    self.core.get_seeded_count(position),
                    self.core.get_explicit_count(position),
                )
                batch.step_counts[position] = own[0] + new[0] - old[0], own[1] + new[1] - old[1]
            batch.agreement.record_report(position, batch.create_report(position))

    def find_running_workers(self, timeout_seconds: float) -> int:
        silent = build_bitmap(each for each, start in self.pause_times.items() if self.now > start + timeout_seconds)
        return (1 << GROUP_SIZE) - 1 & ~silent & ~build_bitmap(self.killed)

    def apply_decision(self, batch: Batch) -> None:
        batch.load.live, batch.load.timely = self.find_running_workers(np.inf), self.find_running_workers(0.35)
        batch.load.departed = 0 if self.options.seed_departed else build_bitmap(self.killed)
        start_time = time.process_time()
        decision = batch.agreement.decide(self.now, self.find_running_workers(2.75))
        self.decision_seconds += time.process_time() - start_time
        if isinstance(decision, RunSchedule):
            batch.apply_schedule(decision)
        elif isinstance(decision, RunSelection):
            batch.end_time = self.now + 0.4
            for run_id in batch.core_ids.keys() - decision.run_ids:
                self.core.cancel_run(batch.core_ids[run_id])

    def choose_lane(self) -> int:
        """As `GroupMemory.choose_lane`."""
        run_counts = Counter[int]()
        for batch in self.batches:
            count = batch.load.pending_run_count
            run_counts[batch.load.lane] += batch.slice_count if count is None else count
        return min(range(self.options.lanes), key=run_counts.__getitem__)

    def has_capacity(self) -> bool:
        loads = [
            BatchLoad(each.load.unstarted_fraction, False, each.slice_count / self.options.batch_slices)
            for each in self.batches
        ]
        options, runs = self.options, [each.load.pending_run_count for each in self.batches]
        freed_count = sum(1 - count / options.batch_slices for count in runs if count is not None)
        held_count = len(loads) + 1 - options.run_memory_fraction * freed_count
        return held_count <= options.batch_limit and admits_batch(loads, options.lanes)

    def get_loop_seconds(self) -> np.ndarray:
        return np.array([self.core.get_busy_milliseconds(position) for position in POSITIONS]) / 1e3

    def get_uplink_megabytes(self) -> float:
        """Return the mean of the sites without a fault, each in its busier direction."""
        return float(np.mean([self.core.get_uplink_megabytes(site) for site in range(max(self.options.sites - 1, 1))]))

    def run_pass(self, kill_delay_seconds: float = np.inf) -> dict[str, object]:
        options, events = self.options, (ctypes.c_int * 2**21)()
        slice_count = -(-options.million_rows * 10**6 // (self.group.block_row_count * options.blocks))
        batch_count = count_batches(slice_count, 1, options.batch_slices, options.lanes * options.fills_lanes)
        sizes = [len(each) for each in np.array_split(range(slice_count), batch_count)]
        sent_megabytes, intervals = [self.core.get_sent_megabytes()], list[tuple[int, int]]()
        start_time, earlier_run_count, self.decision_seconds = self.now, len(self.runs), 0.0
        earlier_loop_seconds, uplink_megabytes = self.get_loop_seconds(), [self.get_uplink_megabytes()]
        while sizes or self.batches:
            self.inject_faults(start_time + kill_delay_seconds)
            if sizes and self.has_capacity():
                self.batches.append(Batch(self, sizes.pop(0)))
            self.pool.has_pending_batches = bool(sizes)
            for index in range(0, self.core.advance_time(TICK_MILLISECONDS, events), 3):
                position, item, dealer = events[index : index + 3]
                if dealer < 0:
                    self.runs[item][0].results[position] |= 1 << self.runs[item][1]
                else:
                    self.epochs[item][0].record_deal(position, self.epochs[item][1], dealer)
            sent_megabytes.append(self.core.get_sent_megabytes())
            uplink_megabytes.append(self.get_uplink_megabytes())
            self.now += TICK_MILLISECONDS / 1e3
            for position in POSITIONS - self.pause_times.keys():
                if self.kernels[position]:
                    self.advance_kernels(position)
                if not (len(sent_megabytes) + position) % TICKS_PER_REPORT:
                    self.send_reports(position)
            for batch in list(self.batches):
                if batch.end_time == np.inf:
                    self.apply_decision(batch)
                elif self.now >= batch.end_time:
                    batch.load.close()
                    self.batches.remove(batch)
                    intervals.append((round(batch.start_time - start_time), round(self.now - start_time)))
        rates = np.diff(sent_megabytes[:: 1000 // TICK_MILLISECONDS]) / GROUP_SIZE
        percentages = 1e8 * np.diff(uplink_megabytes[:: 10_000 // TICK_MILLISECONDS]) / (10 * self.uplink_rate)
        uplink_seconds = 1e6 * (uplink_megabytes[-1] - uplink_megabytes[0]) / self.uplink_rate
        return {
            "seconds": round(self.now - start_time, 1),
            "seconds_under_half_link": int((rates < 225 / 2).sum()),
            "slice_count": slice_count,
            "run_count": len(self.runs) - earlier_run_count,
            "kilobytes_per_row": round((sent_megabytes[-1] - sent_megabytes[0]) / options.million_rows / 1e3, 1),
            "median_loop_seconds": round(np.median(self.get_loop_seconds() - earlier_loop_seconds), 1),
            "decision_cpu_seconds": round(self.decision_seconds, 2),
            "batch_intervals": intervals,
            "slow_leader_count": self.pool.find_slow_leaders(self.now, SLOW_SPEED).bit_count(),
            "uplink_utilization": round(uplink_seconds / (self.now - start_time), 3),
            "uplink_percent_by_10_seconds": list(map(round, percentages)),
            "megabytes_per_second": list(map(round, rates)),
            "megabytes_per_second_by_5_seconds": [round(rates[i : i + 5].mean()) for i in range(0, len(rates), 5)],
        }


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--direct", action="store_true", help="no stored masks; the conversion is only prologue time")
    for name, default, description in [
        ("million-rows", 100, "of the pass"),
        ("blocks", 1264, "per slice"),
        ("batch-slices", 120, "the most slices of a batch"),
        ("fault-threshold", 15, "S"),
        ("paused", 0, "workers paused at a time"),
        ("groups", 1, "over which the paused workers are drawn"),
        ("sites", 1, "of equal size"),
        ("lists-sites", 1, "0: the leader pool does not know the sites"),
        ("uplink-megabits", 5000, "per second: this group's part of each site's uplink"),
        ("slow-site", 0.0, "multiplies the last site's uplink, instead of the kills"),
        ("seed-departed", 0, "1: killed workers take the seeds, as in release 0.4.0"),
        ("pause-seconds", 5.0, "until another set pauses"),
        ("kill-time", np.inf, "the second of the last pass in which 15 workers or a site are killed; -1: all passes"),
        ("earlier-passes", 1, "in which the pool measures the speeds of the leaders"),
        ("slow-links", 0, "links at a quarter of their rate"),
        ("round-trip-ms", 2, "between workers"),
        ("prologue-seconds", 3.5, "of a batch on the median machine"),
        ("batch-limit", 5, "the batches that fit the memory"),
        ("run-memory-fraction", 0.0, "of a batch's memory, which is freed as its runs finish"),
        ("starting-limit", 99, "batches of all lanes in their first steps; production has no limit"),
        ("lanes", 1, "each with an event loop per worker"),
        ("loop-cores", np.inf, "that a worker's event loops share"),
        ("fills-lanes", 1, "0: the number of batches is not a multiple of the lanes"),
        ("link-factor", 0.9, "multiplies the rates of plain TCP"),
        ("cpu-factor", 1.0, "multiplies all CPU times"),
        ("loop-factor", 1.2, "multiplies the event loop's CPU times"),
        ("replay-factor", 1.0, "multiplies the CPU time of a missed step"),
        ("spare-followers", -1, "beyond a quorum; the others are put on standby, unless this is negative"),
        ("seed", 0, "of the workers' speeds and the pauses"),
    ]:
        parser.add_argument(f"--{name}", type=type(default), default=default, help=description)
    return parser


if __name__ == "__main__":
    model = Model(arguments := create_parser().parse_args())
    for _ in range(arguments.earlier_passes):
        print(json.dumps(model.run_pass(0 if arguments.kill_time < 0 else np.inf)))
    print(json.dumps(model.run_pass(arguments.kill_time)))
