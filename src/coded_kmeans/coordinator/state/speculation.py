"""Which batches of the first pass run before the cutoff, as pure functions of a job's records.

Pass 0 delivers no labels, so it may cut the rows differently from the later passes. A *speculative batch* has
consecutive segments of one acknowledged upload. Its result is keyed by its input objects, so it is valid whenever they
are part of the job, and a withdrawal affects no other. The seal adopts the finished ones (journal/speculation.md).
"""

import itertools
from collections.abc import Iterable, Iterator, Sequence

from coded_kmeans.api.config import ClusterConfig
from coded_kmeans.api.objects import compute_token
from coded_kmeans.api.records import Batch, JobRecord, Manifest, SegmentRange, list_group_segments
from coded_kmeans.coordinator.state.catalog import TaskKey
from coded_kmeans.planning.sizing import choose_batch_sizes

MINIMUM_SCORE_COUNT = 100_000
"""Rows times clusters, of one upload in one group. A smaller attempt would have mostly fixed costs."""
MAXIMUM_BATCH_COUNT = 4096
"""Keeps `JobRecord.speculative_ranges` small."""


def can_speculate(job: JobRecord) -> bool:
    """Return whether the job may have results of speculative batches, even of withdrawn uploads.

    Only a file gives centers that depend on no row. Without a cutoff, the seal usually follows the uploads at once. The
    totals before the final update count by holder. With E = 0, a failed check must fail the job.
    """
    if not job.initial_centers or job.cutoff is None or job.parameters.iteration_count < 2 or not job.surplus_count:
        return False
    row_count = job.row_count + sum(each.row_count for each in job.withdrawals)
    return row_count * job.parameters.cluster_count >= MINIMUM_SCORE_COUNT


def _iterate_ranges(cluster: ClusterConfig, job: JobRecord, manifests: Sequence[Manifest]) -> Iterator[SegmentRange]:
    layout, ends = job.get_layout(cluster), [0] * cluster.group_count
    for manifest, group_index in itertools.product(manifests, range(cluster.group_count)):
        row_counts = [segment.row_count for segment in list_group_segments([manifest], group_index)]
        start, ends[group_index] = ends[group_index], ends[group_index] + len(row_counts)
        if sum(row_counts) * job.parameters.cluster_count >= MINIMUM_SCORE_COUNT:
            sizes = choose_batch_sizes(list(map(layout.count_blocks, row_counts)), job.batch_block_limit)
            for bounds in itertools.pairwise(itertools.accumulate(sizes, initial=start)):
                yield SegmentRange(group_index, *bounds)


def list_speculative_batches(
    cluster: ClusterConfig, job: JobRecord, manifests: Sequence[Manifest]
) -> dict[TaskKey, tuple[SegmentRange, Batch]]:
    """Return the candidates before the seal, and then the adopted ones. Their indexes follow the job's own batches."""
    ranges: Iterable[SegmentRange] = job.speculative_ranges
    if job.sealed_at is None and can_speculate(job):
        ranges = itertools.islice(_iterate_ranges(cluster, job, manifests), MAXIMUM_BATCH_COUNT)
    elif not ranges:
        return {}
    layout, batches = job.get_layout(cluster), {}
    segments_by_group = [list_group_segments(manifests, index) for index in range(cluster.group_count)]
    for index, each in enumerate(ranges, sum(map(len, job.batch_sizes))):
        segments = tuple(segments_by_group[each.group_index][each.start : each.end])
        block_counts = tuple(layout.count_blocks(segment.row_count) for segment in segments)
        batch = Batch(index, each.group_index, segments, block_counts)
        token = compute_token(job.initial_centers[each.group_index], *batch.object_names)
        batches[TaskKey(job.job_id, 0, "speculate", int(token[:15], 16))] = each, batch
    return batches


def list_first_pass_batches(batches: Sequence[Batch], adopted: Sequence[Batch]) -> list[Batch]:
    """Return the `adopted` batches, and what they leave of each of the job's `batches`.

    A remainder has a new index, so that no copy of the whole batch in another group is taken for it.
    """
    names, remainders = {name for batch in adopted for name in batch.object_names}, []
    for batch in batches:
        is_kept = [name not in names for name in batch.object_names]
        if any(is_kept):
            index = batch.index if all(is_kept) else len(batches) + len(adopted) + batch.index
            segments = tuple(itertools.compress(batch.segments, is_kept))
            block_counts = tuple(itertools.compress(batch.block_counts, is_kept))
            remainders.append(Batch(index, batch.group_index, segments, block_counts))
    return [*adopted, *remainders]
