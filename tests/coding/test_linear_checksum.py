"""The linear checksum of a stored share."""

import numpy as np
import pytest

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.coding.linear_checksum import contradicts_trailer, create_trailer, remove_trailer
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.fields.random import RandomStream

NAME = "job/rows-0"


@pytest.mark.parametrize("element_count", [0, 1, 4, 13])
@pytest.mark.parametrize("field", [BINARY_FIELD, PRIME_FIELD], ids=["binary", "prime"])
def test_every_flipped_bit_of_a_share_or_its_trailer_is_detected(field, element_count):
    share = field.sample(RandomStream(bytes(32)), element_count).tobytes()
    data = memoryview(bytearray(share + create_trailer(NAME, field, share)))
    for intact in (data, memoryview(share)):
        assert remove_trailer(intact) == share and not contradicts_trailer(NAME, intact)
    assert contradicts_trailer("job/rows-1", data) == bool(share)
    for index, bit in np.ndindex(len(data), 8):
        data[index] ^= 1 << bit
        assert contradicts_trailer(NAME, data)
        data[index] ^= 1 << bit


def test_every_group_that_repairs_from_d_plus_1_shares_has_checksums():
    for size, privacy_threshold, fault_threshold in np.ndindex(30, 8, 8):
        if (group := GroupParameters(size, privacy_threshold, fault_threshold)).is_valid:
            for each in (group, group.add_surplus()):
                assert each.has_linear_checksums or each.minimum_sender_count > each.degree + 1
