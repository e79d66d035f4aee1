"""Scenarios for the privacy audit. They use only the public operations of `mpc` and `lloyd`."""

import contextlib
from functools import partial
from unittest import mock

import numpy as np

from coded_kmeans.coding.conversion_code import get_conversion_code
from coded_kmeans.coding.group import LANE_COUNT
from coded_kmeans.coding.rmfe import EMBED
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.lloyd import validation
from coded_kmeans.lloyd.parameters import JobParameters
from coded_kmeans.lloyd.update import check_row_count
from coded_kmeans.mpc.conversion.pivot_agreement import PivotAssignment
from coded_kmeans.mpc.conversion.to_binary import convert_to_binary
from coded_kmeans.mpc.conversion.to_prime import convert_to_prime
from coded_kmeans.mpc.primitives import stripes
from coded_kmeans.mpc.primitives.evaluator import reembed_slots
from coded_kmeans.mpc.primitives.repair import repair_shares
from coded_kmeans.mpc.primitives.reshare import reshare, reshare_slot_sum, transfer
from coded_kmeans.mpc.runtime.pads import ExtractedPadPool
from coded_kmeans.mpc.runtime.session import ProtocolError
from tests.support.audit import Recorder
from tests.support.protocol import NO_FAULTS, Input, Network, bind_coroutine, bind_function
from tests.support.randomness import IdealRandomness
from tests.support.sharing import interpolate_shares, sample_elements
from tests.support.tasks import TaskRunner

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


def fix_stripe_count(stripe_count):
    """Return a context in which every reshare and opening has `stripe_count` stripes, and the kings for those."""
    return mock.patch.object(stripes, "choose_stripe_count", lambda *_: stripe_count)


def count_stripe_values(field, group, stripe_words):
    """Return the number of shares that fill every stripe with `stripe_words` 8-byte words."""
    return group.stripe_count * stripe_words * 8 // field.dtype.itemsize


def create_pad_scenario(field, group, coalition, degree, faults=NO_FAULTS, reservations=None):
    """Every worker publishes its inputs plus its shares of the pads of `reservations`, which are (pool type, width).

    By default these are all the extracted pads that T dealt columns give.
    """
    reservations = reservations or [(ExtractedPadPool, 1), (ExtractedPadPool, group.stripe_count - 1)]
    count = group.privacy_threshold * sum(width for _, width in reservations)

    def reserve_pads(program):
        return [program.deal.reserve_pads(pool_type, field, degree, width) for pool_type, width in reservations]

    def run_scenario(recorder, variant):
        shares = create_inputs(field, group, coalition, degree, count, variant)

        async def publish_masked_shares(session, step, *pad_sources):
            pads = np.concatenate([pad for take_pads in pad_sources for pad in take_pads().shares])
            session.send(step, 0, [(worker, field.add(shares[session.position], pads)) for worker in coalition])

        recorder.run_attempt(Network(group, faults=faults), bind_coroutine(publish_masked_shares, reserve_pads))

    return run_scenario


def reshare_product(values, **options):
    """Reshare with the slot map that a product in the field of `values` needs."""
    return reshare(values, reembed_slots, **options) if values.field is BINARY_FIELD else reshare(values, **options)


def create_reshare_sequence_scenario(group, coalition, reshares, faults=NO_FAULTS, excluded_dealer=None, **options):
    """Consecutive reshares, one per (field, stripe_words). The whole input polynomials are secret.

    The deal of `excluded_dealer` is dropped, but it takes part in all later steps.
    """
    counts = [(field, count_stripe_values(field, group, words)) for field, words in reshares]

    def drop_excluded_deal(message):
        return None if (message.stage, message.sender) == ("deal", excluded_dealer) else message.payload

    def run_reshares(*sharings):
        for values in sharings:
            reshare_product(values, **options)

    def run_scenario(recorder, variant):
        degree = group.product_degree
        inputs = [
            Input(create_inputs(field, group, coalition, degree, count, input_variant), degree)
            for input_variant, (field, count) in enumerate(counts, variant * len(reshares))
        ]
        network = Network(group, faults=faults)
        network.intercept_message = drop_excluded_deal
        recorder.run_attempt(network, bind_function(run_reshares, *inputs))

    return run_scenario


def create_reshare_scenario(field, group, coalition, faults=NO_FAULTS, reshare_count=1, stripe_words=1, **options):
    reshares = [(field, stripe_words)] * reshare_count
    return create_reshare_sequence_scenario(group, coalition, reshares, faults, **options)


def create_two_attempt_scenario(
    group, coalition, attempt_faults, changes_inputs, randomness_scope=None, is_transfer=False
):
    """Two reshares. A transfer uses extracted pads, and a reshare within the group uses self-dealt pads."""
    count = 2 * group.stripe_count

    def run_scenario(recorder, variant):
        for index, faults in enumerate(attempt_faults):
            input_variant = 2 * variant + index * changes_inputs
            shares = create_inputs(PRIME_FIELD, group, coalition, group.product_degree, count, input_variant)
            network = Network(group, faults=faults, group_count=1 + is_transfer)
            build = bind_function(transfer if is_transfer else reshare, Input(shares, group.product_degree))
            recorder.run_attempt(network, build, randomness_scope=randomness_scope)

    return run_scenario


def create_transfer_scenario(group, coalition, randomness_scope=None, stripe_words=1, faults=NO_FAULTS, **options):
    """Group 0 sends the same shares to group 1 and to group 2. Group `g` is workers `g n` to `(g + 1) n - 1`."""
    count = count_stripe_values(PRIME_FIELD, group, stripe_words)

    def run_scenario(recorder, variant):
        shares = create_inputs(PRIME_FIELD, group, coalition, group.degree, count, variant)
        for start in (group.size, 2 * group.size):
            workers = [*range(group.size), *range(start, start + group.size)]
            network = Network(group, faults=faults, group_count=2)
            recorder.run_attempt(
                network, bind_function(partial(transfer, **options), shares), workers, randomness_scope
            )

    return run_scenario


def create_repair_scenario(field, group, coalition, targets, stripe_words=1, faults=NO_FAULTS, **options):
    count = count_stripe_values(field, group, stripe_words)

    def run_scenario(recorder, variant):
        shares = create_inputs(field, group, coalition, group.degree, count, variant)
        remaining = [None if position in targets else share for position, share in enumerate(shares)]
        repair = partial(repair_shares, targets=targets, **options)
        recorder.run_attempt(Network(group, faults=faults), bind_function(repair, remaining))

    return run_scenario


def drop_deals_of_first_pivot_owner(network):
    """The owner keeps receiving, so it learns its pivots and those that are opened to it later."""

    def intercept_message(message):
        assignments = [decision for decision in network.decisions if isinstance(decision, PivotAssignment)]
        return None if assignments and message.sender == assignments[0].owners[0] else message.payload

    network.intercept_message = intercept_message


def run_conversion(
    recorder,
    variant,
    source_field,
    group,
    coalition,
    reassigns_pivot=False,
    coordinate_units=1,
    faults=NO_FAULTS,
    code=None,
):
    """Run a conversion up to its pivot decision and return the network. Later steps are reshares."""
    code, generator = (
        code or get_conversion_code(group, source_field is PRIME_FIELD),
        np.random.default_rng([2, variant]),
    )
    unit_count = code.instance_count * len(code.pivots) * coordinate_units
    if source_field is PRIME_FIELD:
        shares = create_inputs(PRIME_FIELD, group, coalition, group.product_degree, unit_count * LANE_COUNT, variant)
        shares = Input(shares.reshape(group.size, unit_count, LANE_COUNT), group.product_degree)
        convert = partial(convert_to_binary, bit_count=1, code=code)
    else:
        secrets = EMBED[generator.integers(16, size=(group.slot_count, unit_count))]
        secrets = secrets if len(coalition) <= group.privacy_threshold else None
        shares = create_inputs(BINARY_FIELD, group, coalition, group.degree, unit_count, variant, secrets)
        convert = partial(convert_to_prime, code=code)
    network = Network(group, faults=faults)
    network.should_suspend = lambda message: message.conversion_count > 0
    if reassigns_pivot:
        drop_deals_of_first_pivot_owner(network)
    recorder.run_attempt(network, bind_function(convert, shares))
    return network


def list_pivot_owners(source_field, group):
    """Return the owners in each round of `run_conversion` with a reassigned pivot."""
    network = run_conversion(Recorder(IdealRandomness()), 0, source_field, group, (0,), reassigns_pivot=True)
    return [decision.owners for decision in network.decisions if isinstance(decision, PivotAssignment)]


def create_count_scenario(group, coalition, is_reshared):
    """Counts are products whose slots add up to the public row count. Unless reshared, they claim degree D."""
    row_count, degree = 100, group.product_degree

    def check_counts(counts):
        check_row_count(reshare_slot_sum(counts) if is_reshared else counts, row_count)

    def run_scenario(recorder, variant):
        slot_count, network = group.slot_count, Network(group)
        counts = np.random.default_rng([2, variant]).multinomial(row_count, [0.5 / slot_count] * 2 * slot_count)
        shares = create_inputs(PRIME_FIELD, group, coalition, degree, 2, variant, counts)
        with contextlib.nullcontext() if is_reshared else contextlib.suppress(ProtocolError):
            recorder.run_attempt(network, bind_function(check_counts, Input(shares, degree) if is_reshared else shares))
        assert any(message.stage == "count check" for message in network.messages)

    return run_scenario


def create_task_runner(recorder, group, faults=NO_FAULTS, parameters=PARAMETERS):
    runner = TaskRunner(group, parameters, faults=faults)
    runner.run_attempt = recorder.run_attempt
    return runner


def run_iteration(recorder, group, rows, centers, faults=NO_FAULTS):
    """Run an assignment pass on one block of rows and an update, record their outputs, and return both networks."""
    runner = create_task_runner(recorder, group, faults)
    rows, centers = runner.store_shares(rows), runner.store_shares(centers)
    outputs = runner.run_pass((rows,), centers)
    outputs |= runner.run_update(outputs["totals"], centers, None, group.block_row_count)
    for name in outputs.values():
        recorder.record_shares(runner.objects[name])
    return runner.networks


def create_pass_inputs(group, coalition, variant, block_count=1):
    """Return the shares of random rows and centers for PARAMETERS."""
    generator, column_count = np.random.default_rng([2, variant]), block_count * LANE_COUNT
    rows = np.ones((group.slot_count, 2, column_count), np.uint64)
    rows[:, 0] = generator.integers(4, size=(group.slot_count, column_count))
    centers = np.tile(generator.integers(4, size=2), (group.slot_count, 1))
    return [
        create_inputs(PRIME_FIELD, group, coalition, group.degree, values[0].size, variant, values)
        for values in (rows, centers)
    ]


def create_iteration_scenario(group, coalition):
    def run_scenario(recorder, variant):
        run_iteration(recorder, group, *create_pass_inputs(group, coalition, variant))

    return run_scenario


def run_validation(recorder, group, shares, row_count, faults=NO_FAULTS):
    """Validate one valid segment, and return the networks. Four subset sums take the path of 44, in smaller views."""
    runner = create_task_runner(recorder, group, faults)
    with mock.patch.object(validation, "SUBSET_SUM_COUNT", LANE_COUNT):
        assert runner.run_validation([runner.store_shares(shares)], [row_count])
    return runner.networks
