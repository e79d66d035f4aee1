"""The agreements of one attempt, decided by one coordinator process from the workers' reports.

Most steps accept any quorum and need no agreement. A step in which workers deal does: everybody must use the deals of
the same dealers. Workers report which deals they hold, and the arbiter picks deals that a quorum holds.

An arbiter is never restored or replaced, because a second decision on the same dealt values reveals their
difference (leak). If it is lost, so is the attempt.
"""

import math
from collections import defaultdict
from collections.abc import Callable, Hashable, Iterable, Mapping, Sequence
from typing import Generic, TypeVar

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.mpc.runtime.leader_load import LeaderLoad
from coded_kmeans.mpc.runtime.messages import (
    DEAL_STEP,
    Agreement,
    BlockedReport,
    DealDecision,
    DealReport,
    Decision,
    Report,
    build_bitmap,
    decode_bitmap,
    iterate_bitmap,
)

Item = TypeVar("Item", bound=Hashable)

CONNECTED_QUORUM_TIMEOUT_SECONDS = 1.0
"""How long the arbiter prefers to wait for dealers that hold each other's deals, once it could agree on others."""


class ReceiptTable(Generic[Item]):
    """Which workers hold each dealt item."""

    def __init__(self, quorum: int) -> None:
        self.bitmaps: defaultdict[Item, int] = defaultdict(int)
        self._quorum = quorum

    def record_items(self, position: int, items: Iterable[Item]) -> None:
        """Record that the worker at `position` holds `items`."""
        for item in items:
            self.bitmaps[item] |= 1 << position

    def count_locations(self, item: Item, responsive: int) -> int:
        """Return how many positions in the bitmap `responsive` hold `item`."""
        return (self.bitmaps[item] & responsive).bit_count()

    def select_common(self, items: Iterable[Item], responsive: int, get_dealer: Callable[[Item], int]) -> list[Item]:
        """Return items that one responsive quorum holds together, most widely held first.

        A dealer that lacks a selected item excludes no further worker, so a failed link costs only one of its ends.
        """
        selected, common = [], responsive
        for item in sorted(items, key=lambda item: -self.count_locations(item, responsive)):
            is_excluded = (responsive & ~common) >> get_dealer(item) & 1
            if self.count_locations(item, common) >= (common.bit_count() if is_excluded else self._quorum):
                selected.append(item)
                common &= self.bitmaps[item]
        return selected


def find_connected_workers(received: Sequence[int], receivers: Mapping[int, int], workers: int, quorum: int) -> int:
    """Return at least `quorum` of the bitmap `workers` that hold each other's deals, or 0 if the search finds none.

    `received` has the dealers of each receiver, and `receivers` the converse. The failed links are covered greedily.
    """
    while workers.bit_count() >= quorum:
        unreached = {each: workers & ~(received[each] & receivers[each]) for each in iterate_bitmap(workers)}
        if not any(unreached.values()):
            return workers
        # If a worker has only one failed link, some smallest cover contains the other end.
        ends = [bitmap.bit_length() - 1 for bitmap in unreached.values() if bitmap.bit_count() == 1]
        workers ^= 1 << max((unreached[each].bit_count(), each) for each in ends or unreached)[1]
    return 0


class Arbiter:
    """Has no clock and no I/O: reports go in, and decisions come out."""

    def __init__(self, group: GroupParameters, load: LeaderLoad | None = None, targets: int = 0) -> None:
        """One of the positions in the bitmap `targets`, if there are any, must hold all agreed deals."""
        self._targets = targets
        self._group, self.load = group, load or LeaderLoad()
        self._received_deals = [0] * group.size
        self._deals = ReceiptTable[int](group.quorum)
        self._dealers: tuple[int, ...] = ()
        self._fallback_time = math.inf
        self._agreements: dict[int, Agreement] = {}
        self._blocked_senders: dict[int, int] = {}
        self._decided_steps: set[int] = set()

    def record_report(self, position: int, report: Report) -> None:
        """Pass `report` to the agreement of its step, unless that has ended."""
        if isinstance(report, BlockedReport):
            self._blocked_senders[position] = decode_bitmap(report.senders)
            return
        if report.step in self._decided_steps:
            return
        if isinstance(report, DealReport):
            dealers = decode_bitmap(report.dealers)
            self._deals.record_items(position, iterate_bitmap(dealers & ~self._received_deals[position]))
            self._received_deals[position] |= dealers
            return
        if report.step not in self._agreements:
            self._agreements[report.step] = report.create_agreement(self._group, self._dealers, self.load)
        self._agreements[report.step].record_report(position, report)

    def _select_dealers(self, now: float, responsive: int) -> tuple[int, ...]:
        """A repair is useless if its targets lack an agreed deal, for example because one of their links fails.

        If only a quorum holds the agreed deals, every later step needs all links within it.
        """
        quorum, received = self._group.quorum, [self._received_deals[each] for each in iterate_bitmap(self._targets)]
        if sum(dealers.bit_count() >= quorum for dealers in self._received_deals) < quorum:
            return ()
        for candidates in received or [(1 << self._group.size) - 1]:
            if candidates.bit_count() >= quorum:
                connected = find_connected_workers(
                    self._received_deals, self._deals.bitmaps, candidates & responsive, quorum
                )
                dealers = self._deals.select_common(iterate_bitmap(connected or candidates), responsive, int)
                if len(dealers) >= quorum:
                    self._fallback_time = min(self._fallback_time, now + CONNECTED_QUORUM_TIMEOUT_SECONDS)
                    if connected or now >= self._fallback_time:
                        return tuple(sorted(dealers[:quorum]))
        return ()

    def decide(self, now: float, responsive: int) -> list[Decision]:
        """Return the new decisions. Only the positions in the bitmap `responsive` count towards a quorum."""
        decisions: list[Decision] = []
        if not self._dealers:
            self._dealers = self._select_dealers(now, responsive)
            if self._dealers:
                decisions.append(DealDecision(DEAL_STEP, self._dealers))
        decisions += filter(None, [agreement.decide(now, responsive) for agreement in self._agreements.values()])
        for decision in decisions:
            if decision.is_final:
                self._decided_steps.add(decision.step)
                self._agreements.pop(decision.step, None)
        return decisions

    def find_failing_links(self, responsive: int) -> list[tuple[int, int]]:
        """Return the (sender, receiver) positions whose missing messages block the deal, the slices or a hop."""
        missing = self.load.silent_senders if self._dealers else dict(enumerate(~each for each in self._received_deals))
        if not any(missing.values()):  # A worker that is not blocked itself may just have nothing to send.
            blocked = build_bitmap(position for position, senders in self._blocked_senders.items() if senders)
            missing = {position: blocked & ~self._blocked_senders[position] for position in iterate_bitmap(blocked)}
        return [
            (sender, receiver)
            for receiver in iterate_bitmap(responsive)
            for sender in iterate_bitmap(responsive & missing.get(receiver, 0))
            if sender != receiver
        ]
