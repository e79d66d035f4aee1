"""The index of the lowest score, by a tournament that reshares as little as its depth allows.

A subtree of the tournament is a list of entries, one of which is its winner, marked by a secret one-hot flag. The XOR
of two winners is `sum_j flag_j * score_j` over both subtrees, which is one product gate per bit, and a comparison
needs only that XOR. So winners need not be selected. Entries double in every round, though, and so does the cost of
their flags; a round may therefore first select both winners.

A comparison scans the bits from the top, in runs that proceed side by side. Longer runs take fewer gates and more
depth. A match of three or four winners compares all their pairs at once, which takes more gates and fewer rounds.
`plan_tournament` chooses all three for each round, from the price of a level of depth (journal/tournament.md).
"""

import functools
import itertools
import math
from collections.abc import Sequence
from typing import NamedTuple, TypeAlias

from coded_kmeans.circuits.arithmetic import compare_candidates, is_word_zero, list_run_lengths, subtract_serially
from coded_kmeans.circuits.builder import ONE, ZERO, CircuitBuilder, Wire, Word
from coded_kmeans.circuits.schedule import Circuit, compile_circuit

MAXIMUM_ENTRY_COUNT = 16
MAXIMUM_MATCH_SIZE = 4


class Round(NamedTuple):
    selects_winners: bool
    first_run_length: int
    match_size: int = 2
    """The most subtrees in one match."""


SERIAL_ROUND = Round(selects_winners=False, first_run_length=0)
"""A first round that compares from the lowest bit. It adds one level to a subtraction that yields the scores."""


class _Entry(NamedTuple):
    flag: Wire
    score: Word
    label: Word


_Subtree: TypeAlias = list[_Entry]


def _select_word(builder: CircuitBuilder, subtree: _Subtree, words: Sequence[Word]) -> Word:
    """Return the word of the flagged entry. The flags add up to one, so two entries need no more than one AND a bit."""
    return [
        builder.add_xor(
            first,
            builder.add_products(
                (entry.flag, builder.add_xor(first, bit)) for entry, bit in zip(subtree[1:], bits, strict=True)
            ),
        )
        for first, *bits in zip(*words, strict=True)
    ]


def _select_winner(builder: CircuitBuilder, subtree: _Subtree) -> _Entry:
    scores, labels = [entry.score for entry in subtree], [entry.label for entry in subtree]
    return _Entry(ONE, _select_word(builder, subtree, scores), _select_word(builder, subtree, labels))


def _scale_flags(builder: CircuitBuilder, subtree: _Subtree, condition: Wire) -> _Subtree:
    flags = [builder.add_and(entry.flag, condition) for entry in subtree[1:]]
    flags.insert(0, functools.reduce(builder.add_xor, flags, condition))
    return [entry._replace(flag=flag) for entry, flag in zip(subtree, flags, strict=True)]


def _play_match(builder: CircuitBuilder, subtrees: list[_Subtree], round_: Round) -> _Subtree:
    if len(subtrees) == 1:
        return subtrees[0]
    if round_.selects_winners:
        subtrees = [[_select_winner(builder, subtree)] for subtree in subtrees]
    words = [[(entry.flag, entry.score) for entry in subtree] for subtree in subtrees]
    losses: list[list[Wire]] = [[] for _ in subtrees]
    for left, right in itertools.combinations(range(len(subtrees)), 2):
        if round_ == SERIAL_ROUND:
            _, is_right_lower = subtract_serially(builder, *(word for _, word in words[right] + words[left]))
        else:
            is_right_lower = compare_candidates(builder, words[left], words[right], round_.first_run_length)
        losses[left].append(is_right_lower)
        losses[right].append(builder.add_not(is_right_lower))
    return [
        entry
        for subtree, own_losses in zip(subtrees, losses, strict=True)
        for entry in _scale_flags(builder, subtree, is_word_zero(builder, own_losses))
    ]


def _compile_tournament(builder: CircuitBuilder, scores: Sequence[Word], rounds: tuple[Round, ...]) -> Circuit:
    subtrees = [
        [_Entry(ONE, score, [ONE if index >> bit & 1 else ZERO for bit in range((len(scores) - 1).bit_length())])]
        for index, score in enumerate(scores)
    ]
    for round_ in rounds:
        starts = range(0, len(subtrees), round_.match_size)
        subtrees = [_play_match(builder, subtrees[start : start + round_.match_size], round_) for start in starts]
    (final,) = subtrees
    return compile_circuit(builder, _select_winner(builder, final).label)


@functools.lru_cache(8)
def build_argmin_circuit(score_count: int, score_bits: int, rounds: tuple[Round, ...]) -> Circuit:
    """Return the index of the lowest of `score_count` words. Ties go to the lowest index."""
    builder = CircuitBuilder(score_count * score_bits)
    return _compile_tournament(builder, builder.split_inputs(score_bits), rounds)


@functools.lru_cache(8)
def build_masked_argmin_circuit(
    score_count: int, score_bits: int, guard_bits: int, rounds: tuple[Round, ...]
) -> Circuit:
    """As `build_argmin_circuit`, for `score_count` masked words and then their masks, with `guard_bits` more bits."""
    builder = CircuitBuilder(2 * score_count * (score_bits + guard_bits))
    words = builder.split_inputs(score_bits + guard_bits)
    scores = [subtract_serially(builder, *words[index::score_count])[0][guard_bits:] for index in range(score_count)]
    return _compile_tournament(builder, scores, (SERIAL_ROUND, *rounds[1:]))


def _estimate_match(score_bits: int, entry_count: int, round_: Round) -> tuple[int, int]:
    """Return about the product gates and the depth of a match between subtrees of `entry_count` entries."""
    lengths, size = list_run_lengths(score_bits, round_.first_run_length), round_.match_size
    gate_count, depth = score_bits + len(lengths) - 1, max(lengths) + (len(lengths) > 1)
    if round_.selects_winners:
        return math.comb(size, 2) * gate_count + size * (score_bits + size - 2), depth + 1 + (size - 2).bit_length()
    if entry_count == 1:
        return gate_count, depth
    return gate_count + score_bits + entry_count * (len(lengths) + 2) - 2, depth + 3


@functools.lru_cache(64)
def plan_tournament(score_count: int, score_bits: int, depth_price: float) -> tuple[Round, ...]:
    """Return the rounds that minimize the product gates plus `depth_price` gates for each level of depth.

    The first round has matches of two, so SERIAL_ROUND can replace it.
    """

    @functools.cache
    def plan_rounds(subtree_count: int, entry_count: int) -> tuple[float, tuple[Round, ...]]:
        if subtree_count == 1:
            return 0, ()
        plans, choices = [], [(False, 2)] if entry_count < MAXIMUM_ENTRY_COUNT else []
        if entry_count > 1:
            choices += [(True, size) for size in range(2, min(subtree_count, MAXIMUM_MATCH_SIZE) + 1)]
        for selects_winners, size in choices:
            match_count, remainder = divmod(subtree_count, size)
            later_entry_count = size if selects_winners else 2 * entry_count
            later_cost, later_rounds = plan_rounds(match_count + bool(remainder), later_entry_count)
            for length in range(max(math.isqrt(score_bits) - 1, 1), score_bits + 1):
                round_ = Round(selects_winners, length, size)
                gate_count, depth = _estimate_match(score_bits, entry_count, round_)
                cost = match_count * gate_count + depth_price * depth + later_cost
                if remainder > 1:
                    cost += _estimate_match(score_bits, entry_count, round_._replace(match_size=remainder))[0]
                plans.append((cost, (round_, *later_rounds)))
        return min(plans)

    return plan_rounds(score_count, 1)[1]
