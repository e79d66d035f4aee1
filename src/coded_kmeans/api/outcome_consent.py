"""The outcomes that a holder has agreed to pool. Its profile sets them, and its client checks each job."""

from typing import Annotated, TypeAlias

import msgspec

from coded_kmeans.errors import RefusedError
from coded_kmeans.lloyd.parameters import JobParameters

Epsilon: TypeAlias = Annotated[float, msgspec.Meta(gt=0)]


class OutcomeConsent(msgspec.Struct, frozen=True):
    outcome_names: tuple[str, ...] = ()
    maximum_epsilon: Epsilon | None = None

    def check_job(self, job_id: str, parameters: JobParameters) -> None:
        """Names are compared without case, as the columns of a table are."""
        allowed_names = set(map(str.casefold, self.outcome_names))
        if names := [name for name in parameters.outcome_names if name.casefold() not in allowed_names]:
            raise RefusedError(
                f"job {job_id} pools the outcomes {names}, which are not in the allowed_outcome_names of this "
                "holder's profile; no share was sent"
            )
        if parameters.outcome_names and self.maximum_epsilon and parameters.statistics_epsilon > self.maximum_epsilon:
            raise RefusedError(
                f"job {job_id} has statistics_epsilon {parameters.statistics_epsilon:g}, and this holder's profile has "
                f"maximum_statistics_epsilon {self.maximum_epsilon:g}; no share was sent"
            )


NO_CONSENT = OutcomeConsent()
