"""The record of a job's results in a shape other than its own (journal/result-transfer.md).

The job's seal and commits never change. The record replaces the object names in each commit.
"""

import itertools
from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple, Self, TypeAlias

import msgspec

from coded_kmeans.api.config import ClusterConfig
from coded_kmeans.api.objects import format_object_name, parse_object_name
from coded_kmeans.api.records import Commit, JobRecord
from coded_kmeans.lloyd.layout import ShareKind, ShareLayout

_Runs: TypeAlias = tuple[tuple[int, int], ...]
"""An index into `ResultTransfer.attempts`, and the number of consecutive objects that this attempt has stored."""


class ResultKey(NamedTuple):
    """One object of a commit, in any shape."""

    iteration: int
    kind: ShareKind
    number: int
    """The batch index of labels, and otherwise the index of the group."""

    def format_prefix(self, job_id: str, shape_number: int) -> str:
        """Return the object's name without the id of its attempt."""
        return format_object_name(job_id, self.kind, f"shape{shape_number}-{self.iteration}-{self.number}-")


class TransferAttempt(NamedTuple):
    attempt_id: str
    """LOST_ID for objects that were beyond repair in the earlier shape. No worker has an object with that name."""
    group_index: int


LOST_ID = "lost"


class ResultTransfer(msgspec.Struct, frozen=True, kw_only=True):
    """Each object was stored by Q workers of its group. All shares of one object are from one attempt."""

    shape_number: int
    version: int
    """Increases if objects are transferred again, because workers lost them before the shape took effect."""
    surplus_count: int
    attempts: tuple[TransferAttempt, ...]
    iterations: tuple[dict[ShareKind, _Runs], ...]

    @classmethod
    def create(
        cls, shape_number: int, version: int, surplus_count: int, outputs: Mapping[ResultKey, TransferAttempt]
    ) -> Self:
        """The keys of each iteration and kind in `outputs` must have consecutive numbers from 0."""
        indexes = {attempt: index for index, attempt in enumerate(sorted(set(outputs.values())))}
        iterations: dict[int, dict[ShareKind, _Runs]] = {}
        for (iteration, kind), keys in itertools.groupby(sorted(outputs), lambda key: (key.iteration, key.kind)):
            runs = itertools.groupby(indexes[outputs[key]] for key in keys)
            iterations.setdefault(iteration, {})[kind] = tuple((index, len(list(run))) for index, run in runs)
        return cls(
            shape_number=shape_number,
            version=version,
            surplus_count=surplus_count,
            attempts=tuple(indexes),
            iterations=tuple(iterations.values()),
        )

    @property
    def transfer_id(self) -> str:
        """Unique within the job."""
        return f"{self.shape_number}-{self.version}"

    def get_layout(self, cluster: ClusterConfig, job: JobRecord) -> ShareLayout:
        return ShareLayout(cluster.select_shape(self.shape_number).get_group(self.surplus_count), job.parameters)

    def list_outputs(self, iteration: int | None = None) -> dict[ResultKey, TransferAttempt]:
        """Return the attempt that has stored each object of `iteration`, or of all iterations."""
        return {
            ResultKey(each, kind, number): self.attempts[index]
            for each in ([iteration] if iteration else range(1, len(self.iterations) + 1))
            for kind, runs in self.iterations[each - 1].items()
            for number, index in enumerate(index for index, count in runs for _ in range(count))
        }

    def list_objects(self, job_id: str) -> dict[str, int]:
        """Return the group index of each object that was not lost, by name."""
        return {
            key.format_prefix(job_id, self.shape_number) + attempt.attempt_id: attempt.group_index
            for key, attempt in self.list_outputs().items()
            if attempt.attempt_id != LOST_ID
        }

    def rename_objects(self, job_id: str, commit: Commit) -> Commit:
        """Return `commit` with the objects of this shape. Only the last commit keeps working centers, in group 0."""
        names: dict[ShareKind, tuple[str, ...]] = {}
        label_groups: tuple[int, ...] = ()
        for kind, items in itertools.groupby(self.list_outputs(commit.iteration).items(), lambda item: item[0].kind):
            outputs = dict(items)
            names[kind] = tuple(
                key.format_prefix(job_id, self.shape_number) + attempt.attempt_id for key, attempt in outputs.items()
            )
            if kind == "labels":
                label_groups = tuple(attempt.group_index for attempt in outputs.values())
        return msgspec.structs.replace(
            commit,
            centers=names.get("centers", ()),
            releases=names[commit.release_kind],
            labels=names.get("labels", ()),
            label_groups=label_groups,
            **{kind: names.get(kind, [None])[0] for kind in commit.get_home_objects()},
        )


def format_transfer_name(job_id: str, transfer_id: str) -> str:
    return format_object_name(job_id, "transfer", transfer_id)


def parse_shape_number(name: str) -> int | None:
    """Return the shape of a transferred object, or None for any other object."""
    prefix = parse_object_name(name)[2].partition("-")[0]
    return int(prefix.removeprefix("shape")) if prefix.startswith("shape") else None


def find_latest_id(transfer_ids: Iterable[str], shape_number: int) -> str | None:
    """Return the id with the highest version among those of the shape."""
    matching = (each for each in transfer_ids if each.startswith(f"{shape_number}-"))
    return max(matching, key=lambda each: int(each.partition("-")[2]), default=None)


def find_latest_transfer(transfers: Sequence[ResultTransfer], shape_number: int) -> ResultTransfer | None:
    by_id = {each.transfer_id: each for each in transfers}
    return by_id.get(find_latest_id(by_id, shape_number) or "")
