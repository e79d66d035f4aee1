"""The public parameters of a clustering job."""

from typing import Literal

import msgspec

DEFAULT_MAXIMUM_CLIPPED_FRACTION = 0.01
DEFAULT_MINIMUM_RELEASE_SIZE = 10
DEFAULT_STATISTICS_EPSILON = 1.0
POWER_SUM_COUNT = 5
"""Per cluster and holder, in the totals of the final update and in the release history. The first is the row count."""
RELEASE_MARGIN_BITS = 6
"""From `2**(precision_bits + 6)` rows, one row moves a center by at most 1/64 of a step (journal/release-margin.md)."""
SEEDING_VERSION = 4
"""Of every new job. In version 1, initial centers are rows. In version 2, each job perturbs withheld centers anew.

Up to version 3, the release rule has no margin and no history.
"""


class FeatureTransform(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True, forbid_unknown_fields=True):
    """Maps an input value x to `weight * function((x - offset) / scale)`, the units of bounds and centers."""

    function: Literal["identity", "log1p", "arcsinh"] = "identity"
    offset: float = 0.0
    scale: float = 1.0
    weight: float = 1.0
    null_value: float | None = None
    """The x that replaces a null or NaN. None refuses them."""


class JobParameters(msgspec.Struct, frozen=True, kw_only=True):
    cluster_count: int
    iteration_count: int
    precision_bits: int
    lower_bounds: tuple[float, ...]
    upper_bounds: tuple[float, ...]
    """One bound per feature."""
    minimum_cluster_size: int = 1
    """A cluster with fewer rows keeps its previous center."""
    feature_names: tuple[str, ...] = ()
    """The columns to read from tables. If empty, columns are matched by position."""
    clip: bool = False
    """Whether a finite value outside its bounds is replaced by the nearest bound instead of being refused."""
    minimum_release_size: int | None = None
    """A center of fewer rows is withheld; `release.py` has the whole rule. None selects `get_release_size`."""
    maximum_clipped_fraction: float = DEFAULT_MAXIMUM_CLIPPED_FRACTION
    """With `clip`, an upload is refused if a larger fraction of the values of any one feature is clipped."""
    expected_row_count: int | None = None
    """Of all holders together. With it, the workers prepare masks while the job is open. It never affects a result.

    If it is None, a recurring job gets the row count of the previous one at its creation.
    """
    transforms: tuple[FeatureTransform, ...] = ()
    """One per feature, or empty. Only clients apply them, with `RowTransformer`; `Reference` takes transformed rows."""
    seed: int = 0
    """Of k-means++. It has no effect on a job that starts from other centers."""
    seeding_version: int = SEEDING_VERSION
    """Of the start, `coordinate_limits` and the release rule. Only a job of an earlier release has another one."""
    outcome_names: tuple[str, ...] = ()
    """Further columns of 0 or 1. They affect no center or label, and holders get their noisy rate in each cluster."""
    statistics_epsilon: float = DEFAULT_STATISTICS_EPSILON
    """The privacy loss of one row in the statistics of all clusters and outcomes together."""

    @property
    def feature_count(self) -> int:
        return len(self.lower_bounds)

    @property
    def outcome_count(self) -> int:
        return len(self.outcome_names)

    @property
    def label_bits(self) -> int:
        return (self.cluster_count - 1).bit_length()

    @property
    def step(self) -> float:
        """The real distance between consecutive quantized values, which is the same for all features."""
        return max(self._list_ranges()) / ((1 << self.precision_bits) - 1)

    def _list_ranges(self) -> list[float]:
        return [float(upper) - float(lower) for lower, upper in zip(self.lower_bounds, self.upper_bounds, strict=True)]

    @property
    def coordinate_limits(self) -> tuple[int, ...]:
        """The highest quantized value of each feature, in every validated row and in every center.

        It is the quantized upper bound. Before seeding version 3, neither the validation nor the start enforces that.
        """
        if self.seeding_version < 3:
            return ((1 << self.precision_bits) - 1,) * self.feature_count
        step = self.step
        return tuple(round(each / step) for each in self._list_ranges())

    @property
    def has_narrow_features(self) -> bool:
        """Whether `precision_bits` alone does not imply `coordinate_limits`."""
        return min(self.coordinate_limits) < (1 << self.precision_bits) - 1

    @property
    def distance_bits(self) -> int:
        """The width of a squared distance between any two points of `precision_bits` bits per feature."""
        return 2 * self.precision_bits + (self.feature_count - 1).bit_length()

    @property
    def score_bits(self) -> int:
        """Every score is below 2**score_bits - 1. This never exceeds `distance_bits`."""
        return (sum(limit**2 for limit in self.coordinate_limits) + 1).bit_length()

    @property
    def has_fallback_centers(self) -> bool:
        """Whether the job stores the centers that replace its withheld ones in a warm start."""
        return self.seeding_version > 2

    @property
    def has_release_margin(self) -> bool:
        return self.seeding_version > 3

    @property
    def power_sum_count(self) -> int:
        """The columns per holder in the totals of the final update. A job without a release history has only counts."""
        return POWER_SUM_COUNT if self.has_release_history else 1

    @property
    def has_release_history(self) -> bool:
        return self.seeding_version > 3

    def get_release_size(self, holder_count: int) -> int:
        """Return the `minimum_release_size` that applies if `holder_count` holders have rows."""
        return self.minimum_release_size or (DEFAULT_MINIMUM_RELEASE_SIZE if holder_count > 1 else 1)

    def get_division_bits(self, row_count: int) -> int:
        """Return a width w such that `2 * sum + count` is below 2**w - 1 for any `row_count` rows."""
        return row_count.bit_length() + self.precision_bits + 2
