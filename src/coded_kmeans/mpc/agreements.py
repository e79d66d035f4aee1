"""The reports and decisions of all agreements, as the unions that a message decoder needs.

All other code handles them through their base classes.
"""

from typing import TYPE_CHECKING, TypeAlias

from coded_kmeans.mpc.conversion.pivot_agreement import PivotAssignment, PivotDecision, PivotReport
from coded_kmeans.mpc.runtime.messages import BlockedReport, DealDecision, DealReport, Decision, InputDecision, Report
from coded_kmeans.mpc.slices.agreement import SliceReport
from coded_kmeans.mpc.slices.leader_runs import OwnSliceReport, SingleEpochReport
from coded_kmeans.mpc.slices.messages import RunSchedule, RunSelection

if TYPE_CHECKING:
    AnyReport: TypeAlias = Report
    AnyDecision: TypeAlias = Decision
else:
    AnyReport = BlockedReport | DealReport | PivotReport | SliceReport | SingleEpochReport | OwnSliceReport
    AnyDecision = DealDecision | InputDecision | PivotAssignment | PivotDecision | RunSchedule | RunSelection
