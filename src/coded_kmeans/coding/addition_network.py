"""Networks of additions with rotations over F_p, recorded once and then run by one native call.

Thousands of numpy calls would each pass through memory, and each compete with the event loop for the GIL.
"""

from collections.abc import Callable, Sequence
from typing import NamedTuple, TypeAlias

import numpy as np

from coded_kmeans.fields.binary import ROTATION_PERIOD
from coded_kmeans.fields.field import Array
from coded_kmeans.fields.prime import PRIME_FIELD


class RotatedTerm(NamedTuple):
    """`R**delay` times an input or a sum. The sums are numbered after the inputs."""

    number: int
    delay: int = 0

    def rotate(self, delay: int) -> "RotatedTerm":
        return RotatedTerm(self.number, (self.delay + delay) % (2 * ROTATION_PERIOD))


Network: TypeAlias = Callable[..., Sequence[RotatedTerm]]
"""Takes the inputs, an addition whose left operand must not be rotated, and a rotation. Returns the outputs."""


class AdditionNetwork:
    def __init__(self, network: Network, input_count: int) -> None:
        sums: list[tuple[int, int, int]] = []

        def add_terms(left: RotatedTerm, right: RotatedTerm) -> RotatedTerm:
            assert not left.delay
            sums.append((left.number, *right))
            return RotatedTerm(input_count + len(sums) - 1)

        outputs = network([RotatedTerm(number) for number in range(input_count)], add_terms, RotatedTerm.rotate)
        assert not any(term.delay for term in outputs)
        last_uses = {number: index for index, operands in enumerate(sums) for number in operands[:2]}
        last_uses |= {term.number: len(sums) for term in outputs}
        # A sum takes the row of a term that is no longer needed, which keeps the rows of one period in the cache.
        rows, instructions = list(range(input_count)), []
        free_rows: list[int] = []
        self._row_count = input_count
        for index, (left, right, delay) in enumerate(sums):
            rows.append(free_rows.pop() if free_rows else self._row_count)
            self._row_count = max(self._row_count, rows[-1] + 1)
            instructions.append((rows[-1], rows[left], rows[right], delay))
            free_rows += [rows[each] for each in {left, right} if each >= input_count and last_uses[each] == index]
        self._instructions = np.array(instructions, np.int32)
        self._output_rows = np.array([rows[term.number] for term in outputs], np.int32)

    def apply(self, inputs: Sequence[Array]) -> Array:
        """Return outputs[output, :] for flat `inputs` of whole periods."""
        return PRIME_FIELD.add_rotations(inputs, self._instructions, self._output_rows, self._row_count)
