"""The holders that would take part if a job were sealed now, and whether they suffice (journal/holder-minimums.md).

All uploads of one holder have the same minimums. A further upload therefore never makes a sufficient set insufficient.
"""

from collections.abc import Iterable
from dataclasses import dataclass

from coded_kmeans.api.records import JobRecord, Manifest
from coded_kmeans.coordinator.state.uploads.staging import Staging


@dataclass(frozen=True)
class Participants:
    job: JobRecord
    holders: frozenset[str]
    excluded_holders: tuple[str, ...]
    """Those that have uploads, and whose own minimums the job does not meet."""

    @property
    def missing_holders(self) -> tuple[str, ...]:
        """The required holders that neither take part nor are excused."""
        present = self.holders.union(self.job.excused_holders)
        return tuple(holder for holder in self.job.required_holders if holder not in present)

    @property
    def missing_count(self) -> int:
        """The further holders that the job's `minimum_holder_count` needs."""
        return max(self.job.minimum_holder_count - len(self.holders), 0)

    @property
    def is_sufficient(self) -> bool:
        return not self.missing_holders and not self.missing_count

    @property
    def allows_seal_request(self) -> bool:
        """A request must also excuse each excluded holder, unless the job is closed and starts in any case."""
        is_closed = self.job.state == "open" and self.job.is_closed
        return self.is_sufficient and (is_closed or set(self.excluded_holders) <= set(self.job.excused_holders))

    def describe_exclusion(self) -> str:
        return (
            "the job is below the minimum_holder_count or minimum_release_size in the profiles of these holders: "
            + ", ".join(self.excluded_holders)
        )

    def describe_missing_count(self) -> str:
        exclusion = f", because {self.describe_exclusion()}" if self.excluded_holders else ""
        return (
            f"minimum_holder_count is {self.job.minimum_holder_count}, "
            f"and the uploads of {len(self.holders)} holders can take part{exclusion}"
        )


def select_participants(job: JobRecord, uploads: Iterable[Manifest | Staging]) -> Participants:
    """Select the largest set of holders that meets the minimums of all its members."""
    minimums = {upload.holder: upload.minimums for upload in uploads}
    holders = frozenset(minimums)
    while unmet := {holder for holder in holders if not minimums[holder].are_met(job.parameters, len(holders))}:
        holders -= unmet
    return Participants(job, holders, tuple(sorted(minimums.keys() - holders)))


def list_excluded_holders(job: JobRecord, manifests: Iterable[Manifest]) -> tuple[str, ...]:
    """Return the holders that the seal has excluded, or would exclude now."""
    removed = {withdrawal.holder for withdrawal in job.withdrawals if withdrawal.is_excluded}
    return tuple(sorted(removed.union(select_participants(job, manifests).excluded_holders)))
