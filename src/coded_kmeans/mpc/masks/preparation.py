"""The preparation of masks: one deal, and the adders of the conversion.

Each coordinate of `z` comes from another dealer, and B has a distance above T. So `r` is uniform over the polynomials
of the product degree, even given T coordinates (leak).
"""

import numpy as np

from coded_kmeans.circuits.library import build_conversion_circuit
from coded_kmeans.coding.group import LANE_COUNT
from coded_kmeans.coding.lagrange import get_code
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.field import Array
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.mpc.conversion.owners import SOURCE_PART, TARGET_PART, CoordinateDealer
from coded_kmeans.mpc.conversion.to_binary import create_binary_direction
from coded_kmeans.mpc.masks.encoding import EncodedShares, decode_mask_shares, encode_coordinates
from coded_kmeans.mpc.masks.format import MaskFormat
from coded_kmeans.mpc.masks.labels import prepare_label_masks
from coded_kmeans.mpc.masks.packing import pack_bits
from coded_kmeans.mpc.primitives.evaluator import evaluate_circuit
from coded_kmeans.mpc.primitives.opening import compress, verify_shares
from coded_kmeans.mpc.runtime.codeword import receive_codeword
from coded_kmeans.mpc.runtime.cost import Hop
from coded_kmeans.mpc.runtime.pads import ExtractedPadPool
from coded_kmeans.mpc.runtime.program import Program, Sharing, compute, rearrange
from coded_kmeans.mpc.runtime.session import Session, Step


class _RandomCoordinates(CoordinateDealer):
    """Each mask has its own dealings, and so its own seeds (leak)."""

    def __init__(self, program: Program, mask_format: MaskFormat, mask_count: int) -> None:
        group, unit_count = program.group, mask_format.coordinate_unit_count
        word_bits, self._format = mask_format.count_dealt_bits(group), mask_format
        super().__init__(program, PRIME_FIELD, create_binary_direction(group, word_bits), unit_count, LANE_COUNT)
        self._contributions = [
            program.deal.reserve_contribution(self._generate_free_coordinate, self._parts) for _ in range(mask_count)
        ]
        shape = mask_format.get_code(group).length, word_bits, mask_count * unit_count
        self.words = Sharing(program, BINARY_FIELD, group.degree, shape)
        byte_count = (
            mask_format.estimate_bytes(group) - mask_format.count_binary_bytes(group) - mask_format.label_byte_count
        )
        self.encodings = [EncodedShares(program, BINARY_FIELD, 0, (byte_count,)) for _ in range(mask_count)]
        program.add_operation(self._collect_shares, [], [self.words, *self.encodings])
        mask_size = mask_format.count_units(group) * LANE_COUNT
        self.masks = Sharing(program, PRIME_FIELD, group.product_degree, (mask_count, mask_size))
        program.add_operation(self._decode_masks, self.encodings, [self.masks])

    async def _collect_shares(self, session: Session, _: Step) -> list[Array | None]:
        def collect() -> list[Array | None]:
            words, encodings = np.empty(self.words.shape, np.uint8), []
            by_mask, dealers = np.split(words, len(self.encodings), axis=2), self._deal.dealers[: len(words)]
            for contribution, mask_words in zip(self._contributions, by_mask, strict=True):
                sources, targets = contribution.take_shares(SOURCE_PART), contribution.take_shares(TARGET_PART)
                encodings.append(encode_coordinates([sources[dealer] for dealer in dealers]))
                for word, dealer in zip(mask_words, dealers, strict=True):
                    word[...] = targets[dealer].read().reshape(word.shape)
            return [words, *encodings]

        return await session.channel.compute(collect, self.words.size)

    async def _decode_masks(self, session: Session, _: Step, *encodings: Array) -> list[Array | None]:
        def decode() -> Array:
            return np.stack(
                [decode_mask_shares(self._format, session.group, each.data)[0].ravel() for each in encodings]
            )

        return [await session.channel.compute(decode, len(encodings) * self._byte_count)]


def verify_product_shares(values: Sharing) -> None:
    """As `verify_shares`, for polynomials of the product degree. The check's own masks have that degree too (leak)."""
    program, field, group = values.program, values.field, values.program.group
    combinations = compress(values)
    width = -(-len(combinations) // group.privacy_threshold)
    take_pads = program.deal.reserve_pads(ExtractedPadPool, field, group.product_degree, width)

    async def run(session: Session, step: Step, shares: Array) -> list[Array | None]:
        masked = field.add(shares, np.concatenate(take_pads().shares)[: len(shares)])
        session.send(step, 0, ((position, masked) for position in session.members))
        codeword = await receive_codeword(session, step, 0, get_code(field, group), group.product_degree)
        if not np.array_equal(codeword.evaluate((session.position,))[0], masked):
            raise session.create_self_check_error("a share of a mask")
        return []

    program.add_operation(run, [combinations], [], [Hop(group.size - 1, len(combinations) * field.dtype.itemsize)])


def _join_bytes(*parts: Array) -> Array:
    return np.concatenate(parts)


def _view_bytes(values: Sharing) -> Sharing:
    """Return the bytes[mask, :] of the shares of values[mask, :]."""

    async def run(_session: Session, _step: Step, shares: Array) -> list[Array | None]:
        return [np.ascontiguousarray(shares).view(np.uint8)]

    output = Sharing(values.program, BINARY_FIELD, 0, (len(values), values.shape[1] * values.field.dtype.itemsize))
    values.program.add_operation(run, [values], [output], kind="function")
    return output


def prepare_masks(program: Program, mask_format: MaskFormat, mask_count: int) -> list[Sharing]:
    """Return the objects of `mask_count` independent masks. Both parts of each are checked against the others'."""
    group, code = program.group, mask_format.get_code(program.group)

    def arrange_bits(sums: Array) -> Array:
        by_row = sums.reshape(len(code.pivots), mask_format.stored_bit_count, mask_count, -1)
        return by_row.transpose(2, 1, 0, 3).reshape(mask_count, -1)

    program.stage = "coordinates"
    coordinates = _RandomCoordinates(program, mask_format, mask_count)
    verify_product_shares(coordinates.masks)
    verify_shares([coordinates.words])  # A wrong share would become a factor (leak).
    program.stage = "adders"
    circuit = build_conversion_circuit(code, mask_format.stored_bit_count, group.guard_bits - 1)
    bits = rearrange(arrange_bits, evaluate_circuit(circuit, coordinates.words))
    if mask_format.is_compact:
        program.stage = "pack"
        bits = pack_bits(bits, mask_format)
    parts = [bits]
    if mask_format.label_unit_count:
        program.stage = "label masks"
        binary, prime = prepare_label_masks(program, mask_count * mask_format.label_unit_count)
        parts += binary.reshape(mask_count, -1), _view_bytes(prime.reshape(mask_count, -1))
    program.stage = "result check"
    if mask_format.is_compact:
        verify_product_shares(bits)
    else:
        verify_shares([bits])
    return [
        compute(_join_bytes, encoding, *(part[index] for part in parts), shape=(mask_format.estimate_bytes(group),))
        for index, encoding in enumerate(coordinates.encodings)
    ]
