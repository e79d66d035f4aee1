"""The agreements of one attempt, decided once by one coordinator process from the workers' reports.

An arbiter is never restored or replaced: a second decision on the same dealt values would leak.
"""

from collections import Counter, defaultdict
from collections.abc import Hashable, Iterable, Sequence
from typing import Generic, TypeVar

from coded_kmeans.coding.conversion_code import get_conversion_code
from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.mpc.preprocessing import DEAL_STEP
from coded_kmeans.mpc.runtime.messages import (
    NO_OWNER,
    DealDecision,
    DealReport,
    Decision,
    PivotAssignment,
    PivotDecision,
    PivotReport,
    Report,
    build_mask,
    decode_mask,
    iterate_mask,
)

MINIMUM_REASSIGNMENT_SECONDS = 0.1

Item = TypeVar("Item", bound=Hashable)


class _Holdings(Generic[Item]):
    """Which workers hold each dealt item."""

    def __init__(self, quorum: int) -> None:
        self.masks: defaultdict[Item, int] = defaultdict(int)
        self._quorum = quorum

    def count_holders(self, item: Item, responsive: int) -> int:
        return (self.masks[item] & responsive).bit_count()

    def select_common(self, items: Iterable[Item], responsive: int) -> list[Item]:
        """Return items that one responsive quorum holds together, most widely held first."""
        selected, common = [], responsive
        for item in sorted(items, key=lambda item: -self.count_holders(item, responsive)):
            if self.count_holders(item, common) >= self._quorum:
                selected.append(item)
                common &= self.masks[item]
        return selected


class _PivotAgreement:
    """Assigns the pivots of one conversion, replaces owners that stay silent, and fixes one deal per pivot."""

    def __init__(self, group: GroupParameters, report: PivotReport, dealers: Sequence[int]) -> None:
        self._group, self._step = group, report.step
        code = get_conversion_code(group, report.is_prime)
        self._row_count = len(code.pivots)
        self._role_holders = [build_mask(code.get_free_owners(dealers, index)) for index in range(code.rotation_count)]
        self._reported: dict[int, list[int]] = {}  # Ordered by the time of the latest report.
        self._holdings = _Holdings[tuple[int, int]](group.quorum)
        self._candidates: list[list[tuple[int, int]]] = [[] for _ in range(code.rotation_count * self._row_count)]
        self._round_count = 0
        self._assigned_at = 0.0
        self._reassign_at: float | None = None
        self.missing_owners: list[int] = []

    def record_report(self, position: int, owners: Sequence[int]) -> None:
        previous = self._reported.pop(position, [])
        for round_index, mask in enumerate(owners):
            for owner in iterate_mask(mask & ~previous[round_index] if round_index < len(previous) else mask):
                self._holdings.masks[round_index, owner] |= 1 << position
        self._reported[position] = list(owners)

    def _assign_pivots(
        self, pivots: Iterable[int], workers: list[int], now: float, responsive: int
    ) -> PivotAssignment | None:
        """Give each pivot to one of `workers` that has never had a role in its rotation, evenly."""
        owners = [NO_OWNER] * len(self._candidates)
        loads: Counter[int] = Counter()
        by_rotation = defaultdict(list)
        for pivot in pivots:
            by_rotation[pivot // self._row_count].append(pivot)
        for rotation, rotation_pivots in by_rotation.items():
            eligible = [worker for worker in workers if not self._role_holders[rotation] >> worker & 1]
            for pivot, owner in zip(rotation_pivots, sorted(eligible, key=loads.__getitem__), strict=False):
                owners[pivot] = owner
                loads[owner] += 1
                self._role_holders[rotation] |= 1 << owner
                self._candidates[pivot].append((self._round_count, owner))
        if not loads:
            return None
        self._round_count += 1
        self._assigned_at, self._reassign_at = now, None
        late = [each for each in range(self._group.size) if each not in self._reported or not responsive >> each & 1]
        late.sort(key=lambda position: responsive >> position & 1)
        return PivotAssignment(self._step, tuple(owners), tuple(late[: self._group.privacy_threshold]))

    def decide(self, now: float, responsive: int) -> PivotAssignment | PivotDecision | None:
        workers = [worker for worker in self._reported if responsive >> worker & 1]
        if len(workers) < self._group.quorum:
            return None
        if not self._round_count:
            return self._assign_pivots(range(len(self._candidates)), workers, now, responsive)
        best = [
            max(candidates, key=lambda deal: (self._holdings.count_holders(deal, responsive), deal))
            for candidates in self._candidates
        ]
        held = set(self._holdings.select_common(dict.fromkeys(best), responsive))
        failed = [pivot for pivot, deal in enumerate(best) if deal not in held]
        if not failed:
            return PivotDecision(self._step, tuple(round_index for round_index, _ in best))
        self.missing_owners = sorted({best[pivot][1] for pivot in failed})
        if len(self.missing_owners) > self._group.fault_threshold:
            return None
        if self._reassign_at is None:  # Allow the last owners as long again as the others took.
            self._reassign_at = now + max(now - self._assigned_at, MINIMUM_REASSIGNMENT_SECONDS)
        if now < self._reassign_at:
            return None
        return self._assign_pivots(
            failed, [worker for worker in workers[::-1] if worker not in self.missing_owners], now, responsive
        )


class Arbiter:
    def __init__(self, group: GroupParameters) -> None:
        self._group = group
        self._heard = [0] * group.size
        self._deals = _Holdings[int](group.quorum)
        self._dealers: tuple[int, ...] = ()
        self._conversions: dict[int, _PivotAgreement] = {}
        self._decided_steps: set[int] = set()

    def record_report(self, position: int, report: Report) -> None:
        if report.step in self._decided_steps:
            return
        if isinstance(report, DealReport):
            dealers = decode_mask(report.dealers)
            for dealer in iterate_mask(dealers & ~self._heard[position]):
                self._deals.masks[dealer] |= 1 << position
            self._heard[position] |= dealers
            return
        if report.step not in self._conversions:
            self._conversions[report.step] = _PivotAgreement(self._group, report, self._dealers)
        self._conversions[report.step].record_report(position, [decode_mask(mask) for mask in report.owners])

    def decide(self, now: float, responsive: int) -> list[Decision]:
        """Return the new decisions. Only the positions in the mask `responsive` count towards a quorum."""
        decisions: list[Decision] = []
        if not self._dealers:
            dealers = self._deals.select_common(range(self._group.size), responsive)[: self._group.quorum]
            if len(dealers) == self._group.quorum:
                self._dealers = tuple(sorted(dealers))
                self._decided_steps.add(DEAL_STEP)
                decisions.append(DealDecision(DEAL_STEP, self._dealers))
        for step, agreement in list(self._conversions.items()):
            if decision := agreement.decide(now, responsive):
                decisions.append(decision)
            if isinstance(decision, PivotDecision):
                self._decided_steps.add(step)
                del self._conversions[step]
        return decisions

    def find_failing_links(self, responsive: int) -> list[tuple[int, int]]:
        """Return the (sender, receiver) positions whose missing messages hold up the deal."""
        if self._dealers:
            return []
        return [
            (sender, receiver)
            for receiver in iterate_mask(responsive)
            for sender in iterate_mask(responsive & ~self._heard[receiver])
            if sender != receiver
        ]
