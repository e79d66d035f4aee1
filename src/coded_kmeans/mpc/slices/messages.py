"""The headers of a run's frames, and the arbiter's decisions about slices. None of it depends on the data.

A run's id is `epoch * n + leader`, so no worker can lead twice with the pads of one epoch (leak).
"""

import struct
from collections.abc import Sequence
from typing import ClassVar, NamedTuple

import numpy as np

from coded_kmeans.fields.field import Array, Field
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


def encode_digests(field: Field, digests: Array) -> Array:
    """Return bytes[digest, :] after adding 1. A digest is linear, so a zeroed frame would otherwise match its own."""
    return field.add(digests, np.ones(1, np.uint64).view(field.dtype)).view(np.uint8)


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
    departed_positions: tuple[int, ...] = ()
    """They have left the attempt, and get nothing more."""


class RunSelection(Decision, frozen=True):
    run_ids: tuple[int, ...]
    """For each slice, the run whose result everybody uses."""
