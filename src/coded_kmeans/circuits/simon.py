"""The block cipher Simon64/128 (Beaulieu et al., IACR ePrint 2013/404). Its 44 rounds have 32 ANDs each."""

import functools

from coded_kmeans.circuits.builder import ONE, ZERO, CircuitBuilder, Word
from coded_kmeans.circuits.schedule import Circuit, compile_circuit

WORD_BITS, KEY_WORD_COUNT = 32, 4
KEY_SCHEDULE_CONSTANTS = tuple(0xFFFFFFFC | int(bit) for bit in "1101101110101100011001011110000001001000")
"""`c ^ z_3[i]` for each round key after the first four."""


def _rotate_left(word: Word, count: int) -> Word:
    return [*word[-count:], *word[:-count]]


@functools.cache
def build_simon_circuit() -> Circuit:
    """Map the words (x, y, k_0, k_1, k_2, k_3) of a plaintext and a key to the words (x, y) of the ciphertext."""
    builder = CircuitBuilder((2 + KEY_WORD_COUNT) * WORD_BITS)

    def xor_words(*words: Word) -> Word:
        return [functools.reduce(builder.add_xor, bits) for bits in zip(*words, strict=True)]

    left, right, *keys = builder.split_inputs(WORD_BITS)
    for constant in KEY_SCHEDULE_CONSTANTS:
        mixed = xor_words(_rotate_left(keys[-1], -3), keys[-3])
        constant_word = [ONE if constant >> bit & 1 else ZERO for bit in range(WORD_BITS)]
        keys.append(xor_words(keys[-4], mixed, _rotate_left(mixed, -1), constant_word))
    for key in keys:
        product = list(map(builder.add_and, _rotate_left(left, 1), _rotate_left(left, 8)))
        left, right = xor_words(right, product, _rotate_left(left, 2), key), left
    return compile_circuit(builder, [*left, *right])
