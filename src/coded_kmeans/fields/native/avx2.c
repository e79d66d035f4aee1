/* Kernels for AVX2. An F_2-linear byte map, such as a product with a constant, is two 16-entry table lookups. */
#ifdef __x86_64__
#include <immintrin.h>

#define VECTOR_SIZE 32
#define TARGET __attribute__((target("avx2")))
#include "emulated.h"
#include "matmul.h"

#define LOW_NIBBLES 0x0F0F0F0F0F0F0F0F

static bool is_supported(void) { return __builtin_cpu_supports("avx2"); }

INLINE void stream_vector(uint8_t *destination, vector value) { _mm256_stream_si256((void *)destination, (__m256i)value); }

INLINE vector multiply_low_halves(vector left, vector right) {
    return (vector)_mm256_mul_epu32((__m256i)left, (__m256i)right);
}

INLINE vector look_up_nibbles(const uint8_t table[16], vector nibbles) {
    return (vector)_mm256_shuffle_epi8(_mm256_broadcastsi128_si256(_mm_loadu_si128((const __m128i *)table)),
                                       (__m256i)nibbles);
}

/* nibble_products[c][half][n] = c * (n << 4 * half) in GF(2**8). */
static _Alignas(32) uint8_t nibble_products[256][2][16];

__attribute__((constructor)) static void compute_nibble_products(void) {
    for (unsigned coefficient = 0; coefficient < 256; coefficient++)
        for (unsigned bit = 0, multiple = coefficient; bit < 8; bit++) {
            for (unsigned nibble = 0; nibble < 16; nibble++)
                if (nibble >> bit % 4 & 1) nibble_products[coefficient][bit / 4][nibble] ^= multiple;
            multiple = multiple << 1 ^ (multiple >> 7) * 0x11B;
        }
}

INLINE vector scale_binary(vector value, uint8_t coefficient) {
    return look_up_nibbles(nibble_products[coefficient][0], value & LOW_NIBBLES) ^
           look_up_nibbles(nibble_products[coefficient][1], value >> 4 & LOW_NIBBLES);
}

enum { BINARY_TILE_ROWS = 3, BINARY_TILE_VECTORS = 3 };

INLINE void prepare_binary(void *restrict prepared, const uint8_t *restrict coefficients, size_t count) {
    uint16_t *offsets = prepared;
    for (size_t index = 0; index < count; index++) offsets[index] = coefficients[index] * sizeof nibble_products[0];
}

INLINE void pack_binary(vector *packed, size_t stride, vector value) {
    packed[0] = value & LOW_NIBBLES;
    packed[stride] = (value >> 4) & LOW_NIBBLES;
}

INLINE void multiply_binary_tile(tile result, const void *prepared, const vector *panel, size_t depth, size_t vectors) {
    const uint16_t(*offsets)[depth] = prepared;
    vector sums[BINARY_TILE_ROWS][BINARY_TILE_VECTORS] = {0};
    for (size_t input = 0; input < depth; input++)
        UNROLL for (size_t half = 0; half < 2; half++, panel += vectors)
            UNROLL for (size_t row = 0; row < BINARY_TILE_ROWS; row++) {
                const uint8_t *table = (const uint8_t *)nibble_products + 16 * half + offsets[row][input];
                UNROLL for (size_t column = 0; column < vectors; column++)
                    sums[row][column] ^= look_up_nibbles(table, panel[column]);
            }
    UNROLL for (size_t row = 0; row < BINARY_TILE_ROWS; row++)
        UNROLL for (size_t column = 0; column < vectors; column++) result[row][column] = sums[row][column];
}

KERNEL bool matmul_binary(const struct matmul_task *task) {
    return multiply_blocks(task, (struct tiling){
        .element_size = 1, .rows = BINARY_TILE_ROWS, .vectors = BINARY_TILE_VECTORS, .depth_multiple = 1,
        .prepared_size = 2, .packed_vectors = 2,
        .prepare = prepare_binary, .pack = pack_binary, .multiply = multiply_binary_tile, .add = add_binary});
}

KERNEL void apply_linear_map(uint8_t *output, const uint8_t *table, const uint8_t *values, size_t size) {
    uint8_t low[16], high[16];
    for (size_t nibble = 0; nibble < 16; nibble++) {
        low[nibble] = table[nibble];
        high[nibble] = table[nibble << 4];
    }
    for (size_t offset = 0; offset < size; offset += VECTOR_SIZE) {
        vector nibbles[2];
        pack_binary(nibbles, 1, load_vector(values + offset, size - offset));
        store_vector(output + offset, look_up_nibbles(low, nibbles[0]) ^ look_up_nibbles(high, nibbles[1]),
                     size - offset);
    }
}

/* F_p: with x split into three 21-bit limbs, c * x = sum of (c * 2**(21 * i) mod p) * x_i. Each shifted coefficient is
 * split at bit 31, so all six products are below 2**52 and a word holds the sum of 4,096 of them. */
enum { LIMB_COUNT = 3, LIMB_BITS = 21, SPLIT_BIT = 31, PRIME_TILE_ROWS = 2, PRIME_TILE_VECTORS = 2 };
_Static_assert(LIMB_COUNT * BLOCK_INPUTS <= 4096, "BLOCK_INPUTS overflows the F_p accumulators");

#define GET_LIMB(value, limb) (((value) >> (LIMB_BITS * (limb))) & ((1 << LIMB_BITS) - 1))

INLINE vector broadcast_half(uint32_t half) {
    typedef uint32_t half_vector __attribute__((vector_size(VECTOR_SIZE)));
    return (vector)((half_vector){0} + half);
}

INLINE void prepare_prime(void *restrict prepared, const uint8_t *restrict coefficients, size_t count) {
    uint32_t(*parts)[LIMB_COUNT][2] = prepared;
    for (size_t index = 0; index < count; index++)
        UNROLL for (int limb = 0; limb < LIMB_COUNT; limb++) {
            uint64_t shifted = SHIFT_PRIME(load_word(coefficients + 8 * index), LIMB_BITS * limb);
            parts[index][limb][0] = shifted & ((UINT64_C(1) << SPLIT_BIT) - 1);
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
                    sums[row][column][part] +=
                        multiply_low_halves(broadcast_half(parts[row][term][part]), panel[column]);
    UNROLL for (size_t row = 0; row < PRIME_TILE_ROWS; row++)
        UNROLL for (size_t column = 0; column < vectors; column++)
            result[row][column] =
                reduce_prime(SHIFT_PRIME(sums[row][column][0], 0) + SHIFT_PRIME(sums[row][column][1], SPLIT_BIT));
}

KERNEL bool matmul_prime(const struct matmul_task *task) {
    return multiply_blocks(task, (struct tiling){
        .element_size = 8, .rows = PRIME_TILE_ROWS, .vectors = PRIME_TILE_VECTORS, .depth_multiple = 1,
        .prepared_size = 8 * LIMB_COUNT, .packed_vectors = LIMB_COUNT,
        .prepare = prepare_prime, .pack = pack_prime, .multiply = multiply_prime_tile, .add = add_prime});
}

enum { INNER_LEFT_ROWS = 4, INNER_RIGHT_ROWS = 1 };

/* One pass per limb of `right`, multiplied by both 32-bit halves of `left`: products are below 2**53. */
INLINE void multiply_inner_tile(tile result, const uint8_t **left, const uint8_t **right, size_t size) {
    UNROLL for (size_t row = 0; row < INNER_LEFT_ROWS; row++) result[row][0] = (vector){0};
    UNROLL for (int limb = 0; limb < LIMB_COUNT; limb++) {
        vector sums[INNER_LEFT_ROWS][2] = {0};
        for (size_t offset = 0; offset < size; offset += VECTOR_SIZE) {
            vector factor = GET_LIMB(load_vector(right[0] + offset, size - offset), limb);
            UNROLL for (size_t row = 0; row < INNER_LEFT_ROWS; row++) {
                vector value = load_vector(left[row] + offset, size - offset);
                sums[row][0] += multiply_low_halves(factor, value);
                sums[row][1] += multiply_low_halves(factor, value >> 32);
            }
        }
        UNROLL for (size_t row = 0; row < INNER_LEFT_ROWS; row++) {
            vector sum = SHIFT_PRIME(sums[row][0], 0) + SHIFT_PRIME(sums[row][1], 32);
            result[row][0] += SHIFT_PRIME(sum, LIMB_BITS * limb);
        }
    }
}

#include "shared.h"

const struct instruction_set avx2_kernels = INSTRUCTION_SET("avx2");
#endif
