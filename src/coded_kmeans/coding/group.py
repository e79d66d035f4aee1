"""Coding parameters of one group, and the division of workers into groups."""

from dataclasses import dataclass

from coded_kmeans.errors import InvalidInputError

POINT_COUNT = 256
"""Workers and slots need distinct evaluation points in GF(2**8)."""
LANE_COUNT = 4
"""Bits per GF(2**8) slot under the RMFE."""


@dataclass(frozen=True)
class GroupParameters:
    size: int
    privacy_threshold: int
    fault_threshold: int

    @property
    def quorum(self) -> int:
        """Q: the answers needed for any step."""
        return self.size - self.fault_threshold

    @property
    def degree(self) -> int:
        """D: the degree of a stored sharing. A product of two still decodes from a quorum."""
        return (self.quorum - 1) // 2

    @property
    def slot_count(self) -> int:
        """L: secrets per polynomial."""
        return self.degree + 1 - self.privacy_threshold

    @property
    def stripe_count(self) -> int:
        """K: values per worker that one column of a reshare carries."""
        return self.quorum - self.privacy_threshold

    @property
    def block_row_count(self) -> int:
        """Rows per block, which is one GF(2**8) polynomial or LANE_COUNT F_p polynomials."""
        return LANE_COUNT * self.slot_count

    @property
    def guard_bits(self) -> int:
        """g: the conversion code has distance 2**g > T."""
        return self.privacy_threshold.bit_length()

    @property
    def is_valid(self) -> bool:
        has_slots = self.privacy_threshold >= 1 and self.slot_count >= 1
        return has_slots and 0 <= self.fault_threshold <= self.degree and self.size + self.slot_count <= POINT_COUNT


def choose_groups(
    worker_count: int, privacy_threshold: int, fault_threshold: int, group_size: int | None = None
) -> tuple[GroupParameters, int]:
    """Return the group parameters and the group count with the highest throughput, or say what would work."""
    if privacy_threshold < 1 or fault_threshold < 0:
        raise InvalidInputError(
            f"privacy threshold must be at least 1 and fault threshold at least 0, "
            f"got {privacy_threshold} and {fault_threshold}"
        )
    thresholds = f"privacy threshold {privacy_threshold} and fault threshold {fault_threshold}"
    groups = [GroupParameters(size, privacy_threshold, fault_threshold) for size in range(POINT_COUNT)]
    groups = [group for group in groups if group.is_valid]
    if not groups:
        raise InvalidInputError(
            f"{thresholds} need groups of {2 * max(privacy_threshold, fault_threshold) + fault_threshold + 1} "
            f"workers, and workers plus slots are limited to {POINT_COUNT} per group; "
            f"lower them, for example to equal values of at most 84"
        )
    if worker_count < groups[0].size:
        advice = f"use at least {groups[0].size} workers"
        if worker_count >= 3:
            threshold = (worker_count - 1) // 3
            example = (threshold, threshold) if threshold else (1, 0)
            advice += ", or lower the thresholds, for example to privacy {} and fault {}".format(*example)
        raise InvalidInputError(f"{worker_count} workers are too few for {thresholds}: {advice}")
    groups = [group for group in groups if group.size <= worker_count]
    if group_size is not None:
        if not groups[0].size <= group_size <= groups[-1].size:
            raise InvalidInputError(
                f"group size {group_size} does not work for {worker_count} workers with {thresholds}: "
                f"use {groups[0].size} to {groups[-1].size}"
            )
        groups = [group for group in groups if group.size == group_size]
    # Each worker sends about 2 n elements per K L values, so a group's rate is proportional to K L / n.
    best = max(
        groups, key=lambda group: worker_count // group.size * group.stripe_count * group.slot_count / group.size
    )
    return best, worker_count // best.size
