"""A faulty worker and a wrong clock, on real processes."""

import subprocess
import sys
from contextlib import ExitStack
from datetime import UTC, datetime, timedelta

import pytest

from coded_kmeans.client.sync_client import Client
from coded_kmeans.cluster.addresses import is_listening
from coded_kmeans.cluster.temporary import start_temporary_cluster
from coded_kmeans.coordinator.scheduling.retry_policy import RETEST_COUNT, SUSPECT_COUNT
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.fields.random import RandomStream
from coded_kmeans.lloyd.layout import encode_rows
from tests.cli.support import wait_until
from tests.coordinator.support import ROWS, RunningCluster

FAULTY_WORKER = 2
FAST_CLOCK_PATCH = """
import time
get_real_time = time.time
time.time = lambda: get_real_time() + 2 * 86400
"""
FAULTY_SENDER_PATCH = """
import os
from coded_kmeans.worker.attempt import WorkerAttempt
send = WorkerAttempt.send
def send_with_flips(attempt, tag, messages, stage):
    if stage != "deal" and os.path.exists({marker!r}):
        messages = [(position, bytes([payload[0] ^ 1]) + bytes(payload[1:])) for position, payload in messages]
    send(attempt, tag, messages, stage)
WorkerAttempt.send = send_with_flips
"""


class PatchableCluster(RunningCluster):
    def __init__(self, launcher, stack):
        profiles = {name: launcher.directory / f"profiles/{name}.toml" for name in ("admin", "a", "b")}
        super().__init__(launcher, {name: stack.enter_context(Client(path)) for name, path in profiles.items()})
        self._stack = stack

    def restart_process(self, role, index, patch=""):
        """Replace one of the launcher's processes by one in which `patch` runs first."""
        self.kill_processes(f"{role}s", index)
        source = f"{patch}\nimport runpy\nrunpy.run_module('coded_kmeans.{role}', run_name='__main__')"
        command = [sys.executable, "-c", source, self.directory / f"{role}s/{index}/config.toml"]
        self._stack.callback(self._stack.enter_context(subprocess.Popen(command)).kill)
        wait_until(lambda: is_listening(getattr(self.config, f"{role}_addresses")[index]))

    def wait_for_status(self, condition):
        wait_until(lambda: condition(self.admin.get_cluster_status()))


@pytest.fixture
def cluster():
    """One group of 6 with T = S = 1 and E = 2, and a spare."""
    options = {"privacy_threshold": 1, "fault_threshold": 1, "group_size": 6, "retention_seconds": 86400}
    with start_temporary_cluster(worker_count=7, holders=["a", "b"], **options) as launcher, ExitStack() as stack:
        yield PatchableCluster(launcher, stack)


def test_wrong_stored_shares_are_restored_while_s_workers_are_down(cluster):
    job_id = cluster.create_job()
    wait_until(lambda: all(len(cluster.list_objects(index, job_id, "rows")) == 2 for index in range(6)))
    cluster.kill_processes("workers", 5)
    sizes = sorted(encode_rows(rows, cluster.config.group)[0].size for rows in ROWS.values())
    paths = cluster.get_data_directory(FAULTY_WORKER).glob(f"{job_id}/rows-*")
    for size, path in zip(sizes, sorted(paths, key=lambda path: path.stat().st_size), strict=True):
        cluster.replace_object(
            FAULTY_WORKER, f"{job_id}/{path.name}", PRIME_FIELD.sample(RandomStream(), size).tobytes()
        )
    cluster.finish_job(job_id)
    cluster.wait_for_status(lambda status: not status.suspect_workers and not status.excluded_workers)
    log = (cluster.directory / "coordinators/0/process.log").read_text()
    assert log.count("is a suspect") == log.count(f"worker {FAULTY_WORKER} is a suspect") > 0


@pytest.mark.parametrize("remedy", ["readmit_worker", "replace_worker"])
def test_faulty_worker_is_excluded_across_a_restart_until_the_operator_acts(cluster, tmp_path, remedy):
    marker = tmp_path / "faulty"
    cluster.restart_process("worker", FAULTY_WORKER, FAULTY_SENDER_PATCH.format(marker=str(marker)))
    cluster.wait_for_status(lambda status: len(status.ready_workers) == 7)
    job_id = cluster.create_job()
    wait_until(lambda: all(len(cluster.list_objects(index, job_id, "rows")) == 2 for index in range(6)))
    marker.touch()
    cluster.finish_job(cluster.create_job())
    cluster.wait_for_status(lambda status: status.excluded_workers)
    cluster.kill_processes("workers", 5)
    cluster.admin.seal_job(job_id)

    marker.unlink()
    cluster.restart_process("coordinator", 0)
    cluster.wait_for_status(lambda status: len(status.ready_workers) == 6)
    status = cluster.admin.get_cluster_status()
    assert (status.excluded_workers, status.suspect_workers, status.quorum_margins) == ((FAULTY_WORKER,), (), (-1,))
    job_status = cluster.admin.get_status(job_id)
    assert (job_status.state, job_status.committed_iteration) == ("paused", 0)
    assert f"workers [{FAULTY_WORKER}] computed wrong shares" in job_status.reason

    assert not getattr(cluster.admin, remedy)(FAULTY_WORKER).excluded_workers
    cluster.finish_job(job_id)


def test_fault_with_s_workers_down_pauses_the_job_only_while_it_lasts(cluster, tmp_path):
    marker, log_path = tmp_path / "faulty", cluster.directory / "coordinators/0/process.log"
    cluster.restart_process("worker", FAULTY_WORKER, FAULTY_SENDER_PATCH.format(marker=str(marker)))
    cluster.wait_for_status(lambda status: len(status.ready_workers) == 7)
    job_id = cluster.create_job()
    wait_until(lambda: all(len(cluster.list_objects(index, job_id, "rows")) == 2 for index in range(6)))
    cluster.kill_processes("workers", 5)
    marker.touch()
    cluster.admin.seal_job(job_id)
    wait_until(
        lambda: log_path.read_text().count("abandoned: shares failed a check") > SUSPECT_COUNT + RETEST_COUNT + 2
    )
    wait_until(lambda: f"workers [{FAULTY_WORKER}] are suspected" in (cluster.admin.get_status(job_id).reason or ""))
    status = cluster.admin.get_status(job_id)
    assert (status.state, status.committed_iteration) == ("paused", 0)
    marker.unlink()
    cluster.finish_job(job_id)
    cluster.wait_for_status(lambda status: not status.suspect_workers and not status.excluded_workers)


def test_fast_coordinator_clock_neither_seals_nor_deletes(cluster):
    finished_id = cluster.finish_job(cluster.create_job())
    open_id = cluster.create_job(holders="a", cutoff=datetime.now(UTC) + timedelta(hours=7))
    cluster.restart_process("coordinator", 0, FAST_CLOCK_PATCH)
    cluster.wait_for_status(lambda status: len(status.ready_workers) == 7)
    assert cluster.admin.get_cluster_status().clock_skew_seconds == pytest.approx({"coordinator 0": 2 * 86400}, abs=10)
    cluster.clients["b"].upload(open_id, ROWS["b"], name="rows")
    cluster.finish_job(open_id)
    assert cluster.admin.get_status(open_id).ended_at == pytest.approx(datetime.now(UTC).timestamp(), abs=3600)
    cluster.assert_result(finished_id, 2)
