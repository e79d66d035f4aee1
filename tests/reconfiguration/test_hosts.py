"""Hosts that have only their own copy of a bundle, while addresses, keys and settings change."""

import shutil
import subprocess

import pytest

from coded_kmeans import Client
from coded_kmeans.api.config import CoordinatorConfig, load_config
from coded_kmeans.cluster.directory_writer import update_config
from coded_kmeans.cluster.readiness import wait_for_workers
from tests.cli.support import COMMAND
from tests.reconfiguration.support import Consortium
from tests.support.guides import choose_network

OPTIONS = {"holders": ["a"], "privacy_threshold": 1, "fault_threshold": 1, "group_size": 4}
WORKER_HOSTS = {number: {} for number in range(1, 6)}
COORDINATOR_HOST = {"workers": 0, "coordinator": True}


def wait_for_cluster(consortium):
    with Client(consortium.directory / "profiles/admin.toml") as admin:
        return wait_for_workers(admin, 60)


def reconfigure(consortium, timeout_seconds=60):
    """Return the exit status and the error output."""
    arguments = consortium.list_arguments("--timeout", timeout_seconds)
    completed = subprocess.run([*COMMAND, *arguments], capture_output=True, text=True, check=False)
    return completed.returncode, completed.stderr


@pytest.mark.slow
def test_spare_that_missed_the_move_of_the_coordinator_returns(tmp_path):
    with Consortium(tmp_path, WORKER_HOSTS | {9: COORDINATOR_HOST}, **OPTIONS) as consortium:
        [spare_index] = wait_for_cluster(consortium).spare_workers
        [number] = [each for each in WORKER_HOSTS if (consortium.get_bundle(each) / f"workers/{spare_index}").exists()]
        consortium.stop_hosts([number, 9])
        consortium.host_keys[9] = COORDINATOR_HOST | {"base_port": 7500}
        assert "Signed configuration 1" in reconfigure(consortium, 3)[1]
        consortium.copy_bundle(9)
        consortium.start_hosts([9])
        assert reconfigure(consortium)[0] == 0
        consortium.start_hosts([number])
        assert spare_index in wait_for_cluster(consortium).responsive_workers


@pytest.mark.slow
def test_change_of_every_port_can_be_abandoned(tmp_path):
    with Consortium(tmp_path, host_keys := WORKER_HOSTS | {9: COORDINATOR_HOST}, **OPTIONS) as consortium:
        wait_for_cluster(consortium)
        consortium.host_keys = {number: keys | {"base_port": 7500} for number, keys in host_keys.items()}
        assert "Signed configuration 1" in reconfigure(consortium, 3)[1]
        consortium.host_keys = host_keys
        status, error_output = reconfigure(consortium)
        assert status == 0, error_output
        assert wait_for_cluster(consortium).configuration_number == 2


@pytest.mark.slow
def test_coordinators_follow_the_running_retention_and_the_private_address_of_etcd(tmp_path):
    """Nothing listens at the first private address."""
    etcd_host = {"workers": 0, "etcd": True, "site": "control"}
    private_address = f"{choose_network()}.200"
    control_hosts = {8: etcd_host | {"private_address": private_address}, 9: COORDINATOR_HOST | {"site": "control"}}
    consortium = Consortium(tmp_path, WORKER_HOSTS | control_hosts, retention_seconds=60, **OPTIONS)
    consortium.copy_bundle(9)
    update_config(consortium.get_bundle(9) / "coordinators/0/config.toml", retention_seconds=3600)
    with consortium:
        consortium.host_keys |= {8: etcd_host, 10: COORDINATOR_HOST}
        status, error_output = reconfigure(consortium)
        [path] = consortium.directory.glob("hosts/*/coordinators/1/config.toml")
        assert load_config(path, CoordinatorConfig).retention_seconds == 3600
        assert status == 0, error_output


@pytest.mark.slow
def test_remedy_of_the_warning_erases_a_retired_worker_that_reaches_no_peer(tmp_path):
    with Consortium(tmp_path, WORKER_HOSTS | {9: COORDINATOR_HOST}, **OPTIONS) as consortium:
        [spare_index] = wait_for_cluster(consortium).spare_workers
        [number] = [each for each in WORKER_HOSTS if (consortium.get_bundle(each) / f"workers/{spare_index}").exists()]
        consortium.stop_hosts([number])
        bundle = consortium.get_bundle(number)
        (share_path := bundle / f"workers/{spare_index}/data/{'0' * 32}/labels-0").parent.mkdir()
        share_path.write_bytes(b"share")
        del consortium.host_keys[number]
        status, error_output = reconfigure(consortium)
        assert status == 0 and "copy cluster.toml from its bundle to its host and run `cluster up`" in error_output
        consortium.stop_hosts(consortium.host_keys)
        shutil.copy(consortium.directory / "hosts" / bundle.name / "cluster.toml", bundle)
        consortium.start_hosts([number])
        assert not share_path.exists()
