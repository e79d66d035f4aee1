"""The program of each kind of task. Workers run it, and the planner takes its cost from it.

Every output is checked against the other workers' shares before it is stored.
"""

import functools
import itertools
from collections.abc import Callable, Iterable, Sequence
from typing import TypeAlias

from coded_kmeans.api.objects import ObjectKind
from coded_kmeans.api.tasks import (
    AssignTask,
    CopyTask,
    HistoryUpdate,
    JoinTask,
    OrderTask,
    PackTask,
    PerturbTask,
    PrepareTask,
    RepairTask,
    ReseedTask,
    ResultTransferTask,
    SampleTask,
    SeedTask,
    StartTask,
    StatisticsTask,
    Task,
    TransferPart,
    TransferTask,
    UpdateTask,
    ValidateTask,
)
from coded_kmeans.circuits.comparators import build_index_circuit, build_sign_circuit
from coded_kmeans.circuits.library import (
    build_conversion_circuit,
    build_division_circuit,
    build_first_nonzero_circuit,
    build_one_or_two_circuit,
)
from coded_kmeans.circuits.masked_subtraction import build_masked_subtraction_circuit
from coded_kmeans.circuits.rates import build_rate_circuit
from coded_kmeans.circuits.shallow_conversion import build_carry_save_circuit, build_parallel_adder_circuit
from coded_kmeans.circuits.shallow_division import build_shallow_division_circuit
from coded_kmeans.circuits.simon import build_simon_circuit
from coded_kmeans.circuits.tournament import build_argmin_circuit, build_masked_argmin_circuit
from coded_kmeans.coding.conversion_code import get_conversion_code
from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.coding.lagrange import get_code
from coded_kmeans.coding.linear_checksum import CHECKSUM_BYTES
from coded_kmeans.coding.rotation_code import get_rotation_code
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.lloyd.assignment import assign_rows
from coded_kmeans.lloyd.history import add_holders, record_release
from coded_kmeans.lloyd.layout import ShareKind, ShareLayout
from coded_kmeans.lloyd.noise import build_threshold_circuit
from coded_kmeans.lloyd.parameters import POWER_SUM_COUNT
from coded_kmeans.lloyd.release import build_release
from coded_kmeans.lloyd.statistics import compute_statistics
from coded_kmeans.lloyd.sums import insert_absent_holders
from coded_kmeans.lloyd.update import replace_clusters, select_clusters, update_centers
from coded_kmeans.lloyd.validation import DEGREE_CHECK_STAGE, validate_rows
from coded_kmeans.mpc.masks.storage import prepare_masks
from coded_kmeans.mpc.primitives.combinations import exchange_with_combinations
from coded_kmeans.mpc.primitives.opening import (
    open_and_compare,
    sample_check_masks,
    verify_differences,
    verify_shares,
    verify_staged_shares,
)
from coded_kmeans.mpc.primitives.recomputation import (
    PRODUCT_CHECK_STAGE,
    RecomputingProgram,
    compute_checked,
    merge_copies,
    merge_stacked_copies,
    stack_copies,
    unstack_copies,
)
from coded_kmeans.mpc.primitives.repair import repair_shares, restrict_shares
from coded_kmeans.mpc.primitives.reshare import transfer
from coded_kmeans.mpc.primitives.sources import encode_constant
from coded_kmeans.mpc.runtime.deferred_input import defer_read
from coded_kmeans.mpc.runtime.program import Program, Sharing, concatenate, pad_rows, rearrange
from coded_kmeans.mpc.runtime.session import ProtocolError
from coded_kmeans.planning.result_transfers import add_result_transfer
from coded_kmeans.planning.seeding import add_start_task, read_flags

Outputs: TypeAlias = dict[ObjectKind, Sharing]
CHECK_STAGE = "result check"


def _read_sum(
    program: Program, layout: ShareLayout, kind: ShareKind, names: Iterable[str], holder_count: int = 0
) -> Sharing:
    return program.read_sum(names, *layout.get_format(kind, holder_count=holder_count))


def _split_columns(values: Sharing, widths: Sequence[int]) -> list[Sharing]:
    return [values[..., start:end] for start, end in itertools.pairwise(itertools.accumulate(widths, initial=0))]


def _add_assignment(program: Program, task: AssignTask) -> Outputs:
    layout = ShareLayout(program.group, task.parameters)
    center_names = [] if task.centers is None else [task.centers]
    centers = program.read_unchecked(center_names, *layout.get_format("centers"))
    rows, ranges = program.read_objects(task.segments, *layout.get_format("rows", task.block_count)), task.count_ranges
    labels, totals, outcomes = assign_rows(
        rows,
        program.prepare_input(centers),
        task.parameters,
        task.needs_labels,
        task.needs_totals,
        task.mask_format,
        task.masks,
        ranges,
    )
    outputs: Outputs = {} if labels is None else {"labels": labels}
    if totals is not None:
        ranges *= task.parameters.power_sum_count
        outputs["totals"] = rearrange(functools.partial(insert_absent_holders, ranges), totals) if ranges else totals
    if outcomes is not None:
        outputs["outcomes"] = outcomes
    program.stage = PRODUCT_CHECK_STAGE
    verify_differences(program)
    program.stage = CHECK_STAGE
    for values in outputs.values():
        verify_shares([values])
    if task.centers is None:
        defer_read(centers, center_names)
    return outputs


def _add_join(program: Program, task: JoinTask) -> Outputs:
    layout = ShareLayout(program.group, task.parameters)
    outputs: Outputs = {}
    if task.labels:
        field, shape = layout.get_format("labels", task.block_count)
        # The labels of a single cluster have no bits, so their size implies no block count.
        outputs["labels"] = program.read_objects(task.labels, field, shape if task.parameters.label_bits else (0,))
    if task.totals:
        outputs["totals"] = _read_sum(program, layout, "totals", task.totals, task.holder_count)
    if task.outcomes:
        outputs["outcomes"] = _read_sum(program, layout, "outcomes", task.outcomes)
    program.stage = CHECK_STAGE
    for values in outputs.values():
        verify_shares([values])
    return outputs


def _read_history(program: Program, layout: ShareLayout, update: HistoryUpdate) -> Sharing:
    """Return history[center, power, holder] for the holders of the update's output."""
    shape = layout.parameters.cluster_count, POWER_SUM_COUNT
    if update.previous is None:
        return encode_constant(program, PRIME_FIELD, 0, *shape, update.holder_count)
    previous = _read_sum(program, layout, "history", [update.previous], len(update.previous_indexes))
    return add_holders(previous.reshape(*shape, -1), update.previous_indexes, update.holder_count)


def _update_with_history(
    task: UpdateTask, totals: Sharing, centers: Sharing, flags: Sharing
) -> tuple[Sharing, Sharing, Sharing | None]:
    """Return the results of `update_centers`, and the whole history in its stored format."""
    update_range = functools.partial(
        update_centers, totals, centers, flags, task.parameters, task.row_count, task.release_rule, task.cluster_range
    )
    if not task.history:
        return *update_range(), None
    program, indexes = totals.program, task.history.job_indexes
    history = _read_history(program, ShareLayout(program.group, task.parameters), task.history)
    if not indexes:
        return *update_range(), history.reshape(len(history), -1)
    start, end = task.cluster_range or (0, len(history))
    latest = stack_copies(history[start:end])
    new_centers, new_flags = update_range(None if task.history.previous is None else latest[..., list(indexes)])
    operands = map(unstack_copies, (latest, select_clusters(totals, start, end), new_flags))
    updated = merge_copies(list(map(functools.partial(record_release, task.parameters, indexes), *operands)))
    history = concatenate([part for part in (history[:start], updated, history[end:]) if len(part)])
    return new_centers, new_flags, history.reshape(len(history), -1)


def _add_update(program: Program, task: UpdateTask) -> Outputs:
    layout = ShareLayout(program.group, task.parameters)
    totals = _read_sum(program, layout, "totals", task.totals, task.release_rule.holder_count)
    centers = _read_sum(program, layout, "centers", [task.centers])
    totals, centers, flags = map(stack_copies, (totals, centers, read_flags(program, task, task.flags_all_centers)))
    new_centers, new_flags, history = _update_with_history(task, totals, centers, flags)
    if task.cluster_range:
        new_centers = replace_clusters(centers, new_centers, *task.cluster_range)
        new_flags = replace_clusters(flags, new_flags, *task.cluster_range)
    outputs: Outputs = {"centers": new_centers, "release": build_release(new_centers, new_flags)}
    if task.stores_counts:
        outputs["counts"] = totals[:, task.parameters.feature_count, None]
    outputs = {kind: merge_stacked_copies(values) for kind, values in outputs.items()}
    if history is not None:
        outputs["history"] = history
    program.stage = PRODUCT_CHECK_STAGE
    verify_differences(program)
    program.stage = CHECK_STAGE
    verify_shares(list(outputs.values()))
    return outputs


def _add_statistics(program: Program, task: StatisticsTask) -> Outputs:
    layout, clusters = ShareLayout(program.group, task.parameters), range(*task.cluster_range)
    outcomes = stack_copies(_read_sum(program, layout, "outcomes", task.outcomes)[0])
    computed = compute_statistics(outcomes, task.parameters, task.row_count, task.size_step_bits, clusters)
    parts = [merge_stacked_copies(computed)]
    if task.previous:
        parts.insert(0, _read_sum(program, layout, "statistics", [task.previous])[: clusters.start])
    statistics = pad_rows(concatenate(parts), layout.get_format("statistics").element_count)
    program.stage = PRODUCT_CHECK_STAGE
    verify_differences(program)
    program.stage = CHECK_STAGE
    verify_shares([statistics])
    return {"statistics": statistics}


def _read_part(program: Program, layout: ShareLayout, part: TransferPart) -> Sharing:
    if part.kind == "rows":
        return program.read_objects(part.inputs, *layout.get_format("rows", part.block_count))
    return _read_sum(program, layout, part.kind, part.inputs, part.holder_count)


def _transfer_checked(values: Sharing) -> Sharing:
    """With E = 0, the receiving group opens what the syndromes would be: combinations of the messages' errors."""
    if not values.program.verifies_products:
        return transfer(values)
    received, differences = exchange_with_combinations(transfer, values)
    open_and_compare(differences, 0, functools.partial(ProtocolError, "a transfer differs from its check polynomials"))
    return received


def _transfer_outputs(program: Program, outputs: Outputs) -> Outputs:
    """The receiving group deals nothing, so the masks of its check travel with the values."""
    parts = list(outputs.values())
    program.stage = "reshare"
    sent = [*(values.reshape(-1) for values in parts), sample_check_masks(parts[0])]
    *received, masks = _split_columns(_transfer_checked(concatenate(sent)), [len(values) for values in sent])
    program.stage = CHECK_STAGE
    verify_shares(received, masks)
    return dict(zip(outputs, received, strict=True))


def _add_transfer(program: Program, task: TransferTask) -> Outputs:
    layout = ShareLayout(program.group, task.parameters)
    return _transfer_outputs(program, {part.kind: _read_part(program, layout, part) for part in task.parts})


def _add_start(program: Program, task: StartTask) -> Outputs:
    outputs = compute_checked(program, functools.partial(add_start_task, program, task))
    if isinstance(task, SampleTask) and task.receiving_group_index is not None:
        return _transfer_outputs(program, outputs)
    program.stage = CHECK_STAGE
    verify_shares(list(outputs.values()))
    return outputs


def _add_repair(program: Program, task: RepairTask) -> dict[str, Sharing]:
    field, widths = BINARY_FIELD if task.is_binary else PRIME_FIELD, list(task.element_counts.values())
    widths = [width + task.has_checksums * CHECKSUM_BYTES // field.dtype.itemsize for width in widths]
    values = program.read_objects(list(task.element_counts), field, (sum(widths),), is_required=False)
    if task.checks_degree and len(task.senders) > program.group.degree + 1:
        program.stage = DEGREE_CHECK_STAGE
        verify_staged_shares(values := restrict_shares(values, task.senders), len(task.senders))
    program.stage = "exchange"
    values = repair_shares(values, task.targets, sender_count=min(len(task.senders), program.group.decoding_count))
    program.stage = CHECK_STAGE
    verify_shares([values])
    return dict(zip(task.element_counts, _split_columns(restrict_shares(values, task.targets), widths), strict=True))


def _add_validation(program: Program, task: ValidateTask) -> dict[str, Sharing]:
    layout = ShareLayout(program.group, task.parameters)
    block_counts = [layout.count_blocks(row_count) for row_count in task.row_counts]
    rows = program.read_objects(task.inputs, *layout.get_format("rows", sum(block_counts)))
    validate_rows(rows, layout, task.row_counts)
    widths = [layout.get_format("rows", block_count).shape[1] for block_count in block_counts]
    return dict(zip(task.outputs, _split_columns(rows, widths), strict=True))


def clear_caches() -> None:
    """Forget all cached matrices, codes and circuits. One with a flipped bit would fail every later attempt too."""
    for cached in (
        get_code,
        get_conversion_code,
        get_rotation_code,
        build_conversion_circuit,
        build_carry_save_circuit,
        build_parallel_adder_circuit,
        build_argmin_circuit,
        build_masked_argmin_circuit,
        build_sign_circuit,
        build_index_circuit,
        build_division_circuit,
        build_one_or_two_circuit,
        build_first_nonzero_circuit,
        build_shallow_division_circuit,
        build_simon_circuit,
        build_threshold_circuit,
        build_rate_circuit,
        build_masked_subtraction_circuit,
    ):
        cached.cache_clear()


def _sums_outcomes(task: Task) -> bool:
    return isinstance(task, AssignTask) and bool(task.parameters.outcome_names) and not task.needs_totals


def _create_program(group: GroupParameters, task: Task) -> Program:
    """A repair and a validation check their inputs themselves, and a preparation has none."""
    if isinstance(task, ResultTransferTask):  # It has surplus answers in every group.
        return Program(group)
    if group.surplus_count or isinstance(task, PrepareTask | RepairTask | ValidateTask):
        return Program(group, verifies_products=not group.surplus_count)
    return RecomputingProgram(group, isinstance(task, StatisticsTask) or _sums_outcomes(task))


def build_program(group: GroupParameters, task: Task, format_name: Callable[[ObjectKind], str] = str) -> Program:
    """Return the program of `task`. `format_name` gives the object name of each output that the task does not name."""
    program = _create_program(group, task)
    outputs: Outputs = {}
    match task:
        case AssignTask():
            outputs = _add_assignment(program, task)
        case JoinTask():
            outputs = _add_join(program, task)
        case UpdateTask():
            outputs = _add_update(program, task)
        case StatisticsTask():
            outputs = _add_statistics(program, task)
        case TransferTask():
            outputs = _add_transfer(program, task)
        case SampleTask() | OrderTask() | PackTask() | SeedTask() | ReseedTask() | PerturbTask() | CopyTask():
            outputs = _add_start(program, task)
        case PrepareTask():
            masks = prepare_masks(program, task.mask_format, task.object_count)
            program.outputs = {f"{format_name('mask')}-{index}": mask for index, mask in enumerate(masks)}
        case RepairTask():
            program.outputs = _add_repair(program, task)
        case ResultTransferTask():
            suffix = format_name("labels").rpartition("-")[2]
            results = zip(task.parts, add_result_transfer(program, task), strict=True)
            program.outputs = {part.output_prefix + suffix: values for part, values in results}
        case ValidateTask():
            program.outputs = _add_validation(program, task)
    program.outputs |= {format_name(kind): values for kind, values in outputs.items()}
    return program
