"""Reshares and openings that do not depend on each other share their hops (journal/shared-hops.md).

While a program defers its exchanges, they only declare their results. `schedule_exchanges` then orders all operations
by their dependencies. Each step runs the exchanges on the longest remaining path, and every other ready one of the same
kind. Those of one kind become one exchange of their concatenated values, so they add no frame.

Any other effect, such as a check of shares, precedes all operations that were declared after it (leak).
"""

import heapq
from collections import defaultdict
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass
from typing import NamedTuple, Protocol, TypeAlias

import numpy as np

from coded_kmeans.fields.field import Array, Field
from coded_kmeans.mpc.runtime.cost import Hop
from coded_kmeans.mpc.runtime.pads import PadPool
from coded_kmeans.mpc.runtime.program import Operation, Program, Sharing, compute
from coded_kmeans.mpc.runtime.session import Session, Step

SlotMap: TypeAlias = Callable[[Array], Array]
"""A linear map of slots[slot, column] that keeps the shape and treats all columns alike."""
Receiver: TypeAlias = Callable[[], Awaitable[Array | None]]
EXCHANGE_HOP_COUNT = 2


class Exchange(Protocol):
    """Two hops through the kings. Its construction reserves its pads."""

    values: Sharing
    received: Sharing
    hops: Sequence[Hop]

    async def send_shares(self, session: Session, step: Step, shares: Array | None) -> Receiver:
        """Take the pads and send the first hop. The returned function waits for this worker's shares of `received`."""

    def arrange_results(self) -> Sharing:
        """Return the results. If `values` are flat, the last axis has their indexes."""


class ExchangeKind(NamedTuple):
    create: Callable[[Sharing, SlotMap, type[PadPool]], Exchange]
    field: Field
    slot_map: SlotMap
    pool_type: type[PadPool]


@dataclass(frozen=True, kw_only=True)
class _DeferredExchange(Operation):
    exchange_kind: ExchangeKind


def add_concurrent_exchanges(exchanges: Sequence[Exchange], stages: Sequence[str] = ()) -> None:
    """Append one step that runs all `exchanges`. Each has its own hop numbers, and `stages` label their messages."""

    async def run(session: Session, step: Step, *inputs: Array | None) -> list[Array | None]:
        receivers = []
        for index, (exchange, shares) in enumerate(zip(exchanges, inputs, strict=True)):
            own_step = step._replace(
                first_hop=index * EXCHANGE_HOP_COUNT, stage=stages[index] if stages else step.stage
            )
            receivers.append(await exchange.send_shares(session, own_step, shares))
        return [await receive() for receive in receivers]

    inputs, outputs = [each.values for each in exchanges], [each.received for each in exchanges]
    hops = [hop for each in exchanges for hop in each.hops]
    inputs[0].program.add_operation(run, inputs, outputs, hops, hop_count=EXCHANGE_HOP_COUNT)


def add_exchange(kind: ExchangeKind, values: Sharing, degree: int, shape: tuple[int, ...]) -> Sharing:
    """Return the results, of `degree` and `shape`, of an exchange of `values`."""
    if not (program := values.program).defers_exchanges:
        add_concurrent_exchanges([exchange := kind.create(values, kind.slot_map, kind.pool_type)])
        return exchange.arrange_results()
    results = values.derive(degree=degree, shape=shape)
    program.operations.append(_DeferredExchange(program.stage, "effect", None, [values], [results], exchange_kind=kind))
    return results


def _join_values(members: Sequence[Operation]) -> Sharing:
    inputs = [each.inputs[0] for each in members]
    size = sum(each.size for each in inputs)
    return compute(lambda *arrays: np.concatenate(arrays, axis=None), *inputs, shape=(size,))


def _select_results(member: Operation, results: Sharing, start: int) -> None:
    end, shape = start + member.inputs[0].size, member.outputs[0].shape

    def select_columns(shares: Array) -> list[Array | None]:
        return [shares[..., start:end].reshape(shape)]

    operation = Operation(member.stage, "function", None, [results], member.outputs, kernel=select_columns)
    results.program.operations.append(operation)


def _add_step(program: Program, members_by_kind: dict[ExchangeKind, list[Operation]]) -> None:
    stages = [members[0].stage for members in members_by_kind.values()]
    program.stage = stages[0]
    exchanges = [
        kind.create(_join_values(members), kind.slot_map, kind.pool_type) for kind, members in members_by_kind.items()
    ]
    add_concurrent_exchanges(exchanges, stages)
    for exchange, members in zip(exchanges, members_by_kind.values(), strict=True):
        results, start = exchange.arrange_results(), 0
        for member in members:
            _select_results(member, results, start)
            start += member.inputs[0].size


def _list_predecessors(operations: Sequence[Operation]) -> list[set[int]]:
    """Return for each operation the indexes of those that make its inputs, and that of the latest other effect."""
    producers, predecessors, effects = dict[Sharing, int](), [], list[int]()
    for index, operation in enumerate(operations):
        predecessors.append({*(producers[each] for each in operation.inputs), *effects[-1:]})
        producers |= dict.fromkeys(operation.outputs, index)
        if operation.kind == "effect" and not isinstance(operation, _DeferredExchange):
            effects.append(index)
    return predecessors


def schedule_exchanges(program: Program) -> None:
    """Replace the deferred exchanges of `program` by steps, and stop deferring."""
    operations, stage = program.operations, program.stage
    program.operations, program.defers_exchanges = [], False
    predecessors, successors = _list_predecessors(operations), defaultdict[int, list[int]](list)
    kinds = {index: each.exchange_kind for index, each in enumerate(operations) if isinstance(each, _DeferredExchange)}
    remaining_hops = [0] * len(operations)
    for index, operation in reversed(list(enumerate(operations))):
        hop_count = EXCHANGE_HOP_COUNT if index in kinds else operation.hop_count or len(operation.hops)
        remaining_hops[index] = hop_count + max(map(remaining_hops.__getitem__, successors[index]), default=0)
        for predecessor in predecessors[index]:
            successors[predecessor].append(index)
    ready, ready_exchanges = [index for index, each in enumerate(predecessors) if not each], list[int]()

    def finish_operation(index: int) -> None:
        for successor in successors[index]:
            predecessors[successor].remove(index)
            if not predecessors[successor]:
                heapq.heappush(ready, successor)

    while ready or ready_exchanges:
        if not ready:
            ready_exchanges.sort(key=lambda index: (-remaining_hops[index], index))
            members_by_kind: dict[ExchangeKind, list[Operation]] = {
                kinds[index]: []
                for index in ready_exchanges
                if remaining_hops[index] == remaining_hops[ready_exchanges[0]]
            }
            for index in [each for each in ready_exchanges if kinds[each] in members_by_kind]:
                members_by_kind[kinds[index]].append(operations[index])
                ready_exchanges.remove(index)
                finish_operation(index)
            _add_step(program, members_by_kind)
        elif (index := heapq.heappop(ready)) in kinds:
            ready_exchanges.append(index)
        else:
            program.operations.append(operations[index])
            finish_operation(index)
    program.stage = stage
