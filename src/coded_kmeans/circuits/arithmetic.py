"""Integer arithmetic on words of equal length."""

from coded_kmeans.circuits.builder import ONE, ZERO, CircuitBuilder, Wire, Word


def add_words(builder: CircuitBuilder, left: Word, right: Word, carry: Wire = ZERO) -> tuple[Word, Wire]:
    """Return the sum and the carry of a ripple adder: one AND per bit.

    Sum bit `i` has depth `i` when operand bit `i` has at most that depth, so chained adders add no depth.
    """
    total = []
    for left_bit, right_bit in zip(left, right, strict=True):
        left_term = builder.add_xor(left_bit, carry)
        total.append(builder.add_xor(left_term, right_bit))
        carry = builder.add_xor(carry, builder.add_and(left_term, builder.add_xor(right_bit, carry)))
    return total, carry


def subtract_words(builder: CircuitBuilder, left: Word, right: Word) -> tuple[Word, Wire]:
    """Return the difference and whether `left >= right`."""
    return add_words(builder, left, [builder.add_not(bit) for bit in right], ONE)


def select_word(builder: CircuitBuilder, condition: Wire, if_true: Word, if_false: Word) -> Word:
    return [
        builder.add_xor(false_bit, builder.add_and(condition, builder.add_xor(true_bit, false_bit)))
        for true_bit, false_bit in zip(if_true, if_false, strict=True)
    ]
