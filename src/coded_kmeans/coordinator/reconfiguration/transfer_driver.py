"""Transfers the results of ended jobs to the target shape, while this coordinator holds the lease of group 0.

A job's transfer counts once its record is written. Until then only this process knows the finished attempts, so a
successor starts that job again, with fresh sharings under other names.
"""

import asyncio
import logging
from collections.abc import Collection, Sequence

from coded_kmeans.api.result_transfers import (
    LOST_ID,
    ResultKey,
    ResultTransfer,
    TransferAttempt,
    find_latest_transfer,
)
from coded_kmeans.api.tasks import ResultTransferTask
from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.coordinator.context import Context
from coded_kmeans.coordinator.reconfiguration.transfer_plan import (
    PlannedTransfer,
    list_retained_results,
    plan_transfers,
)
from coded_kmeans.coordinator.reconfiguration.transfers import create_redundancy_test
from coded_kmeans.coordinator.scheduling.attempt import Attempt
from coded_kmeans.coordinator.scheduling.attempt_state import Success
from coded_kmeans.coordinator.scheduling.retry_policy import RetryPolicy, Slack
from coded_kmeans.coordinator.state.job_loader import format_transfer_key
from coded_kmeans.coordinator.state.progress import JobProgress
from coded_kmeans.coordinator.state.start import HOME_GROUP_INDEX
from coded_kmeans.coordinator.waiting import ChangeSignal, repeat_forever
from coded_kmeans.lloyd.layout import ShareLayout
from coded_kmeans.mpc.runtime.messages import build_bitmap, iterate_bitmap

PERIOD_SECONDS = 0.5
CONCURRENT_ATTEMPT_COUNT = 4
"""Of each sending group, and of each receiving one."""
MAXIMUM_HOP_BYTES = 16 * 2**20
"""Of one worker in one attempt."""
BUDGET_DIVISOR = 128
"""A hop has at most this part of the memory budget, because the attempts reserve nothing, like repairs."""

logger = logging.getLogger(__name__)


class ResultTransferDriver:
    def __init__(self, context: Context, fence: dict[str, int]) -> None:
        assert context.cluster.target_shape
        self._context, self._fence, self._target = context, fence, context.cluster.target_shape
        self._target_group = context.cluster.select_shape(self._target.number).group
        self._outputs: dict[str, dict[ResultKey, TransferAttempt]] = {}
        """By job id, the finished attempts that no record names yet."""
        self._sender_slots, self._receiver_slots = (
            [asyncio.Semaphore(CONCURRENT_ATTEMPT_COUNT) for _ in range(shape.group_count)]
            for shape in (context.cluster.shape, self._target)
        )
        self._running: dict[str, asyncio.Task[None]] = {}
        self._earlier_omissions: list[int] = []

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:

            async def follow_jobs() -> None:
                view = self._context.view
                for job_id in self._running.keys() & view.tombstones.keys():
                    self._running.pop(job_id).cancel()
                    self._outputs.pop(job_id, None)
                for job_id in view.jobs.keys() - self._running.keys():
                    self._running[job_id] = tasks.create_task(self._follow_job(job_id))

            await repeat_forever(follow_jobs, self._context.view.changed, PERIOD_SECONDS)

    async def _follow_job(self, job_id: str) -> None:
        """Scan the job's objects again only if its records, its inventories or the exclusions have changed."""
        context, scanned_state = self._context, None

        async def transfer_job() -> None:
            nonlocal scanned_state
            progress = context.view.jobs.get(job_id)
            if not progress or progress.job.state in ("open", "running") or not progress.retained_commits:
                return
            state = progress, context.registry.get_inventory_version(job_id), set(context.suspects.excluded_workers)
            if state != scanned_state and await self._transfer_job(progress):
                scanned_state = state

        await repeat_forever(transfer_job, ChangeSignal(), PERIOD_SECONDS)

    async def _transfer_job(self, progress: JobProgress) -> bool:
        """Transfer the objects that the target lacks, or else write the record. Return whether nothing was left."""
        context, job_id, number = self._context, progress.job.job_id, self._target.number
        latest = find_latest_transfer(progress.transfers, number)
        recorded = latest.list_outputs() if latest else {}
        outputs, has_redundancy = recorded | self._outputs.get(job_id, {}), create_redundancy_test(context)
        pending = []
        for result in list_retained_results(progress, self._target):
            attempt, group_index = outputs.get(result.key), result.receiving_group_index
            if attempt and has_redundancy(result.key.format_prefix(job_id, number) + attempt.attempt_id, group_index):
                continue
            if all(each.name in context.lost_objects for each in result.copies):
                outputs.setdefault(result.key, TransferAttempt(LOST_ID, group_index))
            else:
                pending.append(result)
        if pending:
            usable = [build_bitmap(context.list_usable_workers(index)) for index in range(context.cluster.group_count)]
            locations = context.registry.location_bitmaps
            senders = {name: locations.get(name, 0) & usable[index] for each in pending for name, index in each.copies}
            layouts = progress.retained_layout, ShareLayout(self._target_group, progress.job.parameters)
            byte_limit = min(MAXIMUM_HOP_BYTES, context.cluster.worker_memory_budget_bytes // BUDGET_DIVISOR)
            async with asyncio.TaskGroup() as tasks:
                for transfer in plan_transfers(job_id, number, layouts, pending, senders, byte_limit):
                    tasks.create_task(self._run_transfer(progress, transfer))
        elif outputs != recorded:
            version = latest.version + 1 if latest else 0
            record = ResultTransfer.create(number, version, self._target_group.surplus_count, outputs)
            records = {format_transfer_key(job_id, record.transfer_id): record}
            # The job's new revision makes every view read the record.
            if await context.catalog.write_job(progress.job, progress.revision, records, self._fence):
                logger.info("job %s: transferred %d objects to shape %d", job_id, len(outputs), number)
            await context.view.refresh()
        return not pending and outputs == recorded

    def _list_slacks(self, group: GroupParameters, transfer: PlannedTransfer) -> list[Slack]:
        """Return the usable dealers, those of them that hold every input, and the receivers that can store shares."""
        context, registry = self._context, self._context.registry
        dealers = context.list_usable_workers(transfer.sending_group_index)
        senders = build_bitmap(dealers)
        for part in transfer.parts.values():
            senders &= registry.location_bitmaps.get(part.input, 0)
        receivers = [
            index
            for index in registry.get_responsive_workers(self._target.groups[transfer.receiving_group_index])
            if index not in context.suspects.excluded_workers and not registry.links[index].heartbeat.write_error
        ]
        return [
            Slack(dealers, len(dealers) - group.quorum),
            Slack(list(iterate_bitmap(senders)), senders.bit_count() - group.decoding_count),
            Slack(receivers, len(receivers) - self._target_group.quorum),
        ]

    async def _run_transfer(self, progress: JobProgress, transfer: PlannedTransfer) -> None:
        """Start attempts until one succeeds, or the groups lack the workers for one. The next scan then plans again."""
        group, job_id = progress.retained_layout.group, progress.job.job_id
        policy, named_workers = RetryPolicy(True, self._earlier_omissions), list[int]()
        while True:
            async with (
                self._sender_slots[transfer.sending_group_index],
                self._receiver_slots[transfer.receiving_group_index],
            ):
                dealers, senders, receivers = slacks = self._list_slacks(group, transfer)
                if any(each.margin < 0 for each in slacks):
                    return
                omitted = _limit_omissions(sorted(policy.choose_omitted([dealers, receivers])), slacks)
                ignored = _limit_omissions([*omitted, *reversed(named_workers)], [senders])
                attempt, outcome = self._create_attempt(progress, transfer, policy, omitted, ignored), None
                attempt_id = attempt.plan.attempt_id.hex()
                try:
                    if isinstance(outcome := await attempt.run(), Success):
                        output = TransferAttempt(attempt_id, transfer.receiving_group_index)
                        self._outputs.setdefault(job_id, {}).update(dict.fromkeys(transfer.parts, output))
                        self._earlier_omissions = omitted or self._earlier_omissions
                        await attempt.wait_for_stragglers()
                        return
                finally:
                    attempt.end()
                    if not isinstance(outcome, Success):
                        names = (part.output_prefix + attempt_id for part in transfer.parts.values())
                        self._context.registry.abandoned_names.extend(names)
            logger.warning("job %s: a transfer to shape %d failed: %s", job_id, self._target.number, outcome.reason)
            policy.record_failure(outcome, [dealers, receivers], omitted)
            named_workers += outcome.named_workers
            await asyncio.sleep(policy.delay_seconds)

    def _create_attempt(
        self,
        progress: JobProgress,
        transfer: PlannedTransfer,
        policy: RetryPolicy,
        omitted: Collection[int],
        ignored: Collection[int],
    ) -> Attempt:
        context, receivers = self._context, self._target.groups[transfer.receiving_group_index]
        workers = tuple(dict.fromkeys(context.get_members(transfer.sending_group_index) + receivers))
        (fence_revision,) = self._fence.values()
        return Attempt(
            context.registry,
            progress.retained_layout.group,
            task=ResultTransferTask(
                progress.job.parameters,
                tuple(transfer.parts.values()),
                self._target_group,
                tuple(map(workers.index, receivers)),
                transfer.sending_group_index,
            ),
            group_index=HOME_GROUP_INDEX,
            fence=fence_revision,
            workers=workers,
            job_id=progress.job.job_id,
            omitted_workers=context.suspects.excluded_workers.union(omitted),
            ignored_senders=ignored,
            timeout_factor=policy.timeout_factor,
            follows_failure=policy.inconsistent_count > 0,
        )


def _limit_omissions(candidates: Sequence[int], slacks: Sequence[Slack]) -> list[int]:
    """Return the first `candidates` that all margins allow. A member of both groups counts against each."""
    omitted: list[int] = []
    for index in dict.fromkeys(candidates):
        if all(len({*omitted, index}.intersection(each.workers)) <= each.margin for each in slacks):
            omitted.append(index)
    return omitted
