"""Finds the replies that a follower has computed from a wrong factor. Their syndromes reveal a share (leak).

It records the operands of every product at the time of the multiplication. Those of all followers that then reply to
the same step of a run must lie on polynomials of the factor's degree. That holds under any schedule.
A product of the batch, such as the scores without stored masks, counts once its worker begins an operation with hops.
"""

import contextlib
import functools
from collections import defaultdict
from typing import NamedTuple
from unittest import mock

import numpy as np

from coded_kmeans.coding.lagrange import get_code
from coded_kmeans.fields import _kernels
from coded_kmeans.fields.binary import ACCUMULATE_GATE, BINARY_FIELD, MULTIPLY_GATE, XOR_GATE
from coded_kmeans.fields.field import Field
from coded_kmeans.mpc.runtime.execution import Execution
from coded_kmeans.mpc.runtime.session import PREFIX_BYTES
from coded_kmeans.mpc.slices.follower import Follower
from tests.support.protocol import CURRENT_POSITION

run_native_gates = _kernels.run_gates


class Factor(NamedTuple):
    field: Field
    degree: int
    shares: bytes


@functools.lru_cache(1024)
def insert_operand_copies(gate_bytes, row_count):
    """Return gates that also copy each product's operands to the rows above `row_count`, and the new row count."""
    gates, last_row = [], row_count
    for gate in np.frombuffer(gate_bytes, np.int32).reshape(-1, 4).tolist():
        for operand in gate[2:] if gate[0] in (MULTIPLY_GATE, ACCUMULATE_GATE) else ():
            gates.append([XOR_GATE, last_row := last_row + 1, operand, row_count])
        gates.append(gate)
    return np.array(gates, np.int32), last_row + 1


@functools.lru_cache(4096)
def is_consistent(group, factors):
    """`factors` are pairs of a position and its Factor."""
    field, degree, shares = factors[0][1]
    if any(len(factor.shares) != len(shares) for _, factor in factors):
        return False
    return get_code(field, group).is_consistent({position: factor.shares for position, factor in factors}, degree)


class FactorMonitor:
    def __init__(self, group):
        self._group = group
        self._factors_by_follower, self._factors_by_reply = defaultdict(list), {}
        self._current_factors = None
        self._batch_factors, self._sent_batch_factors = defaultdict(list), defaultdict(dict)

    @contextlib.contextmanager
    def patch_followers(self):
        advance, run_kernel, run_operation = Follower.advance, Execution._run_kernel, Execution.run_operation

        def record_hops(execution, operation, step):
            if operation.hops:
                group_index, point = divmod(position := CURRENT_POSITION.get(), self._group.size)
                self._sent_batch_factors["group", group_index][point] = tuple(self._batch_factors[position])
            return run_operation(execution, operation, step)

        def record_reply(follower):
            factors = self._current_factors = self._factors_by_follower[follower]
            try:
                reply = advance(follower)
            finally:
                self._current_factors = None
            for leader, payload in reply.messages if reply else ():
                self._factors_by_reply[CURRENT_POSITION.get(), leader, bytes(payload)] = tuple(factors)
            return reply

        def record_product(execution, operation):
            if operation.kind != "product" or any(each is None for each in execution.get_inputs(operation)):
                return run_kernel(execution, operation)
            kernel, is_in_slice = operation.kernel, self._current_factors is not None
            factors = self._current_factors if is_in_slice else self._batch_factors[CURRENT_POSITION.get()]
            # A check multiplies by a public challenge, and so reveals only the error of a wrong share.
            is_check = not is_in_slice and not all(each.degree for each in operation.inputs)

            def record_operands(*operands):
                outputs = kernel(*operands)
                for sharing, shares in zip(operation.inputs, operands, strict=True):
                    if not (is_check and sharing.degree):
                        factors.append(Factor(sharing.field, sharing.degree, shares.tobytes()))
                return outputs

            with mock.patch.dict(vars(operation), kernel=record_operands):
                return run_kernel(execution, operation)

        with (
            mock.patch.object(Follower, "advance", record_reply),
            mock.patch.object(Execution, "_run_kernel", record_product),
            mock.patch.object(Execution, "run_operation", record_hops),
            mock.patch.object(_kernels, "run_gates", self._record_gates),
        ):
            yield
        self._factors_by_follower.clear()

    def _record_gates(self, wires, row_count, width, gates, checksums, products, reshared):
        initial_wires = wires.copy()
        run_native_gates(wires, row_count, width, gates, checksums, products, reshared)
        if self._current_factors is not None and len(gates):
            gates, total_count = insert_operand_copies(gates.tobytes(), row_count)
            rows = np.zeros((total_count, width), np.uint8)
            rows[:row_count] = initial_wires
            run_native_gates(
                rows, total_count, width, gates, np.zeros(len(gates), np.uint64), products.copy(), reshared
            )
            self._current_factors.append(Factor(BINARY_FIELD, self._group.degree, rows[row_count + 1 :].tobytes()))

    def has_wrong_factor(self, messages):
        """Return whether a reply in `messages`, or a hop of the batch, follows a product of a wrong share."""
        shares = defaultdict(dict, self._sent_batch_factors)
        for message in messages:
            if factors := self._factors_by_reply.get((message.sender, message.receiver, message.payload)):
                shares[message.tag[:PREFIX_BYTES], message.frame_header.run_id][message.sender] = factors
        return not all(
            is_consistent(
                self._group, tuple((sender, each[index]) for sender, each in sorted(run.items()) if index < len(each))
            )
            for run in shares.values()
            for index in range(max(map(len, run.values())))
        )
