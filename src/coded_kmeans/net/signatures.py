"""ECDSA signatures of documents, under the keys of certificates."""

import codecs
from collections.abc import Callable
from pathlib import Path

from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from coded_kmeans.errors import InvalidInputError


def load_key(path: Path) -> ec.EllipticCurvePrivateKey:
    try:
        private_key = serialization.load_pem_private_key(path.read_bytes(), password=None)
    except (OSError, TypeError, ValueError) as error:
        raise InvalidInputError(f"cannot load a private key from {path}: {error}") from error
    if not isinstance(private_key, ec.EllipticCurvePrivateKey):
        raise InvalidInputError(f"{path} is not an ECDSA private key")
    return private_key


def read_redirected_file(path: Path) -> bytes:
    """Return the saved output of a command in UTF-8. Windows PowerShell saves it in UTF-16."""
    data = path.read_bytes()
    return data.decode("utf-16").encode() if data.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE)) else data


def load_certificates(path: Path, read_file: Callable[[Path], bytes] = Path.read_bytes) -> list[x509.Certificate]:
    try:
        return x509.load_pem_x509_certificates(read_file(path))
    except (OSError, ValueError) as error:
        raise InvalidInputError(f"cannot load certificates from {path}: {error}") from error


def get_role(certificate: x509.Certificate) -> str:
    return "".join(
        str(each.value) for each in certificate.subject.get_attributes_for_oid(x509.OID_ORGANIZATIONAL_UNIT_NAME)
    )


def create_signature(private_key: ec.EllipticCurvePrivateKey, content: bytes) -> str:
    """Return it in hexadecimal."""
    return private_key.sign(content, ec.ECDSA(hashes.SHA256())).hex()


def is_signature_valid(certificate: x509.Certificate, signature: str, content: bytes) -> bool:
    if not isinstance(public_key := certificate.public_key(), ec.EllipticCurvePublicKey):
        return False
    try:
        public_key.verify(bytes.fromhex(signature), content, ec.ECDSA(hashes.SHA256()))
    except (InvalidSignature, ValueError):
        return False
    return True
