"""Preparation and use of masks on the in-memory network."""

import collections
import functools

from coded_kmeans.api.tasks import PrepareTask
from coded_kmeans.circuits.arithmetic import subtract_serially
from coded_kmeans.circuits.builder import CircuitBuilder
from coded_kmeans.circuits.schedule import compile_circuit
from coded_kmeans.coding.group import LANE_COUNT, GroupParameters
from coded_kmeans.mpc.masks.format import STORED_GUARD_BITS
from coded_kmeans.mpc.masks.labels import compute_label_masks, convert_with_label_masks
from coded_kmeans.mpc.masks.storage import load_stored_masks
from coded_kmeans.mpc.masks.values import compute_value_masks, open_masked_values
from coded_kmeans.mpc.runtime.session import ProtocolError
from coded_kmeans.mpc.slices.primitives import evaluate_circuit, reshare
from coded_kmeans.mpc.slices.program import SliceProgram
from coded_kmeans.mpc.slices.runner import run_slices
from coded_kmeans.planning.programs import build_program
from tests.support.protocol import NO_FAULTS, Input, Network, bind_function


def bind_preparation(mask_format, object_count):
    return functools.partial(build_program, task=PrepareTask(mask_format, object_count))


def create_corrupting_network(group, index):
    """Return a network that flips a bit in the first byte of the message with `index`."""
    network = Network(group)

    def corrupt_message(message):
        is_target = len(network.messages) == index + 1
        return bytes([message.payload[0] ^ 1]) + message.payload[1:] if is_target else message.payload

    network.intercept_message = corrupt_message
    return network


def collect_objects(outputs):
    """Return objects[name][position] of outputs[position][name]."""
    objects = collections.defaultdict(dict)
    for position, arrays in outputs.items():
        for name, shares in arrays.items():
            objects[name][position] = shares.tobytes()
    return dict(objects)


def prepare_objects(group, mask_format, object_count, faults=NO_FAULTS):
    if mask_format.serves_one_leader and object_count > 1:
        objects = (prepare_objects(group, mask_format, 1, faults) for _ in range(object_count))
        return {f"mask-{index}": each["mask-0"] for index, each in enumerate(objects)}
    network = Network(group, faults=faults)
    network.messages = collections.deque(maxlen=0)  # Those of 150 workers take several GB.
    return collect_objects(network.run(bind_preparation(mask_format, object_count)))


def check_corrupted_preparations(mask_format, check_objects):
    """Change the first byte of one message of each hop. A message that nobody uses must leave the masks intact."""
    group = GroupParameters(6, 1, 1, 2)
    (network := Network(group)).run(bind_preparation(mask_format, 1))
    first_indexes, detected_stages = {}, set()
    for index, message in enumerate(network.messages):
        if message.payload and message.sender != message.receiver:
            first_indexes.setdefault((message.tag, message.stage), index)
    for (_, stage), index in first_indexes.items():
        try:
            outputs = create_corrupting_network(group, index).run(bind_preparation(mask_format, 1))
        except ProtocolError:
            detected_stages.add(stage)
        else:
            check_objects(Network(group), collect_objects(outputs))
    assert detected_stages == {stage for _, stage in first_indexes}


@functools.cache
def build_unmasking_circuit(word_bits):
    builder = CircuitBuilder(2 * word_bits)
    difference, _ = subtract_serially(builder, *builder.split_inputs(word_bits))
    return compile_circuit(builder, difference[STORED_GUARD_BITS:])


def convert_with_value_masks(scaled, masks):
    """Return the bits[bit, unit] of the values. In a pass, this subtraction is part of the tournament's circuit."""
    words = open_masked_values(scaled, masks)
    scaled.program.stage = "subtraction"
    return evaluate_circuit(build_unmasking_circuit(masks.format.stored_bit_count), *words)


def bind_conversion(group, shares, mask_format, names, mask_count=1):
    """`shares` are shares[worker, unit, lane] of the product degree. Each slice uses `mask_count` masks.

    Without `names`, each slice computes its mask.
    """
    slice_unit_count, bit_count = mask_count * mask_format.count_units(group), mask_format.bit_count

    def convert_values(values):
        program = SliceProgram(values.program, -(-len(values) // slice_unit_count))
        if names:
            masks, _ = load_stored_masks(program, mask_format, list(names), mask_count, needs_label_masks=False)
        else:
            masks = compute_value_masks(program, mask_format)
        own_values = program.load_columns(values.reshape(-1), -(-len(values) // program.slice_count) * LANE_COUNT)
        (bits,) = run_slices(program, [convert_with_value_masks(own_values * mask_format.scale, masks)])
        return bits.swap_axes(0, 1).reshape(bit_count, -1)[:, : len(values)]

    return bind_function(convert_values, Input(shares, group.product_degree))


def bind_label_conversion(shares, mask_format, names, mask_count=1):
    """As `bind_conversion`, for embedded shares[worker, unit] of degree D."""

    def convert_bits(bits):
        program = SliceProgram(bits.program, -(-len(bits) // (mask_count * mask_format.label_unit_count)))
        if names:
            _, masks = load_stored_masks(program, mask_format, list(names), mask_count, needs_label_masks=True)
        else:
            masks = compute_label_masks(program, mask_format.label_unit_count)
        own_bits = program.load_columns(bits, -(-len(bits) // program.slice_count))
        (converted,) = run_slices(program, [reshare(convert_with_label_masks(own_bits, masks))])
        return converted.reshape(-1)[: len(bits) * LANE_COUNT]

    return bind_function(convert_bits, shares)
