"""One worker's execution of a program: the deal, then each operation in turn. Shares are freed after their last use.

Receivers' syndromes protect the result from a wrong share, but not privacy from a wrong factor: an error `e` in one
factor puts `e` times this worker's share of the other into a syndrome (leak). So every product is computed twice, and
its factors must still have the checksums that they had when they were made. The same holds for every local function
on the way to a factor, back to the disk or to the last message, and for the results. Boolean circuits have checksums of
their own, and are not repeated. A decoded or copied share is compared with its source after it has its checksum.

A large product may bring a cheaper check than a second run. A view of most of an array inherits that array's checksum,
so a reshape reads no memory.
"""

import functools
import itertools
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
import xxhash

from coded_kmeans.coding.lagrange import Points
from coded_kmeans.fields.field import Array
from coded_kmeans.mpc.runtime.codeword import run_pending_checks
from coded_kmeans.mpc.runtime.messages import DEAL_STEP
from coded_kmeans.mpc.runtime.program import Operation, Program, Sharing
from coded_kmeans.mpc.runtime.session import Payload, Session, Step

CHECKSUM_SPEEDUP = 16
"""A checksum takes about as long as a typical kernel on this many times fewer bytes."""
FACTOR_SCALE = 0x53
"""An element of both fields, other than 0 and 1. It scales a product, but not an error that a kernel repeats."""


class Output(NamedTuple):
    """A result's shares, and their checksum from before they were checked against the other workers'."""

    shares: Array
    checksum: int


def compute_checksum(data: Array | Payload) -> int:
    """Return a checksum of the bytes of `data` in C order. It detects accidents, not forgeries."""
    contiguous = np.ascontiguousarray(data) if isinstance(data, np.ndarray) else data
    return xxhash.xxh3_64_intdigest(contiguous)  # type: ignore[arg-type]


def _find_guarded_sharings(program: Program) -> set[Sharing]:
    """Return the results, the factors of all products, and the inputs of the functions that lead to any of them."""
    guarded = set(program.outputs.values())
    for operation in reversed(program.operations):
        if _checks_inputs(operation, guarded):
            guarded.update(operation.inputs)
    return guarded


def _checks_inputs(operation: Operation, guarded: set[Sharing]) -> bool:
    return not guarded.isdisjoint(operation.outputs) if operation.kind == "function" else operation.kind != "effect"


def _compute_checksums(arrays: Sequence[Array | None]) -> list[int]:
    return [compute_checksum(b"" if array is None else array) for array in arrays]


def _get_layout(array: Array | None) -> object:
    """Return the address, shape and strides of `array`."""
    return None if array is None else array.__array_interface__


def count_operand_bytes(operations: Sequence[Operation]) -> int:
    return sum(
        each.size * each.field.dtype.itemsize
        for operation in operations
        for each in (*operation.inputs, *operation.outputs)
    )


class _Guard(NamedTuple):
    """An array that contains a sharing's shares, and its checksum from when it was made."""

    array: Array | None
    checksum: int


class Lifetimes:
    """Which sharings of a program have a checksum, and after which operation each is freed."""

    def __init__(self, program: Program) -> None:
        self.guarded, self.results = _find_guarded_sharings(program), set(program.outputs.values())
        self.last_uses = {
            each: operation
            for operation in program.operations
            for each in (*operation.outputs, *operation.inputs)
            if each not in self.results
        }


class Execution:
    """The live shares of one execution of a program."""

    def __init__(self, lifetimes: Lifetimes, session: Session) -> None:
        self._session, self._guarded = session, lifetimes.guarded
        self._last_uses, self._results = lifetimes.last_uses, lifetimes.results
        self.shares: dict[Sharing, Array | None] = {}
        self.guards: dict[Sharing, _Guard] = {}

    def add_input(self, sharing: Sharing, shares: Array, checksum: int | None) -> None:
        """Provide shares that no operation makes. Guarded ones need the `checksum` from when they were made."""
        assert sharing.matches_shares(shares)
        self.shares[sharing] = shares
        if checksum is not None:
            self.guards[sharing] = _Guard(shares, checksum)

    def get_shares(self, sharing: Sharing) -> Array:
        shares = self.shares[sharing]
        assert shares is not None
        return shares

    def get_inputs(self, operation: Operation) -> list[Array | None]:
        return [self.shares[each] for each in operation.inputs]

    def finish_operation(self, operation: Operation) -> None:
        """Check and free the inputs that the caller has read."""
        self._verify_operation(operation, ())
        self._release_shares(operation, operation.inputs)

    def _is_repeated(self, operation: Operation) -> bool:
        return operation.kind != "gates" and _checks_inputs(operation, self._guarded)

    def _has_guarded_outputs(self, operation: Operation) -> bool:
        return self._is_repeated(operation) or not self._guarded.isdisjoint(operation.outputs)

    def save_outputs(self, operation: Operation, outputs: Sequence[Array | None]) -> None:
        for sharing, shares in zip(operation.outputs, outputs, strict=True):
            assert shares is None or sharing.matches_shares(shares)
            self.shares[sharing] = shares
        if self._has_guarded_outputs(operation):
            self.guards |= dict(zip(operation.outputs, map(_Guard, outputs, _compute_checksums(outputs)), strict=True))
            for check_output in self._session.output_checks:
                check_output()
        self._session.output_checks.clear()

    def _verify_operation(self, operation: Operation, repeated: Sequence[Array | None]) -> None:
        """Compare `repeated`, if there was a second run, and the inputs with their checksums."""
        if any(shares is None for shares in repeated):  # An optional object is missing, or was deleted meanwhile.
            self.shares |= dict.fromkeys(operation.outputs)
        elif _checks_inputs(operation, self._guarded):
            compared = [
                *zip(operation.outputs, repeated, strict=False),
                *((each, self.guards[each].array) for each in operation.inputs),
            ]
            expected = [self.guards[each].checksum for each, _ in compared]
            if _compute_checksums([shares for _, shares in compared]) != expected:
                raise self._session.create_self_check_error("a local result or its input")

    def _release_shares(self, operation: Operation, sharings: Sequence[Sharing]) -> None:
        for sharing in set(sharings):
            if self._last_uses.get(sharing) is operation:
                del self.shares[sharing]
                self.guards.pop(sharing, None)

    def _inherits_guard(self, operation: Operation, output: Array | None) -> bool:
        """Return whether `output` is a guarded view of more than half of the array that guards the only input."""
        if output is None or output.base is None or len(operation.inputs) > 1 or not self._is_repeated(operation):
            return False
        array = self.guards[operation.inputs[0]].array
        is_large_view = array is not None and 2 * output.nbytes > array.nbytes and np.may_share_memory(output, array)
        return is_large_view and operation.outputs[0] not in self._results

    def _verify_scaled_product(self, operation: Operation, output: Array) -> None:
        assert operation.kernel is not None
        multiply = operation.outputs[0].field.multiply
        scaled_factor = multiply(self.get_shares(operation.inputs[-1]), FACTOR_SCALE)
        (scaled_output,) = operation.kernel(*self.get_inputs(operation)[:-1], scaled_factor)
        if scaled_output is None or not np.array_equal(scaled_output, multiply(output, FACTOR_SCALE)):
            raise self._session.create_self_check_error("a product")

    def _run_kernel(self, operation: Operation) -> None:
        assert operation.kernel is not None
        inputs = self.get_inputs(operation)
        (output,) = operation.kernel(*inputs)
        if self._session.verifies_products and operation.kind == "product" and output is not None:
            self._verify_scaled_product(operation, output)
        if self._inherits_guard(operation, output):
            if _get_layout(output) != _get_layout(*operation.kernel(*inputs)):
                raise self._session.create_self_check_error("a view")
            self.shares[operation.outputs[0]] = output
            self.guards[operation.outputs[0]] = self.guards[operation.inputs[0]]
        elif operation.check and output is not None:
            self.save_outputs(operation, [output])
            if not operation.check(output, *inputs):
                raise self._session.create_self_check_error("a product")
            self._verify_operation(operation, ())
        else:
            self.save_outputs(operation, [output])
            self._verify_operation(operation, operation.kernel(*inputs) if self._is_repeated(operation) else ())

    def run_kernels(self, operations: Sequence[Operation]) -> None:
        for operation in operations:
            self._run_kernel(operation)
            self._release_shares(operation, [*operation.outputs, *operation.inputs])

    async def run_local_operations(self, operations: Sequence[Operation]) -> None:
        """Run them in one call: a switch to a thread and back can take longer than a hundred small kernels."""
        await self._session.channel.compute(
            functools.partial(self.run_kernels, operations), count_operand_bytes(operations)
        )

    async def run_operation(self, operation: Operation, step: Step) -> None:
        assert operation.run is not None
        session, inputs = self._session, self.get_inputs(operation)
        byte_count = count_operand_bytes([operation]) // CHECKSUM_SPEEDUP
        outputs = await operation.run(session, step, *inputs)
        save_outputs = functools.partial(self.save_outputs, operation, outputs)
        await session.channel.compute(save_outputs, byte_count * self._has_guarded_outputs(operation))
        repeated = await operation.run(session, step, *inputs) if self._is_repeated(operation) else ()
        if _checks_inputs(operation, self._guarded):
            await session.channel.compute(functools.partial(self._verify_operation, operation, repeated), byte_count)
        self._release_shares(operation, [*operation.outputs, *operation.inputs])


async def run_program(program: Program, session: Session, late_positions: Points = ()) -> dict[str, Output]:
    """Return the outputs of which this worker holds shares, or raise ProtocolError.

    `late_positions` are at most T workers that get all their dealt shares as seeds. Background tasks go on serving
    slower workers after this returns.
    """
    session.verifies_products = program.verifies_products
    await program.deal.run(session, late_positions)
    execution = Execution(Lifetimes(program), session)
    step_numbers = itertools.count(DEAL_STEP + 1)
    for (stage, is_local), operations in itertools.groupby(program.operations, lambda each: (each.stage, not each.run)):
        session.enter_stage(stage)
        if is_local:
            await execution.run_local_operations(list(operations))
            continue
        for operation in operations:
            await execution.run_operation(operation, session.begin_step(next(step_numbers)))
    run_pending_checks(session)
    return {
        name: Output(shares, execution.guards[sharing].checksum)
        for name, sharing in program.outputs.items()
        if (shares := execution.shares[sharing]) is not None
    }
