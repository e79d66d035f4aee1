"""Copies batches of one group to a group that would otherwise wait for it (journal/group-balance.md).

The source keeps its rows, so a copy is optional: a failed transfer blames no worker and delays no task.
"""

import asyncio
import bisect
import contextlib
import itertools
import logging
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence

from coded_kmeans.api.objects import format_object_name
from coded_kmeans.api.records import Batch
from coded_kmeans.api.tasks import TransferPart, TransferTask
from coded_kmeans.coordinator.context import Context
from coded_kmeans.coordinator.scheduling.attempt import Attempt
from coded_kmeans.coordinator.scheduling.attempt_state import Success
from coded_kmeans.coordinator.state.catalog import BatchCopy, TaskResult, format_copy_key
from coded_kmeans.coordinator.state.progress import JobProgress, can_copy_batches
from coded_kmeans.coordinator.state.results import write_while_running
from coded_kmeans.coordinator.state.start import HOME_GROUP_INDEX
from coded_kmeans.coordinator.state.uploads.storage_checks import check_free_disk
from coded_kmeans.coordinator.waiting import repeat_forever, retry_until_available
from coded_kmeans.errors import RefusedError
from coded_kmeans.mpc.runtime.messages import build_bitmap
from coded_kmeans.planning.sizing import (
    BATCHES_IN_FLIGHT,
    choose_batch_sizes,
    choose_copy_block_limit,
    count_disk_bytes,
)

PERIOD_SECONDS = 1.0
RETRY_DELAY_SECONDS = (1.0, 300.0)
"""The first and the longest delay after a failure. Its partial outputs occupy disk until the job ends."""

logger = logging.getLogger(__name__)


def _list_finish_seconds(results: Sequence[TaskResult]) -> list[float]:
    start_time = min((each.started_at for each in results), default=0.0)
    return [each.finished_at - start_time for each in results]


def _estimate_slowdown(source: Sequence[TaskResult], receiver: Sequence[TaskResult], batch_row_count: int) -> float:
    """Return the source's time for its finished rows, or for one more batch, relative to the receiver's for as many.

    The results are sorted by `finished_at`. Concurrent batches finish together, so at one instant the finished rows
    of two equally fast groups can differ by several batches.
    """
    source_seconds, receiver_seconds = max(_list_finish_seconds(source), default=0.0), _list_finish_seconds(receiver)
    receiver_rows = list(itertools.accumulate(each.row_count for each in receiver))
    row_count, ratios = sum(each.row_count for each in source), [0.0]
    for added_count, seconds in ((0, source_seconds), (batch_row_count, max([source_seconds, *receiver_seconds]))):
        index = bisect.bisect_left(receiver_rows, row_count + added_count - batch_row_count / 2)
        ratios += [seconds / each for each in receiver_seconds[index : index + 1] if each > 0]
    return max(ratios)


def list_useful_moves(progress: JobProgress, source_index: int) -> Iterator[tuple[Batch, int]]:
    """Yield a batch of group `source_index` and the index of a group that would finish it earlier, best first."""
    job = progress.job
    if job.state != "running" or not can_copy_batches(progress.cluster, job):
        return
    pass_index = job.committed_iteration
    if all(progress.find_batch_result(pass_index, batch) for batch in progress.get_batches(pass_index)):
        pass_index += 1
    if job.speculative_ranges and not pass_index:  # That pass has other batches, and its times include idle ones.
        return
    results: defaultdict[int, list[TaskResult]] = defaultdict(list)
    remaining_rows: Counter[int] = Counter()
    candidates = []
    for batch in progress.batches:
        if result := progress.find_batch_result(pass_index, batch):
            bisect.insort(results[result.group_index], result, key=lambda each: each.finished_at)
            continue
        group_indexes = progress.get_batch_groups(batch)
        remaining_rows.update(dict.fromkeys(group_indexes, batch.row_count))
        if group_indexes == (source_index,):
            candidates.append(batch)
    source_rows = sum(batch.row_count for batch in candidates) + sum(each.row_count for each in results[source_index])
    # Only the home group is connected to all others.
    receivers = range(progress.cluster.group_count) if source_index == HOME_GROUP_INDEX else [HOME_GROUP_INDEX]
    for index in sorted(set(receivers) - {source_index}, key=remaining_rows.__getitem__):
        finished, remaining = sum(each.row_count for each in results[index]), remaining_rows[index]
        batch_row_count = max((batch.row_count for batch in candidates), default=0)
        slowdown = _estimate_slowdown(results[source_index], results[index], batch_row_count)
        for batch in reversed(candidates[BATCHES_IN_FLIGHT:]):
            is_earlier = finished + remaining + batch.row_count < source_rows * slowdown
            if not remaining or (is_earlier and finished >= remaining):  # Earlier in the pass, the speeds are noise.
                yield batch, index


def list_transfer_parts(progress: JobProgress, batch: Batch) -> list[TransferPart]:
    """Divide the segments of `batch` into consecutive transfers, which are not sliced and reserve no memory."""
    # With twice the largest segment, every part is at least half full.
    block_limit = max(
        choose_copy_block_limit(progress.layout, progress.cluster.group_count), 2 * max(batch.block_counts)
    )
    ends = itertools.accumulate(choose_batch_sizes(list(batch.block_counts), block_limit), initial=0)
    return [
        TransferPart("rows", batch.object_names[start:end], sum(batch.block_counts[start:end]))
        for start, end in itertools.pairwise(ends)
    ]


class BatchMover:
    def __init__(self, context: Context, group_index: int, fence: dict[str, int]) -> None:
        self._context, self._group_index, self._fence = context, group_index, fence
        self._delay_seconds = RETRY_DELAY_SECONDS[0]

    async def run(self) -> None:
        await repeat_forever(self._move_next_batch, self._context.view.changed, PERIOD_SECONDS)

    def _has_quorums(self, batch: Batch, receiver_index: int) -> bool:
        context = self._context
        senders = build_bitmap(context.list_usable_workers(self._group_index))
        for name in batch.object_names:
            senders &= context.registry.location_bitmaps.get(name, 0)
        return senders.bit_count() >= context.cluster.group.quorum and context.has_quorum(receiver_index)

    def _has_disk_space(self, progress: JobProgress, batch: Batch, receiver_index: int) -> bool:
        """As much must remain free as the job's rows occupy in the receiving group, which covers their results."""
        batches = [each for each in progress.batches if receiver_index in progress.get_batch_groups(each)]
        held_bytes = progress.layout.get_format("rows", sum(each.block_count for each in batches)).byte_count
        added_bytes = count_disk_bytes(progress.layout, batch.block_count, batch_count=1)
        try:
            check_free_disk(self._context, receiver_index, added_bytes, held_bytes)
        except RefusedError:
            return False
        return True

    async def _move_next_batch(self) -> None:
        for progress in self._context.view.jobs.values():
            for batch, index in list_useful_moves(progress, self._group_index):
                if self._has_quorums(batch, index) and self._has_disk_space(progress, batch, index):
                    await self._move_batch(progress, batch, index)
                    return

    async def _transfer_parts(self, progress: JobProgress, batch: Batch, receiver_index: int) -> bool:
        """Return whether every part was transferred. Otherwise no record names the earlier parts."""
        job_id, parts, objects = progress.job.job_id, list_transfer_parts(progress, batch), []
        with contextlib.ExitStack() as unrecorded_outputs:
            for part in parts:
                attempt = self._create_attempt(progress, part, receiver_index)
                unrecorded_outputs.callback(attempt.discard_outputs)
                try:
                    if not isinstance(outcome := await attempt.run(), Success):
                        logger.warning(
                            "job %s: the transfer of batch %d was abandoned: %s", job_id, batch.index, outcome.reason
                        )
                        return False
                    name = format_object_name(job_id, "rows", attempt.plan.attempt_id.hex())
                    objects.append((name, part.block_count))
                    if len(objects) == len(parts):
                        unrecorded_outputs.pop_all()  # Before the write, which may take effect even if it is cancelled.
                        await self._record_copy(
                            job_id, BatchCopy(batch.index, receiver_index, objects[0][0], (*objects[1:],))
                        )
                    await attempt.wait_for_stragglers()
                finally:
                    attempt.end()
        return True

    async def _move_batch(self, progress: JobProgress, batch: Batch, receiver_index: int) -> None:
        if await self._transfer_parts(progress, batch, receiver_index):
            self._delay_seconds = RETRY_DELAY_SECONDS[0]
            return
        await asyncio.sleep(self._delay_seconds)
        self._delay_seconds = min(2 * self._delay_seconds, RETRY_DELAY_SECONDS[1])

    def _create_attempt(self, progress: JobProgress, part: TransferPart, receiver_index: int) -> Attempt:
        context = self._context
        (fence_revision,) = self._fence.values()
        return Attempt(
            context.registry,
            progress.layout.group,
            task=TransferTask(progress.job.parameters, (part,), receiver_index),
            group_index=self._group_index,
            fence=fence_revision,
            workers=context.get_members(self._group_index) + context.get_members(receiver_index),
            job_id=progress.job.job_id,
            omitted_workers=context.suspects.excluded_workers,
        )

    async def _record_copy(self, job_id: str, copy: BatchCopy) -> None:
        context, key = self._context, format_copy_key(job_id, copy.batch_index)

        async def write_copy() -> None:
            if await write_while_running(context, job_id, {key: 0, **self._fence}, {key: copy}):
                logger.info("job %s: copied batch %d to group %d", job_id, copy.batch_index, copy.group_index)
            await context.view.refresh()

        await retry_until_available(write_copy)
