"""The attempts of one group in a job, with the costs and sizes that the coordinator itself uses."""

import math
from collections import Counter
from collections.abc import Mapping
from dataclasses import dataclass, replace
from functools import cached_property

import msgspec

from coded_kmeans.api.config import ClusterConfig
from coded_kmeans.api.frames import MESSAGE_OVERHEAD_BYTES
from coded_kmeans.api.records import describe_excess_batches
from coded_kmeans.api.tasks import (
    AssignTask,
    JobTask,
    PerturbTask,
    PrepareTask,
    ReseedTask,
    SeedTask,
    Task,
    TransferPart,
    TransferTask,
    UpdateTask,
)
from coded_kmeans.errors import InvalidInputError
from coded_kmeans.lloyd.layout import ShareLayout
from coded_kmeans.lloyd.limits import check_job_limits
from coded_kmeans.lloyd.parameters import JobParameters
from coded_kmeans.lloyd.release import choose_release_rule
from coded_kmeans.lloyd.seeding.plan import SeedingPlan, count_sampled_rows
from coded_kmeans.mpc.runtime.cost import Cost
from coded_kmeans.planning import sizing
from coded_kmeans.planning.mask_choice import Resources, prefers_leader_masks
from coded_kmeans.planning.masks import (
    MAXIMUM_OBJECTS_PER_GROUP,
    LeaderMaskPlan,
    MaskPlan,
    choose_masked_block_limit,
    plan_masks,
)
from coded_kmeans.planning.programs import build_program
from coded_kmeans.planning.seeding import choose_masks, choose_perturbed_center_count, choose_round_count
from coded_kmeans.planning.timing import Attempts
from coded_kmeans.planning.uplinks import limit_lane_count
from coded_kmeans.planning.upload_limits import bound_batch_count, check_upload_rows


def _add_framing(cost: Cost) -> Cost:
    return replace(cost, sent_bytes=cost.sent_bytes + cost.message_count * MESSAGE_OVERHEAD_BYTES)


@dataclass(frozen=True)
class Workload:
    """The rows are assumed to spread evenly over the groups."""

    cluster: ClusterConfig
    parameters: JobParameters
    holder_row_counts: tuple[int, ...]
    lane_count: int = 0
    uplink_bytes_per_second: float = math.inf
    """What the sites' uplinks leave each worker."""

    @cached_property
    def layout(self) -> ShareLayout:
        parameters = msgspec.structs.replace(self.parameters, expected_row_count=sum(self.holder_row_counts))
        return ShareLayout(self.cluster.group, parameters)

    @cached_property
    def holder_block_counts(self) -> list[int]:
        return [self.layout.count_blocks(count) for count in self.holder_row_counts]

    @property
    def block_count(self) -> int:
        return -(-sum(self.holder_block_counts) // self.cluster.group_count)

    @property
    def _job_lane_count(self) -> int:
        return limit_lane_count(self.lane_count, self.uplink_bytes_per_second)

    @cached_property
    def _block_limit(self) -> int:
        return sizing.choose_batch_block_limit(self.cluster, self.parameters, self._job_lane_count)

    @cached_property
    def _segment_block_count(self) -> int:
        return sizing.choose_segment_block_count(self.layout, self._block_limit)

    def check_limits(self) -> None:
        """Raise InvalidInputError if a coordinator would refuse the job, or one upload of each holder."""
        cluster, layout, row_counts = self.cluster, self.layout, self.holder_row_counts
        check_job_limits(self.parameters, cluster.group, sum(row_counts))
        plan = self._plan_masks()
        block_count = plan.segment_block_count if isinstance(plan, LeaderMaskPlan) else self._segment_block_count
        segment_row_count = block_count * layout.group.block_row_count
        sizes = sum(row_counts), len(row_counts), segment_row_count, self._block_limit
        if reason := describe_excess_batches(bound_batch_count(layout, cluster.group_count, *sizes)):
            raise InvalidInputError(reason)
        check_upload_rows(max(row_counts), segment_row_count)

    @cached_property
    def batches(self) -> Mapping[int, int]:
        """The number of a pass's batches of each block count."""
        segment_block_count = min(self._segment_block_count, max(self.holder_block_counts))
        batch_count = sizing.count_batches(
            self.block_count, segment_block_count, self._block_limit, self._job_lane_count
        )
        return {max(round(self.block_count / batch_count), 1): batch_count}

    def _predict_cost(self, task: Task) -> Cost:
        return _add_framing(build_program(self.layout.group, task).predict_cost())

    def predict_pass(self, needs_totals: bool, plan: MaskPlan | None = None) -> Attempts:
        """Return the batches of one pass, on the masks of `plan` if there is one."""
        attempts = Counter[Cost]()
        for block_count, count in self._list_batches(plan).items():
            task = AssignTask(self.parameters, (), block_count, "", True, needs_totals)
            attempts[self._predict_cost(plan.create_task(block_count, needs_totals) if plan else task)] += count
        return attempts

    def _list_batches(self, plan: MaskPlan | None) -> Mapping[int, int]:
        return (
            plan.list_batches(self.block_count)
            if plan and (self._job_lane_count or isinstance(plan, LeaderMaskPlan))
            else self.batches
        )

    def predict_update(self) -> list[Cost]:
        """Include the gather of the totals and the scatter of the centers, which run for all other groups at once."""
        parameters, row_count = self.parameters, sum(self.holder_row_counts)
        rule = choose_release_rule(parameters, len(self.holder_row_counts), iteration=1)
        tasks: list[JobTask] = [UpdateTask(parameters, row_count, ("",), "", None, rule)]
        if self.cluster.group_count > 1:
            gather = (TransferPart("totals", ("",), holder_count=rule.holder_count),)
            scatter = TransferPart("centers", ("",)), TransferPart("release", ("",))
            tasks += [TransferTask(parameters, parts, 0) for parts in (gather, scatter)]
        return list(map(self._predict_cost, tasks))

    def _count_sampled_rows(self, is_reseeding: bool) -> int:
        return sum(count_sampled_rows(self.parameters, self.holder_row_counts, is_reseeding))

    def _predict_start_cost(self, task: SeedTask | ReseedTask | PerturbTask) -> Cost:
        return self._predict_cost(choose_masks(self.layout, self._block_limit, task))

    def _predict_perturbation(self, plan: SeedingPlan, release: str | None) -> tuple[Cost, float]:
        center_count = choose_perturbed_center_count(self.layout, plan, self._block_limit)
        task = PerturbTask(
            self.parameters, plan.row_count, (), "", 0, center_count, release, sum(self.holder_row_counts), release
        )
        return self._predict_start_cost(task), self.parameters.cluster_count / center_count

    def predict_reseeding(self) -> list[tuple[Cost, float]]:
        """As `predict_seeding`, for a warm start."""
        plan = SeedingPlan(self.parameters, self._count_sampled_rows(is_reseeding=True))
        task = ReseedTask(self.parameters, plan.row_count, (), "", "", None)
        return [(self._predict_start_cost(task), 1), self._predict_perturbation(plan, "")]

    def predict_seeding(self) -> list[tuple[Cost, float]]:
        """Return the first task of each stage of k-means++, and the number of such tasks. They run in sequence."""
        parameters = self.parameters
        plan = SeedingPlan(parameters, self._count_sampled_rows(is_reseeding=False))
        round_count = min(choose_round_count(self.layout, plan, self._block_limit), parameters.cluster_count)
        cost = self._predict_start_cost(SeedTask(parameters, plan.row_count, (), None, 0, round_count))
        return [(cost, parameters.cluster_count / round_count), self._predict_perturbation(plan, None)]

    def predict_validation(self, block_count: int) -> Attempts:
        attempt_count = -(-block_count // sizing.choose_validation_block_limit(self.layout, self._block_limit))
        cost = sizing.predict_validation_cost(self.layout, -(-block_count // attempt_count))
        return {_add_framing(cost): attempt_count}

    def _plan_masks(self) -> MaskPlan | None:
        cluster, layout, block_limit, lane_count = self.cluster, self.layout, self._block_limit, self._job_lane_count
        resources = Resources(self.uplink_bytes_per_second, self.lane_count)
        sizes = self._segment_block_count, lane_count
        if not (uses_leader_masks := prefers_leader_masks(cluster, layout, block_limit, *sizes, resources)):
            block_limit = choose_masked_block_limit(cluster, layout, block_limit, lane_count)
        return plan_masks(cluster, layout, block_limit, *sizes, uses_leader_masks)

    def count_masks(self) -> tuple[MaskPlan | None, int, int]:
        """Return the masks' plan, the objects that the job needs, and how many fit. Without a budget, all do."""
        if (plan := self._plan_masks()) is None:
            return None, 0, 0
        batches = self._list_batches(plan)
        pass_count = sum(plan.count_batch_objects(block_count) * count for block_count, count in batches.items())
        needed_count = pass_count * (self.parameters.iteration_count + 1)
        count = min(needed_count, MAXIMUM_OBJECTS_PER_GROUP)
        if (budget_bytes := self.cluster.mask_storage_bytes) is not None:
            count = min(budget_bytes // plan.mask_format.estimate_largest_bytes(self.layout.group), count)
        return (plan, needed_count, count) if count >= plan.count_batch_objects(min(batches)) else (None, 0, 0)

    def predict_preparation(self, plan: MaskPlan, object_count: int) -> Attempts:
        attempt_object_count = plan.count_attempt_objects()
        full_count, remainder = divmod(object_count, attempt_object_count)
        sizes = {attempt_object_count: full_count, remainder: 1}
        return {
            self._predict_cost(PrepareTask(plan.mask_format, size)): count
            for size, count in sizes.items()
            if size * count
        }
