"""The sums and counts of the clusters over one slice of rows, on shares.

With a one-hot vector per row, the sums are inner products, which are local. A vector of k entries costs about k
products. It is cheaper to cut the label into two digits with one-hot vectors `u` and `v`, and to sum the triple
products `u_a * v_b * x`. Those fit the product degree if `u` and `v` have about half of degree D, and so fewer slots:
each is reshared as a few parts, which hold different slots. `sum_clusters` takes the faster form.
"""

import functools

import numpy as np

from coded_kmeans.coding.group import LANE_COUNT, GroupParameters
from coded_kmeans.fields.field import Array
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.lloyd.layout import CountRanges
from coded_kmeans.lloyd.products import multiply_matrices, multiply_triples
from coded_kmeans.mpc.primitives.sources import encode_public
from coded_kmeans.mpc.runtime.program import Sharing, compute, concatenate
from coded_kmeans.mpc.slices.primitives import get_slice_program, reshare, reshare_in_parts, reshare_slot_sum
from coded_kmeans.mpc.slices.program import SliceProgram

MULTIPLICATIONS_PER_BYTE = 32
"""So many local multiplications cost about as much as one byte of traffic (journal/triple-products.md)."""
MINIMUM_SAVING_BYTES = 2**16
"""Per worker and slice. Below it, the many small operations of triple products take longer than the bytes."""


def expand_one_hot(bits: Sharing, value_count: int) -> Sharing:
    """Return one_hot[value, row] of the degree-D F_p bits[bit, row] of values below `value_count`.

    After bit `i`, entry `j` says whether the value is `j` modulo `2**(i + 1)`. The entries that a bit splits off add up
    to that bit, so the first needs no product. The result has degree D.
    """
    one_hot = concatenate([1 - bits[:1], bits[:1]])
    for index in range(1, len(bits)):
        split_count = min(len(one_hot), value_count - len(one_hot))
        upper = bits[index : index + 1]
        if split_count > 1:
            others = reshare(one_hot[1:split_count] * upper)
            upper = concatenate([upper - others.sum(axis=0), others])
        one_hot = concatenate([one_hot[:split_count] - upper, one_hot[split_count:], upper])
    return one_hot


def list_slot_parts(group: GroupParameters) -> list[range]:
    """Return the fewest ranges of slots of which two sharings times a row fit the product degree. May be empty."""
    size = (group.product_degree - group.degree) // 2 + 1 - group.privacy_threshold
    slots = range(group.slot_count)
    return [slots[start : start + size] for start in slots[::size]] if size > 0 else []


def _count_digit_values(cluster_count: int) -> tuple[int, int]:
    low_count = 1 << (cluster_count - 1).bit_length() // 2
    return low_count, -(-cluster_count // low_count)


def prefers_triple_products(
    group: GroupParameters, cluster_count: int, column_count: int, row_count: int, has_slow_links: bool = False
) -> bool:
    """Return whether triple products are faster for rows[`column_count`, `row_count`]. A reshare counts as 2 hops."""
    part_count, value_counts = len(list_slot_parts(group)), _count_digit_values(cluster_count)
    if not part_count or min(value_counts) < 2:
        return False
    total_count = cluster_count * column_count
    saved_hop_count = 2 * (cluster_count - 1) - (1 + part_count) * (sum(value_counts) - 2)
    saved_count = saved_hop_count * row_count - 2 * part_count * total_count
    element_bytes = PRIME_FIELD.dtype.itemsize
    multiplication_count = 2 * (part_count - 1) * total_count * row_count  # An upper bound, checks included.
    minimum_bytes = 0 if has_slow_links else MINIMUM_SAVING_BYTES
    return saved_count * element_bytes - multiplication_count / MULTIPLICATIONS_PER_BYTE > minimum_bytes


def _load_selectors(program: SliceProgram) -> Sharing:
    """Return public selectors[part] of degree L - 1, which are 1 in the slots of that part and 0 in the others."""
    parts = list_slot_parts(program.group)
    is_own_slot = np.array([[slot in part for part in parts] for slot in range(program.group.slot_count)], np.uint64)
    return program.load_whole(encode_public(program.batch, PRIME_FIELD, is_own_slot))


def _reshare_monomials(bits: Sharing, labels: list[int], selectors: Sharing) -> list[Sharing]:
    """Return each part's monomials[label, row]: the product of the bits[bit, row] that are set in that label.

    `labels` must include each bit alone, and each of its entries without the lowest set bit. The product of two parts
    leaves room for a third factor, their entry of `selectors`. So the parts' products add up to one polynomial.
    """
    parts, known = list_slot_parts(bits.program.group), [1 << index for index in range(len(bits))]
    monomials = reshare_in_parts(bits, parts)
    for factor_count in range(2, max(map(int.bit_count, labels)) + 1):
        level = [label for label in labels if label.bit_count() == factor_count]
        lowest = [known.index(label & -label) for label in level]
        others = [known.index(label & label - 1) for label in level]
        products = [each[lowest] * each[others] * selectors[index] for index, each in enumerate(monomials)]
        reshared = reshare_in_parts(functools.reduce(Sharing.__add__, products), parts)
        monomials, known = [concatenate(pair) for pair in zip(monomials, reshared, strict=True)], known + level
    return [each[list(map(known.index, labels))] for each in monomials]


def _convert_to_one_hot(monomials: Array) -> Array:
    """Return a digit's one-hot vector by inclusion and exclusion. Both arrays lack the entry of the value 0."""
    entries = dict(enumerate(monomials, 1))
    for bit in (1 << index for index in range(len(entries).bit_length())):
        for value in entries:
            if not value & bit and value | bit in entries:
                entries[value] = PRIME_FIELD.subtract(entries[value], entries[value | bit])
    return np.stack(list(entries.values()))


def sum_triple_products(rows: Sharing, bits: Sharing, cluster_count: int) -> Sharing:
    """Return totals[center, feature + count] whose slots add up to the totals, for the F_p label bits[bit, row].

    Outside its own slots, a part's products are functions of the data too. They stay shared and are multiplied by
    zero, so no worker learns them (leak).
    """
    program = get_slice_program(rows)
    selectors = _load_selectors(program)
    low_count, high_count = _count_digit_values(cluster_count)
    labels = [*range(1, low_count), *range(low_count, low_count * high_count, low_count)]
    all_monomials = _reshare_monomials(bits, labels, selectors)
    program.stage, totals = "sums", []
    for monomials in all_monomials:
        digits = monomials[: low_count - 1], monomials[low_count - 1 :]
        low, high = (compute(_convert_to_one_hot, each, shape=each.shape) for each in digits)
        totals.append(multiply_triples(low, high, rows)[:cluster_count])
    return (selectors[None] @ reshare(concatenate(totals)).reshape(len(totals), -1)).reshape(cluster_count, -1)


def append_holder_powers(count_ranges: CountRanges, rows: Array, powers: Array) -> Array:
    """Append to the shares rows[feature + weight, block * lane] a copy of each of `powers` per holder that has a range.

    It is zero outside the holder's ranges, so its totals are the holder's. Those of the weights are its cluster counts.
    """
    present_ranges = list(filter(None, count_ranges))
    result = np.zeros((len(rows) + len(powers) * len(present_ranges), rows.shape[1]), rows.dtype)
    result[: len(rows)] = rows
    for index, ranges in enumerate(present_ranges):
        for start, end in ranges:
            columns = slice(start * LANE_COUNT, end * LANE_COUNT)
            result[len(rows) + index :: len(present_ranges), columns] = powers[:, columns]
    return result


def insert_absent_holders(count_ranges: CountRanges, totals: Array) -> Array:
    """Insert a zero column per holder without a range, so that the shares of all batches' `totals` can be added."""
    is_present = [bool(ranges) for ranges in count_ranges]
    is_present = [True] * (totals.shape[1] - sum(is_present)) + is_present
    result = np.zeros((len(totals), len(is_present)), totals.dtype)
    result[:, is_present] = totals
    return result


def sum_clusters(rows: Sharing, bits: Sharing, cluster_count: int) -> Sharing:
    """Return the degree-D totals[center, feature + count], the same in every slot, for the F_p label bits[bit, row].

    `bits` may have the product degree.
    """
    program = rows.program
    program.stage = "one-hot"
    has_leader_masks, (column_count, row_count) = get_slice_program(rows).schedule == "single epoch", rows.shape
    if prefers_triple_products(program.group, cluster_count, column_count, row_count, has_leader_masks):
        return reshare_slot_sum(sum_triple_products(rows, bits, cluster_count))
    one_hot = expand_one_hot(reshare(bits), cluster_count)
    program.stage = "sums"
    return reshare_slot_sum(multiply_matrices(one_hot, rows, is_transposed=True))
