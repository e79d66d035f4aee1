"""The opening of masked slots to the whole group, in two hops, from any quorum and with no agreement.

The first hop is that of a reshare. Each king then sends every worker its mapped slots, which lie on the stripe code
again. Any T workers learn the mapped slots and nothing else: not what the map drops, nor the other coefficients.
"""

from collections.abc import Callable, Sequence

import numpy as np

from coded_kmeans.coding.lagrange import get_code
from coded_kmeans.fields.field import Array, Field
from coded_kmeans.mpc.primitives.exchanges import ExchangeKind, Receiver, SlotMap, add_exchange
from coded_kmeans.mpc.primitives.reshare import keep_slots
from coded_kmeans.mpc.primitives.stripes import FROM_KINGS, StripeExchange
from coded_kmeans.mpc.runtime.cost import Hop
from coded_kmeans.mpc.runtime.dealing import verify_polynomials
from coded_kmeans.mpc.runtime.pads import PadPool, Pads, SelfDealtPadPool
from coded_kmeans.mpc.runtime.program import Sharing, rearrange
from coded_kmeans.mpc.runtime.session import Session, Step


class _SlotOpening:
    def __init__(self, values: Sharing, slot_map: SlotMap, pool_type: type[PadPool]) -> None:
        group = values.program.group
        self._exchange = exchange = StripeExchange.create_with_fewest_frames(values, pool_type, group.slot_count)
        self._slot_map, self._take_pads = slot_map, exchange.declare_padded_hop()
        self.values = values
        self.received = values.derive(degree=0, shape=(exchange.stripe_count, group.slot_count * exchange.width))
        message_count = exchange.king_count * (group.size - 1) / group.size
        self.hops: Sequence[Hop] = [*exchange.hops, Hop(message_count, group.slot_count * exchange.message_bytes)]

    def arrange_results(self) -> Sharing:
        slot_count, value_count = self._exchange.group.slot_count, self.values.size

        def join_stripes(shares: Array) -> Array:
            return shares.reshape(len(shares), slot_count, -1).swapaxes(0, 1).reshape(slot_count, -1)[:, :value_count]

        return rearrange(join_stripes, self.received)

    async def send_shares(self, session: Session, step: Step, shares: Array | None) -> Receiver:
        assert shares is not None
        exchange = self._exchange
        pads = await exchange.compute(session, self._take_pads)
        if session.position in exchange.get_kings(step, pads):
            session.start_background_task(self._serve_as_king(session, step, pads))
        await exchange.send_to_kings(session, step, pads, shares)
        return lambda: exchange.receive_stripes(session, step, row_count=exchange.group.slot_count)

    async def _serve_as_king(self, session: Session, step: Step, pads: Pads) -> None:
        codeword = await self._exchange.receive_as_king(session, step, pads)
        slots = await self._exchange.compute(session, lambda: np.ascontiguousarray(self._slot_map(codeword.evaluate())))
        session.send(
            step, FROM_KINGS, ((each, slots) for each in session.members if not session.has_passed(each, step))
        )


def open_slots(values: Sharing, slot_map: SlotMap = keep_slots, pool_type: type[PadPool] = SelfDealtPadPool) -> Sharing:
    """Return the public slots[slot, column] of the flattened `values`, after `slot_map`, as polynomials of degree 0.

    The caller must have added a mask that makes them uniform (leak). Only syndromes check the kings, so the group needs
    a surplus answer.
    """
    if not (group := values.program.group).surplus_count:
        raise ValueError("open_slots needs a group whose surplus_count is positive")
    kind = ExchangeKind(_SlotOpening, values.field, slot_map, pool_type)
    return add_exchange(kind, values, 0, (group.slot_count, values.size))


def encode_slots(slots: Sharing, translate: Callable[[Array], Array], field: Field, *shape: int) -> Sharing:
    """Return the polynomials of degree L - 1 over `field` whose slots are `translate` of the opened `slots`.

    They become factors (leak). The executor runs this twice, which would repeat an error in the cached interpolation.
    """
    program, code = slots.program, get_code(field, slots.program.group)
    output = Sharing(program, field, len(slots) - 1, shape)

    async def run(session: Session, _: Step, opened: Array) -> list[Array | None]:
        def evaluate_own_shares() -> Array:
            secrets = np.ascontiguousarray(translate(opened).reshape(len(slots), -1), field.dtype)
            shares = code.evaluate(code.slot_points, (session.position,), secrets)
            verify_polynomials(session, code, output.degree, {session.position: shares[0]}, secrets)
            return shares.reshape(shape)

        return [await session.channel.compute(evaluate_own_shares, len(slots) * output.size * field.dtype.itemsize)]

    program.add_operation(run, [slots], [output], kind="function")
    return output
