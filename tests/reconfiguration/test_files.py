"""The administrator's directory after a change, also if the command is killed at any write."""

import contextlib
import itertools
import shutil
from pathlib import Path
from unittest import mock

import pytest
from cryptography import x509

from coded_kmeans import InvalidInputError, RefusedError
from coded_kmeans.api.config import ClusterConfig, CoordinatorConfig, WorkerConfig, load_config
from coded_kmeans.cluster.configuration_check import check_stored_configurations
from coded_kmeans.cluster.directory import initialize_bundles
from coded_kmeans.cluster.directory_writer import update_config
from coded_kmeans.cluster.enrollment import create_requests, install_certificates, list_credentials, sign_requests
from coded_kmeans.cluster.etcd import MemberConfig
from coded_kmeans.cluster.preflight import _check_credential
from coded_kmeans.cluster.reconfiguration.files import ClusterFiles
from coded_kmeans.cluster.reconfiguration.roster import match_inventory
from coded_kmeans.coordinator.main import run_coordinator
from coded_kmeans.service.configuration_file import mark_retired
from coded_kmeans.service.saved_settings import SETTINGS_SUFFIX, check_saved_settings
from coded_kmeans.storage.objects import ObjectStore
from coded_kmeans.worker.host_resources import count_usable_cores
from coded_kmeans.worker.main import _apply_host_resources, run_worker
from tests.cli.support import CommandRunner
from tests.reconfiguration.support import create_host, parse_inventory

NETWORK = "10.0.0"
CONTROL = {"coordinator": True, "etcd": True}
HOSTS = [create_host(NETWORK, number, **(CONTROL if number < 3 else {})) for number in range(4)]
LATER_HOSTS = [
    HOSTS[0],
    HOSTS[2],
    create_host(NETWORK, 8, operator="operator-3", previous_address=f"{NETWORK}.3"),
    create_host(NETWORK, 9, **CONTROL),
]


def create_directory(path, has_keys=True):
    initialize_bundles(
        path, parse_inventory(HOSTS), privacy_threshold=1, fault_threshold=1, holders=["a"], has_keys=has_keys
    )
    return path


def update_directory(directory, has_keys=None):
    """Run the steps of the command that precede its first wait."""
    files, inventory = ClusterFiles(directory, directory, has_keys), parse_inventory(LATER_HOSTS)
    cluster = load_config(files.profile.cluster, ClusterConfig)
    if (successor := match_inventory(cluster, inventory).cluster) != cluster:
        files.commit_configuration(cluster := files.load_authority().sign_configuration(successor.create_successor()))
    roster = match_inventory(cluster, inventory)
    return [[each.name for each in update(roster)] for update in (files.update_processes, files.update_members)]


def read_settings(directory):
    paths = directory.glob("hosts/*/*/*/config.toml")
    return {path.relative_to(directory): path.read_text() for path in paths}


def test_new_and_moved_hosts_get_bundles_without_keys(tmp_path):
    directory = create_directory(tmp_path, has_keys=False)
    addresses = [f"{NETWORK}.{number}" for number in (0, 1, 2, 8, 9)]
    assert update_directory(directory, has_keys=False) == [addresses[3:], [*addresses[:3], addresses[4]]]
    assert update_directory(directory, has_keys=False) == [[], []]
    assert list(directory.glob("hosts/**/*.key")) == []
    assert sorted(each.name for each in directory.glob("hosts/*")) == addresses
    endpoints = tuple(f"{NETWORK}.{number}:7400" for number in (0, 9, 2))
    bundle = directory / "hosts" / addresses[4]
    assert load_config(bundle / "metadata/1/config.toml", MemberConfig).endpoints == endpoints
    assert load_config(bundle / "coordinators/3/config.toml", CoordinatorConfig).etcd_endpoints == endpoints
    assert [" ".join(each.identity) for each in list_credentials(bundle)] == [
        "worker 4",
        *["coordinator 3"] * 2,
        "metadata 1",
    ]


@pytest.mark.parametrize(
    ("had_keys", "has_keys", "expected_key_count"),
    [(False, None, 0), (True, None, 4), (False, True, 4), (True, False, 0)],
)
def test_new_host_gets_keys_only_if_the_others_did_or_on_request(tmp_path, had_keys, has_keys, expected_key_count):
    update_directory(create_directory(tmp_path, had_keys), has_keys)
    assert len(list(tmp_path.glob(f"hosts/{NETWORK}.9/**/*.key"))) == expected_key_count


def test_repetition_completes_the_directory_after_a_kill_at_any_write(tmp_path):
    initial = create_directory(tmp_path / "initial")
    update_directory(expected := shutil.copytree(initial, tmp_path / "expected"))
    replace_file = Path.replace
    for write_index in itertools.count():
        directory, counter = shutil.copytree(initial, tmp_path / str(write_index)), itertools.count()

        def replace_or_exit(path, target, counter=counter, write_index=write_index):
            if next(counter) == write_index:
                raise SystemExit
            return replace_file(path, target)

        try:
            with mock.patch.object(Path, "replace", replace_or_exit):
                update_directory(directory)
            break
        except SystemExit:
            update_directory(directory)
        assert read_settings(directory) == read_settings(expected)
        for bundle in directory.glob("hosts/*"):
            assert check_stored_configurations(bundle).configuration_number == 1
            for credential in list_credentials(bundle):
                _check_credential(credential)
    assert write_index > 20


def test_unsupported_change_and_second_command_are_refused(tmp_path):
    files = ClusterFiles(create_directory(tmp_path), tmp_path, True)
    cluster = load_config(files.profile.cluster, ClusterConfig)
    inventory = parse_inventory([host | {"etcd": False, "coordinator": index == 0} for index, host in enumerate(HOSTS)])
    with pytest.raises(InvalidInputError, match="between SQLite and etcd"):
        files.check_change(cluster, match_inventory(cluster, inventory))
    with files.lock_directory(), pytest.raises(RefusedError, match="another"), files.lock_directory():
        pass


def test_start_of_a_bundle_without_remaining_processes_reports_its_retirement(tmp_path):
    bundle = create_directory(tmp_path / "cluster") / "hosts" / f"{NETWORK}.3"
    mark_retired(next(bundle.glob("workers/*")))
    assert CommandRunner(tmp_path).run_command("cluster", "up", bundle, "--detach") == f"Cluster {bundle} is retired\n"


def test_change_of_the_members_does_not_list_the_host_of_a_retired_coordinator(tmp_path):
    bundle = create_directory(tmp_path) / "hosts" / f"{NETWORK}.1"
    shutil.rmtree(bundle / "metadata")
    mark_retired(bundle / "coordinators" / "1")
    assert update_directory(tmp_path)[1] == [f"{NETWORK}.{number}" for number in (0, 2, 9)]


def apply_inventory(directory, hosts, **changes):
    """Sign the processes of `hosts` together with `changes`, and update the bundles."""
    files, inventory = ClusterFiles(directory, directory, None), parse_inventory(hosts)
    cluster = load_config(files.profile.cluster, ClusterConfig)
    files.check_change(cluster, roster := match_inventory(cluster, inventory))
    cluster = files.load_authority().sign_configuration(roster.cluster.create_successor(**changes))
    files.commit_configuration(cluster)
    return files.update_processes(match_inventory(cluster, inventory))


@pytest.mark.parametrize("is_move", [False, True])
def test_host_at_a_retired_address_gets_only_its_own_processes(tmp_path, is_move):
    apply_inventory(create_directory(tmp_path), [*HOSTS, create_host(NETWORK, 4)])
    apply_inventory(tmp_path, HOSTS, retired_workers=(4,))
    moved_host = create_host(NETWORK, 4, operator="operator-3", previous_address=f"{NETWORK}.3")
    hosts = [*HOSTS[:3], moved_host] if is_move else [*HOSTS, create_host(NETWORK, 4, operator="other")]
    [bundle] = apply_inventory(tmp_path, hosts)
    [worker_directory] = bundle.glob("workers/*")
    assert (bundle.name, worker_directory.name) == (f"{NETWORK}.4", "3" if is_move else "5")
    assert load_config(worker_directory / "config.toml", WorkerConfig).listen_address == f"{NETWORK}.4:7403"
    assert len(list(tmp_path.glob("retired/*/workers/4/identity.key"))) == 1


def test_move_to_the_address_of_a_process_of_another_role_is_refused(tmp_path):
    apply_inventory(create_directory(tmp_path), [*HOSTS, create_host(NETWORK, 4, workers=0, coordinator=True)])
    moved_host = create_host(NETWORK, 4, operator="operator-3", previous_address=f"{NETWORK}.3")
    with pytest.raises(InvalidInputError, match="would get the processes of"):
        apply_inventory(tmp_path, [*HOSTS[:3], moved_host])


def test_only_the_change_itself_needs_the_key_of_the_etcd_authority(tmp_path):
    files = ClusterFiles(create_directory(tmp_path), tmp_path / "offline", None)
    cluster = load_config(files.profile.cluster, ClusterConfig)
    files.check_change(cluster, roster := match_inventory(cluster, parse_inventory(LATER_HOSTS)))
    with pytest.raises(InvalidInputError, match=r"etcd-ca\.key"):
        files.check_etcd_authority(cluster, roster)


@pytest.mark.parametrize("is_signed_elsewhere", [False, True])
def test_copy_of_a_bundle_keeps_the_replaced_key_of_its_host(tmp_path, is_signed_elsewhere):
    source = create_directory(tmp_path / "cluster") / "hosts" / f"{NETWORK}.0"
    bundle = shutil.copytree(source, tmp_path / "host")
    target = shutil.copytree(source, tmp_path / "offline") if is_signed_elsewhere else source
    (tmp_path / "requests").write_bytes(create_requests(bundle, is_new_key=True))
    (tmp_path / "issued").write_bytes(sign_requests(target, tmp_path / "requests", tmp_path / "cluster", 1))
    replaced_paths = install_certificates(bundle, tmp_path / "issued")
    keys = {path: path.read_bytes() for path in bundle.glob("*/*/*.key")}
    if is_signed_elsewhere:
        revocation_ids = [path.name.rpartition("-")[2] for path in replaced_paths]
        ClusterFiles(tmp_path / "cluster", tmp_path, None).discard_revoked_keys(revocation_ids)
    shutil.copytree(source, bundle, dirs_exist_ok=True)
    assert len(keys) == 4 and {path: path.read_bytes() for path in keys} == keys
    for credential in list_credentials(bundle):
        _check_credential(credential)
    assert len(list(tmp_path.glob("cluster/hosts/*/workers/*/identity.key"))) == 3


def test_retired_worker_has_no_part_of_its_host(tmp_path):
    apply_inventory(create_directory(tmp_path), [*HOSTS[:3], HOSTS[3] | {"workers": 2}])
    apply_inventory(tmp_path, HOSTS, retired_workers=(4,))
    bundle = tmp_path / "hosts" / f"{NETWORK}.3"
    cluster = load_config(bundle / "cluster.toml", ClusterConfig)
    assert _apply_host_resources(bundle / "workers/3/config.toml", cluster)[1] == count_usable_cores()
    assert [each.identity.name for each in list_credentials(bundle)] == ["3"]


@pytest.mark.parametrize("process", ["workers/3", "coordinators/0"])
def test_start_is_refused_if_a_copy_of_the_bundle_has_undone_an_edit(tmp_path, process):
    [source] = create_directory(tmp_path / "cluster").glob(f"hosts/*/{process}/config.toml")
    if process == "coordinators/0":
        update_config(source, retention_seconds=60)
    path = shutil.copytree(source.parents[2], tmp_path / "host") / process / "config.toml"
    (tmp_path / "volume/job").mkdir(parents=True)
    (tmp_path / "volume/job/labels").touch()
    is_worker, cluster = process == "workers/3", load_config(source.parents[2] / "cluster.toml", ClusterConfig)
    update_config(path, **{"data_directory": str(tmp_path / "volume")} if is_worker else {"retention_seconds": 61})
    check_saved_settings(path, load_config(path, WorkerConfig if is_worker else CoordinatorConfig), cluster)
    shutil.copytree(source.parents[2], tmp_path / "host", dirs_exist_ok=True)
    with (
        mock.patch(f"coded_kmeans.{'worker' if is_worker else 'coordinator'}.main.run_service") as run_service,
        mock.patch("coded_kmeans.worker.main.retain_heap"),
        mock.patch("coded_kmeans.worker.main.set_core_count"),
    ):
        with pytest.raises(InvalidInputError, match="still has shares" if is_worker else "retention_seconds is 60"):
            (run_worker if is_worker else run_coordinator)(path)
        path.with_suffix(SETTINGS_SUFFIX).unlink()
        (run_worker if is_worker else run_coordinator)(path)
    run_service.assert_called_once()


@pytest.mark.parametrize("fault", ["is not mounted", "cannot be listed"])
def test_start_is_refused_if_the_previous_data_directory_cannot_show_its_shares(tmp_path, fault):
    [path] = create_directory(tmp_path / "cluster").glob("hosts/*/workers/3/config.toml")
    cluster, default_config = (
        load_config(path.parents[2] / "cluster.toml", ClusterConfig),
        load_config(path, WorkerConfig),
    )
    (mount_point := tmp_path / "volume").mkdir()
    update_config(path, data_directory=str(mount_point / "data"))
    check_saved_settings(path, edited_config := load_config(path, WorkerConfig), cluster)
    if fault == "is not mounted":
        (fault_path := path.with_name("worker-3.mount-point")).write_text(str(mount_point))
    else:
        (fault_path := mount_point / "data").write_text("This file cannot be opened as a directory.")
    for _ in range(2):
        with pytest.raises(InvalidInputError, match=fault):
            check_saved_settings(path, default_config, cluster)
    check_saved_settings(path, edited_config, cluster)
    fault_path.unlink()
    check_saved_settings(path, default_config, cluster)


def test_erased_data_directory_accepts_no_late_write(tmp_path):
    with contextlib.closing(ObjectStore(tmp_path, "worker 0")) as objects:
        objects.write("job/labels", b"share")
        objects.erase_objects()
        with pytest.raises(OSError, match="erased"):
            objects.write("job/centers", b"share")
        assert objects.list_names() == []


def test_retired_coordinator_gets_no_certificate(tmp_path):
    bundle = create_directory(tmp_path / "cluster") / "hosts" / f"{NETWORK}.1"
    (tmp_path / "requests").write_bytes(create_requests(bundle, is_new_key=False))
    apply_inventory(
        tmp_path / "cluster", [HOSTS[0], HOSTS[1] | {"coordinator": False}, *HOSTS[2:]], retired_coordinators=(1,)
    )
    with pytest.raises(InvalidInputError, match="is for"):
        sign_requests(bundle, tmp_path / "requests", tmp_path / "cluster", 1)


def test_bundles_of_changed_etcd_members_have_the_revoked_certificates(tmp_path):
    files = ClusterFiles(create_directory(tmp_path), tmp_path, None)
    roster = match_inventory(load_config(files.profile.cluster, ClusterConfig), parse_inventory(LATER_HOSTS))
    files.update_members(roster, ["1" * 32, serial_id := "2" * 24 + "0" * 16])
    lists = [x509.load_der_x509_crl(path.read_bytes()) for path in tmp_path.glob("hosts/*/metadata/*/revoked.crl")]
    assert [[entry.serial_number for entry in each] for each in lists] == [[int(serial_id, 16)]] * 3
