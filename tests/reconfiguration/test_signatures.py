"""Only the CA's signature changes a configuration, and only a holder's own lowers its T."""

import asyncio
from unittest import mock

import pytest
from msgspec.structs import replace

from coded_kmeans import InvalidInputError, RefusedError, UnavailableError
from coded_kmeans.api.cluster_requests import ClusterStatus, GetClusterStatus
from coded_kmeans.api.config import Profile, load_config
from coded_kmeans.api.configuration import Configuration, ConfigurationError
from coded_kmeans.api.reconfiguration_requests import ConfigurationCopy
from coded_kmeans.api.signed_configuration import encode_configuration
from coded_kmeans.client.connections.configurations import ConsentRequiredError, ProfileConfigurations
from coded_kmeans.client.connections.consent import create_consent, load_consent
from coded_kmeans.client.connections.session import CONFIRMED_SETTINGS, open_session
from coded_kmeans.cluster.certificates import CertificateAuthority, load_certificates
from coded_kmeans.cluster.directory import initialize_cluster
from coded_kmeans.cluster.directory_writer import write_config
from coded_kmeans.errors import ShapeReplacedError
from coded_kmeans.net.interface import Identity
from coded_kmeans.net.peer_certificates import compute_key_revocation_id
from coded_kmeans.service.configuration_guard import ConfigurationGuard
from coded_kmeans.service.current_configuration import CurrentConfiguration
from tests.support.configuration import edit_config, load_worker_files


@pytest.fixture
def cluster(tmp_path):
    return initialize_cluster(tmp_path, worker_count=8, privacy_threshold=2, fault_threshold=1, holders=["a", "b"])


@pytest.fixture
def sign(cluster, tmp_path):
    return CertificateAuthority.load(tmp_path / "ca.crt", tmp_path / "ca.key").sign_configuration


def add_spare(cluster):
    addresses = *cluster.worker_addresses, "localhost:1"
    return cluster.create_successor(worker_addresses=addresses, added_worker_count=cluster.added_worker_count + 1)


def change_threshold(cluster, privacy_threshold):
    return cluster.add_target(privacy_threshold, 1, cluster.shape.groups).apply_target()


def load_profile(directory, name):
    return load_config(directory / f"profiles/{name}.toml", Profile)


def confirm_workers(directory, served_cluster, shape_number, name="a"):
    """Return the session's configuration after its check for a share, against a coordinator with `served_cluster`."""

    async def answer_request(request, *_, **__):
        if isinstance(request, GetClusterStatus):
            settings = {name: getattr(served_cluster, name) for name in (*CONFIRMED_SETTINGS, "configuration_number")}
            return ClusterStatus(served_cluster.shape.groups, (), (), (), **settings)
        return ConfigurationCopy(Configuration.create(served_cluster), encode_configuration(served_cluster), True)

    async def run_session():
        session = open_session(load_profile(directory, name), 1.0)
        with mock.patch.object(session.coordinator_pool, "call", answer_request):
            await session.confirm_workers(served_cluster.shape.groups[0], shape_number)
        return session.cluster

    return asyncio.run(run_session())


def test_client_follows_a_signed_change_and_keeps_it(cluster, sign, tmp_path):
    later = sign(change_threshold(add_spare(cluster), 3))
    assert confirm_workers(tmp_path, later, later.shape_number) == later
    configurations = ProfileConfigurations(load_profile(tmp_path, "a"))
    assert configurations.load_latest() == later
    earlier = encode_configuration(sign(add_spare(cluster)))
    assert configurations.follow_if_later(later, earlier, "a coordinator") is later


def test_shares_of_a_replaced_shape_are_not_sent(cluster, sign, tmp_path):
    with pytest.raises(ShapeReplacedError):
        confirm_workers(tmp_path, sign(change_threshold(cluster, 3)), shape_number=0)


def test_coordinator_cannot_forge_a_configuration(cluster, sign, tmp_path):
    signed, other_authority = sign(cluster.create_successor()), CertificateAuthority.create(cluster.cluster_id)
    for forged in (
        cluster.create_successor(),
        other_authority.sign_configuration(cluster.create_successor()),
        replace(signed, privacy_threshold=1),
        replace(signed, worker_addresses=signed.worker_addresses[::-1]),
        replace(signed, worker_operators=tuple("abcdefgh")),
        replace(signed, configuration_number=9),
        replace(signed, signature="not hexadecimal"),
    ):
        with pytest.raises(ConfigurationError, match="is not signed by"):
            confirm_workers(tmp_path, forged, 0)
    assert ProfileConfigurations(load_profile(tmp_path, "a")).load_latest() == cluster
    assert confirm_workers(tmp_path, signed, 0) == signed


def test_lower_threshold_needs_the_consent_of_this_holder_for_this_change(cluster, sign, tmp_path):
    lower = sign(change_threshold(cluster, 1))
    create_consent(load_profile(tmp_path, "b"), cluster, 1)
    create_consent(load_profile(tmp_path, "a"), cluster, 2)
    with pytest.raises(ConsentRequiredError, match="lowers privacy_threshold from 2 to 1"):
        confirm_workers(tmp_path, lower, lower.shape_number)
    for name in ("b", "admin"):
        assert confirm_workers(tmp_path, lower, lower.shape_number, name) == lower
    higher = sign(change_threshold(lower, 2))
    confirm_workers(tmp_path, higher, higher.shape_number, "b")
    with pytest.raises(ConsentRequiredError):
        confirm_workers(tmp_path, again := sign(change_threshold(higher, 1)), again.shape_number, "b")


def test_administrator_accepts_only_a_consent_that_a_valid_key_of_a_holder_signed(cluster, tmp_path):
    path, profile = tmp_path / "consent", load_profile(tmp_path, "a")
    path.write_bytes(data := create_consent(profile, cluster, 2))
    holder, consent = load_consent(path, tmp_path / "ca.crt", ())
    assert (holder, consent.allows(cluster, 2), consent.allows(cluster, 1)) == ("a", True, False)
    for encoding in ("utf-8-sig", "utf-16"):
        path.write_text(data.decode(), encoding, newline="\r\n")
        assert load_consent(path, tmp_path / "ca.crt", ()) == (holder, consent)
    with pytest.raises(InvalidInputError, match="revoked key"):
        revocation_id = compute_key_revocation_id(load_certificates(profile.certificate)[0].serial_number)
        load_consent(path, tmp_path / "ca.crt", [revocation_id])
    for content in (data.replace(b'"privacy_threshold":2', b'"privacy_threshold":1'), b"{}", b"\xff"):
        path.write_bytes(content)
        with pytest.raises(InvalidInputError, match=r"not signed by a holder|not a consent"):
            load_consent(path, tmp_path / "ca.crt", ())
    with pytest.raises(InvalidInputError, match="not the certificate of a holder"):
        create_consent(load_profile(tmp_path, "admin"), cluster, 1)


@pytest.mark.parametrize("kept_path", ["workers/0/config.stored", "workers/0/data/config.stored"])
def test_process_restarts_with_the_configuration_that_it_adopted(cluster, sign, tmp_path, kept_path):
    later = sign(change_threshold(cluster, 3))
    assert load_worker_files(tmp_path).store_configuration(later)
    for path in set(tmp_path.glob("workers/0/**/config.stored")) - {tmp_path / kept_path}:
        path.unlink()
    assert load_worker_files(tmp_path).cluster == later
    with edit_config(tmp_path / "cluster.toml", group_size=7), pytest.raises(ConfigurationError, match="group_size"):
        load_worker_files(tmp_path)


def test_edited_group_of_a_reconfigured_cluster_is_refused_without_any_stored_copy(cluster, sign, tmp_path):
    """An added member would get the secrets' points from a repair."""
    later = sign(add_spare(cluster))
    (tmp_path / "workers/0/config.stored").unlink()
    write_config(tmp_path / "cluster.toml", later)
    assert load_worker_files(tmp_path).is_stored
    with edit_config(tmp_path / "cluster.toml", group_size=9), pytest.raises(ConfigurationError, match="not signed"):
        load_worker_files(tmp_path)


def create_guard(directory, cluster, identity, is_stored=True):
    current = CurrentConfiguration(cluster, directory / "ca.crt")
    return current, ConfigurationGuard(
        identity, Configuration.create(cluster), "file", is_stored, None, current=current
    )


def test_peer_that_missed_changes_is_refused_until_its_next_handshake(cluster, sign, tmp_path):
    later, coordinator, worker = (
        sign(change_threshold(cluster, 3)),
        Identity("coordinator", "0"),
        Identity("worker", "0"),
    )
    (_, coordinator_guard), (current, guard) = (
        create_guard(tmp_path, later, coordinator),
        create_guard(tmp_path, cluster, worker, False),
    )
    greetings = coordinator_guard.create_greeting(worker), guard.create_greeting(coordinator)
    for receiver, sender, greeting in zip((guard, coordinator_guard), (coordinator, worker), greetings, strict=True):
        with pytest.raises(UnavailableError, match="has configuration"):
            receiver.check_greeting(sender, greeting)
    guard.check_greeting(coordinator, coordinator_guard.create_greeting(worker))
    coordinator_guard.check_greeting(worker, guard.create_greeting(coordinator))
    assert current.cluster == later
    assert coordinator_guard.create_greeting(worker) == greetings[0]


def test_signed_configuration_does_not_prove_an_edited_one(cluster, sign, tmp_path):
    edited, worker = replace(cluster, group_size=7), Identity("worker", "0")
    current, guard = create_guard(tmp_path, edited, worker, is_stored=False)
    _, peer_guard = create_guard(tmp_path, sign(cluster.create_successor()), peer := Identity("coordinator", "0"))
    with pytest.raises(UnavailableError):
        peer_guard.check_greeting(worker, guard.create_greeting(peer))
    with pytest.raises(RefusedError, match="group_size is 8 in that of coordinator 0 but 7"):
        guard.check_greeting(peer, peer_guard.create_greeting(worker))
    assert (current.cluster, current.is_proven()) == (edited, False)


def test_client_refuses_an_edit_of_a_signed_cluster_file(cluster, sign, tmp_path):
    write_config(tmp_path / "cluster.toml", signed := sign(add_spare(cluster)))
    configurations = ProfileConfigurations(load_profile(tmp_path, "admin"))
    assert configurations.load_latest() == signed
    with (
        edit_config(tmp_path / "cluster.toml", coordinator_addresses=["localhost:2"]),
        pytest.raises(ConfigurationError, match=r"configuration 1 in .* is not signed"),
    ):
        configurations.load_latest()


def test_profile_whose_site_is_retired_uses_the_public_addresses(cluster, tmp_path):
    assert replace(load_profile(tmp_path, "a"), site="retired").create_routes(cluster.create_successor()) == {}
