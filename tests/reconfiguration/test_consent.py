"""Which consents count, and a client's T across replacements of its cluster file."""

import time
from unittest import mock

import pytest

from coded_kmeans import InvalidInputError
from coded_kmeans.client.connections.configurations import ConsentRequiredError
from coded_kmeans.client.connections.consent import create_consent, load_consent
from coded_kmeans.cluster.certificates import VALIDITY_PERIOD, CertificateAuthority
from coded_kmeans.cluster.directory import initialize_cluster
from coded_kmeans.cluster.directory_writer import write_config
from coded_kmeans.net.interface import Identity
from coded_kmeans.net.peer_certificates import compute_identity_revocation_id
from tests.reconfiguration.test_signatures import add_spare, change_threshold, confirm_workers, load_profile


@pytest.fixture
def cluster(tmp_path):
    return initialize_cluster(tmp_path, worker_count=8, privacy_threshold=2, fault_threshold=1, holders=["a", "b"])


def sign_configuration(directory, cluster):
    return CertificateAuthority.load(directory / "ca.crt", directory / "ca.key").sign_configuration(cluster)


def test_consent_of_a_removed_holder_is_refused(cluster, tmp_path):
    (path := tmp_path / "consent").write_bytes(create_consent(load_profile(tmp_path, "a"), cluster, 1))
    own_id, other_id = (compute_identity_revocation_id(Identity("holder", name)) for name in "ab")
    assert load_consent(path, tmp_path / "ca.crt", [other_id])[0] == "a"
    with pytest.raises(InvalidInputError, match="holder a, which has been removed"):
        load_consent(path, tmp_path / "ca.crt", [own_id])


def test_consent_under_an_expired_certificate_is_refused(cluster, tmp_path):
    (path := tmp_path / "consent").write_bytes(create_consent(load_profile(tmp_path, "a"), cluster, 1))
    with (
        mock.patch("time.time", return_value=time.time() + VALIDITY_PERIOD.total_seconds() + 60),
        pytest.raises(InvalidInputError, match="valid only from"),
    ):
        load_consent(path, tmp_path / "ca.crt", ())


@pytest.mark.parametrize("is_reconfigured", [False, True])
@pytest.mark.parametrize("is_consent_late", [False, True])
def test_replaced_cluster_file_lowers_no_threshold_without_consent(cluster, tmp_path, is_reconfigured, is_consent_late):
    cluster = sign_configuration(tmp_path, add_spare(cluster)) if is_reconfigured else cluster
    confirm_workers(tmp_path, cluster, 0)
    lower, profile = sign_configuration(tmp_path, change_threshold(cluster, 1)), load_profile(tmp_path, "a")
    write_config(profile.cluster, lower)
    for served_cluster in (lower, sign_configuration(tmp_path, add_spare(lower)), lower):
        with pytest.raises(ConsentRequiredError, match="from 2 to 1"):
            confirm_workers(tmp_path, served_cluster, lower.shape_number)
    create_consent(profile, lower if is_consent_late else cluster, 1)
    assert confirm_workers(tmp_path, lower, lower.shape_number) == lower


def test_new_holder_needs_no_consent_for_the_threshold_of_its_first_cluster_file(cluster, tmp_path):
    lower = sign_configuration(tmp_path, change_threshold(cluster, 1))
    write_config(load_profile(tmp_path, "b").cluster, lower)
    assert confirm_workers(tmp_path, lower, lower.shape_number, "b") == lower


@pytest.mark.parametrize("is_lowered_first", [False, True])
def test_consent_counts_under_a_shape_between_the_saved_and_the_served_one(cluster, tmp_path, is_lowered_first):
    """`cluster consent` names the shape of a replaced cluster file, and saves none that lacks a consent."""
    confirm_workers(tmp_path, cluster, 0)
    copied = sign_configuration(tmp_path, change_threshold(cluster, 1 if is_lowered_first else 2))
    served, profile = sign_configuration(tmp_path, change_threshold(copied, 1)), load_profile(tmp_path, "a")
    write_config(profile.cluster, copied)
    create_consent(profile, copied, 2)
    with pytest.raises(ConsentRequiredError, match="from 2 to 1"):
        confirm_workers(tmp_path, served, served.shape_number)
    create_consent(profile, copied, 1)
    assert confirm_workers(tmp_path, served, served.shape_number) == served
