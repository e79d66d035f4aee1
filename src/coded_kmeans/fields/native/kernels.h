/* Interface between the Python binding and the kernels of each instruction set.
 *
 * Kernels use no Python API, validate nothing and accept any alignment. Every `size` is in bytes.
 */
#pragma once

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>
#include <string.h>

#if __BYTE_ORDER__ != __ORDER_LITTLE_ENDIAN__ || !defined(__SIZEOF_INT128__)
#error "The kernels require a 64-bit little-endian target."
#endif

#define PRIME_BITS 61
#define PRIME ((UINT64_C(1) << PRIME_BITS) - 1)
#define LANE_COUNT 4 /* Words that pack_lanes combines into one nibble. */
#define MIN(a, b) ((a) < (b) ? (a) : (b))
#define MAX(a, b) ((a) > (b) ? (a) : (b))

typedef unsigned __int128 wide_word;

enum field { BINARY_FIELD, PRIME_FIELD, FIELD_COUNT };
enum operation { ADD, SUBTRACT, MULTIPLY, OPERATION_COUNT };
enum opcode { XOR_GATE, MULTIPLY_GATE, ROTATE_GATE, CHECKSUM_GATE, ACCUMULATE_GATE, OPCODE_COUNT };
enum { ROTATION_PERIOD = 256, COMPLEMENT_ROW = 1, COSET_SIZE = 16 };

/* A gate's row `r` is row `r % MATRIX_STRIDE` of matrix `r / MATRIX_STRIDE`. */
enum { WIRE_MATRIX, PRODUCT_MATRIX, RESHARED_MATRIX, MATRIX_COUNT, MATRIX_STRIDE = 1 << 28 };

struct gate {
    uint32_t opcode, destination, left, right;
};

/* destination = left + R**delay * right in F_p. R rotates each period by one unit and negates the unit that wraps. */
struct rotated_sum {
    uint32_t destination, left, right, delay;
};
enum { UNIT_SIZE = 8 * LANE_COUNT, PERIOD_SIZE = ROTATION_PERIOD * UNIT_SIZE };

/* output = matrix @ rows + addends. `addends` may be NULL. `matrix` is C-contiguous. */
struct matmul_task {
    uint8_t *output;
    const uint8_t *matrix;
    const uint8_t *const *rows;
    size_t output_count, input_count, row_size, output_stride;
    bool bit_transposed;
    const uint8_t *const *addends;
};

struct cauchy_form { uint8_t constants[COSET_SIZE][COSET_SIZE]; struct { uint8_t point, factor; } rows[]; };

/* Line by line, each output is its weighted sum of one set's lines, bit-transposed in GF(2**8). `table` is
 * lines[row][set][member], and `weights` is [output][set][member]. An output's skipped set yields no line. */
struct line_task {
    uint8_t *const *outputs;
    const uint8_t *table, *weights, *skipped_sets;
    size_t output_count, row_count, set_count, set_size; /* `set_size` is at most UINT8_MAX. */
    uint8_t *totals; /* One line per output, initially zero. It gets the same digest as the output. */
};
enum { LINE_BYTES = 64 };

/* `output` may equal `left` or `right`. */
typedef void elementwise_kernel(uint8_t *output, const uint8_t *left, const uint8_t *right, size_t size);

struct instruction_set {
    const char *name;
    bool (*is_supported)(void);
    elementwise_kernel *elementwise[FIELD_COUNT][OPERATION_COUNT];
    bool (*matmul[FIELD_COUNT])(const struct matmul_task *task); /* Returns false if allocation fails. */
    void (*multiply_cauchy)(struct matmul_task task, const struct cauchy_form *form, size_t count, uint8_t *digests);
    bool (*multiply_transposed)(uint8_t *output, const uint8_t *const *left, size_t left_count,
                                const uint8_t *const *right, size_t right_count, size_t row_size); /* As `matmul`. */
    void (*combine_lines[FIELD_COUNT])(struct line_task task);
    uint64_t (*compute_digest[FIELD_COUNT])(const uint8_t *values, size_t size);
    void (*reduce_random_words)(uint8_t *output, const uint8_t *values, size_t size);
    void (*transpose_bits)(uint8_t *output, const uint8_t *values, size_t size);
    void (*apply_linear_map)(uint8_t *output, const uint8_t *table, const uint8_t *values, size_t size);
    void (*run_gates)(uint8_t *const *matrices, size_t width, const struct gate *gates, size_t count, uint64_t *sums);
    void (*pack_lanes)(uint8_t *output, const uint8_t *values, size_t width, size_t first_bit, size_t bit_count);
};

extern const struct instruction_set avx512_kernels, avx2_kernels, portable_kernels;

/* Defined in generic.c. */
void apply_periodic(elementwise_kernel *kernel, uint8_t *output, size_t size, const uint8_t *left, size_t left_size,
                    const uint8_t *right, size_t right_size);
void reduce_rows(elementwise_kernel *kernel, uint8_t *output, const uint8_t *rows, size_t row_count, size_t row_size);
void add_rotated_periods(elementwise_kernel *const kernels[], uint8_t *const *rows, const struct rotated_sum *sums,
                         size_t sum_count);
void invert_prime(uint8_t *output, const uint8_t *values, size_t size);

static inline uint64_t load_word(const uint8_t *source) {
    uint64_t word;
    memcpy(&word, source, sizeof word);
    return word;
}

static inline void store_word(uint8_t *destination, uint64_t word) { memcpy(destination, &word, sizeof word); }

/* Returns value mod PRIME, for value < 2**124. */
static inline uint64_t reduce_wide(wide_word value) {
    uint64_t folded = ((uint64_t)value & PRIME) + (uint64_t)(value >> PRIME_BITS);
    folded = (folded & PRIME) + (folded >> PRIME_BITS);
    return folded >= PRIME ? folded - PRIME : folded;
}
