"""Repacking: a transfer to a group with other parameters, in two hops from any quorum (journal/result-transfer.md).

The senders use the stripe code, as in a repair. Each king decodes its masked polynomials, moves their slots to those of
the receivers' polynomials, and encodes them with one further pad for each colluder of the receiving group. The two
groups may have common members. T workers of the sending group and T' of the receiving one together learn nothing.

The values have degree D, and the stripe code leaves at least one surplus answer. So both hops have syndromes, also in a
group with E = 0.
"""

import numpy as np

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.coding.lagrange import get_code
from coded_kmeans.fields.field import Array, Field, split_rows
from coded_kmeans.mpc.primitives.exchanges import SlotMap
from coded_kmeans.mpc.primitives.opening import count_combinations
from coded_kmeans.mpc.primitives.sources import sample_polynomials
from coded_kmeans.mpc.primitives.stripes import FROM_KINGS, StripeExchange
from coded_kmeans.mpc.runtime.cost import Hop
from coded_kmeans.mpc.runtime.pads import ExtractedPadPool, Pads
from coded_kmeans.mpc.runtime.program import Program, Sharing, compute
from coded_kmeans.mpc.runtime.session import Session, Step


def count_repacking_stripes(group: GroupParameters) -> int:
    """Return K, or K - 1 if E = 0."""
    return group.stripe_count - (not group.surplus_count)


def count_output_pads(group: GroupParameters) -> int:
    """Return the pads per polynomial that a king encodes for the receiving `group`. Fewer than its T leak (leak)."""
    return group.privacy_threshold


class _Repacking:
    def __init__(self, values: Sharing, receiver: Program, slot_map: SlotMap, output_row_count: int) -> None:
        program, field, group = values.program, values.field, values.program.group
        (self._row_count, column_count), stripe_count = values.shape, count_repacking_stripes(group)
        alignment = 8 // field.dtype.itemsize
        self._width = width = max(-(-column_count // (stripe_count * alignment)), 1) * alignment

        def cut_stripes(shares: Array) -> Array:
            return np.array([split_rows(row, width, stripe_count) for row in shares]).swapaxes(0, 1).copy()

        stripes = compute(cut_stripes, values, shape=(stripe_count, len(values), width))
        self._exchange = exchange = StripeExchange(stripes, group.degree, ExtractedPadPool, True, stripe_count)
        self._receiver, self._slot_map, self._output_size = receiver, slot_map, output_row_count * width
        self._pad_count = count_output_pads(receiver.group)
        pad_width = -(-self._pad_count * output_row_count // group.privacy_threshold) * width
        self._take_input_pads = exchange.declare_padded_hop()
        self._take_output_pads = program.deal.reserve_pads(ExtractedPadPool, field, exchange.stripe_degree, pad_width)
        received = Sharing(receiver, field, receiver.group.degree, (stripe_count, output_row_count * width))
        hops = [*exchange.hops, Hop(receiver.group.size, self._output_size * field.dtype.itemsize)]
        program.add_operation(self._run, [stripes], [received], hops)

        def join_stripes(shares: Array) -> Array:
            rows = shares.reshape(stripe_count, output_row_count, width).swapaxes(0, 1)
            return rows.reshape(output_row_count, -1)[:, :column_count]

        self.output = compute(join_stripes, received, shape=(output_row_count, column_count))

    async def _run(self, session: Session, step: Step, shares: Array | None) -> list[Array | None]:
        exchange = self._exchange
        if session.position < session.group.size:
            input_pads, output_pads = self._take_input_pads(), self._take_output_pads()
            session.start_background_task(self._serve_as_king(session, step, input_pads, output_pads))
            if shares is not None:
                await exchange.send_to_kings(session, step, input_pads, shares)
        if session.position not in self._receiver.positions:
            return [None]
        return [await exchange.receive_stripes(session, step, row_count=-(-self._output_size // exchange.width))]

    async def _serve_as_king(self, session: Session, step: Step, input_pads: Pads, pads: Pads) -> None:
        exchange, receiver = self._exchange, self._receiver
        codeword = await exchange.receive_as_king(session, step, input_pads)
        field, size = exchange.code.field, self._output_size

        def encode_slots() -> Array:
            code = get_code(field, receiver.group)
            slots = self._slot_map(codeword.evaluate().reshape(-1, self._row_count, self._width))
            randomness = field.transpose_bits(np.concatenate(pads.shares)[: self._pad_count * size])
            values = [*np.ascontiguousarray(slots).reshape(-1, size), *randomness.reshape(-1, size)]
            return code.evaluate(code.slot_points + code.worker_points[: self._pad_count], code.worker_points, values)

        byte_count = (receiver.group.size * size + session.group.size * exchange.width) * field.dtype.itemsize
        messages = await session.channel.compute(encode_slots, byte_count)
        session.send(step, FROM_KINGS, zip(receiver.positions, messages, strict=True))


def repack(values: Sharing, receiver: Program, slot_map: SlotMap, output_row_count: int) -> Sharing:
    """Return a fresh sharing[output row, column] in `receiver` of `slot_map` of the degree-D values[row, column].

    `receiver` is from `Program.create_receiver_view`. `slot_map` takes slots[slot, row, column], returns the receiving
    group's slots[slot, output row, column], and treats all columns alike. In GF(2**8) it may be only F_2-linear.
    At least `decoding_count` workers must hold shares of `values`.
    """
    return _Repacking(values, receiver, slot_map, output_row_count).output


def transfer_check_masks(program: Program, receiver: Program, field: Field) -> Sharing:
    """As `sample_check_masks`, in `receiver`, which deals nothing. Each of its slots gets its own value (leak)."""
    slot_count = receiver.group.slot_count
    masks = sample_polynomials(program, field, -(-slot_count // program.group.slot_count), count_combinations(field))
    return repack(masks, receiver, lambda slots: slots.reshape(-1, 1, slots.shape[2])[:slot_count], 1)[0]
