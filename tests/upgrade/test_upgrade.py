"""Clusters that the earlier releases stored, started by this release. create_archive.py describes the data.

Each has two groups of 6 workers with T = S = 1. The jobs of 0.1.0 have no surplus answers, and later ones have two.
"""

import json
import re
import shutil
import tarfile
from contextlib import ExitStack
from pathlib import Path

import numpy as np
import psutil
import pytest

from coded_kmeans import Client, InvalidInputError
from coded_kmeans.api.records import Seal, decode_record
from coded_kmeans.client.fingerprint_key import load_fingerprint_key
from coded_kmeans.cluster.addresses import allocate_addresses
from coded_kmeans.cluster.certificates import CertificateAuthority
from coded_kmeans.cluster.directory import get_client_identity
from coded_kmeans.cluster.launcher import LocalCluster
from coded_kmeans.cluster.readiness import wait_until_ready
from coded_kmeans.net.interface import Identity
from tests.cli.support import CommandRunner, wait_until

RELEASES = ("0.1.0", "0.2.0", "0.3.0", "0.4.0")
ARCHIVES = {release: Path(__file__).with_name(f"release-{release}.tar.xz") for release in RELEASES}
ITERATION_COUNT = 6
OBJECT_HEADER_BYTES = 40
TIMEOUT_SECONDS = 300


class UpgradedCluster:
    """The archive's cluster, with new certificates and unused addresses. Every other byte is the release's."""

    def __init__(self, directory, release="0.1.0"):
        self.surplus_count, self.interrupted_iteration = (0, 2) if release == "0.1.0" else (2, ITERATION_COUNT - 1)
        self.has_weaker_release_rule = release in ("0.1.0", "0.2.0")
        with tarfile.open(ARCHIVES[release]) as archive:
            archive.extractall(directory)
        self.directory, self.launcher = directory, LocalCluster(directory / "cluster")
        index = json.loads((directory / "index.json").read_text())
        self.jobs, self.upload_names = index["jobs"], index["upload_names"]
        self.data = {"a": directory / "a.csv", "b": np.load(directory / "b.npy")}
        self.expected = dict(np.load(directory / "expected.npz"))
        self._replace_addresses()
        self._issue_certificates()

    def _replace_addresses(self):
        pattern = re.compile(r"127[.\d]+:\d+")
        old_addresses = pattern.findall((self.launcher.directory / "cluster.toml").read_text())
        addresses = dict(zip(old_addresses, allocate_addresses(len(old_addresses)), strict=True))
        for path in self.launcher.directory.rglob("*.toml"):
            path.write_text(pattern.sub(lambda match: addresses[match[0]], path.read_text()))

    def _issue_certificates(self):
        root, authority = self.launcher.directory, CertificateAuthority.create("upgrade")
        authority.save(root / "ca.crt", root / "ca.key")
        for path in root.glob("profiles/*.toml"):
            authority.issue(get_client_identity(path.stem), path.with_suffix(".crt"), path.with_suffix(".key"))
        for role in ("worker", "coordinator"):
            for path in root.glob(f"{role}s/*"):
                authority.issue(Identity(role, path.name), path / "identity.crt", path / "identity.key")

    def start(self):
        self.launcher.start(detach=False)
        wait_until_ready(self.launcher.directory)

    def get_data_directory(self, worker_index):
        return self.launcher.directory / f"workers/{worker_index}/data"

    def kill_worker(self, worker_index):
        process = psutil.Process(self.launcher.get_processes()["workers"][worker_index].pid)
        process.kill()
        process.wait(TIMEOUT_SECONDS)

    def read_objects(self, worker_index, job_id, *kinds):
        paths = [path for kind in kinds for path in self.get_data_directory(worker_index).glob(f"{job_id}/{kind}*")]
        return {path: path.read_bytes()[OBJECT_HEADER_BYTES:] for path in paths}

    def read_surplus_count(self, job_id):
        [record] = self.read_objects(0, job_id, "commit-0").values()
        return decode_record(record, Seal).job.surplus_count

    def assert_results(self, holders, job_id, released_count):
        """Today's rule withholds all centers after the first `released_count` iterations, except the final ones."""
        for name, holder in holders.items():
            for iteration in range(1, ITERATION_COUNT + 1):
                result = holder.download(job_id, iteration=iteration)
                if iteration <= released_count or iteration == ITERATION_COUNT:
                    assert result.cluster_centers_.tobytes() == self.expected[f"centers-{iteration}"].tobytes()
                else:
                    assert result.withheld_clusters == [0, 1, 2]
                np.testing.assert_array_equal(result.labels_, self.expected[f"{name}-{iteration}"], strict=True)
            assert result.is_final
            assert holder.verify_result(result, self.data[name]) in result.labels_by_upload


@pytest.fixture(params=ARCHIVES)
def cluster(tmp_path, request):
    cluster = UpgradedCluster(tmp_path, request.param)
    yield cluster
    cluster.launcher.stop()


def wait_for_repair(shares):
    """A repaired share is the same point of the same polynomial, so it has the same bytes."""
    wait_until(lambda: all(path.exists() for path in shares), TIMEOUT_SECONDS)
    assert {path: path.read_bytes()[OBJECT_HEADER_BYTES:] for path in shares} == shares


@pytest.mark.parametrize("metadata_source", ["sqlite", "snapshot", "workers"])
def test_jobs_of_the_release_download_and_run_beside_a_new_job(cluster, metadata_source):
    jobs, released_counts = dict(cluster.jobs), {"finished": 0, "open": 0, "interrupted": 0, "new": ITERATION_COUNT}
    if cluster.has_weaker_release_rule:
        released_counts |= {"finished": ITERATION_COUNT, "interrupted": cluster.interrupted_iteration}
    if metadata_source != "sqlite":
        shutil.rmtree(cluster.launcher.directory / "metadata/sqlite")
    if metadata_source == "snapshot":
        options = ("--config", "cluster/coordinators/0/config.toml")
        CommandRunner(cluster.directory).run_command("metadata", "restore", "metadata.snapshot", *options)
    # A worker of the second group loses its disk during the upgrade.
    shares = cluster.read_objects(6, jobs["finished"], "labels") | cluster.read_objects(6, jobs["open"], "centers")
    assert len(shares) == ITERATION_COUNT + 1
    shutil.rmtree(cluster.get_data_directory(6))
    cluster.start()

    with ExitStack() as stack:
        admin, *clients = (
            stack.enter_context(Client(cluster.launcher.directory / f"profiles/{name}.toml", TIMEOUT_SECONDS))
            for name in ("admin", "a", "b")
        )
        holders = dict(zip("ab", clients, strict=True))
        assert [status.job_id for status in admin.list_jobs()] == list(jobs.values())
        assert admin.get_status(jobs["finished"]).state == "succeeded"
        assert admin.get_status(jobs["interrupted"]).committed_iteration >= cluster.interrupted_iteration
        cluster.assert_results(holders, jobs["finished"], released_counts["finished"])
        wait_for_repair(shares)

        # A repeated upload returns its receipt, also from a sealed job, and adds no rows.
        for state, names in cluster.upload_names.items():
            for name, upload_name in names.items():
                receipt = holders[name].upload(jobs[state], cluster.data[name])
                assert (receipt.name, receipt.row_count) == (upload_name, len(cluster.expected[f"{name}-1"]))
        status = admin.get_status(jobs["open"])
        assert (status.state, status.row_count) == ("open", 150)
        holders["b"].upload(jobs["open"], cluster.data["b"])  # The release did not commit this upload.
        job_file = cluster.directory / "job.toml"
        job_file.write_text(job_file.read_text() + "minimum_release_size = 1\n")
        jobs["new"] = admin.create_job(job_file)
        for name, holder in holders.items():
            holder.upload(jobs["new"], cluster.data[name])

        # A worker of the first group loses shares of both layouts.
        for state in ("open", "new"):
            wait_until(lambda job_id=jobs[state]: len(cluster.read_objects(0, job_id, "rows", "centers")) >= 2)
        cluster.kill_worker(0)
        shares = cluster.read_objects(0, jobs["finished"], "labels")
        for state in ("open", "new"):
            shares |= cluster.read_objects(0, jobs[state], "rows", "centers")
        shutil.rmtree(cluster.get_data_directory(0))
        cluster.start()
        wait_for_repair(shares)

        # Every quorum now includes the repaired workers.
        admin.wait_for_job(jobs["interrupted"], timeout_seconds=TIMEOUT_SECONDS)
        cluster.kill_worker(1)
        cluster.kill_worker(7)
        for state in ("open", "new"):
            admin.seal_job(jobs[state])
        for state, job_id in jobs.items():
            admin.wait_for_job(job_id, timeout_seconds=TIMEOUT_SECONDS)
            cluster.assert_results(holders, job_id, released_counts[state])
        assert [cluster.read_surplus_count(job_id) for job_id in jobs.values()] == [cluster.surplus_count] * 3 + [2]


def test_new_job_starts_from_the_shared_centers_of_a_job_of_the_release(cluster):
    """From 0.1.0, the copy changes the share layout, because only the new job has surplus answers."""
    job_file, centers = cluster.directory / "job.toml", cluster.expected[f"centers-{ITERATION_COUNT}"]
    start = f'initial_centers_from_job = "{cluster.jobs["finished"]}"\nfeature_count = 2'
    (warm_file := job_file.with_stem("warm")).write_text(re.sub("initial_centers = .*", start, job_file.read_text()))
    np.save(cluster.directory / "centers.npy", centers)
    CommandRunner(cluster.directory).run_command("reference", job_file, "b.npy", "--output-directory", "reference")
    cluster.start()
    profiles = cluster.launcher.directory / "profiles"
    with (
        Client(profiles / "admin.toml", TIMEOUT_SECONDS) as admin,
        Client(profiles / "b.toml", TIMEOUT_SECONDS) as holder,
    ):
        job_id = admin.create_job(warm_file)
        holder.upload(job_id, cluster.data["b"])
        admin.seal_job(job_id)
        admin.wait_for_job(job_id, timeout_seconds=TIMEOUT_SECONDS)
        result = holder.download(job_id)
    assert cluster.read_surplus_count(job_id) == 2
    assert result.cluster_centers_.tobytes() == np.load(cluster.directory / "reference/centers.npy").tobytes()


def test_saved_rows_of_the_release_are_recognized_under_any_name(cluster):
    def stop_participation(receipt):
        raise InterruptedError(receipt.name)

    cluster.start()
    job_id, rows = cluster.jobs["open"], cluster.data["a"]
    options = {"allow_unchanged": True, "on_receipt": stop_participation, "record_count": 150}
    with Client(cluster.launcher.directory / "profiles/a.toml", TIMEOUT_SECONDS) as holder:
        for name in (None, "second"):
            with pytest.raises(InterruptedError, match=cluster.upload_names["open"]["a"]):
                holder.participate(job_id, rows, name=name, **options)
        with pytest.raises(InvalidInputError, match="has the same rows"):
            holder.upload(job_id, rows, name="second")
        assert holder.get_status(job_id).row_count == 150


def test_fingerprint_key_is_derived_as_in_the_release(tmp_path):
    (tmp_path / "a.key").write_text("any key file\n")
    assert (
        load_fingerprint_key(tmp_path / "a.key").hex()
        == "ad6fd4a97430a09cacbad03fc244885fcb67f762ced9250727f0931f905bded6"
    )


@pytest.mark.parametrize("release", ARCHIVES)
def test_archive_has_no_certificate_or_private_key(release):
    with tarfile.open(ARCHIVES[release]) as archive:
        assert not any(b"-----BEGIN" in archive.extractfile(member).read() for member in archive)
