"""What follows a failed attempt, for tasks and repairs alike. It has no clock and no I/O.

Theory of operation
-------------------
A lost or stalled attempt is repeated after a growing delay, and a stall doubles the timeouts. A failed check is most
likely transient, so it is simply repeated too. Evidence lasts only as long as one task keeps failing, so transient
faults never add up over a night. If the checks keep failing, two things run together:

*The sweep* finds a quorum that works. Each attempt omits as many workers as the quorum allows: first those that the
reports point at, or whose omission helped an earlier task, and then all others in turn. It blames nobody.

*The test of a suspect* finds out who is at fault. A worker that is named in SUSPECT_COUNT attempts discards the task's
inputs, and repair restores them. The sweep then keeps it in and omits the others, because a faulty dealer, king or
receiver can make it look wrong. It is excluded only if it is still named after each other worker has been omitted
CROSS_CHECK_COUNT times. With S workers down nobody can be omitted, so its inputs are only restored again: an exclusion
would pause the job even after a transient fault has ended, and could not help it to advance.

In slices only one leader sees a wrong reply. A single report therefore names a worker too, unless the previous such
report came from the same worker, which may itself be faulty. The worker under test leads a run, so that its dealings
and its own replies are checked.

Unvalidated inputs may be wrong through a holder's fault. They are evidence against nobody, and their task is given up
after the same sweeps, or after one if they are staged.
Only the failures that the inputs can have caused count towards that.
If nobody can be omitted, a named worker's staged shares are restored once. Their commitment checks that repair.
journal/fault-location.md has the alternatives.
"""

import math
from collections import Counter
from collections.abc import Collection, Sequence
from dataclasses import dataclass
from random import Random
from typing import NamedTuple, TypeAlias

from coded_kmeans.coordinator.scheduling.attempt_state import Failure

RETRY_DELAY_SECONDS = 0.25
MAXIMUM_DELAY_SECONDS = 5.0
MAXIMUM_TIMEOUT_FACTOR = 8
SUSPECT_COUNT = 2
RETEST_COUNT = 3
"""The attempts that must name a suspect after its inputs were restored."""
CROSS_CHECK_COUNT = 2
"""With 1, a transient fault in the one attempt without a faulty dealer would get its victim excluded."""
NAMED_FRACTION = 0.8
"""Of the attempts that name any worker, those that must name the suspect. A faulty dealer's victims vary."""
FULL_SWEEP_COUNT = 3
"""From this many inconsistent attempts on, the next one omits as many workers as possible."""
SWEEP_SUSPENSION_COUNT = 4
"""Times the timeout factor: the inconsistent attempts that omit nobody after an omission met failing links."""
GIVE_UP_COUNTS = (10, 24)
"""The least and the most inconsistent attempts after which unvalidated inputs are given up."""


class Slack(NamedTuple):
    """An attempt may omit any `margin` of these workers of one group."""

    workers: Sequence[int]
    margin: int
    dispensable_workers: Sequence[int] = ()
    """All usable members, unless they are only a quorum. Any of them could be what makes a suspect look wrong."""


class Restore(NamedTuple):
    """Have the worker discard the task's inputs, and call `record_restoration`. Validated ones make it a suspect."""

    worker_index: int


class Exclude(NamedTuple):
    worker_index: int


@dataclass(frozen=True)
class GiveUp:
    pass


Verdict: TypeAlias = Restore | Exclude | GiveUp | None


class RetryPolicy:
    def __init__(
        self,
        is_validated: bool,
        earlier_omissions: Sequence[int] = (),
        is_staged: bool = False,
        confirms_verdict: bool = False,
    ) -> None:
        """`earlier_omissions` are the workers without which the group's last inconsistent task succeeded.

        With `confirms_verdict`, two attempts must find an upload invalid. At E = 0 one error can falsify a verdict.
        """
        self._needs_confirmation = confirms_verdict
        self.is_validated, self._earlier_omissions = is_validated, earlier_omissions
        self.is_staged, self._input_failure_count = is_staged, 0
        self.self_reporting_workers: set[int] = set()
        """Those whose unvalidated inputs have failed a check of their own, such as that of the commitment."""
        self._cleared_workers: set[int] = set()
        """Those without which the unvalidated inputs have failed a check. None of them is the only cause."""
        self.timeout_factor, self.delay_seconds = 1, 0.0
        self.failure_count = self.inconsistent_count = 0
        self._delay_count = self._sweep_count = self._naming_attempt_count = 0
        self.is_sweeping, self._sweep_start_count = True, 1
        self._swept_workers: set[int] = set()
        self._omission_counts: Counter[int] = Counter()
        self._scores: Counter[int] = Counter()
        """How often any report pointed at each worker, or it was the only one to report."""
        self._located_workers: dict[int, None] = {}
        self._location_counts: Counter[int] = Counter()
        self._naming_counts: Counter[int] = Counter()
        self._last_named_workers: list[int] = []
        self._last_reporters: dict[int, int] = {}
        """For each worker, the sender of the latest single report that pointed at it."""
        self.restored_workers: dict[int, int] = {}
        """The naming count of each suspect when it discarded its inputs."""

    @property
    def _leading_worker(self) -> int | None:
        """The worker that nearly all attempts name that name any."""
        for index, count in self._naming_counts.most_common(1):
            if self.is_validated and count >= NAMED_FRACTION * self._naming_attempt_count:
                return index
        return None

    @property
    def tested_worker(self) -> int | None:
        """The worker that must take part in the next attempt, so that it is either cleared or named again."""
        if (index := self._leading_worker) is None:
            return None
        if index not in self.restored_workers:
            is_pending = self._naming_counts[index] < SUSPECT_COUNT and index in self._last_named_workers
        else:
            is_retesting = index in self._last_named_workers and not self._has_failed_retest(index)
            is_pending = is_retesting or self.is_sweeping
        return index if is_pending else None

    @property
    def first_leader(self) -> int | None:
        """The worker that should lead a run of the next attempt. Without a sweep, a faulty one would do so for ever."""
        return self.tested_worker if self.is_sweeping else None

    def _has_failed_retest(self, worker_index: int) -> bool:
        return self._naming_counts[worker_index] >= self.restored_workers[worker_index] + RETEST_COUNT

    def _list_unswept(self, slack: Slack) -> list[int]:
        skipped = {self.tested_worker, *self._swept_workers}
        return [index for index in slack.workers if index not in skipped] if slack.margin > 0 else []

    def choose_omitted(self, slacks: Sequence[Slack]) -> set[int]:
        """Return the workers that the next attempt leaves out. `slacks` has one entry for each of its groups."""
        if self.inconsistent_count < self._sweep_start_count:
            return set()
        return {index for slack in slacks for index in self._choose_in_group(slack)}

    def _choose_in_group(self, slack: Slack) -> list[int]:
        located = [index for index in reversed(self._located_workers) if index in slack.workers]
        if not (unswept := self._list_unswept(slack)):
            return []
        if self._sweep_count:  # Several workers may be faulty, so each sweep tries other combinations.
            Random(self._sweep_count).shuffle(unswept)
        scored = [index for index, _ in self._scores.most_common() if index in unswept]
        # Half of them at a time, so that successive tasks narrow them down to the faulty worker.
        earlier = [index for index in self._earlier_omissions if index in unswept]
        earlier = earlier[: (len(self._earlier_omissions) + 1) // 2]
        if self.is_validated:
            order = earlier or (scored if self.inconsistent_count > 1 else [])
        else:
            order = (scored or earlier)[:1] + located[: slack.margin - 1] + (scored or earlier)
        if self.inconsistent_count >= FULL_SWEEP_COUNT:
            order = order + unswept
        # After a stall, part of the margin is left for workers that pause during the attempt.
        return list(dict.fromkeys(order))[: math.ceil(slack.margin / self.timeout_factor)]

    def is_strongly_suspected(self, worker_index: int) -> bool:
        return self._location_counts[worker_index] >= 2 * SUSPECT_COUNT

    def record_restoration(self, worker_index: int) -> None:
        self.restored_workers[worker_index] = self._naming_counts[worker_index]

    def record_failure(self, failure: Failure, slacks: Sequence[Slack], omitted: Collection[int]) -> Verdict:
        """Set `delay_seconds` and `timeout_factor` for the next attempt, and return what to do before it.

        `omitted` are all workers that the attempt left out, whether `choose_omitted` chose them or not.
        """
        self.failure_count += 1
        if failure.kind == "stalled":
            self.timeout_factor = min(2 * self.timeout_factor, MAXIMUM_TIMEOUT_FACTOR)
        is_holder_suspected = self.is_staged and self._input_failure_count and not self._located_workers
        # The margin counts workers that are cut off from the others, or have just paused.
        if omitted and (failure.names_links or (failure.kind == "stalled" and is_holder_suspected)):
            self._sweep_start_count = self.inconsistent_count + SWEEP_SUSPENSION_COUNT * self.timeout_factor
        has_margin = any(slack.margin > 0 for slack in slacks)
        self.is_sweeping = has_margin and self._sweep_count < CROSS_CHECK_COUNT
        if failure.kind == "inconsistent" and self.is_sweeping:
            self.delay_seconds = 0.0
        else:
            self.delay_seconds = min(self._delay_count * RETRY_DELAY_SECONDS, MAXIMUM_DELAY_SECONDS)
            self._delay_count += 1
        if failure.kind == "invalid" and self._needs_confirmation:
            self._needs_confirmation = False
            return None
        if failure.kind != "inconsistent":
            return GiveUp() if failure.kind == "invalid" else None
        self._record_reports(failure, omitted)
        if has_margin and not any(map(self._list_unswept, slacks)):
            self._sweep_count += 1
            self._swept_workers.clear()
        if self.is_validated:
            return self._judge_named_workers([index for slack in slacks for index in slack.dispensable_workers])
        return self._judge_unvalidated_inputs(failure, slacks, omitted)

    def _judge_unvalidated_inputs(self, failure: Failure, slacks: Sequence[Slack], omitted: Collection[int]) -> Verdict:
        has_margin = any(slack.margin > 0 for slack in slacks)
        self_reporters = {index for index, suspect in failure.reports.items() if index == suspect}
        # Without a margin all workers decode the same answers, so only a faulty one reports them alone.
        is_single_report = self.is_staged and len(failure.reports) == 1 and not (has_margin or self_reporters)
        if not (failure.is_worker_fault or is_single_report):
            self._input_failure_count += 1
            self.self_reporting_workers |= self_reporters
            self._cleared_workers.update(omitted)
        members = {index for slack in slacks for index in slack.dispensable_workers}
        if self.is_staged and members and members <= self._cleared_workers:
            return GiveUp()
        is_swept = self._sweep_count >= CROSS_CHECK_COUNT and self._input_failure_count >= GIVE_UP_COUNTS[0]
        if is_swept or self._input_failure_count >= GIVE_UP_COUNTS[has_margin]:
            return GiveUp()
        if self.is_staged and not (has_margin or failure.is_worker_fault or self.restored_workers):
            named = [index for index in self._last_named_workers if self._naming_counts[index] >= SUSPECT_COUNT]
            return Restore(named[0]) if named else None
        return None

    def _record_reports(self, failure: Failure, omitted: Collection[int]) -> None:
        self.inconsistent_count += 1
        self._swept_workers.update(omitted)
        self._omission_counts.update(omitted)
        located = sorted({index for index in failure.reports.values() if index is not None})
        self._location_counts.update(located)
        self._located_workers |= dict.fromkeys(located)
        self._last_named_workers = failure.named_workers or self._record_single_reports(failure)
        self._scores.update([*located, *failure.named_workers, *(failure.reports if len(failure.reports) == 1 else ())])
        self._naming_counts.update(self._last_named_workers)
        self._naming_attempt_count += bool(self._last_named_workers)

    def _record_single_reports(self, failure: Failure) -> list[int]:
        """Return the workers that `failure` points at, except those whose reporter is the same as the last time."""
        reporters = {index: reporter for reporter, index in failure.reports.items() if index is not None}
        named_workers = sorted(index for index, _ in reporters.items() - self._last_reporters.items())
        self._last_reporters |= reporters
        return named_workers

    def _judge_named_workers(self, dispensable_workers: Sequence[int]) -> Verdict:
        unchecked = {index for index in dispensable_workers if self._omission_counts[index] < CROSS_CHECK_COUNT}
        for index in self._last_named_workers:
            count = self._naming_counts[index]
            if index not in self.restored_workers:
                if count >= SUSPECT_COUNT and 2 * count > self._naming_attempt_count:
                    return Restore(index)
            elif unchecked <= {index} and index == self._leading_worker and self._has_failed_retest(index):
                if not dispensable_workers:
                    return Restore(index)
                self._naming_counts.clear()
                self._naming_attempt_count = 0
                return Exclude(index)
        if not dispensable_workers:
            # One wrong stored element may reach a single king, and nobody can be omitted. This excludes no worker.
            for index, count in self._location_counts.most_common(1):
                is_dominant = self.is_strongly_suspected(index) and 2 * count > self.inconsistent_count
                if is_dominant and index not in self.restored_workers:
                    return Restore(index)
        return None
