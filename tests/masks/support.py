"""Preparation and use of masks on the in-memory network."""

import functools

from coded_kmeans.api.tasks import PrepareTask
from coded_kmeans.mpc.masks.consumption import convert_with_masks
from coded_kmeans.planning.programs import build_program
from tests.support.protocol import Input, bind_function


def bind_preparation(mask_format, mask_count):
    return functools.partial(build_program, task=PrepareTask(mask_format, mask_count))


def collect_objects(outputs):
    """Return objects[name][position] of outputs[position][name]."""
    names = next(iter(outputs.values()))
    return {name: {position: shares[name].tobytes() for position, shares in outputs.items()} for name in names}


def bind_conversion(group, shares, mask_format, names):
    """`shares` are shares[worker, unit, lane] of the product degree."""
    convert = functools.partial(
        convert_with_masks, bit_count=mask_format.bit_count, mask_format=mask_format, names=list(names)
    )
    return bind_function(convert, Input(shares, group.product_degree))
