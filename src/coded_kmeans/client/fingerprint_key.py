"""The key of a holder's upload fingerprints. It must be the same for an upload, its retry and its verification."""

import hmac
from pathlib import Path

from coded_kmeans.errors import InvalidInputError

_KEY_BYTES = 32


def get_fingerprint_key_path(private_key: Path) -> Path:
    return private_key.with_name(f"{private_key.name}.fingerprint-v1")


def load_fingerprint_key(private_key: Path) -> bytes:
    """Return the key that was saved when `private_key` replaced an earlier one, or else derive it."""
    if (path := get_fingerprint_key_path(private_key)).exists():
        if len(key := path.read_bytes()) != _KEY_BYTES:
            raise InvalidInputError(f"{path} has {len(key)} bytes, expected {_KEY_BYTES}")
        return key
    # Whitespace is ignored, so that a copy of the key file with other line endings gives the same key.
    return hmac.digest(b"".join(private_key.read_bytes().split()), b"coded-kmeans upload fingerprint 1", "sha256")
