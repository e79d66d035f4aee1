"""The programs of the tasks that make a job's initial centers, and the sizes of these tasks."""

import functools
import itertools
import math
from collections.abc import Callable
from typing import TypeAlias, TypeVar

import numpy as np
from msgspec.structs import replace

from coded_kmeans.api.objects import ObjectKind
from coded_kmeans.api.tasks import (
    CopyTask,
    OrderTask,
    PackTask,
    PerturbTask,
    ReseedTask,
    SampledRows,
    SampleTask,
    SeedTask,
    StartTask,
    UpdateTask,
)
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.lloyd.layout import ShareKind, ShareLayout
from coded_kmeans.lloyd.outcomes import select_clustered_columns
from coded_kmeans.lloyd.release import build_release
from coded_kmeans.lloyd.seeding.comparison import clamp_coordinates
from coded_kmeans.lloyd.seeding.order import compare_pairs, sort_samples
from coded_kmeans.lloyd.seeding.perturbation import SourceClusters, perturb_points
from coded_kmeans.lloyd.seeding.plan import SeedingPlan
from coded_kmeans.lloyd.seeding.reseeding import (
    ReseedingState,
    add_centers,
    flag_small_clusters,
    get_reseeding_format,
    replace_flagged_centers,
    reseed_centers,
    run_rounds,
)
from coded_kmeans.lloyd.seeding.rounds import (
    SeedingState,
    create_initial_state,
    derive_draws,
    get_sample_format,
    get_state_format,
    iterate_rounds,
)
from coded_kmeans.lloyd.seeding.sample import extract_rows, pack_sample, select_columns
from coded_kmeans.mpc.masks.lockstep import add_with_masks
from coded_kmeans.mpc.primitives.reshare import reshare
from coded_kmeans.mpc.primitives.sources import encode_constant
from coded_kmeans.mpc.runtime.program import Program, Sharing, concatenate, rearrange

MaskedTask: TypeAlias = OrderTask | SeedTask | ReseedTask | PerturbTask
SomeMaskedTask = TypeVar("SomeMaskedTask", bound=MaskedTask)

MAXIMUM_ROUND_COUNT = 8
"""A task stores its state, so a failed attempt loses at most this many rounds."""
SCORES_PER_TRIAL_ROW = 6
"""One sampled row in one trial causes about as much traffic as this many scores of a batch."""
MASK_MEMORY_FACTOR = 2.5
"""The memory of a task with masks, over that of the same task without them."""
MINIMUM_TASK_SCORE_COUNT = 2**17
"""A packing or a perturbation is not split below the memory of this many scores per slot."""
MAXIMUM_TASK_SCORE_COUNT = 2**22
"""Per slot, recomputations included. It keeps a task's messages far below the frame limit under any memory budget."""
SCORES_PER_CENTER_VALUE = 40
"""The cipher and the division of one coordinate, in each slot."""
SCORES_PER_PAIR, PAIR_VALUES_PER_SCORE = 256, 64
"""The comparison of two uploads' samples has a fixed part, and one in proportion to the values of each."""
SORTED_VALUES_PER_SCORE = 8
COPIED_KINDS: tuple[ShareKind, ...] = ("centers", "release", "counts", "fallback", "history")
"""The objects of a warm start's source, in the order of `WarmStart.object_names`."""


def _count_batch_scores(layout: ShareLayout, batch_block_limit: int) -> int:
    score_count = batch_block_limit * layout.group.block_row_count * layout.parameters.cluster_count
    computation_count = 1 if layout.group.surplus_count else 2
    return min(score_count, MAXIMUM_TASK_SCORE_COUNT * layout.group.slot_count // computation_count)


def _count_task_scores(layout: ShareLayout, batch_block_limit: int) -> int:
    """Return the size of a packing or a perturbation, in scores per slot."""
    return max(_count_batch_scores(layout, batch_block_limit) // layout.group.slot_count, MINIMUM_TASK_SCORE_COUNT)


def batch_exceeds_smallest_tasks(layout: ShareLayout, batch_block_limit: int) -> bool:
    """Return whether a batch is larger than one trial, one round of a reseeding, or the perturbation of one center."""
    return _count_task_scores(layout, batch_block_limit) >= 4 * MINIMUM_TASK_SCORE_COUNT


def choose_order_fraction(layout: ShareLayout, plan: SeedingPlan, batch_block_limit: int) -> float:
    """Return the largest part of a sort that one task runs. Without surplus answers, a whole one can exceed 128 MiB."""
    value_limit = SORTED_VALUES_PER_SCORE * _count_task_scores(layout, batch_block_limit)
    return 1 if layout.group.surplus_count or plan.row_count * plan.parameters.feature_count <= value_limit else 0.25


def choose_round_count(layout: ShareLayout, plan: SeedingPlan, batch_block_limit: int) -> int:
    """Return how many rounds with masks fit the memory of two batches, and at least one."""
    score_count = int(2 * _count_batch_scores(layout, batch_block_limit) / MASK_MEMORY_FACTOR)
    return min(max(score_count // (SCORES_PER_TRIAL_ROW * plan.trial_count * plan.row_count), 1), MAXIMUM_ROUND_COUNT)


def choose_trial_count(layout: ShareLayout, plan: SeedingPlan, batch_block_limit: int) -> int:
    """Return how many trials of a round one task runs. It runs alone, and may take two batches' memory."""
    score_count = 2 * _count_task_scores(layout, batch_block_limit) * layout.group.slot_count
    return min(max(score_count // (SCORES_PER_TRIAL_ROW * plan.row_count), 1), plan.trial_count)


def choose_pack_column_count(layout: ShareLayout, plan: SeedingPlan, batch_block_limit: int) -> int:
    """Return how many columns of the sample one task packs. Dropping bits converts each remaining bit to F_p."""
    column_score_count = plan.parameters.feature_count * (plan.parameters.precision_bits if plan.dropped_bits else 1)
    return max(_count_task_scores(layout, batch_block_limit) // column_score_count, 1)


def _count_perturbation_scores(layout: ShareLayout, plan: SeedingPlan) -> int:
    """Return the size of one center's perturbation. All but the comparisons with the sample have a center per slot."""
    parameters, column_count = plan.parameters, get_sample_format(layout.group, plan).shape[1]
    packed_count = SCORES_PER_TRIAL_ROW // 2 * (parameters.cluster_count + 7 * len(plan.list_roots()))
    packed_count += SCORES_PER_CENTER_VALUE * parameters.feature_count
    unpacked_count = SCORES_PER_TRIAL_ROW // 2 * 3 * column_count + parameters.feature_count
    return unpacked_count + -(-packed_count // layout.group.slot_count)


def choose_perturbed_center_count(layout: ShareLayout, plan: SeedingPlan, batch_block_limit: int) -> int:
    """Return how many centers one task perturbs."""
    center_count = _count_task_scores(layout, batch_block_limit) // _count_perturbation_scores(layout, plan)
    return min(max(center_count, 1), plan.parameters.cluster_count)


def choose_pair_count(layout: ShareLayout, sampled_row_count: int, batch_block_limit: int) -> int:
    """Return how many pairs of uploads, with `sampled_row_count` rows each, one task compares."""
    score_count = SCORES_PER_PAIR + sampled_row_count * layout.parameters.feature_count // PAIR_VALUES_PER_SCORE
    return _count_task_scores(layout, batch_block_limit) // score_count


def _list_reseeding_scores(layout: ShareLayout, plan: SeedingPlan, projects_centers: bool) -> list[int]:
    """Return the size of each step."""
    parameters, column_count = plan.parameters, get_sample_format(layout.group, plan).shape[1]
    dropping_score_count = parameters.feature_count * parameters.precision_bits * 2 if plan.dropped_bits else 0
    projection_count = column_count + layout.group.slot_count + parameters.feature_count if projects_centers else 0
    center_score_count = SCORES_PER_TRIAL_ROW // 2 * (column_count + projection_count) + dropping_score_count
    round_score_count = SCORES_PER_TRIAL_ROW * plan.trial_count * column_count
    return [center_score_count] * plan.copied_count + [round_score_count] * len(plan.reseeding_rounds)


def list_reseeding_splits(
    layout: ShareLayout, plan: SeedingPlan, batch_block_limit: int, projects_centers: bool = False
) -> list[int]:
    """Return the `end_step` of each ReseedTask but the last. It runs alone, and may take two batches' memory."""
    splits, score_count, limit = list[int](), 0, 2 * _count_task_scores(layout, batch_block_limit)
    for step, step_score_count in enumerate(_list_reseeding_scores(layout, plan, projects_centers)):
        round_count = step - max(plan.copied_count, *splits[-1:], 0)
        if ((score_count := score_count + step_score_count) > limit and step) or round_count == MAXIMUM_ROUND_COUNT:
            splits.append(step)
            score_count = step_score_count
    return splits


def choose_masks(layout: ShareLayout, batch_block_limit: int, task: SomeMaskedTask) -> SomeMaskedTask:
    """Return `task` with `uses_masks` set to whether it then fits the memory of two batches."""
    if isinstance(task, OrderTask):  # The sorted values may take the other batch.
        end_pair = task.end_pair or sum(math.comb(upload_count, 2) for upload_count, _ in task.runs)
        score_count = 2 * SCORES_PER_PAIR * (end_pair - task.first_pair)
    elif isinstance(task, SeedTask):
        plan = SeedingPlan(task.parameters, task.sample_row_count)
        trial_count = (task.end_round - task.first_round) * ((task.end_trial or plan.trial_count) - task.first_trial)
        score_count = SCORES_PER_TRIAL_ROW * trial_count * plan.row_count // layout.group.slot_count
    elif isinstance(task, ReseedTask):
        plan = SeedingPlan(task.parameters, task.sample_row_count, task.added_cluster_count)
        score_count = sum(_list_reseeding_scores(layout, plan, task.projects_centers)[task.first_step : task.end_step])
    else:
        plan = SeedingPlan(task.parameters, task.sample_row_count)
        score_count = (task.end_center - task.first_center) * _count_perturbation_scores(layout, plan)
    return replace(
        task, uses_masks=MASK_MEMORY_FACTOR * score_count <= 2 * _count_task_scores(layout, batch_block_limit)
    )


def _read_rows(program: Program, rows: SampledRows, feature_count: int) -> Sharing:
    """Return rows[row, feature]. The caller passes the part that it needs to `prepare_input`, which may reshare it."""
    values = program.read_unchecked(rows.inputs, PRIME_FIELD, (feature_count, rows.input_row_count))
    return rearrange(lambda shares: np.concatenate([shares.T[start:end] for start, end in rows.ranges]), values)


def _add_ordering(program: Program, task: OrderTask) -> Sharing:
    rows = program.prepare_input(_read_rows(program, task.rows, task.parameters.feature_count))
    starts = itertools.accumulate((upload_count * row_count for upload_count, row_count in task.runs), initial=0)
    runs = [
        rows[start:end].reshape(upload_count, -1)
        for (start, end), (upload_count, _) in zip(itertools.pairwise(starts), task.runs, strict=True)
    ]
    if task.end_pair:
        return compare_pairs(runs, task.parameters, slice(task.first_pair, task.end_pair)).reshape(1, -1)
    comparisons = None
    if task.first_pair:
        comparisons = program.read_objects(task.comparisons, PRIME_FIELD, (1, task.first_pair)).reshape(-1, 1)
    row_count, feature_count = rows.shape
    values = slice(task.first_row * feature_count, (task.end_row or row_count) * feature_count)
    return sort_samples(runs, task.parameters, comparisons, values).reshape(-1, feature_count).swap_axes(0, 1)


def _add_packing(program: Program, task: PackTask) -> Sharing:
    rows = _read_rows(program, task.rows, task.parameters.feature_count)
    slots = program.prepare_input(select_columns(rows, range(task.first_column, task.end_column)))
    return pack_sample(slots, SeedingPlan(task.parameters, len(rows)))


def _read_state(sample: Sharing, name: str, plan: SeedingPlan, center_count: int) -> SeedingState:
    stored = sample.program.read_objects([name], *get_state_format(sample.program.group, plan, center_count))
    return SeedingState.split(stored[0], sample.shape[1])


def _add_rounds(program: Program, task: SeedTask) -> dict[ObjectKind, Sharing]:
    plan, rounds = SeedingPlan(task.parameters, task.sample_row_count), range(task.first_round, task.end_round)
    sample = program.read_objects(task.sample, *get_sample_format(program.group, plan))
    state = _read_state(sample, task.state, plan, rounds.start) if task.state else create_initial_state(program, plan)
    incumbent = _read_state(sample, task.incumbent, plan, rounds.stop) if task.incumbent else None
    draws = derive_draws(sample, plan, rounds)[:, task.first_trial : task.end_trial]
    *_, state = iterate_rounds(sample, state, draws, plan, incumbent)
    if task.end_trial or rounds.stop < task.parameters.cluster_count or task.parameters.seeding_version > 1:
        return {"seeding": concatenate(state)}
    return {"centers": state.centers * (1 << plan.dropped_bits)}


def _add_perturbation(program: Program, task: PerturbTask) -> dict[ObjectKind, Sharing]:
    parameters, indexes = task.parameters, range(task.first_center, task.end_center)
    plan, cluster_count = SeedingPlan(parameters, task.sample_row_count), parameters.cluster_count
    sample = program.read_objects(task.sample, *get_sample_format(program.group, plan))
    state = _read_state(sample, task.state, plan, cluster_count + indexes.start)
    source = None
    if task.counts is not None:
        source = SourceClusters(
            _read_source_counts(program, task)[indexes.start : indexes.stop], task.large_cluster_size
        )
    perturbed = perturb_points(sample, state, indexes, plan, task.job_row_count, task.release is not None, source)
    state = state._replace(centers=concatenate([state.centers, perturbed.reshape(-1)]))
    if indexes.stop < cluster_count:
        return {"seeding": concatenate(state)}
    centers = state.centers.reshape(2, cluster_count, -1)[1] * (1 << plan.dropped_bits)
    if task.release is None:
        return {"centers": centers}
    if task.fallback is None:
        return {"centers": _complete_release(task, task.release, centers)}
    fallback = _complete_release(task, task.fallback, centers)
    return {"centers": _complete_release(task, task.release, fallback), "fallback": fallback}


def _complete_release(task: PerturbTask, name: str, centers: Sharing) -> Sharing:
    """Return the centers of the release `name`, with `centers` in place of the flagged ones."""
    program = centers.program
    program.stage = "replace"
    release = program.read_objects([name], *ShareLayout(program.group, task.parameters).get_format("release"))
    return reshare(centers * release[:, -1:] + release[:, :-1])


def read_flags(program: Program, task: UpdateTask | ReseedTask, flags_all_centers: bool = False) -> Sharing:
    """Return the flags[center, 1] of `task.centers`."""
    if task.release and not flags_all_centers:
        release_format = ShareLayout(program.group, task.parameters).get_format("release")
        return program.read_objects([task.release], *release_format)[:, -1:]
    return encode_constant(program, PRIME_FIELD, int(flags_all_centers), task.parameters.cluster_count, 1)


def _drop_added_clusters(values: Sharing, task: ReseedTask | PerturbTask) -> Sharing:
    """A ReseedTask reads only the source's clusters of the objects that the CopyTask has padded."""
    return values[: -task.added_cluster_count] if isinstance(task, ReseedTask) and task.added_cluster_count else values


def _read_copy(program: Program, task: ReseedTask | PerturbTask, name: str, kind: ShareKind) -> Sharing:
    copy_format = ShareLayout(program.group, task.parameters).get_format(kind)
    return _drop_added_clusters(program.read_objects([name], *copy_format), task)


def _read_source_counts(program: Program, task: ReseedTask | PerturbTask) -> Sharing:
    if task.counts is None:
        return _drop_added_clusters(encode_constant(program, PRIME_FIELD, 1, task.parameters.cluster_count), task)
    return _read_copy(program, task, task.counts, "counts")[:, 0]


def _compute_source_flags(program: Program, task: ReseedTask) -> Sharing:
    """Return the flags[center, 1] of the copied centers that may be rows."""
    flags = _drop_added_clusters(read_flags(program, task), task)
    if not task.minimum_source_count:
        return flags
    return flag_small_clusters(flags, _read_source_counts(program, task), task.minimum_source_count)


def _pad_clusters(values: Sharing, added_count: int) -> Sharing:
    """Append zeros for the added clusters to values[center, :]."""
    if not added_count:
        return values
    return rearrange(
        lambda shares: np.concatenate([shares, np.zeros((added_count, values.shape[1]), shares.dtype)]), values
    )


def _carry_fallback(
    task: ReseedTask, centers: Sharing, flags: Sharing, source_fallback: Sharing | None
) -> tuple[Sharing, Sharing]:
    """Return the job's fallback[center, feature] before the perturbation, and needs_perturbation[center, 1]."""
    program = centers.program
    may_be_row = flag_small_clusters(flags, _read_source_counts(program, task), task.large_cluster_size)
    if source_fallback is None or task.perturbs_fallback:
        return centers, may_be_row
    zeros = encode_constant(program, PRIME_FIELD, 0, *flags.shape)
    return replace_flagged_centers(centers, may_be_row, source_fallback), zeros


def _add_reseeding(program: Program, task: ReseedTask) -> dict[ObjectKind, Sharing]:
    plan = SeedingPlan(task.parameters, task.sample_row_count, task.added_cluster_count)
    sample = program.read_objects(task.sample, *get_sample_format(program.group, plan))
    centers, source_fallback = _read_copy(program, task, task.centers, "centers"), None
    steps, state = plan.reseeding_steps[task.first_step : task.end_step], None
    get_flags = functools.cache(functools.partial(_compute_source_flags, program, task))
    if task.fallback is not None:
        source_fallback = _read_copy(program, task, task.fallback, "fallback")
        centers = replace_flagged_centers(centers, get_flags(), source_fallback)
    if task.state is not None:
        stored = program.read_objects([task.state], *get_reseeding_format(program.group, plan, steps.start))
        state = ReseedingState.split(stored[0], sample.shape[1], steps.start)
    if state is None or steps.start < len(centers):
        is_projected = get_flags()[steps.start : steps.stop] if task.projects_centers else None
        state = add_centers(sample, state, centers[steps.start : steps.stop], is_projected, plan)
    if not (rounds := range(len(state.points) - len(centers), steps.stop - len(centers))):
        return {"seeding": state.flatten_values()}
    ignored_flags = get_flags() if task.parameters.has_fallback_centers else None
    state, is_empty = run_rounds(sample, state, _read_source_counts(program, task), ignored_flags, rounds, plan)
    if task.end_step:
        return {"seeding": state.flatten_values()}
    flags, fallback = get_flags(), None
    if task.parameters.has_fallback_centers:
        fallback, needs_perturbation = _carry_fallback(task, centers, flags, source_fallback)
        flags = concatenate([flags, needs_perturbation], axis=1)
    centers, flags, seeding_state = reseed_centers(state, centers, flags, is_empty, plan)
    outputs: dict[ObjectKind, Sharing] = {"release": build_release(centers, flags[:, :1])}
    if fallback is not None:
        outputs["fallback"] = build_release(_pad_clusters(fallback, plan.added_count), flags[:, 1:])
    if task.parameters.seeding_version == 1:
        return {"centers": centers, **outputs}
    return {"seeding": concatenate(seeding_state), **outputs}


def _add_copy(program: Program, task: CopyTask) -> dict[ObjectKind, Sharing]:
    """A source with fewer surplus answers has a higher degree, at most the product degree. A reshare lowers it.

    A source without fallback centers has an earlier seeding version, so its centers may exceed `coordinate_limits`.
    """
    source = replace(task.parameters, cluster_count=task.parameters.cluster_count - task.added_cluster_count)
    layout, program.stage = ShareLayout(program.group, source), "copy"
    names = zip(COPIED_KINDS, (task.centers, task.release, task.counts, task.fallback, task.history), strict=True)
    get_format = functools.partial(layout.get_format, holder_count=task.history_holder_count)
    copies: dict[ObjectKind, Sharing] = {
        kind: reshare(program.read_objects([name], *get_format(kind))) for kind, name in names if name
    }
    if task.fallback is None:
        copies["centers"] = clamp_coordinates(copies["centers"], task.parameters)
    return {kind: _pad_clusters(values, task.added_cluster_count) for kind, values in copies.items()}


def _add_masked_task(
    program: Program, task: SomeMaskedTask, add_task: Callable[[Program, SomeMaskedTask], dict[ObjectKind, Sharing]]
) -> dict[ObjectKind, Sharing]:
    return add_with_masks(program, lambda each: add_task(each, task)) if task.uses_masks else add_task(program, task)


def add_start_task(program: Program, task: StartTask) -> dict[ObjectKind, Sharing]:
    """Return the unchecked outputs of `task`, in the group that runs it."""
    match task:
        case SampleTask():
            rows_format = ShareLayout(program.group, task.parameters).get_format("rows", task.block_count)
            rows = select_clustered_columns(program.read_objects(task.inputs, *rows_format), task.parameters)
            return {"sample": extract_rows(rows, task.row_indexes)}
        case OrderTask():
            return _add_masked_task(program, task, lambda *arguments: {"sample": _add_ordering(*arguments)})
        case PackTask():
            return {"sample": _add_packing(program, task)}
        case SeedTask():
            return _add_masked_task(program, task, _add_rounds)
        case ReseedTask():
            return _add_masked_task(program, task, _add_reseeding)
        case PerturbTask():
            return _add_masked_task(program, task, _add_perturbation)
        case CopyTask():
            return _add_copy(program, task)
