"""`C_0` of seeding version 4, from "Initial centers" in docs/protocol.md. It imports nothing from the system.

It covers sources of that version, a `minimum_cluster_size` of 1, and at most 128 uploads.
"""

import hashlib
import math
from dataclasses import dataclass, field

import numpy as np

WORD_MASK = 2**32 - 1
SIMON_CONSTANTS = "1101101110101100011001011110000001001000"


@dataclass
class JobState:
    """What a warm start reads from its source. `counts` are those of the final update."""

    centers: np.ndarray
    flags: np.ndarray
    fallback_centers: np.ndarray
    is_from_file: bool
    holders: frozenset
    release_size: int
    counts: np.ndarray | None = None
    history: dict = field(default_factory=dict)
    """By holder and cluster, the multiset of the other holders' rows in the latest release to that holder."""


def compute_distances(rows, centers):
    return ((rows[:, None] - centers) ** 2).sum(axis=2)


def rotate_word(word, count):
    return (word << count % 32 | word >> -count % 32) & WORD_MASK


def encrypt_block(key_words, left, right=0):
    """Return the left word of Simon64/128."""
    keys = list(key_words)
    for index, constant in enumerate(SIMON_CONSTANTS):
        mixed = rotate_word(keys[index + 3], -3) ^ keys[index + 1]
        keys.append(keys[index] ^ mixed ^ rotate_word(mixed, -1) ^ 0xFFFFFFFC ^ int(constant))
    for key in keys:
        left, right = right ^ (rotate_word(left, 1) & rotate_word(left, 8)) ^ rotate_word(left, 2) ^ key, left
    return left


def approximate_root(value):
    root = math.isqrt(value)
    shift = max(root.bit_length() - 3, 0)
    return root >> shift << shift


class StartModel:
    """`job` has the arguments of `JobSpec.create`, `uploads` the quantized rows, and `limits` each feature's `M_f`."""

    def __init__(self, job, uploads, limits, is_warm):
        self._job, self._limits, self._is_warm = job, limits, is_warm
        self._cluster_count, self._feature_count = job["cluster_count"], len(limits)
        self._row_count = sum(map(len, uploads))
        sample = self._draw_sample(uploads)
        index_bits, count_bits = (len(limits) - 1).bit_length(), max(len(sample), 3).bit_length()
        self._value_bits = min(job["precision_bits"], (53 - index_bits - count_bits) // 2)
        self._dropped_bits = job["precision_bits"] - self._value_bits
        self._distance_bits = 2 * self._value_bits + index_bits
        self._sample = sample >> self._dropped_bits

    def _expand_seed(self, label, number, count):
        digest = hashlib.shake_128(f"k-means++ {self._job['seed']} {label} {number}".encode()).digest(8 * count)
        return np.frombuffer(digest, "<u8").tolist()

    def _draw_sample(self, uploads):
        small_row_count = sum(len(rows) for rows in uploads if len(rows) < 10)
        if small_row_count < min(64, self._row_count - small_row_count):
            uploads = [rows for rows in uploads if len(rows) >= 10]
        total = sum(map(len, uploads))
        limit = min(2**15, 2**21 // self._feature_count, total)
        limit = min(limit, 2**12, 2**19 // self._cluster_count) if self._is_warm else limit
        shares = [-(-len(rows) * limit // total) for rows in uploads]
        minimum_count = min(64, limit // (16 * max(sum(share < 64 for share in shares), 1)))
        parts = []
        for rows, share in zip(uploads, shares, strict=True):
            count = max(share, min(len(rows), minimum_count))
            starts = [index * len(rows) // count for index in range(count + 1)]
            words = self._expand_seed("rows", len(rows), count)
            indexes = [starts[i] + (word >> 1) % (starts[i + 1] - starts[i]) for i, word in enumerate(words)]
            parts.append((len(rows), rows[indexes].tolist()))
        return np.concatenate([part for _, part in sorted(parts)])

    def _choose_seed_points(self, distances, round_count):
        sample, key_bits = self._sample, self._distance_bits + len(self._sample).bit_length()
        key = np.array([1, *(int(sample.sum()) >> index & 1 for index in range(key_bits))])
        trial_count, points = 2 * (2 + int(math.log(self._cluster_count))), []
        for round_index in range(round_count):
            potential, trials = int(distances.sum()), []
            bits = [word & 1 for word in self._expand_seed("draws", round_index, trial_count * 20 * len(key))]
            for draws in np.reshape(bits, (trial_count, 20, -1)) @ key % 2:
                threshold = sum(int(bit) * (potential >> index + 1) for index, bit in enumerate(draws))
                point = sample[np.argmax(distances.cumsum() > threshold)] * bool(potential)
                trials.append((point, np.minimum(distances, ((sample - point) ** 2).sum(axis=1))))
            point, distances = min(trials, key=lambda trial: trial[1].sum())
            points.append(point)
        return np.array(points)

    def _derive_key(self, points):
        values = [*self._sample.sum(axis=0).tolist(), *self._sample.sum(axis=1).tolist()]
        values += points.ravel().tolist() if self._is_warm else []
        value_count = (len(self._sample) + self._is_warm * len(points)) * self._feature_count
        shift = 64 - (52 - self._value_bits - value_count.bit_length())
        words = iter(self._expand_seed("key", 0, 4 * len(values)))
        sums = [sum(value * (next(words) >> shift) for value in values) for _ in range(4)]
        return [(each ^ each >> 32) & WORD_MASK for each in sums]

    def _perturb_points(self, points, large_counts):
        """`large_counts` has the count of each large cluster of the source, and otherwise 0."""
        distances, key = compute_distances(self._sample, points), self._derive_key(points)
        nearest, gaps = distances.min(axis=1), compute_distances(points, points)
        scale, value_range = math.isqrt(self._feature_count * 2**28), 2**self._value_bits
        centers = np.zeros_like(points)
        for index, point in enumerate(points.tolist()):
            gap = int(min(np.delete(gaps[index], index), default=2**self._distance_bits - 1))
            own = distances[:, index]
            neighbor_count, widened, ball = (3 * own < gap).sum(), own <= 3 * nearest, own <= 3 * gap
            is_sparse = self._row_count > 2 * len(own) and neighbor_count < 2
            is_shrunk = is_sparse and 1 - self._is_warm <= widened.sum() < 32
            is_widened = widened.sum() >= 32 and neighbor_count < 4 + widened.sum() // 256
            cell = widened if is_widened else ball if is_shrunk else ball & (own == nearest)
            count, sums, error = int(cell.sum()), self._sample[cell].sum(axis=0).tolist(), int(nearest[cell].sum())
            if not count and not self._is_warm:
                continue
            count, sums = (count, sums) if count else (1, point)
            root, gap_root = approximate_root(count), approximate_root(count * gap)
            amplitude = root * gap_root if is_shrunk else approximate_root(error) * (root + 3) + gap_root
            small_amplitude = (scale * value_range >> 10 + int(large_counts[index]).bit_length()) + 1
            if large_counts[index] and small_amplitude * count < 2 * amplitude:
                count, sums, amplitude, is_shrunk = 1, point, small_amplitude, False
            for feature, (total, coordinate) in enumerate(zip(sums, point, strict=True)):
                word = encrypt_block(key, index * self._feature_count + feature)
                offset = amplitude * (word % 2**14 - (word >> 14) % 2**14)
                shift = 2**14 * (count * coordinate - total) if is_shrunk else 0
                value = (scale * total + shift + offset + scale * count // 2) // (scale * count) % (2 * value_range)
                value = min(value, 2 * value_range - 1 - value, self._limits[feature] >> self._dropped_bits)
                centers[index, feature] = value << self._dropped_bits
        return centers

    def start_from_sample(self, holders, release_size):
        distances = np.full(len(self._sample), 2**self._distance_bits - 1)
        points = self._choose_seed_points(distances, self._cluster_count)
        centers = self._perturb_points(points, np.zeros(len(points), int))
        return JobState(centers, np.ones(len(points), bool), centers, False, holders, release_size)

    def start_from_job(self, source, holders, release_size):
        has_new_holder = not holders <= source.holders
        is_large = source.counts >= max(10, source.release_size)
        flags = source.flags | (has_new_holder and source.release_size < 10) & (source.counts < 10)
        is_trusted = not (source.is_from_file and has_new_holder)
        copied = np.where(flags[:, None], source.fallback_centers, source.centers)
        points = copied >> self._dropped_bits
        if not is_trusted and len(holders) == 1:
            candidates = self._sample[:: -(-len(self._sample) // (2 * self._cluster_count * self._feature_count))]
            points[flags] = candidates[compute_distances(points, candidates).argmin(axis=1)][flags]
        distances = compute_distances(self._sample, points)
        labels = distances.argmin(axis=1)
        reseeded = [index for index, count in enumerate(source.counts) if not count and index not in labels][:4]
        reseeded = [*range(len(points), self._cluster_count), *reseeded]
        points, copied, flags, earlier_fallback, large_counts = (
            np.concatenate([each, np.zeros((self._cluster_count - len(each), *each.shape[1:]), each.dtype)])
            for each in (points, copied, flags, source.fallback_centers, source.counts * is_large)
        )
        if reseeded:
            points[reseeded] = self._choose_seed_points(distances.min(axis=1) * ~flags[labels], len(reseeded))
        perturbed = self._perturb_points(points, large_counts)
        is_kept = (large_counts > 0) & ~flags
        fallback = np.where(is_kept[:, None], copied, earlier_fallback if is_trusted else perturbed)
        fallback[reseeded], flags[reseeded] = perturbed[reseeded], True
        centers = np.where(flags[:, None], fallback, copied)
        flags |= has_new_holder or release_size > source.release_size
        return JobState(centers, flags, fallback, source.is_from_file and is_trusted, holders, release_size)
