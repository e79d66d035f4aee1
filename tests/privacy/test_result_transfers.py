"""Rank tests of the task that transfers results between groups with different n, T and S, and common members.

The coalition's old shares are the same for all inputs. Its new shares follow from the messages that it receives.
"""

from functools import partial

import pytest

from coded_kmeans.api.tasks import ResultPart, ResultTransferTask
from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.coding.lagrange import get_code
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.lloyd.layout import ShareLayout
from coded_kmeans.mpc.primitives import repacking
from coded_kmeans.mpc.primitives.stripes import FROM_KINGS, TO_KINGS
from coded_kmeans.planning import result_transfers
from coded_kmeans.planning.programs import CHECK_STAGE, build_program
from tests.privacy.test_production_size import COALITION, GROUP, check_threshold
from tests.support.audit import RankTest
from tests.support.column_audit import INPUT_COLUMN_COUNT, ColumnAudit
from tests.support.protocol import Faults, bind_function
from tests.support.scenarios import PARAMETERS, create_inputs
from tests.transfers.support import create_network, list_receivers

SMALLEST, SMALL = GroupParameters(4, 1, 1, 0), GroupParameters(5, 1, 0, 0)
HIGH_T, HIGH_S, WIDE = GroupParameters(6, 2, 1, 0), GroupParameters(9, 1, 2, 2), GroupParameters(11, 2, 0, 2)
"""Their slot counts are 1, 2, 1, 2 and 3."""


def measure_leak(field, source, target, coalition, common_positions=(), stopped_positions=((),), randomness_scope=None):
    """Each entry of `stopped_positions` is one attempt. The whole old polynomials are secret, not only their slots."""
    layout, receivers = ShareLayout(source, PARAMETERS), list_receivers(source, target, common_positions)
    row_counts = (8 * source.block_row_count - 1, 3) if field is BINARY_FIELD else ()
    part = ResultPart("labels" if row_counts else "release", "old", "new", row_counts)
    task, count = (
        ResultTransferTask(PARAMETERS, (part,), target, receivers),
        result_transfers.get_part_format(layout, part).element_count,
    )

    def run_scenario(recorder, variant):
        shares = create_inputs(field, source, coalition, source.degree, count, variant)
        for positions in stopped_positions:
            network = create_network(source, receivers, faults=Faults(stopped_positions=frozenset(positions)))
            network.objects = {"old": dict(enumerate(share.tobytes() for share in shares))}
            recorder.run_attempt(network, partial(build_program, task=task), randomness_scope=randomness_scope)
            assert network.messages[-1].stage == CHECK_STAGE

    return RankTest(run_scenario, coalition).measure_leak(field)


@pytest.mark.parametrize(
    ("field", "source", "target", "coalition", "common_positions"),
    [
        pytest.param(PRIME_FIELD, SMALLEST, WIDE, (0, 4, 9), (), id="higher T"),
        pytest.param(PRIME_FIELD, WIDE, HIGH_S, (1, 7, 15), (), id="lower T, higher S"),
        pytest.param(PRIME_FIELD, HIGH_S, HIGH_T, (8, 10), (2, 8, 3), id="a colluder in both groups"),
        pytest.param(PRIME_FIELD, HIGH_T, WIDE, (0, 5, 6, 8), (4, 3, 2, 1), id="retired and added colluders"),
        pytest.param(PRIME_FIELD, HIGH_T, HIGH_T, (1, 4), (5, 4, 3, 2, 1, 0), id="same members"),
        pytest.param(BINARY_FIELD, SMALL, HIGH_T, (3, 5, 8), (0, 1), id="labels, fewer slots and higher T"),
    ],
)
def test_t_old_and_t_new_workers_learn_nothing(field, source, target, coalition, common_positions):
    receivers = list_receivers(source, target, common_positions)
    assert sum(position < source.size for position in coalition) == source.privacy_threshold
    assert len(set(coalition).intersection(receivers)) == target.privacy_threshold
    assert measure_leak(field, source, target, coalition, common_positions) == 0


@pytest.mark.parametrize("field", [PRIME_FIELD, BINARY_FIELD], ids=lambda field: field.name)
def test_one_new_colluder_too_many(field):
    assert measure_leak(field, SMALLEST, SMALLEST, (1, 4, 6)) > 0


def test_pads_for_the_old_threshold_leak_to_a_group_with_a_higher_one(monkeypatch):
    assert measure_leak(PRIME_FIELD, SMALLEST, HIGH_T, (1, 5, 7)) == 0
    monkeypatch.setattr(repacking, "count_output_pads", lambda _: SMALLEST.privacy_threshold)
    assert measure_leak(PRIME_FIELD, SMALLEST, HIGH_T, (1, 5, 7)) > 0


def test_repeated_attempt_leaks_only_if_it_reuses_its_randomness():
    measure_attempts = partial(measure_leak, PRIME_FIELD, HIGH_T, HIGH_S, (4, 5, 8), stopped_positions=((0,), (3,)))
    assert measure_attempts() == 0 < measure_attempts(randomness_scope="reused")


def test_result_check_leaks_only_if_the_slots_of_its_masks_are_equal(monkeypatch):
    def transfer_equal_slots(program, receiver, field):
        masks = repacking.sample_polynomials(program, field, 1, repacking.count_combinations(field))
        return repacking.repack(masks, receiver, lambda slots: slots[:1].repeat(receiver.group.slot_count, 0), 1)[0]

    assert measure_leak(BINARY_FIELD, SMALLEST, SMALL, (1, 6)) == 0
    monkeypatch.setattr(result_transfers, "transfer_check_masks", transfer_equal_slots)
    assert measure_leak(BINARY_FIELD, SMALLEST, SMALL, (1, 6)) > 0


class TwoDegreeAudit(ColumnAudit):
    """The pads of each hop are multiples of one polynomial of their own degree."""

    def _choose_shares(self, dealer, part, secrets):
        self.directions = [self.polynomials[part.degree]]
        return super()._choose_shares(dealer, part, secrets)


def test_150_workers_with_t_15_transfer_to_120_with_t_20():
    """Five colluders are in both groups, and so are five other workers."""
    target = GroupParameters(120, 20, 23, 2)
    receivers = list_receivers(GROUP, target, (*COALITION[:5], *range(50, 55)))
    new_colluders = (*COALITION[:5], *receivers[5:80:5])
    column_count = 2 * (15 + 20) + 3 * INPUT_COLUMN_COUNT
    audit = TwoDegreeAudit(PRIME_FIELD, GROUP, COALITION + new_colluders[5:], column_count)
    audit.network = create_network(GROUP, receivers)
    audit.polynomials = {degree: audit.create_polynomial(degree) for degree in (GROUP.degree, GROUP.product_degree)}
    points = tuple(range(GROUP.product_degree + 1))
    decoder = get_code(PRIME_FIELD, GROUP).get_stripe_decoder(points)
    stripes = PRIME_FIELD.matmul(decoder, audit.polynomials[GROUP.product_degree][points, None])

    def repack_centers(values):
        receiver = values.program.create_receiver_view(target, receivers)
        return repacking.repack(
            values.reshape(1, -1), receiver, lambda slots: slots[:1].repeat(target.slot_count, 0), 1
        )

    audit.run(bind_function(repack_centers, audit.create_inputs(audit.polynomials[GROUP.degree], stripes[:, None])))
    assert len(new_colluders) == target.privacy_threshold and audit.measure_leak() == 0
    check_threshold(audit, TO_KINGS)
    assert audit.measure_leak((*new_colluders, receivers[1]), FROM_KINGS) > 0
