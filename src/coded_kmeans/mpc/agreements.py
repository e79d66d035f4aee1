"""The reports and decisions of all agreements, as the unions that a message decoder needs."""

from typing import TypeAlias

from coded_kmeans.mpc.conversion.pivot_agreement import PivotAssignment, PivotDecision, PivotReport
from coded_kmeans.mpc.runtime.messages import DealDecision, DealReport

AnyReport: TypeAlias = DealReport | PivotReport
AnyDecision: TypeAlias = DealDecision | PivotAssignment | PivotDecision
