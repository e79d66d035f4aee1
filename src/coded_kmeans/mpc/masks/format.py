"""The public sizes of masks. A mask hides a fixed number of units."""

import hashlib
import math

import msgspec

from coded_kmeans.coding.conversion_code import ConversionCode, get_conversion_code
from coded_kmeans.coding.group import LANE_COUNT, GroupParameters
from coded_kmeans.coding.rotation_code import get_rotation_code
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.prime import PRIME_BITS, PRIME_FIELD
from coded_kmeans.fields.random import SEED_BYTES
from coded_kmeans.mpc.runtime.dealing import Part
from coded_kmeans.mpc.slices.pads import count_anchor_sets, count_anchors

STORED_GUARD_BITS = 2
SPARE_LEADER_BITS = 4
"""Below the adders of a leader mask. They absorb the reductions modulo p and the truncation of its offset."""
LEADER_SLICE_FRACTION = 0.85
"""Of the workers. The masks of the others are spares, which cost disk and preparation whether or not they are used."""
WORD_BYTES = 8
"""The stripe code of GF(2**8) transposes the bits of this many bytes."""


class MaskFormat(msgspec.Struct, frozen=True):
    bit_count: int
    """Of the values that a mask hides."""
    coordinate_unit_count: int
    uses_rotation_code: bool = False
    is_compact: bool = False
    """Whether the bits are stored at the product degree, eight to a coefficient."""
    label_unit_count: int = 0
    """The units of label bits that a mask also hides."""
    masks_per_object: int = 1
    serves_one_leader: bool = False
    """Whether an object has a mask for each leader, whose units hide comparisons, as in `leader_masks.py`."""

    def format_suffix(self, suffix: str = "") -> str:
        """Return the suffix of an object's name. It identifies this format, because no other can read the object."""
        return f"{hashlib.sha256(msgspec.msgpack.encode(self)).hexdigest()[:16]}-{suffix}"

    def is_possible(self, group: GroupParameters) -> bool:
        """Return whether the values leave the adders their guard bits.

        Leader masks need E >= 1, because each leader has one mask, and so cannot lead a second copy of a slice.
        """
        if not self.serves_one_leader:
            return self.count_dealt_bits(group) <= PRIME_BITS
        fits_field = self.count_dealt_bits(group) + SPARE_LEADER_BITS <= PRIME_BITS
        return fits_field and not self.is_compact and self.masks_per_object == 1 and group.surplus_count > 0

    def validate(self, group: GroupParameters) -> None:
        if not self.is_possible(group):
            raise ValueError(f"{self} is impossible in {group}")

    @property
    def scale(self) -> int:
        """The factor that moves a value, or a difference with its sign and a leader's flip, to the top of F_p."""
        return 1 << PRIME_BITS - self.bit_count - 2 * self.serves_one_leader

    def add_label_masks(self, group: GroupParameters, cluster_count: int, label_bits: int) -> "MaskFormat":
        """Return the format with masks for the labels of its scores. A compact one saves more with further masks."""
        block_unit_count = self.count_block_units(cluster_count)
        count = 0 if self.is_compact else -(-self.count_units(group) * label_bits // block_unit_count)
        return msgspec.structs.replace(self, label_unit_count=count)

    def count_block_units(self, cluster_count: int) -> int:
        """Return the units that one block of rows uses in one pass."""
        return cluster_count - self.serves_one_leader

    @property
    def label_byte_count(self) -> int:
        return self.label_unit_count * (1 + LANE_COUNT * PRIME_FIELD.dtype.itemsize)

    @property
    def stored_bit_count(self) -> int:
        """The word of a comparison has one guard bit and a sign bit instead, and the bit of its flip follows."""
        return self.bit_count + STORED_GUARD_BITS + self.serves_one_leader

    def count_dealt_bits(self, group: GroupParameters) -> int:
        """Return the width of the adders. It must not exceed PRIME_BITS."""
        return self.bit_count + group.guard_bits + 1 + 2 * self.serves_one_leader

    def get_code(self, group: GroupParameters) -> ConversionCode:
        """Return a code whose distance over F_p is above T (leak)."""
        code = get_rotation_code(group) if self.uses_rotation_code else get_conversion_code(group, is_prime=True)
        if code is None or self.coordinate_unit_count % code.period:
            raise ValueError(f"{self} is impossible in {group}")
        return code

    def count_units(self, group: GroupParameters) -> int:
        return len(self.get_code(group).pivots) * self.coordinate_unit_count

    def count_objects(self, mask_count: int) -> int:
        """Return the number of objects that hold `mask_count` masks. The rest of the last one is discarded."""
        return -(-mask_count // self.masks_per_object)

    def get_prime_part(self, group: GroupParameters) -> Part:
        """Return the dealing of one coordinate. Leaders see whole polynomials, so it has the product degree (leak)."""
        return Part(PRIME_FIELD, self.coordinate_unit_count * LANE_COUNT, group.product_degree)

    def count_stripe_words(self, group: GroupParameters) -> tuple[int, int]:
        """Return the words in one stripe of a compact mask: with two units to a byte, and as stored."""
        word_count = -(-self.stored_bit_count * self.count_units(group) // (2 * WORD_BYTES * group.stripe_count))
        return word_count, -(-word_count * group.slot_count // group.stripe_count)

    def count_binary_bytes(self, group: GroupParameters) -> int:
        if self.is_compact:
            return self.count_stripe_words(group)[1] * WORD_BYTES * group.stripe_count
        return self.stored_bit_count * self.count_units(group)

    def list_table_parts(self, group: GroupParameters) -> list[Part]:
        """Return what an anchor of leader masks deals: the factors, the word, and the quotients of the pads."""
        unit_count, set_count = self.count_units(group), count_anchor_sets(group) - 1
        word_count = -(-self.stored_bit_count * unit_count // (set_count * WORD_BYTES))
        return [
            Part(PRIME_FIELD, -(-2 * LANE_COUNT * unit_count // set_count), group.degree),
            Part(BINARY_FIELD, word_count * WORD_BYTES, group.degree, has_secrets=True),
            Part(PRIME_FIELD, -(-LANE_COUNT * unit_count // set_count), group.product_degree - group.slot_count),
        ]

    def count_offset_bytes(self, group: GroupParameters) -> int:
        """Return the top bytes of a leader's offset that it stores. The rest is a quarter of the adders' last bit."""
        return -(-(self.count_dealt_bits(group) + 2) // 8)

    def get_correction_shape(self, group: GroupParameters) -> tuple[int, int]:
        """Return the units of a leader's corrections, and the bytes of each."""
        return self.count_units(group), group.block_row_count * (WORD_BYTES + self.count_offset_bytes(group))

    def _count_leader_bytes(self, group: GroupParameters) -> int:
        table_bytes = count_anchors(group) * (1 + sum(part.byte_count for part in self.list_table_parts(group)))
        label_bytes = count_leader_slices(group) * self.label_byte_count
        return table_bytes + label_bytes + math.prod(self.get_correction_shape(group)) + WORD_BYTES

    def _count_encoding_bytes(self, group: GroupParameters, unseeded_count: float) -> int:
        length, share_bytes = self.get_code(group).length, self.get_prime_part(group).byte_count
        return length * (WORD_BYTES + SEED_BYTES) + round(min(unseeded_count, length) * share_bytes)

    def _count_bytes(self, group: GroupParameters, encoding_bytes: int) -> int:
        if self.serves_one_leader:
            return self._count_leader_bytes(group)
        return self.masks_per_object * (encoding_bytes + self.count_binary_bytes(group) + self.label_byte_count)

    def estimate_encoding_bytes(self, group: GroupParameters) -> int:
        """Return the mean size of one mask's F_p part."""
        unseeded_fraction = 1 - (group.product_degree + 1) / group.size
        return self._count_encoding_bytes(group, self.get_code(group).length * unseeded_fraction)

    def estimate_bytes(self, group: GroupParameters) -> int:
        """Return the mean size of a worker's object. It depends on which dealers gave that worker a seed."""
        return self._count_bytes(group, self.estimate_encoding_bytes(group))

    def estimate_largest_bytes(self, group: GroupParameters) -> int:
        """Return the mean size over many masks on the workers that get the fewest seeds. It limits a disk budget."""
        return self._count_bytes(group, self._count_encoding_bytes(group, group.size - group.product_degree - 1))

    def count_maximum_bytes(self, group: GroupParameters) -> int:
        """Return the largest size of a share. The T late dealers of a plan may all send explicit shares to it."""
        unseeded_count = group.size - group.product_degree - 1 + group.privacy_threshold
        return self._count_bytes(group, self._count_encoding_bytes(group, unseeded_count))


def fits_mask(group: GroupParameters, bit_count: int) -> bool:
    """Return whether values of `bit_count` bits leave a mask its guard bits."""
    return MaskFormat(bit_count, 1).is_possible(group)


def count_leader_slices(group: GroupParameters) -> int:
    """Return the most slices of a batch with leader masks. Any quorum can lead them."""
    return min(math.ceil(LEADER_SLICE_FRACTION * group.size), group.quorum)
