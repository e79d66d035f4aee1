"""Rank tests of comparisons, which multiply their masks and so are not linear in them.

For given values, masks and the slots that a leader opens determine each other. Uniform masks thus give uniform slots.
A test fixes those slots, and derives the masks of each variant from its values. The view of a coalition must then have
the same span in all variants, over the randomness of the runs alone.
"""

import contextlib
from unittest import mock

import numpy as np

from coded_kmeans.coding.group import LANE_COUNT
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.prime import PRIME, PRIME_BITS, PRIME_FIELD
from coded_kmeans.mpc.slices.pads import PadTable
from tests.support.scenarios import create_inputs
from tests.support.sharing import embed_bits

CHECK_FUNCTIONS = (
    "coordinates.verify_shares",
    "leader_pads.verify_shares",
    "leader_pads.verify_product_shares",
)


@contextlib.contextmanager
def omit_binary_checks(field):
    """In GF(2**8), omit the checks of shares and of epochs, which have pads and audits of their own.

    Each bit of those pads would cost an execution. In F_p the checks are part of every view.
    """

    def build_table(table, *arguments):
        initialize_table(table, *arguments)
        table.check_shares = table.check_shares * 0

    initialize_table = PadTable.__init__
    with contextlib.ExitStack() as patches:
        if field is BINARY_FIELD:
            patches.enter_context(mock.patch.object(PadTable, "__init__", build_table))
            for name in CHECK_FUNCTIONS:
                patches.enter_context(mock.patch(f"coded_kmeans.mpc.masks.{name}", lambda *_: None))
        yield


def sample_constants(label, *shape):
    """Return nonzero Python integers below p that depend only on the integer `label`."""
    return np.random.default_rng([3, label]).integers(1, PRIME, shape).astype(object)


def embed_top_bits(values, word_bits):
    """Return embedded[slot, bit, unit] of the top `word_bits` of values[slot, unit * lane]."""
    lanes = (values % PRIME).astype(np.uint64).reshape(len(values), -1, LANE_COUNT)
    return np.stack([embed_bits(lanes >> bit & 1) for bit in range(PRIME_BITS - word_bits, PRIME_BITS)], axis=1)


def share_slots(group, coalition, slots, variant, degree=None):
    """Return shares[worker, ...] of slots[slot, ...]. Only the shares of `coalition` are equal in all variants."""
    field = BINARY_FIELD if slots.dtype == np.uint8 else PRIME_FIELD
    secrets = slots if field is BINARY_FIELD else (slots % PRIME).astype(np.uint64)
    shares = create_inputs(field, group, coalition, degree or group.degree, slots[0].size, variant, secrets)
    return shares.reshape(group.size, *slots.shape[1:])
