"""The fault scenarios. Each injects faults into a FaultRun and states what must happen meanwhile."""

import functools
import shutil
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from tests.cli.support import wait_until
from tests.faults.harness import (
    CHECKED_GROUP_SIZE,
    FAULT_THRESHOLD,
    GROUP_COUNT,
    MEMORY_BUDGET_BYTES,
    RETENTION_SECONDS,
    ROW_COUNT,
    STAGES,
    TIMEOUT_SECONDS,
    Scenario,
    count_slice_events,
    is_successful,
)
from tests.faults.recovery_scenarios import RECOVERY_SCENARIOS
from tests.faults.workload import run_concurrently
from tests.simulation.bit_flips import SEAMS

ROTATION_SECONDS = (0.2, 1, 5, 30)
CLOCK_OFFSETS_SECONDS = (-3600, 3600, -3, 3)
UNACKNOWLEDGED_SECONDS = 6
LONG_JOB = {"iteration_count": 1000, "cancels_last_job": True, "cutoff_probability": 0}
CONCURRENT_JOBS = {"concurrent_job_count": 2, "release_sizes": (None, ROW_COUNT, 2 * ROW_COUNT)}
JOBS_WITH_MASKS = {"concurrent_job_count": 1, "cutoff_probability": 0, "preparation_seconds": 60}
"""No mask is prepared while another job runs."""
TAKEOVER_TIMEOUT_SECONDS = 10
SLICE_PATCHES = ("use_many_slices", "stop_in_role", "isolate_from_peers")


def rotate_pauses(run, pause_seconds, is_one_group):
    """Keep a different S workers paused from the upload on. One job spans at least three sets of them."""
    is_finished, rotated = threading.Event(), threading.Semaphore(0)

    def rotate_until_finished():
        paused = []
        while True:
            worker_count = run.config.group_size * (1 if is_one_group else GROUP_COUNT)
            candidates = sorted(set(range(worker_count)).difference(paused))
            paused = run.generator.sample(candidates, FAULT_THRESHOLD)
            run.resume_processes()
            run.pause_processes("workers", paused)
            rotated.release()
            if is_finished.wait(pause_seconds):
                return

    with ThreadPoolExecutor(1) as executor:
        rotation = executor.submit(rotate_until_finished)
        try:
            run.wait_for_running_job()
            while rotated.acquire(blocking=False):
                pass
            for _ in range(2):
                run.require_progress(commit_count=2)
                assert rotated.acquire(timeout=10 * pause_seconds + 60), rotation.exception(0)
            run.require_progress(commit_count=2)
        finally:
            is_finished.set()
    rotation.result()


def is_first_acknowledgement(operation):
    return is_successful(operation, "upload") and operation.arguments["name"] == "first"


def kill_after_acknowledgement(run):
    """With S killed and S others paused, the job pauses. It then finishes without the killed workers."""
    killed = run.choose_workers()
    run.require_operation("acknowledgement", is_first_acknowledgement, lambda: run.kill_processes(workers=killed))
    run.wait_for_running_job(lambda: run.pause_processes("workers", run.choose_workers(excluded=killed)))
    run.require_pause()
    run.resume_processes()
    run.require_progress()


def wipe_after_acknowledgement(run):
    """Only D + 1 workers of each group hold the rows and respond, so repair must feed the wiped ones."""
    wiped = run.choose_workers()
    run.require_operation("acknowledgement", is_first_acknowledgement, lambda: run.wipe_processes("workers", wiped))
    run.pause_processes("workers", run.choose_workers(excluded=wiped))
    run.restart_processes()
    run.require_progress(commit_count=2)


def wipe_after_upload_without_quorum(run):
    """Uploads begin with D + 1 workers per group. S of these are wiped directly after the first acknowledgement."""
    killed = run.choose_workers(2 * FAULT_THRESHOLD)
    wipe = functools.partial(run.wipe_processes, "workers", run.choose_workers(excluded=killed))
    is_creation = functools.partial(is_successful, name="create_job")
    run.require_operation("job", is_creation, lambda: run.kill_processes(workers=killed))
    if not run.wait_for_operation(is_first_acknowledgement, wipe, UNACKNOWLEDGED_SECONDS):
        restarted = threading.Event()
        with ThreadPoolExecutor(1) as executor:
            wiping = executor.submit(
                run.require_operation, "acknowledgement", is_first_acknowledgement, lambda: restarted.wait() and wipe()
            )
            try:
                run.restart_processes()
            finally:
                restarted.set()
        wiping.result()
    run.restart_processes()


def exceed_fault_threshold(run):
    """S + 1 workers of one group are paused, and later S + 1 of the other are killed."""
    paused, killed = (run.choose_workers(FAULT_THRESHOLD + 1, [index]) for index in range(GROUP_COUNT))
    run.wait_for_running_job(lambda: run.pause_processes("workers", paused))
    run.require_pause()
    run.resume_processes()
    run.require_progress()
    run.wait_for_running_job(lambda: run.kill_processes(workers=killed))
    run.require_pause()
    run.restart_processes()
    run.require_progress()


def inject_in_each_stage(inject_fault):
    """Return a function of a FaultRun that calls `inject_fault(run)` in each stage, and requires progress after it."""

    def inject_faults(run):
        for stage in STAGES:
            run.wait_for_stage(stage)
            run.recorder.record_event("stage", stage=stage)
            inject_fault(run)
            run.require_progress()

    return inject_faults


def kill_workers(run):
    run.kill_processes(workers=run.choose_workers())
    run.require_progress()
    run.restart_processes()


def pause_too_many_workers(run):
    run.pause_processes("workers", run.choose_workers(FAULT_THRESHOLD + 1))
    time.sleep(4)
    run.resume_processes()


def roll_back_disks(run):
    """S workers per group restart with their disks as they were before the previous rollback."""
    workers = run.choose_workers()
    directories = [run.get_data_directory("workers", index) for index in workers]

    def roll_back(run):
        run.kill_processes(workers=workers)
        run.recorder.record_event("fault", action="roll back workers", indexes=workers)
        for directory in directories:
            current = directory.rename(directory.with_name("current"))
            directory.with_name("snapshot").rename(directory)
            current.rename(directory.with_name("snapshot"))
        run.restart_processes()

    run.wait_for_running_job()
    run.kill_processes(workers=workers)
    for directory in directories:
        shutil.copytree(directory, directory.with_name("snapshot"))
    run.restart_processes()
    inject_in_each_stage(roll_back)(run)


def fill_disks(run):
    with run.fail_disk_writes(run.choose_workers()):
        run.require_progress()


def fill_too_many_disks(run):
    run.wait_for_running_job()
    with run.fail_disk_writes(run.choose_workers(FAULT_THRESHOLD + 1)):
        run.require_pause()
    run.require_progress()


def flip_bits(run):
    workers = run.choose_workers()
    inject_in_each_stage(lambda run: run.flip_bits(workers))(run)


def kill_all_processes(run):
    run.kill_all_processes()
    run.restart_processes()


def kill_all_processes_after_commit(run):
    run.wait_for_commits(action=run.kill_all_processes)
    run.restart_processes()


def kill_coordinator(run):
    run.kill_processes(coordinators=[run.generator.randrange(2)])
    run.require_progress()
    run.restart_processes()


def pause_coordinator(run):
    """The coordinator wakes after its successor has committed."""
    run.pause_processes("coordinators", [run.generator.randrange(2)])
    run.require_progress(commit_count=2)
    run.resume_processes()


def kill_etcd_member(run):
    run.kill_processes(metadata=[run.generator.randrange(3)])
    run.require_progress()
    run.restart_processes()


def wipe_etcd_members(run):
    """Each member is wiped in turn, so one of them is the leader and no original disk remains."""
    for index, stage in enumerate(("upload", "commit", "seal")):
        run.wait_for_stage(stage)
        run.wipe_processes("metadata", [index])
        run.require_progress()
        run.restart_processes()
        run.require_progress()


def lose_etcd_quorum(run):
    """The outage is longer than a coordinator's lease."""
    members = run.generator.sample(range(3), 2)
    run.kill_processes(metadata=members[:1])
    run.pause_processes("metadata", members[1:])
    time.sleep(7)
    run.resume_processes()
    run.restart_processes()


def interrupt_withdrawals(run):
    for inject_fault in (kill_all_processes, kill_coordinator, pause_too_many_workers, lose_etcd_quorum):
        run.wait_for_stage("withdraw_upload")
        inject_fault(run)
        run.require_progress()


def replace_worker_by_spare(run):
    """After the replacement S others are killed, so the group has its quorum only with the spare."""
    run.wait_for_commits()
    replaced = run.choose_workers(1, [0])
    run.wait_for_running_job(lambda: run.wipe_processes("workers", replaced))
    with run.create_admin_client() as admin:
        run.recorder.record_event("fault", action="replace worker", indexes=replaced)
        assert GROUP_COUNT * run.config.group_size in admin.replace_worker(*replaced).groups[0]
    run.restart_processes()
    run.require_progress()
    run.kill_processes(workers=run.choose_workers(group_indexes=[0], excluded=replaced))
    run.require_progress(commit_count=2)


def skew_coordinator_clock(run):
    for index, offset_seconds in enumerate(CLOCK_OFFSETS_SECONDS):
        run.wait_for_stage("upload")
        run.set_clock_offset("coordinators", index % 2, offset_seconds)
        run.require_progress()
        run.set_clock_offset("coordinators", index % 2, 0)


def replay_messages_with_pauses(run):
    """The `replay_frames` patch is the fault. Paused workers add messages that are late by themselves."""
    run.wait_for_running_job()
    for _ in range(3):
        run.pause_processes("workers", run.choose_workers())
        run.require_progress()
        run.resume_processes()


def corrupt_values(run, stopped=()):
    """One worker per group flips a bit at each seam. Later one worker's stored rows change."""
    for seam in 2 * SEAMS:
        run.corrupt_once(run.choose_workers(1, excluded=stopped), seam)
    (index,) = run.choose_workers(1, [0], excluded=stopped)
    run.wait_for_running_job(lambda: run.corrupt_stored_shares(index))
    run.require_progress(commit_count=2)


def corrupt_values_with_workers_down(run):
    run.kill_processes(workers=(killed := run.choose_workers()))
    corrupt_values(run, killed)


def exclude_faulty_worker(run):
    """With S - 1 others down, the jobs continue without it. Once readmitted, it is part of every quorum."""
    faulty, killed, later_killed = run.choose_workers(FAULT_THRESHOLD + 1, [0])
    run.wait_for_running_job(lambda: run.kill_processes(workers=[killed]))
    with run.corrupt_permanently(faulty):
        run.require_cluster_status("exclusion", lambda status: faulty in status["excluded_workers"])
        run.require_progress()
    run.kill_processes(workers=[later_killed])
    with run.create_admin_client() as admin:
        admin.readmit_worker(faulty)
    run.require_progress(commit_count=2)


def revoke_peers(run):
    """A worker is revoked while another is down, and then a holder. All processes restart before a new job begins."""
    revoked, killed = run.choose_workers(FAULT_THRESHOLD, [0])
    run.wait_for_stage("upload")
    run.kill_processes(workers=[killed])
    run.revoke_identity("worker", str(revoked))
    run.wait_for_stage("download")
    run.revoke_identity("holder", "c")
    run.require_progress()
    run.restart_processes()
    kill_all_processes(run)
    restarted_at = run.recorder.get_time()
    run.require_operation("job", lambda each: is_successful(each, "create_job") and each.started_at > restarted_at)
    run.require_progress()
    run.record_stored_jobs(revoked)


def skew_minority_of_clocks(run):
    """The clocks of both coordinators and of S workers per group pass the retention period. S others are paused."""
    workers = run.choose_workers()
    clocks = [("coordinator", 0), ("coordinator", 1), *(("worker", index) for index in workers)]
    run.pause_processes("workers", run.choose_workers(excluded=workers))
    run.require_status("finished job", lambda status: status["state"] == "succeeded")
    for offset_seconds in (2 * RETENTION_SECONDS, -2 * RETENTION_SECONDS):
        run.wait_for_stage("upload")
        for role, index in clocks:
            run.set_clock_offset(f"{role}s", index, offset_seconds)
        run.require_cluster_status(
            "report of exactly the wrong clocks",
            lambda status, expected=offset_seconds: (
                {name for name, skew in status["clock_skew_seconds"].items() if abs(skew - expected) < 60}
                == {f"{role} {index}" for role, index in clocks}
            ),
        )
        run.require_progress()


def mix_faults(run):
    """Each stage gets another kind of fault."""
    faults = [kill_workers, pause_too_many_workers, fill_disks, kill_all_processes, kill_coordinator, pause_coordinator]
    faults = iter(run.generator.sample([*faults, lose_etcd_quorum], len(STAGES)))
    inject_in_each_stage(lambda run: next(faults)(run))(run)


def interrupt_jobs_with_masks(run):
    """Each fault strikes while batches hold masks."""
    for inject_fault in (
        lambda run: run.corrupt_once(run.choose_workers(1), "sent"),
        pause_coordinator,
        kill_workers,
        kill_all_processes,
    ):
        run.wait_for_running_job()
        inject_fault(run)
    run.require_progress()


def interrupt_engines(run):
    """The engines of S workers per group are killed and then hang. The kernel also uses SIGKILL without memory."""
    run.wait_for_running_job()
    run.signal_engines(run.choose_workers(), signal.SIGKILL)
    run.require_progress()
    hung_engines = run.signal_engines(run.choose_workers(), signal.SIGSTOP)
    run.require_progress()
    wait_until(lambda: not any(engine.is_running() for engine in hung_engines), TIMEOUT_SECONDS)


def keep_paused(run, worker_index):
    pass


def kill_paused_worker(run, worker_index):
    run.kill_processes(workers=[worker_index])


def resume_in_isolation(run, worker_index):
    run.isolate_worker(worker_index)
    run.resume_worker(worker_index)


def resume_after_takeover(run, worker_index):
    """The worker continues its runs beside those that replace them. An anchor may have none."""
    deadline = time.monotonic() + TAKEOVER_TIMEOUT_SECONDS

    def count_takeovers():
        return count_slice_events(run.cluster.directory)["slices taken over"]

    initial_count = count_takeovers()
    while count_takeovers() == initial_count and time.monotonic() < deadline:
        time.sleep(0.02)
    run.resume_worker(worker_index)


def interrupt_roles(run, roles=("leader", "anchor") * GROUP_COUNT):
    """Each fault hits a worker in each of `roles`, which has S per group. All but the last outlast a commit."""

    def interrupt_worker(inject_fault, victim):
        run.pause_in_role(*victim)
        inject_fault(run, victim[0])

    for inject_fault in (keep_paused, kill_paused_worker, resume_in_isolation, resume_after_takeover):
        victims = list(zip(run.choose_workers(), roles, strict=True))
        run_concurrently(functools.partial(interrupt_worker, inject_fault), victims)
        run.require_progress()
        run.resume_processes()
        run.end_isolations()
        run.restart_processes()


def pause_each_coordinator(run):
    """Each pause is longer than a lease, so both groups get another coordinator, and a stale one resumes."""
    for index in range(2):
        run.pause_processes("coordinators", [index])
        time.sleep(7)
        run.resume_processes()


def restore_metadata(run):
    run.kill_processes(coordinators=range(2))
    run.run_metadata_command("restore")
    run.restart_processes()


def interrupt_speculation(run):
    """Each fault follows a job's first acknowledgement, when its first pass begins. A later job must adopt a batch."""

    def has_speculated(operation):
        tasks = operation.response["tasks"] if is_successful(operation, "list_tasks") else ()
        return any(task["kind"] == "speculate" for task in tasks)

    for inject_fault in run.generator.sample(
        [kill_workers, kill_coordinator, pause_coordinator, kill_all_processes], 3
    ):
        run.require_operation("acknowledgement", is_first_acknowledgement)
        time.sleep(run.generator.uniform(0, 1))
        inject_fault(run)
    run.require_operation("job with a speculative batch", has_speculated)


def interrupt_early_batches(run):
    """The restored snapshot lacks at least three commits."""
    run.wait_for_commits()
    run.run_metadata_command("backup")
    for inject_fault in (pause_each_coordinator, pause_too_many_workers, lose_etcd_quorum, restore_metadata):
        with run.delay_update():
            inject_fault(run)
        run.require_progress()


SCENARIOS = {
    **{
        f"rotate_pauses_{seconds}s_{scope}": Scenario(
            functools.partial(rotate_pauses, pause_seconds=seconds, is_one_group=scope == "one_group"), LONG_JOB
        )
        for seconds in ROTATION_SECONDS
        for scope in ("anywhere", "one_group")
    },
    **{
        inject_fault.__name__: Scenario(inject_in_each_stage(inject_fault))
        for inject_fault in (
            kill_workers,
            pause_too_many_workers,
            fill_disks,
            kill_all_processes,
            kill_coordinator,
            pause_coordinator,
            kill_etcd_member,
            lose_etcd_quorum,
        )
    },
    **{
        inject_faults.__name__: Scenario(inject_faults)
        for inject_faults in (
            kill_after_acknowledgement,
            wipe_after_acknowledgement,
            wipe_after_upload_without_quorum,
            exceed_fault_threshold,
            roll_back_disks,
            fill_too_many_disks,
            flip_bits,
            kill_all_processes_after_commit,
            wipe_etcd_members,
            replace_worker_by_spare,
            interrupt_withdrawals,
        )
    },
    "skew_coordinator_clock": Scenario(skew_coordinator_clock, {"cutoff_probability": 0.7}, ("skew_clock",)),
    "replay_messages": Scenario(lambda run: run.require_progress(), patches=("replay_frames",)),
    "replay_messages_with_pauses": Scenario(replay_messages_with_pauses, patches=("replay_frames",)),
    **{
        inject_faults.__name__: Scenario(inject_faults, CONCURRENT_JOBS | options, patches, CHECKED_GROUP_SIZE)
        for inject_faults, options, patches in (
            (corrupt_values, {}, ("corrupt_values",)),
            (corrupt_values_with_workers_down, {}, ("corrupt_values",)),
            (exclude_faulty_worker, {}, ("corrupt_values",)),
            (revoke_peers, {}, ()),
            (skew_minority_of_clocks, {"cutoff_probability": 0.7}, ("skew_clock",)),
            (mix_faults, {}, ()),
            (interrupt_jobs_with_masks, JOBS_WITH_MASKS, ("corrupt_values", "record_mask_uses")),
        )
    },
    "interrupt_engines": Scenario(interrupt_engines, LONG_JOB, ("use_engines",)),
    "interrupt_slice_roles": Scenario(
        interrupt_roles,
        LONG_JOB,
        SLICE_PATCHES,
        CHECKED_GROUP_SIZE,
        privacy_threshold=2,
        memory_budget_bytes=8 * MEMORY_BUDGET_BYTES,
    ),
    "interrupt_slice_roles_with_masks": Scenario(
        interrupt_roles,
        JOBS_WITH_MASKS | {"participates": True},
        (*SLICE_PATCHES, "record_mask_uses"),
        CHECKED_GROUP_SIZE,
        memory_budget_bytes=2 * MEMORY_BUDGET_BYTES,
    ),
}
SOAK_SCENARIOS = SCENARIOS | {
    **RECOVERY_SCENARIOS,
    "interrupt_conversion_roles": Scenario(
        functools.partial(interrupt_roles, roles=("update leader", *["pivot owner"] * 3)),
        LONG_JOB,
        ("stop_in_role", "isolate_from_peers"),
        CHECKED_GROUP_SIZE,
    ),
    "interrupt_engines_with_masks": Scenario(
        interrupt_engines, JOBS_WITH_MASKS, ("use_engines", "record_mask_uses"), CHECKED_GROUP_SIZE
    ),
    "interrupt_early_batches": Scenario(interrupt_early_batches, LONG_JOB, ("delay_updates",), CHECKED_GROUP_SIZE),
    "interrupt_speculation": Scenario(
        interrupt_speculation,
        {"cutoff_probability": 1, "cutoff_delay_range_seconds": (12, 20), "iteration_count": 2},
        ("speculate_on_small_uploads",),
        CHECKED_GROUP_SIZE,
    ),
}
"""The test suite has the faults of the last four only in the simulation, which is faster."""
