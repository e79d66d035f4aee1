"""A holder that disappears during its upload keeps no disk, and does not block the job."""

import asyncio
import functools
from dataclasses import replace

from coded_kmeans.api.objects import format_staged_prefix
from coded_kmeans.api.records import JobRecord
from coded_kmeans.client.async_client import AsyncClient
from coded_kmeans.coordinator.maintenance import jobs
from coded_kmeans.coordinator.state.catalog import JOB_PREFIX, format_data_prefix
from coded_kmeans.coordinator.state.uploads.staging import Staging
from tests.simulation.runner import run_scenario
from tests.simulation.scenario import draw_scenario
from tests.simulation.workload import wait_until

TIMEOUT_SECONDS = 10.0
HOLDER = "absent"


def run_with_absent_holder(seal_seconds, last_state, can_read_shares):
    """Stop the holder in `last_state`. Return how long its upload lasted after that, and the job at its end."""
    scenario = replace(draw_scenario(5), faults=(), has_cutoff=False, seal_seconds=seal_seconds)
    observations = []

    def prepare_cluster(cluster, _):
        def is_staged(name):
            return format_staged_prefix(HOLDER) in name

        def count_objects():
            return sum(is_staged(name) for disk in cluster.disks for name in disk.objects)

        def list_states(job_id):
            stagings = cluster.read_records(format_data_prefix(job_id, "staging/"), Staging)
            return [each.state for each in stagings if each.holder == HOLDER and each.state != "discarded"]

        def damage_and_read(disk, read, name):
            if is_staged(name):
                disk.objects[name] = None
            return read(name)

        async def run_holder(machine, network):
            await wait_until(lambda: cluster.read_records(JOB_PREFIX, JobRecord))
            job_id = cluster.read_records(JOB_PREFIX, JobRecord)[0].job_id
            async with AsyncClient(cluster.config, network, b"key", 60) as client:
                upload = asyncio.create_task(client.upload(job_id, scenario.uploads[0].rows))
                while not (count_objects() and list_states(job_id) == [last_state]):
                    await asyncio.sleep(0.0005)
                upload.cancel()
            stopped_at = cluster.scheduler.now
            await wait_until(lambda: not list_states(job_id))
            observations.extend(
                [cluster.scheduler.now - stopped_at, cluster.read_record(JOB_PREFIX + job_id, JobRecord)]
            )
            await wait_until(lambda: not count_objects())
            observations.append(cluster.read_record(JOB_PREFIX + job_id, JobRecord))

        for disk in [] if can_read_shares else cluster.disks[1:]:
            disk.read = functools.partial(damage_and_read, disk, disk.read)
        cluster.add_machine("holder", HOLDER, run_holder)

    assert not run_scenario(scenario, 0, prepare_cluster=prepare_cluster).violations
    return observations


def test_abandoned_upload_expires_while_the_job_is_open(monkeypatch):
    monkeypatch.setattr(jobs, "IDLE_TIMEOUT_SECONDS", TIMEOUT_SECONDS)
    seconds, _, job_after_deletion = run_with_absent_holder(2 * TIMEOUT_SECONDS, "storing", can_read_shares=True)
    assert TIMEOUT_SECONDS <= seconds < TIMEOUT_SECONDS + 5
    assert job_after_deletion.accepts_uploads


def test_closed_job_waits_a_limited_time_for_shares_that_nobody_stores_again(monkeypatch):
    monkeypatch.setattr(jobs, "BLOCKED_TIMEOUT_SECONDS", TIMEOUT_SECONDS)
    seconds, job, *_ = run_with_absent_holder(3.0, "validating", can_read_shares=False)
    assert seconds >= TIMEOUT_SECONDS
    assert job.is_closed
