"""One worker's execution of a program: the deal, then each operation in turn. Shares are freed after their last use.

Receivers' syndromes protect the result from a wrong share, but not privacy from a wrong factor: an error `e` in one
factor puts `e` times this worker's share of the other into a syndrome (leak). So every product is computed twice, and
its factors must still have the checksums that they had when they were made. The same holds for every local function
on the way to a factor, back to the disk or to the last message, and for the results. Boolean circuits have checksums of
their own, and are not repeated. A worker whose error escapes this, as in the decoding of a message, counts towards T.
"""

import functools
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


class Output(NamedTuple):
    """A result's shares, and their checksum from before they were checked against the other workers'."""

    shares: Array
    checksum: int


def compute_checksum(data: Array | Payload) -> int:
    """Return a checksum of the bytes of `data` in C order. It detects accidents, not forgeries."""
    return xxhash.xxh3_64_intdigest(np.ascontiguousarray(data).data if isinstance(data, np.ndarray) else data)


def _find_guarded_sharings(program: Program) -> set[Sharing]:
    """Return the results, the factors of all products, and the inputs of the functions that lead to any of them."""
    guarded = set(program.outputs.values())
    for operation in reversed(program.operations):
        if _needs_repetition(operation, guarded):
            guarded.update(operation.inputs)
    return guarded


def _needs_repetition(operation: Operation, guarded: set[Sharing]) -> bool:
    return operation.kind == "product" or (operation.kind == "function" and not guarded.isdisjoint(operation.outputs))


class _Execution:
    def __init__(self, program: Program, session: Session) -> None:
        self._session, self._guarded = session, _find_guarded_sharings(program)
        self.shares: dict[Sharing, Array | None] = {}
        self.checksums: dict[Sharing, int] = {}

    async def _compute_checksums(self, arrays: Sequence[Array | None]) -> list[int]:
        checksums = []
        for array in arrays:
            kernel = functools.partial(compute_checksum, b"" if array is None else array)
            checksums.append(await self._session.channel.compute(kernel, 0 if array is None else array.nbytes // 4))
        return checksums

    async def run_operation(self, operation: Operation, step: Step) -> None:
        session, inputs = self._session, [self.shares[each] for each in operation.inputs]
        outputs = await operation.run(session, step, *inputs)
        for sharing, shares in zip(operation.outputs, outputs, strict=True):
            assert shares is None or (shares.shape, shares.dtype) == (sharing.shape, sharing.field.dtype)
            self.shares[sharing] = shares
        is_repeated = _needs_repetition(operation, self._guarded)
        if is_repeated or not self._guarded.isdisjoint(operation.outputs):
            self.checksums |= dict(zip(operation.outputs, await self._compute_checksums(outputs), strict=True))
        if is_repeated and all(shares is not None for shares in outputs):
            repeated = await operation.run(session, step, *inputs)
            if any(shares is None for shares in repeated):  # An optional object has been deleted meanwhile.
                self.shares |= dict.fromkeys(operation.outputs)
            elif await self._compute_checksums([*repeated, *inputs]) != [
                self.checksums[each] for each in [*operation.outputs, *operation.inputs]
            ]:
                raise session.create_self_check_error("a local result or its input")


async def run_program(program: Program, session: Session, late_positions: Points = ()) -> dict[str, Output]:
    """Return the outputs of which this worker holds shares, or raise ProtocolError.

    `late_positions` are at most T workers that get all their dealt shares as seeds. Background tasks go on serving
    slower workers after this returns.
    """
    await program.deal.run(session, late_positions)
    execution = _Execution(program, session)
    last_uses = {
        sharing: operation for operation in program.operations for sharing in (*operation.outputs, *operation.inputs)
    }
    for sharing in program.outputs.values():
        last_uses.pop(sharing, None)
    for number, operation in enumerate(program.operations, DEAL_STEP + 1):
        session.enter_stage(operation.stage)
        await execution.run_operation(operation, session.begin_step(number))
        for sharing in {*operation.outputs, *operation.inputs}:
            if last_uses.get(sharing) is operation:
                del execution.shares[sharing]
    run_pending_checks(session)
    return {
        name: Output(shares, execution.checksums[sharing])
        for name, sharing in program.outputs.items()
        if (shares := execution.shares[sharing]) is not None
    }
