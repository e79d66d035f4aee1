"""Coding parameters of one group, and the division of workers into groups."""

from collections.abc import Collection
from dataclasses import dataclass, replace

from coded_kmeans.errors import InvalidInputError

POINT_COUNT = 256
"""Workers and slots need distinct evaluation points in GF(2**8)."""
LANE_COUNT = 4
"""Bits per GF(2**8) slot under the RMFE."""
SURPLUS_COUNT = 2
"""Two surplus answers detect any two wrong ones, and point at a single wrong one."""


@dataclass(frozen=True)
class GroupParameters:
    """The sizes and degrees of one job's sharings. docs/protocol.md defines the symbols."""

    size: int
    privacy_threshold: int
    fault_threshold: int
    surplus_count: int = 0
    """E: the answers that every decoder awaits beyond the `degree + 1` that determine its polynomials."""

    def add_surplus(self) -> "GroupParameters":
        """Return the parameters of a new job: SURPLUS_COUNT surplus answers, or as many as the group has room for."""
        room = self.quorum - 2 * max(self.privacy_threshold, self.fault_threshold) - 1
        return replace(self, surplus_count=max(min(room, SURPLUS_COUNT), 0))

    @property
    def quorum(self) -> int:
        """Q: the answers needed for any step."""
        return self.size - self.fault_threshold

    @property
    def product_degree(self) -> int:
        """The highest degree that a quorum can decode and check. Products, pads and stripe polynomials may have it."""
        return self.quorum - self.surplus_count - 1

    @property
    def degree(self) -> int:
        """D: the degree of a stored sharing. A product of two still decodes from a quorum."""
        return self.product_degree // 2

    @property
    def decoding_count(self) -> int:
        """The shares needed to decode and check a stored sharing. They never exceed the quorum."""
        return self.degree + 1 + max(self.surplus_count, 1)

    @property
    def minimum_sender_count(self) -> int:
        """The fewest shares from which an object is repaired, if linear checksums or commitments check D + 1 of them.

        One that a quorum stored must survive max(S, 1) losses, and a wrong share if D + 2 right ones then remain.
        """
        remaining_count = self.quorum - max(self.fault_threshold, 1)
        return min(self.decoding_count, remaining_count, max(remaining_count - 1, self.degree + 2))

    @property
    def checked_sender_count(self) -> int:
        """The fewest shares without linear checksums from which an object is repaired. They check each other."""
        return max(self.minimum_sender_count, self.degree + 2)

    @property
    def has_linear_checksums(self) -> bool:
        """Whether the shares that remain of a quorum's after max(S, 1) losses are too few to locate a wrong one."""
        return self.quorum - max(self.fault_threshold, 1) <= self.add_surplus().degree + SURPLUS_COUNT

    @property
    def slot_count(self) -> int:
        """L: secrets per polynomial."""
        return self.degree + 1 - self.privacy_threshold

    @property
    def stripe_count(self) -> int:
        """K: values per worker that one column of a reshare carries."""
        return self.product_degree + 1 - self.privacy_threshold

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
    worker_count: int,
    privacy_threshold: int,
    fault_threshold: int,
    group_size: int | None = None,
    operator_worker_counts: Collection[int] = (),
    group_count: int | None = None,
) -> tuple[GroupParameters, int]:
    """Return the fastest of the groups that have the most surplus answers, and their count, or say what would work.

    Sizes at which no operator needs more than T members of a group come first. The caller must still check that limit.
    """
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
    if group_count is not None and not (groups := [each for each in groups if each.size * group_count <= worker_count]):
        raise InvalidInputError(f"{worker_count} workers are too few for {group_count} groups with {thresholds}")

    def rank_group(group: GroupParameters) -> tuple[int, bool, float]:
        """Each worker sends about 2 n elements per K L values, so a group's rate is proportional to K L / n."""
        count = group_count or worker_count // group.size
        allowed_count = sum(min(each, privacy_threshold * count) for each in operator_worker_counts)
        rate = count * group.stripe_count * group.slot_count / group.size
        return group.surplus_count, allowed_count >= count * group.size, rate

    best = max((group.add_surplus() for group in groups), key=rank_group)
    return best, group_count or worker_count // best.size
