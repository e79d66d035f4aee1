"""Compares the audit log with the changes that statuses showed, in random histories that drop changes.

Usage: python -m tests.simulation.audit_soak FIRST_SEED END_SEED. CI does not run it.
"""

import logging
import sys
from collections import Counter
from contextlib import suppress
from random import Random

from coded_kmeans.errors import CodedKMeansError
from tests.simulation.recovery import ROWS, start_recovery_cluster

STEP_COUNT = 12
CHANGE_ACTIONS = ("upload", "withdraw", "extend", "cancel", "retry", "seal")


def list_changes(previous, status):
    """Return the entries that a request must have added between the two statuses."""
    holders, previous_holders = ({upload.holder for upload in each.uploads} for each in (status, previous))
    changes = [("upload", holder) for holder in holders - previous_holders]
    changes += [("withdraw", holder) for holder in previous_holders - holders]
    was_cancelled, is_cancelled = (each.state == "cancelled" for each in (previous, status))
    conditions = {
        "extend": status.cutoff != previous.cutoff,
        "cancel": is_cancelled and not was_cancelled,
        "retry": was_cancelled and not is_cancelled,
        "seal": previous.state == "open" and status.state in ("running", "paused"),
    }
    return changes + [(action, "admin") for action, has_happened in conditions.items() if has_happened]


def start_request(cluster, generator, status):
    job_id, holder = status.job_id, generator.choice(list(ROWS))
    if status.state != "open":
        return cluster.start_call("admin", "retry_job" if status.state == "cancelled" else "cancel_job", job_id)
    match generator.choice(["holder"] * 6 + ["extend_job"] * 3 + ["seal_job", "cancel_job"]):
        case "holder" if any(upload.holder == holder for upload in status.uploads):
            return cluster.start_call(holder, "withdraw_upload", job_id, "rows")
        case "holder":
            return cluster.start_call(holder, "upload", job_id, ROWS[holder], name="rows")
        case "extend_job":
            return cluster.start_call("admin", "extend_job", job_id, cluster.get_datetime(10**5))
        case method:
            return cluster.start_call("admin", method, job_id)


def set_clocks(cluster, skew_seconds):
    for machine in (*cluster.coordinators, *cluster.workers):
        machine.clock_skew_seconds = skew_seconds
    cluster.advance_time(3)


def interrupt_request(cluster, generator, status):
    """The store loses a change that has reached few workers. Return the one of them that stays down."""
    saved_store = generator.choice([cluster.empty_store, cluster.save_store()])
    reached = generator.sample(cluster.workers, generator.choice([1, 1, 1, 2]))
    set_clocks(cluster, generator.choice([0, 0, 600]))
    state_version, task = cluster.read_job(status.job_id).state_version, start_request(cluster, generator, status)

    def is_in_store():
        job = cluster.read_job(status.job_id)
        return task.done() or job.state_version != state_version or job.row_count != status.row_count

    cluster.run_until(is_in_store)
    with cluster.block_links(cluster.coordinators, [each for each in cluster.workers if each not in reached]):
        cluster.advance_time(generator.choice([0.02, 0.2, 1]))
        task.cancel()
        for machine in (*cluster.coordinators, *cluster.workers):
            machine.kill()
        cluster.advance_time(6)
    set_clocks(cluster, 0)
    cluster.load_store(saved_store)
    for machine in (*cluster.coordinators, *(each for each in cluster.workers if each is not reached[0])):
        machine.start()
    return reached[0]


def run_history(seed):
    """Return the counts of the final log's actions."""
    generator, expected, absent_worker = Random(seed), [], None
    options = {"coordinator_count": generator.choice([1, 2]), "spare_count": generator.choice([0, 0, 1])}
    with start_recovery_cluster(seed, **options) as cluster:

        def check_log():
            entries = cluster.call("admin", "list_audit_entries", job_id=status.job_id)
            actual = [(each.action, each.identity) for each in entries if each.action in CHANGE_ACTIONS]
            assert sorted(actual) == sorted(expected), f"the log has {actual}, expected {expected}"
            assert not [each for each in entries if "outcome" in each.details], entries
            return Counter(f"{each.action} {each.details.get('action', '')}".strip() for each in entries)

        def observe_status():
            nonlocal status
            previous, status = status, cluster.get_status(status.job_id)
            expected.extend(list_changes(previous, status))

        status = cluster.get_status(cluster.create_job("", 1000, cutoff=cluster.get_datetime(10**4)))
        for step in range(1, STEP_COUNT + 1):
            if not absent_worker and generator.random() < 0.6:
                absent_worker = interrupt_request(cluster, generator, status)
                cluster.advance_time(5)
            else:
                cluster.run_until((task := start_request(cluster, generator, status)).done)
                with suppress(CodedKMeansError):
                    task.result()
            observe_status()
            if absent_worker and (step == STEP_COUNT or generator.random() < 0.35):
                absent_worker.start()
                absent_worker = None
                cluster.advance_time(5)
                observe_status()  # Until a later change, the worker's record can still take effect.
        check_log()
        cluster.restart_coordinators(cluster.empty_store)
        return check_log()


def run_command():
    counts = Counter()
    logging.disable()
    for seed in range(*map(int, sys.argv[1:])):
        try:
            counts += run_history(seed) + Counter(["histories passed"])
        except (AssertionError, CodedKMeansError) as error:
            print(f"seed {seed}: {error!r}", flush=True)
            counts["histories failed"] += 1
    print(dict(sorted(counts.items())))
    sys.exit(bool(counts["histories failed"]))


if __name__ == "__main__":
    run_command()
