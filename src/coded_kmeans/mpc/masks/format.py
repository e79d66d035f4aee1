"""The public sizes of stored masks. A mask is one object, and hides a fixed number of units."""

import msgspec

from coded_kmeans.coding.conversion_code import ConversionCode, get_conversion_code
from coded_kmeans.coding.group import LANE_COUNT, GroupParameters
from coded_kmeans.coding.rotation_code import MAXIMUM_BIT_COUNT, get_rotation_code
from coded_kmeans.fields.prime import PRIME_BITS, PRIME_FIELD
from coded_kmeans.fields.random import SEED_BYTES
from coded_kmeans.mpc.runtime.dealing import Part

STORED_GUARD_BITS = 2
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

    def add_label_masks(self, group: GroupParameters, cluster_count: int, label_bits: int) -> "MaskFormat":
        """Return the format with masks for the labels of its scores. A compact one saves more with further masks."""
        count = 0 if self.is_compact else -(-self.count_units(group) * label_bits // cluster_count)
        return msgspec.structs.replace(self, label_unit_count=count)

    @property
    def label_byte_count(self) -> int:
        return self.label_unit_count * (1 + LANE_COUNT * PRIME_FIELD.dtype.itemsize)

    @property
    def stored_bit_count(self) -> int:
        return self.bit_count + STORED_GUARD_BITS

    def count_dealt_bits(self, group: GroupParameters) -> int:
        """Return the width of the adders. It must not exceed PRIME_BITS."""
        return self.bit_count + group.guard_bits + 1

    def get_code(self, group: GroupParameters) -> ConversionCode:
        """Return a code whose distance over F_p is above T (leak)."""
        code = get_rotation_code(group) if self.uses_rotation_code else get_conversion_code(group, is_prime=True)
        if code is None or self.coordinate_unit_count % code.period or self.count_dealt_bits(group) > PRIME_BITS:
            raise ValueError(f"{self} is impossible in {group}")
        return code

    def count_units(self, group: GroupParameters) -> int:
        return len(self.get_code(group).pivots) * self.coordinate_unit_count

    def count_masks(self, group: GroupParameters, unit_count: int) -> int:
        """Return the number of masks that hide `unit_count` units. The rest of the last one is discarded."""
        return -(-unit_count // self.count_units(group))

    def get_prime_part(self, group: GroupParameters) -> Part:
        """Return the dealing of one coordinate. Owners see whole polynomials, so it has the product degree (leak)."""
        return Part(PRIME_FIELD, self.coordinate_unit_count * LANE_COUNT, group.product_degree)

    def count_stripe_words(self, group: GroupParameters) -> tuple[int, int]:
        """Return the words in one stripe of a compact mask: with two units to a byte, and as stored."""
        word_count = -(-self.stored_bit_count * self.count_units(group) // (2 * WORD_BYTES * group.stripe_count))
        return word_count, -(-word_count * group.slot_count // group.stripe_count)

    def count_binary_bytes(self, group: GroupParameters) -> int:
        if self.is_compact:
            return self.count_stripe_words(group)[1] * WORD_BYTES * group.stripe_count
        return self.stored_bit_count * self.count_units(group)

    def _count_bytes(self, group: GroupParameters, unseeded_count: float) -> int:
        length, share_bytes = self.get_code(group).length, self.get_prime_part(group).byte_count
        coordinate_bytes = length * (WORD_BYTES + SEED_BYTES) + round(min(unseeded_count, length) * share_bytes)
        return coordinate_bytes + self.count_binary_bytes(group) + self.label_byte_count

    def estimate_bytes(self, group: GroupParameters) -> int:
        """Return the mean size of a worker's share. It depends on which dealers gave that worker a seed."""
        return self._count_bytes(group, self.get_code(group).length * (1 - (group.product_degree + 1) / group.size))

    def estimate_largest_bytes(self, group: GroupParameters) -> int:
        """Return the mean size over many masks on the workers that get the fewest seeds. It limits a disk budget."""
        return self._count_bytes(group, group.size - group.product_degree - 1)

    def count_maximum_bytes(self, group: GroupParameters) -> int:
        """Return the largest size of a share. The T late dealers of a plan may all send explicit shares to it."""
        return self._count_bytes(group, group.size - group.product_degree - 1 + group.privacy_threshold)


def choose_mask_format(
    group: GroupParameters, bit_count: int, unit_count: int, mask_count: int, is_compact: bool
) -> MaskFormat | None:
    """Return the cheapest format of which at most `mask_count` masks hide `unit_count` units, if one is possible."""
    if MaskFormat(bit_count, 1).count_dealt_bits(group) > PRIME_BITS:
        return None

    def create_format(code: ConversionCode) -> MaskFormat:
        period_count = -(-unit_count // (mask_count * len(code.pivots) * code.period))
        return MaskFormat(bit_count, period_count * code.period, code.period > 1, is_compact)

    def estimate_traffic(mask_format: MaskFormat) -> float:
        coordinate_unit_count = mask_format.count_masks(group, unit_count) * mask_format.coordinate_unit_count
        return coordinate_unit_count * (2 * mask_format.get_code(group).addition_count / group.stripe_count + 1)

    rotation_code = get_rotation_code(group) if bit_count <= MAXIMUM_BIT_COUNT else None
    codes = filter(None, [get_conversion_code(group, is_prime=True), rotation_code])
    return min(map(create_format, codes), key=estimate_traffic)
