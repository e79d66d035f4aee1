"""Runs attempts on one event loop, with one mesh per lane (journal/engines.md).

A plan names a lane, and its frames use only that lane's connections. The worker process has an `Engine` for lane 0.
Each other lane belongs to an engine process or, if the worker has none, to that `Engine` too.
"""

import asyncio
import itertools
import logging
from collections import defaultdict
from collections.abc import Callable, Iterable

from coded_kmeans.api.config import ClusterConfig
from coded_kmeans.api.control import Decided, Plan, WorkerMessage
from coded_kmeans.api.worker_requests import StageMetrics
from coded_kmeans.errors import CodedKMeansError, UnavailableError
from coded_kmeans.mpc.runtime.step_order import StepOrder
from coded_kmeans.net.addresses import Routes
from coded_kmeans.net.interface import LaneSocket, Network
from coded_kmeans.net.mesh import LinkSample, Mesh
from coded_kmeans.worker.attempt import AttemptStore, WorkerAttempt
from coded_kmeans.worker.engine_messages import AttemptStatus
from coded_kmeans.worker.router import FrameRouter

PEER_BACKLOG_BYTES = 8 * 2**20
"""About the socket buffers of one connection. A resumed worker may read all of them before it reads a plan."""
MISSING_PEER_SECONDS = 60.0
"""How long after the last attempt with a peer a lane reports that it has no connection to it."""

logger = logging.getLogger(__name__)


def compute_early_byte_limit(cluster: ClusterConfig, engine_count: int = 1) -> int:
    """Return the most bytes of frames that each of `engine_count` engines keeps before their plan arrives."""
    return max(cluster.worker_memory_budget_bytes // (2 * engine_count), cluster.group_size * PEER_BACKLOG_BYTES)


class Engine:
    """`on_connected` is that of the mesh of lane 0."""

    def __init__(
        self,
        cluster: ClusterConfig,
        worker_index: int,
        network: Network,
        router: FrameRouter,
        stages: defaultdict[str, StageMetrics],
        on_connected: Callable[[], None] = lambda: None,
    ) -> None:
        self._cluster, self._worker_index, self._network = cluster, worker_index, network
        self._router, self._stages, self.step_order = router, stages, StepOrder()
        self._meshes = {0: Mesh(network, worker_index, cluster.worker_addresses, router.route_frame, on_connected)}
        self._member_times = defaultdict[int, dict[int, float]](dict)
        """By lane and worker index, when that worker was last a member of an attempt."""
        self._handshakes: dict[asyncio.Task[None], None] = {}

    @property
    def sent_bytes(self) -> int:
        return sum(mesh.sent_bytes for mesh in self._meshes.values())

    def adopt_configuration(self, cluster: ClusterConfig, routes: Routes) -> None:
        self._cluster, self._network.routes = cluster, routes
        for mesh in self._meshes.values():
            mesh.update_addresses(cluster.worker_addresses, cluster.retired_workers)

    def get_mesh(self, lane: int) -> Mesh:
        if lane not in self._meshes:
            addresses, route_frame = self._cluster.worker_addresses, self._router.route_frame
            self._meshes[lane] = Mesh(self._network, self._worker_index, addresses, route_frame, lane=lane)
        return self._meshes[lane]

    def accept_socket(self, lane: int, lane_socket: LaneSocket) -> None:
        """Authenticate the peer of `lane_socket`, and add it to the mesh of `lane`."""
        task = asyncio.create_task(self._authenticate_peer(lane, lane_socket))
        self._handshakes[task] = None
        task.add_done_callback(self._handshakes.pop)
        task.add_done_callback(lambda _: lane_socket.close() if task.cancelled() else None)

    async def _authenticate_peer(self, lane: int, lane_socket: LaneSocket) -> None:
        try:
            connection = await self._network.accept(lane_socket)
        except CodedKMeansError as error:
            logger.log(logging.DEBUG if isinstance(error, UnavailableError) else logging.WARNING, "%s", error)
        else:
            self.get_mesh(lane).accept(connection)

    def start_attempt(self, plan: Plan, store: AttemptStore, notify: Callable[[WorkerMessage], None]) -> None:
        """The caller must never pass an `attempt_id` twice, to any engine: it would repeat the pads (leak)."""
        mesh, position = self.get_mesh(plan.lane), plan.workers.index(self._worker_index)
        if plan.lane:  # ConnectPeers maintains only lane 0.
            mesh.maintain(plan.workers)
        group, keys = self._cluster.get_group(plan.surplus_count), self._router.keys
        self._router.add_attempt(
            WorkerAttempt(plan, group, position, mesh, keys, store, notify, self._stages, self.step_order)
        )

    def add_decision(self, message: Decided) -> None:
        if attempt := self._router.attempts.get(message.attempt_id):
            attempt.session.add_decision(message.decision)

    def end_attempt(self, attempt_id: bytes) -> None:
        self._router.end_attempt(attempt_id)

    def poll_attempts(self, attempt_ids: Iterable[bytes]) -> dict[bytes, AttemptStatus]:
        """Return the status of those of `attempt_ids` that this engine runs, and have them report blocked hops."""
        attempts = list(filter(None, map(self._router.attempts.get, attempt_ids)))
        for attempt in attempts:
            attempt.session.poll_blocked_hops()
        written_bytes = {
            lane: self._meshes[lane].poll_written_bytes() for lane in {each.plan.lane for each in attempts}
        }
        return {
            each.plan.attempt_id: AttemptStatus(
                each.measure_progress(), each.local_progress, each.poll_is_transmitting(written_bytes[each.plan.lane])
            )
            for each in attempts
        }

    def sample_links(self) -> list[LinkSample]:
        return [sample for mesh in self._meshes.values() for sample in mesh.sample_links()]

    def poll_missing_peers(self) -> list[int]:
        """Return the members of recent attempts outside lane 0 to which the attempt's lane has no connection."""
        now = asyncio.get_running_loop().time()
        for plan in (each.plan for each in self._router.attempts.values() if each.plan.lane):
            members = itertools.compress(plan.workers, plan.incarnations)
            self._member_times[plan.lane].update(dict.fromkeys(members, now))
        missing_peers: set[int] = set()
        for lane, times in self._member_times.items():
            recent_members = {index for index, time in times.items() if now < time + MISSING_PEER_SECONDS}
            missing_peers |= recent_members.difference(self._meshes[lane].get_connected_peers())
        return sorted(missing_peers - {self._worker_index})

    def close(self) -> None:
        for task in self._handshakes:
            task.cancel()
        for mesh in self._meshes.values():
            mesh.close()
