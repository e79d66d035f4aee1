"""Records executions at the `Channel` boundary, and measures by rank what a coalition learns from them.

A scenario is a function `(recorder, variant)` that runs attempts. Its inputs are a function of the integer `variant`,
and every variant gives the coalition the same input shares.

For a linear step the view is `A inputs + B randomness`. With the coalition's randomness fixed, differences between
views of variant 0 span the column space of B. The step is private exactly if other variants add no dimension to it.
For a nonlinear step an added dimension still proves a leak, but its absence does not prove privacy.
"""

import itertools
from collections import Counter, defaultdict
from dataclasses import replace

import numpy as np

from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.prime import PRIME, PRIME_FIELD
from coded_kmeans.mpc.runtime.codeword import CHECKSUM_BYTES, append_checksum
from coded_kmeans.mpc.runtime.execution import compute_checksum
from coded_kmeans.mpc.slices.anchors import CHECKSUM_STAGE
from coded_kmeans.mpc.slices.messages import SEEDS
from coded_kmeans.mpc.slices.runner import PAD_STAGE
from tests.support.echelon import create_basis
from tests.support.protocol import Message
from tests.support.randomness import CLIENT, IdealRandomness

CONFIRMATION_COUNTS = {PRIME_FIELD: 8, BINARY_FIELD: 40}
"""Consecutive samples that must lie in a span. Over F_2, one lies in an incomplete span with probability <= 1/2."""
PROBE_COUNT = 3
"""Executions that find the messages which a read affects. One suffices for a read of a whole word or more."""
FIELD_SAMPLE_COUNT = 12


def remove_answer_checksum(message):
    """An answer's own checksum is not linear, and adds nothing to its receiver's view."""
    answer = message.payload[:-CHECKSUM_BYTES]
    return replace(message, payload=answer) if append_checksum(answer).tobytes() == message.payload else message


def drop_pad_checksums(messages):
    """Return `messages` without the anchors' checksums, which are not linear, and must add nothing to any view."""
    checksums = {
        (each.sender, each.receiver, compute_checksum(each.payload)) for each in messages if each.stage == PAD_STAGE
    }
    for message in messages:
        if message.stage == CHECKSUM_STAGE:
            for checksum in np.frombuffer(message.payload, np.uint64).tolist():
                assert (message.sender, message.receiver, checksum) in checksums, "a checksum is of no received message"
    return [message for message in messages if message.stage != CHECKSUM_STAGE]


class Recorder:
    """Everything that any worker receives in one execution of a scenario. Senders and receivers are workers."""

    def __init__(self, randomness):
        self.randomness = randomness
        self.messages = {}
        self._attempt_indexes = itertools.count()
        self._key_counts = Counter()

    def _add_message(self, attempt_index, message):
        key = attempt_index, message.tag, message.sender, message.receiver
        self._key_counts[key] += 1
        self.messages[*key, self._key_counts[key]] = message

    def run_attempt(self, network, build_program, workers=None, randomness_scope=None):
        """Attempts with the same `randomness_scope` reuse their randomness. By default it is fresh."""
        index, workers = next(self._attempt_indexes), workers or network.positions
        try:
            with self.randomness.patch_streams(randomness_scope or index, workers):
                return network.run(build_program)
        finally:
            for message in map(remove_answer_checksum, drop_pad_checksums(network.messages)):
                sender, receiver = workers[message.sender], workers[message.receiver]
                is_renamed = (sender, receiver) != (message.sender, message.receiver)
                self._add_message(index, replace(message, sender=sender, receiver=receiver) if is_renamed else message)

    def record_shares(self, shares):
        """Record stored `shares`, indexed by worker, as messages from a client."""
        index = next(self._attempt_indexes)
        for worker in range(len(shares)):
            self._add_message(index, Message(CLIENT, worker, b"", "stored", 0, bytes(shares[worker])))

    def record_download(self, shares, holder):
        """Record `shares`, indexed by worker, as their messages to `holder`, which may be in a coalition."""
        index = next(self._attempt_indexes)
        for worker, share in enumerate(shares):
            self._add_message(index, Message(worker, holder, b"", "download", 0, bytes(share)))

    def record_publication(self, payload, observer):
        """Record `payload` as a message to `observer` whose sender is in no coalition, so it is always in the view."""
        self._add_message(next(self._attempt_indexes), Message(CLIENT, observer, b"", "public", 0, payload))

    def upload_shares(self, encode, *arguments):
        """Record and return the shares of a client's `encode(*arguments)`."""
        with self.randomness.patch_streams(next(self._attempt_indexes)):
            shares = encode(*arguments)
        self.record_shares(shares)
        return shares


def record_execution(scenario, variant=0, **randomness_options):
    recorder = Recorder(IdealRandomness(**randomness_options))
    scenario(recorder, variant)
    return recorder


def classify_messages(executions):
    """Return the field of each message. A random GF(2**8) message looks like F_p with probability at most 1/8.

    A frame with seeds is classified by its last digest. In GF(2**8), that of fewer than 8 shares is a small number.
    """

    def classify_message(key, message):
        payloads = [each.messages[key].payload for each in executions]
        if message.frame_header and message.frame_header.flags & SEEDS:
            is_prime = 2**56 <= max(int.from_bytes(payload[-8:], "little") for payload in payloads) < PRIME
        else:
            is_prime = len(message.payload) % 8 == 0 and (np.frombuffer(b"".join(payloads), np.uint64) < PRIME).all()
        return PRIME_FIELD if is_prime else BINARY_FIELD

    return {key: classify_message(key, message) for key, message in executions[0].messages.items()}


class RankTest:
    def __init__(self, scenario, coalition, is_zeroed=False):
        self._scenario, self._is_zeroed = scenario, is_zeroed
        self._trials = itertools.count(1)
        self._baseline = self._execute()
        received = {key: message for key, message in self._baseline.messages.items() if message.receiver in coalition}
        # A member's own messages are functions of the rest of the view.
        self._view_keys = [key for key, message in received.items() if message.sender not in coalition]
        payloads = [message.payload for message in received.values()]
        intervals = self._baseline.randomness.list_unknown_intervals(coalition, payloads)
        influences = {}
        for group in self._group_intervals(intervals):
            influences |= dict.fromkeys(group, self._find_changed_messages(group))
        self._influences = {interval: keys for interval, keys in influences.items() if keys}

    def _group_intervals(self, intervals):
        """Probe the same reads of one dealing's seeds together: they affect the same polynomials."""
        dealings = {message.payload: key[:3] for key, message in self._baseline.messages.items()}
        groups = defaultdict(list)
        for interval in intervals:
            stream_id, start, stop = interval
            groups[dealings.get(stream_id[0], stream_id), start, stop].append(interval)
        return groups.values()

    def _execute(self, intervals=(), variant=0):
        options = {"trial": next(self._trials), "resampled_intervals": intervals, "is_zeroed": self._is_zeroed}
        return record_execution(self._scenario, variant, **options)

    def _find_changed_messages(self, intervals, changes_inputs=False):
        """Return no keys for `intervals` that hold a seed: seeds stay fixed, and their streams are resampled."""
        keys, baseline = set(), self._baseline
        is_word = not changes_inputs and intervals[0].stop - intervals[0].start >= 8
        for probe_index in range(1, 2 if is_word else 1 + PROBE_COUNT):
            execution = self._execute(intervals, probe_index * changes_inputs)
            if not changes_inputs and execution.randomness.stream_ids != baseline.randomness.stream_ids:
                return set()
            assert execution.messages.keys() == baseline.messages.keys()
            keys.update(key for key, message in baseline.messages.items() if execution.messages[key] != message)
        return keys

    def _list_field_messages(self, field):
        executions = [self._execute(self._influences, variant) for variant in range(FIELD_SAMPLE_COUNT)]
        return {key for key, message_field in classify_messages(executions).items() if message_field is field}

    def _measure_leak(self, field, keys, secret_intervals=()):
        """Messages that share no randomness with a secret-dependent message are independent of it, and are skipped."""
        keys = set(self._view_keys) & keys
        connected_keys = self._find_changed_messages(secret_intervals, changes_inputs=True)
        assert connected_keys, "the inputs affect no message, so the scenario tests nothing"
        connected_keys &= keys
        remaining, intervals = [interval for interval in self._influences if interval not in secret_intervals], []
        while connected := [interval for interval in remaining if self._influences[interval] & connected_keys]:
            for interval in connected:
                remaining.remove(interval)
                intervals.append(interval)
                connected_keys |= self._influences[interval] & keys
        ordered_keys = sorted(connected_keys)

        def get_view(execution):
            return np.frombuffer(b"".join(execution.messages[key].payload for key in ordered_keys), field.dtype)

        basis, origin = create_basis(field), get_view(self._baseline)

        def extend_basis(resampled_intervals, variants):
            match_count = 0
            while match_count < CONFIRMATION_COUNTS[field]:
                view = get_view(self._execute(resampled_intervals, next(variants)))
                match_count = 0 if basis.add_vector(field.subtract(view, origin)) else match_count + 1
            return len(basis)

        randomness_rank = extend_basis(intervals, itertools.repeat(0))
        return extend_basis([*intervals, *secret_intervals], itertools.count(1)) - randomness_rank

    def measure_leak(self, field):
        """Return how many dimensions of the inputs the view reveals, in a scenario that uses only `field`."""
        return self._measure_leak(field, set(self._view_keys))

    def measure_field_leak(self, field):
        """Return how many dimensions of the inputs the messages in `field` reveal."""
        return self._measure_leak(field, self._list_field_messages(field))

    def measure_target_field_leak(self, target_field):
        """Return how many dimensions the messages in `target_field` reveal of everything in the other field.

        If this is 0, those messages add nothing to the other field's, however nonlinear the translation is.
        """
        target_keys = self._list_field_messages(target_field)
        source_intervals = [interval for interval, keys in self._influences.items() if keys - target_keys]
        return self._measure_leak(target_field, target_keys, source_intervals)
