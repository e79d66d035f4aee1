"""What the parts of one coordinator process share."""

from collections.abc import Callable
from dataclasses import dataclass, field

from coded_kmeans.api.config import ClusterConfig
from coded_kmeans.coordinator.state.catalog import Catalog, TaskKey
from coded_kmeans.coordinator.state.registry import WorkerRegistry
from coded_kmeans.coordinator.state.view import MetadataView


@dataclass(frozen=True)
class Context:
    cluster: ClusterConfig
    index: int
    catalog: Catalog
    view: MetadataView
    registry: WorkerRegistry
    get_time: Callable[[], float]
    """Seconds since the Unix epoch. Only cutoffs, retention and reports depend on it."""
    stalls: dict[TaskKey, str] = field(default_factory=dict)
    """The reason for each task of this coordinator that is stalled."""

    def get_members(self, group_index: int) -> tuple[int, ...]:
        return self.view.placement.groups[group_index]

    def count_responsive(self, group_index: int) -> int:
        return len(self.registry.get_responsive_workers(self.get_members(group_index)))

    def get_quorum_margin(self, group_index: int) -> int:
        return self.count_responsive(group_index) - self.cluster.group.quorum

    def has_quorum(self, group_index: int) -> bool:
        return self.get_quorum_margin(group_index) >= 0
