/* Kernels that are written once and compiled for each instruction set. Included after all primitives are defined. */
#pragma once

#include "matmul.h"

enum { GATE_BLOCK_SIZE = 4096, INNER_BLOCK_SIZE = 4096 };
_Static_assert(INNER_BLOCK_SIZE / VECTOR_SIZE <= 1024, "INNER_BLOCK_SIZE overflows the F_p accumulators");

INLINE void map_vectors(vector (*operation)(vector, vector), uint8_t *output, const uint8_t *left,
                        const uint8_t *right, size_t size) {
    size_t offset = 0;
    for (; offset + VECTOR_SIZE <= size; offset += VECTOR_SIZE) {
        vector value = operation(load_vector(left + offset, VECTOR_SIZE), load_vector(right + offset, VECTOR_SIZE));
        store_vector(output + offset, value, VECTOR_SIZE);
    }
    if (offset < size) {
        size_t remainder = size - offset;
        vector value = operation(load_partial(left + offset, remainder), load_partial(right + offset, remainder));
        store_partial(output + offset, value, remainder);
    }
}

#define DEFINE_ELEMENTWISE(operation)                                                                         \
    KERNEL void operation##_arrays(uint8_t *output, const uint8_t *left, const uint8_t *right, size_t size) { \
        map_vectors(operation, output, left, right, size);                                                    \
    }

DEFINE_ELEMENTWISE(add_binary)
DEFINE_ELEMENTWISE(multiply_binary)
DEFINE_ELEMENTWISE(add_prime)
DEFINE_ELEMENTWISE(subtract_prime)
DEFINE_ELEMENTWISE(multiply_prime)

/* A weight serves this many rows. They serve all outputs while they are in the L1 cache. */
enum { PAD_TILE_ROWS = 4 };

enum { LINE_VECTORS = LINE_BYTES / VECTOR_SIZE };

/* One set's lines in the rows of a tile. If `split` is not NULL, it has them as [member][row][vector of the line]. */
struct line_tile {
    const uint8_t *rows[PAD_TILE_ROWS];
    struct split_vector (*split)[PAD_TILE_ROWS][LINE_VECTORS];
    size_t member_count;
};

INLINE vector load_line_vector(const struct line_tile *lines, size_t member, size_t row, size_t column) {
    return load_vector(lines->rows[row] + member * LINE_BYTES + column * VECTOR_SIZE, VECTOR_SIZE);
}

INLINE void split_lines(const struct line_tile *lines) {
    for (size_t member = 0; member < lines->member_count; member++)
        UNROLL for (size_t row = 0; row < PAD_TILE_ROWS; row++)
            UNROLL for (size_t column = 0; column < LINE_VECTORS; column++)
                lines->split[member][row][column] = split_binary(load_line_vector(lines, member, row, column));
}

INLINE void combine_binary_vectors(vector *sums, const struct line_tile *lines, size_t column, const uint8_t *weights) {
    UNROLL for (size_t row = 0; row < PAD_TILE_ROWS; row++) sums[row] = (vector){0};
    for (size_t member = 0; member < lines->member_count; member++)
        UNROLL for (size_t row = 0; row < PAD_TILE_ROWS; row++)
            sums[row] ^= lines->split ? scale_split(lines->split[member][row][column], weights[member])
                                      : scale_binary(load_line_vector(lines, member, row, column), weights[member]);
    UNROLL for (size_t row = 0; row < PAD_TILE_ROWS; row++) sums[row] = transpose_words(sums[row]);
}

/* A product of a 21-bit and a 32-bit limb leaves room for 2**11 terms. */
INLINE void combine_prime_vectors(vector *results, const struct line_tile *lines, size_t column,
                                  const uint8_t *weights) {
    vector sums[PAD_TILE_ROWS][3][2] = {0};
    for (size_t member = 0; member < lines->member_count; member++)
        UNROLL for (size_t row = 0; row < PAD_TILE_ROWS; row++) {
            vector value = load_line_vector(lines, member, row, column);
            vector weight = broadcast_word(load_word(weights + 8 * member));
            UNROLL for (int limb = 0; limb < 3; limb++)
                UNROLL for (int half = 0; half < 2; half++)
                    sums[row][limb][half] += multiply_low_halves(weight >> 21 * limb & 0x1FFFFF, value >> 32 * half);
        }
    UNROLL for (size_t row = 0; row < PAD_TILE_ROWS; row++)
        results[row] = reduce_prime(SHIFT_PRIME(sums[row][0][0], 0) + SHIFT_PRIME(sums[row][0][1], 32) +
                                    SHIFT_PRIME(sums[row][1][0], 21) + SHIFT_PRIME(sums[row][1][1], 53) +
                                    SHIFT_PRIME(sums[row][2][0], 42) + SHIFT_PRIME(sums[row][2][1], 13));
}

/* A tile that extends past the last row repeats that row. `lines` provides the memory of its `split`, if any. */
INLINE void combine_field_lines(struct line_task task, struct line_tile lines, size_t element_size,
                                void (*combine)(vector *, const struct line_tile *, size_t, const uint8_t *)) {
    lines.member_count = task.set_size;
    size_t set_bytes = task.set_size * LINE_BYTES, row_bytes = task.set_count * set_bytes;
    size_t prefetch_count = PAD_TILE_ROWS * task.set_size / MAX(task.output_count, 1) + 1;
    for (size_t first = 0; first < task.row_count; first += PAD_TILE_ROWS) {
        const uint8_t *next_line = task.table + (first + PAD_TILE_ROWS) * row_bytes;
        size_t last = MIN(task.row_count - first, PAD_TILE_ROWS) - 1, stride = (task.set_count - 1) * LINE_BYTES;
        for (size_t set = 0; set < task.set_count; set++) {
            UNROLL for (size_t row = 0; row < PAD_TILE_ROWS; row++)
                lines.rows[row] = task.table + (first + MIN(row, last)) * row_bytes + set * set_bytes;
            if (lines.split) split_lines(&lines);
            for (size_t index = 0; index < task.output_count; index++) {
                for (size_t line = 0; line < prefetch_count; line++, next_line += LINE_BYTES)
                    __builtin_prefetch(next_line, 0, 2);
                if (set == task.skipped_sets[index]) continue;
                const uint8_t *weights = task.weights + (index * task.set_count + set) * task.set_size * element_size;
                size_t output_set = set - (set > task.skipped_sets[index]);
                uint8_t *output = task.outputs[index] + first * stride + output_set * LINE_BYTES;
                bool is_streamed = index && (uintptr_t)output % LINE_BYTES == 0;
                vector total = load_vector(task.totals + index * LINE_BYTES, VECTOR_SIZE);
                vector sums[LINE_VECTORS][PAD_TILE_ROWS];
                UNROLL for (size_t column = 0; column < LINE_VECTORS; column++)
                    combine(sums[column], &lines, column, weights);
                UNROLL for (size_t row = 0; row < PAD_TILE_ROWS; row++)
                    UNROLL for (size_t column = 0; column < LINE_VECTORS; column++) {
                        if (row > last) break;
                        vector sum = sums[column][row];
                        total = element_size == 1 ? add_binary(total, sum) : add_prime(total, sum);
                        if (is_streamed) stream_vector(output + row * stride + column * VECTOR_SIZE, sum);
                        else store_vector(output + row * stride + column * VECTOR_SIZE, sum, VECTOR_SIZE);
                    }
                store_vector(task.totals + index * LINE_BYTES, total, VECTOR_SIZE);
            }
        }
    }
    __sync_synchronize(); /* Orders the streaming stores. */
}

/* Splitting the lines in advance needs a further pass, so it gains only if several outputs share it. */
enum { MIN_SPLIT_OUTPUT_COUNT = 3 };

KERNEL void combine_binary_lines(struct line_task task) {
    if (SPLIT_VECTORS > 1 && task.output_count >= MIN_SPLIT_OUTPUT_COUNT) {
        struct split_vector split[task.set_size][PAD_TILE_ROWS][LINE_VECTORS];
        combine_field_lines(task, (struct line_tile){.split = split}, 1, combine_binary_vectors);
    } else {
        combine_field_lines(task, (struct line_tile){0}, 1, combine_binary_vectors);
    }
}

KERNEL void combine_prime_lines(struct line_task task) {
    combine_field_lines(task, (struct line_tile){0}, 8, combine_prime_vectors);
}

/* A digest starts with the partial vector. In the loop, that load's function call would spill the sums. */
KERNEL uint64_t compute_binary_digest(const uint8_t *values, size_t size) {
    size_t whole_size = size - size % VECTOR_SIZE;
    vector sums = load_partial(values + whole_size, size - whole_size);
    uint64_t digest = 0;
    UNROLL for (size_t offset = 0; offset < whole_size; offset += VECTOR_SIZE)
        sums ^= load_vector(values + offset, VECTOR_SIZE);
    for (size_t lane = 0; lane < VECTOR_SIZE / 8; lane++) digest ^= sums[lane];
    return digest;
}

/* Every bit of a word counts, also those above the 61st. `residues` wrap around. With the sums of the high halves they
 * determine those of the low halves, for fewer than 2**32 vectors. */
KERNEL uint64_t compute_prime_digest(const uint8_t *values, size_t size) {
    size_t whole_size = size - size % VECTOR_SIZE;
    vector residues = load_partial(values + whole_size, size - whole_size), high_sums = residues >> 32;
    uint64_t digest = 0;
    UNROLL for (size_t offset = 0; offset < whole_size; offset += VECTOR_SIZE) {
        vector words = load_vector(values + offset, VECTOR_SIZE);
        residues += words, high_sums += words >> 32;
    }
    accumulate_words((uint8_t *)&digest, residues - (high_sums << 32));
    accumulate_words((uint8_t *)&digest, SHIFT_PRIME(high_sums, 32));
    return digest;
}

KERNEL void reduce_random_words(uint8_t *output, const uint8_t *values, size_t size) {
    for (size_t offset = 0; offset < size; offset += VECTOR_SIZE) {
        vector words = load_vector(values + offset, size - offset) & PRIME;
        store_vector(output + offset, words - ((words + 1) >> PRIME_BITS), size - offset);
    }
}

KERNEL void transpose_bits(uint8_t *output, const uint8_t *values, size_t size) {
    for (size_t offset = 0; offset < size; offset += VECTOR_SIZE)
        store_vector(output + offset, transpose_words(load_vector(values + offset, size - offset)), size - offset);
}

_Static_assert(GATE_BLOCK_SIZE % ROTATION_PERIOD == 0, "a rotation must not cross a block of columns");

/* Each period, followed by its complement, is one cycle of twice the length. */
KERNEL void rotate_periods(uint8_t *output, const uint8_t *values, const uint8_t *ones, size_t delay, size_t size) {
    uint8_t cycle[3 * ROTATION_PERIOD];
    for (size_t offset = 0; offset < size; offset += ROTATION_PERIOD) {
        memcpy(cycle, values + offset, ROTATION_PERIOD);
        map_vectors(add_binary, cycle + ROTATION_PERIOD, cycle, ones + offset, ROTATION_PERIOD);
        memcpy(cycle + 2 * ROTATION_PERIOD, cycle, ROTATION_PERIOD);
        memcpy(output + offset, cycle + 2 * ROTATION_PERIOD - delay, ROTATION_PERIOD);
    }
}

KERNEL uint64_t add_row_words(const uint8_t *values, size_t size) {
    uint64_t total = 0, word;
    size_t offset = 0;
    for (; offset + sizeof word <= size; offset += sizeof word) {
        memcpy(&word, values + offset, sizeof word);
        total += word;
    }
    for (; offset < size; offset++) total += (uint64_t)values[offset] << 8 * (offset % sizeof word);
    return total;
}

INLINE uint8_t *locate_row(uint8_t *const *matrices, size_t width, uint32_t row) {
    return matrices[row / MATRIX_STRIDE] + row % MATRIX_STRIDE * width;
}

/* The rows of a gate, and the operands of a later one. */
struct gate_rows {
    uint8_t *output;
    const uint8_t *left, *right, *later_left, *later_right;
};

INLINE vector compute_gate_vector(uint32_t opcode, struct gate_rows rows, size_t column, size_t size) {
    vector left = load_vector(rows.left + column, size), right = load_vector(rows.right + column, size);
    if (opcode == XOR_GATE) return left ^ right;
    if (opcode == MULTIPLY_GATE) return multiply_binary(left, right);
    return multiply_binary(left, right) ^ load_vector(rows.output + column, size);
}

/* Partial loads and stores are slow without AVX-512, so the last vector overlaps the previous one instead. It is
 * computed first, because the output may be an operand. */
INLINE void run_gate(uint32_t opcode, struct gate_rows rows, size_t size) {
    size_t last_size = MIN(size, VECTOR_SIZE), last_column = size - last_size;
    vector last_value = compute_gate_vector(opcode, rows, last_column, last_size);
    for (size_t line = 0; line < last_column; line += CACHE_LINE_SIZE) {
        __builtin_prefetch(rows.later_left + line, 0, 2), __builtin_prefetch(rows.later_right + line, 0, 2);
        UNROLL for (size_t offset = 0; offset < CACHE_LINE_SIZE; offset += VECTOR_SIZE) {
            if (line + offset >= last_column) break;
            vector value = compute_gate_vector(opcode, rows, line + offset, VECTOR_SIZE);
            store_vector(rows.output + line + offset, value, VECTOR_SIZE);
        }
    }
    __builtin_prefetch(rows.later_left + size - 1, 0, 2), __builtin_prefetch(rows.later_right + size - 1, 0, 2);
    store_vector(rows.output + last_column, last_value, last_size);
}

/* The wires of a suspended slice have left the cache, and the hardware prefetcher cannot follow short rows. */
enum { PREFETCH_GATE_COUNT = 8 };

KERNEL void run_gates(uint8_t *const *matrices, size_t width, const struct gate *gates, size_t count, uint64_t *sums) {
    for (size_t offset = 0; offset < width; offset += GATE_BLOCK_SIZE) {
        size_t size = MIN(width - offset, GATE_BLOCK_SIZE), later_index = PREFETCH_GATE_COUNT;
        for (const struct gate *gate = gates; gate < gates + count; gate++) {
            uint32_t opcode = gate->opcode;
            uint8_t *output = locate_row(matrices, width, gate->destination) + offset;
            const uint8_t *left = locate_row(matrices, width, gate->left) + offset;
            if (opcode == CHECKSUM_GATE) {
                sums[gate - gates] += add_row_words(left, size);
                continue;
            }
            if (opcode == ROTATE_GATE) {
                rotate_periods(output, left, locate_row(matrices, width, COMPLEMENT_ROW) + offset, gate->right, size);
                continue;
            }
            const struct gate *later = gate;
            for (; later == gate && later_index < count; later_index++)
                if (gates[later_index].opcode != CHECKSUM_GATE && gates[later_index].opcode != ROTATE_GATE)
                    later = gates + later_index;
            struct gate_rows rows = {output, left, locate_row(matrices, width, gate->right) + offset,
                                     locate_row(matrices, width, later->left) + offset,
                                     locate_row(matrices, width, later->right) + offset};
            if (opcode == XOR_GATE) run_gate(XOR_GATE, rows, size); /* Each call is compiled for its opcode. */
            else if (opcode == MULTIPLY_GATE) run_gate(MULTIPLY_GATE, rows, size);
            else run_gate(ACCUMULATE_GATE, rows, size);
        }
    }
}

/* A block of this many right rows stays in the L2 cache, also when it is packed. */
enum { INNER_BLOCK_ROWS = 40, PACKED_ROW_VECTORS = INNER_PACKED_VECTORS * INNER_BLOCK_SIZE / VECTOR_SIZE };

/* Adds the inner products of `size` bytes from `offset` to output[left row, right row], whose rows have `output_stride`
 * bytes. Tiles that extend past the last row repeat that row, and the surplus results are discarded. */
INLINE void multiply_inner_block(uint8_t *output, size_t output_stride, const uint8_t *const *left, size_t left_count,
                                 const uint8_t *const *right, size_t right_count, size_t offset, size_t size,
                                 vector *packed) {
    const uint8_t *block_rows[INNER_BLOCK_ROWS], *left_rows[INNER_LEFT_ROWS], *right_rows[INNER_RIGHT_ROWS];
    vector *packed_right = packed + INNER_LEFT_ROWS * PACKED_ROW_VECTORS;
    for (size_t row = 0; row < right_count; row++)
        block_rows[row] = pack_inner_row(packed_right + row * PACKED_ROW_VECTORS, right[row] + offset, size);
    for (size_t first_row = 0; first_row < left_count; first_row += INNER_LEFT_ROWS) {
        for (size_t row = 0; row < INNER_LEFT_ROWS; row++)
            left_rows[row] = pack_inner_row(packed + row * PACKED_ROW_VECTORS,
                                            left[MIN(first_row + row, left_count - 1)] + offset, size);
        for (size_t first_column = 0; first_column < right_count; first_column += INNER_RIGHT_ROWS) {
            tile result;
            for (size_t column = 0; column < INNER_RIGHT_ROWS; column++)
                right_rows[column] = block_rows[MIN(first_column + column, right_count - 1)];
            /* A constant size removes the partial loads from the inner loop. */
            if (size == INNER_BLOCK_SIZE) multiply_inner_tile(result, left_rows, right_rows, INNER_BLOCK_SIZE);
            else multiply_inner_tile(result, left_rows, right_rows, size);
            for (size_t row = 0; row < MIN(left_count - first_row, INNER_LEFT_ROWS); row++)
                for (size_t column = 0; column < MIN(right_count - first_column, INNER_RIGHT_ROWS); column++)
                    accumulate_words(output + (first_row + row) * output_stride + 8 * (first_column + column),
                                     result[row][column]);
        }
    }
}

KERNEL bool multiply_transposed(uint8_t *output, const uint8_t *const *left, size_t left_count,
                                const uint8_t *const *right, size_t right_count, size_t row_size) {
    size_t packed_row_count = INNER_LEFT_ROWS + MIN(right_count, INNER_BLOCK_ROWS);
    void *scratch = malloc(CACHE_LINE_SIZE + packed_row_count * PACKED_ROW_VECTORS * VECTOR_SIZE);
    if (!scratch) return false;
    vector *packed = (vector *)round_up((uintptr_t)scratch, CACHE_LINE_SIZE);
    memset(output, 0, 8 * left_count * right_count);
    for (size_t offset = 0; offset < row_size; offset += INNER_BLOCK_SIZE)
        for (size_t first = 0; first < right_count; first += INNER_BLOCK_ROWS)
            multiply_inner_block(output + 8 * first, 8 * right_count, left, left_count, right + first,
                                 MIN(right_count - first, INNER_BLOCK_ROWS), offset,
                                 MIN(row_size - offset, INNER_BLOCK_SIZE), packed);
    free(scratch);
    return true;
}

enum { PLANE_COUNT = 8 * LANE_COUNT, PLANES_SIZE = PLANE_COUNT * VECTOR_SIZE };

/* Moves the even bytes to the first half and the odd bytes to the second: a rotation of the index bits. */
INLINE void deinterleave_bytes(uint8_t *restrict output, const uint8_t *restrict values) {
    for (size_t index = 0; index < PLANES_SIZE / 2; index++) {
        output[index] = values[2 * index];
        output[PLANES_SIZE / 2 + index] = values[2 * index + 1];
    }
}

/* Five deinterleaving passes transpose VECTOR_SIZE groups of 32 bytes, so that plane 8 * lane + i holds byte i of
 * that lane for every group. Each output vector then takes one bit from each of four planes. */
KERNEL void pack_lanes(uint8_t *output, const uint8_t *values, size_t width, size_t first_bit, size_t bit_count) {
    vector planes[PLANE_COUNT], buffer[PLANE_COUNT] = {0};
    for (size_t first = 0; first < width; first += VECTOR_SIZE) {
        const uint8_t *source = values + first * PLANE_COUNT;
        if (width - first < VECTOR_SIZE) source = memcpy(buffer, source, (width - first) * PLANE_COUNT);
        deinterleave_bytes((uint8_t *)planes, source);
        for (int pass = 1; pass < 5; pass += 2) {
            deinterleave_bytes((uint8_t *)buffer, (uint8_t *)planes);
            deinterleave_bytes((uint8_t *)planes, (uint8_t *)buffer);
        }
        for (size_t bit = first_bit; bit < first_bit + bit_count; bit++) {
            vector nibbles = {0};
            UNROLL for (size_t lane = 0; lane < LANE_COUNT; lane++)
                nibbles |= ((planes[8 * lane + bit / 8] >> bit % 8) & 0x0101010101010101) << lane;
            store_vector(output + (bit - first_bit) * width + first, nibbles, width - first);
        }
    }
}

#include "cauchy.h"

#define INSTRUCTION_SET(set_name)                                                                        \
    {                                                                                                    \
        .name = set_name, .is_supported = is_supported, .multiply_cauchy = multiply_cauchy,              \
        .elementwise = {[BINARY_FIELD] = {add_binary_arrays, add_binary_arrays, multiply_binary_arrays},       \
                        [PRIME_FIELD] = {add_prime_arrays, subtract_prime_arrays, multiply_prime_arrays}}, \
        .matmul = {[BINARY_FIELD] = matmul_binary, [PRIME_FIELD] = matmul_prime},                              \
        .combine_lines = {[BINARY_FIELD] = combine_binary_lines, [PRIME_FIELD] = combine_prime_lines},   \
        .compute_digest = {[BINARY_FIELD] = compute_binary_digest, [PRIME_FIELD] = compute_prime_digest}, \
        .multiply_transposed = multiply_transposed, .transpose_bits = transpose_bits,                    \
        .reduce_random_words = reduce_random_words,                                                      \
        .apply_linear_map = apply_linear_map, .run_gates = run_gates, .pack_lanes = pack_lanes,          \
    }
