"""The conversion to binary with stored masks.

In units of the lowest stored bit, truncation and reduction modulo p make the stored word lower than `r` by less than
3. The offset adds 1, so the two guard bits of the difference absorb the error.

The opened values may be public. So any worker can own any of them, and can replace any silent owner.
"""

from collections.abc import Sequence

import numpy as np

from coded_kmeans.circuits.library import build_unmasking_circuit
from coded_kmeans.coding.conversion_code import ConversionCode
from coded_kmeans.coding.group import LANE_COUNT
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.field import Array
from coded_kmeans.fields.prime import PRIME, PRIME_BITS, PRIME_FIELD
from coded_kmeans.mpc.conversion.owners import PivotExchange
from coded_kmeans.mpc.conversion.pivot_agreement import Roles
from coded_kmeans.mpc.conversion.to_binary import create_binary_direction
from coded_kmeans.mpc.conversion.to_prime import convert_to_prime
from coded_kmeans.mpc.masks.encoding import decode_mask_shares
from coded_kmeans.mpc.masks.format import STORED_GUARD_BITS, MaskFormat
from coded_kmeans.mpc.masks.labels import convert_with_label_masks
from coded_kmeans.mpc.masks.packing import unpack_bits
from coded_kmeans.mpc.primitives.evaluator import evaluate_circuit
from coded_kmeans.mpc.primitives.opening import verify_shares
from coded_kmeans.mpc.runtime.program import Sharing
from coded_kmeans.mpc.runtime.session import Session, Step


def compute_offsets(code: ConversionCode, bit_count: int) -> Array:
    """Return offsets[row, 1, unit * lane] for one period of `code`: what is added to a value after its scaling."""
    unit = 1 << PRIME_BITS - bit_count - STORED_GUARD_BITS
    offsets = (unit + code.excesses * (2 * unit // code.distance)) % PRIME
    return np.repeat(offsets, LANE_COUNT, axis=1).astype(np.uint64)[:, None]


class _MaskedOpening(PivotExchange):
    """The local masking of the values, their opening and dealing in Q parts, and the assembly of the words."""

    def __init__(self, values: Sharing, mask_format: MaskFormat, names: Sequence[str]) -> None:
        program, group, word_bits = values.program, values.program.group, mask_format.stored_bit_count
        self._format, self._names, self._roles = mask_format, names, Roles(min(group.quorum, len(values)), 1, 0)
        unit_count = -(-len(values) // self._roles.instance_count)
        super().__init__(program, PRIME_FIELD, create_binary_direction(group, word_bits), unit_count, LANE_COUNT)
        masked = values.derive(degree=group.product_degree, shape=(self._roles.instance_count, self._source_size))
        degree = group.product_degree if mask_format.is_compact else group.degree
        self.mask_bits = Sharing(program, BINARY_FIELD, degree, (len(names), mask_format.count_binary_bytes(group)))
        count = len(names) * mask_format.label_unit_count
        self.label_masks = (
            Sharing(program, BINARY_FIELD, group.degree, (count,)),
            Sharing(program, PRIME_FIELD, group.degree, (count * LANE_COUNT,)),
        )
        program.add_operation(self._add_masks, [values], [masked, self.mask_bits, *self.label_masks])
        self.parts, self._shape = self._add_exchange(masked), (2, word_bits, len(values))

    def join_words(self, mask_bits: Sharing) -> Sharing:
        """Return words[masked value or mask, bit, unit], for the degree-D mask_bits[mask, bit * unit]."""
        words = mask_bits.derive(shape=self._shape)
        mask_bits.program.add_operation(self._join_words, [mask_bits, *self.parts], [words])
        return words

    async def _add_masks(self, session: Session, _: Step, values: Array) -> list[Array | None]:
        group, bit_count = session.group, self._format.bit_count
        objects = [await session.channel.read_object(name, is_required=True) for name in self._names]

        def add_masks() -> list[Array | None]:
            offsets, size = compute_offsets(self._format.get_code(group), bit_count), self._format.count_units(group)
            masked = np.zeros((self._roles.instance_count, self._source_size), np.uint64)
            mask_bits = np.empty(self.mask_bits.shape, np.uint8)
            binary_labels, prime_labels = (np.empty(each.shape, each.field.dtype) for each in self.label_masks)
            parts = [each.view(np.uint8).reshape(len(objects), -1) for each in (mask_bits, binary_labels, prime_labels)]
            for index, data in enumerate(objects):
                assert data is not None
                mask, remainder = decode_mask_shares(self._format, group, data)
                for part in parts:
                    part[index], remainder = np.split(remainder, [part.shape[1]])
                mask = PRIME_FIELD.add(mask.reshape(len(offsets), -1, offsets.shape[-1]), offsets).ravel()
                scaled = PRIME_FIELD.multiply(values[index * size :][:size], 1 << PRIME_BITS - bit_count).ravel()
                masked.reshape(-1)[index * len(mask) :][: len(scaled)] = PRIME_FIELD.add(scaled, mask[: len(scaled)])
            return [masked, mask_bits, binary_labels, prime_labels]

        return await session.channel.compute(add_masks, self._byte_count)

    async def _join_words(self, session: Session, _: Step, mask_bits: Array, *parts: Array) -> list[Array | None]:
        def join_parts() -> Array:
            words = np.empty(self._shape, np.uint8)
            for word, word_parts in zip(words, (list(parts), list(mask_bits)), strict=True):
                for index, part in enumerate(word_parts):
                    bits = part.reshape(len(word), -1)
                    columns = word[:, index * bits.shape[1] :][:, : bits.shape[1]]
                    columns[...] = bits[:, : columns.shape[1]]
            return words

        return [await session.channel.compute(join_parts, mask_bits.size)]


class MaskedConversions:
    """One conversion to binary, and then one to F_p. `names` are distinct masks that no other attempt reads (leak)."""

    def __init__(self, mask_format: MaskFormat, names: Sequence[str]) -> None:
        self._format, self._names = mask_format, names
        self._label_masks: list[tuple[Sharing, Sharing]] = []

    def convert_to_binary(self, values: Sharing, bit_count: int) -> Sharing:
        program, mask_format, names = values.program, self._format, self._names
        if (mask_format.bit_count, mask_format.count_masks(program.group, len(values))) != (bit_count, len(set(names))):
            raise ValueError(f"{len(names)} masks of {mask_format} do not fit {len(values)} units of {bit_count} bits")
        program.stage = "open to binary"
        opening = _MaskedOpening(values, mask_format, names)
        mask_bits, self._label_masks = opening.mask_bits, [opening.label_masks]
        if mask_format.is_compact:
            program.stage = "unpack"
            mask_bits = unpack_bits(mask_bits, mask_format)
        program.stage = "subtraction"
        words = opening.join_words(mask_bits)
        verify_shares([words])  # A wrong dealt or stored share would become a factor (leak).
        return evaluate_circuit(build_unmasking_circuit(bit_count, STORED_GUARD_BITS), words)

    def convert_to_prime(self, bits: Sharing) -> Sharing:
        """The first call takes the label masks, if the format has any. Further calls convert directly (leak)."""
        if self._format.label_unit_count and self._label_masks:
            return convert_with_label_masks(bits, *self._label_masks.pop())
        return convert_to_prime(bits)
