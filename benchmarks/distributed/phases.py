"""Cuts a benchmark's records into phases, and measures each: its limit, its tail, and what its machines did.

Computing, sending and disk overlap. So a machine counts as busy, in each second, for the share of its most used
resource: its cores, its own plain TCP rate, or its disk. The rest is waiting. The coordinator's trace gives the reason.
"""

import bisect
import itertools
from collections import Counter, defaultdict
from dataclasses import dataclass

import numpy as np

SLICED_KINDS = "assign", "validate", "prepare", "speculate"
START_KINDS = "sample", "compare", "order", "pack", "trial", "seed", "reseed", "start"
PASS_KINDS = "assign", "part", "join"
UPDATE_KINDS = "gather", "update", "scatter"
SLOW_RUN_FACTOR = 1.5
"""A run that takes this multiple of its batch's median has a slow leader."""


@dataclass
class Phase:
    name: str
    start: float
    end: float
    attempts: list[dict]
    is_sequential: bool = False
    """Whether its hops follow each other. Those of batches overlap."""


def split_phases(attempts, created_at, sealed_at, downloaded_at):
    successes = [each for each in attempts if each["outcome"] == "success" and each["kind"] != "repair"]
    running = [each for each in successes if each["started_at"] >= sealed_at]
    phases = [
        Phase("Before the seal", created_at, sealed_at, [each for each in successes if each["ended_at"] < sealed_at])
    ]

    def add_phase(name, is_member, is_sequential):
        if members := list(filter(is_member, running)):
            phases.append(
                Phase(name, phases[-1].end, max(each["ended_at"] for each in members), members, is_sequential)
            )

    add_phase("Start", lambda each: each["kind"] in START_KINDS, True)
    for index in sorted({each["pass_index"] for each in running}):
        for name, kinds in (("Pass", PASS_KINDS), ("Update", UPDATE_KINDS)):
            add_phase(
                f"{name} {index}",
                lambda each, index=index, kinds=kinds: each["pass_index"] == index and each["kind"] in kinds,
                name == "Update",
            )
    return [*phases, Phase("Commit and download", phases[-1].end, downloaded_at, [])]


def summarize_values(values, percentiles=(50, 90, 100)):
    return np.percentile(values, percentiles).round(2).tolist() if len(values) else None


def find_last_runs(phase):
    """Return for each worker the last finished run that it led, with its attempt."""
    pairs = [(run, each) for each in phase.attempts for run in each["runs"] if run.outcome == "finished"]
    return {run.leader: (run, attempt) for run, attempt in sorted(pairs, key=lambda pair: pair[0].advanced_at)}


def explain_last_run(run, attempt, worker):
    if any(each.slice_index == run.slice_index and each.started_at < run.started_at for each in attempt["runs"]):
        return "took over a slice"
    if worker.is_paused(run.started_at, run.advanced_at):
        return "was paused"
    durations = [each.advanced_at - each.started_at for each in attempt["runs"] if each.outcome == "finished"]
    is_slow = run.advanced_at - run.started_at > SLOW_RUN_FACTOR * np.median(durations)
    return "was slower" if is_slow else "got its slice late"


def explain_group_wait(sample, has_other_batches):
    """Return what a worker that leads no run waits for."""
    attempts = [each for each in sample["attempts"] if not each["awaits_centers"]]
    sliced = [each for each in attempts if each["kind"] in SLICED_KINDS]
    run_count, paused_run_count = (sum(each[key] for each in sliced) for key in ("run_count", "paused_run_count"))
    if sample["quorum_queue_length"] and not sliced:
        return "a quorum or a repair"
    if sample["memory_queue_length"] or any(each["lacks_pads"] and each["lacks_epoch_memory"] for each in sliced):
        return "memory or admission"
    if any(each["lacks_pads"] or not each["has_started_runs"] for each in sliced):
        return "inputs and pads"
    if sample["unadmitted_count"] or any(each["unstarted_fraction"] for each in sliced):
        return "memory or admission"
    if run_count:
        return "other leaders" if run_count > paused_run_count else "paused leaders"
    if any(each["kind"] != "repair" for each in attempts):
        return "lockstep hops"
    return "the other group" if has_other_batches else "the coordinator"


class Analysis:
    def __init__(self, workers, attempts, group_samples, one_way_seconds):
        self.workers, self.attempts, self.one_way_seconds = workers, attempts, one_way_seconds
        self.samples_by_group, self.runs_by_leader = defaultdict(list), defaultdict(list)
        for sample in group_samples:
            self.samples_by_group[sample["group_index"]].append(sample)
        for attempt in attempts:
            for run in attempt["runs"]:
                end = run.advanced_at if run.outcome == "finished" else run.advanced_at + run.longest_step_seconds
                self.runs_by_leader[run.leader].append((run.started_at, end))

    def get_group_sample(self, group_index, time):
        samples = self.samples_by_group[group_index]
        return samples[min(bisect.bisect(samples, time, key=lambda each: each["time"]), len(samples) - 1)]

    def explain_waits(self, group_index, times):
        for time in times:
            others = (self.get_group_sample(each, time) for each in self.samples_by_group if each != group_index)
            is_other_busy = any(not each["awaits_centers"] for sample in others for each in sample["attempts"])
            yield explain_group_wait(self.get_group_sample(group_index, time), is_other_busy)

    def measure_time_shares(self, start, end):
        """Return the exclusive shares of the machines' time, and the mean use of each resource."""
        times = np.linspace(start, end, max(round(end - start), 1) + 1)
        middles, shares, uses = (times[1:] + times[:-1]) / 2, Counter(), Counter()
        reasons = {index: np.array(list(self.explain_waits(index, middles))) for index in self.samples_by_group}
        weight = 1 / len(middles) / len(self.workers)
        for worker in self.workers.values():
            own, host, stolen, loops = (
                worker.compute_rates(f"{name}_seconds", times) / worker.core_count
                for name in ("worker", "busy", "steal", "loop")
            )
            link = worker.compute_rates("sent_bytes", times) / worker.plain_bytes_per_second
            disk = worker.compute_rates("disk_seconds", times)
            own = np.maximum(own, 0)  # A restart resets it.
            named_uses = {"worker": own, "event loops": np.maximum(loops, 0), "kernel and tunnel": host - own}
            for name, values in (named_uses | {"stolen": stolen, "link": link, "disk": disk}).items():
                uses[name] += weight * values.sum()
            is_running = ~np.array([worker.is_paused(each, each) for each in middles])
            resources = np.clip([host + stolen, link, disk], 0, 1) * is_running
            for index, name in enumerate(("computing", "sending", "disk")):
                shares[name] += weight * resources[index][resources.argmax(axis=0) == index].sum()
            shares["paused"] += weight * (~is_running).sum()
            runs = np.reshape(self.runs_by_leader[worker.index], (-1, 2))
            run_counts = ((runs[:, :1] <= middles) & (middles < runs[:, 1:])).sum(axis=0)
            uses["led runs"] += weight * run_counts.sum()
            own_reasons = np.where(run_counts, "replies to own runs", reasons[worker.group_index])
            for reason, idle_share in zip(own_reasons, is_running * (1 - resources.max(axis=0)), strict=True):
                shares[str(reason)] += weight * idle_share
        return [{name: round(float(value), 3) for name, value in each.items()} for each in (shares, uses)]

    def compute_limit_seconds(self, phase):
        """Counted bytes at the plain TCP rate of all machines. A sequential phase has one group's, plus its hops."""
        rate = sum(each.plain_bytes_per_second for each in self.workers.values())
        seconds = sum(each["byte_count"] for each in phase.attempts) / rate
        if not phase.is_sequential:
            return seconds
        hop_count, end = 0, 0
        for attempt in sorted(phase.attempts, key=lambda each: each["ended_at"]):
            if attempt["started_at"] >= end:
                hop_count, end = hop_count + attempt["hop_count"], attempt["ended_at"]
        return seconds * len(self.samples_by_group) + hop_count * self.one_way_seconds

    def measure_phase(self, phase):
        finish_times = defaultdict(float)
        for index, time in itertools.chain(*(each["finish_times"].items() for each in phase.attempts)):
            finish_times[index] = max(finish_times[index], time - phase.start)
        last_runs = {} if phase.is_sequential else find_last_runs(phase)
        led_times = [run.advanced_at - phase.start for run, _ in last_runs.values()]
        tail_start = phase.start + np.percentile(led_times, 90) if led_times else phase.end
        shares, uses = self.measure_time_shares(phase.start, tail_start)
        seconds, bounds = phase.end - phase.start, [phase.start, phase.end]
        sent_bytes = seconds * sum(each.compute_rates("sent_bytes", bounds)[0] for each in self.workers.values())
        batches = [each for each in phase.attempts if each["kind"] == "assign"]
        runs = [run for each in phase.attempts for run in each["runs"]]
        groups = sorted(self.samples_by_group)
        return {
            "name": phase.name,
            "seconds": round(seconds, 1),
            "limit_seconds": round(self.compute_limit_seconds(phase), 1),
            "counted_bytes": sum(each["byte_count"] for each in phase.attempts),
            "sent_bytes": round(sent_bytes),
            "masked_row_count": sum(each["row_count"] for each in batches if each["has_masks"]),
            "last_led_run_seconds": summarize_values(led_times),
            "last_stored_result_seconds": summarize_values(list(finish_times.values())),
            "group_seconds": [
                round(
                    max((each["ended_at"] - phase.start for each in batches if each["group_index"] == index), default=0)
                )
                for index in groups
            ],
            "group_row_counts": [
                sum(each["row_count"] for each in batches if each["group_index"] == index) for index in groups
            ],
            "run_count": len(runs),
            "slice_count": sum(len({run.slice_index for run in each["runs"]}) for each in phase.attempts),
            "time_shares": shares,
            "resource_uses": uses,
            "last_leaders": Counter(
                explain_last_run(run, attempt, self.workers[leader])
                for leader, (run, attempt) in last_runs.items()
                if run.advanced_at >= tail_start
            ),
        }
