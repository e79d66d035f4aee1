"""Predicts a job's time, traffic, memory and disk."""

import math
from collections.abc import Callable
from dataclasses import dataclass
from typing import Literal, NamedTuple, TypeAlias

from coded_kmeans.api.config import ClusterConfig
from coded_kmeans.errors import InvalidInputError
from coded_kmeans.planning import sizing
from coded_kmeans.planning.engines import ENGINE_MEMORY_BYTES
from coded_kmeans.planning.timing import Attempts, Machine, Pauses, Resource, count_bytes, count_paused_workers
from coded_kmeans.planning.workload import Workload

BASE_MEMORY_BYTES = 90 * 2**20
MaskForm: TypeAlias = Literal["none", "value", "compact", "leader"]


@dataclass(frozen=True)
class Prediction:
    """docs/cost.md defines the fields."""

    group_size: int
    group_count: int
    engine_count: int
    batches_per_group: int
    batch_row_count: int
    batch_hop_count: int
    update_hop_count: int
    bottleneck: Resource
    upload_seconds: float
    validation_seconds: float
    seeding_seconds: float
    reseeding_seconds: float
    pass_seconds: float
    last_pass_seconds: float
    update_seconds: float
    job_seconds: float
    paused_worker_count: int
    paused_pass_seconds: float
    paused_last_pass_seconds: float
    paused_job_seconds: float
    upload_bytes: int
    validation_bytes: int
    job_bytes: int
    inter_operator_bytes: int
    bytes_per_row_pass: float
    full_pass_bytes_per_row: float
    peak_worker_bytes: int
    paused_peak_worker_bytes: int
    worker_disk_bytes: int
    mask_form: MaskForm
    mask_coverage: float
    mask_worker_bytes: int
    preparation_seconds: float
    paused_preparation_seconds: float
    preparation_bytes_per_row_pass: float
    masked_pass_seconds: float
    paused_masked_pass_seconds: float
    masked_job_seconds: float
    paused_masked_job_seconds: float
    masked_bytes_per_row_pass: float
    masked_inter_operator_bytes: int
    ten_gigabit_bottleneck: Resource
    ten_gigabit_paused_job_seconds: float
    ten_gigabit_paused_masked_job_seconds: float
    ten_gigabit_paused_preparation_seconds: float


class _Totals(NamedTuple):
    """Seconds or bytes."""

    full_pass: float
    last_pass: float
    masked_pass: float
    update: float
    preparation: float
    job: float
    masked_job: float


class JobAttempts:
    """The attempts of one group from the first preparation to the last commit."""

    def __init__(self, workload: Workload) -> None:
        plan, needed_count, mask_count = workload.count_masks()
        self.passes = [workload.predict_pass(needs_totals) for needs_totals in (True, False)]
        self.update, self._iteration_count = workload.predict_update(), workload.parameters.iteration_count
        self._masked_passes, self.mask_coverage, self.mask_bytes = self.passes, 0.0, 0
        self._preparation: Attempts = {}
        self.mask_form: MaskForm = "none"
        if plan:
            value_form: MaskForm = "compact" if plan.mask_format.is_compact else "value"
            self.mask_form = "leader" if plan.mask_format.serves_one_leader else value_form
            self._masked_passes = [workload.predict_pass(needs_totals, plan) for needs_totals in (True, False)]
            self._preparation = workload.predict_preparation(plan, mask_count)
            self.mask_coverage = mask_count / needed_count
            self.mask_bytes = mask_count * plan.mask_format.estimate_bytes(workload.layout.group)

    def add_attempts(self, measure: Callable[[Attempts], float], update: float) -> _Totals:
        """`measure` gives the seconds or bytes of concurrent attempts, and `update` those of one update."""
        full, last, masked, masked_last = map(measure, self.passes + self._masked_passes)
        job = self._iteration_count * (full + update) + last
        saving = self._iteration_count * (full - masked) + last - masked_last
        preparation = measure(self._preparation) if self._preparation else 0.0
        return _Totals(full, last, masked, update, preparation, job, job - self.mask_coverage * saving)

    def predict_seconds(self, machine: Machine, pauses: Pauses) -> _Totals:
        """An update has too few bytes to leave a paused worker behind."""
        update_seconds = sum(map(machine.predict_lockstep_seconds, self.update))
        return self.add_attempts(lambda attempts: machine.predict_seconds(attempts, pauses), update_seconds)

    def count_traffic(self, cluster: ClusterConfig) -> _Totals:
        """Return the bytes that all workers send. Only one group runs the update."""
        worker_count = cluster.group_count * cluster.group_size
        update_bytes = cluster.group_size * sum(cost.sent_bytes for cost in self.update)
        return self.add_attempts(lambda attempts: worker_count * count_bytes(attempts), update_bytes)

    def predict_memory_bytes(self, budget_bytes: int, lane_count: int) -> int:
        """Return the peak of the passes and of the preparations. Attempts start while they fit, and one always does."""
        limit, byte_counts = sizing.compute_attempt_memory_limit(budget_bytes, lane_count), []
        for attempts in (self.passes[0], self._masked_passes[0], self._preparation):
            byte_counts.append(min(sum(count * cost.peak_memory_bytes for cost, count in attempts.items()), limit))
            byte_counts += [cost.memory_bytes for cost in attempts]
        engine_count = min(lane_count, sum(self.passes[0].values()))
        return BASE_MEMORY_BYTES + engine_count * ENGINE_MEMORY_BYTES + max(byte_counts)


def create_pauses(cluster: ClusterConfig, paused_count: int | None) -> Pauses:
    maximum_count = cluster.group_count * cluster.fault_threshold
    if paused_count is None:
        paused_count = min(count_paused_workers(cluster.group_count * cluster.group_size), maximum_count)
    if paused_count > maximum_count:
        raise InvalidInputError(
            f"{cluster.group_count} groups with fault threshold {cluster.fault_threshold} tolerate at most "
            f"{maximum_count} paused workers, got {paused_count}"
        )
    return Pauses(cluster.group, cluster.group_count, paused_count)


def _compute_inter_operator_fraction(cluster: ClusterConfig, operator_count: int | None) -> float:
    """Return the fraction of a group's pairs of workers that have different operators, if these have equal parts."""
    size, minimum_count = cluster.group_size, -(-cluster.group_size // cluster.privacy_threshold)
    if operator_count is not None and operator_count < minimum_count:
        raise InvalidInputError(
            f"groups of {size} workers with privacy threshold {cluster.privacy_threshold} need at least "
            f"{minimum_count} operators, got {operator_count}"
        )
    worker_count, larger_count = divmod(size, operator_count or size)
    pair_count = (operator_count or size) * math.comb(worker_count, 2) + larger_count * worker_count
    return 1 - pair_count / math.comb(size, 2)


def _predict_upload_seconds(workload: Workload, machine: Machine) -> tuple[float, float]:
    """Return the time until the last share is stored, and from then to the last acknowledgement.

    All holders upload at once. The limit is the largest one's link and then its validation, or the workers' links.
    """
    cluster, largest_count = workload.cluster, max(workload.holder_block_counts)
    block_seconds = workload.layout.get_format("rows").byte_count / machine.maximum_bytes_per_second
    holder_seconds, worker_seconds = (
        largest_count * cluster.group_size * block_seconds,
        workload.block_count * block_seconds,
    )
    total_seconds = max(
        holder_seconds + machine.predict_seconds(workload.predict_validation(-(-largest_count // cluster.group_count))),
        worker_seconds + machine.predict_seconds(workload.predict_validation(workload.block_count)),
    )
    return max(holder_seconds, worker_seconds), total_seconds - max(holder_seconds, worker_seconds)


def predict_job(
    workload: Workload,
    machine: Machine,
    paused_count: int | None = None,
    operator_count: int | None = None,
) -> Prediction:
    """Raise InvalidInputError if the job would be refused. By default, each worker has its own operator."""
    cluster, layout, row_count = workload.cluster, workload.layout, sum(workload.holder_row_counts)
    workload.check_limits()
    pauses = create_pauses(cluster, paused_count)
    inter_operator_fraction = _compute_inter_operator_fraction(cluster, operator_count)
    job, batch_count = JobAttempts(workload), sum(workload.batches.values())
    batch = max(job.passes[0], key=lambda cost: cost.sent_bytes)

    seconds = job.predict_seconds(machine, create_pauses(cluster, 0))
    paused, fast = (job.predict_seconds(each, pauses) for each in (machine, machine.replace_link()))
    upload_seconds, validation_seconds = _predict_upload_seconds(workload, machine)
    seeding_seconds, reseeding_seconds = (
        sum(task_count * machine.predict_start_seconds(cost, cluster.group) for cost, task_count in stages)
        for stages in (workload.predict_seeding(), workload.predict_reseeding())
    )

    worker_count = cluster.group_count * cluster.group_size
    row_pass_count = row_count * (workload.parameters.iteration_count + 1)
    traffic = job.count_traffic(cluster)
    upload_bytes = sum(workload.holder_block_counts) * layout.get_format("rows").byte_count * cluster.group_size
    validation_bytes = worker_count * count_bytes(workload.predict_validation(workload.block_count))
    inter_operator_bytes, masked_inter_operator_bytes = (
        upload_bytes + round(inter_operator_fraction * (validation_bytes + byte_count))
        for byte_count in (traffic.job, traffic.preparation + traffic.masked_job)
    )

    memory_bytes = job.predict_memory_bytes(cluster.worker_memory_budget_bytes, workload.lane_count)
    return Prediction(
        group_size=cluster.group_size,
        group_count=cluster.group_count,
        engine_count=workload.lane_count,
        batches_per_group=batch_count,
        batch_row_count=-(-row_count // (cluster.group_count * batch_count)),
        batch_hop_count=batch.hop_count,
        update_hop_count=sum(cost.hop_count for cost in job.update),
        bottleneck=machine.find_bottleneck(job.passes[0]),
        upload_seconds=upload_seconds,
        validation_seconds=validation_seconds,
        seeding_seconds=seeding_seconds,
        reseeding_seconds=reseeding_seconds,
        pass_seconds=seconds.full_pass,
        last_pass_seconds=seconds.last_pass,
        update_seconds=seconds.update,
        job_seconds=seconds.job,
        paused_worker_count=pauses.paused_count,
        paused_pass_seconds=paused.full_pass,
        paused_last_pass_seconds=paused.last_pass,
        paused_job_seconds=paused.job,
        upload_bytes=upload_bytes,
        validation_bytes=validation_bytes,
        job_bytes=round(traffic.job),
        inter_operator_bytes=inter_operator_bytes,
        bytes_per_row_pass=traffic.job / row_pass_count,
        full_pass_bytes_per_row=traffic.full_pass / row_count,
        peak_worker_bytes=memory_bytes,
        paused_peak_worker_bytes=memory_bytes,
        worker_disk_bytes=sizing.count_disk_bytes(layout, workload.block_count, sum(workload.batches.values())),
        mask_form=job.mask_form,
        mask_coverage=job.mask_coverage,
        mask_worker_bytes=job.mask_bytes,
        preparation_seconds=seconds.preparation,
        paused_preparation_seconds=paused.preparation,
        preparation_bytes_per_row_pass=traffic.preparation / row_pass_count,
        masked_pass_seconds=seconds.masked_pass,
        paused_masked_pass_seconds=paused.masked_pass,
        masked_job_seconds=seconds.masked_job,
        paused_masked_job_seconds=paused.masked_job,
        masked_bytes_per_row_pass=traffic.masked_job / row_pass_count,
        masked_inter_operator_bytes=masked_inter_operator_bytes,
        ten_gigabit_bottleneck=machine.replace_link().find_bottleneck(job.passes[0]),
        ten_gigabit_paused_job_seconds=fast.job,
        ten_gigabit_paused_masked_job_seconds=fast.masked_job,
        ten_gigabit_paused_preparation_seconds=fast.preparation,
    )
