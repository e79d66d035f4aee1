"""The public values of k-means++. They depend on the job's parameters and the uploads' row counts, never on a group."""

import hashlib
import math
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from coded_kmeans.lloyd.parameters import JobParameters

SAMPLE_ROW_COUNT = 2**15
SAMPLE_VALUE_COUNT = 2**21
"""Limits the sample of a job with many features. It still has 32 rows per cluster."""
MINIMUM_SAMPLED_ROW_COUNT, SAMPLED_ROWS_PER_ADDED_ROW = 64, 16
"""The rows that a small upload gives, while that adds at most one row per so many rows of the sample."""
MINIMUM_SAMPLED_UPLOAD_ROW_COUNT = 10
"""A shorter upload is omitted from the sample, unless such uploads are a substantial part of the job."""
RESEEDING_ROW_COUNT = 2**12
RESEEDING_DISTANCE_COUNT = 2**19
"""Limits the sample of a reseeding with many clusters, because one task compares all its distances."""
RESEEDING_ROUND_COUNT = 4
"""The most empty centers that one warm start replaces. Every round runs, because their number is secret."""
COMPARABLE_BITS = 53
"""A difference takes one more bit, and the highest privacy threshold 7 guard bits of the field's 61."""
DRAW_BITS = 20
KEY_WORD_COUNT = 4
OFFSET_BITS = 14
"""Each coordinate of an offset is the difference of two random integers of this many bits."""
ROOT_BITS = 3
"""The leading bits of a square root that an offset's amplitude depends on."""
LARGE_CLUSTER_OFFSET_BITS = 4
"""The offset of a mean of c rows reaches the range of a coordinate times `2**(this - c.bit_length())`."""
DISTANCE_RATIO = 3
"""Of a seed point's gap to its neighbors' squared distances, of its ball to its gap, and within a widened cell."""
MINIMUM_NEIGHBOR_COUNT, WIDENED_ROWS_PER_NEIGHBOR = 4, 256
"""A cell is widened below this count plus one per so many rows of the widened cell, for neighbors by chance."""
MINIMUM_UNSHRUNK_NEIGHBOR_COUNT = 2
"""A seed point with fewer neighbors, whose cell cannot be widened, is shrunk towards the mean of its ball."""
MINIMUM_WIDENED_ROW_COUNT = 32
"""A smaller widened cell would merge rare, remote clusters, and its center would attract none of them."""
MAXIMUM_SORTED_UPLOAD_COUNT = 128
"""Of uploads with one row count. Sorting compares all pairs, so more of them keep the order of their names."""


def _expand_seed(seed: int, label: str, number: int, count: int) -> NDArray[np.uint64]:
    """Return `count` words that do not depend on the version of any library."""
    return np.frombuffer(hashlib.shake_128(f"k-means++ {seed} {label} {number}".encode()).digest(8 * count), "<u8")


def count_omitted_uploads(parameters: JobParameters, upload_row_counts: Sequence[int]) -> int:
    """Return how many of the shortest uploads the start ignores.

    The start is a hash of the sample, so the holder of all other rows could test each guess of a few rows (leak).
    """
    counts = [each for each in upload_row_counts if each < MINIMUM_SAMPLED_UPLOAD_ROW_COUNT]
    is_minor = sum(counts) < min(MINIMUM_SAMPLED_ROW_COUNT, sum(upload_row_counts) - sum(counts))
    return len(counts) if parameters.seeding_version > 2 and is_minor else 0


def count_sampled_rows(
    parameters: JobParameters, upload_row_counts: Sequence[int], is_reseeding: bool = False
) -> list[int]:
    """Return each upload's part of the sample: the proportional one, rounded up, or more for a small upload.

    The holder of all other rows could enumerate a few sampled rows, and recognize them by the offsets (leak).
    """
    row_count = sum(upload_row_counts)
    limit = min(SAMPLE_ROW_COUNT, SAMPLE_VALUE_COUNT // parameters.feature_count, row_count)
    if is_reseeding:
        limit = min(limit, RESEEDING_ROW_COUNT, RESEEDING_DISTANCE_COUNT // parameters.cluster_count)
    counts = [-(-each * limit // row_count) for each in upload_row_counts]
    if parameters.seeding_version == 1 or not (small_count := sum(each < MINIMUM_SAMPLED_ROW_COUNT for each in counts)):
        return counts
    minimum = min(MINIMUM_SAMPLED_ROW_COUNT, limit // (SAMPLED_ROWS_PER_ADDED_ROW * small_count))
    return [max(count, min(each, minimum)) for count, each in zip(counts, upload_row_counts, strict=True)]


def choose_sampled_rows(parameters: JobParameters, upload_row_count: int, sampled_row_count: int) -> NDArray[np.int64]:
    """Return the ascending indexes of an upload's sampled rows: one from each of equally long intervals."""
    starts = np.arange(sampled_row_count + 1) * upload_row_count // sampled_row_count
    words = _expand_seed(parameters.seed, "rows", upload_row_count, sampled_row_count)
    return starts[:-1] + (words >> np.uint64(1)).astype(np.int64) % np.diff(starts)


def list_tied_uploads(upload_row_counts: Sequence[int]) -> list[range]:
    """Return the runs of equal values in the ascending `upload_row_counts` that are sorted by their content."""
    return [
        range(start := upload_row_counts.index(row_count), start + count)
        for row_count, count in Counter(upload_row_counts).items()
        if 1 < count <= MAXIMUM_SORTED_UPLOAD_COUNT
    ]


def generate_sort_coefficients(parameters: JobParameters, sampled_row_count: int) -> NDArray[np.uint64]:
    """Return coefficients[row * feature]. Their inner product with an upload's sample is its key in version 1."""
    count = sampled_row_count * parameters.feature_count
    bit_count = COMPARABLE_BITS - parameters.precision_bits - count.bit_length()
    return _expand_seed(parameters.seed, "order", 0, count) >> np.uint64(64 - bit_count)


@dataclass(frozen=True)
class SeedingPlan:
    parameters: JobParameters
    row_count: int
    """Of the sample."""
    added_count: int = 0
    """The last clusters of a warm start, which its source lacks."""

    @property
    def trial_count(self) -> int:
        """The candidates for each center: twice scikit-learn's number, because they cost no further hop."""
        return 2 * (2 + int(math.log(self.parameters.cluster_count)))

    @property
    def copied_count(self) -> int:
        return self.parameters.cluster_count - self.added_count

    @property
    def reseeding_rounds(self) -> range:
        """One for each added cluster, and then those for the empty ones."""
        return range(self.added_count + min(RESEEDING_ROUND_COUNT, self.copied_count))

    @property
    def reseeding_steps(self) -> range:
        """One for each copied center, and then one for each round."""
        return range(self.copied_count + len(self.reseeding_rounds))

    @property
    def projection_stride(self) -> int:
        """A center is projected onto the sampled rows whose indexes are multiples of this: at most `2 d` per cluster.

        With few features, the nearest of all sampled rows would be a close estimate of the center (leak).
        """
        return -(-self.row_count // (2 * self.parameters.cluster_count * self.parameters.feature_count))

    @property
    def dropped_bits(self) -> int:
        """The low bits of each sampled value that are dropped, so that a sum of distances stays comparable."""
        term_count = max(self.row_count, DISTANCE_RATIO) if self.parameters.seeding_version > 1 else self.row_count
        return max(-((COMPARABLE_BITS - self.parameters.distance_bits - term_count.bit_length()) // 2), 0)

    @property
    def coordinate_bits(self) -> int:
        return self.parameters.precision_bits - self.dropped_bits

    @property
    def distance_bits(self) -> int:
        return self.parameters.distance_bits - 2 * self.dropped_bits

    @property
    def initial_distance(self) -> int:
        """Of every row before the first center. No squared distance exceeds it."""
        return (1 << self.distance_bits) - 1

    @property
    def potential_bits(self) -> int:
        """A potential is the sum of the rows' squared distances to their nearest centers."""
        return self.distance_bits + self.row_count.bit_length()

    @property
    def offset_divisor(self) -> int:
        """An offset is its amplitude times its factors over this, so its norm is about 0.4 times the amplitude."""
        return math.isqrt(self.parameters.feature_count << 2 * OFFSET_BITS)

    def get_minimum_shrunk_row_count(self, job_row_count: int, is_reseeding: bool) -> int:
        """Return the fewest rows in the widened cell of a shrunk seed point.

        If half of all rows are sampled, none is shrunk: its center attracts too few rows to be estimated from them.
        Otherwise, only the zeros that k-means++ chooses after the last distinct row are exempt.
        """
        if job_row_count <= 2 * self.row_count:
            return MINIMUM_WIDENED_ROW_COUNT
        return 0 if is_reseeding else 1

    def get_large_cluster_amplitude(self, count_bits: int) -> int:
        """Return an amplitude that hides any row in a mean whose row count has `count_bits` bits."""
        scaled_range = self.offset_divisor << self.coordinate_bits + LARGE_CLUSTER_OFFSET_BITS
        return (scaled_range >> OFFSET_BITS + count_bits) + 1

    def list_roots(self) -> NDArray[np.int64]:
        """Return the ascending integers of at most ROOT_BITS significant bits whose squares fit a potential."""
        roots = np.unique(np.arange(1 << ROOT_BITS)[:, None] << np.arange(self.potential_bits // 2 + 1))
        return roots[roots**2 < 1 << self.potential_bits]

    def generate_key_coefficients(self, point_count: int) -> NDArray[np.uint64]:
        """Return the offsets' key coefficients[word, :]: of the sample's sums by feature and by row, then of points.

        The sum of all values, which selects the draws, has few enough candidates to enumerate (leak).
        """
        feature_count = self.parameters.feature_count
        value_count = (self.row_count + point_count) * feature_count
        bit_count = COMPARABLE_BITS - 1 - self.coordinate_bits - value_count.bit_length()
        term_count = feature_count + self.row_count + point_count * feature_count
        words = _expand_seed(self.parameters.seed, "key", 0, KEY_WORD_COUNT * term_count)
        return words.reshape(KEY_WORD_COUNT, -1) >> np.uint64(64 - bit_count)

    def generate_draw_matrix(self, rounds: range) -> NDArray[np.uint8]:
        """Return the F_2 matrix that maps a 1 and the bits of the secret key to draws[round * trial * bit].

        The key is the sum of the sample's values. Draws from the public seed alone would predict the chosen rows
        (leak). The first column makes the draws uniform for every key.
        """
        width = 1 + self.potential_bits
        count = self.trial_count * DRAW_BITS * width
        words = np.concatenate([_expand_seed(self.parameters.seed, "draws", index, count) for index in rounds])
        return (words & np.uint64(1)).astype(np.uint8).reshape(-1, width)
