"""Rank tests of the linear steps of slices at n = 150, T = S = 15 and E = 2, each with a 16th worker as its control.

The checks of epochs and of coordinates mix the columns, so only the exact tests cover them.
"""

from functools import partial

import numpy as np
import pytest

from coded_kmeans.coding.conversion_code import get_conversion_code
from coded_kmeans.coding.group import LANE_COUNT, GroupParameters
from coded_kmeans.coding.lagrange import get_code
from coded_kmeans.coding.rmfe import EMBED
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.field import DIGEST_BYTES, LINE_BYTES
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.fields.random import SEED_BYTES
from coded_kmeans.lloyd.sums import list_slot_parts
from coded_kmeans.mpc.masks.format import MaskFormat
from coded_kmeans.mpc.masks.labels import compute_label_masks, convert_with_label_masks
from coded_kmeans.mpc.masks.values import compute_value_masks
from coded_kmeans.mpc.primitives.reshare import keep_slots
from coded_kmeans.mpc.runtime.dealing import ShareReader
from coded_kmeans.mpc.slices.messages import SEEDS, SHARES
from coded_kmeans.mpc.slices.pads import PadLayout, PadTable, SlotMap, count_anchor_sets
from coded_kmeans.mpc.slices.primitives import reshare_in_parts, reshare_slot_sum
from coded_kmeans.mpc.slices.runner import PAD_STAGE
from tests.masks.support import convert_with_value_masks
from tests.privacy.slice_support import (
    Script,
    bind_slices,
    create_network,
    is_reply,
    list_runs,
    patch_agreement,
    reshare_product,
    skip_mask_circuits,
)
from tests.privacy.test_rotation_code import FIRST_ROW, count_missing_dimensions
from tests.support.audit import drop_pad_checksums
from tests.support.column_audit import INPUT_COLUMN_COUNT, ColumnAudit
from tests.support.protocol import Input
from tests.support.sharing import FIELDS, sample_elements

GROUP = GroupParameters(150, 15, 15, 2)
OTHER_WORKER = 141
ABSENT_POSITIONS = tuple(range(1, GROUP.size, 10))
"""In the reshares they are late for the epoch and no anchors, and no leader uses their replies."""
ANCHORS = tuple(position for position in range(GROUP.size) if position not in ABSENT_POSITIONS)
SPARE_COLUMN_COUNT = 3 * INPUT_COLUMN_COUNT
WORD_BYTES, EPOCH_CHECK_BYTES = 8, 2 * DIGEST_BYTES
USED_SET_COUNT, LINE_WORDS = count_anchor_sets(GROUP) - 1, LINE_BYTES // WORD_BYTES


def check_dealings_are_constant(audit):
    """Assert that all shares that the coalition gets from dealers are zero, and that their digests are equal."""
    messages, digests = audit.list_messages(set(audit.coalition[: GROUP.privacy_threshold])), set()
    part_counts = {
        message.frame_header.step: len(message.payload) // (SEED_BYTES + DIGEST_BYTES)
        for message in audit.network.messages
        if message.frame_header and message.frame_header.flags & SEEDS
    }
    for message in drop_pad_checksums(messages):
        if (header := message.frame_header) and header.flags & (SHARES | SEEDS):
            for item in np.frombuffer(message.payload, np.uint8).reshape(part_counts[header.step], -1):
                shares, digest = np.split(item, [-DIGEST_BYTES])
                assert not (audit.expand_seed(bytes(shares)) if header.flags & SEEDS else shares).any()
                digests.add(bytes(digest))
        elif message.stage in ("deal", PAD_STAGE) and len(message.payload) != EPOCH_CHECK_BYTES:
            assert not audit.read_message(message).any()
    assert len(digests) == 1


def run_audit(audit, script, function, inputs):
    """Return replies[leader][sender, :] outside circuits."""
    audit.network, replies = create_network(GROUP, script), {}
    with patch_agreement(script):
        audit.run(bind_slices(function, inputs))
    check_dealings_are_constant(audit)
    for message in filter(is_reply, audit.network.messages):
        if message.stage not in ("adders", "subtraction"):
            replies.setdefault(message.receiver, [b""] * GROUP.size)[message.sender] += message.payload
    return {
        leader: np.stack([np.frombuffer(payload, audit.field.dtype) for payload in payloads])
        for leader, payloads in replies.items()
    }


def drop_repeated_bits(shares):
    """Return the distinct bit planes of the rows of shares[sender, :]. They have the same span over F_2."""
    planes = {np.packbits(row & 1 << bit).tobytes() for row in shares for bit in range(8)}
    return np.stack([np.unpackbits(np.frombuffer(plane, np.uint8)) for plane in sorted(planes)])


@pytest.mark.parametrize(
    ("field", "function", "leaders", "anchors"),
    [
        (PRIME_FIELD, reshare_product, (3, 14, 15, 22, 31, 47, 64, 77, 96, 110, 127, 128, 134, 135, 149), ()),
        (PRIME_FIELD, reshare_slot_sum, (149,), ANCHORS[15:29]),
        (PRIME_FIELD, partial(reshare_in_parts, parts=list_slot_parts(GROUP)), range(8, 23), ()),
        (BINARY_FIELD, reshare_product, (3, ANCHORS[30], 71, 149), ANCHORS[31:42]),
    ],
    ids=["prime", "slot_sum", "parts", "binary"],
)
def test_reshare(field, function, leaders, anchors):
    """A column is one word of every anchor's pads, and the word that it hides for each leader and set."""
    coalition, leaders, size = (*leaders, *anchors), (*leaders, OTHER_WORKER), WORD_BYTES // field.dtype.itemsize
    assert len(set(coalition)) == GROUP.privacy_threshold
    audit = ColumnAudit(field, GROUP, coalition, len(leaders) * USED_SET_COUNT * size + SPARE_COLUMN_COUNT, size)
    audit.directions = [audit.create_polynomial(GROUP.product_degree)]
    factors = audit.sample_factors(len(leaders) * USED_SET_COUNT, INPUT_COLUMN_COUNT, size)
    lines = audit.create_inputs(*audit.directions, factors).reshape(
        GROUP.size, len(leaders), USED_SET_COUNT, -1, LINE_WORDS * size
    )
    inputs = Input(lines.swapaxes(2, 3).reshape(GROUP.size, len(leaders), -1), GROUP.product_degree)
    replies = run_audit(
        audit, Script(list_runs(*leaders), ABSENT_POSITIONS, ANCHORS, ABSENT_POSITIONS), function, inputs
    )

    def measure_leak(observed_leaders):
        shares = np.concatenate([replies[leader] for leader in observed_leaders])
        shares = drop_repeated_bits(shares) if field is BINARY_FIELD else shares
        words = shares.reshape(len(shares), -1, USED_SET_COUNT, LINE_WORDS, size).transpose(1, 3, 0, 2, 4)
        return audit.count_input_dimensions(words.reshape(audit.column_count, -1))

    assert measure_leak(leaders[:-1]) == 0 < measure_leak(leaders)


@pytest.mark.parametrize("field", FIELDS, ids=lambda field: field.name)
def test_pads_of_each_set_form_a_reed_solomon_code_of_dimension_t(field):
    """That code is MDS, which extends `test_reshare` from one coalition to all."""
    layout, slot_map = PadLayout(GROUP), SlotMap(field, keep_slots, (range(GROUP.slot_count),))
    line_size, count = LINE_BYTES // field.dtype.itemsize, GROUP.privacy_threshold
    zeros, code = np.zeros(USED_SET_COUNT * line_size, field.dtype), get_code(field, GROUP)
    pads, parts = layout.reserve_pads(slot_map, len(zeros)), layout.list_parts(slot_map)
    dealt = sample_elements(field, np.random.default_rng(0), GROUP.size, parts[0].element_count)
    readers = [{anchor: ShareReader(part, dealt[anchor].data, False) for anchor in ANCHORS} for part in parts]
    table = PadTable(layout, slot_map, ANCHORS, readers)
    lines = [iter(table.add_pads(leader, pads, zeros).reshape(-1, line_size)) for leader in code.worker_points]
    for start in range(0, len(ANCHORS), count):
        anchors, skipping_leaders = ANCHORS[start:][:count], () if start else ABSENT_POSITIONS
        codeword = {
            position: field.transpose_bits(
                dealt[position, :line_size] if position in anchors else next(lines[position])
            )
            for position in code.worker_points
            if position not in skipping_leaders
        }
        assert code.is_consistent(codeword, count - 1) and not code.is_consistent(codeword, count - 2)


@pytest.mark.parametrize("field", FIELDS, ids=["value_masks", "label_masks"])
@pytest.mark.parametrize("dealer_count", [15, 16])
def test_opening_under_a_mask(monkeypatch, field, dealer_count):
    """The opening is public, and the colluders deal 15 or all of the 16 coordinates that add up to one of its masks."""
    skip_mask_circuits(monkeypatch)
    code = get_conversion_code(GROUP, field is PRIME_FIELD)
    coalition = tuple(np.flatnonzero(code.generator[0]).tolist())[:dealer_count]
    audit = ColumnAudit(field, GROUP, coalition, 64 + SPARE_COLUMN_COUNT)
    factors = audit.sample_factors(len(code.pivots), INPUT_COLUMN_COUNT, 1)
    if field is PRIME_FIELD:
        degree, mask_format = GROUP.product_degree, MaskFormat(1, audit.column_count // LANE_COUNT)
        audit.directions = [polynomial := audit.create_polynomial(degree)]
    else:
        degree, audit.secret_direction = GROUP.degree, sample_elements(field, audit.generator, GROUP.slot_count)
        polynomial = audit.create_polynomial(degree, EMBED[audit.secret_direction])

    def convert_values(values):
        if field is PRIME_FIELD:
            return convert_with_value_masks(values, compute_value_masks(values.program, mask_format))
        masks = compute_label_masks(values.program, values.size)
        return convert_with_label_masks(values, masks)

    inputs = Input(audit.create_inputs(polynomial, factors).reshape(GROUP.size, 1, -1), degree)
    replies = run_audit(audit, Script(list_runs(OTHER_WORKER)), convert_values, inputs)[OTHER_WORKER]
    leak = audit.count_input_dimensions(np.ascontiguousarray(replies.reshape(-1, audit.column_count).T))
    assert leak == dealer_count - GROUP.privacy_threshold


@pytest.mark.parametrize("dealer_count", [15, 16])
def test_opening_under_a_mask_of_the_rotation_code(monkeypatch, dealer_count):
    """The mask has the full rank in every invariant plane (test_rotation_code.py). Senders and lanes are samples."""
    skip_mask_circuits(monkeypatch)
    mask_format = MaskFormat(1, 256, uses_rotation_code=True)
    audit, row_count = (
        ColumnAudit(PRIME_FIELD, GROUP, FIRST_ROW[:dealer_count], 0),
        len(mask_format.get_code(GROUP).pivots),
    )
    audit.directions = [audit.create_polynomial(GROUP.product_degree) for _ in range(2 * row_count // LANE_COUNT + 2)]

    def convert_values(values):
        return convert_with_value_masks(values, compute_value_masks(values.program, mask_format))

    zeros = np.broadcast_to(np.uint64(0), (GROUP.size, 1, mask_format.count_units(GROUP) * LANE_COUNT))
    replies = run_audit(audit, Script(list_runs(OTHER_WORKER)), convert_values, Input(zeros, GROUP.product_degree))
    shares = replies[OTHER_WORKER][-len(audit.directions) :].reshape(-1, row_count, 256, LANE_COUNT)
    samples = np.moveaxis(shares, 3, 1).reshape(-1, row_count, 256)
    missing_counts = count_missing_dimensions(PRIME_FIELD.subtract(samples[1:], samples[0]))
    assert (missing_counts == 2 * (dealer_count - GROUP.privacy_threshold)).all()
