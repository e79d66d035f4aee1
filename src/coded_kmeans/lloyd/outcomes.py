"""The outcome columns and the key column of a job's rows, on shares. `layout.encode_rows` defines them."""

from collections.abc import Sequence

import numpy as np

from coded_kmeans.coding.group import LANE_COUNT
from coded_kmeans.fields.field import Array
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.lloyd.parameters import JobParameters
from coded_kmeans.mpc.primitives.opening import verify_shares
from coded_kmeans.mpc.primitives.recomputation import merge_copies
from coded_kmeans.mpc.primitives.reshare import reshare_slot_sum
from coded_kmeans.mpc.runtime.program import Sharing, compute, concatenate


def select_clustered_columns(rows: Sharing, parameters: JobParameters) -> Sharing:
    """Return rows[feature + weight, :]."""
    return rows[: parameters.feature_count + 1] if parameters.outcome_names else rows


def select_counted_columns(rows: Sharing, parameters: JobParameters) -> Sharing:
    """Return rows[weight + outcome, :], whose totals are a cluster's size and its outcome counts."""
    return rows[parameters.feature_count : -1]


def _sum_key_words(rows: Sharing, block_counts: Sequence[int]) -> Sharing:
    """Return the degree-D words[part, word], the same in every slot, of consecutive parts of `block_counts` blocks."""

    def sum_parts(shares: Array) -> Array:
        parts = np.split(shares.reshape(-1, LANE_COUNT), np.cumsum(block_counts[:-1], dtype=int))
        return np.stack([PRIME_FIELD.sum(part, axis=0) for part in parts])

    return reshare_slot_sum(compute(sum_parts, rows[-1], shape=(len(block_counts), LANE_COUNT)))


def append_key_words(counts: Sharing, row_copies: Sequence[Sharing]) -> Sharing:
    """Return a batch's object of kind "outcomes", for its counts[center, size + outcome]."""
    counts.program.stage = "sums"
    words = merge_copies([_sum_key_words(each, [each.shape[1] // LANE_COUNT]) for each in row_copies])
    return concatenate([counts.reshape(1, -1), words], axis=1)


def prepare_outcome_checks(
    rows: Sharing, parameters: JobParameters, block_counts: Sequence[int]
) -> tuple[Sharing, Sharing]:
    """Return errors that are zero only if each outcome is 0 or its row's weight, and key_words[segment, word].

    `rows` are segments of `block_counts` blocks. The caller must bound the key words: an unbounded sum of them has no
    exact conversion to binary, so two attempts could draw different noise (leak).
    """
    rows.program.stage = "outcome check"
    counted, key_words = select_counted_columns(rows, parameters), _sum_key_words(rows, block_counts)
    verify_shares([key_words])  # They become factors of the zero test (leak).
    return counted[1:] * (counted[1:] - counted[:1]), key_words
