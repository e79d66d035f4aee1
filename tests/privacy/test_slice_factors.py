"""No follower replies from a wrong share: the leader's syndromes would hold its share of the other factor.

The colluder leads a slice that reshares values and then multiplies them. Each control disables the follower's check.
"""

from functools import partial, reduce

import numpy as np
import pytest

from coded_kmeans.circuits.builder import CircuitBuilder
from coded_kmeans.circuits.schedule import compile_circuit
from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.coding.rmfe import EMBED
from coded_kmeans.fields.binary import BINARY_FIELD, NO_ROWS
from coded_kmeans.fields.field import DIGEST_BYTES, Field
from coded_kmeans.fields.prime import PRIME_FIELD
from coded_kmeans.fields.random import SEED_BYTES
from coded_kmeans.mpc.conversion.owners import Direction
from coded_kmeans.mpc.masks import coordinates, storage
from coded_kmeans.mpc.masks.format import MaskFormat
from coded_kmeans.mpc.masks.labels import compute_label_masks
from coded_kmeans.mpc.primitives.evaluator import Wires
from coded_kmeans.mpc.runtime import execution
from coded_kmeans.mpc.runtime.codeword import Codeword
from coded_kmeans.mpc.runtime.dealing import ShareReader
from coded_kmeans.mpc.slices import primitives
from coded_kmeans.mpc.slices.follower import Follower
from coded_kmeans.mpc.slices.messages import REQUEST, SEEDS, SHARES, RunSelection
from coded_kmeans.mpc.slices.pads import PadTable
from coded_kmeans.mpc.slices.primitives import evaluate_circuit, open_and_translate, reshare
from tests.corruption.planted_bugs import plant_bug
from tests.privacy.slice_support import Script, bind_slices, is_reply, list_runs, patch_agreement, reshare_product
from tests.support.audit import RankTest
from tests.support.protocol import CURRENT_POSITION, Network
from tests.support.scenarios import create_inputs
from tests.support.sharing import FIELDS

GROUP = GroupParameters(6, 1, 1, 2)
LEADER, FAULTY_POSITION = 4, 0
SCRIPT = Script(list_runs(LEADER), late_positions=(LEADER,))


def multiply_reshared_values(values):
    return reshare(reshare(values[:2]).sum(axis=0) * values[2:])


def multiply_opened_values(values):
    """The opened values are zeros, and the leader deals them as they are."""
    direction = Direction(GROUP.product_degree, PRIME_FIELD, 1, 1, None, lambda slots: slots)
    return reshare(open_and_translate(values[:2, None] * 0, direction).sum(axis=1) * values[2:])


def create_faulty_network(errors):
    """Return a network that adds each error's (position, message, suspect position) to `errors`."""

    def record_error(position, error):
        errors.add((position, str(error), error.suspect_position))
        network.stopped_positions.update(network.positions if position == LEADER else ())

    network = Network(GROUP)
    network.on_error = record_error
    return network


def measure_fault_leak(
    intercept_message=lambda message: message.payload, function=multiply_reshared_values, field=PRIME_FIELD
):
    """Return the leak, and the errors in all executions."""
    errors = set()

    def run_scenario(recorder, variant):
        secrets = EMBED[np.random.default_rng([2, variant]).integers(16, size=4)] if field is BINARY_FIELD else None
        shares = create_inputs(field, GROUP, (LEADER,), GROUP.degree, 4, variant, secrets)
        network = create_faulty_network(errors)
        network.intercept_message = intercept_message
        recorder.record_shares(shares)
        recorder.run_attempt(network, bind_slices(function, shares[:, None]))

    with patch_agreement(SCRIPT):
        return RankTest(run_scenario, (LEADER,)).measure_leak(field), errors


def check_leak_is_prevented(leak, errors, suspect_position=FAULTY_POSITION):
    assert leak == 0
    assert {(position, suspect) for position, _, suspect in errors} >= {(FAULTY_POSITION, suspect_position)}
    assert {suspect for *_, suspect in errors} == {suspect_position}


def check_leak_and_report(leak, errors):
    """The syndromes depend on the data, so the leader's report must not: it is the same for all variants."""
    assert leak > 0
    ((position, message, suspect_position),) = errors
    assert (position, suspect_position) == (LEADER, FAULTY_POSITION) and "inconsistent" in message


def disable_digests(monkeypatch):
    matmul = Field.matmul
    monkeypatch.setattr(Field, "matmul", lambda *arguments, digests=None, **options: matmul(*arguments, **options))
    monkeypatch.setattr(Field, "compute_digests", lambda _, rows: [0] * len(rows))
    for field in FIELDS:
        monkeypatch.setattr(type(field), "add_digests", lambda *_: 0)


def disable_checksums(monkeypatch):
    monkeypatch.setattr(execution.xxhash, "xxh3_64_intdigest", lambda _: 0)


def is_first_dealing(message):
    header = message.frame_header
    return header and header.step == 0 and header.flags & (SHARES | SEEDS) and message.receiver == FAULTY_POSITION


@pytest.mark.parametrize("byte_count", [8, 2**10], ids=["first_word", "whole_frame"])
def test_corrupted_dealing_leaks_only_without_its_digest(monkeypatch, byte_count):
    def corrupt_dealing(message):
        corrupted = message.payload[byte_count:].rjust(len(message.payload), b"\0")
        return corrupted if is_first_dealing(message) else message.payload

    check_leak_is_prevented(*measure_fault_leak(corrupt_dealing), suspect_position=LEADER)
    disable_digests(monkeypatch)
    check_leak_and_report(*measure_fault_leak(corrupt_dealing))


def test_lost_dealing_leaks_only_if_the_follower_assumes_a_seed(monkeypatch):
    """The follower receives only the request of the next step."""

    def lose_dealing(replacement, follower, step, flags, payload):
        is_lost = CURRENT_POSITION.get() == FAULTY_POSITION and step == 0 and flags & (SHARES | SEEDS)
        record_frame(follower, *(replacement if is_lost else (step, flags, payload)))

    record_frame = Follower.record_frame
    monkeypatch.setattr(Follower, "record_frame", lambda *arguments: lose_dealing((1, REQUEST, b""), *arguments))
    assert measure_fault_leak() == (0, set())
    seeds = 0, SEEDS | REQUEST, bytes(SEED_BYTES + DIGEST_BYTES)
    monkeypatch.setattr(Follower, "record_frame", lambda *arguments: lose_dealing(seeds, *arguments))
    disable_digests(monkeypatch)
    check_leak_and_report(*measure_fault_leak())


def test_wrong_share_of_a_mapped_pad_leaks_only_without_the_check_of_its_epoch(monkeypatch):
    def build_wrong_table(table, layout, slot_map, dealers, readers):
        if CURRENT_POSITION.get() == FAULTY_POSITION:
            part, readers = layout.list_parts(slot_map)[1], list(map(dict, readers))
            readers[1][dealers[0]] = ShareReader(part, PRIME_FIELD.add(readers[1][dealers[0]].read(), 1).data, False)
        initialize(table, layout, slot_map, dealers, readers)

    initialize = PadTable.__init__
    monkeypatch.setattr(PadTable, "__init__", build_wrong_table)
    check_leak_is_prevented(*measure_fault_leak())
    monkeypatch.setattr(Codeword, "verify_own_share", lambda *_: None)
    check_leak_and_report(*measure_fault_leak())


def corrupt_pad_table(monkeypatch, get_array):
    """Add one to each element of an array of the faulty worker's table, after the table's digests were computed."""

    def build_and_corrupt_table(table, *arguments):
        initialize(table, *arguments)
        if CURRENT_POSITION.get() == FAULTY_POSITION:
            get_array(table)[...] = PRIME_FIELD.add(get_array(table), 1)

    initialize = PadTable.__init__
    monkeypatch.setattr(PadTable, "__init__", build_and_corrupt_table)


def test_mapped_pad_that_changes_after_the_check_leaks_only_without_its_digest(monkeypatch):
    corrupt_pad_table(monkeypatch, lambda table: table._mapped_pads[0].table)
    check_leak_is_prevented(*measure_fault_leak())
    disable_digests(monkeypatch)
    check_leak_and_report(*measure_fault_leak())


def test_share_that_changes_before_it_has_a_checksum_leaks_only_without_its_digest(monkeypatch):
    def read_and_corrupt_dealings(follower, step):
        (shares,) = read_dealings(follower, step)
        shares[...] = PRIME_FIELD.add(shares, int(CURRENT_POSITION.get() == FAULTY_POSITION))
        return [shares]

    read_dealings = Follower._read_dealings
    monkeypatch.setattr(Follower, "_read_dealings", read_and_corrupt_dealings)
    check_leak_is_prevented(*measure_fault_leak())
    disable_digests(monkeypatch)
    check_leak_and_report(*measure_fault_leak())


def test_changed_weight_of_the_pad_code_leaks_only_without_its_checksum(monkeypatch):
    """A weight is a factor too. Its error puts a share of the anchor's pad into the syndromes."""
    corrupt_pad_table(monkeypatch, lambda table: table._pads._weights)
    check_leak_is_prevented(*measure_fault_leak())
    disable_checksums(monkeypatch)
    check_leak_and_report(*measure_fault_leak())


def test_factor_that_changes_before_a_run_loads_it_leaks_only_without_its_checksum(monkeypatch):
    def add_wrong_input(run, sharing, shares, *arguments):
        is_faulty = CURRENT_POSITION.get() == FAULTY_POSITION
        add_input(run, sharing, PRIME_FIELD.add(shares, int(is_faulty)), *arguments)

    add_input = execution.Execution.add_input
    monkeypatch.setattr(execution.Execution, "add_input", add_wrong_input)
    measure_leak = partial(measure_fault_leak, function=lambda values: reshare(values[:2] * values[2:]))
    check_leak_is_prevented(*measure_leak())
    disable_checksums(monkeypatch)
    check_leak_and_report(*measure_leak())


@pytest.mark.parametrize("function", [multiply_reshared_values, multiply_opened_values])
def test_share_that_waits_for_a_later_hop_leaks_only_without_its_checksum(monkeypatch, function):
    """The first operation has two hops. The result of its first changes while the follower waits for the second."""

    def corrupt_first_result(follower, step):
        results = [np.array(each) for each in read_dealings(follower, step)]
        first_result = vars(follower).setdefault("first_result", results[0])
        if CURRENT_POSITION.get() == FAULTY_POSITION and step == 1:
            first_result[...] = PRIME_FIELD.add(first_result, 1)
        return results

    read_dealings = Follower._read_dealings
    monkeypatch.setattr(Follower, "_read_dealings", corrupt_first_result)
    monkeypatch.setattr(primitives, "MAXIMUM_HOP_BYTES", 1)
    check_leak_is_prevented(*measure_fault_leak(function=function))
    disable_checksums(monkeypatch)
    check_leak_and_report(*measure_fault_leak(function=function))


@pytest.mark.parametrize("function", [multiply_reshared_values, multiply_opened_values])
def test_joined_copy_of_several_hops_leaks_only_without_its_checksum(monkeypatch, function):
    def corrupt_joined_shares(*arguments):
        dealt = yield from exchange_ranges(*arguments)
        if CURRENT_POSITION.get() == FAULTY_POSITION:
            dealt.shares[0][...] = PRIME_FIELD.add(dealt.shares[0], 1)
        return dealt

    exchange_ranges = primitives._exchange_ranges
    monkeypatch.setattr(primitives, "_exchange_ranges", corrupt_joined_shares)
    monkeypatch.setattr(primitives, "MAXIMUM_HOP_BYTES", 1)
    check_leak_is_prevented(*measure_fault_leak(function=function))
    disable_checksums(monkeypatch)
    check_leak_and_report(*measure_fault_leak(function=function))


@pytest.mark.parametrize(("hop_bytes", "disable_check"), [(2**25, disable_digests), (1, disable_checksums)])
def test_product_that_gates_read_in_place_leaks_only_without_its_check(monkeypatch, hop_bytes, disable_check):
    builder = CircuitBuilder(4)
    factors = map(builder.add_and, builder.inputs[:2], builder.inputs[2:])
    output = builder.add_and(*factors)

    def run_layer_after_a_fault(wires, reshared=NO_ROWS, **options):
        reshared ^= CURRENT_POSITION.get() == FAULTY_POSITION and wires._layer_index == 1
        return run_layer(wires, reshared, **options)

    def measure_leak():
        circuit = compile_circuit(builder, [output])
        return measure_fault_leak(function=lambda bits: evaluate_circuit(circuit, bits[:, None]), field=BINARY_FIELD)

    run_layer = Wires.run_layer
    monkeypatch.setattr(Wires, "run_layer", run_layer_after_a_fault)
    monkeypatch.setattr(primitives, "MAXIMUM_HOP_BYTES", hop_bytes)
    check_leak_is_prevented(*measure_leak())
    disable_check(monkeypatch)
    check_leak_and_report(*measure_leak())


def test_follower_never_replies_to_a_step_whose_products_it_skipped(monkeypatch):
    """It receives the dealings of steps 0 and 2 together, with a request for step 1, whose dealing is lost."""
    builder = CircuitBuilder(5)
    circuit = compile_circuit(builder, [reduce(builder.add_and, builder.inputs)])

    def reorder_frames(follower, step, flags, payload):
        if CURRENT_POSITION.get() != FAULTY_POSITION or (step, flags) == (0, REQUEST):
            record_frame(follower, step, flags, payload)
        elif step == 0:
            follower.first_frame = step, flags | REQUEST, payload
        elif step == 2 and flags != REQUEST:
            record_frame(follower, *follower.first_frame)
            record_frame(follower, step, flags & ~REQUEST, payload)

    def list_replied_steps():
        def stop_follower(decision):
            network.stopped_positions.update([FAULTY_POSITION] * isinstance(decision, RunSelection))

        network = Network(GROUP)
        network.on_decision = stop_follower
        with patch_agreement(SCRIPT):
            network.run(bind_slices(partial(evaluate_circuit, circuit), np.zeros((GROUP.size, 1, 5, 1), np.uint8)))
        return [each.frame_header.step for each in filter(is_reply, network.messages) if each.sender == FAULTY_POSITION]

    record_frame = Follower.record_frame
    monkeypatch.setattr(Follower, "record_frame", reorder_frames)
    assert list_replied_steps() == [0]
    with plant_bug(Follower._can_reply, {" and self._dealt_count <= self.step": ""}):
        assert list_replied_steps() == [0, 1]


def test_wrong_share_of_a_mask_coordinate_leaks_only_without_its_check(monkeypatch):
    """The secrets are the bits of the label masks."""

    def iterate_wrong_coordinates(mask_coordinates):
        for index, (source, target) in enumerate(iterate_coordinates(mask_coordinates)):
            yield source, PRIME_FIELD.add(target, int((CURRENT_POSITION.get(), index) == (FAULTY_POSITION, 0)))

    def measure_leak():
        def run_scenario(recorder, _variant):
            zeros = np.zeros((GROUP.size, 1, 1), np.uint64)
            build_program = bind_slices(lambda values: compute_label_masks(values.program, 1).prime, zeros)
            recorder.run_attempt(create_faulty_network(errors), build_program)

        errors = set()
        with patch_agreement(SCRIPT):
            return RankTest(run_scenario, (LEADER,)).measure_target_field_leak(PRIME_FIELD), errors

    iterate_coordinates = coordinates.MaskCoordinates._iterate_coordinates
    monkeypatch.setattr(coordinates.MaskCoordinates, "_iterate_coordinates", iterate_wrong_coordinates)
    check_leak_is_prevented(*measure_leak())
    monkeypatch.setattr(coordinates, "verify_shares", lambda arrays: None)
    check_leak_and_report(*measure_leak())


@pytest.mark.parametrize("field", FIELDS, ids=["label_mask", "value_mask"])
def test_wrong_share_of_a_stored_mask_leaks_only_without_its_check(monkeypatch, field):
    """The secret is the part of the object in `field`. The slice multiplies its first two polynomials."""
    mask_format = MaskFormat(1, 1, label_unit_count=1)
    offset = 0 if field is BINARY_FIELD else mask_format.count_binary_bytes(GROUP) + mask_format.label_unit_count

    def multiply_masks(values):
        value_masks, label_masks = storage.load_stored_masks(values.program, mask_format, ["mask"], 1, True)
        factors = value_masks.bits[0] if field is BINARY_FIELD else label_masks.prime
        return reshare_product(factors[:1] * factors[1:2])

    def measure_leak():
        def run_scenario(recorder, variant):
            shares = create_inputs(field, GROUP, (LEADER,), GROUP.degree, 2, variant)
            shares[FAULTY_POSITION, 0] = field.add(shares[FAULTY_POSITION, 0], 1)
            network, padding = create_faulty_network(errors), bytes(mask_format.count_maximum_bytes(GROUP))
            network.objects["mask"] = dict(enumerate(bytes(offset) + share.tobytes() + padding for share in shares))
            recorder.run_attempt(network, bind_slices(multiply_masks, shares[:, None]))

        errors = set()
        with patch_agreement(SCRIPT):
            return RankTest(run_scenario, (LEADER,)).measure_field_leak(field), errors

    check_leak_is_prevented(*measure_leak())
    monkeypatch.setattr(storage, "verify_shares", lambda arrays: None)
    check_leak_and_report(*measure_leak())
