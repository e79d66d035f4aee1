"""Certificates from signing requests, for a profile or a bundle. A private key never leaves its host."""

import datetime
import itertools
import re
from dataclasses import dataclass
from pathlib import Path

from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.serialization import Encoding

from coded_kmeans.api.config import ClusterConfig, CoordinatorConfig, Credentials, Profile, WorkerConfig, load_config
from coded_kmeans.client.fingerprint_key import get_fingerprint_key_path, load_fingerprint_key
from coded_kmeans.cluster import certificates
from coded_kmeans.cluster.addresses import list_certificate_hosts
from coded_kmeans.cluster.directory import get_client_identity
from coded_kmeans.cluster.etcd import MemberConfig
from coded_kmeans.errors import InvalidInputError
from coded_kmeans.net.interface import Identity
from coded_kmeans.net.peer_certificates import compute_key_revocation_id
from coded_kmeans.net.signatures import read_redirected_file
from coded_kmeans.service.configuration_file import list_active_configs
from coded_kmeans.storage.files import sync_directory, write_file, write_private_file

_REQUEST_PATTERN = re.compile(rb"-----BEGIN CERTIFICATE REQUEST-----.*?-----END CERTIFICATE REQUEST-----", re.DOTALL)


@dataclass(frozen=True)
class Credential:
    """The files of one certificate, which need not exist yet."""

    identity: Identity
    ca_certificate: Path
    certificate: Path
    private_key: Path
    hosts: tuple[str, ...] = ()

    @property
    def pending_key(self) -> Path:
        """A new key stays here until its certificate is installed."""
        return self.private_key.with_name(f"{self.private_key.name}.pending")

    @property
    def requested_key(self) -> Path:
        return self.pending_key if self.pending_key.exists() else self.private_key


def list_credentials(target: Path) -> list[Credential]:
    """Return the credentials of a profile or of a bundle, in the same order for every copy of it."""
    if not target.is_dir():
        profile = load_config(target, Profile)
        return [_create_credential(get_client_identity(profile.certificate.stem), profile)]
    cluster, credentials = load_config(target / "cluster.toml", ClusterConfig), []
    for path in list_active_configs(target / "workers", cluster.retired_workers):
        worker = load_config(path, WorkerConfig)
        address = cluster.worker_addresses[worker.index]
        credentials.append(_create_credential(Identity("worker", str(worker.index)), worker, address))
    for path in list_active_configs(target / "coordinators", cluster.retired_coordinators):
        config = load_config(path, CoordinatorConfig)
        identity = Identity("coordinator", str(config.index))
        credentials.append(_create_credential(identity, config, cluster.coordinator_addresses[config.index]))
        if config.etcd_ca_certificate and config.etcd_certificate and config.etcd_private_key:
            paths = config.etcd_ca_certificate, config.etcd_certificate, config.etcd_private_key
            credentials.append(Credential(identity, *paths))
    for path in sorted(target.glob("metadata/*/config.toml")):
        member = load_config(path, MemberConfig)
        identity = Identity("metadata", str(member.index))
        credentials.append(_create_credential(identity, member, member.endpoints[member.index]))
    return credentials


def create_requests(target: Path, *, is_new_key: bool) -> bytes:
    """Return PEM requests. An installed or pending key is kept unless `is_new_key`, because either may have leaked."""
    requests = []
    for credential in list_credentials(target):
        if is_new_key or not credential.requested_key.exists():
            certificates.write_key(certificates.generate_key(), credential.pending_key, credential.private_key)
        requests.append(
            certificates.create_request(credential.identity, certificates.load_key(credential.requested_key))
        )
    return b"".join(request.public_bytes(Encoding.PEM) for request in requests)


def sign_requests(target: Path, request_path: Path, authority_directory: Path, validity_days: int) -> bytes:
    """Return PEM certificates. Identities and hosts come from the signer's `target`, only keys from the requests.

    The administrator's copy of a bundle loses each key that its host replaces, because it is copied to that host again.
    """
    credentials = list_credentials(target)
    try:
        requests = list(map(x509.load_pem_x509_csr, _REQUEST_PATTERN.findall(read_redirected_file(request_path))))
    except (OSError, ValueError) as error:
        raise InvalidInputError(f"cannot read the requests in {request_path}: {error}") from error
    if not requests:
        raise InvalidInputError(
            f"{request_path} has no signing request; expected the output of `certificate request`, "
            "in ASCII, UTF-8 or UTF-16"
        )
    _check_subjects(request_path, [request.subject for request in requests], target, credentials)
    issued = []
    for credential, request in zip(credentials, requests, strict=True):
        key_path = authority_directory / credential.ca_certificate.with_suffix(".key").name
        authority = certificates.CertificateAuthority.load(credential.ca_certificate, key_path)
        public_key, validity_period = certificates.get_request_key(request), datetime.timedelta(days=validity_days)
        issued.append(authority.sign(credential.identity, public_key, credential.hosts, validity_period))
    if target.is_dir() and (target.resolve().parent.parent / "profiles" / "admin.toml").exists():
        for credential, certificate in zip(credentials, issued, strict=True):
            # With a pending key, the host runs from `target` itself, and `install_certificates` replaces the key.
            if not credential.pending_key.exists() and _is_replaced(credential, certificate):
                discard_key(credential.private_key, credential.certificate)
    return b"".join(certificate.public_bytes(Encoding.PEM) for certificate in issued)


def discard_key(private_key: Path, certificate_path: Path) -> None:
    """Remove both files, and keep a copy of the certificate by which the key can be revoked."""
    _copy_certificate(certificate_path)
    for path in (private_key, certificate_path):
        path.unlink(missing_ok=True)
    sync_directory(private_key.parent)


def install_certificates(target: Path, certificate_path: Path) -> list[Path]:
    """Check every certificate, then replace the files. An interrupted call can be repeated.

    Return the copies of the replaced keys' certificates, by which those keys can be revoked.
    """
    credentials, issued = (
        list_credentials(target),
        certificates.load_certificates(certificate_path, read_redirected_file),
    )
    _check_subjects(certificate_path, [certificate.subject for certificate in issued], target, credentials)
    for credential, certificate in zip(credentials, issued, strict=True):
        if certificate.public_key() != certificates.load_key(credential.requested_key).public_key():
            raise InvalidInputError(f"{certificate_path} has no certificate for the key {credential.requested_key}")
        try:
            certificate.verify_directly_issued_by(certificates.load_certificates(credential.ca_certificate)[0])
        except (ValueError, InvalidSignature):
            raise InvalidInputError(f"{certificate_path} was not issued by {credential.ca_certificate}") from None
    replaced_credentials = itertools.compress(credentials, map(_is_replaced, credentials, issued))
    replaced_paths = [_copy_certificate(each.certificate) for each in replaced_credentials]
    for credential, certificate in zip(credentials, issued, strict=True):
        if credential.pending_key.exists():
            if credential.identity.role == "holder" and credential.private_key.exists():
                fingerprint_key = load_fingerprint_key(credential.private_key)
                key_path = get_fingerprint_key_path(credential.private_key)
                write_private_file(key_path, fingerprint_key, credential.private_key)
            key = credential.pending_key.read_bytes()
            write_private_file(credential.private_key.resolve(), key, template=credential.pending_key)
            credential.pending_key.unlink()
            sync_directory(credential.pending_key.parent)
        write_file(credential.certificate.resolve(), certificate.public_bytes(Encoding.PEM))
    return replaced_paths


def _is_replaced(credential: Credential, certificate: x509.Certificate) -> bool:
    """Return whether the installed certificate has another key than `certificate`."""
    try:
        return certificates.load_certificates(credential.certificate)[0].public_key() != certificate.public_key()
    except InvalidInputError:  # None is installed, or it is damaged.
        return False


def _copy_certificate(certificate_path: Path) -> Path:
    certificate = certificates.load_certificates(certificate_path)[0]
    revocation_id = compute_key_revocation_id(certificate.serial_number)
    path = certificate_path.with_name(f"{certificate_path.name}.replaced-{revocation_id}")
    write_private_file(path, certificate.public_bytes(Encoding.PEM))
    return path


def _create_credential(identity: Identity, profile: Credentials, address: str | None = None) -> Credential:
    hosts = list_certificate_hosts(address) if address else ()
    return Credential(identity, profile.ca_certificate, profile.certificate, profile.private_key, hosts)


def _check_subjects(path: Path, subjects: list[x509.Name], target: Path, credentials: list[Credential]) -> None:
    expected = [certificates.build_subject(*credential.identity) for credential in credentials]
    if subjects != expected:
        actual_names, expected_names = ([each.rfc4514_string() for each in names] for names in (subjects, expected))
        raise InvalidInputError(f"{path} is for {actual_names}, but {target} has {expected_names}")
