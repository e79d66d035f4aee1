"""The reports and decisions of all agreements, as the unions that a message decoder needs."""

from coded_kmeans.mpc.runtime.messages import Decision as AnyDecision
from coded_kmeans.mpc.runtime.messages import Report as AnyReport

__all__ = ["AnyDecision", "AnyReport"]
