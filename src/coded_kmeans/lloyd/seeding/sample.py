"""The sample of k-means++, on shares: its extraction from a batch, and its packing into slots.

Until it is packed, every sampled value is a polynomial of its own with that value in all slots. Rows of any slot,
holder or group can then be moved locally.
"""

from collections.abc import Sequence

import numpy as np

from coded_kmeans.lloyd.seeding.comparison import decompose_values
from coded_kmeans.lloyd.seeding.plan import (
    SeedingPlan,
)
from coded_kmeans.lloyd.slot_packing import encode_slot_indicators
from coded_kmeans.lloyd.update import recompose_bits
from coded_kmeans.mpc.primitives.reshare import reshare, reshare_slot_sum
from coded_kmeans.mpc.runtime.program import Sharing, concatenate, pad_rows, rearrange


def extract_rows(rows: Sharing, indexes: Sequence[int]) -> Sharing:
    """Return values[feature, row] of those rows of a batch's rows[feature + weight, :], padding rows counted."""
    program, slot_count = rows.program, rows.program.group.slot_count
    program.stage = "sample"
    columns = rearrange(lambda shares: shares[:-1, np.array(indexes) // slot_count], rows)
    indicators = rearrange(lambda shares: shares[np.array(indexes) % slot_count], encode_slot_indicators(program))
    return reshare_slot_sum(columns * indicators)


def drop_low_bits(values: Sharing, plan: SeedingPlan) -> Sharing:
    """Return the quantized `values` shifted right by `plan.dropped_bits`."""
    if not plan.dropped_bits:
        return values
    bits = decompose_values(values, plan.parameters.precision_bits + 1, plan.dropped_bits)
    return recompose_bits(bits[:-1].reshape(len(bits) - 1, -1)).reshape(*values.shape)


def select_columns(rows: Sharing, columns: range) -> Sharing:
    """Return slots[slot, column * feature] of rows[row, feature].

    With C columns in all, row `r` is in slot `r // C` of column `r % C`. Padding rows are zero.
    """
    row_count, feature_count = rows.shape
    slots = pad_rows(rows, -(-row_count // rows.program.group.slot_count) * feature_count)
    return slots[:, columns.start * feature_count : columns.stop * feature_count]


def pack_sample(slots: Sharing, plan: SeedingPlan) -> Sharing:
    """Return the degree-D sample[feature + squared norm, column] of `select_columns`, without the dropped bits."""
    program, feature_count = slots.program, plan.parameters.feature_count
    program.stage = "pack"
    sample = reshare(encode_slot_indicators(program)[None, : len(slots)] @ slots)
    sample = drop_low_bits(sample.reshape(-1, feature_count).swap_axes(0, 1), plan)
    program.stage = "pack"
    return concatenate([sample, reshare((sample * sample).sum(axis=0))[None]])
