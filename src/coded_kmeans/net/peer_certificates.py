"""The certificates that peers have presented, and the revocations that apply to them.

A revocation id names a key, with every certificate that was issued for it, or an identity, with every key.
"""

import asyncio
import hashlib
import ssl
import weakref
from collections.abc import Iterable
from typing import Any, NamedTuple, Protocol, Self, get_args

from coded_kmeans.errors import PermissionDeniedError
from coded_kmeans.net.identity import Identity, Role

SERIAL_RANDOM_BITS = 64
"""A serial number is a digest of the public key, followed by this many random bits."""


def compute_key_revocation_id(serial_number: int) -> str:
    return f"{serial_number >> SERIAL_RANDOM_BITS:032x}"


def compute_identity_revocation_id(identity: Identity) -> str:
    return hashlib.sha256(f"{identity.role}/{identity.name}".encode()).hexdigest()[:32]


class PeerCertificate(NamedTuple):
    identity: Identity
    revocation_ids: tuple[str, str]
    expires_at: float

    @classmethod
    def parse(cls, certificate: Any, address: str) -> Self:
        """`certificate` is the result of `getpeercert`."""
        subject = {key: value for attributes in certificate["subject"] for key, value in attributes}
        role, name = subject.get("organizationalUnitName"), subject.get("commonName")
        if role is None or role not in get_args(Role) or not name:
            raise PermissionDeniedError(f"the certificate of {address} has no valid identity: OU={role!r}, CN={name!r}")
        identity, serial_number = Identity(role, name), int(certificate["serialNumber"], 16)
        revocation_ids = compute_key_revocation_id(serial_number), compute_identity_revocation_id(identity)
        return cls(identity, revocation_ids, ssl.cert_time_to_seconds(certificate["notAfter"]))


class Closable(Protocol):
    def close(self) -> None: ...


class PeerCertificates:
    def __init__(self) -> None:
        self._revocation_ids: set[str] = set()
        self.revocations_loaded = asyncio.Event()
        """Cleared while the process has not read the revocations that were confirmed before its start."""
        self.revocations_loaded.set()
        self._certificates: weakref.WeakKeyDictionary[Closable, PeerCertificate] = weakref.WeakKeyDictionary()
        self._latest: dict[Identity, PeerCertificate] = {}

    def add_connection(self, connection: Closable, certificate: PeerCertificate) -> None:
        self._certificates[connection] = self._latest[certificate.identity] = certificate

    def add_revocations(self, revocation_ids: Iterable[str]) -> None:
        """Close and from now on refuse the inbound and outbound connections that `revocation_ids` apply to.

        Their queued frames are dropped. A revocation is never removed. Call this on the event loop's thread.
        """
        if new_ids := set(revocation_ids) - self._revocation_ids:
            self._revocation_ids |= new_ids
            for connection, certificate in list(self._certificates.items()):
                if self.is_revoked(certificate):
                    connection.close()

    def list_revocation_ids(self) -> list[str]:
        return sorted(self._revocation_ids)

    def is_revoked(self, certificate: PeerCertificate) -> bool:
        return not self._revocation_ids.isdisjoint(certificate.revocation_ids)

    def check_connection(self, connection: Closable) -> None:
        if (certificate := self._certificates.get(connection)) and self.is_revoked(certificate):
            role, name = certificate.identity
            raise PermissionDeniedError(f"the certificate of {role} {name!r} is revoked")

    def get_revocation_ids(self, role: Role) -> set[str]:
        """Return the ids that would revoke the certificate which a peer of `role` presented last."""
        return {each for peer, latest in self._latest.items() if peer.role == role for each in latest.revocation_ids}

    def get_expiry_times(self) -> dict[str, float]:
        """Return the expiry of the certificate that each peer presented last, by `<role> <name>`."""
        certificates = self._latest.copy()  # The caller may be another thread.
        return {" ".join(peer): each.expires_at for peer, each in certificates.items() if not self.is_revoked(each)}
