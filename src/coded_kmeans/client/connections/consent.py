"""A holder's signed consent to a lower privacy threshold, for its future uploads and its retained results."""

import contextlib
import json
import time
from collections.abc import Collection
from pathlib import Path

import msgspec
from cryptography import x509
from cryptography.exceptions import InvalidSignature

from coded_kmeans.api.config import ClusterConfig, Profile
from coded_kmeans.client.connections.state_files import read_state_files, write_state_file
from coded_kmeans.errors import InvalidInputError
from coded_kmeans.net.interface import Identity
from coded_kmeans.net.peer_certificates import compute_identity_revocation_id, compute_key_revocation_id
from coded_kmeans.net.signatures import create_signature, get_role, is_signature_valid, load_certificates, load_key

SIGNATURE_CONTEXT = b"coded-kmeans consent\n"


class Consent(msgspec.Struct, frozen=True, kw_only=True):
    cluster_id: str
    shape_number: int
    """The consent is for the change that follows this shape, so it cannot be used again after a later increase."""
    privacy_threshold: int
    """The lowest that the holder accepts."""
    certificate: str
    signature: str = ""

    @property
    def signed_content(self) -> bytes:
        return SIGNATURE_CONTEXT + msgspec.json.encode(msgspec.structs.replace(self, signature=""))

    def allows(self, cluster: ClusterConfig, privacy_threshold: int) -> bool:
        """Return whether the shape of `cluster` may be followed by one with `privacy_threshold`."""
        is_current = (self.cluster_id, self.shape_number) == (cluster.cluster_id, cluster.shape_number)
        return is_current and self.privacy_threshold <= privacy_threshold


def _get_consent_path(profile: Profile) -> Path:
    return profile.private_key.with_name(f"{profile.private_key.name}.consent-v1")


def is_holder(profile: Profile) -> bool:
    return get_role(load_certificates(profile.certificate)[0]) == "holder"


def create_consent(profile: Profile, cluster: ClusterConfig, privacy_threshold: int) -> bytes:
    """Save the consent for this holder's own client, and return it for the administrator."""
    if not is_holder(profile):
        raise InvalidInputError(f"{profile.certificate} is not the certificate of a holder; use a holder's profile")
    if privacy_threshold < 1:
        raise InvalidInputError(f"privacy_threshold must be at least 1, got {privacy_threshold}")
    consent = Consent(
        cluster_id=cluster.cluster_id,
        shape_number=cluster.shape_number,
        privacy_threshold=privacy_threshold,
        certificate=profile.certificate.read_text(),
    )
    signature = create_signature(load_key(profile.private_key), consent.signed_content)
    data = msgspec.json.encode(msgspec.structs.replace(consent, signature=signature)) + b"\n"
    write_state_file(_get_consent_path(profile), data)
    return data


def has_own_consent(profile: Profile, cluster: ClusterConfig, later: ClusterConfig) -> bool:
    """Return whether the holder has accepted the T of `later`, under any shape from that of `cluster` to its own."""
    shape_numbers = range(cluster.shape_number, later.shape_number + 1)
    for data in read_state_files(_get_consent_path(profile)):
        with contextlib.suppress(msgspec.DecodeError, UnicodeDecodeError):
            consent = msgspec.json.decode(data, type=Consent)
            if consent.shape_number in shape_numbers and consent.allows(
                later.select_shape(consent.shape_number), later.privacy_threshold
            ):
                return True
    return False


def load_consent(path: Path, ca_certificate: Path, revocation_ids: Collection[str]) -> tuple[str, Consent]:
    """Return the holder's name and its consent. Raise InvalidInputError unless a valid key of a holder signed it."""
    try:
        consent = msgspec.convert(json.loads(path.read_bytes()), Consent)  # Unlike msgspec, json accepts a BOM.
        certificate = x509.load_pem_x509_certificate(consent.certificate.encode())
        certificate.verify_directly_issued_by(load_certificates(ca_certificate)[0])
    except (OSError, ValueError, TypeError, RecursionError, msgspec.DecodeError, InvalidSignature) as error:
        raise InvalidInputError(f"{path} is not a consent of a holder of this cluster: {error}") from None
    if get_role(certificate) != "holder" or not is_signature_valid(
        certificate, consent.signature, consent.signed_content
    ):
        raise InvalidInputError(f"{path} is not signed by a holder")
    if compute_key_revocation_id(certificate.serial_number) in revocation_ids:
        raise InvalidInputError(f"{path} is signed with a revoked key")
    holder = str(certificate.subject.get_attributes_for_oid(x509.OID_COMMON_NAME)[0].value)
    if compute_identity_revocation_id(Identity("holder", holder)) in revocation_ids:
        raise InvalidInputError(
            f"{path} is signed by holder {holder}, which has been removed; omit the file, and delete that holder's jobs"
        )
    start, end = certificate.not_valid_before_utc, certificate.not_valid_after_utc
    if not start.timestamp() <= time.time() <= end.timestamp():
        raise InvalidInputError(
            f"{path} is signed under a certificate that is valid only from {start} to {end}; holder {holder} must "
            "repeat `cluster consent` with a current one"
        )
    return holder, consent
