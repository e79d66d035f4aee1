"""Measure the field kernels on one core: python benchmarks/kernels.py [--instruction-set NAME] [--filter TEXT].

Times include the Python call and the allocation of the result. Each line gives the fastest and the median repetition.
"""

import argparse
import statistics
import time
import timeit
from collections.abc import Callable, Iterator
from functools import partial

import numpy as np

from coded_kmeans.fields import _kernels
from coded_kmeans.fields.binary import BINARY_FIELD, MULTIPLY_GATE, XOR_GATE
from coded_kmeans.fields.field import LINE_BYTES
from coded_kmeans.fields.prime import PRIME_FIELD, pack_lanes
from coded_kmeans.fields.random import RandomStream

MATRIX_SHAPES = [(150, 135), (53, 135), (150, 68), (120, 135), (64, 128), (64, 33), (24, 21), (3, 3)]
ROW_SIZES = [8, 1000, 16_384, 204_800]
REPETITION_SECONDS = 0.01
REPETITION_COUNT = 7

Case = tuple[str, int, Callable[[], object]]  # Name, operation count, function.


def generate_matmul_cases(stream: RandomStream) -> Iterator[Case]:
    """One operation is one multiply-add."""
    for field in (BINARY_FIELD, PRIME_FIELD):
        for output_count, input_count in MATRIX_SHAPES:
            matrix = field.sample(stream, output_count, input_count)
            for row_size in ROW_SIZES:
                width = row_size // field.dtype.itemsize
                rows = [field.sample(stream, width).tobytes() for _ in range(input_count)]
                name = f"{field.name} matmul {output_count}x{input_count}, {row_size} B"
                multiply = partial(field.matmul, matrix, rows)
                yield name, matrix.size * width, multiply
                if field is BINARY_FIELD and (output_count, input_count) == MATRIX_SHAPES[0]:
                    yield f"{name}, bit_transposed", matrix.size * width, partial(multiply, bit_transposed=True)
    left, right = PRIME_FIELD.sample(stream, 64, 50_000), PRIME_FIELD.sample(stream, 33, 50_000)
    yield "multiply_transposed 64x33x50000", 64 * right.size, partial(PRIME_FIELD.multiply_transposed, left, right)


def generate_array_cases(stream: RandomStream) -> Iterator[Case]:
    """One operation is one element of the largest array."""
    for field in (BINARY_FIELD, PRIME_FIELD):
        small, large = field.sample(stream, 150, 15), field.sample(stream, 256, 256)
        yield f"{field.name} multiply 15", 15, partial(field.multiply, small[0], small[1])
        yield f"{field.name} multiply 150x15 by row", small.size, partial(field.multiply, small, small[0])
        yield f"{field.name} product 150x15", small.size, partial(field.product, small, 1)
        yield f"{field.name} add 256x256", large.size, partial(field.add, large, large)
        yield f"{field.name} multiply 256x256", large.size, partial(field.multiply, large, large)
        yield f"{field.name} sum 256x256", large.size, partial(field.sum, large, 0)
        yield f"{field.name} invert 256x256", large.size, partial(field.invert, large)
        yield f"{field.name} sample 2**20", 2**20, partial(field.sample, stream, 2**20)
        pads = field.sample(stream, 100, 135, LINE_BYTES // field.dtype.itemsize)
        for count in (1, 16):
            combine = partial(field.combine_lines, pads, field.sample(stream, count, 135), bytes(count), 15)
            yield f"{field.name} combine_lines 100x9x15, {count} outputs", count * pads.size, combine
        yield f"{field.name} compute_digests 256x256", large.size, partial(field.compute_digests, (large,))
    values, table = stream.read(2**20), BINARY_FIELD.multiply(np.arange(256), 7)
    yield "transpose_bits 2**20", values.size, partial(BINARY_FIELD.transpose_bits, values)
    yield "apply_linear_map 2**20", values.size, partial(BINARY_FIELD.apply_linear_map, table, values)
    lanes = PRIME_FIELD.sample(stream, 64, 1000, 4)
    yield "pack_lanes 64x1000x4, 40 bits", lanes.size, partial(pack_lanes, lanes, 0, 40)


def generate_gate_cases(stream: RandomStream) -> Iterator[Case]:
    """One operation is one gate on one column. Operands are uniformly random rows, the worst case for the cache."""
    row_count, gate_count = 8000, 3000
    gates = (stream.read(16 * gate_count).view(np.uint32) % row_count).astype(np.int32).reshape(gate_count, 4)
    gates[:, 0] = np.where(gates[:, 0] % 4, XOR_GATE, MULTIPLY_GATE)
    for width in (1, 100, 1000, 10_000, 100_000):
        wires = BINARY_FIELD.sample(stream, row_count, width)
        yield f"run_gates width {width}", gate_count * width, partial(BINARY_FIELD.run_gates, wires, gates)


def measure_seconds(function: Callable[[], object]) -> list[float]:
    """Return the CPU seconds per call of each repetition."""
    timer = timeit.Timer(function, timer=time.thread_time)
    call_count = max(1, int(REPETITION_SECONDS / min(timer.repeat(2, 1))))
    return [seconds / call_count for seconds in timer.repeat(REPETITION_COUNT, call_count)]


def main() -> None:
    supported = _kernels.list_instruction_sets()
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--instruction-set", choices=supported, default=supported[0])
    parser.add_argument("--filter", default="", help="run only the cases whose name contains this text")
    arguments = parser.parse_args()
    _kernels.select_instruction_set(arguments.instruction_set)
    print(f"{arguments.instruction_set:50}{'best us':>12}{'median us':>12}{'best G/s':>12}")
    for generate_cases in (generate_matmul_cases, generate_array_cases, generate_gate_cases):
        for name, operation_count, function in generate_cases(RandomStream()):
            if arguments.filter in name:
                seconds = measure_seconds(function)
                best, median = min(seconds), statistics.median(seconds)
                print(f"{name:50}{best * 1e6:12.1f}{median * 1e6:12.1f}{operation_count / best / 1e9:12.2f}")


if __name__ == "__main__":
    main()
