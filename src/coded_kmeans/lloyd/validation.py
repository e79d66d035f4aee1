"""Validation of an upload on shares: it must be what an honest client would have encoded for some valid rows.

| Test | Establishes |
|---|---|
| Masked combinations lie on a polynomial of degree D at Q workers | The shares of those workers are consistent |
| Weights minus their public pattern, and the padding rows, are zero | Each real row counts once, and no other does |
| Random subset sums equal the recomposition of their `w` converted bits | Every value is in `(-2**w, 2**w)` |
| Each value, converted at the same width `w`, has no bit from `b` upwards | It is in `[0, 2**b)` modulo `2**w` |
| With narrow features, its `b` low bits do not exceed its feature's limit | No score exceeds `score_bits` |

With outcomes, the second test also covers those, and the third bounds each segment's key words.

If a value is outside `(-2**w, 2**w)`, a sum with it and the same sum without it cannot both be in `[0, 2**w)`. A value
that passes both tests is thus `low + h * 2**w`, with `-1 <= low <= 2**b` and `h` in -1, 0 or 1. A set has at most
`2**(w - b - 1)` values, and its size is added to its sums, so a sum is in range only if its `h` add up to zero. Any
invalid value therefore fails each sum with probability 1/2. A wrong upload passes with probability below 2**-43.

The workers learn only the verdict of the first test, of the next two together, and of the last two together.
"""

import functools
from collections.abc import Sequence

import numpy as np

from coded_kmeans.circuits.arithmetic import compare_words
from coded_kmeans.circuits.builder import CircuitBuilder
from coded_kmeans.circuits.schedule import compile_circuit
from coded_kmeans.circuits.simon import WORD_BITS
from coded_kmeans.coding.error_location import find_wrong_positions
from coded_kmeans.coding.group import LANE_COUNT, SURPLUS_COUNT, GroupParameters
from coded_kmeans.coding.rmfe import ONES
from coded_kmeans.errors import InvalidInputError
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.field import Array
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.lloyd.layout import ShareLayout
from coded_kmeans.lloyd.outcomes import prepare_outcome_checks, select_clustered_columns
from coded_kmeans.lloyd.parameters import JobParameters
from coded_kmeans.lloyd.update import recompose_bits
from coded_kmeans.mpc.conversion.to_binary import convert_with_shallow_adders
from coded_kmeans.mpc.conversion.to_prime import convert_to_prime
from coded_kmeans.mpc.masks.direct import convert_in_slices
from coded_kmeans.mpc.masks.slicing import plan_slices
from coded_kmeans.mpc.primitives.opening import compress, require_zero, verify_shares, verify_staged_shares
from coded_kmeans.mpc.primitives.sources import encode_public, generate_constants, sample_challenge
from coded_kmeans.mpc.runtime.codeword import Codeword
from coded_kmeans.mpc.runtime.program import Sharing, compute, concatenate, pad_rows
from coded_kmeans.mpc.runtime.session import ProtocolError, Session
from coded_kmeans.mpc.slices.primitives import evaluate_circuit, reshare
from coded_kmeans.mpc.slices.program import SliceProgram
from coded_kmeans.mpc.slices.runner import run_slices

DEGREE_CHECK_STAGE = "degree check"
INPUT_STAGES = ("read", DEGREE_CHECK_STAGE)
"""Only in these can a holder's shares cause a ProtocolError: through their commitment, or through their degree."""
SUBSET_SUM_COUNT = 44
MAXIMUM_SET_BITS = 14
"""Larger sets widen every value's conversion, and smaller ones need more sums (journal/range-check.md)."""


class InvalidUploadError(InvalidInputError):
    """A worker's verdict against an upload, which another attempt would not change."""


def can_locate_wrong_shares(group: GroupParameters) -> bool:
    """Return whether Q answers of degree D locate `max(S, 2)` wrong ones."""
    return group.quorum - group.degree - 1 >= 2 * max(group.fault_threshold, SURPLUS_COUNT)


def _check_degree(rows: Sharing) -> None:
    """Raise InvalidUploadError if too many shares are wrong for workers to be the cause, and ProtocolError if some are.

    A group with too few syndromes to locate `max(S, 2)` wrong shares tolerates one.
    """
    group = rows.program.group
    syndrome_count, tolerated_count = group.quorum - group.degree - 1, max(group.fault_threshold, SURPLUS_COUNT)

    def diagnose_answers(session: Session, codeword: Codeword) -> None:
        if syndrome_count < SURPLUS_COUNT or codeword.code.is_consistent(codeword.answers, group.degree):
            return
        if not can_locate_wrong_shares(group):
            if codeword.code.locate_error(codeword.answers, group.degree) is None:
                raise InvalidUploadError("the shares of more than 1 worker are inconsistent")
            return
        positions = find_wrong_positions(codeword.code, codeword.answers, group.degree)
        if not positions or len(positions) > tolerated_count:
            raise InvalidUploadError(f"the shares of more than {tolerated_count} workers are inconsistent")
        # A report names one position, so the workers name different ones.
        suspect_position = sorted(positions)[session.position % len(positions)]
        raise ProtocolError(f"the answers are inconsistent in stage {codeword.stage!r}", suspect_position)

    rows.program.stage = DEGREE_CHECK_STAGE
    verify_staged_shares(rows, group.quorum, diagnose_answers)


def _list_pattern_errors(rows: Sharing, layout: ShareLayout, row_counts: Sequence[int]) -> list[Sharing]:
    """Return sharings that are zero exactly if the weights and the padding rows are right."""
    slot_count, block_row_count = layout.group.slot_count, layout.group.block_row_count
    block_ends = np.cumsum([layout.count_blocks(row_count) for row_count in row_counts])
    is_last_block = np.isin(np.arange(rows.shape[1]) // LANE_COUNT, block_ends - 1)
    is_padding = [np.arange(block_row_count) > (row_count - 1) % block_row_count for row_count in row_counts]
    padding = encode_public(rows.program, PRIME_FIELD, np.reshape(is_padding, (-1, slot_count)).T.astype(np.uint64))
    last_blocks = rows[:, is_last_block]
    return [rows[-1, ~is_last_block] - 1, last_blocks[-1] + padding - 1, last_blocks[:-1] * padding]


def _compute_subset_sums(sets: Sharing) -> Sharing:
    """Return sums[unit, lane] of random subsets of each of sets[set, :], plus the size of a set."""
    subsets = sample_challenge(sets.program, PRIME_FIELD, SUBSET_SUM_COUNT, sets.shape[1], is_bit=True)
    sums = compute(PRIME_FIELD.multiply_transposed, sets, subsets, shape=(len(sets), SUBSET_SUM_COUNT), is_product=True)
    return (sums + sets.shape[1]).reshape(-1, LANE_COUNT)


def _list_width_errors(sums: Sharing, bit_count: int, key_words: Sharing | None) -> list[Sharing]:
    """Return sharings that are zero only if sums[unit, lane] have `bit_count` bits, and key_words[unit, lane] 33."""
    if key_words is None:
        return [recompose_bits(convert_to_prime(convert_with_shallow_adders(sums, bit_count))) - sums.reshape(-1)]
    bits = convert_to_prime(convert_with_shallow_adders(concatenate([sums, key_words]), max(bit_count, WORD_BITS + 1)))
    parts = (bits[:bit_count, : sums.size], sums), (bits[: WORD_BITS + 1, sums.size :], key_words)
    return [recompose_bits(low_bits) - values.reshape(-1) for low_bits, values in parts]


def _embed_limits(parameters: JobParameters, block_count: int) -> Array:
    """Return the bits[bit, feature * block] of the features' limits, in all lanes."""
    bits = np.array(parameters.coordinate_limits) >> np.arange(parameters.precision_bits)[:, None] & 1
    return np.repeat((bits * ONES).astype(np.uint8), block_count, axis=1)


def _find_values_above_limits(program: SliceProgram, bits: Sharing, parameters: JobParameters, count: int) -> Sharing:
    """Return is_above[1, unit] for a slice's bits[bit, unit] of the batch's `count` units, ordered by feature."""
    embed_limits = functools.partial(_embed_limits, parameters, count // parameters.feature_count)
    all_limits = generate_constants(program.batch, BINARY_FIELD, embed_limits, (parameters.precision_bits, count))
    limits = program.load_columns(all_limits, bits.shape[1])
    builder = CircuitBuilder(2 * len(bits))
    circuit = compile_circuit(builder, [compare_words(builder, *builder.split_inputs(len(bits)))])
    return evaluate_circuit(circuit, bits, limits)


def _combine_excess_bits(values: Sharing, bit_count: int, parameters: JobParameters) -> Sharing:
    """Convert values[unit, lane] in slices. Return random combinations[slice, :] of the bits that must be zero."""
    batch, slicing = values.program, plan_slices(values.program.group, bit_count, len(values), 1)
    program = SliceProgram(batch, slicing.slice_count)
    bits = convert_in_slices(program, values.reshape(1, -1), slicing)[:, 0]
    program.stage, excess_bits = "range check", bits[parameters.precision_bits :]
    if parameters.has_narrow_features:
        is_above = _find_values_above_limits(program, bits[: parameters.precision_bits], parameters, len(values))
        excess_bits = concatenate([excess_bits, is_above])
    combinations = compress(excess_bits, lambda _, *shape: program.load_whole(sample_challenge(batch, *shape)))
    (results,) = run_slices(program, [reshare(combinations)])
    batch.stage = "range check"
    verify_shares([results])  # They become factors of the zero test (leak).
    return results


def validate_rows(rows: Sharing, layout: ShareLayout, row_counts: Sequence[int]) -> None:
    """Check rows[feature + weight, block * lane], which are segments of `row_counts` rows laid end to end.

    A worker raises InvalidUploadError for an invalid upload, and ProtocolError if workers may be at fault instead.
    """
    program, precision_bits = rows.program, layout.parameters.precision_bits
    _check_degree(rows)
    errors, key_words = [], None
    if layout.parameters.outcome_names:
        outcome_errors, key_words = prepare_outcome_checks(
            rows, layout.parameters, list(map(layout.count_blocks, row_counts))
        )
        errors.append(outcome_errors)
    rows, program.stage = select_clustered_columns(rows, layout.parameters), "range check"
    values = rows[:-1].reshape(-1, LANE_COUNT)
    set_bits = min((values.size - 1).bit_length(), MAXIMUM_SET_BITS)
    bit_count = precision_bits + 1 + set_bits
    errors += _list_pattern_errors(rows, layout, row_counts)
    sums = _compute_subset_sums(pad_rows(values, 1 << set_bits))
    excess_bits = _combine_excess_bits(values, bit_count, layout.parameters)
    errors += _list_width_errors(sums, bit_count, key_words)
    range_text = f"outside the range of precision_bits {precision_bits}"
    if layout.parameters.has_narrow_features:
        range_text += ", or above its feature's upper bound"
    program.stage = "verdict"
    parts = "an outcome, a key word, a weight" if layout.parameters.outcome_names else "a weight"
    require_zero(
        errors, functools.partial(InvalidUploadError, f"{parts} or a padding row is wrong, or a value is {range_text}")
    )
    require_zero([excess_bits], functools.partial(InvalidUploadError, f"a value is {range_text}"))
