"""The revocations that a client has learned. They are kept on disk, so a revoked coordinator cannot conceal them."""

import logging
from collections.abc import Iterable
from pathlib import Path

from coded_kmeans.net.peer_certificates import PeerCertificates

logger = logging.getLogger(__name__)


def get_revocation_path(private_key: Path) -> Path:
    return private_key.with_name(f"{private_key.name}.revocations-v1")


class Revocations:
    """`path` has one revocation id per line, and processes only append to it. None keeps the ids in memory."""

    def __init__(self, peer_certificates: PeerCertificates, path: Path | None) -> None:
        self._peer_certificates, self._path = peer_certificates, path
        self._ids = set(path.read_text("ascii", "replace").split()) if path and path.exists() else set()
        peer_certificates.add_revocations(self._ids)

    def add_ids(self, revocation_ids: Iterable[str]) -> bool:
        """Close and refuse the connections that `revocation_ids` apply to. Return whether any id was new."""
        new_ids = sorted(set(revocation_ids) - self._ids)
        self._ids.update(new_ids)
        self._peer_certificates.add_revocations(new_ids)
        if new_ids and self._path:
            try:
                with self._path.open("a", encoding="ascii", errors="replace") as file:
                    file.write("".join(f"\n{revocation_id}" for revocation_id in new_ids))
            except OSError as error:  # Credentials may be on a read-only file system.
                logger.warning("cannot save revocations to %s: %s", self._path, error.strerror)
        return bool(new_ids)
