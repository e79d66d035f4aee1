"""The agreement on the owners of one conversion's pivots.

The arbiter gives each pivot to a worker that has reached the conversion. If an owner misses a heartbeat or stays
silent, a further round gives its pivots to others. The final decision names one deal per pivot that a quorum holds.

An owner learns its coordinate, whether or not its deal is used. So no worker ever gets a second role in one instance
of the code (leak). If no such worker is left, the conversion waits for an earlier owner, or the attempt is replaced.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from typing import ClassVar

import msgspec

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.mpc.runtime.arbiter import ReceiptTable
from coded_kmeans.mpc.runtime.leader_load import LeaderLoad
from coded_kmeans.mpc.runtime.messages import Decision, Report, build_bitmap, decode_bitmap, iterate_bitmap

NO_OWNER = -1
MINIMUM_REASSIGNMENT_SECONDS = 0.1


class Roles(msgspec.Struct, frozen=True, array_like=True):
    """The numbers of coordinates in each of the `instance_count` independent instances of a code."""

    instance_count: int
    pivot_count: int
    free_count: int

    def get_free_owners(self, dealers: Sequence[int], instance: int) -> Sequence[int]:
        """Return the agreed dealers that own the free coordinates of `instance`. Each dealer serves at most one."""
        return dealers[instance * self.free_count : (instance + 1) * self.free_count]


class PivotReport(Report, frozen=True):
    """The first report says that the worker has reached this conversion."""

    roles: Roles
    owners: tuple[bytes, ...]
    """For each round, the bitmap of the pivot owners whose deal the worker holds."""

    def create_agreement(self, group: GroupParameters, dealers: Sequence[int], load: LeaderLoad) -> "PivotAgreement":
        return PivotAgreement(group, self.step, self.roles, dealers, load)


class PivotAssignment(Decision, frozen=True):
    """Starts the next round. Pivots are listed by instance, then by row of the code."""

    is_final: ClassVar[bool] = False
    owners: tuple[int, ...]
    """NO_OWNER for a pivot that takes no part in this round."""
    late_positions: tuple[int, ...] = ()
    """Workers that have not reached the conversion. They get their shares as seeds."""


class PivotDecision(Decision, frozen=True):
    rounds: tuple[int, ...]
    """For each pivot, the round whose owner's deal everybody uses."""


class PivotAgreement:
    """The `Agreement` of one conversion. `dealers` are those of the deal, who own the free coordinates."""

    def __init__(
        self, group: GroupParameters, step: int, roles: Roles, dealers: Sequence[int], load: LeaderLoad | None = None
    ) -> None:
        self._group, self._step, self._row_count, self._load = group, step, roles.pivot_count, load or LeaderLoad()
        instances = range(roles.instance_count)
        self._role_owners = [build_bitmap(roles.get_free_owners(dealers, instance)) for instance in instances]
        self._reported: dict[int, list[int]] = {}  # Ordered by the time of the latest report.
        self._receipts = ReceiptTable[tuple[int, int]](group.quorum)
        self._candidates: list[list[tuple[int, int]]] = [[] for _ in range(roles.instance_count * roles.pivot_count)]
        self._round_count = 0
        self._assigned_at, self._round_seconds = 0.0, MINIMUM_REASSIGNMENT_SECONDS
        self._reassign_at: float | None = None

    def record_report(self, position: int, report: PivotReport) -> None:
        previous, owners = self._reported.pop(position, []), [decode_bitmap(bitmap) for bitmap in report.owners]
        for round_index, bitmap in enumerate(owners):
            for owner in iterate_bitmap(bitmap & ~previous[round_index] if round_index < len(previous) else bitmap):
                self._receipts.bitmaps[round_index, owner] |= 1 << position
        self._reported[position] = owners

    def list_eligible_workers(self, instance: int, round_index: int, workers: list[int]) -> list[int]:
        """Return those of `workers` that may own a pivot of `instance` in round `round_index`."""
        return [worker for worker in workers if not self._role_owners[instance] >> worker & 1]

    def _assign_pivots(self, pivots: Iterable[int], workers: list[int], responsive: int) -> PivotAssignment | None:
        """Spread `pivots` evenly over the eligible ones of `workers`, which are in the order of preference."""
        owners = [NO_OWNER] * len(self._candidates)
        loads: Counter[int] = Counter()
        by_instance = defaultdict(list)
        for pivot in pivots:
            by_instance[pivot // self._row_count].append(pivot)
        for instance, instance_pivots in by_instance.items():
            eligible = self.list_eligible_workers(instance, self._round_count, workers)
            for pivot, owner in zip(instance_pivots, sorted(eligible, key=loads.__getitem__), strict=False):
                owners[pivot] = owner
                loads[owner] += 1
                self._role_owners[instance] |= 1 << owner
                self._candidates[pivot].append((self._round_count, owner))
        if not loads:
            return None
        self._round_count += 1
        self._reassign_at = None
        late = [each for each in range(self._group.size) if each not in self._reported or not responsive >> each & 1]
        late.sort(key=lambda position: responsive >> position & 1)
        return PivotAssignment(self._step, tuple(owners), tuple(late[: self._group.privacy_threshold]))

    def _replace_paused_owners(self, pivots: list[int], workers: list[int], responsive: int) -> PivotAssignment | None:
        """Give those of `pivots` whose owners have all missed a heartbeat to the `workers` with the fewest pivots."""
        timely, candidates = self._load.timely, self._candidates
        if not (pivots := [each for each in pivots if not any(timely >> owner & 1 for _, owner in candidates[each])]):
            return None
        pivot_counts = Counter(owner for deals in candidates for _, owner in deals)
        return self._assign_pivots(pivots, sorted(workers, key=pivot_counts.__getitem__), responsive)

    def decide(self, now: float, responsive: int) -> PivotAssignment | PivotDecision | None:
        workers = [worker for worker in self._reported if responsive >> worker & 1]
        if len(workers) < self._group.quorum:
            return None
        timely_workers = [worker for worker in workers if self._load.timely >> worker & 1]
        has_timely_quorum = len(timely_workers) >= self._group.quorum
        if not self._round_count:
            self._assigned_at, owners = now, timely_workers if has_timely_quorum else workers
            return self._assign_pivots(range(len(self._candidates)), owners, responsive)
        best = [
            max(candidates, key=lambda deal: (self._receipts.count_locations(deal, responsive), deal))
            for candidates in self._candidates
        ]
        held = set(self._receipts.select_common(dict.fromkeys(best), responsive, lambda deal: deal[1]))
        failed = [pivot for pivot, deal in enumerate(best) if deal not in held]
        if not failed:
            return PivotDecision(self._step, tuple(round_index for round_index, _ in best))
        # Without a timely quorum the cause is usually overload, which a further round would increase.
        if has_timely_quorum and (assignment := self._replace_paused_owners(failed, timely_workers, responsive)):
            return assignment
        missing_owners = {best[pivot][1] for pivot in failed}
        if len(missing_owners) > self._group.fault_threshold:
            return None
        if self._reassign_at is None:
            # The timeout is twice the time that the other owners took. Their replacements need that time too.
            self._round_seconds = max(now - self._assigned_at, self._round_seconds)
            self._reassign_at = now + self._round_seconds
        if now < self._reassign_at:
            return None
        replacements = [each for each in workers[::-1] if each not in missing_owners]
        if assignment := self._assign_pivots(failed, replacements, responsive):
            self._assigned_at = now
        return assignment
