"""Revocation, and what a holder may read."""

import asyncio
import shutil

import pytest
from msgspec.structs import replace

from coded_kmeans.api.records import Commit, encode_record
from coded_kmeans.api.requests import ListJobs, LocateResult, ResultLocation
from coded_kmeans.api.worker_requests import GetMetrics, ReadCenters, ReadLabels
from coded_kmeans.cluster.certificates import load_certificates
from coded_kmeans.cluster.enrollment import create_requests, install_certificates, sign_requests
from coded_kmeans.coordinator.recovery.snapshot import create_snapshot, restore_snapshot
from coded_kmeans.coordinator.state.catalog import format_commit_key
from coded_kmeans.errors import CodedKMeansError, PermissionDeniedError
from coded_kmeans.net.interface import Identity
from coded_kmeans.net.peer_certificates import compute_identity_revocation_id, compute_key_revocation_id
from tests.cli.support import wait_until
from tests.coordinator.support import COORDINATOR, HOLDER_A, HOLDER_B, ROWS, WORKER, start_cluster

SERVERS = [COORDINATOR, *(Identity("worker", str(index)) for index in range(5))]


def assert_revoked(cluster, holder, servers=SERVERS):
    for server in servers:
        with pytest.raises(PermissionDeniedError, match="is revoked"):
            cluster.send_request(holder, server, ListJobs() if server == COORDINATOR else GetMetrics())


def test_revocation_closes_connections_and_survives_restarts_a_restore_and_a_lost_disk():
    with start_cluster(worker_count=5) as cluster:
        job_id, cluster_id = cluster.finish_job(cluster.create_job()), cluster.config.cluster_id
        snapshot = cluster.run_with_catalog(lambda catalog: create_snapshot(catalog.store, cluster_id))

        async def revoke_connected_holder():
            closed_events = [asyncio.Event() for _ in SERVERS]
            for server, event in zip(SERVERS, closed_events, strict=True):
                (await cluster.connect(HOLDER_B, server)).start(lambda *_: None, event.set)
            await asyncio.to_thread(cluster.admin.add_revocations, [compute_identity_revocation_id(HOLDER_B)])
            await asyncio.wait_for(asyncio.gather(*(event.wait() for event in closed_events)), 60)

        asyncio.run(revoke_connected_holder())
        assert_revoked(cluster, HOLDER_B)
        wait_until(lambda: all(cluster.list_objects(index, "cluster", "revocation") for index in range(5)))

        cluster.kill_processes("coordinators")
        cluster.kill_processes("workers")
        shutil.rmtree(cluster.get_data_directory(0))
        cluster.run_with_catalog(lambda catalog: restore_snapshot(catalog.store, cluster_id, snapshot))
        cluster.start_processes()
        assert_revoked(cluster, HOLDER_B, SERVERS[2:])
        assert cluster.clients["a"].download(job_id).is_final
        wait_until(lambda: cluster.list_objects(0, "cluster", "revocation"))
        assert_revoked(cluster, HOLDER_B)


def test_revoking_a_certificate_revokes_its_renewal():
    with start_cluster(worker_count=5) as cluster:
        directory, profile = cluster.directory, cluster.directory / "profiles/a.toml"
        [old_certificate] = load_certificates(directory / "profiles/a.crt")
        (directory / "a.csr").write_bytes(create_requests(profile, is_new_key=False))
        (directory / "a.pem").write_bytes(sign_requests(profile, directory / "a.csr", directory, validity_days=1))
        install_certificates(profile, directory / "a.pem")
        assert load_certificates(directory / "profiles/a.crt") != [old_certificate]
        cluster.send_request(HOLDER_A, COORDINATOR, ListJobs(), object)
        cluster.admin.add_revocations([compute_key_revocation_id(old_certificate.serial_number)])
        assert_revoked(cluster, HOLDER_A, [COORDINATOR])
        assert cluster.clients["b"].list_jobs() == []


def test_holder_reads_only_results_of_its_jobs_and_only_its_upload_names():
    with start_cluster() as cluster:
        job_id = cluster.finish_job(cluster.create_job(holders="a"), {"a": ROWS["a"]})
        wait_until(lambda: len(cluster.list_objects(0, job_id, "commit")) == 3)
        for server, request in ((COORDINATOR, LocateResult(job_id)), (WORKER, ReadCenters(job_id, 1))):
            with pytest.raises(PermissionDeniedError, match="has no upload"):
                cluster.send_request(HOLDER_B, server, request)
        for name, expected_name in (("admin", "rows"), ("a", "rows"), ("b", "")):
            for status in (cluster.clients[name].get_status(job_id), *cluster.clients[name].list_jobs()):
                assert [(upload.holder, upload.name) for upload in status.uploads] == [("a", expected_name)]

        # A commit record that names objects of another kind releases nothing.
        commit, _ = cluster.run_with_catalog(lambda catalog: catalog.read(format_commit_key(job_id, 1), Commit))
        swapped_commit = replace(commit, releases=commit.labels, labels=commit.centers)
        cluster.replace_object(0, f"{job_id}/commit-1", encode_record(swapped_commit))
        location, _ = cluster.send_request(HOLDER_A, COORDINATOR, LocateResult(job_id), ResultLocation)
        names = tuple(segment.object_name for segment in location.uploads["rows"])
        for request, kind in ((ReadCenters(job_id, 1), "release"), (ReadLabels(job_id, 1, names), "labels")):
            with pytest.raises(CodedKMeansError, match=f"is not a {kind} object"):
                cluster.send_request(HOLDER_A, WORKER, request)
