"""The headers of a run's frames, and the arbiter's decisions about slices. None of it depends on the data.

A run's id is `epoch * n + leader`, so no worker can lead twice with the pads of one epoch (leak).
"""

import struct
from collections.abc import Sequence
from typing import ClassVar, NamedTuple

from coded_kmeans.fields.field import DIGEST_BYTES, Field
from coded_kmeans.mpc.runtime.messages import Decision
from coded_kmeans.mpc.runtime.session import Payload

HEADER = struct.Struct("<IIB")
"""The id of the run, the step, and a sum of the following flags."""
REPLY = 1
"""From a follower: its padded shares of the step."""
SHARES = 2
"""From the leader: for each dealing of the step, the receiver's shares and then their encoded digest."""
SEEDS = 4
"""The same with seeds in place of the shares. Only this frame lets a follower use a seed (leak)."""
REQUEST = 8
"""From the leader: send one reply, of the latest step."""


def encode_digest(field: Field, digest: int) -> bytes:
    """Add 1. A digest is linear, so a frame whose memory was zeroed would otherwise match its own."""
    return field.add_digests(digest, 1).to_bytes(DIGEST_BYTES, "little")


def decode_digest(field: Field, data: Payload) -> int:
    return field.add_digests(int.from_bytes(data, "little"), field.characteristic - 1)


class Frames(NamedTuple):
    """A state machine's instruction to send payloads to positions."""

    step: int
    flags: int
    messages: Sequence[tuple[int, Payload]]


class RunSchedule(Decision, frozen=True):
    """What has changed since the previous decision."""

    is_final: ClassVar[bool] = False
    opened_epochs: dict[int, tuple[int, ...]]
    """The late positions of each. They get their pads as seeds."""
    agreed_epochs: dict[int, tuple[int, ...]]
    """The anchors of each, set by set."""
    started_runs: dict[int, int]
    """The slice index of each run id."""
    cancelled_runs: tuple[int, ...]


class RunSelection(Decision, frozen=True):
    run_ids: tuple[int, ...]
    """For each slice, the run whose result everybody uses."""
