"""The identity of a store. etcd derives its own from the members' addresses, so two bootstraps share that one."""

import re
import secrets

from coded_kmeans.metadata.interface import MetadataStore

STORE_ID_KEY = "store-id"
_PREFIX = b"coded-kmeans store\0"
"""No user's text contains a NUL, so the value can be recognized in a member's files."""
STORE_ID_PATTERN = re.compile(_PREFIX + rb"[0-9a-f]{32}")


async def create_store_id(store: MetadataStore) -> None:
    """Do nothing if `store` has an id."""
    await store.transact({STORE_ID_KEY: 0}, {STORE_ID_KEY: _PREFIX + secrets.token_hex(16).encode()})
