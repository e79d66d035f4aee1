"""A seeded Gaussian mixture with uneven holders and clusters, for benchmarks and demonstrations."""

from collections.abc import Iterator
from dataclasses import dataclass
from functools import cache, cached_property
from statistics import NormalDist

import numpy as np
from numpy.typing import NDArray

from coded_kmeans.client.job_file import DEFAULT_PRECISION_BITS, JobSpec
from coded_kmeans.client.sources.chunking import rechunk_rows
from coded_kmeans.client.sources.row_source import RowSource
from coded_kmeans.errors import InvalidInputError

BOUND = 8.0
MAX_MEAN = 3.0
DEVIATION_RANGE = (0.7, 1.1)
"""Normal quantiles are below 4.33 in magnitude, so values are within 3.0 + 1.1 * 4.33 < BOUND without clipping."""
MEAN_DISTANCE = 6.0
"""The root mean square distance between component means before they are limited to MAX_MEAN."""
HOLDER_SIZE_RATIO = 25
COMPONENT_WEIGHT_RATIO = 200
BLOCK_VALUE_COUNT = 1 << 18
"""Each block of rows has its own random stream, which makes the rows independent of the chunk size."""

_MIXTURE_STREAM, _CENTER_STREAM, _HOLDER_STREAM, _BLOCK_STREAM = range(4)


@dataclass(frozen=True)
class SyntheticData:
    seed: int
    row_count: int
    holder_count: int
    feature_count: int
    cluster_count: int

    def __post_init__(self) -> None:
        for name, minimum in (("seed", 0), ("holder_count", 1), ("feature_count", 1), ("cluster_count", 1)):
            if getattr(self, name) < minimum:
                raise InvalidInputError(f"{name} must be at least {minimum}, got {getattr(self, name)}")
        if self.row_count < self.holder_count:
            raise InvalidInputError(
                f"row_count must be at least holder_count ({self.holder_count}), got {self.row_count}"
            )

    @cached_property
    def holder_row_counts(self) -> tuple[int, ...]:
        """A decreasing geometric progression that sums to `row_count`, with at least one row per holder."""
        cumulative_weights = np.geomspace(HOLDER_SIZE_RATIO, 1, self.holder_count).cumsum()
        ends = np.rint(cumulative_weights / cumulative_weights[-1] * (self.row_count - self.holder_count))
        return tuple(sorted((int(count) + 1 for count in np.diff(ends, prepend=0)), reverse=True))

    def get_source(self, holder_index: int) -> RowSource:
        if not 0 <= holder_index < self.holder_count:
            raise InvalidInputError(f"holder_index must be between 0 and {self.holder_count - 1}, got {holder_index}")
        return _HolderSource(f"synthetic holder {holder_index}", self, holder_index)

    def create_job(
        self, iteration_count: int, precision_bits: int = DEFAULT_PRECISION_BITS, *, uses_masks: bool = False
    ) -> JobSpec:
        """Return a job whose initial centers are samples of randomly chosen components. It releases every center."""
        generator = self._create_generator(_CENTER_STREAM)
        components = generator.integers(self.cluster_count, size=self.cluster_count)
        return JobSpec.create(
            initial_centers=self._sample_rows(generator, components),
            lower_bounds=-BOUND,
            upper_bounds=BOUND,
            iteration_count=iteration_count,
            precision_bits=precision_bits,
            minimum_release_size=1,
            expected_row_count=self.row_count if uses_masks else None,
        )

    @property
    def block_row_count(self) -> int:
        return max(1, BLOCK_VALUE_COUNT // self.feature_count)

    def generate_blocks(self, holder_index: int, blocks: slice = slice(None)) -> Iterator[NDArray[np.float32]]:
        """Yield those `blocks` of a holder's rows. It scales the component weights by its own exponential variates."""
        weights = np.geomspace(COMPONENT_WEIGHT_RATIO, 1, self.cluster_count)
        weights *= self._create_generator(_HOLDER_STREAM, holder_index).exponential(size=self.cluster_count)
        thresholds = weights.cumsum()[:-1] / weights.sum()
        row_count, block_row_count = self.holder_row_counts[holder_index], self.block_row_count
        for start in range(0, row_count, block_row_count)[blocks]:
            generator = self._create_generator(_BLOCK_STREAM, holder_index, start)
            components = thresholds.searchsorted(generator.random(min(block_row_count, row_count - start)))
            yield self._sample_rows(generator, components)

    @cached_property
    def _means_and_deviations(self) -> tuple[NDArray[np.float32], NDArray[np.float32]]:
        generator = self._create_generator(_MIXTURE_STREAM)
        mean_limit = min(MAX_MEAN, MEAN_DISTANCE * (1.5 / self.feature_count) ** 0.5)
        means = generator.uniform(-mean_limit, mean_limit, (self.cluster_count, self.feature_count))
        deviations = generator.uniform(*DEVIATION_RANGE, (self.cluster_count, 1))
        return means.astype(np.float32), deviations.astype(np.float32)

    def _create_generator(self, *stream_key: int) -> np.random.Generator:
        return np.random.Generator(np.random.PCG64(np.random.SeedSequence(self.seed, spawn_key=stream_key)))

    def _sample_rows(self, generator: np.random.Generator, components: NDArray[np.integer]) -> NDArray[np.float32]:
        means, deviations = self._means_and_deviations
        value_count = len(components) * self.feature_count
        random_words = generator.bit_generator.random_raw((value_count + 3) // 4)
        quantile_indexes = random_words.astype("<u8", copy=False).view("<u2")[:value_count]
        rows = _get_normal_quantiles().take(quantile_indexes).reshape(len(components), self.feature_count)
        rows *= deviations.take(components, axis=0)
        rows += means.take(components, axis=0)
        return rows


@dataclass
class _HolderSource:
    name: str
    data: SyntheticData
    holder_index: int

    def read_chunks(self, row_count: int) -> Iterator[NDArray[np.float32]]:
        return rechunk_rows(self.data.generate_blocks(self.holder_index), row_count)


@cache
def _get_normal_quantiles() -> NDArray[np.float32]:
    """Return 2**16 equally probable standard normal values. A table lookup is faster than `standard_normal`."""
    distribution = NormalDist()
    return np.array([distribution.inv_cdf((index + 0.5) / 2**16) for index in range(2**16)], np.float32)
