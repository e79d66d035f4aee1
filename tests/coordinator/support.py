"""A small cluster of real processes, with raw requests and access to the workers' disks."""

import asyncio
import secrets
import shutil
from contextlib import ExitStack, contextmanager

import numpy as np
import psutil

from coded_kmeans.api.config import ClusterConfig, CoordinatorConfig, Profile, WorkerConfig, load_config
from coded_kmeans.api.messages import Done, Encoding
from coded_kmeans.api.upload_requests import BeginUpload, MissingSegments, UploadPlan, UploadReceipt, ValidationPending
from coded_kmeans.api.worker_requests import StoreShare
from coded_kmeans.client.job_file import JobSpec
from coded_kmeans.client.sync_client import Client
from coded_kmeans.cluster.readiness import wait_until_ready
from coded_kmeans.cluster.temporary import start_temporary_cluster
from coded_kmeans.coordinator.main import open_configured_store
from coded_kmeans.coordinator.state.catalog import Catalog
from coded_kmeans.coordinator.state.cluster.suspects import SuspectRecord, format_suspect_key
from coded_kmeans.lloyd.commitment import compute_commitments
from coded_kmeans.lloyd.layout import encode_rows
from coded_kmeans.net.interface import Identity
from coded_kmeans.net.rpc import RpcClient
from coded_kmeans.net.tls import TlsNetwork
from coded_kmeans.storage.objects import ObjectStore
from tests.cli.support import INITIAL_CENTERS, assign_rows, compute_centers, wait_until

ROWS = {
    "a": np.random.default_rng(0).integers(256, size=(90, 2)),
    "b": np.random.default_rng(1).integers(256, size=(37, 2)),
}
COORDINATOR = Identity("coordinator", "0")
WORKER = Identity("worker", "0")
ADMIN = Identity("admin", "admin")
HOLDER_A, HOLDER_B = Identity("holder", "a"), Identity("holder", "b")
TIMEOUT_SECONDS = 120


class RunningCluster:
    def __init__(self, launcher, clients):
        self.launcher, self.directory, self.clients = launcher, launcher.directory, clients
        self.admin = clients["admin"]
        self.config = load_config(self.directory / "cluster.toml", ClusterConfig)
        self.coordinator_config_path = self.directory / "coordinators/0/config.toml"

    def create_job(self, iteration_count=2, holders="ab", **options):
        """Create a job and upload ROWS for `holders`. By default it releases every center, so all can be compared."""
        job = JobSpec.create(
            initial_centers=INITIAL_CENTERS,
            lower_bounds=0,
            upper_bounds=255,
            iteration_count=iteration_count,
            **{"precision_bits": 8, "minimum_release_size": 1, **options},
        )
        job_id = self.admin.create_job(job)
        for holder in holders:
            self.clients[holder].upload(job_id, ROWS[holder], name="rows")
        return job_id

    def finish_job(self, job_id, rows=ROWS):
        self.admin.seal_job(job_id)
        status = self.admin.wait_for_job(job_id, timeout_seconds=TIMEOUT_SECONDS)
        self.assert_result(job_id, status.parameters.iteration_count, rows)
        return job_id

    def assert_result(self, job_id, iteration, rows=ROWS):
        expected_centers = compute_centers(rows, iteration)
        for holder, holder_rows in rows.items():
            result = self.clients[holder].download(job_id, iteration=iteration)
            np.testing.assert_array_equal(result.quantized_centers, expected_centers)
            np.testing.assert_array_equal(result.labels_, assign_rows(holder_rows, expected_centers))

    def wait_for_iteration(self, job_id, iteration):
        wait_until(lambda: self.admin.get_status(job_id).committed_iteration >= iteration)

    def kill_processes(self, kind, *indexes):
        """Kill the running processes of `kind` with `indexes`, or all of them."""
        for process in self.launcher.get_processes()[kind]:
            if process.pid and (not indexes or process.index in indexes):
                handle = psutil.Process(process.pid)
                handle.kill()
                # The listening socket closes only when the last thread has exited.
                wait_until(lambda handle=handle: self.launcher.get_processes() and not handle.is_running())

    def start_processes(self, except_workers=()):
        paths = [self.directory / f"workers/{index}/config.toml" for index in except_workers]
        for path in paths:
            path.rename(path.with_suffix(".disabled"))
        try:
            self.launcher.start(detach=False)
        finally:
            for path in paths:
                path.with_suffix(".disabled").rename(path)
        wait_until_ready(self.directory)

    def run_with_catalog(self, operation):
        async def run():
            async with open_configured_store(load_config(self.coordinator_config_path, CoordinatorConfig)) as store:
                return await operation(Catalog(store))

        return asyncio.run(run())

    @contextmanager
    def exclude_workers(self, *indexes):
        """Keep the workers out of all tasks. Unlike paused ones, they still store the records that confirm changes."""
        keys = list(map(format_suspect_key, indexes))
        self.run_with_catalog(lambda catalog: catalog.write({}, dict.fromkeys(keys, SuspectRecord("excluded"))))
        try:
            assert self.admin.get_cluster_status().excluded_workers == indexes
            yield
        finally:
            self.run_with_catalog(lambda catalog: catalog.write({}, dict.fromkeys(keys)))

    def get_data_directory(self, worker_index):
        return self.directory / f"workers/{worker_index}/data"

    def list_objects(self, worker_index, job_id, kind="*"):
        try:
            return sorted(path.name for path in self.get_data_directory(worker_index).glob(f"{job_id}/{kind}-*"))
        except FileNotFoundError:  # The worker removed the job's directory during the listing.
            return []

    def list_kinds(self, worker_index, job_id):
        return {name.partition("-")[0] for name in self.list_objects(worker_index, job_id)}

    def list_rows(self, job_id):
        """Return the validated segments that any worker holds."""
        indexes = range(len(self.config.worker_addresses))
        return {name for index in indexes for name in self.list_objects(index, job_id, "rows")}

    def replace_object(self, worker_index, name, data):
        """Give an object other content under a valid checksum."""
        directory = self.directory / f"objects-{secrets.token_hex(4)}"
        store = ObjectStore(directory, f"worker {worker_index} of cluster {self.config.cluster_id}")
        store.write(name, data)
        store.close()
        (directory / name).replace(self.get_data_directory(worker_index) / name)
        shutil.rmtree(directory)

    def create_network(self, identity):
        path, config_type = {
            "worker": (f"workers/{identity.name}/config.toml", WorkerConfig),
            "coordinator": (f"coordinators/{identity.name}/config.toml", CoordinatorConfig),
        }.get(identity.role, (f"profiles/{identity.name}.toml", Profile))
        profile = load_config(self.directory / path, config_type)
        return TlsNetwork(profile.ca_certificate, profile.certificate, profile.private_key)

    def get_address(self, server):
        addresses = self.config.worker_addresses if server.role == "worker" else self.config.coordinator_addresses
        return addresses[int(server.name)]

    async def connect(self, identity, server):
        return await self.create_network(identity).connect(self.get_address(server), server)

    def send_request(self, identity, server, request, response_type=Done, payload=b""):
        """Send `request` once. Return the response and its payload."""

        async def call():
            client = RpcClient(await self.connect(identity, server))
            try:
                return await asyncio.wait_for(client.call(request, response_type, payload), TIMEOUT_SECONDS)
            finally:
                client.close()

        return asyncio.run(call())

    def begin_upload(self, holder, job_id, name="raw"):
        upload = BeginUpload(job_id, name, len(ROWS[holder.name]), "f" * 32)
        return upload, self.send_request(holder, COORDINATOR, upload, UploadPlan)[0]

    def commit_upload(self, holder, commit):
        """Repeat `commit` while its validation is pending, and return the final response."""
        responses = []

        def has_verdict():
            response_type = UploadReceipt | MissingSegments | ValidationPending
            responses.append(self.send_request(holder, COORDINATOR, commit, response_type)[0])
            return not isinstance(responses[-1], ValidationPending)

        wait_until(has_verdict)
        return responses[-1]

    def store_segment(self, holder, job_id, plan, change_share=bytes):
        """Store ROWS of `holder` as the only segment of `plan` on every worker of its group."""
        (segment,) = plan.segments
        shares = encode_rows(ROWS[holder.name], self.config.group)
        shares = np.array([np.frombuffer(change_share(share.tobytes()), np.uint64) for share in shares])
        encoding_id, commitments = compute_commitments(shares, self.config.group)
        shares = np.hstack([shares, commitments])
        request = StoreShare(job_id, "upload", segment.key, encoding_id)
        for index, share in zip(plan.groups[segment.group_index], shares, strict=False):
            self.send_request(holder, Identity("worker", str(index)), request, payload=share.tobytes())
        return Encoding(request.encoding_id, b"\xff")


@contextmanager
def start_cluster(worker_count=4, group_size=4, **options):
    """T = S = 1. A group of 4 workers has Q = 3."""
    thresholds = {"privacy_threshold": 1, "fault_threshold": 1, "group_size": group_size}
    with (
        start_temporary_cluster(
            worker_count=worker_count, holders=["a", "b", "c"], **thresholds, **options
        ) as launcher,
        ExitStack() as stack,
    ):
        profiles = {name: launcher.directory / f"profiles/{name}.toml" for name in ("admin", "a", "b")}
        yield RunningCluster(launcher, {name: stack.enter_context(Client(path)) for name, path in profiles.items()})
