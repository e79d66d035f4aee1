"""The check of products in a group without surplus answers (journal/checks-without-surplus.md).

With E = 0, Q answers determine a product, and no syndrome checks them. A task therefore checks its stored inputs, which
have degree D, and computes its outputs twice: from those inputs, and from fresh sharings of them. The two computations
share no epoch, mask or tile. The differences of their outputs depend on the data, so only a zero test with secret
factors is opened (leak).

An error that repeats exactly would change both computations alike. So with `Program.verifies_products`, a worker also
repeats each local product on scaled factors, a lockstep reshare carries check polynomials, and an answer to a leader or
an owner ends with its checksum.
"""

from collections.abc import Callable, Sequence
from typing import TypeVar

import numpy as np

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.fields.field import Array
from coded_kmeans.mpc.primitives.opening import verify_differences, verify_shares
from coded_kmeans.mpc.primitives.reshare import reshare
from coded_kmeans.mpc.runtime.program import Program, Sharing, concatenate, rearrange

Key = TypeVar("Key")

INPUT_CHECK_STAGE, PRODUCT_CHECK_STAGE = "input check", "product check"
MAXIMUM_COPY_MESSAGE_BYTES = 2**26
"""A stored job's batches were sized without their copy, whose messages could therefore exceed a frame."""


def _copy_sharing(values: Sharing) -> Sharing:
    """Return a fresh sharing of `values`, or `values` if they are too large for a reshare.

    The second computation then still has its own pads and coordinates, and its products have their scaled check.
    """
    message_bytes = values.size * values.field.dtype.itemsize // values.program.group.stripe_count
    return reshare(values) if message_bytes <= MAXIMUM_COPY_MESSAGE_BYTES else values


class RecomputingProgram(Program):
    """The program of a task that reads a job's stored objects, in a group with E = 0."""

    def __init__(self, group: GroupParameters, verifies_factors: bool = False) -> None:
        """With `verifies_factors`, no wrong answer of a king and no wrong dealt share becomes a factor (leak).

        That adds a hop to the two of each lockstep reshare, so it suits tasks with few (journal/outcomes.md).
        """
        super().__init__(group, verifies_products=True)
        self._verifies_factors = verifies_factors
        self.is_recomputing = False
        """Whether the objects that are read next belong to the second computation."""

    def prepare_input(self, values: Sharing) -> Sharing:
        stage, self.stage = self.stage, INPUT_CHECK_STAGE
        if self.is_recomputing:
            values = _copy_sharing(values)
        else:
            verify_shares([values], answer_count=self.group.quorum)
        self.stage = stage
        return values

    def check_factor(self, values: Sharing) -> None:
        if self._verifies_factors:
            verify_shares([values])


def create_copies(values: Sharing) -> list[Sharing]:
    """Return `values` and, if their program verifies its products, a fresh sharing of them."""
    return [values, _copy_sharing(values)] if values.program.verifies_products else [values]


def join_copies(copies: Sequence[Sharing], width: int) -> Sharing:
    """Return copies[:, column] side by side, each starting at a multiple of `width`."""

    def join_shares(first: Array, second: Array) -> Array:
        return np.concatenate([first, np.zeros((len(first), width - first.shape[1]), first.dtype), second], axis=1)

    return rearrange(join_shares, *copies) if len(copies) > 1 else copies[0]


def merge_copies(copies: Sequence[Sharing]) -> Sharing:
    """Return the first of the degree-D `copies`. The next `verify_differences` compares it with the others."""
    copies[0].program.differences += [copies[0] - each for each in copies[1:]]
    return copies[0]


def stack_copies(values: Sharing) -> Sharing:
    """Return `create_copies(values)`, joined along the first axis."""
    return concatenate(create_copies(values)) if values.program.verifies_products else values


def unstack_copies(values: Sharing) -> list[Sharing]:
    """Return the copies that are joined along the first axis of `values`."""
    count = len(values) // 2
    return [values[:count], values[count:]] if values.program.verifies_products else [values]


def merge_stacked_copies(values: Sharing) -> Sharing:
    """As `merge_copies`, for copies that are joined along the first axis."""
    return merge_copies(unstack_copies(values))


def compute_checked(program: Program, add_outputs: Callable[[], dict[Key, Sharing]]) -> dict[Key, Sharing]:
    """Return the degree-D `add_outputs()`. Every slot of them must be a function of the objects that it reads.

    The two computations run in sequence. Passes and updates save those hops with `create_copies` of their inputs.
    """
    outputs = add_outputs()
    if isinstance(program, RecomputingProgram):
        program.stage, program.is_recomputing = "read", True
        recomputed = add_outputs()
        outputs = {key: merge_copies([values, recomputed[key]]) for key, values in outputs.items()}
        program.stage = PRODUCT_CHECK_STAGE
        verify_differences(program)
    return outputs
