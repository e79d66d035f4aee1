/* Kernels for AVX-512 with GFNI and IFMA: Intel from Ice Lake, AMD from Zen 4. */
#ifdef __x86_64__
#include <immintrin.h>

#define VECTOR_SIZE 64
#define SPLIT_VECTORS 1
#define TARGET __attribute__((target("avx512f,avx512bw,avx512vl,avx512vbmi,avx512ifma,gfni")))
#include "matmul.h"

static bool is_supported(void) {
    return __builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("avx512vl") &&
           __builtin_cpu_supports("avx512vbmi") && __builtin_cpu_supports("avx512ifma") &&
           __builtin_cpu_supports("gfni");
}

INLINE vector load_partial(const uint8_t *source, size_t size) {
    return (vector)_mm512_maskz_loadu_epi8((UINT64_C(1) << size) - 1, source);
}

INLINE void store_partial(uint8_t *destination, vector value, size_t size) {
    _mm512_mask_storeu_epi8(destination, (UINT64_C(1) << size) - 1, (__m512i)value);
}

INLINE void stream_vector(uint8_t *destination, vector value) { _mm512_stream_si512((void *)destination, (__m512i)value); }

INLINE vector multiply_low_halves(vector left, vector right) {
    return (vector)_mm512_mul_epu32((__m512i)left, (__m512i)right);
}

INLINE vector multiply_binary(vector left, vector right) {
    return (vector)_mm512_gf2p8mul_epi8((__m512i)left, (__m512i)right);
}

INLINE struct split_vector split_binary(vector value) { return (struct split_vector){{value}}; }

INLINE vector scale_split(struct split_vector value, uint8_t coefficient) {
    return multiply_binary(value.parts[0], (vector)_mm512_set1_epi8(coefficient));
}

/* Multiplies each byte of `value` by the 8x8 bit matrix in the same word of `matrices`. */
INLINE vector apply_bit_matrices(vector matrices, vector value) {
    return (vector)_mm512_gf2p8affine_epi64_epi8((__m512i)value, (__m512i)matrices, 0);
}

INLINE vector transpose_words(vector value) { return apply_bit_matrices(value, broadcast_word(0x0102040810204080)); }

KERNEL void apply_linear_map(uint8_t *output, const uint8_t *table, const uint8_t *values, size_t size) {
    uint64_t images = 0;
    for (int bit = 0; bit < 8; bit++) images = images << 8 | table[1 << bit];
    vector matrices = transpose_words(broadcast_word(images));
    for (size_t offset = 0; offset < size; offset += VECTOR_SIZE)
        store_vector(output + offset, apply_bit_matrices(matrices, load_vector(values + offset, size - offset)),
                     size - offset);
}

/* GF(2**8): two products share one three-way XOR. A coefficient is stored four times, because a 32-bit broadcast from
 * memory needs no shuffle unit. */
enum { BINARY_TILE_ROWS = 6, BINARY_TILE_VECTORS = 3, XOR3_TRUTH_TABLE = 0x96 };

INLINE void prepare_binary(void *restrict prepared, const uint8_t *restrict coefficients, size_t count) {
    uint32_t *repeated = prepared;
    for (size_t index = 0; index < count; index++) repeated[index] = coefficients[index] * 0x01010101u;
}

INLINE void multiply_binary_tile(tile result, const void *prepared, const vector *panel, size_t depth, size_t vectors) {
    const int32_t(*repeated)[depth] = prepared;
    vector sums[BINARY_TILE_ROWS][BINARY_TILE_VECTORS] = {0};
    for (size_t input = 0; input < depth; input += 2, panel += 2 * vectors)
        UNROLL for (size_t row = 0; row < BINARY_TILE_ROWS; row++) {
            vector even = (vector)_mm512_set1_epi32(repeated[row][input]);
            vector odd = (vector)_mm512_set1_epi32(repeated[row][input + 1]);
            UNROLL for (size_t column = 0; column < vectors; column++)
                sums[row][column] = (vector)_mm512_ternarylogic_epi64(
                    (__m512i)sums[row][column], (__m512i)multiply_binary(even, panel[column]),
                    (__m512i)multiply_binary(odd, panel[vectors + column]), XOR3_TRUTH_TABLE);
        }
    UNROLL for (size_t row = 0; row < BINARY_TILE_ROWS; row++)
        UNROLL for (size_t column = 0; column < vectors; column++) result[row][column] = sums[row][column];
}

KERNEL bool matmul_binary(const struct matmul_task *task) {
    return multiply_blocks(task, (struct tiling){
        .element_size = 1, .rows = BINARY_TILE_ROWS, .vectors = BINARY_TILE_VECTORS, .depth_multiple = 2,
        .prepared_size = 4, .packed_vectors = 1,
        .prepare = prepare_binary, .pack = pack_unchanged, .multiply = multiply_binary_tile, .add = add_binary});
}

/* F_p in four IFMA instructions per product. IFMA reads the low 52 bits of each factor.
 *
 * With x split into 31-bit limbs, c * x = c * x_0 + (c * 2**31 mod p) * x_1. For a sum S of such terms c * limb,
 *   residue  accumulates low52(c * limb), which gives S modulo 2**52;
 *   estimate accumulates high52((c >> 9) * (limb << 21)), which is below c * limb / 2**40 by less than 2.
 * For at most 2,048 terms, 0 <= S - estimate * 2**40 < 2**52, so the residue determines the difference exactly.
 */
enum { LIMB_BITS = 31, FACTOR_BITS = 52, ESTIMATE_SHIFT = 40, PRIME_TILE_ROWS = 6, PRIME_TILE_VECTORS = 2 };
enum { SHORT_TILE_ROWS = 2 }; /* The matrices of the checks have one or two rows. */
_Static_assert(2 * BLOCK_INPUTS <= 2048, "BLOCK_INPUTS exceeds the error bound of the F_p estimate");

#define GET_TOP_BITS(value) ((value) >> (PRIME_BITS - FACTOR_BITS))

struct lazy_sum {
    __m512i residue, estimate;
};

INLINE vector get_limb(vector value, int limb) {
    if (limb) return value >> LIMB_BITS;
    return value & ((UINT64_C(1) << LIMB_BITS) - 1);
}

INLINE void add_term(struct lazy_sum *sum, vector factor, vector top_bits, vector limb) {
    vector scaled_limb = limb << (FACTOR_BITS - LIMB_BITS);
    sum->residue = _mm512_madd52lo_epu64(sum->residue, (__m512i)limb, (__m512i)factor);
    sum->estimate = _mm512_madd52hi_epu64(sum->estimate, (__m512i)scaled_limb, (__m512i)top_bits);
}

/* Returns a value below 2**62 that is congruent to the sum. */
INLINE vector resolve_sum(struct lazy_sum sum) {
    vector estimate = (vector)sum.estimate;
    vector difference = ((vector)sum.residue - (estimate << ESTIMATE_SHIFT)) & ((UINT64_C(1) << FACTOR_BITS) - 1);
    return SHIFT_PRIME(estimate, ESTIMATE_SHIFT) + difference;
}

INLINE void prepare_prime(void *restrict prepared, const uint8_t *restrict coefficients, size_t count) {
    uint64_t(*factors)[2][2] = prepared;
    for (size_t index = 0; index < count; index++) {
        uint64_t coefficient = load_word(coefficients + 8 * index), shifted = SHIFT_PRIME(coefficient, LIMB_BITS);
        factors[index][0][0] = coefficient;
        factors[index][0][1] = GET_TOP_BITS(coefficient);
        factors[index][1][0] = shifted;
        factors[index][1][1] = GET_TOP_BITS(shifted);
    }
}

INLINE void pack_prime(vector *packed, size_t stride, vector value) {
    packed[0] = get_limb(value, 0);
    packed[stride] = get_limb(value, 1);
}

INLINE void multiply_prime_rows(tile result, const void *prepared, const vector *panel, size_t depth, size_t vectors,
                                size_t row_count) {
    const uint64_t(*factors)[2 * depth][2] = prepared;
    struct lazy_sum sums[PRIME_TILE_ROWS][PRIME_TILE_VECTORS] = {0};
    for (size_t term = 0; term < 2 * depth; term++, panel += vectors)
        UNROLL for (size_t row = 0; row < row_count; row++)
            UNROLL for (size_t column = 0; column < vectors; column++)
                add_term(&sums[row][column], broadcast_word(factors[row][term][0]),
                         broadcast_word(factors[row][term][1]), panel[column]);
    UNROLL for (size_t row = 0; row < row_count; row++)
        UNROLL for (size_t column = 0; column < vectors; column++)
            result[row][column] = reduce_prime(resolve_sum(sums[row][column]));
}

INLINE void multiply_prime_tile(tile result, const void *prepared, const vector *panel, size_t depth, size_t vectors) {
    multiply_prime_rows(result, prepared, panel, depth, vectors, PRIME_TILE_ROWS);
}

INLINE void multiply_short_tile(tile result, const void *prepared, const vector *panel, size_t depth, size_t vectors) {
    multiply_prime_rows(result, prepared, panel, depth, vectors, SHORT_TILE_ROWS);
}

KERNEL bool matmul_prime(const struct matmul_task *task) {
    struct tiling tiling = {
        .element_size = 8, .rows = PRIME_TILE_ROWS, .vectors = PRIME_TILE_VECTORS, .depth_multiple = 1,
        .prepared_size = 32, .packed_vectors = 2,
        .prepare = prepare_prime, .pack = pack_prime, .multiply = multiply_prime_tile, .add = add_prime};
    if (task->output_count > SHORT_TILE_ROWS) return multiply_blocks(task, tiling);
    tiling.rows = SHORT_TILE_ROWS, tiling.multiply = multiply_short_tile;
    return multiply_blocks(task, tiling);
}

enum { INNER_LEFT_ROWS = 4, INNER_RIGHT_ROWS = 2, INNER_PACKED_VECTORS = 0 };

INLINE const uint8_t *pack_inner_row(UNUSED vector *packed, const uint8_t *row, UNUSED size_t size) { return row; }

INLINE void multiply_inner_tile(tile result, const uint8_t **left, const uint8_t **right, size_t size) {
    struct lazy_sum sums[INNER_LEFT_ROWS][INNER_RIGHT_ROWS] = {0};
    for (size_t offset = 0; offset < size; offset += VECTOR_SIZE)
        UNROLL for (size_t row = 0; row < INNER_LEFT_ROWS; row++)
            UNROLL for (int limb = 0; limb < 2; limb++)
                UNROLL for (size_t column = 0; column < INNER_RIGHT_ROWS; column++) {
                    vector factor = load_vector(right[column] + offset, size - offset);
                    if (limb) factor = SHIFT_PRIME(factor, LIMB_BITS);
                    add_term(&sums[row][column], factor, GET_TOP_BITS(factor),
                             get_limb(load_vector(left[row] + offset, size - offset), limb));
                }
    UNROLL for (size_t row = 0; row < INNER_LEFT_ROWS; row++)
        UNROLL for (size_t column = 0; column < INNER_RIGHT_ROWS; column++)
            result[row][column] = resolve_sum(sums[row][column]);
}

#include "shared.h"

const struct instruction_set avx512_kernels = INSTRUCTION_SET("avx512");
#endif
