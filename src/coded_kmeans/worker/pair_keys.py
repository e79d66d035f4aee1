"""Keys between pairs of worker incarnations, from which a dealer and a receiver derive the same seeds."""

import hmac
import secrets
from collections import defaultdict

from coded_kmeans.api.control import Plan
from coded_kmeans.fields.random import SEED_BYTES
from coded_kmeans.net.interface import Buffer
from coded_kmeans.net.mesh import Mesh

KEYS_PER_PEER = 8
"""A worker has one incarnation per coordinator. Without a key, a receiver waits for the dealer's message."""


def _compute_mac(key: bytes, message: bytes) -> bytes:
    return hmac.new(key, message, "sha256").digest()  # `hmac.digest` would release the GIL.


class PairKeys:
    """A key frame's header is the dealer's incarnation followed by the receiver's. Keys exist only in memory.

    A worker's engines get its `secret`. A receiver's key for an incarnation then stays valid when one restarts.
    """

    def __init__(self, secret: bytes | None = None) -> None:
        self.secret = secret or secrets.token_bytes(SEED_BYTES)
        self._received: defaultdict[int, dict[bytes, bytes]] = defaultdict(dict)

    def _compute_key(self, plan: Plan, dealer: int, receiver: int) -> bytes:
        pair = plan.incarnations[dealer] + plan.incarnations[receiver]
        return _compute_mac(self.secret, plan.workers[receiver].to_bytes(4) + pair)

    def send_keys(self, mesh: Mesh, plan: Plan, position: int, group_size: int) -> None:
        """Send its key to each member of the dealing group. Every attempt repeats it, since a frame may be lost."""
        for receiver, worker in enumerate(plan.workers[:group_size] if position < group_size else ()):
            if plan.incarnations[receiver]:
                pair = plan.incarnations[position] + plan.incarnations[receiver]
                mesh.send(worker, pair, self._compute_key(plan, position, receiver), plan.attempt_id)

    def record_key(self, worker_index: int, pair: bytes, key: Buffer) -> None:
        if len(key) == SEED_BYTES:
            keys = self._received[worker_index]
            keys[pair] = bytes(key)
            if len(keys) > KEYS_PER_PEER:
                del keys[next(iter(keys))]

    def create_seed(self, plan: Plan, position: int, receiver: int, tag: bytes) -> bytes:
        return _compute_mac(self._compute_key(plan, position, receiver), plan.attempt_id + tag)

    def derive_seed(self, plan: Plan, dealer: int, position: int, tag: bytes) -> bytes | None:
        key = self._received[plan.workers[dealer]].get(plan.incarnations[dealer] + plan.incarnations[position])
        return key and _compute_mac(key, plan.attempt_id + tag)
