"""The requests of an etcd transaction that takes effect at most once, however often and however late it arrives.

A transaction writes its outcome to a random *slot*, and runs only if no write of that slot follows `base_revision`, a
revision that the store had before the first copy. So the first write of the slot after that revision ends all copies:
it is either this transaction's outcome, or another's, and then this one never takes effect.
"""

import secrets
from base64 import b64decode, b64encode
from collections.abc import Mapping

from coded_kmeans.metadata.etcd_majority import Message

SLOT_COUNT = 4096
_RESERVED_KEY = b"\xff"
"""Not valid UTF-8, so it is outside every key range."""


def encode_bytes(data: bytes) -> str:
    return b64encode(data).decode()


RECEIPT_REQUEST: Message = {"key": encode_bytes(_RESERVED_KEY + b"receipt")}
"""Each transaction writes a random value to this key, whether or not its conditions hold."""


def _compare_revision(key: str, relation: str, revision: int) -> Message:
    return {"key": key, "target": "MOD", "result": relation, "mod_revision": str(revision)}


class Transaction:
    def __init__(
        self, conditions: Mapping[str, int], writes: Mapping[str, bytes | None], lease: int | None, base_revision: int
    ) -> None:
        self.base_revision, self._token = base_revision, secrets.token_bytes(16)
        self.slot_request: Message = {
            "key": encode_bytes(b"%bslot/%d" % (_RESERVED_KEY, secrets.randbelow(SLOT_COUNT)))
        }
        values = {encode_bytes(key.encode()): value for key, value in writes.items()}
        if lease is not None and all(value is None for value in writes.values()):
            values[encode_bytes(_RESERVED_KEY)] = b""  # etcd checks a lease only in a put.
        operations: list[Message] = [
            {"request_delete_range": {"key": key}}
            if value is None
            else {"request_put": {"key": key, "value": encode_bytes(value), "lease": str(lease or 0)}}
            for key, value in values.items()
        ]
        body = {
            "compare": [
                _compare_revision(encode_bytes(key.encode()), "EQUAL", each) for key, each in conditions.items()
            ],
            "success": operations + self._list_outcome_writes(has_succeeded=True),
            "failure": self._list_outcome_writes(has_succeeded=False),
        }
        self.request: Message = {
            "compare": [_compare_revision(self.slot_request["key"], "LESS", base_revision + 1)],
            "success": [{"request_txn": body}, {"request_range": self.slot_request}],
            "failure": [{"request_range": self.slot_request}],
        }
        """The last of its responses is that to `slot_request`."""

    def _list_outcome_writes(self, *, has_succeeded: bool) -> list[Message]:
        value = encode_bytes(self._token + bytes([has_succeeded]))
        return [{"request_put": each | {"value": value}} for each in (RECEIPT_REQUEST, self.slot_request)]

    def parse_slot(self, response: Message) -> tuple[int, bool | None]:
        """Return the slot's revision, and whether the conditions held. That is None for another transaction's value."""
        (item,) = response.get("kvs", [{}])
        value = b64decode(item.get("value", ""))
        return int(item.get("mod_revision", 0)), bool(value[-1]) if value.startswith(self._token) else None
