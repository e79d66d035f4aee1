"""Scenarios in which etcd loses writes under running coordinators, while every request has a delayed duplicate."""

import shutil
import subprocess
import time
from contextlib import suppress
from datetime import UTC, datetime

from coded_kmeans.errors import RefusedError, UnavailableError
from tests.cli.support import wait_until
from tests.faults.checker import DEFAULT_CLOCK_SKEW_SECONDS
from tests.faults.harness import (
    CHECKED_GROUP_SIZE,
    FAULT_THRESHOLD,
    GROUP_SIZE,
    STAGES,
    TIMEOUT_SECONDS,
    Scenario,
    is_successful,
)

MEMBER_INDEXES = range(3)
REPLACEMENT_COUNT = GROUP_SIZE - 2
"""The other members of the group hold too few shares to decode."""
PATCHES = ("duplicate_requests", "partition_coordinators", "delay_commits")


def copy_sparse_directory(source, target):
    subprocess.run(["cp", "--archive", "--sparse=always", source, target], check=True)


def save_store(run):
    """Take the snapshot that `lose_store_writes` restores."""
    run.pause_processes("metadata", MEMBER_INDEXES)
    wait_until(lambda: all(each.state == "paused" for each in run.cluster.get_processes()["metadata"]), TIMEOUT_SECONDS)
    for index in MEMBER_INDEXES:
        directory = run.get_data_directory("metadata", index)
        shutil.rmtree(directory.with_name("snapshot"), ignore_errors=True)
        copy_sparse_directory(directory, directory.with_name("snapshot"))
    run.resume_processes()


def lose_store_writes(run, is_emptied=False):
    """Kill the etcd members, and roll back or delete their data."""
    run.wipe_processes("metadata", MEMBER_INDEXES)
    run.recorder.record_event("fault", action="empty the store" if is_emptied else "roll back the store")
    if is_emptied:
        (run.cluster.directory / "metadata/bootstrapped").unlink()
        return
    for index in MEMBER_INDEXES:
        directory = run.get_data_directory("metadata", index)
        copy_sparse_directory(directory.with_name("snapshot"), directory)


def require_recovery(run):
    """Start the store, and require a reconciliation and a commit."""
    started_at = datetime.fromtimestamp(time.time() - DEFAULT_CLOCK_SKEW_SECONDS, UTC)
    run.restart_processes()
    run.require_progress()
    with run.create_admin_client() as admin:
        assert "reconcile" in {entry.action for entry in admin.list_audit_entries(since=started_at)}


def partition_random_coordinator(run, worker_count):
    """`worker_count` is per group."""
    return run.partition_coordinator(run.generator.randrange(2), run.choose_workers(worker_count))


def roll_back_across_cutoff(run):
    """Stop the store until a job's cutoff. Its snapshot has the open job, but not an upload that was acknowledged."""
    cutoffs = {}

    def is_acknowledgement(operation):
        if is_successful(operation, "create_job") or is_successful(operation, "get_status"):
            job = operation.arguments | operation.response
            if job["job_id"] not in cutoffs and (job["cutoff"] or 0) > time.time():
                save_store(run)
                cutoffs[job["job_id"]] = job["cutoff"]
        is_kept_upload = is_successful(operation, "upload") and operation.arguments["name"] == "first"
        return is_kept_upload and operation.job_id in cutoffs

    upload = run.require_operation("acknowledgement", is_acknowledgement, lambda: lose_store_writes(run))
    time.sleep(max(0, cutoffs[upload.job_id] + 1 - time.time()))


def lose_metadata_writes(run):
    """The store is rolled back across a cutoff, and later emptied. A coordinator lacks some, and then all workers."""
    with partition_random_coordinator(run, run.generator.randint(1, run.config.group_size - 1)):
        roll_back_across_cutoff(run)
        require_recovery(run)
    run.wait_for_stage(run.generator.choice(STAGES))
    with partition_random_coordinator(run, run.config.group_size):
        lose_store_writes(run, is_emptied=True)
        require_recovery(run)
    assert run.count_fault_events()["requests duplicated"]


def lose_disks_before_commit(run):
    """S workers of each group lose their disks, and another the new labels, which leaves fewer than Q copies."""
    wiped = run.choose_workers()
    others = run.choose_workers(1, excluded=wiped)
    with run.delay_commit() as label_names:
        run.wipe_processes("workers", wiped)
        run.kill_processes(workers=others)
        for index in others:
            for name in label_names:
                (run.get_data_directory("workers", index) / name).unlink(missing_ok=True)
        run.restart_processes()
    wait_until(lambda: any(each.startswith("delayed commits") for each in run.count_fault_events()), TIMEOUT_SECONDS)
    assert not run.count_fault_events()["delayed commits without a quorum of files"]


def replace_worker_when_allowed(run, admin, worker_index):
    def request_replacement():
        with suppress(RefusedError, UnavailableError):
            return worker_index not in admin.replace_worker(worker_index).groups[0]
        run.recorder.record_event("counts", counts={"replacements refused or unknown": 1})
        return False

    wait_until(request_replacement, TIMEOUT_SECONDS)
    run.recorder.record_event("fault", action="replace worker", indexes=[worker_index])


def replace_workers_in_succession(run):
    """Each replacement follows the last as soon as it is accepted. Then the store returns to the first placement."""
    run.wait_for_running_job()
    save_store(run)
    lose_disks_before_commit(run)
    with run.create_admin_client() as admin, partition_random_coordinator(run, FAULT_THRESHOLD + 1):
        for index in run.choose_workers(REPLACEMENT_COUNT, [0]):
            replace_worker_when_allowed(run, admin, index)
        lose_store_writes(run)
        require_recovery(run)
        assert not admin.get_cluster_status().spare_workers
    assert run.count_fault_events()["requests duplicated"]


RECOVERY_SCENARIOS = {
    "lose_metadata_writes": Scenario(
        lose_metadata_writes, {"first_cutoff_delay_seconds": 30}, PATCHES, CHECKED_GROUP_SIZE
    ),
    "replace_workers_in_succession": Scenario(
        replace_workers_in_succession, patches=PATCHES, spare_count=REPLACEMENT_COUNT
    ),
}
