/* Primitives for instruction sets without masked memory access and GFNI. */
#pragma once

#include "vector.h"

INLINE vector load_partial(const uint8_t *source, size_t size) {
    vector value = {0};
    memcpy(&value, source, size);
    return value;
}

INLINE void store_partial(uint8_t *destination, vector value, size_t size) { memcpy(destination, &value, size); }

/* Multiplies each byte by x modulo x**8 + x**4 + x**3 + x + 1. */
INLINE vector double_binary(vector value) {
    byte_vector bytes = (byte_vector)value, overflow = (byte_vector)((signed_byte_vector)value < 0);
    return (vector)((bytes + bytes) ^ (overflow & 0x1B));
}

/* Exchanges the bits selected by `mask` with those `distance` positions higher. */
INLINE vector swap_bits(vector value, uint64_t mask, int distance) {
    vector difference = (value ^ (value >> distance)) & mask;
    return value ^ difference ^ (difference << distance);
}

INLINE vector transpose_words(vector value) {
    value = swap_bits(value, 0x000000000F0F0F0F, 36);
    value = swap_bits(value, 0x0000333300003333, 18);
    return swap_bits(value, 0x0055005500550055, 9);
}
