"""The conditions under which a holder's rows take part in a job. Its profile sets them, and each upload stores them."""

from typing import Annotated, TypeAlias

import msgspec

from coded_kmeans.errors import RefusedError
from coded_kmeans.lloyd.parameters import JobParameters

MAXIMUM_HOLDER_COUNT = 1024
"""The limit for `minimum_holder_count`, and for the length of `required_holders`."""
HolderCount: TypeAlias = Annotated[int, msgspec.Meta(ge=1, le=MAXIMUM_HOLDER_COUNT)]
ReleaseSize: TypeAlias = Annotated[int, msgspec.Meta(ge=1, lt=2**63 - 1)]
LEVEL_COUNTS = frozenset(2**precision_bits for precision_bits in range(8, 17))
"""A holder's size that is one of these, or above all, stands for the `2**precision_bits` of each job."""


class HolderMinimums(msgspec.Struct, frozen=True, omit_defaults=True):
    holder_count: HolderCount = 1
    release_size: ReleaseSize = 1

    def __str__(self) -> str:
        return f"minimum_holder_count {self.holder_count} and minimum_release_size {self.release_size}"

    def _get_required_size(self, parameters: JobParameters) -> int:
        """Return the lowest acceptable `minimum_release_size`. More `precision_bits` must not expose a row (leak)."""
        is_level_count = min(self.release_size, max(LEVEL_COUNTS)) in LEVEL_COUNTS and parameters.has_release_margin
        return max(self.release_size, 1 << parameters.precision_bits) if is_level_count else self.release_size

    def are_met(self, parameters: JobParameters, holder_count: int) -> bool:
        release_size = parameters.get_release_size(holder_count)
        return holder_count >= self.holder_count and release_size >= self._get_required_size(parameters)

    def check_job(self, job_id: str, parameters: JobParameters) -> None:
        """Refuse a job that no number of holders would make acceptable."""
        required_size = self._get_required_size(parameters)
        if (release_size := parameters.get_release_size(MAXIMUM_HOLDER_COUNT)) < required_size:
            cause = f", because its {self.release_size} stands for 2**precision_bits"
            raise RefusedError(
                f"job {job_id} has minimum_release_size {release_size}, and this holder's profile requires at least "
                f"{required_size}{cause if required_size > self.release_size else ''}; no share was sent"
            )


NO_MINIMUMS = HolderMinimums()
