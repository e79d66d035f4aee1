"""Integer arithmetic on words of equal length."""

import math
from collections.abc import Sequence

from coded_kmeans.circuits.builder import ONE, ZERO, CircuitBuilder, Wire, Word


def add_words(builder: CircuitBuilder, left: Word, right: Word) -> Word:
    """Return the sum, without its last carry, by a ripple adder: one AND per bit.

    Sum bit `i` has depth `i` when operand bit `i` has at most that depth, so chained adders add no depth.
    """
    total, carry = [], ZERO
    for left_bit, right_bit in zip(left, right, strict=True):
        left_term = builder.add_xor(left_bit, carry)
        total.append(builder.add_xor(left_term, right_bit))
        carry = builder.add_xor(carry, builder.add_and(left_term, builder.add_xor(right_bit, carry)))
    return total


def subtract_words(builder: CircuitBuilder, left: Word, right: Word) -> tuple[Word, Wire]:
    """Return the difference and whether `left >= right`, in logarithmic depth (Sklansky's parallel prefix adder)."""
    differs = list(map(builder.add_xor, left, right))
    # Whether the bits of a span generate a borrow, and whether they pass one on.
    generates = list(map(builder.add_and, differs, right))
    propagates = list(map(builder.add_not, differs))
    for level in range((len(left) - 1).bit_length()):
        for index in range(len(left)):
            if index >> level & 1:
                lower = (index >> level << level) - 1
                passed = builder.add_and(propagates[index], generates[lower])
                generates[index] = builder.add_xor(generates[index], passed)
                propagates[index] = builder.add_and(propagates[index], propagates[lower])
    return list(map(builder.add_xor, differs, [ZERO, *generates])), builder.add_not(generates[-1])


def _find_first_difference(builder: CircuitBuilder, items: Sequence[tuple[Wire, Wire]]) -> tuple[Wire, Wire]:
    """Combine (is equal, value) pairs into: whether all are equal, and the value of the first unequal or last item."""
    is_equal, terms = ONE, []
    for is_item_equal, value in items[:-1]:
        was_equal, is_equal = is_equal, builder.add_and(is_equal, is_item_equal)
        terms.append((builder.add_xor(was_equal, is_equal), value))
    result = builder.add_products([*terms, (is_equal, items[-1][1])])
    return builder.add_and(is_equal, items[-1][0]), result


def compare_words(builder: CircuitBuilder, left: Word, right: Word) -> Wire:
    """Return whether `left > right`: the bit of `left` at the highest position where they differ.

    Runs of bits are scanned side by side, and then the runs' results. A scan costs one product gate per item, and
    each run is ready just when the second scan reaches it. 37 bits take 42 gates at depth 9, against 37 at depth 37.
    """
    items = [(builder.add_not(builder.add_xor(*bits)), bits[0]) for bits in zip(left, right, strict=True)][::-1]
    items.append((ZERO, ZERO))  # Decides a tie.
    run_length = math.isqrt(len(items)) - 1
    runs: list[tuple[Wire, Wire]] = []
    while items:
        run_length += len(runs) > 1 or not run_length
        runs.append(_find_first_difference(builder, items[:run_length]))
        del items[:run_length]
    return _find_first_difference(builder, runs)[1]


def select_word(builder: CircuitBuilder, condition: Wire, if_true: Word, if_false: Word) -> Word:
    return [
        builder.add_xor(false_bit, builder.add_and(condition, builder.add_xor(true_bit, false_bit)))
        for true_bit, false_bit in zip(if_true, if_false, strict=True)
    ]
