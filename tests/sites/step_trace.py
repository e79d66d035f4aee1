"""Usage: python -m tests.sites.step_trace DIRECTORY. Prints what the steps of slices waited for, for each timed job.

`python -m tests.sites --trace-directory DIRECTORY` records the frames. A step ends with the reply that completes its
quorum, so its time is that follower's: the leader's frame in transit, the follower's work, the reply in transit, and
the leader's work. Time in which the leader or that follower was paused is counted apart.
"""

import json
import os
import statistics
import sys
import threading
import time
from collections import Counter, defaultdict
from pathlib import Path

from coded_kmeans.mpc.slices.messages import HEADER, REPLY, REQUEST

FLUSH_SECONDS = 0.1
MINIMUM_PAUSE_SECONDS = 1.0
RESUMPTION_SECONDS = 2.0
"""A follower's steps that start within this time after its pause are counted apart."""


def install_tracing(directory):
    """Record this process's frames of slices and its pauses. All processes of one machine share the clock."""
    from coded_kmeans.mpc.slices.runner import _Runner

    events, send_frames, receive_frame = [], _Runner._send_frames, _Runner._receive_frame

    def record_event(runner, kind, *values):
        session = runner._session
        events.append((kind, time.time(), runner._step.prefix.hex(), session.position, session.group.quorum, *values))

    def trace_sending(runner, run_id, frames):
        record_event(runner, "sent", run_id, frames.step, frames.flags, sum(len(each) for _, each in frames.messages))
        send_frames(runner, run_id, frames)

    def trace_reception(runner, sender, header, payload):
        record_event(runner, "received", *HEADER.unpack(header), sender)
        receive_frame(runner, sender, header, payload)

    def write_events():
        with open(f"{directory}/{os.getpid()}.jsonl", "a") as file:
            while True:
                start_time = time.time()
                time.sleep(FLUSH_SECONDS)
                if time.time() > start_time + MINIMUM_PAUSE_SECONDS:
                    events.append(("paused", start_time, time.time()))
                if count := len(events):
                    print(json.dumps(events[:count]), file=file, flush=True)
                    del events[:count]

    _Runner._send_frames, _Runner._receive_frame = trace_sending, trace_reception
    threading.Thread(target=write_events, daemon=True).start()


class Run:
    def __init__(self):
        self.request_times, self.replies, self.byte_counts = {}, defaultdict(list), Counter()
        self.reception_times, self.reply_times = {}, {}
        self.leader = self.quorum = None


def read_trace(directory):
    """Return the runs by attempt and run id, and the pauses by position."""
    runs, pauses = defaultdict(Run), defaultdict(list)
    for path in directory.glob("[0-9]*.jsonl"):
        events = [event for line in path.read_text().splitlines() for event in json.loads(line)]
        for kind, now, attempt, position, quorum, run_id, step, flags, value in (e for e in events if len(e) > 3):
            run, next_step = runs[attempt, run_id], step + (flags != REQUEST)
            if kind == "sent" and flags == REPLY:
                run.reply_times[position, step] = now
            elif kind == "sent":
                run.leader, run.quorum = position, quorum
                run.request_times.setdefault(next_step, now)
                run.byte_counts[step] += value
            elif flags == REPLY:
                run.replies[step].append((now, value))
            else:
                run.reception_times.setdefault((position, next_step), now)
        for position in {event[3] for event in events if len(event) > 3}:
            pauses[position] += [event[1:] for event in events if event[0] == "paused"]
    return runs, pauses


def measure_overlap(intervals, start, end):
    return sum(max(min(end, last) - max(start, first), 0) for first, last in intervals)


def attribute_step(run, step, pauses):
    """Return the seconds of a completed step by cause."""
    start, end = run.request_times[step], run.request_times[step + 1]
    quorum_time, follower = run.replies[step][run.quorum - 1]
    reply_time = run.reply_times.get((follower, step), quorum_time)
    times = start, min(run.reception_times.get((follower, step), start), reply_time), reply_time, quorum_time, end
    has_resumed = any(first < end and start < last + RESUMPTION_SECONDS for first, last in pauses[follower])
    seconds = Counter()
    for cause, first, last in zip(("dealing", "follower", "reply", "leader"), times, times[1:], strict=False):
        leader_pause = measure_overlap(pauses[run.leader], first, last)
        follower_pause = min(measure_overlap(pauses[follower], first, last), last - first - leader_pause)
        seconds["paused leader"] += leader_pause
        seconds["paused follower"] += follower_pause
        seconds[f"{cause}, resumed follower" if has_resumed else cause] += last - first - leader_pause - follower_pause
    return seconds


def print_job(runs, pauses, window):
    start, end = window["start"], window["end"]
    runs = {key: run for key, run in runs.items() if run.request_times and start <= run.request_times[0] <= end}
    seconds, durations, intervals, attempts = Counter(), [], [], defaultdict(list)
    for (attempt, _), run in runs.items():
        intervals.append((run.request_times[0], max(run.request_times.values())))
        attempts[attempt].append((*intervals[-1], max(run.request_times), sum(run.byte_counts.values())))
        for step in range(max(run.request_times)):
            seconds.update(causes := attribute_step(run, step, pauses))
            durations.append(causes.total())
    percentiles = statistics.quantiles(durations, n=100)
    print(f"{window['fault']}: {end - start:.1f} s, {len(runs)} runs, {seconds.total():.0f} run-seconds")
    print("  step seconds:", ", ".join(f"{each}% {percentiles[each - 1]:.2f}" for each in (10, 50, 90, 99)))
    print("  " + ", ".join(f"{cause} {value:.0f}" for cause, value in seconds.most_common() if value >= 0.5))
    counts = [measure_overlap(intervals, start + each, start + each + 1) for each in range(int(end - start))]
    print("  runs by second:", *map(round, counts))
    for spans in sorted(attempts.values(), key=min):
        step_count = max(span[2] for span in spans)
        ends = sorted(span[1] - start for span in spans if span[2] == step_count)
        print(
            f"  {len(spans)} runs of {step_count} steps, {len(ends)} finished, "
            f"{sum(span[3] for span in spans) / 1e6:.0f} MB dealt; starts {min(spans)[0] - start:.1f}; "
            f"half {ends[len(ends) // 2]:.1f}, 90% {ends[len(ends) * 9 // 10]:.1f}, last {ends[-1]:.1f}"
        )


if __name__ == "__main__":
    trace = read_trace(trace_directory := Path(sys.argv[1]))
    for window_line in (trace_directory / "windows.jsonl").read_text().splitlines():
        print_job(*trace, json.loads(window_line))
