"""Preparation and use of masks on the in-memory network."""

import functools

import numpy as np

from coded_kmeans.api.tasks import PrepareTask
from coded_kmeans.coding.group import LANE_COUNT
from coded_kmeans.mpc.masks.consumption import MaskedConversions
from coded_kmeans.planning.programs import build_program
from tests.support.protocol import Input, Network, bind_function


def bind_preparation(mask_format, mask_count):
    return functools.partial(build_program, task=PrepareTask(mask_format, mask_count))


def create_corrupting_network(group, index):
    """Return a network that flips a bit in the first byte of the message with `index`."""
    network = Network(group)

    def corrupt_message(message):
        return bytes([message.payload[0] ^ (len(network.messages) == index + 1)]) + message.payload[1:]

    network.intercept_message = corrupt_message
    return network


def collect_objects(outputs):
    """Return objects[name][position] of outputs[position][name]."""
    names = next(iter(outputs.values()))
    return {name: {position: shares[name].tobytes() for position, shares in outputs.items()} for name in names}


def bind_conversion(group, shares, mask_format, names):
    """`shares` are shares[worker, unit, lane] of the product degree."""

    def convert(values):
        return MaskedConversions(mask_format, list(names)).convert_to_binary(values, mask_format.bit_count)

    return bind_function(convert, Input(shares, group.product_degree))


def bind_label_conversion(group, shares, mask_format, names):
    """`shares` are embedded shares[worker, unit] of degree D. The masks of the scores hide zeros."""

    def convert(values, bits):
        conversions = MaskedConversions(mask_format, list(names))
        conversions.convert_to_binary(values, mask_format.bit_count)
        return conversions.convert_to_prime(bits)

    zeros = np.zeros((group.size, len(names) * mask_format.count_units(group), LANE_COUNT), np.uint64)
    return bind_function(convert, zeros, shares)
