"""The cluster's certificate authority. A certificate's subject OU is the role and its CN is the name."""

import datetime
import ipaddress
import os
from collections.abc import Sequence
from pathlib import Path
from typing import Self

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from coded_kmeans.errors import InvalidInputError
from coded_kmeans.net.interface import Identity

MAXIMUM_CLOCK_SKEW = datetime.timedelta(days=1)
VALIDITY_PERIOD = datetime.timedelta(days=3650)
MAXIMUM_NAME_BYTES = 64
"""The upper bound of an X.509 common name (RFC 5280, appendix A)."""


class CertificateAuthority:
    """Issues ECDSA P-256 certificates that are valid for both server and client authentication."""

    def __init__(self, certificate: x509.Certificate, private_key: ec.EllipticCurvePrivateKey) -> None:
        self._certificate = certificate
        self._private_key = private_key

    @classmethod
    def create(cls, cluster_id: str) -> Self:
        """Generate a self-signed authority in memory."""
        private_key = ec.generate_private_key(ec.SECP256R1())
        subject = _build_subject("authority", cluster_id)
        builder = _create_builder(subject, subject, private_key.public_key(), is_authority=True)
        return cls(builder.sign(private_key, hashes.SHA256()), private_key)

    @classmethod
    def load(cls, certificate_path: Path, key_path: Path) -> Self:
        """Read the files that `save` wrote."""
        try:
            certificate = x509.load_pem_x509_certificate(certificate_path.read_bytes())
            private_key = serialization.load_pem_private_key(key_path.read_bytes(), password=None)
        except (OSError, TypeError, ValueError) as error:
            raise InvalidInputError(
                f"cannot load the certificate authority from {certificate_path} and {key_path}: {error}"
            ) from error
        if (
            not isinstance(private_key, ec.EllipticCurvePrivateKey)
            or private_key.public_key() != certificate.public_key()
        ):
            raise InvalidInputError(f"{key_path} is not the ECDSA private key of {certificate_path}")
        return cls(certificate, private_key)

    def save(self, certificate_path: Path, key_path: Path) -> None:
        """Write the authority's certificate and private key as PEM. The key has mode 0600."""
        _write_key_pair(self._certificate, self._private_key, certificate_path, key_path)

    def issue(self, identity: Identity, certificate_path: Path, key_path: Path, hosts: Sequence[str] = ()) -> None:
        """Write a new key and certificate for `identity`. `hosts` become subject alternative names, for etcd."""
        private_key = ec.generate_private_key(ec.SECP256R1())
        subject = _build_subject(identity.role, identity.name)
        usages = [ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]
        builder = (
            _create_builder(subject, self._certificate.subject, private_key.public_key(), is_authority=False)
            .add_extension(x509.ExtendedKeyUsage(usages), critical=False)
            .add_extension(
                x509.AuthorityKeyIdentifier.from_issuer_public_key(self._private_key.public_key()), critical=False
            )
        )
        if hosts:
            builder = builder.add_extension(x509.SubjectAlternativeName(map(_parse_host, hosts)), critical=False)
        _write_key_pair(builder.sign(self._private_key, hashes.SHA256()), private_key, certificate_path, key_path)


def _build_subject(role: str, name: str) -> x509.Name:
    if not name.isprintable() or not 1 <= len(name.encode()) <= MAXIMUM_NAME_BYTES:
        raise InvalidInputError(f"{role} name {name!r} must be 1 to {MAXIMUM_NAME_BYTES} bytes of printable UTF-8")
    return x509.Name(
        [x509.NameAttribute(NameOID.ORGANIZATIONAL_UNIT_NAME, role), x509.NameAttribute(NameOID.COMMON_NAME, name)]
    )


def _create_builder(
    subject: x509.Name, issuer: x509.Name, public_key: ec.EllipticCurvePublicKey, *, is_authority: bool
) -> x509.CertificateBuilder:
    now = datetime.datetime.now(datetime.UTC)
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
        .serial_number(x509.random_serial_number())
        .not_valid_before(now - MAXIMUM_CLOCK_SKEW)
        .not_valid_after(now + VALIDITY_PERIOD)
        .add_extension(x509.BasicConstraints(ca=is_authority, path_length=0 if is_authority else None), critical=True)
        .add_extension(key_usage, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(public_key), critical=False)
    )


def _parse_host(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)


def _write_key_pair(
    certificate: x509.Certificate, private_key: ec.EllipticCurvePrivateKey, certificate_path: Path, key_path: Path
) -> None:
    key_pem = private_key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )
    key_path.parent.mkdir(parents=True, exist_ok=True)
    certificate_path.parent.mkdir(parents=True, exist_ok=True)
    # The mode applies only to a new file, so an existing file is removed first.
    key_path.unlink(missing_ok=True)
    with open(os.open(key_path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600), "wb") as key_file:
        key_file.write(key_pem)
    certificate_path.write_bytes(certificate.public_bytes(serialization.Encoding.PEM))
