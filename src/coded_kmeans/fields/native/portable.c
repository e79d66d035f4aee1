/* Kernels without intrinsics. The compiler maps the 16-byte vectors to the baseline SIMD unit, if there is one. */
#define VECTOR_SIZE 16
#define SPLIT_VECTORS 1
#define TARGET
#include "emulated.h"
#include "matmul.h"

static bool is_supported(void) { return true; }

INLINE void stream_vector(uint8_t *destination, vector value) { store_vector(destination, value, VECTOR_SIZE); }

INLINE vector multiply_low_halves(vector left, vector right) {
    return (vector){(left[0] & UINT32_MAX) * (right[0] & UINT32_MAX), (left[1] & UINT32_MAX) * (right[1] & UINT32_MAX)};
}

/* GF(2**8): the panel holds each input's products with all 16 low and all 16 high nibbles, and a coefficient selects
 * one of each. */
enum { BINARY_TILE_ROWS = 6 };

INLINE void prepare_binary(void *restrict prepared, const uint8_t *restrict coefficients, size_t count) {
    uint16_t(*offsets)[2] = prepared;
    for (size_t index = 0; index < count; index++) {
        offsets[index][0] = (coefficients[index] & 15) * VECTOR_SIZE;
        offsets[index][1] = (coefficients[index] >> 4) * VECTOR_SIZE;
    }
}

INLINE void pack_binary(vector *packed, size_t stride, vector value) {
    UNROLL for (size_t half = 0; half < 2; half++, packed += 16 * stride) {
        packed[0] = (vector){0};
        UNROLL for (size_t bit = 0; bit < 4; bit++, value = double_binary(value))
            UNROLL for (size_t nibble = 0; nibble < (size_t)1 << bit; nibble++)
                packed[((1 << bit) + nibble) * stride] = packed[nibble * stride] ^ value;
    }
}

INLINE void multiply_binary_tile(tile result, const void *prepared, const vector *panel, size_t depth, size_t vectors) {
    const uint16_t(*offsets)[depth][2] = prepared;
    vector sums[BINARY_TILE_ROWS] = {0};
    for (size_t input = 0; input < depth; input++, panel += 32 * vectors)
        UNROLL for (size_t row = 0; row < BINARY_TILE_ROWS; row++)
            UNROLL for (size_t half = 0; half < 2; half++)
                sums[row] ^= *(const vector *)((const uint8_t *)(panel + 16 * half) + offsets[row][input][half]);
    UNROLL for (size_t row = 0; row < BINARY_TILE_ROWS; row++) result[row][0] = sums[row];
}

KERNEL bool matmul_binary(const struct matmul_task *task) {
    return multiply_blocks(task, (struct tiling){
        .element_size = 1, .rows = BINARY_TILE_ROWS, .vectors = 1, .depth_multiple = 1,
        .prepared_size = 4, .packed_vectors = 32,
        .prepare = prepare_binary, .pack = pack_binary, .multiply = multiply_binary_tile, .add = add_binary});
}

KERNEL void apply_linear_map(uint8_t *output, const uint8_t *table, const uint8_t *values, size_t size) {
    for (size_t index = 0; index < size; index++) output[index] = table[values[index]];
}

/* F_p: scalar 128-bit sums, which hold a folded value and FOLD_INTERVAL products below 2**122. */
enum { FOLD_INTERVAL = 32, PRIME_TILE_ROWS = 2, INNER_LEFT_ROWS = 4, INNER_RIGHT_ROWS = 1, INNER_PACKED_VECTORS = 0 };

INLINE wide_word fold_wide(wide_word value) { return (value & PRIME) + (value >> PRIME_BITS); }

INLINE void prepare_prime(void *restrict prepared, const uint8_t *restrict coefficients, size_t count) {
    memcpy(prepared, coefficients, 8 * count);
}

INLINE void multiply_prime_tile(tile result, const void *prepared, const vector *panel, size_t depth, size_t vectors) {
    const uint64_t(*coefficients)[depth] = prepared;
    wide_word sums[PRIME_TILE_ROWS][2] = {0};
    for (size_t first = 0; first < depth; first += FOLD_INTERVAL) {
        for (size_t input = first; input < MIN(depth, first + FOLD_INTERVAL); input++, panel += vectors)
            UNROLL for (size_t row = 0; row < PRIME_TILE_ROWS; row++)
                UNROLL for (size_t lane = 0; lane < 2; lane++)
                    sums[row][lane] += (wide_word)coefficients[row][input] * (*panel)[lane];
        UNROLL for (size_t row = 0; row < PRIME_TILE_ROWS; row++)
            UNROLL for (size_t lane = 0; lane < 2; lane++) sums[row][lane] = fold_wide(sums[row][lane]);
    }
    UNROLL for (size_t row = 0; row < PRIME_TILE_ROWS; row++)
        result[row][0] = (vector){reduce_wide(sums[row][0]), reduce_wide(sums[row][1])};
}

KERNEL bool matmul_prime(const struct matmul_task *task) {
    return multiply_blocks(task, (struct tiling){
        .element_size = 8, .rows = PRIME_TILE_ROWS, .vectors = 1, .depth_multiple = 1,
        .prepared_size = 8, .packed_vectors = 1,
        .prepare = prepare_prime, .pack = pack_unchanged, .multiply = multiply_prime_tile, .add = add_prime});
}

INLINE const uint8_t *pack_inner_row(UNUSED vector *packed, const uint8_t *row, UNUSED size_t size) { return row; }

INLINE void multiply_inner_tile(tile result, const uint8_t **left, const uint8_t **right, size_t size) {
    wide_word sums[INNER_LEFT_ROWS] = {0};
    for (size_t first = 0; first < size; first += 8 * FOLD_INTERVAL) {
        for (size_t offset = first; offset < MIN(size, first + 8 * FOLD_INTERVAL); offset += 8)
            UNROLL for (size_t row = 0; row < INNER_LEFT_ROWS; row++)
                sums[row] += (wide_word)load_word(left[row] + offset) * load_word(right[0] + offset);
        UNROLL for (size_t row = 0; row < INNER_LEFT_ROWS; row++) sums[row] = fold_wide(sums[row]);
    }
    UNROLL for (size_t row = 0; row < INNER_LEFT_ROWS; row++) result[row][0] = (vector){reduce_wide(sums[row]), 0};
}

INLINE vector multiply_binary(vector left, vector right) {
    vector product = {0};
    UNROLL for (int bit = 0; bit < 8; bit++)
        product = double_binary(product) ^ (left & (vector)((signed_byte_vector)(right << bit) < 0));
    return product;
}

INLINE struct split_vector split_binary(vector value) { return (struct split_vector){{value}}; }

INLINE vector scale_split(struct split_vector value, uint8_t coefficient) {
    return multiply_binary(value.parts[0], (vector)((byte_vector){0} + coefficient));
}

#include "shared.h"

const struct instruction_set portable_kernels = INSTRUCTION_SET("portable");
