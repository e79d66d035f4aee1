"""The compact form of a mask's bits: eight to a byte, in the K stripes of a product-degree polynomial.

It takes `L / (2 K)` of the space of degree-D shares. Both directions are reshares in which the kings decode one form
and encode the other. They move whole words only, so that their maps commute with the stripe code.
"""

from collections.abc import Callable

import numpy as np

from coded_kmeans.coding.lagrange import Points, get_code
from coded_kmeans.coding.rmfe import EMBED
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.field import Array
from coded_kmeans.mpc.masks.format import WORD_BYTES, MaskFormat
from coded_kmeans.mpc.primitives.stripes import FROM_KINGS, StripeExchange
from coded_kmeans.mpc.runtime.codeword import Codeword
from coded_kmeans.mpc.runtime.pads import Pads, SelfDealtPadPool
from coded_kmeans.mpc.runtime.program import Sharing, compute, rearrange
from coded_kmeans.mpc.runtime.session import Session, Step


def _build_tables() -> tuple[int, Array]:
    """Return a factor for which `a + factor * b` determines the embedded nibbles a and b, and the tables of both."""
    pairs = np.array(np.meshgrid(EMBED[:16], EMBED[:16])).reshape(2, -1)
    sums = {factor: pairs[0] ^ BINARY_FIELD.multiply(pairs[1], factor) for factor in range(256)}
    factor = next(factor for factor, values in sums.items() if len(set(values.tolist())) == 256)
    return factor, np.ascontiguousarray(pairs[:, np.argsort(sums[factor])])


PAIR_FACTOR, PAIR_TABLES = _build_tables()


def _resize_rows(rows: Array, width: int) -> Array:
    """Cut each row to `width`, or pad it with zeros."""
    return np.concatenate([rows[:, :width], np.zeros((len(rows), max(width - rows.shape[1], 0)), rows.dtype)], axis=1)


def _split_masks(columns: Array, mask_count: int) -> Array:
    """Return values[mask, row * :] of columns[row, mask * :]."""
    return columns.reshape(len(columns), mask_count, -1).swapaxes(0, 1).reshape(mask_count, -1)


def _join_masks(values: Array, row_count: int) -> Array:
    """Invert `_split_masks`."""
    return values.reshape(len(values), row_count, -1).swapaxes(0, 1).reshape(row_count, -1)


def _recode(
    values: Sharing,
    output: Sharing,
    decode: Callable[[Codeword], Array],
    get_encoder: Callable[[Points, Points], Array],
) -> Sharing:
    """Compute output[stripe, :] from values[stripe, :]. The encoder takes T pads, and the rows that `decode` gives."""
    degree = values.program.group.product_degree
    first, second = (StripeExchange(each, degree, SelfDealtPadPool, bit_transposed=True) for each in (values, output))
    pad_sources = first.declare_padded_hop(), second.declare_padded_hop()

    async def serve_as_king(session: Session, step: Step, input_pads: Pads, pads: Pads) -> None:
        codeword = await first.receive_as_king(session, step, input_pads)

        def encode_rows() -> Array:
            rows = [*BINARY_FIELD.transpose_bits(np.stack(pads.shares)), *np.ascontiguousarray(decode(codeword))]
            return BINARY_FIELD.matmul(get_encoder(pads.anchors, pads.receivers), rows)

        session.send(step, FROM_KINGS, zip(pads.receivers, await second.compute(session, encode_rows), strict=True))

    async def run(session: Session, step: Step, shares: Array) -> list[Array | None]:
        input_pads, output_pads = await second.compute(session, lambda: [take_pads() for take_pads in pad_sources])
        session.start_background_task(serve_as_king(session, step, input_pads, output_pads))
        await first.send_to_kings(session, step, input_pads, shares)
        return [await second.receive_from_kings(session, step, FROM_KINGS, output_pads.own_inbox)]

    values.program.add_operation(run, [values], [output], first.hops + second.hops)
    return output


def pack_bits(bits: Sharing, mask_format: MaskFormat) -> Sharing:
    """Return the compact form[mask, :] of degree-D bits[mask, :]. Any T shares of it are uniform."""
    group, mask_count = bits.program.group, len(bits)
    stripe_count, code = group.stripe_count, get_code(BINARY_FIELD, group)
    paired_width, stored_width = (count * WORD_BYTES for count in mask_format.count_stripe_words(group))

    def pair_bits(shares: Array) -> Array:
        low, high = np.split(_resize_rows(shares, 2 * stripe_count * paired_width), 2, axis=1)
        return _join_masks(low ^ BINARY_FIELD.multiply(high, PAIR_FACTOR), stripe_count)

    def decode_slots(codeword: Codeword) -> Array:
        slots = _split_masks(codeword.evaluate(), mask_count)
        return _join_masks(_resize_rows(slots, stripe_count * stored_width), stripe_count)

    paired = compute(pair_bits, bits, shape=(stripe_count, mask_count * paired_width))
    packed = bits.derive(degree=group.product_degree, shape=(stripe_count, mask_count * stored_width))
    _recode(paired, packed, decode_slots, code.get_stripe_encoder)
    return rearrange(lambda shares: _split_masks(shares, mask_count), packed)


def unpack_bits(packed: Sharing, mask_format: MaskFormat) -> Sharing:
    """Invert `pack_bits`. The result is a fresh sharing."""
    group, mask_count = packed.program.group, len(packed)
    stripe_count, code = group.stripe_count, get_code(BINARY_FIELD, group)
    width = mask_format.count_stripe_words(group)[0] * WORD_BYTES

    def decode_coefficients(codeword: Codeword) -> Array:
        coefficients = _split_masks(codeword.decode(code.get_stripe_decoder), mask_count)
        slots = _join_masks(coefficients[:, : group.slot_count * width], group.slot_count)
        return np.hstack([BINARY_FIELD.apply_linear_map(table, slots) for table in PAIR_TABLES])

    def get_encoder(anchors: Points, receivers: Points) -> Array:
        return code.get_interpolation(anchors + code.slot_points, receivers)

    def arrange_bits(shares: Array) -> Array:
        halves = np.hstack([_split_masks(half, mask_count) for half in np.split(shares, 2, axis=1)])
        return halves[:, : mask_format.stored_bit_count * mask_format.count_units(group)]

    stripes = rearrange(lambda shares: _join_masks(shares, stripe_count), packed)
    halves = packed.derive(degree=group.degree, shape=(stripe_count, 2 * mask_count * width))
    return rearrange(arrange_bits, _recode(stripes, halves, decode_coefficients, get_encoder))
