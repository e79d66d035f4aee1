/* Kernels for AVX2. An F_2-linear byte map, such as a product with a constant, is two 16-entry table lookups. */
#ifdef __x86_64__
#include <immintrin.h>

#define VECTOR_SIZE 32
#define SPLIT_VECTORS 2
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

INLINE struct split_vector split_binary(vector value) {
    return (struct split_vector){{value & LOW_NIBBLES, value >> 4 & LOW_NIBBLES}};
}

INLINE vector scale_split(struct split_vector value, uint8_t coefficient) {
    return look_up_nibbles(nibble_products[coefficient][0], value.parts[0]) ^
           look_up_nibbles(nibble_products[coefficient][1], value.parts[1]);
}

/* Both nibbles of `right` share four multiples of `left`. `_mm256_sign_epi8` zeroes a byte whose selector is 0. */
INLINE vector multiply_binary(vector left, vector right) {
    vector products[2] = {0};
    UNROLL for (int bit = 0; bit < 4; bit++, left = double_binary(left))
        UNROLL for (int half = 0; half < 2; half++) {
            vector selector = right >> 4 * half & UINT64_C(0x0101010101010101) << bit;
            products[half] ^= (vector)_mm256_sign_epi8((__m256i)left, (__m256i)selector);
        }
    return products[0] ^ scale_binary(products[1], 1 << 4);
}

enum { BINARY_TILE_ROWS = 3, BINARY_TILE_VECTORS = 3 };

INLINE void prepare_binary(void *restrict prepared, const uint8_t *restrict coefficients, size_t count) {
    uint16_t *offsets = prepared;
    for (size_t index = 0; index < count; index++) offsets[index] = coefficients[index] * sizeof nibble_products[0];
}

INLINE void pack_binary(vector *packed, size_t stride, vector value) {
    UNROLL for (size_t half = 0; half < SPLIT_VECTORS; half++) packed[half * stride] = split_binary(value).parts[half];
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

/* F_p in three multiplications per product (Karatsuba). With x = low + 2**31 * high and 2**62 = 2 modulo p,
 *   x * y = low_x * low_y + 2 * high_x * high_y + 2**31 * (low_x * high_y + high_x * low_y).
 * The limbs are signed, with |low| <= 2**30 and |high| <= 2**29. So each of the three terms is at most 2**60, and a
 * signed word holds the sum of CHUNK_TERM_COUNT of them. The last term is the product of the limbs' sums less the other
 * two products, which is exact although that product's sum wraps around.
 */
enum { LOW_LIMB, HIGH_LIMB, LIMB_SUM, LIMB_COUNT };
enum { LOW_LIMB_BITS = 31, CHUNK_TERM_COUNT = 7, ESTIMATE_SHIFT = 40, PRIME_TILE_ROWS = 2, PRIME_TILE_VECTORS = 2 };
enum { MAX_TERM_COUNT = 255 * CHUNK_TERM_COUNT, PACKED_PRIME_VECTORS = 2 };
_Static_assert((int)BLOCK_INPUTS <= MAX_TERM_COUNT, "BLOCK_INPUTS overflows the F_p estimates");

#define LOW_LIMB_OFFSET (UINT64_C(1) << (LOW_LIMB_BITS - 1))
#define HIGH_LIMB_OFFSET (UINT64_C(1) << (PRIME_BITS - LOW_LIMB_BITS - 1))
/* The limbs are those of the value plus the offsets modulo p, less the offsets. Only their low 32 bits are used. */
#define ADD_LIMB_OFFSETS(value) SHIFT_PRIME((value) + (LOW_LIMB_OFFSET + (HIGH_LIMB_OFFSET << LOW_LIMB_BITS)), 0)
#define GET_LOW_LIMB(biased) (((biased) & ((UINT64_C(1) << LOW_LIMB_BITS) - 1)) - LOW_LIMB_OFFSET)
#define GET_HIGH_LIMB(biased) (((biased) >> LOW_LIMB_BITS) - HIGH_LIMB_OFFSET)

/* A sum of signed words. `residue` is the sum modulo 2**64. The high half of each word of `estimate` is the sum of
 * their quotients by 2**ESTIMATE_SHIFT. */
struct lazy_sum {
    vector residue;
    __m256i estimate;
};

INLINE void add_chunk(volatile struct lazy_sum *sum, vector chunk) {
    sum->residue += chunk;
    sum->estimate = _mm256_add_epi32(sum->estimate, _mm256_srai_epi32((__m256i)chunk, ESTIMATE_SHIFT - 32));
}

/* Returns a value below 2**61 + 2**49 that is congruent to the sum plus SUM_OFFSET. That is 2**71 modulo p, and makes
 * the estimate positive. */
#define SUM_OFFSET (UINT64_C(1) << (31 + ESTIMATE_SHIFT - PRIME_BITS))
INLINE vector resolve_sum(const volatile struct lazy_sum *sum) {
    vector estimate = ((vector)sum->estimate >> 32) ^ UINT64_C(1) << 31;
    return SHIFT_PRIME(estimate, ESTIMATE_SHIFT) + (sum->residue - (estimate << ESTIMATE_SHIFT));
}

/* The low and the high limb share a word. A load selects either without an arithmetic instruction. */
INLINE void pack_prime(vector *packed, size_t stride, vector value) {
    vector biased = ADD_LIMB_OFFSETS(value), low = GET_LOW_LIMB(biased), high = GET_HIGH_LIMB(biased);
    packed[0] = (vector)_mm256_blend_epi32((__m256i)low, (__m256i)(high << 32), 0xAA);
    packed[stride] = low + high;
}

INLINE vector load_packed_limb(const vector *packed, size_t stride, int limb) {
    if (limb == HIGH_LIMB) return (vector)_mm256_movehdup_ps(*(const __m256 *)packed);
    return packed[limb == LIMB_SUM ? stride : 0];
}

/* Returns one limb of the operand with `index` in one term. Each row or column of a tile is one operand. */
typedef vector limb_loader(const void *operands, size_t stride, size_t term, size_t index, int limb);

typedef vector prime_sums[PRIME_TILE_ROWS][PRIME_TILE_VECTORS][LIMB_COUNT];

struct prime_operands {
    const void *rows, *columns;
    limb_loader *load_row, *load_column;
    size_t depth, column_count;
};

/* A compiler barrier. The tile needs all 16 registers, so reordered additions or merged loads would cause spills. */
#define KEEP_ORDER(value) __asm__ volatile("" : "+x"(value) : : "memory")

INLINE void add_products(prime_sums sums, struct prime_operands operands, size_t term, bool is_first) {
    UNROLL for (int limb = 0; limb < LIMB_COUNT; limb++) {
        vector right[PRIME_TILE_VECTORS];
        UNROLL for (size_t column = 0; column < operands.column_count; column++) {
            right[column] = operands.load_column(operands.columns, operands.column_count, term, column, limb);
            KEEP_ORDER(right[column]);
        }
        UNROLL for (size_t row = 0; row < PRIME_TILE_ROWS; row++) {
            vector left = operands.load_row(operands.rows, operands.depth, term, row, limb);
            UNROLL for (size_t column = 0; column < operands.column_count; column++) {
                vector product = (vector)_mm256_mul_epi32((__m256i)left, (__m256i)right[column]);
                if (!is_first) product += sums[row][column][limb];
                KEEP_ORDER(product);
                sums[row][column][limb] = product;
            }
        }
    }
}

/* Requires 0 < operands.depth <= MAX_TERM_COUNT. The results are canonical. */
INLINE void multiply_limbs(tile result, struct prime_operands operands) {
    /* `volatile` keeps them in memory, because `sums` needs the registers. */
    volatile struct lazy_sum totals[PRIME_TILE_ROWS][PRIME_TILE_VECTORS][LIMB_COUNT];
    UNROLL for (size_t row = 0; row < PRIME_TILE_ROWS; row++)
        UNROLL for (size_t column = 0; column < operands.column_count; column++)
            UNROLL for (int limb = 0; limb < LIMB_COUNT; limb++)
                totals[row][column][limb].residue = (vector){0}, totals[row][column][limb].estimate = (__m256i){0};
    for (size_t first = 0; first < operands.depth; first += CHUNK_TERM_COUNT) {
        prime_sums sums;
        add_products(sums, operands, first, true);
        if (first + CHUNK_TERM_COUNT <= operands.depth)
            UNROLL for (size_t term = 1; term < CHUNK_TERM_COUNT; term++)
                add_products(sums, operands, first + term, false);
        else
            for (size_t term = first + 1; term < operands.depth; term++) add_products(sums, operands, term, false);
        UNROLL for (size_t row = 0; row < PRIME_TILE_ROWS; row++)
            UNROLL for (size_t column = 0; column < operands.column_count; column++) {
                vector *chunks = sums[row][column];
                chunks[LIMB_SUM] -= chunks[LOW_LIMB] + chunks[HIGH_LIMB];
                UNROLL for (int limb = 0; limb < LIMB_COUNT; limb++)
                    add_chunk(&totals[row][column][limb], chunks[limb]);
            }
    }
    UNROLL for (size_t row = 0; row < PRIME_TILE_ROWS; row++)
        UNROLL for (size_t column = 0; column < operands.column_count; column++) {
            const volatile struct lazy_sum *sums = totals[row][column];
            vector sum = resolve_sum(&sums[LOW_LIMB]) + 2 * resolve_sum(&sums[HIGH_LIMB]);
            vector middle = resolve_sum(&sums[LIMB_SUM]);
            sum += SHIFT_PRIME(middle, LOW_LIMB_BITS);
            result[row][column] = reduce_prime(sum + (PRIME - SUM_OFFSET * (3 + (UINT64_C(1) << LOW_LIMB_BITS))));
        }
}

INLINE void prepare_prime(void *restrict prepared, const uint8_t *restrict coefficients, size_t count) {
    uint32_t(*limbs)[LIMB_COUNT] = prepared;
    for (size_t index = 0; index < count; index++) {
        uint64_t biased = ADD_LIMB_OFFSETS(load_word(coefficients + 8 * index));
        limbs[index][LOW_LIMB] = GET_LOW_LIMB(biased);
        limbs[index][HIGH_LIMB] = GET_HIGH_LIMB(biased);
        limbs[index][LIMB_SUM] = GET_LOW_LIMB(biased) + GET_HIGH_LIMB(biased);
    }
}

INLINE vector load_prepared_limb(const void *prepared, size_t depth, size_t term, size_t row, int limb) {
    return (vector)_mm256_set1_epi32(((const int32_t *)prepared)[(row * depth + term) * LIMB_COUNT + limb]);
}

INLINE vector load_panel_limb(const void *panel, size_t vectors, size_t term, size_t column, int limb) {
    return load_packed_limb((const vector *)panel + term * PACKED_PRIME_VECTORS * vectors + column, vectors, limb);
}

INLINE void multiply_prime_tile(tile result, const void *prepared, const vector *panel, size_t depth, size_t vectors) {
    struct prime_operands operands = {prepared, panel, load_prepared_limb, load_panel_limb, depth, vectors};
    multiply_limbs(result, operands);
}

KERNEL bool matmul_prime(const struct matmul_task *task) {
    return multiply_blocks(task, (struct tiling){
        .element_size = 8, .rows = PRIME_TILE_ROWS, .vectors = PRIME_TILE_VECTORS, .depth_multiple = 1,
        .prepared_size = 4 * LIMB_COUNT, .packed_vectors = PACKED_PRIME_VECTORS,
        .prepare = prepare_prime, .pack = pack_prime, .multiply = multiply_prime_tile, .add = add_prime});
}

enum { INNER_LEFT_ROWS = PRIME_TILE_ROWS, INNER_RIGHT_ROWS = PRIME_TILE_VECTORS };
enum { INNER_PACKED_VECTORS = PACKED_PRIME_VECTORS };

INLINE const uint8_t *pack_inner_row(vector *packed, const uint8_t *row, size_t size) {
    size_t offset = 0;
    for (; offset + VECTOR_SIZE <= size; offset += VECTOR_SIZE)
        pack_prime(packed + offset / VECTOR_SIZE * PACKED_PRIME_VECTORS, 1, load_vector(row + offset, VECTOR_SIZE));
    if (offset < size)
        pack_prime(packed + offset / VECTOR_SIZE * PACKED_PRIME_VECTORS, 1, load_partial(row + offset, size - offset));
    return (const uint8_t *)packed;
}

INLINE vector load_inner_limb(const void *rows, UNUSED size_t stride, size_t term, size_t row, int limb) {
    return load_packed_limb((const vector *)((const uint8_t *const *)rows)[row] + term * PACKED_PRIME_VECTORS, 1, limb);
}

_Static_assert(MAX_TERM_COUNT >= 1024, "shared.h allows an inner block to have 1,024 vectors");

INLINE void multiply_inner_tile(tile result, const uint8_t **left, const uint8_t **right, size_t size) {
    size_t depth = round_up(size, VECTOR_SIZE) / VECTOR_SIZE;
    struct prime_operands operands = {left, right, load_inner_limb, load_inner_limb, depth, INNER_RIGHT_ROWS};
    multiply_limbs(result, operands);
}

#include "shared.h"

const struct instruction_set avx2_kernels = INSTRUCTION_SET("avx2");
#endif
