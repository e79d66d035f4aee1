"""A mock of the coordinators and workers, for tests of the client."""

import asyncio
from collections import Counter
from contextlib import asynccontextmanager

import numpy as np

from coded_kmeans import (
    AsyncClient,
    JobSpec,
)
from coded_kmeans.api import requests
from coded_kmeans.api.cluster_requests import ClusterStatus, GetClusterStatus
from coded_kmeans.api.config import CoordinatorConfig, Profile, WorkerConfig, load_config
from coded_kmeans.api.messages import Done, GetRevision, Revision
from coded_kmeans.api.objects import compute_token
from coded_kmeans.api.upload_requests import (
    BeginUpload,
    CommitUpload,
    GetUploadSettings,
    PlannedSegment,
    UploadPlan,
    UploadReceipt,
    UploadSettings,
)
from coded_kmeans.api.worker_requests import ReadCenters, ReadLabels, StoreShare, WorkerRequest
from coded_kmeans.client.connections.session import CONFIRMED_SETTINGS
from coded_kmeans.cluster.directory import initialize_cluster
from coded_kmeans.coding.lagrange import get_code
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.lloyd.layout import encode_centers
from coded_kmeans.lloyd.quantization import quantize_rows
from coded_kmeans.net.rpc import serve_requests
from coded_kmeans.net.tls import TlsNetwork

JOB_ID = "0123456789abcdef"
SEGMENT_ROW_COUNT = 3000


def encode_release(quantized_centers, group):
    """No center is flagged."""
    return encode_centers(np.pad(quantized_centers, [(0, 0), (0, 1)]), group)


def create_rows(row_count, seed=0):
    return np.random.default_rng(seed).uniform(-1, 1, (row_count, 3))


def create_job_spec(cluster_count=5):
    centers = create_rows(cluster_count, seed=99)
    return JobSpec.create(initial_centers=centers, lower_bounds=-1, upper_bounds=1, iteration_count=2)


def create_network(config):
    return TlsNetwork(config.ca_certificate, config.certificate, config.private_key)


class MockService:
    """Two coordinators and one group behind real TLS listeners, with injectable faults. By default Q = 6 and D = 2."""

    def __init__(self, directory, worker_count=8, fault_threshold=2):
        self.directory, self.profile = directory, directory / "profiles" / "a.toml"
        self.cluster = initialize_cluster(
            directory,
            worker_count=worker_count,
            group_size=worker_count,
            privacy_threshold=1,
            fault_threshold=fault_threshold,
            holders=["a"],
            coordinator_count=2,
        )
        self.groups = (tuple(range(worker_count)),)
        self.job = create_job_spec()
        self.status = requests.JobStatus(
            job_id=JOB_ID,
            state="open",
            committed_iteration=0,
            reason=None,
            parameters=self.job.parameters,
            row_count=0,
            uploads=(),
            completed_row_passes=0,
            cutoff=None,
            created_at=0,
            sealed_at=None,
            ended_at=None,
            surplus_count=self.cluster.group.surplus_count,
        )
        self.quantized_centers = quantize_rows(self.job.initial_centers, self.job.parameters, "centers")
        self.center_shares = encode_release(self.quantized_centers, self.cluster.group)
        self.label_shares, self.uploads = None, {}
        self.responsive_workers = self.groups[0]
        self.status_overrides = {}
        """Fields of ClusterStatus."""
        self.stored_encodings = {}
        self.shares = {}
        self.received = []
        self.request_counts = Counter()
        self.connections = {}
        self.intercept_request = None
        """An async function of (role, index, request). It may block, raise, or return a response."""

    def get_requests(self, request_type):
        return [request for request in self.received if isinstance(request, request_type)]

    def count_receipts(self):
        encodings = self.get_requests(CommitUpload)[-1].encodings
        return [int.from_bytes(encoding.receipts, "little").bit_count() for encoding in encodings]

    def assert_committed_rows(self, rows):
        group, segments = self.cluster.group, []
        for encoding in self.get_requests(CommitUpload)[-1].encodings:
            receipts = int.from_bytes(encoding.receipts, "little")
            shares = {
                index: self.shares[encoding.encoding_id][index]
                for index in range(self.cluster.group_size)
                if receipts >> index & 1
            }
            assert len(shares) >= group.quorum
            secrets = get_code(PRIME_FIELD, group).decode(shares, group.degree)
            padded = secrets.reshape(group.slot_count, 4, -1).transpose(2, 0, 1).reshape(-1, 4)
            segments.append(padded[padded[:, 3] == 1, :3])
        np.testing.assert_array_equal(np.concatenate(segments), quantize_rows(rows, self.job.parameters, "rows"))

    @asynccontextmanager
    async def connect_client(self, timeout_seconds=30.0, fingerprint_key=b"key", cluster=None):
        listeners = [await self._listen("worker", index) for index in range(self.cluster.group_size)]
        listeners += [await self._listen("coordinator", index) for index in range(2)]
        network = create_network(load_config(self.profile, Profile))
        try:
            async with AsyncClient(
                cluster or self.cluster,
                network,
                fingerprint_key,
                timeout_seconds,
                revocation_file=self.directory / "revocations",
            ) as client:
                yield client
        finally:
            for resource_to_close in [*listeners, *self.connections.values()]:
                resource_to_close.close()

    def run_client(self, operation, **options):
        async def run_operation():
            async with self.connect_client(**options) as client:
                return await operation(client)

        return asyncio.run(run_operation())

    async def _listen(self, role, index):
        config_type = WorkerConfig if role == "worker" else CoordinatorConfig
        request_type = WorkerRequest if role == "worker" else requests.CoordinatorRequest
        config = load_config(self.directory / f"{role}s" / str(index) / "config.toml", config_type)

        async def handle_request(peer, request, payload):
            self.received.append(request)
            self.request_counts[role, index] += 1
            if self.intercept_request and (response := await self.intercept_request(role, index, request)):
                return response, b""
            if isinstance(request, ReadCenters):
                return Done(), self.center_shares[index].tobytes()
            if isinstance(request, ReadLabels):
                return Done(), self.label_shares[index].tobytes()
            if isinstance(request, StoreShare):
                self.shares.setdefault(request.encoding_id, {})[index] = bytes(payload)
            return self.create_response(request), b""

        def accept_connection(connection):
            self.connections[role, index] = connection
            serve_requests(connection, request_type, handle_request)

        return await create_network(config).listen(config.listen_address, accept_connection)

    def create_response(self, request):
        match request:
            case requests.GetJobStatus():
                return self.status
            case GetRevision():
                return Revision("", 0)
            case GetUploadSettings():
                return UploadSettings(self.job.parameters, self.status.surplus_count, 0)
            case GetClusterStatus():
                settings = {name: getattr(self.cluster, name) for name in CONFIRMED_SETTINGS} | self.status_overrides
                return ClusterStatus(self.groups, (), self.responsive_workers, self.responsive_workers, **settings)
            case BeginUpload():
                segments = []
                for start in range(0, request.row_count, SEGMENT_ROW_COUNT):
                    key, row_count = compute_token(start), min(SEGMENT_ROW_COUNT, request.row_count - start)
                    segments.append(PlannedSegment(key, 0, row_count, self.stored_encodings.get(key)))
                return UploadPlan(self.groups, tuple(segments))
            case CommitUpload():
                return UploadReceipt("a", request.upload.name, request.upload.row_count)
            case requests.LocateResult():
                return requests.ResultLocation(
                    1, self.job.parameters, self.groups, self.uploads, surplus_count=self.status.surplus_count
                )
        return Done()


def pause_servers(service, paused_role, paused_indexes):
    async def intercept_request(role, index, request):
        if role == paused_role and index in paused_indexes:
            await asyncio.Event().wait()

    service.intercept_request = intercept_request
