"""The sample of k-means++, on shares: its extraction from a batch, its order, and its packing into slots.

Until it is packed, every sampled value is a polynomial of its own with that value in all slots. Rows of any slot,
holder or group can then be moved locally.
"""

import functools
import itertools
from collections.abc import Sequence

import numpy as np

from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.lloyd.parameters import JobParameters
from coded_kmeans.lloyd.seeding.comparison import decompose_values, find_positive, subtract_pairs
from coded_kmeans.lloyd.seeding.plan import (
    COMPARABLE_BITS,
    SeedingPlan,
    count_sampled_rows,
    generate_sort_coefficients,
    list_tied_uploads,
)
from coded_kmeans.lloyd.update import recompose_bits
from coded_kmeans.mpc.primitives.reshare import reshare, reshare_slot_sum
from coded_kmeans.mpc.primitives.sources import encode_public, generate_constants
from coded_kmeans.mpc.runtime.program import Program, Sharing, concatenate, pad_rows, rearrange


def _encode_slot_indicators(program: Program) -> Sharing:
    return encode_public(program, PRIME_FIELD, np.eye(program.group.slot_count, dtype=np.uint64))


def extract_rows(rows: Sharing, indexes: Sequence[int]) -> Sharing:
    """Return values[feature, row] of those rows of a batch's rows[feature + weight, :], padding rows counted."""
    program, slot_count = rows.program, rows.program.group.slot_count
    program.stage = "sample"
    columns = rearrange(lambda shares: shares[:-1, np.array(indexes) // slot_count], rows)
    indicators = rearrange(lambda shares: shares[np.array(indexes) % slot_count], _encode_slot_indicators(program))
    return reshare_slot_sum(columns * indicators)


def _split_arrays(flat: Sharing, arrays: Sequence[Sharing]) -> list[Sharing]:
    starts = itertools.accumulate((array.size for array in arrays), initial=0)
    return [flat[start : start + each.size].reshape(*each.shape) for start, each in zip(starts, arrays, strict=False)]


def _join_arrays(arrays: Sequence[Sharing]) -> Sharing:
    return concatenate([array.reshape(-1) for array in arrays])


def _sort_samples(runs: Sequence[Sharing], parameters: JobParameters) -> list[Sharing]:
    """Sort each of the runs[upload, row * feature] by the uploads' keys. Keys, ranks and order stay shared (leak)."""
    program, differences, excesses = runs[0].program, [], []
    for run in runs:
        generate = functools.partial(generate_sort_coefficients, parameters, run.shape[1] // parameters.feature_count)
        differences.append(subtract_pairs((run * generate_constants(program, PRIME_FIELD, generate)).sum(axis=1)))
    for is_after in _split_arrays(find_positive(_join_arrays(differences), COMPARABLE_BITS), differences):
        limits = generate_constants(program, PRIME_FIELD, functools.partial(np.arange, len(is_after) + 1))
        excesses.append(is_after.sum(axis=1)[None] + 1 - limits[:, None])
    rank_bits = max(map(len, runs)).bit_length()
    # Entry [i, upload] says whether the upload's rank is at least i.
    reaches = _split_arrays(find_positive(_join_arrays(excesses), rank_bits), excesses)
    products = [(each[:-1] - each[1:]) @ run for each, run in zip(reaches, runs, strict=True)]
    program.stage = "order"
    return _split_arrays(reshare(_join_arrays(products)), runs)


def order_sample(
    rows: Sharing, upload_row_counts: Sequence[int], parameters: JobParameters, is_reseeding: bool
) -> Sharing:
    """Return rows[row, feature], which are those of uploads of ascending `upload_row_counts`, in canonical order.

    Uploads of equal row count are sorted by content, so the result depends neither on names nor on arrival times.
    """
    row_count = sum(upload_row_counts)
    counts = [count_sampled_rows(parameters, count, row_count, is_reseeding) for count in upload_row_counts]
    starts, ties = list(itertools.accumulate(counts, initial=0)), list_tied_uploads(upload_row_counts)
    if not ties:
        return rows
    runs = [rows[starts[tie.start] : starts[tie.stop]].reshape(len(tie), -1) for tie in ties]
    parts, end = [], 0
    for tie, run in zip(ties, _sort_samples(runs, parameters), strict=True):
        parts += [rows[end : starts[tie.start]], run.reshape(-1, parameters.feature_count)]
        end = starts[tie.stop]
    return concatenate([*parts, rows[end:]])


def drop_low_bits(values: Sharing, plan: SeedingPlan) -> Sharing:
    """Return the quantized `values` shifted right by `plan.dropped_bits`."""
    if not plan.dropped_bits:
        return values
    bits = decompose_values(values, plan.parameters.precision_bits + 1, plan.dropped_bits)
    return recompose_bits(bits[:-1].reshape(len(bits) - 1, -1)).reshape(*values.shape)


def pack_sample(rows: Sharing, plan: SeedingPlan) -> Sharing:
    """Return the degree-D sample[feature + squared norm, column] of rows[row, feature], without the dropped bits.

    With C columns, row `r` is in slot `r // C` of column `r % C`. Padding rows are zero.
    """
    program, (row_count, feature_count) = rows.program, rows.shape
    program.stage = "pack"
    slots = pad_rows(rows, -(-row_count // program.group.slot_count) * feature_count)
    sample = reshare(_encode_slot_indicators(program)[None, : len(slots)] @ slots)
    sample = drop_low_bits(sample.reshape(-1, feature_count).swap_axes(0, 1), plan)
    program.stage = "pack"
    return concatenate([sample, reshare((sample * sample).sum(axis=0))[None]])
