"""The labels and the totals of one batch of rows, in slices. lloyd/layout.py defines the shapes of stored objects."""

import functools
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from coded_kmeans.circuits.tournament import build_argmin_circuit, build_masked_argmin_circuit, plan_tournament
from coded_kmeans.coding.group import LANE_COUNT, GroupParameters
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.lloyd.history import compute_powers
from coded_kmeans.lloyd.layout import CountRanges
from coded_kmeans.lloyd.outcomes import append_key_words, select_clustered_columns, select_counted_columns
from coded_kmeans.lloyd.parameters import JobParameters
from coded_kmeans.lloyd.products import multiply_matrices
from coded_kmeans.lloyd.sums import append_holder_powers, sum_clusters
from coded_kmeans.mpc.masks.direct import convert_in_slices
from coded_kmeans.mpc.masks.format import STORED_GUARD_BITS, MaskFormat
from coded_kmeans.mpc.masks.labels import compute_label_masks, convert_with_label_masks
from coded_kmeans.mpc.masks.leader_masks import LeaderMasks, find_minimum_index
from coded_kmeans.mpc.masks.slicing import Slicing, plan_slices, plan_stored_slices
from coded_kmeans.mpc.masks.storage import load_stored_masks
from coded_kmeans.mpc.masks.values import ValueMasks, open_masked_values
from coded_kmeans.mpc.primitives.opening import verify_shares
from coded_kmeans.mpc.primitives.recomputation import create_copies, join_copies, merge_copies, merge_stacked_copies
from coded_kmeans.mpc.primitives.reshare import reshare, reshare_slot_sum
from coded_kmeans.mpc.primitives.sources import encode_constant, generate_constants
from coded_kmeans.mpc.runtime.program import Sharing, concatenate, rearrange
from coded_kmeans.mpc.slices.primitives import evaluate_circuit, get_depth_price, reshare_bits
from coded_kmeans.mpc.slices.program import Schedule, SliceProgram
from coded_kmeans.mpc.slices.runner import run_slices


class Assignment(NamedTuple):
    """The degree-D labels[bit, block] and totals[center, row of the input], if they are needed."""

    labels: Sharing | None
    totals: Sharing | None
    outcomes: Sharing | None = None
    """The object of that kind. It takes the totals' role in the last pass of a job with outcomes."""


def _plan_copy(
    group: GroupParameters, parameters: JobParameters, block_count: int, mask_format: MaskFormat | None
) -> Slicing:
    if mask_format:
        return plan_stored_slices(
            group, mask_format, block_count, mask_format.count_block_units(parameters.cluster_count)
        )
    return plan_slices(group, parameters.score_bits, block_count, parameters.cluster_count)


def plan_batch(
    group: GroupParameters, parameters: JobParameters, block_count: int, mask_format: MaskFormat | None = None
) -> Slicing:
    """Return the slices of a batch, which has stored masks if there is a `mask_format`.

    With E = 0, the second half of the slices computes a copy of the first half, with its own masks (leak).
    """
    slicing = _plan_copy(group, parameters, block_count, mask_format)
    return slicing if group.surplus_count else slicing._replace(slice_count=2 * slicing.slice_count)


def compute_score_weights(centers: Sharing, parameters: JobParameters) -> Sharing:
    """Return the degree-D weights[center, feature + weight], which are `(limits - 2 c, |c|**2)`.

    Their inner product with a row is its score: the squared distance plus a constant per row. A feature adds between 0
    and the square of its entry of `coordinate_limits`, if neither the row nor the center exceeds that entry.
    """
    centers.program.stage = "scores"
    norms = reshare((centers * centers).sum(axis=1))
    verify_shares([norms])  # Each worker decodes its share alone, and then uses it as a factor (leak).
    limits = generate_constants(centers.program, centers.field, lambda: np.array([parameters.coordinate_limits]))
    return concatenate([limits - centers * 2, norms[:, None]], axis=1)


def _select_nearest(bits: Sharing) -> Sharing:
    """Return labels[bit, block] for the bits[bit, center, block] of the scores. Ties go to the lowest index."""
    bit_count, cluster_count, block_count = bits.shape
    bits.program.stage = "argmin"
    rounds = plan_tournament(cluster_count, bit_count, get_depth_price(block_count))
    return evaluate_circuit(build_argmin_circuit(cluster_count, bit_count, rounds), bits.swap_axes(0, 1))


def _select_nearest_with_masks(scores: Sharing, masks: ValueMasks | LeaderMasks) -> Sharing:
    """As `_select_nearest`, for the scaled F_p scores[center, block * lane]."""
    if not isinstance(masks, ValueMasks):
        return find_minimum_index(scores, masks)
    bit_count, cluster_count, block_count = masks.format.bit_count, len(scores), scores.shape[1] // LANE_COUNT
    words = [each.reshape(-1, cluster_count, block_count).swap_axes(0, 1) for each in open_masked_values(scores, masks)]
    scores.program.stage = "argmin"
    rounds = plan_tournament(cluster_count, bit_count, get_depth_price(block_count))
    return evaluate_circuit(build_masked_argmin_circuit(cluster_count, bit_count, STORED_GUARD_BITS, rounds), *words)


def _append_holder_columns(rows: Sharing, parameters: JobParameters, count_ranges: CountRanges) -> Sharing:
    rows = select_clustered_columns(rows, parameters)
    powers = compute_powers(rows, parameters) if parameters.has_release_history else rows[-1:]
    return rearrange(functools.partial(append_holder_powers, count_ranges), rows, powers)


def assign_rows(
    rows: Sharing,
    centers: Sharing,
    parameters: JobParameters,
    needs_labels: bool = True,
    needs_totals: bool = True,
    mask_format: MaskFormat | None = None,
    mask_names: Sequence[str] = (),
    count_ranges: CountRanges = (),
) -> Assignment:
    """Label rows[feature + weight, block * lane] by their nearest centers. `count_ranges` adds sums by holder.

    An early batch waits at the first use of `centers`, so that is as late as possible.
    """
    batch, block_count = rows.program, rows.shape[1] // LANE_COUNT
    bit_count, column_count = parameters.score_bits, parameters.feature_count + 1
    sums_outcomes = bool(parameters.outcome_names) and not needs_totals
    needs_sums, row_copies = needs_totals or sums_outcomes, create_copies(rows)
    if count_ranges:
        row_copies = [_append_holder_columns(each, parameters, count_ranges) for each in row_copies]

    def select_summed_columns(values: Sharing) -> Sharing:
        if sums_outcomes:
            return select_counted_columns(values, parameters)
        return values if count_ranges else select_clustered_columns(values, parameters)

    def create_result(labels: Sharing | None, sums: Sharing | None) -> Assignment:
        if sums_outcomes and sums is not None:
            return Assignment(labels, None, append_key_words(sums, row_copies))
        return Assignment(labels, sums)

    if not parameters.label_bits:
        batch.stage = "sums"
        summed = map(select_summed_columns, row_copies)
        return create_result(
            encode_constant(batch, BINARY_FIELD, 0, 0, block_count) if needs_labels else None,
            merge_copies([reshare_slot_sum(each.sum(axis=1)[None]) for each in summed]) if needs_sums else None,
        )
    if mask_format and mask_format.bit_count != bit_count:
        raise ValueError(f"{mask_format} does not fit scores of {bit_count} bits")
    slicing = _plan_copy(batch.group, parameters, block_count, mask_format)
    slices_per_copy, width = slicing.slice_count, slicing.item_count * LANE_COUNT
    schedule: Schedule = "single epoch" if slicing.mask_format.serves_one_leader else "any leader"
    program = SliceProgram(batch, len(row_copies) * slices_per_copy, len(row_copies), schedule)
    own_rows, label_masks = program.load_columns(join_copies(row_copies, slices_per_copy * width), width), None
    if mask_format:
        masks, label_masks = load_stored_masks(program, mask_format, mask_names, slicing.mask_count, needs_sums)
        weights = [compute_score_weights(each, parameters) * mask_format.scale for each in create_copies(centers)]
        program.stage = "scores"
        own_weights = program.load(lambda index, *copies: copies[index // slices_per_copy], weights, weights[0])
        labels = _select_nearest_with_masks(multiply_matrices(own_weights, own_rows[:column_count]), masks)
    else:
        scores = [
            multiply_matrices(compute_score_weights(center_copy, parameters), row_copy[:column_count])
            for center_copy, row_copy in zip(create_copies(centers), row_copies, strict=True)
        ]
        labels = _select_nearest(convert_in_slices(program, join_copies(scores, slices_per_copy * width), slicing))
    outputs = [reshare_bits(labels)] if needs_labels else []
    if needs_sums:
        label_bits = convert_with_label_masks(labels, label_masks or compute_label_masks(program, labels.size))
        outputs.append(sum_clusters(select_summed_columns(own_rows), label_bits, parameters.cluster_count))
    results = list(map(merge_stacked_copies, run_slices(program, outputs)))
    return create_result(
        results[0].swap_axes(0, 1).reshape(len(labels), -1)[:, :block_count] if needs_labels else None,
        results[-1].sum(axis=0) if needs_sums else None,
    )
