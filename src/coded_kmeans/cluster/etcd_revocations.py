"""Gives an etcd member the revoked certificates of etcd's CA, as a certificate revocation list (CRL).

etcd reads that file for each accepted connection. It compares only serial numbers, and verifies no signature.
"""

from base64 import b64decode, b64encode
from collections.abc import Iterable
from datetime import UTC, datetime

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization

from coded_kmeans.cluster.certificates import ETCD_AUTHORITY_SUFFIX, VALIDITY_PERIOD, build_subject, generate_key
from coded_kmeans.cluster.etcd import MemberConfig, post_request
from coded_kmeans.coordinator.state.catalog import REVOCATION_PREFIX
from coded_kmeans.metadata.keys import get_key_range
from coded_kmeans.net.peer_certificates import SERIAL_RANDOM_BITS
from coded_kmeans.storage.files import write_file

_ID_LENGTH = 40


def is_etcd_certificate(certificate: x509.Certificate, cluster_authority: x509.Name) -> bool:
    """Return whether etcd's CA of the cluster with the CA `cluster_authority` is the issuer, and not the subject."""
    [cluster_id] = cluster_authority.get_attributes_for_oid(x509.NameOID.COMMON_NAME)
    return (
        certificate.issuer
        == build_subject("authority", str(cluster_id.value) + ETCD_AUTHORITY_SUFFIX)
        != certificate.subject
    )


def format_etcd_revocation_id(certificate: x509.Certificate) -> str:
    """The whole serial number. The ids of the cluster's own keys and identities have 32 digits."""
    return f"{certificate.serial_number:0{_ID_LENGTH}x}"


def fetch_revocation_ids(member: MemberConfig, endpoint: str) -> list[str]:
    start, end = (b64encode(each).decode() for each in get_key_range(REVOCATION_PREFIX, "", ""))
    response = post_request(member, endpoint, "kv/range", {"key": start, "range_end": end})
    return [b64decode(each["key"]).decode().removeprefix(REVOCATION_PREFIX) for each in response.get("kvs", ())]


def update_revocation_list(member: MemberConfig, revocation_ids: Iterable[str]) -> bool:
    """Add the certificates among `revocation_ids` to the CRL of `member`. Return whether any was new."""
    path, serial_numbers = (
        member.revocation_list_path,
        {int(each, 16) for each in revocation_ids if len(each) == _ID_LENGTH},
    )
    serial_numbers |= {each >> SERIAL_RANDOM_BITS << SERIAL_RANDOM_BITS for each in serial_numbers}  # Their renewals.
    listed = {each.serial_number for each in x509.load_der_x509_crl(path.read_bytes())} if path.exists() else set()
    if serial_numbers <= listed:
        return False
    now = datetime.now(UTC)
    entries = [x509.RevokedCertificateBuilder(each, now).build() for each in sorted(serial_numbers | listed)]
    issuer = build_subject("metadata", str(member.index))
    builder = x509.CertificateRevocationListBuilder(issuer, now, now + VALIDITY_PERIOD, [], entries)
    write_file(path, builder.sign(generate_key(), hashes.SHA256()).public_bytes(serialization.Encoding.DER))
    return True
