"""The revocations that a client has learned. They are kept on disk, so a revoked coordinator cannot conceal them."""

import logging
import os
from collections.abc import Iterable
from pathlib import Path

from coded_kmeans.api.objects import compute_token
from coded_kmeans.client.connections.state_files import list_state_paths
from coded_kmeans.net.peer_certificates import PeerCertificates
from coded_kmeans.storage.files import append_file, create_missing_path

logger = logging.getLogger(__name__)


def get_revocation_path(private_key: Path) -> Path:
    return private_key.with_name(f"{private_key.name}.revocations-v1")


def _append_ids(paths: list[Path], revocation_ids: list[str]) -> None:
    """Append `revocation_ids` to the first writable one of `paths`."""
    failures = []
    for path in paths:
        try:
            create_missing_path(path.parent, is_directory=True)
            create_missing_path(path)
            append_file(path, "".join(f"\n{each}" for each in revocation_ids).encode("ascii", "replace"))
            return
        except OSError as error:
            failures.append(f"{path}: {error.strerror}")
    logger.warning("cannot save revocations to %s", ", nor to ".join(failures))


class Revocations:
    """`path` has one `ID@CLUSTER` per line, and processes only append to it. None keeps the ids in memory.

    The id of an identity is the same in every cluster. Releases before 0.6.0 wrote bare ids, which belong to the first
    cluster that a line names.
    """

    def __init__(self, peer_certificates: PeerCertificates, path: Path | None, cluster_id: str) -> None:
        self._peer_certificates, self._paths = peer_certificates, list_state_paths(path) if path else []
        texts = [each.read_text("ascii", "replace") for each in self._paths if os.path.exists(each)]
        self._cluster_token = compute_token(cluster_id)
        entries = [line.partition("@")[::2] for text in texts for line in text.split()]
        tokens = [token for _, token in entries if len(token) == len(self._cluster_token)]  # A crash can truncate one.
        if entries and not tokens:
            _append_ids(self._paths, [f"@{self._cluster_token}"])
        first_token = next(iter(tokens), self._cluster_token)
        self._ids = {each for each, token in entries if each and (token or first_token) == self._cluster_token}
        peer_certificates.add_revocations(self._ids)

    def add_ids(self, revocation_ids: Iterable[str]) -> bool:
        """Close and refuse the connections that `revocation_ids` apply to. Return whether any id was new."""
        new_ids = sorted(set(revocation_ids) - self._ids)
        self._ids.update(new_ids)
        self._peer_certificates.add_revocations(new_ids)
        if new_ids and self._paths:
            _append_ids(self._paths, [f"{each}@{self._cluster_token}" for each in new_ids])
        return bool(new_ids)
