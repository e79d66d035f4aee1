"""Rank tests of the lockstep steps at n = 150, T = S = 15 and E = 2. Each execution is its own negative control."""

from functools import partial

import numpy as np
import pytest

from coded_kmeans.coding.conversion_code import get_conversion_code
from coded_kmeans.coding.group import LANE_COUNT, GroupParameters
from coded_kmeans.coding.lagrange import get_code
from coded_kmeans.coding.rmfe import EMBED
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.mpc.conversion.to_binary import convert_to_binary
from coded_kmeans.mpc.conversion.to_prime import convert_to_prime
from coded_kmeans.mpc.primitives.kings import REDUCED_STRIPE_COUNTS, count_kings, select_kings
from coded_kmeans.mpc.primitives.repair import repair_shares
from coded_kmeans.mpc.primitives.reshare import reshare_slot_sum, transfer
from coded_kmeans.mpc.primitives.stripes import FROM_KINGS, TO_KINGS
from coded_kmeans.mpc.runtime.pads import ExtractedPadPool
from tests.support.column_audit import INPUT_COLUMN_COUNT, ColumnAudit, predict_owners
from tests.support.protocol import Input, bind_coroutine, bind_function
from tests.support.scenarios import fix_stripe_count, reshare_product
from tests.support.sharing import FIELDS, sample_elements

GROUP = GroupParameters(150, 15, 15, 2)
COALITION = (3, 14, 15, 22, 31, 47, 64, 77, 96, 110, 127, 128, 134, 135, 149)
"""Two anchors of each hop of a reshare, other agreed dealers, and two workers that are no agreed dealers."""
OTHER_WORKER = 140
SPARE_COLUMN_COUNT = 3 * INPUT_COLUMN_COUNT
"""Beyond the dimension of the randomness: a margin, the columns that confirm its span, and the inputs."""
parametrize_fields = pytest.mark.parametrize("field", FIELDS, ids=lambda field: field.name)


def check_threshold(audit, hop, colluders=COALITION, other_worker=OTHER_WORKER):
    """One more worker learns from `hop`, but not if the last colluder, which has no other role, leaves for it."""
    assert len(colluders) == GROUP.privacy_threshold
    assert audit.measure_leak((*colluders[:-1], other_worker), hop) == 0
    assert audit.measure_leak((*colluders, other_worker), hop) > 0


def create_striped_inputs(audit, stripe_count=GROUP.stripe_count):
    """Return an Input `u(worker) * w[stripe]`, where `w[stripe]` are the high coefficients of a second polynomial."""
    points = tuple(range(GROUP.privacy_threshold + stripe_count))
    across_workers, across_kings = map(audit.create_polynomial, (GROUP.product_degree, points[-1]))
    audit.directions = [across_workers, across_kings]
    if stripe_count < GROUP.stripe_count:
        audit.directions_by_degree = {points[-1]: [across_kings]}
    stripes = audit.field.matmul(get_code(audit.field, GROUP).get_stripe_decoder(points), across_kings[points, None])
    factors = np.unpackbits(stripes, axis=1) if audit.field is BINARY_FIELD else stripes
    return Input(audit.create_inputs(across_workers, factors[:, None]), GROUP.product_degree)


parametrize_reshares = pytest.mark.parametrize(
    ("field", "function"),
    [(PRIME_FIELD, reshare_product), (PRIME_FIELD, reshare_slot_sum), (BINARY_FIELD, reshare_product)],
    ids=["prime", "slot_sum", "binary"],
)


@parametrize_reshares
def test_reshare(field, function):
    column_size = 8 // field.dtype.itemsize
    audit = ColumnAudit(field, GROUP, COALITION, 4 * 13 * column_size + SPARE_COLUMN_COUNT, column_size)
    with fix_stripe_count(GROUP.stripe_count):
        audit.run(bind_function(function, create_striped_inputs(audit)))
    for hop in (TO_KINGS, FROM_KINGS):
        assert len(audit.list_messages(COALITION, hop)) == 13 * 135
        check_threshold(audit, hop)
    assert audit.measure_leak() == 0


@parametrize_reshares
@pytest.mark.parametrize("stripe_count", REDUCED_STRIPE_COUNTS)
def test_reshare_with_few_kings(field, function, stripe_count):
    """All colluders are kings, and two of them are anchors of both hops."""
    kings = select_kings(GROUP.size, tuple(range(15)), count_kings(GROUP, stripe_count), step_number=2)
    *coalition, other_worker = 3, 14, *kings[-14:]
    column_size = 8 // field.dtype.itemsize
    audit = ColumnAudit(field, GROUP, coalition, 4 * 13 * column_size + SPARE_COLUMN_COUNT, column_size)
    with fix_stripe_count(stripe_count):
        audit.run(bind_function(function, create_striped_inputs(audit, stripe_count)))
    for hop, sender_count in ((TO_KINGS, 135), (FROM_KINGS, len(kings) - 15)):
        assert len(audit.list_messages(coalition, hop)) == 13 * sender_count
        check_threshold(audit, hop, coalition, other_worker)
    assert audit.measure_leak() == 0


def test_transfer():
    receivers = tuple(GROUP.size + position for position in (0, 1, *range(20, 150, 10)))
    audit = ColumnAudit(PRIME_FIELD, GROUP, COALITION + receivers, 4 * 15 + SPARE_COLUMN_COUNT, group_count=2)
    audit.run(bind_function(transfer, create_striped_inputs(audit)))
    assert audit.measure_leak() == 0
    check_threshold(audit, TO_KINGS)
    check_threshold(audit, FROM_KINGS, receivers, GROUP.size + 75)


def choose_line(audit, degree):
    """Deal the multiples of one polynomial by all elements of the field, and return it."""
    polynomial = audit.create_polynomial(degree)
    audit.directions = [audit.field.multiply(polynomial, 1 << bit) for bit in range(8 // audit.field.dtype.itemsize)]
    return polynomial


@parametrize_fields
def test_repair(field):
    targets = (*COALITION[:5], *range(50, 60))
    audit = ColumnAudit(field, GROUP, COALITION, 16 * 8 // field.dtype.itemsize + SPARE_COLUMN_COUNT)
    factors = sample_elements(field, audit.generator, GROUP.stripe_count, INPUT_COLUMN_COUNT, 1)
    shares = audit.create_inputs(choose_line(audit, GROUP.degree), factors)
    remaining = [None if position in targets else share for position, share in enumerate(shares)]
    audit.run(bind_function(partial(repair_shares, targets=targets), remaining))
    assert audit.measure_leak() == 0
    check_threshold(audit, TO_KINGS)


@parametrize_fields
@pytest.mark.parametrize(("dealer_count", "is_leak"), [(15, False), (18, True)], ids=["T", "T+E+1"])
def test_extracted_pads_of_one_dealt_column_are_independent(field, dealer_count, is_leak):
    """They serve different columns of a transfer or repair, which its own test takes to be independent."""
    coalition = tuple(range(0, GROUP.quorum, 7))[:dealer_count]
    width_factor = (GROUP.stripe_count * 8 // field.dtype.itemsize + SPARE_COLUMN_COUNT) // 15 + 1
    audit = ColumnAudit(field, GROUP, coalition, 15 * width_factor)
    factors = sample_elements(field, audit.generator, GROUP.stripe_count, INPUT_COLUMN_COUNT, 1)
    shares = audit.create_inputs(choose_line(audit, GROUP.degree), factors)

    def reserve_pads(program):
        return [program.deal.reserve_pads(ExtractedPadPool, field, GROUP.degree, GROUP.stripe_count * width_factor)]

    async def publish_masked_shares(session, step, take_pads):
        if session.position in (1, OTHER_WORKER):
            session.send(
                step, 0, [(0, field.add(shares[session.position].ravel(), np.concatenate(take_pads().shares)))]
            )

    audit.run(bind_coroutine(publish_masked_shares, reserve_pads))
    assert (audit.measure_leak((0,)) > 0) == is_leak


@parametrize_fields
def test_opening_of_a_conversion(field):
    """The colluders own 15 of the 16 coordinates that add up to one value, the worst case for the code."""
    code = get_conversion_code(GROUP, field is PRIME_FIELD)
    row, owners = code.generator[code.generator[:, code.pivots].sum(axis=1).argmax()], predict_owners(GROUP, code)
    *coalition, other_worker = (int(owners[0, index]) for index in code.free_coordinates + code.pivots if row[index])
    audit = ColumnAudit(field, GROUP, coalition, 2 * 16 + SPARE_COLUMN_COUNT)
    factors = audit.sample_factors(code.instance_count * len(code.pivots), INPUT_COLUMN_COUNT, 1)
    if field is PRIME_FIELD:
        shares = audit.create_inputs(choose_line(audit, GROUP.product_degree), factors)
        inputs = Input(shares.reshape(GROUP.size, -1, LANE_COUNT), GROUP.product_degree)
        convert = partial(convert_to_binary, bit_count=1, code=code)
    else:
        audit.secret_direction = sample_elements(field, audit.generator, GROUP.slot_count)
        inputs = audit.create_inputs(audit.create_polynomial(GROUP.degree, EMBED[audit.secret_direction]), factors)
        convert = convert_to_prime
    audit.run_opening(bind_function(convert, inputs), code)
    assert audit.measure_leak() == 0
    check_threshold(audit, 0, coalition, other_worker)
