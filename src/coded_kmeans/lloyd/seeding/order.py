"""The sort of equally long uploads' samples by their content, on shares. No comparison is opened (leak).

The result of k-means++ then depends neither on names nor on arrival times. All runs of a task share their hops.
"""

import functools
import itertools
import math
from collections.abc import Sequence

import numpy as np

from coded_kmeans.circuits.library import build_first_nonzero_circuit
from coded_kmeans.fields.field import Array
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.lloyd.parameters import JobParameters
from coded_kmeans.lloyd.seeding.comparison import convert_bits, decompose_words, find_positive, subtract_pairs
from coded_kmeans.lloyd.seeding.minimum import expand_order, subtract_upper_pairs
from coded_kmeans.lloyd.seeding.plan import COMPARABLE_BITS, generate_sort_coefficients
from coded_kmeans.mpc.primitives.evaluator import evaluate_circuit
from coded_kmeans.mpc.primitives.reshare import reshare
from coded_kmeans.mpc.primitives.sources import generate_constants, sample_challenge
from coded_kmeans.mpc.runtime.program import Sharing, compute, concatenate, rearrange

FIRST_BLOCK_COUNT, LATER_BLOCK_COUNT = 32, 8
"""The search for a pair's first difference cuts the remaining values into this many blocks per step."""


def _split_arrays(flat: Sharing, arrays: Sequence[Sharing]) -> list[Sharing]:
    starts = itertools.accumulate((array.size for array in arrays), initial=0)
    return [flat[start : start + each.size].reshape(*each.shape) for start, each in zip(starts, arrays, strict=False)]


def _join_arrays(arrays: Sequence[Sharing]) -> Sharing:
    return concatenate([array.reshape(-1) for array in arrays])


def _compare_keys(runs: Sequence[Sharing], parameters: JobParameters) -> list[Sharing]:
    """Return is_after[upload, other upload] of each run, in the order of seeding version 1."""
    differences = []
    for run in runs:
        generate = functools.partial(generate_sort_coefficients, parameters, run.shape[1] // parameters.feature_count)
        differences.append(subtract_pairs((run * generate_constants(run.program, PRIME_FIELD, generate)).sum(axis=1)))
    return _split_arrays(find_positive(_join_arrays(differences), COMPARABLE_BITS), differences)


def _cut_blocks(values: Sharing, block_count: int) -> Sharing:
    """Return values[row, :] as blocks[row, block, :], padded with zeros."""
    padding_shape = len(values), -values.shape[1] % block_count
    padded = rearrange(lambda shares: np.hstack([shares, np.zeros(padding_shape, shares.dtype)]), values)
    return padded.reshape(len(values), block_count, -1)


def _compute_fingerprints(blocks: Sharing) -> Sharing:
    """Return a linear form of each block, whose coefficients are drawn anew for each attempt."""
    coefficients = sample_challenge(blocks.program, PRIME_FIELD, blocks.shape[-1])
    return (blocks * coefficients).sum(axis=2)


def _find_first_nonzero(fingerprints: Sequence[Sharing]) -> list[Sharing]:
    """Mark the first nonzero one of each pair's fingerprints[pair, block], which are zero or uniform.

    The conversion of a uniform element yields only zero bits with probability at most 2**-52.
    """
    words = concatenate(fingerprints).swap_axes(0, 1)
    bits, words.program.stage = decompose_words(words, COMPARABLE_BITS), "order"
    is_first = convert_bits(evaluate_circuit(build_first_nonzero_circuit(len(words), COMPARABLE_BITS), bits))
    words.program.stage = "order"
    return _split_arrays(is_first[:, : words.shape[1]].swap_axes(0, 1).reshape(-1), fingerprints)


def _select_pair_differences(pairs: slice, selection: Array, blocks: Array) -> Array:
    """Return each pair's difference in its selected block. The differences of all blocks would not fit the memory."""
    operands = zip(selection, list(itertools.combinations(blocks, 2))[pairs], strict=True)
    return np.concatenate([PRIME_FIELD.matmul(row[None], PRIME_FIELD.subtract(*pair)) for row, pair in operands])


def _find_first_differences(runs: Sequence[Sharing], pairs: Sequence[slice]) -> list[Sharing]:
    """Return for each run's `pairs` i < j the first nonzero value of `run[i] - run[j]`, or 0."""
    block_count = min(max(run.shape[1] for run in runs), FIRST_BLOCK_COUNT)
    blocks = [_cut_blocks(run, block_count) for run in runs]
    fingerprints, products = [], []
    for part, each in zip(pairs, blocks, strict=True):
        fingerprints.append(subtract_upper_pairs(_compute_fingerprints(each), part))
    for part, selection, each in zip(pairs, _find_first_nonzero(fingerprints), blocks, strict=True):
        select = functools.partial(_select_pair_differences, part)
        products.append(compute(select, selection, each, shape=(len(selection), each.shape[2]), is_product=True))
    while (width := max(each.shape[1] for each in products)) > 1:
        differences = _split_arrays(reshare(_join_arrays(products)), products)
        blocks = [_cut_blocks(each, min(width, LATER_BLOCK_COUNT)) for each in differences]
        selections = _find_first_nonzero(list(map(_compute_fingerprints, blocks)))
        products = [(each * row[..., None]).sum(axis=1) for row, each in zip(selections, blocks, strict=True)]
    return _split_arrays(reshare(_join_arrays(products)), products)


def _split_range(indexes: slice, lengths: Sequence[int]) -> dict[int, slice]:
    """Return the nonempty part of `indexes` in each of consecutive sequences of `lengths`, relative to its start."""
    first, end, _ = indexes.indices(sum(lengths))
    bounds = itertools.pairwise(itertools.accumulate(lengths, initial=0))
    parts = (slice(max(first - start, 0), min(end, stop) - start) for start, stop in bounds)
    return {index: part for index, part in enumerate(parts) if part.start < part.stop}


def compare_pairs(runs: Sequence[Sharing], parameters: JobParameters, pairs: slice) -> Sharing:
    """Return is_greater[pair, 1] in lexicographic order. `pairs` indexes the pairs i < j of one run after another."""
    runs[0].program.stage = "order"
    parts = _split_range(pairs, [math.comb(len(run), 2) for run in runs])
    differences = _find_first_differences([runs[index] for index in parts], list(parts.values()))
    return find_positive(_join_arrays(differences), parameters.precision_bits).reshape(-1, 1)


def _compare_lexicographically(
    runs: Sequence[Sharing], parameters: JobParameters, comparisons: Sharing | None
) -> list[Sharing]:
    """Return is_after[upload, other upload] of each run."""
    starts = list(itertools.accumulate((math.comb(len(run), 2) for run in runs), initial=0))
    if comparisons is None:
        comparisons = compare_pairs(runs, parameters, slice(None))
    elif len(comparisons) < starts[-1]:
        comparisons = concatenate([comparisons, compare_pairs(runs, parameters, slice(len(comparisons), None))])
    bounds = itertools.pairwise(starts)
    return [expand_order(comparisons[start:end, 0], len(run)) for run, (start, end) in zip(runs, bounds, strict=True)]


def sort_samples(
    runs: Sequence[Sharing], parameters: JobParameters, comparisons: Sharing | None, values: slice = slice(None)
) -> Sharing:
    """Sort the uploads of each of the runs[upload, row * feature]. Return `values` of the results' flat concatenation.

    `comparisons` are the results of `compare_pairs` for the first pairs.
    """
    program, excesses = runs[0].program, []
    program.stage = "order"
    if parameters.seeding_version == 1:
        orders = _compare_keys(runs, parameters)
    else:
        orders = _compare_lexicographically(runs, parameters, comparisons)
    for is_after in orders:
        limits = generate_constants(program, PRIME_FIELD, functools.partial(np.arange, len(is_after) + 1))
        excesses.append(is_after.sum(axis=1)[None] + 1 - limits[:, None])
    rank_bits = max(map(len, runs)).bit_length()
    # Entry [i, upload] says whether the upload's rank is at least i.
    reaches = _split_arrays(find_positive(_join_arrays(excesses), rank_bits), excesses)
    products = []
    for index, part in _split_range(values, [run.size for run in runs]).items():
        width = runs[index].shape[1]
        ranks = reaches[index][part.start // width : -(-part.stop // width) + 1]
        uploads = (ranks[:-1] - ranks[1:]) @ runs[index]
        products.append(uploads.reshape(-1)[part.start % width :][: part.stop - part.start])
    program.stage = "order"
    return reshare(_join_arrays(products))
