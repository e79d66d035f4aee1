"""The metadata store interface: a linearizable key-value store with revisions and leases."""

from collections.abc import Mapping, Sequence
from typing import NamedTuple, Protocol

SUPPORTED_ETCD_RELEASES = "etcd 3.4 built with Go 1.13 or later (3.5.8 or later is accepted, but untested)"
MAXIMUM_VALUE_BYTES = 3 * 2**20
"""The gateway of older etcd releases limits a response to 4 MiB."""


class Entry(NamedTuple):
    key: str
    value: bytes
    revision: int
    """The store revision of the last write of this key: positive and increasing."""


class KeyRange(NamedTuple):
    """The arguments of `MetadataStore.get_range`, without a limit."""

    prefix: str
    start: str = ""
    end: str = ""

    @classmethod
    def from_key(cls, key: str) -> "KeyRange":
        return cls(key, "", key + "\0")


class MetadataStore(Protocol):
    """Every method raises UnavailableError when the store does not answer; a write may then have been applied."""

    async def get(self, key: str) -> Entry | None: ...

    async def get_range(self, prefix: str, start: str = "", limit: int | None = None, end: str = "") -> list[Entry]:
        """Return the entries whose key starts with `prefix`, from one snapshot, ordered by key.

        Keys below `start` are skipped. A `limit`, which must be positive, is the maximum number of entries.
        A nonempty `end` is an exclusive upper bound. etcd visits every key of the range, whatever the `limit`.
        """

    async def get_ranges(self, ranges: Sequence[KeyRange]) -> list[list[Entry]]:
        """Return the entries of each of `ranges`, all from one snapshot."""

    async def transact(
        self, conditions: Mapping[str, int], writes: Mapping[str, bytes | None], lease: int | None = None
    ) -> int | None:
        """Apply `writes` atomically if each key in `conditions` has that revision (0: absent).

        A value of None deletes its key. Keys written with `lease` are deleted when it expires. Return the
        new revision, or None if a condition failed or `lease` has expired. At most 128 conditions and 128 writes.
        """

    async def grant_lease(self, ttl_seconds: int) -> int: ...

    async def renew_lease(self, lease: int) -> bool:
        """Restart the lease's TTL. Return False if it has expired."""

    async def revoke_lease(self, lease: int) -> None: ...

    async def close(self) -> None: ...
