"""Discrete Laplace noise on shares, as a function of a secret key (docs/protocol.md, "Cluster statistics").

A draw is the difference of two geometric values. The bits of a geometric value are independent (Dwork et al.,
EUROCRYPT 2006), so each is one comparison of a block of Simon64/128 with a public threshold.

The key is the sum of one random contribution per segment of the job. So every attempt, and the second computation of a
group without surplus answers, gets the same noise, and no record has to select one draw (journal/outcomes.md).
"""

import decimal
import functools
import itertools

import numpy as np

from coded_kmeans.circuits.arithmetic import compare_words
from coded_kmeans.circuits.builder import CircuitBuilder
from coded_kmeans.circuits.schedule import Circuit, compile_circuit
from coded_kmeans.circuits.simon import WORD_BITS, build_simon_circuit
from coded_kmeans.coding.rmfe import ONES
from coded_kmeans.fields.binary import BINARY_FIELD
from coded_kmeans.fields.field import Array
from coded_kmeans.lloyd.parameters import JobParameters
from coded_kmeans.mpc.primitives.sources import generate_constants
from coded_kmeans.mpc.runtime.program import Sharing, rearrange
from coded_kmeans.mpc.slices.primitives import evaluate_circuit, get_slice_program

BLOCK_BITS = 2 * WORD_BITS
DECIMAL_PRECISION = 50


def list_bit_thresholds(parameters: JobParameters) -> list[int]:
    """Return `floor(2**64 * probability)` for each bit of a geometric value, lowest first, while that is positive.

    One row changes `1 + outcome_count` counts by at most 1 each, so each count gets that part of `statistics_epsilon`.
    `decimal` rounds `exp` correctly, so all workers get the same thresholds on any platform.
    """
    with decimal.localcontext(decimal.Context(DECIMAL_PRECISION)):
        epsilon = decimal.Decimal(parameters.statistics_epsilon) / (1 + parameters.outcome_count)
        thresholds = (int(2**BLOCK_BITS / (1 + (epsilon * 2**bit).exp())) for bit in itertools.count())
        return list(itertools.takewhile(bool, thresholds))


@functools.cache
def build_threshold_circuit() -> Circuit:
    """Return whether the first of two blocks exceeds the second."""
    builder = CircuitBuilder(2 * BLOCK_BITS)
    return compile_circuit(builder, [compare_words(builder, *builder.split_inputs(BLOCK_BITS))])


def _embed_constants(parameters: JobParameters, unit_count: int) -> Array:
    """Return bits[counter word + threshold, geometric bit * sign * unit], in all lanes."""
    thresholds = list_bit_thresholds(parameters)
    words = [2 * bit + sign | each << WORD_BITS for bit, each in enumerate(thresholds) for sign in range(2)]
    bits = np.array([[word >> index & 1 for word in words] for index in range(WORD_BITS + BLOCK_BITS)], np.uint8)
    return np.repeat(bits * ONES, unit_count, axis=1)


def draw_geometric_values(identifiers: Sharing, key: Sharing, parameters: JobParameters) -> Sharing:
    """Return a slice's bits[sign, bit, unit] of two geometric values for each of the words identifiers[bit, unit].

    key[word * bit, unit] has the cipher's key. Each count needs its own identifier (leak).
    """
    program, unit_count = get_slice_program(key), key.shape[1]
    embed_constants = functools.partial(_embed_constants, parameters, unit_count)
    constants = program.load_whole(generate_constants(program.batch, BINARY_FIELD, embed_constants))
    repeat_units = functools.partial(np.tile, reps=constants.shape[1] // unit_count)
    plaintexts = rearrange(repeat_units, identifiers), constants[:WORD_BITS]
    blocks = evaluate_circuit(build_simon_circuit(), *plaintexts, rearrange(repeat_units, key))
    bits = evaluate_circuit(build_threshold_circuit(), constants[WORD_BITS:], blocks)
    return bits.reshape(-1, 2, unit_count).swap_axes(0, 1)
