"""Changes of the hosts with coordinators and etcd members, which no client has been told of."""

import shutil

import numpy as np

from coded_kmeans import Client
from coded_kmeans.cluster.certificates import load_certificates
from coded_kmeans.cluster.etcd_revocations import format_etcd_revocation_id
from coded_kmeans.cluster.readiness import wait_for_workers
from coded_kmeans.net.interface import Identity
from coded_kmeans.net.peer_certificates import compute_identity_revocation_id
from tests.cli.support import CommandRunner, write_inputs
from tests.reconfiguration.support import Consortium

CONTROL_HOST = {"workers": 0, "coordinator": True, "etcd": True}


def test_bank_follows_the_only_coordinator_to_another_host_with_another_etcd_member(tmp_path):
    runner, rows = CommandRunner(tmp_path), write_inputs(tmp_path)
    host_keys = {1: {"etcd": True}, 2: {"etcd": True}, 3: {}, 4: {}, 5: CONTROL_HOST}
    with Consortium(tmp_path, host_keys, ["a"], privacy_threshold=1, fault_threshold=1) as consortium:
        with Client(consortium.profiles / "admin.toml") as admin, Client(consortium.profiles / "a.toml") as holder:
            wait_for_workers(admin, 120)
            holder.upload(job_id := admin.create_job(tmp_path / "job.toml"), rows["a"])
            admin.seal_job(job_id)
            admin.wait_for_job(job_id)
            expected = holder.download(job_id)

        consortium.host_keys[6] = consortium.host_keys.pop(5)
        with runner.start_command(*consortium.list_arguments("--timeout", 240)) as process:
            assert any("Waiting for one of the coordinators [1] to run" in line for line in process.stderr)
            consortium.stop_hosts([1, 2, 5])
            for number in (1, 2):
                shutil.rmtree(consortium.get_bundle(number) / "metadata")
                consortium.copy_bundle(number)
            consortium.start_hosts([1, 2, 6])
            assert process.wait() == 0, process.stderr.read()

        with Client(consortium.profiles / "a.toml") as holder:
            np.testing.assert_array_equal(holder.download(job_id).labels_, expected.labels_)
            [certificate] = load_certificates(consortium.get_bundle(5) / "coordinators/0/etcd.crt")
            assert set(holder.get_cluster_status().revocation_ids) == {
                compute_identity_revocation_id(Identity("coordinator", "0")),
                format_etcd_revocation_id(certificate),
            }
