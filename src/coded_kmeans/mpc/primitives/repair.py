"""Repair: rebuilds lost degree-D shares exactly, from any `decoding_count` senders, without decoding them anywhere.

The first hop is that of a reshare. Each king then evaluates its masked polynomials at the targets' points, so what a
target decodes is the share that it lost, and nothing else.
"""

import functools

from coded_kmeans.coding.lagrange import Points
from coded_kmeans.fields.field import Array
from coded_kmeans.mpc.primitives.combinations import exchange_with_combinations
from coded_kmeans.mpc.primitives.stripes import FROM_KINGS, StripeExchange
from coded_kmeans.mpc.runtime.cost import Hop
from coded_kmeans.mpc.runtime.pads import ExtractedPadPool, PadPool, Pads
from coded_kmeans.mpc.runtime.program import Sharing
from coded_kmeans.mpc.runtime.session import ProtocolError, Session, Step


def repair_shares(
    values: Sharing, targets: Points, pool_type: type[PadPool] = ExtractedPadPool, sender_count: int = 0
) -> Sharing:
    """Return the same polynomials as the degree-D `values`, with shares also at the positions `targets`.

    At least `sender_count` workers, by default `decoding_count`, must hold shares of `values`. A target may be a
    colluder: it learns its own shares. Kings see whole polynomials, so the pads must be uniform over all polynomials of
    degree D (leak).
    """
    exchange = functools.partial(_exchange_shares, targets=targets, pool_type=pool_type, sender_count=sender_count)
    if not values.program.verifies_products:
        return exchange(values)
    repaired, differences = exchange_with_combinations(exchange, values)

    async def verify_own_differences(session: Session, step: Step, shares: Array | None) -> list[Array | None]:
        if shares is not None and shares.any():
            raise ProtocolError(f"a repaired share differs from its check polynomials in stage {step.stage!r}")
        return []

    values.program.add_operation(verify_own_differences, [differences], [])
    return repaired


def _exchange_shares(values: Sharing, targets: Points, pool_type: type[PadPool], sender_count: int) -> Sharing:
    exchange = StripeExchange(values, values.program.group.degree, pool_type, bit_transposed=False)
    take_pads = exchange.declare_padded_hop()

    async def serve_as_king(session: Session, step: Step, pads: Pads) -> None:
        codeword = await exchange.receive_as_king(session, step, pads, sender_count)
        messages = await exchange.compute(session, lambda: codeword.evaluate(targets))
        session.send(step, FROM_KINGS, zip(targets, messages, strict=True))

    async def run(session: Session, step: Step, shares: Array | None) -> list[Array | None]:
        pads = take_pads()
        session.start_background_task(serve_as_king(session, step, pads))
        if shares is not None:
            await exchange.send_to_kings(session, step, pads, shares)
        return [await exchange.receive_from_kings(session, step) if session.position in targets else shares]

    hops = [*exchange.hops, Hop(len(targets), exchange.message_bytes)]
    values.program.add_operation(run, [values], [output := values.derive()], hops)
    return output


def restrict_shares(values: Sharing, positions: Points) -> Sharing:
    """Return `values`, of which only `positions` hold their shares."""

    async def run(session: Session, _: Step, shares: Array | None) -> list[Array | None]:
        return [shares if session.position in positions else None]

    values.program.add_operation(run, [values], [output := values.derive()], kind="function")
    return output
