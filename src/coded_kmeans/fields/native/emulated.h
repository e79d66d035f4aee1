/* Primitives and F_p products for instruction sets without masked memory access, GFNI and IFMA. */
#pragma once

#include "matmul.h"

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

INLINE vector multiply_binary(vector left, vector right) {
    vector product = {0};
    UNROLL for (int bit = 0; bit < 8; bit++)
        product = double_binary(product) ^ (left & (vector)((signed_byte_vector)(right << bit) < 0));
    return product;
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

/* F_p: with x split into three 21-bit limbs, c * x = sum of (c * 2**(21 * i) mod p) * x_i. Each shifted coefficient is
 * split at bit 31, so all six products are below 2**52 and a word holds the sum of 4,096 of them. */
enum { LIMB_COUNT = 3, LIMB_BITS = 21, SPLIT_BIT = 31, PRIME_TILE_ROWS = 2, PRIME_TILE_VECTORS = 2 };
_Static_assert(LIMB_COUNT * BLOCK_INPUTS <= 4096, "BLOCK_INPUTS overflows the F_p accumulators");

#define GET_LIMB(value, limb) (((value) >> (LIMB_BITS * (limb))) & ((1 << LIMB_BITS) - 1))
#define GET_LOW_PART(value) ((value) & ((UINT64_C(1) << SPLIT_BIT) - 1))

INLINE vector broadcast_half(uint32_t half) {
    typedef uint32_t half_vector __attribute__((vector_size(VECTOR_SIZE)));
    return (vector)((half_vector){0} + half);
}

INLINE vector combine_parts(vector low, vector high) { return SHIFT_PRIME(low, 0) + SHIFT_PRIME(high, SPLIT_BIT); }

INLINE void prepare_prime(void *restrict prepared, const uint8_t *restrict coefficients, size_t count) {
    uint32_t(*parts)[LIMB_COUNT][2] = prepared;
    for (size_t index = 0; index < count; index++)
        UNROLL for (int limb = 0; limb < LIMB_COUNT; limb++) {
            uint64_t shifted = SHIFT_PRIME(load_word(coefficients + 8 * index), LIMB_BITS * limb);
            parts[index][limb][0] = GET_LOW_PART(shifted);
            parts[index][limb][1] = shifted >> SPLIT_BIT;
        }
}

INLINE void pack_prime(vector *packed, size_t stride, vector value) {
    UNROLL for (int limb = 0; limb < LIMB_COUNT; limb++) packed[limb * stride] = GET_LIMB(value, limb);
}

INLINE void multiply_prime_tile(tile result, const void *prepared, const vector *panel, size_t depth, size_t vectors) {
    const uint32_t(*parts)[LIMB_COUNT * depth][2] = prepared;
    vector sums[PRIME_TILE_ROWS][PRIME_TILE_VECTORS][2] = {0};
    for (size_t term = 0; term < LIMB_COUNT * depth; term++, panel += vectors)
        UNROLL for (size_t row = 0; row < PRIME_TILE_ROWS; row++)
            UNROLL for (size_t part = 0; part < 2; part++)
                UNROLL for (size_t column = 0; column < vectors; column++)
                    sums[row][column][part] += multiply_low_halves(broadcast_half(parts[row][term][part]), panel[column]);
    UNROLL for (size_t row = 0; row < PRIME_TILE_ROWS; row++)
        UNROLL for (size_t column = 0; column < vectors; column++)
            result[row][column] = reduce_prime(combine_parts(sums[row][column][0], sums[row][column][1]));
}

KERNEL bool matmul_prime(const struct matmul_task *task) {
    return multiply_blocks(task, (struct tiling){
        .element_size = 8, .rows = PRIME_TILE_ROWS, .vectors = PRIME_TILE_VECTORS, .depth_multiple = 1,
        .prepared_size = 8 * LIMB_COUNT, .packed_vectors = LIMB_COUNT,
        .prepare = prepare_prime, .pack = pack_prime, .multiply = multiply_prime_tile, .add = add_prime});
}

enum { INNER_LEFT_ROWS = 4, INNER_RIGHT_ROWS = 1 };

INLINE void multiply_inner_tile(tile result, const uint8_t **left, const uint8_t **right, size_t size) {
    vector sums[INNER_LEFT_ROWS][2] = {0};
    for (size_t offset = 0; offset < size; offset += VECTOR_SIZE) {
        vector value = load_vector(right[0] + offset, size - offset);
        UNROLL for (int limb = 0; limb < LIMB_COUNT; limb++) {
            vector shifted = SHIFT_PRIME(value, LIMB_BITS * limb);
            UNROLL for (size_t row = 0; row < INNER_LEFT_ROWS; row++) {
                vector factor = GET_LIMB(load_vector(left[row] + offset, size - offset), limb);
                sums[row][0] += multiply_low_halves(factor, GET_LOW_PART(shifted));
                sums[row][1] += multiply_low_halves(factor, shifted >> SPLIT_BIT);
            }
        }
    }
    UNROLL for (size_t row = 0; row < INNER_LEFT_ROWS; row++) result[row][0] = combine_parts(sums[row][0], sums[row][1]);
}
