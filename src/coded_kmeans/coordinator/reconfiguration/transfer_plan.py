"""The results that a change of the shape transfers, and their division into tasks. It has no clock and no I/O."""

from collections.abc import Iterator, Mapping, Sequence
from typing import NamedTuple

from coded_kmeans.api.records import Commit
from coded_kmeans.api.result_transfers import ResultKey
from coded_kmeans.api.shapes import Shape
from coded_kmeans.api.tasks import ResultPart
from coded_kmeans.coordinator.state.progress import JobProgress
from coded_kmeans.coordinator.state.start import HOME_GROUP_INDEX
from coded_kmeans.lloyd.layout import ShareKind, ShareLayout
from coded_kmeans.planning.result_transfers import predict_part_bytes

MAXIMUM_PART_COUNT = 256


class ResultCopy(NamedTuple):
    """An object of the shape in effect, from which an object of the target can be made."""

    name: str
    group_index: int


class RetainedResult(NamedTuple):
    key: ResultKey
    receiving_group_index: int
    copies: tuple[ResultCopy, ...]
    """Sharings of the same values, in the order of preference."""
    row_counts: tuple[int, ...] = ()
    holder_count: int = 0


class PlannedTransfer(NamedTuple):
    sending_group_index: int
    receiving_group_index: int
    parts: dict[ResultKey, ResultPart]


def _iterate_commit_results(progress: JobProgress, commit: Commit, group_count: int) -> Iterator[RetainedResult]:
    """The working centers of earlier iterations, and those of a job that has not succeeded, have no further use."""
    iteration, releases = commit.iteration, tuple(map(ResultCopy, commit.releases, range(len(commit.releases))))
    for index in range(group_count):
        start = index % len(releases)
        yield RetainedResult(
            ResultKey(iteration, commit.release_kind, index), index, releases[start:] + releases[:start]
        )
    if iteration == progress.job.parameters.iteration_count:
        copies: dict[ShareKind, tuple[ResultCopy, ...]] = {
            kind: (ResultCopy(name, HOME_GROUP_INDEX),) for kind, name in commit.get_home_objects().items() if name
        }
        if commit.release_kind != "centers":
            copies["centers"] = tuple(map(ResultCopy, commit.centers, range(len(commit.centers))))
        for kind, each in copies.items():
            key, holder_count = ResultKey(iteration, kind, HOME_GROUP_INDEX), len(progress.start.history_holders)
            yield RetainedResult(key, HOME_GROUP_INDEX, each, holder_count=holder_count)
    for batch in progress.batches if progress.job.parameters.label_bits else ():
        yield RetainedResult(
            ResultKey(iteration, "labels", batch.index),
            batch.index * group_count // len(progress.batches),
            (ResultCopy(commit.labels[batch.index], commit.label_groups[batch.index]),),
            tuple(segment.row_count for segment in batch.segments),
        )


def list_retained_results(progress: JobProgress, target: Shape) -> list[RetainedResult]:
    """Return every object that a download or a warm start needs in `target`."""
    commits = progress.retained_commits
    return [result for commit in commits for result in _iterate_commit_results(progress, commit, target.group_count)]


def plan_transfers(
    job_id: str,
    shape_number: int,
    layouts: tuple[ShareLayout, ShareLayout],
    results: Sequence[RetainedResult],
    senders: Mapping[str, int],
    byte_limit: int,
) -> list[PlannedTransfer]:
    """Return tasks for those `results` of which enough workers hold a copy, according to the bitmaps `senders`.

    `layouts` are those of the sending and the receiving groups. A task keeps enough common senders for S to pause.
    """
    group, transfers = layouts[0].group, []
    open_transfers: dict[tuple[int, int, bool], tuple[PlannedTransfer, int, int]] = {}
    """By groups and field: the latest task, the bitmap of its senders, and its bytes."""
    for key, receiver_index, copies, row_counts, holder_count in results:
        if not (
            copy := next((each for each in copies if senders[each.name].bit_count() >= group.decoding_count), None)
        ):
            continue
        part = ResultPart(key.kind, copy.name, key.format_prefix(job_id, shape_number), row_counts, holder_count)
        route, part_bytes = (copy.group_index, receiver_index, key.kind == "labels"), predict_part_bytes(*layouts, part)
        transfer, common_senders, byte_count = open_transfers.get(route, (None, 0, 0))
        needed_count = min(common_senders.bit_count(), group.decoding_count + group.fault_threshold)
        if (
            transfer is None
            or len(transfer.parts) == MAXIMUM_PART_COUNT
            or byte_count + part_bytes > byte_limit
            or (common_senders & senders[copy.name]).bit_count() < needed_count
        ):
            transfers.append(transfer := PlannedTransfer(copy.group_index, receiver_index, {}))
            common_senders, byte_count = senders[copy.name], 0
        transfer.parts[key] = part
        open_transfers[route] = transfer, common_senders & senders[copy.name], byte_count + part_bytes
    return transfers
