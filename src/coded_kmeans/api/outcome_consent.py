"""The outcomes that a holder has agreed to pool. Its profile sets them, and its client checks each job."""

from collections.abc import Iterable
from typing import Annotated, TypeAlias

import msgspec

from coded_kmeans.api.column_names import fold_column_name
from coded_kmeans.errors import RefusedError
from coded_kmeans.lloyd.parameters import JobParameters

Epsilon: TypeAlias = Annotated[float, msgspec.Meta(gt=0)]


class OutcomeConsent(msgspec.Struct, frozen=True):
    outcome_names: tuple[str, ...] = ()
    maximum_epsilon: Epsilon | None = None

    def check_job(self, job_id: str, parameters: JobParameters) -> None:
        """Names are compared as the columns of a table are."""
        self.check_features(job_id, parameters.feature_names)
        if names := [name for name in parameters.outcome_names if not self._is_outcome(name)]:
            raise RefusedError(
                f"job {job_id} pools the outcomes {names}, which are not in the allowed_outcome_names of this "
                "holder's profile; no share was sent"
            )
        if parameters.outcome_names and self.maximum_epsilon and parameters.statistics_epsilon > self.maximum_epsilon:
            raise RefusedError(
                f"job {job_id} has statistics_epsilon {parameters.statistics_epsilon:g}, and this holder's profile has "
                f"maximum_statistics_epsilon {self.maximum_epsilon:g}; no share was sent"
            )

    def check_features(self, job_id: str, feature_names: Iterable[str]) -> None:
        """A center has the mean of each feature without noise, which would be an outcome's exact rate (leak)."""
        if names := list(filter(self._is_outcome, feature_names)):
            raise RefusedError(
                f"job {job_id} takes the columns {names} as features, whose means have no noise, and this holder's "
                "profile allows them only as outcomes (allowed_outcome_names); no share was sent"
            )

    def _is_outcome(self, name: str) -> bool:
        return fold_column_name(name) in map(fold_column_name, self.outcome_names)


NO_CONSENT = OutcomeConsent()
