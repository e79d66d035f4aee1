"""The conditions under which a holder's rows take part in a job. Its profile sets them, and each upload stores them."""

from typing import Annotated, TypeAlias

import msgspec

from coded_kmeans.errors import RefusedError
from coded_kmeans.lloyd.parameters import JobParameters

MAXIMUM_HOLDER_COUNT = 1024
"""The limit for `minimum_holder_count`, and for the length of `required_holders`."""
HolderCount: TypeAlias = Annotated[int, msgspec.Meta(ge=1, le=MAXIMUM_HOLDER_COUNT)]
ReleaseSize: TypeAlias = Annotated[int, msgspec.Meta(ge=1, lt=2**63 - 1)]


class HolderMinimums(msgspec.Struct, frozen=True, omit_defaults=True):
    holder_count: HolderCount = 1
    release_size: ReleaseSize = 1

    def __str__(self) -> str:
        return f"minimum_holder_count {self.holder_count} and minimum_release_size {self.release_size}"

    def are_met(self, parameters: JobParameters, holder_count: int) -> bool:
        return holder_count >= self.holder_count and parameters.get_release_size(holder_count) >= self.release_size

    def check_job(self, job_id: str, parameters: JobParameters) -> None:
        """Refuse a job that no number of holders would make acceptable."""
        if (release_size := parameters.get_release_size(MAXIMUM_HOLDER_COUNT)) < self.release_size:
            raise RefusedError(
                f"job {job_id} has minimum_release_size {release_size}, and this holder's profile requires at least "
                f"{self.release_size}; no share was sent"
            )


NO_MINIMUMS = HolderMinimums()
