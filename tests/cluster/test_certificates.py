import datetime
import ipaddress
import stat

import pytest
from cryptography import x509
from cryptography.x509.verification import PolicyBuilder, Store, VerificationError

from coded_kmeans.cluster.certificates import CertificateAuthority
from coded_kmeans.errors import InvalidInputError
from coded_kmeans.net.interface import Identity


def load_certificate(path):
    return x509.load_pem_x509_certificate(path.read_bytes())


@pytest.fixture
def authority(tmp_path):
    CertificateAuthority.create("test").save(tmp_path / "ca.pem", tmp_path / "ca.key")
    return CertificateAuthority.load(tmp_path / "ca.pem", tmp_path / "ca.key")


def test_certificate_verifies_as_client_and_server_despite_clock_skew(authority, tmp_path):
    authority.issue(Identity("metadata", "0"), tmp_path / "0.pem", tmp_path / "0.key", ["etcd.example", "127.0.0.1"])
    certificate = load_certificate(tmp_path / "0.pem")
    skewed_time = datetime.datetime.now(datetime.UTC) - datetime.timedelta(hours=23)
    policy = PolicyBuilder().store(Store([load_certificate(tmp_path / "ca.pem")])).time(skewed_time)
    policy.build_client_verifier().verify(certificate, [])
    for host in (x509.DNSName("etcd.example"), x509.IPAddress(ipaddress.ip_address("127.0.0.1"))):
        policy.build_server_verifier(host).verify(certificate, [])
    with pytest.raises(VerificationError):
        policy.build_server_verifier(x509.DNSName("other.example")).verify(certificate, [])
    assert not certificate.extensions.get_extension_for_class(x509.BasicConstraints).value.ca


def test_name_is_stored_as_text(authority, tmp_path):
    authority.issue(Identity("holder", "é,OU=admin"), tmp_path / "a.pem", tmp_path / "a.key")
    subject = load_certificate(tmp_path / "a.pem").subject
    assert [(entry.rfc4514_attribute_name, entry.value) for entry in subject] == [
        ("OU", "holder"),
        ("CN", "é,OU=admin"),
    ]


def test_keys_have_mode_0600_even_when_overwritten(authority, tmp_path):
    (tmp_path / "a.key").touch(0o644)
    authority.issue(Identity("holder", "a"), tmp_path / "a.pem", tmp_path / "a.key")
    assert [stat.S_IMODE(path.stat().st_mode) for path in tmp_path.glob("*.key")] == [0o600, 0o600]


@pytest.mark.parametrize("name", ["", "x" * 65, "é" * 33, "a\0b"])
def test_invalid_name_is_rejected(authority, tmp_path, name):
    with pytest.raises(InvalidInputError, match="1 to 64 bytes"):
        authority.issue(Identity("holder", name), tmp_path / "a.pem", tmp_path / "a.key")


@pytest.mark.parametrize("key_name", ["a.key", "missing.key", "a.pem"])
def test_load_rejects_a_wrong_key(authority, tmp_path, key_name):
    authority.issue(Identity("holder", "a"), tmp_path / "a.pem", tmp_path / "a.key")
    with pytest.raises(InvalidInputError, match=key_name):
        CertificateAuthority.load(tmp_path / "ca.pem", tmp_path / key_name)
