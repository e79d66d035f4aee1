"""Scenarios for the privacy audit. They use only the public operations of `mpc` and `lloyd`."""

import contextlib
from functools import partial

import numpy as np

from coded_kmeans.coding.conversion_code import get_conversion_code
from coded_kmeans.coding.group import LANE_COUNT
from coded_kmeans.coding.rmfe import EMBED, REEMBED
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.lloyd.assignment import AssignmentPass
from coded_kmeans.lloyd.parameters import JobParameters
from coded_kmeans.lloyd.update import CenterUpdate
from coded_kmeans.mpc.conversion import BinaryConversion, PrimeConversion
from coded_kmeans.mpc.pads import ExtractedPadPool
from coded_kmeans.mpc.repair import Repair
from coded_kmeans.mpc.reshare import Reshare
from coded_kmeans.mpc.runtime.messages import PivotAssignment
from coded_kmeans.mpc.runtime.session import ProtocolError
from tests.support.audit import Recorder
from tests.support.protocol import NO_FAULTS, Network, bind_operation, build_transfer
from tests.support.randomness import IdealRandomness
from tests.support.sharing import interpolate_shares, sample_elements

PARAMETERS = JobParameters(
    cluster_count=2,
    iteration_count=1,
    precision_bits=2,
    lower_bounds=(0.0,),
    upper_bounds=(3.0,),
    minimum_cluster_size=2,
)


def create_inputs(field, group, coalition, degree, count, variant, secrets=None):
    """Return shares[worker, :] of polynomials that are random, apart from `secrets` and the coalition's shares."""
    known_shares = sample_elements(field, np.random.default_rng([0]), group.size, count)
    fixed_values = {worker: known_shares[worker] for worker in coalition if worker < group.size}
    if secrets is not None:
        fixed_values |= dict(enumerate(secrets.reshape(group.slot_count, count), group.size))
    return interpolate_shares(field, group, degree, fixed_values, np.random.default_rng([1, variant]))


def count_stripe_values(field, group, stripe_words):
    """Return the number of shares that fill every stripe with `stripe_words` 8-byte words."""
    return group.stripe_count * stripe_words * 8 // field.dtype.itemsize


async def publish_masked_shares(field, coalition, shares, take_pads, session):
    pads = np.concatenate([pad for take in take_pads for pad in take().shares])
    masked = field.add(shares[session.position], pads)
    session.channel.send(b"published", [(worker, masked.tobytes()) for worker in coalition], "published")


def create_pad_scenario(field, group, coalition, degree, faults=NO_FAULTS):
    """Every worker publishes its input plus its share of one pad, for all pads that T dealt columns give."""
    count = group.privacy_threshold * group.stripe_count

    def run_scenario(recorder, variant):
        shares = create_inputs(field, group, coalition, degree, count, variant)

        def build_program(preprocessing):
            widths = 1, group.stripe_count - 1
            take_pads = [preprocessing.reserve_pads(ExtractedPadPool, field, degree, width) for width in widths]
            return partial(publish_masked_shares, field, coalition, shares, take_pads)

        recorder.run_attempt(Network(group, faults=faults), build_program)

    return run_scenario


def create_reshare_sequence_scenario(group, coalition, reshares, faults=NO_FAULTS, excluded_dealer=None):
    """Consecutive reshares, one per (field, stripe_words). The whole input polynomials are secret.

    The deal of `excluded_dealer` is dropped, but it takes part in all later steps.
    """
    counts = [(field, count_stripe_values(field, group, words)) for field, words in reshares]

    def drop_excluded_deal(message):
        return None if (message.stage, message.sender) == ("deal", excluded_dealer) else message.payload

    def run_scenario(recorder, variant):
        inputs = [
            create_inputs(field, group, coalition, group.quorum - 1, count, input_variant)
            for input_variant, (field, count) in enumerate(counts, variant * len(reshares))
        ]

        def build_program(preprocessing):
            operations = [
                Reshare(preprocessing, field, count, REEMBED.take if field is BINARY_FIELD else np.array)
                for field, count in counts
            ]

            async def run_reshares(session):
                for operation, shares in zip(operations, inputs, strict=True):
                    await operation.run(session, shares[session.position])

            return run_reshares

        network = Network(group, faults=faults)
        network.intercept_message = drop_excluded_deal
        recorder.run_attempt(network, build_program)

    return run_scenario


def create_reshare_scenario(field, group, coalition, faults=NO_FAULTS, reshare_count=1, stripe_words=1):
    return create_reshare_sequence_scenario(group, coalition, [(field, stripe_words)] * reshare_count, faults=faults)


def create_two_attempt_scenario(
    group, coalition, attempt_faults, changes_inputs, randomness_scope=None, is_transfer=False
):
    """Two reshares. A transfer uses extracted pads, and a reshare within the group uses self-dealt pads."""
    count = 2 * group.stripe_count
    build_reshare = partial(Reshare, field=PRIME_FIELD, count=count)

    def run_scenario(recorder, variant):
        for index, faults in enumerate(attempt_faults):
            input_variant = 2 * variant + index * changes_inputs
            shares = create_inputs(PRIME_FIELD, group, coalition, group.quorum - 1, count, input_variant)
            network = Network(group, faults=faults, group_count=1 + is_transfer)
            build = partial(build_transfer, shares=shares) if is_transfer else bind_operation(build_reshare, shares)
            recorder.run_attempt(network, build, randomness_scope=randomness_scope)

    return run_scenario


def create_transfer_scenario(group, coalition, randomness_scope=None, stripe_words=1, faults=NO_FAULTS):
    """Group 0 sends the same shares to group 1 and to group 2. Group `g` is workers `g n` to `(g + 1) n - 1`."""
    count = count_stripe_values(PRIME_FIELD, group, stripe_words)

    def run_scenario(recorder, variant):
        shares = create_inputs(PRIME_FIELD, group, coalition, group.degree, count, variant)
        for start in (group.size, 2 * group.size):
            workers = [*range(group.size), *range(start, start + group.size)]
            network = Network(group, faults=faults, group_count=2)
            recorder.run_attempt(network, partial(build_transfer, shares=shares), workers, randomness_scope)

    return run_scenario


def create_repair_scenario(field, group, coalition, targets, stripe_words=1, faults=NO_FAULTS):
    count = count_stripe_values(field, group, stripe_words)

    def run_scenario(recorder, variant):
        shares = create_inputs(field, group, coalition, group.degree, count, variant)
        remaining = [None if position in targets else share for position, share in enumerate(shares)]
        build_repair = partial(Repair, field=field, count=count, targets=targets)
        recorder.run_attempt(Network(group, faults=faults), bind_operation(build_repair, remaining))

    return run_scenario


def drop_deals_of_first_pivot_owner(network):
    """The owner keeps receiving, so it learns its pivots and those that are opened to it later."""

    def intercept_message(message):
        assignments = [decision for decision in network.decisions if isinstance(decision, PivotAssignment)]
        return None if assignments and message.sender == assignments[0].owners[0] else message.payload

    network.intercept_message = intercept_message


def run_conversion(
    recorder, variant, source_field, group, coalition, reassigns_pivot=False, coordinate_units=1, faults=NO_FAULTS
):
    """Run a conversion up to its pivot decision and return the network. Later steps are reshares."""
    code = get_conversion_code(group, source_field is PRIME_FIELD)
    unit_count, generator = (
        code.rotation_count * len(code.pivots) * coordinate_units,
        np.random.default_rng([2, variant]),
    )
    if source_field is PRIME_FIELD:
        shares = create_inputs(PRIME_FIELD, group, coalition, group.quorum - 1, unit_count * LANE_COUNT, variant)
        shares = shares.reshape(group.size, unit_count, LANE_COUNT)
        build_conversion = partial(BinaryConversion, unit_count=unit_count, bit_count=1)
    else:
        secrets = EMBED[generator.integers(16, size=(group.slot_count, unit_count))]
        secrets = secrets if len(coalition) <= group.privacy_threshold else None
        shares = create_inputs(BINARY_FIELD, group, coalition, group.degree, unit_count, variant, secrets)
        build_conversion = partial(PrimeConversion, unit_count=unit_count)
    network = Network(group, faults=faults)
    network.should_suspend = lambda message: message.conversion_count > 0
    if reassigns_pivot:
        drop_deals_of_first_pivot_owner(network)
    recorder.run_attempt(network, bind_operation(build_conversion, shares))
    return network


def list_pivot_owners(source_field, group):
    """Return the owners in each round of `run_conversion` with a reassigned pivot."""
    network = run_conversion(Recorder(IdealRandomness()), 0, source_field, group, (0,), reassigns_pivot=True)
    return [decision.owners for decision in network.decisions if isinstance(decision, PivotAssignment)]


def create_count_scenario(group, coalition, is_reshared):
    """Counts are products of degree Q - 1 whose slots add up to the public row count. Ends after the count check."""
    row_count = 100

    def sum_slots(slots):
        return np.broadcast_to(PRIME_FIELD.sum(slots, axis=0), slots.shape)

    def run_scenario(recorder, variant):
        slot_count = group.slot_count
        counts = np.random.default_rng([2, variant]).multinomial(row_count, [0.5 / slot_count] * 2 * slot_count)
        totals = create_inputs(PRIME_FIELD, group, coalition, group.quorum - 1, 4, variant, counts.repeat(2))

        def build_program(preprocessing):
            reshare = Reshare(preprocessing, PRIME_FIELD, 4, sum_slots)
            update = CenterUpdate(preprocessing, PARAMETERS, row_count)

            async def run_update(session):
                shares = totals[session.position].reshape(2, 2)
                shares = await reshare.run(session, shares) if is_reshared else shares
                await update.run(session, shares, np.zeros((2, 1), np.uint64))

            return run_update

        network = Network(group)
        network.should_suspend = lambda message: message.stage == "open to binary"
        with contextlib.nullcontext() if is_reshared else contextlib.suppress(ProtocolError):
            recorder.run_attempt(network, build_program)
        assert any(message.stage == "count check" for message in network.messages)

    return run_scenario


def run_iteration(recorder, group, rows, centers, faults=NO_FAULTS):
    """Run an assignment pass on one block of rows and an update, record their outputs, and return both networks."""
    networks = [Network(group, faults=faults) for _ in range(2)]
    rows, centers = rows.reshape(group.size, 2, LANE_COUNT), centers.reshape(group.size, 2, 1)
    build_pass = partial(AssignmentPass, parameters=PARAMETERS, block_count=1, needs_totals=True)
    results = recorder.run_attempt(networks[0], bind_operation(build_pass, rows, centers))
    labels, totals = zip(*results.values(), strict=True)
    build_update = partial(CenterUpdate, parameters=PARAMETERS, row_count=group.block_row_count)
    next_centers = recorder.run_attempt(networks[1], bind_operation(build_update, totals, centers))
    for shares in (labels, totals, next_centers):
        recorder.record_shares(shares)
    return networks


def create_iteration_scenario(group, coalition):
    def run_scenario(recorder, variant):
        generator = np.random.default_rng([2, variant])
        rows = np.ones((group.slot_count, 2, LANE_COUNT), np.uint64)
        rows[:, 0] = generator.integers(4, size=(group.slot_count, LANE_COUNT))
        centers = np.tile(generator.integers(4, size=2), (group.slot_count, 1))
        row_shares = create_inputs(PRIME_FIELD, group, coalition, group.degree, 2 * LANE_COUNT, variant, rows)
        center_shares = create_inputs(PRIME_FIELD, group, coalition, group.degree, 2, variant, centers)
        run_iteration(recorder, group, row_shares, center_shares)

    return run_scenario
