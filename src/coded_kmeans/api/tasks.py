"""What one attempt computes. A task names its input objects and has no secret."""

from typing import Literal, TypeAlias

from coded_kmeans.api.messages import Message
from coded_kmeans.lloyd.parameters import JobParameters


class AssignTask(Message, frozen=True, tag="assign"):
    parameters: JobParameters
    segments: tuple[str, ...]
    block_count: int
    centers: str
    needs_labels: bool
    needs_totals: bool

    @property
    def inputs(self) -> tuple[str, ...]:
        return (self.centers, *self.segments)


class UpdateTask(Message, frozen=True, tag="update"):
    parameters: JobParameters
    row_count: int
    totals: tuple[str, ...]
    centers: str

    @property
    def inputs(self) -> tuple[str, ...]:
        return (self.centers, *self.totals)


class TransferTask(Message, frozen=True, tag="transfer"):
    """Reshares the sum of `inputs` to another group."""

    kind: Literal["totals", "centers"]
    inputs: tuple[str, ...]
    element_count: int
    receiving_group_index: int


class RepairTask(Message, frozen=True, tag="repair"):
    is_binary: bool
    element_counts: dict[str, int]
    targets: tuple[int, ...]


JobTask: TypeAlias = AssignTask | UpdateTask | TransferTask
