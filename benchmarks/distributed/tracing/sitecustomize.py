"""Records a coordinator's attempts and runs, and twice a second what each of its groups waits for.

Start it with this directory on PYTHONPATH and with CODED_KMEANS_TRACE_DIRECTORY set. It writes `trace-<pid>.jsonl`,
with Unix times. A coordinator has no share, so neither has the trace.
"""

import asyncio
import functools
import os
import sys
import time

SAMPLE_SECONDS = 0.5


def describe_runs(attempt, clock_offset):
    """Yield the slice, the leader, the start, the last progress, the longest step and the outcome of each run."""
    for agreement in getattr(attempt._load, "traced_agreements", ()):
        for slice_index, runs in enumerate(agreement._slices):
            for run in runs:
                times = [each + clock_offset for each, _ in run.history]
                longest_seconds = max(map(float.__sub__, times[1:], times), default=0.0)
                outcome = "finished" if run.is_finished else "slow" if run.is_slow else "dropped"
                rounded = (round(each, 2) for each in (times[0], times[-1], longest_seconds))
                yield slice_index, attempt.plan.workers[run.leader], *rounded, outcome


def describe_attempt(attempt):
    load = attempt._load
    runs = [run for each in getattr(load, "traced_agreements", ()) for run in each._runs.values() if run.is_active]
    return {
        "kind": attempt.trace["kind"],
        "lane": attempt.plan.lane,
        "awaits_centers": attempt.state.awaits_centers,
        "has_started_runs": bool(attempt._slice_leaders),
        "run_count": len(runs),
        "paused_run_count": sum(not load.timely >> run.leader & 1 for run in runs),
        "unstarted_fraction": round(load.unstarted_fraction, 2),
        "awaits_leaders": bool(load.awaited_leaders),
        "lacks_pads": load.lacks_pads,
        "lacks_epoch_memory": not load.has_spare_epoch_memory,
        "absent_count": len(attempt.plan.workers) - (load.timely & load.live).bit_count(),
    }


def install_tracing(directory):
    import msgspec

    from coded_kmeans.coordinator.scheduling.attempt import Attempt
    from coded_kmeans.coordinator.scheduling.group_driver import GroupDriver
    from coded_kmeans.mpc.slices.agreement import SliceAgreement

    trace_file, running_attempts = open(f"{directory}/trace-{os.getpid()}.jsonl", "ab", 0), set()  # noqa: SIM115

    def write_record(**fields):
        trace_file.write(msgspec.json.encode(fields) + b"\n")

    def wrap_method(cls, name):
        """The decorated function receives the original method as its first argument."""
        return lambda wrapper: setattr(cls, name, functools.partialmethod(_call_wrapper, wrapper, getattr(cls, name)))

    @wrap_method(SliceAgreement, "__init__")
    def initialize_agreement(initialize, agreement, *arguments):
        initialize(agreement, *arguments)
        vars(agreement._load).setdefault("traced_agreements", []).append(agreement)

    @wrap_method(Attempt, "__init__")
    def initialize_attempt(initialize, attempt, *arguments, **options):
        initialize(attempt, *arguments, **options)
        kind = attempt.plan.task.__struct_config__.tag
        attempt.trace = {"kind": kind, "created_at": time.time(), "outcome": "cancelled", "finish_times": {}}

    @wrap_method(GroupDriver, "_create_attempt")
    def create_attempt(create, driver, ready, *arguments):
        attempt = create(driver, ready, *arguments)
        attempt.trace |= {"kind": ready.key.kind, "row_count": ready.row_count}
        return attempt

    @wrap_method(Attempt, "run")
    async def run_attempt(run, attempt, *arguments, **options):
        running_attempts.add(attempt)
        try:
            outcome = await run(attempt, *arguments, **options)
            attempt.trace["outcome"] = getattr(outcome, "reason", "success")
            return outcome
        finally:
            running_attempts.remove(attempt)
            attempt.trace["ended_at"] = time.time()

    @wrap_method(Attempt, "_handle_message")
    def handle_message(handle, attempt, link, message):
        handle(attempt, link, message)
        if type(message).__name__ == "Finished":
            attempt.trace["finish_times"][link.index] = round(time.time(), 2)

    @wrap_method(Attempt, "end")
    def end_attempt(end, attempt):
        end(attempt)
        plan, clock_offset = attempt.plan, time.time() - attempt._loop.time()
        write_record(
            record="attempt",
            **attempt.trace,
            started_at=attempt._started_at + clock_offset,
            released_at=time.time(),
            group_index=plan.group_index,
            pass_index=plan.pass_index,
            lane=plan.lane,
            group=attempt._group,
            task=msgspec.msgpack.encode(plan.task),
            runs=list(describe_runs(attempt, clock_offset)),
        )

    async def sample_group(driver):
        while True:
            delay_seconds = SAMPLE_SECONDS - time.time() % SAMPLE_SECONDS
            due_time = time.time() + delay_seconds
            await asyncio.sleep(delay_seconds)
            keys = [key for key, ready in driver._ready.items() if not ready.lacks_centers]
            attempts = [each for each in running_attempts if each.plan.group_index == driver._group_index]
            write_record(
                record="group",
                time=round(time.time(), 2),
                group_index=driver._group_index,
                loop_delay_seconds=round(time.time() - due_time, 3),
                cpu_seconds=round(time.process_time(), 2),
                unadmitted_count=sum(key not in driver._running for key in keys),
                memory_queue_length=len(driver._memory_queue),
                quorum_queue_length=len(driver._waiting),
                reserved_mib=sum(each.count_bytes() for each in driver._memory.reservations) >> 20,
                lingering_count=sum(each.has_succeeded for each in driver._memory.reservations),
                budget_mib=driver._memory.budget_bytes >> 20,
                attempts=list(map(describe_attempt, attempts)),
            )

    @wrap_method(GroupDriver, "run")
    async def run_driver(run, driver):
        sampler = asyncio.create_task(sample_group(driver))
        try:
            await run(driver)
        finally:
            sampler.cancel()


def _call_wrapper(instance, wrapper, method, *arguments, **options):
    return wrapper(method, instance, *arguments, **options)


if "coded_kmeans.coordinator" in sys.orig_argv and (trace_directory := os.environ.get("CODED_KMEANS_TRACE_DIRECTORY")):
    install_tracing(trace_directory)
