"""Integer arithmetic on words of equal length."""

import itertools
import math
from collections.abc import Sequence
from typing import TypeAlias

from coded_kmeans.circuits.builder import ONE, ZERO, CircuitBuilder, Wire, Word

Candidates: TypeAlias = Sequence[tuple[Wire, Word]]
"""Pairs of a flag and a word. Exactly one flag is set."""


def add_words(builder: CircuitBuilder, left: Word, right: Word) -> Word:
    """Return the sum, without its last carry, by a ripple adder: one product gate per bit.

    Sum bit `i` has depth `i` when operand bit `i` has at most that depth, so chained adders add no depth.
    """
    total, carry = [], ZERO
    for left_bit, right_bit in zip(left, right, strict=True):
        differs = builder.add_xor(left_bit, right_bit)
        total.append(builder.add_xor(differs, carry))
        carry = builder.add_products([(left_bit, right_bit), (differs, carry)])
    return total


def subtract_serially(builder: CircuitBuilder, left: Word, right: Word) -> tuple[Word, Wire]:
    """Return the difference and whether `left < right`, at the cost and the depth of `add_words`."""
    difference, borrow = [], ZERO
    for left_bit, right_bit in zip(left, right, strict=True):
        differs = builder.add_xor(left_bit, right_bit)
        difference.append(builder.add_xor(differs, borrow))
        borrow = builder.add_products([(differs, right_bit), (builder.add_not(differs), borrow)])
    return difference, borrow


def add_carry_save(builder: CircuitBuilder, *words: Word) -> tuple[Word, Word]:
    """Return two words with the sum of the three `words`, without its last carry, at depth 1."""
    sums, carries = [], [ZERO]
    for first, second, third in zip(*words, strict=True):
        differs = builder.add_xor(first, third)
        sums.append(builder.add_xor(differs, second))
        carries.append(builder.add_xor(third, builder.add_and(differs, builder.add_xor(second, third))))
    return sums, carries[:-1]


class BorrowSpans:
    """The borrows of a subtraction, by Sklansky's parallel prefix network.

    A span of bits has a flag, whether both words are equal in it, and the subtrahend's bit at its highest difference.
    That bit is arbitrary in an equal span, so single bits need no gate, and `2**d - 1` bits have depth d.
    """

    def __init__(self, builder: CircuitBuilder, differs: Word, subtrahend: Word) -> None:
        # Span 0 differs and has no borrow. Span i starts as bit i - 1, and ends as all bits below i.
        self._builder, self._is_equal = builder, [ZERO, *map(builder.add_not, differs)]
        self.borrows = [ZERO, *subtrahend]
        self.level_count = len(differs).bit_length()

    def list_factors(self, index: int, level: int) -> tuple[Wire, Wire]:
        """Return the two wires whose AND `level` adds to the borrow of span `index`."""
        if not index >> level & 1:
            return ZERO, ZERO
        lower_borrow = self.borrows[(index >> level << level) - 1]
        return self._is_equal[index], self._builder.add_xor(self.borrows[index], lower_borrow)

    def merge_spans(self, level_count: int) -> None:
        """Run the first `level_count` levels."""
        builder, is_equal, borrows = self._builder, self._is_equal, self.borrows
        for level, index in itertools.product(range(level_count), range(len(borrows))):
            if index >> level & 1:
                borrows[index] = builder.add_xor(borrows[index], builder.add_and(*self.list_factors(index, level)))
                is_equal[index] = builder.add_and(is_equal[index], is_equal[(index >> level << level) - 1])


def subtract_words(builder: CircuitBuilder, left: Word, right: Word) -> tuple[Word, Wire]:
    """Return the difference and whether `left >= right`, at the depth `len(left).bit_length()`."""
    differs = list(map(builder.add_xor, left, right))
    spans = BorrowSpans(builder, differs, right)
    spans.merge_spans(spans.level_count)
    return list(map(builder.add_xor, differs, spans.borrows)), builder.add_not(spans.borrows[-1])


def add_words_in_parallel(builder: CircuitBuilder, left: Word, right: Word) -> Word:
    """As `add_words`, at the cost and the depth of `subtract_words`."""
    return list(map(builder.add_not, subtract_words(builder, list(map(builder.add_not, left)), right)[0]))


def list_run_lengths(bit_count: int, first_length: int) -> list[int]:
    """Cut `bit_count` bits into runs that grow, so that each ends when the result of those above it is known."""
    lengths: list[int] = []
    while (remaining_count := bit_count - sum(lengths)) > 0:
        lengths.append(min(first_length + max(len(lengths) - 1, 0), remaining_count))
    return lengths


def compare_candidates(builder: CircuitBuilder, left: Candidates, right: Candidates, first_run_length: int) -> Wire:
    """Return whether the flagged word of `left` exceeds that of `right`: its bit at their highest difference.

    Runs of bits are scanned side by side. Between single words a scan costs one product gate per bit, and one per run.
    """
    bits = iter(reversed(range(len(left[0][1]))))
    are_higher_runs_equal, terms = ONE, []
    for run_length in list_run_lengths(len(left[0][1]), first_run_length):
        is_equal, firsts = ONE, []
        for bit in itertools.islice(bits, run_length):
            differs = builder.add_products((flag, word[bit]) for flag, word in [*left, *right])
            was_equal, is_equal = is_equal, builder.add_and(is_equal, builder.add_not(differs))
            firsts.append((builder.add_xor(was_equal, is_equal), bit))  # Whether it is the run's highest difference.
        values = [(flag, builder.add_products((first, word[bit]) for first, bit in firsts)) for flag, word in left]
        terms.append((are_higher_runs_equal, builder.add_products(values)))
        are_higher_runs_equal = builder.add_and(are_higher_runs_equal, is_equal)
    return builder.add_products(terms)


def compare_words(builder: CircuitBuilder, left: Word, right: Word) -> Wire:
    """Return whether `left > right`, at about the lowest depth."""
    return compare_candidates(builder, [(ONE, left)], [(ONE, right)], max(math.isqrt(len(left)) - 1, 1))


def is_word_zero(builder: CircuitBuilder, word: Word) -> Wire:
    if len(word) < 2:
        return builder.add_not(word[0]) if word else ONE
    middle = len(word) // 2
    return builder.add_and(is_word_zero(builder, word[:middle]), is_word_zero(builder, word[middle:]))


def select_word(builder: CircuitBuilder, condition: Wire, if_true: Word, if_false: Word) -> Word:
    return [
        builder.add_xor(false_bit, builder.add_and(condition, builder.add_xor(true_bit, false_bit)))
        for true_bit, false_bit in zip(if_true, if_false, strict=True)
    ]
