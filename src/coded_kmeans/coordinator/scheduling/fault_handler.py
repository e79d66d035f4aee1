"""Carries out the retry policy's verdicts in one group: suspects, the discarding of their inputs, and exclusions."""

import asyncio
import contextlib
import logging
from collections.abc import Collection, Iterable, Sequence

from coded_kmeans.api.control import DeleteObjects
from coded_kmeans.api.objects import parse_object_name
from coded_kmeans.api.tasks import RepairTask
from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.coordinator.context import Context
from coded_kmeans.coordinator.maintenance.losses import count_retained_shares
from coded_kmeans.coordinator.scheduling.attempt import Attempt
from coded_kmeans.coordinator.scheduling.attempt_state import Failure, Success
from coded_kmeans.coordinator.scheduling.retry_policy import Exclude, Restore, RetryPolicy, Slack, Verdict
from coded_kmeans.coordinator.state import lifecycle
from coded_kmeans.coordinator.state.cluster.suspects import SuspectRecord
from coded_kmeans.coordinator.state.progress import ReadyTask
from coded_kmeans.coordinator.waiting import wait_until
from coded_kmeans.errors import UnavailableError
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.lloyd.validation import can_locate_wrong_shares
from coded_kmeans.mpc.runtime.messages import build_bitmap

DISCARD_TIMEOUT_SECONDS = 5.0

logger = logging.getLogger(__name__)


class FaultHandler:
    def __init__(self, context: Context, group_index: int, fence: dict[str, int]) -> None:
        self._context, self._group_index, self._fence = context, group_index, fence
        self._discard_lock = asyncio.Lock()
        self._earlier_omissions: list[int] = []

    def create_policy(self, group: GroupParameters, is_validation: bool = False) -> RetryPolicy:
        """Shares with E = 0 count as unvalidated, because release 0.1.0 may have stored them."""
        has_surplus = group.surplus_count > 0
        confirms_verdict = not (has_surplus and can_locate_wrong_shares(group))
        return RetryPolicy(has_surplus and not is_validation, self._earlier_omissions, is_validation, confirms_verdict)

    def record_success(self, policy: RetryPolicy, omitted: Collection[int]) -> None:
        if omitted and policy.is_validated:
            self._earlier_omissions = sorted(omitted)
            logger.warning("group %d passed its checks without workers %s", self._group_index, sorted(omitted))

    async def clear_suspects(self, worker_indexes: Iterable[int]) -> None:
        """`worker_indexes` have finished an attempt in which no check failed."""
        suspects = self._context.suspects
        for index in sorted(suspects.suspect_workers.intersection(worker_indexes)):
            with contextlib.suppress(UnavailableError):  # The next attempt clears it.
                if await suspects.write_record(index, None, self._fence):
                    logger.info("worker %d has passed the checks, and is no longer a suspect", index)

    async def handle_failure(
        self,
        policy: RetryPolicy,
        failure: Failure,
        slacks: Sequence[Slack],
        omitted: Collection[int],
        group: GroupParameters,
        inputs: Collection[str],
    ) -> Verdict:
        """Pass `failure` to `policy`. Carry out a Restore or an Exclude, or else leave it to the next failure."""
        suspects, verdict = self._context.suspects, policy.record_failure(failure, slacks, omitted)
        suspects.inconsistency_counts[self._group_index] += failure.kind == "inconsistent"
        with contextlib.suppress(UnavailableError):
            match verdict:
                case Restore(index) if policy.is_staged:
                    if await self._discard_inputs(index, group, inputs, is_staged=True):
                        policy.record_restoration(index)
                case Restore(index) if index in suspects.suspect_workers or await self._record_suspect(index):
                    if await self._discard_inputs(index, group, inputs):
                        policy.record_restoration(index)
                case Exclude(index) if await suspects.write_record(index, SuspectRecord("excluded"), self._fence):
                    logger.warning("worker %d is excluded: its shares stayed wrong after their repair", index)
        return verdict

    async def reject_upload(self, validation: ReadyTask, reason: str) -> None:
        with contextlib.suppress(UnavailableError):  # The next series of failures repeats it.
            await lifecycle.reject_upload(self._context, validation, reason, self._fence)

    async def _record_suspect(self, worker_index: int) -> bool:
        if is_recorded := await self._context.suspects.write_record(
            worker_index, SuspectRecord("suspect"), self._fence
        ):
            logger.warning("worker %d is a suspect: its shares failed the checks in several attempts", worker_index)
        return is_recorded

    async def _discard_inputs(
        self, worker_index: int, group: GroupParameters, inputs: Collection[str], is_staged: bool = False
    ) -> bool:
        """Return whether the worker now lacks `inputs`. Repair must be able to restore them from the other copies."""
        context, registry = self._context, self._context.registry
        async with self._discard_lock:
            if not registry.get_responsive_workers([worker_index]):
                return False
            link = registry.links[worker_index]
            others = build_bitmap(context.list_usable_workers(self._group_index)) & ~(1 << worker_index)
            other_suspects = others & build_bitmap(context.suspects.suspect_workers)
            names = sorted(link.objects.intersection(inputs))
            # A quorum of copies remains, or one less with S workers down. Repair makes missing ones first, but
            # staged ones only once fewer than a quorum remain.
            needed_count = max(
                group.quorum - (is_staged or others.bit_count() < group.quorum), group.minimum_sender_count
            )
            for name in names:
                copies = registry.location_bitmaps[name] & others
                if other_suspects & ~copies or copies.bit_count() < count_retained_shares(
                    context, name, group, needed_count
                ):
                    return False
            critical_names = [
                name for name in names if (registry.location_bitmaps[name] & others).bit_count() == group.decoding_count
            ]
            for name in () if is_staged else critical_names:
                if not await self._check_other_copies(worker_index, group, name):
                    return False
            link.send(DeleteObjects(names, is_for_repair=True))
            return not names or await wait_until(lambda: not link.objects.issuperset(names), DISCARD_TIMEOUT_SECONDS)

    async def _check_other_copies(self, worker_index: int, group: GroupParameters, name: str) -> bool:
        """Return whether a repair of `name` without the worker's copy passes, or fails only through that worker.

        If one of only D + 1 + E other copies is wrong, a discard would make every repair fail until workers return.
        """
        context, members = self._context, self._context.get_members(self._group_index)
        progress = context.view.jobs.get(parse_object_name(name)[0])
        if progress is None or (live_object := progress.live_objects.get(name)) is None or worker_index not in members:
            return False
        is_binary, element_counts = live_object.format.field is BINARY_FIELD, {name: live_object.format.element_count}
        (fence_revision,) = self._fence.values()
        attempt = Attempt(
            context.registry,
            group,
            task=RepairTask(is_binary, element_counts, (members.index(worker_index),), group.surplus_count),
            group_index=self._group_index,
            fence=fence_revision,
            workers=members,
            omitted_workers=context.suspects.excluded_workers,
            ignored_senders=[worker_index],
        )
        try:
            outcome = await attempt.run()
        finally:
            attempt.end()
        return isinstance(outcome, Success) or outcome.named_workers == [worker_index]
