"""The sequential round trips of requests and tasks, on links of constant latency (journal/store-round-trips.md)."""

from contextlib import contextmanager
from unittest import mock

from coded_kmeans.api.tasks import PerturbTask, ReseedTask, SeedTask
from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.coordinator.handlers.requests import RequestHandler
from coded_kmeans.coordinator.state.catalog import GENERATION_KEY, Generation
from coded_kmeans.planning.programs import build_program
from tests.simulation.metadata import SimulatedStore
from tests.simulation.network import Fabric
from tests.simulation.recovery import start_recovery_cluster
from tests.starts.support import create_job

ROUND_TRIP_SECONDS = 0.08
TRANSACTION_ROUND_TRIP_COUNT = 3
"""Through an etcd member that is not the leader. A read takes one."""


@contextmanager
def start_distant_cluster():
    """Yield a cluster with three coordinators, and the coordinator's index and the type of each request."""

    def execute_operation(store, operation, *arguments):
        count, future = (
            TRANSACTION_ROUND_TRIP_COUNT if operation.__name__ == "transact" else 1,
            store._loop.create_future(),
        )
        delay_seconds = (count - 0.5) * ROUND_TRIP_SECONDS
        store._fabric.scheduler.call_later(delay_seconds, store._serve_request, future, operation, arguments)
        return future

    def record_request(handler, connection, peer, request, payload, handle_request=RequestHandler.handle_request):
        requests.append((handler._context.index, type(request).__name__))
        return handle_request(handler, connection, peer, request, payload)

    requests = []
    with (
        mock.patch.multiple(SimulatedStore, _execute=execute_operation, _draw_latency=lambda _: ROUND_TRIP_SECONDS / 2),
        mock.patch.object(Fabric, "draw_latency", lambda _: ROUND_TRIP_SECONDS / 2),
        mock.patch.object(RequestHandler, "handle_request", record_request),
        mock.patch("tests.simulation.recovery.CLIENT_TIMEOUT_SECONDS", 60.0),
        start_recovery_cluster(group_size=5, coordinator_count=3) as cluster,
    ):
        cluster.advance_time(10)
        yield cluster, requests


def test_round_trips_of_a_job():
    def count_round_trips(label, limit, function, *arguments, **options):
        cluster.advance_time(2)
        start_time, result = cluster.scheduler.now, function(*arguments, **options)
        counts[label] = round((cluster.scheduler.now - start_time) / ROUND_TRIP_SECONDS), limit
        return result

    counts = {}
    with start_distant_cluster() as (cluster, requests):
        count_round_trips("first creation", 21, cluster.create_job, "")
        count_round_trips("creation", 20, cluster.create_job, "")
        assert len({index for index, name in requests if name == "CreateJob"}) == 1
        job_id = count_round_trips("creation with a name", 42, cluster.create_job, "", 2, name="nightly")
        count_round_trips("status", 10, cluster.get_status, "latest")
        count_round_trips("upload", 122, cluster.upload_rows, "latest", "a")
        count_round_trips("seal", 47, cluster.call, "admin", "seal_job", job_id)
        count_round_trips("two iterations", 320, cluster.call, "admin", "wait_for_job", job_id)
        count_round_trips("download", 19, cluster.call, "a", "download", job_id)
    assert all(count <= limit for count, limit in counts.values()), str(counts)


def test_sessions_are_fenced_in_advance_only_while_every_worker_is_up():
    with start_recovery_cluster(group_size=5) as cluster:
        cluster.advance_time(5)
        number = cluster.read_record(GENERATION_KEY, Generation).number
        with cluster.stop_machines(cluster.workers[:1]):
            with cluster.stop_machines(cluster.coordinators):
                cluster.advance_time(6)
            cluster.advance_time(10)
            assert cluster.read_record(GENERATION_KEY, Generation).number == number
        cluster.advance_time(20)
        generation = cluster.read_record(GENERATION_KEY, Generation)
        assert (generation.number, generation.unverified_workers) == (number + 2, ())
        cluster.create_job("")
        assert cluster.read_record(GENERATION_KEY, Generation) == generation


def test_hops_of_the_start():
    """Direct conversions took 1,114, 824 and 960 hops, and a further 4 for the agreements of each exchange."""
    group, parameters = GroupParameters(40, 8, 4, 2), create_job(64, 32, 16).parameters
    tasks = [
        SeedTask(parameters, 4096, ("",), "", 8, 16),
        PerturbTask(parameters, 4096, ("",), "", 0, 64, None, 10**6),
        ReseedTask(parameters, 4096, ("",), "", "", "", fallback=""),
    ]
    counts = [build_program(group, task).predict_cost().hop_count for task in tasks]
    assert all(count <= limit for count, limit in zip(counts, [600, 481, 512], strict=True)), counts
