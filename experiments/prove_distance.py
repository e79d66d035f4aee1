"""Prove that `coding/rotation_code.py` has distance 16. Needs a C compiler and about 10 core-minutes.

    python -m experiments.prove_distance [--processes 4]

The code's entries lie in F_p[R] / (R**256 + 1), a product of 128 fields F_(p**2), one per conjugate pair of odd
frequencies. A shift code has distance 8 if every 7 x 7 minor of its parity checks is nonzero in each of them. A word
of the whole code is `(u, u + (v, v))` for words `u` and `v` of the two shift codes, so it has at least 16 nonzero
coordinates. The printed digest identifies what was proved; tests/experiments/test_distance_proof.py records it.
"""

import argparse
import functools
import hashlib
import math
import subprocess
import tempfile
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeAlias

import numpy as np

from coded_kmeans.coding.group import GroupParameters
from coded_kmeans.coding.rotation_code import (
    CHECK_COUNT,
    LOWER_LENGTH,
    UPPER_LENGTH,
    RotationCode,
    apply_shift_code,
    rotate_units,
)
from coded_kmeans.fields.binary import ROTATION_PERIOD
from coded_kmeans.fields.field import Array
from coded_kmeans.fields.prime import PRIME_FIELD

PRIME = PRIME_FIELD.characteristic
CODE = RotationCode(GroupParameters(150, 15, 15))
"""Its generator does not depend on the group."""

Element: TypeAlias = tuple[int, int]
"""The real and imaginary parts of an element of F_p[i]."""


def derive_generator(apply_code: Callable[..., list[Array]], length: int) -> Array:
    """Return generator[row, column, power of R], as the production code's response to one unit of each coordinate."""
    impulses = np.kron(np.eye(length, dtype=np.int64), np.eye(1, ROTATION_PERIOD, dtype=np.int64))
    rows = apply_code(list(impulses), np.add, functools.partial(rotate_units, negate=np.negative))
    return np.reshape(rows, (-1, length, ROTATION_PERIOD))


def compute_digest() -> str:
    generator = derive_generator(CODE.apply, CODE.length)
    header = f"{PRIME} {CODE.distance} {generator.shape}"
    return hashlib.sha256(header.encode() + generator.astype("<i8").tobytes()).hexdigest()


def has_plotkin_structure(generator: Array) -> bool:
    """Return whether `generator` is `[[U, U], [0, (V, V)]]` for the shift codes U and V."""
    upper, lower = (derive_generator(apply_shift_code, length) for length in (UPPER_LENGTH, LOWER_LENGTH))
    lower = np.hstack([lower, lower])
    return np.array_equal(generator, np.vstack([np.hstack([upper, upper]), np.hstack([0 * lower, lower])]))


def multiply_elements(left: Element, right: Element) -> Element:
    return (left[0] * right[0] - left[1] * right[1]) % PRIME, (left[0] * right[1] + left[1] * right[0]) % PRIME


def compute_power(base: Element, exponent: int) -> Element:
    result = (1, 0)
    for bit in f"{exponent:b}":
        result = multiply_elements(result, result)
        result = multiply_elements(result, base) if bit == "1" else result
    return result


@functools.cache
def list_root_powers() -> list[Element]:
    """Return the powers of a primitive root of unity of order `2 * ROTATION_PERIOD`."""
    order = 2 * ROTATION_PERIOD
    if PRIME != 2**61 - 1 or (PRIME + 1) % order:
        raise ValueError(f"check_minors.c needs the prime 2**61 - 1, and conjugacy needs p = -1 modulo {order}")
    candidates = (compute_power((real, 1), (PRIME**2 - 1) // order) for real in range(1, 100))
    root = next(root for root in candidates if compute_power(root, ROTATION_PERIOD) == (PRIME - 1, 0))
    return [compute_power(root, exponent) for exponent in range(order)]


def derive_parity_checks(generator: Array, frequency: int) -> list[list[Element]]:
    """Return checks[column][check], which span the kernel of a shift code's `generator` at `R = root**frequency`."""
    powers, row_count = list_root_powers(), len(generator)
    columns = {
        row_count + index: [(int(index == check), 0) for check in range(CHECK_COUNT)] for index in range(CHECK_COUNT)
    }
    for row in reversed(range(row_count)):
        pivot, *terms = [
            (column, delay, int(generator[row, column, delay]))
            for column, delay in np.argwhere(generator[row]).tolist()
        ]
        if pivot != (row, 0, 1):
            raise ValueError(f"row {row} of generator starts with the term {pivot}, expected {(row, 0, 1)}")
        columns[row] = []
        for check in range(CHECK_COUNT):
            real = imaginary = 0
            for column, delay, coefficient in terms:
                product = multiply_elements(powers[delay * frequency % len(powers)], columns[column][check])
                real, imaginary = real - coefficient * product[0], imaginary - coefficient * product[1]
            columns[row].append((real % PRIME, imaginary % PRIME))
    return [columns[column] for column in range(generator.shape[1])]


def build_checker(output_directory: Path) -> Path:
    checker = output_directory / "check_minors"
    subprocess.run(["cc", "-O3", "-o", checker, Path(__file__).with_name("check_minors.c")], check=True)
    return checker


def check_minors(checker: Path, columns: Sequence[Sequence[Element]]) -> bool:
    """Return whether every CHECK_COUNT of the `columns` are linearly independent."""
    text = " ".join(map(str, [len(columns), *(part for column in columns for entry in column for part in entry)]))
    output = subprocess.run([checker], input=text, text=True, capture_output=True, check=True).stdout
    return int(output) == math.comb(len(columns), CHECK_COUNT)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--processes", type=int, default=4)
    process_count = parser.parse_args().processes
    if not has_plotkin_structure(derive_generator(CODE.apply, CODE.length)):
        raise SystemExit("the generator is not Plotkin's construction of the two shift codes")
    frequencies = range(1, ROTATION_PERIOD, 2)
    with tempfile.TemporaryDirectory() as directory, ThreadPoolExecutor(process_count) as executor:
        check_columns = functools.partial(check_minors, build_checker(Path(directory)))
        for length in (LOWER_LENGTH, UPPER_LENGTH):
            generator = derive_generator(apply_shift_code, length)
            results = executor.map(check_columns, [derive_parity_checks(generator, each) for each in frequencies])
            if failures := [frequency for frequency, is_mds in zip(frequencies, results, strict=True) if not is_mds]:
                raise SystemExit(f"length {length} has a zero minor at the frequencies {failures}")
            minor_count = math.comb(length, CHECK_COUNT)
            print(f"length {length}: {minor_count:,} nonzero minors at {len(frequencies)} frequencies", flush=True)
    print(f"distance {2 * (CHECK_COUNT + 1)} proved for digest {compute_digest()}")


if __name__ == "__main__":
    main()
