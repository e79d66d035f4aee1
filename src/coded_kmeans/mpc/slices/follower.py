"""One run from a follower's side, as a state machine without a clock or I/O. The leader is a follower too.

A follower applies the leader's dealings in order, and replies only to the latest step. It applies a step only on that
step's frame, and only if the result has the expected digest: a reply from a wrong share would reveal a share of the
other factor (leak). After a lost frame it therefore stays silent. It may still obtain the result, if that is reshared.
"""

from collections.abc import Callable, Sequence

import numpy as np

from coded_kmeans.coding.rmfe import ONES
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.field import DIGEST_BYTES, Array, Buffer, Field
from coded_kmeans.fields.random import SEED_BYTES
from coded_kmeans.mpc.runtime.dealing import ShareReader
from coded_kmeans.mpc.runtime.execution import Execution, compute_checksum
from coded_kmeans.mpc.runtime.session import Payload, ProtocolError, Session
from coded_kmeans.mpc.slices.messages import REPLY, REQUEST, SEEDS, SHARES, Frames, decode_digest
from coded_kmeans.mpc.slices.pads import PadTable
from coded_kmeans.mpc.slices.program import Dealt, Exchange, Interaction, SliceProgram, Transcript


def _execute_slice(program: SliceProgram, session: Session, load_inputs: Callable[[Execution], None]) -> Transcript:
    execution = Execution(program.lifetimes, session)
    load_inputs(execution)
    for operation in program.operations:
        if isinstance(operation, Interaction):
            transcript = operation.start(session, *execution.get_inputs(operation))
            execution.finish_operation(operation)
            execution.save_outputs(operation, (yield from transcript))
        else:
            execution.run_kernels([operation])
    return [execution.get_shares(output).ravel() for output in program.outputs.values()]


class Follower:
    """There is one object per run id (leak)."""

    def __init__(self, program: SliceProgram, session: Session, leader: int) -> None:
        self._program, self._session, self._leader = program, session, leader
        self._tables: Sequence[PadTable] = ()
        self._transcript: Transcript | None = None
        self.step = -1
        """The exchange whose dealings are needed next, or -1 before the first local operations."""
        self._shares: Array | None = None
        """What this worker has yet to send in `step`."""
        self._dealings: dict[int, tuple[bool, Payload]] = {}
        self._dealt_count, self._requested_step, self._replied_step = 0, -1, -1
        self._has_ended = self._has_result_steps = False
        self._digest_checks: list[tuple[Field, Buffer, int]] = []
        """Dealt shares are compared again once they have a checksum or were copied, so no time is unguarded (leak)."""
        self.result: Sequence[Array] | None = None

    def start(self, tables: Sequence[PadTable], load_inputs: Callable[[Execution], None]) -> None:
        """Bind the run to its epoch's pads and to one slice."""
        if self._transcript:
            raise RuntimeError(f"the pads of leader {self._leader} already serve another slice")
        if not self._has_ended:
            self._tables, self._transcript = tables, _execute_slice(self._program, self._session, load_inputs)

    def end(self) -> None:
        """Free all but the result, and ignore further frames."""
        for table in self._tables:
            table.release_leader(self._leader)
        self._has_ended, self._transcript, self._shares, self._tables, self._dealings = True, None, None, (), {}
        self._has_result_steps = False
        self._digest_checks.clear()

    def record_frame(self, step: int, flags: int, payload: Payload) -> None:
        if flags & (SHARES | SEEDS) and step >= self.step and not self._has_ended:
            self._dealings.setdefault(step, (bool(flags & SEEDS), payload))
            self._dealt_count = max(self._dealt_count, step + 1)
            if step in self._program.result_steps:
                self._has_result_steps = self._dealings.keys() >= self._program.result_steps
        if flags & REQUEST:
            self._requested_step = max(self._requested_step, step + bool(flags & (SHARES | SEEDS)))

    def _can_reply(self) -> bool:
        is_current = self._shares is not None and self._dealt_count <= self.step
        return is_current and self._replied_step < self._requested_step <= self.step

    def count_missed_steps(self) -> int | None:
        """Return the number of steps that `advance` has yet to apply, or None if it has nothing to do."""
        if not self._transcript:
            return None
        if self._has_result_steps:
            return 0
        if self.step < 0 or self.step in self._dealings:
            return self._dealt_count - self.step
        return 0 if self._can_reply() else None

    def advance(self) -> Frames | None:
        """Apply at most one step. Return the reply if the leader has requested one and no later step has arrived."""
        program, dealings = self._program, self._dealings
        if self._has_result_steps:
            self.result = [
                np.concatenate([self._read_dealings(step)[0] for step in program.reshare_steps[output]])
                for output in program.outputs.values()
            ]
            return None
        if self.step < 0 or self.step in dealings:
            self._apply_step()
        if self._shares is None or not self._can_reply():
            return None
        shares, self._shares, self._replied_step = self._shares, None, self.step
        reply = self._add_pads(program.exchanges[self.step], shares)
        return Frames(self.step, REPLY, [(self._leader, reply.data.cast("B"))])

    def _apply_step(self) -> None:
        assert self._transcript is not None
        self._shares = None  # Frees the array before the next step allocates its own.
        dealt = self._read_dealings(self.step) if self.step >= 0 else []
        copies: list[tuple[Array, int]] = []
        try:
            self._shares = (
                self._transcript.send(Dealt(dealt, self._dealt_count - self.step - 1, copies))
                if dealt
                else next(self._transcript)
            )
        except StopIteration as end:
            self.result = end.value
        while self._digest_checks:
            field, shares, digest = self._digest_checks.pop()
            if field.compute_digests((shares,)) != [digest]:
                raise self._session.create_self_check_error("a dealt share")
        while copies:
            copy, checksum = copies.pop()
            if compute_checksum(copy) != checksum:
                raise self._session.create_self_check_error("a waiting share")
        if self.step not in self._program.result_steps:
            self._dealings.pop(self.step, None)
        self.step += 1

    def _add_pads(self, exchange: Exchange, shares: Array) -> Array:
        if exchange.pads is None:
            return shares
        table = self._tables[exchange.pads.table_index]
        if exchange.is_opening:  # What remains of the pad is uniform over the kernel of the slot map (leak).
            (digest,) = table.field.compute_digests((shares,))
            if (difference := table.subtract_mapped_pads(self._leader, exchange.pads, 0, shares, digest)) is None:
                raise self._session.create_self_check_error("a pad")
            shares = difference[: len(shares)]
            if table.field is BINARY_FIELD:
                shares = table.field.multiply(shares, ONES)
        if (reply := table.add_pads(self._leader, exchange.pads, shares)) is None:
            raise self._session.create_self_check_error("a pad")
        return reply

    def _read_dealings(self, step: int) -> list[Array]:
        """Return this worker's flat shares of each result of the exchange."""
        exchange, (is_seeded, payload) = self._program.exchanges[step], self._dealings[step]
        message, results = memoryview(payload), []
        for index, part in enumerate(exchange.dealings):
            size = SEED_BYTES if is_seeded else part.byte_count
            dealt: Buffer = ShareReader(part, message[:size], is_seed=True).read() if is_seeded else message[:size]
            digest = decode_digest(part.field, message[size : size + DIGEST_BYTES])
            message = message[size + DIGEST_BYTES :]
            if exchange.pads is None or exchange.is_opening:
                self._verify_dealt_shares(exchange, index, dealt, digest)
                self._digest_checks.append((part.field, dealt, digest))
                results.append(np.frombuffer(dealt, part.field.dtype))
                continue
            table = self._tables[exchange.pads.table_index]
            if (shares := table.subtract_mapped_pads(self._leader, exchange.pads, index, dealt, digest)) is None:
                self._verify_dealt_shares(exchange, index, dealt, digest)
                raise self._session.create_self_check_error("a pad")
            digest = table.subtract_mapped_digest(self._leader, exchange.pads, index, digest)
            self._digest_checks.append((part.field, shares, digest))
            results.append(shares[: part.element_count])
        return results

    def _verify_dealt_shares(self, exchange: Exchange, part_index: int, shares: Buffer, digest: int) -> None:
        if exchange.dealings[part_index].field.compute_digests((shares,)) != [digest]:
            raise ProtocolError(f"a leader's shares differ from their digest in stage {exchange.stage!r}", self._leader)
