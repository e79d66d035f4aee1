"""What one attempt computes. A task names its input objects and has no secret."""

from typing import Literal, TypeAlias

import msgspec

from coded_kmeans.api.messages import Message
from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.lloyd.layout import CountRanges, ShareKind
from coded_kmeans.lloyd.parameters import JobParameters
from coded_kmeans.lloyd.release import ReleaseRule
from coded_kmeans.mpc.masks.format import MaskFormat


class AssignTask(Message, frozen=True, tag="assign"):
    parameters: JobParameters
    segments: tuple[str, ...]
    block_count: int
    centers: str | None
    """None in an early batch, which starts before its centers exist. An `InputDecision` then names them."""
    needs_labels: bool
    needs_totals: bool
    """Without them, the pass is the last. It then sums the job's outcomes, if there are any."""
    masks: tuple[str, ...] = ()
    """The stored masks that the attempt consumes. They are no `inputs`, because nothing waits for them."""
    mask_format: MaskFormat | None = None
    count_ranges: CountRanges = ()
    """Each entry adds `parameters.power_sum_count` columns to the totals: the power sums of that holder's rows."""

    @property
    def inputs(self) -> tuple[str, ...]:
        return (*filter(None, [self.centers]), *self.segments)


class JoinTask(Message, frozen=True, tag="join"):
    """Makes the outputs of a batch from those of its consecutive parts."""

    parameters: JobParameters
    block_count: int
    labels: tuple[str, ...]
    totals: tuple[str, ...]
    holder_count: int
    """As in TransferPart."""
    outcomes: tuple[str, ...] = ()

    @property
    def inputs(self) -> tuple[str, ...]:
        return self.labels + self.totals + self.outcomes


class HistoryUpdate(msgspec.Struct, frozen=True):
    """Makes an update store a release history of `holder_count` holders."""

    holder_count: int
    job_indexes: tuple[int, ...]
    """The index among them of each holder of the totals."""
    previous: str | None = None
    """The history of the job's source, or the output of the update's previous part."""
    previous_indexes: tuple[int, ...] = ()
    """The index of each holder of `previous`."""


class UpdateTask(Message, frozen=True, tag="update"):
    parameters: JobParameters
    row_count: int
    totals: tuple[str, ...]
    centers: str
    release: str | None
    """The release of `centers`, for its flags. None if no center is flagged."""
    release_rule: ReleaseRule
    flags_all_centers: bool = False
    """Whether all `centers` are flagged, whatever `release` says."""
    stores_counts: bool = False
    """Whether the cluster counts are an output too."""
    cluster_range: tuple[int, int] | None = None
    """The start and end of the clusters that a part of the update recomputes. The others keep their center and flag."""
    history: HistoryUpdate | None = None

    @property
    def inputs(self) -> tuple[str, ...]:
        history = self.history.previous if self.history else None
        return (self.centers, *self.totals, *filter(None, [self.release, history]))


class StatisticsTask(Message, frozen=True, tag="statistics"):
    """Computes the released statistics from the exact `outcomes`. Every attempt gets the same values."""

    parameters: JobParameters
    row_count: int
    outcomes: tuple[str, ...]
    size_step_bits: int
    cluster_range: tuple[int, int]
    previous: str | None = None
    """The output of the task for the clusters before `cluster_range`. The later clusters are zero in each output."""

    @property
    def inputs(self) -> tuple[str, ...]:
        return (*self.outcomes, *filter(None, [self.previous]))


class TransferPart(msgspec.Struct, frozen=True):
    """One output of a transfer: the sum of `inputs`, or for rows their concatenation, of `block_count` blocks."""

    kind: Literal["totals", "outcomes", "centers", "release", "rows"]
    inputs: tuple[str, ...]
    block_count: int = 1
    holder_count: int = 0
    """The number of holders whose columns `AssignTask.count_ranges` has added to totals."""


class TransferTask(Message, frozen=True, tag="transfer"):
    """Reshares `parts` to another group."""

    parameters: JobParameters
    parts: tuple[TransferPart, ...]
    receiving_group_index: int

    @property
    def inputs(self) -> tuple[str, ...]:
        return tuple(name for part in self.parts for name in part.inputs)


class SampleTask(Message, frozen=True, tag="sample"):
    """Extracts rows of the segments `inputs` for k-means++, and transfers them if there is a receiving group."""

    parameters: JobParameters
    inputs: tuple[str, ...]
    block_count: int
    row_indexes: tuple[int, ...]
    """In the concatenation of the segments, padding rows counted."""
    receiving_group_index: int | None


class SampledRows(msgspec.Struct, frozen=True):
    """Rows that SampleTasks and OrderTasks have stored."""

    inputs: tuple[str, ...]
    input_row_count: int
    ranges: tuple[tuple[int, int], ...]
    """The start and the end of each part of the rows, in the concatenation of `inputs`."""


class OrderTask(Message, frozen=True, tag="order"):
    """Sorts the samples of equally long uploads, or stores only the comparisons of some of their pairs."""

    parameters: JobParameters
    rows: SampledRows
    runs: tuple[tuple[int, int], ...]
    """For each set of uploads that is sorted: their number, and the sampled rows of each."""
    first_pair: int = 0
    end_pair: int | None = None
    """Set if the task only compares. The pairs of all runs are numbered consecutively."""
    comparisons: tuple[str, ...] = ()
    """The results for the pairs before `first_pair`."""
    first_row: int = 0
    end_row: int | None = None
    """The range of the sorted rows that the task stores."""
    uses_masks: bool = True

    @property
    def inputs(self) -> tuple[str, ...]:
        return self.rows.inputs + self.comparisons


class PackTask(Message, frozen=True, tag="pack"):
    """Packs the ordered sample into slots, and stores a range of its columns."""

    parameters: JobParameters
    rows: SampledRows
    first_column: int
    end_column: int

    @property
    def inputs(self) -> tuple[str, ...]:
        return self.rows.inputs


class SeedTask(Message, frozen=True, tag="seed"):
    """Runs rounds of k-means++. It stores their state, or after the last round of seeding version 1 the centers."""

    parameters: JobParameters
    sample_row_count: int
    sample: tuple[str, ...]
    state: str | None
    """None before the first round."""
    first_round: int
    end_round: int
    first_trial: int = 0
    end_trial: int | None = None
    """Set if later tasks run the remaining trials of the only round."""
    incumbent: str | None = None
    """The state after the best of the round's earlier trials."""
    uses_masks: bool = True
    """Whether its conversions may use masks, which save hops and need more memory."""

    @property
    def inputs(self) -> tuple[str, ...]:
        return (*self.sample, *filter(None, [self.state, self.incumbent]))


class ReseedTask(Message, frozen=True, tag="reseed"):
    """Replaces the flagged ones of a warm start's `centers` by `fallback`, and the empty ones by sampled rows.

    It stores their release, and a state like that after the last SeedTask, or in seeding version 1 the centers. From
    version 3, it also stores the job's own fallback centers in the format of a release, which flags those to perturb.
    """

    parameters: JobParameters
    sample_row_count: int
    sample: tuple[str, ...]
    centers: str
    counts: str | None
    """Without them, no center is empty."""
    release: str | None
    """The source's, for its flags."""
    minimum_source_count: int = 0
    """A center with a lower count is flagged too. Without `counts`, each count is 1."""
    first_step: int = 0
    """There is one step per center, and then one per round."""
    end_step: int | None = None
    """Set if later tasks run the remaining steps. The task then stores only a `ReseedingState`."""
    state: str | None = None
    """That of the steps before `first_step`."""
    projects_centers: bool = False
    """Whether the seed point of a flagged center is a sampled row near it."""
    fallback: str | None = None
    """The source's fallback centers. A source before seeding version 3 has none."""
    perturbs_fallback: bool = True
    """Whether the centers that it takes from `fallback` are perturbed, like those that replace empty ones."""
    large_cluster_size: int = 0
    """An unflagged center with at least this count becomes the job's fallback center."""
    uses_masks: bool = True
    added_cluster_count: int = 0
    """The last clusters, which the source lacks. Each takes the row of one further round."""

    @property
    def inputs(self) -> tuple[str, ...]:
        return (*self.sample, self.centers, *filter(None, [self.counts, self.release, self.state, self.fallback]))


class PerturbTask(Message, frozen=True, tag="perturb"):
    """Appends initial centers to the seed points of `state`. It stores that state, or finally the centers."""

    parameters: JobParameters
    sample_row_count: int
    sample: tuple[str, ...]
    state: str
    first_center: int
    end_center: int
    release: str | None
    """In a warm start, that of its ReseedTask. A center without a flag is not perturbed."""
    job_row_count: int
    counts: str | None = None
    """Those of a warm start's source."""
    large_cluster_size: int = 0
    """The seed point of a center with at least this count may get only a small offset."""
    fallback: str | None = None
    """That of the ReseedTask. The last task completes it, stores it, and takes the flagged centers from it."""
    uses_masks: bool = True

    @property
    def inputs(self) -> tuple[str, ...]:
        return (*self.sample, self.state, *filter(None, [self.release, self.counts, self.fallback]))


class CopyTask(Message, frozen=True, tag="copy"):
    """Makes fresh sharings, in the layout of its job, of the objects of a warm start's source."""

    parameters: JobParameters
    centers: str
    release: str | None
    counts: str | None = None
    fallback: str | None = None
    added_cluster_count: int = 0
    """The copies end with zeros for so many clusters."""
    history: str | None = None
    history_holder_count: int = 0

    @property
    def inputs(self) -> tuple[str, ...]:
        return (self.centers, *filter(None, [self.release, self.counts, self.fallback, self.history]))


class ValidateTask(Message, frozen=True, tag="validate"):
    """Validates the segments `inputs`, as a holder stored them. A worker whose shares pass copies them to `outputs`."""

    parameters: JobParameters
    inputs: tuple[str, ...]
    row_counts: tuple[int, ...]
    outputs: tuple[str, ...]


class PrepareTask(Message, frozen=True, tag="prepare"):
    """Makes `object_count` objects of masks. The name of each ends with the attempt's id and its index."""

    mask_format: MaskFormat
    object_count: int


class RepairTask(Message, frozen=True, tag="repair"):
    is_binary: bool
    element_counts: dict[str, int]
    targets: tuple[int, ...]
    surplus_count: int
    senders: tuple[int, ...] = ()
    """The positions that hold every object, in a group that may repair from fewer than `decoding_count`."""
    has_checksums: bool = False
    """Whether each share is repaired together with its linear checksum, which `element_counts` does not include.

    A sender computes a missing one only if `senders` can check each other. Otherwise it reports the object.
    """
    checks_degree: bool = False
    """Whether `senders` first check their staged shares. Any later failure is then a worker's fault."""


class ResultPart(msgspec.Struct, frozen=True, array_like=True):
    """One stored result of a ResultTransferTask."""

    kind: ShareKind
    input: str
    output_prefix: str
    """The attempt's id completes the name of the output."""
    row_counts: tuple[int, ...] = ()
    """For labels, those of the batch's segments."""
    holder_count: int = 0
    """That of a history."""


class ResultTransferTask(Message, frozen=True, tag="result-transfer"):
    """Reshares `parts`, which have one field, to a group of another shape. Only `decoding_count` must hold them."""

    parameters: JobParameters
    parts: tuple[ResultPart, ...]
    receiving_group: GroupParameters
    receivers: tuple[int, ...]
    """The position in the plan of each point of `receiving_group`. A member of both groups has one position."""
    sending_group_index: int = 0
    """The plan's own `group_index` is that of the lease under which the task runs."""

    @property
    def inputs(self) -> tuple[str, ...]:
        return tuple(part.input for part in self.parts)


def describe_missing_checksum(name: str) -> str:
    """Return the reason with which a sender fails a RepairTask that has too few senders for object `name`."""
    return f"too few senders can check object {name}, which has no linear checksum"


SlicedTask: TypeAlias = AssignTask | ValidateTask | PrepareTask
StartTask: TypeAlias = SampleTask | OrderTask | PackTask | SeedTask | ReseedTask | PerturbTask | CopyTask
JobTask: TypeAlias = AssignTask | JoinTask | UpdateTask | StatisticsTask | TransferTask | ValidateTask | StartTask
Task: TypeAlias = JobTask | PrepareTask | RepairTask | ResultTransferTask
