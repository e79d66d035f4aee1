"""The conversion to binary for slices without stored masks (journal/direct-conversion.md).

The group exchanges the coordinates of the values themselves, with one tile per slice, and each slice runs its own
adders. Compared with a mask that is computed just in time, that saves the opening to the leader and the subtraction.
"""

from coded_kmeans.circuits.library import build_conversion_circuit
from coded_kmeans.coding.group import LANE_COUNT
from coded_kmeans.mpc.conversion.coordinates import Tiles, exchange_tile_coordinates
from coded_kmeans.mpc.conversion.shallow_adders import add_coordinates
from coded_kmeans.mpc.conversion.to_binary import create_scaling_direction
from coded_kmeans.mpc.masks.slicing import Slicing
from coded_kmeans.mpc.runtime.program import Sharing
from coded_kmeans.mpc.slices.primitives import evaluate_circuit
from coded_kmeans.mpc.slices.program import SliceProgram


def convert_in_slices(program: SliceProgram, values: Sharing, slicing: Slicing, is_shallow: bool = False) -> Sharing:
    """Return a slice's degree-D bits[bit, row, item], lowest first, of its items of values[row, item * lane].

    `values` belong to the batch. Otherwise this is as `convert_to_binary`. A tile has the format of the slice's mask.
    `is_shallow` selects the adders of `add_coordinates`.
    """
    bit_count, width = slicing.mask_format.bit_count, slicing.mask_format.coordinate_unit_count
    code = slicing.mask_format.get_code(program.group)
    tiles = Tiles(program.slice_count, slicing.item_count * LANE_COUNT, width, LANE_COUNT, program.copy_count)
    program.batch.stage, program.stage = "open to binary", "adders"
    words = exchange_tile_coordinates(values, code, create_scaling_direction(program.group, code, bit_count), tiles)
    if is_shallow:
        bits = add_coordinates(code, program.load_rows(words).reshape(code.length, -1, width), 0, evaluate_circuit)
    else:
        circuit = build_conversion_circuit(code, bit_count).order_outputs_by_bit(bit_count)
        bits = evaluate_circuit(circuit, program.load_rows(words).reshape(-1, width)).reshape(bit_count, -1)
    return bits[:, : len(values) * slicing.item_count].reshape(bit_count, len(values), -1)
