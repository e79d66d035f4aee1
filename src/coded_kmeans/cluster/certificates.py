"""The cluster's certificate authority. A certificate's subject OU is the role and its CN is the name."""

import datetime
import ipaddress
import secrets
from collections.abc import Sequence
from pathlib import Path
from typing import Self

import msgspec
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from coded_kmeans.api.config import ClusterConfig
from coded_kmeans.api.signed_configuration import create_signed_content
from coded_kmeans.errors import InvalidInputError
from coded_kmeans.net.interface import Identity
from coded_kmeans.net.peer_certificates import SERIAL_RANDOM_BITS
from coded_kmeans.net.signatures import create_signature
from coded_kmeans.net.signatures import load_certificates as load_certificates
from coded_kmeans.net.signatures import load_key as load_key
from coded_kmeans.storage.files import create_directory, write_file, write_private_file

MAXIMUM_CLOCK_SKEW = datetime.timedelta(days=1)
VALIDITY_PERIOD = datetime.timedelta(days=3650)
MAXIMUM_NAME_BYTES = 64
"""The upper bound of an X.509 common name (RFC 5280, appendix A)."""
SERIAL_DIGEST_BYTES = 11
ETCD_AUTHORITY_SUFFIX = "-etcd"
"""Follows the cluster id in the name of etcd's CA."""


class CertificateAuthority:
    """Issues ECDSA P-256 certificates that are valid for both server and client authentication."""

    def __init__(self, certificate: x509.Certificate, private_key: ec.EllipticCurvePrivateKey) -> None:
        self._certificate = certificate
        self._private_key = private_key

    @classmethod
    def create(cls, cluster_id: str) -> Self:
        """Generate a self-signed authority in memory."""
        private_key = generate_key()
        subject = build_subject("authority", cluster_id)
        builder = _create_builder(subject, subject, private_key.public_key(), VALIDITY_PERIOD, is_authority=True)
        return cls(builder.sign(private_key, hashes.SHA256()), private_key)

    @classmethod
    def load(cls, certificate_path: Path, key_path: Path) -> Self:
        """Read the files that `save` wrote."""
        certificate, private_key = load_certificates(certificate_path)[0], load_key(key_path)
        if private_key.public_key() != certificate.public_key():
            raise InvalidInputError(f"{key_path} is not the ECDSA private key of {certificate_path}")
        return cls(certificate, private_key)

    def save(self, certificate_path: Path, key_path: Path) -> None:
        """Write the authority's certificate and private key as PEM. The key has mode 0600."""
        _write_key_pair(self._certificate, self._private_key, certificate_path, key_path)

    def sign_configuration(self, cluster: ClusterConfig) -> ClusterConfig:
        signature = create_signature(self._private_key, create_signed_content(cluster))
        return msgspec.structs.replace(cluster, signature=signature)

    def issue(self, identity: Identity, certificate_path: Path, key_path: Path, hosts: Sequence[str] = ()) -> None:
        """Write a new key and certificate for `identity`. `hosts` become subject alternative names, for etcd."""
        private_key = generate_key()
        certificate = self.sign(identity, private_key.public_key(), hosts, VALIDITY_PERIOD)
        _write_key_pair(certificate, private_key, certificate_path, key_path)

    def sign(
        self,
        identity: Identity,
        public_key: ec.EllipticCurvePublicKey,
        hosts: Sequence[str],
        validity_period: datetime.timedelta,
    ) -> x509.Certificate:
        subject = build_subject(identity.role, identity.name)
        usages = [ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]
        builder = (
            _create_builder(subject, self._certificate.subject, public_key, validity_period, is_authority=False)
            .add_extension(x509.ExtendedKeyUsage(usages), critical=False)
            .add_extension(
                x509.AuthorityKeyIdentifier.from_issuer_public_key(self._private_key.public_key()), critical=False
            )
        )
        if hosts:
            builder = builder.add_extension(x509.SubjectAlternativeName(map(_parse_host, hosts)), critical=False)
        return builder.sign(self._private_key, hashes.SHA256())


def generate_key() -> ec.EllipticCurvePrivateKey:
    return ec.generate_private_key(ec.SECP256R1())


def create_request(identity: Identity, private_key: ec.EllipticCurvePrivateKey) -> x509.CertificateSigningRequest:
    builder = x509.CertificateSigningRequestBuilder().subject_name(build_subject(*identity))
    return builder.sign(private_key, hashes.SHA256())


def get_request_key(request: x509.CertificateSigningRequest) -> ec.EllipticCurvePublicKey:
    key = request.public_key()
    if (
        not isinstance(key, ec.EllipticCurvePublicKey)
        or key.curve.name != "secp256r1"
        or not request.is_signature_valid
    ):
        raise InvalidInputError(f"the request of {request.subject.rfc4514_string()} has no valid P-256 signature")
    return key


def build_subject(role: str, name: str) -> x509.Name:
    if not name.isprintable() or not 1 <= len(name.encode()) <= MAXIMUM_NAME_BYTES:
        raise InvalidInputError(f"{role} name {name!r} must be 1 to {MAXIMUM_NAME_BYTES} bytes of printable UTF-8")
    return x509.Name(
        [x509.NameAttribute(NameOID.ORGANIZATIONAL_UNIT_NAME, role), x509.NameAttribute(NameOID.COMMON_NAME, name)]
    )


def _create_builder(
    subject: x509.Name,
    issuer: x509.Name,
    public_key: ec.EllipticCurvePublicKey,
    validity_period: datetime.timedelta,
    *,
    is_authority: bool,
) -> x509.CertificateBuilder:
    now = datetime.datetime.now(datetime.UTC)
    key_identifier = x509.SubjectKeyIdentifier.from_public_key(public_key)
    key_digest = int.from_bytes(key_identifier.digest[:SERIAL_DIGEST_BYTES])
    # etcd revokes by serial number, so all certificates for one of its keys have the same.
    is_etcd = str(issuer.get_attributes_for_oid(x509.NameOID.COMMON_NAME)[0].value).endswith(ETCD_AUTHORITY_SUFFIX)
    serial_suffix = 0 if is_etcd else secrets.randbits(SERIAL_RANDOM_BITS)
    key_usage = x509.KeyUsage(
        digital_signature=True,
        key_cert_sign=is_authority,
        crl_sign=is_authority,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        encipher_only=False,
        decipher_only=False,
    )
    return (
        x509.CertificateBuilder()
        .subject_name(subject)
        .issuer_name(issuer)
        .public_key(public_key)
        .serial_number(key_digest << SERIAL_RANDOM_BITS | serial_suffix)
        .not_valid_before(now - MAXIMUM_CLOCK_SKEW)
        .not_valid_after(now + validity_period)
        .add_extension(x509.BasicConstraints(ca=is_authority, path_length=0 if is_authority else None), critical=True)
        .add_extension(key_usage, critical=True)
        .add_extension(key_identifier, critical=False)
    )


def _parse_host(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)


def _write_key_pair(
    certificate: x509.Certificate, private_key: ec.EllipticCurvePrivateKey, certificate_path: Path, key_path: Path
) -> None:
    write_key(private_key, key_path)
    create_directory(certificate_path.parent)
    write_file(certificate_path, certificate.public_bytes(serialization.Encoding.PEM))


def write_key(private_key: ec.EllipticCurvePrivateKey, path: Path, template: Path | None = None) -> None:
    encoding, key_format = serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8
    create_directory(path.parent)
    write_private_file(path, private_key.private_bytes(encoding, key_format, serialization.NoEncryption()), template)
