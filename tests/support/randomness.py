"""An ideal model of `RandomStream`, in which a test chooses every byte and records who could know it."""

import hashlib
import os
import secrets
from collections import Counter, defaultdict
from contextlib import contextmanager
from itertools import pairwise
from typing import NamedTuple
from unittest import mock

import numpy as np

from coded_kmeans.fields.random import RandomStream
from tests.support.protocol import CURRENT_POSITION

CLIENT = -1
"""The owner of randomness that is drawn outside a worker."""


class Interval(NamedTuple):
    stream_id: tuple
    start: int
    stop: int


def _generate_bytes(key, stream_id, byte_count):
    return hashlib.shake_128(repr((key, stream_id)).encode()).digest(byte_count)


class IdealRandomness:
    """Streams are independent functions of `key`, except that equal seeds give one stream, whatever the offset.

    The bytes of `resampled_intervals` are functions of `trial` instead. With `is_zeroed`, workers read only zeros.
    """

    def __init__(self, key=0, trial=0, resampled_intervals=(), is_zeroed=False):
        self._key, self._trial, self._is_zeroed = key, trial, is_zeroed
        self._resampled = defaultdict(list)
        for interval in resampled_intervals:
            self._resampled[interval.stream_id].append(interval)
        self._owners = defaultdict(set)
        self._boundaries = defaultdict(lambda: {0})
        self._seeds = {}

    @property
    def stream_ids(self):
        return set(self._owners)

    @property
    def seed_owners(self):
        """The workers that expanded each explicit seed."""
        return {seed: self._owners[stream_id] for stream_id, seed in self._seeds.items()}

    @contextmanager
    def patch_streams(self, scope, workers=()):
        """Replace all sources of randomness. `workers` maps positions to workers. Equal scopes repeat their bytes."""
        stream_counts = Counter()

        def initialize_stream(stream, seed=None, offset=0):
            position = CURRENT_POSITION.get()
            stream.owner = CLIENT if position is None else workers[position]
            if seed is None:
                stream_counts[stream.owner] += 1
                stream.stream_id = scope, stream.owner, stream_counts[stream.owner]
            else:
                stream.stream_id = (bytes(seed),)
                self._seeds[stream.stream_id] = bytes(seed)
            stream.offset = offset
            self._boundaries[stream.stream_id].add(offset)
            self._owners[stream.stream_id].add(stream.owner)

        def read_stream(stream, byte_count):
            start, stream.offset = stream.offset, stream.offset + int(byte_count)
            self._boundaries[stream.stream_id].add(stream.offset)
            if self._is_zeroed and stream.owner != CLIENT:
                return np.zeros(byte_count, np.uint8)
            return np.frombuffer(self._get_content(stream.stream_id, stream.offset)[start:], np.uint8)

        def read_entropy(byte_count=32):
            return RandomStream().read(byte_count).tobytes()

        with (
            mock.patch.object(RandomStream, "__init__", initialize_stream),
            mock.patch.object(RandomStream, "read", read_stream),
            mock.patch.object(os, "urandom", read_entropy),
            mock.patch.object(secrets, "token_bytes", read_entropy),
        ):
            yield

    def _get_content(self, stream_id, byte_count):
        content = bytearray(_generate_bytes(self._key, stream_id, byte_count))
        if intervals := self._resampled.get(stream_id):
            resampled = _generate_bytes((self._key, self._trial), stream_id, byte_count)
            for _, start, stop in intervals:
                content[start:stop] = resampled[start:stop]
        return content

    def list_unknown_intervals(self, coalition, received_payloads):
        """Return the reads, split at every reader's boundaries, of the streams that `coalition` cannot compute.

        It can compute the streams that a member constructs, and those whose seed is in a payload or a stream it knows.
        """
        known_data, unknown_ids = list(received_payloads), list(self._owners)

        def is_known(stream_id):
            seed = self._seeds.get(stream_id)
            return self._owners[stream_id] & set(coalition) or (seed and any(seed in data for data in known_data))

        while known_ids := list(filter(is_known, unknown_ids)):
            for stream_id in known_ids:
                unknown_ids.remove(stream_id)
                known_data += [self._get_content(stream_id, max(self._boundaries[stream_id]))]
                known_data += [self._seeds.get(stream_id, b"")]
        return [
            Interval(stream_id, start, stop)
            for stream_id in unknown_ids
            for start, stop in pairwise(sorted(self._boundaries[stream_id]))
        ]
