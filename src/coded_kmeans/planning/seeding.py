"""The programs of the tasks that make a job's initial centers, and the number of k-means++ rounds in one task."""

import numpy as np

from coded_kmeans.api.objects import ObjectKind
from coded_kmeans.api.tasks import CopyTask, PackTask, ReseedTask, SampleTask, SeedTask, StartTask, UpdateTask
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.lloyd.layout import ShareKind, ShareLayout
from coded_kmeans.lloyd.release import build_release
from coded_kmeans.lloyd.seeding.plan import SeedingPlan
from coded_kmeans.lloyd.seeding.reseeding import reseed_centers
from coded_kmeans.lloyd.seeding.rounds import (
    SeedingState,
    choose_center,
    create_initial_state,
    derive_draws,
    get_sample_format,
    get_state_format,
)
from coded_kmeans.lloyd.seeding.sample import extract_rows, order_sample, pack_sample
from coded_kmeans.mpc.primitives.reshare import reshare
from coded_kmeans.mpc.primitives.sources import encode_constant
from coded_kmeans.mpc.runtime.program import Program, Sharing, concatenate, rearrange

MAXIMUM_ROUND_COUNT = 8
"""A task stores its state, so a failed attempt loses at most this many rounds."""
SCORES_PER_TRIAL_ROW = 6
"""One sampled row in one trial causes about as much traffic as this many scores of a batch."""


def choose_round_count(layout: ShareLayout, plan: SeedingPlan, batch_block_limit: int) -> int:
    """Return how many rounds fit the memory of one batch, and at least one."""
    score_count = batch_block_limit * layout.group.block_row_count * layout.parameters.cluster_count
    return min(max(score_count // (SCORES_PER_TRIAL_ROW * plan.trial_count * plan.row_count), 1), MAXIMUM_ROUND_COUNT)


def _add_packing(program: Program, task: PackTask) -> Sharing:
    plan = SeedingPlan(task.parameters, sum(end - start for start, end in task.ranges))
    values = program.read_objects(task.inputs, PRIME_FIELD, (task.parameters.feature_count, plan.row_count))
    rows = rearrange(lambda shares: np.concatenate([shares.T[start:end] for start, end in task.ranges]), values)
    return pack_sample(order_sample(rows, task.upload_row_counts, task.parameters, task.is_reseeding), plan)


def _add_rounds(program: Program, task: SeedTask) -> dict[ObjectKind, Sharing]:
    plan, rounds = SeedingPlan(task.parameters, task.sample_row_count), range(task.first_round, task.end_round)
    sample = program.read_objects([task.sample], *get_sample_format(program.group, plan))
    if task.state is None:
        state = create_initial_state(program, plan)
    else:
        stored = program.read_objects([task.state], *get_state_format(program.group, plan, rounds.start))
        state = SeedingState.split(stored[0], sample.shape[1])
    draws = derive_draws(sample, plan, rounds)
    for index in range(len(rounds)):
        state = choose_center(sample, state, draws[index], plan)
    if rounds.stop < task.parameters.cluster_count:
        return {"seeding": concatenate(state)}
    return {"centers": state.centers * (1 << plan.dropped_bits)}


def read_flags(program: Program, task: UpdateTask | ReseedTask) -> Sharing:
    """Return the flags[center, 1] of `task.centers`."""
    if task.release and not task.flags_all_centers:
        release_format = ShareLayout(program.group, task.parameters).get_format("release")
        return program.read_objects([task.release], *release_format)[:, -1:]
    return encode_constant(program, PRIME_FIELD, int(task.flags_all_centers), task.parameters.cluster_count, 1)


def _add_reseeding(program: Program, task: ReseedTask) -> dict[ObjectKind, Sharing]:
    plan, layout = SeedingPlan(task.parameters, task.sample_row_count), ShareLayout(program.group, task.parameters)
    sample = program.read_objects([task.sample], *get_sample_format(program.group, plan))
    centers = program.read_objects([task.centers], *layout.get_format("centers"))
    counts = program.read_objects([task.counts], *layout.get_format("counts"))[:, 0]
    centers, flags = reseed_centers(sample, centers, read_flags(program, task), counts, plan)
    return {"centers": centers, "release": build_release(centers, flags)}


def _add_copy(program: Program, task: CopyTask) -> dict[ObjectKind, Sharing]:
    """A source with fewer surplus answers has a higher degree, at most the product degree. A reshare lowers it."""
    layout, program.stage = ShareLayout(program.group, task.parameters), "copy"
    names: dict[ShareKind, str | None] = {"centers": task.centers, "release": task.release, "counts": task.counts}
    return {
        kind: reshare(program.read_objects([name], *layout.get_format(kind))) for kind, name in names.items() if name
    }


def add_start_task(program: Program, task: StartTask) -> dict[ObjectKind, Sharing]:
    """Return the unchecked outputs of `task`, in the group that runs it."""
    match task:
        case SampleTask():
            rows_format = ShareLayout(program.group, task.parameters).get_format("rows", task.block_count)
            return {"sample": extract_rows(program.read_objects(task.inputs, *rows_format), task.row_indexes)}
        case PackTask():
            return {"sample": _add_packing(program, task)}
        case SeedTask():
            return _add_rounds(program, task)
        case ReseedTask():
            return _add_reseeding(program, task)
        case CopyTask():
            return _add_copy(program, task)
