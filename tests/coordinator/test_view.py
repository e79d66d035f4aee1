"""The metadata view and the job progress that it holds, on an in-memory store."""

import asyncio
from unittest import mock

import pytest
from msgspec.structs import replace

from coded_kmeans.api.control import ConnectPeers, StoreRecord
from coded_kmeans.api.records import Commit, JobRecord, Manifest
from coded_kmeans.api.requests import Segment
from coded_kmeans.api.tasks import AssignTask, UpdateTask
from coded_kmeans.coordinator.state.catalog import (
    GENERATION_KEY,
    JOB_PREFIX,
    Catalog,
    Generation,
    format_commit_key,
)
from coded_kmeans.coordinator.state.cluster.registry import MAXIMUM_BACKLOG_BYTES, WorkerLink
from coded_kmeans.coordinator.state.progress import JobProgress
from coded_kmeans.coordinator.state.view import MetadataView
from coded_kmeans.coordinator.waiting import wait_until
from coded_kmeans.errors import InvalidInputError
from coded_kmeans.lloyd.parameters import JobParameters
from coded_kmeans.lloyd.release import ReleaseRule
from coded_kmeans.net.peer_certificates import PeerCertificates
from tests.simulation.metadata import MemoryDatabase, MemoryStore
from tests.simulation.recovery import start_recovery_cluster
from tests.simulation.scenario import draw_scenario
from tests.simulation.scheduler import run_in_virtual_time

CLUSTER = draw_scenario(0).cluster
JOB = JobRecord(
    job_id="0",
    parameters=JobParameters(
        cluster_count=1, iteration_count=1, precision_bits=1, lower_bounds=(0,), upper_bounds=(1,)
    ),
    initial_centers=(),
    segment_row_count=1,
    batch_block_limit=1,
    cutoff=None,
    created_at=0,
)


def test_view_that_missed_a_recovery_keeps_no_commit_of_the_previous_generation():
    """Garbage collection deletes every object of a succeeded job that the view's commits do not name."""

    async def refresh_across_generations():
        catalog = Catalog(MemoryStore(MemoryDatabase(asyncio.get_running_loop().time)))
        view = MetadataView(CLUSTER, catalog, PeerCertificates())
        job = replace(JOB, state="succeeded", sealed_at=1.0, committed_iteration=1)
        for generation_id in ("old", "new"):
            commit = Commit(1, (f"0/centers-{generation_id}",), (), (), ())
            records = {JOB_PREFIX + "0": job, format_commit_key("0", 1): commit}
            await catalog.write({}, records | {GENERATION_KEY: Generation(generation_id, "active")})
            await view.refresh()
            view.confirm_generation()
            assert view.jobs["0"].commits == (commit,)

    run_in_virtual_time(refresh_across_generations())


def test_waiting_refreshes_share_one_read_that_began_after_their_calls():
    async def refresh_during_a_read():
        catalog = Catalog(MemoryStore(MemoryDatabase(asyncio.get_running_loop().time)))
        view, get_ranges, reads = MetadataView(CLUSTER, catalog, PeerCertificates()), catalog.store.get_ranges, []

        async def get_with_delay(ranges):
            reads.append(entries := await get_ranges(ranges))
            await asyncio.sleep(1)
            return entries

        async def refresh_and_list_jobs():
            await view.refresh()
            return list(view.stored_jobs)

        catalog.store.get_ranges = get_with_delay
        earlier = asyncio.create_task(refresh_and_list_jobs())
        await wait_until(lambda: reads, 1)
        await catalog.write({}, {JOB_PREFIX + "0": JOB})
        assert await asyncio.gather(earlier, *(refresh_and_list_jobs() for _ in range(20))) == [[]] + [["0"]] * 20
        assert len(reads) == 2

    run_in_virtual_time(refresh_during_a_read())


def test_assignment_depends_only_on_the_uploads_of_its_batch():
    manifests = tuple(
        Manifest(holder="a", name=name, sequence=sequence, fingerprint="", segments=(Segment(name, 0, 1),))
        for sequence, name in ((0, "0/rows-0"), (2, "0/rows-2"))
    )
    progress = JobProgress(CLUSTER, JOB, 1, manifests, (), {})
    assert progress.list_input_sequences(AssignTask(JOB.parameters, ("0/rows-2",), 1, "", True, True)) == (2,)
    assert progress.list_input_sequences(UpdateTask(JOB.parameters, 2, (), "", None, ReleaseRule(1, 1))) == (0, 2)


def test_seal_above_the_backlog_limit_does_not_close_the_link():
    connection = mock.Mock(queued_bytes=0)
    link = WorkerLink(0, connection)
    link.send_record(StoreRecord("0/commit-0", 1), bytes(2 * MAXIMUM_BACKLOG_BYTES))
    for factor, is_closed in ((2, False), (4, True)):
        connection.queued_bytes = factor * MAXIMUM_BACKLOG_BYTES
        link.send(ConnectPeers(()))
        assert connection.close.called == is_closed


def test_store_of_another_cluster_is_refused():
    with start_recovery_cluster() as cluster:
        catalog = Catalog(MemoryStore(cluster.database))
    view = MetadataView(replace(cluster.config, cluster_id="other"), catalog, PeerCertificates())
    with pytest.raises(InvalidInputError, match="belongs to cluster simulation, not to other"):
        asyncio.run(view.refresh())
